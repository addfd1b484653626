//! Copies whose age may be far too high: spare copies, and those from a route with a fault.
//!
//! An age is an upper bound, so it proves that a message is fresh, and never that one is stale. Such
//! a copy therefore decides nothing until the application takes it. If it expires first, the
//! receiver continues as if it had never arrived.

use std::collections::BTreeMap;

use flatwire_model::timing::EGRESS_ALLOWANCE_NS;

use super::{Arrival, Resequencer, Session};

/// The provisional copies of one sender session's undecided messages.
#[derive(Debug, Default)]
pub(super) struct ProvisionalCopies {
    copies: BTreeMap<u64, Arrival>,
    /// By this time a healthy route has supplied the first message that is undecided now.
    decision_due_ns: Option<u64>,
}

impl ProvisionalCopies {
    /// Keeps the better of `arrival` and an earlier copy. Returns the time for [`Self::expire_copy`].
    pub(super) fn insert_copy(&mut self, now_ns: u64, arrival: Arrival, is_in_order: bool) -> u64 {
        let bound_ns = arrival.expiry_ns.saturating_sub(*arrival.origin_ns.start());
        // The message was sent before `now_ns`, whatever its age says.
        let gap_ns = if is_in_order { 0 } else { arrival.predecessor_gap_ns };
        let lead_ns = EGRESS_ALLOWANCE_NS.saturating_add(gap_ns);
        let due_ns = (now_ns + bound_ns).saturating_sub(lead_ns);
        self.decision_due_ns =
            Some(self.decision_due_ns.map_or(due_ns, |time_ns| time_ns.min(due_ns)));
        let release_ns = arrival.get_release_ns();
        if self.copies.get(&arrival.sequence).is_none_or(|copy| copy.expiry_ns < arrival.expiry_ns)
        {
            self.copies.insert(arrival.sequence, arrival);
        }
        release_ns
    }

    /// Removes the copies up to `sequence`.
    pub(super) fn remove_decided(&mut self, sequence: u64) {
        self.decision_due_ns = None;
        self.copies.extract_if(..=sequence, |_, _| true).for_each(drop);
    }

    /// Removes the copy of `sequence` if it can wait no longer. Returns it if no route is healthy:
    /// it must then end its gap, or one lost message would stop a steady stream for good.
    pub(super) fn expire_copy(&mut self, now_ns: u64, sequence: u64) -> Option<Arrival> {
        self.copies.get(&sequence).filter(|copy| copy.get_release_ns() <= now_ns)?;
        let is_overdue = self.decision_due_ns.is_some_and(|due_ns| due_ns <= now_ns);
        self.copies.remove(&sequence).filter(|_| is_overdue)
    }
}

impl Session {
    /// Returns the provisional copy of the next message in order.
    fn get_next_provisional(&self) -> Option<&Arrival> {
        let mut copies = self.provisional.copies.range(self.exclusive_sequence..);
        let (&sequence, copy) = copies.next()?;
        let is_first = self.waiting.keys().next().is_none_or(|&first| sequence <= first);
        (is_first && self.is_in_order(copy)).then_some(copy)
    }
}

impl Resequencer {
    /// Returns a provisional copy whose release would fail no message.
    pub(crate) fn get_next_provisional(&self) -> Option<&Arrival> {
        self.sessions
            .iter()
            .filter_map(Session::get_next_provisional)
            .find(|copy| !self.order.may_be_older(copy))
    }
}
