//! The composition of client connections, ingress and egress.

mod bulk;
mod clock_pause;
mod lookahead;
mod overdue_pings;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use flatwire_control::messages::{ClientKey, Instruction, Presence, decode, encode};
use flatwire_control::{EdgeInput, KeyEvent};
use flatwire_crypto::PrivateKey;
use flatwire_flow::api::{
    ClientRequest, MAX_ACKNOWLEDGEMENT_COUNT, MAX_GENERATION, PROTOCOL_VERSION, RelayEvent,
};
use flatwire_model::{
    AdminState, AgeExcess, EndpointId, FlowId, LinkId, NS_PER_US, Network, RelayId,
};

use self::overdue_pings::OverduePings;
use crate::bulk::{BulkReceiver, BulkSender};
use crate::context::{Client, Context};
use crate::egress::{Arrival, Egress, IngressLegs};
use crate::endpoint_keys::EndpointKeys;
use crate::envelope::RecordKind;
use crate::home_comparison::HomeComparison;
use crate::ingress::{ClaimRequest, Ingress, LocalFragment};
use crate::operations::Operations;
use crate::peer::{FlowLeg, PeerMessage};
use crate::receipt::decode_batch;
use crate::{ConnectionId, EdgeOutput, EdgeStatus, FlowLatency};

/// The capacity to which the output queue shrinks after a burst.
const IDLE_OUTPUT_CAPACITY: usize = 512;

/// The delay until the timeout that continues work which did not fit in one step.
const STEP_INTERVAL_NS: u64 = NS_PER_US;

/// The ingress and egress of one relay. After a batch of inputs, drain `poll_output`.
pub struct Edge {
    context: Context,
    connections: BTreeMap<ConnectionId, EndpointId>,
    operations: Operations,
    ingress: Ingress,
    egress: Egress,
    home_comparison: HomeComparison,
    bulk_sender: BulkSender,
    bulk_receiver: BulkReceiver,
    overdue_pings: OverduePings,
    /// The earliest time of the next timeout.
    next_step_ns: u64,
}

impl Edge {
    /// Creates the edge of a relay that has just booted, with no flows.
    pub fn new(now_ns: u64, relay: RelayId, network: Arc<Network>) -> Self {
        let context = Context {
            relay,
            slot_times: flatwire_model::TimeGrid::from_slots(&network, relay),
            network,
            boot_ns: now_ns,
            is_registered: false,
            clock_pauses: Default::default(),
            pause_totals: Default::default(),
            pause_notices: Default::default(),
            down_links: Arc::default(),
            starting_relays: Arc::default(),
            starting_timeout_ns: None,
            missing_legs: Default::default(),
            reachable_relays: None,
            advertised_receivers: Default::default(),
            missing_receivers: Default::default(),
            keys: Default::default(),
            alarm_floods: crate::ingress::copies::create_alarm_flood_limit(),
            endpoint_keys: EndpointKeys::default(),
            counters: Default::default(),
            outputs: VecDeque::new(),
            held_records: BTreeMap::new(),
        };
        Self {
            context,
            connections: BTreeMap::new(),
            operations: Operations::default(),
            ingress: Ingress::default(),
            egress: Egress::default(),
            home_comparison: HomeComparison::default(),
            bulk_sender: BulkSender::default(),
            bulk_receiver: BulkReceiver::default(),
            overdue_pings: OverduePings::default(),
            next_step_ns: now_ns,
        }
    }

    /// Sets the relay's static key. Until then, `GetEndpointKey` has no answer.
    pub fn set_private_key(&mut self, private_key: PrivateKey) {
        self.context.endpoint_keys = EndpointKeys::new(private_key);
    }

    /// Processes a request. A connection starts with `Attach`, which the driver authorizes first.
    /// `now_ns` must be read after the request was received.
    pub fn handle_request(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        request: ClientRequest,
    ) {
        let result = match self.connections.get(&connection) {
            Some(&endpoint) => {
                self.dispatch_request(now_ns, Client { connection, endpoint }, request)
            }
            None => self.attach_connection(now_ns, connection, request),
        };
        if let Err(reason) = result {
            self.detach_connection(now_ns, connection, reason);
        }
    }

