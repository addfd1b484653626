//! The host list, and the assignment of relays and endpoints to hosts.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::Path;

use anyhow::Context;
use flatwire_model::{MAX_RELAY_COUNT, Network};
use flatwire_scenario::FileError;
use flatwire_scenario::table::{normalize_keyword, read_table};
use serde::{Deserialize, Serialize};

/// A row of the host list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Host {
    /// A host name or an IPv4 address.
    pub address: String,
    /// Whether the host runs only endpoints.
    pub is_load_host: bool,
}

impl Host {
    pub(crate) fn resolve_address(&self) -> anyhow::Result<Ipv4Addr> {
        let mut addresses = (&*self.address, 0)
            .to_socket_addrs()
            .with_context(|| format!("cannot resolve host {:?}", self.address))?;
        let address = addresses.find_map(|address| match address.ip() {
            IpAddr::V4(address) => Some(address),
            IpAddr::V6(_) => None,
        });
        address.with_context(|| format!("host {:?} has no IPv4 address", self.address))
    }
}

pub(super) fn read_hosts(path: &Path) -> Result<Vec<Host>, FileError> {
    let mut addresses = HashSet::new();
    let hosts = read_table(path, &["address"], |row| {
        let address = row.get_text("address")?.to_lowercase();
        if !address
            .chars()
            .all(|character| character.is_ascii_alphanumeric() || ".-_".contains(character))
        {
            return Err(row.create_error(format!(
                "address {address:?} is neither a host name nor an IPv4 address"
            )));
        }
        if !addresses.insert(address.clone()) {
            return Err(row.create_error(format!("address {address:?} is already listed")));
        }
        let is_load_host = match row.get_optional_text("role").map(normalize_keyword).as_deref() {
            None | Some("relays") => false,
            Some("load") => true,
            Some(_) => {
                let role = row.get_text("role")?;
                return Err(
                    row.create_error(format!("role {role:?} is neither \"relays\" nor \"load\""))
                );
            }
        };
        Ok(Host { address, is_load_host })
    })?;
    if hosts.iter().all(|host| host.is_load_host) || hosts.len() > MAX_RELAY_COUNT {
        let cause =
            format!("expected at most {MAX_RELAY_COUNT} hosts, and at least one that runs relays");
        return Err(FileError::new(path, cause));
    }
    Ok(hosts)
}

pub(super) fn list_host_indices(hosts: &[Host], is_load_host: bool) -> Vec<usize> {
    (0..hosts.len()).filter(|&index| hosts[index].is_load_host == is_load_host).collect()
}

/// Returns the host of each relay. Sites stay whole unless there are more hosts than sites.
pub(super) fn assign_relays(network: &Network, hosts: &[Host]) -> Vec<usize> {
    let mut loads: Vec<_> =
        list_host_indices(hosts, false).into_iter().map(|host| (0, host)).collect();
    let keeps_sites_whole = loads.len() <= network.sites.len();
    let mut groups = vec![Vec::new(); network.relays.len().max(network.sites.len())];
    for (index, relay) in network.relays.iter().enumerate() {
        groups[if keeps_sites_whole { relay.site.to_index() } else { index }].push(index);
    }
    groups.sort_by_key(|group| Reverse(group.len()));
    let mut relay_hosts = vec![0; network.relays.len()];
    for group in groups {
        let (relay_count, host) = loads.iter_mut().min().expect("a host runs relays");
        *relay_count += group.len();
        group.into_iter().for_each(|relay_index| relay_hosts[relay_index] = *host);
    }
    relay_hosts
}

/// Returns the host of each endpoint: a load host if there is one, else that of its first home.
pub(super) fn assign_endpoints(
    network: &Network,
    hosts: &[Host],
    relay_hosts: &[usize],
) -> Vec<usize> {
    let load_hosts = list_host_indices(hosts, true);
    let candidates = if load_hosts.is_empty() { relay_hosts } else { &load_hosts };
    network
        .endpoints
        .iter()
        .map(|endpoint| candidates[endpoint.home_relays[0].to_index() % candidates.len()])
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::create_ladder_scenario;

    fn create_hosts(roles: &[bool]) -> Vec<Host> {
        roles.iter().map(|&is_load_host| Host { address: String::new(), is_load_host }).collect()
    }

    #[test]
    fn malformed_rows_are_quoted_as_written() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (row, expected) in
            [("a:1,load", r#"address "a:1" is neither"#), ("a,Load 2", r#"role "Load 2""#)]
        {
            std::fs::write(&file, format!("address,role\n{row}\n")).unwrap();
            let error = read_hosts(file.path()).unwrap_err();
            assert!(error.line == Some(2) && error.cause.contains(expected), "{error}");
        }
    }

    #[test]
    fn sites_stay_whole_and_load_hosts_take_every_endpoint() {
        let (network, hosts) =
            (create_ladder_scenario(2).network, create_hosts(&[true, false, false]));
        let relay_hosts = assign_relays(&network, &hosts);
        assert_eq!(relay_hosts, [1, 1, 2, 2, 1, 1]);
        assert_eq!(assign_endpoints(&network, &hosts, &relay_hosts), [0; 8]);
    }

    #[test]
    fn enough_hosts_run_one_relay_each_with_its_endpoints() {
        let (network, hosts) = (create_ladder_scenario(2).network, create_hosts(&[false; 6]));
        let relay_hosts = assign_relays(&network, &hosts);
        assert_eq!(relay_hosts, [0, 1, 2, 3, 4, 5]);
        assert_eq!(assign_endpoints(&network, &hosts, &relay_hosts), [0, 1, 2, 3, 4, 5, 0, 4]);
    }
}
