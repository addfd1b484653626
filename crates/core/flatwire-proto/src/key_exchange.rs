//! Noise KK handshakes for all links of a relay, kept off the pacer thread.
//!
//! The relay at side 0 of a link initiates. The forwarder owns the timers and requests each
//! (re)transmission, so this state machine only reacts to events.
//!
//! A relay accepts only the neighbor's key that its own network version lists. It authenticates itself
//! with any of its keys, since the neighbor may run another version.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use flatwire_crypto::{
    HANDSHAKE_OVERHEAD_BYTES, Initiator, PrivateKey, Responder, SessionKeys, SymmetricKey,
    generate_seed,
};
use flatwire_model::{DirectedLinkId, LinkId, NS_PER_MS, Network, PortIndex, PublicKey, RelayId};

use crate::handshake_suite::{HandshakeSuite, SuiteId, format_handshake_cell_label};
use crate::link::LinkConfig;
use crate::session::{KeyRole, Session};
use crate::{FloodTable, ForwarderCommand};

/// Size of a handshake message, whose payload is the sender's boot identifier.
pub(crate) const HANDSHAKE_MESSAGE_BYTES: usize = HANDSHAKE_OVERHEAD_BYTES + 8;

/// An initiator keeps a suite for this long beyond a round trip. A responder keeps only its latest
/// session, so initiations of two acceptable suites that alternate within a round trip never connect.
const SUITE_TIMEOUT_NS: u64 = 500 * NS_PER_MS;

pub(crate) type HandshakeMessage = [u8; HANDSHAKE_MESSAGE_BYTES];

/// An opaque instruction from [`LinkKeyExchange`] to the forwarder.
#[derive(Debug)]
pub struct KeyExchangeCommand {
    pub(crate) port: PortIndex,
    pub(crate) action: KeyAction,
}

#[derive(Debug)]
pub(crate) enum KeyAction {
    /// With `has_new_requirement`, the present sessions have an outdated suite or key of the neighbor.
    SetStaticKeys {
        handshake_keys: Box<Session>,
        has_new_requirement: bool,
    },
    Install(KeyRole, Box<Session>),
    Send(OutgoingHandshake),
    /// The new session has another suite than the required one, which either end may soon support.
    AdvanceRekey,
}

/// A handshake message, and the parameters that seal it if it needs a cell of its own.
#[derive(Debug)]
pub(crate) struct OutgoingHandshake {
    pub message: HandshakeMessage,
    pub nonce: u64,
    /// The index of the local static key that the message uses.
    pub key_index: usize,
}

/// An opaque notification from the forwarder to [`LinkKeyExchange`].
#[derive(Debug)]
pub struct KeyExchangeEvent {
    pub(crate) port: PortIndex,
    pub(crate) request: KeyRequest,
}

#[derive(Debug)]
pub(crate) enum KeyRequest {
    /// The next request follows after `retry_interval_ns`, unless a response arrives.
    Initiate {
        retry_interval_ns: u64,
    },
    Read(HandshakeMessage),
    /// The neighbor must take the next handshake for that of a new run.
    ReplaceBootId,
    /// Frees a session, which the pacer thread must not do.
    Free(Box<Session>),
}

#[derive(Debug)]
struct PortState {
    direction: DirectedLinkId,
    /// The listed key, then the alternate keys.
    local_keys: Vec<PrivateKey>,
    peer_key: PublicKey,
    /// The forwarder discards the keys of a link that is removed.
    is_removed: bool,
    /// Changes when the link is listed again or rolled back, because its cell indices then restart.
    boot_id: u64,
    required_suite: SuiteId,
    /// Empty while the relay has no pre-shared key for a link that requires one.
    suites: Vec<HandshakeSuite>,
    suite_timeout_ns: u64,
    /// That of the latest handshake.
    established_suite: Option<SuiteId>,
    /// By suite index and key index, the handshake in progress and its first message.
    initiations: BTreeMap<(usize, usize), (Initiator, HandshakeMessage)>,
    attempts: Attempts,
    /// The latest initiation, its key index and the response to it, which answers retransmissions.
    response: Option<(HandshakeMessage, usize, HandshakeMessage)>,
}

