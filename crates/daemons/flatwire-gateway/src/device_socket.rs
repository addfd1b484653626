//! A UDP or raw Ethernet socket that reports how long each packet waited in the kernel.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

use flatwire_sys::ethernet::get_drop_count;
use nix::libc;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};
use socket2::{Domain, SockRef, Socket};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::arrival::ArrivalClock;
use crate::config::{Device, Service};
use crate::goose::Subscription;
use crate::handover::TimeRange;
use crate::ip::SharedDevice;
use crate::udp::UdpAdapter;
use crate::uplink::Uplink;

/// Larger than any message, so that a truncated packet is rejected as too large.
pub(crate) const PACKET_BUFFER_BYTES: usize = flatwire_model::MAX_MESSAGE_BYTES as usize + 1;
/// The kernel limits it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;
/// `TC_PRIO_INTERACTIVE`, the highest `SO_PRIORITY` that needs no capability.
const URGENT_PRIORITY: libc::c_int = 6;

#[derive(Clone, Copy, Default)]
pub(crate) struct PacketInfo {
    pub length: usize,
    /// An upper limit.
    pub age: Duration,
    pub arrival: Option<TimeRange>,
    /// The IP header's type of service or traffic class, if the socket requests it.
    pub traffic_class: u8,
    pub source: Option<SocketAddr>,
    /// The unicast address at which a datagram arrived, if the socket requests it.
    pub local_address: Option<IpAddr>,
    /// The multicast address at which it arrived, and the index of the interface.
    pub group: Option<(IpAddr, u32)>,
    /// Whether this host sent the frame, which then does not show that the LAN works.
    pub is_outgoing: bool,
    /// The tag that the kernel removed from an Ethernet frame.
    pub vlan_tag: Option<[u8; 4]>,
}

/// `UdpSocket` supplies only readiness, which is the same for any packet socket.
pub(crate) struct DeviceSocket {
    /// `None` only while it is dropped.
    socket: Option<UdpSocket>,
    reported_drop_count: AtomicU32,
}

impl Drop for DeviceSocket {
    fn drop(&mut self) {
        // Another service may be about to bind the port of a UDP socket.
        if self.get_socket().domain().is_ok_and(|domain| domain == Domain::PACKET)
            && let Some(Ok(socket)) = self.socket.take().map(UdpSocket::into_std)
        {
            close_raw_socket(socket.into());
        }
    }
}

/// A raw socket that no task awaits.
pub(crate) struct RawSocket(Option<Socket>);

impl From<Socket> for RawSocket {
    fn from(socket: Socket) -> Self {
        Self(Some(socket))
    }
}

impl std::ops::Deref for RawSocket {
    type Target = Socket;

    fn deref(&self) -> &Socket {
        self.0.as_ref().expect("only `drop` takes it")
    }
}

impl Drop for RawSocket {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|socket| close_raw_socket(socket.into()));
    }
}

/// The raw sockets that [`close_raw_socket`] has yet to close.
static CLOSING_COUNT: AtomicUsize = AtomicUsize::new(0);

