//! Duplicate elimination and ordering of one flow's messages at the receiver.

mod provisional;
mod snapshot;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use flatwire_model::timing::EGRESS_ALLOWANCE_NS;
use smallvec::SmallVec;

use self::provisional::ProvisionalCopies;
pub(crate) use self::snapshot::ResequencerSnapshot;
use crate::api::{MAX_SESSION_COUNT, RETAINED_SESSION_COUNT, SESSION_RADIUS};

/// One copy of a message, with its times on the receiver's clock.
#[derive(Clone, Debug)]
pub(crate) struct Arrival {
    pub sequence: u64,
    pub predecessor_distance: u8,
    /// Every earlier message that may still arrive expires at least this long before this one.
    pub predecessor_gap_ns: u64,
    /// Contains the time at which the message was sent.
    pub origin_ns: RangeInclusive<u64>,
    /// No later than the end of the message's bound.
    pub expiry_ns: u64,
    /// Whether the message is too recent to have reached an earlier receiver session.
    pub is_exclusive: bool,
    /// Whether `expiry_ns` may be far too early.
    pub is_provisional: bool,
    /// The most by which the path and the clock offset then make it too early, if that is known.
    pub max_age_error_ns: Option<u64>,
    /// The part of the inbox's total pause time that `expiry_ns` allows for.
    pub included_pause_ns: u64,
    pub payload: Bytes,
}

impl Arrival {
    pub(crate) fn to_gap(&self) -> Gap {
        let sequences = self.sequence..self.sequence.saturating_add(1);
        Gap { sequences, earliest_origin_ns: *self.origin_ns.start() }
    }

    /// Returns the latest time at which this message can leave the resequencer.
    pub(crate) fn get_release_ns(&self) -> u64 {
        self.expiry_ns.saturating_sub(EGRESS_ALLOWANCE_NS)
    }

    /// Returns the time at which this message stops waiting for its predecessors: when they have expired.
    fn compute_gap_timeout_ns(&self) -> u64 {
        self.get_release_ns().min(self.expiry_ns.saturating_sub(self.predecessor_gap_ns))
    }
}

/// A final decision of the resequencer. Decisions are in sequence order.
#[derive(Debug)]
pub(crate) enum Release {
    Message(Arrival),
    Gap(Gap),
}

/// Consecutive messages that this receiver session does not deliver.
#[derive(Debug)]
pub(crate) struct Gap {
    pub sequences: Range<u64>,
    /// None of the messages was sent before this time.
    pub earliest_origin_ns: u64,
}

#[derive(Debug, Default)]
struct Session {
    /// Every lower sequence number is decided. `None` before the first decision.
    next_sequence: Option<u64>,
    latest_sequence: u64,
    /// The lowest sequence number known to be exclusive, which implies the same for higher ones.
    exclusive_sequence: u64,
    /// No undecided message was sent before this time.
    earliest_origin_ns: u64,
    /// No copy of a message seen so far is within its bound after this time.
    retention_ns: u64,
    waiting: BTreeMap<u64, Arrival>,
    provisional: ProvisionalCopies,
}

impl Session {
    fn is_in_order(&self, arrival: &Arrival) -> bool {
        let predecessor = arrival.sequence.saturating_sub(arrival.predecessor_distance.into());
        arrival.predecessor_distance == 0 || self.is_decided(predecessor)
    }

    fn is_decided(&self, sequence: u64) -> bool {
        self.next_sequence.is_some_and(|next| sequence < next)
    }

    fn release(&mut self, arrival: Arrival, emit: &mut impl FnMut(Release)) {
        let gap = self.next_sequence.unwrap_or(0).max(self.exclusive_sequence)..arrival.sequence;
        if !gap.is_empty() {
            emit(Release::Gap(Gap { sequences: gap, earliest_origin_ns: self.earliest_origin_ns }));
        }
        self.earliest_origin_ns = self.earliest_origin_ns.max(*arrival.origin_ns.start());
        self.next_sequence = Some(arrival.sequence.saturating_add(1));
        self.provisional.remove_decided(arrival.sequence);
        if arrival.sequence >= self.exclusive_sequence {
            emit(Release::Message(arrival));
        }
    }

