//! Sealing and opening of fragments with the keys of the end-to-end sessions.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use flatwire_control::KeyEvent;
use flatwire_crypto::{Cipher, SymmetricKey, TAG_BYTES};
use flatwire_model::{FlowId, RecordBody, RelayId};

use crate::envelope::{Fragment, Header, KeyHint, MAX_HEADER_BYTES, NONCE_COUNT, RecordKind};
use crate::identity::FlowIdentity;
use crate::replay::ReplayFilter;

/// The number of nonces of one kind from which a key should be replaced.
const REKEY_NONCE_COUNT: u32 = NONCE_COUNT / 2;

/// The ingress of a receive key, and the key's identifier.
pub(crate) type ReceiveKeyId = (RelayId, u8);

struct SendKey {
    key_id: u8,
    key: Cipher,
    /// Indexed by [`RecordKind`].
    nonce_counts: [u32; RecordKind::ALL.len()],
    /// The peer has restarted, perhaps since this key was agreed. The key is still used.
    is_stale: bool,
}

struct ReceiveKey {
    key: Cipher,
    /// Indexed by [`RecordKind`].
    nonces: [ReplayFilter; RecordKind::ALL.len()],
}

#[derive(Default)]
pub(crate) struct MessageKeys {
    send_keys: BTreeMap<RelayId, SendKey>,
    receive_keys: BTreeMap<ReceiveKeyId, ReceiveKey>,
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
                        nonce_counts: [0; _],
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
        egress: RelayId,
        kind: RecordKind,
        (flow, identity): (FlowId, FlowIdentity),
        fragment: Fragment,
        payload: &[u8],
    ) -> Option<RecordBody> {
        let SendKey { key_id, key, nonce_counts, .. } = self.send_keys.get_mut(&egress)?;
        let count = Some(&mut nonce_counts[kind as usize]).filter(|count| **count < NONCE_COUNT)?;
        let (key_hint, flow_hint) = (KeyHint::new(*key_id), flow.into());
        let header = Header { kind, key_hint, nonce: *count, flow_hint, fragment };
        *count += 1;
        let header_bytes = header.encode();
        let mut body = RecordBody::new();
        for part in [&header_bytes, payload, &[0; TAG_BYTES]] {
            body.try_extend_from_slice(part).ok()?;
        }
        let associated_data = build_associated_data(&header, identity);
        key.seal_in_place(expand_nonce(&header), &associated_data, &mut body[header_bytes.len()..]);
        Some(body)
    }

    /// Returns the key and the payload if `ingress` has sealed `ciphertext` for the flow with `identity`.
    pub(crate) fn open(
        &self,
        ingress: RelayId,
        header: &Header,
        identity: FlowIdentity,
        ciphertext: &[u8],
    ) -> Option<(ReceiveKeyId, RecordBody)> {
        let keys = self.receive_keys.range((ingress, 0)..=(ingress, u8::MAX));
        let mut hinted = keys.filter(|((_, key_id), _)| KeyHint::new(*key_id) == header.key_hint);
        hinted.find_map(|(&id, ReceiveKey { key, .. })| {
            let mut payload = RecordBody::try_from(ciphertext).ok()?;
            let associated_data = build_associated_data(header, identity);
            let opened = key.open_in_place(expand_nonce(header), &associated_data, &mut payload);
            let payload_bytes = opened.ok()?.len();
            payload.truncate(payload_bytes);
            Some((id, payload))
        })
    }

    /// Records the nonce of a fragment that the key `id` has opened, and returns whether it is new.
    pub(crate) fn record_nonce(&mut self, now_ns: u64, id: ReceiveKeyId, header: &Header) -> bool {
        let key = self.receive_keys.get_mut(&id);
        key.is_some_and(|key| key.nonces[header.kind as usize].insert(now_ns, header.nonce))
    }
}

fn expand_nonce(header: &Header) -> u64 {
    (header.kind as u64) << u32::BITS | u64::from(header.nonce)
}

fn build_associated_data(
    header: &Header,
    identity: FlowIdentity,
) -> ArrayVec<u8, { MAX_HEADER_BYTES + size_of::<u64>() }> {
    let mut bytes = ArrayVec::new();
    for part in [&header.encode(), &identity.0.to_be_bytes()[..]] {
        bytes.try_extend_from_slice(part).expect("the capacity holds both parts");
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    const EGRESS: RelayId = RelayId(9);
    const FLOW: (FlowId, FlowIdentity) = (FlowId(5), FlowIdentity(7));

    fn add_key([sender, receiver]: [&mut MessageKeys; 2], ingress: RelayId, key_id: u8) {
        let key = [key_id ^ ingress.0 as u8; 32];
        sender.handle_event(KeyEvent::SendKeySelected { peer: EGRESS, key_id, key });
        receiver.handle_event(KeyEvent::ReceiveKeyAdded { peer: ingress, key_id, key });
    }

    fn seal_fragment(keys: &mut MessageKeys) -> Option<RecordBody> {
        let fragment = Fragment {
            leg_index: 0,
            sequence: 1,
            predecessor: Default::default(),
            index: 0,
            is_last: true,
            is_exclusive: false,
            timestamp: None,
        };
        keys.seal(EGRESS, RecordKind::Booked, FLOW, fragment, b"trip")
    }

    #[test]
    fn keys_with_one_hint_open_only_their_own_fragments() {
        let [mut sender, mut receiver] = <[MessageKeys; 2]>::default();
        let ids = [(RelayId(1), 3), (RelayId(1), 11), (RelayId(2), 3)];
        let bodies = ids.map(|(ingress, key_id)| {
            add_key([&mut sender, &mut receiver], ingress, key_id);
            seal_fragment(&mut sender).unwrap()
        });
        for (id, body) in ids.into_iter().zip(bodies) {
            assert_eq!(body.len(), flatwire_model::envelope::ENVELOPE_BYTES + 4);
            let (header, ciphertext) = Header::decode(&body).unwrap();
            let open_from = |ingress| receiver.open(ingress, &header, FLOW.1, ciphertext);
            let opened = Vec::from_iter([RelayId(1), RelayId(2)].into_iter().filter_map(open_from));
            assert_eq!(opened, [(id, b"trip".iter().copied().collect())]);
            assert_eq!([(); 2].map(|()| receiver.record_nonce(0, id, &header)), [true, false]);
        }
    }

    #[test]
    fn a_key_is_due_after_half_of_its_nonces_and_never_repeats_one() {
        let [mut sender, mut receiver] = <[MessageKeys; 2]>::default();
        add_key([&mut sender, &mut receiver], RelayId(1), 0);
        for (count, needs_key) in [(REKEY_NONCE_COUNT - 1, false), (NONCE_COUNT - 1, true)] {
            sender.send_keys.get_mut(&EGRESS).unwrap().nonce_counts[0] = count;
            assert_eq!(sender.needs_send_key(EGRESS), needs_key);
            assert!(seal_fragment(&mut sender).is_some() && sender.needs_send_key(EGRESS));
        }
        assert_eq!(seal_fragment(&mut sender), None);
    }
}
