//! Link state with hysteresis.
//!
//! All timers run on the link's active time, which stands still while this relay is stalled: a
//! relay that resumes has no evidence against its neighbors.

use flatwire_model::timing::compute_status_interval_ns;
use flatwire_model::{NS_PER_MS, NS_PER_S, Schedule};

use crate::LinkState;

/// Busy hosts stall for tens of milliseconds, and protection is to be restored within 250 ms.
const MIN_SILENCE_TIMEOUT_NS: u64 = 100 * NS_PER_MS;
const SILENCE_TIMEOUT_PERIODS: u64 = 8;
/// How long every cell must exceed the latency limit to take a link out of service.
const HIGH_LATENCY_TIMEOUT_NS: u64 = 500 * NS_PER_MS;
/// A link with high latency still suits control records while one of this many statuses shows a short round trip.
const ROUND_TRIP_STATUS_COUNT: u64 = 6;
/// The most by which a short round trip exceeds the declared one.
const MAX_ROUND_TRIP_EXCESS_NS: u64 = 50 * NS_PER_MS;
/// A slot that is this late shows a stall of its host.
const MIN_STALL_NS: u64 = 20 * NS_PER_MS;
/// A link that recovers within this time of a stall has probably failed because of it.
const STALL_EFFECT_NS: u64 = 200 * NS_PER_MS;
/// Such a link has no fault of its own, and its endpoints get no protected flow until it returns.
const MAX_STALL_HOLD_DOWN_NS: u64 = 100 * NS_PER_MS;
const MIN_HOLD_DOWN_NS: u64 = 50 * NS_PER_MS;
const MAX_HOLD_DOWN_NS: u64 = 1_600 * NS_PER_MS;
/// Time in service after which the hold-down returns to its minimum.
const STABLE_NS: u64 = 5 * NS_PER_S;
const LOSS_WINDOW_NS: u64 = 500 * NS_PER_MS;
/// A window continues until it has this many cells before it ends the state `HighLoss`.
const EXIT_MIN_CELL_COUNT: u64 = 128;
/// A window continues until it has this many lost cells before it starts that state. A slow link has
/// too few cells in a window to tell a high loss rate from a low one.
const ENTER_MIN_LOST_COUNT: u64 = 8;
const HIGH_LOSS_ENTER_PERCENT: u64 = 25;
const HIGH_LOSS_EXIT_PERCENT: u64 = 15;

fn compute_silence_timeout_ns(period_ns: u64) -> u64 {
    MIN_SILENCE_TIMEOUT_NS.max(SILENCE_TIMEOUT_PERIODS * period_ns)
}

#[derive(Debug, Default)]
pub(crate) struct LinkHealth {
    state: LinkState,
    state_changed_ns: u64,
    active_ns: u64,
    /// The latest increase of `active_ns`, which advances only at this relay's own slots.
    step_ns: u64,
    last_cell_ns: u64,
    /// For how long cells have arrived since the latest timely one. Silence does not count.
    delayed_ns: u64,
    has_timely_cell: bool,
    /// Whether the latest failure was [`LinkState::HighLatency`].
    is_latency_failure: bool,
    short_round_trip_end_ns: u64,
    stall_effect_end_ns: u64,
    /// Doubles with each failure; zero until the first.
    hold_down_ns: u64,
    loss_window_start_ns: u64,
    window_received_count: u64,
    window_lost_count: u64,
    has_high_loss: bool,
    /// The link has been silent, or this relay has stalled, since the latest long gap in the cell indices.
    has_outage: bool,
}

impl LinkHealth {
    /// Adds `elapsed_ns`, of which this relay was stalled for all but `active_ns`.
    pub(crate) fn advance_time(&mut self, elapsed_ns: u64, active_ns: u64) {
        self.step_ns = active_ns;
        self.active_ns += active_ns;
        self.has_outage |= elapsed_ns > active_ns && elapsed_ns >= MIN_SILENCE_TIMEOUT_NS;
    }

    /// Notes that either end has sent a slot `lateness_ns` after its time.
    pub(crate) fn record_lateness(&mut self, lateness_ns: u64) {
        if lateness_ns >= MIN_STALL_NS {
            self.stall_effect_end_ns = self.active_ns + STALL_EFFECT_NS;
        }
    }

    /// Notes a status that acknowledges a cell `excess_ns` later than the declared latency allows. The
    /// neighbor sends on `schedule`.
    pub(crate) fn record_round_trip(&mut self, schedule: Schedule, excess_ns: u64) {
        if excess_ns <= MAX_ROUND_TRIP_EXCESS_NS {
            self.short_round_trip_end_ns =
                self.active_ns + ROUND_TRIP_STATUS_COUNT * compute_status_interval_ns(schedule);
        }
    }

