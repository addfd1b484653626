//! The driver of a [`RelayCore`](flatwire_node::RelayCore): client connections, planner and timers.

use flatwire_flow::api::{ClientRequest, Priority, RelayEvent};
use flatwire_model::envelope::read_fragment_sequence;
use flatwire_model::{ControlDatagram, InboundRecord, OutboundRecord};
use flatwire_node::RelayOutput;
use flatwire_proto::{ForwarderCommand, ForwarderEvent};
use flatwire_replay::{ConnectionId, ReplayOutput};
use tracing::{debug, trace};

use super::{Process, RelayHost};
use crate::RelayInputMode;
use crate::checks::booking::add_jobs;
use crate::message_log::Stage;
use crate::shard::Environment;

/// A core whose timeout stays due this many times in a row would spin on a real host.
const MAX_OVERDUE_TIMEOUT_COUNT: u32 = 10_000;
/// On a recorded host, the event loop takes an event this long after its read, if it does not stall.
const EVENT_DELAY_NS: u64 = 300 * flatwire_model::NS_PER_US;

/// What reaches a relay from its own site.
pub(crate) enum RelayInput {
    Client(ReplayOutput),
    Planner(ControlDatagram),
    PlannerDisconnect(flatwire_model::PlannerId),
}

/// What reaches a client from a relay.
pub(crate) enum ClientInput {
    Connected,
    Disconnected,
    Event(RelayEvent, Priority),
}

fn to_core_id(connection: ConnectionId) -> flatwire_node::ConnectionId {
    flatwire_node::ConnectionId(
        u64::from(connection.attempt_index) << 32 | u64::from(connection.endpoint.0),
    )
}

impl Process {
    fn close_connection(&mut self, local_ns: u64, connection: ConnectionId) {
        if self.connections.remove(&to_core_id(connection).0).is_some() {
            self.core.handle_client_disconnect(local_ns, to_core_id(connection));
        }
    }
}

impl RelayHost {
    pub(super) fn handle_input(
        &self,
        process: Option<&mut Process>,
        now_ns: u64,
        input: RelayInput,
        environment: &mut Environment,
    ) {
        let local_ns = self.clock.to_local_ns(now_ns);
        let Some(process) = process else {
            if let RelayInput::Client(ReplayOutput::Connect(connection)) = input {
                environment.send_to_client(now_ns, connection, ClientInput::Disconnected);
            }
            return;
        };
        match input {
            RelayInput::Planner(datagram) => {
                if let flatwire_model::NodeId::Planner(planner) = datagram.source {
                    process.core.set_planner_socket_open(planner, true);
                }
                process.core.handle_planner_datagram(local_ns, datagram)
            }
            RelayInput::PlannerDisconnect(planner) => {
                process.core.set_planner_socket_open(planner, false);
                process.core.handle_planner_disconnect(local_ns, planner)
            }
            RelayInput::Client(ReplayOutput::Connect(connection)) => {
                process.connections.insert(to_core_id(connection).0, connection);
                environment.send_to_client(now_ns, connection, ClientInput::Connected);
            }
            RelayInput::Client(ReplayOutput::Disconnect(connection)) => {
                process.close_connection(local_ns, connection)
            }
            RelayInput::Client(ReplayOutput::Request(connection, request, _)) => {
                trace!(now_ns, relay = self.id.0, endpoint = connection.endpoint.0, ?request);
                if let ClientRequest::Send(message) = &request {
                    let age_ns = local_ns.saturating_sub(message.origin_ns);
                    environment.message_log.record_stage(
                        now_ns,
                        message.sequence,
                        Stage::Ingress { age_ns },
                    );
                }
                if !process.connections.contains_key(&to_core_id(connection).0) {
                    environment.send_to_client(now_ns, connection, ClientInput::Disconnected);
                } else if !environment
                    .options
                    .planted_bug
                    .is_some_and(|bug| bug.drops_request(&request))
                {
                    process.core.handle_client_request(local_ns, to_core_id(connection), request);
                }
            }
        }
    }

