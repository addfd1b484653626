//! The composition of edge, control layer and link key exchange.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_control::messages::OperationToken;
use flatwire_control::{ControlOutput, EdgeInput, RelayControl, ReplyHandle};
use flatwire_crypto::{PrivateKey, SymmetricKey};
use flatwire_edge::{ConnectionId, Edge, EdgeOutput};
use flatwire_flow::api::ClientRequest;
use flatwire_model::{
    AdminState, AgeExcess, ControlDatagram, InboundRecord, NS_PER_MS, Network, PortIndex, RelayId,
};
use flatwire_proto::{
    ForwarderCommand, ForwarderEvent, LinkKeyExchange, LinkState, LinkStatistics, RouteSource,
};

use crate::{LinkStatus, Query, QueryId, QueryReply, RelayOutput, RelayStatus};

/// The edge's operation tokens count up from 0, and those of queries from here.
const FIRST_QUERY_TOKEN: OperationToken = OperationToken(1 << 63);
/// A resume from a snapshot sets the clock back by more than this, or advances it past the next limit.
const MIN_RESUME_PAUSE_NS: u64 = 50 * NS_PER_MS;
/// Exceeds the interval of the link statistics.
const MAX_EVENT_GAP_NS: u64 = 2_000 * NS_PER_MS;

/// One relay, apart from its `Forwarder`. After `new` and after each batch of inputs, drain
/// `poll_output`, then read `poll_timeout`.
pub struct RelayCore {
    relay: RelayId,
    network: Arc<Network>,
    start_ns: u64,
    last_event_ns: u64,
    edge: Edge,
    control: RelayControl,
    key_exchange: LinkKeyExchange,
    links: BTreeMap<PortIndex, (LinkState, LinkStatistics)>,
    next_query_token: OperationToken,
    /// The latest value sent to the forwarder, or `None` before the first command.
    route_source: Option<RouteSource>,
    unannounced_revision: Option<u32>,
    /// The forwarder's link state, once it has `link_changes`.
    announced_down_links: Arc<[flatwire_model::LinkId]>,
    link_changes: Vec<ForwarderCommand>,
}

impl RelayCore {
    /// Creates a relay with no flows and all links out of service. `seed` must differ on each boot.
    pub fn new(
        now_ns: u64,
        relay: RelayId,
        network: Arc<Network>,
        private_key: PrivateKey,
        seed: [u8; 32],
    ) -> Self {
        let mut edge = Edge::new(now_ns, relay, network.clone());
        edge.set_private_key(private_key.clone());
        Self {
            relay,
            start_ns: now_ns,
            last_event_ns: now_ns,
            edge,
            control: RelayControl::new(now_ns, relay, network.clone(), private_key.clone(), seed),
            key_exchange: LinkKeyExchange::new(network.clone(), relay, private_key),
            network,
            links: BTreeMap::new(),
            next_query_token: FIRST_QUERY_TOKEN,
            route_source: None,
            unannounced_revision: None,
            announced_down_links: Arc::default(),
            link_changes: Vec::new(),
        }
    }

    /// Processes an event of the relay's forwarder.
    pub fn handle_forwarder_event(&mut self, now_ns: u64, event: ForwarderEvent) {
        if now_ns > std::mem::replace(&mut self.last_event_ns, now_ns) + MAX_EVENT_GAP_NS {
            self.control.discard_watermarks();
        }
        match event {
            ForwarderEvent::Record(InboundRecord::Guaranteed { origin_ns, age_excess, body }) => {
                self.edge.handle_record(now_ns, origin_ns, age_excess, &body)
            }
            ForwarderEvent::Record(InboundRecord::Control { port, priority, body }) => {
                self.control.handle_record(now_ns, port, priority, &body)
            }
            ForwarderEvent::Record(InboundRecord::Bulk { body }) => {
                self.edge.handle_bulk_record(body)
            }
            ForwarderEvent::ClockPause(pause) => {
                if pause.length_ns >= MIN_RESUME_PAUSE_NS {
                    self.control.discard_watermarks();
                }
                self.edge.handle_clock_pause(pause)
            }
            ForwarderEvent::KeyExchange(event) => self.key_exchange.handle_event(event),
            ForwarderEvent::LinkState { port, state } => {
                self.links.entry(port).or_default().0 = state;
                self.control.handle_link_state(now_ns, port, state.is_in_service());
            }
            ForwarderEvent::SlowLink { port, is_only_slow } => {
                self.control.handle_slow_link(port, is_only_slow)
            }
            ForwarderEvent::Statistics { port, statistics } => {
                self.links.entry(port).or_default().1 = statistics
            }
        }
    }

