//! Decides when a gateway of a pair changes its role. It has no socket and no clock: each step takes
//! the inputs of one heartbeat interval.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::heartbeat::Heartbeat;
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
/// How long after a takeover the relays may still report a failed partner as a client.
const PARTNER_QUERY_DELAY: Duration = Duration::from_millis(1_500);
/// Intervals for which the fault weights are not compared, because the gateways run different versions
/// of the table. After that, one of them may never get the other's.
const ROLLOUT_INTERVAL_COUNT: u32 = 250;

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

/// The state of this gateway's LANs. [`crate::lan::LanMonitor`] describes each query.
pub(super) trait Lan {
    fn get_fault_weight(&self) -> u32;
    fn is_isolated(&self) -> bool;
    fn may_be_isolated(&self) -> bool;
    fn has_lost_majority(&self) -> bool;
    fn has_working_service(&self) -> bool;
    fn get_expired_frame_window(&self) -> Option<Range<Instant>>;
    fn are_devices_unreachable(&self) -> bool;
}

/// What a client of the endpoint knows from its relays.
#[derive(Clone, Copy, Debug)]
pub(super) struct RelayState {
    pub is_responsive: bool,
    pub has_receiver: Option<bool>,
    pub has_other_client: Option<bool>,
}

/// What has arrived from the partner in one interval.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reception {
    pub heartbeat: Option<Heartbeat>,
    /// Whether a heartbeat of unknown age has arrived.
    pub is_one_way: bool,
    /// Whether the heartbeats' port is in use.
    pub is_unbound: bool,
}

/// What a gateway remembers in both roles.
#[derive(Default)]
pub(super) struct PartnerState {
    /// Whether this gateway goes first when both are on standby with equal faults.
    pub is_preferred: bool,
    /// Whether a datagram has arrived before any relay has provided a key. Without a relay, a
    /// takeover would serve nothing.
    pub needs_key: bool,
    pub last_heartbeat: Option<Heartbeat>,
    reception: Reception,
    /// Intervals since the last heartbeat.
    silent_count: u32,
    /// Whether this gateway has resigned since it lost most of its LAN.
    has_resigned: bool,
    /// Whether no relay answered at the latest resignation.
    has_resigned_without_relay: bool,
    /// Consecutive results of [`Lan::are_devices_unreachable`] that were true.
    failed_device_check_count: u32,
}

impl PartnerState {
    pub(super) fn new(is_preferred: bool) -> Self {
        Self { is_preferred, ..Self::default() }
    }

    /// Precedes each step of a role.
    pub(super) fn record_interval(&mut self, reception: Reception, lan: &impl Lan) {
        self.reception = reception;
        self.last_heartbeat = reception.heartbeat.or(self.last_heartbeat);
        self.silent_count = reception.heartbeat.map_or(self.silent_count.saturating_add(1), |_| 0);
        if self.silent_count.is_multiple_of(DEVICE_CHECK_INTERVAL_COUNT) {
            let has_failed = self.is_partner_lost() && lan.are_devices_unreachable();
            self.failed_device_check_count =
                if has_failed { self.failed_device_check_count.saturating_add(1) } else { 0 };
        }
    }

    fn get_recent_heartbeat(&self) -> Option<Heartbeat> {
        self.last_heartbeat.filter(|_| self.silent_count < TAKEOVER_INTERVAL_COUNT)
    }

    fn has_lost_devices(&self) -> bool {
        self.failed_device_check_count >= FAILED_DEVICE_CHECK_COUNT
    }

    pub(super) fn is_partner_lost(&self) -> bool {
        self.silent_count >= PARTNER_LOST_INTERVAL_COUNT
    }
}

pub(super) struct StandbyRole {
    timer: TakeoverTimer,
    /// When the partner was last known to serve.
    serving_time: Instant,
    /// Whether a relay answers, until a client can tell.
    had_relay: Option<bool>,
    /// The partner's consecutive claims with another version of the table.
    rollout_count: u32,
    /// Whether the partner has claimed the role. If it stops, it has no relay, and does not go first.
    has_heard_claim: bool,
}

