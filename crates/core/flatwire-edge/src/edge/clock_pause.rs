//! What the edge does when the relay's clock was stopped.

use flatwire_flow::api::RelayEvent;
use flatwire_model::ClockPause;
use flatwire_model::timing::PAUSE_BACKLOG_NS;

use super::Edge;
use crate::ConnectionId;
use crate::context::Context;

impl Edge {
    /// Adds `pause` to the age of the messages that preceded it, and notifies the clients.
    pub fn handle_clock_pause(&mut self, pause: ClockPause) {
        let (context, length_ns) = (&mut self.context, pause.length_ns);
        context.clock_pauses.add_pause(pause);
        context.pause_totals.add_pause(pause);
        let mut pause_notices = std::mem::take(&mut context.pause_notices);
        for (&connection, notices) in &mut pause_notices {
            notices.sent_ns = notices.sent_ns.saturating_add(length_ns);
            notices.unconfirmed_ns = notices.unconfirmed_ns.saturating_add(length_ns);
            context.send_event(connection, RelayEvent::ClockPaused { length_ns });
        }
        context.pause_notices = pause_notices;
    }
}

impl Context {
    /// Returns an origin that allows for every reported pause, if `connection` states `origin_ns`.
    pub(super) fn correct_stated_origin(&self, connection: ConnectionId, origin_ns: u64) -> u64 {
        let Some(notices) = self.pause_notices.get(&connection) else {
            return self.clock_pauses.correct_origin(origin_ns, 0);
        };
        // A sender on another host states origins that are late by the unconfirmed pauses. One on
        // this host has lost every pause that was detected after `origin_ns`.
        let later_ns = self.clock_pauses.get_lost_ns(origin_ns.saturating_add(PAUSE_BACKLOG_NS));
        origin_ns.saturating_sub(notices.unconfirmed_ns.max(later_ns))
    }

    /// Returns the `included_pause_ns` of a delivery from `origin_ns` on `connection`.
    pub(crate) fn get_included_pause_ns(&self, connection: ConnectionId, origin_ns: u64) -> u64 {
        if self.clock_pauses.get_lost_ns(origin_ns) == 0 {
            return 0;
        }
        self.pause_notices.get(&connection).map_or(0, |notices| notices.sent_ns)
    }
}
