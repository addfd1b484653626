//! The interfaces of this network namespace, and which of them carry the frames of another: the
//! ports of a bridge or bond, and the parent of a VLAN, macvlan or tunnel.

use std::io;
use std::net::IpAddr;

use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
pub use netlink_packet_route::link::InfoKind;
use netlink_packet_route::link::{
    BridgeStpState, InfoBridge, InfoData, InfoPortData, InfoVxlan, LinkAttribute, LinkFlags,
    LinkInfo, LinkLayerType, LinkMessage,
};

use crate::netlink::send_request;

/// One network interface.
#[derive(Clone, Debug, Default)]
pub struct Interface {
    /// The kernel's index. An interface that is created again gets another.
    pub index: u32,
    /// The name, which is not the label of an address.
    pub name: String,
    /// The type of a virtual interface, or `None` for hardware.
    pub kind: Option<InfoKind>,
    /// The largest IP packet, in bytes.
    pub mtu: u32,
    /// Whether the interface is administratively up.
    pub is_up: bool,
    /// Whether its driver reports a carrier. A bridge has one while any of its ports has.
    pub has_carrier: bool,
    /// Whether its frames have Ethernet addresses, unlike those of PPP or TUN.
    pub is_ethernet: bool,
    /// The name of its root queueing discipline.
    pub qdisc: String,
    /// Its IP addresses.
    pub addresses: Vec<IpAddr>,
    /// The prefix length of each of `addresses`.
    pub prefix_lengths: Vec<u8>,
    /// Its Ethernet address.
    pub mac_address: Option<[u8; 6]>,
    /// Whether it is a bridge whose spanning tree or VLAN filter can withhold a frame from a port.
    pub is_selective_bridge: bool,
    /// The packets that it has sent. A driver may count a batch with segmentation offload as one.
    pub sent_packet_count: u64,
    /// The bytes that it has sent.
    pub sent_bytes: u64,
    /// The index of the bridge, bond or VRF of which it is a port.
    pub controller: Option<u32>,
    /// Its state as a port of `controller`.
    pub port_data: Option<InfoPortData>,
    /// The index of its parent, or of the peer of a veth.
    pub linked_index: Option<u32>,
    /// The identifier of the network namespace of `linked_index`, if that is another one.
    pub linked_namespace_id: Option<i32>,
}

impl Interface {
    /// Returns whether it wraps each packet in another, which it sends through a lower interface.
    pub fn is_tunnel(&self) -> bool {
        use InfoKind::*;
        matches!(
            self.kind,
            Some(Macsec | Vxlan | GreTap | GreTap6 | GreTun | GreTun6 | IpIp | Ip6Tnl | SitTun)
        )
    }

    /// Returns whether it sends through a parent that is in another network namespace.
    pub fn has_hidden_parent(&self) -> bool {
        self.has_parent() && self.linked_namespace_id.is_some()
    }

    /// The peer of a veth, and the CPU port of a switch chip, are linked but are no parent.
    fn has_parent(&self) -> bool {
        use InfoKind::*;
        let is_child = matches!(self.kind, Some(Vlan | MacVlan | MacVtap | IpVlan | IpVtap));
        self.linked_index.is_some() && (is_child || self.is_tunnel())
    }

    fn is_aggregate(&self) -> bool {
        matches!(self.kind, Some(InfoKind::Bridge | InfoKind::Bond | InfoKind::Team))
    }

    fn is_directly_above(&self, lower: &Self) -> bool {
        let is_parent = self.has_parent()
            && self.linked_namespace_id.is_none()
            && self.linked_index == Some(lower.index);
        is_parent || self.is_aggregate() && lower.controller == Some(self.index)
    }