impl StandbyRole {
    pub(super) fn new(now: Instant, cause: StandbyCause, partner: &mut PartnerState) -> Self {
        let silence = match cause {
            StandbyCause::Started => None,
            // The partner has just shown that it runs. Its next heartbeat ends this silence.
            StandbyCause::Replaced => Some(Silence::PathFailure),
            StandbyCause::Resigned => Some(Silence::Resignation),
        };
        Self {
            timer: TakeoverTimer { silence, ..TakeoverTimer::default() },
            serving_time: now,
            had_relay: std::mem::take(&mut partner.has_resigned_without_relay).then_some(false),
            rollout_count: 0,
            has_heard_claim: false,
        }
    }

    /// If the takeover is due, returns for how long the partner may have lost packets. The services
    /// of `lan` must be those of `table_version`, or of a later one.
    pub(super) fn advance_interval(
        &mut self,
        now: Instant,
        partner: &PartnerState,
        table_version: u64,
        lan: &impl Lan,
        relays: Option<RelayState>,
    ) -> Option<Duration> {
        let (fault_weight, heartbeat) = (lan.get_fault_weight(), partner.get_recent_heartbeat());
        let claim = partner.reception.heartbeat.filter(|heartbeat| heartbeat.is_active);
        if let Some(claim) = claim {
            self.has_heard_claim = true;
            let is_rollout = claim.table_version.is_some_and(|version| version != table_version);
            self.rollout_count = if is_rollout { self.rollout_count.saturating_add(1) } else { 0 };
        }
        let is_rollout = (1..ROLLOUT_INTERVAL_COUNT).contains(&self.rollout_count);
        let is_partner_serving =
            claim.is_some_and(|claim| is_rollout || claim.fault_weight <= fault_weight);
        if is_partner_serving {
            self.serving_time = now;
        } else if relays.is_some_and(|relays| relays.has_receiver == Some(true)) {
            // The relays notice a failure late.
            self.serving_time =
                self.serving_time.max(now.checked_sub(HISTORY_DURATION).unwrap_or(now));
        }
        let observation = Observation {
            is_heard: partner.silent_count == 0,
            is_partner_active: claim.is_some(),
            is_partner_serving,
            is_isolated: heartbeat.is_none() && lan.is_isolated(),
            is_unbound: partner.reception.is_unbound,
            defers: !self.has_heard_claim
                && heartbeat.is_some_and(|heartbeat| {
                    (heartbeat.fault_weight, partner.is_preferred) < (fault_weight, true)
                }),
            needs_key: partner.needs_key,
            is_one_way: partner.reception.is_one_way,
            has_lost_majority: lan.has_lost_majority()
                || lan.get_expired_frame_window().is_some()
                || partner.has_lost_devices(),
            may_be_isolated: lan.may_be_isolated() && !lan.is_isolated(),
            has_relay: relays.map(|relays| relays.is_responsive).or(self.had_relay),
            has_receiver: relays.and_then(|relays| relays.has_receiver),
        };
        // A partner that still sends heartbeats may have detected its fault late.
        let min_gap_duration = heartbeat.map_or(Duration::ZERO, |_| HISTORY_DURATION);
        let gap_duration = now - self.serving_time + 2 * HEARTBEAT_INTERVAL;
        self.timer.advance_interval(observation).then_some(gap_duration.max(min_gap_duration))
    }
}

pub(super) struct ActiveRole {
    start: Instant,
    /// Whether the latest heartbeat has claimed the role.
    is_claimed: bool,
    /// Intervals in which only the partner has claimed it.
    replaced_count: u32,
    /// Whether the takeover knew of the heartbeats' fault, and so has asked the relays for the
    /// partner, or a service has worked since.
    is_role_verified: bool,
    was_partner_absent: bool,
}

