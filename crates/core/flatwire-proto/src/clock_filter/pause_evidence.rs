//! What one link's latest cells show of a pause of the local clock, until the other links decide.

use flatwire_model::timing::{CLOCK_DRIFT_PPM, FILTER_ERROR_NS, PAUSE_BACKLOG_NS, SEND_JITTER_NS};

use super::{ClockFilter, MAX_OFFSET_NS, MINIMUM_RISE_PPM, ROUND_TRIP_MARGIN_NS, scale_by_ppm};
use crate::pause_backlog::MAX_FALSE_PAUSE_NS;

/// The sums omit the pauses that the forwarder has reported since the evidence began.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PauseEvidence {
    /// The falls of the minimum inbound offset. Negative if another link showed a pause first.
    fall_ns: i64,
    /// The corrections for round trips below the floor.
    deficit_ns: i64,
    /// A round trip was below the floor, or the forwarder has reported a pause. Every further fall
    /// then counts, without a tolerance.
    has_step: bool,
    /// The least round trip, without the corrections since the evidence began that have no echo yet.
    round_trip_ns: i64,
    /// Whether the latest such round trip was negative. The echo of the correction ends that.
    is_round_trip_negative: bool,
    /// The sum of all corrections when the evidence began.
    start_correction_ns: i64,
    expiry_ns: u64,
}

impl PauseEvidence {
    fn new(now_ns: u64, start_correction_ns: i64) -> Self {
        let (round_trip_ns, expiry_ns) = (i64::MAX, now_ns + PAUSE_BACKLOG_NS);
        Self { round_trip_ns, start_correction_ns, expiry_ns, ..Self::default() }
    }

    /// Returns whether this is the first step, from which the other links get the whole time.
    fn record_step(&mut self, now_ns: u64) -> bool {
        let is_first = !std::mem::replace(&mut self.has_step, true);
        if is_first {
            self.expiry_ns = now_ns + PAUSE_BACKLOG_NS;
        }
        is_first
    }

    /// Takes `length_ns` for a pause, and returns the part that this link has not corrected.
    fn add_pause(&mut self, length_ns: i64) -> i64 {
        let corrected_ns = self.deficit_ns.min(length_ns);
        self.deficit_ns -= corrected_ns;
        self.fall_ns = self.fall_ns.saturating_sub(length_ns);
        length_ns - corrected_ns
    }
}

/// The part of the neighbor's correction by which its cell was not late. Either the link has become
/// faster, or the cell waited through a local pause, which cancels the neighbor's in the offset.
#[derive(Clone, Copy, Debug)]
pub(super) struct RefutedCorrection {
    length_ns: i64,
    /// The minimum inbound offset at that cell.
    minimum_ns: i64,
    expiry_ns: u64,
}

impl ClockFilter {
    /// Returns the length of the unreported local pause that the latest round trips show.
    pub(crate) fn compute_shown_pause_ns(&self, now_ns: u64) -> u64 {
        let Some(evidence) = self.find_evidence(now_ns) else { return 0 };
        // Without a fall of the inbound offset, a faster outbound direction explains a deficit too.
        let is_impossible =
            evidence.round_trip_ns < self.compute_causal_limit_ns() - MAX_FALSE_PAUSE_NS as i64;
        let limit_ns = if is_impossible { i64::MAX } else { evidence.fall_ns };
        evidence.deficit_ns.min(limit_ns).max(0) as u64
    }

    /// Returns the longest unreported local pause that the latest cells permit.
    pub(crate) fn compute_max_pause_ns(&self, now_ns: u64) -> u64 {
        let is_late = self.excess_ns > self.declared.max_variation_ns();
        let evidence = self.find_evidence(now_ns).unwrap_or_default();
        (evidence.fall_ns.max(evidence.deficit_ns).min(MAX_OFFSET_NS)
            + if is_late { self.excess_ns } else { 0 }) as u64
    }

    /// Returns by how much the link's jitter and the filter's error may shorten the pause that its cells show.
    pub(crate) fn get_tolerance_ns(&self) -> u64 {
        self.floor.get_tolerance_ns() as u64 + FILTER_ERROR_NS
    }

