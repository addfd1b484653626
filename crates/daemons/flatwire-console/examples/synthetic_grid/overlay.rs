//! A mock overlay on a generated topology. Routes and flow scans come from the production code;
//! counters, reservations and latencies are made up. The first relay is the local one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use flatwire_admission::{Ledger, Outages, find_placement};
use flatwire_control::ControlStatus;
use flatwire_control::messages::{PlannerStatus, encode};
use flatwire_control::monitor::{
    Connectivity, FlowDetail, LinkReservation, MAX_RESERVATION_COUNT, MonitorReply, MonitorRequest,
};
use flatwire_management::{
    CircuitStatus, EventPage, EventQuery, FailedFlow, FlowLatency, GatewayAlarms, HostFault,
    LinkStatus, RelayReport, RelayStatus,
};
use flatwire_model::{
    DirectedLinkId, FlowId, Grant, LinkId, NS_PER_S, Network, PlannerId, RelayId,
};
use flatwire_proto::{LinkState, LinkStatistics};
use flatwire_scenario::generate::{GenerateOptions, generate_unsized_grid};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;

use crate::Overlay;

#[derive(Default)]
pub(crate) struct OverlayState {
    pub crashed_relays: BTreeSet<RelayId>,
    /// The names of the relays and planners whose queries fail although their links are up.
    pub silent_nodes: BTreeSet<String>,
    pub down_links: BTreeSet<LinkId>,
    /// The relays whose reports have no room for all failed flows and unavailable circuits.
    pub overflowing_relays: BTreeSet<RelayId>,
    /// The uptime of the relays that have not run for a day.
    pub start_times: BTreeMap<RelayId, Instant>,
    /// The ledger's network version, if that is not the generated one.
    pub ledger_version: Option<u64>,
    /// The planners report no leader before this time.
    pub election_time: Option<Instant>,
    pub restarted_relays: BTreeSet<RelayId>,
    pub is_disconnected: bool,
    /// What the local relay runs, if that is not the generated network.
    pub local_version: Option<(flatwire_model::NetworkIdentity, Network)>,
    /// What each relay, by name, reports as failed.
    pub failed_flows: BTreeMap<String, Vec<FailedFlow>>,
    pub unavailable_circuits: BTreeMap<String, Vec<CircuitStatus>>,
    /// Each relay's digest and lists.
    pub gateway_alarms: BTreeMap<String, (u64, Vec<GatewayAlarms>)>,
    pub host_faults: BTreeMap<RelayId, Vec<HostFault>>,
    /// The encoded size of all replies that would cross a link.
    pub reply_bytes: usize,
}

#[derive(Clone)]
pub(crate) struct SyntheticOverlay {
    pub network: Arc<Network>,
    /// Indexed by flow identifier.
    pub grants: Arc<[Arc<Grant>]>,
    pub state: Arc<Mutex<OverlayState>>,
}

impl SyntheticOverlay {
    pub(crate) fn generate(relay_count: usize, flow_count: u64) -> Result<Self> {
        let options = GenerateOptions { relay_count, flow_scale: 0.02, ..Default::default() };
        let (network, flows) = generate_unsized_grid(&options)?;
        let network = Arc::new(network);
        let (ledger, outages) = (Ledger::new(network.clone()), Outages::default());
        let templates = Vec::from_iter(flows.iter().filter_map(|flow| {
            Some((&flow.spec, find_placement(&ledger, &outages, &flow.spec).ok()?))
        }));
        let grants =
            (0..flow_count).zip(templates.iter().cycle()).map(|(id, (spec, placement))| {
                let name = format!("{}-{id}", spec.class);
                Arc::new(placement.clone().into_grant(FlowId(id), name, (*spec).clone()))
            });
        Ok(Self { network, grants: grants.collect(), state: Arc::default() })
    }

    fn list_down_links(&self) -> BTreeSet<LinkId> {
        let state = self.state.lock();
        let ports = state.crashed_relays.iter().flat_map(|&id| &self.network.get_relay(id).ports);
        ports.map(|direction| direction.to_link()).chain(state.down_links.iter().copied()).collect()
    }

    fn create_status(&self, id: RelayId) -> Result<RelayStatus> {
        ensure!(!self.state.lock().crashed_relays.contains(&id), "relay {id} is down");
        let (network, relay) = (&self.network, self.network.get_relay(id));
        let links = relay.ports.iter().map(|&direction| LinkStatus {
            handshake: None,
            neighbor: network.get_relay(network.get_receiver(direction)).name.clone(),
            schedule: network.get_schedule(direction),
            state: LinkState::InService,
            statistics: LinkStatistics {
                round_trip_ns: 2 * network.get_link(direction).latency_ns,
                sent_cells: 86_400_000,
                received_cells: 86_400_000,
                max_lateness_ns: 400_000,
                guaranteed_bytes: 1 << 30,
                control_bytes: 1 << 26,
                ..LinkStatistics::default()
            },
        });
        let down_links = Vec::from_iter(self.list_down_links());
        let start = self.state.lock().start_times.get(&id).copied();
        let uptime_ns = start.map_or(86_400 * NS_PER_S, |start| start.elapsed().as_nanos() as u64);
        Ok(RelayStatus {
            input: Default::default(),
            network_identity: None,
            faults: self.state.lock().host_faults.get(&id).cloned().unwrap_or_default(),
            name: relay.name.clone(),
            network_version: network.version,
            uptime_ns,
            leader: Some(network.planners[0].name.clone()),
            links: links.collect(),
            control: ControlStatus { incarnation: Some(1), down_links, ..Default::default() },
            edge: Default::default(),
        })
    }

