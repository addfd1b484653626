//! Keeps the kernel's routes such that a packet to a peer's prefix enters its tunnel or goes nowhere.
//!
//! A policy rule puts a table of the gateway before all others, so no route of another program outranks it. The
//! table has an `unreachable` route for each prefix, which outlasts the process, and a better one through the TUN
//! device while that exists. The main table gets a copy of the latter, from which a routing daemon can announce it.
//!
//! Below cluster version 4, the `unreachable` routes are in the main table instead, where release 0.12.0 outranks them.
//!
//! A gateway without `CAP_NET_ADMIN` leaves its list in a request file, which makes a privileged unit apply it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use flatwire_client::RelayAddress;
use flatwire_model::ClusterVersion;
use flatwire_sys::interface_stack::InterfaceTable;
use flatwire_sys::netlink::send_request;
use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_EXCL};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::route::RouteType;

use super::Subnets;
use super::block_list::{BlockList, Exemption};
use super::policy_rules::update_rules;
use crate::alarm::{AlarmKind, Alarms};
use crate::config::{BLOCK_LIST_EXTENSION, GatewayConfig, get_state_path};
use crate::message::hash_text;
use crate::route::{MAIN_TABLE, Route, list_routes};

/// Set in the number of a gateway's table, which is above those that administrators choose.
const TABLE_FLAG: u32 = 1 << 30;
const TUNNEL_METRIC: u32 = 1;
const UNREACHABLE_METRIC: u32 = 2;
/// That of a block in the main table.
const REVERTIBLE_METRIC: u32 = 0x7fff_88b8;

/// That of the list which the gateway may not apply itself. `flatwire-gateway-block.path` watches for the file.
const REQUEST_EXTENSION: &str = "prefixes-request";
/// That of the latest request which has been taken.
const TAKEN_REQUEST_EXTENSION: &str = "prefixes-applied";

/// The cause for each prefix whose routes or rules the kernel has refused.
pub(crate) type RouteErrors = BTreeMap<IpNet, String>;

#[derive(Default)]
struct UpdateResult {
    errors: RouteErrors,
    /// Whether an addition or a removal has failed for lack of `CAP_NET_ADMIN`.
    is_denied: bool,
}

impl UpdateResult {
    fn check_permission<T>(&mut self, result: io::Result<T>) -> io::Result<T> {
        result
            .inspect_err(|error| self.is_denied |= error.kind() == io::ErrorKind::PermissionDenied)
    }
}

/// Blocks the prefixes that the gateway with `config_file` has stored. It is meant for a boot, before the network
/// is up, and for a request of that gateway, which also frees the prefixes that only the previous request had.
pub fn block_stored_prefixes(config_file: &Path) -> anyhow::Result<()> {
    let [stored_path, request_path, taken_path] =
        [BLOCK_LIST_EXTENSION, REQUEST_EXTENSION, TAKEN_REQUEST_EXTENSION]
            .map(|extension| get_state_path(config_file, extension));
    let previous = BlockList::read(&taken_path);
    // A request that arrives from now on starts the unit again.
    let (list, previous) = match std::fs::rename(&request_path, &taken_path) {
        Ok(()) => {
            let list = BlockList::read(&taken_path)?;
            let previous = previous.ok().filter(|previous| !previous.prefixes.is_empty());
            (list.clone(), previous.unwrap_or(list))
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let list = BlockList::read(&stored_path)?;
            if list.prefixes.is_empty() {
                return Ok(());
            }
            (list.clone(), list)
        }
        Err(error) => bail!("cannot take the request {request_path:?}: {error}"),
    };
    match apply_list(&list, &previous, &[])?.errors.into_values().next() {
        Some(cause) => bail!(cause),
        None => Ok(()),
    }
}

pub(crate) struct PeerRoutes {
    table: u32,
    path: PathBuf,
    /// Those of the home relays and of the partner, without which the gateway could not learn of a removed row.
    control_addresses: Vec<IpNet>,
    stored_list: BlockList,
    applied_list: BlockList,
    /// The content of the request file, if this process has written it.
    requested_list: Option<BlockList>,
}