    /// Reports that a connection has ended. Its flows stay open and its sessions may resume.
    pub fn handle_disconnect(&mut self, now_ns: u64, connection: ConnectionId) {
        if let Some(endpoint) = self.connections.remove(&connection) {
            self.context.pause_notices.remove(&connection);
            self.overdue_pings.remove_connection(connection);
            self.ingress.handle_disconnect(Client { connection, endpoint });
            self.ingress.unserved_senders.record_disconnection(now_ns, connection);
            self.egress.handle_disconnect(now_ns, Client { connection, endpoint });
            self.egress.schedule_presence_query(now_ns, endpoint);
            self.home_comparison.remove_connection(now_ns, Client { connection, endpoint });
            self.bulk_receiver.remove_subscriber(Client { connection, endpoint });
        }
    }

    /// Takes the fields of an `InboundRecord::Guaranteed`.
    pub fn handle_record(
        &mut self,
        now_ns: u64,
        origin_ns: u64,
        age_excess: AgeExcess,
        body: &[u8],
    ) {
        self.egress.handle_record(&mut self.context, now_ns, origin_ns, age_excess, body);
    }

    /// Applies an output of the control layer.
    pub fn handle_control(&mut self, now_ns: u64, input: EdgeInput) {
        let Self { context, ingress, egress, .. } = self;
        if matches!(&input, EdgeInput::Instruction(instruction) if !instruction.get_flow().is_circuit())
        {
            self.operations.record_leader_input(now_ns);
        }
        if let EdgeInput::Instruction(instruction) = &input {
            self.operations.record_instruction(instruction);
        }
        match input {
            EdgeInput::Instruction(Instruction::Install { grant, is_ingress_enabled }) => {
                if context.request_keys(&grant) {
                    ingress.schedule_key_retry(now_ns);
                }
                egress.install_flow(context, now_ns, &grant);
                ingress.install_flow(context, now_ns, grant, is_ingress_enabled);
            }
            EdgeInput::Instruction(Instruction::Remove(flow)) => {
                ingress.remove_flow(context, now_ns, flow);
                egress.remove_flow(now_ns, flow);
            }
            EdgeInput::Registered { .. } => {
                context.is_registered = true;
                self.operations.handle_registration();
                ingress.handle_registration(context, now_ns);
            }
            EdgeInput::OperationResult { token, result } => {
                self.operations.handle_result(context, ingress, now_ns, token, result)
            }
            EdgeInput::StartingRelays(relays) => self.handle_starting_relays(now_ns, relays),
            EdgeInput::LinkState { down_links } => {
                context.down_links = down_links;
                context.reachable_relays = None;
                self.operations.handle_link_state(context, now_ns);
                egress.handle_link_state(now_ns);
                ingress.claim_reports.schedule_reports(now_ns);
                ingress.report_forwarded_claims(context);
                ingress.retry_egress_checks(context, now_ns);
                ingress.report_all_statuses(context, now_ns);
            }
            EdgeInput::PeerMessage { peer, body } => match decode(&body) {
                Some(PeerMessage::Receipts(batch)) => {
                    let receipts = decode_batch(batch).unwrap_or_default();
                    ingress.handle_receipts(context, now_ns, peer, &receipts);
                }
                Some(PeerMessage::ReceiverQuery { sent_ns, sessions }) => {
                    egress.handle_receiver_query(context, now_ns, peer, sent_ns, sessions)
                }
                Some(PeerMessage::ReceiverReports { sent_ns, reports }) => {
                    for report in reports {
                        egress.handle_receiver_report(context, now_ns, peer, sent_ns, report);
                    }
                }
                Some(PeerMessage::FlowQuery { token, flow }) => {
                    self.operations.handle_flow_query(context, ingress, peer, token, flow)
                }
                Some(PeerMessage::FlowReport { token, flow, is_closed, was_removed }) => {
                    self.operations.finish_attach(
                        context,
                        ingress,
                        token,
                        was_removed.then_some(flow),
                    );
                    self.operations.handle_flow_report(context, ingress, token, flow, is_closed)
                }
                Some(PeerMessage::Claims(claims)) => {
                    ingress.handle_claim_reports(context, now_ns, peer, claims)
                }
                Some(PeerMessage::Leases(message)) => {
                    ingress.handle_lease_message(context, now_ns, peer, message)
                }
                Some(PeerMessage::LegQuery(legs)) => egress.handle_leg_query(context, peer, legs),
                Some(PeerMessage::LegReport(legs)) => {
                    ingress.handle_leg_report(context, now_ns, peer, legs)
                }
                Some(PeerMessage::PresenceQuery(endpoints)) => {
                    egress.handle_presence_query(context, now_ns, peer, endpoints)
                }
                Some(PeerMessage::PresenceReport(endpoints)) => {
                    let (moves, [new_legs, repeated_legs]) =
                        egress.handle_presence_report(context, now_ns, peer, endpoints);
                    for operation in moves {
                        self.operations.submit_unawaited(context, operation);
                    }
                    self.notify_ingresses(now_ns, new_legs, PeerMessage::UnservedLegs, false);
                    self.notify_ingresses(now_ns, repeated_legs, PeerMessage::UnservedLegs, true);
                }
                Some(PeerMessage::UnservedLegs(legs)) => {
                    ingress.handle_unserved_legs(context, now_ns, peer, legs)
                }
                Some(PeerMessage::SenderQuery(endpoints)) => {
                    ingress.handle_sender_query(context, now_ns, &self.connections, peer, endpoints)
                }
                Some(PeerMessage::SenderReport(report)) => {
                    for operation in ingress.handle_sender_report(context, now_ns, peer, report) {
                        self.operations.submit_unawaited(context, operation);
                    }
                }
                Some(PeerMessage::Receivers(mut sessions)) => {
                    sessions.retain(|&(endpoint, _)| context.is_home(endpoint, peer));
                    if context.advertised_receivers.update_sessions(now_ns, peer, sessions) {
                        ingress.report_all_statuses(context, now_ns);
                    }
                }
                Some(PeerMessage::ClientQuery { sent_ns, queries }) => self
                    .home_comparison
                    .handle_query(context, (ingress, egress), now_ns, (peer, sent_ns), queries),
                Some(PeerMessage::ClientReport { sent_ns, reports }) => self
                    .home_comparison
                    .handle_report((ingress, egress), now_ns, (peer, sent_ns), reports),
                Some(PeerMessage::MissingReceivers(notices)) => {
                    let has_changed = context.update_missing_receivers(now_ns, peer, notices);
                    if has_changed {
                        ingress.report_all_statuses(context, now_ns);
                    }
                }
                None => {}
            },
            EdgeInput::PeerBacklog { peer, has_backlog } => egress.set_backlog(peer, has_backlog),
            EdgeInput::Key(event) => {
                if let KeyEvent::SendKeyInvalidated { peer } = event {
                    context.remove_advertisements(peer);
                }
                if context.keys.handle_event(event) {
                    ingress.report_all_statuses(context, now_ns);
                }
            }
        }
    }

