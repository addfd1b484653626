//! Requests to the kernel's routing subsystem (rtnetlink).

use std::io;

use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_REQUEST, NetlinkBuffer, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::RouteNetlinkMessage;
use socket2::{Domain, Socket, Type};

/// The kernel sends at most this much of a dump in one datagram.
const MAX_DATAGRAM_BYTES: usize = 32 << 10;
const MESSAGE_ALIGNMENT_BYTES: usize = 4;

/// Sends `message` with the header `flags`, such as `NLM_F_DUMP`, and returns all replies.
pub fn send_request(
    message: RouteNetlinkMessage,
    flags: u16,
) -> io::Result<Vec<RouteNetlinkMessage>> {
    let mut request = NetlinkMessage::from(message);
    request.header.flags = flags | NLM_F_REQUEST | NLM_F_ACK;
    let mut buffer = Vec::new();
    request.emit(&mut buffer).map_err(io::Error::other)?;
    // The kernel queues each datagram during the previous call, so no read has to wait.
    let (domain, protocol) = (Domain::from(libc::AF_NETLINK), libc::NETLINK_ROUTE.into());
    let socket = Socket::new(domain, Type::RAW.nonblocking(), Some(protocol))?;
    socket.send(&buffer)?;
    buffer.resize(MAX_DATAGRAM_BYTES, 0);
    let mut replies = Vec::new();
    loop {
        let datagram_bytes = io::Read::read(&mut &socket, &mut buffer)?;
        let mut rest = &buffer[..datagram_bytes];
        while !rest.is_empty() {
            let reply = NetlinkBuffer::new(rest).map_err(io::Error::other)?;
            let reply_bytes = (reply.length() as usize).next_multiple_of(MESSAGE_ALIGNMENT_BYTES);
            match NetlinkMessage::parse_buffer(&reply).map_err(io::Error::other)?.payload {
                NetlinkPayload::InnerMessage(message) => replies.push(message),
                NetlinkPayload::Error(error) if error.code != 0 => return Err(error.to_io()),
                NetlinkPayload::Error(_) | NetlinkPayload::Done(_) => return Ok(replies),
                _ => {}
            }
            rest = rest.get(reply_bytes..).unwrap_or_default();
        }
    }
}
