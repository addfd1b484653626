//! Secret key files.

use std::path::Path;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use flatwire_crypto::PrivateKey;
use flatwire_model::PublicKey;
use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::file::{FormatVersion, create_secret_file, read_toml};

/// The purpose of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyKind {
    /// The X25519 identity of a relay or planner.
    Node,
    /// An Ed25519 key that signs network files.
    Authority,
}

/// The content of a key file.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecretKey {
    format_version: FormatVersion,
    kind: KeyKind,
    #[serde(with = "hex")]
    secret: [u8; 32],
}

impl SecretKey {
    /// Generates a random key.
    pub fn generate(kind: KeyKind) -> Self {
        Self::from_bytes(kind, rand::random())
    }

    /// Reverses [`Self::to_bytes`].
    pub fn from_bytes(kind: KeyKind, secret: [u8; 32]) -> Self {
        Self { format_version: FormatVersion, kind, secret }
    }

    /// Generates a key and stores it at `path`. Fails if `path` exists.
    pub fn create(path: &Path, kind: KeyKind) -> Result<Self, FileError> {
        let key = Self::generate(kind);
        let text = toml::to_string(&key).map_err(|error| FileError::new(path, error))?;
        create_secret_file(path, text.as_bytes())?;
        Ok(key)
    }

    /// Reads the key at `path`, which must be of `kind` and unreadable by other accounts.
    pub fn read(path: &Path, kind: KeyKind) -> Result<Self, FileError> {
        flatwire_text::check_secret_permissions(path)?;
        let key: Self = read_toml(path)?;
        if key.kind != kind {
            let message = format!("key kind is {:?}, expected {kind:?}", key.kind);
            return Err(FileError::new(path, message.to_lowercase()));
        }
        Ok(key)
    }

    /// Reads the key at `path`, or creates it if the file does not exist.
    pub fn read_or_create(path: &Path, kind: KeyKind) -> Result<Self, FileError> {
        if path.exists() { Self::read(path, kind) } else { Self::create(path, kind) }
    }

    /// Derives the public key.
    pub fn to_public_key(&self) -> PublicKey {
        match self.kind {
            KeyKind::Node => self.to_private_key().to_public_key(),
            KeyKind::Authority => {
                let bytes = self.to_signing_key().public_key().as_ref().try_into();
                PublicKey(bytes.expect("Ed25519 keys have 32 bytes"))
            }
        }
    }

    /// Returns a node key in the form that handshakes use.
    pub fn to_private_key(&self) -> PrivateKey {
        PrivateKey::from_bytes(self.secret)
    }

    /// Returns the secret bytes.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.secret
    }

    pub(crate) fn to_signing_key(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.secret).expect("any 32 bytes are an Ed25519 seed")
    }
}
