//! The interfaces below a link's interface. A frame can reach the line through any of them without
//! passing the link's own: a bridge forwards between its ports, and a parent has its own addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Instant;

use anyhow::{anyhow, ensure};
use flatwire_sys::interface_stack::{InfoKind, Interface, InterfaceTable};
use flatwire_sys::udp::SendCounter;

use super::StaticNeighbor;
use super::counters::{CounterComparison, Sample};
use crate::link_sockets::LocalLink;

/// The default queueing disciplines, which split no GSO batch. A shaper splits the large ones.
const NON_SEGMENTING_QDISCS: [&str; 5] = ["noqueue", "pfifo_fast", "fq_codel", "fq", "mq"];

/// Lists `top` and the interfaces below it on which its cells appear unchanged.
pub(crate) fn list_filtered_stack<'a>(
    interfaces: &'a InterfaceTable,
    top: &'a Interface,
) -> Vec<&'a Interface> {
    let mut stack = interfaces.list_stack(top, |interface| !interface.is_tunnel());
    stack.retain(|interface| StaticNeighbor::is_interface_name(&interface.name));
    stack
}

/// Checks that the firewall and the counters can cover everything below `top`.
pub(crate) fn check_stack(interfaces: &InterfaceTable, top: &Interface) -> anyhow::Result<()> {
    for interface @ Interface { name, .. } in interfaces.list_stack(top, |_| true) {
        ensure!(
            !interface.has_hidden_parent(),
            "the parent of {name} is in another network namespace, where the firewall does not apply"
        );
        ensure!(
            StaticNeighbor::is_interface_name(name),
            "the firewall cannot name {name:?}; use only letters, digits, '_', '-' and '.'"
        );
    }
    let mut ports = interfaces.list_physical_ports(top);
    ports.retain(|port| port.kind == Some(InfoKind::Veth));
    ports.into_iter().try_for_each(|veth| check_veth_peer(interfaces, veth))
}

/// Checks that no other sender reaches the line through a bridge of which the peer of `veth` is a port.
fn check_veth_peer(interfaces: &InterfaceTable, veth: &Interface) -> anyhow::Result<()> {
    const ADVICE: &str = "give the relay the line's adapter itself";
    let name = &veth.name;
    let other_table = veth.linked_namespace_id.map(|id| InterfaceTable::read_links(Some(id)));
    let other_table = other_table.transpose().map_err(|error| {
        anyhow!("cannot check the peer of {name} for other senders: {error}; {ADVICE}")
    })?;
    let table = other_table.as_ref().unwrap_or(interfaces);
    let peer = veth.linked_index.and_then(|index| table.find_by_index(index));
    let bridge = peer.and_then(|peer| table.find_by_index(peer.controller?));
    let Some(bridge) = bridge.filter(|bridge| bridge.kind != Some(InfoKind::Vrf)) else {
        return Ok(());
    };
    // The peer and the line's adapter are two ports. The counter has the frames of the bridge's host.
    let port_count = table.0.iter().filter(|port| port.controller == Some(bridge.index)).count();
    ensure!(
        port_count <= 2 && bridge.sent_packet_count == 0,
        "the peer of {name} is in the bridge {}, whose other senders bypass the firewall; {ADVICE}",
        bridge.name
    );
    Ok(())
}

/// Checks that `top`, and each interface below it that gets its packets unchanged, has `required_mtu`.
pub(crate) fn check_mtu(
    interfaces: &InterfaceTable,
    top: &Interface,
    required_mtu: u16,
) -> anyhow::Result<()> {
    for Interface { name, mtu, .. } in list_filtered_stack(interfaces, top) {
        ensure!(
            *mtu >= required_mtu.into(),
            "{name} has MTU {mtu}, but the link requires {required_mtu}; raise that, or lower the link's mtu in links.csv"
        );
    }
    Ok(())
}

