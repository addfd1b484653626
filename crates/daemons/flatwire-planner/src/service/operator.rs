//! The dispatch of operator requests.

use flatwire_control::ReplyHandle;
use flatwire_control::messages::{PlannerReply, encode};
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_model::Release;
use futures_util::future::ready;
use openraft::ReadPolicy;
use openraft::type_config::TypeConfigExt;

use super::Service;
use super::drain::DrainSurvey;
use super::network_update::{
    KnownVersion, PendingUpdate, build_switch_commands, build_upload_commands, check_archive,
    describe_network, list_closed_flows,
};
use super::tenure::Tenure;
use crate::leader::Context;
use crate::ledger::{Command, LedgerState};
use crate::raft::{Types, Vote, confirm_leadership};

/// Returns the reply to a request that a later release has added.
pub(super) fn refuse_unknown_request() -> PlannerReply {
    OperatorReply::Refused(format!(
        "the planner runs {}, which lacks this command",
        Release::get_local()
    ))
    .into()
}

impl Service {
    /// Returns the reply to `request`, unless it follows a commit or a majority's confirmation.
    pub(super) fn serve_operator(
        &mut self,
        context: &Context,
        handle: ReplyHandle,
        request: OperatorRequest,
    ) -> Option<PlannerReply> {
        let (state, outages) = (context.state, &self.link_state.outages);
        let commands = match request {
            OperatorRequest::GetNetwork => return Some(describe_network(state).into()),
            OperatorRequest::GetRelease => {
                return Some(OperatorReply::Release(Release::get_local()).into());
            }
            OperatorRequest::CheckKey(key) => {
                let result = self.resources.node_config.as_ref().map(|config| config.load_key(key));
                let refusal = result.and_then(Result::err).map(|error| error.to_string());
                return Some(refusal.map_or(OperatorReply::Done, OperatorReply::Refused).into());
            }
            _ if self.tenure.is_none() => {
                return Some(PlannerReply::NotLeader { leader: self.status.leader });
            }
            // The ledger may lack the entries of earlier leaders.
            _ if self.status.leader.is_none() => return Some(PlannerReply::Unavailable),
            OperatorRequest::GetCurrentNetwork => Err(describe_network(state)),
            OperatorRequest::ListClosedFlows => Err(list_closed_flows(state)),
            OperatorRequest::ListFlowsToDrain => {
                let epoch = crate::epoch::from_term(self.status.version.term);
                let (survey, rpc) =
                    (DrainSurvey::new(state, outages, epoch), self.resources.rpc.clone());
                return self.send_read_reply(handle, async move { survey.list_flows(&rpc).await });
            }
            OperatorRequest::Monitor(request) => {
                let Some(leader) = self.tenure.as_ref().and_then(|tenure| tenure.leader.as_ref())
                else {
                    return Some(PlannerReply::Unavailable);
                };
                let reply = self.answer_monitor_request(context, leader, &request);
                Err(OperatorReply::Monitor(reply))
            }
            OperatorRequest::CompleteNetwork { version } => {
                let command = Command::CompleteTransition { version };
                Ok(build_switch_commands(state, outages, (version, &[]), command))
            }
            OperatorRequest::StageNetwork { signed_network, operator, is_forced } => {
                let raft = &self.tenure.as_ref()?.raft;
                check_archive(state, raft, outages, &signed_network, is_forced).map(|version| {
                    build_upload_commands(
                        &signed_network,
                        Command::PublishNetwork { version, operator, is_forced },
                    )
                })
            }
            OperatorRequest::CheckNetwork { signed_network, is_forced } => {
                let result = check_archive(
                    state,
                    &self.tenure.as_ref()?.raft,
                    outages,
                    &signed_network,
                    is_forced,
                );
                Err(result.err().unwrap_or(OperatorReply::Done))
            }
            OperatorRequest::OpenLinks { version, waiting_relays } => {
                // Each change of the ledger's network ends the tenure, so a repetition is not logged.
                match state.build_opened_network(version, &waiting_relays) {
                    Some(network)
                        if network != **state.get_network()
                            || !state.list_due_circuits(&waiting_relays).is_empty() =>
                    {
                        let command =
                            Command::OpenLinks { version, waiting_relays: waiting_relays.clone() };
                        Ok(build_switch_commands(
                            state,
                            outages,
                            (version, &waiting_relays),
                            command,
                        ))
                    }
                    _ => Err(OperatorReply::Done),
                }
            }
        };
        match (commands, &mut self.tenure) {
            (Err(reply), _) => self.send_read_reply(handle, ready(reply)),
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

    /// Sends `reply` once a majority has confirmed the leadership, since a deposed leader's ledger may
    /// lack any later change.
    fn send_read_reply(
        &self,
        handle: ReplyHandle,
        reply: impl Future<Output = OperatorReply> + Send + 'static,
    ) -> Option<PlannerReply> {
        let Some(Tenure { raft, leader_id, .. }) = &self.tenure else {
            return Some(PlannerReply::Unavailable);
        };
        let (raft, rpc) = (raft.clone(), self.resources.rpc.clone());
        let vote = Vote { leader_id: *leader_id, committed: true };
        drop(Types::spawn(async move {
            let (result, is_confirmed, reply) = tokio::join!(biased; raft.ensure_linearizable(ReadPolicy::ReadIndex), confirm_leadership(&raft, &rpc, vote), reply);
            let reply = match result.is_ok() && is_confirmed {
                true => reply.into(),
                false => PlannerReply::NotLeader { leader: None },
            };
            rpc.send_reply(handle, encode(&reply));
        }));
        None
    }

    /// Proposes the version that the relays run if the ledger lacks it, as after a restore. If it
    /// conflicts with one that was published here, proposes a rank with which that one replaces it.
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
        let Some(KnownVersion { signed, archive }) = &*known else { return };
        let (network, ledger_rank) = (signed.get_network(), state.adoption.network_rank);
        let rank = signed.get_commit_proof().map_or(ledger_rank, |proof| proof.get_rank());
        let order = (rank, network.version);
        if order < (ledger_rank, state.get_network().version)
            || adopted_version.replace(order) == Some(order)
        {
            return;
        }
        let commands = if network == state.get_committed_network() {
            if rank == ledger_rank {
                return;
            }
            vec![Command::RaiseNetworkRank(rank)]
        } else if signed.check_continuity(state.get_network()).is_ok() {
            tracing::warn!(network.version, "adopting the relays' network version");
            build_upload_commands(archive, Command::AdoptCommittedNetwork { rank })
        } else if state.adoption.has_published {
            tracing::warn!(
                network.version,
                "replacing the relays' version, which conflicts with the ledger's"
            );
            vec![Command::RaiseNetworkRank(rank.saturating_add(1))]
        } else {
            return tracing::error!(
                network.version,
                "the relays' version does not follow the ledger's; restore a backup of this network"
            );
        };
        *update = Some(PendingUpdate::start(None, commands, leader, self.resources.rpc.clone()));
    }
}
