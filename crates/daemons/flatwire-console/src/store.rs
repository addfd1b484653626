//! The latest answers from the overlay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flatwire_control::activity::ActivityReport;
use flatwire_control::messages::PlannerStatus;
use flatwire_control::monitor::{Connectivity, FlowCounts, LinkReservation};
use flatwire_management::{GatewayAlarms, RelayReport};
use flatwire_model::{EndpointId, FlowClass, LinkId, Network, PlannerId, RelayId, Release};
use parking_lot::RwLock;
use tokio::time::Instant;

use crate::alarms::Alarm;
use crate::failures::FailureRecord;

/// Exceeds the time for which a gateway lists an ended alarm.
const REMOVAL_RETENTION_DURATION: Duration = Duration::from_secs(10 * 60);

pub(crate) type SharedStore = Arc<RwLock<Store>>;

/// The result of a repeated query. The value is readable only while it is fresh.
#[derive(Clone, Debug)]
pub(crate) struct Sample<T> {
    /// The answer to the last query, and its expiry time.
    value: Option<(T, Instant)>,
    success_time: Option<Instant>,
    /// The cause, if the last query failed.
    pub error: Option<String>,
    /// The number of consecutive queries that have failed.
    pub failure_count: u32,
}

impl<T> Default for Sample<T> {
    fn default() -> Self {
        Self { value: None, success_time: None, error: None, failure_count: 0 }
    }
}

impl<T> Sample<T> {
    pub(crate) fn record_result(&mut self, result: anyhow::Result<T>, max_age: Duration) {
        let now = Instant::now();
        self.error = result.as_ref().err().map(|error| format!("{error:#}"));
        self.failure_count = if result.is_ok() { 0 } else { self.failure_count.saturating_add(1) };
        self.success_time = result.is_ok().then_some(now).or(self.success_time);
        self.value = result.ok().map(|value| (value, now + max_age));
    }

    pub(crate) fn get_fresh(&self) -> Option<&T> {
        let (value, expiry_time) = self.value.as_ref()?;
        (Instant::now() <= *expiry_time).then_some(value)
    }

