//! Serves the operator requests that replace the network.

use std::sync::Arc;

use flatwire_admission::{Outages, list_host_excesses};
use flatwire_config::SignedNetwork;
use flatwire_control::ReplyHandle;
use flatwire_control::messages::{PlannerReply, encode};
use flatwire_control::operator::OperatorReply;
use flatwire_model::{ClusterVersion, Refusal, RelayId, Route};

use super::circuit_rows::check_circuit_rows;
use crate::leader::Leader;
use crate::ledger::network_update::{
    StagedNetwork, extract_network, format_flow, loses_needed_route,
};
use crate::ledger::{AppliedBatch, Command, FlowPhase, LedgerState, QuotaScope, Rejection};
use crate::raft::Raft;
use crate::raft::membership::check_quorum_survives;
use crate::rpc::RpcClient;

/// An archive enters the log in chunks of this size, one commit after another. A single entry would
/// delay the heartbeats behind it for longer than the election timeout on a slow link.
const CHUNK_BYTES: usize = 8_192;

/// A version with a commit proof that the planner has received from its relay.
pub(crate) struct KnownVersion {
    pub signed: SignedNetwork,
    pub archive: Vec<u8>,
}

/// The latest [`KnownVersion`], which a leader adopts if its ledger lacks it.
pub(crate) type SharedKnownVersion = Arc<parking_lot::Mutex<Option<KnownVersion>>>;

/// The one network command that a tenure has in progress.
pub(super) struct PendingUpdate {
    handle: Option<ReplyHandle>,
    commands: std::vec::IntoIter<Command>,
    /// The operator and `is_forced` of a publication that is uploaded, and that the leader must now decide.
    review: Option<(String, bool)>,
    /// Sent on drop, so that the end of the tenure makes the relay retry at once.
    reply: PlannerReply,
    rpc: RpcClient,
}

impl Drop for PendingUpdate {
    fn drop(&mut self) {
        if let Some(handle) = self.handle {
            self.rpc.send_reply(handle, encode(&self.reply));
        }
    }
}

impl PendingUpdate {
    /// Proposes the first of `commands`.
    pub(crate) fn start(
        handle: Option<ReplyHandle>,
        commands: Vec<Command>,
        leader: &mut Leader,
        rpc: RpcClient,
    ) -> Self {
        let mut update = Self {
            handle,
            commands: commands.into_iter(),
            review: None,
            reply: PlannerReply::Unavailable,
            rpc,
        };
        update.commands.next().into_iter().for_each(|command| leader.propose_command(command));
        update
    }

    fn propose_next_command(&mut self, state: &LedgerState, leader: &mut Leader) {
        match self.commands.next() {
            Some(Command::PublishNetwork { operator, is_forced, .. })
                if state.get_network().cluster_version >= ClusterVersion::V2 =>
            {
                self.review = Some((operator, is_forced))
            }
            command => command.into_iter().for_each(|command| leader.propose_command(command)),
        }
    }

    /// Advances the update. Once it is decided, returns whether it replaced the network.
    pub(crate) fn handle_applied(
        &mut self,
        state: &LedgerState,
        applied: &AppliedBatch,
        leader: &mut Leader,
    ) -> Option<bool> {
        for (command, result) in applied.batch.commands.iter().zip(&applied.results) {
            match command {
                Command::UploadNetwork { .. } | Command::HoldCircuits(_) => {
                    self.propose_next_command(state, leader)
                }
                Command::PublishNetwork { .. }
                | Command::CommitNetwork { .. }
                | Command::AdoptCommittedNetwork { .. }
                | Command::RaiseNetworkRank(_)
                | Command::OpenLinks { .. }
                | Command::CompleteTransition { .. } => {
                    self.reply = PlannerReply::from(match result {
                        Ok(()) | Err(Rejection::Obsolete) => OperatorReply::Done,
                        Err(Rejection::Refused(refusal)) => describe_refusal(refusal),
                    });
                    if let (None, Err(Rejection::Refused(refusal))) = (self.handle, result) {
                        tracing::error!(%refusal, "cannot adopt the relays' network version; restore the ledger of this network");
                    }
                    return Some(result.is_ok());
                }
                _ => {}
            }
        }
        let (operator, is_forced) = self.review.clone()?;
        let result = leader.propose_decision(|| state.review_upload(operator, is_forced))?;
        self.review = None;
        self.reply = describe_refusal(&result.err()?).into();
        Some(false)
    }
}

