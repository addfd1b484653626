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
    HANDSHAKE_OVERHEAD_BYTES, Initiator, PrivateKey, Responder, SessionKeys, generate_seed,
};
use flatwire_model::{DirectedLinkId, Network, PortIndex, PublicKey, RelayId};

use crate::link::LinkConfig;
use crate::session::{KeyRole, Session};
use crate::{FloodTable, ForwarderCommand};

/// Size of a handshake message, whose payload is the sender's boot identifier.
pub(crate) const HANDSHAKE_MESSAGE_BYTES: usize = HANDSHAKE_OVERHEAD_BYTES + 8;

pub(crate) type HandshakeMessage = [u8; HANDSHAKE_MESSAGE_BYTES];

/// An opaque instruction from [`LinkKeyExchange`] to the forwarder.
#[derive(Debug)]
pub struct KeyExchangeCommand {
    pub(crate) port: PortIndex,
    pub(crate) action: KeyAction,
}

#[derive(Debug)]
pub(crate) enum KeyAction {
    SetStaticKeys { handshake_keys: Box<Session>, is_peer_key_replaced: bool },
    Install(KeyRole, Box<Session>),
    Send(OutgoingHandshake),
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
    Initiate,
    Read(HandshakeMessage),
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
    /// Changes when the link is listed again, because its cell indices then restart.
    boot_id: u64,
    /// By key index, the handshake in progress and its first message.
    initiations: BTreeMap<usize, (Initiator, HandshakeMessage)>,
    /// The initiations sent since the last response.
    attempt_count: usize,
    /// The latest initiation, its key index and the response to it, which answers retransmissions.
    response: Option<(HandshakeMessage, usize, HandshakeMessage)>,
}

/// Runs the handshakes that the [`Forwarder`](crate::Forwarder) requests.
#[derive(Debug)]
pub struct LinkKeyExchange {
    network: Arc<Network>,
    relay: RelayId,
    private_key: PrivateKey,
    alternate_keys: Vec<PrivateKey>,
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

    /// Applies a new network description and passes it on to the forwarder. Links whose static keys
    /// changed rekey without interrupting traffic.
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
            KeyRequest::Initiate => state.write_initiation(),
            KeyRequest::Read(message) if state.direction.to_side() == 0 => {
                state.read_response(&message)
            }
            KeyRequest::Read(message) => state.read_initiation(&message),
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
            let is_peer_key_replaced = old.is_none_or(|old| old.peer_key != peer_key);
            let state = PortState {
                boot_id,
                direction,
                local_keys: local_keys.clone(),
                peer_key,
                is_removed,
                initiations: BTreeMap::new(),
                attempt_count: 0,
                response: None,
            };
            match self.ports.get_mut(index) {
                Some(old) if !is_peer_key_replaced && old.local_keys == local_keys => {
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
                action: KeyAction::SetStaticKeys { handshake_keys, is_peer_key_replaced },
            }));
        }
    }
}

impl PortState {
    /// Binds a handshake to the wire format version and to one link.
    fn format_prologue(&self) -> Vec<u8> {
        format!("flatwire link v8 {}", self.direction.to_link()).into_bytes()
    }

    fn derive_handshake_keys(&self, local_key: &PrivateKey) -> SessionKeys {
        let shared = local_key.derive_shared_key(&self.peer_key, &self.format_prologue());
        let side = self.direction.to_side() as u8;
        SessionKeys { send: shared.derive_key(&[side]), receive: shared.derive_key(&[1 - side]) }
    }

    /// Every other attempt uses the listed key, and the others use the alternate keys in turn.
    fn write_initiation(&mut self) -> Option<Vec<KeyAction>> {
        let alternate_index = (self.attempt_count / 2).checked_rem(self.local_keys.len() - 1);
        let key_index =
            alternate_index.filter(|_| self.attempt_count % 2 == 1).map_or(0, |index| index + 1);
        self.attempt_count = self.attempt_count.wrapping_add(1);
        if !self.initiations.contains_key(&key_index) {
            let (prologue, payload) = (self.format_prologue(), self.boot_id.to_be_bytes());
            let local_key = &self.local_keys[key_index];
            let (initiator, message) =
                Initiator::start_handshake(local_key, &self.peer_key, &prologue, &payload).ok()?;
            self.initiations.insert(key_index, (initiator, message.try_into().ok()?));
        }
        Some(vec![create_send_action(self.initiations[&key_index].1, key_index)])
    }

    fn read_response(&mut self, message: &HandshakeMessage) -> Option<Vec<KeyAction>> {
        let mut initiations = self.initiations.values_mut();
        let (keys, payload) =
            initiations.find_map(|(initiator, _)| initiator.read_response(message).ok())?;
        (self.initiations, self.attempt_count) = Default::default();
        Some(vec![create_install_action(KeyRole::Current, &keys, &payload)?])
    }

    fn read_initiation(&mut self, message: &HandshakeMessage) -> Option<Vec<KeyAction>> {
        if let Some((_, key_index, response)) =
            self.response.filter(|(initiation, ..)| initiation == message)
        {
            return Some(vec![create_send_action(response, key_index)]);
        }
        let prologue = self.format_prologue();
        let mut local_keys = self.local_keys.iter().enumerate();
        let (key_index, (responder, payload)) = local_keys.find_map(|(index, key)| {
            Some((index, Responder::read_initiation(key, &self.peer_key, &prologue, message).ok()?))
        })?;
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
