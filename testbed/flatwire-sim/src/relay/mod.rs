//! A relay's host: its clock, its wires and, while it runs, the relay process.

mod api;
mod pacer;
mod proxy_limits;
mod tick;
mod update;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use flatwire_crypto::PrivateKey;
use flatwire_flow::api::Priority;
use flatwire_host_trace::Stalls;
use flatwire_model::timing::CLOCK_DRIFT_PPM;
use flatwire_model::{AdminState, NS_PER_S, Network, PortIndex, RelayId};
use flatwire_node::{QueryId, QueryReply, RelayCore};
use flatwire_proto::{Forwarder, ForwarderEvent};
use flatwire_replay::{ConnectionId, ReplayOutput};
use rand::RngExt;

pub(crate) use self::api::{ClientInput, RelayInput};
use self::proxy_limits::FrameRoundTrips;
use crate::api_queue::ApiQueue;
use crate::checks::schedule::ScheduleMonitor;
use crate::clock::Clock;
use crate::shard::Environment;
use crate::wire::{CellBatch, Wire};

struct Process {
    forwarder: Forwarder,
    core: RelayCore,
    monitors: Vec<ScheduleMonitor>,
    /// The forwarder's events, each with the time at which the core gets it.
    events: VecDeque<(u64, ForwarderEvent)>,
    /// Keyed by the core's connection identifier.
    connections: BTreeMap<u64, ConnectionId>,
    frame_round_trips: FrameRoundTrips,
    /// The next timeout of `core`, on the relay's clock.
    timeout_ns: u64,
    /// Consecutive timeouts after which the next one was already due.
    overdue_timeout_count: u32,
    /// See [`PlantedBug::LoadDependentSlots`](crate::PlantedBug::LoadDependentSlots).
    planted_delay_ns: u64,
    /// The operator's latest query and, once it has ended, its reply.
    operator_call: Option<(QueryId, Option<Option<QueryReply>>)>,
}

pub(crate) struct RelayHost {
    pub id: RelayId,
    /// Indexed by port.
    pub wires: Vec<Wire>,
    /// The version that the process runs, or last ran.
    pub network: Arc<Network>,
    /// The version with which the next process starts.
    pub stored_network: Arc<Network>,
    private_key: PrivateKey,
    clock: Clock,
    process: Option<Box<Process>>,
    /// The cells in flight or in the socket buffer of each port.
    inbound_cells: Vec<VecDeque<CellBatch>>,
    /// The arrival time of the first cell in each queue of `inbound_cells`.
    next_arrivals_ns: Vec<u64>,
    /// The local time by which the pacer reads its sockets again.
    next_read_ns: u64,
    inputs: ApiQueue<RelayInput>,
    input_mode: crate::RelayInputMode,
    /// The end of the latest pause.
    resume_ns: Option<u64>,
    /// Set if the relay is throttled or replays a recorded host.
    pub stalls: Option<Stalls>,
    /// Delay the forwarder's events further.
    pub event_loop_stalls: Option<Stalls>,
    /// When [`run_events`](Self::run_events) is next due.
    pub wake_ns: u64,
}

impl RelayHost {
    pub(crate) fn new(
        id: RelayId,
        private_key: PrivateKey,
        wires: Vec<Wire>,
        environment: &mut Environment,
    ) -> Self {
        let uptime_ns = environment.random.random_range(10 * NS_PER_S..10_000_000 * NS_PER_S);
        let drift_ppm = environment.options.host_timing.draw_drift_ppm(&mut environment.random);
        Self {
            id,
            network: environment.network.clone(),
            stored_network: environment.network.clone(),
            private_key,
            clock: Clock::new(uptime_ns, drift_ppm),
            process: None,
            inbound_cells: wires.iter().map(|_| VecDeque::new()).collect(),
            next_arrivals_ns: vec![u64::MAX; wires.len()],
            next_read_ns: 0,
            wires,
            inputs: ApiQueue::new(),
            input_mode: environment.options.relay_input,
            resume_ns: None,
            stalls: None,
            event_loop_stalls: None,
            wake_ns: u64::MAX,
        }
    }

    /// Returns whether no lasting fault affects the relay or its outgoing wires.
    pub(crate) fn is_healthy(&self) -> bool {
        self.process.is_some()
            && self.clock.get_drift_ppm().abs() as u64 <= CLOCK_DRIFT_PPM
            && self.wires.iter().all(Wire::is_healthy)
    }

    pub(crate) fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Returns the numbers of degraded and of down flows in the relay's status.
    pub(crate) fn count_impaired_flows(&self) -> Option<[usize; 2]> {
        let status = self.process.as_ref()?.core.get_edge().get_status();
        Some([status.degraded_flow_count, status.down_flow_count])
    }

    pub(crate) fn is_link_in_service(&self, port: PortIndex) -> bool {
        let statistics =
            self.process.as_ref().and_then(|process| process.forwarder.get_statistics(port));
        statistics.is_some_and(|statistics| statistics.state.is_in_service())
    }

