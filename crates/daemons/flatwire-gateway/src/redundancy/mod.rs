//! Heartbeats between the two gateways of a redundant pair.
//!
//! They decide only when the standby takes over. Both gateways attach as the same endpoint, so the
//! relays fence the earlier one, and a wrong decision duplicates nothing.

mod heartbeat;
mod role;
#[cfg(test)]
mod tests;

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flatwire_client::{Client, ConnectError, ConnectOptions};
use flatwire_model::ClusterVersion;
use nix::sys::socket::{SockaddrStorage, recvfrom};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::{Interval, MissedTickBehavior, timeout_at};

use self::heartbeat::Heartbeat;
use self::role::{ActiveRole, Lan, PartnerState, Reception, RelayState, StandbyRole};
pub(crate) use self::role::{HEARTBEAT_INTERVAL, StandbyCause, TAKEOVER_TIMEOUT};
use crate::alarm::{AlarmKind, Alarms};
use crate::authentication::{Authenticator, OpenError};
use crate::config::RedundancyConfig;
use crate::device_socket::{convert_address, raise_priority};
use crate::handover::HandoverMessage;
use crate::lan::{LanMonitor, find_source_address};
use crate::udp::PORTS;

/// How long a standby waits before it asks the relays for a receiver, so that its own has ended.
const OBSERVER_DELAY: Duration = Duration::from_millis(500);
const MAX_DATAGRAM_BYTES: usize = 1_280;

/// Why a standby becomes active.
pub(crate) enum Takeover {
    /// The partner may have lost the frames of `gap_duration`.
    Failure { gap_duration: Duration },
    /// The partner is stopping, and offers a [handover](crate::handover).
    Offer,
}

impl Lan for LanMonitor {
    fn get_fault_weight(&self) -> u32 {
        self.get_fault_weight()
    }

    fn is_isolated(&self) -> bool {
        self.is_isolated()
    }

    fn may_be_isolated(&self) -> bool {
        self.may_be_isolated()
    }

    fn has_lost_majority(&self) -> bool {
        self.has_lost_majority()
    }

    fn has_working_service(&self) -> bool {
        self.has_working_service()
    }

    fn get_expired_frame_window(&self) -> Option<Range<Instant>> {
        self.get_expired_frame_window()
    }

    fn are_devices_unreachable(&self) -> bool {
        self.are_devices_unreachable()
    }
}

fn read_relay_state(client: &Client) -> RelayState {
    RelayState {
        is_responsive: client.is_responsive(),
        has_receiver: client.has_receiver(),
        has_other_client: client.has_other_client(),
    }
}

pub(crate) struct Partner {
    /// `None` while `listen` cannot be bound.
    socket: Option<UdpSocket>,
    listen: SocketAddr,
    authenticator: Authenticator,
    address: SocketAddr,
    interval: Interval,
    state: PartnerState,
    /// When the latest datagram came from `address`, also if it was not authentic.
    datagram_time: Option<Instant>,
    /// The version of the services that this gateway keeps during its handover.
    fixed_table_version: Option<u64>,
    lan: Arc<LanMonitor>,
    alarms: Arc<Alarms>,
}