struct ClosingSocket(#[expect(dead_code, reason = "it is only dropped")] OwnedFd);

impl Drop for ClosingSocket {
    fn drop(&mut self) {
        CLOSING_COUNT.fetch_sub(1, Relaxed);
    }
}

/// Closes `socket` on another thread, since that blocks for an RCU grace period.
fn close_raw_socket(socket: OwnedFd) {
    static QUEUE: LazyLock<mpsc::Sender<ClosingSocket>> = LazyLock::new(|| {
        let (queue, sockets) = mpsc::channel();
        // Concurrent calls share a grace period.
        let close_socket = |socket| drop(std::thread::Builder::new().spawn(|| drop(socket)));
        let _ = std::thread::Builder::new().spawn(move || {
            let _ = flatwire_sys::thread::set_normal_priority();
            sockets.iter().for_each(close_socket)
        });
        queue
    });
    CLOSING_COUNT.fetch_add(1, Relaxed);
    let _ = QUEUE.send(ClosingSocket(socket));
}

/// Blocks until a thread has taken each dropped raw socket. The exit of the process would close them
/// one after the other, which takes about a second for each 25.
pub fn wait_for_closing_sockets() {
    while CLOSING_COUNT.load(Relaxed) > 0 {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// That from which a service selects packets. The next version of the service continues to read
/// it, so that a changed row misses no packet.
#[derive(Clone)]
pub(crate) enum Listener {
    /// With a description of the arguments with which it was opened.
    Socket(String, Arc<DeviceSocket>),
    Frames(Arc<Subscription>),
    /// With the service's clients and their sockets.
    Datagrams(Arc<UdpAdapter>),
    Packets(Arc<SharedDevice>),
}

impl Listener {
    /// Returns false if it holds a port or device that `service` does not use, and another may need.
    pub(crate) fn may_pass_to(&self, service: &Service) -> bool {
        match self {
            Self::Datagrams(adapter) => adapter.has_device(&service.device),
            Self::Packets(_) => matches!(service.device, Device::Ip(_)),
            Self::Socket(..) => matches!(service.device, Device::Multicast(_)),
            Self::Frames(_) => matches!(service.device, Device::Goose { .. }),
        }
    }
}

impl DeviceSocket {
    pub(crate) fn new(socket: Socket, is_urgent: bool) -> io::Result<Self> {
        configure_reception(&socket)?;
        if is_urgent {
            raise_priority(&socket)?;
        }
        let socket = Some(UdpSocket::from_std(socket.into())?);
        Ok(Self { socket, reported_drop_count: 0.into() })
    }

    fn get_async_socket(&self) -> &UdpSocket {
        self.socket.as_ref().expect("only `drop` takes it")
    }

    pub(crate) fn get_socket(&self) -> SockRef<'_> {
        SockRef::from(self.get_async_socket())
    }

    /// Waits for a packet. The errors of a receive call refer to an earlier event, such as the
    /// interface going down, which the LAN monitor or the socket's error queue reports.
    pub(crate) async fn receive_packet(
        &self,
        buffer: &mut [u8],
        clock: &mut ArrivalClock,
    ) -> PacketInfo {
        loop {
            // A flood on one socket must not starve the other services.
            tokio::task::consume_budget().await;
            let read = || {
                read_packet(self.get_async_socket(), buffer, clock).inspect_err(|error| {
                    if error.kind() == io::ErrorKind::WouldBlock {
                        clock.record_empty_socket();
                    }
                })
            };
            if let Ok(info) = self.get_async_socket().async_io(Interest::READABLE, read).await {
                return info;
            }
        }
    }

    /// Sends a packet without blocking. The first call after an asynchronous error only returns
    /// that error, so a failed call is repeated once.
    pub(crate) fn send_packet(
        &self,
        packet: &[u8],
        destination: Option<SocketAddr>,
    ) -> io::Result<()> {
        let send = || match destination {
            Some(address) => self.get_socket().send_to(packet, &address.into()),
            None => self.get_socket().send(packet),
        };
        send().or_else(|_| send()).map(drop)
    }

    /// Raises an alarm for the packets that overflowed the receive buffer.
    pub(crate) fn report_losses(&self, uplink: &Uplink) {
        uplink.report_overflow(|| {
            get_drop_count(&self.get_socket()).map_or(0, |total_count| {
                total_count.wrapping_sub(self.reported_drop_count.swap(total_count, Relaxed))
            })
        });
    }
}

/// Makes `socket` nonblocking, with timestamps and a large receive buffer.
pub(crate) fn configure_reception(socket: &Socket) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    setsockopt(socket, sockopt::ReceiveTimestampns, &true)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)
}

