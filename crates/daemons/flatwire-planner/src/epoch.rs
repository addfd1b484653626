//! Epochs: the upper 32 bits of a Raft term.
//!
//! The epoch advances whenever committed entries may have been lost, as after a restore from a
//! backup. Relays then read their flows again, and terms, flow identifiers and incarnations continue
//! from values that the lost entries cannot have used.

use std::sync::Arc;

use flatwire_control::messages::EPOCH_SHIFT;
use flatwire_model::{FlowId, PlannerId};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::ledger::FIRST_FLOW;

/// Receives the vote that opens an epoch. A leader that learned of a higher vote for itself would
/// neither step down nor campaign.
pub(crate) const NONEXISTENT_PLANNER: PlannerId = PlannerId(u8::MAX);
/// 2026-01-01T00:00Z.
const FIRST_EPOCH_UNIX_TIME_S: u64 = 1_767_225_600;
/// Exceeds the flows that can be opened in the one second between two epochs.
const FLOWS_PER_EPOCH: u64 = 1 << 20;
/// Exceeds the commands of the entries that a leader has in flight.
const MAX_PROPOSED_FLOW_COUNT: u64 = 1 << 17;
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

/// Selects the least flow identifier of each leader that one planner process runs.
#[derive(Clone)]
pub(crate) struct FirstFlow(Arc<Mutex<Selection>>);

struct Selection {
    rng: ChaCha20Rng,
    random_offset: u32,
    /// Fixed when the process first leads.
    process_flow: Option<u64>,
}

impl FirstFlow {
    pub(crate) fn new(random_offset: u32) -> Self {
        let rng = ChaCha20Rng::seed_from_u64(random_offset.into());
        Self(Arc::new(Mutex::new(Selection { rng, random_offset, process_flow: None })))
    }

    /// Returns an identifier past those that earlier leaders can have proposed, if `next_revision` is the
    /// first that the ledger has not used. Two leaders that start from one revision differ by the clock or at random.
    pub(crate) fn select(&self, next_flow: FlowId, next_revision: u64, unix_time_ms: u64) -> u64 {
        let Selection { rng, random_offset, process_flow } = &mut *self.0.lock();
        let least_flow = *process_flow
            .get_or_insert_with(|| select_first_flow(next_flow.0, unix_time_ms, *random_offset));
        let clock_flow = compute_clock_flow(unix_time_ms);
        if next_revision == FIRST_FLOW.0 {
            return least_flow.max(clock_flow);
        }
        // After a rollback, only the clock exceeds the lost identifiers. While they follow it, the gap
        // is therefore under 250 ms of that clock.
        let is_following_clock = next_revision < clock_flow + FLOWS_PER_EPOCH;
        let max_gap =
            if is_following_clock { 2 * MAX_PROPOSED_FLOW_COUNT } else { FLOWS_PER_EPOCH };
        let gap = rng.random_range(MAX_PROPOSED_FLOW_COUNT..max_gap);
        least_flow.max(clock_flow).max(next_revision + gap)
    }
}

fn compute_clock_flow(unix_time_ms: u64) -> u64 {
    let elapsed_ms = unix_time_ms.saturating_sub(1_000 * FIRST_EPOCH_UNIX_TIME_S);
    elapsed_ms.min(1_000 * i32::MAX as u64) * FLOWS_PER_EPOCH / 1_000
}

/// Every disk may be an old copy, and no reachable relay may show that. Identifiers therefore follow
/// the wall clock, which is ahead of all that lost entries have assigned. If it is behind the ledger,
/// they skip 2^32 and `random_offset`.
fn select_first_flow(next_flow: u64, unix_time_ms: u64, random_offset: u32) -> u64 {
    let clock_flow = compute_clock_flow(unix_time_ms);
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
    fn each_leader_of_a_process_starts_past_the_proposals_of_the_previous_one() {
        for unix_time_ms in [0, 1_800_000_000_000] {
            let first_flow = FirstFlow::new(1);
            let first = first_flow.select(FlowId(7), 7, unix_time_ms);
            assert!(
                first_flow.select(FlowId(first + 1), first + 1, unix_time_ms)
                    > first + MAX_PROPOSED_FLOW_COUNT
            );
        }
    }

    #[test]
    fn identifiers_exceed_lost_ones_after_a_rollback_to_a_ledger_of_250_ms_ago() {
        let start_ms = 1_800_000_000_000;
        let next_flow = FirstFlow::new(0).select(FIRST_FLOW, FIRST_FLOW.0, start_ms) + 1;
        let select_flow = |seed, elapsed_ms| {
            FirstFlow::new(seed).select(FlowId(next_flow), next_flow, start_ms + elapsed_ms)
        };
        for seed in 0..1_000 {
            assert!(select_flow(seed, 251) > select_flow(seed + 1, u64::from(1 + seed % 250)));
        }
    }

    #[test]
    #[should_panic(expected = "known issue X17")]
    fn identifiers_exceed_lost_ones_after_leaders_in_quick_succession() {
        let start_ms = 1_800_000_000_000_u64;
        let select_flow = |next_flow: u64, elapsed_ms: u64| {
            FirstFlow::new(0).select(FlowId(next_flow), next_flow, start_ms + elapsed_ms)
        };
        let stored_flow = select_flow(FIRST_FLOW.0, 0) + 1;
        let lost_flow = select_flow(select_flow(stored_flow, 50) + 1, 100);
        assert!(select_flow(stored_flow, 60_000) > lost_flow, "known issue X17");
    }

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
