//! The faults that the store shows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flatwire_flow::alarm::OVERFLOW_ALARM_KIND;
use flatwire_management::{CircuitHealth, CircuitState, RelayReport};
use flatwire_model::{EndpointId, FlowClass, LinkId, PlannerId, RelayId};

use super::Severity;
use super::gateways::{OccurrenceId, RunId};
use crate::health::Health;
use crate::store::Store;

/// What an alarm is about. The tracker takes the conditions in this order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key {
    ConsoleDisconnected,
    ConsoleCutOff,
    /// Any outage of a circuit.
    Circuit(EndpointId, String),
    /// One that affects all of its services. It needs an alarm only if the circuit's stands for a single service.
    FlowFault(EndpointId, String),
    FailedTrips(EndpointId, String),
    /// Those of the flows that the relay's report has no room for.
    OmittedFailures(RelayId),
    Relay(RelayId),
    HostFault(RelayId, String),
    Link(LinkId),
    Planner(PlannerId),
    Admission,
    Gateway(OccurrenceId),
    /// The alarms of a gateway that its relays have no room for.
    Overflow(RunId),
}

pub(super) struct Condition {
    pub severity: Severity,
    pub detail: String,
    /// The time since the start of an outage or since the last failed trip, if a relay has stated it.
    pub age: Duration,
}

impl Condition {
    pub(super) fn new(severity: Severity, detail: &str) -> Self {
        Self { severity, detail: detail.to_owned(), age: Duration::ZERO }
    }
}

/// The faults, and what the store cannot tell.
pub(super) struct Assessment<'a> {
    store: &'a Store,
    pub conditions: BTreeMap<Key, Condition>,
    /// The circuits without a verdict, by source and name.
    unknown_circuits: BTreeSet<(EndpointId, &'a str)>,
}

impl<'a> Assessment<'a> {
    pub(super) fn new(store: &'a Store) -> Self {
        let mut assessment =
            Self { store, conditions: BTreeMap::new(), unknown_circuits: BTreeSet::new() };
        if store.is_connected() {
            assessment.assess_circuits();
            assessment.assess_nodes();
        } else if let Some(error) = &store.down_links.error {
            assessment.add_condition(Key::ConsoleDisconnected, Severity::Critical, error);
        }
        assessment.assess_failures();
        assessment
    }

    fn add_condition(&mut self, key: Key, severity: Severity, detail: &str) -> &mut Condition {
        self.conditions.entry(key).or_insert_with(|| Condition::new(severity, detail))
    }

    fn assess_circuits(&mut self) {
        let store = self.store;
        // The link state shows this at once, and also for a source whose relays cannot report.
        for (source, name, class, destinations) in &store.supervised_circuits {
            if destinations.iter().any(|&destination| store.is_cut_between(*source, destination)) {
                let detail = "down: no links in service join its ends";
                for create_key in [Key::Circuit, Key::FlowFault] {
                    self.add_condition(
                        create_key(*source, name.clone()),
                        select_severity(Some(*class)),
                        detail,
                    );
                }
            }
        }
        for circuit in store.list_unavailable_circuits() {
            let Some(source) = store.network.find_endpoint(circuit.source) else { continue };
            let (state, cause) = (circuit.state, circuit.cause);
            if state == CircuitState::Unknown {
                self.unknown_circuits.insert((source, circuit.name));
                continue;
            }
            let (severity, detail) = (select_severity(circuit.class), format!("{state}: {cause}"));
            self.add_condition(Key::Circuit(source, circuit.name.into()), severity, &detail).age =
                Duration::from_secs(circuit.age_s.unwrap_or(0));
            if (CircuitHealth { state, cause }).has_flow_fault() {
                self.add_condition(Key::FlowFault(source, circuit.name.into()), severity, &detail);
            }
        }
    }

