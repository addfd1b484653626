//! The lengths of the phases of a window. They depend only on what an observer of the links knows: the
//! schedules, and the cells that have arrived.
//!
//! ```text
//! wake-up   slot time + shift     release
//!    | lead    | guard               | call | gap | call | sleep
//!     read, fill, then spin
//! ```
//!
//! The lead and the guard are one padded interval, so time that the read leaves also covers a slow fill.
//! If the read began before the slot time, the guard starts with a second one. `journal/short-window.md`
//! has the measurements behind the constants.

use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_model::timing::window_work::{
    LINK_COST_NS, SEND_CALL_COST_NS, estimate_fill_ns, estimate_send_ns,
};
use flatwire_model::{NS_PER_US, Schedule};

use crate::masking::MAX_DELAY_FACTOR;

/// The usual time for which a halted virtual CPU oversleeps.
const WAKE_LATENCY_NS: u64 = 40 * NS_PER_US;
/// The range of the secret part of the lead. A core that the load keeps awake oversleeps less, so
/// the share of oversleeps that outlast the lead must not be constant.
const LEAD_RANGE_NS: u64 = 40 * NS_PER_US;
/// The guard of small slots. A halted virtual CPU loses its caches, so a few records take far longer than
/// their estimate. A guard of 30 µs was overrun often enough to show a storm.
const MIN_GUARD_NS: u64 = 130 * NS_PER_US;
/// An upper estimate for the read of each KiB of full cells.
const READ_KIB_COST_NS: u64 = 2_500;
/// [`LINK_COST_NS`] covers this many bytes of local records, however small a link's slots are.
const MIN_COMMAND_BYTES: u64 = 1_024;
/// Replaces the costs for each link and call in a link's further slots of one window.
const EXTRA_SLOT_COST_NS: u64 = 2 * NS_PER_US;
/// The further slots of a late window delay its first ones by at most this much.
const MAX_EXTRA_WORK_NS: u64 = 300 * NS_PER_US;
const MAX_EXTRA_SLOT_COUNT: u64 = 15;
/// What a window's first send call is given beyond its estimate. It runs cold code and wakes another
/// CPU, and the time for both depends on the load.
const FIRST_CALL_PADDING_NS: u64 = 25 * NS_PER_US;
/// The kernel prepares each further cell of a call for about this long before the first reaches the device.
const SEGMENTATION_COST_NS: u64 = 500;
/// A window of large slots is behind if its reads end this long after its planned cut-off.
const MAX_READ_OVERRUN_NS: u64 = 150 * NS_PER_US;
/// The ranges of the masking delay: the part that all links share, and that of each send call.
const SHIFT_RANGE_NS: u64 = 120 * NS_PER_US;
const GAP_RANGE_NS: u64 = 16 * NS_PER_US;
/// With more than eight links, the gaps share this range, down to the least one. The secret order then masks more.
const TOTAL_GAP_RANGE_NS: u64 = 7 * GAP_RANGE_NS;
const MIN_GAP_RANGE_NS: u64 = 8 * NS_PER_US;
/// A longer call varies more, so the range grows by this much for each cell of a mean slot.
const GAP_CELL_RANGE_NS: u64 = NS_PER_US;
const MAX_GAP_RANGE_NS: u64 = 24 * NS_PER_US;
/// The range of the white noise in the shared part. It hides a change in the spread of the wake-ups.
const DITHER_RANGE_NS: u64 = 96 * NS_PER_US;
/// The last send call is planned to start this long after the slot time at the latest.
const MAX_RELEASE_DELAY_NS: u64 = 900 * NS_PER_US;
/// Windows take at most this fraction of the time. The rest is for catching up after a stall.
const MAX_BUSY_FRACTION: f64 = 0.7;
/// A window that is on time may take this fraction for its gaps and its read.
const MAX_WORK_FRACTION: f64 = 0.9;
/// An early read leaves this much for sleep, so that other real-time threads cause no throttling.
const MIN_SLEEP_FRACTION: f64 = 0.2;
/// The part of the delay before the last call that the gaps may take.
const MAX_GAP_SHARE: f64 = 0.7;
/// The part of the time between the send calls that the guard may take.
const MAX_GUARD_SHARE: f64 = 0.6;

/// Returns an upper estimate of the time to read `byte_count` bytes of full cells from one link.
pub(crate) fn estimate_read_ns(byte_count: u64) -> u64 {
    LINK_COST_NS + byte_count * READ_KIB_COST_NS / 1_024
}

/// Returns the part of an upper estimate that covers full cells on a host at its usual speed.
fn to_usual_cost_ns(estimate_ns: u64) -> u64 {
    estimate_ns * 3 / 5
}

