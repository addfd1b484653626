//! Real planners and relay control layers, joined in memory, in virtual time. A hop takes 1 ms.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use flatwire_config::NodeConfig;
use flatwire_control::messages::{
    ClientKey, Instruction, Operation, OperationResult, OperationToken, PlannerReply, Presence,
};
use flatwire_control::{ControlOutput, EdgeInput, RelayControl};
use flatwire_crypto::PrivateKey;
use flatwire_model::{
    ControlDatagram, FlowId, Grant, NS_PER_MS, Network, NodeId, OutboundRecord, PlannerId, RelayId,
};
use flatwire_planner::{
    PlannerHandle, PlannerOptions, SimulatedWriteTimes, Storage, start_planner,
};
use flatwire_sys::vm_generation::VmGeneration;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::mpsc;

use crate::disk::Disk;

pub(crate) struct TestRelay {
    pub control: RelayControl,
    pub incarnation: Option<u64>,
    /// The installed grants, and whether the ingress is enabled.
    pub flows: BTreeMap<FlowId, (Arc<Grant>, bool)>,
    pub planner_reply: Option<PlannerReply>,
    /// The clients that it reports as connected.
    pub clients: BTreeSet<ClientKey>,
}

pub(crate) struct TestPlanner {
    pub handle: PlannerHandle,
    pub inbound: mpsc::Sender<ControlDatagram>,
    outbound: mpsc::Receiver<ControlDatagram>,
    /// The sent datagrams, each with the time at which it reaches the relay.
    delayed: Vec<(u64, ControlDatagram)>,
}

pub(crate) struct SlowLine {
    pub destination: PlannerId,
    pub bytes_per_ms: u64,
    pub busy_until_ms: u64,
}

pub(crate) struct Cluster {
    pub network: Arc<Network>,
    pub now_ms: u64,
    pub relays: BTreeMap<RelayId, TestRelay>,
    pub planners: BTreeMap<PlannerId, TestPlanner>,
    pub disks: BTreeMap<PlannerId, Disk>,
    /// Nodes whose datagrams are dropped, with no change of the link state.
    pub partitioned: BTreeSet<NodeId>,
    /// Planners whose datagrams reach only each other and `snapshot`.
    pub separated_planners: BTreeSet<PlannerId>,
    /// A process that sends nothing. It hears from `separated_planners`, as if its clock stood still.
    pub snapshot: Option<(PlannerId, TestPlanner)>,
    /// The time for which the datagrams from a planner are delayed.
    pub planner_delays_ms: BTreeMap<PlannerId, u64>,
    /// Limits the rate at which the other planners reach one.
    pub slow_line: Option<SlowLine>,
    pub lost_planners: BTreeSet<PlannerId>,
    /// The planners that read their keys from a directory.
    pub node_configs: BTreeMap<PlannerId, NodeConfig>,
    /// The mock VMClock device of each planner that has one.
    pub vmclock_devices: BTreeMap<PlannerId, PathBuf>,
    /// Applies to the planners that start later.
    pub search_time: Duration,
    /// Applies to the planners that start later.
    pub write_times: SimulatedWriteTimes,
    /// The Unix time at which `now_ms` was 0, for the planners that start later.
    pub start_unix_time_ms: Option<u64>,
    pub results: BTreeMap<OperationToken, OperationResult>,
    /// The time, destination and size of every datagram that a planner sent.
    pub trace: Vec<(u64, NodeId, usize)>,
    records: Vec<(RelayId, OutboundRecord)>,
    operations: BTreeMap<OperationToken, Operation>,
    token_count: u64,
    rng: ChaCha8Rng,
}

pub(crate) fn derive_key(node: NodeId) -> PrivateKey {
    PrivateKey::from_bytes(match node {
        NodeId::Relay(relay) => [relay.0 as u8 + 1; 32],
        NodeId::Planner(planner) => [planner.0 + 101; 32],
    })
}

