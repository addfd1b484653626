//! The settings that relays and planners have in common, and the planner's configuration file.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use flatwire_crypto::{PrivateKey, SymmetricKey};
use flatwire_model::{AdminState, LinkId, Network, NodeId, PlannerId, PublicKey, RelayId};
use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::file::{FormatVersion, get_parent_directory, read_toml, write_toml};
use crate::keys::{KeyKind, SecretKey};
use crate::pre_shared_key::{PRE_SHARED_KEY_EXTENSION, PreSharedKey};
use crate::signed::{SignedNetwork, UpdateError};

/// Each key costs the pacer one decryption for each cell that is not authentic.
const MAX_ALTERNATE_KEY_COUNT: usize = 8;
/// Each pre-shared key of a link can delay its connection by about 0.5 s.
const MAX_LINK_KEY_COUNT: usize = 3;

/// What a committed version requires of a node that runs another or the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Adoption {
    /// The node runs a later version.
    Ignore,
    /// The node runs this version.
    Confirm,
    /// The version follows the node's.
    Apply,
    /// The node's version was never committed or was replaced after a restore, so its identifiers may have other meanings.
    Restart,
}

/// The `[node]` table. Relative paths start at the directory of the configuration file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The relay's or planner's name in the network file.
    pub name: String,
    /// The network version that was installed with the node.
    pub network_file: PathBuf,
    /// The keys that may have signed `network_file`.
    pub authority_keys: Vec<PublicKey>,
    /// Holds `*.key` files. The node uses the one whose public key the network lists for it.
    pub key_directory: PathBuf,
    /// Holds what the node writes at run time.
    pub state_directory: PathBuf,
}

impl NodeConfig {
    /// Reads the latest version that is known to be committed: the one that [`Self::store_network`]
    /// saved, or a later `network_file` with a commit proof. A `network_file` without a proof may
    /// have been refused, so it serves only while no saved version lists this node.
    pub fn load_network(&self) -> Result<SignedNetwork, FileError> {
        if !self.has_stored_network() {
            return self.read_installed_network();
        }
        let (stored, installed) =
            (self.read_stored_network()?, SignedNetwork::read(&self.network_file)?);
        let version = installed.get_network().version;
        let is_later = match (installed.get_commit_order(), stored.get_commit_order()) {
            (Some(installed), Some(stored)) => installed > stored,
            _ => version > stored.get_network().version,
        };
        if !is_later {
            return Ok(stored);
        }
        if installed.get_commit_proof().is_some() || !self.is_listed(stored.get_network()) {
            return self.read_installed_network();
        }
        tracing::warn!(
            version,
            "network_file has no commit proof, so the stored version applies; `flatwire fetch` writes a file that has one"
        );
        Ok(stored)
    }

    /// Reads `network_file`. One of `authority_keys` must have signed it, or else an authority or a
    /// planner of the stored version, since the authorities may have changed.
    pub fn read_installed_network(&self) -> Result<SignedNetwork, FileError> {
        let installed = SignedNetwork::read(&self.network_file)?;
        let is_trusted_by = |stored: SignedNetwork| {
            let network = stored.get_network();
            installed.check_signer(&network.authority_keys).is_ok()
                || installed.get_commit_proof().is_some_and(|proof| proof.has_signer_in(network))
        };
        match installed.check_signer(&self.authority_keys) {
            Err(error) if !self.read_stored_network().is_ok_and(is_trusted_by) => {
                Err(FileError::new(&self.network_file, error))
            }
            _ => Ok(installed),
        }
    }

    /// The signer was checked against the preceding version before the file was stored.
    fn read_stored_network(&self) -> Result<SignedNetwork, FileError> {
        let stored = SignedNetwork::read(&self.get_stored_network_file())?;
        // After a crash between the two writes, the separate proof is that of another version.
        let proof = read_toml(&self.get_stored_proof_file()).ok();
        Ok(proof.and_then(|proof| stored.with_commit_proof(proof).ok()).unwrap_or(stored))
    }

