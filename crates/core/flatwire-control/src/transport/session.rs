//! The keys that result from one handshake.

use flatwire_crypto::{Cipher, SessionKeys, SymmetricKey, TAG_BYTES};
use flatwire_model::NodeId;
use serde::{Deserialize, Serialize};

use super::channel::PlainPacket;
use super::{Context, KeyEvent, TransportEvent};

const CONTROL_KEY_LABEL: &[u8] = b"control packets";
const MESSAGE_KEY_LABEL: &[u8] = b"flow messages";

/// The payload of both handshake messages.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// A fixed-size array, so that the message size does not depend on the value.
    pub boot_id: [u8; 8],
    /// The value that selects this session in packets to the sender of the payload.
    pub key_id: u8,
}

pub(crate) struct Session {
    pub local_key_id: u8,
    pub remote_key_id: u8,
    pub peer_boot_id: u64,
    /// When a later session took over.
    pub superseded_ns: Option<u64>,
    /// Set once one of its static keys is replaced. `u64::MAX` until a time limit applies.
    pub expiry_ns: Option<u64>,
    send_cipher: Cipher,
    receive_cipher: Cipher,
    message_send_key: SymmetricKey,
}

impl Context {
    /// Reports a change of message keys, which exist only between two relays.
    pub(super) fn report_key(
        &mut self,
        peer: NodeId,
        build_event: impl FnOnce(flatwire_model::RelayId) -> KeyEvent,
    ) {
        if let (NodeId::Relay(_), NodeId::Relay(peer)) = (self.local, peer) {
            self.events.push_back(TransportEvent::Key(build_event(peer)));
        }
    }
}

impl Session {
    /// Derives the session's keys and reports its receive key.
    pub(crate) fn new(
        peer: NodeId,
        keys: &SessionKeys,
        local_key_id: u8,
        hello: Hello,
        context: &mut Context,
    ) -> Self {
        context.counters.handshake_count += 1;
        context.report_key(peer, |peer| KeyEvent::ReceiveKeyAdded {
            peer,
            key_id: local_key_id,
            key: *keys.receive.derive_key(MESSAGE_KEY_LABEL).as_bytes(),
        });
        Self {
            local_key_id,
            remote_key_id: hello.key_id,
            peer_boot_id: u64::from_be_bytes(hello.boot_id),
            superseded_ns: None,
            expiry_ns: None,
            send_cipher: Cipher::new(&keys.send.derive_key(CONTROL_KEY_LABEL)),
            receive_cipher: Cipher::new(&keys.receive.derive_key(CONTROL_KEY_LABEL)),
            message_send_key: keys.send.derive_key(MESSAGE_KEY_LABEL),
        }
    }

    pub(crate) fn report_selection(&self, peer: NodeId, context: &mut Context) {
        let (key_id, key) = (self.remote_key_id, *self.message_send_key.as_bytes());
        context.report_key(peer, |peer| KeyEvent::SendKeySelected { peer, key_id, key });
    }

    pub(crate) fn report_removal(self, peer: NodeId, context: &mut Context) {
        context.report_key(peer, |peer| KeyEvent::ReceiveKeyRemoved {
            peer,
            key_id: self.local_key_id,
        });
    }

    pub(crate) fn seal_packet(&self, nonce: u64, packet: PlainPacket) -> Vec<u8> {
        let mut bytes = packet.bytes;
        bytes.extend([0; TAG_BYTES]);
        self.send_cipher.seal_in_place(nonce, &[], &mut bytes[packet.header_bytes..]);
        bytes
    }

    pub(crate) fn open_packet<'a>(&self, nonce: u64, sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        Some(self.receive_cipher.open_in_place(nonce, &[], sealed).ok()?)
    }
}