    /// Returns whether the link's latest failure is a delay that matters little to control records.
    pub(crate) fn is_only_slow(&self) -> bool {
        self.is_latency_failure && self.active_ns < self.short_round_trip_end_ns
    }

    /// Notes an authentic cell with the highest index so far.
    pub(crate) fn record_cell(&mut self, is_timely: bool) {
        self.has_timely_cell |= is_timely;
        let gap_ns = (self.active_ns - self.last_cell_ns).min(MIN_SILENCE_TIMEOUT_NS);
        self.delayed_ns = if is_timely { 0 } else { self.delayed_ns + gap_ns };
        self.last_cell_ns = self.active_ns;
    }

    /// Notes that a cell of `schedule` is read after `lost_count` missing ones.
    pub(crate) fn record_sequence(&mut self, schedule: Schedule, lost_count: u64) {
        // The hold-down handles an outage. A gap that made no outage, as in a socket that overflows
        // while it is read, is loss however long it is. So is any gap while the loss is high.
        let lost_slot_count = lost_count / u64::from(schedule.cells_per_slot).max(1);
        let is_outage = lost_slot_count.saturating_mul(schedule.period_ns())
            >= compute_silence_timeout_ns(schedule.period_ns())
            && std::mem::take(&mut self.has_outage)
            && !self.has_high_loss;
        self.window_received_count += 1;
        self.window_lost_count += if is_outage { 0 } else { lost_count };
        if self.active_ns - self.loss_window_start_ns >= LOSS_WINDOW_NS
            && let Some(has_high_loss) = self.evaluate_window()
        {
            self.has_high_loss = has_high_loss;
            self.loss_window_start_ns = self.active_ns;
            (self.window_received_count, self.window_lost_count) = (0, 0);
        }
    }

    /// Returns whether the window shows high loss, or `None` if it needs further cells.
    fn evaluate_window(&self) -> Option<bool> {
        let cell_count = self.window_received_count + self.window_lost_count;
        let exceeds_limit = |percent| self.window_lost_count * 100 > cell_count * percent;
        if self.has_high_loss {
            (cell_count >= EXIT_MIN_CELL_COUNT).then(|| exceeds_limit(HIGH_LOSS_EXIT_PERCENT))
        } else if exceeds_limit(HIGH_LOSS_ENTER_PERCENT) {
            (self.window_lost_count >= ENTER_MIN_LOST_COUNT).then_some(true)
        } else {
            Some(false)
        }
    }

    /// Returns whether a neighbor that sends every `period_ns` has exceeded the silence timeout.
    pub(crate) fn is_silent(&self, period_ns: u64) -> bool {
        // A cell counts as received at the start of its step, although it may have come at the end.
        let timeout_ns = compute_silence_timeout_ns(period_ns).max(self.step_ns);
        self.active_ns - self.last_cell_ns > timeout_ns
    }

    /// Returns whether no cell has kept the latency limit, either ever or for the timeout.
    pub(crate) fn is_delayed(&self) -> bool {
        !self.has_timely_cell || self.delayed_ns >= HIGH_LATENCY_TIMEOUT_NS
    }

    /// Returns the new state. `failure` is a condition that takes effect at once.
    pub(crate) fn update_state(&mut self, failure: Option<LinkState>) -> LinkState {
        self.has_outage |= matches!(failure, Some(LinkState::Silent | LinkState::Connecting));
        let was_in_service = self.state.is_in_service();
        let state_age_ns = self.active_ns - self.state_changed_ns;
        // Only a received cell ends the hold-down: the link may have failed again before its timeout.
        let held_down_ns = match self.state {
            LinkState::HoldDown => self.last_cell_ns.saturating_sub(self.state_changed_ns),
            _ => 0,
        };
        let state = match failure {
            Some(state) => state,
            None if self.has_high_loss => LinkState::HighLoss,
            None if was_in_service || held_down_ns >= self.hold_down_ns => LinkState::InService,
            None => LinkState::HoldDown,
        };
        if state == self.state {
            return state;
        }
        if was_in_service {
            let doubled_ns = if state_age_ns < STABLE_NS { 2 * self.hold_down_ns } else { 0 };
            self.hold_down_ns = doubled_ns.clamp(MIN_HOLD_DOWN_NS, MAX_HOLD_DOWN_NS);
        }
        if state == LinkState::HoldDown && self.active_ns < self.stall_effect_end_ns {
            self.hold_down_ns = self.hold_down_ns.min(MAX_STALL_HOLD_DOWN_NS);
        }
        if !matches!(state, LinkState::HoldDown | LinkState::InService) {
            self.is_latency_failure = state == LinkState::HighLatency;
        }
        self.state = state;
        self.state_changed_ns = self.active_ns;
        state
    }
}
