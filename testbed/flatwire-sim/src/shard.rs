//! A group of relays with their planners and endpoints, which one thread steps in time order.
//!
//! Relays that share an endpoint, or a link of under 100 µs, form a shard; usually that is a site. No cell
//! crosses between shards in less than the shortest remaining latency, the lookahead. Shards therefore run
//! one lookahead independently, each with its own random numbers, and then exchange cells in a fixed order.

use std::sync::Arc;

use flatwire_flow::api::{Priority, RelayEvent};
use flatwire_host_trace::ClientHost;
use flatwire_model::{ControlDatagram, DirectedLinkId, Network, NodeId, PlannerId, RelayId};
use flatwire_replay::{ConnectionId, FaultStep, Replay};

use crate::api_queue::ApiQueue;
use crate::checks::booking::Job;
use crate::message_log::{MessageLog, Stage};
use crate::planner::PlannerHost;
use crate::relay::{ClientInput, RelayHost, RelayInput};
use crate::wire::{CellBatch, Wire};
use crate::{Counters, Random, RelayInputMode, SimulationOptions};

/// The state that the hosts of a shard share, and their pending output.
pub(crate) struct Environment {
    /// The first version.
    pub network: Arc<Network>,
    pub options: SimulationOptions,
    pub random: Random,
    pub counters: Counters,
    pub jobs: Vec<Job>,
    pub free_buffers: Vec<Vec<u8>>,
    pub sent_cells: Vec<CellBatch>,
    pub planner_datagrams: Vec<ControlDatagram>,
    pub message_log: MessageLog,
    /// Set if the clients replay a recorded host.
    pub client_host: Option<ClientHost>,
    client_inputs: ApiQueue<(ConnectionId, ClientInput)>,
}

impl Environment {
    pub(crate) fn new(network: Arc<Network>, options: SimulationOptions, random: Random) -> Self {
        Self {
            network,
            options,
            random,
            counters: Counters::default(),
            jobs: Vec::new(),
            free_buffers: Vec::new(),
            sent_cells: Vec::new(),
            planner_datagrams: Vec::new(),
            message_log: MessageLog::default(),
            client_host: None,
            client_inputs: ApiQueue::new(),
        }
    }

    fn get_local_arrival_ns(&self, now_ns: u64) -> u64 {
        now_ns + self.options.host_timing.get_local_latency_ns()
    }

    /// Returns the recorded connections if the planners are on other hosts than their relays.
    fn find_planner_path(&mut self) -> Option<&mut ClientHost> {
        self.client_host.as_mut().filter(|_| self.options.relay_input == RelayInputMode::Proxy)
    }

    /// Returns the arrival time of what a planner sends to its `relay` at `now_ns`.
    fn send_from_planner(&mut self, now_ns: u64, relay: RelayId) -> u64 {
        match self.find_planner_path() {
            Some(host) => host.send_to_relay(now_ns, relay),
            None => self.get_local_arrival_ns(now_ns),
        }
    }

    /// Returns the earliest arrival of what `relay` and a client send each other at `now_ns`.
    fn get_earliest_arrival_ns(&self, now_ns: u64, relay: RelayId) -> u64 {
        now_ns + self.network.get_relay(relay).min_client_latency_ns
    }

    /// Returns the delays to and from `relay` of a packet that is sent at `time_ns`.
    pub(crate) fn get_client_delays_ns(&self, time_ns: u64, relay: RelayId) -> [u64; 2] {
        let delays_ns = match &self.client_host {
            Some(host) => host.get_delays_ns(time_ns, relay),
            None => [self.options.host_timing.get_local_latency_ns(); 2],
        };
        delays_ns.map(|delay_ns| delay_ns.max(self.network.get_relay(relay).min_client_latency_ns))
    }

    /// Returns when the clients run if they are due at `time_ns`.
    pub(crate) fn get_client_resume_ns(&self, time_ns: u64) -> u64 {
        self.client_host.as_ref().map_or(time_ns, |host| host.get_resume_ns(time_ns))
    }

    pub(crate) fn send_to_client(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        input: ClientInput,
    ) {
        let priority = match input {
            ClientInput::Connected => Priority::Urgent,
            ClientInput::Disconnected => Priority::Normal,
            ClientInput::Event(_, priority) => priority,
        };
        let arrival_ns = match &mut self.client_host {
            Some(host) => host.send_to_client(now_ns, connection.relay),
            None => self.get_local_arrival_ns(now_ns),
        };
        let arrival_ns = arrival_ns.max(self.get_earliest_arrival_ns(now_ns, connection.relay));
        self.client_inputs.push_item(arrival_ns, connection, priority, (connection, input));
    }
}

