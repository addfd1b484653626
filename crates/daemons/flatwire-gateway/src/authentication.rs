//! Authenticates heartbeats with the endpoint's key, which the relays provide, and rejects replays.
//!
//! Each datagram has its sender's nonce, and echoes the latest nonce of the receiver. A recent echo
//! shows without a common clock that the sender's session is current. Its later nonces then need no
//! echo, so heartbeats still count while the reverse direction has failed.

use std::time::{Duration, Instant};

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, UnboundKey};
use aws_lc_rs::{aead, hmac};

const TAG_BYTES: usize = 32;
const NONCE_BYTES: usize = 16;
/// A datagram has one tag for each: the keys of two homes, and an earlier one that the partner may still use.
const MAX_KEY_COUNT: usize = 3;
/// How long a replaced key is accepted, which a revoked client may know. The partner asks for its key every 0.25 s.
const ACCEPTANCE_OVERLAP: Duration = Duration::from_secs(1);
/// How many of the latest nonces an echo may have.
const MAX_ECHO_AGE: u64 = 25;

pub(crate) type Key = [u8; 32];
/// A random session in the upper half, and a count of its datagrams in the lower one.
type Nonce = u128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OpenError {
    /// No relay has provided a key yet.
    NoKey,
    /// The datagram is forged or replayed.
    Invalid,
    /// It is authentic, but no session is known to be current. The partner may receive nothing.
    UnknownAge,
}

pub(crate) struct Authenticator {
    /// Each with the last time at which a relay provided it, the latest first.
    keys: Vec<(Key, Instant)>,
    nonce: Nonce,
    echo: Nonce,
    accepted_nonce: Option<Nonce>,
    /// The key of the latest accepted datagram, which both gateways have.
    common_key: Option<Key>,
    /// The same, also when it is no longer accepted. A partner without relays verifies only its tag.
    partner_key: Option<Key>,
    /// Whether a datagram was accepted since the last one was sealed.
    has_accepted: bool,
}

fn get_session(nonce: Nonce) -> u64 {
    (nonce >> u64::BITS) as u64
}

/// The label is shorter than the content of any datagram, so no tag reveals the result.
fn derive_state_key(key: &Key) -> LessSafeKey {
    let bytes = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), b"handover state");
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, bytes.as_ref()).expect("it has 32 bytes"))
}

impl Authenticator {
    /// `session` must differ on each start.
    pub(crate) fn new(session: u64) -> Self {
        let nonce = Nonce::from(session) << u64::BITS;
        Self {
            keys: Vec::new(),
            nonce,
            echo: 0,
            accepted_nonce: None,
            common_key: None,
            partner_key: None,
            has_accepted: false,
        }
    }

    /// Records that a relay provides `key`. No key expires while none does.
    pub(crate) fn add_key(&mut self, now: Instant, key: Key) {
        self.keys.retain(|(other, _)| *other != key);
        if self.keys.len() == MAX_KEY_COUNT {
            let is_oldest_in_use = Some(self.keys[MAX_KEY_COUNT - 1].0) == self.partner_key;
            self.keys.remove(MAX_KEY_COUNT - 1 - usize::from(is_oldest_in_use));
        }
        self.keys.insert(0, (key, now));
        // A revoked client may have raised the accepted nonce above all of the partner's.
        if self.common_key.is_some_and(|common| self.iter_accepted_keys().all(|key| *key != common))
        {
            (self.accepted_nonce, self.common_key) = (None, None);
        }
    }

    fn iter_accepted_keys(&self) -> impl Iterator<Item = &Key> {
        let is_accepted = |(_, time): &&(Key, Instant)| self.keys[0].1 - *time < ACCEPTANCE_OVERLAP;
        self.keys.iter().filter(is_accepted).map(|(key, _)| key)
    }

