//! The state of each flow that needs new routes, and the one queue that orders them. Each flow has
//! its own backoff, so flows that cannot be repaired take little time from those that can.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{FlowClass, FlowId, NS_PER_MS, NS_PER_S, RelayId};

use super::release::LINK_OUTAGE_TIMEOUT_NS;
use crate::ledger::Reservation;

const FIRST_BACKOFF_NS: u64 = 60 * NS_PER_MS;
const MAX_TRIP_BACKOFF_NS: u64 = 250 * NS_PER_MS;
const MAX_BACKOFF_NS: u64 = NS_PER_S;
/// For this long after a first failure, hold times end and failed routes time out.
const RECENT_NS: u64 = LINK_OUTAGE_TIMEOUT_NS + 2 * MAX_BACKOFF_NS;
/// The least time between two retries of the whole queue, for each flow of the first, up to `MAX_BACKOFF_NS`.
/// It exceeds a failed search several times, so links that flap leave most of the leader's time to other work.
const RETRY_INTERVAL_PER_FLOW_NS: u64 = NS_PER_MS;

/// Sorts trips first.
pub(super) type RepairKey = (FlowClass, FlowId);
/// Within a class, circuits go first, since the plan has left the free capacity for their replacements.
type QueueKey = (FlowClass, bool, FlowId);
const LEAST_KEY: QueueKey = (FlowClass::Trip, false, FlowId(0));

fn to_queue_key((class, flow): RepairKey) -> QueueKey {
    (class, !flow.is_circuit(), flow)
}

/// What a flow that needs new routes waits for, in the order of the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RepairState {
    /// Its first search since its routes failed or changed.
    Urgent,
    /// A further search.
    Due,
    /// The end of the backoff after a failed search.
    Backoff { due_ns: u64 },
    /// A release of capacity.
    Blocked,
    /// A change of the outages or the network, since even idle links offer no route.
    Infeasible,
    /// The time at which the homes of its clients are checked again.
    Waiting { due_ns: u64 },
    /// The end of a query to `relay`, a home of its clients.
    AwaitingAnswer { relay: RelayId },
    /// The result of its search, or the commit of its reroute.
    InProgress,
}

/// What a search for a flow saw.
#[derive(Clone, Copy)]
pub(super) struct SearchConditions {
    /// The flow's routes in service.
    pub live_route_count: usize,
    /// The value of [`RepairStates::get_release_count`].
    pub release_count: u64,
}

/// The failed searches since the flow's routes last changed.
#[derive(Clone, Copy)]
pub(super) struct Failures {
    pub first_ns: u64,
    backoff_ns: u64,
    pub last_conditions: SearchConditions,
    has_checked_homes: bool,
    /// The earliest time of a search for other flows that make room for it.
    pub next_move_ns: u64,
}

struct Entry {
    class: FlowClass,
    state: RepairState,
    failures: Option<Failures>,
    /// The routes that a proposed reroute has added to the speculative ledger.
    added: Option<Reservation>,
}

#[derive(Default)]
pub(super) struct RepairStates {
    entries: BTreeMap<FlowId, Entry>,
    /// Holds each entry once, under its state.
    queue: BTreeSet<(RepairState, QueueKey)>,
    in_progress_count: usize,
    release_count: u64,
    /// The first of the states whose flows become due at `next_retry_ns`. The last is [`RepairState::Infeasible`].
    pending_retry: Option<RepairState>,
    next_retry_ns: u64,
}

impl RepairStates {
    /// Returns the first flow whose state is `least` or later.
    pub(crate) fn find_first(&self, least: RepairState) -> Option<(RepairState, RepairKey)> {
        let &(state, (class, _, flow)) = self.queue.range((least, LEAST_KEY)..).next()?;
        Some((state, (class, flow)))
    }

    pub(crate) fn get_state(&self, flow: FlowId) -> Option<RepairState> {
        self.entries.get(&flow).map(|entry| entry.state)
    }