    fn from_message(LinkMessage { header, attributes, .. }: LinkMessage) -> Self {
        let mut interface = Self {
            index: header.index,
            is_up: header.flags.contains(LinkFlags::Up),
            has_carrier: header.flags.contains(LinkFlags::LowerUp),
            is_ethernet: header.link_layer_type == LinkLayerType::Ether,
            ..Self::default()
        };
        for attribute in attributes {
            match attribute {
                LinkAttribute::IfName(name) => interface.name = name,
                LinkAttribute::Qdisc(name) => interface.qdisc = name,
                LinkAttribute::Address(address) => interface.mac_address = address.try_into().ok(),
                LinkAttribute::Mtu(mtu) => interface.mtu = mtu,
                LinkAttribute::Controller(index) => interface.controller = Some(index),
                LinkAttribute::Link(index @ 1..) => interface.linked_index = Some(index),
                LinkAttribute::LinkNetNsId(id) => interface.linked_namespace_id = Some(id),
                LinkAttribute::Stats64(statistics) => {
                    interface.sent_packet_count = statistics.tx_packets;
                    interface.sent_bytes = statistics.tx_bytes;
                }
                LinkAttribute::LinkInfo(infos) => {
                    infos.into_iter().for_each(|info| interface.apply_info(info));
                }
                _ => {}
            }
        }
        interface
    }

    fn apply_info(&mut self, info: LinkInfo) {
        match info {
            LinkInfo::Kind(kind) => self.kind = Some(kind),
            LinkInfo::PortData(data) => self.port_data = Some(data),
            LinkInfo::Data(InfoData::Bridge(options)) => {
                self.is_selective_bridge = options.iter().any(|option| match option {
                    InfoBridge::StpState(state) => *state != BridgeStpState::Disabled,
                    option => *option == InfoBridge::VlanFiltering(true),
                });
            }
            LinkInfo::Data(InfoData::Vxlan(options)) => {
                self.linked_index = options.iter().find_map(|option| match option {
                    InfoVxlan::Link(index) => Some(*index),
                    _ => None,
                });
            }
            _ => {}
        }
    }
}

/// A snapshot of all interfaces.
#[derive(Clone, Debug, Default)]
pub struct InterfaceTable(pub Vec<Interface>);

impl InterfaceTable {
    /// Queries the kernel. It needs no privilege.
    pub fn read() -> io::Result<Self> {
        let Self(mut interfaces) = Self::read_links(None)?;
        let query = RouteNetlinkMessage::GetAddress(AddressMessage::default());
        for reply in send_request(query, NLM_F_DUMP)? {
            if let RouteNetlinkMessage::NewAddress(message) = reply
                && let Some(interface) =
                    interfaces.iter_mut().find(|interface| interface.index == message.header.index)
                && let Some(address) = find_local_address(&message)
            {
                interface.addresses.push(address);
                interface.prefix_lengths.push(message.header.prefix_len);
            }
        }
        Ok(Self(interfaces))
    }

    /// Queries the interfaces, without their addresses, of this network namespace or of the one with
    /// `namespace_id`. The latter needs `CAP_NET_ADMIN` in that namespace.
    pub fn read_links(namespace_id: Option<i32>) -> io::Result<Self> {
        let mut query = LinkMessage::default();
        query.attributes.extend(namespace_id.map(LinkAttribute::IfNetNsId));
        let links = send_request(RouteNetlinkMessage::GetLink(query), NLM_F_DUMP)?;
        let interfaces = links.into_iter().filter_map(|reply| match reply {
            RouteNetlinkMessage::NewLink(message) => Some(Interface::from_message(message)),
            _ => None,
        });
        Ok(Self(interfaces.collect()))
    }

    /// Finds an interface by name.
    pub fn find_by_name(&self, name: &str) -> Option<&Interface> {
        self.0.iter().find(|interface| interface.name == name)
    }

    /// Finds an interface by index.
    pub fn find_by_index(&self, index: u32) -> Option<&Interface> {
        self.0.iter().find(|interface| interface.index == index)
    }

    /// Finds the first interface that has `address`.
    pub fn find_by_address(&self, address: IpAddr) -> Option<&Interface> {
        self.0.iter().find(|interface| interface.addresses.contains(&address))
    }

