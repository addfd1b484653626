//! Queries of the kernel's routing and neighbor tables.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use flatwire_sys::ethernet::get_interface_flags;
use flatwire_sys::interface_stack::Interface;
use flatwire_sys::netlink::send_request;
use ipnet::IpNet;
use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_route::neighbour::{NeighbourAttribute, NeighbourMessage, NeighbourState};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteHeader, RouteMessage, RouteProtocol, RouteScope,
    RouteType, RouteVia,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use nix::libc;
use nix::net::if_::if_indextoname;
use socket2::{Domain, Socket, Type};

/// The unit of a neighbor's ages, `USER_HZ`.
const CLOCK_TICK: Duration = Duration::from_millis(10);

pub(crate) const MAIN_TABLE: u32 = RouteHeader::RT_TABLE_MAIN as u32;

/// An entry of a routing table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub table: u32,
    pub destination: IpNet,
    pub kind: RouteType,
    pub metric: u32,
    /// `None` unless it is a unicast route with one next hop.
    pub interface_index: Option<u32>,
    /// The source address of this host's packets.
    pub source: Option<IpAddr>,
}

impl std::hash::Hash for Route {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.destination.hash(state);
    }
}

impl Route {
    /// Returns `None` for another protocol than IP, and for an entry of the cache.
    fn from_message(RouteMessage { header, attributes, .. }: &RouteMessage) -> Option<Self> {
        let mut address = match header.address_family {
            _ if header.flags.contains(RouteFlags::Cloned) => return None,
            AddressFamily::Inet => Ipv4Addr::UNSPECIFIED.into(),
            AddressFamily::Inet6 => Ipv6Addr::UNSPECIFIED.into(),
            _ => return None,
        };
        let convert_address = |address: &RouteAddress| match *address {
            RouteAddress::Inet(address) => Some(IpAddr::from(address)),
            RouteAddress::Inet6(address) => Some(address.into()),
            _ => None,
        };
        let (mut table, mut metric, mut interface_index, mut source) =
            (header.table.into(), 0, None, None);
        for attribute in attributes {
            match attribute {
                RouteAttribute::Destination(value) => address = convert_address(value)?,
                RouteAttribute::PrefSource(value) => source = convert_address(value),
                &RouteAttribute::Table(value) => table = value,
                &RouteAttribute::Priority(value) => metric = value,
                &RouteAttribute::Oif(index) if header.kind == RouteType::Unicast => {
                    interface_index = Some(index)
                }
                _ => {}
            }
        }
        let destination = IpNet::new(address, header.destination_prefix_length).ok()?;
        Some(Self { table, destination, kind: header.kind, metric, interface_index, source })
    }

    pub(crate) fn to_message(&self) -> RouteMessage {
        let mut message = RouteMessage::default();
        let header = &mut message.header;
        (header.address_family, header.kind) = (get_family(self.destination.addr()), self.kind);
        header.destination_prefix_length = self.destination.prefix_len();
        (header.scope, header.protocol) = match self.interface_index {
            Some(_) => (RouteScope::Link, RouteProtocol::Static),
            // systemd-networkd deletes a route without an interface, unless it has this protocol.
            None => (RouteScope::Universe, RouteProtocol::Kernel),
        };
        message.attributes = vec![
            RouteAttribute::Destination(self.destination.addr().into()),
            RouteAttribute::Table(self.table),
            RouteAttribute::Priority(self.metric),
        ];
        message.attributes.extend(self.interface_index.map(RouteAttribute::Oif));
        message
            .attributes
            .extend(self.source.map(|source| RouteAttribute::PrefSource(source.into())));
        message
    }
}

/// Lists the IPv4 and IPv6 routes of all tables, each with the message that deletes it.
pub(crate) fn list_routes() -> io::Result<Vec<(Route, RouteMessage)>> {
    let replies = send_request(RouteNetlinkMessage::GetRoute(RouteMessage::default()), NLM_F_DUMP)?;
    let routes = replies.into_iter().filter_map(|reply| match reply {
        RouteNetlinkMessage::NewRoute(message) => Some((Route::from_message(&message)?, message)),
        _ => None,
    });
    Ok(routes.collect())
}

/// Iterates over the subnets of the addresses of `interface`.
pub(crate) fn iter_subnets(interface: &Interface) -> impl Iterator<Item = IpNet> {
    std::iter::zip(&interface.addresses, &interface.prefix_lengths)
        .filter_map(|(&address, &length)| Some(IpNet::new(address, length).ok()?.trunc()))
}

/// The next hop toward a device.
#[derive(Clone, Debug)]
pub(crate) struct Neighbor {
    pub interface_index: u32,
    pub address: IpAddr,
    /// This host's address on the route.
    pub source: IpAddr,
    pub state: NeighbourState,
    /// `None` while the address is unresolved.
    pub link_address: Option<Vec<u8>>,
    /// The time since the neighbor last showed that it has `link_address`.
    pub confirmation_age: Duration,
}