    /// Releases the waiting messages that are in order or numbered below `forced_end`.
    fn release_waiting(&mut self, forced_end: u64, emit: &mut impl FnMut(Release)) {
        while self
            .waiting
            .values()
            .next()
            .is_some_and(|first| first.sequence < forced_end || self.is_in_order(first))
            && let Some((_, arrival)) = self.waiting.pop_first()
        {
            self.release(arrival, emit);
        }
    }
}

/// Keeps order between the sender sessions and the flows of one name. A sender waits for its
/// predecessors, so this fails a message only if their homes could not tell it about them.
#[derive(Debug, Default)]
pub(crate) struct NameOrder {
    /// The latest released message.
    last_sequence: Option<u64>,
    /// No released message was sent after this time.
    latest_origin_ns: u64,
}

impl NameOrder {
    /// Returns whether the latest released message precedes `sequence` in its session, by at most `distance`.
    fn is_last_within(&self, sequence: u64, distance: u64) -> bool {
        self.last_sequence.is_some_and(|last| sequence.wrapping_sub(last) <= distance)
    }

    /// Ends the wait of `arrival` if its predecessor is released. A session that has come from another
    /// flow of the name has sent that message there.
    fn resolve_predecessor(&self, arrival: &mut Arrival) {
        if self.is_last_within(arrival.sequence, arrival.predecessor_distance.into()) {
            arrival.predecessor_distance = 0;
        }
    }

    /// Returns whether `arrival` may be older than a released message of another session or flow.
    fn may_be_older(&self, arrival: &Arrival) -> bool {
        !self.is_last_within(arrival.sequence, SESSION_RADIUS - 1)
            && *arrival.origin_ns.start() < self.latest_origin_ns
    }

    /// Turns a message into a gap if it [may be older](Self::may_be_older).
    fn check_release(&mut self, release: Release) -> Release {
        let Release::Message(arrival @ Arrival { sequence, origin_ns, .. }) = &release else {
            return release;
        };
        if self.may_be_older(arrival) {
            return Release::Gap(arrival.to_gap());
        }
        self.last_sequence = Some(*sequence);
        self.latest_origin_ns = self.latest_origin_ns.max(*origin_ns.end());
        release
    }
}

/// Merges the copies of one flow's messages from all home relays.
#[derive(Debug, Default)]
pub(crate) struct Resequencer {
    sessions: SmallVec<[Session; 1]>,
    /// Shared by all flows of the name. The mutex is never contended, and only keeps the core `Send`.
    order: Arc<Mutex<NameOrder>>,
}

fn lock_order(order: &Mutex<NameOrder>) -> MutexGuard<'_, NameOrder> {
    order.lock().expect("no holder of the lock panics")
}

impl Resequencer {
    pub(crate) fn new(order: Arc<Mutex<NameOrder>>) -> Self {
        Self { sessions: SmallVec::new(), order }
    }

