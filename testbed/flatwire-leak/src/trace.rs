//! A capture with the schedule residual of each cell.

use std::ops::Range;

use flatwire_audit::capture::{Cell, Schedule, fit_segments};
use flatwire_audit::compute_median;

/// What an observer recorded on one link direction.
#[derive(Clone, Debug)]
pub struct Trace {
    pub(crate) name: String,
    pub(crate) schedule: Schedule,
    pub(crate) cells: Vec<Cell>,
    pub(crate) residuals_ns: Vec<f64>,
}

/// Delays each of `cells` until `serialization_ns` after the previous one, as a physical line does.
/// A virtual link has no such limit, so its captures show shorter gaps than a tap on a line could.
pub fn serialize_cells(cells: &mut [Cell], serialization_ns: u64) {
    let mut idle_ns = 0;
    for cell in cells {
        cell.time_ns = cell.time_ns.max(idle_ns);
        idle_ns = cell.time_ns + serialization_ns;
    }
}

impl Trace {
    /// Fits `cells`, which are in time order, to `schedule`. `name` is `SENDER__RECEIVER`.
    pub fn new(name: String, schedule: Schedule, cells: Vec<Cell>) -> Self {
        let segments = fit_segments(&cells, &schedule);
        let residuals_ns = segments.into_iter().flat_map(|segment| segment.residuals_ns).collect();
        Self { name, schedule, cells, residuals_ns }
    }

    pub(crate) fn get_sender(&self) -> &str {
        self.name.split_once("__").map_or(&self.name, |(sender, _)| sender)
    }

    /// Returns the indices of the cells captured in `interval_ns`.
    pub(crate) fn find_cells(&self, interval_ns: &Range<u64>) -> Range<usize> {
        let count_before = |limit_ns| self.cells.partition_point(|cell| cell.time_ns < limit_ns);
        count_before(interval_ns.start)..count_before(interval_ns.end)
    }

    /// Returns the capture time of the last cell before `time_ns`.
    pub(crate) fn find_previous_ns(&self, time_ns: u64) -> Option<u64> {
        let count = self.cells.partition_point(|cell| cell.time_ns < time_ns);
        Some(self.cells[..count].last()?.time_ns)
    }

    pub(crate) fn compute_median_residual_ns(&self, interval_ns: Range<u64>) -> f64 {
        compute_median(self.residuals_ns[self.find_cells(&interval_ns)].iter().copied())
    }
}
