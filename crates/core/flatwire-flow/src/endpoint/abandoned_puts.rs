//! Decides when a put asks the planners to cancel the puts that the client has abandoned.
//!
//! A cancellation makes every put of the endpoint stale, so two rules keep cancellations from starving those.
//! A put that repeats an abandoned one needs none, since its own answer makes the earlier attempts stale.
//! A cancellation waits until each put that the previous one has made stale has had another attempt answered.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{ExpectedRevision, FlowChange, FlowId, FlowPut};

use crate::api::RequestId;

#[derive(Debug, Default)]
pub(super) struct AbandonedPuts {
    /// The condition of the next attempt of any put.
    expected: ExpectedRevision,
    /// By name, the abandoned changes that no put repeats and no cancellation covers.
    changes: BTreeMap<String, Vec<FlowChange<String>>>,
    /// Whether a cancellation must precede the puts that are submitted from now on.
    is_cancellation_due: bool,
    /// The puts that are not sent before that cancellation starts.
    held_requests: BTreeSet<RequestId>,
    /// The revision that the latest cancellation has returned.
    cancellation_revision: u64,
    /// The puts that a cancellation has made stale, until their next attempt ends.
    interrupted_requests: BTreeSet<RequestId>,
}

impl AbandonedPuts {
    pub(super) fn get_expected_revision(&self) -> ExpectedRevision {
        self.expected
    }

    /// Records that an attempt of `put` may take effect although no request awaits it.
    pub(super) fn insert_put(&mut self, put: &FlowPut<String>) {
        // The revision does not rise during a cancellation, which therefore covers every attempt so far.
        if !self.expected.cancels_puts && !self.is_cancellation_due {
            let changes = self.changes.entry(put.name.clone()).or_default();
            if !changes.contains(&put.change) {
                changes.push(put.change.clone());
            }
        }
    }

    /// Registers the new `request`, and returns whether its `put` repeats an abandoned one.
    pub(super) fn handle_submission(&mut self, request: RequestId, put: &FlowPut<String>) -> bool {
        let is_repetition = self.changes.len() == 1
            && self.changes.get(&put.name).is_some_and(|changes| changes.iter().eq([&put.change]));
        let has_abandoned_put = !std::mem::take(&mut self.changes).is_empty();
        if has_abandoned_put && !is_repetition || self.is_cancellation_due {
            self.hold_request(request);
        }
        is_repetition
    }

    /// Makes the next attempt of `request` ask for a cancellation.
    pub(super) fn hold_request(&mut self, request: RequestId) {
        if !self.expected.cancels_puts {
            self.is_cancellation_due = true;
            self.held_requests.insert(request);
        }
    }

    pub(super) fn is_held(&self, request: RequestId) -> bool {
        self.held_requests.contains(&request)
    }

    /// Starts the due cancellation if it may, and returns the puts that have waited for it.
    pub(super) fn poll_cancellation(&mut self) -> BTreeSet<RequestId> {
        if !self.is_cancellation_due || !self.interrupted_requests.is_empty() {
            return BTreeSet::new();
        }
        (self.is_cancellation_due, self.expected.cancels_puts) = (false, true);
        self.changes.clear();
        std::mem::take(&mut self.held_requests)
    }

    pub(super) fn handle_grant(&mut self, flow: FlowId) {
        self.expected.observe_grant(flow);
    }

    /// Takes the ledger's `revision` from the answer that the attempt of `request` with `sent` is stale.
    pub(super) fn handle_stale_attempt(
        &mut self,
        request: RequestId,
        sent: ExpectedRevision,
        revision: u64,
    ) {
        let was_cancelling = self.expected.cancels_puts;
        self.expected.observe_stale_attempt(sent, revision);
        if was_cancelling && !self.expected.cancels_puts {
            self.cancellation_revision = revision;
        }
        if sent.revision < self.cancellation_revision {
            self.interrupted_requests.insert(request);
        }
    }

    /// Records that the outstanding attempt of `request` has an answer, or will get none.
    pub(super) fn finish_attempt(&mut self, request: RequestId) {
        self.interrupted_requests.remove(&request);
    }

    pub(super) fn remove_request(&mut self, request: RequestId) {
        self.finish_attempt(request);
        self.held_requests.remove(&request);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_close(name: &str) -> FlowPut<String> {
        let (name, change, expected) = (name.into(), FlowChange::Close(None), Default::default());
        FlowPut { name, change, expected, request_id: None, is_sole_home: false }
    }

    #[test]
    fn put_cancels_unless_it_repeats_the_only_abandoned_one() {
        for (names, is_expected) in [(&["a"][..], false), (&["b"], true), (&["a", "b"], true)] {
            let mut puts = AbandonedPuts::default();
            names.iter().for_each(|name| puts.insert_put(&create_close(name)));
            puts.handle_submission(RequestId(0), &create_close("a"));
            puts.poll_cancellation();
            assert_eq!(puts.get_expected_revision().cancels_puts, is_expected, "names = {names:?}");
        }
    }
}
