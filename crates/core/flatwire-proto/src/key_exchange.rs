//! Noise KK handshakes for all links of a relay, kept off the pacer thread.
//!
//! The relay at side 0 of a link initiates. The forwarder owns the timers and requests each
//! (re)transmission, so this state machine only reacts to events.

use std::collections::VecDeque;
use std::sync::Arc;

use flatwire_crypto::{
    HANDSHAKE_OVERHEAD_BYTES, Initiator, PrivateKey, Responder, SessionKeys, generate_seed,
};
use flatwire_model::{DirectedLinkId, Network, PortIndex, PublicKey, RelayId};

use crate::ForwarderCommand;
use crate::link::LinkConfig;
use crate::session::{KeyRole, Session};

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
    Install(KeyRole, Box<Session>),
    Send { message: HandshakeMessage, nonce: u64 },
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
    local_key: PrivateKey,
    peer_key: PublicKey,
    /// The forwarder discards the keys of a link that is removed.
    is_removed: bool,
    /// Changes when the link is listed again, because its cell indices then restart.
    boot_id: u64,
    /// The handshake in progress and its first message.
    initiation: Option<(Initiator, HandshakeMessage)>,
    /// The latest initiation and the response to it, which answers retransmissions.
    response: Option<(HandshakeMessage, HandshakeMessage)>,
}

/// Runs the handshakes that the [`Forwarder`](crate::Forwarder) requests.
#[derive(Debug)]
pub struct LinkKeyExchange {
    network: Arc<Network>,
    relay: RelayId,
    /// The first key is in use; the others wait for a network description that names them.
    private_keys: Vec<(PublicKey, PrivateKey)>,
    ports: Vec<PortState>,
    commands: VecDeque<ForwarderCommand>,
}

impl LinkKeyExchange {
    /// Creates the state for `relay`. Commands are pending at once.
    pub fn new(network: Arc<Network>, relay: RelayId, private_key: PrivateKey) -> Self {
        let mut exchange = Self {
            network,
            relay,
            private_keys: Vec::new(),
            ports: Vec::new(),
            commands: VecDeque::new(),
        };
        exchange.add_private_key(private_key);
        exchange
    }

    /// Adds a static key. It replaces the present one once the network description names it.
    pub fn add_private_key(&mut self, private_key: PrivateKey) {
        if self.private_keys.iter().all(|(_, key)| *key != private_key) {
            self.private_keys.push((private_key.to_public_key(), private_key));
            self.update_ports();
        }
    }

    /// Applies a new network description and passes it on to the forwarder. Links whose static keys
    /// changed rekey without interrupting traffic.
    pub fn handle_network(&mut self, network: Arc<Network>) {
        self.commands.push_back(ForwarderCommand::SetNetwork(Arc::clone(&network)));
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
        if let Some(index) = self.private_keys.iter().position(|(key, _)| *key == relay.public_key)
        {
            self.private_keys.swap(0, index);
        }
        let local_key = &self.private_keys[0].1;
        for (index, &direction) in relay.ports.iter().enumerate() {
            let peer_key = self.network.get_relay(self.network.get_receiver(direction)).public_key;
            let local_key = local_key.clone();
            let is_removed = LinkConfig::new(&self.network, direction).is_none();
            let old = self.ports.get(index).filter(|old| old.is_removed == is_removed);
            let boot_id = old.map_or_else(generate_u64, |old| old.boot_id);
            let state = PortState {
                boot_id,
                direction,
                local_key,
                peer_key,
                is_removed,
                initiation: None,
                response: None,
            };
            match self.ports.get_mut(index) {
                Some(old)
                    if (old.peer_key, &old.local_key, old.is_removed)
                        == (peer_key, &state.local_key, is_removed) =>
                {
                    continue;
                }
                Some(old) => *old = state,
                None => self.ports.push(state),
            }
            let session = Session::new(&self.ports[index].derive_handshake_keys(), 0);
            self.commands.push_back(ForwarderCommand::KeyExchange(KeyExchangeCommand {
                port: PortIndex::from_index(index),
                action: KeyAction::Install(KeyRole::Handshake, session),
            }));
        }
    }
}

impl PortState {
    /// Binds a handshake to the wire format version and to one link.
    fn format_prologue(&self) -> Vec<u8> {
        format!("flatwire link v4 {}", self.direction.to_link()).into_bytes()
    }

    fn derive_handshake_keys(&self) -> SessionKeys {
        let shared = self.local_key.derive_shared_key(&self.peer_key, &self.format_prologue());
        let side = self.direction.to_side() as u8;
        SessionKeys { send: shared.derive_key(&[side]), receive: shared.derive_key(&[1 - side]) }
    }

    fn write_initiation(&mut self) -> Option<Vec<KeyAction>> {
        if self.initiation.is_none() {
            let (prologue, payload) = (self.format_prologue(), self.boot_id.to_be_bytes());
            let (initiator, message) =
                Initiator::start_handshake(&self.local_key, &self.peer_key, &prologue, &payload)
                    .ok()?;
            self.initiation = Some((initiator, message.try_into().ok()?));
        }
        Some(vec![create_send_action(self.initiation.as_ref()?.1)])
    }

    fn read_response(&mut self, message: &HandshakeMessage) -> Option<Vec<KeyAction>> {
        let (keys, payload) = self.initiation.as_mut()?.0.read_response(message).ok()?;
        self.initiation = None;
        Some(vec![create_install_action(KeyRole::Current, &keys, &payload)?])
    }

    fn read_initiation(&mut self, message: &HandshakeMessage) -> Option<Vec<KeyAction>> {
        if let Some((_, response)) = self.response.filter(|(initiation, _)| initiation == message) {
            return Some(vec![create_send_action(response)]);
        }
        let prologue = self.format_prologue();
        let (responder, payload) =
            Responder::read_initiation(&self.local_key, &self.peer_key, &prologue, message).ok()?;
        let (keys, response) = responder.write_response(&self.boot_id.to_be_bytes()).ok()?;
        let response = response.try_into().ok()?;
        self.response = Some((*message, response));
        Some(vec![
            create_install_action(KeyRole::Next, &keys, &payload)?,
            create_send_action(response),
        ])
    }
}

fn create_send_action(message: HandshakeMessage) -> KeyAction {
    KeyAction::Send { message, nonce: generate_u64() }
}

fn create_install_action(role: KeyRole, keys: &SessionKeys, payload: &[u8]) -> Option<KeyAction> {
    let peer_boot_id = u64::from_be_bytes(payload.try_into().ok()?);
    Some(KeyAction::Install(role, Session::new(keys, peer_boot_id)))
}

fn generate_u64() -> u64 {
    u64::from_be_bytes(*generate_seed().first_chunk().expect("a seed has 32 bytes"))
}