/// The unanswered initiations with one suite.
#[derive(Debug, Default)]
struct Attempts {
    suite_index: usize,
    count: usize,
    duration_ns: u64,
    /// How often the suite's timeout has expired, for all suites together.
    timeout_count: u64,
}

/// Runs the handshakes that the [`Forwarder`](crate::Forwarder) requests.
#[derive(Debug)]
pub struct LinkKeyExchange {
    network: Arc<Network>,
    relay: RelayId,
    private_key: PrivateKey,
    alternate_keys: Vec<PrivateKey>,
    pre_shared_keys: BTreeMap<LinkId, Vec<SymmetricKey>>,
    ports: Vec<PortState>,
    commands: VecDeque<ForwarderCommand>,
}

impl LinkKeyExchange {
    /// Creates the state for `relay`. Commands are pending at once.
    pub fn new(network: Arc<Network>, relay: RelayId, private_key: PrivateKey) -> Self {
        let mut exchange = Self {
            network,
            relay,
            private_key,
            alternate_keys: Vec::new(),
            pre_shared_keys: BTreeMap::new(),
            ports: Vec::new(),
            commands: VecDeque::new(),
        };
        exchange.update_ports();
        exchange
    }

    /// Adds an alternate key. It replaces the present one once the network description names it.
    pub fn add_private_key(&mut self, private_key: PrivateKey) {
        if !self.alternate_keys.contains(&private_key) {
            self.set_alternate_keys([&self.alternate_keys[..], &[private_key]].concat());
        }
    }

    /// Sets the static keys for neighbors whose network version lists another key for this relay.
    pub fn set_alternate_keys(&mut self, private_keys: Vec<PrivateKey>) {
        self.alternate_keys = private_keys;
        self.alternate_keys.retain(|key| *key != self.private_key);
        self.update_ports();
    }

    /// Sets the pre-shared keys that the relay has for each of its links.
    pub fn set_pre_shared_keys(&mut self, keys: BTreeMap<LinkId, Vec<SymmetricKey>>) {
        self.pre_shared_keys = keys;
        self.update_ports();
    }

    /// Returns the suite of the latest handshake at `port`.
    pub fn get_established_suite(&self, port: PortIndex) -> Option<SuiteId> {
        self.ports.get(port.to_index())?.established_suite
    }

    /// Applies a new network description and passes it on to the forwarder. Links whose static keys
    /// or required suite changed rekey without interrupting traffic.
    pub fn handle_network(&mut self, network: Arc<Network>) {
        self.commands.push_back(ForwarderCommand::SetNetwork(Arc::clone(&network)));
        let table = FloodTable::new(&network, self.relay);
        self.commands.push_back(ForwarderCommand::SetFloodTable(table.into()));
        self.network = network;
        self.update_ports();
    }

    /// Handles a [`ForwarderEvent::KeyExchange`](crate::ForwarderEvent::KeyExchange).
    pub fn handle_event(&mut self, KeyExchangeEvent { port, request }: KeyExchangeEvent) {
        let Some(state) = self.ports.get_mut(port.to_index()) else { return };
        let actions = match request {
            KeyRequest::Initiate { retry_interval_ns } => state.write_initiation(retry_interval_ns),
            KeyRequest::Read(message) if state.direction.to_side() == 0 => {
                state.read_response(&message)
            }
            KeyRequest::Read(message) => state.read_initiation(&message),
            KeyRequest::ReplaceBootId => {
                state.boot_id = generate_u64();
                (state.initiations, state.attempts, state.response) = Default::default();
                return;
            }
            KeyRequest::Free(session) => return drop(session),
        };
        for action in actions.into_iter().flatten() {
            self.commands
                .push_back(ForwarderCommand::KeyExchange(KeyExchangeCommand { port, action }));
        }
    }