impl PeerRoutes {
    /// Takes over the prefixes that an earlier process has left in the file or in the kernel.
    pub(crate) fn open(config: &GatewayConfig, alarms: &Alarms) -> io::Result<Self> {
        let table = TABLE_FLAG | hash_text(&config.endpoint) >> 2;
        let stored_list = BlockList::read(&config.block_list_file)
            .inspect_err(|error| alarms.raise(AlarmKind::DeviceError, error))
            .unwrap_or_default();
        let mut applied_list = stored_list.clone();
        if applied_list.prefixes.is_empty() {
            applied_list.table = table;
        }
        let routes = list_routes()?.into_iter().map(|(route, _)| route);
        let routes = routes.filter(|route| route.table == table && is_block(route));
        applied_list.prefixes.extend(routes.map(|route| route.destination));
        let relays = config.relays.iter().filter_map(|relay| match relay {
            RelayAddress::Tls(tls) => tls.address.parse::<SocketAddr>().ok(),
            RelayAddress::Unix(_) => None,
        });
        let addresses = relays.chain(config.redundancy.iter().map(|pair| pair.partner));
        let control_addresses = addresses.map(|address| address.ip().into()).collect();
        let path = config.block_list_file.clone();
        Ok(Self { table, path, control_addresses, stored_list, applied_list, requested_list: None })
    }

    pub(crate) fn get_table(&self) -> u32 {
        self.table
    }

    /// Makes the routes those of `services`. A prefix that they lack stays blocked until a relay has
    /// listed the gateway's rows, since it may belong to one.
    pub(crate) fn update_routes(
        &mut self,
        services: &[&Subnets],
        interfaces: &InterfaceTable,
        alarms: &Alarms,
    ) -> io::Result<RouteErrors> {
        let mut prefixes =
            BTreeSet::from_iter(services.iter().flat_map(|subnets| subnets.peer_prefixes.clone()));
        if alarms.get_cluster_version().is_none() {
            prefixes.extend(&self.applied_list.prefixes);
        }
        if [&prefixes, &self.applied_list.prefixes, &self.stored_list.prefixes]
            .iter()
            .all(|prefixes| prefixes.is_empty())
        {
            return Ok(RouteErrors::new());
        }
        let exemptions = self.list_exemptions(&prefixes, services, interfaces);
        let is_revertible = (alarms.get_cluster_version())
            .map_or(self.applied_list.is_revertible, |version| version < ClusterVersion::V4);
        let list = BlockList { table: self.table, prefixes, exemptions, is_revertible };
        let mut result = apply_list(&list, &self.applied_list, services)?;
        if !result.errors.is_empty() {
            // A device or an address may have gone during the first attempt.
            result = apply_list(&list, &self.applied_list, services)?;
        }
        if list != self.stored_list {
            match list.write(&self.path) {
                Ok(()) => self.stored_list = list.clone(),
                Err(error) => alarms.raise(AlarmKind::DeviceError, error),
            }
        }
        if let Err(error) = self.update_request(&list, result.is_denied) {
            alarms.raise(AlarmKind::DeviceError, error);
        }
        self.applied_list = list;
        Ok(result.errors)
    }

    /// Leaves `list` for the privileged unit once the kernel has denied a change.
    fn update_request(&mut self, list: &BlockList, is_denied: bool) -> anyhow::Result<()> {
        let path = self.path.with_extension(REQUEST_EXTENSION);
        let must_write = match &self.requested_list {
            // The unit may still be applying the previous list.
            Some(requested) => requested != list || is_denied && !path.exists(),
            None => is_denied,
        };
        if must_write {
            list.write(&path)?;
            self.requested_list = Some(list.clone());
        } else if self.requested_list.is_none() && path.exists() {
            // That of an earlier process would outrank the stored list at the next boot.
            let _ = std::fs::remove_file(&path);
        }
        Ok(())
    }

    fn list_exemptions(
        &self,
        prefixes: &BTreeSet<IpNet>,
        services: &[&Subnets],
        interfaces: &InterfaceTable,
    ) -> BTreeSet<Exemption> {
        let is_within_prefix = |subnet: &IpNet| {
            prefixes.iter().any(|prefix| prefix != subnet && prefix.contains(subnet))
        };
        let create_exemption = |subnet: IpNet| {
            let mut local_prefixes = services.iter().flat_map(|subnets| &subnets.local_prefixes);
            let applies_to_forwarding = local_prefixes.any(|prefix| prefix.contains(&subnet));
            Exemption { subnet, applies_to_forwarding }
        };
        let subnets = interfaces.0.iter().flat_map(crate::route::iter_subnets);
        let subnets = subnets.chain(self.control_addresses.iter().copied());
        subnets.filter(is_within_prefix).map(create_exemption).collect()
    }
}

