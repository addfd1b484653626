//! The time that reads and fills take, from the schedules and the measured send calls.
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
/// Limits the effect of one stalled send call on the measured slowdown.
const MAX_SEND_SLOWDOWN: f64 = 5.0;
/// The weight of one send call in the measured slowdown.
const SLOWDOWN_WEIGHT: f64 = 1.0 / 32.0;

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
    /// The estimated parts of the time that reads and fills take, and that send calls take.
    work_fraction: f64,
    send_fraction: f64,
    /// A moving average of the duration of a send call, divided by its estimate.
    send_slowdown: f64,
    /// The part of the work estimates that fits [`MAX_BUSY_FRACTION`].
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
        let mut padding = Self { work_fraction, send_fraction, send_slowdown: 1.0, scale: 0.0 };
        padding.update_scale();
        padding
    }

    /// Notes that a send call for a slot of `schedule` took `duration_ns`. Slow calls shorten the
    /// padding, which would otherwise overload the pacer. They handle only sealed cells, so their
    /// work is the same at any load.
    pub fn record_send(&mut self, schedule: Schedule, duration_ns: u64) {
        let slowdown =
            MAX_SEND_SLOWDOWN.min(duration_ns as f64 / estimate_send_ns(schedule) as f64);
        self.send_slowdown += (slowdown - self.send_slowdown) * SLOWDOWN_WEIGHT;
        self.update_scale();
    }

    /// Returns the least time for reading `byte_count` bytes of cells from one link.
    pub fn compute_read_ns(&self, byte_count: u64) -> u64 {
        if byte_count == 0 { 0 } else { (estimate_read_ns(byte_count) as f64 * self.scale) as u64 }
    }

    /// Returns the least time for filling a slot of `schedule`.
    pub fn compute_fill_ns(&self, schedule: Schedule) -> u64 {
        (estimate_fill_ns(schedule) as f64 * self.scale) as u64
    }

    fn update_scale(&mut self) {
        if self.work_fraction > 0.0 {
            let send_fraction = self.send_fraction * self.send_slowdown.max(1.0);
            let free_fraction = MAX_BUSY_FRACTION - MIN_SEND_FRACTION.max(send_fraction);
            self.scale = (free_fraction / self.work_fraction).clamp(0.0, 1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the padded part of the period for eight links whose send calls take `send_us`.
    fn compute_padded_percent(cells_per_slot: u16, send_us: u64) -> u64 {
        let schedule = Schedule { cell_bytes: 512, period_us: 1_080, cells_per_slot };
        let mut padding = WorkPadding::new(std::iter::repeat_n([schedule; 2], 8));
        (0..500).for_each(|_| padding.record_send(schedule, send_us * NS_PER_US));
        let link_ns =
            padding.compute_read_ns(schedule.slot_bytes()) + padding.compute_fill_ns(schedule);
        (8 * link_ns * 100).div_ceil(schedule.period_ns())
    }

    #[test]
    fn padding_shrinks_to_nothing_as_the_send_calls_fill_the_period() {
        let percentages = [1, 27, 54, 90].map(|cell_count| compute_padded_percent(cell_count, 1));
        assert_eq!(percentages, [9, 35, 25, 0]);
    }

    #[test]
    fn slow_send_calls_shorten_the_padding_only_of_a_relay_that_lacks_time() {
        let percentages = [30, 45, 75, 100].map(|send_us| compute_padded_percent(27, send_us));
        assert_eq!(percentages, [35, 35, 15, 0]);
        assert_eq!(compute_padded_percent(1, 10_000), 9);
    }
}
