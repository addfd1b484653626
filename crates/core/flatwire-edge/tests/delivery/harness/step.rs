//! One tick of virtual time. Every process has its own clock offset.

use flatwire_control::messages::{Operation, OperationResult};
use flatwire_control::{EdgeInput, PeerBody};
use flatwire_edge::{ConnectionId, EdgeOutput};
use flatwire_flow::EndpointOutput;
use flatwire_flow::api::RelayEvent;
use flatwire_flow::api::{ClientRequest, Priority};
use flatwire_model::{AgeExcess, NS_PER_MS, NS_PER_US, OutboundRecord, RelayId};
use rand::RngExt;

use super::{ADMITTED_AGE_ERROR_MS, Condition, FLOW, Harness, RelayInput, SentRecord};

pub(crate) const TICK_NS: u64 = 100 * NS_PER_US;

impl Harness {
    pub(super) fn run_tick(&mut self) {
        self.now_ns += TICK_NS;
        (0..self.clients.len()).for_each(|index| self.step_client(index));
        (0..self.relays.len()).for_each(|index| self.step_relay(index));
    }

    fn step_client(&mut self, index: usize) {
        let client = &mut self.clients[index];
        if client.resume_ns > self.now_ns {
            return;
        }
        let now_ns = self.now_ns.wrapping_sub(client.start_ns);
        client.inbox.sort_by_key(|(.., priority)| *priority != Priority::Urgent);
        let events =
            client.inbox.extract_if(.., |(index, ..)| Some(*index) != client.unread_home_index);
        for (home_index, event, _) in events.take(client.max_tick_event_count) {
            client.core.handle_relay_event(now_ns, home_index, event);
        }
        if client
            .core
            .poll_timeout()
            .is_some_and(|timeout_ns| timeout_ns.saturating_add(client.timer_delay_ns) <= now_ns)
        {
            client.core.handle_timeout(now_ns);
        }
        while client.is_taking
            && let Some(delivery) = match client.is_forwarding {
                true => client.core.take_unacknowledged_delivery(now_ns),
                false => client.core.take_delivery(now_ns),
            }
        {
            if client.is_forwarding {
                client.core.acknowledge_delivery(now_ns, &delivery, true);
            }
            client.deliveries.push((self.now_ns, delivery));
        }
        while let Some(event) = client.core.poll_event() {
            client.events.push((self.now_ns, event));
        }
        while let Some(output) = self.clients[index].core.poll_output() {
            match output {
                EndpointOutput::Request { home_index, mut request, priority } => {
                    match &mut request {
                        ClientRequest::Send(message) if !self.has_naming_senders => {
                            (message.receivers, message.is_sole_home) = Default::default()
                        }
                        ClientRequest::Claim { names_receivers, .. } => {
                            *names_receivers = self.has_naming_senders
                        }
                        ClientRequest::ConfirmSubscription { .. }
                            if !self.has_confirming_receivers =>
                        {
                            continue;
                        }
                        _ => {}
                    }
                    if let ClientRequest::ReportOutcome(report) = &request {
                        self.clients[index].reported_results.push(report.result);
                    }
                    let (relay, connection) = self.clients[index].homes[home_index];
                    self.queue_request(relay, connection.unwrap(), request, priority);
                }
                EndpointOutput::Reconnect { home_index } => self.reconnect(index, home_index),
            }
        }
    }

    fn queue_request(
        &mut self,
        relay: usize,
        connection: ConnectionId,
        request: ClientRequest,
        priority: Priority,
    ) {
        if priority != Priority::Urgent {
            return self.queue_input(relay, 0, RelayInput::Request(connection, request));
        }
        let inbox = &mut self.relays[relay].inbox;
        let index = inbox.iter().position(
            |(_, input)| matches!(input, RelayInput::Request(id, _) if *id == connection),
        );
        let input = RelayInput::UrgentRequest(connection, request);
        inbox.insert(index.unwrap_or(inbox.len()), (self.now_ns, input));
    }

    fn step_relay(&mut self, index: usize) {
        let relay = &mut self.relays[index];
        if relay.resume_ns > self.now_ns {
            return;
        }
        let (edge, now_ns) = (&mut relay.edge, self.now_ns + relay.offset_ns);
        for (_, input) in relay.inbox.extract_if(.., |(due_ns, _)| *due_ns <= self.now_ns) {
            match input {
                RelayInput::Request(connection, request)
                | RelayInput::UrgentRequest(connection, request) => {
                    edge.handle_request(now_ns, connection, request)
                }
                RelayInput::Disconnect(connection) => edge.handle_disconnect(now_ns, connection),
                RelayInput::Record { origin_ns, age_excess, body } => {
                    edge.handle_record(now_ns, origin_ns + relay.offset_ns, age_excess, &body)
                }
                RelayInput::Control(input) => edge.handle_control(now_ns, input),
            }
        }
        if edge.poll_timeout().is_some_and(|timeout_ns| timeout_ns <= now_ns) {
            edge.handle_timeout(now_ns);
        }
        while let Some(output) = self.relays[index].edge.poll_output() {
            self.handle_edge_output(index, output);
        }
    }

