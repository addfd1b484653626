//! Decides when to send a handshake initiation to one peer.

use flatwire_model::{NS_PER_MS, NS_PER_S};

const FIRST_RETRY_INTERVAL_NS: u64 = 70 * NS_PER_MS;
/// The retry interval while new messages keep arriving for the peer.
const URGENT_RETRY_INTERVAL_NS: u64 = 150 * NS_PER_MS;
const MAX_RETRY_INTERVAL_NS: u64 = 2 * NS_PER_S;
/// Packets that were sealed for an earlier boot may still arrive for this long after a handshake.
const SETTLE_INTERVAL_NS: u64 = 300 * NS_PER_MS;
const REKEY_INTERVAL_NS: u64 = 6 * 3_600 * NS_PER_S;

#[derive(Default)]
pub(crate) struct HandshakeTimer {
    due_ns: Option<u64>,
    /// No request moves `due_ns` before this time.
    earliest_ns: u64,
    attempt_count: u32,
}

impl HandshakeTimer {
    pub(crate) fn get_due_ns(&self) -> Option<u64> {
        self.due_ns
    }

    pub(crate) fn get_attempt_count(&self) -> u32 {
        self.attempt_count
    }

    /// Schedules an initiation for `time_ns`, or as soon after it as the rate limit allows.
    pub(crate) fn request_initiation(&mut self, time_ns: u64) {
        self.due_ns = crate::find_earliest([self.due_ns, Some(time_ns.max(self.earliest_ns))]);
    }

    /// Requests an initiation, unless the unknown key may predate a recent handshake.
    pub(crate) fn handle_unknown_key(&mut self, now_ns: u64) {
        if now_ns >= self.earliest_ns {
            self.request_initiation(now_ns);
        }
    }

    pub(crate) fn defer_initiation(&mut self, time_ns: u64) {
        (self.due_ns, self.earliest_ns) = (Some(time_ns), time_ns);
    }

    pub(crate) fn record_initiation(&mut self, now_ns: u64) {
        // Each of the three routes is tried once before the backoff starts.
        let interval_ns = FIRST_RETRY_INTERVAL_NS << self.attempt_count.saturating_sub(1).min(8);
        self.attempt_count = self.attempt_count.saturating_add(1);
        self.due_ns = Some(now_ns + interval_ns.min(MAX_RETRY_INTERVAL_NS));
        self.earliest_ns = now_ns + URGENT_RETRY_INTERVAL_NS;
    }

    /// Gives the peer's handshake time to complete before a local one starts.
    pub(crate) fn record_response(&mut self, now_ns: u64) {
        self.earliest_ns = self.earliest_ns.max(now_ns + FIRST_RETRY_INTERVAL_NS);
    }

    pub(crate) fn record_session(&mut self, now_ns: u64) {
        *self = Self {
            due_ns: Some(now_ns + REKEY_INTERVAL_NS),
            earliest_ns: now_ns + SETTLE_INTERVAL_NS,
            attempt_count: 0,
        };
    }
}
