//! A sudden fall of the neighbor's report. If its cells are later by as much, its clock was paused.
//!
//! A local pause before that is confirmed makes those cells earlier again, and so shows only in
//! part. The neighbor sees all of it, but this relay's report then confirms too little. Hence a fall
//! of the report counts only after a delay, in which the neighbor may undo it without confirmation.

use flatwire_model::timing::HOST_LATENCY_NS;

use crate::pause_backlog::MAX_FALSE_PAUSE_NS;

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
        // A local pause may have cancelled most of a fall that is too large for jitter.
        let min_match_ns = if fall_ns > MAX_FALSE_PAUSE_NS as i64 { 0 } else { fall_ns / 2 };
        if matched_ns > MIN_STEP_NS.max(min_match_ns) { matched_ns } else { 0 }
    }
}

/// The recent falls of the report, which the ages do not rely on yet. Times are on the neighbor's clock.
#[derive(Debug, Default)]
pub(crate) struct DelayedFall {
    fall_ns: i64,
    /// The round trip before the falls.
    round_trip_ns: i64,
    end_ns: u64,
}

impl DelayedFall {
    /// Delays a fall from `round_trip_ns`, which the neighbor reported at `peer_time_ns`, by `delay_ns`.
    pub(crate) fn add_fall(
        &mut self,
        peer_time_ns: u64,
        fall_ns: i64,
        round_trip_ns: i64,
        delay_ns: u64,
    ) {
        if fall_ns > MIN_STEP_NS {
            if peer_time_ns >= self.end_ns {
                (self.fall_ns, self.round_trip_ns) = (0, round_trip_ns);
            }
            self.fall_ns = self.fall_ns.saturating_add(fall_ns);
            self.end_ns = peer_time_ns + delay_ns;
        }
    }

    pub(crate) fn get_fall_ns(&self, peer_time_ns: u64) -> i64 {
        if peer_time_ns < self.end_ns { self.fall_ns } else { 0 }
    }

    /// Returns the local pause time that the report may lack, of which `measured_ns` is known.
    pub(crate) fn compute_unreported_ns(
        &self,
        peer_time_ns: u64,
        round_trip_ns: i64,
        measured_ns: i64,
    ) -> i64 {
        let fall_ns = self.get_fall_ns(peer_time_ns);
        (self.round_trip_ns - round_trip_ns).clamp(measured_ns, measured_ns.saturating_add(fall_ns))
    }
}

/// The fall of the minimum in the recent local pauses, which later cells may undo.
#[derive(Debug, Default)]
pub(crate) struct ReversibleFall {
    fall_ns: i64,
    /// On the neighbor's clock, which stops in the pause that this waits for.
    end_ns: u64,
    /// The least excess of the latest cells over the minimum, and the number of timely ones.
    excess_ns: i64,
    cell_count: u8,
}

impl ReversibleFall {
    pub(crate) fn add_pause(&mut self, peer_time_ns: u64, length_ns: u64, duration_ns: u64) {
        let earlier_ns = if peer_time_ns < self.end_ns { self.fall_ns } else { 0 };
        let fall_ns = earlier_ns.saturating_add(length_ns as i64);
        *self = Self { fall_ns, end_ns: peer_time_ns + duration_ns, ..Self::default() };
    }

    /// Like [`ReportFall::add_cell`], for a cell that was sent at `peer_time_ns`.
    pub(crate) fn add_cell(&mut self, peer_time_ns: u64, excess_ns: i64, is_timely: bool) -> i64 {
        if peer_time_ns >= self.end_ns || excess_ns <= MIN_STEP_NS {
            self.cell_count = 0;
            return 0;
        }
        self.excess_ns =
            if self.cell_count == 0 { excess_ns } else { excess_ns.min(self.excess_ns) };
        self.cell_count += u8::from(is_timely);
        if self.cell_count < CONFIRMING_CELL_COUNT {
            return 0;
        }
        let step_ns = self.excess_ns.min(self.fall_ns);
        (self.fall_ns, self.cell_count) = (self.fall_ns - step_ns, 0);
        step_ns
    }
}
