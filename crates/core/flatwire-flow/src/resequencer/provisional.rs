//! Copies whose age may be far too high: spare copies, and those from a route with a fault.
//!
//! An age is an upper bound, so it proves that a message is fresh, and never that one is stale. Such
//! a copy therefore decides nothing until the application takes it. If it expires first, the
//! receiver continues as if it had never arrived.

use std::collections::BTreeMap;

use flatwire_model::timing::EGRESS_ALLOWANCE_NS;

use super::{Arrival, Resequencer, Session, lock_order};

/// The provisional copies of one sender session's undecided messages.
#[derive(Debug, Default)]
pub(super) struct ProvisionalCopies {
    /// Each with the time by which a healthy route has supplied its message.
    copies: BTreeMap<u64, (Arrival, u64)>,
    /// By this time a healthy route has supplied an undecided message, according to the expired copies.
    decision_due_ns: Option<u64>,
}

impl ProvisionalCopies {
    /// Keeps the better of `arrival` and an earlier copy. Returns the time for [`Session::expire_copy`].
    pub(super) fn insert_copy(&mut self, now_ns: u64, arrival: Arrival) -> u64 {
        let bound_ns = arrival.expiry_ns.saturating_sub(*arrival.origin_ns.start());
        // The message was sent before `now_ns`, whatever its age says.
        let due_ns = (now_ns + bound_ns).saturating_sub(EGRESS_ALLOWANCE_NS);
        let release_ns = arrival.get_release_ns();
        match self.copies.get_mut(&arrival.sequence) {
            Some((copy, _)) if copy.expiry_ns < arrival.expiry_ns => *copy = arrival,
            Some(_) => {}
            None => drop(self.copies.insert(arrival.sequence, (arrival, due_ns))),
        }
        release_ns
    }

    /// Removes the copies up to `sequence`.
    pub(super) fn remove_decided(&mut self, sequence: u64) {
        self.decision_due_ns = None;
        self.copies.extract_if(..=sequence, |_, _| true).for_each(drop);
    }
}

impl Session {
    /// Removes the copy of `sequence` if it can wait no longer. Returns it if no route is healthy:
    /// it must then end its gap, or one lost message would stop a steady stream for good.
    pub(super) fn expire_copy(&mut self, now_ns: u64, sequence: u64) -> Option<Arrival> {
        let copies = &mut self.provisional.copies;
        copies.get(&sequence).filter(|(copy, _)| copy.get_release_ns() <= now_ns)?;
        let (copy, due_ns) = copies.remove(&sequence)?;
        let gap_ns = if self.is_in_order(&copy) { 0 } else { copy.predecessor_gap_ns };
        let decision_due_ns = self.provisional.decision_due_ns.get_or_insert(u64::MAX);
        *decision_due_ns = due_ns.saturating_sub(gap_ns).min(*decision_due_ns);
        (*decision_due_ns <= now_ns).then_some(copy)
    }

    /// Returns the provisional copy of the next message in order.
    fn get_next_provisional(&self) -> Option<&Arrival> {
        let mut copies = self.provisional.copies.range(self.exclusive_sequence..);
        let (&sequence, (copy, _)) = copies.next()?;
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
            .find(|copy| !lock_order(&self.order).may_be_older(copy))
    }

    /// Removes and returns the result of [`Self::get_next_provisional`].
    pub(crate) fn pop_next_provisional(&mut self) -> Option<Arrival> {
        let sequence = self.get_next_provisional()?.sequence;
        let mut sessions = self.sessions.iter_mut();
        sessions
            .find_map(|session| session.provisional.copies.remove(&sequence))
            .map(|(copy, _)| copy)
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::NS_PER_MS;

    use super::*;
    use crate::resequencer::Release;

    #[test]
    fn copy_without_a_predecessor_releases_the_waiting_copy_from_the_other_home() {
        let create_copy = |predecessor_distance, expiry_ms, is_provisional| Arrival {
            sequence: 7,
            predecessor_distance,
            predecessor_gap_ns: 0,
            origin_ns: 0..=0,
            expiry_ns: expiry_ms * NS_PER_MS,
            is_exclusive: true,
            is_provisional,
            included_pause_ns: 0,
            payload: Default::default(),
        };
        let (mut resequencer, mut releases) = (Resequencer::default(), Vec::new());
        for copy in
            [create_copy(0, 39u64, true), create_copy(1, 40, false), create_copy(0, 39, false)]
        {
            resequencer.insert(0, u64::MAX, copy, |release| releases.push(release));
        }
        assert!(resequencer.get_next_provisional().is_none());
        assert!(
            matches!(&releases[..], [Release::Message(copy)] if copy.expiry_ns == 40 * NS_PER_MS)
        );
    }
}
