//! The signed network file.
//!
//! The signature covers the binary encoding of the parsed document, so line endings and comments
//! do not affect it, and the same signature is valid for the compact form that crosses links.

use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use flatwire_model::{Network, PublicKey};
use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::document::NetworkDocument;
use crate::file::{FormatVersion, read_toml, write_toml};
use crate::keys::SecretKey;

const SIGNATURE_CONTEXT: &str = "flatwire network 1";

/// The reason why a signed network is not accepted.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    #[error("invalid network: {0}")]
    Invalid(String),
    #[error("the signature does not match the content; edit the inventory and sign it again")]
    BadSignature,
    #[error("the signing key {0} is not among the trusted authority_keys")]
    UntrustedSigner(PublicKey),
    #[error("version {offered} does not exceed the current version {current}")]
    NotNewer { offered: u64, current: u64 },
    #[error("the new version omits or reorders {0}, whose indices must not change")]
    ChangedIdentifiers(&'static str),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkFile {
    format_version: FormatVersion,
    signer: PublicKey,
    #[serde(with = "hex")]
    signature: Vec<u8>,
    network: NetworkDocument,
}

/// A valid network with a valid signature. Whether the signer is trusted is a separate check.
#[derive(Clone, Debug)]
pub struct SignedNetwork {
    network: Arc<Network>,
    signer: PublicKey,
    signature: Vec<u8>,
}

impl SignedNetwork {
    /// Validates and signs `network`.
    pub fn sign(network: &Network, authority_key: &SecretKey) -> Result<Self, UpdateError> {
        let network = NetworkDocument::from_network(network);
        let signature = authority_key.to_signing_key().sign(&encode_signed_bytes(&network));
        Self::verify_file(NetworkFile {
            format_version: FormatVersion,
            signer: authority_key.to_public_key(),
            signature: signature.as_ref().to_vec(),
            network,
        })
    }

    /// Reads a network file.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        Self::verify_file(read_toml(path)?).map_err(|error| FileError::new(path, error))
    }

    /// Writes a network file, atomically and durably.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        write_toml(path, &self.to_file())
    }

    /// Parses the result of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, UpdateError> {
        let file = postcard::from_bytes_exact(bytes);
        Self::verify_file(file.map_err(|error| UpdateError::Invalid(error.to_string()))?)
    }

    /// Returns the compact encoding, for distribution inside cells.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_vec(&self.to_file()).expect("a network file is serializable")
    }

    /// Returns the network.
    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Checks that one of `authority_keys` made the signature.
    pub fn check_signer(&self, authority_keys: &[PublicKey]) -> Result<(), UpdateError> {
        let is_trusted = authority_keys.contains(&self.signer);
        if is_trusted { Ok(()) } else { Err(UpdateError::UntrustedSigner(self.signer)) }
    }

    /// Checks that this network may replace `current`: an authority of `current` signed it, its
    /// version is higher, and every identifier keeps its meaning.
    pub fn check_successor(&self, current: &Network) -> Result<(), UpdateError> {
        self.check_signer(&current.authority_keys)?;
        let next = &self.network;
        if next.version <= current.version {
            return Err(UpdateError::NotNewer { offered: next.version, current: current.version });
        }
        check_prefix("sites", &current.sites, &next.sites, |site| &site.name)?;
        check_prefix("relays", &current.relays, &next.relays, |relay| &relay.name)?;
        check_prefix("links", &current.links, &next.links, |link| &link.relays)?;
        check_prefix("endpoints", &current.endpoints, &next.endpoints, |endpoint| &endpoint.name)?;
        check_prefix("planners", &current.planners, &next.planners, |planner| &planner.name)
    }

    fn verify_file(file: NetworkFile) -> Result<Self, UpdateError> {
        UnparsedPublicKey::new(&ED25519, file.signer.0)
            .verify(&encode_signed_bytes(&file.network), &file.signature)
            .map_err(|_| UpdateError::BadSignature)?;
        let network = file.network.into_network();
        let network = network.map_err(|error| UpdateError::Invalid(error.to_string()))?;
        Ok(Self { network: Arc::new(network), signer: file.signer, signature: file.signature })
    }

    fn to_file(&self) -> NetworkFile {
        NetworkFile {
            format_version: FormatVersion,
            signer: self.signer,
            signature: self.signature.clone(),
            network: NetworkDocument::from_network(&self.network),
        }
    }
}

fn encode_signed_bytes(network: &NetworkDocument) -> Vec<u8> {
    postcard::to_vec(&(SIGNATURE_CONTEXT, network)).expect("a network document is serializable")
}

fn check_prefix<T, K: PartialEq>(
    kind: &'static str,
    current: &[T],
    next: &[T],
    get_key: impl Fn(&T) -> &K,
) -> Result<(), UpdateError> {
    let is_prefix = current.iter().map(&get_key).eq(next.iter().take(current.len()).map(&get_key));
    if is_prefix { Ok(()) } else { Err(UpdateError::ChangedIdentifiers(kind)) }
}