/// Returns the resource and cause of a fault for each link that shares a physical port with an earlier
/// one, but no risk group. The inventory cannot tell that two differently named interfaces do.
pub(crate) fn list_undeclared_risks(
    interfaces: &InterfaceTable,
    links: &[(&LocalLink, &Interface)],
) -> BTreeMap<String, String> {
    let (mut causes, mut links_by_port) = (BTreeMap::new(), BTreeMap::<_, Vec<&LocalLink>>::new());
    for &(link, top) in links.iter().filter(|(link, _)| !link.address.local.ip().is_loopback()) {
        for Interface { name, .. } in interfaces.list_physical_ports(top) {
            let others = links_by_port.entry(name).or_default();
            let shares_group = |other: &LocalLink| {
                other.shared_risk_groups.iter().any(|group| link.shared_risk_groups.contains(group))
            };
            if let Some(LocalLink { neighbor, .. }) =
                others.iter().find(|other| !shares_group(other))
            {
                let cause = format!(
                    "it shares the port {name} with the link to {neighbor}, so their routes are not disjoint; publish a version that gives both one shared_risk_group"
                );
                causes.insert(format!("link to {}, risk group", link.neighbor), cause);
            }
            others.push(link);
        }
    }
    causes
}

/// The indices of the interfaces that have been below each listed interface. A port that leaves its
/// bridge, as when a network manager restarts, is still connected to the line.
#[derive(Default)]
pub(crate) struct FilteredPorts(BTreeMap<String, BTreeSet<u32>>);

impl FilteredPorts {
    /// Adds the present stacks of `neighbors`, and returns the index of each interface to filter, by name.
    pub(crate) fn update_ports<'a>(
        &mut self,
        interfaces: &'a InterfaceTable,
        neighbors: &[StaticNeighbor],
    ) -> BTreeMap<&'a str, u32> {
        let mut previous = std::mem::take(&mut self.0);
        for StaticNeighbor { interface: name, .. } in neighbors {
            let indices = self.0.entry(name.clone()).or_default();
            indices.extend(previous.remove(name).into_iter().flatten());
            indices.retain(|&index| interfaces.find_by_index(index).is_some());
            if let Some(top) = interfaces.find_by_name(name) {
                indices.extend(list_filtered_stack(interfaces, top).iter().map(|port| port.index));
            }
        }
        let ports = self.0.values().flatten().filter_map(|&index| interfaces.find_by_index(index));
        let ports = ports.filter(|port| StaticNeighbor::is_interface_name(&port.name));
        ports.map(|port| (port.name.as_str(), port.index)).collect()
    }
}

/// What a comparison of counters presumes. It starts again after any change.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct PortUse {
    index: u32,
    link_addresses: Vec<[SocketAddr; 2]>,
    max_cell_bytes: u16,
    may_split_batches: bool,
}

/// Compares the counters of each physical port that carries cells.
#[derive(Default)]
pub(crate) struct PortCounters(BTreeMap<PortUse, CounterComparison>);

impl PortCounters {
    /// Returns the ports that have lately sent more than the cells of `links`. It skips the
    /// `shared_interfaces`, which carry the cells of other relays too.
    pub(crate) fn list_leaking_ports<'a>(
        &mut self,
        interfaces: &'a InterfaceTable,
        links: &[(&LocalLink, &'a Interface)],
        shared_interfaces: &BTreeSet<String>,
    ) -> Vec<&'a str> {
        let mut ports = BTreeMap::<u32, (&Interface, PortUse)>::new();
        for &(link, top) in links {
            let stack = interfaces.list_stack(top, |_| true);
            if stack.iter().any(|interface| shared_interfaces.contains(&interface.name)) {
                continue;
            }
            let is_shaped =
                |interface: &&Interface| !NON_SEGMENTING_QDISCS.contains(&&*interface.qdisc);
            // Some drivers report zeros without a carrier.
            for port in
                interfaces.list_physical_ports(top).into_iter().filter(|port| port.has_carrier)
            {
                let (_, port_use) = ports.entry(port.index).or_insert((port, PortUse::default()));
                port_use.index = port.index;
                port_use.link_addresses.push([link.address.local, link.address.peer]);
                port_use.max_cell_bytes = port_use.max_cell_bytes.max(link.cell_bytes);
                port_use.may_split_batches |= stack.iter().any(is_shaped);
            }
        }
        let (now, mut previous) = (Instant::now(), std::mem::take(&mut self.0));
        let leaking_ports = ports.into_values().filter_map(|(port, port_use)| {
            let mut comparison = previous
                .remove(&port_use)
                .unwrap_or_else(|| CounterComparison::new(now, port_use.max_cell_bytes));
            let is_leaking = comparison.handle_sample(now, read_sample(port, &port_use));
            self.0.insert(port_use, comparison);
            is_leaking.then_some(port.name.as_str())
        });
        leaking_ports.collect()
    }
}

