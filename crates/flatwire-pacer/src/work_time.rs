//! The time that reads and fills take, as a function of the published schedules alone.
//!
//! Full cells take longer than empty ones. Whenever a release has to wait for that work, as it does
//! after every stall, the send time would show the load. Each read and fill is therefore padded to
//! an upper estimate of its duration with full cells.

use flatwire_model::{NS_PER_US, Schedule};

/// Upper estimates for a read or a fill: for each link, and for each KiB of full cells.
const LINK_COST_NS: u64 = 5 * NS_PER_US;
const READ_KIB_COST_NS: u64 = 2_000;
const FILL_KIB_COST_NS: u64 = 1_000;
/// Estimates for a send call, and for each cell in it.
const SEND_CALL_COST_NS: u64 = 7 * NS_PER_US;
const SEND_CELL_COST_NS: u64 = NS_PER_US;
/// The spacing of send calls can take this fraction of the time, however short they are.
const MIN_SEND_FRACTION: f64 = 0.35;
/// Padded work and send calls take at most this fraction. The rest is for sleeps and for catching up.
const MAX_BUSY_FRACTION: f64 = 0.7;

fn estimate_read_ns(byte_count: u64) -> u64 {
    LINK_COST_NS + byte_count * READ_KIB_COST_NS / 1_024
}

fn estimate_fill_ns(schedule: Schedule) -> u64 {
    LINK_COST_NS + schedule.slot_bytes() * FILL_KIB_COST_NS / 1_024
}

fn estimate_send_ns(schedule: Schedule) -> u64 {
    SEND_CALL_COST_NS + u64::from(schedule.cells_per_slot) * SEND_CELL_COST_NS
}

/// Returns the time to fill one `outbound` slot and to read one `inbound` slot, if all cells are full.
pub fn estimate_work_ns([outbound, inbound]: [Schedule; 2]) -> u64 {
    estimate_fill_ns(outbound) + estimate_read_ns(inbound.slot_bytes())
}

/// The least durations of reads and fills. The default pads nothing.
#[derive(Debug, Default)]
pub struct WorkPadding {
    /// The part of the estimates that fits [`MAX_BUSY_FRACTION`].
    scale: f64,
}

impl WorkPadding {
    /// Fits the padding to the outbound and inbound `schedules` of each link.
    pub fn new(schedules: impl Iterator<Item = [Schedule; 2]>) -> Self {
        let to_fraction =
            |time_ns, schedule: Schedule| time_ns as f64 / schedule.period_ns() as f64;
        let (mut work_fraction, mut send_fraction) = (0.0, 0.0);
        for [outbound, inbound] in schedules {
            work_fraction += to_fraction(estimate_fill_ns(outbound), outbound);
            work_fraction += to_fraction(estimate_read_ns(inbound.slot_bytes()), inbound);
            send_fraction += to_fraction(estimate_send_ns(outbound), outbound);
        }
        let free_fraction = MAX_BUSY_FRACTION - MIN_SEND_FRACTION.max(send_fraction);
        Self { scale: (free_fraction / work_fraction).clamp(0.0, 1.0) }
    }

    /// Returns the least time for reading `byte_count` bytes of cells from one link.
    pub fn compute_read_ns(&self, byte_count: u64) -> u64 {
        if byte_count == 0 { 0 } else { (estimate_read_ns(byte_count) as f64 * self.scale) as u64 }
    }

    /// Returns the least time for filling a slot of `schedule`.
    pub fn compute_fill_ns(&self, schedule: Schedule) -> u64 {
        (estimate_fill_ns(schedule) as f64 * self.scale) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padding_shrinks_to_nothing_as_the_send_calls_fill_the_period() {
        let percentages = [1, 27, 54, 90].map(|cells_per_slot| {
            let schedule = Schedule { cell_bytes: 512, period_us: 1_080, cells_per_slot };
            let padding = WorkPadding::new(std::iter::repeat_n([schedule; 2], 8));
            let link_ns =
                padding.compute_read_ns(schedule.slot_bytes()) + padding.compute_fill_ns(schedule);
            (8 * link_ns * 100).div_ceil(schedule.period_ns())
        });
        assert_eq!(percentages, [9, 35, 25, 0]);
    }
}
