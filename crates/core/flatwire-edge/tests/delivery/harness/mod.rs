//! The processes under test, and the faults that can be applied to them.

mod step;
mod topology;

use std::sync::Arc;

use flatwire_control::messages::{ClientDifferences, Instruction, Operation, OperationResult};
use flatwire_control::{EdgeInput, KeyEvent};
use flatwire_edge::{ConnectionId, Edge, describe_grant};
use flatwire_flow::api::{ClientRequest, Priority, Rejection, RelayEvent, SessionKind};
use flatwire_flow::{Bytes, Delivery, EndpointConfig, EndpointCore, EndpointEvent, Outcome};
use flatwire_model::{
    AgeExcess, EndpointId, FlowState, Grant, NS_PER_MS, NS_PER_S, Network, RelayId,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
pub(crate) use topology::*;

/// The index of the client that [`Harness::start`] creates for the source.
pub(crate) const SENDER: usize = 0;
/// The index of the client that [`Harness::start`] creates for the first destination.
pub(crate) const RECEIVER: usize = 1;
/// The overstatement of an age that the bound allows for.
pub(crate) const ADMITTED_AGE_ERROR_MS: u64 = 5;

pub(crate) enum RelayInput {
    Request(ConnectionId, ClientRequest),
    /// Overtakes the waiting `Request`s of its connection.
    UrgentRequest(ConnectionId, ClientRequest),
    Disconnect(ConnectionId),
    /// `origin_ns` is on the harness's clock.
    Record {
        origin_ns: u64,
        age_excess: AgeExcess,
        body: Vec<u8>,
    },
    Control(EdgeInput),
}

pub(crate) struct Relay {
    pub edge: Edge,
    pub offset_ns: u64,
    pub resume_ns: u64,
    /// The latest report for the planners.
    pub differences: Arc<ClientDifferences>,
    inbox: Vec<(u64, RelayInput)>,
}

pub(crate) struct Client {
    pub core: EndpointCore,
    pub resume_ns: u64,
    pub is_taking: bool,
    /// Whether the application takes messages as one that passes them on does.
    pub is_forwarding: bool,
    /// How late the timeouts run.
    pub timer_delay_ns: u64,
    /// Most events that the client reads before its application gets a turn.
    pub max_tick_event_count: usize,
    /// The home whose events stay in the socket.
    pub unread_home_index: Option<usize>,
    pub events: Vec<(u64, EndpointEvent)>,
    pub deliveries: Vec<(u64, Delivery)>,
    /// The result in each `ReportOutcome` that the client has sent.
    pub reported_results: Vec<Result<Outcome, Rejection>>,
    pub start_ns: u64,
    pub homes: Vec<(usize, Option<ConnectionId>)>,
    inbox: Vec<(usize, RelayEvent, Priority)>,
}

/// The behavior of the paths that share a first hop.
#[derive(Clone, Copy, Default)]
pub(crate) struct Condition {
    pub delay_ms: u64,
    pub jitter_ms: u64,
    /// Above [`ADMITTED_AGE_ERROR_MS`], the links mark the age as imprecise.
    pub age_error_ms: u64,
    pub loss_percent: u32,
}

pub(crate) struct SentRecord {
    pub relays: Vec<usize>,
    pub nominal_start_ns: u64,
    pub body: Vec<u8>,
}

pub(crate) struct Harness {
    pub now_ns: u64,
    pub grant: Arc<Grant>,
    pub relays: Vec<Relay>,
    pub clients: Vec<Client>,
    /// Indexed by the first hop's sender and receiver.
    pub conditions: [[Condition; RELAY_COUNT]; RELAY_COUNT],
    pub records: Vec<SentRecord>,
    /// The delay of control messages, by sender and receiver. With `None` they are lost.
    pub peer_delays_ms: [[Option<u64>; RELAY_COUNT]; RELAY_COUNT],
    /// The behavior of spare copies, which are all lost unless a test changes it.
    pub copy_condition: Condition,
    /// Whether an imprecise age has a known excess.
    pub states_age_excess: bool,
    pub copies: Vec<SentRecord>,
    /// Each operation with the relay that submitted it.
    pub operations: Vec<(usize, Operation)>,
    /// The planner's next results, last first.
    pub scripted_results: Vec<OperationResult>,
    /// If set, the answer to every list, which then takes none of `scripted_results`.
    pub listed_grants: Option<Vec<Arc<Grant>>>,
    /// Whether operations get no result at all.
    pub is_planner_silent: bool,
    /// What the relays have sent to each other: all but repeated lists, and those.
    pub peer_bytes: [usize; 2],
    /// Events for connections that belong to no client.
    pub unrouted_events: Vec<RelayEvent>,
    /// Whether the clients that start from now on have a correct wall clock.
    pub has_wall_clock: bool,
    /// The errors of the wall clocks of new clients and of all relays. Relays without one state no wall clock.
    pub client_wall_error_ms: i64,
    pub relay_wall_error_ms: Option<i64>,
    /// The kind of the clients that start from now on.
    pub session_kind: SessionKind,
    /// Whether receivers confirm their subscriptions, which a gRPC client need not do.
    pub has_confirming_receivers: bool,
    /// Whether senders name a receiver, and set `is_sole_home` in their messages.
    pub has_naming_senders: bool,
    pub rng: ChaCha8Rng,
    network: Arc<Network>,
    key_id: u8,
    connection_count: u64,
}

impl Harness {
    /// Installs `grant`, starts its sender and receivers, and opens the flow.
    pub(crate) fn start(grant: Grant) -> Self {
        Self::start_with_seed(grant, 0)
    }

    pub(crate) fn start_with_seed(grant: Grant, seed: u64) -> Self {
        let mut harness = Self {
            now_ns: 10 * NS_PER_S,
            grant: Arc::new(grant),
            relays: Vec::new(),
            clients: Vec::new(),
            conditions: [[Condition { delay_ms: 3, ..Condition::default() }; RELAY_COUNT];
                RELAY_COUNT],
            records: Vec::new(),
            peer_delays_ms: [[Some(5); RELAY_COUNT]; RELAY_COUNT],
            copy_condition: Condition { loss_percent: 100, ..Condition::default() },
            states_age_excess: false,
            copies: Vec::new(),
            operations: Vec::new(),
            scripted_results: Vec::new(),
            listed_grants: None,
            is_planner_silent: false,
            peer_bytes: [0; 2],
            unrouted_events: Vec::new(),
            has_wall_clock: false,
            client_wall_error_ms: 0,
            relay_wall_error_ms: Some(0),
            session_kind: SessionKind::Ordinary,
            has_naming_senders: true,
            has_confirming_receivers: true,
            rng: ChaCha8Rng::seed_from_u64(seed),
            network: Arc::new(build_network()),
            key_id: 0,
            connection_count: 0,
        };
        harness.relays = (0..RELAY_COUNT).map(|index| harness.build_relay(index)).collect();
        (0..RELAY_COUNT).for_each(|index| harness.restart_relay(index));
        harness.start_sender();
        for destination in harness.grant.spec.destinations.clone() {
            harness.start_client(destination, true);
        }
        harness.run_ms(100);
        harness
    }

    pub(crate) fn run_ms(&mut self, duration_ms: u64) {
        (0..duration_ms * NS_PER_MS / step::TICK_NS).for_each(|_| self.run_tick());
    }

    /// Runs until every message that was sent is owed its outcome.
    pub(crate) fn run_until_outcomes(&mut self) {
        self.run_ms(BOUND_MS + 1_000);
    }

    pub(crate) fn start_client(&mut self, endpoint: EndpointId, is_receiver: bool) -> usize {
        let endpoint = self.network.get_endpoint(endpoint);
        let homes: Vec<_> =
            endpoint.home_relays.iter().map(|relay| (relay.to_index(), None)).collect();
        let (index, home_count) = (self.clients.len(), homes.len());
        let mut config = EndpointConfig::new(&endpoint.name, home_count, is_receiver);
        let unix_ms = (self.now_ns / NS_PER_MS).saturating_add_signed(self.client_wall_error_ms);
        config.start_unix_ms = if self.has_wall_clock { unix_ms } else { 0 };
        config.session_kind = self.session_kind;
        let core = EndpointCore::new(0, config, self.rng.random());
        let (events, deliveries, inbox) = Default::default();
        self.clients.push(Client {
            reported_results: Vec::new(),
            core,
            resume_ns: 0,
            is_taking: true,
            is_forwarding: false,
            timer_delay_ns: 0,
            max_tick_event_count: usize::MAX,
            unread_home_index: None,
            events,
            deliveries,
            start_ns: self.now_ns,
            homes,
            inbox,
        });
        (0..home_count).for_each(|home_index| self.reconnect(index, home_index));
        index
    }

    pub(crate) fn start_sender(&mut self) -> usize {
        let index = self.start_client(self.grant.spec.source, false);
        let info = describe_grant(&self.network, &self.grant, |_| true);
        self.clients[index].core.open_flow(0, info.name, info.spec);
        index
    }

    pub(crate) fn start_receiver(&mut self) -> usize {
        self.start_client(self.grant.spec.destinations[0], true)
    }

    pub(crate) fn send(
        &mut self,
        client: usize,
        payload: impl Into<Bytes>,
    ) -> Result<u64, Rejection> {
        let client = &mut self.clients[client];
        client.core.send(self.now_ns.wrapping_sub(client.start_ns), FLOW, payload.into())
    }

    /// Ends a connection. The relay still reads what the client wrote; the client reads nothing more.
    pub(crate) fn disconnect(&mut self, client: usize, home_index: usize) {
        let client = &mut self.clients[client];
        client.inbox.retain(|(index, ..)| *index != home_index);
        client.core.handle_disconnected(self.now_ns.wrapping_sub(client.start_ns), home_index);
        let (relay, connection) = (client.homes[home_index].0, client.homes[home_index].1.take());
        if let Some(connection) = connection {
            self.queue_input(relay, 0, RelayInput::Disconnect(connection));
        }
    }

    pub(crate) fn reconnect(&mut self, client: usize, home_index: usize) {
        self.disconnect(client, home_index);
        let client = &mut self.clients[client];
        if self.relays[client.homes[home_index].0].resume_ns != u64::MAX
            && client.resume_ns != u64::MAX
        {
            self.connection_count += 1;
            let id = self.connection_count << 48 | self.rng.random::<u64>() >> 16;
            client.homes[home_index].1 = Some(ConnectionId(id));
            client.core.handle_connected(self.now_ns.wrapping_sub(client.start_ns), home_index);
        }
    }

    pub(crate) fn pause_relay(&mut self, relay: usize, duration_ms: u64) {
        self.relays[relay].resume_ns =
            self.relays[relay].resume_ns.max(self.now_ns + duration_ms * NS_PER_MS);
    }

    /// Makes `relay` read the requests that clients have just made after `delay_ms`.
    pub(crate) fn delay_requests(&mut self, relay: usize, delay_ms: u64) {
        self.reschedule_requests(relay, |due_ns| due_ns + delay_ms * NS_PER_MS);
    }

    /// Makes `relay` read all waiting requests, in their order, `delay_ms` from now.
    pub(crate) fn hold_requests(&mut self, relay: usize, delay_ms: u64) {
        let due_ns = self.now_ns + delay_ms * NS_PER_MS;
        self.reschedule_requests(relay, |_| due_ns);
    }

    fn reschedule_requests(&mut self, relay: usize, compute_due_ns: impl Fn(u64) -> u64) {
        self.pause_relay(relay, 1);
        self.run_tick();
        for (due_ns, input) in &mut self.relays[relay].inbox {
            if matches!(input, RelayInput::Request(..) | RelayInput::UrgentRequest(..)) {
                *due_ns = compute_due_ns(*due_ns);
            }
        }
    }

    pub(crate) fn pause_client(&mut self, client: usize, duration_ms: u64) {
        self.clients[client].resume_ns = self.now_ns + duration_ms * NS_PER_MS;
    }

    pub(crate) fn crash_client(&mut self, client: usize) {
        self.clients[client].resume_ns = u64::MAX;
        (0..self.clients[client].homes.len())
            .for_each(|home_index| self.disconnect(client, home_index));
    }

    pub(crate) fn crash_relay(&mut self, relay: usize) {
        self.relays[relay].resume_ns = u64::MAX;
        self.reconnect_clients(relay);
    }

    /// Replaces a relay by one with another clock and fresh keys, which then reads its flow.
    pub(crate) fn restart_relay(&mut self, relay: usize) {
        self.relays[relay] = self.build_relay(relay);
        self.key_id = self.key_id.wrapping_add(1);
        for (sender, receiver) in (0..RELAY_COUNT).flat_map(|peer| [(relay, peer), (peer, relay)]) {
            let (key_id, key) = (self.key_id, self.rng.random());
            if [sender, receiver].iter().any(|&index| self.relays[index].resume_ns == u64::MAX) {
                continue;
            }
            let [peer, own] = [sender, receiver].map(RelayId::from_index);
            self.queue_input(
                receiver,
                0,
                RelayInput::Control(EdgeInput::Key(KeyEvent::ReceiveKeyAdded {
                    peer,
                    key_id,
                    key,
                })),
            );
            self.queue_input(
                sender,
                0,
                RelayInput::Control(EdgeInput::Key(KeyEvent::SendKeySelected {
                    peer: own,
                    key_id,
                    key,
                })),
            );
        }
        let install = Instruction::Install { grant: self.grant.clone(), is_ingress_enabled: true };
        self.queue_input(relay, 10, RelayInput::Control(EdgeInput::Instruction(install)));
        self.queue_input(relay, 10, RelayInput::Control(EdgeInput::Registered { incarnation: 1 }));
        self.reconnect_clients(relay);
    }

    pub(crate) fn broadcast_control(&mut self, input: EdgeInput) {
        (0..RELAY_COUNT)
            .for_each(|relay| self.queue_input(relay, 0, RelayInput::Control(input.clone())));
        self.run_ms(1);
    }

    pub(crate) fn set_down_links(&mut self, relay_pairs: &[(u16, u16)]) {
        let mut links: Vec<_> =
            relay_pairs.iter().map(|&(a, b)| find_direction(a, b).to_link()).collect();
        links.sort();
        self.broadcast_control(EdgeInput::LinkState { down_links: links.into() });
    }

    /// Reports the loss of all links of `relay`, which follows its crash or stall.
    pub(crate) fn isolate_relay(&mut self, relay: u16) {
        let others = (0..RELAY_COUNT as u16).filter(|&other| other != relay);
        self.set_down_links(&Vec::from_iter(others.map(|other| (relay, other))));
    }

    pub(crate) fn queue_input(&mut self, relay: usize, delay_ms: u64, input: RelayInput) {
        self.relays[relay].inbox.push((self.now_ns + delay_ms * NS_PER_MS, input));
    }

    /// Returns the nominal start of each booked record whose route is `relays`.
    pub(crate) fn get_nominal_starts_ns(&self, relays: &[usize]) -> Vec<u64> {
        let records = self.records.iter().filter(|record| record.relays == relays);
        records.map(|record| record.nominal_start_ns).collect()
    }

    pub(crate) fn get_payloads(&self, client: usize) -> Vec<Bytes> {
        self.clients[client]
            .deliveries
            .iter()
            .map(|(_, delivery)| delivery.payload.clone())
            .collect()
    }

    pub(crate) fn iter_events(&self, client: usize) -> impl Iterator<Item = &EndpointEvent> {
        self.clients[client].events.iter().map(|(_, event)| event)
    }

    /// Returns the outcomes in the order of message and leg.
    pub(crate) fn get_outcomes(&self, client: usize) -> Vec<Outcome> {
        let mut outcomes: Vec<_> = self
            .iter_events(client)
            .filter_map(|event| match *event {
                EndpointEvent::Outcome { sequence, leg_index, outcome, .. } => {
                    Some(((sequence, leg_index), outcome))
                }
                _ => None,
            })
            .collect();
        outcomes.sort_by_key(|(key, _)| *key);
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }

    pub(crate) fn get_rejections(&self, client: usize) -> Vec<Rejection> {
        self.iter_events(client)
            .filter_map(|event| {
                if let EndpointEvent::Rejected { rejection, .. } = event {
                    Some(*rejection)
                } else {
                    None
                }
            })
            .collect()
    }

    pub(crate) fn get_states(&self, client: usize) -> Vec<FlowState> {
        self.iter_events(client)
            .filter_map(|event| {
                if let EndpointEvent::FlowState { state, .. } = event { Some(*state) } else { None }
            })
            .collect()
    }

    fn build_relay(&mut self, index: usize) -> Relay {
        let offset_ns = self.rng.random_range(0..1_000 * NS_PER_S);
        let edge =
            Edge::new(self.now_ns + offset_ns, RelayId::from_index(index), self.network.clone());
        Relay { edge, offset_ns, resume_ns: 0, differences: Arc::default(), inbox: Vec::new() }
    }

    fn reconnect_clients(&mut self, relay: usize) {
        for client in 0..self.clients.len() {
            if let Some(home_index) =
                self.clients[client].homes.iter().position(|home| home.0 == relay)
            {
                self.reconnect(client, home_index);
            }
        }
    }
}
