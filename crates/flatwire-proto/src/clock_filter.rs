//! Maps a neighbor's clock to the local one without synchronizing them.
//!
//! An offset is an arrival time less a send time, so it is the clock difference plus a one-way
//! delay. The offsets of the two directions add up to the round trip. Scheduling uses the inbound
//! offset. Ages use the outbound offset that the neighbor reports, which no delay on the inbound
//! direction can reduce.

use flatwire_model::timing::{
    CLOCK_DRIFT_PPM, FILTER_ERROR_NS, FILTER_MARGIN_NS, FILTER_SLEW_PPM, SEND_JITTER_NS,
};

/// Timely samples after which the minimum is taken to be the link's delay, and not a stall.
const SETTLED_SAMPLE_COUNT: u8 = 16;
/// Samples that arrive closer together than this may all have waited in one stall.
const MIN_SAMPLE_SPACING_NS: u64 = SEND_JITTER_NS;

/// Returns `ppm` millionths of `duration_ns`, rounded up.
pub fn scale_by_ppm(duration_ns: u64, ppm: u64) -> i64 {
    duration_ns.saturating_mul(ppm).div_ceil(1_000_000) as i64
}

/// The declared latency plus one cell's serialization time, for each direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeclaredDelay {
    pub inbound_ns: i64,
    pub outbound_ns: i64,
}

#[derive(Clone, Copy, Debug)]
struct Report {
    offset_ns: i64,
    /// When the neighbor sent the report, on its clock.
    peer_time_ns: u64,
}

#[derive(Debug)]
pub struct ClockFilter {
    /// The minimum inbound offset. It falls at once and rises with a bounded slew.
    minimum_ns: i64,
    /// Follows `minimum_ns` with a bounded slew in both directions.
    smoothed_ns: i64,
    /// The latest arrival time.
    updated_ns: u64,
    report: Option<Report>,
    /// The least round trip since `declared` last changed.
    least_round_trip_ns: i64,
    declared: DeclaredDelay,
    timely_sample_count: u8,
    timely_sample_ns: u64,
}

impl ClockFilter {
    /// Starts from the first cell. `send_ns` is on the neighbor's clock.
    pub fn new(arrival_ns: u64, send_ns: u64) -> Self {
        let offset_ns = arrival_ns as i64 - send_ns as i64;
        Self {
            minimum_ns: offset_ns,
            smoothed_ns: offset_ns,
            updated_ns: arrival_ns,
            report: None,
            least_round_trip_ns: i64::MAX,
            declared: DeclaredDelay::default(),
            timely_sample_count: 0,
            timely_sample_ns: 0,
        }
    }

    pub fn set_declared_delay(&mut self, declared: DeclaredDelay) {
        if declared != self.declared {
            self.declared = declared;
            self.least_round_trip_ns = declared.inbound_ns + declared.outbound_ns;
            self.update_least_round_trip();
        }
    }

    /// Adds a cell that left no earlier than `send_delay_ns` after `slot_time_ns`, and arrived no
    /// later than `arrival_ns`.
    pub fn add_sample(&mut self, arrival_ns: u64, slot_time_ns: u64, send_delay_ns: u64) {
        if send_delay_ns <= SEND_JITTER_NS
            && arrival_ns >= self.timely_sample_ns + MIN_SAMPLE_SPACING_NS
        {
            self.timely_sample_count = self.timely_sample_count.saturating_add(1);
            self.timely_sample_ns = arrival_ns;
        }
        let sample_ns = arrival_ns as i64 - (slot_time_ns + send_delay_ns) as i64;
        let slew_ns = scale_by_ppm(arrival_ns.saturating_sub(self.updated_ns), FILTER_SLEW_PPM);
        self.updated_ns = self.updated_ns.max(arrival_ns);
        // A negative round trip proves that a clock stood still, as in a suspended virtual machine.
        let has_clock_step = self.report.is_some() && self.round_trip_ns().is_none();
        self.minimum_ns =
            if has_clock_step { sample_ns } else { sample_ns.min(self.minimum_ns + slew_ns) };
        let error_ns = self.minimum_ns - self.smoothed_ns;
        let is_step = error_ns.unsigned_abs() > FILTER_MARGIN_NS;
        self.smoothed_ns += if is_step { error_ns } else { error_ns.clamp(-slew_ns, slew_ns) };
        self.update_least_round_trip();
    }

    /// Stores the outbound offset that the neighbor reported at `peer_time_ns`.
    pub fn add_report(&mut self, offset_ns: i64, peer_time_ns: u64) {
        self.report = Some(Report { offset_ns, peer_time_ns });
        self.update_least_round_trip();
    }

    /// Until the filter has settled, each age includes a whole round trip.
    pub fn is_settled(&self) -> bool {
        self.timely_sample_count >= SETTLED_SAMPLE_COUNT
    }

    pub fn has_report(&self) -> bool {
        self.report.is_some()
    }

    /// Returns the inbound offset to report, allowing for drift since the last cell.
    pub fn compute_report_ns(&self, now_ns: u64) -> i64 {
        self.minimum_ns + scale_by_ppm(now_ns.saturating_sub(self.updated_ns), 2 * CLOCK_DRIFT_PPM)
    }

    /// Returns the filtered round trip, unless it is unknown or impossible.
    pub fn round_trip_ns(&self) -> Option<i64> {
        let round_trip_ns = self.minimum_ns + self.report?.offset_ns;
        (round_trip_ns >= -(FILTER_ERROR_NS as i64)).then_some(round_trip_ns.max(0))
    }

    /// Returns whether the round trip is known and agrees with the declared latency.
    pub fn is_within_declared_delay(&self) -> bool {
        let limit_ns =
            self.declared.inbound_ns + self.declared.outbound_ns + FILTER_MARGIN_NS as i64;
        self.round_trip_ns().is_some_and(|round_trip_ns| round_trip_ns <= limit_ns)
    }

    /// Returns the local time at which a cell sent at `peer_time_ns` arrives if nothing delays it.
    pub fn map_to_arrival_ns(&self, peer_time_ns: u64) -> i64 {
        peer_time_ns as i64 + self.smoothed_ns
    }

    /// Returns a local time no later than the instant `peer_time_ns`, provided that the inbound
    /// direction kept its declared latency when the round trip was least, and that the outbound
    /// direction has not become faster since.
    pub fn map_to_lower_bound_ns(&self, peer_time_ns: u64) -> Option<i64> {
        self.round_trip_ns()?;
        let report = self.report?;
        let least_outbound_ns = if self.is_settled() {
            (self.least_round_trip_ns - self.declared.inbound_ns).max(0)
        } else {
            0
        };
        let drift_ns =
            scale_by_ppm(peer_time_ns.abs_diff(report.peer_time_ns), 2 * CLOCK_DRIFT_PPM);
        let clock_difference_ns = report.offset_ns - least_outbound_ns + drift_ns;
        Some(peer_time_ns as i64 - clock_difference_ns - FILTER_ERROR_NS as i64)
    }

    fn update_least_round_trip(&mut self) {
        if let Some(round_trip_ns) = self.round_trip_ns() {
            self.least_round_trip_ns = self.least_round_trip_ns.min(round_trip_ns);
        }
    }
}
