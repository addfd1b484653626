//! Copies whose age may be far too high: spare copies, and those from a route with a fault.
//!
//! An age is an upper bound, so it proves that a message is fresh, and never that one is stale. Such
//! a copy therefore decides nothing until the application takes it. If it expires first, the
//! receiver continues as if it had never arrived.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use flatwire_model::timing::EGRESS_ALLOWANCE_NS;

use super::{Arrival, Resequencer, Session, lock_order};

#[derive(Debug)]
struct ProvisionalCopy {
    arrival: Arrival,
    /// By this time a healthy route has supplied the message.
    due_ns: u64,
    /// By now it would also have supplied the predecessors, so the copy no longer waits for them.
    has_overdue_predecessors: bool,
}

impl ProvisionalCopy {
    fn compute_gap_timeout_ns(&self) -> u64 {
        self.due_ns.saturating_sub(self.arrival.predecessor_gap_ns)
    }
}

/// The provisional copies of one sender session's undecided messages.
#[derive(Debug, Default)]
pub(super) struct ProvisionalCopies {
    copies: BTreeMap<u64, ProvisionalCopy>,
    /// By this time a healthy route has supplied an undecided message, according to the expired copies.
    decision_due_ns: Option<u64>,
}

impl ProvisionalCopies {
    /// Keeps the better of `arrival` and an earlier copy.
    pub(super) fn insert_copy(&mut self, now_ns: u64, arrival: Arrival) {
        let bound_ns = arrival.expiry_ns.saturating_sub(*arrival.origin_ns.start());
        // The message was sent before `now_ns`, whatever its age says.
        let due_ns = (now_ns + bound_ns)
            .saturating_sub(EGRESS_ALLOWANCE_NS)
            .min(arrival.expiry_ns.saturating_add(arrival.max_age_error_ns.unwrap_or(u64::MAX)));
        let copy = match self.copies.entry(arrival.sequence) {
            Entry::Vacant(entry) => {
                entry.insert(ProvisionalCopy { arrival, due_ns, has_overdue_predecessors: false })
            }
            Entry::Occupied(entry) => {
                let copy = entry.into_mut();
                copy.due_ns = copy.due_ns.min(due_ns);
                if copy.arrival.expiry_ns < arrival.expiry_ns {
                    copy.arrival = arrival;
                }
                copy
            }
        };
        copy.has_overdue_predecessors = copy.compute_gap_timeout_ns() <= now_ns;
    }

    pub(super) fn get_first_mut(&mut self) -> Option<&mut Arrival> {
        self.copies.values_mut().next().map(|copy| &mut copy.arrival)
    }

    /// Removes the copies up to `sequence`.
    pub(super) fn remove_decided(&mut self, sequence: u64) {
        self.decision_due_ns = None;
        self.copies.extract_if(..=sequence, |_, _| true).for_each(drop);
    }
}

impl Session {
    /// Returns the next time after `now_ns` at which [`Self::expire_copy`] has work for `sequence`.
    pub(super) fn find_copy_timeout_ns(&self, now_ns: u64, sequence: u64) -> Option<u64> {
        let copy = self.provisional.copies.get(&sequence)?;
        let gap_timeout_ns = (!self.is_ready(copy)).then(|| copy.compute_gap_timeout_ns());
        let timeouts_ns = [copy.arrival.get_release_ns(), copy.arrival.expiry_ns];
        timeouts_ns.into_iter().chain(gap_timeout_ns).filter(|&time_ns| time_ns > now_ns).min()
    }

    /// Removes the copy of `sequence` if it can wait no longer. Returns it if no route is healthy:
    /// it must then end its gap, or one lost message would stop a steady stream for good.
    pub(super) fn expire_copy(&mut self, now_ns: u64, sequence: u64) -> Option<Arrival> {
        let copy = self.provisional.copies.get_mut(&sequence)?;
        copy.has_overdue_predecessors = copy.compute_gap_timeout_ns() <= now_ns;
        let copy = &self.provisional.copies[&sequence];
        if now_ns < copy.arrival.get_release_ns() {
            return None;
        }
        let due_ns = if self.is_in_order(&copy.arrival) {
            copy.due_ns
        } else {
            copy.compute_gap_timeout_ns()
        };
        let is_expired = copy.arrival.expiry_ns <= now_ns;
        let decision_due_ns = self.provisional.decision_due_ns.get_or_insert(u64::MAX);
        *decision_due_ns = due_ns.min(*decision_due_ns);
        let is_due = *decision_due_ns <= now_ns;
        if !is_due && !is_expired {
            return None;
        }
        self.provisional.copies.remove(&sequence).filter(|_| is_due).map(|copy| copy.arrival)
    }

    fn is_ready(&self, copy: &ProvisionalCopy) -> bool {
        copy.has_overdue_predecessors || self.is_in_order(&copy.arrival)
    }

    /// Returns the provisional copy of the next message in order.
    fn get_next_provisional(&self) -> Option<&Arrival> {
        let mut copies = self.provisional.copies.range(self.exclusive_sequence..);
        let (&sequence, copy) = copies.next()?;
        let is_first = self.waiting.keys().next().is_none_or(|&first| sequence <= first);
        (is_first && self.is_ready(copy)).then_some(&copy.arrival)
    }
}

impl Resequencer {
    /// Returns a provisional copy whose release would fail no message that is owed.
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
            .map(|copy| Arrival { predecessor_distance: 0, ..copy.arrival })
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
            max_age_error_ns: None,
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
