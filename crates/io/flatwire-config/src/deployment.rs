//! A whole network's keys and configuration files in one directory, for clusters on one host.

use std::fs;
use std::path::{Path, PathBuf};

use flatwire_model::{Network, PlannerId, PublicKey, RelayId};

use crate::FileError;
use crate::file::write_toml;
use crate::{ApiConfig, KeyKind, NodeConfig, PlannerConfig, RelayConfig, SecretKey, SignedNetwork};

/// A configuration file and its content.
#[derive(Clone, Debug)]
pub struct NodeFiles<C> {
    /// The path of the file.
    pub config_file: PathBuf,
    /// What was written to it.
    pub config: C,
}

/// What [`write_deployment`] wrote. All paths are absolute.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// The network, with the generated public keys.
    pub network: SignedNetwork,
    /// The signed network.
    pub network_file: PathBuf,
    /// The key that signed it.
    pub authority_key_file: PathBuf,
    /// Indexed by [`RelayId`].
    pub relays: Vec<NodeFiles<RelayConfig>>,
    /// Indexed by [`PlannerId`].
    pub planners: Vec<NodeFiles<PlannerConfig>>,
}

/// Writes an authority key, the signed network and each node's key and configuration into
/// `directory`. Keys that exist there are kept. `edit_relay` and `edit_planner` may change each
/// configuration before it is written. The path of a Unix socket is limited to 107 bytes, of which
/// `directory` may take 80.
pub fn write_deployment(
    network: &Network,
    directory: &Path,
    mut edit_relay: impl FnMut(RelayId, &mut RelayConfig),
    mut edit_planner: impl FnMut(PlannerId, &mut PlannerConfig),
) -> Result<Deployment, FileError> {
    let directory =
        std::path::absolute(directory).map_err(|error| FileError::new(directory, error))?;
    let authority_key_file = directory.join("authority.key");
    let authority_key = SecretKey::read_or_create(&authority_key_file, KeyKind::Authority)?;
    let network_file = directory.join("network.toml");
    let mut network = network.clone();
    network.version = network.version.max(1);
    network.authority_keys = vec![authority_key.to_public_key()];

    let create_node = |name: &str,
                       node_directory: &Path|
     -> Result<(NodeConfig, PublicKey), FileError> {
        let node = NodeConfig {
            name: name.to_owned(),
            network_file: network_file.clone(),
            authority_keys: network.authority_keys.clone(),
            key_directory: node_directory.join("keys"),
            state_directory: node_directory.join("state"),
        };
        fs::create_dir_all(&node.state_directory)
            .map_err(|error| FileError::new(&node.state_directory, error))?;
        let key = SecretKey::read_or_create(&node.key_directory.join("node.key"), KeyKind::Node)?;
        Ok((node, key.to_public_key()))
    };
    let get_relay_directory = |relay: RelayId| directory.join(format!("relay-{relay}"));
    let get_planner_socket = |relay| get_relay_directory(relay).join("planner.sock");

    let mut relays = Vec::new();
    for (index, relay) in network.relays.iter_mut().enumerate() {
        let id = RelayId::from_index(index);
        let node_directory = get_relay_directory(id);
        let (node, public_key) = create_node(&relay.name, &node_directory)?;
        relay.public_key = public_key;
        let has_planner = network.planners.iter().any(|planner| planner.relay == id);
        let api = ApiConfig {
            socket: node_directory.join("api.sock"),
            planner_socket: has_planner.then(|| get_planner_socket(id)),
            ..ApiConfig::default()
        };
        let mut config = RelayConfig::new(node, api);
        config.neighbors_file = config.api.socket.with_file_name(crate::NEIGHBORS_FILE_NAME);
        edit_relay(id, &mut config);
        relays.push(write_config(node_directory.join("relay.toml"), config)?);
    }
    let mut planners = Vec::new();
    for (index, planner) in network.planners.iter_mut().enumerate() {
        let node_directory = directory.join(format!("planner-{index}"));
        let (node, public_key) = create_node(&planner.name, &node_directory)?;
        planner.public_key = public_key;
        let mut config = PlannerConfig::new(node, get_planner_socket(planner.relay));
        edit_planner(PlannerId::from_index(index), &mut config);
        planners.push(write_config(node_directory.join("planner.toml"), config)?);
    }

    let network = SignedNetwork::sign(&network, &authority_key)
        .map_err(|error| FileError::new(&network_file, error))?;
    network.write(&network_file)?;
    Ok(Deployment { network, network_file, authority_key_file, relays, planners })
}

fn write_config<C: serde::Serialize>(
    config_file: PathBuf,
    config: C,
) -> Result<NodeFiles<C>, FileError> {
    write_toml(&config_file, &config)?;
    Ok(NodeFiles { config_file, config })
}
