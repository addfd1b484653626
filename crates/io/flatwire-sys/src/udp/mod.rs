//! Batched UDP with segmentation offload (GSO), receive offload (GRO) and kernel timestamps.
//! Sending and receiving never block and never allocate.

mod counter;
mod receive;
mod send;

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering};

pub use counter::SendCounter;
use nix::errno::Errno;
pub use receive::{Datagram, ReceiveBatch};
use socket2::{Domain, SockAddr, Socket, Type};

/// Requested size of each socket buffer. The kernel caps it at `net.core.{r,w}mem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// `TC_PRIO_INTERACTIVE`, the highest without privileges: on an interface that clients use too, cells
/// overtake their packets. It changes no header.
const QUEUE_PRIORITY: libc::c_int = 6;

/// The socket of one link. It is unconnected, so ICMP errors from a failed neighbor cost no send.
#[derive(Debug)]
pub struct CellSocket {
    socket: Socket,
    peer: SockAddr,
    is_gso_enabled: AtomicBool,
    /// The `errno` of the last failed send through any duplicate, or 0.
    send_errno: Arc<AtomicI32>,
    counter: Arc<SendCounter>,
    /// The messages sent through this handle, less the transmit timestamps read through it.
    unconfirmed_count: AtomicUsize,
}

impl CellSocket {
    /// Binds a socket to `local` that sends to `peer`. No interface needs to have the address yet;
    /// sends fail until one does.
    pub fn bind(local: SocketAddr, peer: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(local), Type::DGRAM.nonblocking(), None)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        let socket = Self {
            socket,
            peer: peer.into(),
            is_gso_enabled: true.into(),
            send_errno: Arc::default(),
            unconfirmed_count: 0.into(),
            counter: SendCounter::from_addresses(local, peer),
        };
        // Probe mode sets "don't fragment", which makes the IPv4 identification field constant, and
        // ignores ICMP messages that lower the path MTU.
        if local.is_ipv4() {
            socket.set_option(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE)?;
        } else {
            socket.set_option(
                libc::IPPROTO_IPV6,
                libc::IPV6_MTU_DISCOVER,
                libc::IPV6_PMTUDISC_PROBE,
            )?;
        }
        socket.set_option(libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)?;
        socket.set_option(libc::SOL_SOCKET, libc::SO_PRIORITY, QUEUE_PRIORITY)?;
        // Without GRO the kernel delivers the cells one at a time.
        let _ = socket.set_option(libc::SOL_UDP, libc::UDP_GRO, 1);
        socket.set_option(libc::IPPROTO_IP, libc::IP_FREEBIND, 1)?;
        socket.socket.bind(&local.into())?;
        Ok(socket)
    }

    /// Checks that [`Self::bind`] can take `local` now.
    pub fn check_address(local: SocketAddr) -> io::Result<()> {
        Self::bind(local, local).map(drop)
    }

    /// Returns the error of the last send that failed since the previous call, on any duplicate.
    pub fn take_send_error(&self) -> Option<io::Error> {
        let errno = self.send_errno.swap(0, Ordering::Relaxed);
        (errno != 0).then(|| io::Error::from_raw_os_error(errno))
    }

    /// Returns another handle to this socket, which sends to `peer`.
    pub fn duplicate_for_peer(&self, peer: SocketAddr) -> io::Result<Self> {
        let send_errno = self.send_errno.clone();
        let counter = SendCounter::from_addresses(self.local_address()?, peer);
        Ok(Self {
            socket: self.socket.try_clone()?,
            peer: peer.into(),
            send_errno,
            counter,
            unconfirmed_count: 0.into(),
            is_gso_enabled: self.is_gso_enabled().into(),
        })
    }

    /// Marks all later datagrams, of any duplicate, with the code point `dscp` (0 to 63).
    pub fn set_dscp(&self, dscp: u8) -> io::Result<()> {
        let (level, name) = match self.peer.is_ipv4() {
            true => (libc::IPPROTO_IP, libc::IP_TOS),
            false => (libc::IPPROTO_IPV6, libc::IPV6_TCLASS),
        };
        self.set_option(level, name, libc::c_int::from(dscp) << 2)?;
        // A new `IP_TOS` also replaces the priority.
        self.set_option(libc::SOL_SOCKET, libc::SO_PRIORITY, QUEUE_PRIORITY)
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> io::Result<SocketAddr> {
        Ok(self.socket.local_addr()?.as_socket().expect("the socket has an IP address"))
    }

    /// Returns the kernel's limit on the memory of the waiting datagrams, which includes its own overhead.
    pub fn get_receive_buffer_bytes(&self) -> io::Result<usize> {
        self.socket.recv_buffer_size()
    }

    fn set_option(
        &self,
        level: libc::c_int,
        name: libc::c_int,
        value: libc::c_int,
    ) -> io::Result<()> {
        let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: `pointer` and `length` describe `value`.
        Errno::result(unsafe {
            libc::setsockopt(self.socket.as_raw_fd(), level, name, pointer, length)
        })?;
        Ok(())
    }
}