    pub(crate) fn start_process(&mut self, now_ns: u64, environment: &mut Environment) {
        self.network = self.stored_network.clone();
        let (network, random) = (&self.network, &mut environment.random);
        if network.get_relay(self.id).state == AdminState::Removed {
            return;
        }
        let local_ns = self.clock.to_local_ns(now_ns);
        let ports = network.get_relay(self.id).ports.iter();
        let private_key = self.private_key.clone();
        let mut core =
            RelayCore::new(local_ns, self.id, network.clone(), private_key, random.random());
        core.confirm_network();
        self.process = Some(Box::new(Process {
            forwarder: Forwarder::new(local_ns, network, self.id),
            core,
            monitors: ports
                .map(|&direction| ScheduleMonitor::new(network.get_schedule(direction)))
                .collect(),
            events: VecDeque::new(),
            connections: BTreeMap::new(),
            frame_round_trips: FrameRoundTrips::new(now_ns),
            timeout_ns: 0,
            overdue_timeout_count: 0,
            planted_delay_ns: 0,
            operator_call: None,
        }));
        self.wake_ns = now_ns;
    }

    /// Kills the process. In half of the crashes the host loses power, so no connection is closed.
    pub(crate) fn crash_process(&mut self, now_ns: u64, environment: &mut Environment) {
        let Some(process) = self.process.take() else { return };
        for port in (0..self.wires.len()).map(PortIndex::from_index) {
            environment
                .counters
                .add_link(&process.forwarder.get_statistics(port).unwrap_or_default());
        }
        if environment.random.random() {
            for &connection in process.connections.values() {
                environment.send_to_client(now_ns, connection, ClientInput::Disconnected);
            }
        }
        self.inbound_cells.iter_mut().for_each(VecDeque::clear);
        self.next_arrivals_ns.fill(u64::MAX);
        self.resume_ns = None;
        self.wake_ns = now_ns;
    }

    pub(crate) fn pause_process(&mut self, resume_ns: u64) {
        if self.process.is_some() {
            self.resume_ns = self.resume_ns.max(Some(resume_ns));
            self.wake_ns = self.wake_ns.max(resume_ns);
        }
    }

    /// Makes the present stall, if any, the last one.
    pub(crate) fn end_stalls(&mut self) {
        self.stalls = None;
        self.pause_process(self.wake_ns);
    }

    pub(crate) fn set_clock_drift(&mut self, now_ns: u64, drift_ppm: f64) {
        self.clock.set_drift(now_ns, drift_ppm);
        if let Some(process) = &mut self.process {
            // The clock no longer gives its earlier readings.
            process.frame_round_trips.measured_ns = now_ns;
        }
        self.request_wake(now_ns);
    }

    /// Queues `input`, which arrives at `arrival_ns` unless its priority defers it.
    pub(crate) fn push_input(&mut self, arrival_ns: u64, input: RelayInput) {
        let arrival_ns = self.compute_read_ns(arrival_ns);
        match input {
            RelayInput::Client(ReplayOutput::Request(connection, _, priority)) => {
                self.inputs.push_item(arrival_ns, connection, priority, input)
            }
            RelayInput::Client(ReplayOutput::Disconnect(connection)) => {
                self.inputs.push_item(arrival_ns, connection, Priority::Normal, input)
            }
            _ => self.inputs.push_urgent(arrival_ns, input),
        }
        self.request_wake(arrival_ns);
    }

    fn request_wake(&mut self, time_ns: u64) {
        let due_ns = self.wake_ns.min(time_ns).max(self.resume_ns.unwrap_or(0));
        self.wake_ns = self.stalls.as_ref().map_or(due_ns, |stalls| stalls.get_resume_ns(due_ns));
    }

    /// Runs everything that is due at `now_ns`.
    pub(crate) fn run_events(&mut self, now_ns: u64, environment: &mut Environment) {
        let mut process = self.process.take();
        let mut has_input = false;
        while let Some(input) = self.inputs.pop_arrived(now_ns) {
            self.handle_input(process.as_deref_mut(), now_ns, input, environment);
            has_input = true;
        }
        self.wake_ns = self.inputs.get_next_arrival_ns();
        let Some(mut process) = process else { return };
        let local_ns = self.clock.to_local_ns(now_ns);
        let prepare_ns = self.run_pacer(&mut process, now_ns, environment);
        has_input |= self.forward_events(&mut process, now_ns, environment);
        if has_input || process.timeout_ns <= local_ns {
            self.run_core(&mut process, now_ns, environment);
        }
        let event_ns = process.events.front().map_or(u64::MAX, |(due_ns, _)| *due_ns);
        let timer_ns = self.clock.to_virtual_ns(prepare_ns.min(process.timeout_ns));
        self.request_wake(timer_ns.min(event_ns).max(now_ns + 1));
        self.process = Some(process);
    }
}
