//! Serves the operator requests that replace the network.

use flatwire_config::NodeConfig;
use flatwire_control::ReplyHandle;
use flatwire_control::messages::{PlannerReply, encode};
use flatwire_control::operator::OperatorReply;
use flatwire_crypto::PrivateKey;
use flatwire_model::{PlannerId, Refusal};

use crate::leader::Leader;
use crate::ledger::network_update::{extract_network, format_flow};
use crate::ledger::{AppliedBatch, Command, LedgerState, Rejection};
use crate::rpc::RpcClient;

/// An archive enters the log in chunks of this size, one commit after another. A single entry would
/// delay the heartbeats behind it for longer than the election timeout on a slow link.
const CHUNK_BYTES: usize = 8_192;
const MAX_LISTED_FLOW_COUNT: usize = 100;

/// The one network command that a tenure has in progress.
pub(super) struct PendingUpdate {
    handle: ReplyHandle,
    commands: std::vec::IntoIter<Command>,
    /// Sent on drop, so that the end of the tenure makes the relay retry at once.
    reply: PlannerReply,
    rpc: RpcClient,
}

impl Drop for PendingUpdate {
    fn drop(&mut self) {
        self.rpc.send_reply(self.handle, encode(&self.reply));
    }
}

impl PendingUpdate {
    /// Proposes the first of `commands`.
    pub fn start(
        handle: ReplyHandle,
        commands: Vec<Command>,
        leader: &mut Leader,
        rpc: RpcClient,
    ) -> Self {
        let mut update =
            Self { handle, commands: commands.into_iter(), reply: PlannerReply::Unavailable, rpc };
        update.propose_next_command(leader);
        update
    }

    fn propose_next_command(&mut self, leader: &mut Leader) {
        self.commands.next().into_iter().for_each(|command| leader.propose_command(command));
    }

    /// Advances the update. Once it is decided, returns whether it replaced the network.
    pub fn handle_applied(&mut self, applied: &AppliedBatch, leader: &mut Leader) -> Option<bool> {
        for (command, result) in applied.batch.commands.iter().zip(&applied.results) {
            match command {
                Command::UploadNetwork { .. } => self.propose_next_command(leader),
                Command::StageNetwork { .. } | Command::CompleteNetwork { .. } => {
                    self.reply = PlannerReply::from(match result {
                        Ok(()) | Err(Rejection::Obsolete) => OperatorReply::Done,
                        Err(Rejection::Refused(Refusal::InvalidRequest(cause))) => {
                            OperatorReply::Refused(cause.clone())
                        }
                        Err(Rejection::Refused(refusal)) => OperatorReply::Refused(format!(
                            "the admitted flows would not fit: {refusal}"
                        )),
                    });
                    return Some(result.is_ok());
                }
                _ => {}
            }
        }
        None
    }
}

/// Returns the commands that commit `archive`, or the reply if none is needed.
pub(super) fn build_stage_commands(
    state: &LedgerState,
    archive: &[u8],
    operator: String,
    is_forced: bool,
) -> Result<Vec<Command>, OperatorReply> {
    if state.get_network_update().archive.as_deref() == Some(archive) {
        return Err(OperatorReply::Done);
    }
    // Keeps what no authority signed out of the log. Every replica checks again.
    let version = state.verify_archive(archive).map_err(OperatorReply::Refused)?.version;
    let chunks = (0..).step_by(CHUNK_BYTES).zip(archive.chunks(CHUNK_BYTES));
    let uploads =
        chunks.map(|(offset, bytes)| Command::UploadNetwork { offset, bytes: bytes.to_vec() });
    Ok(uploads.chain([Command::StageNetwork { version, operator, is_forced }]).collect())
}

pub(super) fn describe_network(state: &LedgerState, known_version: u64) -> OperatorReply {
    let update = state.get_network_update();
    OperatorReply::Network {
        version: state.get_network().version,
        is_transitional: update.target.is_some(),
        signed_network: update
            .archive
            .as_deref()
            .filter(|_| update.version > known_version)
            .map(Vec::from),
    }
}

pub(super) fn list_flows_to_drain(state: &LedgerState) -> OperatorReply {
    let mut grants = state.iter_flows_to_drain();
    let listed = grants.by_ref().take(MAX_LISTED_FLOW_COUNT);
    let names: Vec<_> = listed.map(|grant| format_flow(state.get_network(), grant)).collect();
    OperatorReply::Flows { flow_count: (names.len() + grants.count()) as u64, names }
}

pub(super) fn list_closed_flows(state: &LedgerState) -> OperatorReply {
    let names = state.get_network_update().closed_flows.clone();
    OperatorReply::Flows { flow_count: names.len() as u64, names }
}

/// The network file and key directory of a planner process.
pub(crate) struct NodeFiles {
    pub config: NodeConfig,
    /// The version that the next start would load.
    pub stored_version: u64,
}

impl NodeFiles {
    /// Stores the committed network if it is later, and returns the private key that it requires.
    /// Needs a multi-threaded runtime.
    pub fn store_network(&mut self, state: &LedgerState, planner: PlannerId) -> Option<PrivateKey> {
        let update = state.get_network_update();
        let archive = update.archive.as_ref().filter(|_| update.version > self.stored_version)?;
        self.stored_version = update.version;
        let result = tokio::task::block_in_place(|| -> Result<_, Box<dyn std::error::Error>> {
            let network = extract_network(archive)?;
            self.config.store_network(&network)?;
            let entry = network
                .get_network()
                .planners
                .get(planner.to_index())
                .ok_or("the planner is not listed")?;
            Ok(self.config.load_key(entry.public_key)?)
        });
        let key = result
            .inspect_err(|error| tracing::error!(%error, "cannot adopt the new network version"));
        key.ok().map(|key| PrivateKey::from_bytes(key.to_bytes()))
    }
}
