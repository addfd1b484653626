//! The control layers of all relays and the clients that submit to them, on a few threads.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use flatwire_control::messages::{
    Instruction, Operation, OperationResult, OperationToken, Presence,
};
use flatwire_control::{ControlOutput, EdgeInput, RelayControl};
use flatwire_crypto::PrivateKey;
use flatwire_model::{
    ControlPriority, EndpointId, ExpectedRevision, FlowChange, FlowClass, FlowPut, FlowSpec,
    NS_PER_MS, Network, NodeId, OutboundRecord, PlannerId, PortIndex, Refusal, RelayId,
};

use crate::planners::PlannerSocket;

/// A thread handles its input at this interval, as a relay does once in each tick.
const TICK: Duration = Duration::from_millis(1);

/// The time after which a crashed relay's neighbors take its links out of service.
const SILENCE_TIMEOUT_NS: u64 = 100 * NS_PER_MS;
/// The time between the submission of a storm and its start.
const START_DELAY_NS: u64 = 500 * NS_PER_MS;

/// An open, and its close if it has a lifetime.
pub(crate) struct Setup {
    pub name: String,
    pub spec: FlowSpec,
    /// From the start of its storm.
    pub offset_ns: u64,
    /// From the grant to the close.
    pub lifetime_ns: Option<u64>,
}

/// The outcome of an open.
pub(crate) struct Answer {
    pub result: OperationResult,
    pub latency_ns: u64,
}

/// A put of a client. The answer of its open is reported once its close has one too.
struct Request {
    source: EndpointId,
    put: FlowPut,
    due_ns: u64,
    lifetime_ns: Option<u64>,
    open_answer: Option<Answer>,
}

enum Input {
    Record { port: PortIndex, priority: ControlPriority, body: Vec<u8> },
    Request(Box<Request>),
    Crash,
    LinkFailure(PortIndex),
}

/// An input, with the time at which its relay gets it.
type Event = (u64, RelayId, Input);

struct Shared {
    network: Arc<Network>,
    start: Instant,
    /// Relay `i` belongs to thread `i % queues.len()`.
    queues: Vec<Sender<Event>>,
    registered_count: AtomicUsize,
    /// For each planner, in both directions.
    datagram_counts: Vec<AtomicU64>,
    /// For each planner, the payloads that it has sent.
    sent_bytes: Vec<AtomicU64>,
    next_request_id: AtomicU64,
    /// The relay that crashes, and when.
    crash: OnceLock<(RelayId, u64)>,
    /// The class of a flow and the time, whenever an ingress has switched to new routes.
    reroutes: Mutex<Vec<(FlowClass, u64)>>,
}

impl Shared {
    fn read_time_ns(&self) -> u64 {
        self.start.elapsed().as_nanos() as u64
    }

    fn send_event(&self, event: Event) {
        // The threads end one after another.
        let _ = self.queues[event.1.to_index() % self.queues.len()].send(event);
    }

    fn has_crashed(&self, now_ns: u64, relay: RelayId) -> bool {
        self.crash.get().is_some_and(|&(crashed, crash_ns)| crashed == relay && crash_ns <= now_ns)
    }

    fn create_put(&self, name: String, change: FlowChange) -> FlowPut {
        let request_id = Some(self.next_request_id.fetch_add(1, Ordering::Relaxed));
        FlowPut { name, change, expected: Default::default(), request_id, is_sole_home: false }
    }
}

/// Dropping it ends the threads.
pub(crate) struct Relays {
    shared: Arc<Shared>,
    answers: Receiver<Answer>,
    /// A thread runs while another owner of this value exists.
    _lifetime: Arc<()>,
}

