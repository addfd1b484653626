//! Queries of the kernel's routing table.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use nix::libc;
use socket2::{Domain, Socket, Type};

/// The size of `nlmsghdr`.
const HEADER_BYTES: usize = 16;
/// The size of `rtmsg`, which the attributes follow.
const BODY_BYTES: usize = 12;
const ATTRIBUTE_HEADER_BYTES: usize = 4;
const REPLY_BUFFER_BYTES: usize = 4_096;

/// A netlink socket that serves one query at a time.
pub(crate) struct RouteSocket(Socket);

impl RouteSocket {
    pub(crate) fn open() -> io::Result<Self> {
        Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW.nonblocking(), None).map(Self)
    }

    /// Returns the prefix length of the route that matches `destination`.
    pub(crate) fn find_prefix_length(&self, destination: SocketAddr) -> io::Result<u32> {
        let request = build_route_request(destination, libc::RTM_F_FIB_MATCH);
        Ok(self.send_query(libc::RTM_GETROUTE, &request)?[1].into())
    }

    /// Returns the reply without its header. The kernel queues it during the send call.
    fn send_query(&self, kind: u16, request: &[u8]) -> io::Result<Vec<u8>> {
        self.0.send(&build_message(kind, libc::NLM_F_REQUEST, request))?;
        let mut reply = vec![0; REPLY_BUFFER_BYTES];
        let length = (&self.0).read(&mut reply)?;
        if length < HEADER_BYTES + BODY_BYTES {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let body = &reply[HEADER_BYTES..length];
        if reply[4..6] == (libc::NLMSG_ERROR as u16).to_ne_bytes() {
            let code = i32::from_ne_bytes([body[0], body[1], body[2], body[3]]);
            return Err(io::Error::from_raw_os_error(-code));
        }
        Ok(body.to_vec())
    }
}

/// Returns `body` behind a netlink header.
pub(crate) fn build_message(kind: u16, flags: libc::c_int, body: &[u8]) -> Vec<u8> {
    let length = (HEADER_BYTES + body.len()) as u32;
    [&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &(flags as u16).to_ne_bytes(), &[0; 8], body]
        .concat()
}

fn build_route_request(destination: SocketAddr, flags: u32) -> Vec<u8> {
    let address = encode_address(destination.ip());
    let mut request = vec![get_family(&address), 8 * address.len() as u8, 0, 0, 0, 0, 0, 0];
    request.extend(flags.to_ne_bytes());
    append_attribute(&mut request, libc::RTA_DST, &address);
    if let SocketAddr::V6(destination) = destination {
        append_attribute(&mut request, libc::RTA_OIF, &destination.scope_id().to_ne_bytes());
    }
    request
}

/// The length of `value` must be a multiple of 4.
fn append_attribute(request: &mut Vec<u8>, kind: u16, value: &[u8]) {
    let length = (ATTRIBUTE_HEADER_BYTES + value.len()) as u16;
    request.extend([&length.to_ne_bytes()[..], &kind.to_ne_bytes(), value].concat());
}

pub(crate) fn encode_address(address: IpAddr) -> Vec<u8> {
    match address.to_canonical() {
        IpAddr::V4(address) => address.octets().into(),
        IpAddr::V6(address) => address.octets().into(),
    }
}

fn get_family(address: &[u8]) -> u8 {
    (if address.len() == 4 { libc::AF_INET } else { libc::AF_INET6 }) as u8
}
