//! Merges the relays' reports of recently failed trips, so that a trip is counted once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use flatwire_management::FailedFlow;
use flatwire_model::{AdminState, Endpoint, EndpointId, NS_PER_S, RelayId};
use serde::Serialize;

use crate::store::Store;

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
    pub idle_s: u64,
    /// The relays whose event logs have the rows.
    pub relays: Vec<RelayId>,
}

impl Store {
    /// Returns the flows with failed trips in the fresh reports, the latest failure first.
    pub(crate) fn list_flow_failures(&self) -> Vec<FlowFailures<'_>> {
        let mut flows = BTreeMap::<_, Vec<_>>::new();
        for relay in (0..self.relays.len()).map(RelayId::from_index) {
            for flow in self.get_report(relay).into_iter().flat_map(|report| &report.failed_flows) {
                flows.entry((flow.source, &*flow.name)).or_default().push((relay, flow));
            }
        }
        let mut failures =
            Vec::from_iter(flows.iter().filter_map(|(&(source, name), reports)| {
                self.merge_reports(source, name, reports)
            }));
        failures.sort_by_key(|flow| flow.idle_s);
        failures
    }

    fn merge_reports<'a>(
        &'a self,
        source: EndpointId,
        name: &'a str,
        reports: &[(RelayId, &FailedFlow)],
    ) -> Option<FlowFailures<'a>> {
        let source = self.network.endpoints.get(source.to_index())?;
        let idle_times = reports.iter().map(|(relay, flow)| {
            let report_age = self.relays[relay.to_index()].report.get_age().unwrap_or_default();
            flow.idle_ns + report_age.as_nanos() as u64
        });
        let idle_ns = idle_times.min()?;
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
                    let is_omitted = reports.iter().all(|&(relay, _)| relay != home);
                    report.has_event_log_gap || (report.omits_failed_flows && is_omitted)
                })
            });
        Some(FlowFailures {
            source: &source.name,
            name,
            trip_count: failed_count + find_max(|flow| flow.unsent_count),
            is_lower_limit,
            unknown_count: find_max(|flow| flow.local_failure_count),
            idle_s: idle_ns / NS_PER_S,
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

    /// Counts the relays that have restarted and may lack some of their recent failures.
    pub(crate) fn count_event_log_gaps(&self) -> usize {
        let endpoints = self.network.endpoints.iter();
        let restarted_homes = endpoints
            .filter(|endpoint| self.have_homes_restarted(endpoint))
            .flat_map(|endpoint| endpoint.home_relays.iter().copied());
        let relays = (0..self.relays.len()).map(RelayId::from_index);
        let has_gap = |&relay: &RelayId| {
            self.get_report(relay).is_some_and(|report| report.has_event_log_gap)
        };
        BTreeSet::from_iter(relays.filter(has_gap).chain(restarted_homes)).len()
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
