//! Address resolution before a send. The kernel queues packets for an unresolved neighbor, and
//! sends them seconds later if it then answers, even after their socket was closed.

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};

use netlink_packet_route::neighbour::NeighbourState;

use crate::route::find_neighbor;

/// RFC 863.
const DISCARD_PORT: u16 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resolution {
    /// The kernel sends a packet at once, or fails the send call.
    Complete,
    /// No resolution has been attempted recently, and one has now started.
    Started,
    /// The next hop has not answered.
    Unanswered,
    /// The host's firewall refuses the empty datagram, so only the data can start a resolution.
    Blocked,
}

/// Returns the state of the next hop from `source` to `device`, and starts its resolution if needed.
pub(crate) fn resolve_neighbor(source: IpAddr, device: SocketAddr) -> Resolution {
    let state =
        find_neighbor(source, device).map(|neighbor| neighbor.map(|neighbor| neighbor.state));
    let resolution = match state {
        Ok(Some(NeighbourState::Incomplete)) => return Resolution::Unanswered,
        Ok(Some(NeighbourState::Failed)) => Resolution::Unanswered,
        Ok(Some(NeighbourState::None)) => Resolution::Started,
        _ => return Resolution::Complete,
    };
    send_empty_datagram(source, device).map_or(Resolution::Blocked, |()| resolution)
}

/// Without `CAP_NET_ADMIN`, only a packet starts a resolution.
fn send_empty_datagram(source: IpAddr, mut device: SocketAddr) -> io::Result<()> {
    device.set_port(DISCARD_PORT);
    let mut local = device;
    local.set_ip(match device {
        SocketAddr::V6(_) if source.is_unspecified() => Ipv6Addr::UNSPECIFIED.into(),
        _ => source,
    });
    local.set_port(0);
    let socket = UdpSocket::bind(local)?;
    socket.set_nonblocking(true)?;
    socket.send_to(&[], device).map(drop)
}
