//! The work of a padded tick that has no bound. It runs in rounds over its kinds, and a round takes as
//! many ticks as it needs.
//!
//! A virtual core loses its caches and branch history in every sleep, so the first item of a kind costs
//! several times as much as the next. A round finishes one kind before the next. If the load grows, the
//! rounds get longer and each item gets cheaper (`journal/tick-cost.md`).

use super::Driver;
use super::step::MAX_TIMER_DELAY_NS;

/// Each does one item, and returns whether to call it again.
const STAGES: [fn(&mut Driver, u64) -> bool; 5] = [
    Driver::feed_queued_requests,
    Driver::feed_acknowledgements,
    Driver::feed_control_record,
    Driver::run_timers,
    Driver::dispatch_next_output,
];

/// The progress of the current round.
#[derive(Default)]
pub(super) struct DeferredRound {
    /// `None` between two rounds.
    start_ns: Option<u64>,
    /// Into [`STAGES`].
    stage_index: usize,
}

impl Driver {
    /// Continues the round, or starts one that is due. No item starts from `end_ns` on. Returns the start
    /// of the round if it is unfinished.
    pub(super) fn run_deferred_work(&mut self, mut now_ns: u64, end_ns: u64) -> Option<u64> {
        if self.round.start_ns.is_none() && now_ns < self.due_ns {
            return None;
        }
        let is_resumed = self.round.start_ns.is_some();
        self.round.start_ns.get_or_insert(now_ns);
        while now_ns < end_ns {
            if let Some(run_item) = STAGES.get(self.round.stage_index) {
                self.round.stage_index += usize::from(!run_item(self, now_ns));
                now_ns = self.clock.now_ns();
                continue;
            }
            self.round = DeferredRound::default();
            let has_gates = self.read_scheduler.start_step();
            let due_ns = self.finish_step(None);
            // The stages that an earlier tick has finished may have new input.
            self.due_ns = if is_resumed || has_gates { 0 } else { due_ns };
            return None;
        }
        self.round.start_ns
    }

    fn run_timers(&mut self, now_ns: u64) -> bool {
        // After a stall, waiting replies must precede the timeouts that they cancel.
        let has_input = !self.control_records.is_empty();
        self.run_control_timers(if has_input { MAX_TIMER_DELAY_NS } else { 0 });
        self.core.handle_edge_timeout(now_ns);
        // One call runs a limited number of the edge's timers.
        self.core.get_edge().poll_timeout().is_some_and(|due_ns| due_ns <= self.clock.now_ns())
    }
}