    pub(crate) fn seal_datagram(&mut self, payload: &[u8]) -> Vec<u8> {
        (self.nonce, self.has_accepted) = (self.nonce + 1, false);
        let content = [payload, &self.nonce.to_be_bytes(), &self.echo.to_be_bytes()].concat();
        let mut tags = [[0; TAG_BYTES]; MAX_KEY_COUNT];
        for (tag, (key, _)) in tags.iter_mut().zip(&self.keys) {
            tag.copy_from_slice(
                hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), &content).as_ref(),
            );
        }
        [&content, tags.as_flattened()].concat()
    }

    /// Returns the payload of a datagram that is authentic, new, and of the partner's current session.
    pub(crate) fn open_datagram<'a>(&mut self, datagram: &'a [u8]) -> Result<&'a [u8], OpenError> {
        if self.keys.is_empty() {
            return Err(OpenError::NoKey);
        }
        let (key, payload, nonce, echo) =
            self.verify_datagram(datagram).ok_or(OpenError::Invalid)?;
        let previous =
            self.accepted_nonce.filter(|&other| get_session(other) == get_session(nonce));
        if previous >= Some(nonce) || get_session(nonce) == get_session(self.nonce) {
            return Err(OpenError::Invalid);
        }
        let is_current = previous.is_some() || self.nonce.wrapping_sub(echo) < MAX_ECHO_AGE.into();
        if is_current || !self.has_accepted {
            self.echo = nonce;
        }
        if !is_current {
            return Err(self.accepted_nonce.map_or(OpenError::UnknownAge, |_| OpenError::Invalid));
        }
        (self.accepted_nonce, self.common_key, self.has_accepted) = (Some(nonce), Some(key), true);
        self.partner_key = Some(key);
        Ok(payload)
    }

    /// Encrypts the state of a handover, which contains messages. Fails if no datagram was accepted.
    pub(crate) fn encrypt_state(&self, mut state: Vec<u8>) -> Option<Vec<u8>> {
        let nonce: [u8; NONCE_LEN] = rand::random();
        derive_state_key(&self.common_key?)
            .seal_in_place_append_tag(
                aead::Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut state,
            )
            .ok()?;
        state.extend(nonce);
        Some(state)
    }

    /// Reverses the partner's [`Self::encrypt_state`].
    pub(crate) fn decrypt_state(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        let (ciphertext, &nonce) = bytes.split_last_chunk()?;
        self.iter_accepted_keys().find_map(|key| {
            let (mut state, nonce) =
                (ciphertext.to_vec(), aead::Nonce::assume_unique_for_key(nonce));
            let length =
                derive_state_key(key).open_in_place(nonce, Aad::empty(), &mut state).ok()?.len();
            state.truncate(length);
            Some(state)
        })
    }

    /// Returns the key, the payload, the nonce and the echo if any tag is valid.
    fn verify_datagram<'a>(&self, datagram: &'a [u8]) -> Option<(Key, &'a [u8], Nonce, Nonce)> {
        let (content, tags) = datagram.split_last_chunk::<{ MAX_KEY_COUNT * TAG_BYTES }>()?;
        let key = self.iter_accepted_keys().find(|&key| {
            let key = hmac::Key::new(hmac::HMAC_SHA256, key);
            tags.chunks(TAG_BYTES).any(|tag| hmac::verify(&key, content, tag).is_ok())
        })?;
        let (rest, &echo) = content.split_last_chunk::<NONCE_BYTES>()?;
        let (payload, &nonce) = rest.split_last_chunk::<NONCE_BYTES>()?;
        Some((*key, payload, Nonce::from_be_bytes(nonce), Nonce::from_be_bytes(echo)))
    }
}

#[cfg(test)]
mod tests {
    use super::OpenError::*;
    use super::*;

    const ACTIVE: &[u8] = b"active";

    fn create_authenticator(key_byte: u8, session: u64) -> Authenticator {
        let mut authenticator = Authenticator::new(session);
        authenticator.add_key(Instant::now(), [key_byte; 32]);
        authenticator
    }

    /// Returns two authenticators, of which the second echoes the first.
    fn create_pair() -> (Authenticator, Authenticator) {
        let [mut first, mut second] = [1, 2].map(|session| create_authenticator(1, session));
        assert_eq!(second.open_datagram(&first.seal_datagram(b"standby")), Err(UnknownAge));
        (first, second)
    }