    /// Returns the next command for the forwarder. Commands must be delivered in order.
    pub fn poll_command(&mut self) -> Option<ForwarderCommand> {
        self.commands.pop_front()
    }

    fn update_ports(&mut self) {
        let relay = self.network.get_relay(self.relay);
        let is_listed = |key: &&mut PrivateKey| key.to_public_key() == relay.public_key;
        if let Some(listed_key) = self.alternate_keys.iter_mut().find(is_listed) {
            std::mem::swap(listed_key, &mut self.private_key);
        }
        let local_keys = [std::slice::from_ref(&self.private_key), &self.alternate_keys].concat();
        for (index, &direction) in relay.ports.iter().enumerate() {
            let peer_key = self.network.get_relay(self.network.get_receiver(direction)).public_key;
            let is_removed = LinkConfig::new(&self.network, direction).is_none();
            let old = self.ports.get(index).filter(|old| old.is_removed == is_removed);
            let boot_id = old.map_or_else(generate_u64, |old| old.boot_id);
            let required_suite = SuiteId::from_network(&self.network, direction);
            let (link_id, link) = (direction.to_link(), self.network.get_link(direction));
            let pre_shared_keys = self.pre_shared_keys.get(&link_id).map_or(&[][..], Vec::as_slice);
            let suites = HandshakeSuite::list_acceptable(link_id, required_suite, pre_shared_keys);
            let has_new_requirement = old
                .is_none_or(|old| (old.peer_key, old.required_suite) != (peer_key, required_suite));
            let periods_ns: u64 = link.schedules.iter().map(|schedule| schedule.period_ns()).sum();
            let state = PortState {
                boot_id,
                direction,
                local_keys: local_keys.clone(),
                peer_key,
                is_removed,
                initiations: BTreeMap::new(),
                required_suite,
                suites,
                suite_timeout_ns: SUITE_TIMEOUT_NS + 2 * link.latency_ns + 4 * periods_ns,
                established_suite: old.and_then(|old| old.established_suite),
                attempts: Attempts::default(),
                response: None,
            };
            match self.ports.get_mut(index) {
                Some(old)
                    if !has_new_requirement
                        && old.local_keys == local_keys
                        && old.suites == state.suites =>
                {
                    continue;
                }
                Some(old) => *old = state,
                None => self.ports.push(state),
            }
            let keys = local_keys.iter().map(|key| self.ports[index].derive_handshake_keys(key));
            let handshake_keys =
                Session::from_handshake_keys(keys).expect("local_keys has the listed key");
            self.commands.push_back(ForwarderCommand::KeyExchange(KeyExchangeCommand {
                port: PortIndex::from_index(index),
                action: KeyAction::SetStaticKeys { handshake_keys, has_new_requirement },
            }));
        }
    }
}

impl PortState {
    fn derive_handshake_keys(&self, local_key: &PrivateKey) -> SessionKeys {
        let label = format_handshake_cell_label(self.direction.to_link());
        let shared = local_key.derive_shared_key(&self.peer_key, label.as_bytes());
        let side = self.direction.to_side() as u8;
        SessionKeys { send: shared.derive_key(&[side]), receive: shared.derive_key(&[1 - side]) }
    }

