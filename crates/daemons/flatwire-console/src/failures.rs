//! Merges the relays' reports of recently failed trips, so that a trip is counted once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use flatwire_management::{CircuitHealth, FailedFlow, RECENT_FAILURE_WINDOW_NS, RelayReport};
use flatwire_model::{AdminState, Endpoint, EndpointId, FlowClass, RelayId};
use serde::Serialize;
use tokio::time::Instant;

use crate::store::Store;

const WINDOW_DURATION: Duration = Duration::from_nanos(RECENT_FAILURE_WINDOW_NS);
/// Exceeds the difference between the transfer times of two reports.
const START_TOLERANCE: Duration = Duration::from_secs(2);

/// What the reports of one relay have shown about failed trips.
#[derive(Clone, Debug, Default)]
pub(crate) struct FailureRecord {
    /// Each with the arrival time of its report.
    flows: Vec<(Instant, FailedFlow)>,
    /// The start of the run of the latest report.
    start: Option<Instant>,
    /// The start of the latest run that found no event log of the run before it, as on a new disk.
    log_loss_time: Option<Instant>,
}

impl FailureRecord {
    /// Only a complete report takes a flow out before its window ends.
    pub(crate) fn add_report(&mut self, report: &RelayReport) {
        let now = Instant::now();
        let start = now.checked_sub(Duration::from_nanos(report.status.uptime_ns));
        let previous_start = std::mem::replace(&mut self.start, start);
        if previous_start.is_some_and(|time| Some(time + START_TOLERANCE) < start)
            && !report.has_restarted
        {
            self.log_loss_time = start;
        }
        let is_complete =
            !report.omits_failed_flows && !report.has_event_log_gap && !self.has_lost_log();
        self.flows.retain(|(time, flow)| {
            let is_listed =
                |other: &FailedFlow| (other.source, &other.name) == (flow.source, &flow.name);
            !is_complete
                && compute_idle_duration(*time, flow) < WINDOW_DURATION
                && !report.failed_flows.iter().any(is_listed)
        });
        self.flows.extend(report.failed_flows.iter().map(|flow| (now, flow.clone())));
    }

    fn has_lost_log(&self) -> bool {
        self.log_loss_time.is_some_and(|time| time.elapsed() < WINDOW_DURATION)
    }

    /// Iterates over the flows in the window, each with the time since its last failure.
    fn iter_flows(&self) -> impl Iterator<Item = (Duration, &FailedFlow)> {
        let flows =
            self.flows.iter().map(|(time, flow)| (compute_idle_duration(*time, flow), flow));
        flows.filter(|&(idle_duration, _)| idle_duration < WINDOW_DURATION)
    }
}

fn compute_idle_duration(report_time: Instant, flow: &FailedFlow) -> Duration {
    report_time.elapsed() + Duration::from_nanos(flow.idle_ns)
}

/// The recently failed trips of one flow.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub(crate) struct FlowFailures<'a> {
    pub source: &'a str,
    pub name: &'a str,
    pub trip_count: u32,
    /// Whether more trips than `trip_count` may have failed.
    pub is_lower_limit: bool,
    /// Further trips that failed at one of two home relays, and whose sender reported no outcome.
    pub unknown_count: u32,
    /// The time since the last failure.
    #[serde(rename = "idle_s", serialize_with = "serialize_seconds")]
    pub idle_duration: Duration,
    /// The relays whose event logs have the rows.
    pub relays: Vec<RelayId>,
}

fn serialize_seconds<S: serde::Serializer>(
    duration: &Duration,
    output: S,
) -> Result<S::Ok, S::Error> {
    duration.as_secs().serialize(output)
}

