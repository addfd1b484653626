//! The dispatch of operator requests.

use flatwire_control::ReplyHandle;
use flatwire_control::messages::PlannerReply;
use flatwire_control::operator::{OperatorReply, OperatorRequest};

use super::Service;
use super::monitor::answer_monitor_request;
use super::network_update::{
    PendingUpdate, build_stage_commands, describe_network, list_closed_flows, list_flows_to_drain,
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
            OperatorRequest::GetNetwork { known_version } => {
                Err(describe_network(state, known_version))
            }
            _ if self.tenure.is_none() => {
                return Some(PlannerReply::NotLeader { leader: self.status.leader });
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
                build_stage_commands(state, &signed_network, operator, is_forced)
            }
        };
        match (commands, &mut self.tenure) {
            (Err(reply), _) => Some(reply.into()),
            (
                Ok(commands),
                Some(Tenure { leader: Some(leader), network_update: update @ None, .. }),
            ) => {
                *update = Some(PendingUpdate::start(
                    handle,
                    commands,
                    leader,
                    self.resources.rpc.clone(),
                ));
                None
            }
            _ => Some(PlannerReply::Unavailable),
        }
    }
}