pub(crate) struct Shard {
    pub index: usize,
    pub environment: Environment,
    pub relays: Vec<RelayHost>,
    pub planners: Vec<PlannerHost>,
    pub replay: Replay,
    /// Until the replay starts, the clients of all shards share a window over the initial flows.
    /// Their timers then run only between steps, on one thread, so that the order is deterministic.
    pub runs_client_timers: bool,
    /// Cells from and to other shards.
    pub inbound_cells: Vec<CellBatch>,
    pub outbound_cells: Vec<CellBatch>,
}

impl Shard {
    /// Runs every event from `now_ns` up to, but not including, `end_ns`.
    pub(crate) fn run_until(&mut self, mut now_ns: u64, end_ns: u64) {
        for batch in self.inbound_cells.drain(..) {
            self.relays[batch.destination.relay_index].push_cells(batch);
        }
        let mut timer_ns = self.get_client_timer_ns();
        loop {
            let relay_wakes = self.relays.iter().map(|relay| relay.wake_ns).zip(0..);
            let (relay_ns, relay_index) = relay_wakes.min().unwrap_or((u64::MAX, 0));
            let planner_wakes = self.planners.iter().map(|planner| planner.wake_ns).zip(0..);
            let (planner_ns, planner_index) = planner_wakes.min().unwrap_or((u64::MAX, 0));
            let client_ns = self.environment.client_inputs.get_next_arrival_ns().min(timer_ns);
            let client_ns = self.environment.get_client_resume_ns(client_ns);
            now_ns = relay_ns.min(planner_ns).min(client_ns).max(now_ns);
            if now_ns >= end_ns {
                return;
            } else if relay_ns <= now_ns {
                self.run_relay(now_ns, relay_index);
            } else if planner_ns <= now_ns {
                self.run_planner(now_ns, planner_index);
            } else {
                self.run_clients(now_ns, timer_ns <= now_ns);
                timer_ns = self.get_client_timer_ns().max(now_ns + 1);
            }
        }
    }

    fn get_client_timer_ns(&self) -> u64 {
        self.replay.poll_timeout().filter(|_| self.runs_client_timers).unwrap_or(u64::MAX)
    }

    fn run_relay(&mut self, now_ns: u64, relay_index: usize) {
        self.relays[relay_index].run_events(now_ns, &mut self.environment);
        for batch in self.environment.sent_cells.drain(..) {
            if batch.destination.shard_index == self.index {
                self.relays[batch.destination.relay_index].push_cells(batch);
            } else {
                self.outbound_cells.push(batch);
            }
        }
        for datagram in std::mem::take(&mut self.environment.planner_datagrams) {
            let relay = &self.relays[relay_index];
            let arrival_ns = match self.environment.find_planner_path() {
                Some(host) => host.send_to_client(relay.compute_write_ns(now_ns), relay.id),
                None => now_ns,
            };
            let mut planners = self.planners.iter_mut();
            if let Some(planner) =
                planners.find(|planner| NodeId::Planner(planner.id) == datagram.destination)
            {
                planner.push_datagram(arrival_ns, datagram);
            }
        }
    }

    fn run_planner(&mut self, now_ns: u64, planner_index: usize) {
        let planner = &mut self.planners[planner_index];
        let relay = &mut self.relays[planner.relay_index];
        planner.run_tick(now_ns, |datagram| {
            let arrival_ns = self.environment.send_from_planner(now_ns, relay.id);
            relay.push_input(arrival_ns, RelayInput::Planner(datagram))
        });
    }

    pub(crate) fn run_clients(&mut self, now_ns: u64, is_timer_due: bool) {
        let Environment { client_inputs, message_log, .. } = &mut self.environment;
        while let Some((connection, input)) = client_inputs.pop_arrived(now_ns) {
            if let ClientInput::Event(RelayEvent::Deliver(message), _) = &input {
                message_log.record_stage(
                    now_ns,
                    message.sequence,
                    Stage::Read(connection.endpoint),
                );
            }
            match input {
                ClientInput::Connected => self.replay.handle_connected(now_ns, connection),
                ClientInput::Disconnected => self.replay.handle_disconnected(now_ns, connection),
                ClientInput::Event(event, _) => self.replay.handle_event(now_ns, connection, event),
            }
        }
        if is_timer_due {
            self.replay.handle_timeout(now_ns);
        }
        while let Some(output) = self.replay.poll_output() {
            let connection = output.get_connection();
            let arrival_ns = match &mut self.environment.client_host {
                Some(host) => host.send_to_relay(now_ns, connection.relay),
                None => self.environment.get_local_arrival_ns(now_ns),
            };
            let arrival_ns =
                arrival_ns.max(self.environment.get_earliest_arrival_ns(now_ns, connection.relay));
            self.update_relay(connection.relay, |relay, _| {
                relay.push_input(arrival_ns, RelayInput::Client(output))
            });
        }
    }