impl Store {
    /// Returns the flows with failed trips, the latest failure first.
    pub(crate) fn list_flow_failures(&self) -> Vec<FlowFailures<'_>> {
        let mut flows = BTreeMap::<_, (Duration, Vec<_>)>::new();
        for (index, entry) in self.relays.iter().enumerate() {
            for (idle_duration, flow) in entry.failures.iter_flows() {
                let merged =
                    flows.entry((flow.source, &*flow.name)).or_insert((idle_duration, Vec::new()));
                merged.0 = merged.0.min(idle_duration);
                merged.1.push((RelayId::from_index(index), flow));
            }
        }
        let mut failures = Vec::from_iter(flows.iter().filter_map(
            |(&(source, name), (idle_duration, reports))| {
                self.merge_reports(source, name, *idle_duration, reports)
            },
        ));
        failures.sort_by_key(|flow| flow.idle_duration.as_secs());
        failures
    }

    fn merge_reports<'a>(
        &'a self,
        source_id: EndpointId,
        name: &'a str,
        idle_duration: Duration,
        reports: &[(RelayId, &FailedFlow)],
    ) -> Option<FlowFailures<'a>> {
        let source = self.network.endpoints.get(source_id.to_index())?;
        let find_max = |get_count: fn(&FailedFlow) -> u32| {
            reports.iter().map(|(_, flow)| get_count(flow)).max().unwrap_or(0)
        };
        let failed_count = find_max(|flow| flow.failed_count)
            .max(count_sequences(reports.iter().flat_map(|(_, flow)| &flow.failed_sequences)));
        // Without sequence numbers, two relays' counts may be of the same trips or of different ones.
        let count_reports = |is_match: fn(&FailedFlow) -> bool| {
            reports.iter().filter(|(_, flow)| is_match(flow)).count()
        };
        let has_unlisted_trips =
            count_reports(|flow| flow.failed_count > count_sequences(flow.failed_sequences.iter()))
                > 0;
        // A sender also reports only a limited rate of its own rejections.
        let is_lower_limit = count_reports(|flow| flow.unsent_count > 0) > 0
            || self.have_homes_restarted(source)
            || (has_unlisted_trips && count_reports(|flow| flow.failed_count > 0) > 1)
            || count_reports(|flow| flow.local_failure_count > 0) > 0
            || source.home_relays.iter().any(|&home| {
                self.get_report(home).is_none_or(|report| {
                    let is_omitted = report
                        .failed_flows
                        .iter()
                        .all(|flow| (flow.source, &*flow.name) != (source_id, name));
                    self.has_event_log_gap(home) || (report.omits_failed_flows && is_omitted)
                })
            });
        Some(FlowFailures {
            source: &source.name,
            name,
            trip_count: failed_count + find_max(|flow| flow.unsent_count),
            is_lower_limit,
            unknown_count: find_max(|flow| flow.local_failure_count),
            idle_duration,
            relays: reports.iter().map(|&(relay, _)| relay).collect(),
        })
    }

    /// Returns whether `endpoint` may have had no home relay within the window. No relay records the
    /// trips that its sender rejects at such a time.
    fn have_homes_restarted(&self, endpoint: &Endpoint) -> bool {
        let has_restarted =
            |&home| self.get_report(home).is_some_and(|report| report.has_restarted);
        endpoint.state != AdminState::Removed && endpoint.home_relays.iter().all(has_restarted)
    }

    fn has_event_log_gap(&self, relay: RelayId) -> bool {
        self.get_report(relay).is_some_and(|report| {
            report.has_event_log_gap || self.relays[relay.to_index()].failures.has_lost_log()
        })
    }

    /// Counts the home relays that may lack some recent failures, because they have restarted or because
    /// the gateway of a trip circuit cannot report them.
    pub(crate) fn count_event_log_gaps(&self) -> usize {
        let circuits = self.list_unavailable_circuits();
        let circuits = circuits.iter().filter(|circuit| {
            let health = CircuitHealth { state: circuit.state, cause: circuit.cause };
            circuit.class == Some(FlowClass::Trip)
                && circuit.state.is_outage()
                && health.hides_failures()
        });
        let unobserved_sources = BTreeSet::from_iter(circuits.map(|circuit| circuit.source));
        let homes = self.network.endpoints.iter().flat_map(|endpoint| {
            let is_unobserved =
                self.have_homes_restarted(endpoint) || unobserved_sources.contains(&*endpoint.name);
            endpoint
                .home_relays
                .iter()
                .filter(move |&&home| is_unobserved || self.has_event_log_gap(home))
        });
        BTreeSet::from_iter(homes).len()
    }

    /// Returns whether a relay has more flows with failed trips than it reports.
    pub(crate) fn omits_flow_failures(&self) -> bool {
        let relays = (0..self.relays.len()).map(RelayId::from_index);
        relays.filter_map(|relay| self.get_report(relay)).any(|report| report.omits_failed_flows)
    }
}

/// Returns the size of the union of `ranges`.
fn count_sequences<'a>(ranges: impl Iterator<Item = &'a RangeInclusive<u64>>) -> u32 {
    let mut ranges = Vec::from_iter(ranges);
    ranges.sort_by_key(|range| range.start());
    let (mut count, mut next_sequence) = (0, 0);
    for range in ranges {
        let end = u128::from(*range.end()) + 1;
        count += end.saturating_sub(u128::from(*range.start()).max(next_sequence));
        next_sequence = next_sequence.max(end);
    }
    count.try_into().unwrap_or(u32::MAX)
}