/// Lets the packets of `socket` pass the host's other traffic in a queue that has priority bands.
pub(crate) fn raise_priority(socket: &Socket) -> io::Result<()> {
    Ok(setsockopt(socket, sockopt::Priority, &URGENT_PRIORITY)?)
}

pub(crate) fn reset_priority(socket: &Socket) -> io::Result<()> {
    Ok(setsockopt(socket, sockopt::Priority, &0)?)
}

/// Returns `None` for an address that is not IPv4 or IPv6.
pub(crate) fn convert_address(address: &SockaddrStorage) -> Option<SocketAddr> {
    let ipv4 = address.as_sockaddr_in().map(|&address| address.into());
    ipv4.or(address.as_sockaddr_in6().map(|&address| address.into()))
}

fn read_packet(
    socket: &UdpSocket,
    buffer: &mut [u8],
    clock: &mut ArrivalClock,
) -> io::Result<PacketInfo> {
    let mut control_buffer = nix::cmsg_space!(
        libc::timespec,
        [libc::timespec; 3],
        libc::tpacket_auxdata,
        libc::in_pktinfo,
        libc::in6_pktinfo,
        libc::c_int
    );
    let mut slices = [IoSliceMut::new(buffer)];
    let message = recvmsg::<SockaddrStorage>(
        socket.as_raw_fd(),
        &mut slices,
        Some(&mut control_buffer),
        MsgFlags::empty(),
    )?;
    let source = message.address.as_ref().and_then(convert_address);
    let link_address = message.address.as_ref().and_then(SockaddrStorage::as_link_addr);
    let is_outgoing =
        link_address.is_some_and(|address| address.pkttype() == libc::PACKET_OUTGOING);
    let mut info =
        PacketInfo { length: message.bytes, source, is_outgoing, ..PacketInfo::default() };
    for control in message.cmsgs()? {
        match control {
            ControlMessageOwned::ScmTimestampns(time) => {
                let (age, arrival) = clock.measure_age(time.into());
                (info.age, info.arrival) = (age, Some(arrival));
            }
            ControlMessageOwned::Ipv4Tos(class) => info.traffic_class = class,
            ControlMessageOwned::Ipv6TClass(class) => info.traffic_class = class as u8,
            ControlMessageOwned::Ipv4PacketInfo(packet) => {
                info.local_address = Some(packet.ipi_spec_dst.s_addr.to_ne_bytes().into());
                let address = IpAddr::from(packet.ipi_addr.s_addr.to_ne_bytes());
                info.group = address.is_multicast().then_some((address, packet.ipi_ifindex as u32));
            }
            ControlMessageOwned::Ipv6PacketInfo(packet) => {
                let address = IpAddr::from(packet.ipi6_addr.s6_addr).to_canonical();
                if address.is_multicast() {
                    info.group = Some((address, packet.ipi6_ifindex));
                } else if address.is_ipv6() {
                    info.local_address = Some(address);
                }
            }
            ControlMessageOwned::Unknown(control)
                if control.cmsg_header.cmsg_level == libc::SOL_PACKET =>
            {
                info.vlan_tag = parse_vlan_tag(&control.data_bytes);
            }
            _ => {}
        }
    }
    Ok(info)
}

fn parse_vlan_tag(auxiliary_data: &[u8]) -> Option<[u8; 4]> {
    use std::mem::offset_of;
    let read_u16 =
        |offset: usize| Some(u16::from_ne_bytes(*auxiliary_data.get(offset..)?.first_chunk()?));
    let status = u32::from_ne_bytes(*auxiliary_data.first_chunk()?);
    let protocol = read_u16(offset_of!(libc::tpacket_auxdata, tp_vlan_tpid))?;
    let control = read_u16(offset_of!(libc::tpacket_auxdata, tp_vlan_tci))?;
    let tag = u32::from(protocol) << 16 | u32::from(control);
    (status & libc::TP_STATUS_VLAN_VALID != 0).then_some(tag.to_be_bytes())
}