    /// Passes the forwarder's events to the core, and returns whether there were any.
    pub(super) fn forward_events(
        &self,
        process: &mut Process,
        now_ns: u64,
        environment: &mut Environment,
    ) -> bool {
        let mut has_event = false;
        while let Some(event) = process.forwarder.poll_event() {
            let stalls = self.event_loop_stalls.as_ref();
            let due_ns = match (stalls, self.input_mode) {
                (None, _) => self.align_to_tick_ns(now_ns),
                (Some(stalls), RelayInputMode::Immediate) => {
                    stalls.get_resume_ns(now_ns + EVENT_DELAY_NS)
                }
                (Some(stalls), _) => stalls.get_resume_ns(self.align_to_tick_ns(now_ns)),
            };
            process.events.push_back((due_ns, event));
        }
        while let Some((_, mut event)) =
            process.events.pop_front_if(|(due_ns, _)| *due_ns <= now_ns)
        {
            let local_ns = self.clock.to_local_ns(now_ns);
            if let Some(bug) = environment.options.planted_bug {
                bug.alter_forwarder_event(&mut event, local_ns);
            }
            if let ForwarderEvent::LinkState { port, state } = event {
                let direction = environment.network.get_relay(self.id).ports[port.to_index()];
                debug!(now_ns, link = environment.network.format_direction(direction), ?state);
            }
            if let ForwarderEvent::Record(InboundRecord::Guaranteed { body, .. }) = &event
                && let Some(sequence) = read_fragment_sequence(body)
            {
                environment.message_log.record_stage(now_ns, sequence, Stage::Egress(self.id));
            }
            process.core.handle_forwarder_event(local_ns, event);
            has_event = true;
        }
        has_event
    }

    pub(super) fn run_core(
        &self,
        process: &mut Process,
        now_ns: u64,
        environment: &mut Environment,
    ) {
        let local_ns = self.clock.to_local_ns(now_ns);
        if process.timeout_ns <= local_ns {
            process.core.handle_timeout(local_ns);
        }
        while let Some(output) = process.core.poll_output(local_ns) {
            match output {
                RelayOutput::Forwarder(command) => {
                    self.send_command(process, local_ns, command, environment)
                }
                RelayOutput::Client { connection, mut event, priority } => {
                    let Some(&connection) = process.connections.get(&connection.0) else {
                        continue;
                    };
                    if let Some(bug) = environment.options.planted_bug {
                        bug.alter_client_event(&mut event);
                    }
                    if let RelayEvent::Pong { proxy_limits, .. } = &mut event
                        && self.input_mode == RelayInputMode::Proxy
                    {
                        let round_trips = &mut process.frame_round_trips;
                        *proxy_limits = self.measure_proxy_limits(round_trips, now_ns, environment);
                    }
                    trace!(now_ns, relay = self.id.0, endpoint = connection.endpoint.0, ?event);
                    if let RelayEvent::Deliver(message) = &event {
                        let (destination, age_ns) =
                            (connection.endpoint, local_ns.saturating_sub(message.origin_ns));
                        let stage = Stage::Forwarded { destination, age_ns };
                        environment.message_log.record_stage(now_ns, message.sequence, stage);
                    }
                    let is_last = matches!(event, RelayEvent::Detached { .. });
                    let write_ns = self.compute_write_ns(now_ns);
                    environment.send_to_client(
                        write_ns,
                        connection,
                        ClientInput::Event(event, priority),
                    );
                    if is_last {
                        process.close_connection(local_ns, connection);
                        environment.send_to_client(write_ns, connection, ClientInput::Disconnected);
                    }
                }
                RelayOutput::Planner(datagram) => environment.planner_datagrams.push(datagram),
                RelayOutput::QueryResult { query, result } => {
                    process.operator_call = process.operator_call.take().map(|call| match call {
                        (id, None) if id == query => (id, Some(result.ok())),
                        call => call,
                    });
                }
                _ => {}
            }
        }
        process.timeout_ns = self.align_local_ns(process.core.poll_timeout().unwrap_or(u64::MAX));
        let is_overdue = process.timeout_ns <= local_ns;
        process.overdue_timeout_count =
            if is_overdue { process.overdue_timeout_count + 1 } else { 0 };
        assert!(
            process.overdue_timeout_count < MAX_OVERDUE_TIMEOUT_COUNT,
            "the timeout of relay {} stays due after handle_timeout at {now_ns} ns",
            self.id
        );
    }

    fn send_command(
        &self,
        process: &mut Process,
        local_ns: u64,
        mut command: ForwarderCommand,
        environment: &mut Environment,
    ) {
        if environment.options.no_spare_copies
            && matches!(command, ForwarderCommand::Send(OutboundRecord::Copy { .. }))
        {
            return;
        }
        if let (ForwarderCommand::Send(record), Some(bug)) =
            (&mut command, environment.options.planted_bug)
            && !bug.alter_record(record, local_ns, &mut process.planted_delay_ns)
        {
            return;
        }
        if let ForwarderCommand::Send(OutboundRecord::Guaranteed { path, nominal_start_ns, body, .. }) = &command
            // An overdue record takes only spare capacity.
            && *nominal_start_ns >= self.get_slot_times().find_earliest_start_ns(local_ns)
        {
            let start_ns = self.clock.to_virtual_ns(*nominal_start_ns);
            add_jobs(
                &mut environment.jobs,
                &environment.network,
                self.id,
                path,
                start_ns,
                body.len(),
            );
        }
        process.forwarder.handle_command(local_ns, command);
    }
}
