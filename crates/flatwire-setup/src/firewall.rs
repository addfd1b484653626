//! The rule set and the static neighbors that keep a host from adding anything to a watched link.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use flatwire_model::RelayId;
use macaddr::MacAddr6;

use crate::DeploymentInventory;

/// One end of a watched link.
pub struct WatchedLink<'a> {
    interface: &'a str,
    local: SocketAddr,
    peer: SocketAddr,
    peer_mac: MacAddr6,
}

/// Lists the links of `relay` that name an interface.
pub fn list_watched_links(inventory: &DeploymentInventory, relay: RelayId) -> Vec<WatchedLink<'_>> {
    let directions = inventory.network.get_relay(relay).ports.iter();
    let links = directions.filter_map(|&direction| {
        let (addresses, reverse) =
            (inventory.network.get_link(direction).addresses?, direction.to_reverse());
        Some(WatchedLink {
            interface: &inventory.interfaces[direction.to_index()].as_ref()?.name,
            local: addresses[direction.to_side()],
            peer: addresses[reverse.to_side()],
            peer_mac: inventory.interfaces[reverse.to_index()].as_ref()?.mac,
        })
    });
    links.collect()
}

/// Returns input for `nft -f`. The `netdev` hooks see every frame, ARP and LLDP included.
pub fn format_firewall(links: &[WatchedLink<'_>]) -> String {
    let mut chains: BTreeMap<(&str, &str), String> = BTreeMap::new();
    for link in links {
        *chains.entry((link.interface, "egress")).or_default() +=
            &format_rule(link.local, link.peer);
        *chains.entry((link.interface, "ingress")).or_default() +=
            &format_rule(link.peer, link.local);
    }
    let chains = chains.iter().enumerate().map(|(index, ((interface, hook), rules))| {
        format!("    chain {hook}_{} {{\n        type filter hook {hook} device \"{interface}\" priority filter; policy drop;\n{rules}        counter comment \"dropped\"\n    }}\n", index / 2)
    });
    format!(
        "# Only cells cross the watched interfaces. Load with: nft -f firewall.nft\n\
         table netdev flatwire\n\
         delete table netdev flatwire\n\
         table netdev flatwire {{\n{}}}\n",
        chains.collect::<String>()
    )
}

fn format_rule(source: SocketAddr, destination: SocketAddr) -> String {
    format!(
        "        ip saddr {} ip daddr {} udp sport {} udp dport {} accept\n",
        source.ip(),
        destination.ip(),
        source.port(),
        destination.port()
    )
}

/// Returns input for `ip -batch`.
pub fn format_neighbors(links: &[WatchedLink<'_>]) -> String {
    let commands = links.iter().map(|WatchedLink { interface, peer, peer_mac, .. }| {
        let peer = peer.ip();
        format!("route replace {peer} dev {interface}\nneighbor replace {peer} lladdr {peer_mac} dev {interface} nud permanent\n")
    });
    let header = "# The firewall drops ARP. Load each time that an interface comes up, with: ip -batch neighbors.ip\n";
    std::iter::once(header.to_owned()).chain(commands).collect()
}