impl Relays {
    pub(crate) fn start(
        network: &Arc<Network>,
        keys: Vec<PrivateKey>,
        mut sockets: Vec<PlannerSocket>,
    ) -> Self {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
        let (queues, receivers): (_, Vec<_>) = (0..thread_count).map(|_| channel()).unzip();
        let shared = Arc::new(Shared {
            network: network.clone(),
            start: Instant::now(),
            queues,
            registered_count: AtomicUsize::new(0),
            datagram_counts: sockets.iter().map(|_| AtomicU64::new(0)).collect(),
            sent_bytes: sockets.iter().map(|_| AtomicU64::new(0)).collect(),
            next_request_id: AtomicU64::new(1 << 62),
            crash: OnceLock::new(),
            reroutes: Mutex::default(),
        });
        let ((answer_sender, answers), lifetime) = (channel(), Arc::new(()));
        for (thread_index, events) in receivers.into_iter().enumerate() {
            let mut controls = BTreeMap::new();
            for (index, key) in keys.iter().enumerate().skip(thread_index).step_by(thread_count) {
                let (id, seed) = (RelayId::from_index(index), flatwire_crypto::generate_seed());
                let mut control = RelayControl::new(0, id, network.clone(), key.clone(), seed);
                for port in (0..network.get_relay(id).ports.len()).map(PortIndex::from_index) {
                    control.handle_link_state(0, port, true);
                }
                controls.insert(id, control);
            }
            let is_local = |socket: &mut PlannerSocket| {
                controls.contains_key(&network.get_host_relay(NodeId::Planner(socket.id)))
            };
            let mut thread = RelayThread {
                sockets: sockets.extract_if(.., is_local).collect(),
                timers: controls.keys().map(|&id| (id, 0)).collect(),
                controls,
                shared: shared.clone(),
                inputs: BTreeMap::new(),
                input_count: 0,
                requests: HashMap::new(),
                revisions: HashMap::new(),
                answers: answer_sender.clone(),
            };
            let lifetime = Arc::downgrade(&lifetime);
            let builder = std::thread::Builder::new().name("relays".into());
            let spawned = builder.spawn(move || {
                while lifetime.strong_count() > 0 {
                    thread.run_tick(&events);
                    std::thread::sleep(TICK);
                }
            });
            spawned.expect("the relay threads can be started");
        }
        Self { shared, answers, _lifetime: lifetime }
    }

    pub(crate) fn is_registered(&self) -> bool {
        self.shared.registered_count.load(Ordering::Relaxed) >= self.shared.network.relays.len()
    }

    pub(crate) fn count_datagrams(&self, planner: PlannerId) -> u64 {
        self.shared.datagram_counts[planner.to_index()].load(Ordering::Relaxed)
    }

    pub(crate) fn count_sent_bytes(&self, planner: PlannerId) -> u64 {
        self.shared.sent_bytes[planner.to_index()].load(Ordering::Relaxed)
    }

    /// Crashes `relay` at `offset_ns` of a storm that is submitted now, and returns that time.
    pub(crate) fn schedule_crash(&self, relay: RelayId, offset_ns: u64) -> u64 {
        let (shared, network) = (&self.shared, &self.shared.network);
        let crash_ns = shared.read_time_ns() + START_DELAY_NS + offset_ns;
        shared.send_event((crash_ns, relay, Input::Crash));
        for &direction in &network.get_relay(relay).ports {
            let input = Input::LinkFailure(network.get_port(direction.to_reverse()));
            shared.send_event((
                crash_ns + SILENCE_TIMEOUT_NS,
                network.get_receiver(direction),
                input,
            ));
        }
        let _ = shared.crash.set((relay, crash_ns));
        crash_ns
    }

    /// Takes the class and time of each switch of an ingress to new routes.
    pub(crate) fn take_reroutes(&self) -> Vec<(FlowClass, u64)> {
        std::mem::take(&mut self.shared.reroutes.lock().expect("a panic ends the process"))
    }

    /// Submits each of `setups` at its time to a home of its source, and waits for their closes.
    pub(crate) fn run_setups(&self, setups: Vec<Setup>) -> Vec<Answer> {
        let (shared, setup_count) = (&self.shared, setups.len());
        let start_ns = shared.read_time_ns() + START_DELAY_NS;
        for Setup { name, spec, offset_ns, lifetime_ns } in setups {
            let (source, due_ns) = (spec.source, start_ns + offset_ns);
            let put = shared.create_put(name, FlowChange::Open(spec));
            let request = Request { source, put, due_ns, lifetime_ns, open_answer: None };
            let home = shared.network.get_endpoint(source).home_relays[0];
            shared.send_event((due_ns, home, Input::Request(Box::new(request))));
        }
        self.answers.iter().take(setup_count).collect()
    }
}