    /// Decides how a node that runs `current` adopts `committed`, which must have a commit proof.
    pub fn select_adoption(
        &self,
        current: &SignedNetwork,
        committed: &SignedNetwork,
    ) -> Result<Adoption, UpdateError> {
        let proof = committed.get_commit_proof().ok_or(UpdateError::BadCommitProof)?;
        let network = current.get_network();
        if committed.get_commit_order() < current.get_commit_order() {
            return Ok(Adoption::Ignore);
        }
        if network == committed.get_network() {
            return Ok(Adoption::Confirm);
        }
        let signers = committed.list_trusted_signers(network);
        match committed.check_signer(&signers).and_then(|()| committed.check_continuity(network)) {
            Ok(()) => Ok(Adoption::Apply),
            Err(_) if current.get_commit_proof().is_none() && !self.has_stored_network() => {
                committed.check_signer(&[&signers[..], &self.authority_keys].concat())?;
                // A node that a pending version adds waits for that version.
                Ok(if self.is_listed(committed.get_network()) {
                    Adoption::Restart
                } else {
                    Adoption::Ignore
                })
            }
            // A removed planner's key must not bring back a version that still listed it.
            Err(_)
                if current.get_commit_proof().is_some()
                    && proof.has_signer_in(network)
                    && self.is_listed(committed.get_network()) =>
            {
                committed.check_signer(&signers).map(|()| Adoption::Restart)
            }
            Err(_)
                if current.get_commit_proof().is_none()
                    && committed.get_network().version < network.version =>
            {
                Ok(Adoption::Ignore)
            }
            Err(error) => Err(error),
        }
    }

    /// Durably saves a version that [`Self::select_adoption`] has accepted.
    pub fn store_network(&self, network: &SignedNetwork) -> Result<(), FileError> {
        match network.get_commit_proof().filter(|_| network.has_format_version_1()) {
            // Release 0.3.0 refuses a file of format version 1 that contains a proof.
            Some(proof) => {
                write_toml(&self.get_stored_proof_file(), &proof)?;
                network.without_commit_proof().write(&self.get_stored_network_file())
            }
            None => network.write(&self.get_stored_network_file()),
        }
    }

    /// Finds the secret half of `public_key` in `key_directory`.
    pub fn load_key(&self, public_key: PublicKey) -> Result<SecretKey, FileError> {
        let mut message = format!(
            "no *.key file has the public key {public_key} that the network lists for {:?}",
            self.name
        );
        for key in self.read_keys()? {
            match key {
                Ok(key) if key.to_public_key() == public_key => return Ok(key),
                Ok(_) => {}
                Err(error) => message += &format!("; {error}"),
            }
        }
        Err(FileError::new(&self.key_directory, message))
    }

    /// Lists the valid node keys in `key_directory`, the most recently modified first.
    pub fn list_keys(&self) -> Vec<SecretKey> {
        self.read_keys().into_iter().flatten().flatten().collect()
    }

    /// Reads the newest keys of `key_directory`, without those that `network` lists for other nodes than `node`.
    pub fn read_alternate_keys(&self, network: &Network, node: NodeId) -> Vec<PrivateKey> {
        let relays =
            network.relays.iter().enumerate().map(|(index, relay)| {
                (NodeId::Relay(RelayId::from_index(index)), relay.public_key)
            });
        let planners = network.planners.iter().enumerate().map(|(index, planner)| {
            (NodeId::Planner(PlannerId::from_index(index)), planner.public_key)
        });
        let others = relays.chain(planners).filter(|(id, _)| *id != node);
        let other_keys = Vec::from_iter(others.map(|(_, public_key)| public_key));
        let mut keys = self.list_keys();
        keys.retain(|key| !other_keys.contains(&key.to_public_key()));
        keys.iter().take(MAX_ALTERNATE_KEY_COUNT).map(|key| key.to_private_key()).collect()
    }