    fn assess_failures(&mut self) {
        let store = self.store;
        for flow in store.list_flow_failures().into_iter().filter(|flow| flow.trip_count > 0) {
            let source = store.network.find_endpoint(flow.source);
            // A gateway raises its own alarm, which names the device.
            if let Some(source) =
                source.filter(|&source| store.describe_services(source, flow.name).is_none())
            {
                let detail =
                    "a trip was rejected, not delivered or not confirmed in the last 15 minutes";
                let key = Key::FailedTrips(source, flow.name.to_owned());
                self.add_condition(key, Severity::Critical, detail).age = flow.idle_duration;
            }
        }
        for relay in (0..store.relays.len()).map(RelayId::from_index) {
            if store.get_report(relay).is_some_and(|report| report.omits_failed_flows) {
                let detail =
                    "more flows have failed trips than it can name; its event log has them";
                self.add_condition(Key::OmittedFailures(relay), Severity::Critical, detail);
            }
        }
    }

    fn assess_nodes(&mut self) {
        let store = self.store;
        let isolation = store.find_isolation();
        if isolation.is_some() {
            let detail = "its relay reaches under half of the relays, or no other site";
            self.add_condition(Key::ConsoleCutOff, Severity::Critical, detail);
        }
        for relay in (0..store.relays.len()).map(RelayId::from_index) {
            if store.get_relay_health(relay) == Health::Unreachable && isolation.is_none() {
                self.add_condition(
                    Key::Relay(relay),
                    Severity::Critical,
                    "no links in service lead to it",
                );
            }
            for fault in
                store.get_report(relay).into_iter().flat_map(|report| &report.status.faults)
            {
                self.add_condition(
                    Key::HostFault(relay, fault.resource.clone()),
                    Severity::Warning,
                    &fault.cause,
                );
            }
        }
        for link in (0..store.network.links.len()).map(LinkId::from_index) {
            if store.get_link_health(link) == Health::Down {
                self.add_condition(Key::Link(link), Severity::Warning, "it is out of service");
            }
        }
        for planner in (0..store.planners.len()).map(PlannerId::from_index) {
            if store.get_planner_health(planner) == Health::Unreachable && isolation.is_none() {
                self.add_condition(Key::Planner(planner), Severity::Warning, "it does not answer");
            }
        }
        if let Some(stop) = store.diagnose_admission_stop() {
            self.add_condition(
                Key::Admission,
                Severity::Critical,
                &format!("{}; {}", stop.cause, stop.remedy),
            );
        }
    }

    /// Returns whether fresh data shows that the fault of `key` has ended.
    pub(super) fn has_ended(&self, key: &Key) -> bool {
        let store = self.store;
        let has_report = |endpoint, is_complete: fn(&RelayReport) -> bool| {
            store.iter_home_reports(endpoint).any(is_complete)
                || store.is_endpoint_removed(endpoint)
        };
        !self.conditions.contains_key(key)
            && store.is_connected()
            && match *key {
                Key::ConsoleDisconnected | Key::ConsoleCutOff => true,
                Key::Circuit(source, ref name) | Key::FlowFault(source, ref name) => {
                    has_report(source, |report| !report.omits_circuits)
                        && !self.unknown_circuits.contains(&(source, name))
                }
                Key::FailedTrips(source, _) => has_report(source, |_| true),
                Key::Relay(relay) => store.get_relay_health(relay) != Health::Unreachable,
                Key::HostFault(relay, _) | Key::OmittedFailures(relay) => {
                    store.get_report(relay).is_some()
                        || store.get_relay_health(relay) == Health::Removed
                }
                Key::Link(link) => store.get_link_health(link) != Health::Unknown,
                Key::Planner(planner) => !matches!(
                    store.get_planner_health(planner),
                    Health::Unknown | Health::Unreachable
                ),
                Key::Admission => store.get_planner_group().diagnose_stop().is_none(),
                // Their lists decide.
                Key::Gateway(_) | Key::Overflow(_) => false,
            }
    }
}

pub(super) fn select_severity(class: Option<FlowClass>) -> Severity {
    if class.is_none_or(|class| class == FlowClass::Trip) {
        Severity::Critical
    } else {
        Severity::Warning
    }
}

