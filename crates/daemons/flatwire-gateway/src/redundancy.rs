//! Heartbeats between the two gateways of a redundant pair.
//!
//! They decide only when the standby takes over. Both gateways attach as the same endpoint, so the
//! relays fence the earlier one, and a wrong decision duplicates nothing.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flatwire_client::{Client, ConnectError, ConnectOptions};
use flatwire_model::ClusterVersion;
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;
use tokio::time::{Interval, MissedTickBehavior, timeout_at};

use crate::alarm::{AlarmKind, Alarms};
use crate::authentication::{Authenticator, OpenError};
use crate::config::RedundancyConfig;
use crate::device_socket::raise_priority;
use crate::handover::HandoverMessage;
use crate::lan::{LanMonitor, find_source_address};
use crate::recent::HISTORY_DURATION;

pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
/// Heartbeat intervals without an active partner before a takeover. Intervals are counted, not
/// timed, so that a stall of the standby itself causes none.
const TAKEOVER_INTERVAL_COUNT: u32 = 6;
pub(crate) const TAKEOVER_TIMEOUT: Duration =
    HEARTBEAT_INTERVAL.saturating_mul(TAKEOVER_INTERVAL_COUNT);
/// The same while the partner may be active although its heartbeats do not arrive, and the relays
/// do not show otherwise. It limits flapping.
const FENCED_INTERVAL_COUNT: u32 = 1_500;
const PARTNER_LOST_INTERVAL_COUNT: u32 = 50;
/// The same after a resignation, which gives the partner time to learn of it from the relays.
const RESIGNED_INTERVAL_COUNT: u32 = 100;
/// Intervals within which a relay that has just connected reports the endpoint's receiver.
const QUERY_INTERVAL_COUNT: u32 = 18;
/// Intervals for which a partner claims to be active before a gateway without relays yields. That
/// is longer than a partner claims it without having attached.
const REPLACED_INTERVAL_COUNT: u32 = 75;
/// Intervals between two checks of the devices' addresses while the partner is lost.
const DEVICE_CHECK_INTERVAL_COUNT: u32 = 25;
/// Consecutive failures of that check that show a lost LAN.
const FAILED_DEVICE_CHECK_COUNT: u32 = 3;
/// How long a gateway that has just taken over counts as active without an attached relay.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a standby waits before it asks the relays for a receiver, so that its own has ended.
const OBSERVER_DELAY: Duration = Duration::from_millis(500);
/// How long after a takeover the relays may still report a failed partner as a client.
const PARTNER_QUERY_DELAY: Duration = Duration::from_millis(1_500);
const MAX_DATAGRAM_BYTES: usize = 1_280;
const HEARTBEAT_PREFIX: &str = "flatwire-gateway 1 ";

/// After the prefix come `active` or `standby` and the fault weight, which is left out if it is
/// zero and last. Since cluster version 4, the version of the table follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Heartbeat {
    is_active: bool,
    /// See [`LanMonitor::get_fault_weight`].
    fault_weight: u32,
    /// The network version whose services the weight covers.
    table_version: Option<u64>,
}

impl Heartbeat {
    fn encode(self) -> String {
        let role = if self.is_active { "active" } else { "standby" };
        match (self.fault_weight, self.table_version) {
            (0, None) => format!("{HEARTBEAT_PREFIX}{role}"),
            (weight, None) => format!("{HEARTBEAT_PREFIX}{role} {weight}"),
            (weight, Some(version)) => format!("{HEARTBEAT_PREFIX}{role} {weight} {version}"),
        }
    }

    fn decode(datagram: &[u8]) -> Option<Self> {
        let text = str::from_utf8(datagram).ok()?.strip_prefix(HEARTBEAT_PREFIX)?;
        let mut words = text.split(' ');
        let role = words.next()?;
        let heartbeat = Self {
            is_active: role == "active",
            fault_weight: words.next().unwrap_or("0").parse().ok()?,
            table_version: words.next().map(str::parse).transpose().ok()?,
        };
        (heartbeat.is_active || role == "standby").then_some(heartbeat)
    }
}

