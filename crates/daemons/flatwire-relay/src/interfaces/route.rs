//! Asks the kernel which route a link's cells take, after all routing rules and tables.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use anyhow::{Context, bail, ensure};
use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage};
use nix::sys::socket::{self, MsgFlags, SockFlag, SockProtocol, SockType};

use super::StaticNeighbor;
use super::kernel::InterfaceTable;

const MAX_REPLY_BYTES: usize = 4096;

/// Checks that datagrams from `source` to `port` of `neighbor` leave through its interface, with no gateway.
pub(crate) fn check_route(
    source: SocketAddr,
    port: u16,
    neighbor: &StaticNeighbor,
    interfaces: &InterfaceTable,
) -> anyhow::Result<()> {
    let StaticNeighbor { address, interface, .. } = neighbor;
    let route = query_route(source, SocketAddr::new(*address, port))
        .with_context(|| format!("no route to {address}"))?;
    let expected_interface = interfaces.find_index(interface).map(RouteAttribute::Oif);
    let is_direct = expected_interface.is_some_and(|expected| route.attributes.contains(&expected))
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

fn query_route(source: SocketAddr, destination: SocketAddr) -> anyhow::Result<RouteMessage> {
    let mut query = RouteMessage::default();
    query.header.address_family = AddressFamily::Inet;
    query.attributes = vec![
        RouteAttribute::Source(source.ip().into()),
        RouteAttribute::Destination(destination.ip().into()),
        RouteAttribute::IpProtocol(IpProtocol::Udp),
        RouteAttribute::Sport(source.port()),
        RouteAttribute::Dport(destination.port()),
    ];
    let mut request = NetlinkMessage::from(RouteNetlinkMessage::GetRoute(query));
    request.header.flags = NLM_F_REQUEST;
    let mut buffer = Vec::new();
    request.emit(&mut buffer)?;
    let family = socket::AddressFamily::Netlink;
    let socket =
        socket::socket(family, SockType::Raw, SockFlag::SOCK_CLOEXEC, SockProtocol::NetlinkRoute)?;
    socket::send(socket.as_raw_fd(), &buffer, MsgFlags::empty())?;
    buffer.resize(MAX_REPLY_BYTES, 0);
    // The kernel has answered when the send returns.
    let reply_bytes = socket::recv(socket.as_raw_fd(), &mut buffer, MsgFlags::MSG_DONTWAIT)?;
    match NetlinkMessage::deserialize(&buffer[..reply_bytes])?.payload {
        NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewRoute(route)) => Ok(route),
        NetlinkPayload::Error(error) => Err(error.to_io().into()),
        payload => bail!("unexpected netlink reply {payload:?}"),
    }
}
