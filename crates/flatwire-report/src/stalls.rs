//! Decides whether host stalls account for the cells that were off schedule.

use std::ops::Range;

use flatwire_audit::capture::{MAX_SCHEDULE_ERROR_NS, Schedule, Segment};

/// The times at which the timer probe was stalled on at least one core, ordered and disjoint.
pub(crate) struct StallSet(Vec<Range<u64>>);

impl StallSet {
    pub fn new(mut stalls: Vec<Range<u64>>) -> Self {
        stalls.sort_unstable_by_key(|stall| stall.start);
        stalls.dedup_by(|next, previous| {
            let is_overlapping = next.start <= previous.end;
            if is_overlapping {
                previous.end = previous.end.max(next.end);
            }
            is_overlapping
        });
        Self(stalls)
    }

    fn compute_overlap_ns(&self, interval_ns: Range<u64>) -> u64 {
        let later_stalls =
            &self.0[self.0.partition_point(|stall| stall.end <= interval_ns.start)..];
        let overlapping = later_stalls.iter().take_while(|stall| stall.start < interval_ns.end);
        overlapping
            .map(|stall| stall.end.min(interval_ns.end) - stall.start.max(interval_ns.start))
            .sum()
    }

    /// Counts the cells that are over 1 ms early, or over 1 ms later than the host has been stalled
    /// since the link was last on schedule. Skipped slots count as lateness of the next cell.
    pub fn count_unexplained_cells(&self, segment: &Segment<'_>, schedule: &Schedule) -> u64 {
        let limit_ns = MAX_SCHEDULE_ERROR_NS as f64;
        let first_cell = segment.cells[0];
        let mut on_schedule_ns = first_cell.time_ns.saturating_sub(segment.residuals_ns[0] as u64);
        let mut last_slot = first_cell.cell_index / schedule.cells_per_slot;
        let mut unexplained_count = 0;
        for (cell, &residual_ns) in segment.cells.iter().zip(&segment.residuals_ns) {
            let slot = cell.cell_index / schedule.cells_per_slot;
            let skipped_ns =
                slot.saturating_sub(last_slot).saturating_sub(1) as f64 * schedule.period_ns as f64;
            last_slot = last_slot.max(slot);
            let excess_ns = residual_ns + skipped_ns - limit_ns;
            if excess_ns <= 0.0 {
                on_schedule_ns = cell.time_ns;
                unexplained_count += u64::from(residual_ns < -limit_ns);
            } else if excess_ns > self.compute_overlap_ns(on_schedule_ns..cell.time_ns) as f64 {
                unexplained_count += 1;
            }
        }
        unexplained_count
    }
}

#[cfg(test)]
mod tests {
    use flatwire_audit::capture::{Cell, fit_segments};

    use super::*;

    const MS: u64 = 1_000_000;
    const SCHEDULE: Schedule = Schedule { cell_bytes: 512, period_ns: MS, cells_per_slot: 1 };

    fn count_unexplained(get_time_ms: fn(u64) -> Option<u64>, stalls_ms: &[(u64, u64)]) -> u64 {
        let create_cell = |index| {
            Some(Cell { time_ns: get_time_ms(index)? * MS, cell_index: index, ..Cell::default() })
        };
        let cells: Vec<Cell> = (0..1_000).filter_map(create_cell).collect();
        let stalls =
            StallSet::new(stalls_ms.iter().map(|(start, end)| start * MS..end * MS).collect());
        stalls.count_unexplained_cells(&fit_segments(&cells, &SCHEDULE)[0], &SCHEDULE)
    }

    #[test]
    fn late_cells_need_a_simultaneous_stall_of_sufficient_length() {
        let get_time_ms = |index| Some(if (100..105).contains(&index) { 105 } else { index });
        assert_eq!(count_unexplained(get_time_ms, &[(100, 103), (102, 105)]), 0);
        assert_eq!(count_unexplained(get_time_ms, &[(100, 102), (100, 102)]), 2);
        assert_eq!(count_unexplained(get_time_ms, &[(200, 300)]), 4);
    }

    #[test]
    fn skipped_slots_need_a_stall() {
        let get_time_ms = |index| (!(100..150).contains(&index)).then_some(index);
        assert_eq!(count_unexplained(get_time_ms, &[(100, 150)]), 0);
        assert_eq!(count_unexplained(get_time_ms, &[]), 1);
    }
}
