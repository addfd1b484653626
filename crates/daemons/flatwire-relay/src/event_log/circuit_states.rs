//! The present state of each circuit that starts at this relay, and the rows for its changes.
//!
//! | Flow | Its state |
//! |---|---|
//! | One for which a gateway reports or has reported, also to an earlier run, or which `services.csv` defines | The gateway's, which sees both homes, the probes and the LAN; `no_gateway` without a report |
//! | Any other circuit of trips | That of its routes, as this relay sees them |
//! | Any other | None. A flapping link under thousands of alarm flows would evict the history of the trips |

use std::collections::BTreeMap;

use flatwire_flow::probe::{CircuitReport, CircuitState};
use flatwire_management::{
    CHECKPOINT_INTERVAL_NS, CircuitHealth, CircuitStatus, HANDOVER_CAUSE, RECENT_FAILURE_WINDOW_NS,
    RouteSummary, SERVICE_CAUSE_PREFIX, UNSUPERVISED_CAUSE,
};
use flatwire_model::{
    ClusterVersion, EndpointId, FlowClass, FlowId, FlowState, Grant, NS_PER_MS, Network,
    Protection, RelayId,
};
use flatwire_node::ConnectionId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::entry::{EventKind, Fields};
use super::stored_circuits::CircuitNames;

/// The interval at which a gateway repeats its reports.
const REPORT_INTERVAL_NS: u64 = 500 * NS_PER_MS;
/// A gateway that has sent no report for longer has stalled.
const MAX_REPORT_INTERVAL_NS: u64 = 2 * REPORT_INTERVAL_NS;
/// How long a gateway may take for its first report, as after a restart of the relay or a new version.
const FIRST_REPORT_TIMEOUT_NS: u64 = 5_000 * NS_PER_MS;
/// A longer time without a call is a stall of the relay, in which it has seen no change.
const MAX_CALL_INTERVAL_NS: u64 = 1_500 * NS_PER_MS;
/// Most changes that a gateway reports for one circuit between two calls of `expire_reports`.
const MAX_CHANGE_COUNT: u32 = 32;
const MAX_CAUSE_BYTES: usize = 256;
const NO_GATEWAY_CAUSE: &str = "the gateway at the source has stopped, or does not reach the relay";

/// An instant on the relay's clock. A state may have begun before its zero.
type SignedNs = i64;

enum Supervision {
    /// The state is that of the routes.
    None,
    /// A gateway should have reported from this time on.
    Expected {
        start_ns: u64,
    },
    /// The gateway's latest report.
    Reported {
        connection: ConnectionId,
        sent_ns: u64,
        arrival_ns: u64,
    },
    Lost,
}

struct Circuit {
    /// Two while a circuit replaces another.
    flows: BTreeMap<FlowId, RouteSummary>,
    is_published: bool,
    supervision: Supervision,
    state: CircuitState,
    cause: String,
    /// `None` before the first row.
    start_ns: Option<SignedNs>,
    change_count: u32,
    /// Whether it has been available, or has lacked only a device. Until then, no device relies on it.
    has_worked: bool,
}

impl Circuit {
    fn new() -> Self {
        Self {
            flows: BTreeMap::new(),
            is_published: false,
            supervision: Supervision::None,
            state: CircuitState::Unknown,
            cause: String::new(),
            start_ns: None,
            change_count: 0,
            has_worked: false,
        }
    }

    /// Returns whether that is a change. `start_ns` cannot precede the start of the previous state.
    fn set_state(&mut self, start_ns: SignedNs, state: CircuitState, cause: &str) -> bool {
        let is_change = (self.state, &*self.cause) != (state, cause);
        if is_change {
            (self.state, self.start_ns) = (state, self.start_ns.max(Some(start_ns)));
            cause.clone_into(&mut self.cause);
            self.has_worked |= state.is_available() || cause.starts_with(SERVICE_CAUSE_PREFIX);
        }
        is_change
    }

    /// Makes the state unknown from `start_ns` on.
    fn reset_state(&mut self, start_ns: u64) {
        (self.state, self.cause) = (CircuitState::Unknown, String::new());
        self.start_ns = Some(start_ns as SignedNs);
    }

    /// Records that the gateway stopped at `loss_ns`. Returns whether that is a change.
    fn lose_gateway(&mut self, loss_ns: u64) -> bool {
        self.supervision = Supervision::Lost;
        self.set_state(loss_ns as SignedNs, CircuitState::NoGateway, NO_GATEWAY_CAUSE)
    }

    /// Returns whether a device's trips may now be lost without a row.
    fn hides_failed_trips(&self) -> bool {
        self.has_worked
            && self.state.is_outage()
            && CircuitHealth { state: self.state, cause: &self.cause }.hides_failures()
            && self.flows.values().all(|routes| routes.class == FlowClass::Trip)
    }