/// Why a gateway is on standby. It displays as the alarm's detail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub(crate) enum StandbyCause {
    #[strum(to_string = "started")]
    Started,
    #[strum(to_string = "the partner took over")]
    Replaced,
    #[strum(to_string = "most of the LAN is down, and no heartbeat can tell the partner")]
    Resigned,
}

/// Why a standby becomes active.
pub(crate) enum Takeover {
    /// The partner may have lost the frames of `gap_duration`.
    Failure { gap_duration: Duration },
    /// The partner is stopping, and offers a [handover](crate::handover).
    Offer,
}

/// What a standby knows after one heartbeat interval.
#[derive(Clone, Copy, Debug, Default)]
struct Observation {
    is_heard: bool,
    /// Whether the partner has just claimed the active role, for which it needs a relay.
    is_partner_active: bool,
    /// Whether it also has no more LAN faults than this gateway.
    is_partner_serving: bool,
    /// Whether the partner is silent, and this gateway has lost its own LAN.
    is_isolated: bool,
    /// Whether the heartbeats' port is in use.
    is_unbound: bool,
    /// See [`Partner::needs_key`].
    needs_key: bool,
    /// Whether a heartbeat of unknown age has arrived.
    is_one_way: bool,
    /// Whether the services with a fault outweigh the others, or the devices are silent.
    has_lost_majority: bool,
    /// Whether this gateway may have lost its LAN, but cannot tell.
    may_be_isolated: bool,
    /// Whether the partner goes first.
    defers: bool,
    /// Whether the relays serve a receiver of the endpoint, if they can tell.
    has_receiver: Option<bool>,
    /// Whether a relay answers, if that is known.
    has_relay: Option<bool>,
}

/// Why the absence of heartbeats does not show that the partner has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Silence {
    /// The partner receives no heartbeats either: it took over without one arriving, or echoes none.
    PathFailure,
    /// This gateway's LAN was down, and its switch port may not forward yet.
    LanRecovery,
    /// This gateway doubts its LAN, and leaves the role to the partner if that takes it.
    Resignation,
}

#[derive(Default)]
struct TakeoverTimer {
    silence: Option<Silence>,
    inactive_count: u32,
    was_unbound: bool,
}

impl TakeoverTimer {
    /// Counts one interval, and returns whether the takeover is due.
    fn advance_interval(&mut self, observation: Observation) -> bool {
        let Observation { is_isolated, may_be_isolated, has_receiver, .. } = observation;
        self.silence = match self.silence {
            _ if observation.is_heard => None,
            Some(Silence::Resignation) if has_receiver != Some(true) => self.silence,
            _ if is_isolated => Some(Silence::LanRecovery),
            Some(Silence::Resignation) => Some(Silence::PathFailure),
            None if observation.is_one_way => Some(Silence::PathFailure),
            None if may_be_isolated => Some(Silence::Resignation),
            silence => silence,
        };
        let silence = self.silence.or(observation.is_unbound.then_some(Silence::PathFailure));
        if std::mem::replace(&mut self.was_unbound, observation.is_unbound)
            != observation.is_unbound
        {
            self.inactive_count = 0;
        }
        let is_waiting = match silence {
            _ if observation.needs_key => true,
            Some(Silence::PathFailure) => has_receiver == Some(true),
            // A gateway that has lost its own LAN cannot replace a partner.
            Some(Silence::LanRecovery) => is_isolated,
            Some(Silence::Resignation) => false,
            // Without a relay, a better LAN serves nothing.
            None if observation.has_relay != Some(true) => observation.is_partner_active,
            None => observation.is_partner_serving,
        };
        self.inactive_count = if is_waiting { 0 } else { self.inactive_count + 1 };
        let limit = match silence {
            Some(Silence::Resignation) if observation.has_lost_majority || may_be_isolated => {
                RESIGNED_INTERVAL_COUNT
            }
            Some(Silence::Resignation)
                if observation.has_relay.is_some() && has_receiver.is_none() =>
            {
                QUERY_INTERVAL_COUNT
            }
            Some(Silence::Resignation) => 1,
            Some(_) if has_receiver != Some(false) => FENCED_INTERVAL_COUNT,
            _ if observation.defers => 3 * TAKEOVER_INTERVAL_COUNT,
            _ => TAKEOVER_INTERVAL_COUNT,
        };
        if silence == Some(Silence::Resignation) && observation.has_relay == Some(false) {
            // A session that began now would displace the partner when the relays return.
            self.inactive_count =
                self.inactive_count.min(limit.saturating_sub(QUERY_INTERVAL_COUNT));
        }
        self.inactive_count >= limit
    }
}

