//! The gateway's configuration file.

mod conflicts;
mod flow_table;
mod group;
mod profile;
mod published;
mod routed;
mod service;

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use flatwire_client::RelayAddress;
use flatwire_config::file::{locate_error, read_toml};
use flatwire_config::{FileError, FormatVersion};
use serde::Deserialize;
use toml::Spanned;

use self::conflicts::{check_addresses, describe_duplication, find_duplication};
pub(crate) use self::group::{ServiceGroup, UNKNOWN_SERVICE_CAUSE};
#[cfg(test)]
pub(crate) use self::profile::FlowOverrides;
use self::routed::{IpTable, MulticastTable};
pub(crate) use self::service::{Device, Service};
use self::service::{GooseTable, TcpTable, UdpTable};

const DEFAULT_MONITOR_PORT: u16 = 9471;
const DEFAULT_SYSLOG_SOCKET: &str = "/dev/log";
pub(crate) const BLOCK_LIST_EXTENSION: &str = "prefixes";
const MAX_SERVICE_COUNT: usize = 4_096;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    /// Always 1.
    #[serde(rename = "format_version")]
    _format_version: FormatVersion,
    /// The gateway is this endpoint's only receiver.
    endpoint: String,
    /// One or two socket paths, or tables with `address`, `relay_certificate_file`, `certificate_file`
    /// and `private_key_file`.
    relays: Spanned<Vec<RelayAddress>>,
    /// The LAN of the GOOSE and multicast rows of `services.csv`.
    interface: Option<String>,
    /// Serves `/metrics`, `/alarms` and `/probes/NAME`, without authentication. The default is
    /// `127.0.0.1:9471`.
    monitor_address: Option<SocketAddr>,
    /// The default is `/dev/log`.
    syslog_socket: Option<PathBuf>,
    /// A table, for a redundant pair.
    redundancy: Option<RedundancyConfig>,
    /// An array of tables, one for each GOOSE service.
    #[serde(default)]
    goose: Vec<Spanned<GooseTable>>,
    /// An array of tables, one for each UDP service.
    #[serde(default)]
    udp: Vec<Spanned<UdpTable>>,
    /// An array of tables, one for each TCP service.
    #[serde(default)]
    tcp: Vec<Spanned<TcpTable>>,
    /// An array of tables, one for each multicast group.
    #[serde(default)]
    multicast: Vec<Spanned<MulticastTable>>,
    /// An array of tables, one for each peer of the routed IP service.
    #[serde(default)]
    ip: Vec<Spanned<IpTable>>,
}

/// The UDP addresses between which a redundant pair exchanges heartbeats.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RedundancyConfig {
    /// This gateway's UDP address for heartbeats.
    pub listen: SocketAddr,
    /// The other gateway's.
    pub partner: SocketAddr,
}

/// A validated configuration. It displays as one line for each service.
#[derive(Clone, Debug)]
pub struct GatewayConfig {
    pub(crate) endpoint: String,
    pub(crate) relays: Vec<RelayAddress>,
    /// The LAN of the published GOOSE and multicast services that name none.
    pub(crate) interface: Option<String>,
    pub(crate) monitor_address: SocketAddr,
    pub(crate) syslog_socket: PathBuf,
    /// Keeps the prefixes of the IP services' peers for the next boot.
    pub(crate) block_list_file: PathBuf,
    /// Keeps the ports of the UDP clients for the next start.
    pub(crate) port_file: PathBuf,
    pub(crate) redundancy: Option<RedundancyConfig>,
    pub(crate) services: Vec<Service>,
}

/// Returns a file of the gateway with `config_file`: in the unit's state directory, or else beside `config_file`.
pub(crate) fn get_state_path(config_file: &Path, extension: &str) -> PathBuf {
    let path = config_file.with_extension(extension);
    match (std::env::var_os("STATE_DIRECTORY"), path.file_name()) {
        (Some(directory), Some(name)) => Path::new(&directory).join(name),
        _ => path,
    }
}

