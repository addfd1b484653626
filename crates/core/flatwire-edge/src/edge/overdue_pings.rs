//! Tells a client that its ping is overdue. One whose clock was stopped cannot know that, and would
//! convert its next messages with an outdated offset.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_flow::api::RelayEvent;
use flatwire_flow::timers::OVERDUE_PING_TIMEOUT_NS;

use crate::ConnectionId;
use crate::context::Context;

/// Most notices of one timeout, so that a trip never waits for more.
const MAX_STEP_NOTICE_COUNT: usize = 128;

#[derive(Debug, Default)]
pub(super) struct OverduePings {
    timeouts_ns: BTreeMap<ConnectionId, u64>,
    /// The same entries, ordered by time.
    queue: BTreeSet<(u64, ConnectionId)>,
}

impl OverduePings {
    /// Restarts the timeout of `connection`, if that takes notices of clock pauses.
    pub(super) fn record_ping(&mut self, context: &Context, now_ns: u64, connection: ConnectionId) {
        if context.pause_notices.contains_key(&connection) {
            self.remove_connection(connection);
            let timeout_ns = now_ns + OVERDUE_PING_TIMEOUT_NS;
            self.timeouts_ns.insert(connection, timeout_ns);
            self.queue.insert((timeout_ns, connection));
        }
    }

    pub(super) fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(timeout_ns) = self.timeouts_ns.remove(&connection) {
            self.queue.remove(&(timeout_ns, connection));
        }
    }

    pub(super) fn send_due_notices(&mut self, context: &mut Context, now_ns: u64) {
        let due = self.queue.extract_if(..=(now_ns, ConnectionId(u64::MAX)), |_| true);
        for (_, connection) in due.take(MAX_STEP_NOTICE_COUNT) {
            self.timeouts_ns.remove(&connection);
            context.send_event(connection, RelayEvent::ClockPaused { length_ns: 0 });
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        self.queue.first().map(|(timeout_ns, _)| *timeout_ns)
    }
}
