//! When to search again for the flows for which nothing fitted. Each flow has its own backoff, so
//! flows that cannot be repaired take little time from those that can.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{FlowClass, FlowId, NS_PER_MS, NS_PER_S};

use super::release::LINK_OUTAGE_TIMEOUT_NS;

const FIRST_BACKOFF_NS: u64 = 60 * NS_PER_MS;
const MAX_TRIP_BACKOFF_NS: u64 = 250 * NS_PER_MS;
const MAX_BACKOFF_NS: u64 = NS_PER_S;
/// For this long after a first failure, hold times end and failed routes time out.
const RECENT_NS: u64 = LINK_OUTAGE_TIMEOUT_NS + 2 * MAX_BACKOFF_NS;

/// Sorts trips first.
pub(super) type RepairKey = (FlowClass, FlowId);

struct Retry {
    first_failure_ns: u64,
    backoff_ns: u64,
    due_ns: u64,
    /// The flow's routes in service at its last search.
    live_route_count: usize,
    /// [`RetryQueue::release_count`] at its last search.
    release_count: u64,
}

#[derive(Default)]
pub(super) struct RetryQueue {
    flows: BTreeMap<RepairKey, Retry>,
    timers: BTreeSet<(u64, RepairKey)>,
    /// Flows whose backoff has elapsed, with no capacity released since their last search.
    blocked: BTreeSet<RepairKey>,
    /// Flows that have no repair on idle links, and wait for a change of the outages.
    infeasible: BTreeSet<RepairKey>,
    pub due: BTreeSet<RepairKey>,
    pub release_count: u64,
}

impl RetryQueue {
    /// Schedules the search that follows a failed one. The first is due at once.
    pub fn insert_failure(
        &mut self,
        now_ns: u64,
        key: RepairKey,
        live_route_count: usize,
        release_count: u64,
    ) {
        let previous = self.flows.get(&key);
        let first_failure_ns = previous.map_or(now_ns, |retry| retry.first_failure_ns);
        let previous = previous.map(|retry| retry.backoff_ns);
        self.remove_flow(key);
        let is_recent_trip = key.0 == FlowClass::Trip && now_ns < first_failure_ns + RECENT_NS;
        let max_ns = if is_recent_trip { MAX_TRIP_BACKOFF_NS } else { MAX_BACKOFF_NS };
        let backoff_ns =
            previous.map_or(0, |backoff_ns| (2 * backoff_ns).clamp(FIRST_BACKOFF_NS, max_ns));
        let due_ns = now_ns + backoff_ns;
        let retry = Retry { first_failure_ns, backoff_ns, due_ns, live_route_count, release_count };
        self.flows.insert(key, retry);
        match previous {
            Some(_) => self.timers.insert((due_ns, key)),
            None => self.due.insert(key),
        };
    }

    /// Cancels the scheduled search for `key` until [`Self::retry_infeasible`].
    pub fn mark_infeasible(&mut self, key: RepairKey) {
        self.cancel_search(key);
        self.infeasible.insert(key);
    }

    pub fn retry_infeasible(&mut self) {
        self.due.append(&mut self.infeasible);
    }

    pub fn remove_flow(&mut self, key: RepairKey) {
        self.cancel_search(key);
        self.flows.remove(&key);
    }

    fn cancel_search(&mut self, key: RepairKey) {
        if let Some(retry) = self.flows.get(&key) {
            self.timers.remove(&(retry.due_ns, key));
            self.blocked.remove(&key);
            self.infeasible.remove(&key);
            self.due.remove(&key);
        }
    }

    /// Returns the number of routes that were in service when the last search for `key` failed.
    pub fn get_live_route_count(&self, key: RepairKey) -> Option<usize> {
        self.flows.get(&key).map(|retry| retry.live_route_count)
    }

    /// Returns the time since the first failed search for `key`.
    pub fn get_wait_ns(&self, now_ns: u64, key: RepairKey) -> Option<u64> {
        self.flows.get(&key).map(|retry| now_ns - retry.first_failure_ns)
    }

    pub fn note_release(&mut self) {
        self.release_count += 1;
        self.due.extend(std::mem::take(&mut self.blocked));
    }

    /// Ends every backoff, because a link or the reserved share has become usable.
    pub fn end_backoffs(&mut self) {
        self.note_release();
        self.due.extend(std::mem::take(&mut self.timers).into_iter().map(|(_, key)| key));
    }

    pub fn handle_timeout(&mut self, now_ns: u64) {
        while self.poll_timeout().is_some_and(|due_ns| due_ns <= now_ns)
            && let Some((_, key)) = self.timers.pop_first()
        {
            let Retry { first_failure_ns, due_ns, release_count, .. } = self.flows[&key];
            // A search may also succeed because a failed route has timed out.
            let is_useful =
                release_count < self.release_count || due_ns <= first_failure_ns + RECENT_NS;
            if is_useful { &mut self.due } else { &mut self.blocked }.insert(key);
        }
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.timers.first().map(|(due_ns, _)| *due_ns)
    }
}