/// A cause with the byte offset of the value that it refers to.
type LocatedError = (usize, String);

impl GatewayConfig {
    /// Reads the file at `path`. Relative paths in it start at the file's directory.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        Self::validate(read_toml(path)?, path)
            .map_err(|(offset, cause)| locate_error(path, offset, &cause))
    }

    /// Returns a group for each service of the file.
    pub(crate) fn list_groups(&self) -> Vec<ServiceGroup> {
        self.services.iter().cloned().map(ServiceGroup::from_file_service).collect()
    }

    fn validate(file: ConfigFile, path: &Path) -> Result<Self, LocatedError> {
        let directory = path.parent().unwrap_or(path);
        if !(1..=2).contains(&file.relays.get_ref().len()) {
            return Err((file.relays.span().start, "relays must list 1 or 2 home relays".into()));
        }
        let mut config = Self {
            endpoint: file.endpoint,
            relays: file.relays.into_inner(),
            interface: file.interface,
            monitor_address: file
                .monitor_address
                .unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_MONITOR_PORT).into()),
            syslog_socket: directory
                .join(file.syslog_socket.unwrap_or(DEFAULT_SYSLOG_SOCKET.into())),
            block_list_file: get_state_path(path, BLOCK_LIST_EXTENSION),
            port_file: get_state_path(path, "ports"),
            redundancy: file.redundancy,
            services: Vec::new(),
        };
        let paths = config.relays.iter_mut().flat_map(|relay| match relay {
            RelayAddress::Unix(socket) => vec![socket],
            RelayAddress::Tls(tls) => vec![
                &mut tls.relay_certificate_file,
                &mut tls.certificate_file,
                &mut tls.private_key_file,
            ],
        });
        paths.for_each(|path| *path = directory.join(&path));
        config.add_services(file.goose, Service::try_from)?;
        config.add_services(file.udp, Service::try_from)?;
        config.add_services(file.tcp, Service::try_from)?;
        config.add_services(file.multicast, Service::try_from)?;
        let relays = config.relays.clone();
        config.add_services(file.ip, |table| table.into_service(&relays))?;
        Ok(config)
    }

    fn add_services<T>(
        &mut self,
        tables: Vec<Spanned<T>>,
        convert_table: impl Fn(T) -> Result<Service, String>,
    ) -> Result<(), LocatedError> {
        tables.into_iter().try_for_each(|table| {
            let offset = table.span().start;
            convert_table(table.into_inner())
                .and_then(|service| self.add_service(service))
                .map_err(|cause| (offset, cause))
        })
    }

    fn add_service(&mut self, service: Service) -> Result<(), String> {
        if self.services.len() >= MAX_SERVICE_COUNT {
            return Err(format!("the file exceeds the limit of {MAX_SERVICE_COUNT} services"));
        }
        if service.peers.contains(&self.endpoint) {
            return Err(format!("peer {:?} is this gateway's own endpoint", self.endpoint));
        }
        for other in &self.services {
            if other.name == service.name {
                return Err(format!("service name {:?} is already defined", service.name));
            }
            check_addresses(&service, other)?;
            if find_duplication(&service, other).is_some() {
                return Err(describe_duplication(&service, other));
            }
        }
        self.services.push(service);
        Ok(())
    }
}

impl fmt::Display for GatewayConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "endpoint {}", self.endpoint)?;
        for ServiceGroup { name, peers, flow, .. } in self.list_groups() {
            let peers = peers.join(", ");
            let Some(flow) = flow else {
                writeln!(formatter, "{name}: receives from {peers}")?;
                continue;
            };
            writeln!(
                formatter,
                "{name}: {} flow to {peers}; {:?}, {} bytes, burst {}, {}/s, protection {}",
                flow.class,
                flow.deadline,
                flow.max_message_bytes,
                flow.burst_messages,
                flow.peak_messages_per_second,
                flow.protection
            )?;
        }
        Ok(())
    }
}
