//! Epochs: the upper 32 bits of a Raft term.
//!
//! The epoch advances whenever committed entries may have been lost, as after a restore from a
//! backup. Relays then read their flows again, and terms, flow identifiers and incarnations continue
//! from values that the lost entries cannot have used.

use flatwire_control::messages::EPOCH_SHIFT;
use flatwire_model::PlannerId;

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
