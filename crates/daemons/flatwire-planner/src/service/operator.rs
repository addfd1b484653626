//! The dispatch of operator requests.

use flatwire_control::ReplyHandle;
use flatwire_control::messages::PlannerReply;
use flatwire_control::operator::{OperatorReply, OperatorRequest};

use super::Service;
use super::monitor::answer_monitor_request;
use super::network_update::{
    PendingUpdate, build_upload_commands, check_archive, describe_network, list_closed_flows,
    list_flows_to_drain,
};
use super::tenure::Tenure;
use crate::ledger::{Command, LedgerState};

impl Service {
    /// Returns the reply to `request`, unless it follows a commit.
    pub(super) fn serve_operator(
        &mut self,
        state: &LedgerState,
        handle: ReplyHandle,
        request: OperatorRequest,
    ) -> Option<PlannerReply> {
        let commands = match request {
            OperatorRequest::GetNetwork => Err(describe_network(state)),
            OperatorRequest::CheckKey(key) => {
                let result = self.resources.node_config.as_ref().map(|config| config.load_key(key));
                Err(result
                    .and_then(Result::err)
                    .map_or(OperatorReply::Done, |error| OperatorReply::Refused(error.to_string())))
            }
            _ if self.tenure.is_none() => {
                return Some(PlannerReply::NotLeader { leader: self.status.leader });
            }
            // The ledger may lack the entries of earlier leaders.
            OperatorRequest::StageNetwork { .. }
            | OperatorRequest::CheckNetwork { .. }
            | OperatorRequest::OpenLinks { .. }
                if self.status.leader.is_none() =>
            {
                return Some(PlannerReply::Unavailable);
            }
            OperatorRequest::ListClosedFlows => Err(list_closed_flows(state)),
            OperatorRequest::ListFlowsToDrain => Err(list_flows_to_drain(state)),
            OperatorRequest::Monitor(request) => {
                let reply = answer_monitor_request(
                    state,
                    &self.resources,
                    &self.link_state.outages,
                    &request,
                );
                Err(OperatorReply::Monitor(reply))
            }
            OperatorRequest::CompleteNetwork { version } => {
                Ok(vec![Command::CompleteNetwork { version }])
            }
            OperatorRequest::StageNetwork { signed_network, operator, is_forced } => {
                let raft = &self.tenure.as_ref()?.raft;
                check_archive(state, raft, &signed_network, is_forced).map(|version| {
                    build_upload_commands(
                        &signed_network,
                        Command::StageNetwork { version, operator, is_forced },
                    )
                })
            }
            OperatorRequest::CheckNetwork { signed_network, is_forced } => {
                let result =
                    check_archive(state, &self.tenure.as_ref()?.raft, &signed_network, is_forced);
                Err(result.err().unwrap_or(OperatorReply::Done))
            }
            OperatorRequest::OpenLinks { version, waiting_relays } => {
                // Each change of the ledger's network ends the tenure, so a repetition is not logged.
                match state.build_opened_network(version, &waiting_relays) {
                    Some(network)
                        if network != **state.get_network()
                            || !state.list_due_circuits(&waiting_relays).is_empty() =>
                    {
                        Ok(vec![Command::OpenLinks { version, waiting_relays }])
                    }
                    _ => Err(OperatorReply::Done),
                }
            }
        };
        match (commands, &mut self.tenure) {
            (Err(reply), _) => Some(reply.into()),
            (
                Ok(commands),
                Some(Tenure { leader: Some(leader), network_update: update @ None, .. }),
            ) => {
                *update = Some(PendingUpdate::start(
                    Some(handle),
                    commands,
                    leader,
                    self.resources.rpc.clone(),
                ));
                None
            }
            _ => Some(PlannerReply::Unavailable),
        }
    }

    /// Proposes the version that the relays run if the ledger lacks it, as after a restore.
    pub(super) fn adopt_known_version(&mut self, state: &LedgerState) {
        let Some(Tenure {
            leader: Some(leader),
            network_update: update @ None,
            adopted_version,
            ..
        }) = &mut self.tenure
        else {
            return;
        };
        let known = self.resources.known_version.lock();
        let least_version = state.get_network().version.max(*adopted_version) + 1;
        let Some(known) = known.as_ref().filter(|known| known.version >= least_version) else {
            return;
        };
        tracing::warn!(
            known.version,
            "adopting the relays' network version, and closing the flows that do not fit it"
        );
        *adopted_version = known.version;
        let commands = build_upload_commands(
            &known.archive,
            Command::AdoptNetwork { version: known.version, keeps_bookings: false },
        );
        *update = Some(PendingUpdate::start(None, commands, leader, self.resources.rpc.clone()));
    }
}
