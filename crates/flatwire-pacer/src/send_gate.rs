//! Spaces the send calls of all links of a relay.
//!
//! A call that waits for the previous call, a fill or the kernel's timer tick shows how long that
//! took, which depends on the load. The gate makes it wait for a longer, secret time instead, also
//! while the pacer catches up after a stall.

use flatwire_model::timing::GUARD_NS;
use flatwire_model::{NS_PER_S, NS_PER_US, Schedule};
use flatwire_proto::ReleaseNoise;

use crate::decoys::DecoyStalls;
use crate::work_time::estimate_work_ns;

/// The gate plans no call later than this after its slot time.
const MAX_WINDOW_NS: u64 = 880 * NS_PER_US;
/// With short periods, decoy stalls span several slots, as a fill that overruns does.
const MIN_DECOY_WINDOW_NS: u64 = 500 * NS_PER_US;
/// Shorter periods get fewer decoy stalls for each call, and so the same number a second.
const FULL_DECOY_RATE_PERIOD_NS: u64 = 1_000 * NS_PER_US;
/// Limits of the time that the calls of one slot of every link need at the least spacing.
const MAX_BUDGET_NS: u64 = 600 * NS_PER_US;
const MAX_BUDGET_PERCENT: u64 = 35;
/// A late slot is held twice. Longer holds would keep the link from catching up.
const MAX_HOLD_PERCENT: u64 = 10;
/// The links of a relay wait in turn, so above this many slots a second no late slot can be held.
const MAX_HELD_SLOT_RATE: u64 = 10_000;
/// The fixed cost of a send call, in units of the cost of one cell.
const CALL_COST: u64 = 24;
/// Time per unit of cost: if there is slack, if there is none, and the least for which slots are split.
const RELAXED_UNIT_NS: u64 = 2_400;
const COMPRESSED_UNIT_NS: u64 = 1_440;
const MIN_SPLIT_UNIT_NS: u64 = 640;
/// The timer tick is avoided for this long, plus a secret margin on either side.
const TICK_DURATION_NS: u64 = 40 * NS_PER_US;

/// The next send call of a relay.
#[derive(Clone, Copy, Debug)]
pub struct SendRequest {
    pub slot_time_ns: u64,
    pub earliest_ns: u64,
    /// The cost of all filled cells that are unsent, those of this call included.
    pub pending_cost: u64,
}

#[derive(Debug)]
pub struct SendGate {
    /// All calls end this long after their slot time, which leaves time to read and fill the next slots.
    window_ns: u64,
    /// How far a decoy stall may move calls beyond the window.
    decoy_extension_ns: u64,
    /// How far the timer tick may move calls beyond the window.
    tick_extension_ns: u64,
    min_unit_ns: u64,
    max_unit_ns: u64,
    max_hold_ns: u64,
    /// Summed over all links.
    slots_per_second: u64,
    /// Slots of up to this many cells take one call for each cell.
    max_split_count: u16,
    noise: ReleaseNoise,
    decoys: DecoyStalls,
    previous_release_ns: u64,
    previous_slot_time_ns: u64,
    /// No call is released before this time.
    open_ns: u64,
    /// The secret samples for the next call: between 0.5 and 1, and between 0 and 1.
    margin_factor: f64,
    stall_fraction: f64,
}

