//! Maps a neighbor's clock to the local one without synchronizing them.
//!
//! An offset is an arrival time less a send time, so it is the clock difference plus a one-way
//! delay. The offsets of the two directions add up to the round trip. Scheduling uses the inbound
//! offset. Ages use the outbound offset that the neighbor reports, which no delay on the inbound
//! direction can reduce.

mod drift_estimate;
mod offset_correction;
mod pause_evidence;
mod round_trip_floor;
mod round_trip_limit;

use drift_estimate::{DriftEstimate, OffsetPair};
use flatwire_model::timing::{
    AGE_MARGIN_NS, CLOCK_DRIFT_PPM, FILTER_ERROR_NS, FILTER_SLEW_PPM, HOST_LATENCY_NS, LinkLatency,
    PAUSE_BACKLOG_NS, SEND_JITTER_NS,
};
pub(crate) use offset_correction::CorrectionSums;
use offset_correction::OffsetCorrection;
use pause_evidence::{PauseEvidence, RefutedCorrection};
use round_trip_floor::RoundTripFloor;
use round_trip_limit::RoundTripLimit;

/// Timely samples after which the minimum is taken to be the link's delay, and not a stall.
const SETTLED_SAMPLE_COUNT: u8 = 16;
/// Samples that arrive closer together than this may all have waited in one stall.
const MIN_SAMPLE_SPACING_NS: u64 = SEND_JITTER_NS;
/// What the hosts add to a round trip.
const ROUND_TRIP_MARGIN_NS: i64 = 2 * HOST_LATENCY_NS as i64;
/// How fast an earlier, shorter round trip loses its weight.
const RELAXATION_PPM: u64 = 20;
/// How fast the minimum may rise while cells come close to it. It exceeds the drift of two clocks, so
/// that the minimum stays an upper bound. Any more forgets a fast cell sooner, which overstates ages.
const MINIMUM_RISE_PPM: u64 = 2 * CLOCK_DRIFT_PPM + 50;
/// After this time without such a cell, the latency has risen, and the minimum follows at the full slew.
const LATENCY_RISE_TIMEOUT_NS: u64 = 200 * flatwire_model::NS_PER_MS;
/// The filter slews by more than its error in a longer gap between two cells or reports.
const MIN_OUTAGE_NS: u64 = FILTER_ERROR_NS * 1_000_000 / FILTER_SLEW_PPM;
/// A minimum that falls faster than this shows a stopped clock, and not a wrong rate.
const MAX_RATE_ERROR_PPM: u64 = 250_000;

/// Limits the sums that a neighbor's times feed, so that they cannot overflow. About 36 years.
const MAX_OFFSET_NS: i64 = 1 << 60;

/// Returns `ppm` millionths of `duration_ns`, rounded up.
pub(crate) fn scale_by_ppm(duration_ns: u64, ppm: u64) -> i64 {
    duration_ns.saturating_mul(ppm).div_ceil(1_000_000) as i64
}

/// The declared latencies, and the serialization times of a cell and a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct DeclaredDelay {
    pub latency: LinkLatency,
    pub inbound_cell_ns: u64,
    pub inbound_slot_ns: u64,
    pub outbound_cell_ns: u64,
    /// The longest time between two reports of the neighbor.
    pub report_interval_ns: u64,
    /// Whether an outbound cell counts as serialized, as far as the round trip has room for that.
    pub credits_serialization: bool,
}

impl DeclaredDelay {
    /// Returns the round trip of a cell if each direction has `latency_ns`.
    fn compute_round_trip_ns(&self, latency_ns: u64) -> i64 {
        (2 * latency_ns + self.inbound_cell_ns + self.outbound_cell_ns) as i64
    }

    /// Returns by how much the offsets of two cells can differ while both clocks run.
    fn max_variation_ns(&self) -> i64 {
        (SEND_JITTER_NS + self.latency.jitter_ns() + self.inbound_slot_ns) as i64
            + ROUND_TRIP_MARGIN_NS
    }