pub(crate) struct Partner {
    /// `None` while `listen` cannot be bound.
    socket: Option<UdpSocket>,
    listen: SocketAddr,
    authenticator: Authenticator,
    /// Whether a datagram has arrived before any relay has provided a key. Without a relay, a
    /// takeover would serve nothing.
    needs_key: bool,
    address: SocketAddr,
    interval: Interval,
    /// Whether this gateway goes first when both are on standby with equal faults.
    is_preferred: bool,
    last_heartbeat: Option<Heartbeat>,
    /// Whether the partner has offered a handover in the latest interval.
    has_offer: bool,
    /// Intervals since the last heartbeat.
    silent_count: u32,
    /// Whether this gateway has resigned since it lost most of its LAN.
    has_resigned: bool,
    /// Whether no relay answered at the latest resignation.
    has_resigned_without_relay: bool,
    /// Consecutive results of [`LanMonitor::are_devices_unreachable`] that were true.
    failed_device_check_count: u32,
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
            needs_key: false,
            address: partner,
            interval,
            is_preferred: own_address < partner,
            last_heartbeat: None,
            has_offer: false,
            silent_count: 0,
            has_resigned: false,
            has_resigned_without_relay: false,
            failed_device_check_count: 0,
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
        let silence = match cause {
            StandbyCause::Started => None,
            // The partner has just shown that it runs. Its next heartbeat ends this silence.
            StandbyCause::Replaced => Some(Silence::PathFailure),
            StandbyCause::Resigned => Some(Silence::Resignation),
        };
        let (mut timer, mut serving_time) =
            (TakeoverTimer { silence, ..TakeoverTimer::default() }, Instant::now());
        let (mut options, mut observer, start) = (Some(observer_options), None, Instant::now());
        let had_relay = std::mem::take(&mut self.has_resigned_without_relay).then_some(false);
        loop {
            if let Some(options) =
                options.take_if(|_| self.needs_key || start.elapsed() >= OBSERVER_DELAY)
            {
                observer = Some(Client::start(options)?);
            }
            let is_one_way = self.exchange_heartbeats(false, observer.as_ref()).await;
            if self.has_offer {
                return Ok(Takeover::Offer);
            }
            let fault_weight = self.lan.get_fault_weight();
            let heartbeat = self.get_recent_heartbeat();
            let claim = heartbeat.filter(|heartbeat| self.silent_count == 0 && heartbeat.is_active);
            let is_partner_serving = claim.is_some_and(|claim| claim.fault_weight <= fault_weight);
            if is_partner_serving {
                serving_time = Instant::now();
            }
            let observation = Observation {
                is_heard: self.silent_count == 0,
                is_partner_active: claim.is_some(),
                is_partner_serving,
                is_isolated: heartbeat.is_none() && self.lan.is_isolated(),
                is_unbound: self.socket.is_none(),
                defers: heartbeat.is_some_and(|heartbeat| {
                    (heartbeat.fault_weight, self.is_preferred) < (fault_weight, true)
                }),
                needs_key: self.needs_key,
                is_one_way,
                has_lost_majority: self.lan.has_lost_majority()
                    || self.lan.get_expired_frame_window().is_some()
                    || self.has_lost_devices(),
                may_be_isolated: self.lan.may_be_isolated() && !self.lan.is_isolated(),
                has_relay: observer.as_ref().map(Client::is_responsive).or(had_relay),
                has_receiver: observer.as_ref().and_then(Client::has_receiver),
            };
            if timer.advance_interval(observation) {
                // A partner that still sends heartbeats may have detected its fault late.
                let gap_duration = match heartbeat {
                    Some(_) => HISTORY_DURATION,
                    None => serving_time.elapsed() + 2 * HEARTBEAT_INTERVAL,
                };
                return Ok(Takeover::Failure { gap_duration });
            }
        }
    }

    /// Claims the active role while `client` has a relay, and otherwise lets the partner try. Returns
    /// when this gateway must leave the role although no relay has fenced it.
    pub(crate) async fn send_active_heartbeats(&mut self, client: &Client) -> StandbyCause {
        let (mut replaced_count, start) = (0, Instant::now());
        // A takeover that knew of the heartbeats' fault has asked the relays for the partner.
        let mut is_role_verified = self.lan.may_be_isolated();
        let mut was_partner_absent = false;
        loop {
            let is_active = client.is_responsive() || start.elapsed() < ATTACH_TIMEOUT;
            self.exchange_heartbeats(is_active, Some(client)).await;
            let is_partner_active = self.needs_key
                || self.get_recent_heartbeat().is_some_and(|heartbeat| heartbeat.is_active);
            replaced_count = if is_partner_active && !is_active { replaced_count + 1 } else { 0 };
            if replaced_count >= REPLACED_INTERVAL_COUNT {
                return StandbyCause::Replaced;
            }
            is_role_verified |= self.lan.has_working_service();
            let has_lost_lan =
                self.lan.has_lost_majority() || !is_role_verified && self.lan.may_be_isolated();
            // Devices that fall silent together with the partner show a fault that keeps the carrier,
            // unless the relays have lost the partner too.
            let are_publishers_silent =
                self.lan.get_expired_frame_window().is_some_and(|window| window.contains(&start));
            let has_partner = client.has_other_client();
            was_partner_absent |= has_partner == Some(false);
            let is_cut_off = match has_partner {
                Some(true) => are_publishers_silent || self.has_lost_devices(),
                _ => are_publishers_silent && !was_partner_absent,
            };
            if !(has_lost_lan || are_publishers_silent || self.has_lost_devices()) {
                self.has_resigned = false;
            } else if (has_lost_lan || is_cut_off && start.elapsed() >= PARTNER_QUERY_DELAY)
                && self.is_partner_lost()
                && !std::mem::replace(&mut self.has_resigned, true)
            {
                self.has_resigned_without_relay = !client.is_responsive();
                return StandbyCause::Resigned;
            }
        }
    }

    fn get_recent_heartbeat(&self) -> Option<Heartbeat> {
        self.last_heartbeat.filter(|_| self.silent_count < TAKEOVER_INTERVAL_COUNT)
    }

    fn has_lost_devices(&self) -> bool {
        self.failed_device_check_count >= FAILED_DEVICE_CHECK_COUNT
    }

    fn is_partner_lost(&self) -> bool {
        self.silent_count >= PARTNER_LOST_INTERVAL_COUNT
    }

    /// Returns whether a partner may be running.
    pub(crate) fn has_standby(&self) -> bool {
        self.socket.is_some() && !self.is_partner_lost()
    }

    /// Returns the network version whose services the partner runs, if it has said so.
    pub(crate) fn get_table_version(&self) -> Option<u64> {
        self.last_heartbeat?.table_version
    }

    pub(crate) fn has_later_table(&self) -> bool {
        self.get_table_version() > Some(self.alarms.get_table_version())
    }

    pub(crate) fn get_authenticator(&self) -> &Authenticator {
        &self.authenticator
    }

    pub(crate) fn send_heartbeat(&mut self, is_active: bool) {
        let has_version = self.alarms.get_cluster_version() >= Some(ClusterVersion::V4);
        let table_version = has_version.then(|| self.alarms.get_table_version());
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
            let (length, source) = self.socket.as_ref()?.try_recv_from(&mut buffer).ok()?;
            if (source.ip().to_canonical(), source.port())
                == (self.address.ip(), self.address.port())
            {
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

    /// Returns at `deadline` at the latest.
    pub(crate) async fn wait_for_datagram(&self, deadline: Instant) {
        let socket = self.socket.as_ref().expect("a handover starts only with a socket");
        let _ = timeout_at(deadline.into(), socket.readable()).await;
    }

    /// Sends a heartbeat, waits one interval and reads the partner's. Returns whether one was of unknown age.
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
        self.interval.tick().await;
        for key in client.into_iter().flat_map(Client::poll_endpoint_keys) {
            self.authenticator.add_key(Instant::now(), key);
            self.needs_key = false;
        }
        let (was_lost, mut is_one_way) = (self.is_partner_lost(), false);
        (self.silent_count, self.has_offer) = (self.silent_count.saturating_add(1), false);
        while let Some(result) = self.read_payload() {
            match result {
                Ok(payload) => match Heartbeat::decode(&payload) {
                    heartbeat @ Some(_) => {
                        (self.silent_count, self.last_heartbeat) = (0, heartbeat)
                    }
                    None => {
                        self.has_offer |=
                            HandoverMessage::decode(&payload) == Some(HandoverMessage::Offer)
                    }
                },
                Err(OpenError::NoKey) => self.needs_key = true,
                Err(OpenError::UnknownAge) => is_one_way = true,
                Err(OpenError::Invalid) => {}
            }
        }
        if self.silent_count.is_multiple_of(DEVICE_CHECK_INTERVAL_COUNT) {
            let has_failed = self.is_partner_lost() && self.lan.are_devices_unreachable();
            self.failed_device_check_count =
                if has_failed { self.failed_device_check_count.saturating_add(1) } else { 0 };
        }
        match (was_lost, self.is_partner_lost()) {
            (false, true) if self.needs_key => self
                .alarms
                .raise(AlarmKind::PartnerLost, "no relay has provided the heartbeats' key"),
            (false, true) => {
                self.alarms.raise(AlarmKind::PartnerLost, "no heartbeat arrived for 1 s")
            }
            (true, false) => self.alarms.raise(AlarmKind::PartnerFound, "heartbeats arrive again"),
            _ => {}
        }
        is_one_way
    }
}

