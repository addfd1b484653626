//! A UDP socket that reports when each datagram left this host, and which did not reach its device.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use flatwire_sys::qdisc::{DropCounter, read_drop_counters};
use nix::libc;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, TimestampingFlag, recvmsg,
    sendmsg, setsockopt, sockopt,
};
use socket2::InterfaceIndexOrAddress;

use super::ports::{PORTS, PortLease};
use crate::departure::{OverdueDestinations, convert_timestamp, has_queued_packets};
use crate::device_socket::{DeviceSocket, convert_address};

/// Most departures and errors that are stored, and most reports that one call reads.
const MAX_REPORT_COUNT: usize = 1_024;
/// `SCM_TSTAMP_SND`: the driver has taken the datagram. The other timestamps precede each queue.
const DRIVER_TIMESTAMP: u32 = 0;
const TIMESTAMPING_FLAGS: u32 = libc::SOF_TIMESTAMPING_SOFTWARE
    | libc::SOF_TIMESTAMPING_TX_SCHED
    | libc::SOF_TIMESTAMPING_TX_SOFTWARE
    | libc::SOF_TIMESTAMPING_OPT_ID
    | libc::SOF_TIMESTAMPING_OPT_TSONLY;

/// The contents of the socket's error queue.
#[derive(Default)]
struct Reports {
    /// One more than the highest number that the kernel is known to have given a datagram.
    next_number: u32,
    departures: VecDeque<(u32, Instant)>,
    /// The latest destination whose driver has given a timestamp. Some drivers give none.
    stamped_destination: Option<IpAddr>,
    errors: Vec<(SocketAddr, io::Error)>,
    overdue: OverdueDestinations<IpAddr>,
}

/// A datagram that the kernel has accepted.
pub(super) struct Transmission {
    number: u32,
    destination: IpAddr,
    expiry: Instant,
    /// The counters of the host's queues while it was in the kernel, if it may get no timestamp.
    drop_counters: Option<io::Result<Vec<DropCounter>>>,
    /// Whether the kernel has released it without a timestamp, and a queue may have dropped it.
    may_be_dropped: bool,
}

pub(super) struct DatagramSocket {
    pub socket: DeviceSocket,
    reports: Mutex<Reports>,
    /// It is dropped after the socket.
    pub lease: Option<PortLease>,
}

impl DatagramSocket {
    /// If `address` has no port, `label` selects one, so that a device can keep sending to it after a restart.
    pub(super) fn bind(address: SocketAddr, label: &str, is_urgent: bool) -> io::Result<Self> {
        let (socket, lease) = match address.port() {
            0 => PORTS.bind_port(label, |port| UdpSocket::bind((address.ip(), port)))?,
            _ => (UdpSocket::bind(address)?, None),
        };
        Ok(Self { lease, ..Self::new(socket, is_urgent)? })
    }

