//! Heartbeats between the two gateways of a redundant pair.
//!
//! They decide only when the standby takes over. Both gateways attach as the same endpoint, so the
//! relays fence the earlier one, and a wrong decision duplicates nothing.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::UdpSocket;
use tokio::time::{Interval, MissedTickBehavior};

use crate::alarm::{AlarmKind, Alarms};
use crate::config::RedundancyConfig;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
/// Heartbeat intervals without an active partner before a takeover. Intervals are counted, not
/// timed, so that a stall of the standby itself causes none.
const TAKEOVER_INTERVAL_COUNT: u32 = 6;
/// The same for a gateway that was fenced by a partner it cannot hear, which limits flapping.
const FENCED_INTERVAL_COUNT: u32 = 1_500;
const PARTNER_LOST_INTERVAL_COUNT: u32 = 50;
const ACTIVE_HEARTBEAT: &[u8] = b"flatwire-gateway 1 active";
const STANDBY_HEARTBEAT: &[u8] = b"flatwire-gateway 1 standby";

pub(crate) struct Partner {
    socket: UdpSocket,
    interval: Interval,
    /// Whether this gateway goes first when both are on standby.
    is_preferred: bool,
    /// Intervals since the last heartbeat.
    silent_count: u32,
    alarms: Arc<Alarms>,
}

impl Partner {
    pub async fn open(config: RedundancyConfig, alarms: Arc<Alarms>) -> anyhow::Result<Self> {
        let RedundancyConfig { listen, partner } = config;
        let socket = UdpSocket::bind(listen)
            .await
            .with_context(|| format!("cannot bind redundancy address {listen}"))?;
        socket.connect(partner).await.with_context(|| format!("cannot reach partner {partner}"))?;
        let mut interval = tokio::time::interval(HEARTBEAT_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            is_preferred: socket.local_addr()? < partner,
            socket,
            interval,
            silent_count: 0,
            alarms,
        })
    }

    /// Stays on standby until the partner is no longer active.
    pub async fn wait_for_takeover(&mut self, was_fenced: bool) {
        let (mut inactive_count, mut is_partner_unheard) =
            (0, was_fenced && self.silent_count > PARTNER_LOST_INTERVAL_COUNT);
        loop {
            inactive_count =
                if self.exchange_heartbeats(false).await { 0 } else { inactive_count + 1 };
            is_partner_unheard &= self.silent_count > 0;
            let defers = !self.is_preferred && self.silent_count < TAKEOVER_INTERVAL_COUNT;
            let limit = match (is_partner_unheard, defers) {
                (true, _) => FENCED_INTERVAL_COUNT,
                (false, true) => 3 * TAKEOVER_INTERVAL_COUNT,
                (false, false) => TAKEOVER_INTERVAL_COUNT,
            };
            if inactive_count >= limit {
                return;
            }
        }
    }

    /// Sends a heartbeat and waits one interval. Returns whether the partner claimed to be active.
    pub async fn exchange_heartbeats(&mut self, is_active: bool) -> bool {
        let _ = self.socket.try_send(if is_active { ACTIVE_HEARTBEAT } else { STANDBY_HEARTBEAT });
        self.interval.tick().await;
        let (mut buffer, mut is_partner_active) = ([0; 32], false);
        let was_lost = self.silent_count >= PARTNER_LOST_INTERVAL_COUNT;
        self.silent_count = self.silent_count.saturating_add(1);
        while let Ok(length) = self.socket.try_recv(&mut buffer) {
            if [ACTIVE_HEARTBEAT, STANDBY_HEARTBEAT].contains(&&buffer[..length]) {
                (self.silent_count, is_partner_active) = (0, &buffer[..length] == ACTIVE_HEARTBEAT);
            }
        }
        match (was_lost, self.silent_count >= PARTNER_LOST_INTERVAL_COUNT) {
            (false, true) => {
                self.alarms.raise("", AlarmKind::PartnerLost, "no heartbeat arrived for 1 s")
            }
            (true, false) => {
                self.alarms.raise("", AlarmKind::PartnerFound, "heartbeats arrive again")
            }
            _ => {}
        }
        is_partner_active
    }
}