    /// Lists the ports or the parent of `upper`.
    pub fn list_direct_lower(&self, upper: &Interface) -> Vec<&Interface> {
        self.0.iter().filter(|lower| upper.is_directly_above(lower)).collect()
    }

    /// Lists `top` and each interface below it, except below those for which `should_descend` is false.
    pub fn list_stack<'a>(
        &'a self,
        top: &'a Interface,
        should_descend: impl Fn(&Interface) -> bool,
    ) -> Vec<&'a Interface> {
        let (mut stack, mut pending) = (Vec::<&Interface>::new(), vec![top]);
        while let Some(interface) = pending.pop() {
            if stack.iter().all(|listed| listed.index != interface.index) {
                stack.push(interface);
                if should_descend(interface) {
                    pending.extend(self.list_direct_lower(interface));
                }
            }
        }
        stack
    }

    /// Lists the interfaces through which the frames of `top` leave this namespace. That is `top`
    /// itself if it is not stacked, and none for a bridge without ports.
    pub fn list_physical_ports<'a>(&'a self, top: &'a Interface) -> Vec<&'a Interface> {
        let mut stack = self.list_stack(top, |_| true);
        stack.retain(|port| !port.is_aggregate() && self.list_direct_lower(port).is_empty());
        stack
    }
}

/// On a point-to-point interface, `Address` is the peer's and `Local` the host's. IPv6 otherwise
/// has only `Address`.
fn find_local_address(message: &AddressMessage) -> Option<IpAddr> {
    message.attributes.iter().fold(None, |found, attribute| match attribute {
        AddressAttribute::Local(address) => Some(*address),
        AddressAttribute::Address(address) => found.or(Some(*address)),
        _ => found,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loopback_is_read_with_its_address() {
        let table = InterfaceTable::read().unwrap();
        let loopback = table.find_by_address([127, 0, 0, 1].into()).unwrap();
        assert!(loopback.name == "lo" && loopback.is_up && !loopback.is_ethernet);
        assert!(loopback.mtu >= 1_500);
    }

    #[test]
    fn stacks_resolve_to_their_physical_ports() {
        let rows = [
            ("eth0", None, Some(3), None),
            ("eth1", None, Some(3), None),
            ("bond0", Some(InfoKind::Bond), None, None),
            ("vlan0", Some(InfoKind::Vlan), Some(5), Some(3)),
            ("bridge0", Some(InfoKind::Bridge), Some(9), None),
            ("veth0", Some(InfoKind::Veth), Some(5), Some(7)),
            ("veth1", Some(InfoKind::Veth), None, Some(6)),
            ("vxlan0", Some(InfoKind::Vxlan), None, Some(7)),
            ("vrf0", Some(InfoKind::Vrf), None, None),
            ("bridge1", Some(InfoKind::Bridge), None, None),
            ("macvlan0", Some(InfoKind::MacVlan), None, Some(1)),
        ];
        let interfaces = rows.into_iter().zip(1..).map(|(row, index)| {
            let (name, kind, controller, linked_index) = row;
            Interface { index, name: name.into(), kind, controller, linked_index, ..<_>::default() }
        });
        let mut table = InterfaceTable(interfaces.collect());
        table.0[10].linked_namespace_id = Some(0);
        for (name, expected) in [
            ("eth0", &["eth0"][..]),
            ("vlan0", &["eth0", "eth1"]),
            ("bridge0", &["eth0", "eth1", "veth0"]),
            ("vxlan0", &["veth1"]),
            ("bridge1", &[]),
            ("macvlan0", &["macvlan0"]),
        ] {
            let ports = table.list_physical_ports(table.find_by_name(name).unwrap());
            let mut names = Vec::from_iter(ports.iter().map(|port| port.name.as_str()));
            names.sort_unstable();
            assert_eq!(names, expected, "{name}");
        }
        assert!(table.0[10].has_hidden_parent());
    }
}
