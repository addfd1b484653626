//! Raw Ethernet sockets, and the state of their interfaces.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::AsRawFd;

use nix::errno::Errno;
use socket2::{Domain, SockAddr, SockAddrStorage, SockFilter, Socket, Type};

/// The upper half of the `SO_MARK` of the frames that these sockets send. None of them receives such
/// a frame. The lower half identifies the sockets whose frames one tap receives.
const SENT_FRAME_MARK: u32 = 0x88b8_0000;
const SENT_FRAME_MASK: u32 = 0xffff_0000;
const MARK_OFFSET: u32 = (libc::SKF_AD_OFF + libc::SKF_AD_MARK) as u32;
const TYPE_OFFSET: u32 = (libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE) as u32;

/// The most groups of [`set_group_filter`], whose size `net.core.optmem_max` limits.
pub const MAX_FILTER_GROUP_COUNT: usize = 256;

/// Opens a socket that only sends on `interface_index`, and so adds no work to that interface's other frames.
/// Its frames have the mark of `template`, or else a new one.
pub fn open_sending_socket(interface_index: u32, template: Option<&Socket>) -> io::Result<Socket> {
    let socket = Socket::new(Domain::PACKET, Type::RAW, None)?;
    let new_mark = SENT_FRAME_MARK | socket.as_raw_fd() as u32 & !SENT_FRAME_MASK;
    let _ = template.map_or(Ok(new_mark), Socket::mark).and_then(|mark| socket.set_mark(mark));
    socket.bind(&build_protocol_address(interface_index as libc::c_int, 0))?;
    Ok(socket)
}

/// Opens a socket that receives the frames of `interface_index` that [`set_group_filter`] selects, or with 0
/// those of every interface. That includes the frames that other programs on this host send.
/// The kernel reports VLAN tags in `PACKET_AUXDATA`.
pub fn open_receiving_socket(interface_index: u32) -> io::Result<Socket> {
    let socket = Socket::new(Domain::PACKET, Type::RAW, None)?;
    set_group_filter(&socket, &BTreeSet::new())?;
    set_packet_option(&socket, libc::PACKET_AUXDATA, &1i32)?;
    socket.bind(&build_address(interface_index as libc::c_int))?;
    Ok(socket)
}

/// Makes `socket` receive the frames for `groups`. Only the last 4 bytes of the destination address are
/// compared, so the caller must filter again.
pub fn set_group_filter(socket: &Socket, groups: &BTreeSet<[u8; 6]>) -> io::Result<()> {
    socket.attach_filter(&build_group_filter(groups))
}

/// Frames that an adapter passes to the host.
#[derive(Clone, Copy, Debug)]
pub enum Membership {
    /// All frames. An adapter's VLAN filter otherwise discards tagged ones.
    Promiscuous,
    /// Those for a multicast address.
    Group([u8; 6]),
}

/// Adds or removes one reference to `membership`. Closing `socket` removes all of its references.
pub fn set_membership(
    socket: &Socket,
    interface_index: u32,
    membership: Membership,
    is_added: bool,
) -> io::Result<()> {
    let (mr_type, group) = match membership {
        Membership::Promiscuous => (libc::PACKET_MR_PROMISC as u16, [0; 6]),
        Membership::Group(group) => (libc::PACKET_MR_MULTICAST as u16, group),
    };
    let (mr_ifindex, mut mr_address) = (interface_index as libc::c_int, [0; 8]);
    mr_address[..6].copy_from_slice(&group);
    let name = if is_added { libc::PACKET_ADD_MEMBERSHIP } else { libc::PACKET_DROP_MEMBERSHIP };
    set_packet_option(
        socket,
        name,
        &libc::packet_mreq { mr_ifindex, mr_type, mr_alen: 6, mr_address },
    )
}

/// Opens a socket that receives the frames with the mark of `sender` when they leave the queue of
/// `interface_index`. If `sender` has no mark, it receives every outgoing multicast frame.
pub fn open_tap_socket(interface_index: u32, sender: &Socket) -> io::Result<Socket> {
    const GROUP_BIT: u32 = 1 << 24;
    let (offset, mask, value) = match marks_sent_frames(sender) {
        true => (MARK_OFFSET, u32::MAX, sender.mark()?),
        false => (0, GROUP_BIT, GROUP_BIT),
    };
    let socket = Socket::new(Domain::PACKET, Type::RAW, None)?;
    socket.attach_filter(&[
        load_word(TYPE_OFFSET),
        skip_unless_equal(libc::PACKET_OUTGOING.into(), 4),
        load_word(offset),
        apply_mask(mask),
        skip_unless_equal(value, 1),
        accept_bytes(u32::MAX),
        accept_bytes(0),
    ])?;
    socket.bind(&build_address(interface_index as libc::c_int))?;
    Ok(socket)
}

/// Sends a whole `frame` on `interface_index` through a raw `socket`.
pub fn send_frame(socket: &Socket, interface_index: u32, frame: &[u8]) -> io::Result<()> {
    socket.send_to(frame, &build_address(interface_index as libc::c_int)).map(drop)
}

/// Returns the bytes that `socket` has sent, and that the kernel still holds.
pub fn count_queued_bytes(socket: &Socket) -> io::Result<u64> {
    let mut queued_bytes: libc::c_int = 0;
    // SAFETY: `TIOCOUTQ`, which is `SIOCOUTQ`, writes one `c_int`, which is valid during the call.
    Errno::result(unsafe {
        libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ as _, &mut queued_bytes)
    })?;
    Ok(queued_bytes.max(0) as u64)
}

