//! Queries of the kernel's routing and neighbor tables.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use flatwire_sys::ethernet::get_interface_flags;
use flatwire_sys::netlink::send_request;
use netlink_packet_route::neighbour::{NeighbourAttribute, NeighbourMessage, NeighbourState};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteMessage, RouteType, RouteVia,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use nix::libc;
use nix::net::if_::if_indextoname;
use socket2::{Domain, Socket, Type};

/// The unit of a neighbor's ages, `USER_HZ`.
const CLOCK_TICK: Duration = Duration::from_millis(10);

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
