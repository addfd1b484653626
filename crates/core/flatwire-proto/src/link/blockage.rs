//! Whether a link suits spare copies. A false alarm costs only padding, so this reacts to one overdue
//! cell, where the link state waits.

use flatwire_model::timing::SEND_JITTER_NS;

use super::Link;
use crate::queue::TYPICAL_COPY_BYTES;
use crate::wire::cell::Stream;

/// A link is blocked once a cell is overdue by this time. The flood passes shorter stalls, and detours
/// would only take its padding.
const STALL_TOLERANCE_NS: u64 = 4 * flatwire_model::NS_PER_MS;

impl Link {
    /// Updates `is_blocked`, and returns whether the link has just become blocked. Every cell that
    /// arrived by `now_ns` must have been handled.
    pub(crate) fn detect_blockage(&mut self, now_ns: u64) -> bool {
        let gap_limit_ns = self.compute_gap_limit_ns() + STALL_TOLERANCE_NS;
        // Every neighbor reports a stall of this relay, which is no reason to avoid a link.
        let has_stalled = now_ns <= self.resume_ns + self.config.compute_reply_time_ns()
            || now_ns > self.last_fill_ns + self.config.schedule.period_ns() + SEND_JITTER_NS;
        let is_blocked = self.peer.as_mut().is_none_or(|peer| {
            peer.is_inbound_interrupted = now_ns > peer.last_arrival_ns + gap_limit_ns;
            peer.is_inbound_interrupted
                || peer.is_outbound_interrupted && !has_stalled
                || !peer.is_receiving
        });
        !std::mem::replace(&mut self.is_blocked, is_blocked) && is_blocked
    }

    /// Returns how long after queueing a copy the link may become blocked by a failure that has lost the
    /// copy, on the link or in the neighbor's queue.
    pub(crate) fn compute_copy_retention_ns(&self) -> u64 {
        let schedule = self.config.schedule;
        let queued_bytes = (self.queue.count_records(Stream::Copy) as u64 + 1) * TYPICAL_COPY_BYTES;
        let wait_ns = schedule.period_ns()
            + queued_bytes * schedule.period_ns() / schedule.slot_payload_bytes();
        wait_ns
            + STALL_TOLERANCE_NS
            + self.compute_gap_limit_ns()
            + self.config.compute_reply_time_ns()
    }

    /// Returns the longest time between two cells of a neighbor and link that keep their limits.
    pub(super) fn compute_gap_limit_ns(&self) -> u64 {
        self.config.inbound_schedule.period_ns() + SEND_JITTER_NS + self.config.latency.jitter_ns()
    }
}
