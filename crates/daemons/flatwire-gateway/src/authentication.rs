//! Authenticates heartbeats with the pair's key, and rejects replayed ones.
//!
//! Each datagram has its sender's nonce, and echoes the latest nonce of the receiver. That shows
//! its freshness without a common clock.

use std::path::Path;

use aws_lc_rs::hmac;
use flatwire_config::FileError;

const MIN_KEY_BYTES: usize = 32;
const TAG_BYTES: usize = 32;
const NONCE_BYTES: usize = 16;
/// How many of the latest nonces an echo may have.
const MAX_ECHO_AGE: u64 = 25;

/// A random session in the upper half, and a count of its datagrams in the lower one.
type Nonce = u128;

pub(crate) fn read_key(path: &Path) -> Result<hmac::Key, FileError> {
    flatwire_text::check_secret_permissions(path)?;
    let secret = std::fs::read(path).map_err(|error| FileError::new(path, error))?;
    match secret.trim_ascii() {
        secret if secret.len() >= MIN_KEY_BYTES => Ok(hmac::Key::new(hmac::HMAC_SHA256, secret)),
        _ => {
            Err(FileError::new(path, format!("key_file must have at least {MIN_KEY_BYTES} bytes")))
        }
    }
}

pub(crate) struct Authenticator {
    key: hmac::Key,
    nonce: Nonce,
    echo: Nonce,
    accepted_nonce: Nonce,
    /// Whether a datagram was accepted since the last one was sealed.
    has_accepted: bool,
}

fn get_session(nonce: Nonce) -> u64 {
    (nonce >> u64::BITS) as u64
}

impl Authenticator {
    /// `session` must differ on each start.
    pub(crate) fn new(key: hmac::Key, session: u64) -> Self {
        let nonce = Nonce::from(session) << u64::BITS;
        Self { key, nonce, echo: 0, accepted_nonce: 0, has_accepted: false }
    }

    pub(crate) fn seal_datagram(&mut self, payload: &[u8]) -> Vec<u8> {
        (self.nonce, self.has_accepted) = (self.nonce + 1, false);
        let content = [payload, &self.nonce.to_be_bytes(), &self.echo.to_be_bytes()].concat();
        [&content, hmac::sign(&self.key, &content).as_ref()].concat()
    }

    /// Returns the payload of a datagram that is authentic, recent and new.
    pub(crate) fn open_datagram<'a>(&mut self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let (content, tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
        hmac::verify(&self.key, content, tag).ok()?;
        let (rest, &echo) = content.split_last_chunk::<NONCE_BYTES>()?;
        let (payload, &nonce) = rest.split_last_chunk::<NONCE_BYTES>()?;
        let (nonce, echo) = (Nonce::from_be_bytes(nonce), Nonce::from_be_bytes(echo));
        let is_repeated =
            get_session(nonce) == get_session(self.accepted_nonce) && nonce <= self.accepted_nonce;
        if is_repeated || get_session(nonce) == get_session(self.nonce) {
            return None;
        }
        let is_recent = self.nonce.wrapping_sub(echo) < MAX_ECHO_AGE.into();
        if is_recent || !self.has_accepted {
            self.echo = nonce;
        }
        if is_recent {
            (self.accepted_nonce, self.has_accepted) = (nonce, true);
        }
        is_recent.then_some(payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_authenticator(secret: &[u8], session: u64) -> Authenticator {
        Authenticator::new(hmac::Key::new(hmac::HMAC_SHA256, secret), session)
    }

    /// Returns two authenticators, of which the second echoes the first.
    fn create_pair(second_secret: &[u8]) -> (Authenticator, Authenticator) {
        let mut first = create_authenticator(b"secret", 1);
        let mut second = create_authenticator(second_secret, 2);
        assert_eq!(second.open_datagram(&first.seal_datagram(b"standby")), None);
        (first, second)
    }

    #[test]
    fn datagram_is_accepted_once_and_only_by_the_partner() {
        let (mut first, mut second) = create_pair(b"secret");
        let datagram = second.seal_datagram(b"active");
        assert_eq!(second.open_datagram(&datagram), None);
        assert_eq!(create_authenticator(b"secret", 3).open_datagram(&datagram), None);
        assert_eq!(first.open_datagram(&datagram), Some(&b"active"[..]));
        assert_eq!(first.open_datagram(&datagram), None);
    }

    #[test]
    fn delayed_changed_and_foreign_datagrams_are_rejected() {
        let (mut first, mut second) = create_pair(b"secret");
        let datagram = second.seal_datagram(b"active");
        assert_eq!(first.open_datagram(&[b"A", &datagram[1..]].concat()), None);
        (0..MAX_ECHO_AGE).for_each(|_| drop(first.seal_datagram(b"standby")));
        assert_eq!(first.open_datagram(&datagram), None);
        let (mut first, mut second) = create_pair(b"other");
        assert_eq!(first.open_datagram(&second.seal_datagram(b"active")), None);
    }
}