    pub(crate) fn get_failures(&self, flow: FlowId) -> Option<Failures> {
        self.entries.get(&flow)?.failures
    }

    pub(crate) fn count_flows(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn count_in_progress(&self) -> usize {
        self.in_progress_count
    }

    pub(crate) fn get_release_count(&self) -> u64 {
        self.release_count
    }

    pub(crate) fn set_state(&mut self, key: RepairKey, state: RepairState) {
        self.move_entry(key, state);
    }

    /// Deletes the failures of `flow`, and its entry unless it is in progress.
    pub(crate) fn reset_flow(&mut self, flow: FlowId) {
        match self.entries.get_mut(&flow) {
            Some(entry) if entry.state == RepairState::InProgress => entry.failures = None,
            _ => drop(self.remove_flow(flow)),
        }
    }

    /// Deletes `flow`, and returns the routes that its reroute added.
    pub(crate) fn remove_flow(&mut self, flow: FlowId) -> Option<Reservation> {
        self.take_entry(flow)?.added
    }

    pub(crate) fn start_reroute(&mut self, key: RepairKey, added: Reservation) {
        let entry = self.move_entry(key, RepairState::InProgress);
        (entry.failures, entry.added) = (None, Some(added));
    }

    /// Schedules the search that follows a failed one. The first is due at once.
    pub(crate) fn record_failure(
        &mut self,
        now_ns: u64,
        key: RepairKey,
        conditions: SearchConditions,
    ) {
        let previous = self.get_failures(key.1);
        let first_ns = previous.map_or(now_ns, |failures| failures.first_ns);
        let is_recent_trip = key.0 == FlowClass::Trip && now_ns < first_ns + RECENT_NS;
        let max_ns = if is_recent_trip { MAX_TRIP_BACKOFF_NS } else { MAX_BACKOFF_NS };
        let backoff_ns = previous
            .map_or(0, |failures| (2 * failures.backoff_ns).clamp(FIRST_BACKOFF_NS, max_ns));
        let state = match previous {
            Some(_) => RepairState::Backoff { due_ns: now_ns + backoff_ns },
            None => RepairState::Due,
        };
        let has_checked_homes = previous.is_some_and(|failures| failures.has_checked_homes);
        let next_move_ns = previous.map_or(0, |failures| failures.next_move_ns);
        self.move_entry(key, state).failures = Some(Failures {
            first_ns,
            backoff_ns,
            last_conditions: conditions,
            has_checked_homes,
            next_move_ns,
        });
    }

    /// Makes the flow of `key` due and returns true, once after each change of its routes. A search for it has failed.
    pub(crate) fn request_home_check(&mut self, key: RepairKey) -> bool {
        let failures = self.entries.get_mut(&key.1).and_then(|entry| entry.failures.as_mut());
        let is_first = failures
            .is_some_and(|failures| !std::mem::replace(&mut failures.has_checked_homes, true));
        if is_first {
            self.set_state(key, RepairState::Due);
        }
        is_first
    }

    /// Allows `flow` no further search for moves before `next_move_ns`. Returns false unless its search has failed.
    pub(crate) fn postpone_moves(&mut self, flow: FlowId, next_move_ns: u64) -> bool {
        let failures = self.entries.get_mut(&flow).and_then(|entry| entry.failures.as_mut());
        failures.map(|failures| failures.next_move_ns = next_move_ns).is_some()
    }

    pub(crate) fn record_release(&mut self) {
        self.release_count += 1;
        self.make_due(RepairState::Blocked, RepairState::Blocked);
    }

    /// Ends every wait after a failed search, because a link or the reserved share has become usable.
    pub(crate) fn end_backoffs(&mut self) {
        self.release_count += 1;
        self.request_retry(RepairState::Backoff { due_ns: 0 });
    }

    pub(crate) fn retry_infeasible(&mut self) {
        self.request_retry(RepairState::Infeasible);
    }

    /// Retries the flows in the states from `first` to [`RepairState::Infeasible`]: trips and flows without
    /// a route in service at once, and the others in [`Self::handle_timeout`].
    fn request_retry(&mut self, first: RepairState) {
        self.pending_retry = Some(self.pending_retry.map_or(first, |state| state.min(first)));
        let waiting = self.queue.range((first, LEAST_KEY)..);
        let keys = waiting
            .take_while(|(state, _)| *state <= RepairState::Infeasible)
            .map(|&(_, (class, _, flow))| (class, flow));
        let is_urgent = |&(class, flow): &RepairKey| {
            class == FlowClass::Trip
                || (self.get_failures(flow))
                    .is_none_or(|failures| failures.last_conditions.live_route_count == 0)
        };
        for key in Vec::from_iter(keys.filter(is_urgent)) {
            self.set_state(key, RepairState::Due);
        }
    }

    /// For each relay that is not `is_pending`, makes the first `max_count` flows due that await its answer.
    pub(crate) fn resume_answered_flows(
        &mut self,
        max_count: usize,
        is_pending: impl Fn(RelayId) -> bool,
    ) {
        let mut least = RepairState::AwaitingAnswer { relay: RelayId(0) };
        while let Some((state @ RepairState::AwaitingAnswer { relay }, _)) = self.find_first(least)
        {
            for _ in 0..if is_pending(relay) { 0 } else { max_count } {
                let Some((_, key)) = self.find_first(state).filter(|first| first.0 == state) else {
                    break;
                };
                self.set_state(key, RepairState::Due);
            }
            least = RepairState::AwaitingAnswer { relay: RelayId(relay.0 + 1) };
        }
    }

    pub(crate) fn handle_timeout(&mut self, now_ns: u64) {
        if let Some(first) = self.pending_retry.take_if(|_| self.next_retry_ns <= now_ns) {
            let flow_count = self.make_due(first, RepairState::Infeasible);
            self.next_retry_ns =
                now_ns + (flow_count * RETRY_INTERVAL_PER_FLOW_NS).min(MAX_BACKOFF_NS);
        }
        self.make_due(RepairState::Waiting { due_ns: 0 }, RepairState::Waiting { due_ns: now_ns });
        while let Some((due_ns, key)) = self.find_backoff().filter(|(due_ns, _)| *due_ns <= now_ns)
        {
            // A search may also succeed because a failed route has timed out.
            let is_useful = self.get_failures(key.1).is_none_or(|failures| {
                failures.last_conditions.release_count < self.release_count
                    || due_ns <= failures.first_ns + RECENT_NS
            });
            self.set_state(key, if is_useful { RepairState::Due } else { RepairState::Blocked });
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let waiting_ns = match self.find_first(RepairState::Waiting { due_ns: 0 }) {
            Some((RepairState::Waiting { due_ns }, _)) => Some(due_ns),
            _ => None,
        };
        let retry_ns = self.pending_retry.map(|_| self.next_retry_ns);
        let backoff_ns = self.find_backoff().map(|(due_ns, _)| due_ns);
        [backoff_ns, waiting_ns, retry_ns].into_iter().flatten().min()
    }

    fn find_backoff(&self) -> Option<(u64, RepairKey)> {
        match self.find_first(RepairState::Backoff { due_ns: 0 })? {
            (RepairState::Backoff { due_ns }, key) => Some((due_ns, key)),
            _ => None,
        }
    }

    /// Moves the flows in the states from `first` to `last` to [`RepairState::Due`], and returns their number.
    fn make_due(&mut self, first: RepairState, last: RepairState) -> u64 {
        let mut flow_count = 0;
        while let Some((_, key)) = self.find_first(first).filter(|(state, _)| *state <= last) {
            self.set_state(key, RepairState::Due);
            flow_count += 1;
        }
        flow_count
    }

    fn take_entry(&mut self, flow: FlowId) -> Option<Entry> {
        let entry = self.entries.remove(&flow)?;
        self.queue.remove(&(entry.state, to_queue_key((entry.class, flow))));
        self.in_progress_count -= usize::from(entry.state == RepairState::InProgress);
        Some(entry)
    }

    fn move_entry(&mut self, key: RepairKey, state: RepairState) -> &mut Entry {
        let entry = self.take_entry(key.1).unwrap_or(Entry {
            class: key.0,
            state,
            failures: None,
            added: None,
        });
        self.queue.insert((state, to_queue_key(key)));
        self.in_progress_count += usize::from(state == RepairState::InProgress);
        self.entries.entry(key.1).or_insert(Entry { state, ..entry })
    }
}

#[cfg(test)]
mod tests {
    use super::RepairState::*;
    use super::*;

    const TRIP: RepairKey = (FlowClass::Trip, FlowId(2));
    const ALARM: RepairKey = (FlowClass::Alarm, FlowId(1));

    #[test]
    fn first_searches_precede_retries_and_trips_precede_alarms() {
        let mut states = RepairStates::default();
        [ALARM, TRIP].into_iter().for_each(|key| states.set_state(key, Urgent));
        assert_eq!(states.find_first(Urgent), Some((Urgent, TRIP)));
        states.record_failure(0, TRIP, SearchConditions { live_route_count: 1, release_count: 0 });
        assert_eq!(states.find_first(Urgent), Some((Urgent, ALARM)));
        assert_eq!(states.get_state(TRIP.1), Some(Due));
    }

    #[test]
    fn circuits_precede_the_online_flows_of_their_class() {
        let (mut states, circuit) = (RepairStates::default(), (FlowClass::Trip, FlowId(u64::MAX)));
        [TRIP, circuit].into_iter().for_each(|key| states.set_state(key, Urgent));
        assert_eq!(states.find_first(Urgent), Some((Urgent, circuit)));
    }

    /// Returns the number of searches for each flow of `keys` in 10 s, in which a link returns every 50 ms.
    /// Each search fails.
    fn count_searches(keys: &[RepairKey], live_route_count: usize) -> BTreeMap<RepairKey, usize> {
        let (mut states, mut counts) = (RepairStates::default(), BTreeMap::new());
        keys.iter().for_each(|&key| states.set_state(key, Urgent));
        for now_ns in (0..200).map(|index| index * 50 * NS_PER_MS) {
            states.end_backoffs();
            states.handle_timeout(now_ns);
            while let Some((Urgent | Due, key)) = states.find_first(Urgent) {
                *counts.entry(key).or_default() += 1;
                let release_count = states.get_release_count();
                let conditions = SearchConditions { live_route_count, release_count };
                states.record_failure(now_ns, key, conditions);
            }
        }
        counts
    }

    #[test]
    fn returning_links_retry_a_long_queue_only_for_trips_and_flows_that_are_down() {
        let alarms = (10..1_010).map(|flow| (FlowClass::Alarm, FlowId(flow)));
        let keys = Vec::from_iter(alarms.chain([ALARM, TRIP]));
        let counts = count_searches(&keys, 1);
        assert!((10..=25).contains(&counts[&ALARM]), "the alarm has {} searches", counts[&ALARM]);
        assert!(counts[&TRIP] >= 200);
        assert!(count_searches(&keys, 0)[&ALARM] >= 200);
        assert!(count_searches(&[ALARM], 1)[&ALARM] >= 200);
    }

    #[test]
    fn flow_that_keeps_failing_waits_for_a_release() {
        let (mut states, mut now_ns) = (RepairStates::default(), 0);
        while states.get_state(ALARM.1) != Some(Blocked) {
            let conditions = SearchConditions { live_route_count: 1, release_count: 0 };
            states.record_failure(now_ns, ALARM, conditions);
            now_ns = states.poll_timeout().unwrap_or(now_ns);
            states.handle_timeout(now_ns);
        }
        assert!((RECENT_NS..=RECENT_NS + MAX_BACKOFF_NS).contains(&now_ns));
        states.record_release();
        assert_eq!(states.get_state(ALARM.1), Some(Due));
    }
}
