//! The two-message Noise KK handshake. Ephemeral keys come from the system's random number
//! generator, so deterministic callers must not branch on message or key bytes.

use flatwire_model::PublicKey;
use snow::{Builder, HandshakeState};

use crate::x25519::NoiseResolver;
use crate::{AuthenticationError, PrivateKey, SymmetricKey, TAG_BYTES};

const PROTOCOL_NAME: &str = "Noise_KK_25519_AESGCM_SHA256";
const PRE_SHARED_PROTOCOL_NAME: &str = "Noise_KKpsk0_25519_AESGCM_SHA256";

/// Size of either handshake message without its payload: an ephemeral key and a tag.
pub const HANDSHAKE_OVERHEAD_BYTES: usize = 32 + TAG_BYTES;

/// The result of a handshake. One side's `send` key is the other side's `receive` key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionKeys {
    /// Seals what this side sends.
    pub send: SymmetricKey,
    /// Opens what this side receives.
    pub receive: SymmetricKey,
}

/// What both sides of a handshake must agree on.
#[derive(Clone, Copy, Debug)]
pub struct HandshakeContext<'a> {
    /// Public data that the handshake authenticates.
    pub prologue: &'a [u8],
    /// Enters both messages and the session keys, which then stay secret if X25519 is broken.
    pub pre_shared_key: Option<&'a SymmetricKey>,
}

impl<'a, T: AsRef<[u8]>> From<&'a T> for HandshakeContext<'a> {
    fn from(prologue: &'a T) -> Self {
        Self { prologue: prologue.as_ref(), pre_shared_key: None }
    }
}

/// The side that has sent the first message and waits for the response.
#[derive(Debug)]
pub struct Initiator(Box<HandshakeState>);

impl Initiator {
    /// Starts a handshake and returns the first message. Both sides must use the same `context`.
    /// `payload` is encrypted, but can be replayed and has no forward secrecy. Fails only if `peer`
    /// has low order.
    pub fn start_handshake<'a>(
        local: &PrivateKey,
        peer: &PublicKey,
        context: impl Into<HandshakeContext<'a>>,
        payload: &[u8],
    ) -> Result<(Self, Vec<u8>), AuthenticationError> {
        let mut state = create_builder(local, peer, context.into())?.build_initiator()?;
        let message = write_message(&mut state, payload)?;
        Ok((Self(Box::new(state)), message))
    }

    /// Reads the second message and returns the keys and its payload. After an error the initiator
    /// can still read the authentic response.
    pub fn read_response(
        &mut self,
        message: &[u8],
    ) -> Result<(SessionKeys, Vec<u8>), AuthenticationError> {
        let payload = read_message(&mut self.0, message)?;
        let [send, receive] = split_keys(&mut self.0);
        Ok((SessionKeys { send, receive }, payload))
    }
}

/// The side that has read the first message.
#[derive(Debug)]
pub struct Responder(Box<HandshakeState>);

impl Responder {
    /// Reads the first message and returns its payload. The message may be a replay: the peer is
    /// known to be live only once it has used the session keys.
    pub fn read_initiation<'a>(
        local: &PrivateKey,
        peer: &PublicKey,
        context: impl Into<HandshakeContext<'a>>,
        message: &[u8],
    ) -> Result<(Self, Vec<u8>), AuthenticationError> {
        let mut state = create_builder(local, peer, context.into())?.build_responder()?;
        let payload = read_message(&mut state, message)?;
        Ok((Self(Box::new(state)), payload))
    }

    /// Returns the keys and the second message, which carries `payload`.
    pub fn write_response(
        mut self,
        payload: &[u8],
    ) -> Result<(SessionKeys, Vec<u8>), AuthenticationError> {
        let message = write_message(&mut self.0, payload)?;
        let [receive, send] = split_keys(&mut self.0);
        Ok((SessionKeys { send, receive }, message))
    }
}

impl From<snow::Error> for AuthenticationError {
    fn from(_: snow::Error) -> Self {
        Self
    }
}

fn create_builder<'a>(
    local: &'a PrivateKey,
    peer: &'a PublicKey,
    HandshakeContext { prologue, pre_shared_key }: HandshakeContext<'a>,
) -> Result<Builder<'a>, snow::Error> {
    let name = pre_shared_key.map_or(PROTOCOL_NAME, |_| PRE_SHARED_PROTOCOL_NAME);
    let builder = Builder::with_resolver(name.parse()?, Box::new(NoiseResolver))
        .local_private_key(local.as_bytes())?
        .remote_public_key(&peer.0)?
        .prologue(prologue)?;
    match pre_shared_key {
        Some(key) => builder.psk(0, key.as_bytes()),
        None => Ok(builder),
    }
}

fn write_message(state: &mut HandshakeState, payload: &[u8]) -> Result<Vec<u8>, snow::Error> {
    let mut message = vec![0; HANDSHAKE_OVERHEAD_BYTES + payload.len()];
    state.write_message(payload, &mut message)?;
    Ok(message)
}

fn read_message(state: &mut HandshakeState, message: &[u8]) -> Result<Vec<u8>, snow::Error> {
    let mut payload = vec![0; message.len()];
    let payload_bytes = state.read_message(message, &mut payload)?;
    payload.truncate(payload_bytes);
    Ok(payload)
}

/// Returns the initiator's send key and the responder's send key.
fn split_keys(state: &mut HandshakeState) -> [SymmetricKey; 2] {
    <[_; 2]>::from(state.dangerously_get_raw_split()).map(SymmetricKey::from_bytes)
}
