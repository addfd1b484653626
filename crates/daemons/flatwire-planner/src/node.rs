//! Starting, observing and stopping one planner.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flatwire_config::{NodeConfig, SignedNetwork};
use flatwire_control::messages::PlannerStatus;
use flatwire_control::operator::compress_network;
use flatwire_control::{ReplyHandle, Transport};
use flatwire_crypto::PrivateKey;
use flatwire_model::{ControlDatagram, Network, NodeId, PlannerId, RelayId};
use flatwire_sys::vm_generation::VmGeneration;
use futures_util::{FutureExt, StreamExt, stream};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::activity::ActivityRecorder;
use crate::boot::{self, BootGate, Poller};
use crate::clock::Clock;
use crate::epoch::FirstFlow;
use crate::executor::Executor;
use crate::raft::membership::reconcile_membership;
use crate::raft::{
    ElectionDelay, Failover, LogStore, PeerServer, Raft, RollbackCheck, Runtime, SharedReplica,
    StateMachine, VersionKeys, compute_heartbeat_interval_ms, list_members, wait_for_read_barrier,
    wait_for_slower_network,
};
use crate::rpc::{RpcClient, RpcDriver};
use crate::service::{IncomingRequest, KnownVersion, Resources, Service, SharedKnownVersion};
use crate::storage::Writer;
use crate::{Backup, LedgerState, PlannerError, Storage};

/// Further requests are dropped, and their senders retry after a timeout.
const MAX_QUEUED_REQUEST_COUNT: usize = 16_384;
const MAX_CONCURRENT_PEER_REQUEST_COUNT: usize = 1_024;
const MAX_QUEUED_HINT_COUNT: usize = 16;
const BACKUP_TIMEOUT: Duration = Duration::from_secs(10);

/// The durations of a simulated disk's writes.
#[derive(Clone, Copy, Debug, Default)]
pub struct SimulatedWriteTimes {
    /// For a vote.
    pub vote: Duration,
    /// For log entries.
    pub append: Duration,
}

/// The identity and settings of a planner.
pub struct PlannerOptions {
    /// Its position in the network's planners.
    pub id: PlannerId,
    /// Used to reach other nodes until the ledger holds a later version.
    pub network: Arc<Network>,
    /// The key that the network lists for it.
    pub private_key: PrivateKey,
    /// The source of all randomness. It must be secret and differ on each boot.
    pub seed: [u8; 32],
    /// With `None` the planner starts no thread and reads no wall clock, so that a simulation
    /// replays; disk writes and route searches then block the runtime.
    pub search_thread_count: Option<usize>,
    /// The virtual time that one route search takes if `search_thread_count` is `None`.
    pub simulated_search_time: Duration,
    /// The Unix time at the start if `search_thread_count` is `None`.
    pub simulated_unix_time_ms: u64,
    /// The virtual times that disk writes take.
    pub simulated_write_times: SimulatedWriteTimes,
    /// Planners whose state the boot rule does not wait for. Entries that only they hold are lost.
    pub lost_planners: BTreeSet<PlannerId>,
    /// Where to find rotated keys.
    pub node_config: Option<NodeConfig>,
    /// The planner stops when it changes.
    pub vm_generation: VmGeneration,
}

impl PlannerOptions {
    /// Creates the options of a planner that starts no thread.
    pub fn new(
        id: PlannerId,
        network: Arc<Network>,
        private_key: PrivateKey,
        seed: [u8; 32],
    ) -> Self {
        Self {
            id,
            network,
            private_key,
            seed,
            search_thread_count: None,
            simulated_search_time: Duration::ZERO,
            simulated_unix_time_ms: 0,
            simulated_write_times: SimulatedWriteTimes::default(),
            lost_planners: BTreeSet::new(),
            node_config: None,
            vm_generation: VmGeneration::default(),
        }
    }
}

/// A running planner. Dropping the handle stops it.
pub struct PlannerHandle {
    id: PlannerId,
    gate: BootGate,
    replica: SharedReplica,
    status: Arc<Mutex<PlannerStatus>>,
    known_version: SharedKnownVersion,
    rpc: RpcClient,
    fallible_tasks: JoinSet<PlannerError>,
    _other_tasks: JoinSet<()>,
}

impl PlannerHandle {
    /// Returns this planner's view of the group.
    pub fn get_status(&self) -> PlannerStatus {
        self.status.lock().clone()
    }

    /// Returns whether this planner leads and is ready to admit flows.
    pub fn is_leader(&self) -> bool {
        self.status.lock().leader == Some(self.id)
    }

    /// Reads the local replica, which may lag behind the leader's.
    pub fn read_state<T>(&self, read: impl FnOnce(&LedgerState) -> T) -> T {
        read(&self.replica.lock().state)
    }

