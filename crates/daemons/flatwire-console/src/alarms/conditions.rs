//! The faults that the store shows.

use std::collections::BTreeMap;

use flatwire_management::{CircuitState, GatewayAlarm};
use flatwire_model::{EndpointId, FlowClass, LinkId, PlannerId, RelayId};
use tokio::time::{Duration, Instant};

use super::Severity;
use crate::health::Health;
use crate::store::Store;

/// One occurrence of an alarm: the gateway's endpoint, its run and the alarm's identifier.
pub(super) type OccurrenceId = (EndpointId, u64, u64);

/// What an alarm is about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key {
    ConsoleDisconnected,
    ConsoleCutOff,
    Circuit(EndpointId, String),
    FailedTrips(EndpointId, String),
    Relay(RelayId),
    HostFault(RelayId, String),
    Link(LinkId),
    Planner(PlannerId),
    Admission,
    Gateway(OccurrenceId),
}

pub(super) struct Condition {
    pub severity: Severity,
    pub detail: String,
}

/// The faults, and what the store cannot tell.
pub(super) struct Assessment<'a> {
    store: &'a Store,
    pub conditions: BTreeMap<Key, Condition>,
    /// The circuits that a relay lists without a verdict.
    unknown_circuits: Vec<Key>,
}

impl<'a> Assessment<'a> {
    pub(super) fn new(store: &'a Store) -> Self {
        let mut assessment =
            Self { store, conditions: BTreeMap::new(), unknown_circuits: Vec::new() };
        if store.is_connected() {
            assessment.assess_circuits();
            assessment.assess_nodes();
        } else if let Some(error) = &store.down_links.error {
            assessment.add_condition(Key::ConsoleDisconnected, Severity::Critical, error);
        }
        assessment
    }

    fn add_condition(&mut self, key: Key, severity: Severity, detail: &str) {
        self.conditions
            .entry(key)
            .or_insert_with(|| Condition { severity, detail: detail.to_owned() });
    }

    fn assess_circuits(&mut self) {
        let store = self.store;
        // The link state shows this at once, and also for a source whose relays cannot report.
        for (source, name, class, destinations) in &store.supervised_circuits {
            if destinations.iter().any(|&destination| {
                store.reaches_endpoint(destination) != store.reaches_endpoint(*source)
            }) {
                let detail = "down: no links in service join its ends";
                self.add_condition(
                    Key::Circuit(*source, name.clone()),
                    select_severity(Some(*class)),
                    detail,
                );
            }
        }
        for circuit in store.list_unavailable_circuits() {
            let Some(source) = store.network.find_endpoint(circuit.source) else { continue };
            let key = Key::Circuit(source, circuit.name.to_owned());
            match circuit.state {
                CircuitState::Unknown => self.unknown_circuits.push(key),
                state => {
                    let severity = select_severity(circuit.routes.map(|routes| routes.class));
                    self.add_condition(key, severity, &format!("{state}: {}", circuit.cause));
                }
            }
        }
        for flow in store.list_flow_failures().into_iter().filter(|flow| flow.trip_count > 0) {
            let source = store.network.find_endpoint(flow.source);
            // A gateway raises its own alarm, which names the device.
            if let Some(source) =
                source.filter(|&source| store.describe_services(source, flow.name).is_none())
            {
                let detail =
                    "a trip was rejected, not delivered or not confirmed in the last 15 minutes";
                self.add_condition(
                    Key::FailedTrips(source, flow.name.to_owned()),
                    Severity::Critical,
                    detail,
                );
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
        let iter_homes =
            |endpoint: EndpointId| store.network.get_endpoint(endpoint).home_relays.iter().copied();
        let is_reported = |endpoint| {
            iter_homes(endpoint).any(|home| store.get_report(home).is_some())
                || store.is_endpoint_removed(endpoint)
        };
        !self.conditions.contains_key(key)
            && store.is_connected()
            && match *key {
                Key::ConsoleDisconnected | Key::ConsoleCutOff => true,
                Key::Circuit(source, _) => {
                    is_reported(source) && !self.unknown_circuits.contains(key)
                }
                Key::FailedTrips(source, _) => is_reported(source),
                Key::Relay(relay) => store.get_relay_health(relay) != Health::Unreachable,
                Key::HostFault(relay, _) => {
                    store.get_report(relay).is_some()
                        || store.get_relay_health(relay) == Health::Removed
                }
                Key::Link(link) => store.get_link_health(link) != Health::Unknown,
                Key::Planner(planner) => !matches!(
                    store.get_planner_health(planner),
                    Health::Unknown | Health::Unreachable
                ),
                Key::Admission => store.find_leader().is_some(),
                Key::Gateway((endpoint, ..)) => is_reported(endpoint),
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
    fn reaches_endpoint(&self, endpoint: EndpointId) -> bool {
        self.network
            .get_endpoint(endpoint)
            .home_relays
            .iter()
            .any(|home| self.relays[home.to_index()].is_reachable)
    }

    fn is_endpoint_removed(&self, endpoint: EndpointId) -> bool {
        self.network.get_endpoint(endpoint).state == flatwire_model::AdminState::Removed
    }

    /// Merges the lists of the relays that report. Returns each alarm with its start.
    pub(super) fn list_gateway_alarms(&self) -> BTreeMap<OccurrenceId, (Instant, &GatewayAlarm)> {
        let mut alarms = BTreeMap::<_, (Instant, &GatewayAlarm)>::new();
        let relays = self
            .relays
            .iter()
            .enumerate()
            .filter(|&(index, _)| self.get_report(RelayId::from_index(index)).is_some());
        for (time, lists) in relays.filter_map(|(_, entry)| entry.alarms.as_ref()) {
            for list in lists {
                let Some(endpoint) = self.network.find_endpoint(&list.endpoint) else { continue };
                for alarm in &list.alarms {
                    let start =
                        time.checked_sub(Duration::from_millis(alarm.age_ms)).unwrap_or(*time);
                    let merged =
                        alarms.entry((endpoint, list.run_id, alarm.id)).or_insert((start, alarm));
                    // An occurrence never becomes active again.
                    if !alarm.is_active {
                        merged.1 = alarm;
                    }
                }
            }
        }
        alarms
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
            Self::Circuit(source, name) => ("circuit_outage", get_endpoint(source), name.clone()),
            Self::FailedTrips(source, name) => ("trips_failed", get_endpoint(source), name.clone()),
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
            Self::Gateway((endpoint, ..)) => ("", get_endpoint(endpoint), String::new()),
        }
    }

    /// Returns false after a restore of an earlier network, which lacks the later elements.
    pub(super) fn exists(&self, store: &Store) -> bool {
        let network = &store.network;
        match self {
            Self::ConsoleDisconnected | Self::ConsoleCutOff | Self::Admission => true,
            Self::Circuit(id, _) | Self::FailedTrips(id, _) | Self::Gateway((id, ..)) => {
                id.to_index() < network.endpoints.len()
            }
            Self::Relay(id) | Self::HostFault(id, _) => id.to_index() < network.relays.len(),
            Self::Link(id) => id.to_index() < network.links.len(),
            Self::Planner(id) => id.to_index() < network.planners.len(),
        }
    }
}