impl ActiveRole {
    pub(super) fn new(now: Instant, lan: &impl Lan) -> Self {
        Self {
            start: now,
            is_claimed: true,
            replaced_count: 0,
            is_role_verified: lan.may_be_isolated(),
            was_partner_absent: false,
        }
    }

    /// Returns whether the next heartbeat claims the role. A gateway without a relay lets the partner try.
    pub(super) fn update_claim(&mut self, now: Instant, relays: RelayState) -> bool {
        self.is_claimed = relays.is_responsive || now - self.start < ATTACH_TIMEOUT;
        self.is_claimed
    }

    /// Returns why this gateway must leave the role although no relay has fenced it.
    pub(super) fn advance_interval(
        &mut self,
        now: Instant,
        partner: &mut PartnerState,
        lan: &impl Lan,
        relays: RelayState,
    ) -> Option<StandbyCause> {
        let is_partner_active = partner.needs_key
            || partner.get_recent_heartbeat().is_some_and(|heartbeat| heartbeat.is_active);
        let is_replaced = is_partner_active && !self.is_claimed;
        self.replaced_count = if is_replaced { self.replaced_count + 1 } else { 0 };
        if self.replaced_count >= REPLACED_INTERVAL_COUNT {
            return Some(StandbyCause::Replaced);
        }
        self.is_role_verified |= lan.has_working_service();
        let has_lost_lan =
            lan.has_lost_majority() || !self.is_role_verified && lan.may_be_isolated();
        // Devices that fall silent together with the partner show a fault that keeps the carrier,
        // unless the relays have lost the partner too.
        let are_publishers_silent =
            lan.get_expired_frame_window().is_some_and(|window| window.contains(&self.start));
        self.was_partner_absent |= relays.has_other_client == Some(false);
        let is_cut_off = match relays.has_other_client {
            Some(true) => are_publishers_silent || partner.has_lost_devices(),
            _ => are_publishers_silent && !self.was_partner_absent,
        };
        if !(has_lost_lan || are_publishers_silent || partner.has_lost_devices()) {
            partner.has_resigned = false;
        } else if (has_lost_lan || is_cut_off && now - self.start >= PARTNER_QUERY_DELAY)
            && partner.is_partner_lost()
            && !std::mem::replace(&mut partner.has_resigned, true)
        {
            partner.has_resigned_without_relay = !relays.is_responsive;
            return Some(StandbyCause::Resigned);
        }
        None
    }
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
    /// See [`PartnerState::needs_key`].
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
    /// The partner receives no heartbeats either, since it took over without one arriving.
    PathFailure,
    /// Its heartbeats have had no echo, and the latest one arrived this many intervals ago.
    OneWay(u32),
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
            None | Some(Silence::OneWay(_)) if observation.is_one_way => Some(Silence::OneWay(0)),
            // Their end shows a failure, as that of any heartbeats does, once the relays could have objected.
            Some(Silence::OneWay(QUERY_INTERVAL_COUNT..))
                if observation.has_relay == Some(true) && has_receiver.is_none() =>
            {
                None
            }
            Some(Silence::OneWay(count)) => Some(Silence::OneWay(count.saturating_add(1))),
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
            Some(Silence::PathFailure | Silence::OneWay(_)) => has_receiver == Some(true),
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
    fn standby_replaces_a_partner_that_stops_before_its_first_echo_although_a_home_is_down() {
        for (has_receiver, expected) in [(None, Some(QUERY_INTERVAL_COUNT + 1)), (Some(true), None)]
        {
            let silence =
                Observation { has_relay: Some(true), has_receiver, ..Observation::default() };
            let mut timer = TakeoverTimer::default();
            assert!(!timer.advance_interval(Observation { is_one_way: true, ..silence }));
            assert_eq!(count_intervals(&mut timer, silence), expected);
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
