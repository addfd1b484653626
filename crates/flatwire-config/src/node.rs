//! The settings that relays and planners have in common, and the planner's configuration file.

use std::fs;
use std::path::{Path, PathBuf};

use flatwire_model::PublicKey;
use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::file::{FormatVersion, get_parent_directory, read_toml};
use crate::keys::{KeyKind, SecretKey};
use crate::signed::SignedNetwork;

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
    /// Reads the later of `network_file` and the version saved by [`Self::store_network`].
    pub fn load_network(&self) -> Result<SignedNetwork, FileError> {
        let installed = SignedNetwork::read(&self.network_file)?;
        installed
            .check_signer(&self.authority_keys)
            .map_err(|error| FileError::new(&self.network_file, error))?;
        let stored_file = self.get_stored_network_file();
        if !stored_file.exists() {
            return Ok(installed);
        }
        // The signer was checked against the preceding version before the file was stored.
        let stored = SignedNetwork::read(&stored_file)?;
        Ok(std::cmp::max_by_key(stored, installed, |signed| signed.get_network().version))
    }

    /// Durably saves a version that has passed [`SignedNetwork::check_successor`].
    pub fn store_network(&self, network: &SignedNetwork) -> Result<(), FileError> {
        network.write(&self.get_stored_network_file())
    }

    /// Finds the secret half of `public_key` in `key_directory`.
    pub fn load_key(&self, public_key: PublicKey) -> Result<SecretKey, FileError> {
        let directory = &self.key_directory;
        let entries = fs::read_dir(directory).map_err(|error| FileError::new(directory, error))?;
        let mut message = format!(
            "no *.key file has the public key {public_key} that the network lists for {:?}",
            self.name
        );
        let paths = entries.flatten().map(|entry| entry.path());
        for path in
            paths.filter(|path| path.extension().is_some_and(|extension| extension == "key"))
        {
            match SecretKey::read(&path, KeyKind::Node) {
                Ok(key) if key.to_public_key() == public_key => return Ok(key),
                Ok(_) => {}
                Err(error) => message += &format!("; {error}"),
            }
        }
        Err(FileError::new(directory, message))
    }

    pub(crate) fn resolve_paths(&mut self, directory: &Path) {
        for path in [&mut self.network_file, &mut self.key_directory, &mut self.state_directory] {
            *path = directory.join(&path);
        }
    }

    fn get_stored_network_file(&self) -> PathBuf {
        self.state_directory.join("network.toml")
    }
}

/// The content of `planner.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannerConfig {
    pub format_version: FormatVersion,
    /// The `planner_socket` of the local relay.
    pub relay_socket: PathBuf,
    /// Threads that search routes; by default the planner derives it from the core count.
    pub search_thread_count: Option<usize>,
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