impl Cluster {
    /// Starts all relays and initialized planners, and waits until every relay has registered.
    pub(crate) async fn start(network: Network, seed: u64) -> Self {
        let mut cluster = Self {
            network: Arc::new(network),
            now_ms: 0,
            relays: BTreeMap::new(),
            planners: BTreeMap::new(),
            disks: BTreeMap::new(),
            partitioned: BTreeSet::new(),
            separated_planners: BTreeSet::new(),
            snapshot: None,
            planner_delays_ms: BTreeMap::new(),
            slow_line: None,
            lost_planners: BTreeSet::new(),
            node_configs: BTreeMap::new(),
            vmclock_devices: BTreeMap::new(),
            search_time: Duration::ZERO,
            write_times: SimulatedWriteTimes::default(),
            start_unix_time_ms: None,
            results: BTreeMap::new(),
            trace: Vec::new(),
            records: Vec::new(),
            operations: BTreeMap::new(),
            token_count: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        (0..cluster.network.relays.len())
            .for_each(|index| cluster.start_relay(RelayId::from_index(index)));
        for id in cluster.list_planners() {
            let disk = cluster.disks.entry(id).or_default().clone();
            Storage::open_backend(disk).unwrap().initialize(&cluster.network).unwrap();
            cluster.start_planner(id);
        }
        cluster
            .wait_until(2_000, |cluster| {
                cluster.relays.values().all(|relay| relay.incarnation.is_some())
            })
            .await;
        cluster
    }

    pub(crate) fn list_planners(&self) -> Vec<PlannerId> {
        (0..self.network.planners.len()).map(PlannerId::from_index).collect()
    }

    pub(crate) fn start_planner(&mut self, id: PlannerId) {
        let storage = Storage::open_backend(self.disks.entry(id).or_default().clone()).unwrap();
        let key = derive_key(NodeId::Planner(id));
        let mut options = PlannerOptions::new(id, self.network.clone(), key, self.rng.random());
        options.simulated_search_time = self.search_time;
        options.simulated_unix_time_ms = self.start_unix_time_ms.map_or(0, |ms| ms + self.now_ms);
        options.simulated_write_times = self.write_times;
        options.node_config = self.node_configs.get(&id).cloned();
        if let Some(config) = &options.node_config {
            let public_key = self.network.planners[id.to_index()].public_key;
            options.private_key = config.load_key(public_key).unwrap().to_private_key();
        }
        options.lost_planners = self.lost_planners.clone();
        if let Some(device) = self.vmclock_devices.get(&id) {
            options.vm_generation = VmGeneration::open_device(device).unwrap();
        }
        let (inbound, inbound_receiver) = mpsc::channel(8_192);
        let (outbound_sender, outbound) = mpsc::channel(8_192);
        let handle = start_planner(options, storage, inbound_receiver, outbound_sender);
        self.planners.insert(id, TestPlanner { handle, inbound, outbound, delayed: Vec::new() });
    }

    /// Stops a planner. What it writes while it shuts down does not reach its disk.
    pub(crate) fn crash_planner(&mut self, id: PlannerId) {
        self.disks.insert(id, self.disks[&id].copy_contents());
        self.planners.remove(&id);
    }

    pub(crate) fn start_relay(&mut self, id: RelayId) {
        let key = derive_key(NodeId::Relay(id));
        let control =
            RelayControl::new(self.get_now_ns(), id, self.network.clone(), key, self.rng.random());
        let relay = TestRelay {
            control,
            incarnation: None,
            flows: BTreeMap::new(),
            planner_reply: None,
            clients: BTreeSet::new(),
        };
        self.relays.insert(id, relay);
        self.report_links(id);
    }

    pub(crate) fn crash_relay(&mut self, id: RelayId) {
        self.relays.remove(&id);
        self.report_links(id);
    }

    pub(crate) fn report_links(&mut self, id: RelayId) {
        let (network, now_ns) = (self.network.clone(), self.get_now_ns());
        for direction in
            network.get_relay(id).ports.iter().flat_map(|port| [*port, port.to_reverse()])
        {
            let is_in_service = self.relays.contains_key(&network.get_receiver(direction));
            if let Some(relay) = self.relays.get_mut(&network.get_sender(direction)) {
                relay.control.handle_link_state(now_ns, network.get_port(direction), is_in_service);
            }
        }
    }

    pub(crate) fn get_now_ns(&self) -> u64 {
        self.now_ms * NS_PER_MS
    }

    /// Returns the ready leader with the highest term.
    pub(crate) fn find_leader(&self) -> Option<PlannerId> {
        let leaders = self.planners.iter().filter(|(_, planner)| planner.handle.is_leader());
        leaders.max_by_key(|(_, planner)| planner.handle.get_status().version).map(|(id, _)| *id)
    }

    /// Submits `operation`, and repeats it after `StaleRevision` as a client does.
    pub(crate) fn submit_operation(
        &mut self,
        relay: RelayId,
        operation: Operation,
    ) -> OperationToken {
        let token = self.submit_attempt(relay, operation.clone());
        self.operations.insert(token, operation);
        token
    }

    /// Submits `operation` once.
    pub(crate) fn submit_attempt(
        &mut self,
        relay: RelayId,
        operation: Operation,
    ) -> OperationToken {
        self.token_count += 1;
        let (token, now_ns) = (OperationToken(self.token_count), self.get_now_ns());
        self.relays.get_mut(&relay).unwrap().control.submit_operation(now_ns, token, operation);
        token
    }

    pub(crate) async fn wait_for_result(&mut self, token: OperationToken) -> OperationResult {
        self.wait_until(60_000, |cluster| cluster.results.contains_key(&token)).await;
        self.results[&token].clone()
    }

    pub(crate) async fn run_operation(
        &mut self,
        relay: RelayId,
        operation: Operation,
    ) -> OperationResult {
        let token = self.submit_operation(relay, operation);
        self.wait_for_result(token).await
    }

    #[track_caller]
    pub(crate) fn wait_until(
        &mut self,
        timeout_ms: u64,
        condition: impl Fn(&Self) -> bool,
    ) -> impl Future<Output = ()> {
        let (caller, deadline_ms) = (std::panic::Location::caller(), self.now_ms + timeout_ms);
        async move {
            while !condition(self) {
                assert!(
                    self.now_ms < deadline_ms,
                    "{caller}: condition is false after {timeout_ms} ms"
                );
                self.advance_time(1).await;
            }
        }
    }

    pub(crate) async fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            tokio::time::sleep(Duration::from_millis(1)).await;
            self.run_tick();
        }
    }

    /// Runs only the relays for `duration_ms`, then advances the planners' clock in one step.
    pub(crate) async fn stall_planners(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_tick());
        tokio::time::advance(Duration::from_millis(duration_ms)).await;
    }

    fn run_tick(&mut self) {
        self.now_ms += 1;
        self.forward_records();
        self.drain_planners();
        self.relays
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|id| self.drain_relay(id));
    }

    fn forward_records(&mut self) {
        let now_ns = self.get_now_ns();
        for (sender, record) in std::mem::take(&mut self.records) {
            let OutboundRecord::Control { mut path, priority, body } = record else { continue };
            let direction = self.network.get_relay(sender).ports[path.remove(0).to_index()];
            let receiver = self.network.get_receiver(direction);
            let is_cut =
                [sender, receiver].iter().any(|id| self.partitioned.contains(&NodeId::Relay(*id)));
            let Some(relay) = self.relays.get_mut(&receiver).filter(|_| !is_cut) else { continue };
            if path.is_empty() {
                let port = self.network.get_port(direction.to_reverse());
                relay.control.handle_record(now_ns, port, priority, &body);
            } else {
                self.records.push((receiver, OutboundRecord::Control { path, priority, body }));
            }
        }
    }

    fn drain_planners(&mut self) {
        let now_ns = self.get_now_ns();
        for (id, planner) in &mut self.planners {
            let due_ms = self.now_ms + self.planner_delays_ms.get(id).unwrap_or(&0);
            while let Ok(datagram) = planner.outbound.try_recv() {
                self.trace.push((self.now_ms, datagram.destination, datagram.payload.len()));
                let due_ms = match &mut self.slow_line {
                    Some(line) if datagram.destination == NodeId::Planner(line.destination) => {
                        let transfer_ms = datagram.payload.len() as u64 / line.bytes_per_ms;
                        line.busy_until_ms = line.busy_until_ms.max(due_ms) + transfer_ms;
                        line.busy_until_ms
                    }
                    _ => due_ms,
                };
                planner.delayed.push((due_ms, datagram));
            }
            for (_, datagram) in
                planner.delayed.extract_if(.., |(due_ms, _)| *due_ms <= self.now_ms)
            {
                let is_separated = matches!(datagram.destination,
                    NodeId::Planner(peer) if self.separated_planners.contains(&peer));
                if is_separated != self.separated_planners.contains(id) {
                    if let Some((snapshot_id, snapshot)) = &self.snapshot
                        && datagram.destination == NodeId::Planner(*snapshot_id)
                    {
                        let _ = snapshot.inbound.try_send(datagram);
                    }
                    continue;
                }
                let relay = self.relays.get_mut(&self.network.get_host_relay(datagram.source));
                if let Some(relay) = relay.filter(|_| !self.partitioned.contains(&datagram.source))
                {
                    relay.control.handle_planner_datagram(now_ns, datagram);
                }
            }
        }
    }

    fn drain_relay(&mut self, id: RelayId) {
        let now_ns = self.get_now_ns();
        let relay = self.relays.get_mut(&id).unwrap();
        relay.control.handle_timeout(now_ns);
        while let Some(output) = relay.control.poll_output(now_ns) {
            match output {
                ControlOutput::Record(record) => self.records.push((id, record)),
                ControlOutput::PlannerDatagram(datagram) => {
                    if let NodeId::Planner(planner) = datagram.destination
                        && let Some(planner) = self.planners.get(&planner)
                        && !self.partitioned.contains(&datagram.destination)
                    {
                        let _ = planner.inbound.try_send(datagram);
                    }
                }
                ControlOutput::PlannerReply { result, .. } => relay.planner_reply = result.ok(),
                ControlOutput::Edge(EdgeInput::OperationResult { token, result }) => {
                    if let OperationResult::StaleRevision(revision) = result
                        && let Some(operation) = self.operations.get_mut(&token)
                        && let Operation::Put { put, .. } = operation
                    {
                        put.expected.observe_stale_attempt(put.expected, revision);
                        relay.control.submit_operation(now_ns, token, operation.clone());
                    } else {
                        assert_eq!(self.results.insert(token, result), None);
                    }
                }
                ControlOutput::ClientQuery { handle, clients } => {
                    let answer =
                        clients.iter().map(|client| match relay.clients.contains(client) {
                            true => Presence::Connected { silence_ms: 0 },
                            false => Presence::Absent,
                        });
                    relay.control.send_client_presence(now_ns, handle, answer.collect());
                }
                ControlOutput::Edge(input) => relay.handle_input(input),
                _ => {}
            }
        }
    }
}

impl TestRelay {
    fn handle_input(&mut self, input: EdgeInput) {
        match input {
            EdgeInput::Instruction(Instruction::Install { grant, is_ingress_enabled }) => {
                self.flows.insert(grant.flow, (grant, is_ingress_enabled));
            }
            EdgeInput::Instruction(instruction) => drop(self.flows.remove(&instruction.get_flow())),
            EdgeInput::Registered { incarnation, .. } => self.incarnation = Some(incarnation),
            _ => {}
        }
    }
}