impl Store {
    /// Returns whether the link state shows that no home of one endpoint has a path to a home of the other.
    fn is_cut_between(&self, first: EndpointId, second: EndpointId) -> bool {
        let is_reachable = |endpoint| {
            let homes = &self.network.get_endpoint(endpoint).home_relays;
            homes.iter().any(|home| self.relays[home.to_index()].is_reachable)
        };
        [(first, second), (second, first)].into_iter().any(|(near, far)| {
            is_reachable(near) && !is_reachable(far) && !self.has_partitioned_home(near)
        })
    }

    /// Also returns true after a restore of an earlier network, which lacks `endpoint`.
    pub(super) fn is_endpoint_removed(&self, endpoint: EndpointId) -> bool {
        let endpoint = self.network.endpoints.get(endpoint.to_index());
        endpoint.is_none_or(|endpoint| endpoint.state == flatwire_model::AdminState::Removed)
    }

    /// Iterates over the fresh reports of the homes of `endpoint`.
    pub(super) fn iter_home_reports(
        &self,
        endpoint: EndpointId,
    ) -> impl Iterator<Item = &RelayReport> {
        self.network
            .get_endpoint(endpoint)
            .home_relays
            .iter()
            .filter_map(|&home| self.get_report(home))
    }
}

impl Key {
    /// Returns the kind, the source and the subject of the alarm. A gateway states its own kind and subject.
    pub(super) fn describe(&self, store: &Store) -> (&'static str, String, String) {
        let network = &store.network;
        let get_endpoint = |id: &EndpointId| network.get_endpoint(*id).name.clone();
        let get_relay = |id: &RelayId| network.get_relay(*id).name.clone();
        match self {
            Self::ConsoleDisconnected => ("console_disconnected", "console".into(), String::new()),
            Self::ConsoleCutOff => ("console_cut_off", "console".into(), String::new()),
            Self::Circuit(source, name) | Self::FlowFault(source, name) => {
                ("circuit_outage", get_endpoint(source), name.clone())
            }
            Self::FailedTrips(source, name) => ("trips_failed", get_endpoint(source), name.clone()),
            Self::OmittedFailures(relay) => ("trips_failed", get_relay(relay), String::new()),
            Self::Relay(relay) => ("relay_unreachable", get_relay(relay), String::new()),
            Self::HostFault(relay, resource) => ("host_fault", get_relay(relay), resource.clone()),
            Self::Link(link) => (
                "link_down",
                network.links[link.to_index()].relays.each_ref().map(get_relay).join(">"),
                String::new(),
            ),
            Self::Planner(planner) => (
                "planner_unreachable",
                network.planners[planner.to_index()].name.clone(),
                String::new(),
            ),
            Self::Admission => ("admission_stopped", "planners".into(), String::new()),
            Self::Gateway(((endpoint, _), _)) => ("", get_endpoint(endpoint), String::new()),
            Self::Overflow((endpoint, _)) => {
                (OVERFLOW_ALARM_KIND, get_endpoint(endpoint), String::new())
            }
        }
    }

    /// Returns false after a restore of an earlier network, which lacks the later elements.
    pub(super) fn exists(&self, store: &Store) -> bool {
        let network = &store.network;
        match self {
            Self::ConsoleDisconnected | Self::ConsoleCutOff | Self::Admission => true,
            Self::Circuit(id, _)
            | Self::FlowFault(id, _)
            | Self::FailedTrips(id, _)
            | Self::Gateway(((id, _), _))
            | Self::Overflow((id, _)) => id.to_index() < network.endpoints.len(),
            Self::Relay(id) | Self::HostFault(id, _) | Self::OmittedFailures(id) => {
                id.to_index() < network.relays.len()
            }
            Self::Link(id) => id.to_index() < network.links.len(),
            Self::Planner(id) => id.to_index() < network.planners.len(),
        }
    }
}