    /// Sends each ingress, which may be this relay's own, a message about its `legs`.
    fn notify_ingresses(
        &mut self,
        now_ns: u64,
        mut legs: IngressLegs,
        create_message: fn(Vec<FlowLeg>) -> PeerMessage,
        is_repetition: bool,
    ) {
        let peer = self.context.relay;
        if let Some(message) = legs.remove(&peer).map(create_message) {
            self.handle_control(now_ns, EdgeInput::PeerMessage { peer, body: encode(&message) });
        }
        self.context.send_leg_lists(legs, create_message, is_repetition);
    }

    /// Returns the routes to `endpoint` to service if its receiver has returned to this home.
    fn report_served_legs(&mut self, now_ns: u64, endpoint: EndpointId) {
        self.home_comparison.check_receiver(&self.egress, now_ns, endpoint);
        let legs = self.egress.take_served_legs(now_ns, endpoint);
        let create_report = |legs: Vec<FlowLeg>| {
            PeerMessage::LegReport(legs.into_iter().map(|leg| (leg, true)).collect())
        };
        self.notify_ingresses(now_ns, legs, create_report, false);
    }

    /// Takes the sorted list of the restarted relays that cannot deliver yet. Routes that end at one
    /// are out of service.
    pub fn handle_starting_relays(&mut self, now_ns: u64, relays: Arc<[RelayId]>) {
        self.egress.handle_starting_relays(&self.context, now_ns, &relays);
        self.context.set_starting_relays(now_ns, relays);
        self.ingress.schedule_key_retry(now_ns);
        self.ingress.report_all_statuses(&mut self.context, now_ns);
    }