    fn handle_edge_output(&mut self, index: usize, output: EdgeOutput) {
        match output {
            EdgeOutput::Record(record) => self.transmit_record(index, record),
            EdgeOutput::Event { connection, mut event, priority } => {
                if let RelayEvent::Attached { wall_offset_ms, .. } = &mut event {
                    let offset_ms = self.relays[index].offset_ns as i64 / NS_PER_MS as i64;
                    *wall_offset_ms = self.relay_wall_error_ms.map(|error_ms| error_ms - offset_ms);
                }
                for client in &mut self.clients {
                    if let Some(home_index) =
                        client.homes.iter().position(|home| home.1 == Some(connection))
                    {
                        return client.inbox.push((home_index, event, priority));
                    }
                }
                self.unrouted_events.push(event);
            }
            EdgeOutput::Operation { operation, .. } if self.is_planner_silent => {
                self.operations.push((index, operation))
            }
            EdgeOutput::Operation { token, operation } => {
                let is_list = matches!(operation, Operation::List { .. });
                let list = self.listed_grants.clone().filter(|_| is_list).map(|grants| {
                    OperationResult::Listed {
                        grants,
                        has_more: false,
                        sole_homes: Default::default(),
                    }
                });
                let result =
                    list.or_else(|| self.scripted_results.pop()).unwrap_or(match operation {
                        Operation::Put { ref put, .. } if put.change.get_spec().is_some() => {
                            OperationResult::Granted(FLOW)
                        }
                        _ => OperationResult::Pending,
                    });
                self.operations.push((index, operation));
                self.queue_input(
                    index,
                    5,
                    RelayInput::Control(EdgeInput::OperationResult { token, result }),
                );
            }
            EdgeOutput::PeerMessage { peer, body } => {
                let is_repeated = matches!(body, PeerBody::RepeatedList(_));
                for body in body.into_messages() {
                    self.peer_bytes[usize::from(is_repeated)] += body.len();
                    let input = EdgeInput::PeerMessage { peer: RelayId::from_index(index), body };
                    if let Some(delay_ms) = self.peer_delays_ms[index][peer.to_index()] {
                        self.queue_input(peer.to_index(), delay_ms, RelayInput::Control(input));
                    }
                }
            }
            EdgeOutput::ClientDifferences(differences) => {
                self.relays[index].differences = differences
            }
            EdgeOutput::MissingKey { .. }
            | EdgeOutput::UnreportedReceipt(_)
            | EdgeOutput::CircuitRoutes { .. } => {}
        }
    }

    fn transmit_record(&mut self, ingress: usize, record: OutboundRecord) {
        let mut relays = vec![ingress];
        match record {
            OutboundRecord::Guaranteed { path, origin_ns, nominal_start_ns, body, .. } => {
                for hop in path {
                    let ports = &self.network.relays[*relays.last().unwrap()].ports;
                    relays.push(self.network.get_receiver(ports[hop.port.to_index()]).to_index());
                }
                let record = SentRecord { relays, nominal_start_ns, body: body.to_vec() };
                self.queue_record(&record, origin_ns, self.conditions[ingress][record.relays[1]]);
                self.records.push(record);
            }
            OutboundRecord::Copy { header, origin_ns, body, .. } => {
                let other = header.flood_egress.filter(|&other| other != header.egress);
                for egress in [header.egress].into_iter().chain(other) {
                    let relays = vec![ingress, egress.to_index()];
                    let record = SentRecord { relays, nominal_start_ns: 0, body: body.to_vec() };
                    self.queue_record(&record, origin_ns, self.copy_condition);
                    self.copies.push(record);
                }
            }
            OutboundRecord::Control { .. } | OutboundRecord::Bulk { .. } => unreachable!(),
        }
    }

    fn queue_record(&mut self, record: &SentRecord, origin_ns: u64, condition: Condition) {
        if self.rng.random_range(0..100) >= condition.loss_percent {
            let offset_ns = self.relays[record.relays[0]].offset_ns;
            let origin_ns = origin_ns - offset_ns - condition.age_error_ms * NS_PER_MS;
            let delay_ms = condition.delay_ms + self.rng.random_range(0..=condition.jitter_ms);
            let age_excess = match condition.age_error_ms {
                ..=ADMITTED_AGE_ERROR_MS => AgeExcess::NONE,
                error_ms if self.states_age_excess => AgeExcess::from_ns(error_ms * NS_PER_MS),
                _ => AgeExcess::UNKNOWN,
            };
            let input = RelayInput::Record { origin_ns, age_excess, body: record.body.clone() };
            self.queue_input(*record.relays.last().unwrap(), delay_ms, input);
        }
    }
}