/// Returns the prefix length of the route that matches `destination`.
pub(crate) fn find_prefix_length(destination: SocketAddr) -> io::Result<u32> {
    let mut request = build_route_request(destination);
    request.header.flags = RouteFlags::FibMatch;
    Ok(find_route(request)?.header.destination_prefix_length.into())
}

/// Returns the next hop from `source` to `destination`, or `None` if the route needs no address resolution.
pub(crate) fn find_neighbor(
    source: IpAddr,
    destination: SocketAddr,
) -> io::Result<Option<Neighbor>> {
    let (mut request, source) = (build_route_request(destination), source.to_canonical());
    if !source.is_unspecified() {
        request.header.source_prefix_length = get_address_bits(source);
        request.attributes.push(RouteAttribute::Source(source.into()));
    }
    let route = find_route(request)?;
    let mut neighbor = Neighbor {
        interface_index: 0,
        address: destination.ip().to_canonical(),
        source,
        state: NeighbourState::None,
        link_address: None,
        confirmation_age: Duration::MAX,
    };
    route.attributes.into_iter().for_each(|attribute| neighbor.apply_route(attribute));
    if neighbor.interface_index == 0 || route.header.kind != RouteType::Unicast {
        return Ok(None);
    }
    match neighbor.read_entry() {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        Ok(()) if neighbor.link_address.is_some() => Ok(Some(neighbor)),
        _ => Ok(resolves_addresses(neighbor.interface_index)?.then_some(neighbor)),
    }
}

/// Returns the index of the bridge port behind which the next hop to `destination` was last heard.
/// A bridge forgets the addresses of a port that loses its carrier.
pub(crate) fn find_bridge_port(destination: SocketAddr) -> Option<u32> {
    let neighbor = find_neighbor(Ipv4Addr::UNSPECIFIED.into(), destination).ok()??;
    let mut request = NeighbourMessage::default();
    request.header.family = AddressFamily::Bridge;
    request.attributes = vec![
        NeighbourAttribute::LinkLayerAddress(neighbor.link_address?),
        NeighbourAttribute::Controller(neighbor.interface_index),
    ];
    match send_request(RouteNetlinkMessage::GetNeighbour(request), 0).ok()?.pop()? {
        RouteNetlinkMessage::NewNeighbour(entry) => Some(entry.header.ifindex),
        _ => None,
    }
}

impl Neighbor {
    fn apply_route(&mut self, attribute: RouteAttribute) {
        use RouteAttribute::{Gateway, Oif, PrefSource, Via};
        match attribute {
            Oif(index) => self.interface_index = index,
            Gateway(RouteAddress::Inet(address)) | Via(RouteVia::Inet(address)) => {
                self.address = address.into()
            }
            Gateway(RouteAddress::Inet6(address)) | Via(RouteVia::Inet6(address)) => {
                self.address = address.into()
            }
            PrefSource(RouteAddress::Inet(address)) => self.source = address.into(),
            _ => {}
        }
    }

    fn read_entry(&mut self) -> io::Result<()> {
        let mut request = NeighbourMessage::default();
        request.header.family = get_family(self.address);
        request.header.ifindex = self.interface_index;
        request.attributes.push(NeighbourAttribute::Destination(self.address.into()));
        let Some(RouteNetlinkMessage::NewNeighbour(entry)) =
            send_request(RouteNetlinkMessage::GetNeighbour(request), 0)?.pop()
        else {
            return Err(io::ErrorKind::NotFound.into());
        };
        self.state = entry.header.state;
        for attribute in entry.attributes {
            match attribute {
                NeighbourAttribute::LinkLayerAddress(address) => self.link_address = Some(address),
                NeighbourAttribute::CacheInfo(info) => {
                    self.confirmation_age = info.confirmed * CLOCK_TICK
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn resolves_addresses(interface_index: u32) -> io::Result<bool> {
    let socket = Socket::new(Domain::UNIX, Type::DGRAM, None)?;
    let flags = get_interface_flags(&socket, &if_indextoname(interface_index)?.to_string_lossy())?;
    Ok(flags & (libc::IFF_NOARP | libc::IFF_LOOPBACK | libc::IFF_POINTOPOINT) == 0)
}

fn build_route_request(destination: SocketAddr) -> RouteMessage {
    let (mut request, address) = (RouteMessage::default(), destination.ip().to_canonical());
    request.header.address_family = get_family(address);
    request.header.destination_prefix_length = get_address_bits(address);
    request.attributes.push(RouteAttribute::Destination(address.into()));
    if let SocketAddr::V6(destination) = destination {
        request.attributes.push(RouteAttribute::Oif(destination.scope_id()));
    }
    request
}

fn find_route(request: RouteMessage) -> io::Result<RouteMessage> {
    match send_request(RouteNetlinkMessage::GetRoute(request), 0)?.pop() {
        Some(RouteNetlinkMessage::NewRoute(route)) => Ok(route),
        _ => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

fn get_family(address: IpAddr) -> AddressFamily {
    if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 }
}

fn get_address_bits(address: IpAddr) -> u8 {
    if address.is_ipv4() { 32 } else { 128 }
}