    /// Adopts a new network description and detaches the endpoints that it no longer homes here.
    pub fn handle_network(&mut self, now_ns: u64, network: Arc<Network>) {
        self.context.slot_times =
            flatwire_model::TimeGrid::from_slots(&network, self.context.relay);
        self.context.network = network;
        self.context.endpoint_keys.clear_keys();
        self.context.reachable_relays = None;
        self.egress.handle_network(&self.context, now_ns);
        self.home_comparison.schedule_pass(now_ns);
        self.ingress.rebuild_routes(&self.context);
        self.ingress.report_all_statuses(&mut self.context, now_ns);
        for (connection, endpoint) in self.connections.clone() {
            if let Err(reason) = self.check_home(endpoint) {
                self.detach_connection(now_ns, connection, reason);
            }
        }
    }

    /// Counts connections and flows, in time proportional to the number of flows.
    pub fn get_status(&self) -> EdgeStatus {
        let mut status = EdgeStatus {
            connection_count: self.connections.len(),
            egress_flow_count: self.egress.count_flows(),
            counters: self.context.counters,
            ..EdgeStatus::default()
        };
        self.ingress.count_flows(&self.context, &self.home_comparison, &mut status);
        status
    }

    /// Returns whether `client` reaches this relay.
    pub fn get_presence(&self, now_ns: u64, client: ClientKey) -> Presence {
        match client {
            ClientKey::Receiver(endpoint) => self.egress.get_receiver_presence(now_ns, endpoint),
            ClientKey::Sender(flow) => self.ingress.get_sender_presence(now_ns, flow),
        }
    }

    /// Returns the links that are out of service, in increasing order.
    pub fn get_down_links(&self) -> &Arc<[LinkId]> {
        &self.context.down_links
    }

    /// Returns the ages of the messages of `flow` that this egress has passed to a receiver.
    pub fn get_latency(&self, now_ns: u64, flow: FlowId) -> FlowLatency {
        self.egress.get_latency(now_ns, flow)
    }

    /// Runs a bounded number of the timers that are due. `poll_timeout` then reports the others.
    pub fn handle_timeout(&mut self, now_ns: u64) {
        self.next_step_ns = now_ns + STEP_INTERVAL_NS;
        let has_expired = self.context.advertised_receivers.remove_expired(now_ns)
            | self.context.missing_receivers.remove_expired(now_ns)
            | self.context.starting_timeout_ns.take_if(|time_ns| *time_ns <= now_ns).is_some();
        let Self { context, ingress, egress, home_comparison, .. } = self;
        let has_receiver_change = home_comparison.advance_pass(context, (ingress, egress), now_ns)
            && egress.advertise_missing_receivers(
                context,
                now_ns,
                home_comparison.get_missing_receivers(),
            );
        if egress.send_due_advertisements(context, now_ns) || has_expired || has_receiver_change {
            ingress.report_all_statuses(context, now_ns);
        }
        self.ingress.handle_timeout(&mut self.context, now_ns);
        self.ingress.send_due_sender_queries(&mut self.context, now_ns, &self.connections);
        self.egress.handle_timeout(&mut self.context, now_ns);
        self.operations.handle_timeout(&mut self.context, &self.ingress, now_ns);
        self.overdue_pings.send_due_notices(&mut self.context, now_ns);
    }

    /// Returns the time of the next call to `handle_timeout`.
    pub fn poll_timeout(&self) -> Option<u64> {
        let timeouts =
            self.poll_work_timeout().into_iter().chain(self.overdue_pings.poll_timeout());
        Some(timeouts.min()?.max(self.next_step_ns))
    }