    /// Takes the fields of an `InboundRecord::Guaranteed`, for a driver that queues them itself.
    pub fn handle_message_record(
        &mut self,
        now_ns: u64,
        origin_ns: u64,
        age_excess: AgeExcess,
        body: &[u8],
    ) {
        self.edge.handle_record(now_ns, origin_ns, age_excess, body);
    }

    /// Processes a client's request. A connection starts with `Attach`, which the driver authorizes first.
    pub fn handle_client_request(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        request: ClientRequest,
    ) {
        self.edge.handle_request(now_ns, connection, request);
    }

    /// Returns what the flows need of each frame limit, if one of them may have become or ceased to be too low.
    pub fn take_required_frame_rates(
        &mut self,
    ) -> Option<Vec<flatwire_model::FrameDirections<u64>>> {
        self.control.take_required_frame_rates()
    }

    /// Adds the online flows of `endpoints` to `load`.
    pub fn add_frame_load(
        &self,
        load: &mut flatwire_model::FrameLoad,
        endpoints: &std::collections::BTreeSet<flatwire_model::EndpointId>,
    ) {
        self.control.add_frame_load(load, endpoints);
    }

    /// Returns the deadline by which a paced attachment serves the messages of the installed `grant`.
    pub fn get_frame_deadline(
        &self,
        grant: &flatwire_model::Grant,
    ) -> flatwire_model::FrameDeadline {
        self.control.get_frame_deadline(grant)
    }

    /// Replaces the capacities of the paced attachments, beyond which online flows are refused.
    pub fn set_frame_limits(&mut self, limits: Vec<flatwire_control::FrameLimit>) {
        self.control.set_frame_limits(limits);
    }

    /// Reports that either side closed `connection`.
    pub fn handle_client_disconnect(&mut self, now_ns: u64, connection: ConnectionId) {
        self.edge.handle_disconnect(now_ns, connection);
    }

    /// Routes a datagram from a local planner.
    pub fn handle_planner_datagram(&mut self, now_ns: u64, datagram: ControlDatagram) {
        self.control.handle_planner_datagram(now_ns, datagram);
    }

    /// Reports that the socket of the local `planner` has closed.
    pub fn handle_planner_disconnect(&mut self, now_ns: u64, planner: flatwire_model::PlannerId) {
        self.control.handle_planner_disconnect(now_ns, planner);
    }

    /// See [`RelayControl::set_planner_socket_open`].
    pub fn set_planner_socket_open(&mut self, planner: flatwire_model::PlannerId, is_open: bool) {
        self.control.set_planner_socket_open(planner, is_open);
    }

    /// Supplies the static key that the next [`Self::handle_network`] lists for this relay.
    pub fn set_private_key(&mut self, private_key: PrivateKey) {
        self.key_exchange.add_private_key(private_key.clone());
        self.edge.set_private_key(private_key.clone());
        self.control.set_private_key(private_key);
    }

    /// Sets the pre-shared keys that the relay has for each of its links.
    pub fn set_pre_shared_keys(
        &mut self,
        keys: BTreeMap<flatwire_model::LinkId, Vec<SymmetricKey>>,
    ) {
        self.key_exchange.set_pre_shared_keys(keys);
    }

    /// Sets the static keys that peers with another network version may expect of this relay.
    pub fn set_alternate_keys(&mut self, private_keys: Vec<PrivateKey>) {
        self.key_exchange.set_alternate_keys(private_keys.clone());
        self.control.set_alternate_keys(private_keys);
    }

    /// Applies a later version of the network, which also reaches the forwarder as a command.
    pub fn handle_network(&mut self, now_ns: u64, network: Arc<Network>) {
        self.key_exchange.handle_network(network.clone());
        self.control.handle_network(now_ns, network.clone());
        self.edge.handle_network(now_ns, network.clone());
        self.network = network;
    }

    /// Reports that the version in effect is committed, so that it outdates all earlier ones.
    pub fn confirm_network(&mut self) {
        self.unannounced_revision = Some(self.get_revision());
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now_ns: u64) {
        self.handle_edge_timeout(now_ns);
        self.handle_control_timeout(now_ns);
    }

    /// Runs only the edge's timers, which can wait for the end of a burst.
    pub fn handle_edge_timeout(&mut self, now_ns: u64) {
        if self.edge.poll_timeout().is_some_and(|timeout_ns| timeout_ns <= now_ns) {
            self.edge.handle_timeout(now_ns);
        }
    }