/// Binds `address` even if no interface has it yet.
fn bind_socket(address: SocketAddr) -> std::io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    socket.set_freebind_v4(true)?;
    raise_priority(&socket)?;
    socket.bind(&address.into())?;
    UdpSocket::from_std(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the intervals until a takeover, if that comes within ten minutes.
    fn count_intervals(timer: &mut TakeoverTimer, observation: Observation) -> Option<u32> {
        (1..30_000).find(|_| timer.advance_interval(observation))
    }

    #[test]
    fn relays_decide_while_heartbeats_cannot() {
        for (silence, has_receiver, expected) in [
            (None, Some(true), Some(TAKEOVER_INTERVAL_COUNT)),
            (Some(Silence::PathFailure), Some(true), None),
            (Some(Silence::PathFailure), Some(false), Some(TAKEOVER_INTERVAL_COUNT)),
            (Some(Silence::PathFailure), None, Some(FENCED_INTERVAL_COUNT)),
            (Some(Silence::LanRecovery), Some(true), Some(FENCED_INTERVAL_COUNT)),
            (Some(Silence::LanRecovery), Some(false), Some(TAKEOVER_INTERVAL_COUNT)),
            (Some(Silence::Resignation), Some(true), None),
            (Some(Silence::Resignation), Some(false), Some(RESIGNED_INTERVAL_COUNT)),
        ] {
            let mut timer = TakeoverTimer { silence, ..TakeoverTimer::default() };
            let observation =
                Observation { has_receiver, has_lost_majority: true, ..Observation::default() };
            assert_eq!(count_intervals(&mut timer, observation), expected, "{silence:?}");
        }
    }

    #[test]
    fn standby_replaces_a_partner_with_more_lan_faults_only_if_it_has_a_relay() {
        for (has_relay, expected) in
            [(Some(true), Some(TAKEOVER_INTERVAL_COUNT)), (Some(false), None), (None, None)]
        {
            let observation = Observation {
                is_heard: true,
                is_partner_active: true,
                has_relay,
                ..Observation::default()
            };
            assert_eq!(count_intervals(&mut TakeoverTimer::default(), observation), expected);
        }
    }

    #[test]
    fn resignation_ends_when_the_lan_returns() {
        for (has_receiver, expected) in
            [(None, Some(1)), (Some(false), Some(1)), (Some(true), None)]
        {
            let mut timer =
                TakeoverTimer { silence: Some(Silence::Resignation), ..TakeoverTimer::default() };
            let observation = Observation { has_receiver, ..Observation::default() };
            assert_eq!(count_intervals(&mut timer, observation), expected);
        }
    }

    #[test]
    fn resignation_without_a_relay_ends_soon_after_one_answers() {
        for (has_receiver, expected) in
            [(None, Some(QUERY_INTERVAL_COUNT)), (Some(false), Some(1)), (Some(true), None)]
        {
            let mut timer =
                TakeoverTimer { silence: Some(Silence::Resignation), ..TakeoverTimer::default() };
            let outage =
                Observation { is_isolated: true, has_relay: Some(false), ..Observation::default() };
            assert_eq!(count_intervals(&mut timer, outage), None);
            let recovery = Observation { has_relay: Some(true), has_receiver, ..outage };
            assert_eq!(count_intervals(&mut timer, recovery), expected);
        }
    }

    #[test]
    fn standby_that_may_be_isolated_waits_only_for_a_known_receiver() {
        for (has_receiver, expected) in [(None, Some(RESIGNED_INTERVAL_COUNT)), (Some(true), None)]
        {
            let observation = Observation {
                may_be_isolated: true,
                has_relay: Some(true),
                has_receiver,
                ..Observation::default()
            };
            assert_eq!(count_intervals(&mut TakeoverTimer::default(), observation), expected);
        }
    }

    #[test]
    #[should_panic(expected = "known issue K4")]
    fn wildcard_standby_replaces_a_partner_that_lost_power_within_120_ms() {
        // The direct cable of the heartbeats has lost its carrier. The relays keep a receiver for 1 s.
        let mut timer = TakeoverTimer::default();
        let interval_count = (1..=RESIGNED_INTERVAL_COUNT).find(|&count| {
            timer.advance_interval(Observation {
                may_be_isolated: true,
                has_relay: Some(true),
                has_receiver: Some(count * HEARTBEAT_INTERVAL < Duration::from_secs(1)),
                ..Observation::default()
            })
        });
        assert_eq!(interval_count.unwrap(), TAKEOVER_INTERVAL_COUNT, "known issue K4");
    }

    #[test]
    fn new_standby_waits_for_its_key_and_asks_the_relays_about_a_one_way_partner() {
        let mut timer = TakeoverTimer::default();
        let keyless = Observation { needs_key: true, ..Observation::default() };
        assert_eq!(count_intervals(&mut timer, keyless), None);
        for (has_receiver, expected) in
            [(Some(true), None), (Some(false), Some(TAKEOVER_INTERVAL_COUNT))]
        {
            let one_way = Observation { is_one_way: true, has_receiver, ..Observation::default() };
            assert_eq!(count_intervals(&mut timer, one_way), expected);
        }
    }

    #[test]
    fn isolated_standby_waits_unless_it_resigned_for_a_dead_partner() {
        let isolated = Observation {
            is_isolated: true,
            has_lost_majority: true,
            has_receiver: Some(false),
            ..Observation::default()
        };
        let mut timer = TakeoverTimer::default();
        assert_eq!(count_intervals(&mut timer, isolated), None);
        assert_eq!(
            count_intervals(&mut timer, Observation::default()),
            Some(FENCED_INTERVAL_COUNT)
        );
        let mut timer =
            TakeoverTimer { silence: Some(Silence::Resignation), ..TakeoverTimer::default() };
        assert_eq!(count_intervals(&mut timer, isolated), Some(RESIGNED_INTERVAL_COUNT));
    }
}