/// Returns a message header for one buffer, without an address or control data.
fn create_header(vector: &mut libc::iovec) -> libc::mmsghdr {
    // SAFETY: `mmsghdr` holds only integers and raw pointers, for which zero is valid.
    let mut header: libc::mmsghdr = unsafe { std::mem::zeroed() };
    header.msg_hdr.msg_iov = vector;
    header.msg_hdr.msg_iovlen = 1;
    header
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::clock::read_wall_time_ns;

    const CELL_BYTES: usize = 200;

    /// Sends more cells than fit in one GSO call, and checks that each arrives once and in order.
    fn check_transfer(configure_sender: impl FnOnce(&CellSocket)) -> CellSocket {
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let receiver = CellSocket::bind(any_port, any_port).unwrap();
        let sender = CellSocket::bind(any_port, receiver.local_address().unwrap()).unwrap();
        // Its receive timestamps then come in two forms, which must leave room for the segment size.
        receiver.enable_transmit_timestamps().unwrap();
        configure_sender(&sender);
        let cells: Vec<Vec<u8>> = (0..70).map(|index| vec![index; CELL_BYTES]).collect();
        sender.send_cells(&cells.concat(), CELL_BYTES).unwrap();

        let (mut batch, mut received, start) =
            (ReceiveBatch::default(), Vec::new(), Instant::now());
        while received.len() < cells.len() && start.elapsed() < Duration::from_secs(30) {
            for datagram in receiver.receive_datagrams(&mut batch) {
                assert!(datagram.wall_time_ns.is_some());
                received.extend(datagram.iter_cells().map(<[u8]>::to_vec));
            }
        }
        assert_eq!(received, cells);
        sender
    }

    #[test]
    fn cells_keep_their_boundaries() {
        check_transfer(|_| {});
    }

    #[test]
    fn transmit_timestamps_need_no_receive_timestamps() {
        let start_ns = read_wall_time_ns();
        let sender = check_transfer(|sender| {
            sender.set_option(libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 0).unwrap();
            sender.enable_transmit_timestamps().unwrap();
        });
        let time_ns = sender.read_transmit_time_ns(&mut ReceiveBatch::default()).unwrap();
        assert!((start_ns..=read_wall_time_ns()).contains(&time_ns), "time_ns = {time_ns}");
    }

    #[test]
    fn dscp_keeps_the_queue_priority() {
        let sender = check_transfer(|sender| sender.set_dscp(46).unwrap());
        let (socket, priority) = (&sender.socket, nix::sys::socket::sockopt::Priority);
        assert_eq!(socket.tos_v4().unwrap(), 0xb8);
        assert_eq!(nix::sys::socket::getsockopt(socket, priority), Ok(QUEUE_PRIORITY));
    }

    #[test]
    fn failed_send_is_reported_once_and_keeps_gso() {
        // The kernel refuses the destination port 0 with EINVAL, as it refuses GSO.
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let socket = CellSocket::bind(any_port, any_port).unwrap();
        let duplicate = socket.duplicate_for_peer(any_port).unwrap();
        duplicate.send_cells(&[0; 2 * CELL_BYTES], CELL_BYTES).unwrap_err();
        assert!(duplicate.is_gso_enabled());
        assert_eq!(socket.take_send_error().unwrap().raw_os_error(), Some(libc::EINVAL));
        assert!(socket.take_send_error().is_none());
    }

    #[test]
    fn gso_failure_falls_back_within_the_same_call() {
        // The kernel refuses GSO on a socket without UDP checksums.
        let sender = check_transfer(|sender| {
            sender.set_option(libc::SOL_SOCKET, libc::SO_NO_CHECK, 1).unwrap();
        });
        assert!(!sender.is_gso_enabled());
    }
}
