//! Reliable, authenticated messages between nodes, over unreliable control datagrams.

mod channel;
mod congestion;
mod event;
mod handshake_timer;
mod inbox;
mod outbox;
mod peer;
mod range_set;
#[cfg(test)]
mod recorded_formats;
mod recovery;
mod route_selector;
mod send;
mod session;
mod sessions;
mod wire;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use flatwire_crypto::PrivateKey;
use flatwire_model::{
    AdminState, ControlDatagram, ControlPriority, LinkId, NS_PER_MS, NS_PER_US, Network, NodeId,
    PublicKey, RelayId, TokenBucket,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

#[cfg(any(test, fuzzing))]
pub use self::channel::fuzz_frames;
pub use self::event::*;
use self::peer::Peer;
pub use self::send::SHORT_REPLY_LIFETIME_NS;
use crate::{ControlCounters, PathEstimate, PathTable};

/// Largest body of a request, reply or notification.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// Spreads the Diffie-Hellman work of a node that connects to every relay at once.
const INITIATION_INTERVAL_NS: u64 = 400 * NS_PER_US;
const INITIATION_BURST_COUNT: u32 = 8;
const MAX_RECONNECT_JITTER_NS: u64 = 30 * NS_PER_MS;

/// The state that all peers of a transport share.
struct Context {
    local: NodeId,
    network: Arc<Network>,
    routes: PathTable,
    private_key: PrivateKey,
    /// Earlier or later static keys, for peers that run another network version.
    alternate_keys: Vec<PrivateKey>,
    boot_id: u64,
    rng: ChaCha20Rng,
    initiation_limit: TokenBucket,
    events: VecDeque<TransportEvent>,
    counters: ControlCounters,
}

impl Context {
    fn estimate_path(&mut self, peer: NodeId) -> PathEstimate {
        find_hosts(&self.network, [self.local, peer])
            .map_or(PathEstimate::LOCAL, |ends| self.routes.estimate_path(&self.network, ends))
    }

    fn fail_requests(
        &mut self,
        requests: impl IntoIterator<Item = RequestId>,
        error: RequestError,
    ) {
        let build_event = |request| TransportEvent::Reply { request, result: Err(error) };
        self.events.extend(requests.into_iter().map(build_event));
    }
}

/// Returns the relays at which `nodes` run, unless one is unknown or removed.
fn find_hosts(network: &Network, nodes: [NodeId; 2]) -> Option<[RelayId; 2]> {
    let are_listed = nodes.iter().all(|&node| find_public_key(network, node).is_some());
    are_listed.then(|| nodes.map(|node| network.get_host_relay(node)))
}

/// Returns the public key of `node`, or `None` if the node is unknown or removed.
pub(crate) fn find_public_key(network: &Network, node: NodeId) -> Option<PublicKey> {
    let (public_key, state) = match node {
        NodeId::Relay(id) => {
            network.relays.get(id.to_index()).map(|relay| (relay.public_key, relay.state))
        }
        NodeId::Planner(id) => {
            network.planners.get(id.to_index()).map(|planner| (planner.public_key, planner.state))
        }
    }?;
    (state != AdminState::Removed).then_some(public_key)
}

/// One node's sessions. Each message is delivered at most once, in no guaranteed order. After any
/// input, drain [`Self::poll_event`] and then [`Self::poll_datagram`].
pub struct Transport {
    context: Context,
    peers: BTreeMap<NodeId, Box<Peer>>,
    /// Peers that may have a datagram to send or a changed timeout.
    dirty_peers: BTreeSet<NodeId>,
    timers: BTreeSet<(u64, NodeId)>,
    next_request_id: u64,
}

impl Transport {
    /// Creates the transport of `local`. `seed` must be secret and differ on each boot.
    pub fn new(
        local: NodeId,
        network: Arc<Network>,
        private_key: PrivateKey,
        seed: [u8; 32],
    ) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        // Keeps this generator independent of others that the caller derives from the same seed.
        rng.set_stream(u64::from_be_bytes(*b"control\0"));
        Self {
            context: Context {
                local,
                network,
                routes: PathTable::default(),
                private_key,
                alternate_keys: Vec::new(),
                boot_id: rng.random(),
                rng,
                initiation_limit: TokenBucket::new(
                    INITIATION_BURST_COUNT,
                    INITIATION_INTERVAL_NS,
                    0,
                ),
                events: VecDeque::new(),
                counters: ControlCounters::default(),
            },
            peers: BTreeMap::new(),
            dirty_peers: BTreeSet::new(),
            timers: BTreeSet::new(),
            next_request_id: 0,
        }
    }

    /// Returns the random identifier of this boot.
    pub fn get_boot_id(&self) -> u64 {
        self.context.boot_id
    }

    /// Returns the boot of `peer` that its sessions belong to.
    pub(crate) fn get_peer_boot_id(&self, peer: NodeId) -> Option<u64> {
        self.peers.get(&peer)?.boot_id
    }

    /// Returns whether a message of `priority` waits for `peer` or for its acknowledgement.
    pub(crate) fn has_queued_message(&self, peer: NodeId, priority: ControlPriority) -> bool {
        let channel =
            self.peers.get(&peer).and_then(|peer| peer.channels[priority as usize].as_ref());
        channel.is_some_and(|channel| !channel.outbox.is_empty())
    }

    /// Returns when the latest part of a long request of `priority` arrived from `peer`, or 0.
    pub(crate) fn get_request_progress_ns(&self, peer: NodeId, priority: ControlPriority) -> u64 {
        let channel =
            self.peers.get(&peer).and_then(|peer| peer.channels[priority as usize].as_ref());
        channel.map_or(0, |channel| channel.request_progress_ns)
    }

    /// Describes the cheapest route to `peer`.
    pub(crate) fn estimate_path(&mut self, peer: NodeId) -> PathEstimate {
        self.context.estimate_path(peer)
    }

    /// Returns the totals since boot.
    pub fn get_counters(&self) -> ControlCounters {
        self.context.counters
    }

    /// Returns whether a session with `peer` exists. The peer may have failed since.
    pub fn is_connected(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.sessions.get_sending_session().is_some())
    }

    /// Returns whether `peer` has left a handshake unanswered on each route.
    pub fn is_unreachable(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_none_or(|peer| peer.sessions.timer.get_attempt_count() > 3)
    }

    /// Returns the smoothed round trip to `peer` plus four deviations, once it has been measured. It
    /// includes the delay of acknowledgements, so an immediate reply takes less.
    pub fn get_round_trip_limit_ns(&self, peer: NodeId, priority: ControlPriority) -> Option<u64> {
        let channel = self.peers.get(&peer)?.channels[priority as usize].as_ref()?;
        channel.recovery.congestion.get_round_trip_limit_ns()
    }

    /// Returns the number of peers with a session.
    pub fn count_connected_peers(&self) -> usize {
        self.peers.keys().filter(|&&peer| self.is_connected(peer)).count()
    }

    /// Returns the state of `id` for a change, or `None` if `id` is not a valid peer.
    fn get_peer_mut(&mut self, id: NodeId) -> Option<(&mut Peer, &mut Context)> {
        let context = &mut self.context;
        find_public_key(&context.network, id).filter(|_| id != context.local)?;
        self.dirty_peers.insert(id);
        Some((self.peers.entry(id).or_insert_with(|| Box::new(Peer::new(id, context))), context))
    }

    /// Starts a handshake unless a session exists. Sending does so implicitly.
    pub fn connect(&mut self, now_ns: u64, peer: NodeId) {
        if !self.is_connected(peer)
            && let Some((peer, _)) = self.get_peer_mut(peer)
        {
            peer.sessions.connect(now_ns);
        }
    }

    /// Starts a handshake unless one is recent. An existing session serves until it completes.
    pub fn rekey_session(&mut self, now_ns: u64, peer: NodeId) {
        if let Some((peer, _)) = self.get_peer_mut(peer) {
            peer.sessions.timer.handle_unknown_key(now_ns);
        }
    }

    /// Starts a handshake as soon as the rate limit allows, however recent the last one is.
    pub(crate) fn replace_session(&mut self, now_ns: u64, peer: NodeId) {
        if let Some((peer, _)) = self.get_peer_mut(peer) {
            peer.sessions.timer.request_initiation(now_ns);
        }
    }

    /// Ends the backoff of unanswered handshakes, because a link has returned to service.
    pub fn retry_handshakes(&mut self, now_ns: u64) {
        for (&id, peer) in &mut self.peers {
            if peer.sessions.timer.get_attempt_count() > 0 {
                let jitter_ns = self.context.rng.random_range(0..MAX_RECONNECT_JITTER_NS);
                peer.sessions.timer.request_initiation(now_ns + jitter_ns);
                self.dirty_peers.insert(id);
            }
        }
    }

    /// Takes the links that are out of service. Packets in flight to or from a planner are sent again at
    /// once if their route has lost a link, since probes take several round trips to recover them all.
    pub fn set_down_links(&mut self, down_links: &[LinkId]) {
        let Context { local, network, routes, .. } = &mut self.context;
        if routes.down_links == down_links {
            return;
        }
        let mut previous = std::mem::replace(routes, PathTable::new(down_links.to_vec()));
        let is_new = |link: &LinkId| !previous.down_links.contains(link);
        let failed_links = Vec::from_iter(down_links.iter().copied().filter(is_new));
        for (&id, peer) in self.peers.iter_mut().filter(|_| !failed_links.is_empty()) {
            if peer.has_packets_in_flight()
                && !matches!((*local, id), (NodeId::Relay(_), NodeId::Relay(_)))
                && let Some(ends) = find_hosts(network, [*local, id])
                && (previous.find_route(network, ends).iter())
                    .any(|direction| failed_links.contains(&direction.to_link()))
            {
                peer.handle_route_failure();
                self.dirty_peers.insert(id);
            }
        }
    }

    /// Processes a datagram addressed to this node. An invalid one is counted and dropped.
    pub fn handle_datagram(&mut self, now_ns: u64, datagram: ControlDatagram) {
        let peer = self.get_peer_mut(datagram.source);
        if peer
            .and_then(|(peer, context)| peer.handle_datagram(now_ns, datagram, context))
            .is_none()
        {
            self.count_rejected_datagram();
        }
    }

    pub(crate) fn count_rejected_datagram(&mut self) {
        self.context.counters.rejected_datagram_count += 1;
    }

    /// Replaces the static key. Call it just before [`Self::handle_network`] with the version that
    /// publishes the matching public key.
    pub fn set_private_key(&mut self, private_key: PrivateKey) {
        let previous_key = std::mem::replace(&mut self.context.private_key, private_key);
        self.set_alternate_keys([&[previous_key], &self.context.alternate_keys[..]].concat());
    }

    /// Also authenticates this node with `private_keys`, to peers whose network version lists one. A version
    /// can reach two nodes minutes apart. [`Self::set_private_key`] does this for the key that it replaces.
    pub fn set_alternate_keys(&mut self, mut private_keys: Vec<PrivateKey>) {
        private_keys.retain(|key| *key != self.context.private_key);
        self.context.alternate_keys = private_keys;
    }

    /// Adopts a new network description. Sessions with a removed node end at once. Sessions made
    /// with a replaced static key serve until a new one is established, and with a peer's for at most 30 s.
    pub fn handle_network(&mut self, now_ns: u64, network: Arc<Network>) {
        let previous = std::mem::replace(&mut self.context.network, network.clone());
        self.context.routes = PathTable::new(self.context.routes.down_links.clone());
        let is_key_replaced =
            |node| find_public_key(&previous, node) != find_public_key(&network, node);
        for (&id, peer) in &mut self.peers {
            if find_public_key(&network, id).is_none() {
                peer.sessions.revoke_keys(&mut self.context);
            } else if is_key_replaced(id) || is_key_replaced(self.context.local) {
                peer.sessions.rotate_keys(now_ns, is_key_replaced(id));
            }
            peer.update_capacity(&mut self.context);
            self.dirty_peers.insert(id);
        }
    }

    /// Processes the timers that are due.
    pub fn handle_timeout(&mut self, now_ns: u64) {
        while let Some(&(timer_ns, id)) = self.timers.first()
            && timer_ns <= now_ns
        {
            self.timers.pop_first();
            let peer = self.peers.get_mut(&id).expect("peers are never deleted");
            peer.timer_ns = None;
            peer.handle_timeout(now_ns, &mut self.context);
            self.dirty_peers.insert(id);
        }
    }

    /// Returns the time of the next timer. Valid once [`Self::poll_datagram`] has returned `None`.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.timers.first().map(|&(timer_ns, _)| timer_ns)
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<TransportEvent> {
        self.context.events.pop_front()
    }

    /// Builds the next datagram. Messages queued since the last call share datagrams.
    pub fn poll_datagram(&mut self, now_ns: u64) -> Option<ControlDatagram> {
        // Planners sort last, so consensus traffic leaves first.
        while let Some(&id) = self.dirty_peers.last() {
            let peer = self.peers.get_mut(&id).expect("peers are never deleted");
            if let Some(datagram) = peer.poll_datagram(now_ns, &mut self.context) {
                self.context.counters.sent_datagram_count += 1;
                self.context.counters.sent_bytes += datagram.payload.len() as u64;
                return Some(datagram);
            }
            self.dirty_peers.pop_last();
            peer.free_idle_memory(self.context.local);
            let timer_ns = peer.poll_timeout();
            if timer_ns == peer.timer_ns {
                continue;
            }
            if let Some(previous_ns) = std::mem::replace(&mut peer.timer_ns, timer_ns) {
                self.timers.remove(&(previous_ns, id));
            }
            self.timers.extend(timer_ns.map(|timer_ns| (timer_ns, id)));
        }
        None
    }
}