    /// Lets the held round trip follow a fall no faster than the neighbor's report follows a pause.
    pub(super) fn hold_round_trip(&mut self, elapsed_ns: u64) {
        let Some(round_trip_ns) = self.round_trip_ns().filter(|_| self.is_settled()) else {
            return;
        };
        let decay_ns = scale_by_ppm(elapsed_ns, MINIMUM_RISE_PPM - 2 * CLOCK_DRIFT_PPM);
        // A larger fall gets a correction.
        let max_ns = round_trip_ns + self.get_tolerance_ns() as i64 + ROUND_TRIP_MARGIN_NS;
        self.held_round_trip_ns = (self.held_round_trip_ns - decay_ns).clamp(round_trip_ns, max_ns);
    }

    /// Returns the recent fall of the round trip that is too small to prove a pause, as far as the delay
    /// bound's age uncertainty has room for it.
    pub(super) fn compute_hidden_pause_ns(&self) -> i64 {
        let latency = self.declared.latency;
        let max_ns = (latency.floor_ns + latency.least_ns + self.declared.outbound_cell_ns) as i64;
        self.round_trip_ns()
            .map_or(0, |round_trip_ns| (self.held_round_trip_ns.min(max_ns) - round_trip_ns).max(0))
    }

    /// Records that the local clock was stopped for `length_ns`.
    pub(crate) fn add_pause(&mut self, now_ns: u64, length_ns: u64) {
        self.record_step(now_ns);
        let uncorrected_ns = self.start_evidence(now_ns).add_pause(length_ns as i64);
        self.correction.add_correction(uncorrected_ns);
    }

    /// Notes that the latest cell has lowered the minimum by `fall_ns`.
    pub(super) fn record_fall(&mut self, fall_ns: i64) {
        let evidence = self.start_evidence(self.updated_ns);
        evidence.fall_ns = evidence.fall_ns.saturating_add(fall_ns);
    }

    /// Returns the recent fall of the minimum that no reported pause explains.
    pub(super) fn get_undecided_fall_ns(&self, now_ns: u64) -> i64 {
        self.find_evidence(now_ns).map_or(0, |evidence| evidence.fall_ns.clamp(0, MAX_OFFSET_NS))
    }

    /// Raises the minimum by the `stated_ns` that the neighbor's clock may have lost.
    pub(super) fn follow_correction(&mut self, stated_ns: i64) {
        // A cell that is hardly late shows that the link got faster instead. Any other shows only the
        // part of the neighbor's pause that no local pause has cancelled.
        let min_excess_ns = self.floor.get_tolerance_ns()
            + (stated_ns / 2).clamp(ROUND_TRIP_MARGIN_NS, MAX_FALSE_PAUSE_NS as i64);
        let rise_ns =
            if self.excess_ns > min_excess_ns { stated_ns } else { stated_ns.min(self.excess_ns) };
        let fall_ns = (rise_ns - self.excess_ns).max(0);
        // The neighbor has measured its pause only to within the filter's error.
        let step_ns = (rise_ns + rise_ns.min(FILTER_ERROR_NS as i64)).min(self.excess_ns);
        self.minimum_ns += step_ns;
        self.excess_ns -= step_ns;
        if fall_ns > 0 {
            self.record_fall(fall_ns);
        }
        if rise_ns < stated_ns {
            let earlier =
                self.refuted_correction.filter(|refuted| self.updated_ns < refuted.expiry_ns);
            self.refuted_correction = Some(RefutedCorrection {
                length_ns: earlier
                    .map_or(0, |refuted| refuted.length_ns)
                    .saturating_add(stated_ns - rise_ns),
                minimum_ns: earlier.map_or(self.minimum_ns, |refuted| refuted.minimum_ns),
                expiry_ns: self.updated_ns + PAUSE_BACKLOG_NS,
            });
        }
    }

    /// Counts a refuted correction as a fall if the minimum has gone on falling. A faster link has no
    /// further fall, but each later cell that waited through a local pause has one.
    pub(super) fn check_refuted_correction(&mut self) {
        let limit_ns = self.minimum_ns + SEND_JITTER_NS as i64 + self.floor.get_tolerance_ns();
        let refuted = self.refuted_correction.take_if(|refuted| refuted.minimum_ns > limit_ns);
        if let Some(refuted) = refuted.filter(|refuted| self.updated_ns < refuted.expiry_ns) {
            self.record_fall(refuted.length_ns);
        }
    }

