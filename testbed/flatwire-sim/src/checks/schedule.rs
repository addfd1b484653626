//! Checks in constant memory that every slot of a link direction follows its published schedule.

use flatwire_audit::capture::MAX_SCHEDULE_ERROR_NS;
use flatwire_model::Schedule;

/// Watches the cells that one relay process sends on one port, on the relay's clock.
pub(crate) struct ScheduleMonitor {
    schedule: Schedule,
    next_cell_index: Option<u64>,
    /// The least and the largest difference between send time and slot index times period.
    offset_range_ns: (i64, i64),
}

impl ScheduleMonitor {
    pub(crate) fn new(schedule: Schedule) -> Self {
        Self { schedule, next_cell_index: None, offset_range_ns: (i64::MAX, i64::MIN) }
    }

    /// Returns whether `cells` have the scheduled size and, unless the host is recovering from a
    /// pause, follow the previous slot within the jitter limit.
    pub(crate) fn check_slot(&mut self, cells: &[u8], send_ns: u64, is_recovering: bool) -> bool {
        let cell_count = u64::from(self.schedule.cells_per_slot);
        let cell_index = cells.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes));
        let expected_index = self.next_cell_index.replace(cell_index + cell_count);
        let offset_ns =
            send_ns.wrapping_sub(cell_index / cell_count * self.schedule.period_ns()) as i64;
        let range_ns =
            (self.offset_range_ns.0.min(offset_ns), self.offset_range_ns.1.max(offset_ns));
        let is_on_time = range_ns.0.abs_diff(range_ns.1) <= MAX_SCHEDULE_ERROR_NS
            && expected_index.is_none_or(|index| index == cell_index);
        if is_on_time && !is_recovering {
            self.offset_range_ns = range_ns;
        }
        cells.len() as u64 == cell_count * u64::from(self.schedule.cell_bytes)
            && (is_on_time || is_recovering)
    }
}
