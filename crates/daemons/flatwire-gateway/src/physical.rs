//! The physical ports below a bridge, bond or other stacked interface, which keeps its carrier while
//! any of its ports has one.

use std::collections::BTreeSet;

use flatwire_sys::interface_stack::{InfoKind, Interface, InterfaceTable};

/// The ports below one interface, which is its own port if it is not stacked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct PhysicalPorts {
    /// The indices of the ports that have carrier. A multicast frame must leave through one of each group.
    pub groups: Vec<Vec<u32>>,
    /// Why a part of the LAN cannot be reached.
    pub fault: Option<String>,
    /// The index of the interface, once it has been resolved.
    top_index: Option<u32>,
    /// The bridge ports that must have carrier.
    required_indices: BTreeSet<u32>,
    /// The bridges that have had a hardware port. Their virtual ports lead to guests of this host.
    hardware_bridge_indices: BTreeSet<u32>,
}

impl PhysicalPorts {
    /// Returns the present ports of `top`. `self` has those of the previous call.
    pub(crate) fn resolve(&self, table: &InterfaceTable, top: &Interface) -> Self {
        let mut ports = match self.top_index == Some(top.index) {
            true => Self { fault: None, ..self.clone() },
            false => Self::default(),
        };
        ports.groups = ports.list_groups(table, top);
        if ports.groups.is_empty() {
            ports.fault.get_or_insert(format!("no physical port of {:?} has carrier", top.name));
        }
        ports.required_indices.retain(|&index| {
            table.find_by_index(index).is_some_and(|port| port.controller.is_some())
        });
        Self { top_index: Some(top.index), ..ports }
    }

    /// Returns whether a port of `earlier` has lost its carrier, as in a bond's failover.
    pub(crate) fn has_lost_port(&self, earlier: &Self) -> bool {
        let indices = self.groups.concat();
        earlier.groups.iter().flatten().any(|index| !indices.contains(index))
    }

    fn list_groups(&mut self, table: &InterfaceTable, interface: &Interface) -> Vec<Vec<u32>> {
        let lowers = table.list_direct_lower(interface);
        if !interface.has_carrier {
            Vec::new()
        } else if interface.kind == Some(InfoKind::Bridge) && !lowers.is_empty() {
            self.list_bridge_groups(table, interface, lowers)
        } else if lowers.is_empty() || interface.is_tunnel() {
            vec![vec![interface.index]]
        } else if let [parent] = lowers[..] {
            self.list_groups(table, parent)
        } else {
            merge_groups(lowers.iter().flat_map(|member| self.list_groups(table, member)))
        }
    }

    fn list_bridge_groups(
        &mut self,
        table: &InterfaceTable,
        bridge: &Interface,
        mut ports: Vec<&Interface>,
    ) -> Vec<Vec<u32>> {
        let has_hardware = |port: &&Interface| {
            let is_hardware = |port: &&Interface| matches!(port.kind, None | Some(InfoKind::Dsa));
            table.list_physical_ports(port).iter().any(is_hardware)
        };
        if ports.iter().any(has_hardware) {
            self.hardware_bridge_indices.insert(bridge.index);
        }
        let is_hardware_bridge = self.hardware_bridge_indices.contains(&bridge.index);
        ports.retain(|port| !is_hardware_bridge || has_hardware(port));
        let mut groups = Vec::new();
        for port in ports {
            let port_groups = self.list_groups(table, port);
            // A hardware port that has never had carrier is a spare one.
            let is_presumed = self.top_index.is_none() && !is_hardware_bridge && port.is_up;
            if !port_groups.is_empty() || is_presumed {
                self.required_indices.insert(port.index);
            }
            if port_groups.is_empty() && self.required_indices.contains(&port.index) {
                self.fault = Some(format!(
                    "port {:?} of bridge {:?} has no carrier",
                    port.name, bridge.name
                ));
            }
            groups.extend(port_groups);
        }
        if bridge.is_selective_bridge { merge_groups(groups) } else { groups }
    }
}

fn merge_groups(groups: impl IntoIterator<Item = Vec<u32>>) -> Vec<Vec<u32>> {
    let indices = Vec::from_iter(groups.into_iter().flatten());
    if indices.is_empty() { Vec::new() } else { vec![indices] }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bridge 1 has bond 2 with the members 3 and 4, spare port 5, and guest 6. VLAN 7 is on the bridge.
    fn build_table(down_indices: &[u32]) -> InterfaceTable {
        let rows = [
            (Some(InfoKind::Bridge), None),
            (Some(InfoKind::Bond), Some(1)),
            (None, Some(2)),
            (None, Some(2)),
            (None, Some(1)),
            (Some(InfoKind::Veth), Some(1)),
            (Some(InfoKind::Vlan), None),
        ];
        let interfaces = rows.into_iter().zip(1..).map(|((kind, controller), index)| Interface {
            index,
            name: format!("port{index}"),
            kind,
            controller,
            is_up: true,
            has_carrier: !down_indices.contains(&index),
            linked_index: (index == 7).then_some(1),
            ..Interface::default()
        });
        InterfaceTable(interfaces.collect())
    }

    #[test]
    fn only_a_hardware_port_that_had_carrier_is_required() {
        let mut ports = PhysicalPorts::default();
        for (down_indices, groups, has_fault, has_lost_port) in [
            (&[5][..], vec![vec![3, 4]], false, false),
            (&[5, 6], vec![vec![3, 4]], false, false),
            (&[3, 5], vec![vec![4]], false, true),
            (&[3, 4, 5], vec![], true, true),
            (&[], vec![vec![3, 4], vec![5]], false, false),
            (&[5], vec![vec![3, 4]], true, true),
        ] {
            let table = build_table(down_indices);
            let next = ports.resolve(&table, &table.0[6]);
            let result = (&next.groups, next.fault.is_some(), next.has_lost_port(&ports));
            assert_eq!(result, (&groups, has_fault, has_lost_port), "{down_indices:?}");
            ports = next;
        }
    }

    #[test]
    fn guest_does_not_replace_removed_hardware() {
        let mut table = build_table(&[]);
        let ports = PhysicalPorts::default().resolve(&table, &table.0[0]);
        table.0.drain(1..5);
        assert!(ports.resolve(&table, &table.0[0]).fault.is_some());
    }

    #[test]
    fn bridge_with_spanning_tree_or_vlan_filter_may_use_any_port() {
        let mut table = build_table(&[]);
        table.0[0].is_selective_bridge = true;
        assert_eq!(PhysicalPorts::default().resolve(&table, &table.0[0]).groups, [[3, 4, 5]]);
    }
}
