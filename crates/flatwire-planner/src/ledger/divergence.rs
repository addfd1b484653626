//! Detects that a replica decided an earlier entry differently from the leader, as another release
//! could. A leader proposes each command from its applied state, so the command shows a lower bound
//! on that state.

use flatwire_model::FlowId;

use super::{Batch, Command, LedgerState};

/// What the leader's ledger held and this replica lacks.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "this planner did not apply {0}, which the leader applied; run the release that wrote the log"
)]
pub(crate) struct Divergence(String);

impl LedgerState {
    /// Checks `batch` against the state to which it is about to be applied.
    pub(crate) fn check_agreement(&self, batch: &Batch) -> Result<(), Divergence> {
        if batch.network_version > self.get_network().version {
            return Err(Divergence(format!("network version {}", batch.network_version)));
        }
        match batch.commands.iter().find_map(|command| self.find_lagging_flow(command)) {
            Some(flow) => Err(Divergence(format!("a change of flow {flow}"))),
            None => Ok(()),
        }
    }

    /// Other commands can follow the release of their flow, so a missing record proves nothing.
    fn find_lagging_flow(&self, command: &Command) -> Option<FlowId> {
        match *command {
            Command::Activate(flow) => self.get_flow(flow).is_none().then_some(flow),
            Command::Reroute { flow, version, .. } => {
                (self.get_flow(flow)?.grant.version < version).then_some(flow)
            }
            Command::Confirm { flow, revision, .. } => {
                (self.get_flow(flow)?.revision < revision).then_some(flow)
            }
            _ => None,
        }
    }
}