    /// Lists the valid pre-shared keys in `key_directory`, the most recently modified first.
    pub fn list_pre_shared_keys(&self) -> Vec<PreSharedKey> {
        let paths = self.list_key_files(PRE_SHARED_KEY_EXTENSION).into_iter().flatten();
        paths.flat_map(|path| PreSharedKey::read(&path)).collect()
    }

    /// Reads the pre-shared keys of each link of `relay`: the one that `network` lists, and the newest others.
    pub fn read_link_keys(
        &self,
        network: &Network,
        relay: RelayId,
    ) -> BTreeMap<LinkId, Vec<SymmetricKey>> {
        let mut link_keys = BTreeMap::<_, Vec<_>>::new();
        for file in self.list_pre_shared_keys() {
            let Some(link) = file.find_link(network, relay) else { continue };
            let (keys, key) = (link_keys.entry(link).or_default(), file.to_symmetric_key());
            let is_listed =
                network.links[link.to_index()].pre_shared_key == Some(key.to_pre_shared_id());
            if !keys.contains(&key) && (is_listed || keys.len() < MAX_LINK_KEY_COUNT) {
                keys.push(key);
            }
        }
        link_keys
    }

    fn read_keys(&self) -> Result<impl Iterator<Item = Result<SecretKey, FileError>>, FileError> {
        Ok(self
            .list_key_files("key")?
            .into_iter()
            .map(|path| SecretKey::read(&path, KeyKind::Node)))
    }

    /// Lists the files in `key_directory` that have `extension`, the most recently modified first.
    fn list_key_files(&self, extension: &str) -> Result<Vec<PathBuf>, FileError> {
        let directory = &self.key_directory;
        let entries = fs::read_dir(directory).map_err(|error| FileError::new(directory, error))?;
        let paths = entries.flatten().map(|entry| entry.path());
        let mut paths =
            Vec::from_iter(paths.filter(|path| path.extension() == Some(extension.as_ref())));
        paths.sort_by_cached_key(|path| {
            Reverse(fs::metadata(path).and_then(|file| file.modified()).ok())
        });
        Ok(paths)
    }

    fn is_listed(&self, network: &Network) -> bool {
        let relays = network.relays.iter().map(|relay| (&relay.name, relay.state));
        let planners = network.planners.iter().map(|planner| (&planner.name, planner.state));
        relays
            .chain(planners)
            .any(|(name, state)| *name == self.name && state != AdminState::Removed)
    }

    fn has_stored_network(&self) -> bool {
        self.get_stored_network_file().exists()
    }

    pub(crate) fn resolve_paths(&mut self, directory: &Path) {
        for path in [&mut self.network_file, &mut self.key_directory, &mut self.state_directory] {
            *path = directory.join(&path);
        }
    }

    fn get_stored_proof_file(&self) -> PathBuf {
        self.state_directory.join("commit-proof.toml")
    }

    fn get_stored_network_file(&self) -> PathBuf {
        self.state_directory.join("network.toml")
    }
}

/// The content of `planner.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannerConfig {
    /// Always 1.
    pub format_version: FormatVersion,
    /// The `--planner-socket` of the proxy on this host, or the `planner_socket` of the relay.
    pub relay_socket: PathBuf,
    /// Threads that search routes; by default the planner derives it from the core count.
    pub search_thread_count: Option<usize>,
    /// A table with the same keys as in `relay.toml`.
    pub node: NodeConfig,
}

impl PlannerConfig {
    /// Creates a configuration with default settings.
    pub fn new(node: NodeConfig, relay_socket: PathBuf) -> Self {
        Self { format_version: FormatVersion, relay_socket, search_thread_count: None, node }
    }

    /// Reads the file at `path`, and resolves the relative paths in it.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        let directory = get_parent_directory(path);
        config.node.resolve_paths(directory);
        config.relay_socket = directory.join(&config.relay_socket);
        Ok(config)
    }
}
