//! Epochs: the upper 32 bits of a Raft term.
//!
//! The epoch advances whenever committed entries may have been lost, as after a restore from a
//! backup. Relays then read their flows again, and terms, flow identifiers and incarnations continue
//! from values that the lost entries cannot have used.

use std::sync::{Arc, OnceLock};

use flatwire_control::messages::EPOCH_SHIFT;
use flatwire_model::{FlowId, PlannerId};

use crate::ledger::FIRST_FLOW;

/// Receives the vote that opens an epoch. A leader that learned of a higher vote for itself would
/// neither step down nor campaign.
pub(crate) const NONEXISTENT_PLANNER: PlannerId = PlannerId(u8::MAX);
/// 2026-01-01T00:00Z.
const FIRST_EPOCH_UNIX_TIME_S: u64 = 1_767_225_600;
/// Exceeds the flows that can be opened in the one second between two epochs.
const FLOWS_PER_EPOCH: u64 = 1 << 20;
const MIN_EPOCH_STEP: u32 = 1 << 12;

/// Returns the epoch of `term`.
pub(crate) const fn from_term(term: u64) -> u32 {
    (term >> EPOCH_SHIFT) as u32
}

/// Returns the least term and incarnation of `epoch`.
pub(crate) const fn to_first_value(epoch: u32) -> u64 {
    (epoch as u64) << EPOCH_SHIFT
}

/// Returns the least flow identifier of `epoch`. It stays below 2^53, so JSON represents it exactly.
pub(crate) const fn to_first_flow(epoch: u32) -> u64 {
    epoch as u64 * FLOWS_PER_EPOCH
}

/// Returns the first term of an epoch after that of `term`. Epochs count seconds, so that a new one
/// also follows those that only lost disks recorded.
pub(crate) fn select_next_term(term: u64, unix_time_ms: u64) -> u64 {
    let elapsed_s = (unix_time_ms / 1_000).saturating_sub(FIRST_EPOCH_UNIX_TIME_S);
    // With a clock that is far behind, this step still skips 2^32 flow identifiers. It depends
    // on the time, so two restores of one backup differ even if no relay reports the first.
    let least_epoch =
        from_term(term).saturating_add(MIN_EPOCH_STEP + elapsed_s as u32 % MIN_EPOCH_STEP);
    to_first_value(least_epoch.max(elapsed_s.min(i32::MAX as u64) as u32))
}

/// The least flow identifier that a planner process assigns. It is fixed when the process first leads.
#[derive(Clone)]
pub(crate) struct FirstFlow {
    random_offset: u32,
    value: Arc<OnceLock<u64>>,
}

impl FirstFlow {
    pub(crate) fn new(random_offset: u32) -> Self {
        Self { random_offset, value: Arc::default() }
    }

    pub(crate) fn get_or_select(&self, next_flow: FlowId, unix_time_ms: u64) -> u64 {
        *self.value.get_or_init(|| select_first_flow(next_flow.0, unix_time_ms, self.random_offset))
    }
}

/// Every disk may be an old copy, and no reachable relay may show that. Identifiers therefore follow
/// the wall clock, which is ahead of all that lost entries have assigned. If it is behind the ledger,
/// they skip 2^32 and `random_offset`.
fn select_first_flow(next_flow: u64, unix_time_ms: u64, random_offset: u32) -> u64 {
    let elapsed_ms = unix_time_ms.saturating_sub(1_000 * FIRST_EPOCH_UNIX_TIME_S);
    let clock_flow = elapsed_ms.min(1_000 * i32::MAX as u64) * FLOWS_PER_EPOCH / 1_000;
    if clock_flow > next_flow || next_flow == FIRST_FLOW.0 {
        clock_flow.max(next_flow)
    } else {
        next_flow + to_first_flow(MIN_EPOCH_STEP) + u64::from(random_offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processes_that_start_from_one_ledger_assign_distinct_flows() {
        let now_ms = 1_800_000_000_000;
        for next_flow in [1, 7] {
            let [first, second] = [0, 1_000].map(|ms| select_first_flow(next_flow, now_ms + ms, 0));
            assert_eq!(second - first, FLOWS_PER_EPOCH);
        }
        let [first, second] = [1 << 30, 1 << 31].map(|offset| select_first_flow(7, 0, offset));
        assert!(first > 1 << 32 && second - first == 1 << 30);
        assert!(!FlowId(select_first_flow(7, u64::MAX, 0)).is_circuit());
    }
}
