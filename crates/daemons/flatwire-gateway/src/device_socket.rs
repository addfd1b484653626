//! A UDP or raw Ethernet socket that reports how long each packet waited in the kernel.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flatwire_sys::ethernet::get_drop_count;
use nix::libc;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
    sockopt,
};
use socket2::{SockRef, Socket};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::alarm::AlarmKind;
use crate::arrival::ArrivalClock;
use crate::uplink::Uplink;

/// Larger than any message, so that a truncated packet is rejected as too large.
pub(crate) const PACKET_BUFFER_BYTES: usize = flatwire_model::MAX_MESSAGE_BYTES as usize + 1;
/// The kernel limits it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;
/// Most ICMP errors that one call reports.
const MAX_ERROR_COUNT: usize = 1_024;

#[derive(Default)]
pub(crate) struct PacketInfo {
    pub length: usize,
    pub age: Duration,
    pub source: Option<SocketAddr>,
    /// The unicast address at which a datagram arrived, if the socket requests it.
    pub local_address: Option<IpAddr>,
    /// Whether this host sent the frame, which then does not show that the LAN works.
    pub is_outgoing: bool,
    /// The tag that the kernel removed from an Ethernet frame.
    pub vlan_tag: Option<[u8; 4]>,
}

/// `UdpSocket` supplies only readiness, which is the same for any packet socket.
pub(crate) struct DeviceSocket {
    socket: UdpSocket,
    reported_drop_count: AtomicU32,
}

impl DeviceSocket {
    pub(crate) fn new(socket: Socket) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        Ok(Self { socket: UdpSocket::from_std(socket.into())?, reported_drop_count: 0.into() })
    }

    pub(crate) fn get_socket(&self) -> SockRef<'_> {
        SockRef::from(&self.socket)
    }

    /// Waits for a packet. The errors of a receive call refer to an earlier event, such as the
    /// interface going down, which the LAN monitor or [`Self::report_losses`] reports.
    pub(crate) async fn receive_packet(
        &self,
        buffer: &mut [u8],
        clock: &mut ArrivalClock,
    ) -> PacketInfo {
        loop {
            // A flood on one socket must not starve the other services.
            tokio::task::consume_budget().await;
            let read = || {
                read_packet(&self.socket, buffer, clock).inspect_err(|error| {
                    if error.kind() == io::ErrorKind::WouldBlock {
                        clock.record_empty_socket();
                    }
                })
            };
            if let Ok(info) = self.socket.async_io(Interest::READABLE, read).await {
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

    /// Sends a datagram from `source`, or from the kernel's choice if that fails.
    pub(crate) fn send_reply(
        &self,
        packet: &[u8],
        source: IpAddr,
        destination: SocketAddr,
    ) -> io::Result<()> {
        let (ipv4_info, ipv6_info);
        let control = match source {
            IpAddr::V4(address) => {
                ipv4_info = libc::in_pktinfo {
                    ipi_ifindex: 0,
                    ipi_spec_dst: libc::in_addr { s_addr: address.to_bits().to_be() },
                    ipi_addr: libc::in_addr { s_addr: 0 },
                };
                ControlMessage::Ipv4PacketInfo(&ipv4_info)
            }
            IpAddr::V6(address) => {
                ipv6_info = libc::in6_pktinfo {
                    ipi6_ifindex: 0,
                    ipi6_addr: libc::in6_addr { s6_addr: address.octets() },
                };
                ControlMessage::Ipv6PacketInfo(&ipv6_info)
            }
        };
        let (slices, address) = ([IoSlice::new(packet)], SockaddrStorage::from(destination));
        let send = || {
            sendmsg(self.socket.as_raw_fd(), &slices, &[control], MsgFlags::empty(), Some(&address))
        };
        send()
            .or_else(|_| send())
            .map(drop)
            .or_else(|_| self.send_packet(packet, Some(destination)))
    }

    /// Raises alarms for the packets that overflowed the receive buffer, and for the datagrams that
    /// an ICMP error or a failed address resolution shows to be lost.
    pub(crate) fn report_losses(&self, uplink: &Uplink) {
        if let Ok(total_count) = get_drop_count(&self.get_socket()) {
            let count =
                total_count.wrapping_sub(self.reported_drop_count.swap(total_count, Relaxed));
            if count > 0 && !uplink.is_standby() {
                let detail =
                    format_args!("the kernel dropped {count} incoming packets, as in a flood");
                uplink.raise_counted_alarm(AlarmKind::MessageRejected, count.into(), detail);
            }
        }
        for (device, error) in std::iter::from_fn(|| read_error(&self.socket)).take(MAX_ERROR_COUNT)
        {
            let detail = format_args!("a datagram did not reach the device: {error}");
            uplink.raise_device_alarm(AlarmKind::DeviceError, device, detail);
        }
    }
}

/// Takes a datagram's destination and error from the queue that `IP_RECVERR` enables.
fn read_error(socket: &UdpSocket) -> Option<(SockaddrStorage, io::Error)> {
    let mut control_buffer = nix::cmsg_space!(
        libc::timespec,
        libc::in_pktinfo,
        libc::in6_pktinfo,
        libc::sock_extended_err,
        libc::sockaddr_in6
    );
    let flags = MsgFlags::MSG_ERRQUEUE;
    let message = recvmsg(socket.as_raw_fd(), &mut [], Some(&mut control_buffer), flags).ok()?;
    let code = message.cmsgs().ok()?.find_map(|control| match control {
        ControlMessageOwned::Ipv4RecvErr(error, _) | ControlMessageOwned::Ipv6RecvErr(error, _) => {
            Some(error.ee_errno)
        }
        _ => None,
    })?;
    Some((message.address?, io::Error::from_raw_os_error(code as i32)))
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
        libc::tpacket_auxdata,
        libc::in_pktinfo,
        libc::in6_pktinfo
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
                info.age = clock.measure_age(time.into());
            }
            ControlMessageOwned::Ipv4PacketInfo(packet) => {
                info.local_address = Some(packet.ipi_spec_dst.s_addr.to_ne_bytes().into());
            }
            ControlMessageOwned::Ipv6PacketInfo(packet) => {
                let address = IpAddr::from(packet.ipi6_addr.s6_addr).to_canonical();
                if address.is_ipv6() && !address.is_multicast() {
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
