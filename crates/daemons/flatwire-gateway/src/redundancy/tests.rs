//! Runs the roles of two gateways against each other in virtual time, with a model of their relays.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const TICK: Duration = Duration::from_millis(5);
const SECOND: Duration = Duration::from_secs(1);
/// The relays count a client for this long after its latest request.
const CLIENT_TIMEOUT: Duration = SECOND;
const SERVICE_COUNT: u32 = 3;

/// The faults of one gateway.
#[derive(Clone, Copy, Debug, Default)]
struct Conditions {
    is_crashed: bool,
    is_stalled: bool,
    is_cut_from_relays: bool,
    /// Whether its heartbeats are lost.
    is_muted: bool,
    /// The services without a LAN.
    fault_weight: u32,
    table_version: u64,
}

impl Lan for Conditions {
    fn get_fault_weight(&self) -> u32 {
        self.fault_weight
    }

    fn is_isolated(&self) -> bool {
        self.fault_weight == SERVICE_COUNT
    }

    fn may_be_isolated(&self) -> bool {
        false
    }

    fn has_lost_majority(&self) -> bool {
        self.fault_weight > SERVICE_COUNT / 2
    }

    fn has_working_service(&self) -> bool {
        self.fault_weight < SERVICE_COUNT
    }

    fn get_expired_frame_window(&self) -> Option<Range<Instant>> {
        None
    }

    fn are_devices_unreachable(&self) -> bool {
        false
    }
}

enum Role {
    /// With the time of its start.
    Standby(StandbyRole, Instant),
    /// With whether its receiver has reached the relays.
    Active(ActiveRole, bool),
}

struct Gateway {
    conditions: Conditions,
    role: Role,
    partner: PartnerState,
    inbox: Option<Heartbeat>,
    interval_end: Instant,
    /// When it last reached the relays.
    request_time: Instant,
}

impl Gateway {
    fn start(now: Instant, index: usize, conditions: Conditions) -> Self {
        let mut partner = PartnerState::new(index == 0);
        let role = Role::Standby(StandbyRole::new(now, StandbyCause::Started, &mut partner), now);
        Self { conditions, role, partner, inbox: None, interval_end: now, request_time: now }
    }

    fn enter_standby(&mut self, now: Instant, cause: StandbyCause) {
        self.role = Role::Standby(StandbyRole::new(now, cause, &mut self.partner), now);
    }
}

struct Pair {
    now: Instant,
    gateways: [Gateway; 2],
    /// The gateway whose receiver the relays serve.
    receiver: Option<usize>,
    takeover_count: usize,
}

impl Pair {
    /// Returns once gateway 0 is active, and gateway 1 has asked the relays.
    fn start() -> Self {
        let now = Instant::now();
        let gateways = [0, 1].map(|index| Gateway::start(now, index, Conditions::default()));
        let mut pair = Self { now, gateways, receiver: None, takeover_count: 0 };
        pair.run_for(2 * SECOND);
        assert_eq!((pair.list_active(), std::mem::take(&mut pair.takeover_count)), (vec![0], 1));
        pair
    }

    fn list_active(&self) -> Vec<usize> {
        let is_active = |&index: &usize| matches!(self.gateways[index].role, Role::Active(..));
        (0..2).filter(is_active).collect()
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += TICK;
            (0..2).for_each(|index| self.step_gateway(index));
        }
    }

    fn step_gateway(&mut self, index: usize) {
        let (now, conditions) = (self.now, self.gateways[index].conditions);
        if conditions.is_crashed {
            self.gateways[index] = Gateway::start(now, index, conditions);
            self.receiver.take_if(|receiver| *receiver == index);
        }
        if conditions.is_crashed || conditions.is_stalled || now < self.gateways[index].interval_end
        {
            return;
        }
        let is_responsive = !conditions.is_cut_from_relays;
        let is_present = |other: usize| {
            let Gateway { conditions, request_time, .. } = self.gateways[other];
            !conditions.is_crashed && now - request_time < CLIENT_TIMEOUT
        };
        let relays = RelayState {
            is_responsive,
            has_receiver: is_responsive.then_some(self.receiver.is_some_and(is_present)),
            has_other_client: is_responsive.then_some(is_present(1 - index)),
        };
        let gateway = &mut self.gateways[index];
        gateway.interval_end = now + HEARTBEAT_INTERVAL;
        let reception = Reception { heartbeat: gateway.inbox.take(), ..Reception::default() };
        gateway.partner.record_interval(reception, &conditions);
        match &mut gateway.role {
            Role::Standby(role, start) => {
                let relays = (now - *start >= OBSERVER_DELAY).then_some(relays);
                let version = conditions.table_version;
                if role
                    .advance_interval(now, &gateway.partner, version, &conditions, relays)
                    .is_some()
                {
                    gateway.role = Role::Active(ActiveRole::new(now, &conditions), false);
                    self.takeover_count += 1;
                }
            }
            Role::Active(_, true) if is_responsive && self.receiver != Some(index) => {
                gateway.enter_standby(now, StandbyCause::Replaced)
            }
            Role::Active(role, is_attached) => {
                if is_responsive {
                    (*is_attached, self.receiver) = (true, Some(index));
                }
                if let Some(cause) =
                    role.advance_interval(now, &mut gateway.partner, &conditions, relays)
                {
                    gateway.enter_standby(now, cause);
                    self.receiver.take_if(|receiver| *receiver == index);
                }
            }
        }
        if is_responsive {
            gateway.request_time = now;
        }
        let is_active = match &mut gateway.role {
            Role::Active(role, _) => role.update_claim(now, relays),
            Role::Standby(..) => false,
        };
        let Conditions { fault_weight, table_version, .. } = conditions;
        let payload =
            Heartbeat { is_active, fault_weight, table_version: Some(table_version) }.encode();
        if !conditions.is_muted {
            self.gateways[1 - index].inbox = Heartbeat::decode(payload.as_bytes());
        }
    }
}

