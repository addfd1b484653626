//! X25519 from `aws-lc-rs`, also for `snow`. The one in `snow` accepts a public key of low order, whose
//! shared secret is public, and leaves copies of its private key in freed memory.

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};

use crate::{AuthenticationError, PrivateKey, SymmetricKey};

const KEY_BYTES: usize = 32;

/// A private key that is zeroed on drop, and its public key.
pub(crate) struct KeyPair {
    private_key: PrivateKey,
    expanded_key: agreement::PrivateKey,
    pub public_key: [u8; KEY_BYTES],
}

impl KeyPair {
    pub(crate) fn new(private_key: PrivateKey) -> Self {
        let expanded_key = agreement::PrivateKey::from_private_key(&X25519, private_key.as_bytes())
            .expect("every 32 bytes are an X25519 private key");
        let public_key = expanded_key.compute_public_key().expect("X25519 has no invalid scalar");
        let public_key = public_key.as_ref().try_into().expect("X25519 keys have 32 bytes");
        Self { private_key, expanded_key, public_key }
    }

    /// Computes the secret shared with the public key `peer`. Fails if `peer` has low order.
    pub(crate) fn compute_secret(&self, peer: &[u8]) -> Result<SymmetricKey, AuthenticationError> {
        let peer = UnparsedPublicKey::new(&X25519, peer);
        agreement::agree(&self.expanded_key, peer, AuthenticationError, |secret| {
            Ok(SymmetricKey::from_bytes(secret.try_into().expect("X25519 secrets have 32 bytes")))
        })
    }
}

/// The key pair that `snow` sets or generates before any other use.
struct NoiseKeyPair(Option<KeyPair>);

impl NoiseKeyPair {
    fn get_key_pair(&self) -> &KeyPair {
        self.0.as_ref().expect("snow sets a key pair before it uses it")
    }
}

impl Dh for NoiseKeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, private_key: &[u8]) {
        let bytes = private_key.try_into().expect("X25519 keys have 32 bytes");
        self.0 = Some(KeyPair::new(PrivateKey::from_bytes(bytes)));
    }

    fn generate(&mut self, _: &mut dyn Random) -> Result<(), snow::Error> {
        self.0 = Some(KeyPair::new(PrivateKey::generate()));
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.get_key_pair().public_key
    }

    fn privkey(&self) -> &[u8] {
        self.get_key_pair().private_key.as_bytes()
    }

    fn dh(&self, peer: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        // `snow` passes buffers of its largest key size.
        let secret = self.get_key_pair().compute_secret(&peer[..KEY_BYTES]);
        output[..KEY_BYTES].copy_from_slice(secret.map_err(|_| snow::Error::Dh)?.as_bytes());
        Ok(())
    }
}

/// The default primitives of `snow`, with this module's X25519.
pub(crate) struct NoiseResolver;

impl CryptoResolver for NoiseResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        (*choice == DHChoice::Curve25519).then(|| Box::new(NoiseKeyPair(None)) as Box<dyn Dh>)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}