struct RelayThread {
    shared: Arc<Shared>,
    controls: BTreeMap<RelayId, RelayControl>,
    /// The next timeout of each relay.
    timers: BTreeMap<RelayId, u64>,
    sockets: Vec<PlannerSocket>,
    /// By time, and then in the order of arrival.
    inputs: BTreeMap<(u64, u64), (RelayId, Input)>,
    input_count: u64,
    requests: HashMap<OperationToken, (RelayId, Box<Request>)>,
    /// What each client knows of the ledger.
    revisions: HashMap<EndpointId, ExpectedRevision>,
    answers: Sender<Answer>,
}

impl RelayThread {
    fn run_tick(&mut self, events: &Receiver<Event>) {
        let now_ns = self.shared.read_time_ns();
        for (due_ns, relay, input) in events.try_iter() {
            self.input_count += 1;
            self.inputs.insert((due_ns, self.input_count), (relay, input));
        }
        let due_timers = self.timers.iter().filter(|(_, timer_ns)| **timer_ns <= now_ns);
        let mut active_relays = BTreeSet::from_iter(due_timers.map(|(&relay, _)| relay));
        while let Some(entry) = self.inputs.first_entry().filter(|entry| entry.key().0 <= now_ns) {
            let ((_, number), (relay, input)) = entry.remove_entry();
            let Some(control) = self.controls.get_mut(&relay) else {
                if let Input::Request(request) = input {
                    self.retry_at_other_home(now_ns, relay, request);
                }
                continue;
            };
            active_relays.insert(relay);
            match input {
                Input::Crash => {
                    self.controls.remove(&relay);
                    self.timers.remove(&relay);
                    active_relays.remove(&relay);
                    let requests = self.requests.extract_if(|_, (home, _)| *home == relay);
                    for (_, (_, request)) in Vec::from_iter(requests) {
                        self.retry_at_other_home(now_ns, relay, request);
                    }
                }
                Input::LinkFailure(port) => control.handle_link_state(now_ns, port, false),
                Input::Record { port, priority, body } => {
                    control.handle_record(now_ns, port, priority, &body)
                }
                Input::Request(mut request) => {
                    request.put.expected = *self.revisions.entry(request.source).or_default();
                    let (source, put) = (request.source, request.put.clone());
                    let operation = Operation::Put { source, put, is_id_ambiguous: false };
                    control.submit_operation(now_ns, OperationToken(number), operation);
                    self.requests.insert(OperationToken(number), (relay, request));
                }
            }
        }
        for socket in &mut self.sockets {
            let relay = self.shared.network.get_host_relay(NodeId::Planner(socket.id));
            while let Ok(datagram) = socket.from_planner.try_recv() {
                let count = &self.shared.datagram_counts[socket.id.to_index()];
                count.fetch_add((!datagram.is_watermark()).into(), Ordering::Relaxed);
                self.shared.sent_bytes[socket.id.to_index()]
                    .fetch_add(datagram.payload.len() as u64, Ordering::Relaxed);
                active_relays.insert(relay);
                let control = self.controls.get_mut(&relay).expect("the relay is on this thread");
                control.handle_planner_datagram(now_ns, datagram);
            }
        }
        active_relays.into_iter().for_each(|relay| self.drain_relay(now_ns, relay));
    }

    /// Passes `request` from the `crashed` home of its source to the other one, or else ends it.
    fn retry_at_other_home(&self, now_ns: u64, crashed: RelayId, request: Box<Request>) {
        let homes = &self.shared.network.get_endpoint(request.source).home_relays;
        match homes.iter().find(|&&home| home != crashed) {
            Some(&home) => self.shared.send_event((now_ns, home, Input::Request(request))),
            None => {
                let relay = self.shared.network.get_relay(crashed).name.clone();
                let result = OperationResult::Refused(Refusal::Installation { relay });
                let answer = request.open_answer.unwrap_or(Answer { result, latency_ns: 0 });
                let _ = self.answers.send(answer);
            }
        }
    }