/// The timing of a relay's windows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Window {
    /// The least time from the planned wake-up to the guard.
    pub lead_ns: u64,
    /// What a shortened lead lacks. A pacer with a whole core reads this long before it, too.
    pub early_read_ns: u64,
    /// The range of the secret time that is added to `lead_ns`.
    pub lead_range_ns: u64,
    /// The padded time of a read with a slot of every link. A late wake-up does not shorten it.
    pub read_ns: u64,
    /// The bytes of local records that one read takes. Spare time before the fill takes further ones.
    pub command_bytes: u64,
    /// From the end of the lead to the first release, if a slot of every link is due.
    pub guard_ns: u64,
    /// The part of the guard in which a burst of local records is still read.
    pub command_ns: u64,
    /// The range of the secret delay that all links share.
    pub shift_range_ns: u64,
    /// The limit of that delay's tail.
    pub max_shift_ns: u64,
    /// The range of the white noise that is added to that delay.
    pub dither_range_ns: u64,
    /// The range of the secret delay between two send calls.
    pub gap_range_ns: u64,
    /// What the first send call is given beyond its estimate.
    pub first_call_padding_ns: u64,
    /// Whether the period is too short for the whole window.
    pub is_shortened: bool,
    /// How many slots of a link the window serves beyond the first.
    pub extra_slot_count: u64,
    /// The limit of `extra_slot_count` in a late window.
    pub max_extra_slot_count: u64,
    /// What each extra slot of all links adds to `read_ns`, and to `guard_ns`.
    extra_read_ns: u64,
    extra_guard_ns: u64,
    /// The shortest period of all links.
    pub period_ns: u64,
    /// The fraction of the time for which the pacer runs if every window has its full length.
    pub busy_fraction: f64,
}