    fn max_round_trip_ns(&self) -> i64 {
        self.compute_round_trip_ns(self.latency.limit_ns) + ROUND_TRIP_MARGIN_NS
    }
}

/// What the arrival time of one cell shows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SampleVerdict {
    /// Nothing proves that the cell, or the outbound direction, exceeded the latency limit.
    pub is_timely: bool,
    /// The cell's latency, if the two directions have the same minimum.
    pub estimated_latency_ns: u64,
    /// The local clock was stopped, as in a paused virtual machine.
    pub shows_clock_pause: bool,
    /// The mapping of deadlines has fallen in a step, so the earlier cells were later than it showed.
    pub has_mapping_step: bool,
}

#[derive(Clone, Copy, Debug)]
struct Report {
    /// The neighbor's minimum offset, less the local corrections that it has echoed.
    offset_ns: i64,
    /// When the neighbor sent the report, on its clock.
    peer_time_ns: u64,
}

#[derive(Debug)]
pub(crate) struct ClockFilter {
    /// The minimum inbound offset. It falls at once and rises with a bounded slew.
    minimum_ns: i64,
    /// Follows `minimum_ns` with a bounded slew in both directions.
    smoothed_ns: i64,
    /// Follows `minimum_ns`, but falls by at most [`MAX_RATE_ERROR_PPM`].
    rate_limited_ns: i64,
    /// The latest arrival time.
    updated_ns: u64,
    report: Option<Report>,
    /// The report before the latest falls, and the neighbor's time of the last one. A record that
    /// started earlier does not allow for the pause that they may show.
    higher_report: Option<(Report, u64)>,
    /// The least round trip. It rises only by [`RELAXATION_PPM`], and only with timely cells.
    least_round_trip_ns: i64,
    /// The filtered round trip before its recent falls, which may be pauses that jitter hides.
    held_round_trip_ns: i64,
    /// `None` until the first timely cell.
    round_trip_limit: Option<RoundTripLimit>,
    declared: DeclaredDelay,
    floor: RoundTripFloor,
    correction: OffsetCorrection,
    evidence: Option<PauseEvidence>,
    refuted_correction: Option<RefutedCorrection>,
    /// The slot time of the latest cell, on the neighbor's clock.
    peer_time_ns: u64,
    /// By how much that cell exceeded the minimum.
    excess_ns: i64,
    /// The arrival time of the latest cell that exceeded the minimum by no more than jitter explains.
    close_cell_ns: u64,
    /// No cell has arrived since `minimum_ns` was adjusted to another cell size.
    is_minimum_estimated: bool,
    timely_sample_count: u8,
    timely_sample_ns: u64,
}

impl ClockFilter {
    /// Starts from the first cell. `send_ns` is on the neighbor's clock.
    pub(crate) fn new(arrival_ns: u64, send_ns: u64) -> Self {
        let offset_ns = arrival_ns as i64 - send_ns as i64;
        Self {
            minimum_ns: offset_ns,
            smoothed_ns: offset_ns,
            rate_limited_ns: offset_ns,
            updated_ns: arrival_ns,
            report: None,
            higher_report: None,
            least_round_trip_ns: i64::MAX,
            held_round_trip_ns: 0,
            round_trip_limit: None,
            declared: DeclaredDelay::default(),
            floor: RoundTripFloor::new(offset_ns),
            correction: OffsetCorrection::default(),
            evidence: None,
            refuted_correction: None,
            peer_time_ns: send_ns,
            excess_ns: 0,
            close_cell_ns: arrival_ns,
            is_minimum_estimated: false,
            timely_sample_count: 0,
            timely_sample_ns: 0,
        }
    }

