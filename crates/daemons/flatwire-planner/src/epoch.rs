//! Epochs: the upper 32 bits of a Raft term.
//!
//! The epoch advances whenever committed entries may have been lost, as after a restore from a
//! backup. Relays then read their flows again, and terms, flow identifiers and incarnations continue
//! from values that the lost entries cannot have used.

use std::sync::Arc;
use std::time::Duration;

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
/// A leader installs a flow before its commit only within this many identifiers of the ledger's last
/// revision, or of its own first one. It equals the commands that a leader can have in flight.
pub(crate) const MAX_PROPOSED_FLOW_COUNT: u64 = 1 << 15;
/// A leader waits for a wall clock that is up to 250 ms behind the ledger.
const MAX_CLOCK_LAG_FLOW_COUNT: u64 = FLOWS_PER_EPOCH / 4;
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

/// Returns a revision past those that a lost ledger can have used after `lost_revision`. The skip follows
/// `next_revision`, whose low bits are random, so two leaders that meet one lost revision differ.
pub(crate) const fn skip_lost_revision(lost_revision: u64, next_revision: u64) -> u64 {
    let min_skip = to_first_flow(MIN_EPOCH_STEP);
    lost_revision + min_skip + next_revision % min_skip
}

/// Selects the least flow identifier of each leader that one planner process runs.
///
/// Every disk may be an old copy, and no reachable relay may show that. Only the wall clock then exceeds
/// the lost identifiers, so no leader assigns one before that clock has reached it.
#[derive(Clone)]
pub(crate) struct FirstFlow(Arc<Mutex<Selection>>);

struct Selection {
    rng: ChaCha20Rng,
    random_offset: u32,
    /// Fixed when the process first leads with a clock that is behind the ledger.
    skip_target: Option<u64>,
}

/// The result of [`FirstFlow::select_start`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct LeaderStart {
    pub first_flow: u64,
    /// The time until the wall clock reaches `first_flow`. With synchronized clocks it is zero, unless
    /// the previous leader started less than 63 ms ago.
    pub delay: Duration,
}

impl FirstFlow {
    pub(crate) fn new(random_offset: u32) -> Self {
        let rng = ChaCha20Rng::seed_from_u64(random_offset.into());
        Self(Arc::new(Mutex::new(Selection { rng, random_offset, skip_target: None })))
    }

    /// Selects an identifier past those that earlier leaders can have installed, if `next_revision` is the
    /// first that the ledger has not used. Two leaders that start from one revision differ by the clock or at random.
    pub(crate) fn select_start(
        &self,
        next_flow: FlowId,
        next_revision: u64,
        unix_time_ms: u64,
    ) -> LeaderStart {
        let Selection { rng, random_offset, skip_target } = &mut *self.0.lock();
        let clock_flow = compute_clock_flow(unix_time_ms);
        if next_revision == FIRST_FLOW.0 {
            return LeaderStart {
                first_flow: next_revision.max(clock_flow),
                delay: Duration::ZERO,
            };
        }
        if clock_flow == 0 || next_revision > clock_flow + MAX_CLOCK_LAG_FLOW_COUNT {
            // This clock does not exceed lost identifiers, so a random skip of 2^32 or more replaces it.
            // If only an epoch has passed the clock, its step is that skip.
            if next_flow.0 > clock_flow.max(FIRST_FLOW.0) {
                let skip = to_first_flow(MIN_EPOCH_STEP) + u64::from(*random_offset);
                skip_target.get_or_insert(next_flow.0 + skip);
            }
            let gap = rng.random_range(MAX_PROPOSED_FLOW_COUNT..FLOWS_PER_EPOCH);
            let first_flow = skip_target.unwrap_or(0).max(next_revision) + gap;
            return LeaderStart { first_flow, delay: Duration::ZERO };
        }
        let gap = rng.random_range(MAX_PROPOSED_FLOW_COUNT..2 * MAX_PROPOSED_FLOW_COUNT);
        let first_flow = clock_flow.max(next_revision + gap);
        let delay_ms = ((first_flow - clock_flow) * 1_000).div_ceil(FLOWS_PER_EPOCH);
        LeaderStart { first_flow, delay: Duration::from_millis(delay_ms) }
    }
}

