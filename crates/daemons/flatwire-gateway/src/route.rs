//! Queries of the kernel's routing, neighbor and interface tables.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use flatwire_sys::ethernet::get_interface_flags;
use nix::ifaddrs::InterfaceAddress;
use nix::libc;
use nix::net::if_::{InterfaceFlags, if_indextoname, if_nametoindex};
use socket2::{Domain, Socket, Type};

/// The size of `nlmsghdr`.
const HEADER_BYTES: usize = 16;
/// The size of `rtmsg` and of `ndmsg`, which the attributes follow.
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

    /// Returns the `NUD_*` state of the next hop from `source` to `destination`, or `None` if the
    /// route needs no address resolution.
    pub(crate) fn find_neighbor_state(
        &self,
        source: IpAddr,
        destination: SocketAddr,
    ) -> io::Result<Option<u16>> {
        let mut request = build_route_request(destination, 0);
        if !source.to_canonical().is_unspecified() {
            let source = encode_address(source);
            request[2] = 8 * source.len() as u8;
            append_attribute(&mut request, libc::RTA_SRC, &source);
        }
        let route = self.send_query(libc::RTM_GETROUTE, &request)?;
        let index = find_attribute(&route, libc::RTA_OIF).and_then(<[u8]>::first_chunk::<4>);
        let Some(&index) = index.filter(|_| route[7] == libc::RTN_UNICAST) else { return Ok(None) };
        let name = if_indextoname(u32::from_ne_bytes(index))?;
        let flags = get_interface_flags(&self.0, &name.to_string_lossy())?;
        if flags & (libc::IFF_NOARP | libc::IFF_LOOPBACK | libc::IFF_POINTOPOINT) != 0 {
            return Ok(None);
        }
        let device = encode_address(destination.ip());
        let next_hop = find_attribute(&route, libc::RTA_GATEWAY)
            .or_else(|| {
                find_attribute(&route, libc::RTA_VIA)?.get(size_of::<libc::sa_family_t>()..)
            })
            .unwrap_or(&device);
        let mut request = [[get_family(next_hop), 0, 0, 0], index, [0; 4]].concat();
        append_attribute(&mut request, libc::NDA_DST, next_hop);
        match self.send_query(libc::RTM_GETNEIGH, &request) {
            Ok(entry) => Ok(Some(u16::from_ne_bytes([entry[8], entry[9]]))),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Some(libc::NUD_NONE)),
            Err(error) => Err(error),
        }
    }

    /// Returns the index of the bridge or bond to which interface `index` belongs.
    fn find_master(&self, index: u32) -> Option<u32> {
        let request = [0, index, 0, 0].map(u32::to_ne_bytes).concat();
        let link = self.send_query(libc::RTM_GETLINK, &request).ok()?;
        // `ifinfomsg` is longer than the other bodies.
        let master = find_attribute(&link[request.len() - BODY_BYTES..], libc::IFLA_MASTER)?;
        Some(u32::from_ne_bytes(*master.first_chunk()?))
    }

    /// Returns whether the outgoing frames of `interface` can be copies of frames that this host
    /// receives, as on a loopback device or a bridge's port.
    pub(crate) fn sends_copies(&self, interface: &str) -> bool {
        is_loopback(&self.0, interface)
            || if_nametoindex(interface).is_ok_and(|index| self.find_master(index).is_some())
    }

    /// Returns the indices of the interfaces in `addresses` that have carrier and belong to `bond`.
    pub(crate) fn list_running_members(
        &self,
        bond: &str,
        addresses: &[InterfaceAddress],
    ) -> Vec<u32> {
        let find_member_index = |entry: &InterfaceAddress| {
            let index = entry.address?.as_link_addr()?.ifindex() as u32;
            (self.find_master(index)? == if_nametoindex(bond).ok()?).then_some(index)
        };
        let flags = InterfaceFlags::IFF_SLAVE | InterfaceFlags::IFF_RUNNING;
        addresses
            .iter()
            .filter(|entry| entry.flags.contains(flags))
            .filter_map(find_member_index)
            .collect()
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

pub(crate) fn is_loopback(socket: &Socket, interface: &str) -> bool {
    get_interface_flags(socket, interface).is_ok_and(|flags| flags & libc::IFF_LOOPBACK != 0)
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

fn find_attribute(reply: &[u8], kind: u16) -> Option<&[u8]> {
    let mut rest = reply.get(BODY_BYTES..)?;
    loop {
        let &[first, second, third, fourth] = rest.first_chunk()?;
        let length = usize::from(u16::from_ne_bytes([first, second]));
        let value = rest.get(ATTRIBUTE_HEADER_BYTES..length)?;
        if u16::from_ne_bytes([third, fourth]) == kind {
            return Some(value);
        }
        rest = rest.get(length.next_multiple_of(4)..)?;
    }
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