    pub(crate) fn set_declared_delay(&mut self, declared: DeclaredDelay) {
        if declared != self.declared {
            // A larger cell takes longer at once. The next sample corrects an excess.
            let added_ns = declared.inbound_cell_ns.saturating_sub(self.declared.inbound_cell_ns);
            self.minimum_ns += added_ns as i64;
            self.smoothed_ns += added_ns as i64;
            let [previous_ns, next_ns] =
                [self.declared, declared].map(|delay| delay.compute_round_trip_ns(0));
            if let Some(floor_ns) = self.floor.get_floor_ns() {
                self.floor.add_round_trip(floor_ns + next_ns - previous_ns);
            }
            self.declared = declared;
            self.is_minimum_estimated = true;
            self.clear_round_trips();
        }
    }

    /// Adds a cell that left no earlier than `send_delay_ns` after `slot_time_ns`, and arrived no
    /// later than `arrival_ns`.
    pub(crate) fn add_sample(
        &mut self,
        arrival_ns: u64,
        slot_time_ns: u64,
        send_delay_ns: u64,
    ) -> SampleVerdict {
        let is_timely_sample = send_delay_ns <= SEND_JITTER_NS
            && arrival_ns >= self.timely_sample_ns + MIN_SAMPLE_SPACING_NS;
        if is_timely_sample {
            self.timely_sample_count = self.timely_sample_count.saturating_add(1);
            self.timely_sample_ns = arrival_ns;
        }
        let sample_ns = arrival_ns as i64 - (slot_time_ns + send_delay_ns) as i64;
        let elapsed_ns = arrival_ns.saturating_sub(self.updated_ns);
        let is_minimum_measured = !std::mem::take(&mut self.is_minimum_estimated);
        let fall_ns = self.minimum_ns - sample_ns;
        let has_mapping_step = is_minimum_measured
            && self.smoothed_ns - sample_ns > self.declared.latency.filter_excess_ns() as i64;
        self.update_offsets(elapsed_ns, sample_ns);
        let excess_ns = sample_ns - self.minimum_ns;
        // The cells that waited through a local pause arrive together, so this one follows any such pause.
        if fall_ns <= FILTER_ERROR_NS as i64
            && excess_ns <= self.floor.get_tolerance_ns() + ROUND_TRIP_MARGIN_NS
            && (1..=2 * elapsed_ns).contains(&slot_time_ns.saturating_sub(self.peer_time_ns))
        {
            self.refuted_correction = None;
        }
        (self.peer_time_ns, self.excess_ns) = (slot_time_ns, excess_ns);
        self.expire_evidence();
        // A smaller fall is jitter, or a pause far below those that a link can show.
        if is_minimum_measured && self.is_settled() && fall_ns > FILTER_ERROR_NS as i64 {
            self.record_fall(fall_ns);
            self.check_refuted_correction();
        }
        self.check_floor();
        // While the minimum still slews, the cells are queued or the rise is too recent to be lasting.
        if excess_ns <= self.floor.get_tolerance_ns() + ROUND_TRIP_MARGIN_NS {
            self.close_cell_ns = self.updated_ns;
            self.floor.advance_time(elapsed_ns.min(self.declared.report_interval_ns));
        }
        if is_timely_sample {
            self.floor.update_jitter(sample_ns);
        }
        self.hold_round_trip(elapsed_ns);
        let mut verdict = SampleVerdict {
            shows_clock_pause: self.has_negative_round_trip()
                && self.rate_limited_ns - sample_ns > self.declared.max_variation_ns(),
            has_mapping_step,
            ..SampleVerdict::default()
        };
        if let Some(round_trip_ns) = self.round_trip_ns() {
            let latencies_ns = round_trip_ns - self.declared.compute_round_trip_ns(0);
            verdict.is_timely = self.check_round_trip(round_trip_ns, excess_ns);
            verdict.estimated_latency_ns = (latencies_ns / 2 + excess_ns).max(0) as u64;
        }
        if verdict.is_timely {
            let relaxation_ns = scale_by_ppm(elapsed_ns, RELAXATION_PPM);
            self.least_round_trip_ns = self.least_round_trip_ns.saturating_add(relaxation_ns);
        }
        verdict
    }