    #[test]
    fn datagram_is_accepted_once_and_only_by_the_partner() {
        let (mut first, mut second) = create_pair();
        let datagram = second.seal_datagram(ACTIVE);
        assert_eq!(second.open_datagram(&datagram), Err(Invalid));
        assert_eq!(create_authenticator(1, 3).open_datagram(&datagram), Err(UnknownAge));
        assert_eq!(first.open_datagram(&datagram), Ok(ACTIVE));
        assert_eq!(first.open_datagram(&datagram), Err(Invalid));
        let old_datagram = create_authenticator(1, 4).seal_datagram(ACTIVE);
        assert_eq!(first.open_datagram(&old_datagram), Err(Invalid));
    }

    #[test]
    fn delayed_changed_and_foreign_datagrams_are_rejected() {
        let (mut first, mut second) = create_pair();
        let datagram = second.seal_datagram(ACTIVE);
        assert_eq!(first.open_datagram(&[b"A", &datagram[1..]].concat()), Err(Invalid));
        (0..MAX_ECHO_AGE).for_each(|_| drop(first.seal_datagram(b"standby")));
        assert_eq!(first.open_datagram(&datagram), Err(UnknownAge));
        assert_eq!(create_authenticator(2, 1).open_datagram(&datagram), Err(Invalid));
        assert_eq!(Authenticator::new(1).open_datagram(&datagram), Err(NoKey));
        assert_eq!(first.open_datagram(&Authenticator::new(2).seal_datagram(ACTIVE)), Err(Invalid));
    }

    #[test]
    fn current_session_needs_no_reverse_direction() {
        let (mut first, mut second) = create_pair();
        for _ in 0..4 * MAX_ECHO_AGE {
            assert_eq!(first.open_datagram(&second.seal_datagram(ACTIVE)), Ok(ACTIVE));
            first.seal_datagram(b"standby");
        }
    }

    #[test]
    fn replaced_key_is_valid_only_during_the_overlap() {
        let (mut first, mut second) = create_pair();
        let start = first.keys[0].1;
        first.add_key(start, [2; 32]);
        assert_eq!(first.open_datagram(&second.seal_datagram(ACTIVE)), Ok(ACTIVE));
        assert_eq!(second.open_datagram(&first.seal_datagram(ACTIVE)), Ok(ACTIVE));
        first.add_key(start + Duration::from_secs(1), [2; 32]);
        assert_eq!(first.open_datagram(&second.seal_datagram(ACTIVE)), Err(Invalid));
        assert_eq!(first.decrypt_state(&second.encrypt_state(vec![1]).unwrap()), None);
        assert_eq!(second.open_datagram(&first.seal_datagram(ACTIVE)), Ok(ACTIVE));
    }

    #[test]
    fn partner_without_relays_accepts_heartbeats_after_any_number_of_key_changes() {
        let (mut first, mut second) = create_pair();
        assert_eq!(first.open_datagram(&second.seal_datagram(ACTIVE)), Ok(ACTIVE));
        let mut now = Instant::now();
        for key_byte in 2..8 {
            now += Duration::from_secs(3_600);
            first.add_key(now, [key_byte; 32]);
            assert_eq!(second.open_datagram(&first.seal_datagram(ACTIVE)), Ok(ACTIVE));
            assert_eq!(first.open_datagram(&second.seal_datagram(ACTIVE)), Err(Invalid));
        }
        second.add_key(now, [7; 32]);
        assert_eq!(first.open_datagram(&second.seal_datagram(ACTIVE)), Ok(ACTIVE));
        assert_eq!(second.open_datagram(&first.seal_datagram(ACTIVE)), Ok(ACTIVE));
    }

    #[test]
    fn nonce_of_a_replaced_key_does_not_block_the_partner() {
        let (mut first, mut second) = create_pair();
        assert_eq!(first.open_datagram(&second.seal_datagram(ACTIVE)), Ok(ACTIVE));
        let mut revoked = create_authenticator(1, 2);
        revoked.nonce += 1 << 60;
        assert_eq!(first.open_datagram(&revoked.seal_datagram(ACTIVE)), Ok(ACTIVE));
        let now = Instant::now() + ACCEPTANCE_OVERLAP;
        [&mut first, &mut second].into_iter().for_each(|gateway| gateway.add_key(now, [2; 32]));
        assert_eq!(first.open_datagram(&second.seal_datagram(ACTIVE)), Ok(ACTIVE));
    }
}