    /// Applies the flows and their routes, unless a gateway decides. Returns whether the state has changed.
    fn derive_state(&mut self, now_ns: u64) -> bool {
        let is_supervised = !matches!(self.supervision, Supervision::None);
        let trip_circuits = self
            .flows
            .iter()
            .filter(|(flow, routes)| flow.is_circuit() && routes.class == FlowClass::Trip);
        match trip_circuits.map(|(_, routes)| routes.state).min() {
            _ if is_supervised && (self.is_published || !self.flows.is_empty()) => false,
            Some(state) => self.set_state(now_ns as SignedNs, state.into(), UNSUPERVISED_CAUSE),
            None => {
                self.supervision = Supervision::None;
                self.start_ns.is_some()
                    && self.set_state(now_ns as SignedNs, CircuitState::Closed, "")
            }
        }
    }

    fn compute_age_ns(&self, now_ns: u64) -> u64 {
        self.start_ns
            .map_or(0, |start_ns| (now_ns as SignedNs).saturating_sub(start_ns).max(0) as u64)
    }

    fn describe_state(&self, now_ns: u64, source: EndpointId, name: &str) -> (EventKind, Fields) {
        let fields = Fields {
            request: Some((source, name.to_owned())),
            state: Some(self.state),
            age_ns: Some(self.compute_age_ns(now_ns)),
            detail: self.cause.clone(),
            ..Fields::default()
        };
        (EventKind::CircuitState, fields)
    }
}

#[derive(Default)]
pub(super) struct CircuitStates {
    circuits: FxHashMap<EndpointId, FxHashMap<String, Circuit>>,
    /// The time of the latest call.
    last_call_ns: Option<u64>,
    checkpoint_ns: u64,
    /// The circuits that a gateway supervised in an earlier run, until they have a grant in this one.
    restored_names: CircuitNames,
    /// Until this time, the window of recent failures includes trips that nothing could count.
    pub failure_gap_expiry_ns: u64,
    /// The rows that the caller has yet to store.
    pub rows: Vec<(EventKind, Fields)>,
}

impl CircuitStates {
    /// Records a stall of the relay as a gap. Call it at least once a second.
    pub(super) fn advance_time(&mut self, now_ns: u64) {
        let previous_ns = self.last_call_ns.unwrap_or(now_ns);
        self.last_call_ns = Some(previous_ns.max(now_ns));
        if now_ns <= previous_ns + MAX_CALL_INTERVAL_NS || self.circuits.is_empty() {
            return;
        }
        let (age_ns, detail) = (Some(now_ns - previous_ns), "the relay stalled".into());
        self.rows.push((EventKind::Gap, Fields { age_ns, detail, ..Fields::default() }));
        self.update_circuits(now_ns, |circuit| {
            circuit.reset_state(previous_ns);
            if !matches!(circuit.supervision, Supervision::None) {
                circuit.supervision = Supervision::Expected { start_ns: now_ns };
            }
            circuit.derive_state(now_ns)
        });
    }

    /// Takes the services whose flows start at an endpoint of `relay`.
    pub(super) fn handle_network(&mut self, now_ns: u64, network: &Network, relay: RelayId) {
        let endpoints = network
            .endpoints
            .iter()
            .enumerate()
            .filter(|(_, endpoint)| endpoint.home_relays.contains(&relay));
        let endpoints = FxHashMap::from_iter(
            endpoints.map(|(index, endpoint)| (&*endpoint.name, EndpointId::from_index(index))),
        );
        let mut published = FxHashSet::default();
        // A gateway of release 0.10.0 sends no reports.
        let expects_reports =
            !endpoints.is_empty() && network.cluster_version >= ClusterVersion::V2;
        for service in network.services.iter().take_while(|_| expects_reports) {
            published.extend(
                service
                    .iter_senders()
                    .filter_map(|name| Some((*endpoints.get(name)?, &*service.flow))),
            );
        }
        let circuits = self
            .circuits
            .iter()
            .flat_map(|(&source, circuits)| circuits.iter().map(move |entry| (source, entry)));
        let removed = circuits.filter(|&(source, (name, circuit))| {
            circuit.is_published && !published.contains(&(source, name))
        });
        for (source, name) in
            Vec::from_iter(removed.map(|(source, (name, _))| (source, name.clone())))
        {
            self.update_circuit(now_ns, source, &name, |circuit| {
                (circuit.is_published, circuit.supervision) = (false, Supervision::None);
                circuit.derive_state(now_ns)
            });
        }
        for (source, name) in published {
            self.update_circuit(now_ns, source, name, |circuit| {
                circuit.is_published = true;
                if matches!(circuit.supervision, Supervision::None) {
                    circuit.supervision = Supervision::Expected { start_ns: now_ns };
                }
                false
            });
        }
    }

