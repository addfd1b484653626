//! The task that owns the [`Transport`], and the handle through which other tasks use it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use flatwire_control::{ReplyHandle, RequestError, RequestId, Transport, TransportEvent};
use flatwire_crypto::PrivateKey;
use flatwire_model::{ControlDatagram, ControlPriority, LinkId, Network, NodeId};
use flatwire_sys::vm_generation::{VmGeneration, VmRestored};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::boot::Watermark;
use crate::clock::Clock;
use crate::raft::transfer_timeout::TransferTimeouts;
use crate::raft::{LatestHeartbeats, QuorumContact, VersionKeys};

/// Most inputs of one kind that are handled before datagrams are sent.
const MAX_INPUT_BATCH_COUNT: usize = 256;

pub(crate) type RpcResult = Result<Vec<u8>, RequestError>;
type ReplyCallback = Box<dyn FnOnce(RpcResult) + Send>;

enum Action {
    Request {
        peer: NodeId,
        priority: ControlPriority,
        body: Vec<u8>,
        timeout: Duration,
        callback: ReplyCallback,
    },
    UrgentRequest {
        peer: NodeId,
        body: Vec<u8>,
        timeout: Duration,
        callback: ReplyCallback,
    },
    Reply(ReplyHandle, Vec<u8>),
    SetNetwork(Arc<Network>, Option<PrivateKey>),
    SetDownLinks(Vec<LinkId>),
    ReadRoundTripLimit(NodeId, oneshot::Sender<Option<u64>>),
}

/// Queues messages for the transport task. Each caller limits its own outstanding requests.
#[derive(Clone)]
pub(crate) struct RpcClient {
    actions: mpsc::UnboundedSender<Action>,
    pub transfer_timeouts: TransferTimeouts,
    /// When a follower last acknowledged a chunk of a snapshot.
    pub last_chunk_time: Arc<Mutex<Option<Instant>>>,
    /// Whether the ledger has marked the relays as unverified since all planners were last stopped.
    pub is_restart_recorded: Arc<AtomicBool>,
    /// The latest known version. The ledger of a restarted planner can have a much earlier one.
    pub network: Arc<Mutex<Arc<Network>>>,
    pub latest_heartbeats: LatestHeartbeats,
    pub quorum_contact: QuorumContact,
    pub version_keys: VersionKeys,
    pub watermark: Watermark,
}

impl RpcClient {
    /// Sends a request, and calls `callback` with its outcome unless the planner stops first.
    pub(crate) fn send_request(
        &self,
        peer: NodeId,
        priority: ControlPriority,
        body: Vec<u8>,
        timeout: Duration,
        callback: impl FnOnce(RpcResult) + Send + 'static,
    ) {
        let callback = Box::new(callback);
        let _ = self.actions.send(Action::Request { peer, priority, body, timeout, callback });
    }

    /// Like [`Self::send_request`], with [`Transport::send_urgent_request`].
    pub(crate) fn send_urgent_request(
        &self,
        peer: NodeId,
        body: Vec<u8>,
        timeout: Duration,
        callback: impl FnOnce(RpcResult) + Send + 'static,
    ) {
        let callback = Box::new(callback);
        let _ = self.actions.send(Action::UrgentRequest { peer, body, timeout, callback });
    }

    /// Sends a request and waits for its outcome.
    pub(crate) async fn call_node(
        &self,
        peer: NodeId,
        priority: ControlPriority,
        body: Vec<u8>,
        timeout: Duration,
    ) -> RpcResult {
        let (sender, receiver) = oneshot::channel();
        self.send_request(peer, priority, body, timeout, |result| drop(sender.send(result)));
        receiver.await.unwrap_or(Err(RequestError::Timeout))
    }

    /// See [`Transport::get_round_trip_limit_ns`]. The priority is that of Raft's heartbeats.
    pub(crate) async fn read_round_trip_limit(&self, peer: NodeId) -> Option<Duration> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.actions.send(Action::ReadRoundTripLimit(peer, sender));
        receiver.await.ok()?.map(Duration::from_nanos)
    }

    pub(crate) fn send_reply(&self, handle: ReplyHandle, body: Vec<u8>) {
        let _ = self.actions.send(Action::Reply(handle, body));
    }

    pub(crate) fn set_down_links(&self, down_links: Vec<LinkId>) {
        let _ = self.actions.send(Action::SetDownLinks(down_links));
    }

    pub(crate) fn set_network(&self, network: Arc<Network>, private_key: Option<PrivateKey>) {
        let _ = self.actions.send(Action::SetNetwork(network, private_key));
    }
}

/// Drives a [`Transport`]. It is a separate task so that admission work never delays a heartbeat.
pub(crate) struct RpcDriver {
    transport: Transport,
    network: Arc<Mutex<Arc<Network>>>,
    clock: Clock,
    actions: mpsc::UnboundedReceiver<Action>,
    callbacks: BTreeMap<RequestId, ReplyCallback>,
    transfer_timeouts: TransferTimeouts,
    version_keys: VersionKeys,
    watermark: Watermark,
}