/// Returns whether the frames that `socket` sends are hidden from the sockets of
/// [`open_receiving_socket`]. Before Linux 5.17, that needs `CAP_NET_ADMIN`.
pub fn marks_sent_frames(socket: &Socket) -> bool {
    socket.mark().is_ok_and(|mark| mark & SENT_FRAME_MASK == SENT_FRAME_MARK)
}

/// Returns the index of the interface to which a raw `socket` is bound, or `None` after the
/// deletion of that interface.
pub fn get_bound_interface(socket: &Socket) -> io::Result<Option<u32>> {
    let mut storage = socket.local_addr()?.as_storage();
    // SAFETY: `sockaddr_ll` is a socket address type, and any bytes are a valid value of it.
    Ok(unsafe { storage.view_as::<libc::sockaddr_ll>() }.sll_ifindex.try_into().ok())
}

/// Whether an interface can send frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InterfaceState {
    /// It is administratively down.
    Down,
    /// It is up, but has no link.
    NoCarrier,
    /// It can send.
    Running,
}

/// Reads the state of the interface `name` in the network namespace of `socket`, without a lock.
pub fn get_interface_state(socket: &Socket, name: &str) -> io::Result<InterfaceState> {
    let flags = get_interface_flags(socket, name)?;
    Ok(match (flags & libc::IFF_UP, flags & libc::IFF_RUNNING) {
        (0, _) => InterfaceState::Down,
        (_, 0) => InterfaceState::NoCarrier,
        _ => InterfaceState::Running,
    })
}

/// Reads the `IFF_*` flags of the interface `name`.
pub fn get_interface_flags(socket: &Socket, name: &str) -> io::Result<libc::c_int> {
    // SAFETY: all zeros is a valid value of `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    if name.len() >= request.ifr_name.len() {
        return Err(io::Error::from_raw_os_error(libc::ENODEV));
    }
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(target, byte)| *target = byte as _);
    // SAFETY: `SIOCGIFFLAGS` takes an `ifreq`, which is valid during the call.
    Errno::result(unsafe {
        libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFFLAGS as _, &mut request)
    })?;
    // SAFETY: the call has set this member of the union.
    Ok(unsafe { request.ifr_ifru.ifru_flags }.into())
}

/// Returns how many incoming packets the kernel has dropped for `socket`, modulo 2^32.
pub fn get_drop_count(socket: &Socket) -> io::Result<u32> {
    let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let (pointer, mut length) =
        (values.as_mut_ptr().cast(), size_of_val(&values) as libc::socklen_t);
    // SAFETY: `pointer` is valid for `length` bytes during the call.
    Errno::result(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            pointer,
            &mut length,
        )
    })?;
    Ok(values[libc::SK_MEMINFO_DROPS as usize])
}

/// Accepts the frames whose destination address ends like one of `groups`. The kernel expands each
/// packet load to many instructions, which count toward `net.core.optmem_max`, so there is only one.
fn build_group_filter(groups: &BTreeSet<[u8; 6]>) -> Vec<SockFilter> {
    let match_group = |&[_, _, suffix @ ..]: &[u8; 6]| {
        [skip_unless_equal(u32::from_be_bytes(suffix), 1), accept_bytes(u32::MAX)]
    };
    let drop_own_frame = [
        load_word(TYPE_OFFSET),
        skip_unless_equal(libc::PACKET_OUTGOING.into(), 4),
        load_word(MARK_OFFSET),
        apply_mask(SENT_FRAME_MASK),
        skip_unless_equal(SENT_FRAME_MARK, 1),
        accept_bytes(0),
    ];
    drop_own_frame
        .into_iter()
        .chain([load_word(2)])
        .chain(groups.iter().flat_map(match_group))
        .chain([accept_bytes(0)])
        .collect()
}

fn load_word(offset: u32) -> SockFilter {
    SockFilter::new((libc::BPF_LD | libc::BPF_W | libc::BPF_ABS) as u16, 0, 0, offset)
}

fn apply_mask(mask: u32) -> SockFilter {
    SockFilter::new((libc::BPF_ALU | libc::BPF_AND) as u16, 0, 0, mask)
}

fn skip_unless_equal(value: u32, instruction_count: u8) -> SockFilter {
    SockFilter::new((libc::BPF_JMP | libc::BPF_JEQ) as u16, 0, instruction_count, value)
}

fn accept_bytes(count: u32) -> SockFilter {
    SockFilter::new(libc::BPF_RET as u16, 0, 0, count)
}

/// Selects every protocol, because a socket bound to one gets frames after their tag is discarded.
fn build_address(interface_index: libc::c_int) -> SockAddr {
    build_protocol_address(interface_index, libc::ETH_P_ALL as u16)
}

fn build_protocol_address(interface_index: libc::c_int, protocol: u16) -> SockAddr {
    let mut storage = SockAddrStorage::zeroed();
    // SAFETY: `sockaddr_ll` is a socket address type, and all zeros is a valid value of it.
    let address = unsafe { storage.view_as::<libc::sockaddr_ll>() };
    address.sll_family = libc::AF_PACKET as u16;
    address.sll_protocol = protocol.to_be();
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