    /// Like `poll_timeout`, without the timeouts that each client's next ping restarts.
    pub fn poll_work_timeout(&self) -> Option<u64> {
        let timeouts = self.ingress.poll_timeout().into_iter().chain(self.egress.poll_timeout());
        let timeouts = timeouts.chain(self.context.advertised_receivers.poll_timeout());
        let timeouts = timeouts.chain(self.context.missing_receivers.poll_timeout());
        let timeouts = timeouts.chain(self.home_comparison.poll_timeout());
        let timeouts = timeouts.chain(self.context.starting_timeout_ns);
        let timeouts = timeouts.chain(self.context.held_records.keys().next().copied());
        timeouts.chain(self.operations.poll_timeout()).min()
    }

    /// Returns the next output. An event may name a connection that has since ended.
    pub fn poll_output(&mut self) -> Option<EdgeOutput> {
        if self.context.outputs.is_empty() {
            // This rewinds the ring buffer, so that the next outputs reuse cached memory.
            self.context.outputs.clear();
            self.context.outputs.shrink_to(IDLE_OUTPUT_CAPACITY);
        }
        self.context.outputs.pop_front()
    }

    fn attach_connection(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        request: ClientRequest,
    ) -> Result<(), String> {
        let ClientRequest::Attach {
            protocol_version,
            endpoint: name,
            client_ns,
            confirms_pauses,
            ..
        } = request
        else {
            return Err("the first request of a connection must be Attach".to_owned());
        };
        if protocol_version != PROTOCOL_VERSION {
            return Err(format!(
                "protocol version {protocol_version} is not supported; the relay has version {PROTOCOL_VERSION}. \
                 Rebuild the program with the client library of the relay's release, or adapt its gRPC \
                 requests as CHANGELOG.md describes"
            ));
        }
        let network = &self.context.network;
        let endpoint =
            network.find_endpoint(&name).ok_or_else(|| format!("unknown endpoint {name:?}"))?;
        self.check_home(endpoint)?;
        let relay = network.get_relay(self.context.relay).name.clone();
        let home_count = self.context.get_home_relays(endpoint).len() as u8;
        let total_pause_ns = self.context.clock_pauses.get_total_ns();
        self.connections.insert(connection, endpoint);
        let client = Client { connection, endpoint };
        self.home_comparison.add_connection(now_ns, client);
        if confirms_pauses {
            // Such a client pings, so it is silent also if its first ping never arrives.
            self.ingress.unserved_senders.record_ping(now_ns, client);
        }
        self.ingress.attach_times_ns.insert(connection, now_ns);
        self.context
            .pause_notices
            .extend(confirms_pauses.then_some((connection, Default::default())));
        self.overdue_pings.record_ping(&self.context, now_ns, connection);
        self.context.send_event(
            connection,
            RelayEvent::Attached {
                relay,
                home_count,
                client_ns,
                relay_ns: now_ns,
                total_pause_ns,
                wall_offset_ms: None,
            },
        );
        Ok(())
    }

    fn check_home(&self, id: EndpointId) -> Result<(), String> {
        let endpoint = self.context.network.get_endpoint(id);
        if endpoint.state != AdminState::Removed && self.context.is_home(id, self.context.relay) {
            return Ok(());
        }
        let relay = &self.context.network.get_relay(self.context.relay).name;
        Err(format!("relay {relay:?} is not a home relay of endpoint {:?}", endpoint.name))
    }

    fn detach_connection(&mut self, now_ns: u64, connection: ConnectionId, reason: String) {
        self.handle_disconnect(now_ns, connection);
        self.context.send_event(connection, RelayEvent::Detached { reason });
    }

