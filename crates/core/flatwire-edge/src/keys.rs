//! Sealing and opening of fragments with the keys of the end-to-end sessions.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use flatwire_control::KeyEvent;
use flatwire_crypto::{Cipher, SymmetricKey, TAG_BYTES, WrappedKey, open_shared, seal_shared};
use flatwire_model::{FlowId, MAX_RECORD_BODY_BYTES, RecordBody, RelayId};

use crate::envelope::{Fragment, Header, KeyHint, MAX_HEADER_BYTES, NONCE_COUNT, RecordKind};
use crate::identity::FlowIdentity;
use crate::replay::ReplayFilter;

/// The number of nonces of one kind from which a key should be replaced.
const REKEY_NONCE_COUNT: u32 = NONCE_COUNT / 2;
const NONCE_BYTES: usize = 3;
/// Follows the tag of a shared copy: the nonce for the second egress, and each egress's wrapped key.
const TRAILER_BYTES: usize = NONCE_BYTES + 2 * size_of::<WrappedKey>();
/// The largest payload of a shared copy.
pub(crate) const MAX_SHARED_PAYLOAD_BYTES: usize =
    MAX_RECORD_BODY_BYTES - MAX_HEADER_BYTES - TAG_BYTES - TRAILER_BYTES;

const _: () = assert!(NONCE_COUNT <= 1 << (8 * NONCE_BYTES));

/// The associated data, the payload and the tag of a shared copy.
type SharedBuffer = ArrayVec<u8, MAX_RECORD_BODY_BYTES>;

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

impl SendKey {
    /// Returns the next nonce for `kind`, unless they are exhausted.
    fn take_nonce(&mut self, kind: RecordKind) -> Option<u32> {
        let count =
            Some(&mut self.nonce_counts[kind as usize]).filter(|count| **count < NONCE_COUNT)?;
        Some(std::mem::replace(count, *count + 1))
    }

    fn create_header(
        &mut self,
        kind: RecordKind,
        flow: FlowId,
        fragment: Fragment,
    ) -> Option<Header> {
        let (key_hint, nonce) = (KeyHint::new(self.key_id), self.take_nonce(kind)?);
        Some(Header { kind, key_hint, nonce, flow_hint: flow.into(), fragment })
    }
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
        let send_key = self.send_keys.get_mut(&egress)?;
        let header = send_key.create_header(kind, flow, fragment)?;
        let header_bytes = header.encode();
        let mut body: RecordBody = concatenate_parts(&[&header_bytes, payload, &[0; TAG_BYTES]])?;
        let (nonce, associated_data) =
            (expand_nonce(&header), build_associated_data(&header, identity));
        send_key.key.seal_in_place(nonce, &associated_data, &mut body[header_bytes.len()..]);
        Some(body)
    }

    /// Like [`Self::seal`], for a spare copy that both `egresses` can open. It takes a nonce of each one's key.
    pub(crate) fn seal_shared(
        &mut self,
        egresses: [RelayId; 2],
        (flow, identity): (FlowId, FlowIdentity),
        fragment: Fragment,
        payload: &[u8],
    ) -> Option<RecordBody> {
        let kind = RecordKind::SharedCopy;
        let header = self.send_keys.get_mut(&egresses[0])?.create_header(kind, flow, fragment)?;
        let second_nonce = self.send_keys.get_mut(&egresses[1])?.take_nonce(kind)?;
        let [first, second] = egresses.map(|egress| &self.send_keys[&egress].key);
        let associated_data = build_associated_data(&header, identity);
        let mut buffer: SharedBuffer =
            concatenate_parts(&[&associated_data, payload, &[0; TAG_BYTES]])?;
        let recipients = [(first, header.nonce), (second, second_nonce)];
        let wrapped_keys = seal_shared(recipients, associated_data.len(), &mut buffer);
        concatenate_parts(&[
            &header.encode(),
            &buffer[associated_data.len()..],
            &second_nonce.to_be_bytes()[1..],
            wrapped_keys.as_flattened(),
        ])
    }

    /// Returns the key, its nonce and the payload if `ingress` has sealed `ciphertext` for this relay and
    /// the flow with `identity`.
    pub(crate) fn open(
        &self,
        ingress: RelayId,
        header: &Header,
        identity: FlowIdentity,
        ciphertext: &[u8],
    ) -> Option<(ReceiveKeyId, u32, RecordBody)> {
        if header.kind == RecordKind::SharedCopy {
            return self.open_shared(ingress, header, identity, ciphertext);
        }
        let keys = self.receive_keys.range((ingress, 0)..=(ingress, u8::MAX));
        let mut hinted = keys.filter(|((_, key_id), _)| KeyHint::new(*key_id) == header.key_hint);
        hinted.find_map(|(&id, ReceiveKey { key, .. })| {
            let mut payload = RecordBody::try_from(ciphertext).ok()?;
            let associated_data = build_associated_data(header, identity);
            let opened = key.open_in_place(expand_nonce(header), &associated_data, &mut payload);
            let payload_bytes = opened.ok()?.len();
            payload.truncate(payload_bytes);
            Some((id, header.nonce, payload))
        })
    }

    /// A shared copy does not state which of its egresses this relay is, so this tries both.
    fn open_shared(
        &self,
        ingress: RelayId,
        header: &Header,
        identity: FlowIdentity,
        ciphertext: &[u8],
    ) -> Option<(ReceiveKeyId, u32, RecordBody)> {
        let (ciphertext, trailer) = ciphertext.split_last_chunk::<TRAILER_BYTES>()?;
        let (&[a, b, c], wrapped_keys) = trailer.split_first_chunk::<NONCE_BYTES>()?;
        let [first_key, second_key] = wrapped_keys.as_chunks().0 else { return None };
        let associated_data = build_associated_data(header, identity);
        self.receive_keys.range((ingress, 0)..=(ingress, u8::MAX)).find_map(|(&id, receive_key)| {
            let first =
                (KeyHint::new(id.1) == header.key_hint).then_some((header.nonce, first_key));
            let second = (u32::from_be_bytes([0, a, b, c]), second_key);
            first.into_iter().chain([second]).find_map(|(nonce, wrapped_key)| {
                let mut buffer: SharedBuffer = concatenate_parts(&[&associated_data, ciphertext])?;
                let recipient = (&receive_key.key, nonce);
                let payload =
                    open_shared(recipient, wrapped_key, associated_data.len(), &mut buffer);
                Some((id, nonce, concatenate_parts(&[payload.ok()?])?))
            })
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
    concatenate_parts(&[&header.encode(), &identity.0.to_be_bytes()])
        .expect("the capacity holds both parts")
}

#[inline]
fn concatenate_parts<const CAPACITY: usize>(parts: &[&[u8]]) -> Option<ArrayVec<u8, CAPACITY>> {
    let mut bytes = ArrayVec::new();
    parts.iter().try_for_each(|part| bytes.try_extend_from_slice(part)).ok()?;
    Some(bytes)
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
            assert_eq!(opened, [(id, 0, b"trip".iter().copied().collect())]);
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
