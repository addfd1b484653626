//! Checks that a device still has the link address to which the kernel sends.
//!
//! The kernel trusts an address for up to a minute, and then asks only that address. A broadcast
//! request makes it learn a replaced device at once, and shows one that is gone.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use flatwire_sys::ethernet::send_frame;
use netlink_packet_route::neighbour::NeighbourState;
use socket2::{Domain, Protocol, Socket, Type};

use crate::alarm::AlarmKind;
use crate::lan::LanStatus;
use crate::neighbor::{Resolution, resolve_neighbor};
use crate::recent::MessageRange;
use crate::route::{Neighbor, find_neighbor};
use crate::uplink::Uplink;

/// The age of the last answer at which a device is asked again, if it has been sent data since.
const ACTIVE_PROBE_INTERVAL: Duration = Duration::from_millis(750);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A device is silent once this many checks and this time have passed without an answer.
const MAX_PROBE_COUNT: u32 = 4;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The error of the kernel's ages.
const AGE_RESOLUTION: Duration = Duration::from_millis(20);
/// Limits the memory that a flood takes.
const MAX_DATAGRAM_COUNT: usize = 65_536;

/// `None` without `CAP_NET_RAW`. It receives nothing, and stays open because closing it blocks.
static FRAME_SOCKET: LazyLock<Option<Socket>> =
    LazyLock::new(|| Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None).ok());

pub(crate) struct PresenceMonitor {
    device: SocketAddr,
    link_address: Option<Vec<u8>>,
    /// The times of the datagrams since the device's last answer.
    send_times: VecDeque<Instant>,
    /// The time of the first unanswered request, and their number.
    probes: Option<(Instant, u32)>,
    is_silent: bool,
    /// How long after the last check nothing is due, unless a datagram is sent.
    pub idle_duration: Duration,
}

impl PresenceMonitor {
    pub(crate) fn new(device: SocketAddr) -> Self {
        Self {
            device,
            link_address: None,
            send_times: VecDeque::new(),
            probes: None,
            is_silent: false,
            idle_duration: Duration::ZERO,
        }
    }

    /// Makes a device that stays silent raise `device_silent` again.
    pub(crate) fn restart_detection(&mut self) {
        if std::mem::take(&mut self.is_silent) {
            self.probes = None;
        }
    }

    pub(crate) fn record_datagram(&mut self, now: Instant) {
        if self.send_times.len() < MAX_DATAGRAM_COUNT {
            self.send_times.push_back(now);
        }
    }

    /// Returns whether the device may not have got some datagram, for which no alarm was raised yet.
    pub(crate) fn has_datagrams(&self) -> bool {
        !self.send_times.is_empty()
    }

    /// Asks the next hop from `source` to the device for its address if that is due, and raises the alarms.
    pub(crate) fn check_device(&mut self, source: IpAddr, lan: &LanStatus, uplink: &Uplink) {
        let device = self.device;
        let is_dynamic = |neighbor: &Neighbor| {
            !matches!(neighbor.state, NeighbourState::Permanent | NeighbourState::NoArp)
        };
        let neighbor =
            lan.check_carrier().ok().and_then(|()| find_neighbor(source, device).ok()?);
        let Some(neighbor) = neighbor.filter(is_dynamic) else {
            (self.send_times, self.probes) = Default::default();
            self.idle_duration = IDLE_PROBE_INTERVAL;
            return;
        };
        let now = Instant::now();
        if let Some(address) = &neighbor.link_address {
            if self.link_address.replace(address.clone()).is_some_and(|old| old != *address) {
                self.report_datagrams(uplink, "the change of the device's link address");
            }
            let is_answered = |time: Instant, age| age <= now - time;
            let age = neighbor.confirmation_age;
            self.send_times.retain(|time| !is_answered(*time, age.saturating_add(AGE_RESOLUTION)));
            let age = age.saturating_sub(AGE_RESOLUTION);
            if self.probes.take_if(|(time, _)| is_answered(*time, age)).is_some()
                && std::mem::take(&mut self.is_silent)
            {
                uplink.raise_device_alarm(AlarmKind::DeviceFound, device, "it answers again");
            }
        }
        if self
            .probes
            .is_some_and(|(time, count)| count >= MAX_PROBE_COUNT && now >= time + ANSWER_TIMEOUT)
        {
            let detail = "the device does not answer address resolution";
            if !std::mem::replace(&mut self.is_silent, true) {
                uplink.raise_device_alarm(AlarmKind::DeviceSilent, device, detail);
            }
            self.report_datagrams(uplink, "the device's absence");
            lan.record_silent_device(now);
        }
        let interval =
            if self.has_datagrams() { ACTIVE_PROBE_INTERVAL } else { IDLE_PROBE_INTERVAL };
        let is_asked = match neighbor.link_address {
            None => resolve_neighbor(source, device) != Resolution::Blocked,
            Some(_) => {
                (self.probes.is_some() || neighbor.confirmation_age >= interval)
                    && send_request(&neighbor, lan).is_ok()
            }
        };
        if is_asked {
            self.probes.get_or_insert((now, 0)).1 += 1;
        }
        self.idle_duration = match self.probes {
            Some(_) => Duration::ZERO,
            None => interval.saturating_sub(neighbor.confirmation_age),
        };
    }

