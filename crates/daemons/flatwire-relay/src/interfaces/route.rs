//! Asks the kernel which route a link's cells take, after all routing rules and tables.

use std::net::SocketAddr;

use anyhow::{Context, bail, ensure};
use flatwire_pacer::PortAddress;
use flatwire_sys::netlink::send_request;
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage};

use super::StaticNeighbor;

/// Checks that the cells of `link` to `neighbor` leave through its interface, with no gateway.
pub(crate) fn check_route(
    link: PortAddress,
    neighbor: &StaticNeighbor,
    interface_index: u32,
) -> anyhow::Result<()> {
    let StaticNeighbor { address, interface, .. } = neighbor;
    let (source, port) = (link.local, link.peer.port());
    let route = query_route(source, SocketAddr::new(*address, port), link.dscp)
        .with_context(|| format!("no route to {address}"))?;
    let is_direct = route.attributes.contains(&RouteAttribute::Oif(interface_index))
        && !route.attributes.iter().any(|attribute| {
            matches!(attribute, RouteAttribute::Gateway(_) | RouteAttribute::Via(_))
        });
    ensure!(
        is_direct || route.header.kind == RouteType::Local,
        "another route or routing rule diverts the cells from {interface}; see `ip route get {address} from {} ipproto udp sport {} dport {port}`",
        source.ip(),
        source.port()
    );
    Ok(())
}

fn query_route(
    source: SocketAddr,
    destination: SocketAddr,
    dscp: u8,
) -> anyhow::Result<RouteMessage> {
    let mut query = RouteMessage::default();
    query.header.address_family = AddressFamily::Inet;
    query.header.tos = dscp << 2;
    query.attributes = vec![
        RouteAttribute::Source(source.ip().into()),
        RouteAttribute::Destination(destination.ip().into()),
        RouteAttribute::IpProtocol(IpProtocol::Udp),
        RouteAttribute::Sport(source.port()),
        RouteAttribute::Dport(destination.port()),
    ];
    match send_request(RouteNetlinkMessage::GetRoute(query), 0)?.pop() {
        Some(RouteNetlinkMessage::NewRoute(route)) => Ok(route),
        reply => bail!("unexpected netlink reply {reply:?}"),
    }
}
