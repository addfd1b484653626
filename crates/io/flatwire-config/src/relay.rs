//! The relay's configuration file.

use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use flatwire_model::timing::MAX_TICK_FRAME_COUNT;
use flatwire_model::{DirectedLinkId, Network, Principal};
use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::file::{FormatVersion, get_parent_directory, read_toml};
use crate::node::NodeConfig;

/// The API socket of an installed relay.
pub const DEFAULT_API_SOCKET: &str = "/run/flatwire/api.sock";
/// The file beside `relay.toml` that lists the watched interfaces.
pub const NEIGHBORS_FILE_NAME: &str = "neighbors.ip";

/// The content of `relay.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    /// Always 1.
    pub format_version: FormatVersion,
    /// A table: who the node is, and where its files are.
    pub node: NodeConfig,
    /// A table: how clients connect.
    pub api: ApiConfig,
    /// A table: the cores of the threads.
    #[serde(default)]
    pub pacer: PacerConfig,
    /// A table: the constant work of a relay that has a proxy.
    #[serde(default, skip_serializing_if = "PaddingConfig::is_default")]
    pub padding: PaddingConfig,
    /// An array of tables, for links whose addresses a NAT or an emulator changes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub link_overrides: Vec<LinkOverride>,
    /// The path of [`NEIGHBORS_FILE_NAME`], which [`Self::read`] sets.
    #[serde(skip)]
    pub neighbors_file: PathBuf,
}

/// The `[api]` table: what the relay listens on, apart from its links.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    /// The Unix socket of the gRPC API.
    pub socket: PathBuf,
    /// The Unix socket for planners on this host.
    pub planner_socket: Option<PathBuf>,
    /// An array of tables with `name`, `endpoints` and `role`: the accounts that may use `socket` besides
    /// root and the relay's own. It is ignored if the inventory has a `users.csv`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unix_users: Vec<Principal>,
    /// A table, for proxies and clients on other hosts.
    pub tls: Option<TlsConfig>,
}

/// The `[api.tls]` table: the gRPC API with mutual TLS on the site LAN.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// An address on the site LAN.
    pub listen_address: SocketAddr,
    /// The relay's certificate, in PEM.
    pub certificate_file: PathBuf,
    /// Its private key, in PEM.
    pub private_key_file: PathBuf,
}

/// The `[pacer]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PacerConfig {
    /// Accepted, and has no effect.
    #[serde(skip_serializing)]
    pub wait_strategy: Option<String>,
    /// The core to which the pacer thread is pinned.
    pub core: Option<usize>,
    /// The cores of all other threads; empty for no restriction.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub other_cores: Vec<usize>,
}

/// The `[padding]` table: the work that a relay with a paced attachment does at any load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PaddingConfig {
    /// The padded time in each millisecond, up to 700; 0 turns padding off. The default follows the
    /// relay's circuits. Raise it if over a tenth of a storm's ticks overrun.
    pub work_us: Option<u32>,
    /// Pads the event log's writes to this rate, up to 4 MiB. The default is 0.
    ///
    /// It also fixes the number of syncs. It is off since no leak test has shown a gain, and 512 KiB are
    /// 45 GB a day of flash wear. Turn it on where the disk's interrupts share a core with the links
    /// (`journal/constant-input.md`).
    pub log_bytes_per_second: u32,
    /// Most frames of one direction of an attachment in a tick, for a LAN that cannot carry the default of 8.
    pub max_frame_count: Option<NonZeroU8>,
}

impl PaddingConfig {
    /// The rest of a millisecond holds the reads, the writes, and the sleep that keeps its priority.
    pub const MAX_WORK_US: u32 = 700;
    /// The size of one segment of the event log.
    pub const MAX_LOG_BYTES_PER_SECOND: u32 = 4 << 20;

    fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn check_limits(&self) -> Result<(), String> {
        let limits = [
            ("work_us", self.work_us.unwrap_or(0), Self::MAX_WORK_US),
            ("log_bytes_per_second", self.log_bytes_per_second, Self::MAX_LOG_BYTES_PER_SECOND),
            (
                "max_frame_count",
                self.max_frame_count.map_or(0, |count| count.get().into()),
                MAX_TICK_FRAME_COUNT.into(),
            ),
        ];
        match limits.into_iter().find(|(_, value, limit)| value > limit) {
            Some((key, value, limit)) => {
                Err(format!("padding.{key} is {value}; the limit is {limit}"))
            }
            None => Ok(()),
        }
    }
}

/// Replaces the network file's addresses of one link, where a NAT or an emulator is on the path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkOverride {
    /// The name of the relay at the other end.
    pub neighbor: String,
    /// The address to which the link's socket is bound.
    pub local_address: SocketAddr,
    /// The address to which cells are sent.
    pub remote_address: SocketAddr,
}

impl RelayConfig {
    /// Creates a configuration with default settings.
    pub fn new(node: NodeConfig, api: ApiConfig) -> Self {
        let pacer = PacerConfig::default();
        Self {
            format_version: FormatVersion,
            node,
            api,
            pacer,
            padding: PaddingConfig::default(),
            link_overrides: Vec::new(),
            neighbors_file: PathBuf::new(),
        }
    }

    /// Reads the file at `path`, and resolves the relative paths in it.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        config.padding.check_limits().map_err(|cause| FileError::new(path, cause))?;
        let directory = get_parent_directory(path);
        config.node.resolve_paths(directory);
        config.neighbors_file = directory.join(NEIGHBORS_FILE_NAME);
        let api = &mut config.api;
        let tls_files = api
            .tls
            .iter_mut()
            .flat_map(|tls| [&mut tls.certificate_file, &mut tls.private_key_file]);
        for path in tls_files.chain([&mut api.socket]).chain(&mut api.planner_socket) {
            *path = directory.join(&path);
        }
        Ok(config)
    }

    /// Returns the local and the remote address of the link on which this relay sends `direction`.
    pub fn get_link_addresses(
        &self,
        network: &Network,
        direction: DirectedLinkId,
    ) -> Option<[SocketAddr; 2]> {
        let neighbor = &network.get_relay(network.get_receiver(direction)).name;
        if let Some(link) = self.link_overrides.iter().find(|link| link.neighbor == *neighbor) {
            return Some([link.local_address, link.remote_address]);
        }
        let addresses = network.get_link(direction).addresses?;
        Some([addresses[direction.to_side()], addresses[direction.to_reverse().to_side()]])
    }
}
