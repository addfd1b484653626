//! The files that are installed in `/etc/flatwire` on one host.

use std::path::Path;

use flatwire_config::file::{replace_file, write_toml};
use flatwire_config::{
    ApiConfig, DEFAULT_API_SOCKET, FileError, NEIGHBORS_FILE_NAME, NodeConfig, PlannerConfig,
    RelayConfig, TlsConfig,
};
use flatwire_model::{PublicKey, RelayId};

use crate::DeploymentInventory;
use crate::firewall::format_interface_files;

/// The name of the signed network file, in the output directory and on each host.
pub(crate) const NETWORK_FILE_NAME: &str = "network.toml";
const PLANNER_SOCKET: &str = "/run/flatwire/planner.sock";

/// Writes the configuration and firewall of `relay`, and of its planner, into `directory`.
pub(crate) fn write_host_files(
    directory: &Path,
    inventory: &DeploymentInventory,
    relay: RelayId,
    authority_keys: &[PublicKey],
) -> Result<(), FileError> {
    let create_node = |name: &str, service: &str| NodeConfig {
        name: name.to_owned(),
        network_file: NETWORK_FILE_NAME.into(),
        authority_keys: authority_keys.to_vec(),
        key_directory: "keys".into(),
        state_directory: Path::new("/var/lib/flatwire").join(service),
    };
    let planner = inventory.planners.iter().find(|planner| planner.relay == relay);
    let planner_file = directory.join("planner.toml");
    if let Some(planner) = planner {
        let config =
            PlannerConfig::new(create_node(&planner.name, "planner"), PLANNER_SOCKET.into());
        write_toml(&planner_file, &config)?;
    } else if planner_file.exists() {
        std::fs::remove_file(&planner_file)
            .map_err(|error| FileError::new(&planner_file, error))?;
    }
    let api = ApiConfig {
        socket: DEFAULT_API_SOCKET.into(),
        planner_socket: planner.map(|_| PLANNER_SOCKET.into()),
        unix_users: Vec::new(),
        tls: inventory.relay_settings[relay.to_index()].tls_address.map(|listen_address| {
            TlsConfig {
                listen_address,
                certificate_file: "keys/api.crt".into(),
                private_key_file: "keys/api.pem".into(),
            }
        }),
    };
    let node = create_node(&inventory.network.get_relay(relay).name, "relay");
    write_toml(&directory.join("relay.toml"), &RelayConfig::new(node, api))?;
    let [firewall, neighbors] = format_interface_files(inventory, relay);
    replace_file(&directory.join("firewall.nft"), firewall.as_bytes())?;
    replace_file(&directory.join(NEIGHBORS_FILE_NAME), neighbors.as_bytes())
}

/// Converts a relay's name to one path component. Different names give different results.
pub(crate) fn escape_file_name(name: &str) -> String {
    let name = name.replace('%', "%25").replace('/', "%2F");
    name.strip_prefix('.').map_or(name.clone(), |rest| format!("%2E{rest}"))
}