    fn report_datagrams(&mut self, uplink: &Uplink, cause: &str) {
        if let count @ 1.. = std::mem::take(&mut self.send_times).len() as u64 {
            let description = format!("{count} datagrams");
            let range = MessageRange {
                publisher: Some(self.device.to_string()),
                message_count: count,
                description,
            };
            uplink.report_ranges(vec![range], cause);
        }
    }
}

/// Asks every host of the LAN for the address of `neighbor`. The kernel processes the answer.
fn send_request(neighbor: &Neighbor, lan: &LanStatus) -> io::Result<()> {
    let index = neighbor.interface_index;
    let own_address = lan.find_host_address(index).ok_or(io::ErrorKind::Unsupported)?;
    match (neighbor.source, neighbor.address) {
        (IpAddr::V4(source), IpAddr::V4(target)) => {
            let socket = FRAME_SOCKET.as_ref().ok_or(io::ErrorKind::PermissionDenied)?;
            send_frame(socket, index, &build_arp_request(own_address, source, target))
        }
        (_, IpAddr::V6(target)) => send_neighbor_solicitation(index, own_address, target),
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

/// RFC 826.
fn build_arp_request(own_address: [u8; 6], source: Ipv4Addr, target: Ipv4Addr) -> Vec<u8> {
    /// The EtherType, the types and lengths of Ethernet and IPv4 addresses, and the operation.
    const HEADER: [u8; 10] = [8, 6, 0, 1, 8, 0, 6, 4, 0, 1];
    let (source, target) = (source.octets(), target.octets());
    [&[0xff; 6][..], &own_address, &HEADER, &own_address, &source, &[0; 6], &target].concat()
}

/// RFC 4861, section 4.3. The kernel adds the checksum.
fn send_neighbor_solicitation(
    index: u32,
    own_address: [u8; 6],
    target: Ipv6Addr,
) -> io::Result<()> {
    const HEADER: [u8; 8] = [135, 0, 0, 0, 0, 0, 0, 0];
    const SOURCE_ADDRESS_OPTION: [u8; 2] = [1, 1];
    const SOLICITED_NODE_PREFIX: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 1, 0xff00, 0);
    let group = SOLICITED_NODE_PREFIX | Ipv6Addr::from_bits(target.to_bits() & 0xff_ffff);
    let socket = Socket::new(Domain::IPV6, Type::RAW.nonblocking(), Some(Protocol::ICMPV6))?;
    socket.set_multicast_hops_v6(255)?;
    let message = [&HEADER[..], &target.octets(), &SOURCE_ADDRESS_OPTION, &own_address].concat();
    socket.send_to(&message, &SocketAddrV6::new(group, 0, 0, index).into()).map(drop)
}
