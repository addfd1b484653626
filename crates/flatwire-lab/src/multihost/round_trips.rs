//! The echo round trips to one host, compared with the declared latency. It performs no I/O.

use std::ops::Range;

use flatwire_model::timing::FILTER_MARGIN_NS;
use flatwire_model::{NS_PER_MS, NS_PER_S};
use serde::{Deserialize, Serialize};

use super::journal::Record;

/// A shorter interval of lost or slow exchanges is no fault, and so excuses no missed message.
pub(super) const MIN_OUTAGE_NS: u64 = NS_PER_S;
/// A single exchange is recorded if it exceeds the declared round trip by this much.
const MIN_RECORDED_EXCESS_NS: u64 = 2 * NS_PER_MS;

/// An interval in which no exchange kept the declared round trip.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SlowInterval {
    pub time_ns: Range<u64>,
    /// The excess of the fastest exchange over the declared round trip.
    pub excess_ns: u64,
}

pub(super) struct RoundTripLog {
    declared_ns: u64,
    samples_ns: Vec<u64>,
    slow_interval: Option<SlowInterval>,
}

impl RoundTripLog {
    pub fn new(declared_ns: u64) -> Self {
        Self { declared_ns, samples_ns: Vec::new(), slow_interval: None }
    }

    /// Adds an exchange with `peer` that took `time_ns`, and returns the records for the journal.
    pub fn add_exchange(
        &mut self,
        peer: usize,
        time_ns: Range<u64>,
    ) -> impl Iterator<Item = Record> + use<> {
        let (sent_ns, round_trip_ns) = (time_ns.start, time_ns.end - time_ns.start);
        self.samples_ns.push(round_trip_ns);
        let excess_ns = round_trip_ns.saturating_sub(self.declared_ns);
        if excess_ns <= FILTER_MARGIN_NS {
            return self.end_slow_interval(peer).into_iter();
        }
        let interval =
            self.slow_interval.get_or_insert(SlowInterval { time_ns: sent_ns..sent_ns, excess_ns });
        interval.time_ns.end = interval.time_ns.end.max(sent_ns);
        interval.excess_ns = interval.excess_ns.min(excess_ns);
        (excess_ns > MIN_RECORDED_EXCESS_NS)
            .then_some(Record::SlowExchange { peer, time_ns })
            .into_iter()
    }

    /// Ends the current [`SlowInterval`], and returns its record if it is long enough for a fault.
    pub fn end_slow_interval(&mut self, peer: usize) -> Option<Record> {
        let interval = self.slow_interval.take()?;
        (interval.time_ns.end - interval.time_ns.start >= MIN_OUTAGE_NS)
            .then_some(Record::HighLatency { peer, interval })
    }
}

/// The round trips to the hosts of neighbor relays from the start of the replay on.
#[derive(Debug, Default, Serialize)]
pub(super) struct RoundTrips {
    sample_count: usize,
    over_10_ms_count: usize,
    /// The least round trip to the most distant host.
    max_least_ns: u64,
    median_ns: u64,
    max_ns: u64,
}

impl RoundTrips {
    pub fn new<'a>(logs: impl Iterator<Item = &'a RoundTripLog> + Clone) -> Self {
        let mut samples_ns = Vec::from_iter(logs.clone().flat_map(|log| log.samples_ns.clone()));
        samples_ns.sort_unstable();
        Self {
            sample_count: samples_ns.len(),
            over_10_ms_count: samples_ns
                .iter()
                .filter(|&&sample_ns| sample_ns > 10 * NS_PER_MS)
                .count(),
            max_least_ns: logs
                .filter_map(|log| log.samples_ns.iter().copied().min())
                .max()
                .unwrap_or(0),
            median_ns: samples_ns.get(samples_ns.len() / 2).copied().unwrap_or(0),
            max_ns: samples_ns.last().copied().unwrap_or(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the records of exchanges that are 100 ms apart, with a declared round trip of 3 ms.
    fn collect_records(round_trips_ms: &[u64]) -> Vec<Record> {
        let mut log = RoundTripLog::new(3 * NS_PER_MS);
        let exchanges = (0..).step_by(100).zip(round_trips_ms);
        Vec::from_iter(exchanges.flat_map(|(sent_ms, round_trip_ms)| {
            log.add_exchange(7, sent_ms * NS_PER_MS..(sent_ms + round_trip_ms) * NS_PER_MS)
        }))
    }

    #[test]
    fn high_latency_needs_a_second_without_one_timely_exchange() {
        let interval = SlowInterval { time_ns: 0..NS_PER_S, excess_ns: NS_PER_MS };
        assert_eq!(
            collect_records(&[5, 5, 5, 5, 5, 4, 5, 5, 5, 5, 5, 3]),
            [Record::HighLatency { peer: 7, interval }]
        );
        assert_eq!(collect_records(&[5, 5, 5, 5, 5, 3, 5, 5, 5, 5, 5, 3]), []);
    }

    #[test]
    fn single_slow_exchange_is_recorded() {
        let expected = Record::SlowExchange { peer: 7, time_ns: 0..6 * NS_PER_MS };
        assert_eq!(collect_records(&[6, 3]), [expected]);
    }
}
