//! The time that reads and fills take, as a function of the published schedules alone.
//!
//! Full cells take longer than empty ones. Whenever a release has to wait for that work, as it does
//! after every stall, the send time would show the load. Each read and fill is therefore padded to
//! an upper estimate of its duration with full cells.

use flatwire_model::{NS_PER_US, Schedule};

/// Upper estimates for a read or a fill: for each link, and for each KiB of full cells.
const LINK_COST_NS: u64 = 5 * NS_PER_US;
const KIB_COST_NS: u64 = 1_500;
/// Padded work takes at most this fraction of the time. Send calls and sleeps need about as much,
/// and the rest lets the pacer catch up.
const MAX_PADDED_FRACTION: f64 = 0.4;

/// Returns the time to read or to fill `byte_count` bytes of full cells on one link.
fn estimate_step_ns(byte_count: u64) -> u64 {
    LINK_COST_NS + byte_count * KIB_COST_NS / 1_024
}

/// Returns the time to read and fill one slot of a link with these two `schedules`, if all cells are full.
pub fn estimate_work_ns(schedules: [Schedule; 2]) -> u64 {
    schedules.iter().map(|schedule| estimate_step_ns(schedule.slot_bytes())).sum()
}

/// The least durations of reads and fills. The default pads nothing.
#[derive(Debug, Default)]
pub struct WorkPadding {
    /// The part of the estimates that fits [`MAX_PADDED_FRACTION`].
    scale: f64,
}

impl WorkPadding {
    /// Fits the padding to the outbound and inbound `schedules` of each link.
    pub fn new(schedules: impl Iterator<Item = [Schedule; 2]>) -> Self {
        let fractions = schedules.flatten().map(|schedule| {
            estimate_step_ns(schedule.slot_bytes()) as f64 / schedule.period_ns() as f64
        });
        Self { scale: (MAX_PADDED_FRACTION / fractions.sum::<f64>()).min(1.0) }
    }

    /// Returns the least time for reading or filling `byte_count` bytes of cells on one link.
    pub fn compute_duration_ns(&self, byte_count: u64) -> u64 {
        if byte_count == 0 { 0 } else { (estimate_step_ns(byte_count) as f64 * self.scale) as u64 }
    }
}
