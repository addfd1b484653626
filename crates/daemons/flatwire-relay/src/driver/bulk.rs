//! When bulk packets are sealed and opened: only in time that no other work needs. What does not fit stays
//! in the edge's bounded queues, so only reading and writing them, which the frames limit, can overrun a padded tick.

use flatwire_model::NS_PER_US;
use flatwire_model::timing::MIN_TICK_NS;

use super::Driver;

/// The time for bulk packets in a step that is not padded. It holds about six of 1,500 bytes.
const SLICE_NS: u64 = 50 * NS_PER_US;

impl Driver {
    /// Handles the bulk packets that are due. None starts from `end_ns` on.
    pub(super) fn run_bulk_work(&mut self, end_ns: u64) {
        while self.core.get_edge().poll_bulk_timeout().is_some()
            && !self.pacer.has_backlog()
            && let now_ns = self.clock.now_ns()
            && now_ns < end_ns
            && self.core.advance_bulk(now_ns)
        {
            self.dispatch_edge_outputs(now_ns);
        }
    }

    /// Handles a slice of the bulk packets, and returns the time of the next slice.
    pub(super) fn run_bulk_slice(&mut self) -> u64 {
        if self.core.get_edge().poll_bulk_timeout().is_none() {
            return u64::MAX;
        }
        let start_ns = self.clock.now_ns();
        self.run_bulk_work(start_ns + SLICE_NS);
        let timeout_ns = self.core.get_edge().poll_bulk_timeout();
        timeout_ns.map_or(u64::MAX, |timeout_ns| timeout_ns.max(start_ns + MIN_TICK_NS / 2))
    }
}
