//! The signed network file.
//!
//! The signature covers the binary encoding of the parsed document, so line endings and comments
//! do not affect it, and the same signature is valid for the compact form that crosses links. A file
//! is stored and forwarded in the format version in which it was signed, since its signature covers no other.

use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use flatwire_model::{CircuitTable, ClusterVersion, Network, PublicKey, Release};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::delegation::{Delegation, follow_delegations};
use crate::document::{DocumentResult, NetworkDocument};
use crate::file::{parse_toml, read_text, write_toml};
use crate::format::{LATEST_FORMAT, select_encoding, select_format, with_format};
use crate::keys::SecretKey;
use crate::version_1::DocumentVersion1;
use crate::{CommitOrder, CommitProof, FileError, Signer};

/// The reason why a signed network is not accepted.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum UpdateError {
    /// The content is inconsistent.
    #[error("invalid network: {0}")]
    Invalid(String),
    /// The file has a format version that this release does not read.
    #[error(
        "unsupported format_version {0}: this release reads versions 1 to {LATEST_FORMAT}; install the release that signed the file"
    )]
    UnsupportedFormat(u32),
    /// The network has a cluster version that this release does not run.
    #[error(
        "unsupported cluster_version {0}: this is release {release}; install one that supports it",
        release = Release::get_local()
    )]
    UnsupportedClusterVersion(ClusterVersion),
    /// The network has a setting that the format of its cluster version lacks.
    #[error(
        "the network uses a setting that cluster_version {0} lacks; run `flatwire upgrade finalize` first"
    )]
    GatedSetting(ClusterVersion),
    /// The cluster version is below the current one.
    #[error("cluster_version {offered} is below the current {current}, and is never lowered")]
    LoweredClusterVersion { offered: ClusterVersion, current: ClusterVersion },
    /// The authority's signer has failed, for this reason.
    #[error("{0}")]
    Signer(String),
    /// The content was changed after it was signed.
    #[error("the signature does not match the content; edit the inventory and sign it again")]
    BadSignature,
    /// No planner of this version made the commit proof.
    #[error("commit_proof is not the signature of one of this version's planners")]
    BadCommitProof,
    /// The signer is not an authority of the current version.
    #[error("the signing key {0} is not among the trusted authority_keys")]
    UntrustedSigner(PublicKey),
    /// The version is not later than the current one.
    #[error("version {offered} does not exceed the current version {current}")]
    NotNewer { offered: u64, current: u64 },
    /// Identifiers of the named kind would change their meaning.
    #[error("the new version omits or reorders {0}, whose indices must not change")]
    ChangedIdentifiers(&'static str),
}

impl UpdateError {
    fn from_cause(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }
}

/// The signed content of a network file in one format version.
pub(crate) trait Document: Serialize {
    const FORMAT_VERSION: u32;

    /// Resolves the names, and checks the limits that the rest of the system relies on.
    fn to_network(&self) -> DocumentResult<Network>;