fn is_block(route: &Route) -> bool {
    route.kind == RouteType::Unreachable
}

pub(super) fn is_revertible_block(route: &Route) -> bool {
    is_block(route) && (route.table, route.metric) == (MAIN_TABLE, REVERTIBLE_METRIC)
}

/// Lists the routes through the TUN devices that are up.
fn list_tunnel_routes(table: u32, services: &[&Subnets]) -> io::Result<Vec<Route>> {
    let (interfaces, mut routes) = (InterfaceTable::read()?, Vec::new());
    for subnets in services {
        let device = interfaces.find_by_name(&subnets.interface);
        let Some(device) = device.filter(|device| device.is_up) else { continue };
        // With such a source, this host's own packets pass the checks. A tentative address cannot be bound.
        let addresses = interfaces.0.iter().flat_map(|interface| &interface.addresses).copied();
        let sources: Vec<IpAddr> = addresses
            .filter(|&address| subnets.is_local(address) && UdpSocket::bind((address, 0)).is_ok())
            .collect();
        for &destination in &subnets.peer_prefixes {
            let is_ipv4 = destination.addr().is_ipv4();
            routes.extend([table, MAIN_TABLE].map(|table| Route {
                table,
                destination,
                kind: RouteType::Unicast,
                metric: TUNNEL_METRIC,
                interface_index: Some(device.index),
                source: sources.iter().copied().find(|source| source.is_ipv4() == is_ipv4),
            }));
        }
    }
    Ok(routes)
}

/// Changes the routes and rules that differ from those of `list` and `services`, and removes those of `previous`.
fn apply_list(
    list: &BlockList,
    previous: &BlockList,
    services: &[&Subnets],
) -> io::Result<UpdateResult> {
    let blocks = list.prefixes.iter().map(|&destination| Route {
        table: if list.is_revertible { MAIN_TABLE } else { list.table },
        destination,
        kind: RouteType::Unreachable,
        metric: if list.is_revertible { REVERTIBLE_METRIC } else { UNREACHABLE_METRIC },
        interface_index: None,
        source: None,
    });
    let expected = Vec::from_iter(blocks.chain(list_tunnel_routes(list.table, services)?));
    let devices =
        HashSet::<_>::from_iter(expected.iter().filter_map(|route| route.interface_index));
    let mut missing = HashSet::<_>::from_iter(expected.iter().cloned());
    let mut obsolete_blocks = Vec::new();
    let mut result = UpdateResult::default();
    let delete_route = |result: &mut UpdateResult, message| {
        drop(result.check_permission(send_request(RouteNetlinkMessage::DelRoute(message), 0)))
    };
    for (route, message) in list_routes()? {
        let is_copy = route.table == MAIN_TABLE
            && route.metric == TUNNEL_METRIC
            && route.interface_index.is_some_and(|index| devices.contains(&index));
        let is_owned = is_copy
            || [list.table, previous.table].contains(&route.table)
            || is_revertible_block(&route)
                && [list, previous].iter().any(|list| list.prefixes.contains(&route.destination));
        if is_owned && !missing.remove(&route) {
            // A changed prefix may overlap its predecessor, which must cover it until it has a route.
            if is_block(&route) {
                obsolete_blocks.push(message)
            } else {
                delete_route(&mut result, message)
            }
        }
    }
    for route in expected.iter().filter(|route| missing.contains(route)) {
        let request = RouteNetlinkMessage::NewRoute(route.to_message());
        // Another program's route may have the place of the copy, which forwards nothing.
        if let Err(error) =
            result.check_permission(send_request(request, NLM_F_CREATE | NLM_F_EXCL))
            && (route.table != MAIN_TABLE || is_block(route))
        {
            let prefix = route.destination;
            let cause = format!("cannot add a route to {prefix}, which requires CAP_NET_ADMIN");
            result.errors.insert(prefix, format!("{cause}: {error}"));
        }
    }
    for is_ipv4 in [true, false] {
        let update = result.check_permission(update_rules(is_ipv4, list, previous));
        if let Err(error) = update.context("cannot add a policy rule") {
            let prefixes = list.prefixes.iter().filter(|prefix| prefix.addr().is_ipv4() == is_ipv4);
            for &prefix in prefixes {
                result.errors.entry(prefix).or_insert(format!("{error:#}"));
            }
        }
    }
    obsolete_blocks.into_iter().for_each(|message| delete_route(&mut result, message));
    Ok(result)
}
