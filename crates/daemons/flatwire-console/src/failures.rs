//! Merges the relays' reports of recently failed trips, so that a trip is counted once.

use std::collections::BTreeMap;

use flatwire_management::FailedFlow;
use flatwire_model::{EndpointId, NS_PER_S, RelayId};
use serde::Serialize;

use crate::store::Store;

/// The recently failed trips of one flow.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub(crate) struct FlowFailures<'a> {
    pub source: &'a str,
    pub name: &'a str,
    pub trip_count: u32,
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
        // A local failure counts only if every home that ran at the time has one.
        let local_counts = source.home_relays.iter().filter_map(|&home| {
            match reports.iter().find(|(relay, _)| *relay == home) {
                Some((_, flow)) => Some(flow.local_failure_count),
                None => (self.get_report(home)?.status.uptime_ns > idle_ns).then_some(0),
            }
        });
        let failed_count = reports.iter().map(|(_, flow)| flow.failed_count).max()?;
        let trip_count = failed_count + local_counts.min().unwrap_or(0);
        (trip_count > 0).then(|| FlowFailures {
            source: &source.name,
            name,
            trip_count,
            idle_s: idle_ns / NS_PER_S,
            relays: reports.iter().map(|&(relay, _)| relay).collect(),
        })
    }
}