fn read_sample(port: &Interface, port_use: &PortUse) -> Sample {
    let mut sample = Sample {
        port_packet_count: port.sent_packet_count as i64,
        port_bytes: port.sent_bytes as i64,
        ..Sample::default()
    };
    for &[local, peer] in &port_use.link_addresses {
        let counter = SendCounter::from_addresses(local, peer);
        sample.cell_count += counter.get_cell_count() as i64;
        sample.batch_count += counter.get_batch_count() as i64;
    }
    if port_use.may_split_batches {
        sample.batch_count = sample.cell_count;
    }
    sample
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A veth, its peer, the peer's bridge, the line's adapter in that bridge, and an unused adapter.
    fn create_bridged_veth() -> InterfaceTable {
        let create_interface = |index, kind, controller, linked_index| Interface {
            index,
            name: format!("if{index}"),
            kind,
            controller,
            linked_index,
            ..Interface::default()
        };
        InterfaceTable(vec![
            create_interface(1, Some(InfoKind::Veth), None, Some(2)),
            create_interface(2, Some(InfoKind::Veth), Some(3), Some(1)),
            create_interface(3, Some(InfoKind::Bridge), None, None),
            create_interface(4, None, Some(3), None),
            create_interface(5, None, None, None),
        ])
    }

    #[test]
    #[should_panic = "known issue 15.4"]
    fn line_in_the_bridge_of_a_veth_peer_is_filtered() {
        let interfaces = create_bridged_veth();
        let stack = list_filtered_stack(&interfaces, &interfaces.0[0]);
        assert!(stack.iter().any(|interface| interface.index == 4), "known issue 15.4");
    }

    #[test]
    fn veth_is_a_fault_while_the_bridge_of_its_peer_has_other_senders() {
        let mut interfaces = create_bridged_veth();
        for (controller, sent_packet_count, is_fault) in
            [(None, 0, false), (Some(3), 0, true), (None, 1, true)]
        {
            interfaces.0[4].controller = controller;
            interfaces.0[2].sent_packet_count = sent_packet_count;
            assert_eq!(check_stack(&interfaces, &interfaces.0[0]).is_err(), is_fault);
        }
    }

    #[test]
    fn ports_stay_filtered_until_their_interface_is_unlisted() {
        let create_interface = |index, name: &str, kind, controller| Interface {
            index,
            name: name.into(),
            kind,
            controller,
            ..Interface::default()
        };
        let mut interfaces = InterfaceTable(vec![
            create_interface(1, "lan0", None, None),
            create_interface(2, "eth0", None, Some(3)),
            create_interface(3, "wan0", Some(InfoKind::Bridge), None),
        ]);
        let (address, mac) = ([10, 1, 0, 2].into(), [2, 0, 0, 0, 0, 1].into());
        let neighbors = [StaticNeighbor { address, interface: "wan0".into(), mac }];
        let mut ports = FilteredPorts::default();
        assert_eq!(ports.update_ports(&interfaces, &neighbors), [("eth0", 2), ("wan0", 3)].into());
        interfaces.0.pop();
        assert_eq!(ports.update_ports(&interfaces, &neighbors), [("eth0", 2)].into());
        assert!(ports.update_ports(&interfaces, &[]).is_empty());
    }
}