    /// Stores the outbound offset and the corrections that the neighbor reported at `peer_time_ns`.
    /// `has_cells` is whether it was receiving cells then.
    pub(crate) fn add_report(
        &mut self,
        offset_ns: i64,
        corrections: CorrectionSums,
        peer_time_ns: u64,
        has_cells: bool,
    ) {
        let (stated_ns, echoed_ns) = self.correction.handle_sums(corrections);
        let next = Report { offset_ns: offset_ns - self.correction.get_echoed_ns(), peer_time_ns };
        if let Some(report) = self.report.replace(next) {
            let gap_ns = peer_time_ns.abs_diff(report.peer_time_ns);
            self.relax_limit(gap_ns, next.offset_ns - report.offset_ns);
            if next.offset_ns + (FILTER_ERROR_NS as i64) < report.offset_ns {
                let recent = self.higher_report.filter(|(earlier, _)| {
                    earlier.offset_ns > report.offset_ns
                        && report.peer_time_ns < earlier.peer_time_ns + 2 * PAUSE_BACKLOG_NS
                });
                self.higher_report =
                    Some((recent.map_or(report, |(earlier, _)| earlier), peer_time_ns));
            }
        }
        self.follow_correction(stated_ns);
        self.handle_echo(echoed_ns);
        self.check_floor();
        if stated_ns > 0 || echoed_ns > 0 {
            self.clear_round_trips();
            // A correction raises a minimum up to a late cell, which must not confirm a disproved least latency.
            let floor_ns = self.floor.get_floor_ns().unwrap_or(i64::MAX);
            self.least_round_trip_ns = self.least_round_trip_ns.min(floor_ns);
        }
        let max_round_trip_ns = self.declared.max_round_trip_ns() as u64;
        match &mut self.round_trip_limit {
            Some(limit) if has_cells => {
                let (time_ns, inbound_ns) = (self.updated_ns, self.minimum_ns);
                limit.drift.add_offsets(OffsetPair { time_ns, inbound_ns, outbound_ns: offset_ns });
                limit.add_report(self.updated_ns, offset_ns, peer_time_ns, max_round_trip_ns)
            }
            Some(limit) => limit.clear_intervals(),
            None => {}
        }
    }

    /// Until the filter has settled, each age includes a whole round trip.
    pub(crate) fn is_settled(&self) -> bool {
        self.timely_sample_count >= SETTLED_SAMPLE_COUNT
    }

    pub(crate) fn has_report(&self) -> bool {
        self.report.is_some()
    }

    pub(crate) fn get_correction_sums(&self) -> CorrectionSums {
        self.correction.get_sums()
    }

    /// Returns the inbound offset to report, allowing for drift since the last cell. It omits a fall
    /// that may be a pause, which would make the waiting records look younger to the neighbor.
    pub(crate) fn compute_report_ns(&self, now_ns: u64) -> i64 {
        self.minimum_ns
            + self.get_undecided_fall_ns(now_ns)
            + scale_by_ppm(now_ns.saturating_sub(self.updated_ns), 2 * CLOCK_DRIFT_PPM)
    }

    /// Returns the filtered round trip, or `None` before the first report.
    pub(crate) fn round_trip_ns(&self) -> Option<i64> {
        Some((self.minimum_ns + self.report?.offset_ns + self.correction.get_total_ns()).max(0))
    }

    /// Returns the mean of the two directions' filtered latencies, without serialization.
    pub(crate) fn compute_floor_latency_ns(&self) -> Option<u64> {
        let latencies_ns = self.round_trip_ns()? - self.declared.compute_round_trip_ns(0);
        Some(latencies_ns.max(0) as u64 / 2)
    }

    /// Returns the local time at which a cell sent at `peer_time_ns` arrives if nothing delays it.
    pub(crate) fn map_to_arrival_ns(&self, peer_time_ns: u64) -> i64 {
        peer_time_ns as i64 + self.smoothed_ns
    }