    /// Reports a version that is proven to be committed, and this planner's key in it. The planner
    /// uses it to reach other nodes, and as leader adopts it if the ledger lacks it.
    pub fn handle_committed_network(
        &self,
        signed: &SignedNetwork,
        private_key: Option<PrivateKey>,
    ) {
        let (network, archive) = (signed.get_network(), compress_network(&signed.to_bytes()));
        *self.known_version.lock() = Some(KnownVersion { signed: signed.clone(), archive });
        self.rpc.set_network(network.clone(), private_key);
    }

    /// Copies the local replica, which may lag behind the leader's. Returns `None` until the planner
    /// has applied an entry of its current term.
    pub fn create_backup(&self) -> Option<Backup> {
        let status = self.get_status();
        let is_following = status.is_trusted && status.leader.is_some();
        Backup::from_replica(&self.replica)
            .filter(|backup| is_following && backup.term == status.version.term)
    }

    /// Copies the ledger once the replica has applied an entry that a majority has committed after
    /// this call, so the copy holds every earlier grant. Returns `None` after `BACKUP_TIMEOUT`.
    pub fn create_current_backup(&self) -> impl Future<Output = Option<Backup>> + use<> {
        let (gate, rpc, replica) = (self.gate.clone(), self.rpc.clone(), self.replica.clone());
        async move {
            tokio::time::timeout(BACKUP_TIMEOUT, wait_for_read_barrier(&gate, &rpc)).await.ok()?;
            Backup::from_replica(&replica)
        }
    }

    /// Waits until the planner stops by itself, and returns the cause.
    pub async fn wait_for_failure(&mut self) -> PlannerError {
        match self.fallible_tasks.join_next().await {
            Some(result) => result.unwrap_or_else(PlannerError::from_consensus),
            None => PlannerError::from_consensus("the failure was already reported"),
        }
    }
}

/// Starts a planner on the current tokio runtime. `inbound` and `outbound` connect it to its relay.
pub fn start_planner(
    options: PlannerOptions,
    storage: Storage,
    inbound: mpsc::Receiver<ControlDatagram>,
    outbound: mpsc::Sender<ControlDatagram>,
) -> PlannerHandle {
    let PlannerOptions {
        id,
        network,
        private_key,
        seed,
        search_thread_count,
        simulated_search_time,
        simulated_unix_time_ms,
        simulated_write_times,
        lost_planners,
        node_config,
        vm_generation,
    } = options;
    let mut rng = ChaCha20Rng::from_seed(seed);
    let clock = Clock::new(search_thread_count.is_none().then_some(simulated_unix_time_ms));
    let executor = search_thread_count
        .map_or(Executor::without_threads(simulated_search_time), Executor::with_threads);
    let version_keys = VersionKeys::new(id, &network, private_key.clone());
    let mut transport = connect_transport(id, &network, private_key, rng.random());
    if let Some(config) = &node_config {
        transport.set_alternate_keys(config.read_alternate_keys(&network, NodeId::Planner(id)));
    }
    let (driver, rpc) = RpcDriver::new(transport, network.clone(), version_keys, clock);
    let (gate, recorder, status) =
        (BootGate::default(), ActivityRecorder::default(), Arc::default());
    let replica = SharedReplica::new(recorder.clone());

    let (mut tasks, mut fallible_tasks) = (JoinSet::new(), JoinSet::new());
    let (relay_sender, relay_requests) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
    let (peer_sender, peer_requests) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
    let transport_task =
        driver.run(inbound, outbound, vm_generation, move |handle, body| match handle.peer {
            NodeId::Relay(relay) => {
                drop(relay_sender.try_send(IncomingRequest { relay, handle, body }))
            }
            NodeId::Planner(_) => drop(peer_sender.try_send((handle, body))),
        });
    fallible_tasks.spawn(transport_task.map(PlannerError::from));
    let failover = Failover {
        id,
        gate: gate.clone(),
        rpc: rpc.clone(),
        election_delay: ElectionDelay::default(),
        last_silence: Arc::default(),
        stopped_leader: Arc::default(),
        reachability: Arc::default(),
    };
    let (reachability, election_delay) =
        (failover.reachability.clone(), failover.election_delay.clone());
    let (failure_hints, hint_receiver) = mpsc::channel(MAX_QUEUED_HINT_COUNT);
    let rollback_check =
        RollbackCheck::new(rpc.clone(), reachability.clone(), lost_planners.clone());
    let server = PeerServer::new(failover.clone(), rollback_check, replica.clone());
    let peer_rpc = rpc.clone();
    tasks.spawn(Runtime::scope(rng.random(), async move {
        tokio::join!(
            serve_peers(&server, &peer_rpc, peer_requests),
            failover.clone().run(hint_receiver),
            failover.hand_over_when_isolated()
        );
    }));
    let known_version = SharedKnownVersion::default();
    let resources = Resources {
        id,
        clock,
        executor: executor.clone(),
        failure_hints,
        first_flow: FirstFlow::new(rng.random()),
        gate: gate.clone(),
        known_version: known_version.clone(),
        node_config,
        reachability,
        recorder: recorder.clone(),
        replica: replica.clone(),
        rpc: rpc.clone(),
        status: Arc::clone(&status),
    };
    tasks.spawn(Runtime::scope(rng.random(), Service::new(resources).run(relay_requests)));

    let poller = Poller {
        id,
        clock,
        network,
        known_version: known_version.clone(),
        rpc: rpc.clone(),
        lost_planners,
    };
    let consensus = run_consensus(
        poller,
        gate.clone(),
        storage,
        replica.clone(),
        executor,
        recorder,
        (election_delay, simulated_write_times),
    );
    let failed_replica = replica.clone();
    fallible_tasks.spawn(Runtime::scope(rng.random(), async move {
        let Err(error) = consensus.await;
        failed_replica.lock().divergence.clone().map_or(error, PlannerError::DivergedLedger)
    }));
    PlannerHandle {
        id,
        gate,
        replica,
        status,
        known_version,
        rpc,
        fallible_tasks,
        _other_tasks: tasks,
    }
}

