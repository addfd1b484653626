//! The firewall and the static neighbors of one host, from the inventory.

use flatwire_model::RelayId;
use flatwire_relay::interfaces::{FirewallRule, StaticNeighbor, format_firewall, format_neighbors};

use crate::DeploymentInventory;

/// Returns the content of `firewall.nft` and of `neighbors.ip` for the links of `relay` that name
/// an interface.
pub(crate) fn format_interface_files(
    inventory: &DeploymentInventory,
    relay: RelayId,
) -> [String; 2] {
    let directions = inventory.network.get_relay(relay).ports.iter();
    let links = directions.filter_map(|&direction| {
        let (addresses, reverse) =
            (inventory.network.get_link(direction).addresses?, direction.to_reverse());
        let interface = &inventory.interfaces[direction.to_index()].as_ref()?.name;
        let (local, peer) = (addresses[direction.to_side()], addresses[reverse.to_side()]);
        let mac = inventory.interfaces[reverse.to_index()].as_ref()?.mac;
        let neighbor = StaticNeighbor { address: peer.ip(), interface: interface.clone(), mac };
        Some((FirewallRule { interface, local, peer, needs_arp: false }, neighbor))
    });
    let (rules, neighbors): (Vec<_>, Vec<_>) = links.unzip();
    let interfaces = rules.iter().map(|rule| rule.interface).collect();
    [format_firewall(relay, &interfaces, &rules), format_neighbors(&neighbors)]
}