fn compute_clock_flow(unix_time_ms: u64) -> u64 {
    let elapsed_ms = unix_time_ms.saturating_sub(1_000 * FIRST_EPOCH_UNIX_TIME_S);
    elapsed_ms.min(1_000 * i32::MAX as u64) * FLOWS_PER_EPOCH / 1_000
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_000;

    /// Returns the first flow of a new process, and the Unix time at which it may be assigned.
    fn start_process(seed: u32, next_revision: u64, unix_time_ms: u64) -> (u64, u64) {
        let start =
            FirstFlow::new(seed).select_start(FlowId(next_revision), next_revision, unix_time_ms);
        (start.first_flow, unix_time_ms + start.delay.as_millis() as u64)
    }

    #[test]
    fn each_leader_of_a_process_starts_past_the_proposals_of_the_previous_one() {
        for unix_time_ms in [0, START_MS] {
            let selector = FirstFlow::new(1);
            let select_flow = |next_flow: u64| {
                selector.select_start(FlowId(next_flow), next_flow, unix_time_ms).first_flow
            };
            let first = select_flow(7);
            let second = select_flow(first + 1);
            assert!(second > first + MAX_PROPOSED_FLOW_COUNT);
            assert_ne!(select_flow(first + 1), second);
        }
    }

    #[test]
    fn identifiers_exceed_lost_ones_after_leaders_in_quick_succession() {
        let mut rng = ChaCha20Rng::seed_from_u64(0);
        for _ in 0..1_000 {
            let (mut revisions, mut now_ms) = (vec![FIRST_FLOW.0], START_MS);
            for _ in 0..rng.random_range(1..20) {
                let last_revision = revisions[revisions.len() - 1];
                let (flow, start_ms) = start_process(rng.random(), last_revision, now_ms);
                revisions.push(flow + 1);
                now_ms = start_ms + rng.random_range(2..100);
            }
            let next_revision = revisions[revisions.len() - 1];
            for &stored_revision in &revisions {
                assert!(start_process(rng.random(), stored_revision, now_ms).0 >= next_revision);
            }
        }
    }

    #[test]
    fn leader_starts_without_delay_63_ms_after_the_previous_one() {
        let next_revision = start_process(0, FIRST_FLOW.0, START_MS).0 + 1;
        for seed in 0..1_000 {
            assert_eq!(start_process(seed, next_revision, START_MS + 63).1, START_MS + 63);
        }
    }

    /// The gap of release 0.11.0 is up to 2^18, and its leaders do not wait.
    #[test]
    fn leader_follows_the_clock_after_one_that_started_ahead_of_it() {
        let next_revision = compute_clock_flow(START_MS) + (1 << 18);
        let (flow, start_ms) = start_process(0, next_revision, START_MS);
        assert!(flow >= next_revision + MAX_PROPOSED_FLOW_COUNT && start_ms <= START_MS + 313);
        assert!(flow <= compute_clock_flow(start_ms + 1));
    }

    #[test]
    fn processes_that_start_from_one_ledger_assign_distinct_flows() {
        for next_revision in [1, 7] {
            let [first, second] =
                [0, 1_000].map(|ms| start_process(0, next_revision, START_MS + ms).0);
            assert_eq!(second - first, FLOWS_PER_EPOCH);
        }
        let future_revision = compute_clock_flow(START_MS + 251);
        for (next_revision, now_ms) in [(7, 0), (future_revision, START_MS)] {
            let [first, second] =
                [1 << 30, 1 << 31].map(|offset| start_process(offset, next_revision, now_ms));
            assert!(first.0 > next_revision + (1 << 32) && second.0 - first.0 > 1 << 29);
            assert_eq!(first.1, now_ms);
        }
        assert!(!FlowId(start_process(0, 7, u64::MAX).0).is_circuit());
    }
}
