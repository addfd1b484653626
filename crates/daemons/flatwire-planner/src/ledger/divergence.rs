//! Detects a replica that has derived another ledger from the log than the leader has.

use std::collections::VecDeque;

use flatwire_control::messages::encode;
use flatwire_model::{FlowId, Grant};
use serde::{Deserialize, Serialize};

use super::{Batch, LedgerState};

/// Exceeds the entries that a leader has proposed and not yet applied.
const MAX_SUMMARY_COUNT: usize = 1_024;

/// Values that differ between two ledgers after one has accepted a command that the other has rejected.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LedgerSummary {
    pub network_version: u64,
    is_transitional: bool,
    next_flow: FlowId,
    open_flow_count: usize,
    installation_count: usize,
    route_digest: u32,
}

/// Returns a checksum of the identifier, version and routes of `grant`.
pub(super) fn compute_route_digest(grant: &Grant) -> u32 {
    // A CRC is linear, so without the odd factor the same change of two flows would cancel out.
    crc32fast::hash(&encode(&(grant.flow, grant.version, &grant.legs))).wrapping_mul(0x9e37_79b1)
}

impl LedgerState {
    pub(crate) fn to_summary(&self) -> LedgerSummary {
        LedgerSummary {
            network_version: self.get_network().version,
            is_transitional: self.is_transitional(),
            next_flow: self.next_flow,
            open_flow_count: self.source_flows.len(),
            installation_count: self.relay_flows.len(),
            route_digest: self.route_digest,
        }
    }
}

/// A replica's summaries after its latest entries, in increasing order of log index.
#[derive(Default)]
pub(crate) struct SummaryHistory(VecDeque<(u64, LedgerSummary)>);

impl SummaryHistory {
    pub(crate) fn record_state(&mut self, log_index: u64, state: &LedgerState) {
        if self.0.len() == MAX_SUMMARY_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((log_index, state.to_summary()));
    }

    /// Compares `batch.leader_state` with this replica's state at the same log index. A migrated batch
    /// has only the leader's network version, which reveals an update whose outcome the migration lacked.
    pub(crate) fn check_batch(&self, batch: &Batch) -> Result<(), String> {
        let Some((log_index, expected)) = batch.leader_state else {
            return match self.0.back() {
                Some((log_index, actual)) if actual.network_version < batch.network_version => {
                    Err(format!(
                        "at log index {log_index} it has network version {}, and the leader had {}",
                        actual.network_version, batch.network_version
                    ))
                }
                _ => Ok(()),
            };
        };
        match self.0.iter().rfind(|(index, _)| *index == log_index) {
            Some((_, actual)) if *actual != expected => Err(format!(
                "at log index {log_index} it has {actual:?}, and the leader has {expected:?}"
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use flatwire_model::Network;

    use super::*;

    #[test]
    fn migrated_batch_with_a_later_network_version_reveals_a_skipped_update() {
        let (mut network, mut history) = (Network::default(), SummaryHistory::default());
        network.version = 4;
        history.record_state(7, &LedgerState::new(Arc::new(network)));
        for network_version in [0, 3, 4, 5] {
            let result = history.check_batch(&Batch { network_version, ..Batch::default() });
            assert_eq!(result.is_err(), network_version == 5);
        }
    }
}