    /// `socket` must be bound.
    pub(super) fn new(socket: UdpSocket, is_urgent: bool) -> io::Result<Self> {
        let address = socket.local_addr()?;
        setsockopt(&socket, sockopt::Ipv4RecvErr, &true)?;
        let is_wildcard = address.ip().is_unspecified();
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &is_wildcard)?;
        if address.is_ipv6() {
            setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &is_wildcard)?;
            setsockopt(&socket, sockopt::Ipv6RecvErr, &true)?;
        }
        let flags = TimestampingFlag::from_bits_retain(TIMESTAMPING_FLAGS);
        setsockopt(&socket, sockopt::Timestamping, &flags)?;
        Ok(Self {
            socket: DeviceSocket::new(socket.into(), is_urgent)?,
            reports: Mutex::default(),
            lease: None,
        })
    }

    pub(super) fn join_group(&self, (group, interface_index): (IpAddr, u32)) -> io::Result<()> {
        let socket = self.socket.get_socket();
        match group {
            IpAddr::V4(group) => {
                socket.join_multicast_v4_n(&group, &InterfaceIndexOrAddress::Index(interface_index))
            }
            IpAddr::V6(group) => socket.join_multicast_v6(&group, interface_index),
        }
    }

    /// Sends from `source`, or from the kernel's choice if that fails. The bound ends at `expiry`.
    pub(super) fn send_datagram(
        &self,
        payload: &[u8],
        source: Option<IpAddr>,
        destination: SocketAddr,
        expiry: Instant,
    ) -> io::Result<Transmission> {
        self.lock_reports().overdue.check_queue(&self.socket.get_socket(), &destination.ip())?;
        let next_number = self.lock_reports().next_number;
        let result = match source.map(|source| self.send_from(payload, source, destination)) {
            Some(Ok(())) => Ok(()),
            _ => self.socket.send_packet(payload, Some(destination)),
        };
        // A failed call may have used a number, so the first timestamp of this datagram tells its own.
        let mut reports = self.read_reports();
        if result.is_ok() && reports.next_number == next_number {
            reports.next_number = next_number.wrapping_add(1);
        }
        result?;
        let (number, destination) = (reports.next_number.wrapping_sub(1), destination.ip());
        // The send call reports a queue's immediate drop, so only a datagram that waits needs the counters.
        let needs_counters = reports.stamped_destination != Some(destination)
            && reports.departures.back().is_none_or(|(other, _)| *other != number)
            && has_queued_packets(&self.socket.get_socket());
        let drop_counters = needs_counters.then(read_drop_counters);
        Ok(Transmission { number, destination, expiry, drop_counters, may_be_dropped: false })
    }

    /// Returns when the datagram of `transmission` left, if it has. Without a timestamp, that is when
    /// the kernel has released it, provided that no queue has dropped a packet meanwhile.
    pub(super) fn find_departure(&self, transmission: &mut Transmission) -> Option<Instant> {
        let Transmission { number, destination, expiry, .. } = *transmission;
        let take_departure = |reports: &mut Reports| {
            let index = reports.departures.iter().rposition(|(other, _)| *other == number)?;
            reports.stamped_destination = Some(destination);
            reports.departures.remove(index).map(|(_, time)| time)
        };
        if let departure @ Some(_) = take_departure(&mut self.lock_reports()) {
            return departure;
        }
        let socket = self.socket.get_socket();
        let is_released = !has_queued_packets(&socket);
        let mut reports = self.read_reports();
        if let departure @ Some(_) = take_departure(&mut reports) {
            return departure;
        }
        reports.overdue.record_missing_packet(&socket, destination, expiry);
        if !is_released || reports.stamped_destination == Some(destination) {
            return None;
        }
        if let Some(earlier) = transmission.drop_counters.take() {
            transmission.may_be_dropped = match (earlier, read_drop_counters()) {
                (Ok(earlier), Ok(later)) => earlier.iter().any(|counter| !later.contains(counter)),
                _ => true,
            };
        }
        (!transmission.may_be_dropped).then(Instant::now)
    }

    /// Returns the destinations that an ICMP error or a failed address resolution has refused.
    pub(super) fn take_errors(&self) -> Vec<(SocketAddr, io::Error)> {
        std::mem::take(&mut self.read_reports().errors)
    }

    fn lock_reports(&self) -> MutexGuard<'_, Reports> {
        self.reports.lock().expect("no holder of the lock panics")
    }

    fn read_reports(&self) -> MutexGuard<'_, Reports> {
        let mut reports = self.lock_reports();
        for _ in 0..MAX_REPORT_COUNT {
            if self.read_report(&mut reports).is_none() {
                break;
            }
        }
        reports
    }

    fn read_report(&self, reports: &mut Reports) -> Option<()> {
        let mut control_buffer = nix::cmsg_space!(
            libc::timespec,
            [libc::timespec; 3],
            libc::in_pktinfo,
            libc::in6_pktinfo,
            libc::sock_extended_err,
            libc::sockaddr_in6
        );
        let (descriptor, flags) = (self.socket.get_socket().as_raw_fd(), MsgFlags::MSG_ERRQUEUE);
        let message = recvmsg(descriptor, &mut [], Some(&mut control_buffer), flags).ok()?;
        let (mut report, mut timestamp) = (None, None);
        for control in message.cmsgs().ok()? {
            match control {
                ControlMessageOwned::Ipv4RecvErr(error, _)
                | ControlMessageOwned::Ipv6RecvErr(error, _) => report = Some(error),
                ControlMessageOwned::ScmTimestampsns(times) => timestamp = Some(times.system),
                _ => {}
            }
        }
        let libc::sock_extended_err { ee_errno, ee_origin, ee_info, ee_data: number, .. } = report?;
        if ee_origin == libc::SO_EE_ORIGIN_TIMESTAMPING {
            if number.wrapping_sub(reports.next_number).cast_signed() >= 0 {
                reports.next_number = number.wrapping_add(1);
            }
            if ee_info == DRIVER_TIMESTAMP {
                if reports.departures.len() == MAX_REPORT_COUNT {
                    reports.departures.pop_front();
                }
                reports.departures.push_back((number, convert_timestamp(timestamp?.into())));
            }
        } else if reports.errors.len() < MAX_REPORT_COUNT {
            let destination = convert_address(&message.address?)?;
            reports.errors.push((destination, io::Error::from_raw_os_error(ee_errno as i32)));
        }
        Some(())
    }

    /// The first call after an asynchronous error only returns that error, so a failed call is repeated once.
    fn send_from(
        &self,
        payload: &[u8],
        source: IpAddr,
        destination: SocketAddr,
    ) -> nix::Result<()> {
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
        let (slices, address) = ([IoSlice::new(payload)], SockaddrStorage::from(destination));
        let descriptor = self.socket.get_socket().as_raw_fd();
        let send = || sendmsg(descriptor, &slices, &[control], MsgFlags::empty(), Some(&address));
        send().or_else(|_| send()).map(drop)
    }
}