    /// Adds a copy, all of whose duplicates have expired by `retention_ns`. If the message has to
    /// wait, returns the time at which the caller must call [`Self::handle_timeout`] for it.
    pub(crate) fn insert(
        &mut self,
        now_ns: u64,
        retention_ns: u64,
        mut arrival: Arrival,
        mut emit: impl FnMut(Release),
    ) -> Option<u64> {
        let sequence = arrival.sequence;
        let index = self.find_session(sequence).or_else(|| self.add_session(now_ns))?;
        let session = &mut self.sessions[index];
        let mut order = lock_order(&self.order);
        if session.next_sequence.is_none() {
            order.resolve_predecessor(&mut arrival);
        }
        let mut emit = |release| emit(order.check_release(release));
        if session.is_decided(sequence) {
            // This belongs to a later session that starts too low, or is a duplicate with a false
            // age, whose outcome is final by now. Only the first needs an answer.
            if arrival.is_exclusive && session.retention_ns < *arrival.origin_ns.start() {
                emit(Release::Gap(arrival.to_gap()));
            }
            return None;
        }
        session.latest_sequence = sequence;
        if std::mem::replace(&mut session.retention_ns, retention_ns) < now_ns {
            session.provisional = ProvisionalCopies::default();
        }
        if arrival.is_exclusive {
            session.exclusive_sequence = session.exclusive_sequence.min(sequence);
        }
        if arrival.is_provisional {
            let release_ns = arrival.get_release_ns();
            session.provisional.insert_copy(now_ns, arrival);
            let timeout_ns = session.find_copy_timeout_ns(now_ns, sequence);
            return Some(timeout_ns.map_or(release_ns, |timeout_ns| timeout_ns.min(release_ns)));
        }
        if session.is_in_order(&arrival) && session.waiting.is_empty() {
            session.release(arrival, &mut emit);
            return None;
        }
        // Each copy's expiry is a lower limit of the true one, so the latest is the best estimate.
        let mut best = arrival;
        if let Some(other) = session.waiting.remove(&sequence) {
            // Only one home may know that the predecessor precedes this receiver session.
            let is_in_order = session.is_in_order(&best) || session.is_in_order(&other);
            best = std::cmp::max_by_key(best, other, |copy| copy.expiry_ns);
            if is_in_order {
                best.predecessor_distance = 0;
            }
        }
        session.waiting.insert(sequence, best);
        session.release_waiting(0, &mut emit);
        session.waiting.get(&sequence).map(Arrival::compute_gap_timeout_ns)
    }

    /// Fails the gaps before `sequence` if that message is still waiting and can wait no longer.
    /// Returns the time of the next call for it.
    pub(crate) fn handle_timeout(
        &mut self,
        now_ns: u64,
        sequence: u64,
        mut emit: impl FnMut(Release),
    ) -> Option<u64> {
        let index = self.find_session(sequence)?;
        let session = &mut self.sessions[index];
        if let Some(arrival) = session.expire_copy(now_ns, sequence) {
            session.waiting.entry(sequence).or_insert(arrival);
        }
        let arrival = session.waiting.get(&sequence);
        if arrival.is_some_and(|arrival| arrival.compute_gap_timeout_ns() <= now_ns) {
            let mut emit = |release| emit(lock_order(&self.order).check_release(release));
            session.release_waiting(sequence.saturating_add(1), &mut emit);
        }
        session.find_copy_timeout_ns(now_ns, sequence)
    }

    /// Returns whether another flow shares the order, beside the receiver's own reference to it.
    pub(crate) fn is_order_shared(&self) -> bool {
        Arc::strong_count(&self.order) > 2
    }

    /// Releases the first messages of a session whose predecessor another flow of the name has just released.
    pub(crate) fn resume_sessions(&mut self, mut emit: impl FnMut(Release)) {
        let mut order = lock_order(&self.order);
        for session in self.sessions.iter_mut().filter(|session| session.next_sequence.is_none()) {
            let first_waiting = session.waiting.values_mut().next();
            for arrival in first_waiting.into_iter().chain(session.provisional.get_first_mut()) {
                order.resolve_predecessor(arrival);
            }
            session.release_waiting(0, &mut |release| emit(order.check_release(release)));
        }
    }

    fn find_session(&self, sequence: u64) -> Option<usize> {
        self.sessions
            .iter()
            .rposition(|session| session.latest_sequence.abs_diff(sequence) < SESSION_RADIUS)
    }

    fn add_session(&mut self, now_ns: u64) -> Option<usize> {
        self.sessions.sort_by_key(|session| session.retention_ns);
        let expired_count = self.sessions.partition_point(|session| session.retention_ns < now_ns);
        self.sessions.drain(..expired_count.saturating_sub(RETAINED_SESSION_COUNT));
        let index = self.sessions.len();
        (index < MAX_SESSION_COUNT).then(|| {
            self.sessions.reserve_exact(1);
            self.sessions.push(Session { exclusive_sequence: u64::MAX, ..Session::default() });
            index
        })
    }
}
