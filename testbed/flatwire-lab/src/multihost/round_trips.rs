//! The echo round trips to one host, compared with the declared latency. It performs no I/O.

use std::ops::Range;

use flatwire_model::timing::HOST_LATENCY_NS;
use flatwire_model::{NS_PER_MS, NS_PER_S};
use serde::Serialize;

use super::journal::Record;

/// A shorter interval of lost or slow exchanges is no fault, and so excuses no missed message.
pub(super) const MIN_OUTAGE_NS: u64 = NS_PER_S;
/// A single exchange is recorded if it exceeds the declared round trip by this much.
const MIN_RECORDED_EXCESS_NS: u64 = 2 * NS_PER_MS;

pub(super) struct RoundTripLog {
    declared_ns: u64,
    samples_ns: Vec<u64>,
    /// The current interval in which no exchange has kept the declared round trip.
    slow_interval: Option<Range<u64>>,
}

impl RoundTripLog {
    pub(crate) fn new(declared_ns: u64) -> Self {
        Self { declared_ns, samples_ns: Vec::new(), slow_interval: None }
    }

    /// Adds an exchange with `peer` that took `time_ns` and was answered at `remote_ns`, and returns
    /// the records for the journal.
    pub(crate) fn add_exchange(
        &mut self,
        peer: usize,
        time_ns: Range<u64>,
        remote_ns: u64,
    ) -> impl Iterator<Item = Record> + use<> {
        let (sent_ns, round_trip_ns) = (time_ns.start, time_ns.end - time_ns.start);
        self.samples_ns.push(round_trip_ns);
        let excess_ns = round_trip_ns.saturating_sub(self.declared_ns);
        if excess_ns <= 2 * HOST_LATENCY_NS {
            return self.end_slow_interval(peer).into_iter();
        }
        let interval = self.slow_interval.get_or_insert(sent_ns..sent_ns);
        interval.end = interval.end.max(sent_ns);
        (excess_ns > MIN_RECORDED_EXCESS_NS)
            .then_some(Record::SlowExchange { peer, time_ns, remote_ns })
            .into_iter()
    }

    /// Ends the current slow interval, and returns its record if it is long enough for a fault.
    pub(crate) fn end_slow_interval(&mut self, peer: usize) -> Option<Record> {
        let time_ns = self.slow_interval.take()?;
        (time_ns.end - time_ns.start >= MIN_OUTAGE_NS)
            .then_some(Record::HighLatency { peer, time_ns })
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
    pub(crate) fn new<'a>(logs: impl Iterator<Item = &'a RoundTripLog> + Clone) -> Self {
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
            log.add_exchange(7, sent_ms * NS_PER_MS..(sent_ms + round_trip_ms) * NS_PER_MS, 9)
        }))
    }

    #[test]
    fn high_latency_needs_a_second_without_one_timely_exchange() {
        assert_eq!(
            collect_records(&[5, 5, 5, 5, 5, 4, 5, 5, 5, 5, 5, 3]),
            [Record::HighLatency { peer: 7, time_ns: 0..NS_PER_S }]
        );
        assert_eq!(collect_records(&[5, 5, 5, 5, 5, 3, 5, 5, 5, 5, 5, 3]), []);
    }

    #[test]
    fn single_slow_exchange_is_recorded() {
        let expected = Record::SlowExchange { peer: 7, time_ns: 0..6 * NS_PER_MS, remote_ns: 9 };
        assert_eq!(collect_records(&[6, 3]), [expected]);
    }
}