#[test]
fn no_stall_of_the_standby_and_no_short_one_of_the_active_gateway_changes_the_roles() {
    for (index, max_ticks) in [(0, 18), (1, 600)] {
        let mut pair = Pair::start();
        for tick_count in 1..=max_ticks {
            pair.gateways[index].conditions.is_stalled = true;
            pair.run_for(TICK * tick_count);
            pair.gateways[index].conditions.is_stalled = false;
            pair.run_for(TICK * 9);
        }
        assert_eq!((pair.list_active(), pair.takeover_count), (vec![0], 0));
    }
}

#[test]
fn standby_replaces_a_failed_gateway_after_the_takeover_timeout() {
    let healthy = Conditions::default();
    for conditions in [
        Conditions { is_crashed: true, ..healthy },
        Conditions { is_stalled: true, ..healthy },
        Conditions { is_cut_from_relays: true, ..healthy },
        Conditions { fault_weight: 1, ..healthy },
    ] {
        for phase in 0..4 {
            let mut pair = Pair::start();
            pair.run_for(TICK * phase);
            pair.gateways[0].conditions = conditions;
            pair.run_for(TAKEOVER_TIMEOUT + 2 * HEARTBEAT_INTERVAL);
            assert_eq!(pair.receiver, Some(1), "{conditions:?}");
        }
    }
}

#[test]
fn row_without_a_lan_at_either_gateway_changes_no_role() {
    let mut pair = Pair::start();
    for (table_version, (first, fault_weight)) in (1..).zip([(0, 1), (1, 0), (1, 1), (0, 0)]) {
        for index in [first, 1 - first] {
            pair.gateways[index].conditions =
                Conditions { fault_weight, table_version, ..Conditions::default() };
            pair.run_for(SECOND);
        }
    }
    assert_eq!(pair.takeover_count, 0);
}

#[test]
fn lan_fault_causes_a_takeover_although_the_tables_keep_differing() {
    let mut pair = Pair::start();
    pair.gateways[0].conditions =
        Conditions { fault_weight: 1, table_version: 1, ..Conditions::default() };
    pair.run_for(6 * SECOND);
    assert_eq!(pair.list_active(), [1]);
}

#[test]
fn lost_heartbeats_change_the_roles_at_most_once() {
    for muted in [&[0][..], &[1], &[0, 1]] {
        let mut pair = Pair::start();
        muted.iter().for_each(|&index| pair.gateways[index].conditions.is_muted = true);
        pair.run_for(100 * SECOND);
        assert!(pair.takeover_count <= 1 && pair.list_active().len() == 1, "{muted:?}");
    }
}

/// In the end one gateway is healthy, and the other is too, or keeps its last fault.
#[test]
fn one_healthy_gateway_is_active_soon_after_any_faults_and_stays_so() {
    for seed in 0..2_000 {
        let (mut pair, mut rng) = (Pair::start(), StdRng::seed_from_u64(seed));
        for _ in 0..rng.random_range(1..12) {
            pair.gateways[rng.random_range(0..2)].conditions = Conditions {
                is_crashed: rng.random_bool(0.15),
                is_stalled: rng.random_bool(0.15),
                is_cut_from_relays: rng.random_bool(0.2),
                is_muted: rng.random_bool(0.3),
                fault_weight: rng.random_range(0..=2 * SERVICE_COUNT).saturating_sub(SERVICE_COUNT),
                table_version: 0,
            };
            let max_tick_count = [10, 60, 600][rng.random_range(0..3)];
            pair.run_for(TICK * rng.random_range(1..max_tick_count));
        }
        let healthy_index = rng.random_range(0..2);
        pair.gateways[healthy_index].conditions = Conditions::default();
        let other = &mut pair.gateways[1 - healthy_index].conditions;
        *other = if rng.random_bool(0.5) {
            Conditions::default()
        } else {
            Conditions { is_muted: false, ..*other }
        };
        let other = *other;
        pair.run_for(4 * SECOND);
        let (receiver, takeover_count) = (pair.receiver, pair.takeover_count);
        let is_other_healthy = !(other.is_crashed || other.is_stalled || other.is_cut_from_relays)
            && other.fault_weight == 0;
        assert!(
            receiver == Some(healthy_index) || is_other_healthy && receiver.is_some(),
            "seed {seed}: {receiver:?}, {other:?}"
        );
        assert!(other.is_stalled || pair.list_active().len() == 1, "seed {seed}: {other:?}");
        pair.run_for(4 * SECOND);
        assert_eq!(
            (pair.receiver, pair.takeover_count),
            (receiver, takeover_count),
            "seed {seed}: {other:?}"
        );
    }
}

#[tokio::test]
async fn datagram_is_read_although_the_runtime_has_not_polled_the_socket() {
    let socket = bind_socket(([127, 0, 0, 1], 0).into()).unwrap();
    let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    sender.send_to(&[1], socket.local_addr().unwrap()).unwrap();
    let deadline = Instant::now() + 20 * SECOND;
    while read_datagram(&socket, &mut [0]).is_none() {
        assert!(Instant::now() < deadline);
    }
}