/// Creates the transport and connects it to every node, so that they learn of this boot.
fn connect_transport(
    id: PlannerId,
    network: &Arc<Network>,
    private_key: PrivateKey,
    seed: [u8; 32],
) -> Transport {
    let local = NodeId::Planner(id);
    let mut transport = Transport::new(local, network.clone(), private_key, seed);
    let planners = list_members(network).into_iter().map(NodeId::Planner);
    let relays = (0..network.relays.len()).map(RelayId::from_index).map(NodeId::Relay);
    let peers =
        [NodeId::Relay(network.get_host_relay(local))].into_iter().chain(planners).chain(relays);
    peers.filter(|peer| *peer != local).for_each(|peer| transport.connect(0, peer));
    transport
}

async fn serve_peers(
    server: &PeerServer,
    rpc: &RpcClient,
    mut requests: mpsc::Receiver<(ReplyHandle, Vec<u8>)>,
) {
    stream::poll_fn(|context| requests.poll_recv(context))
        .for_each_concurrent(MAX_CONCURRENT_PEER_REQUEST_COUNT, |(handle, body)| async move {
            rpc.send_reply(handle, server.serve_request(&body).await);
        })
        .await;
}

/// Loads the stored state, passes the boot rule, and runs Raft until it fails.
async fn run_consensus(
    poller: Poller,
    gate: BootGate,
    storage: Storage,
    replica: SharedReplica,
    executor: Executor,
    recorder: ActivityRecorder,
    write_timing: (ElectionDelay, SimulatedWriteTimes),
) -> Result<std::convert::Infallible, PlannerError> {
    let writer = match executor.has_threads() {
        true => Writer::spawn_thread(storage.clone(), recorder)?,
        false => Writer::Inline(storage.clone()),
    };
    let mut log_store = LogStore::load(&storage, writer.clone())?;
    (log_store.election_delay, log_store.simulated_write_times) = write_timing;
    log_store.watermark = poller.rpc.watermark.clone();
    let mut state_machine = StateMachine::load(&storage, replica.clone(), writer, executor).await?;
    let mut successor = state_machine.create_successor();
    let mut interval_ms = compute_heartbeat_interval_ms(&poller.network);
    poller.rpc.transfer_timeouts.set_heartbeat_interval(interval_ms);
    let mut raft =
        boot::start_raft(&poller, &gate, &storage, log_store.clone(), state_machine).await?;
    let mut network_version = poller.network.version;
    loop {
        let participate = async {
            boot::wait_until_trusted(&poller, &gate, &raft).await?;
            Ok(reconcile_membership(raft.clone(), replica.clone()).await)
        };
        let network = tokio::select! {
            biased;
            error = wait_for_raft_failure(&raft) => return Err(error),
            result = participate => return result,
            network = wait_for_slower_network(interval_ms, &replica, network_version) => network,
        };
        (network_version, interval_ms) = (network.version, compute_heartbeat_interval_ms(&network));
        tracing::info!(interval_ms, "restarting Raft with another heartbeat interval");
        poller.rpc.transfer_timeouts.set_heartbeat_interval(interval_ms);
        raft.shutdown().await.map_err(PlannerError::from_consensus)?;
        state_machine = successor.await;
        successor = state_machine.create_successor();
        raft = boot::restart_raft(&poller, &gate, interval_ms, log_store.clone(), state_machine)
            .await?;
    }
}

async fn wait_for_raft_failure(raft: &Raft) -> PlannerError {
    // These metrics change only with the role, and their channel closes when Raft stops.
    let mut metrics = raft.server_metrics();
    while metrics.changed().await.is_ok() {}
    let failure = raft.metrics().borrow_watched().running_state.clone().err();
    PlannerError::from_consensus(
        failure.map_or("the Raft task ended".into(), |error| error.to_string()),
    )
}
