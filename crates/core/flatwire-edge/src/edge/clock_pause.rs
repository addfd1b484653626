//! What the edge does when the relay's clock was stopped.

use flatwire_flow::api::RelayEvent;
use flatwire_model::ClockPause;

use super::Edge;

impl Edge {
    /// Adds `pause` to the age of the messages that preceded it. A sender on another host states
    /// origins that are late by its length, so it is taken off them until the sender confirms it.
    pub fn handle_clock_pause(&mut self, pause: ClockPause) {
        self.context.clock_pauses.add_pause(pause);
        self.context.pause_totals.add_pause(pause);
        for (&connection, unconfirmed_ns) in &mut self.unconfirmed_pauses_ns {
            *unconfirmed_ns = unconfirmed_ns.saturating_add(pause.length_ns);
            self.context
                .send_event(connection, RelayEvent::ClockPaused { length_ns: pause.length_ns });
        }
    }
}