    /// Returns the suite index and key index of the next initiation. Every other attempt uses the listed
    /// key, and the others use the alternate keys in turn. The suite changes once all of them have failed.
    fn select_attempt(&mut self, retry_interval_ns: u64) -> Option<(usize, usize)> {
        let (attempts, alternate_count) = (&mut self.attempts, self.local_keys.len() - 1);
        if attempts.duration_ns >= self.suite_timeout_ns && attempts.count >= 2 * alternate_count {
            let suite_index = (attempts.suite_index + 1).checked_rem(self.suites.len())?;
            let timeout_count = attempts.timeout_count + 1;
            *attempts = Attempts { suite_index, timeout_count, ..Attempts::default() };
            // After a memory snapshot, an end can repeat a message that the other's replay filter has seen
            // with a higher cell index. That filter is finite, so new messages become ever rarer.
            if suite_index == 0 && (timeout_count / self.suites.len() as u64).is_power_of_two() {
                self.initiations.clear();
            }
        }
        let alternate_index = (attempts.count / 2).checked_rem(alternate_count);
        let key_index =
            alternate_index.filter(|_| attempts.count % 2 == 1).map_or(0, |index| index + 1);
        attempts.count += 1;
        attempts.duration_ns += retry_interval_ns;
        Some((attempts.suite_index, key_index))
    }

    fn write_initiation(&mut self, retry_interval_ns: u64) -> Option<Vec<KeyAction>> {
        let indices @ (suite_index, key_index) = self.select_attempt(retry_interval_ns)?;
        if !self.initiations.contains_key(&indices) {
            let (context, payload) =
                (self.suites.get(suite_index)?.to_context(), self.boot_id.to_be_bytes());
            let local_key = &self.local_keys[key_index];
            let (initiator, message) =
                Initiator::start_handshake(local_key, &self.peer_key, context, &payload).ok()?;
            self.initiations.insert(indices, (initiator, message.try_into().ok()?));
        }
        Some(vec![create_send_action(self.initiations[&indices].1, key_index)])
    }

    fn read_response(&mut self, message: &HandshakeMessage) -> Option<Vec<KeyAction>> {
        let (suite_index, (keys, payload)) =
            self.initiations.iter_mut().find_map(|(&(suite_index, _), (initiator, _))| {
                Some((suite_index, initiator.read_response(message).ok()?))
            })?;
        (self.initiations, self.attempts) = Default::default();
        self.established_suite = Some(self.suites[suite_index].id);
        let mut actions = vec![create_install_action(KeyRole::Current, &keys, &payload)?];
        actions.extend(
            (self.established_suite != Some(self.required_suite))
                .then_some(KeyAction::AdvanceRekey),
        );
        Some(actions)
    }

    fn read_initiation(&mut self, message: &HandshakeMessage) -> Option<Vec<KeyAction>> {
        if let Some((_, key_index, response)) =
            self.response.filter(|(initiation, ..)| initiation == message)
        {
            return Some(vec![create_send_action(response, key_index)]);
        }
        let local_keys = self.local_keys.iter().enumerate();
        let mut candidates =
            local_keys.flat_map(|key| self.suites.iter().map(move |suite| (key, suite)));
        let (key_index, suite_id, (responder, payload)) =
            candidates.find_map(|((index, key), suite)| {
                let result =
                    Responder::read_initiation(key, &self.peer_key, suite.to_context(), message);
                Some((index, suite.id, result.ok()?))
            })?;
        self.established_suite = Some(suite_id);
        let (keys, response) = responder.write_response(&self.boot_id.to_be_bytes()).ok()?;
        let response = response.try_into().ok()?;
        self.response = Some((*message, key_index, response));
        Some(vec![
            create_install_action(KeyRole::Next, &keys, &payload)?,
            create_send_action(response, key_index),
        ])
    }
}

fn create_send_action(message: HandshakeMessage, key_index: usize) -> KeyAction {
    KeyAction::Send(OutgoingHandshake { message, nonce: generate_u64(), key_index })
}

fn create_install_action(role: KeyRole, keys: &SessionKeys, payload: &[u8]) -> Option<KeyAction> {
    let peer_boot_id = u64::from_be_bytes(payload.try_into().ok()?);
    Some(KeyAction::Install(role, Session::new(keys, peer_boot_id)))
}

fn generate_u64() -> u64 {
    u64::from_be_bytes(*generate_seed().first_chunk().expect("a seed has 32 bytes"))
}