impl Window {
    /// Plans the window for the outbound and inbound `schedules` of each link. Where the whole
    /// window does not fit the period or the send jitter, its waits shrink, the guard last.
    pub fn new(schedules: &[[Schedule; 2]]) -> Self {
        let periods_ns = schedules.iter().map(|[outbound, _]| outbound.period_ns());
        let Some(period_ns) = periods_ns.min() else { return Self::default() };
        let sum_links = |estimate_ns: &dyn Fn([Schedule; 2]) -> u64| -> u64 {
            schedules.iter().copied().map(estimate_ns).sum()
        };
        // A window with slots of all links, and the mean window.
        let send_ns = sum_links(&|[outbound, _]| estimate_send_ns(outbound));
        let mean_send_ns = sum_links(&|[outbound, _]| {
            estimate_send_ns(outbound) * period_ns / outbound.period_ns()
        });
        let cell_count = sum_links(&|[outbound, _]| outbound.cells_per_slot.into());
        let least_range_ns = (TOTAL_GAP_RANGE_NS / (schedules.len() as u64 - 1).max(1))
            .clamp(MIN_GAP_RANGE_NS, GAP_RANGE_NS);
        let gap_range_ns = (cell_count * GAP_CELL_RANGE_NS / schedules.len() as u64)
            .clamp(least_range_ns, MAX_GAP_RANGE_NS);
        let mean_gap_ns = gap_range_ns * 3 / 5;
        let mean_gaps_ns =
            sum_links(&|[outbound, _]| mean_gap_ns * period_ns / outbound.period_ns())
                - mean_gap_ns;
        let read_ns = sum_links(&|[_, inbound]| {
            estimate_read_ns(inbound.slot_bytes()) * period_ns.div_ceil(inbound.period_ns()).min(4)
        });
        let mean_read_ns = sum_links(&|[_, inbound]| {
            estimate_read_ns(inbound.slot_bytes() * period_ns / inbound.period_ns())
        });
        // The guard also holds the read of the cells that arrive during the lead.
        let fill_ns = sum_links(&|[outbound, _]| estimate_fill_ns(outbound));
        let guard_ns = fill_ns + read_ns / 4;

        let free_ns = (MAX_BUSY_FRACTION * period_ns as f64 - mean_send_ns as f64).max(0.0);
        // The read and the fill are work, so a lead or guard that is too short for them would only let
        // the load delay the release. If even that work does not fit, they lack equal shares.
        let work_ns = ((MAX_WORK_FRACTION * period_ns as f64) as u64).saturating_sub(mean_send_ns);
        let least_guard_ns = to_usual_cost_ns(fill_ns).min(work_ns * fill_ns / (fill_ns + read_ns));
        let guard_ns = guard_ns
            .min((MAX_GUARD_SHARE * free_ns) as u64)
            .max(least_guard_ns)
            .min(MAX_RELEASE_DELAY_NS.saturating_sub(send_ns));
        let cold_ns = MIN_GUARD_NS.saturating_sub(guard_ns);
        let padding_ns = (WAKE_LATENCY_NS + LEAD_RANGE_NS * 3 / 5 + read_ns)
            + (cold_ns + FIRST_CALL_PADDING_NS + mean_gaps_ns);
        let work_scale = ((free_ns - guard_ns as f64) / padding_ns as f64).clamp(0.0, 1.0);
        let scale_work = |time_ns: u64| (time_ns as f64 * work_scale) as u64;
        let shift_range_ns = SHIFT_RANGE_NS.min(period_ns / 4);
        let dither_range_ns = DITHER_RANGE_NS.min(period_ns / 10);
        let spare_ns = work_ns.saturating_sub(guard_ns);
        let least_lead_ns = to_usual_cost_ns(read_ns).min(spare_ns);
        let lead_ns = scale_work(WAKE_LATENCY_NS + read_ns).max(least_lead_ns);
        // The gaps of one window are rarely all in the tail, so one tail is allowed for.
        let gap_count = schedules.len() as u64 + MAX_DELAY_FACTOR - 2;
        let slack_ns = MAX_RELEASE_DELAY_NS.saturating_sub(guard_ns + send_ns * 5 / 4);
        let gap_range_ns = gap_range_ns
            .min(spare_ns.saturating_sub(lead_ns) / gap_count)
            .min((MAX_GAP_SHARE * slack_ns as f64) as u64 / gap_count);
        let slack_ns = slack_ns - gap_count * gap_range_ns;
        // The tail of the shift gets only the time that remains.
        let delay_ns =
            scale_work(cold_ns + FIRST_CALL_PADDING_NS) + shift_range_ns + dither_range_ns;
        let delay_scale = (slack_ns as f64 / delay_ns as f64).min(1.0);
        let scale_delay = |time_ns: u64| (time_ns as f64 * delay_scale) as u64;
        // A lead for the mean read lets the longest one delay the release.
        let slack_ns = slack_ns.saturating_sub(delay_ns);
        let lead_saving_ns = scale_work(read_ns.saturating_sub(mean_read_ns)).min(slack_ns);
        let to_extra_ns = |time_ns: u64, link_cost_ns: u64| {
            time_ns - schedules.len() as u64 * (link_cost_ns - EXTRA_SLOT_COST_NS)
        };
        let extra_read_ns = to_extra_ns(read_ns, LINK_COST_NS).min(scale_work(read_ns));
        let extra_guard_ns = to_extra_ns(fill_ns, LINK_COST_NS).min(guard_ns);
        let extra_work_ns =
            extra_read_ns + extra_guard_ns + to_extra_ns(send_ns, SEND_CALL_COST_NS);
        // Large slots cost about as much in a window of their own, where they delay no earlier slot.
        let is_worth_sharing = 3 * extra_work_ns <= 2 * (scale_work(read_ns) + guard_ns + send_ns);
        let max_extra_slot_count =
            if is_worth_sharing { MAX_EXTRA_WORK_NS / extra_work_ns } else { 0 };
        Self {
            extra_slot_count: 0,
            max_extra_slot_count: max_extra_slot_count.min(MAX_EXTRA_SLOT_COUNT),
            extra_read_ns,
            extra_guard_ns,
            period_ns,
            lead_ns: lead_ns - lead_saving_ns,
            early_read_ns: (WAKE_LATENCY_NS + read_ns).saturating_sub(lead_ns),
            is_shortened: work_scale < 1.0,
            lead_range_ns: scale_work(LEAD_RANGE_NS),
            read_ns: scale_work(read_ns),
            command_bytes: sum_links(&|[outbound, _]| outbound.slot_bytes().max(MIN_COMMAND_BYTES)),
            guard_ns: guard_ns + scale_delay(scale_work(cold_ns)),
            command_ns: scale_delay(scale_work(cold_ns)) / 2,
            shift_range_ns: scale_delay(shift_range_ns),
            max_shift_ns: scale_delay(shift_range_ns) + slack_ns - lead_saving_ns,
            dither_range_ns: scale_delay(dither_range_ns),
            gap_range_ns,
            first_call_padding_ns: scale_delay(scale_work(FIRST_CALL_PADDING_NS)),
            busy_fraction: (scale_work(padding_ns) + guard_ns + mean_send_ns) as f64
                / period_ns as f64,
        }
    }

    /// Returns the guard of a window whose second read and fills have an upper estimate of `work_ns`.
    pub fn compute_guard_ns(&self, work_ns: u64) -> u64 {
        self.guard_ns.min(work_ns.max(MIN_GUARD_NS))
    }