    fn drain_relay(&mut self, now_ns: u64, relay: RelayId) {
        let (shared, mut results) = (&self.shared, Vec::new());
        let control = self.controls.get_mut(&relay).expect("the relay is on this thread");
        control.handle_timeout(now_ns);
        while let Some(output) = control.poll_output(now_ns) {
            match output {
                ControlOutput::Record(OutboundRecord::Control { path, priority, body }) => {
                    let (network, mut receiver, mut due_ns) = (&shared.network, relay, now_ns);
                    let (mut last_direction, mut is_lost) = (None, false);
                    for port in path {
                        is_lost |= shared.has_crashed(due_ns, receiver);
                        let direction = network.get_relay(receiver).ports[port.to_index()];
                        due_ns += network.get_link(direction).latency_ns
                            + network.get_schedule(direction).period_ns() / 2;
                        (receiver, last_direction) =
                            (network.get_receiver(direction), Some(direction));
                    }
                    let direction = last_direction.expect("a path has a hop");
                    let (port, body) = (network.get_port(direction.to_reverse()), body.to_vec());
                    if !is_lost {
                        shared.send_event((
                            due_ns,
                            receiver,
                            Input::Record { port, priority, body },
                        ));
                    }
                }
                ControlOutput::PlannerDatagram(datagram) => {
                    let is_destination = |socket: &&PlannerSocket| {
                        datagram.destination == NodeId::Planner(socket.id)
                    };
                    if let Some(socket) = self.sockets.iter().find(is_destination) {
                        shared.datagram_counts[socket.id.to_index()]
                            .fetch_add(1, Ordering::Relaxed);
                        // A full queue is a lost datagram.
                        let _ = socket.to_planner.try_send(datagram);
                    }
                }
                ControlOutput::ClientQuery { handle, clients } => {
                    let answer = vec![Presence::Connected { silence_ms: 0 }; clients.len()];
                    control.send_client_presence(now_ns, handle, answer);
                }
                ControlOutput::Edge(EdgeInput::Registered { .. }) => {
                    shared.registered_count.fetch_add(1, Ordering::Relaxed);
                }
                ControlOutput::Edge(EdgeInput::Instruction(Instruction::Install {
                    grant,
                    is_ingress_enabled: true,
                })) if grant.version > 1
                    && grant.iter_routes().next().is_some_and(|route| route.ingress == relay) =>
                {
                    let mut reroutes = shared.reroutes.lock().expect("a panic ends the process");
                    reroutes.push((grant.spec.class, now_ns));
                }
                ControlOutput::Edge(EdgeInput::OperationResult { token, result }) => {
                    results.push((token, result))
                }
                _ => {}
            }
        }
        self.timers.insert(relay, control.poll_timeout().unwrap_or(u64::MAX));
        for (token, result) in results {
            let (_, request) = self.requests.remove(&token).expect("each operation has one result");
            self.handle_result(now_ns, relay, request, result);
        }
    }

    /// Repeats `request`, schedules its close, or reports its answer.
    fn handle_result(
        &mut self,
        now_ns: u64,
        relay: RelayId,
        mut request: Box<Request>,
        result: OperationResult,
    ) {
        let (expected, mut next_ns) = (self.revisions.entry(request.source).or_default(), now_ns);
        let latency_ns = now_ns - request.due_ns;
        match (result, request.lifetime_ns) {
            (OperationResult::StaleRevision(revision), _) => {
                expected.observe_stale_attempt(request.put.expected, revision)
            }
            (OperationResult::Pending, _) => {}
            (result @ OperationResult::Granted(flow), Some(lifetime_ns)) => {
                expected.observe_grant(flow);
                request.open_answer = Some(Answer { result, latency_ns });
                request.put =
                    self.shared.create_put(request.put.name, FlowChange::Close(Some(flow)));
                next_ns += lifetime_ns;
            }
            (result, _) => {
                let answer = request.open_answer.unwrap_or(Answer { result, latency_ns });
                return drop(self.answers.send(answer));
            }
        }
        self.shared.send_event((next_ns, relay, Input::Request(request)));
    }
}
