//! The receiver's right to take and to fail messages, which a successor waits out.
//!
//! A replaced receiver may be stalled with `ReceiverFenced` unread. On each stream that event
//! precedes the answer to any later probe, which is a `Subscribe` or a `Ping`. An answer therefore
//! proves that the home had no successor when the probe was sent, and the lease counts from then.

use super::MAX_HOME_COUNT;
use super::home::Context;
use crate::api::ClientRequest;
use crate::timers::{LEASE_NS, UNREACHABLE_PING_COUNT};

#[derive(Debug, Default)]
struct HomeLease {
    /// Whether the current connection has answered `Subscribe`.
    is_subscribed: bool,
    subscribe_ns: u64,
    /// The time of that answer, until the home has got `ConfirmSubscription`.
    unconfirmed_ns: Option<u64>,
    last_probe_ns: u64,
    /// Consecutive probes without an answer. A stall of the receiver, however long, adds one.
    unanswered_count: u8,
    expiry_ns: u64,
    /// The home has seen no other session after this time. A restart resets its record.
    exclusive_ns: i64,
}

#[derive(Debug, Default)]
pub(super) struct Lease([HomeLease; MAX_HOME_COUNT]);

impl Lease {
    /// Returns whether the lease is unexpired at some home, and at every reachable one.
    pub(crate) fn is_valid(&self, now_ns: u64) -> bool {
        let is_unexpired = |home: &HomeLease| now_ns < home.expiry_ns;
        let is_reachable = |home: &&HomeLease| {
            home.is_subscribed && home.unanswered_count < UNREACHABLE_PING_COUNT
        };
        self.0.iter().any(is_unexpired) && self.0.iter().filter(is_reachable).all(is_unexpired)
    }

    /// Returns the earliest time since which a home with an unexpired lease has had no other session.
    pub(crate) fn get_exclusive_ns(&self, now_ns: u64) -> Option<i64> {
        self.0.iter().filter(|home| now_ns < home.expiry_ns).map(|home| home.exclusive_ns).min()
    }

    /// Returns the time from which a home vouches that no other session has got its copies.
    pub(crate) fn get_home_exclusive_ns(&self, home_index: usize) -> i64 {
        self.0[home_index].exclusive_ns
    }

    /// Returns whether a failure of a message from `origin_ns` also holds for the copy at a home.
    pub(crate) fn covers_failure(&self, home_index: usize, origin_ns: u64) -> bool {
        let home = &self.0[home_index];
        home.is_subscribed && home.exclusive_ns <= origin_ns as i64
    }

    pub(crate) fn record_subscribe(&mut self, now_ns: u64, home_index: usize) {
        self.0[home_index].subscribe_ns = now_ns;
        self.record_probe(now_ns, home_index);
    }

    pub(crate) fn record_probe(&mut self, now_ns: u64, home_index: usize) {
        let home = &mut self.0[home_index];
        home.last_probe_ns = now_ns;
        home.unanswered_count = home.unanswered_count.saturating_add(1);
    }

    /// Returns whether the home served another session until this one subscribed.
    pub(crate) fn handle_subscribed(
        &mut self,
        now_ns: u64,
        home_index: usize,
        exclusive_ns: i64,
    ) -> bool {
        let home = &mut self.0[home_index];
        home.unconfirmed_ns = Some(now_ns);
        (home.is_subscribed, home.unanswered_count) = (true, 0);
        home.expiry_ns = home.expiry_ns.max(home.subscribe_ns + LEASE_NS);
        home.exclusive_ns = exclusive_ns;
        exclusive_ns > home.subscribe_ns as i64
    }

    /// Processes the answer to the ping that was sent at `probe_ns`.
    pub(crate) fn handle_pong(&mut self, home_index: usize, probe_ns: u64) {
        let home = &mut self.0[home_index];
        if home.is_subscribed && probe_ns <= home.last_probe_ns {
            home.expiry_ns = home.expiry_ns.max(probe_ns + LEASE_NS);
            if probe_ns == home.last_probe_ns {
                home.unanswered_count = 0;
            }
        }
    }

    /// Confirms each subscription once the other home has answered a later probe, and requests that probe.
    pub(crate) fn confirm_subscriptions(&mut self, context: &mut Context, now_ns: u64) {
        if self.0.iter().all(|home| home.unconfirmed_ns.is_none())
            || !self.0.iter().all(|home| home.is_subscribed)
        {
            return;
        }
        for (home_index, offset) in context.iter_attached() {
            let Some(unconfirmed_ns) = self.0[home_index].unconfirmed_ns else { continue };
            let other = &self.0[1 - home_index];
            if other.expiry_ns > unconfirmed_ns + LEASE_NS {
                let exclusive_ns = *offset.to_relay_range(other.exclusive_ns).end().max(&0) as u64;
                context
                    .send_request(home_index, ClientRequest::ConfirmSubscription { exclusive_ns });
                self.0[home_index].unconfirmed_ns = None;
            } else if other.unanswered_count == 0 {
                context.schedule_ping(now_ns.max(unconfirmed_ns + 1), 1 - home_index);
            }
        }
    }

    pub(crate) fn handle_disconnected(&mut self, home_index: usize) {
        self.0[home_index].is_subscribed = false;
    }
}