    /// Takes the `state` of the routes of an outgoing circuit, or `None` when any flow is removed.
    pub(super) fn handle_routes(&mut self, now_ns: u64, grant: &Grant, state: Option<FlowState>) {
        let is_new = state.is_some() && grant.spec.class == FlowClass::Trip;
        if is_new || self.contains_circuit(grant.spec.source, &grant.name) {
            self.update_circuit(now_ns, grant.spec.source, &grant.name, |circuit| {
                match state {
                    Some(state) => circuit.flows.insert(grant.flow, summarize_routes(grant, state)),
                    None => circuit.flows.remove(&grant.flow),
                };
                circuit.derive_state(now_ns)
            });
        }
    }

    /// Takes the circuits that a gateway supervised in an earlier run, and the installed `grants`.
    pub(super) fn restore_names<'a>(
        &mut self,
        now_ns: u64,
        names: CircuitNames,
        grants: impl Iterator<Item = &'a Grant>,
    ) {
        self.restored_names = names;
        grants.for_each(|grant| self.handle_grant(now_ns, grant));
    }

    /// Takes an installed grant. If a gateway supervised it in an earlier run, its routes are no evidence.
    pub(super) fn handle_grant(&mut self, now_ns: u64, grant: &Grant) {
        let names = self.restored_names.get_mut(&grant.spec.source);
        if !names.is_some_and(|names| names.remove(&grant.name)) {
            return;
        }
        self.update_circuit(now_ns, grant.spec.source, &grant.name, |circuit| {
            circuit.has_worked = true;
            circuit
                .flows
                .entry(grant.flow)
                .or_insert(summarize_routes(grant, FlowState::Protected));
            let is_change = matches!(circuit.supervision, Supervision::None);
            if is_change {
                circuit.supervision = Supervision::Expected { start_ns: now_ns };
                circuit.reset_state(circuit.start_ns.map_or(now_ns, |start_ns| start_ns as u64));
            }
            is_change
        });
    }

    /// Takes the claim of a sender that is no gateway. It ends the wait for one, unless `services.csv` names that.
    pub(super) fn handle_application(&mut self, now_ns: u64, grant: &Grant) {
        if self.contains_circuit(grant.spec.source, &grant.name) {
            self.update_circuit(now_ns, grant.spec.source, &grant.name, |circuit| {
                if !circuit.is_published {
                    circuit.supervision = Supervision::None;
                }
                circuit.derive_state(now_ns)
            });
        }
    }

    /// Takes what the gateway `source` sent on `connection` at `sent_ns`. `grant` is that of `report.flow`.
    pub(super) fn handle_report(
        &mut self,
        now_ns: u64,
        (connection, source): (ConnectionId, EndpointId),
        sent_ns: u64,
        report: &CircuitReport,
        grant: Option<&Grant>,
    ) {
        let grant = grant.filter(|grant| grant.spec.source == source && grant.name == report.name);
        if grant.is_none() && !self.contains_circuit(source, &report.name) {
            return;
        }
        let (sent_ns, mut is_obsolete) = (sent_ns.min(now_ns), false);
        self.update_circuit(now_ns, source, &report.name, |circuit| {
            let Supervision::Reported { connection: previous, sent_ns: previous_ns, .. } =
                circuit.supervision
            else {
                return false;
            };
            // A restart or a takeover loses messages, however short it is.
            let is_restart = connection != previous && report.cause != HANDOVER_CAUSE;
            let interval_ns = sent_ns.saturating_sub(previous_ns);
            is_obsolete = connection != previous && sent_ns < previous_ns;
            (is_restart || interval_ns > MAX_REPORT_INTERVAL_NS)
                && !is_obsolete
                && circuit.change_count < MAX_CHANGE_COUNT
                && circuit.lose_gateway(previous_ns + interval_ns.min(REPORT_INTERVAL_NS) / 2)
        });
        if is_obsolete {
            return;
        }
        self.update_circuit(now_ns, source, &report.name, |circuit| {
            if let Some(grant) = grant {
                circuit
                    .flows
                    .entry(grant.flow)
                    .or_insert(summarize_routes(grant, FlowState::Protected));
            }
            // A gateway that has stalled may claim that its state has held throughout. So a time
            // without reports never becomes available, even if this relay was not running either.
            let is_age_credible = match circuit.supervision {
                Supervision::Reported { .. } => true,
                Supervision::None | Supervision::Expected { .. } => !report.state.is_available(),
                Supervision::Lost => false,
            };
            circuit.supervision = Supervision::Reported { connection, sent_ns, arrival_ns: now_ns };
            let start_ns = if is_age_credible {
                (sent_ns as SignedNs).saturating_sub_unsigned(report.age_ns)
            } else {
                now_ns as SignedNs
            };
            let cause = &report.cause[..report.cause.floor_char_boundary(MAX_CAUSE_BYTES)];
            let is_change = circuit.change_count < MAX_CHANGE_COUNT
                && circuit.set_state(start_ns, report.state, cause);
            circuit.change_count += u32::from(is_change);
            is_change
        });
    }

    /// Records the gateways whose report was due before `cutoff_ns`, and the checkpoints.
    pub(super) fn expire_reports(&mut self, now_ns: u64, cutoff_ns: u64) {
        self.advance_time(now_ns);
        let is_checkpoint = now_ns >= self.checkpoint_ns + CHECKPOINT_INTERVAL_NS;
        if is_checkpoint {
            self.checkpoint_ns = now_ns;
        }
        self.update_circuits(now_ns, |circuit| {
            circuit.change_count = 0;
            let loss_ns = match circuit.supervision {
                Supervision::Expected { start_ns }
                    if start_ns + FIRST_REPORT_TIMEOUT_NS < now_ns =>
                {
                    start_ns
                }
                Supervision::Reported { arrival_ns, .. }
                    if arrival_ns + REPORT_INTERVAL_NS < cutoff_ns =>
                {
                    arrival_ns + REPORT_INTERVAL_NS / 2
                }
                _ => return is_checkpoint && circuit.start_ns.is_some(),
            };
            circuit.lose_gateway(loss_ns) || is_checkpoint
        });
    }

    /// Returns the circuits that are not known to be available, trips first. Until `is_restored`, any may
    /// have had a gateway.
    pub(super) fn list_unavailable(&self, now_ns: u64, is_restored: bool) -> Vec<CircuitStatus> {
        let mut statuses = Vec::new();
        for (&source, circuits) in &self.circuits {
            let circuits = circuits.iter().filter(|(_, circuit)| {
                !circuit.state.is_available()
                    || (!is_restored && circuit.cause == UNSUPERVISED_CAUSE)
            });
            statuses.extend(circuits.map(|(name, circuit)| CircuitStatus {
                source,
                name: name.clone(),
                state: match circuit.state.is_available() {
                    true => CircuitState::Unknown,
                    false => circuit.state,
                },
                cause: circuit.cause.clone(),
                age_ns: circuit.compute_age_ns(now_ns),
                routes: circuit.flows.values().next_back().copied(),
            }));
        }
        statuses.sort_by_cached_key(|status| {
            (status.routes.map(|routes| routes.class), status.source, status.name.clone())
        });
        statuses
    }

    fn contains_circuit(&self, source: EndpointId, name: &str) -> bool {
        self.circuits.get(&source).is_some_and(|circuits| circuits.contains_key(name))
    }

    /// Applies `change` to a circuit, which it creates if necessary. `change` returns whether that needs a row.
    fn update_circuit(
        &mut self,
        now_ns: u64,
        source: EndpointId,
        name: &str,
        change: impl FnOnce(&mut Circuit) -> bool,
    ) {
        self.advance_time(now_ns);
        let circuits = self.circuits.entry(source).or_default();
        let circuit = match circuits.get_mut(name) {
            Some(circuit) => circuit,
            None => circuits.entry(name.to_owned()).or_insert_with(Circuit::new),
        };
        if change(circuit) {
            self.rows.push(circuit.describe_state(now_ns, source, name));
        }
        if circuit.hides_failed_trips() {
            self.failure_gap_expiry_ns = now_ns + RECENT_FAILURE_WINDOW_NS;
        }
        if matches!(circuit.supervision, Supervision::None)
            && matches!(circuit.state, CircuitState::Closed | CircuitState::Unknown)
        {
            circuits.remove(name);
        }
    }

    fn update_circuits(&mut self, now_ns: u64, change: impl Fn(&mut Circuit) -> bool) {
        for (&source, circuits) in &mut self.circuits {
            for (name, circuit) in circuits {
                if change(circuit) {
                    self.rows.push(circuit.describe_state(now_ns, source, name));
                }
                if circuit.hides_failed_trips() {
                    self.failure_gap_expiry_ns = now_ns + RECENT_FAILURE_WINDOW_NS;
                }
            }
        }
    }
}

fn summarize_routes(grant: &Grant, state: FlowState) -> RouteSummary {
    RouteSummary {
        class: grant.spec.class,
        state,
        has_protection: grant.spec.protection != Protection::None,
    }
}