    fn encode_signed_bytes(&self) -> Vec<u8> {
        let context = format!("flatwire network {}", Self::FORMAT_VERSION);
        select_encoding(Self::FORMAT_VERSION).with_encoding(|| encode_file(&(context, self)))
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkFile<D> {
    format_version: u32,
    signer: PublicKey,
    #[serde(with = "hex")]
    signature: Vec<u8>,
    network: D,
    /// Only the text file has this field.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "read_if_text")]
    commit_proof: Option<CommitProof>,
    /// The compact encoding has these at its end, if there are any.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "read_if_text")]
    delegations: Vec<Delegation>,
}

fn read_if_text<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    if input.is_human_readable() { T::deserialize(input) } else { Ok(T::default()) }
}

impl<D> NetworkFile<D> {
    fn with_commit_proof(&self, commit_proof: Option<CommitProof>) -> NetworkFile<&D> {
        let Self { format_version, signer, ref signature, ref network, .. } = *self;
        NetworkFile {
            format_version,
            signer,
            signature: signature.clone(),
            network,
            commit_proof,
            delegations: Vec::new(),
        }
    }
}

#[derive(Deserialize)]
struct FileHeader {
    format_version: u32,
}

/// A valid network with a valid signature. Whether the signer is trusted is a separate check.
#[derive(Clone, Debug)]
pub struct SignedNetwork {
    network: Arc<Network>,
    /// `network` without the risk groups that reading a file of format version 2 adds.
    network_as_signed: Arc<Network>,
    format_version: u32,
    signer: PublicKey,
    signature: Vec<u8>,
    digest: [u8; 32],
    commit_proof: Option<CommitProof>,
    /// At most one of each authority, in the order of their versions.
    delegations: Vec<Delegation>,
    /// The file as it was signed, if it has format version 1.
    version_1_file: Option<Arc<NetworkFile<DocumentVersion1>>>,
}

impl SignedNetwork {
    /// Validates `network`, and signs it in the format of its cluster version.
    pub fn sign(network: &Network, authority_key: &dyn Signer) -> Result<Self, UpdateError> {
        let format_version = select_format(network.cluster_version);
        let signed = with_format!(format_version, |V| {
            let document = NetworkDocument::<V>::from_network(network);
            let signature = authority_key
                .sign_message(&document.encode_signed_bytes())
                .map_err(UpdateError::Signer)?;
            Self::verify_file(&NetworkFile {
                format_version,
                signer: authority_key.get_public_key(),
                signature,
                network: document,
                commit_proof: None,
                delegations: Vec::from_iter(
                    Delegation::sign(network, authority_key).map_err(UpdateError::Signer)?,
                ),
            })
        })??;
        // The encoding of an earlier format drops the fields that it lacks.
        if format_version < LATEST_FORMAT
            && Self::from_bytes(&signed.to_bytes())?.network != signed.network
        {
            return Err(UpdateError::GatedSetting(network.cluster_version));
        }
        Ok(signed)
    }

    /// Signs `network` as the next version, with the delegations that lead to `authority_key`.
    pub fn sign_successor(
        &self,
        network: &Network,
        authority_key: &dyn Signer,
    ) -> Result<Self, UpdateError> {
        let mut next = Self::sign(network, authority_key)?;
        let earlier = self.delegations.iter().filter(|delegation| delegation.signer != next.signer);
        next.delegations.splice(..0, earlier.cloned());
        Ok(next)
    }

    /// Reads a network file.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let text = read_text(path)?;
        let result = match parse_format_version(path, &text)? {
            1 => Self::verify_version_1(
                ClusterVersion::V1.with_encoding(|| parse_toml(path, &text))?,
            ),
            format_version => with_format!(format_version, |V| {
                parse_toml(path, &text).map(|file| Self::verify_file::<NetworkDocument<V>>(&file))
            })
            .unwrap_or_else(|error| Ok(Err(error)))?,
        };
        result.map_err(|error| FileError::new(path, error))
    }

