//! The limit on one client's unread events, which grows by the client's recent admitted traffic.
//!
//! Policing bounds that traffic. A client is thus never detached for messages that it can still take.

use flatwire_flow::api::RelayEvent;
use flatwire_model::NS_PER_S;
use flatwire_model::timing::MAX_BOUND_NS;

/// Most memory in one client's unread events, beside those about recent admitted messages.
pub(super) const MAX_EVENT_QUEUE_BYTES: usize = 16 << 20;
/// The time within which every message has its outcome.
const WINDOW_NS: u64 = MAX_BOUND_NS + NS_PER_S;
/// Exceeds the queue's charge for an event without a payload or names.
const EVENT_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct EventLimit {
    /// The size of the admitted events in the current window, and in the previous one.
    window_bytes: [usize; 2],
    window_end_ns: u64,
}

impl EventLimit {
    /// Returns the byte limit of the queue that `event` is about to enter.
    pub(crate) fn add_event(&mut self, now_ns: u64, event: &RelayEvent) -> usize {
        if now_ns >= self.window_end_ns {
            let is_recent = now_ns < self.window_end_ns + WINDOW_NS;
            self.window_bytes = [0, if is_recent { self.window_bytes[0] } else { 0 }];
            self.window_end_ns = now_ns + WINDOW_NS;
        }
        self.window_bytes[0] += match event {
            RelayEvent::Deliver(message) => EVENT_OVERHEAD_BYTES + message.payload.len(),
            // This also covers `Accepted`, which a client can have repeated without limit.
            RelayEvent::Receipt { .. } => 2 * EVENT_OVERHEAD_BYTES,
            _ => 0,
        };
        MAX_EVENT_QUEUE_BYTES + self.window_bytes.iter().sum::<usize>()
    }
}
