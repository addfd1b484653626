//! The largest round trip of a timely cell. It is below the declared one on a fast link, where a rise
//! by more than the declared jitter also proves a violation.
//!
//! A clock fault at either end lowers one direction's filtered offset at once, and raises the other's
//! only by the slew. Their sum is too short meanwhile, so the limit falls only while both are current.

use flatwire_model::NS_PER_MS;
use flatwire_model::timing::CLOCK_DRIFT_PPM;

use super::drift_estimate::DriftEstimate;
use super::{MINIMUM_RISE_PPM, RELAXATION_PPM, scale_by_ppm};

/// A report that rises faster than this is still following its cells.
const MAX_CURRENT_RISE_PPM: u64 = (2 * CLOCK_DRIFT_PPM).midpoint(MINIMUM_RISE_PPM);
/// An interval lasts this much longer than a round trip.
const MIN_INTERVAL_NS: u64 = 100 * NS_PER_MS;

/// The timely cells between two reports of the neighbor.
#[derive(Clone, Copy, Debug, Default)]
struct Interval {
    max_limit_ns: i64,
    /// A cell was as fast as the minimum. In a finished interval, the report was current too.
    is_current: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RoundTripLimit {
    limit_ns: i64,
    /// The local time at which `limit_ns` was set.
    set_ns: u64,
    /// The minimum inbound offset and the local time at the latest timely cell.
    pub timely_minimum: (i64, u64),
    /// Is measured only from the latest timely cell on, so that it states the rate since then.
    pub drift: DriftEstimate,
    /// The offset and the neighbor's time of the report that started `interval`.
    start_report: Option<(i64, u64)>,
    interval: Interval,
    previous_interval: Interval,
}

impl RoundTripLimit {
    pub(crate) fn new(now_ns: u64) -> Self {
        Self { set_ns: now_ns, ..Self::default() }
    }

    pub(crate) fn get_limit_ns(&self, now_ns: u64) -> i64 {
        self.limit_ns + scale_by_ppm(now_ns - self.set_ns, RELAXATION_PPM)
    }

    /// Returns the most by which a cell with the offset `sample_ns` can be slower than the minimum at
    /// the latest timely cell, whatever the outbound direction has done since.
    pub(crate) fn compute_max_inbound_rise_ns(&self, now_ns: u64, sample_ns: i64) -> i64 {
        let (minimum_ns, time_ns) = self.timely_minimum;
        sample_ns - minimum_ns - self.drift.compute_least_drift_ns(now_ns - time_ns)
    }

    pub(crate) fn raise_limit(&mut self, rise_ns: i64) {
        self.limit_ns += rise_ns;
    }

    /// Adds a timely cell, whose filtered round trip implies `limit_ns`.
    pub(crate) fn add_cell(&mut self, now_ns: u64, limit_ns: i64, is_minimum_current: bool) {
        if limit_ns > self.get_limit_ns(now_ns) {
            (self.limit_ns, self.set_ns) = (limit_ns, now_ns);
        }
        self.interval.max_limit_ns = self.interval.max_limit_ns.max(limit_ns);
        self.interval.is_current |= is_minimum_current;
    }

    /// Adds a report of a neighbor that receives cells. A clock fault shows in a report only after up
    /// to `max_round_trip_ns`, so the limit falls to the largest of two current intervals.
    pub(crate) fn add_report(
        &mut self,
        now_ns: u64,
        offset_ns: i64,
        peer_time_ns: u64,
        max_round_trip_ns: u64,
    ) {
        let (start_offset_ns, start_ns) =
            *self.start_report.get_or_insert((offset_ns, peer_time_ns));
        let duration_ns = peer_time_ns.saturating_sub(start_ns);
        if duration_ns < MIN_INTERVAL_NS + max_round_trip_ns {
            return;
        }
        self.start_report = Some((offset_ns, peer_time_ns));
        let mut interval = std::mem::take(&mut self.interval);
        interval.is_current &=
            offset_ns - start_offset_ns < scale_by_ppm(duration_ns, MAX_CURRENT_RISE_PPM);
        let previous = std::mem::replace(&mut self.previous_interval, interval);
        if previous.is_current && interval.is_current {
            (self.limit_ns, self.set_ns) =
                (previous.max_limit_ns.max(interval.max_limit_ns), now_ns);
        }
    }

    /// Discards the intervals, since the report of a neighbor without cells does not slew.
    pub(crate) fn clear_intervals(&mut self) {
        (self.start_report, self.interval, self.previous_interval) = Default::default();
    }
}