    /// Does the work of about one bulk packet, and returns whether there was any. Call it in the time that
    /// all other work leaves, from the edge's `poll_bulk_timeout` on.
    pub fn advance_bulk(&mut self, now_ns: u64) -> bool {
        self.edge.advance_bulk(now_ns)
    }

    /// Runs only the control layer's timers.
    pub fn handle_control_timeout(&mut self, now_ns: u64) {
        if self.control.poll_timeout().is_some_and(|timeout_ns| timeout_ns <= now_ns) {
            self.control.handle_timeout(now_ns);
        }
    }

    /// Returns the time of the next `handle_timeout`.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.edge.poll_timeout().into_iter().chain(self.control.poll_timeout()).min()
    }

    /// Returns the time of the next `handle_control_timeout`.
    pub fn poll_control_timeout(&self) -> Option<u64> {
        self.control.poll_timeout()
    }

    /// Returns the next output. Messages precede control traffic.
    pub fn poll_output(&mut self, now_ns: u64) -> Option<RelayOutput> {
        if self.route_source.is_none() {
            return self.poll_route_source();
        }
        let command = self.unannounced_revision.take().map(ForwarderCommand::AnnounceRevision);
        if let Some(command) = command.or_else(|| self.key_exchange.poll_command()) {
            return Some(RelayOutput::Forwarder(command));
        }
        loop {
            if let Some(output) = self.poll_edge_output(now_ns) {
                return Some(output);
            }
            let Some(output) = self.control.poll_output(now_ns) else {
                // The edge has now left the routes of the previous source.
                return self.poll_route_source().or_else(|| self.poll_link_change());
            };
            if let Some(output) = self.route_control_output(now_ns, output) {
                return Some(output);
            }
        }
    }

    fn poll_link_change(&mut self) -> Option<RelayOutput> {
        let current = self.edge.get_down_links();
        if self.link_changes.is_empty() && !Arc::ptr_eq(current, &self.announced_down_links) {
            let previous = &std::mem::replace(&mut self.announced_down_links, current.clone());
            for (links, others, is_down) in [(current, previous, true), (previous, current, false)]
            {
                let changed = links.iter().filter(|link| others.binary_search(link).is_err());
                self.link_changes
                    .extend(changed.map(|&link| ForwarderCommand::SetLinkDown(link, is_down)));
            }
        }
        self.link_changes.pop().map(RelayOutput::Forwarder)
    }

    /// Returns the next record or client event, without running the control layer.
    pub fn poll_edge_output(&mut self, now_ns: u64) -> Option<RelayOutput> {
        loop {
            let output = self.edge.poll_output()?;
            if let Some(output) = self.route_edge_output(now_ns, output) {
                return Some(output);
            }
        }
    }

    /// Returns the ingress and egress, with which a driver classifies and prefetches its input.
    pub fn get_edge(&self) -> &Edge {
        &self.edge
    }

    /// Sends `query` through the overlay.
    pub fn start_query(&mut self, now_ns: u64, query: Query) -> QueryId {
        match query {
            Query::Ledger(operation) => {
                let token = self.next_query_token;
                self.next_query_token.0 += 1;
                self.control.submit_operation(now_ns, token, operation);
                QueryId::Operation(token)
            }
            Query::Planner { planner, request, timeout_ns } => QueryId::Request(
                self.control.send_planner_request(now_ns, planner, &request, timeout_ns),
            ),
            Query::Relay { relay, body, timeout_ns } => QueryId::Request(
                self.control.send_management_request(now_ns, relay, body, timeout_ns),
            ),
        }
    }

    /// Answers a [`RelayOutput::ManagementRequest`].
    pub fn send_management_reply(&mut self, now_ns: u64, handle: ReplyHandle, body: Vec<u8>) {
        self.control.send_management_reply(now_ns, handle, body);
    }

    /// Returns this relay's identifier.
    pub fn get_relay_id(&self) -> RelayId {
        self.relay
    }

    /// Returns the links that are out of service, in increasing order.
    pub fn get_down_links(&self) -> &Arc<[flatwire_model::LinkId]> {
        self.edge.get_down_links()
    }

    /// Returns the network version in effect.
    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Lists the links that are not removed, in port order.
    pub fn list_links(&self) -> Vec<LinkStatus> {
        let network = &self.network;
        let relay = network.get_relay(self.relay);
        let directions =
            relay.ports.iter().filter(|&&port| network.get_link(port).state != AdminState::Removed);
        let links = directions.map(|&direction| {
            let (state, statistics) =
                self.links.get(&network.get_port(direction)).cloned().unwrap_or_default();
            let neighbor = network.get_relay(network.get_receiver(direction)).name.clone();
            let handshake = self.key_exchange.get_established_suite(network.get_port(direction));
            LinkStatus {
                handshake,
                neighbor,
                schedule: network.get_schedule(direction),
                state,
                statistics,
            }
        });
        links.collect()
    }

    /// Returns whether the relay has read its flows from a leader since its start.
    pub fn is_registered(&self) -> bool {
        self.control.get_status().incarnation.is_some()
    }

    /// Returns the relay's state and counters.
    pub fn get_status(&self, now_ns: u64) -> RelayStatus {
        let network = &self.network;
        let relay = network.get_relay(self.relay);
        let control = self.control.get_status();
        let leader = control.leader.and_then(|leader| network.planners.get(leader.to_index()));
        RelayStatus {
            faults: Vec::new(),
            input: Default::default(),
            network_identity: None,
            name: relay.name.clone(),
            network_version: network.version,
            uptime_ns: now_ns.saturating_sub(self.start_ns),
            leader: leader.map(|planner| planner.name.clone()),
            links: self.list_links(),
            control,
            edge: self.edge.get_status(),
        }
    }

    fn get_revision(&self) -> u32 {
        self.network.circuits.get_revision().number.try_into().unwrap_or(u32::MAX)
    }

    /// Returns a command if the source of this relay's routes has changed.
    fn poll_route_source(&mut self) -> Option<RelayOutput> {
        let source = match self.control.runs_stored_circuits() {
            true => RouteSource::Stored { revision: self.get_revision() },
            false => RouteSource::Leader,
        };
        let command = ForwarderCommand::SetRouteSource(source);
        (self.route_source.replace(source) != Some(source))
            .then_some(RelayOutput::Forwarder(command))
    }

    /// Passes `output` to the control layer, or returns it for the driver.
    fn route_edge_output(&mut self, now_ns: u64, output: EdgeOutput) -> Option<RelayOutput> {
        match output {
            EdgeOutput::Record(record) => {
                return Some(RelayOutput::Forwarder(ForwarderCommand::Send(record)));
            }
            EdgeOutput::Event { connection, event, priority } => {
                return Some(RelayOutput::Client { connection, event, priority });
            }
            EdgeOutput::Operation { token, operation } => {
                self.control.submit_operation(now_ns, token, operation)
            }
            EdgeOutput::PeerMessage { peer, body } => {
                self.control.send_to_relay(now_ns, peer, body)
            }
            EdgeOutput::UnreportedReceipt(event) => {
                return Some(RelayOutput::UnreportedReceipt(event));
            }
            EdgeOutput::CircuitRoutes { flow, state } => {
                return Some(RelayOutput::CircuitRoutes { flow, state });
            }
            EdgeOutput::ClientDifferences(differences) => {
                self.control.report_client_differences(differences)
            }
            EdgeOutput::MissingKey { peer } => self.control.handle_missing_key(now_ns, peer),
        }
        None
    }

    /// Passes `output` to the edge, or returns it for the driver.
    fn route_control_output(&mut self, now_ns: u64, output: ControlOutput) -> Option<RelayOutput> {
        let complete_query = |query, result| RelayOutput::QueryResult { query, result };
        Some(match output {
            ControlOutput::Edge(EdgeInput::OperationResult { token, result })
                if token >= FIRST_QUERY_TOKEN =>
            {
                complete_query(QueryId::Operation(token), Ok(QueryReply::Ledger(result)))
            }
            ControlOutput::Edge(EdgeInput::Instruction(instruction)) => {
                self.edge.handle_control(now_ns, EdgeInput::Instruction(instruction.clone()));
                RelayOutput::Instruction(instruction)
            }
            ControlOutput::Edge(input) => {
                self.edge.handle_control(now_ns, input);
                return None;
            }
            ControlOutput::ClientQuery { handle, clients } => {
                let answer = clients.into_iter().map(|key| self.edge.get_presence(now_ns, key));
                self.control.send_client_presence(now_ns, handle, answer.collect());
                return None;
            }
            ControlOutput::Record(record) => RelayOutput::Forwarder(ForwarderCommand::Send(record)),
            ControlOutput::PlannerDatagram(datagram) => RelayOutput::Planner(datagram),
            ControlOutput::ManagementRequest { handle, body } => {
                RelayOutput::ManagementRequest { handle, body }
            }
            ControlOutput::ManagementReply { request, result } => {
                complete_query(QueryId::Request(request), result.map(QueryReply::Relay))
            }
            ControlOutput::PlannerReply { request, result } => {
                complete_query(QueryId::Request(request), result.map(QueryReply::Planner))
            }
        })
    }
}