impl Partner {
    pub(crate) fn open(
        config: RedundancyConfig,
        lan: Arc<LanMonitor>,
        alarms: Arc<Alarms>,
    ) -> Self {
        let RedundancyConfig { listen, partner } = config;
        let mut interval = tokio::time::interval(HEARTBEAT_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The source address of the heartbeats replaces an unspecified one, if there is a route.
        let source = find_source_address(partner).ok().filter(|_| listen.ip().is_unspecified());
        let own_address = source.map_or(listen, |source| SocketAddr::new(source, listen.port()));
        Self {
            socket: None,
            listen,
            authenticator: Authenticator::new(rand::random()),
            address: partner,
            interval,
            state: PartnerState::new(own_address < partner),
            datagram_time: None,
            fixed_table_version: None,
            lan,
            alarms,
        }
    }

    /// Stays on standby until the partner is no longer active, or has lost more of its LAN or offers its
    /// role. The client of `observer_options` must not receive.
    pub(crate) async fn wait_for_takeover(
        &mut self,
        cause: StandbyCause,
        observer_options: ConnectOptions,
    ) -> Result<Takeover, ConnectError> {
        let (mut options, mut observer, start) = (Some(observer_options), None, Instant::now());
        let mut role = StandbyRole::new(start, cause, &mut self.state);
        loop {
            if let Some(options) =
                options.take_if(|_| self.state.needs_key || start.elapsed() >= OBSERVER_DELAY)
            {
                observer = Some(Client::start(options)?);
            }
            if self.exchange_heartbeats(false, observer.as_ref()).await {
                return Ok(Takeover::Offer);
            }
            let (relays, version) =
                (observer.as_ref().map(read_relay_state), self.alarms.get_table_version());
            if let Some(gap_duration) =
                role.advance_interval(Instant::now(), &self.state, version, &*self.lan, relays)
            {
                return Ok(Takeover::Failure { gap_duration });
            }
        }
    }

    /// Returns when this gateway must leave the role although no relay has fenced it.
    pub(crate) async fn send_active_heartbeats(&mut self, client: &Client) -> StandbyCause {
        let mut role = ActiveRole::new(Instant::now(), &*self.lan);
        loop {
            let is_claimed = role.update_claim(Instant::now(), read_relay_state(client));
            self.exchange_heartbeats(is_claimed, Some(client)).await;
            let relays = read_relay_state(client);
            if let Some(cause) =
                role.advance_interval(Instant::now(), &mut self.state, &*self.lan, relays)
            {
                return cause;
            }
        }
    }

    /// Returns whether a partner may be running. One that has just started has no key yet.
    pub(crate) fn has_standby(&self) -> bool {
        let is_starting = self.datagram_time.is_some_and(|time| time.elapsed() < TAKEOVER_TIMEOUT);
        self.socket.is_some() && (is_starting || !self.state.is_partner_lost())
    }

    /// Returns the network version whose services the partner runs, if it has said so.
    pub(crate) fn get_table_version(&self) -> Option<u64> {
        self.state.last_heartbeat?.table_version
    }

    pub(crate) fn has_later_table(&self) -> bool {
        self.get_table_version() > Some(self.alarms.get_table_version())
    }

    pub(crate) fn fix_table_version(&mut self, version: u64) {
        self.fixed_table_version = Some(version);
    }

    pub(crate) fn get_authenticator(&self) -> &Authenticator {
        &self.authenticator
    }

    pub(crate) fn send_heartbeat(&mut self, is_active: bool) {
        let has_version = self.alarms.get_cluster_version() >= Some(ClusterVersion::V4);
        let table_version = has_version
            .then(|| self.fixed_table_version.unwrap_or(self.alarms.get_table_version()));
        let heartbeat =
            Heartbeat { is_active, fault_weight: self.lan.get_fault_weight(), table_version };
        self.send_payload(heartbeat.encode().as_bytes());
    }

    pub(crate) fn send_handover_message(&mut self, message: &HandoverMessage) {
        self.send_payload(&message.encode());
    }

    fn send_payload(&mut self, payload: &[u8]) {
        let datagram = self.authenticator.seal_datagram(payload);
        if let Some(socket) = &self.socket {
            let _ = socket.try_send_to(&datagram, self.address);
        }
    }

    /// Returns the payload of the partner's next waiting datagram.
    fn read_payload(&mut self) -> Option<Result<Vec<u8>, OpenError>> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            let (length, source) = read_datagram(self.socket.as_ref()?, &mut buffer)?;
            if (source.ip().to_canonical(), source.port())
                == (self.address.ip(), self.address.port())
            {
                self.datagram_time = Some(Instant::now());
                return Some(
                    self.authenticator.open_datagram(&buffer[..length]).map(<[u8]>::to_vec),
                );
            }
        }
    }

    /// Returns the next waiting message of a handover, and skips the heartbeats.
    pub(crate) fn read_handover_message(&mut self) -> Option<HandoverMessage> {
        std::iter::from_fn(|| self.read_payload())
            .find_map(|payload| HandoverMessage::decode(&payload.ok()?))
    }

    /// Returns at `deadline` at the latest. The caller must then read all waiting datagrams.
    pub(crate) async fn wait_for_datagram(&self, deadline: Instant) {
        let socket = self.socket.as_ref().expect("a handover starts only with a socket");
        let _ = timeout_at(deadline.into(), socket.readable()).await;
        // `read_datagram` does not clear the readiness.
        let _ = socket.try_io(Interest::READABLE, || Err::<(), _>(ErrorKind::WouldBlock.into()));
    }

    /// Sends a heartbeat, waits one interval and reads the partner's. Returns whether it offers a handover.
    async fn exchange_heartbeats(&mut self, is_active: bool, client: Option<&Client>) -> bool {
        if self.socket.is_none() {
            let raise_alarm = |error| {
                let detail =
                    format_args!("cannot bind redundancy address {}: {error}", self.listen);
                self.alarms.raise_for_device("", AlarmKind::DeviceError, self.listen, detail);
            };
            self.socket = bind_socket(self.listen).map_err(raise_alarm).ok();
        }
        self.send_heartbeat(is_active);
        if is_active
            && self.alarms.get_cluster_version() >= Some(ClusterVersion::V5)
            && let Some(page) = PORTS.poll_page()
        {
            self.send_payload(&page);
        }
        self.interval.tick().await;
        for key in client.into_iter().flat_map(Client::poll_endpoint_keys) {
            self.authenticator.add_key(Instant::now(), key);
            self.state.needs_key = false;
        }
        let (was_lost, mut has_offer) = (self.state.is_partner_lost(), false);
        let mut reception = Reception { is_unbound: self.socket.is_none(), ..Reception::default() };
        while let Some(result) = self.read_payload() {
            match result {
                Ok(payload) => {
                    reception.heartbeat = Heartbeat::decode(&payload).or(reception.heartbeat);
                    PORTS.handle_page(&payload);
                    has_offer |= HandoverMessage::decode(&payload) == Some(HandoverMessage::Offer);
                }
                Err(OpenError::NoKey) => self.state.needs_key = true,
                Err(OpenError::UnknownAge) => reception.is_one_way = true,
                Err(OpenError::Invalid) => {}
            }
        }
        self.state.record_interval(reception, &*self.lan);
        match (was_lost, self.state.is_partner_lost()) {
            (false, true) if self.state.needs_key => self
                .alarms
                .raise(AlarmKind::PartnerLost, "no relay has provided the heartbeats' key"),
            (false, true) => {
                self.alarms.raise(AlarmKind::PartnerLost, "no heartbeat arrived for 1 s")
            }
            (true, false) => self.alarms.raise(AlarmKind::PartnerFound, "heartbeats arrive again"),
            _ => {}
        }
        has_offer
    }
}

/// Asks the kernel, because after a stall the runtime can fire a timer before it has noticed the waiting datagrams.
fn read_datagram(socket: &UdpSocket, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
    let (length, source) = recvfrom::<SockaddrStorage>(socket.as_raw_fd(), buffer).ok()?;
    Some((length, convert_address(&source?)?))
}

/// Binds `address` even if no interface has it yet.
fn bind_socket(address: SocketAddr) -> std::io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    socket.set_freebind_v4(true)?;
    raise_priority(&socket)?;
    socket.bind(&address.into())?;
    UdpSocket::from_std(socket.into())
}
