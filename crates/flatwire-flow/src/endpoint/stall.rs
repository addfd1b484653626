//! Suspends a receiver's deliveries after a stall of its process.
//!
//! A successor may have taken later messages during the stall, while `ReceiverFenced` still waits in
//! the socket behind earlier ones. It also precedes the answer to any ping sent after the stall.

use flatwire_model::NS_PER_MS;

use super::home::Context;
use crate::api::ClientRequest;

/// How late the ping timer must be for the process to count as stalled.
const MIN_STALL_NS: u64 = 100 * NS_PER_MS;

#[derive(Debug, Default)]
pub(super) struct StallDetector {
    /// When the latest stall was detected.
    detected_ns: u64,
    pub is_suspended: bool,
}

impl StallDetector {
    /// Must precede any input that moves the timers of `context`.
    pub fn detect_stall(&mut self, context: &mut Context, now_ns: u64) {
        let due_ns = context.poll_timeout().unwrap_or(u64::MAX).max(self.detected_ns);
        if now_ns.saturating_sub(due_ns) > MIN_STALL_NS {
            *self = Self { detected_ns: now_ns, is_suspended: true };
            context.iter_attached().for_each(|(index, _)| self.send_ping(context, now_ns, index));
        }
    }

    /// Pings a home if deliveries are suspended.
    pub fn send_ping(&self, context: &mut Context, now_ns: u64, home_index: usize) {
        if self.is_suspended {
            context.send_request(home_index, ClientRequest::Ping { client_ns: now_ns });
        }
    }

    pub fn handle_pong(&mut self, client_ns: u64) {
        self.is_suspended &= client_ns < self.detected_ns;
    }
}
