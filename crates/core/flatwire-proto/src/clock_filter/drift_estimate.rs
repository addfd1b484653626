//! The rate at which the two clocks of a link drift apart.
//!
//! Drift raises the offset of one direction and lowers the other's by as much, so it can be measured
//! while their sum is constant.

use flatwire_model::timing::{CLOCK_DRIFT_PPM, FILTER_ERROR_NS, HOST_LATENCY_NS};

use super::scale_by_ppm;

/// A larger change of the round trip starts a new measurement.
const MAX_ROUND_TRIP_CHANGE_NS: i64 = 2 * HOST_LATENCY_NS as i64;

/// The filtered offsets of both directions at a local time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OffsetPair {
    pub time_ns: u64,
    pub inbound_ns: i64,
    pub outbound_ns: i64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DriftEstimate {
    /// The ends of the latest interval with a constant round trip.
    interval: Option<[OffsetPair; 2]>,
}

impl DriftEstimate {
    pub(crate) fn add_offsets(&mut self, offsets: OffsetPair) {
        let sum_offsets_ns = |pair: &OffsetPair| pair.inbound_ns + pair.outbound_ns;
        let first = self.interval.map(|[first, _]| first).filter(|first| {
            (sum_offsets_ns(&offsets) - sum_offsets_ns(first)).abs() <= MAX_ROUND_TRIP_CHANGE_NS
        });
        self.interval = Some([first.unwrap_or(offsets), offsets]);
    }

    /// Returns the least that the measured rate adds to the inbound offset in `duration_ns`.
    pub(crate) fn compute_least_drift_ns(&self, duration_ns: u64) -> i64 {
        let limit_ns = scale_by_ppm(duration_ns, 2 * CLOCK_DRIFT_PPM);
        let measured_ns = self.interval.and_then(|[first, last]| {
            let rise_ns = (last.inbound_ns - first.inbound_ns)
                .min(first.outbound_ns - last.outbound_ns)
                - FILTER_ERROR_NS as i64;
            (i128::from(rise_ns) * i128::from(duration_ns))
                .checked_div((last.time_ns - first.time_ns).into())
        });
        measured_ns.map_or(-limit_ns, |ns| ns.clamp((-limit_ns).into(), limit_ns.into()) as i64)
    }
}
