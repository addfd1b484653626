//! A sudden fall of the neighbor's report. If its cells are later by as much, its clock was paused.

use flatwire_model::timing::HOST_LATENCY_NS;

/// The offsets also change by this much when the hosts get faster or slower.
const MIN_STEP_NS: i64 = 2 * HOST_LATENCY_NS as i64;
/// Timely cells that must all be later.
const CONFIRMING_CELL_COUNT: u8 = 16;

#[derive(Debug, Default)]
pub(crate) struct ReportFall {
    fall_ns: i64,
    /// The part of `fall_ns` by which every cell since then has exceeded the minimum.
    matched_ns: i64,
    cell_count: u8,
}

impl ReportFall {
    pub(crate) fn add_fall(&mut self, fall_ns: i64) {
        if fall_ns > if self.fall_ns == 0 { MIN_STEP_NS } else { 0 } {
            self.fall_ns = self.fall_ns.saturating_add(fall_ns);
            self.matched_ns = self.matched_ns.saturating_add(fall_ns);
        }
    }

    /// Adds a cell that exceeds the minimum by `excess_ns`, and returns by how much to raise that
    /// minimum. A higher one lowers no age.
    pub(crate) fn add_cell(&mut self, excess_ns: i64, is_timely: bool) -> i64 {
        if self.fall_ns == 0 {
            return 0;
        }
        self.matched_ns = self.matched_ns.min(excess_ns);
        self.cell_count += u8::from(is_timely);
        if self.cell_count < CONFIRMING_CELL_COUNT {
            return 0;
        }
        let Self { fall_ns, matched_ns, .. } = std::mem::take(self);
        if matched_ns > MIN_STEP_NS.max(fall_ns / 2) { matched_ns } else { 0 }
    }
}
