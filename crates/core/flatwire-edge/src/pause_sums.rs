//! The sums of the pauses of this relay's clock.

use flatwire_model::ClockPause;

/// The sums over all pauses of this boot. A flow applies them at its next message, so that the cost
/// of a pause does not grow with the flow count.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PauseTotals {
    pub length_ns: u64,
    pub proven_ns: u64,
}

impl PauseTotals {
    pub(crate) fn add_pause(&mut self, pause: ClockPause) {
        self.length_ns = self.length_ns.saturating_add(pause.length_ns);
        self.proven_ns = self.proven_ns.saturating_add(pause.proven_ns);
    }
}

/// The sums of the lengths in the `ClockPaused` events of one connection.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PauseNotices {
    pub sent_ns: u64,
    pub unconfirmed_ns: u64,
}
