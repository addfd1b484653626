//! A UDP or raw Ethernet socket that reports how long each packet waited in the kernel.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use nix::libc;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};
use socket2::{SockRef, Socket};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::alarm::AlarmKind;
use crate::uplink::Uplink;

/// Larger than any message, so that a truncated packet is rejected as too large.
pub(crate) const PACKET_BUFFER_BYTES: usize = flatwire_model::MAX_MESSAGE_BYTES as usize + 1;
const ERROR_BACKOFF: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct PacketInfo {
    pub length: usize,
    pub age: Duration,
    pub source: Option<SocketAddr>,
    /// The tag that the kernel removed from an Ethernet frame.
    pub vlan_tag: Option<[u8; 4]>,
}

/// `UdpSocket` supplies only readiness, which is the same for any packet socket.
pub(crate) struct DeviceSocket(UdpSocket);

impl DeviceSocket {
    pub fn new(socket: Socket) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        UdpSocket::from_std(socket.into()).map(Self)
    }

    pub fn get_socket(&self) -> SockRef<'_> {
        SockRef::from(&self.0)
    }

    /// Waits for a packet. An error, such as the interface going down, raises an alarm.
    pub async fn receive_packet(&self, buffer: &mut [u8], uplink: &Uplink) -> PacketInfo {
        loop {
            // A flood on one socket must not starve the other services.
            tokio::task::consume_budget().await;
            match self.0.async_io(Interest::READABLE, || read_packet(&self.0, buffer)).await {
                Ok(info) => return info,
                Err(error) => uplink
                    .raise_alarm(AlarmKind::DeviceError, format_args!("cannot receive: {error}")),
            }
            tokio::time::sleep(ERROR_BACKOFF).await;
        }
    }
}

fn read_packet(socket: &UdpSocket, buffer: &mut [u8]) -> io::Result<PacketInfo> {
    let mut control_buffer = nix::cmsg_space!(libc::timespec, libc::tpacket_auxdata);
    let mut slices = [IoSliceMut::new(buffer)];
    let message = recvmsg::<SockaddrStorage>(
        socket.as_raw_fd(),
        &mut slices,
        Some(&mut control_buffer),
        MsgFlags::empty(),
    )?;
    let source = message.address.and_then(|address| {
        let ipv4 = address.as_sockaddr_in().map(|&address| address.into());
        ipv4.or(address.as_sockaddr_in6().map(|&address| address.into()))
    });
    let mut info = PacketInfo { length: message.bytes, source, ..PacketInfo::default() };
    for control in message.cmsgs()? {
        match control {
            ControlMessageOwned::ScmTimestampns(time) => {
                info.age =
                    (SystemTime::UNIX_EPOCH + Duration::from(time)).elapsed().unwrap_or_default();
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