    /// Writes a network file, atomically and durably.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        match &self.version_1_file {
            Some(file) => ClusterVersion::V1
                .with_encoding(|| write_toml(path, &file.with_commit_proof(self.commit_proof))),
            None => {
                with_format!(self.format_version, |V| write_toml(path, &self.to_text_file::<V>()))
                    .expect("the format was verified")
            }
        }
    }

    /// Parses the result of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, UpdateError> {
        Self::from_changes(bytes, &CircuitTable::default())
    }

    /// Parses the result of [`Self::to_changes`], with the omitted circuits taken from `known`. The
    /// signature covers those too.
    pub fn from_changes(bytes: &[u8], known: &CircuitTable) -> Result<Self, UpdateError> {
        match postcard::from_bytes::<FileHeader>(bytes)
            .map_err(UpdateError::from_cause)?
            .format_version
        {
            1 => Self::verify_version_1(ClusterVersion::V1.with_encoding(|| decode_file(bytes))?),
            version => with_format!(version, |V| Self::decode_changes::<V>(bytes, known))?,
        }
    }

    fn decode_changes<const V: u32>(
        bytes: &[u8],
        known: &CircuitTable,
    ) -> Result<Self, UpdateError> {
        let ((mut file, omitted), rest): ((NetworkFile<NetworkDocument<V>>, Vec<_>), _) =
            postcard::take_from_bytes(bytes).map_err(UpdateError::from_cause)?;
        if !rest.is_empty() {
            file.delegations = decode_file(rest)?;
        }
        file.network.circuits.restore_omitted(&omitted, known);
        Self::verify_file(&file)
    }

    /// Returns the compact encoding, for distribution inside cells. It omits the commit proof.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.to_changes(0)
    }

    /// Like [`Self::to_bytes`], without the circuits that are unchanged since the table revision
    /// `known_revision`.
    pub fn to_changes(&self, known_revision: u64) -> Vec<u8> {
        match &self.version_1_file {
            Some(file) => {
                ClusterVersion::V1.with_encoding(|| encode_file(&file.with_commit_proof(None)))
            }
            None => with_format!(self.format_version, |V| self.encode_changes::<V>(known_revision))
                .expect("the format was verified"),
        }
    }

    fn encode_changes<const V: u32>(&self, known_revision: u64) -> Vec<u8> {
        let (changed, omitted) = self.network.circuits.split_changes(known_revision);
        let mut file = self.to_file::<V>();
        file.network.circuits = changed;
        if self.delegations.is_empty() {
            encode_file(&(file, omitted))
        } else {
            encode_file(&(file, omitted, &self.delegations))
        }
    }

    /// Like [`Self::to_changes`] for a node that has `known`, which need not be a predecessor.
    pub fn to_changes_from(&self, known: &CircuitTable) -> Vec<u8> {
        let is_predecessor = self.network.circuits.is_successor_of(known);
        self.to_changes(if is_predecessor { known.get_revision().number } else { 0 })
    }

    /// Returns the network.
    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Returns the network with only the risk groups that its signer knew of.
    pub fn get_network_as_signed(&self) -> &Network {
        &self.network_as_signed
    }

    /// Returns whether the file was signed in format version 1.
    pub fn has_format_version_1(&self) -> bool {
        self.version_1_file.is_some()
    }

    /// Returns the verified proof that the planners committed this version, if it carries one.
    pub fn get_commit_proof(&self) -> Option<CommitProof> {
        self.commit_proof
    }

    /// Verifies `proof`, and returns this version with it.
    pub fn with_commit_proof(&self, proof: CommitProof) -> Result<Self, UpdateError> {
        match proof.is_valid(&self.network, &self.signature) {
            true => Ok(Self { commit_proof: Some(proof), ..self.clone() }),
            false => Err(UpdateError::BadCommitProof),
        }
    }

    /// Returns this version with a proof from `planner_key`, whose owner has seen it committed.
    pub fn certify_commit(&self, rank: u64, planner_key: &SecretKey) -> Result<Self, UpdateError> {
        self.with_commit_proof(CommitProof::sign(&self.signature, rank, planner_key))
    }

    /// Returns `None`, which precedes every order, if the version has no commit proof.
    pub fn get_commit_order(&self) -> Option<CommitOrder> {
        let rank = self.commit_proof?.get_rank();
        Some(CommitOrder { rank, version: self.network.version, digest: self.digest })
    }

    /// Returns what distinguishes this version from others of the same number.
    pub fn get_identity(&self) -> flatwire_model::NetworkIdentity {
        let commit_rank = self.commit_proof.map(|proof| proof.get_rank());
        flatwire_model::NetworkIdentity {
            commit_rank,
            version: self.network.version,
            digest: self.digest,
        }
    }

    pub(crate) fn without_commit_proof(&self) -> Self {
        Self { commit_proof: None, ..self.clone() }
    }

    /// Checks that one of `authority_keys` made the signature.
    pub fn check_signer(&self, authority_keys: &[PublicKey]) -> Result<(), UpdateError> {
        let is_trusted = authority_keys.contains(&self.signer);
        if is_trusted { Ok(()) } else { Err(UpdateError::UntrustedSigner(self.signer)) }
    }

    /// Lists the keys that a node with the version `known` accepts as the signer of this committed one.
    pub(crate) fn list_trusted_signers(&self, known: &Network) -> Vec<PublicKey> {
        [&known.authority_keys, follow_delegations(known, &self.delegations)].concat()
    }

    /// Checks that this network may replace `current`: an authority of `current` signed it, its
    /// version is higher, and every identifier keeps its meaning.
    pub fn check_successor(&self, current: &Network) -> Result<(), UpdateError> {
        self.check_signer(&current.authority_keys)?;
        self.check_continuity(current)
    }

    /// Like [`Self::check_successor`], for any signer.
    pub fn check_continuity(&self, current: &Network) -> Result<(), UpdateError> {
        let next = &self.network;
        if next.version <= current.version {
            return Err(UpdateError::NotNewer { offered: next.version, current: current.version });
        }
        if next.cluster_version < current.cluster_version {
            let (offered, current) = (next.cluster_version, current.cluster_version);
            return Err(UpdateError::LoweredClusterVersion { offered, current });
        }
        if !next.circuits.is_successor_of(&current.circuits) {
            return Err(UpdateError::ChangedIdentifiers("circuits"));
        }
        check_prefix("sites", &current.sites, &next.sites, |site| &site.name)?;
        check_prefix("relays", &current.relays, &next.relays, |relay| &relay.name)?;
        check_prefix("links", &current.links, &next.links, |link| &link.relays)?;
        check_prefix("endpoints", &current.endpoints, &next.endpoints, |endpoint| &endpoint.name)?;
        check_prefix("planners", &current.planners, &next.planners, |planner| &planner.name)
    }

    fn verify_file<D: Document>(file: &NetworkFile<D>) -> Result<Self, UpdateError> {
        let signed_bytes = file.network.encode_signed_bytes();
        UnparsedPublicKey::new(&ED25519, file.signer.0)
            .verify(&signed_bytes, &file.signature)
            .map_err(|_| UpdateError::BadSignature)?;
        let network_as_signed =
            Arc::new(file.network.to_network().map_err(UpdateError::from_cause)?);
        if network_as_signed.cluster_version > ClusterVersion::LATEST {
            return Err(UpdateError::UnsupportedClusterVersion(network_as_signed.cluster_version));
        }
        let mut network = network_as_signed.clone();
        if D::FORMAT_VERSION == 2 {
            Arc::make_mut(&mut network).add_address_groups();
        }
        let signed = Self {
            network,
            network_as_signed,
            format_version: D::FORMAT_VERSION,
            signer: file.signer,
            signature: file.signature.clone(),
            digest: digest(&SHA256, &signed_bytes)
                .as_ref()
                .try_into()
                .expect("SHA-256 has 32 bytes"),
            commit_proof: None,
            delegations: file.delegations.clone(),
            version_1_file: None,
        };
        match file.commit_proof {
            Some(proof) => signed.with_commit_proof(proof),
            None => Ok(signed),
        }
    }

    fn verify_version_1(file: NetworkFile<DocumentVersion1>) -> Result<Self, UpdateError> {
        let verified = Self::verify_file(&file)?;
        Ok(Self { version_1_file: Some(Arc::new(file)), ..verified })
    }

    fn to_text_file<const V: u32>(&self) -> NetworkFile<NetworkDocument<V>> {
        let (commit_proof, delegations) = (self.commit_proof, self.delegations.clone());
        NetworkFile { commit_proof, delegations, ..self.to_file() }
    }

    fn to_file<const V: u32>(&self) -> NetworkFile<NetworkDocument<V>> {
        NetworkFile {
            format_version: V,
            signer: self.signer,
            signature: self.signature.clone(),
            network: NetworkDocument::from_network(&self.network_as_signed),
            commit_proof: None,
            delegations: Vec::new(),
        }
    }
}

/// Parses all of `text` only if its first line is not the header, as it is in a file that flatwire wrote.
fn parse_format_version(path: &Path, text: &str) -> Result<u32, FileError> {
    let header = parse_toml::<FileHeader>(path, text.lines().next().unwrap_or_default());
    Ok(header.or_else(|_| parse_toml(path, text))?.format_version)
}

fn encode_file(file: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(file).expect("a network file is serializable")
}

fn decode_file<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, UpdateError> {
    postcard::from_bytes_exact(bytes).map_err(UpdateError::from_cause)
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
