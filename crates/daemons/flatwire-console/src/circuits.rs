//! Merges what the home relays report about the circuits that do not work from end to end.

use std::collections::BTreeMap;

use flatwire_management::{
    CircuitHealth, CircuitState, CircuitStatus, RouteSummary, UNSUPERVISED_CAUSE,
};
use flatwire_model::{EndpointId, FlowClass, FlowState, NS_PER_S, RelayId, summarize_names};
use serde::Serialize;

use crate::store::Store;

/// A circuit that is not known to work.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub(crate) struct UnavailableCircuit<'a> {
    pub source: &'a str,
    pub name: &'a str,
    pub state: CircuitState,
    pub cause: &'a str,
    /// For how long it has been in that state, if a relay has said so.
    pub age_s: Option<u64>,
    pub class: Option<FlowClass>,
    /// `None` if it has no grant, so that the planners do not count it.
    pub routes: Option<RouteSummary>,
}

impl Store {
    /// Names the rows of `services.csv` that use a flow.
    pub(crate) fn describe_services(&self, source: EndpointId, name: &str) -> Option<String> {
        self.service_flows.get(&(source, name.to_owned())).map(|(_, names)| summarize_names(names))
    }

    /// Returns the circuits in order of their state, source and name.
    pub(crate) fn list_unavailable_circuits(&self) -> Vec<UnavailableCircuit<'_>> {
        let mut statuses = BTreeMap::<_, Vec<_>>::new();
        for relay in (0..self.relays.len()).map(RelayId::from_index) {
            for status in
                self.get_report(relay).into_iter().flat_map(|report| &report.unavailable_circuits)
            {
                statuses.entry((status.source, &*status.name)).or_default().push((relay, status));
            }
        }
        for (source, name) in self.service_flows.keys().filter(|_| self.is_connected()) {
            statuses.entry((*source, name)).or_default();
        }
        let circuits = statuses
            .iter()
            .filter_map(|(&(source, name), statuses)| self.merge_statuses(source, name, statuses));
        let mut circuits = Vec::from_iter(circuits);
        circuits.sort_by_key(|circuit| (circuit.state, circuit.source, circuit.name));
        circuits
    }

    fn merge_statuses<'a>(
        &'a self,
        source: EndpointId,
        name: &'a str,
        statuses: &[(RelayId, &'a CircuitStatus)],
    ) -> Option<UnavailableCircuit<'a>> {
        let endpoint = self.network.endpoints.get(source.to_index())?;
        let service_class =
            self.service_flows.get(&(source, name.to_owned())).map(|&(class, _)| class);
        // A home with a complete report omits the circuits that work.
        let working_homes = endpoint.home_relays.iter().filter(|&&home| {
            statuses.iter().all(|&(relay, _)| relay != home)
                && self.get_report(home).is_some_and(|report| !report.omits_circuits)
        });
        let records = statuses.iter().copied().map(Some).chain(working_homes.map(|_| None));
        let record = CircuitHealth::select_record(records, |record| match record {
            Some((_, status)) => CircuitHealth { state: status.state, cause: &status.cause },
            None => CircuitHealth { state: CircuitState::Healthy, cause: "" },
        });
        let create_unknown = |cause, routes: Option<RouteSummary>| UnavailableCircuit {
            source: &endpoint.name,
            name,
            state: CircuitState::Unknown,
            cause,
            age_s: None,
            class: routes.map(|routes| routes.class).or(service_class),
            routes,
        };
        let Some(record) = record else {
            let is_reachable =
                endpoint.home_relays.iter().any(|home| self.relays[home.to_index()].is_reachable);
            let state = if is_reachable { FlowState::Protected } else { FlowState::Down };
            let routes =
                service_class.map(|class| RouteSummary { class, state, has_protection: true });
            return Some(create_unknown("no home relay of the source reports on it", routes));
        };
        let (relay, status) = record?;
        let is_local_view =
            status.state == CircuitState::NoGateway || status.cause == UNSUPERVISED_CAUSE;
        if is_local_view && self.has_partitioned_home(source) {
            let cause = "it can work from the source's other home relay, which is out of reach";
            return Some(create_unknown(cause, status.routes));
        }
        let report_age = self.relays[relay.to_index()].report.get_age().unwrap_or_default();
        Some(UnavailableCircuit {
            source: &endpoint.name,
            name,
            state: status.state,
            cause: &status.cause,
            age_s: Some(status.age_ns / NS_PER_S + report_age.as_secs()),
            class: status.routes.map(|routes| routes.class).or(service_class),
            routes: status.routes,
        })
    }
}
