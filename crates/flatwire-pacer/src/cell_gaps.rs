//! Secret gaps between the cells of a small slot.
//!
//! On a link that does not serialize, such as a virtual one, the gaps between the segments of a GSO
//! call show how fast the CPU runs, which depends on the load (`journal/pacer-leaks.md`).

use flatwire_crypto::generate_seed;
use flatwire_model::{NS_PER_US, Schedule};
use flatwire_proto::ReleaseNoise;

/// Limits of the shortest gap, which must exceed the duration of a send call. The longest gap is
/// twice the shortest.
const MIN_BASE_GAP_NS: u64 = 30 * NS_PER_US;
const MAX_BASE_GAP_NS: u64 = 90 * NS_PER_US;
/// Limit of the summed gaps of a slot.
const MAX_SPREAD_NS: u64 = 450 * NS_PER_US;

#[derive(Debug)]
pub struct CellGaps(ReleaseNoise);

impl CellGaps {
    pub fn new() -> Self {
        Self(ReleaseNoise::new(generate_seed(), 0))
    }

    /// Returns the time from one cell to the next, or `None` if the slots of `schedule` have too
    /// many cells to send them one at a time.
    pub fn sample_gap_ns(&mut self, schedule: Schedule) -> Option<u64> {
        let gap_count = u64::from(schedule.cells_per_slot) - 1;
        let max_gap_ns = MAX_SPREAD_NS.min(schedule.period_ns() / 4).checked_div(gap_count)?;
        let base_gap_ns = MAX_BASE_GAP_NS.min(max_gap_ns / 2);
        self.0.range_ns = base_gap_ns;
        (base_gap_ns >= MIN_BASE_GAP_NS)
            .then(|| base_gap_ns + self.0.sample_delay_ns(schedule.period_ns() / gap_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_of_two_to_eight_cells_are_spread_within_the_limit() {
        let mut gaps = CellGaps::new();
        for cells_per_slot in 1..100 {
            let gap_ns = gaps.sample_gap_ns(Schedule {
                cells_per_slot,
                period_us: 2_000,
                ..Schedule::default()
            });
            assert_eq!(gap_ns.is_some(), (2..=8).contains(&cells_per_slot));
            assert!(gap_ns.unwrap_or(0) * u64::from(cells_per_slot - 1) <= MAX_SPREAD_NS);
        }
    }
}
