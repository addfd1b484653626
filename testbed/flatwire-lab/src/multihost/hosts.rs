//! The host list.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::Path;

use anyhow::Context;
use flatwire_model::MAX_RELAY_COUNT;
use flatwire_scenario::FileError;
use flatwire_scenario::table::{normalize_keyword, read_table};
use serde::{Deserialize, Serialize};

const DEFAULT_CORE_COUNT: u16 = 2;

/// What a host runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum HostRole {
    Relays,
    /// Endpoints, and the planners of their sites unless those have hosts.
    Load,
    Planner,
}

/// A row of the host list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Host {
    /// A host name or an IPv4 address.
    pub address: String,
    pub role: HostRole,
    pub core_count: u16,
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
        let role = match row.get_optional_text("role").map(normalize_keyword).as_deref() {
            None | Some("relays") => HostRole::Relays,
            Some("load") => HostRole::Load,
            Some("planner") => HostRole::Planner,
            Some(_) => {
                let role = row.get_text("role")?;
                return Err(
                    row.create_error(format!("role {role:?} is not relays, load or planner"))
                );
            }
        };
        let core_count = match row.get_optional_text("cores") {
            Some(_) => row.get_integer("cores", 1..=u16::MAX.into())? as u16,
            None => DEFAULT_CORE_COUNT,
        };
        Ok(Host { address, role, core_count })
    })?;
    if hosts.iter().all(|host| host.role != HostRole::Relays) || hosts.len() > MAX_RELAY_COUNT {
        let cause =
            format!("expected at most {MAX_RELAY_COUNT} hosts, and at least one that runs relays");
        return Err(FileError::new(path, cause));
    }
    Ok(hosts)
}

pub(super) fn list_host_indices(hosts: &[Host], role: HostRole) -> Vec<usize> {
    (0..hosts.len()).filter(|&index| hosts[index].role == role).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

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
}
