//! The secret with which the clients of one endpoint authenticate each other.
//!
//! It derives from the static keys of the endpoint's homes, so both compute it without a message.

use std::collections::BTreeMap;

use flatwire_crypto::{PrivateKey, SymmetricKey};
use flatwire_model::PublicKey;

#[derive(Default)]
pub(crate) struct EndpointKeys {
    private_key: Option<PrivateKey>,
    /// By the public key of the other home. A key agreement is too slow for each request.
    home_secrets: BTreeMap<[u8; 32], SymmetricKey>,
}

impl EndpointKeys {
    pub(crate) fn new(private_key: PrivateKey) -> Self {
        Self { private_key: Some(private_key), home_secrets: BTreeMap::new() }
    }

    /// `other_home` is this relay's own key if `endpoint` has one home.
    pub(crate) fn derive_key(&mut self, other_home: PublicKey, endpoint: &str) -> Option<[u8; 32]> {
        let private_key = self.private_key.as_ref()?;
        let secret = (self.home_secrets.entry(other_home.0)).or_insert_with(|| {
            private_key.derive_shared_key(&other_home, b"flatwire endpoint key 1")
        });
        Some(*secret.derive_key(endpoint.as_bytes()).as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_two_homes_derive_the_key_of_an_endpoint() {
        let derive_key = |[own, other]: [u8; 2], endpoint| {
            let other_home = PrivateKey::from_bytes([other; 32]).to_public_key();
            EndpointKeys::new(PrivateKey::from_bytes([own; 32])).derive_key(other_home, endpoint)
        };
        assert_eq!(derive_key([1, 2], "west"), derive_key([2, 1], "west"));
        assert_ne!(derive_key([1, 2], "west"), derive_key([3, 2], "west"));
        assert_ne!(derive_key([1, 2], "west"), derive_key([1, 2], "east"));
    }
}