impl RpcDriver {
    pub(crate) fn new(
        transport: Transport,
        network: Arc<Network>,
        version_keys: VersionKeys,
        clock: Clock,
    ) -> (Self, RpcClient) {
        let (sender, actions) = mpsc::unbounded_channel();
        let (callbacks, transfer_timeouts) = (BTreeMap::new(), TransferTimeouts::default());
        let network = Arc::new(Mutex::new(network));
        let client = RpcClient {
            network: network.clone(),
            actions: sender,
            transfer_timeouts: transfer_timeouts.clone(),
            last_chunk_time: Arc::default(),
            is_restart_recorded: Arc::default(),
            latest_heartbeats: LatestHeartbeats::default(),
            quorum_contact: QuorumContact::default(),
            version_keys: version_keys.clone(),
            watermark: Watermark::default(),
        };
        let watermark = client.watermark.clone();
        (
            Self {
                transport,
                network,
                clock,
                actions,
                callbacks,
                transfer_timeouts,
                version_keys,
                watermark,
            },
            client,
        )
    }

    /// Exchanges datagrams, and passes each incoming request to `handle_request`, until `vm_generation` changes.
    pub(crate) async fn run(
        mut self,
        mut inbound: mpsc::Receiver<ControlDatagram>,
        outbound: mpsc::Sender<ControlDatagram>,
        vm_generation: VmGeneration,
        mut handle_request: impl FnMut(ReplyHandle, Vec<u8>),
    ) -> VmRestored {
        let (mut datagrams, mut actions) = (Vec::new(), Vec::new());
        loop {
            tokio::select! {
                biased;
                1.. = inbound.recv_many(&mut datagrams, MAX_INPUT_BATCH_COUNT) => {}
                Some(action) = self.actions.recv() => actions.push(action),
                () = self.clock.sleep_until(self.transport.poll_timeout()) => {}
            }
            let now_ns = self.clock.read_ns();
            actions.extend(std::iter::from_fn(|| self.actions.try_recv().ok()));
            // The check follows the reads, so nothing that arrived or was decided after a restore is handled.
            if let Err(error) = vm_generation.check_unchanged() {
                return error;
            }
            for datagram in datagrams.drain(..) {
                if datagram.is_watermark() {
                    self.watermark.handle_reply(&datagram.payload);
                    continue;
                }
                if let NodeId::Planner(peer) = datagram.source {
                    self.transfer_timeouts.record_datagram(peer);
                }
                self.transport.handle_datagram(now_ns, datagram);
            }
            actions.drain(..).for_each(|action| self.handle_action(now_ns, action));
            if self.transport.poll_timeout().is_some_and(|deadline_ns| deadline_ns <= now_ns) {
                self.transport.handle_timeout(now_ns);
            }
            self.send_datagrams(now_ns, &outbound);
            self.dispatch_events(&mut handle_request);
        }
    }

    /// A full queue is a lost datagram, which the transport retransmits. None overtakes the watermark.
    fn send_datagrams(&mut self, now_ns: u64, outbound: &mpsc::Sender<ControlDatagram>) {
        let mut has_sent_watermark = false;
        while let Some(datagram) = self.transport.poll_datagram(now_ns) {
            if !has_sent_watermark {
                let watermark =
                    ControlDatagram::from_watermark(datagram.source, self.watermark.to_bytes());
                has_sent_watermark = outbound.try_send(watermark).is_ok();
            }
            if has_sent_watermark {
                let _ = outbound.try_send(datagram);
            }
        }
    }

    fn handle_action(&mut self, now_ns: u64, action: Action) {
        match action {
            Action::Request { peer, priority, body, timeout, callback } => {
                let timeout_ns = timeout.as_nanos() as u64;
                let request = self.transport.send_request(now_ns, peer, priority, body, timeout_ns);
                self.callbacks.insert(request, callback);
            }
            Action::UrgentRequest { peer, body, timeout, callback } => {
                let timeout_ns = timeout.as_nanos() as u64;
                let request = self.transport.send_urgent_request(now_ns, peer, body, timeout_ns);
                self.callbacks.insert(request, callback);
            }
            Action::Reply(handle, body) => self.transport.send_reply(now_ns, handle, body),
            Action::SetNetwork(network, private_key)
                if network.version > self.network.lock().version =>
            {
                *self.network.lock() = network.clone();
                self.version_keys.set_network(&network, private_key.clone());
                if let Some(private_key) = private_key {
                    self.transport.set_private_key(private_key);
                }
                self.transport.handle_network(now_ns, network);
            }
            Action::SetNetwork(..) => {}
            Action::SetDownLinks(down_links) => self.transport.set_down_links(&down_links),
            Action::ReadRoundTripLimit(peer, sender) => {
                let _ = sender
                    .send(self.transport.get_round_trip_limit_ns(peer, ControlPriority::Consensus));
            }
        }
    }

    fn dispatch_events(&mut self, handle_request: &mut impl FnMut(ReplyHandle, Vec<u8>)) {
        while let Some(event) = self.transport.poll_event() {
            match event {
                TransportEvent::Request { handle, body } => handle_request(handle, body),
                TransportEvent::Reply { request, result } => {
                    if let Some(callback) = self.callbacks.remove(&request) {
                        callback(result);
                    }
                }
                _ => {}
            }
        }
    }
}
