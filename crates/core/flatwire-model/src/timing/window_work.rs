//! The work of a pacer's window. A relay spreads its links by these estimates, and a plan keeps their limit.

use crate::{NS_PER_MS, NS_PER_US, Schedule};

/// The fills and send calls of one window. The rest of the send jitter is for the masking delay.
pub const MAX_WINDOW_WORK_NS: u64 = 700 * NS_PER_US;
/// An upper estimate for the read or fill of one link, without its cells.
pub const LINK_COST_NS: u64 = 5 * NS_PER_US;
/// An estimate for a send call, without its cells.
pub const SEND_CALL_COST_NS: u64 = 10 * NS_PER_US;
const FILL_KIB_COST_NS: u64 = 1_600;
const SEND_CELL_COST_NS: u64 = NS_PER_US;
/// Slots that are this far apart have separate windows, each with its own lead.
pub const WINDOW_SPACING_NS: u64 = 2 * NS_PER_MS;

/// Returns an upper estimate of the time to fill one slot with full cells.
pub fn estimate_fill_ns(schedule: Schedule) -> u64 {
    LINK_COST_NS + schedule.slot_bytes() * FILL_KIB_COST_NS / 1_024
}

/// Estimates the time of the send call of one slot.
pub fn estimate_send_ns(schedule: Schedule) -> u64 {
    SEND_CALL_COST_NS + schedule.count_standard_cells() as u64 * SEND_CELL_COST_NS
}

/// Returns what a link with `schedule` adds to the mean window, once the relay has spread its links. It omits the
/// fill's cost for each byte, which the limit on a relay's cell rate covers.
pub fn estimate_window_share_ns(schedule: Schedule) -> u64 {
    let window_count = (schedule.period_ns() / WINDOW_SPACING_NS).max(1);
    (LINK_COST_NS + estimate_send_ns(schedule)).div_ceil(window_count)
}
