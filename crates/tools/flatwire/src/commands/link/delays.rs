//! Derives latencies from timestamps of two clocks that are not synchronized.
//!
//! Each direction shows only by how much a packet was slower than the fastest ones. The least round
//! trip limits how fast those were.

use serde::{Deserialize, Serialize};

/// The fastest rate at which a relay's estimate of a link's minimum rises without a fast cell.
const MINIMUM_RISE_RATE: f64 = 500e-6;

/// One received packet.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    /// On the sender's clock.
    pub sent_ns: i64,
    /// On the receiver's clock.
    pub received_ns: i64,
}

/// What one end has seen of the packets that it received. Each excess is over the least latency.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct DirectionSummary {
    pub least_round_trip_ns: u64,
    pub floor_excess_ns: u64,
    pub p999_excess_ns: u64,
    pub max_excess_ns: u64,
    pub loss_rate: f64,
}

/// Returns the offset and slope of the line below all `points` that is highest halfway through them.
/// The points are in order of their first coordinate. The slope is the drift between the clocks.
fn fit_lower_line(points: &[(f64, f64)]) -> (f64, f64) {
    let compute_slope = |from: (f64, f64), to: (f64, f64)| (to.1 - from.1) / (to.0 - from.0);
    let mut hull: Vec<(f64, f64)> = Vec::new();
    for &point in points {
        while let [.., first, second] = hull[..]
            && compute_slope(first, second) >= compute_slope(first, point)
        {
            hull.pop();
        }
        hull.push(point);
    }
    let middle = points[points.len() / 2].0;
    let edge = hull.array_windows().find(|[_, end]| end.0 >= middle);
    let &[start, end] = edge.expect("the hull ends at the last of two or more points");
    let slope = compute_slope(start, end);
    (start.1 - slope * start.0, slope)
}

impl DirectionSummary {
    /// Returns `None` unless `samples` has two send times.
    pub(super) fn new(
        mut samples: Vec<Sample>,
        sent_count: u64,
        least_round_trip_ns: u64,
    ) -> Option<Self> {
        samples.sort_by_key(|sample| sample.sent_ns);
        samples.dedup_by_key(|sample| sample.sent_ns);
        let [first, _, ..] = samples[..] else { return None };
        let points = Vec::from_iter(samples.iter().map(|sample| {
            let time_ns = sample.sent_ns - first.sent_ns;
            (time_ns as f64, (sample.received_ns - first.received_ns - time_ns) as f64)
        }));
        let (offset_ns, drift) = fit_lower_line(&points);
        let (mut minimum_ns, mut floor_excess_ns, mut previous_time_ns) = (0.0_f64, 0, 0.0);
        let mut excesses_ns = Vec::from_iter(points.into_iter().map(|(time_ns, delay_ns)| {
            let excess_ns = delay_ns - offset_ns - drift * time_ns;
            minimum_ns =
                excess_ns.min(minimum_ns + MINIMUM_RISE_RATE * (time_ns - previous_time_ns));
            (floor_excess_ns, previous_time_ns) = (floor_excess_ns.max(minimum_ns as u64), time_ns);
            excess_ns as u64
        }));
        excesses_ns.sort_unstable();
        let last_index = excesses_ns.len() - 1;
        Some(Self {
            least_round_trip_ns,
            floor_excess_ns,
            p999_excess_ns: excesses_ns[last_index - last_index / 1_000],
            max_excess_ns: excesses_ns[last_index],
            loss_rate: (1.0 - excesses_ns.len() as f64 / sent_count as f64).max(0.0),
        })
    }
}

/// The summaries of both directions.
pub(super) struct Measurement(pub [DirectionSummary; 2]);

impl Measurement {
    pub(super) fn get_round_trip_ns(&self) -> u64 {
        self.0[0].least_round_trip_ns.min(self.0[1].least_round_trip_ns)
    }

    pub(super) fn get_loss_rate(&self) -> f64 {
        self.0[0].loss_rate.max(self.0[1].loss_rate)
    }
}

/// One-way latencies that hold for both directions.
#[derive(Debug, PartialEq)]
pub(super) struct Latencies {
    pub least_ns: u64,
    pub floor_ns: u64,
    pub p999_ns: u64,
    pub limit_ns: u64,
}

impl Latencies {
    /// Without `max_asymmetry_ns`, either direction may take the whole round trip.
    pub(super) fn new(measurement: &Measurement, max_asymmetry_ns: Option<u64>) -> Self {
        let round_trip_ns = measurement.get_round_trip_ns();
        let least_ns = round_trip_ns.saturating_sub(max_asymmetry_ns.unwrap_or(u64::MAX)) / 2;
        let add_excess = |get_excess_ns: fn(&DirectionSummary) -> u64| {
            let [first, second] = measurement.0.each_ref().map(get_excess_ns);
            round_trip_ns - least_ns + first.max(second)
        };
        Self {
            least_ns,
            floor_ns: add_excess(|summary| summary.floor_excess_ns),
            p999_ns: add_excess(|summary| summary.p999_excess_ns),
            limit_ns: add_excess(|summary| summary.max_excess_ns),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: i64 = 1_000_000;

    /// Summarizes 10 s of packets, whose receiver's clock is an hour ahead and has `drift_ppm`.
    fn summarize(drift_ppm: i64, get_excess_ns: impl Fn(i64) -> Option<i64>) -> DirectionSummary {
        let samples = (0..10_000).filter_map(|index| {
            let received_ns = 3_600_000 * MS + index * (MS + drift_ppm) + get_excess_ns(index)?;
            Some(Sample { sent_ns: index * MS, received_ns })
        });
        DirectionSummary::new(samples.collect(), 10_000, 4 * MS as u64).unwrap()
    }

    #[test]
    fn clock_offset_and_drift_are_no_delay() {
        for drift_ppm in [-200, 0, 200] {
            assert!(summarize(drift_ppm, |_| Some(0)).max_excess_ns < 10, "{drift_ppm}");
        }
    }

    #[test]
    fn a_slow_second_raises_the_floor_and_a_single_slow_packet_only_the_limit() {
        let spike = summarize(100, |index| Some(if index == 0 { 7 * MS } else { 0 }));
        assert!(spike.max_excess_ns.abs_diff(7 * MS as u64) < 10 && spike.p999_excess_ns < 10);
        assert!(spike.floor_excess_ns < 10);
        let congestion = summarize(-100, |index| match index {
            4_500..5_500 => Some(2 * MS),
            9_000..9_100 => None,
            _ => Some(0),
        });
        assert!(congestion.floor_excess_ns.abs_diff(500_000) < 1_000, "{congestion:?}");
        assert!((congestion.loss_rate - 0.01).abs() < 1e-9);
    }

    #[test]
    fn latencies_hold_for_every_split_of_the_round_trip_within_the_asymmetry() {
        let directions =
            [0, 3].map(|ms| summarize(0, |index| Some(ms * MS * i64::from(index == 9))));
        let get_range_ms = |max_asymmetry_ns| {
            let latencies = Latencies::new(&Measurement(directions), max_asymmetry_ns);
            [latencies.least_ns, latencies.floor_ns, latencies.limit_ns]
                .map(|ns| (ns as f64 / 1e4).round() / 100.0)
        };
        assert_eq!(get_range_ms(None), [0.0, 4.0, 7.0]);
        assert_eq!(get_range_ms(Some(MS as u64)), [1.5, 2.5, 5.5]);
    }
}