    fn dispatch_request(
        &mut self,
        now_ns: u64,
        client: Client,
        request: ClientRequest,
    ) -> Result<(), String> {
        let Self { context, ingress, egress, .. } = self;
        match request {
            ClientRequest::Attach { .. } => {
                return Err("the connection is already attached".to_owned());
            }
            ClientRequest::Ping { client_ns } => {
                self.overdue_pings.record_ping(context, now_ns, client.connection);
                ingress.unserved_senders.record_ping(now_ns, client);
                let has_receiver = egress.handle_ping(now_ns, client);
                let has_other_client = egress.has_other_client(now_ns, client.endpoint);
                let pong = RelayEvent::Pong {
                    client_ns,
                    relay_ns: now_ns,
                    min_latency_ns: context.network.get_relay(context.relay).min_client_latency_ns,
                    proxy_limits: None,
                    has_receiver,
                    has_other_client,
                };
                context.send_event(client.connection, pong);
                self.report_served_legs(now_ns, client.endpoint)
            }
            ClientRequest::GetEndpointKey => {
                egress.record_key_request(now_ns, client);
                context.send_endpoint_key(client)
            }
            ClientRequest::Operation { request, operation } => {
                self.operations.handle_request(context, ingress, now_ns, client, request, operation)
            }
            ClientRequest::Claim { rank, .. } | ClientRequest::Subscribe { rank }
                if rank.generation > MAX_GENERATION =>
            {
                return Err(format!("the generation of a rank must not exceed {MAX_GENERATION}"));
            }
            ClientRequest::Claim {
                flow,
                rank,
                names,
                is_sole_home,
                names_receivers,
                awaits_forwarding,
            } => {
                let request = ClaimRequest { flow, rank, names, names_receivers };
                ingress.handle_claim(context, now_ns, client, request)?;
                if is_sole_home {
                    ingress.forward_claim(
                        context,
                        now_ns,
                        (flow, client.endpoint),
                        awaits_forwarding,
                    );
                    if let Some(operation) = ingress.find_move(context, now_ns, client, flow) {
                        self.operations.submit_unawaited(context, operation);
                    }
                }
            }
            // Only the relay's event log reads it.
            ClientRequest::ReportRejection { .. }
            | ClientRequest::ReportOutcome(_)
            | ClientRequest::ReportCircuit { .. } => {}
            ClientRequest::SendBulk { flow_name, destination, payload } => {
                return self.handle_bulk_send(client, [&flow_name, &destination], payload);
            }
            ClientRequest::SubscribeBulk => self.bulk_receiver.add_subscriber(client),
            ClientRequest::Release { flow } => ingress.handle_release(client, flow),
            ClientRequest::ConfirmPause { length_ns } => {
                if let Some(notices) = context.pause_notices.get_mut(&client.connection) {
                    notices.unconfirmed_ns = notices.unconfirmed_ns.saturating_sub(length_ns);
                }
            }
            ClientRequest::Send(mut message) => {
                message.origin_ns =
                    context.correct_stated_origin(client.connection, message.origin_ns);
                ingress.handle_send(context, now_ns, client, message);
                for LocalFragment { flow, origin_ns, fragment, payload } in
                    ingress.local_fragments.drain(..)
                {
                    let arrival = Arrival {
                        flow,
                        ingress: context.relay,
                        kind: RecordKind::Booked,
                        origin_ns,
                        age_excess: AgeExcess::NONE,
                        fragment,
                    };
                    egress.handle_fragment(context, now_ns, arrival, &payload);
                }
            }
            ClientRequest::Subscribe { rank } => {
                egress.handle_subscribe(context, now_ns, client, rank);
                self.report_served_legs(now_ns, client.endpoint)
            }
            ClientRequest::ConfirmSubscription { exclusive_ns } => {
                egress.handle_confirmation(context, now_ns, client, exclusive_ns)
            }
            ClientRequest::Acknowledge(batch) if batch.len() > MAX_ACKNOWLEDGEMENT_COUNT => {
                return Err(format!(
                    "Acknowledge exceeds the limit of {MAX_ACKNOWLEDGEMENT_COUNT} ranges"
                ));
            }
            ClientRequest::Acknowledge(batch) => {
                egress.prefetch_flows(batch.iter().map(|range| range.flow.into()));
                for range in batch {
                    egress.handle_acknowledgement(context, now_ns, client, range);
                }
            }
        }
        Ok(())
    }
}
