//! The addresses and interfaces in `links.csv`.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::path::Path;

use flatwire_inventory::table::{Row, read_table};
use flatwire_inventory::{FileError, LinkAddress};
use flatwire_model::Network;
use flatwire_relay::interfaces::StaticNeighbor;
use macaddr::MacAddr6;

use crate::inventory::parse_field;
use crate::nodes::resolve_relay;

/// The Ethernet interface at one end of a watched link.
#[derive(Clone, Debug)]
pub(crate) struct Interface {
    pub name: String,
    /// The address to which the other end sends its frames.
    pub mac: MacAddr6,
}

/// Stores each link's addresses in `network`, and returns the interface of each direction.
pub(crate) fn read_link_ends(
    path: &Path,
    network: &mut Network,
) -> Result<Vec<Option<Interface>>, FileError> {
    let mut bound_addresses = HashSet::new();
    let interfaces = read_table(path, &["a", "b", "a_address", "b_address"], |row| {
        let [a, b] = [resolve_relay(row, "a", network)?, resolve_relay(row, "b", network)?];
        let addresses = [read_address(row, "a_address")?, read_address(row, "b_address")?];
        if addresses[0] == addresses[1] {
            return Err(row.create_error("a_address and b_address are equal"));
        }
        for (relay, address) in [a, b].into_iter().zip(addresses) {
            if !bound_addresses.insert((relay, address)) {
                return Err(
                    row.create_error(format!("the relay already uses {address} for another link"))
                );
            }
        }
        let direction = network
            .find_direction(a, b)
            .ok_or_else(|| row.create_error("the file changed while it was read"))?;
        let link = &mut network.links[direction.to_link().to_index()];
        link.addresses = Some(addresses);
        // The scenario default, a constant latency, would be an unchecked assumption about a real link.
        if row.get_optional_text("min_latency_ms").is_none() {
            return Err(row.create_error(
                "min_latency_ms is missing; enter the least one-way latency, or 0 if it is unknown",
            ));
        }
        read_interfaces(row, network.get_relay(a).site != network.get_relay(b).site)
    })?;
    Ok(interfaces.into_flattened())
}

fn read_address(row: &Row<'_>, column: &str) -> Result<SocketAddr, FileError> {
    let LinkAddress(address) = parse_field(row, column)?;
    if !address.is_ipv4()
        || address.ip().is_unspecified()
        || address.ip().is_multicast()
        || address.port() == 0
    {
        return Err(
            row.create_error(format!("{column} {address} is not a unicast IPv4 address and port"))
        );
    }
    Ok(address)
}

/// A link between sites is watched, so it cannot do without the firewall and static neighbors.
fn read_interfaces(row: &Row<'_>, is_watched: bool) -> Result<[Option<Interface>; 2], FileError> {
    if ["a_interface", "b_interface"].iter().any(|column| row.get_optional_text(column).is_some()) {
        return Ok([Some(read_interface(row, "a")?), Some(read_interface(row, "b")?)]);
    }
    if is_watched {
        return Err(row.create_error("a link between two sites needs a_interface, a_mac, b_interface and b_mac for its firewall rules"));
    }
    Ok([None, None])
}

fn read_interface(row: &Row<'_>, side: &str) -> Result<Interface, FileError> {
    let name = row.get_text(&format!("{side}_interface"))?.to_owned();
    if !StaticNeighbor::is_interface_name(&name) {
        return Err(
            row.create_error(format!("{side}_interface {name:?} is not a Linux interface name"))
        );
    }
    Ok(Interface { name, mac: parse_field(row, &format!("{side}_mac"))? })
}