    /// Returns by how much `lower_bound_ns`, the mapping of `peer_time_ns`, charges the fastest cell
    /// more than a link can whose two directions keep their floor and whose reports are current.
    pub(crate) fn compute_age_excess_ns(&self, peer_time_ns: u64, lower_bound_ns: i64) -> u64 {
        let DeclaredDelay { latency, report_interval_ns, .. } = self.declared;
        let charged_ns = peer_time_ns as i64 + self.minimum_ns - lower_bound_ns;
        let limit_ns = self.declared.compute_round_trip_ns(latency.floor_ns)
            - latency.least_ns as i64
            + scale_by_ppm(2 * report_interval_ns, 2 * CLOCK_DRIFT_PPM)
            + (AGE_MARGIN_NS + FILTER_ERROR_NS) as i64;
        (charged_ns - limit_ns).max(0) as u64
    }

    /// Returns a local time no later than the instant `peer_time_ns`, provided that the outbound
    /// direction is no faster than its least latency.
    pub(crate) fn map_to_lower_bound_ns(&self, peer_time_ns: u64) -> Option<i64> {
        let higher_report = self.higher_report.filter(|&(_, fall_ns)| peer_time_ns < fall_ns);
        let report = higher_report
            .map(|(report, _)| report)
            .into_iter()
            .chain(self.report)
            .max_by_key(|report| report.offset_ns)?;
        let clock_difference_ns = self.compute_outbound_ns(report, peer_time_ns)
            - self.compute_least_outbound_ns()
            + self.compute_hidden_pause_ns();
        Some(peer_time_ns as i64 - clock_difference_ns - AGE_MARGIN_NS as i64)
    }

    /// Returns an upper bound of the minimum outbound offset at `peer_time_ns`.
    fn compute_outbound_ns(&self, report: Report, peer_time_ns: u64) -> i64 {
        let drift_ns =
            scale_by_ppm(peer_time_ns.abs_diff(report.peer_time_ns), 2 * CLOCK_DRIFT_PPM);
        report.offset_ns + self.correction.get_total_ns() + drift_ns
    }

    /// Returns a lower bound of an outbound cell's delay. From cluster version 4 on it includes no serialization:
    /// a policed line has none, and a round trip does not tell serialization from a slow inbound direction.
    fn compute_least_outbound_ns(&self) -> i64 {
        if !self.is_settled() {
            return 0;
        }
        let DeclaredDelay { latency, inbound_cell_ns, outbound_cell_ns, .. } = self.declared;
        let least_ns = latency.least_ns as i64;
        // A round trip below twice the least latency disproves it, perhaps for this direction alone.
        // That round trip still contains the inbound cell's serialization.
        let deficit_ns = (2 * least_ns).saturating_sub(self.least_round_trip_ns).max(0);
        let latency_ns = (least_ns - deficit_ns - deficit_ns.min(inbound_cell_ns as i64)).max(0);
        if !self.declared.credits_serialization {
            return latency_ns;
        }
        let measured_ns = self.least_round_trip_ns - (latency.floor_ns + inbound_cell_ns) as i64;
        measured_ns.clamp(latency_ns, least_ns + outbound_cell_ns as i64)
    }

    /// Lets the limit follow an offset that slewed by `rise_ns` during an outage of `gap_ns`. After
    /// a clock fault the filtered round trip is too short, and no timely cell has moved the limit.
    fn relax_limit(&mut self, gap_ns: u64, rise_ns: i64) {
        if let Some(limit) = self.round_trip_limit.as_mut().filter(|_| gap_ns > MIN_OUTAGE_NS) {
            limit.raise_limit(rise_ns.max(0));
        }
    }

