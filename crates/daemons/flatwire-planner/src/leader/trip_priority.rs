//! Keeps other classes out of the way of trips that are being repaired: briefly out of the log and
//! the control links, and for longer out of the reserved share, since a trip may have to wait for
//! its second step or for a hold time.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{FlowClass, FlowId, NS_PER_MS, NS_PER_S};

use super::repair_states::RepairKey;

/// How long after its first search a trip keeps other classes from the reserved share.
const PRIORITY_TIMEOUT_NS: u64 = NS_PER_S;
/// How long it postpones their searches, whose thousands of reroutes would delay its own.
const EXCLUSIVE_TIMEOUT_NS: u64 = 60 * NS_PER_MS;

#[derive(Default)]
pub(super) struct TripPriority {
    /// For each trip that has been searched and still needs a repair, the end of its priority.
    end_times_ns: BTreeMap<FlowId, u64>,
    sorted_end_times_ns: BTreeSet<(u64, FlowId)>,
    /// Whether a search has been kept from the reserved share since the last priority ended.
    has_denied_request: bool,
    /// The time until which a search has been postponed.
    resume_ns: Option<u64>,
}

impl TripPriority {
    /// Returns whether a search for `class` may start at `now_ns`.
    pub(crate) fn request_search(&mut self, now_ns: u64, class: FlowClass) -> bool {
        let resume_ns =
            self.get_end_ns().saturating_sub(PRIORITY_TIMEOUT_NS - EXCLUSIVE_TIMEOUT_NS);
        self.resume_ns = (class != FlowClass::Trip && now_ns < resume_ns).then_some(resume_ns);
        self.resume_ns.is_none()
    }

    /// Returns whether the search for `key` that starts at `now_ns` may use the reserved share.
    pub(crate) fn request_reserve(&mut self, now_ns: u64, (class, flow): RepairKey) -> bool {
        if class == FlowClass::Trip {
            let end_ns = *self.end_times_ns.entry(flow).or_insert(now_ns + PRIORITY_TIMEOUT_NS);
            self.sorted_end_times_ns.insert((end_ns, flow));
            return true;
        }
        let is_free = self.get_end_ns() <= now_ns;
        self.has_denied_request |= !is_free;
        is_free
    }

    pub(crate) fn remove_flow(&mut self, flow: FlowId) {
        if let Some(end_ns) = self.end_times_ns.remove(&flow) {
            self.sorted_end_times_ns.remove(&(end_ns, flow));
        }
    }

    /// Returns true once when the denied searches may be repeated.
    pub(crate) fn poll_end(&mut self, now_ns: u64) -> bool {
        self.resume_ns.take_if(|resume_ns| *resume_ns <= now_ns);
        let has_ended = self.has_denied_request && self.get_end_ns() <= now_ns;
        self.has_denied_request &= !has_ended;
        has_ended
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.resume_ns.into_iter().chain(self.has_denied_request.then(|| self.get_end_ns())).min()
    }

    fn get_end_ns(&self) -> u64 {
        self.sorted_end_times_ns.last().map_or(0, |&(end_ns, _)| end_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: RepairKey = (FlowClass::Trip, FlowId(1));
    const ALARM: RepairKey = (FlowClass::Alarm, FlowId(2));

    #[test]
    fn alarm_is_retried_once_the_trip_is_repaired() {
        let mut priority = TripPriority::default();
        assert!(priority.request_reserve(0, ALARM) && priority.request_reserve(0, TRIP));
        assert!(!priority.request_reserve(1, ALARM) && !priority.poll_end(1));
        priority.remove_flow(TRIP.1);
        assert!(priority.poll_end(2) && !priority.poll_end(2));
        assert!(priority.request_reserve(2, ALARM));
    }

    #[test]
    fn other_classes_wait_briefly_for_a_trip() {
        let mut priority = TripPriority::default();
        assert!(priority.request_search(0, ALARM.0) && priority.request_reserve(0, TRIP));
        assert!(priority.request_search(1, TRIP.0) && !priority.request_search(1, ALARM.0));
        assert_eq!(priority.poll_timeout(), Some(EXCLUSIVE_TIMEOUT_NS));
        assert!(priority.request_search(EXCLUSIVE_TIMEOUT_NS, ALARM.0));
    }

    #[test]
    fn retries_of_a_trip_do_not_extend_its_priority() {
        let mut priority = TripPriority::default();
        for now_ns in [0, PRIORITY_TIMEOUT_NS - 1] {
            assert!(priority.request_reserve(now_ns, TRIP));
            assert!(!priority.request_reserve(now_ns, ALARM));
        }
        assert_eq!(priority.poll_timeout(), Some(PRIORITY_TIMEOUT_NS));
        assert!(priority.request_reserve(PRIORITY_TIMEOUT_NS, ALARM));
    }
}
