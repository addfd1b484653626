//! UDP datagrams to a multicast group, one message each.
//!
//! A datagram that a gateway has sent to a group never returns to the overlay. Its own host does not get it
//! on the same interface. Every other listener recognizes it by its source port, which derives from the
//! group, together with [`GATEWAY_MARK`].

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use flatwire_client::Bytes;
use flatwire_model::{ClusterVersion, Profile};
use nix::net::if_::if_nametoindex;
use socket2::{Domain, InterfaceIndexOrAddress, Socket, Type};
use tokio::task::JoinSet;

use super::ports::iter_derived_ports;
use super::socket::{DatagramSocket, Transmission};
use super::streams::STREAM_TIMEOUT;
use crate::alarm::AlarmKind;
use crate::arrival::ArrivalClock;
use crate::departure::confirm_departure;
use crate::device_socket::{DeviceSocket, PACKET_BUFFER_BYTES};
use crate::lan::{LanStatus, TIME_TO_LIVE_MARGIN};
use crate::message::Message;
use crate::receipt::Injection;
use crate::service::{Adapter, SILENT_SENDER_CAUSE};
use crate::silence::{FIRST_MESSAGE_TIMEOUT, SilenceMonitor};
use crate::uplink::Uplink;

/// The ECN codepoint ECT(1). A device may choose a gateway's port by chance, but does not also set this.
/// Unlike a DSCP value, no switch removes it, and it changes no priority.
const GATEWAY_MARK: u8 = 0b01;
/// How long after a takeover the partner may still send to a group.
const PARTNER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct MulticastGroup {
    pub address: SocketAddr,
    pub interface: String,
    /// `None` selects the datagrams of every source.
    pub publisher: Option<IpAddr>,
    pub max_time_ms: Option<u32>,
}