    fn update_offsets(&mut self, elapsed_ns: u64, sample_ns: i64) {
        self.updated_ns += elapsed_ns;
        let slew_ns = scale_by_ppm(elapsed_ns, FILTER_SLEW_PPM);
        let has_risen = self.updated_ns > self.close_cell_ns + LATENCY_RISE_TIMEOUT_NS;
        let rise_ns = if has_risen { slew_ns } else { scale_by_ppm(elapsed_ns, MINIMUM_RISE_PPM) };
        self.relax_limit(elapsed_ns, rise_ns.min(sample_ns - self.minimum_ns));
        self.minimum_ns = sample_ns.min(self.minimum_ns + rise_ns);
        let max_fall_ns = scale_by_ppm(elapsed_ns, MAX_RATE_ERROR_PPM);
        self.rate_limited_ns = self.minimum_ns.max(self.rate_limited_ns - max_fall_ns);
        let error_ns = self.minimum_ns - self.smoothed_ns;
        let is_step = !self.is_settled()
            || error_ns.unsigned_abs() > self.declared.latency.filter_excess_ns();
        self.smoothed_ns += if is_step { error_ns } else { error_ns.clamp(-slew_ns, slew_ns) };
    }

    /// Returns whether a cell that took `excess_ns` longer than the filtered `round_trip_ns` is
    /// timely. Only such a cell moves the limit, so the filter's slew cannot absorb a lasting delay.
    fn check_round_trip(&mut self, round_trip_ns: i64, excess_ns: i64) -> bool {
        let declared_ns = self.declared.max_round_trip_ns();
        let limit_ns = self
            .round_trip_limit
            .map_or(declared_ns, |limit| declared_ns.min(limit.get_limit_ns(self.updated_ns)));
        let max_rise_ns = self.declared.latency.jitter_ns() as i64 + ROUND_TRIP_MARGIN_NS;
        // The limit has not followed a rise of the outbound direction while no cell was timely.
        let has_small_rise = |limit: RoundTripLimit| {
            limit.compute_max_inbound_rise_ns(self.updated_ns, self.minimum_ns + excess_ns)
                <= max_rise_ns
        };
        let is_timely = round_trip_ns + excess_ns <= limit_ns
            || round_trip_ns + excess_ns <= declared_ns
                && self.round_trip_limit.is_some_and(has_small_rise);
        let next_ns = round_trip_ns + max_rise_ns;
        // A minimum far below the cells is outdated, and must not set the first limit.
        let is_minimum_current = excess_ns <= FILTER_ERROR_NS as i64;
        if is_timely && (is_minimum_current || self.round_trip_limit.is_some()) {
            let limit = self.round_trip_limit.get_or_insert(RoundTripLimit::new(self.updated_ns));
            limit.timely_minimum = (self.minimum_ns, self.updated_ns);
            limit.drift = DriftEstimate::default();
            limit.add_cell(self.updated_ns, next_ns, is_minimum_current);
        }
        is_timely
    }

    fn clear_round_trips(&mut self) {
        self.least_round_trip_ns = self.round_trip_ns().unwrap_or(i64::MAX);
        (self.held_round_trip_ns, self.round_trip_limit) = (0, None);
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::wire::MAX_WIRE_VALUE;

    #[test]
    fn extreme_times_of_a_neighbor_show_a_bounded_sum_of_pauses() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let times_ns = [0, 1 << 30, 1 << 40, MAX_WIRE_VALUE / 2, MAX_WIRE_VALUE];
        for _ in 0..200 {
            let (mut filter, mut total_ns) = (ClockFilter::new(1 << 40, 0), 0);
            for now_ns in (0..200).map(|index| (1 << 40) + index * SEND_JITTER_NS) {
                let [slot_time_ns, offset_ns] =
                    [(); 2].map(|()| *times_ns.choose(&mut rng).unwrap());
                filter.add_sample(now_ns, slot_time_ns, 0);
                let corrections =
                    CorrectionSums { stated_us: rng.random(), echoed_us: rng.random() };
                let offset_ns = offset_ns as i64 * rng.random_range(-1..=1);
                filter.add_report(offset_ns, corrections, slot_time_ns, true);
                let pause_ns = filter.compute_shown_pause_ns(now_ns);
                filter.add_pause(now_ns, pause_ns);
                total_ns += pause_ns;
            }
            assert!(total_ns <= MAX_OFFSET_NS as u64, "total_ns = {total_ns}");
        }
    }
}
