//! Raw Ethernet sockets.

use std::io;
use std::os::fd::AsRawFd;

use socket2::{Domain, SockAddr, SockAddrStorage, SockFilter, Socket, Type};

/// Opens a socket that sends on `interface_index` and receives its incoming frames of `ether_type`,
/// as a member of the multicast `groups`. The kernel reports VLAN tags in `PACKET_AUXDATA`.
pub fn open_ethernet_socket(
    interface_index: u32,
    ether_type: u16,
    groups: &[[u8; 6]],
) -> io::Result<Socket> {
    let interface_index = interface_index as libc::c_int;
    let socket = Socket::new(Domain::PACKET, Type::RAW, None)?;
    socket.attach_filter(&build_type_filter(ether_type))?;
    set_packet_option(&socket, libc::PACKET_AUXDATA, &1i32)?;
    set_packet_option(&socket, libc::PACKET_IGNORE_OUTGOING, &1i32)?;
    for group in groups {
        let mut mr_address = [0; 8];
        mr_address[..6].copy_from_slice(group);
        let mr_type = libc::PACKET_MR_MULTICAST as u16;
        let membership =
            libc::packet_mreq { mr_ifindex: interface_index, mr_type, mr_alen: 6, mr_address };
        set_packet_option(&socket, libc::PACKET_ADD_MEMBERSHIP, &membership)?;
    }
    socket.bind(&build_address(interface_index))?;
    Ok(socket)
}

fn build_type_filter(ether_type: u16) -> [SockFilter; 4] {
    const ETHER_TYPE_OFFSET: u32 = 12;
    [
        SockFilter::new(
            (libc::BPF_LD | libc::BPF_H | libc::BPF_ABS) as u16,
            0,
            0,
            ETHER_TYPE_OFFSET,
        ),
        SockFilter::new((libc::BPF_JMP | libc::BPF_JEQ) as u16, 0, 1, ether_type.into()),
        SockFilter::new(libc::BPF_RET as u16, 0, 0, u32::MAX),
        SockFilter::new(libc::BPF_RET as u16, 0, 0, 0),
    ]
}

/// Selects every protocol, because a socket bound to one gets frames after their tag is discarded.
fn build_address(interface_index: libc::c_int) -> SockAddr {
    let mut storage = SockAddrStorage::zeroed();
    // SAFETY: `sockaddr_ll` is a socket address type, and all zeros is a valid value of it.
    let address = unsafe { storage.view_as::<libc::sockaddr_ll>() };
    address.sll_family = libc::AF_PACKET as u16;
    address.sll_protocol = (libc::ETH_P_ALL as u16).to_be();
    address.sll_ifindex = interface_index;
    // SAFETY: `storage` holds an initialized `sockaddr_ll`, and the length is that type's.
    unsafe { SockAddr::new(storage, size_of::<libc::sockaddr_ll>() as libc::socklen_t) }
}

fn set_packet_option<T>(socket: &Socket, name: libc::c_int, value: &T) -> io::Result<()> {
    let (pointer, length) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: `pointer` is valid for `length` bytes during the call, and the kernel only reads it.
    let status =
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_PACKET, name, pointer, length) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