    /// Returns the time since the last successful query.
    pub(crate) fn get_age(&self) -> Option<Duration> {
        self.success_time.map(|time| time.elapsed())
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RelayEntry {
    pub report: Sample<RelayReport>,
    /// Whether links in service connect it to the local relay.
    pub is_reachable: bool,
    /// The start of the last query. `None` puts the relay first in the polling order.
    pub query_time: Option<Instant>,
    /// The encoded size of the last report.
    pub report_bytes: Option<usize>,
    /// The `alarm_digest` of the report after which `alarms` were fetched.
    pub alarm_digest: u64,
    /// Those of its gateways, with the time to which their ages refer.
    pub alarms: Option<(Instant, Vec<GatewayAlarms>)>,
    /// Its failed trips, which stay known while it does not report.
    pub failures: FailureRecord,
    /// Its release, and the time of that answer. It is dropped when a report shows a later start.
    pub release: Option<(Release, Instant)>,
}

/// The vectors are indexed by the identifiers of `network`.
#[derive(Debug, Default)]
pub(crate) struct Store {
    pub network: Arc<Network>,
    /// That of `network`.
    pub network_identity: Option<flatwire_model::NetworkIdentity>,
    /// The class and the services of each flow of `services.csv`, by source and name.
    pub service_flows: BTreeMap<(EndpointId, String), (FlowClass, Vec<String>)>,
    /// Those that recent versions have removed, each with the time at which the console read that version.
    pub removed_flows: BTreeMap<(EndpointId, String), Instant>,
    /// The circuits of trips and of services: the source, the name, the class and the destinations.
    pub supervised_circuits: Vec<(EndpointId, String, FlowClass, Vec<EndpointId>)>,
    /// Those that hold.
    pub alarms: Vec<Alarm>,
    pub local_relay: Option<RelayId>,
    /// The flooded link state, as the local relay has it.
    pub down_links: Sample<BTreeSet<LinkId>>,
    /// The last poll at which the console had just reconnected, or was cut off.
    pub reconnection_time: Option<Instant>,
    pub relays: Vec<RelayEntry>,
    pub planners: Vec<Sample<PlannerStatus>>,
    /// The version of `network` at the start of the latest complete poll of the planners.
    pub planner_poll_version: u64,
    /// The number of consecutive complete polls, up to the latest, that have found no leader.
    pub leaderless_poll_count: u32,
    /// Each with the time of its answer.
    pub planner_releases: BTreeMap<PlannerId, (Release, Instant)>,
    pub flow_counts: Sample<FlowCounts>,
    /// Indexed by link direction. The leader's network may have more or fewer of them.
    pub leader_activities: Sample<(PlannerId, ActivityReport)>,
    pub reservations: Sample<Vec<LinkReservation>>,
}

impl Store {
    /// Returns the release of `relay` while its report is fresh.
    pub(crate) fn get_relay_release(&self, relay: RelayId) -> Option<&Release> {
        let (release, _) = self.relays[relay.to_index()].release.as_ref()?;
        self.get_report(relay).and(Some(release))
    }

    /// Returns the release of `planner` while its status is fresh.
    pub(crate) fn get_planner_release(&self, planner: PlannerId) -> Option<&Release> {
        let (release, _) = self.planner_releases.get(&planner)?;
        self.get_planner_status(planner).and(Some(release))
    }

    pub(crate) fn set_network(&mut self, network: Network) {
        self.relays.resize_with(network.relays.len(), RelayEntry::default);
        self.planners.resize_with(network.planners.len(), Sample::default);
        let previous_flows = std::mem::take(&mut self.service_flows);
        for service in &network.services {
            for source in service.iter_senders().filter_map(|name| network.find_endpoint(name)) {
                let entry = self.service_flows.entry((source, service.flow.clone()));
                entry.or_insert((service.contract.class, Vec::new())).1.push(service.name.clone());
            }
        }
        self.removed_flows.retain(|_, time| time.elapsed() < REMOVAL_RETENTION_DURATION);
        let removed =
            previous_flows.into_keys().filter(|key| !self.service_flows.contains_key(key));
        self.removed_flows.extend(removed.map(|key| (key, Instant::now())));
        let circuits = network.circuits.iter_circuits().filter(|circuit| {
            circuit.spec.class == FlowClass::Trip
                || self.service_flows.contains_key(&(circuit.spec.source, circuit.name.clone()))
        });
        self.supervised_circuits = circuits
            .map(|circuit| {
                (circuit.spec.source, circuit.name, circuit.spec.class, circuit.spec.destinations)
            })
            .collect();
        self.network = Arc::new(network);
    }

    /// Recomputes reachability, and prioritizes the polling of the relays whose links changed.
    pub(crate) fn set_link_state(
        &mut self,
        local_relay: RelayId,
        down_links: BTreeSet<LinkId>,
        max_age: Duration,
    ) {
        let was_connected = self.is_connected();
        let previous = self.down_links.get_fresh().unwrap_or(&down_links);
        let changes = previous.symmetric_difference(&down_links);
        for link in changes.filter_map(|link| self.network.links.get(link.to_index())) {
            for relay in link.relays {
                self.relays[relay.to_index()].query_time = None;
            }
        }
        let connectivity = Connectivity::new(&self.network, local_relay, down_links);
        for (planner, sample) in self.network.planners.iter().zip(&mut self.planners) {
            // A query that had no path is no evidence about the planner.
            if !was_connected || !self.relays[planner.relay.to_index()].is_reachable {
                sample.failure_count = 0;
            }
        }
        for (index, entry) in self.relays.iter_mut().enumerate() {
            entry.is_reachable = connectivity.is_reachable(RelayId::from_index(index));
            if !entry.is_reachable {
                // The relay may restart, so its report must not be used when it reconnects.
                (entry.report.value, entry.query_time) = (None, None);
            }
        }
        self.local_relay = Some(local_relay);
        self.down_links.record_result(Ok(connectivity.down_links), max_age);
        if !was_connected || self.find_isolation().is_some() {
            self.reconnection_time = Some(Instant::now());
        }
    }
}