impl MulticastGroup {
    /// Returns a socket that has joined the group on the interface with `interface_index`.
    fn open_listener(&self, interface_index: u32) -> std::io::Result<Socket> {
        let socket = Socket::new(Domain::for_address(self.address), Type::DGRAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind_device(Some(self.interface.as_bytes()))?;
        socket.bind(&self.address.into())?;
        match self.address.ip() {
            IpAddr::V4(group) => {
                socket.set_recv_tos_v4(true)?;
                let interface = InterfaceIndexOrAddress::Index(interface_index);
                socket.join_multicast_v4_n(&group, &interface)?
            }
            IpAddr::V6(group) => {
                socket.set_recv_tclass_v6(true)?;
                socket.join_multicast_v6(&group, interface_index)?
            }
        }
        Ok(socket)
    }

    /// All services of the group share one port.
    fn open_injector(&self, uplink: &Uplink) -> std::io::Result<DatagramSocket> {
        let socket = Socket::new(Domain::for_address(self.address), Type::DGRAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind_device(Some(self.interface.as_bytes()))?;
        let wildcard: IpAddr = if self.address.is_ipv4() {
            socket.set_multicast_loop_v4(false)?;
            socket.set_tos_v4(GATEWAY_MARK.into())?;
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            socket.set_multicast_loop_v6(false)?;
            socket.set_tclass_v6(GATEWAY_MARK.into())?;
            Ipv6Addr::UNSPECIFIED.into()
        };
        iter_derived_ports(&self.address.to_string())
            .find(|&port| socket.bind(&SocketAddr::new(wildcard, port).into()).is_ok())
            .ok_or(std::io::ErrorKind::AddrInUse)?;
        DatagramSocket::new(socket.into(), uplink.service.is_urgent())
    }

    /// Returns the time after which a publisher of `profile` is silent, if it sends at regular intervals.
    fn compute_timeout(&self, profile: Profile) -> Option<Duration> {
        match (self.max_time_ms, profile) {
            (Some(time_ms), _) => {
                Some(2 * Duration::from_millis(time_ms.into()) + TIME_TO_LIVE_MARGIN)
            }
            (None, Profile::C37118) => Some(STREAM_TIMEOUT),
            (None, Profile::Goose | Profile::GooseCompact) => Some(FIRST_MESSAGE_TIMEOUT),
            (None, _) => None,
        }
    }
}

pub(crate) struct MulticastAdapter {
    group: MulticastGroup,
    interface_index: u32,
    /// `None` if the service only receives.
    listener: Option<Arc<DeviceSocket>>,
    injector: DatagramSocket,
    /// Has the group's address while the listener expects a datagram.
    silence: Mutex<SilenceMonitor<SocketAddr>>,
    uplink: Arc<Uplink>,
}

impl MulticastAdapter {
    /// Opens the sockets, and adds the task that reads the group to `tasks`.
    pub(crate) fn start(
        group: &MulticastGroup,
        uplink: Arc<Uplink>,
        tasks: &mut JoinSet<()>,
    ) -> anyhow::Result<Arc<Self>> {
        let (service, MulticastGroup { address, interface, .. }) = (&uplink.service, group);
        let describe_failure = || format!("cannot use group {address} on interface {interface:?}");
        let interface_index = if_nametoindex(interface.as_str()).with_context(describe_failure)?;
        let listener = service.flow.is_some().then(|| {
            let key = format_args!("{interface_index} {address}");
            uplink.open_listener(key, || group.open_listener(interface_index))
        });
        let adapter = Arc::new(Self {
            group: group.clone(),
            interface_index,
            listener: listener.transpose().with_context(describe_failure)?,
            injector: group.open_injector(&uplink).with_context(describe_failure)?,
            silence: Mutex::default(),
            uplink,
        });
        tasks.spawn(adapter.clone().forward_datagrams());
        Ok(adapter)
    }

    fn lock_silence(&self) -> MutexGuard<'_, SilenceMonitor<SocketAddr>> {
        self.silence.lock().expect("no holder of the lock panics")
    }

    async fn forward_datagrams(self: Arc<Self>) {
        let Some(listener) = &self.listener else { return };
        let (service, group) = (&self.uplink.service, &self.group);
        let timeout = group.compute_timeout(service.profile);
        if let Some(timeout) = timeout {
            let deadline = Instant::now() + timeout.max(FIRST_MESSAGE_TIMEOUT);
            self.lock_silence().expect_first_message(group.address, deadline);
        }
        let (mut buffer, mut clock) = (vec![0; PACKET_BUFFER_BYTES], ArrivalClock::default());
        let gateway_ports = Vec::from_iter(iter_derived_ports(&group.address.to_string()));
        loop {
            let mut info = listener.receive_packet(&mut buffer, &mut clock).await;
            let is_selected = |source: &SocketAddr| match group.publisher {
                Some(address) => address == source.ip(),
                None => {
                    !gateway_ports.contains(&source.port())
                        || !self.is_from_gateway(*source, info.traffic_class)
                }
            };
            let Some(source) = info.source.filter(is_selected) else { continue };
            let datagram = &buffer[..info.length];
            if self.uplink.admit_packet(&mut info, || source.to_string().into(), datagram).await {
                let message = Message::Multicast(
                    self.uplink.get_message_id(),
                    Bytes::copy_from_slice(datagram),
                );
                self.uplink.send_datagram(message.encode(), info.age, source);
            }
            if let Some(timeout) = timeout {
                self.lock_silence().expect_message(group.address, Instant::now() + timeout);
            }
        }
    }

    /// Returns whether a gateway has sent a datagram from one of the group's derived ports. Raises an
    /// alarm if that is not the partner.
    fn is_from_gateway(&self, source: SocketAddr, traffic_class: u8) -> bool {
        let is_marked = traffic_class & GATEWAY_MARK != 0;
        if self.uplink.get_active_duration() < PARTNER_TIMEOUT {
            return is_marked || self.uplink.precedes_version(ClusterVersion::V4);
        }
        if is_marked {
            let detail = "a gateway has sent the datagram, which could loop; set publisher";
            self.uplink.raise_device_alarm(AlarmKind::MessageUnexpected, source, detail);
        }
        is_marked
    }

    fn send_datagram(
        &self,
        datagram: &[u8],
        expiry: Instant,
        lan: &LanStatus,
    ) -> anyhow::Result<Transmission> {
        lan.check_carrier()?;
        ensure!(Instant::now() < expiry, "its bound has ended");
        Ok(self.injector.send_datagram(datagram, None, self.group.address, expiry)?)
    }
}

impl Adapter for MulticastAdapter {
    fn inject_message(
        self: Arc<Self>,
        datagram: &Bytes,
        _: &str,
        expiry: Instant,
        lan: &LanStatus,
    ) -> Injection {
        let uplink = self.uplink.clone();
        match self.send_datagram(datagram, expiry, lan) {
            Ok(mut transmission) => confirm_departure(
                lan,
                expiry,
                move || self.injector.find_departure(&mut transmission),
                move |cause| {
                    uplink.raise_alarm(AlarmKind::DeviceError, format_args!("a datagram {cause}"))
                },
            ),
            Err(error) => {
                uplink.raise_alarm(
                    AlarmKind::DeviceError,
                    format_args!("cannot send a datagram: {error}"),
                );
                Injection::Complete(false)
            }
        }
    }

    /// A socket belongs to an interface's index, which is another once the interface is created again.
    fn check_socket(&self, _: &LanStatus) -> bool {
        self.listener.iter().for_each(|listener| listener.report_losses(&self.uplink));
        if !self.uplink.is_standby() {
            self.lock_silence()
                .report_changes(&self.uplink, |_| "no datagram to the group arrives");
        }
        if_nametoindex(self.group.interface.as_str()) == Ok(self.interface_index)
    }

    fn has_unheard_sender(&self) -> bool {
        self.lock_silence().has_unheard_sender()
    }

    fn find_sender_fault(&self) -> Option<&'static str> {
        self.lock_silence().has_silent_sender().then_some(SILENT_SENDER_CAUSE)
    }
}