    /// Returns how long before the lead a pacer that would idle for `idle_ns` makes its early read.
    pub fn limit_early_read_ns(&self, idle_ns: u64) -> u64 {
        let min_sleep_ns = (MIN_SLEEP_FRACTION * self.period_ns as f64) as u64;
        self.early_read_ns.min(idle_ns.saturating_sub(min_sleep_ns))
    }

    /// Returns the timing of a window that starts `lateness_ns` after its first slot was due. If that
    /// slot is late anyway, the window also serves the following ones, which share its gaps and padding.
    pub fn to_late_window(self, lateness_ns: u64, has_priority: bool) -> Self {
        let due_count =
            lateness_ns.checked_div(self.period_ns).filter(|_| lateness_ns > SEND_JITTER_NS);
        let extra_slot_count = due_count.unwrap_or(0).min(self.max_extra_slot_count);
        let window = Self {
            extra_slot_count,
            read_ns: self.read_ns + extra_slot_count * self.extra_read_ns,
            guard_ns: self.guard_ns + extra_slot_count * self.extra_guard_ns,
            ..self
        };
        if !has_priority {
            // Waiting would take CPU time from the threads that made it late, and the links of an
            // overloaded host would never catch up.
            Self { extra_slot_count, ..Self::default() }
        } else if self.is_shortened {
            Self { gap_range_ns: 0, first_call_padding_ns: 0, ..window }
        } else {
            window
        }
    }

    /// Returns the timing of a window whose reads ended `overrun_ns` after its planned cut-off. Large
    /// slots leave little of the period and of the send jitter, so they catch up without gaps.
    pub fn to_overrun_window(self, overrun_ns: u64) -> Self {
        if self.is_shortened && self.max_extra_slot_count == 0 && overrun_ns > MAX_READ_OVERRUN_NS {
            Self { gap_range_ns: 0, first_call_padding_ns: 0, ..self }
        } else {
            self
        }
    }

    /// Returns the time from the start of a send call for `slot_count` slots of `schedule` to the
    /// start of the next gap.
    pub fn compute_call_ns(&self, schedule: Schedule, slot_count: u64) -> u64 {
        let extra_slot_ns = estimate_send_ns(schedule) - SEND_CALL_COST_NS + EXTRA_SLOT_COST_NS;
        estimate_send_ns(schedule) + (slot_count - 1) * extra_slot_ns
    }

    /// Returns the part of that time that precedes the transmit timestamp of an uninterrupted call.
    pub fn estimate_segmentation_ns(schedule: Schedule, slot_count: u64) -> u64 {
        (u64::from(schedule.cells_per_slot) * slot_count - 1) * SEGMENTATION_COST_NS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_relay_has_all_masking_and_sleeps_for_over_half_of_the_time() {
        let schedule = Schedule { cell_bytes: 1_400, ..Schedule::default() };
        for (link_count, max_fraction, gap_range_ns) in [(4, 0.33, 16_000), (9, 0.47, 14_000)] {
            let window = Window::new(&vec![[schedule; 2]; link_count]);
            assert!((0.2..max_fraction).contains(&window.busy_fraction), "{window:?}");
            assert_eq!(
                [window.shift_range_ns, window.dither_range_ns, window.gap_range_ns],
                [SHIFT_RANGE_NS, DITHER_RANGE_NS, gap_range_ns]
            );
            assert_eq!(window.guard_ns, MIN_GUARD_NS);
        }
    }

    #[test]
    fn a_busy_relay_keeps_its_gaps_and_sleeps_despite_its_early_read() {
        let schedule = Schedule { cell_bytes: 512, period_us: 1_000, cells_per_slot: 25 };
        let window = Window::new(&[[schedule; 2]; 8]);
        assert_eq!(window.max_extra_slot_count, 0);
        assert!(window.gap_range_ns >= MAX_GAP_RANGE_NS * 3 / 4, "{window:?}");
        let early_reads_us = [150, 250, 900]
            .map(|idle_us| window.limit_early_read_ns(idle_us * NS_PER_US).div_ceil(NS_PER_US));
        assert!(matches!(early_reads_us, [0, 50, 100..=200]), "{early_reads_us:?}");
    }

    #[test]
    fn waits_shrink_so_that_a_busy_relay_can_catch_up() {
        for (period_us, cells_per_slot) in [(1_000, 25), (1_000, 50), (250, 7)] {
            let schedule = Schedule { cell_bytes: 512, period_us, cells_per_slot };
            let window = Window::new(&[[schedule; 2]; 8]);
            assert!(window.busy_fraction <= MAX_BUSY_FRACTION && window.is_shortened, "{window:?}");
        }
    }
}
