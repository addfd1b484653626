//! Secret keys. They are zeroed on drop and never printed.

use std::fmt;

use aws_lc_rs::hmac;
use flatwire_model::{PreSharedKeyId, PublicKey};
use zeroize::Zeroizing;

use crate::x25519::KeyPair;

/// Returns 32 bytes from the system's secure random number generator.
pub fn generate_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    aws_lc_rs::rand::fill(&mut seed).expect("the system random number generator failed");
    seed
}

macro_rules! define_secret {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone)]
        pub struct $name(Zeroizing<[u8; 32]>);

        impl $name {
            /// Generates a key with the system's secure random number generator.
            pub fn generate() -> Self {
                Self::from_bytes(generate_seed())
            }

            /// Wraps secret bytes. Every value is a valid key.
            pub fn from_bytes(bytes: [u8; 32]) -> Self {
                Self(Zeroizing::new(bytes))
            }

            /// Returns the secret bytes.
            pub fn as_bytes(&self) -> &[u8; 32] {
                &self.0
            }
        }

        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                aws_lc_rs::constant_time::verify_slices_are_equal(&*self.0, &*other.0).is_ok()
            }
        }

        impl Eq for $name {}

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(concat!(stringify!($name), "(..)"))
            }
        }
    };
}

define_secret! {
    /// The static X25519 private key of a relay or planner.
    PrivateKey
}
define_secret! {
    /// A 256-bit key for a [`Cipher`](crate::Cipher) or for deriving further keys.
    SymmetricKey
}

impl PrivateKey {
    /// Computes the public key.
    pub fn to_public_key(&self) -> PublicKey {
        PublicKey(KeyPair::new(self.clone()).public_key)
    }

    /// Derives a key that only this key's owner and `peer` can compute. It has no forward secrecy.
    pub fn derive_shared_key(&self, peer: &PublicKey, label: &[u8]) -> SymmetricKey {
        match KeyPair::new(self.clone()).compute_secret(&peer.0) {
            Ok(secret) => secret.derive_key(label),
            // `peer` has low order, so the secret would be public. Nobody shares a random key.
            Err(_) => SymmetricKey::generate(),
        }
    }
}

impl SymmetricKey {
    /// Derives the identifier by which a network lists this key for a link.
    pub fn to_pre_shared_id(&self) -> PreSharedKeyId {
        let derived = self.derive_key(b"flatwire pre-shared key id");
        PreSharedKeyId(*derived.as_bytes().first_chunk().expect("a key has 32 bytes"))
    }

    /// Derives an independent key for each `label` with HMAC-SHA-256.
    pub fn derive_key(&self, label: &[u8]) -> Self {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, self.as_bytes()), label);
        Self::from_bytes(tag.as_ref().try_into().expect("HMAC-SHA-256 tags have 32 bytes"))
    }
}