fn describe_refusal(refusal: &Refusal) -> OperatorReply {
    OperatorReply::Refused(match refusal {
        Refusal::InvalidRequest(cause) => cause.clone(),
        refusal => format!("the admitted flows would not fit: {refusal}"),
    })
}

/// Returns the version in `archive` if it can be committed, or else the reply. Nothing that fails
/// here enters the log. The flows are checked again after the upload, since opens may commit in between.
pub(super) fn check_archive(
    state: &LedgerState,
    raft: &Raft,
    outages: &Outages,
    archive: &[u8],
    is_forced: bool,
) -> Result<u64, OperatorReply> {
    let StagedNetwork { network: next, links, .. } =
        state.check_archive(archive, is_forced).map_err(|refusal| {
            let is_committed = extract_network(archive, state.get_network())
                .is_ok_and(|signed| signed.get_network() == state.get_committed_network());
            if is_committed { OperatorReply::Done } else { describe_refusal(&refusal) }
        })?;
    if !is_forced {
        check_circuit_rows(state, &next).map_err(OperatorReply::Refused)?;
        state
            .check_flow_counts(&next, QuotaScope::LoweredLimit, false)
            .map_err(|refusal| describe_refusal(&refusal))?;
        state.get_links().check_version_receipts(&links, &next).map_err(|refusal| {
            OperatorReply::Refused(format!(
                "the receipts of the flows would not fit: {refusal}; raise that schedule, or use --force"
            ))
        })?;
        state.check_claims(&links).map_err(|refusal| {
            OperatorReply::Refused(format!(
                "the routes that flows have lost to a fault would not fit again: {refusal}; wait until they are protected, or use --force"
            ))
        })?;
        let current = state.get_network();
        if let Some(grant) = state.find_delayed_claim(&next) {
            let flow = format_flow(current, grant);
            return Err(OperatorReply::Refused(format!(
                "flow {flow} would exceed its bound on the routes that it has lost to a fault; close it, or use --force"
            )));
        }
        let is_live = |route: &Route| outages.is_route_live(current, route);
        if let Some(record) = state.iter_flows().find(|record| {
            record.phase != FlowPhase::Stopping
                && loses_needed_route([current, &next], &record.grant, is_live)
        }) {
            let flow = format_flow(current, &record.grant);
            return Err(OperatorReply::Refused(format!(
                "flow {flow} would lose its only working route; wait for its other home, or use --force"
            )));
        }
        if let Some(excess) = list_host_excesses(state.get_network(), &next).pop() {
            return Err(OperatorReply::Refused(excess));
        }
    }
    let down_links = Vec::from_iter(outages.directions.iter().map(|direction| direction.to_link()));
    check_quorum_survives(raft, state.get_network(), &next, &down_links, is_forced)
        .map_err(OperatorReply::Refused)?;
    Ok(next.version)
}

/// Returns the commands that upload `archive`, followed by `command`.
pub(super) fn build_upload_commands(archive: &[u8], command: Command) -> Vec<Command> {
    let chunks = (0..).step_by(CHUNK_BYTES).zip(archive.chunks(CHUNK_BYTES));
    let uploads =
        chunks.map(|(offset, bytes)| Command::UploadNetwork { offset, bytes: bytes.to_vec() });
    uploads.chain([command]).collect()
}

/// Returns `command`, which ends the transition to `version` for all but `waiting_relays`. It follows
/// one that keeps circuits off new routes that are out of service, if there are any.
pub(super) fn build_switch_commands(
    state: &LedgerState,
    outages: &Outages,
    (version, waiting_relays): (u64, &[RelayId]),
    command: Command,
) -> Vec<Command> {
    let flows = state.list_blocked_circuits(waiting_relays, outages);
    let has_effect = !flows.is_empty() && version == state.get_network().version;
    has_effect.then_some(Command::HoldCircuits(flows)).into_iter().chain([command]).collect()
}

pub(super) fn describe_network(state: &LedgerState) -> OperatorReply {
    OperatorReply::Network {
        version: state.get_network().version,
        rank: state.adoption.network_rank,
        is_transitional: state.get_network_update().target.is_some(),
    }
}

pub(super) fn list_closed_flows(state: &LedgerState) -> OperatorReply {
    let names = state.get_network_update().closed_flows.clone();
    OperatorReply::Flows { flow_count: names.len() as u64, names }
}