    fn update_relay(&mut self, id: RelayId, update: impl FnOnce(&mut RelayHost, &mut Environment)) {
        if let Ok(index) = self.relays.binary_search_by_key(&id, |relay| relay.id) {
            update(&mut self.relays[index], &mut self.environment);
        }
    }

    fn update_planner(
        &mut self,
        id: PlannerId,
        update: impl FnOnce(&mut PlannerHost, &mut Random),
    ) {
        if let Some(planner) = self.planners.iter_mut().find(|planner| planner.id == id) {
            update(planner, &mut self.environment.random);
        }
    }

    fn crash_planner(&mut self, now_ns: u64, id: PlannerId) {
        let Some(planner) = self.planners.iter_mut().find(|host| host.id == id) else { return };
        if planner.get_handle().is_some() && !planner.is_partitioned {
            let arrival_ns = self.environment.send_from_planner(now_ns, planner.relay);
            self.relays[planner.relay_index]
                .push_input(arrival_ns, RelayInput::PlannerDisconnect(id));
        }
        planner.crash_process(&mut self.environment.random);
    }

    fn update_wire(&mut self, direction: DirectedLinkId, update: impl FnOnce(&mut Wire)) {
        let network = &self.environment.network;
        let port_index = network.get_port(direction).to_index();
        self.update_relay(network.get_sender(direction), |relay, _| {
            update(&mut relay.wires[port_index])
        });
    }

    /// Applies `step` if its target is in this shard.
    pub(crate) fn apply_fault(&mut self, now_ns: u64, step: FaultStep) {
        use FaultStep::*;
        use NodeId::{Planner, Relay};
        if let Restart(node) = step {
            self.apply_fault(now_ns, Crash(node));
        }
        let options = self.environment.options;
        match step {
            Crash(Relay(id)) => {
                self.update_relay(id, |host, shared| host.crash_process(now_ns, shared))
            }
            Restart(Relay(id)) => {
                self.update_relay(id, |host, shared| host.start_process(now_ns, shared))
            }
            Crash(Planner(id)) => self.crash_planner(now_ns, id),
            Restart(Planner(id)) => {
                self.update_planner(id, |host, random| host.start_process(now_ns, options, random))
            }
            Pause { node: Relay(id), duration_ns } => {
                self.update_relay(id, |host, _| host.pause_process(now_ns + duration_ns))
            }
            Pause { node: Planner(id), duration_ns } => {
                self.update_planner(id, |host, _| host.pause_process(now_ns + duration_ns))
            }
            SetClockDrift { relay, drift_ppm } => {
                self.update_relay(relay, |host, _| host.set_clock_drift(now_ns, drift_ppm))
            }
            // The state machines have no access to a wall clock.
            StepWallClock { .. } => {}
            SetCut { direction, is_cut } => {
                self.update_wire(direction, |wire| wire.is_cut = is_cut)
            }
            SetLossRate { direction, loss_rate } => {
                self.update_wire(direction, |wire| wire.loss_rate = loss_rate)
            }
            SetLatency { direction, latency_ns } => {
                self.update_wire(direction, |wire| wire.latency_ns = latency_ns)
            }
            SetPartitioned { planner, is_partitioned } => {
                self.update_planner(planner, |host, _| host.is_partitioned = is_partitioned)
            }
            WipeDisk(id) => self.update_planner(id, |host, _| host.wipe_disk()),
            CopyDisk(id) => self.update_planner(id, |host, _| host.copy_disk()),
            RevertDisk(id) => self.update_planner(id, |host, _| host.revert_disk()),
            PauseEndpoint { .. } | ReconnectEndpoint(_) => {
                self.replay.handle_fault(now_ns, step);
                self.run_clients(now_ns, false);
            }
        }
    }
}
