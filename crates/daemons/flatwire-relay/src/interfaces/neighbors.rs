//! `neighbors.ip`: the interface and the MAC address through which each neighbor is reached.

use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, ensure};
use flatwire_config::FileError;
use macaddr::MacAddr6;

use super::command::CommandRunner;

const MAX_FILE_BYTES: u64 = 1 << 20;
const MAX_INTERFACE_NAME_BYTES: usize = 15;

/// Replaces ARP, which the firewall drops.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StaticNeighbor {
    /// The IP address of the next hop.
    pub address: IpAddr,
    /// The interface on which it is reached.
    pub interface: String,
    /// Its Ethernet address.
    pub mac: MacAddr6,
}

impl StaticNeighbor {
    /// Returns whether `name` is a Linux interface name that needs no quoting for `ip` or `nft`.
    pub fn is_interface_name(name: &str) -> bool {
        let is_allowed =
            |character: char| character.is_ascii_alphanumeric() || "_-.".contains(character);
        name.len() <= MAX_INTERFACE_NAME_BYTES && name.chars().all(is_allowed)
    }

    fn format_route(&self) -> String {
        format!("route replace {} dev {}\n", self.address, self.interface)
    }

    fn format_commands(&self) -> String {
        let Self { address, interface, mac } = self;
        format!(
            "{}neighbor replace {address} lladdr {mac} dev {interface} nud permanent\n",
            self.format_route()
        )
    }
}

/// Returns input for `ip -batch`.
pub fn format_neighbors(neighbors: &[StaticNeighbor]) -> String {
    let header =
        "# The firewall drops ARP. The relay reads this file, and keeps its entries in place.\n";
    let commands = neighbors.iter().map(StaticNeighbor::format_commands);
    std::iter::once(header.to_owned()).chain(commands).collect()
}

/// Reads the output of [`format_neighbors`]. A missing file lists no neighbor.
pub(crate) fn read_neighbors(path: &Path) -> anyhow::Result<Vec<StaticNeighbor>> {
    if !path.exists() {
        return Ok(Vec::new());
    }
    let mut neighbors = Vec::new();
    for (index, line) in flatwire_text::read_text(path, MAX_FILE_BYTES)?.lines().enumerate() {
        let create_error = |error| FileError::at_line(path, index as u64 + 1, format!("{error:#}"));
        neighbors.extend(parse_line(line).map_err(create_error)?);
    }
    Ok(neighbors)
}

fn parse_line(line: &str) -> anyhow::Result<Option<StaticNeighbor>> {
    let words: Vec<_> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
    match words[..] {
        // Each neighbor implies its route.
        [] | ["route", "replace", _, "dev", _] => Ok(None),
        ["neighbor", "replace", address, "lladdr", mac, "dev", interface, "nud", "permanent"] => {
            ensure!(
                StaticNeighbor::is_interface_name(interface),
                "{interface:?} is not a Linux interface name"
            );
            Ok(Some(StaticNeighbor {
                address: address.parse().with_context(|| format!("address {address:?}"))?,
                interface: interface.to_owned(),
                mac: mac.parse().with_context(|| format!("lladdr {mac:?}"))?,
            }))
        }
        _ => anyhow::bail!(
            "expected `neighbor replace ADDRESS lladdr MAC dev INTERFACE nud permanent` or `route replace ADDRESS dev INTERFACE`"
        ),
    }
}

/// Adds the route to `neighbor` and, if its interface `is_ethernet`, its permanent entry.
pub(crate) fn install_neighbor(
    neighbor: &StaticNeighbor,
    is_ethernet: bool,
    runner: &mut CommandRunner,
) -> anyhow::Result<()> {
    let StaticNeighbor { address, interface, .. } = neighbor;
    let commands = if is_ethernet { neighbor.format_commands() } else { neighbor.format_route() };
    runner
        .run_command("ip", &["-batch", "-"], &commands)
        .with_context(|| format!("cannot add the static neighbor {address} on {interface}"))?;
    tracing::info!(%address, interface, "static neighbor added");
    Ok(())
}

/// Removes the host routes to `neighbor`, except the unreachable one. `route replace` would leave
/// all but the first.
pub(crate) fn remove_host_routes(
    neighbor: &StaticNeighbor,
    runner: &mut CommandRunner,
) -> anyhow::Result<()> {
    let address = neighbor.address.to_string();
    let result =
        runner.run_command("ip", &["route", "flush", "exact", &address, "type", "unicast"], "");
    result.map(drop).with_context(|| format!("cannot remove the routes to {address}"))
}

/// Adds the route that applies while the interface of `neighbor` is down. Without it, the link's
/// cells would follow the default route onto the site's LAN.
pub(crate) fn install_unreachable_route(
    neighbor: &StaticNeighbor,
    runner: &mut CommandRunner,
) -> anyhow::Result<()> {
    let address = neighbor.address.to_string();
    let arguments = ["route", "replace", "unreachable", &address, "metric", "65535"];
    let result = runner.run_command("ip", &arguments, "");
    result.map(drop).with_context(|| format!("cannot add an unreachable route to {address}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_reads_back_and_an_error_names_its_line() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("neighbors.ip");
        assert_eq!(read_neighbors(&path).unwrap(), []);
        let neighbors = [StaticNeighbor {
            address: [10, 1, 0, 2].into(),
            interface: "wan0".into(),
            mac: [2, 0, 0, 0, 1, 0xab].into(),
        }];
        let text = format_neighbors(&neighbors);
        std::fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
        assert_eq!(read_neighbors(&path).unwrap(), neighbors);
        for (old, new) in [(":AB", ""), ("wan0 nud", "wan\"0 nud"), ("permanent", "")] {
            std::fs::write(&path, text.replace(old, new)).unwrap();
            let message = read_neighbors(&path).unwrap_err().to_string();
            assert!(message.contains("line 3"), "{message}");
        }
    }
}