    /// Lowers the floor as far as the neighbor's cells have refuted a correction of `echoed_ns`.
    pub(super) fn handle_echo(&mut self, echoed_ns: i64) {
        if let Some((floor_ns, round_trip_ns)) =
            self.floor.get_floor_ns().zip(self.measure_round_trip_ns())
        {
            let round_trip_ns = round_trip_ns + self.get_uncorrected_fall_ns();
            self.floor.add_round_trip(round_trip_ns.max(floor_ns - echoed_ns));
        }
    }

    /// Compares the round trip of the latest cell with the floor, and corrects a deficit that neither
    /// jitter nor the hosts explain.
    pub(super) fn check_floor(&mut self) {
        let Some(round_trip_ns) = self.measure_round_trip_ns() else { return };
        let floor_ns = self.floor.get_floor_ns().filter(|_| self.is_settled()).unwrap_or(0);
        let limit_ns =
            (floor_ns - self.floor.get_tolerance_ns()).max(self.compute_causal_limit_ns());
        let (fall_ns, total_ns) = (self.get_uncorrected_fall_ns(), self.correction.get_total_ns());
        let mut deficit_ns = 0;
        if round_trip_ns < limit_ns - ROUND_TRIP_MARGIN_NS {
            self.record_step(self.updated_ns);
        }
        if let Some(evidence) = &mut self.evidence {
            let settled_ns = evidence.start_correction_ns.max(self.correction.get_echoed_ns());
            let uncorrected_ns = round_trip_ns - (total_ns - settled_ns);
            evidence.round_trip_ns = evidence.round_trip_ns.min(uncorrected_ns);
            evidence.is_round_trip_negative = uncorrected_ns < 0;
            if evidence.has_step {
                deficit_ns = fall_ns.max(floor_ns - round_trip_ns);
                evidence.deficit_ns += self.correction.add_correction(deficit_ns);
            }
        }
        // The cells that waited through a pause show it in small falls, which must not lower the floor.
        self.record_round_trip(round_trip_ns + deficit_ns.max(fall_ns));
    }

    /// Notes a sign of a pause. The first one also corrects the part that jitter may hide.
    fn record_step(&mut self, now_ns: u64) {
        if self.start_evidence(now_ns).record_step(now_ns) {
            self.correction.add_correction(self.get_tolerance_ns() as i64);
        }
    }

    fn record_round_trip(&mut self, round_trip_ns: i64) {
        self.floor.add_round_trip(round_trip_ns);
        self.least_round_trip_ns = self.least_round_trip_ns.min(round_trip_ns);
    }

    /// Returns the round trip of the latest cell, with the neighbor's fastest recent one.
    fn measure_round_trip_ns(&self) -> Option<i64> {
        Some(
            self.minimum_ns
                + self.excess_ns
                + self.compute_outbound_ns(self.report?, self.peer_time_ns),
        )
    }

    /// Returns twice the least latency, or 0 if the floor disproves that latency.
    fn compute_causal_limit_ns(&self) -> i64 {
        let limit_ns = 2 * self.declared.latency.least_ns as i64;
        let floor_ns = self.floor.get_floor_ns().filter(|_| self.is_settled());
        if floor_ns >= Some(limit_ns) { limit_ns } else { 0 }
    }

    fn get_uncorrected_fall_ns(&self) -> i64 {
        self.evidence.map_or(0, |evidence| {
            evidence.fall_ns.saturating_sub(evidence.deficit_ns).clamp(0, MAX_OFFSET_NS)
        })
    }

    fn find_evidence(&self, now_ns: u64) -> Option<PauseEvidence> {
        self.evidence.filter(|evidence| now_ns < evidence.expiry_ns)
    }

    fn start_evidence(&mut self, now_ns: u64) -> &mut PauseEvidence {
        let evidence = PauseEvidence::new(now_ns, self.correction.get_total_ns());
        self.evidence.insert(self.find_evidence(now_ns).unwrap_or(evidence))
    }

    /// Takes falls that stayed within the tolerance for jitter.
    pub(super) fn expire_evidence(&mut self) {
        let expired = self.evidence.take_if(|evidence| self.updated_ns >= evidence.expiry_ns);
        if let Some(evidence) = expired.filter(|evidence| !evidence.has_step) {
            self.record_round_trip(evidence.round_trip_ns);
        }
    }

    /// Returns whether the latest round trip was negative, which no change of the latency explains.
    pub(super) fn has_negative_round_trip(&self) -> bool {
        self.evidence.is_some_and(|evidence| evidence.is_round_trip_negative)
    }
}