impl SendGate {
    /// Creates a gate that delays and splits nothing until [`Self::set_schedules`] is called.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            window_ns: 0,
            decoy_extension_ns: 0,
            tick_extension_ns: 0,
            min_unit_ns: 0,
            max_unit_ns: 0,
            max_hold_ns: 0,
            slots_per_second: 0,
            max_split_count: 0,
            noise: ReleaseNoise::new(seed, 1),
            decoys: DecoyStalls::new(seed),
            previous_release_ns: 0,
            previous_slot_time_ns: 0,
            open_ns: 0,
            margin_factor: 1.0,
            stall_fraction: 0.0,
        }
    }

    /// Fits the spacing to the `schedules` of all links.
    pub fn set_schedules(&mut self, schedules: &[Schedule]) {
        let period_ns = schedules.iter().map(|schedule| schedule.period_ns()).min().unwrap_or(0);
        let budget_ns = MAX_BUDGET_NS.min(period_ns * MAX_BUDGET_PERCENT / 100);
        for max_split_count in (0..=budget_ns / MIN_SPLIT_UNIT_NS / CALL_COST).rev() {
            self.max_split_count = max_split_count as u16;
            let costs = (schedules.iter())
                .map(|&schedule| self.compute_cost(schedule, schedule.cells_per_slot.into()));
            self.min_unit_ns = COMPRESSED_UNIT_NS.min(budget_ns / costs.sum::<u64>().max(1));
            if self.min_unit_ns >= MIN_SPLIT_UNIT_NS {
                break;
            }
        }
        // A relay whose calls take the whole budget needs the rest of the period to read and sleep.
        let is_busy = self.min_unit_ns < COMPRESSED_UNIT_NS;
        let work_ns = schedules.iter().map(|&schedule| estimate_work_ns([schedule; 2])).sum();
        let reserved_ns = GUARD_NS.min(period_ns / 2).max(work_ns);
        let max_window_ns = MAX_WINDOW_NS.min(period_ns.saturating_sub(reserved_ns));
        self.window_ns = if is_busy { max_window_ns.min(period_ns / 2) } else { max_window_ns };
        let can_catch_up = work_ns <= period_ns / 2;
        self.decoy_extension_ns =
            if can_catch_up { MIN_DECOY_WINDOW_NS.saturating_sub(self.window_ns) } else { 0 };
        self.tick_extension_ns = self.decoy_extension_ns.max(max_window_ns - self.window_ns);
        self.decoys.rate_scale = (period_ns as f64 / FULL_DECOY_RATE_PERIOD_NS as f64).min(1.0);
        self.max_unit_ns = if is_busy { self.min_unit_ns } else { RELAXED_UNIT_NS };
        self.slots_per_second =
            schedules.iter().map(|schedule| NS_PER_S / schedule.period_ns()).sum();
        self.max_hold_ns =
            (4 * CALL_COST * self.min_unit_ns).min(period_ns * MAX_HOLD_PERCENT / 100);
    }

    /// Returns whether each cell of `schedule` has its own call. The gaps within a GSO call carry no
    /// noise, so on a link that does not serialize cells they show the speed of the CPU.
    pub fn splits_slots(&self, schedule: Schedule) -> bool {
        schedule.cells_per_slot <= self.max_split_count
    }

    /// Returns whether any link has sent a cell of its slot at `slot_time_ns`.
    pub fn has_sent_for(&self, slot_time_ns: u64) -> bool {
        self.previous_slot_time_ns >= slot_time_ns
    }

    /// Returns the cost of sending `cell_count` cells of a slot of `schedule`.
    pub fn compute_cost(&self, schedule: Schedule, cell_count: u64) -> u64 {
        cell_count + CALL_COST * if self.splits_slots(schedule) { cell_count } else { 1 }
    }

    /// Returns a secret time that exceeds the duration of a small step if the schedules allow it.
    pub fn get_margin_ns(&self) -> u64 {
        ((2 * CALL_COST * self.min_unit_ns) as f64 * self.margin_factor) as u64
    }

    /// Returns the secret time for which a link waits after a late fill, and after its first cell.
    pub fn get_hold_ns(&self) -> u64 {
        (self.max_hold_ns as f64 * self.margin_factor) as u64
    }

    /// Returns the earliest release of a slot of `schedule` that was filled late, at `fill_ns`. A slot
    /// that left right away would show the duration of the fill. The call follows the release by
    /// `send_delay_ns`.
    pub fn plan_late_release_ns(
        &self,
        schedule: Schedule,
        fill_ns: u64,
        send_delay_ns: u64,
    ) -> u64 {
        if self.slots_per_second > MAX_HELD_SLOT_RATE {
            fill_ns - send_delay_ns
        } else {
            fill_ns + u64::from(self.splits_slots(schedule)) * self.get_hold_ns()
        }
    }

    /// Returns the release time of `request`. `find_tick_ns` returns the first timer tick at or
    /// after its argument.
    pub fn plan_release_ns(&self, request: SendRequest, find_tick_ns: impl Fn(u64) -> u64) -> u64 {
        let earliest_ns = request.earliest_ns.max(self.open_ns);
        let latest_ns =
            request.slot_time_ns + self.window_ns - request.pending_cost * self.min_unit_ns;
        let slack_ns = (latest_ns + self.decoy_extension_ns).saturating_sub(earliest_ns);
        let release_ns = earliest_ns + (slack_ns as f64 * self.stall_fraction) as u64;
        let margin_ns = self.get_margin_ns();
        let tick_ns = find_tick_ns(release_ns - TICK_DURATION_NS - margin_ns);
        let clear_ns = tick_ns + TICK_DURATION_NS + margin_ns;
        if tick_ns < release_ns + margin_ns && clear_ns <= latest_ns + self.tick_extension_ns {
            clear_ns
        } else {
            release_ns
        }
    }

    /// Closes the gate for a secret time after the call of `request`, which sent `cell_count` cells
    /// at the actual time `release_ns`.
    pub fn record_send(&mut self, request: SendRequest, release_ns: u64, cell_count: u64) {
        let elapsed_ns = release_ns.saturating_sub(self.previous_release_ns);
        (self.previous_release_ns, self.previous_slot_time_ns) = (release_ns, request.slot_time_ns);
        let remaining_ns = (request.slot_time_ns + self.window_ns).saturating_sub(release_ns);
        let unit_ns =
            (remaining_ns / request.pending_cost).clamp(self.min_unit_ns, self.max_unit_ns);
        let [spacing_factor, margin_factor] =
            [elapsed_ns, 0].map(|step_ns| f64::midpoint(self.noise.sample_fraction(step_ns), 1.0));
        self.open_ns =
            release_ns + (((CALL_COST + cell_count) * unit_ns) as f64 * spacing_factor) as u64;
        self.margin_factor = margin_factor;
        self.stall_fraction = self.decoys.sample_fraction(elapsed_ns);
    }
}

#[cfg(test)]
mod tests;
