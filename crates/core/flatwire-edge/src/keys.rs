//! Sealing and opening of fragments with the keys of the end-to-end sessions.

use std::collections::BTreeMap;

use flatwire_control::KeyEvent;
use flatwire_crypto::{Cipher, SymmetricKey, TAG_BYTES};
use flatwire_model::{FlowId, RecordBody, RelayId};

use crate::envelope::{EXCLUSIVE_FLAG, Fragment, HEADER_BYTES, Header};
use crate::identity::FlowIdentity;
use crate::replay::ReplayFilter;

/// The number of nonces of one kind from which a key should be replaced.
const REKEY_NONCE_COUNT: u32 = EXCLUSIVE_FLAG / 2;
/// Set in the nonces of spare copies.
const COPY_NONCE_FLAG: u32 = 1 << 31;

/// How a fragment travels. Each kind has its own nonces, so a copy never uses up a booked record's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecordKind {
    Booked,
    Copy,
}

impl RecordKind {
    pub(crate) fn from_header(header: &Header) -> Self {
        if header.nonce & COPY_NONCE_FLAG == 0 { Self::Booked } else { Self::Copy }
    }
}

struct SendKey {
    key_id: u8,
    key: Cipher,
    /// Indexed by [`RecordKind`].
    nonce_counts: [u32; 2],
    /// The peer has restarted, perhaps since this key was agreed. The key is still used.
    is_stale: bool,
}

struct ReceiveKey {
    key: Cipher,
    /// Indexed by [`RecordKind`].
    nonces: [ReplayFilter; 2],
}

#[derive(Default)]
pub(crate) struct MessageKeys {
    send_keys: BTreeMap<RelayId, SendKey>,
    receive_keys: BTreeMap<(RelayId, u8), ReceiveKey>,
}

impl MessageKeys {
    /// Returns whether the event changes whether a peer has a usable send key.
    pub(crate) fn handle_event(&mut self, event: KeyEvent) -> bool {
        match event {
            KeyEvent::ReceiveKeyAdded { peer, key_id, key } => {
                let key = ReceiveKey {
                    key: Cipher::new(&SymmetricKey::from_bytes(key)),
                    nonces: Default::default(),
                };
                self.receive_keys.insert((peer, key_id), key);
                false
            }
            KeyEvent::ReceiveKeyRemoved { peer, key_id } => {
                self.receive_keys.remove(&(peer, key_id));
                false
            }
            KeyEvent::SendKeySelected { peer, key_id, key } => self
                .send_keys
                .insert(
                    peer,
                    SendKey {
                        key_id,
                        key: Cipher::new(&SymmetricKey::from_bytes(key)),
                        nonce_counts: [0; 2],
                        is_stale: false,
                    },
                )
                .is_none_or(|previous| previous.is_stale),
            KeyEvent::SendKeyInvalidated { peer } => {
                self.invalidate_send_key(peer);
                true
            }
        }
    }

    pub(crate) fn has_send_key(&self, peer: RelayId) -> bool {
        self.send_keys.get(&peer).is_some_and(|key| !key.is_stale)
    }

    /// Returns whether `seal` has a key for `peer`, which may be stale.
    pub(crate) fn can_seal(&self, peer: RelayId) -> bool {
        self.send_keys.contains_key(&peer)
    }

    /// Records that `peer` has restarted.
    pub(crate) fn invalidate_send_key(&mut self, peer: RelayId) {
        self.send_keys.entry(peer).and_modify(|key| key.is_stale = true);
    }

    pub(crate) fn needs_send_key(&self, peer: RelayId) -> bool {
        self.send_keys.get(&peer).is_none_or(|key| {
            key.is_stale || key.nonce_counts.iter().any(|&count| count >= REKEY_NONCE_COUNT)
        })
    }

    /// Returns `None` if there is no key for `egress` or its nonces are exhausted.
    pub(crate) fn seal(
        &mut self,
        [ingress, egress]: [RelayId; 2],
        kind: RecordKind,
        (flow, identity): (FlowId, FlowIdentity),
        fragment: Fragment,
        payload: &[u8],
    ) -> Option<RecordBody> {
        let SendKey { key_id, key, nonce_counts, .. } = self.send_keys.get_mut(&egress)?;
        let count =
            Some(&mut nonce_counts[kind as usize]).filter(|count| **count < EXCLUSIVE_FLAG)?;
        let nonce = *count | if kind == RecordKind::Copy { COPY_NONCE_FLAG } else { 0 };
        *count += 1;
        let header = Header { ingress, key_id: *key_id, nonce, flow_hint: flow.into(), fragment };
        let associated_data = build_associated_data(&header, identity);
        let mut body = RecordBody::new();
        for part in [&associated_data[..HEADER_BYTES], payload, &[0; TAG_BYTES]] {
            body.try_extend_from_slice(part).ok()?;
        }
        key.seal_in_place(nonce.into(), &associated_data, &mut body[HEADER_BYTES..]);
        Some(body)
    }

    /// Returns the payload if `ciphertext` is authentic for the flow with `identity`.
    pub(crate) fn open(
        &self,
        header: &Header,
        identity: FlowIdentity,
        ciphertext: &[u8],
    ) -> Option<RecordBody> {
        let key = &self.receive_keys.get(&(header.ingress, header.key_id))?.key;
        let mut payload = RecordBody::new();
        payload.try_extend_from_slice(ciphertext).ok()?;
        let payload_bytes = key
            .open_in_place(
                header.nonce.into(),
                &build_associated_data(header, identity),
                &mut payload,
            )
            .ok()?
            .len();
        payload.truncate(payload_bytes);
        Some(payload)
    }

    /// Records the nonce of an opened fragment and returns whether it is new.
    pub(crate) fn record_nonce(&mut self, now_ns: u64, header: &Header) -> bool {
        let kind = RecordKind::from_header(header);
        self.receive_keys.get_mut(&(header.ingress, header.key_id)).is_some_and(|key| {
            key.nonces[kind as usize].insert(now_ns, header.nonce & !COPY_NONCE_FLAG)
        })
    }
}

fn build_associated_data(header: &Header, identity: FlowIdentity) -> [u8; HEADER_BYTES + 8] {
    let mut bytes = [0; HEADER_BYTES + 8];
    bytes[..HEADER_BYTES].copy_from_slice(&header.encode());
    bytes[HEADER_BYTES..].copy_from_slice(&identity.0.to_be_bytes());
    bytes
}