    fn create_reservation(&self, direction: DirectedLinkId) -> LinkReservation {
        let permille = 900 * 200 / (200 + u64::from(direction.0) * 7_919 % 3_001);
        let cover_bytes_per_second = self.network.get_schedule(direction).wire_bps() / 8;
        LinkReservation {
            utilization_permille: permille as u16,
            bytes_per_second: cover_bytes_per_second * permille / 4_000,
        }
    }

    fn send_reply<T: Serialize>(&self, node: &str, reply: T) -> Result<T> {
        let mut state = self.state.lock();
        ensure!(
            !state.is_disconnected && !state.silent_nodes.contains(node),
            "{node} does not answer"
        );
        state.reply_bytes += encode(&reply).len();
        Ok(reply)
    }
}

impl Overlay for SyntheticOverlay {
    async fn fetch_local_status(&self) -> Result<RelayStatus> {
        ensure!(!self.state.lock().is_disconnected, "the local relay does not answer");
        let network_identity = self.state.lock().local_version.as_ref().map(|version| version.0);
        Ok(RelayStatus { network_identity, ..self.create_status(RelayId(0))? })
    }

    async fn fetch_network(&self) -> Result<Network> {
        Ok(self
            .state
            .lock()
            .local_version
            .as_ref()
            .map_or(&*self.network, |version| &version.1)
            .clone())
    }

    async fn fetch_report(&self, relay: &str) -> Result<RelayReport> {
        let id = self.network.find_relay(relay).expect("a known relay");
        let status = self.create_status(id)?;
        let alarm_digest = self.state.lock().gateway_alarms.get(relay).map_or(0, |entry| entry.0);
        let has_restarted = self.state.lock().restarted_relays.contains(&id);
        let is_overflowing = self.state.lock().overflowing_relays.contains(&id);
        let failed_flows = self.state.lock().failed_flows.get(relay).cloned().unwrap_or_default();
        let unavailable_circuits =
            self.state.lock().unavailable_circuits.get(relay).cloned().unwrap_or_default();
        self.send_reply(
            relay,
            RelayReport {
                status,
                trips: Default::default(),
                failed_flows,
                omits_failed_flows: is_overflowing,
                has_event_log_gap: false,
                has_restarted,
                unavailable_circuits,
                omits_circuits: is_overflowing,
                alarm_digest,
                refused_flow_count: 0,
            },
        )
    }

    async fn fetch_planner_status(&self, planner: &str) -> Result<PlannerStatus> {
        let leader =
            (self.state.lock().election_time <= Some(Instant::now())).then_some(PlannerId(0));
        let voters = (0..self.network.planners.len()).map(PlannerId::from_index).collect();
        let network_version = self.state.lock().ledger_version.unwrap_or(self.network.version);
        self.send_reply(
            planner,
            PlannerStatus {
                leader,
                is_trusted: true,
                voters,
                network_version,
                ..Default::default()
            },
        )
    }

    async fn fetch_relay_release(&self, relay: &str) -> Result<flatwire_model::Release> {
        self.send_reply(relay, flatwire_model::Release::get_local())
    }

    async fn fetch_planner_release(&self, planner: &str) -> Result<flatwire_model::Release> {
        self.send_reply(planner, flatwire_model::Release::get_local())
    }

    async fn fetch_latency(&self, relay: &str, flow: FlowId) -> Result<FlowLatency> {
        let age_ns = self.grants[flow.to_index()].bound_ns / 4;
        let latency = FlowLatency {
            message_count: 1_000,
            total_age_ns: 1_000 * age_ns,
            max_age_ns: age_ns * 3 / 2,
            last_age_ns: age_ns,
            idle_ns: NS_PER_S,
        };
        self.send_reply(relay, latency)
    }

    async fn fetch_events(&self, relay: &str, _query: EventQuery) -> Result<EventPage> {
        self.send_reply(relay, EventPage::default())
    }

    async fn record_failed_login(&self, _cause: String) -> Result<()> {
        anyhow::bail!("the mock has no event log")
    }

    async fn fetch_alarms(&self, relay: &str) -> Result<Vec<GatewayAlarms>> {
        let (_, lists) = self.state.lock().gateway_alarms.get(relay).cloned().unwrap_or_default();
        self.send_reply(relay, lists)
    }

    async fn query_leader(&self, request: MonitorRequest) -> Result<MonitorReply> {
        let connectivity = Connectivity::new(&self.network, RelayId(0), self.list_down_links());
        let reply = match request {
            MonitorRequest::ScanFlows(scan) => {
                let first_index =
                    self.grants.partition_point(|grant| Some(grant.flow) <= scan.cursor);
                let grants = self.grants[first_index..].iter().map(Arc::as_ref);
                MonitorReply::Flows(scan.scan_grants(&self.network, grants, &connectivity).into())
            }
            MonitorRequest::GetFlow(flow) => {
                let grant = self.grants.get(flow.to_index());
                MonitorReply::Flow(
                    grant.map(|grant| FlowDetail::new(&self.network, grant, &connectivity)),
                )
            }
            MonitorRequest::GetActivities => {
                MonitorReply::Activities(Default::default(), Default::default())
            }
            MonitorRequest::ListReservations { first_index } => {
                let directions =
                    self.network.iter_directions().skip(first_index).take(MAX_RESERVATION_COUNT);
                MonitorReply::Reservations(
                    directions.map(|id| self.create_reservation(id)).collect(),
                )
            }
        };
        self.send_reply(&self.network.planners[0].name, reply)
    }
}
