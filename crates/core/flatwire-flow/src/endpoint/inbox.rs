//! Ordered messages that wait for the application, or for another receiver session to end.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use flatwire_model::{ClockPause, ClockPauses, FlowClass, FlowId};
use rustc_hash::FxBuildHasher;

use super::Delivery;
use super::acknowledger::Acknowledger;
use super::expiry_queue::ExpiryQueue;
use super::lease::Lease;
use crate::api::IncomingFlow;
use crate::clock::compute_drift_ns;
use crate::resequencer::{Arrival, Gap, Release};
use crate::timers::LEASE_NS;

/// Further failures without a valid lease are never reported, so their outcome is `Unconfirmed`.
const MAX_WITHHELD_COUNT: usize = 65_536;

#[derive(Debug)]
pub(super) struct Entry {
    pub flow: Arc<IncomingFlow>,
    pub arrival: Arrival,
    /// Set for a provisional copy that the resequencer has not released. Its expiry fails no message.
    pub listing_index: Option<u64>,
}

/// Messages leave when they expire, so a stalled application holds at most one bound's duration of
/// admitted traffic.
#[derive(Debug, Default)]
pub(super) struct Inbox {
    /// The trips, which the application takes first, and the messages of the other classes. A trip
    /// joins the latter while a message of its name waits there.
    queues: [ExpiryQueue<Entry>; 2],
    pub lease: Lease,
    /// Another receiver session may have got the messages that originated before this time.
    exclusive_ns: Option<i64>,
    /// Messages by the time from which no other session can take a message of their flow.
    held_messages: BTreeMap<u64, Vec<Entry>>,
    /// The latest key of `held_messages` of each stream, until no message is held.
    stream_releases_ns: BTreeMap<u64, u64>,
    /// Messages that failed without a valid lease, and that a successor may therefore have taken.
    withheld_failures: Vec<(FlowId, Gap)>,
    pub acknowledger: Acknowledger,
    /// Shorten the lives of the messages that arrived before them.
    pub clock_pauses: ClockPauses,
    /// The `until_ns` of the latest of them.
    last_pause_ns: u64,
}

fn compute_expiry_ns(clock_pauses: &ClockPauses, arrival: &Arrival) -> u64 {
    let missing_ns =
        clock_pauses.get_missing_ns(*arrival.origin_ns.end(), arrival.included_pause_ns);
    arrival.expiry_ns.saturating_sub(missing_ns)
}

/// Identifies the flows of one name, which keep their order. A collision only adds a constraint.
fn compute_stream(flow: &IncomingFlow) -> u64 {
    FxBuildHasher.hash_one((&flow.source, &flow.name))
}

impl Inbox {
    pub(crate) fn push(&mut self, now_ns: u64, flow: &Arc<IncomingFlow>, release: Release) {
        self.release_held_messages(now_ns);
        match release {
            Release::Message(arrival) => self
                .insert_message(now_ns, Entry { flow: flow.clone(), arrival, listing_index: None }),
            Release::Gap(gap) => self.fail_messages(now_ns, flow.flow, gap),
        }
    }

    pub(crate) fn push_entry(&mut self, now_ns: u64, entry: Entry) {
        self.release_held_messages(now_ns);
        self.insert_message(now_ns, entry);
    }

    /// Records that a home may have served another session until `exclusive_ns`.
    pub(crate) fn raise_exclusive_time(&mut self, now_ns: u64, exclusive_ns: i64) {
        if self.exclusive_ns < Some(exclusive_ns) {
            self.exclusive_ns = Some(exclusive_ns);
            self.stream_releases_ns.clear();
            let held = std::mem::take(&mut self.held_messages).into_values().flatten();
            let queues = std::mem::take(&mut self.queues).into_iter();
            for entry in queues.flat_map(ExpiryQueue::into_items).chain(held) {
                self.insert_message(now_ns, entry);
            }
        }
    }

    pub(crate) fn add_pause(&mut self, pause: ClockPause) {
        self.last_pause_ns = self.last_pause_ns.max(pause.until_ns);
        self.clock_pauses.add_pause(ClockPause { until_ns: self.last_pause_ns, ..pause });
    }

    pub(crate) fn has_message(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    /// Like `!has_message`, and no message is held either.
    pub(crate) fn is_empty(&self) -> bool {
        !self.has_message() && self.held_messages.is_empty()
    }

    pub(crate) fn get_exclusive_ns(&self) -> Option<i64> {
        self.exclusive_ns
    }

    /// Removes the next entry that can be delivered, and also returns its `listing_index`. A
    /// provisional copy must leave the application `forwarding_ns` to pass it on.
    pub(crate) fn take_message(
        &mut self,
        now_ns: u64,
        forwarding_ns: u64,
    ) -> Option<(Delivery, Option<u64>)> {
        if !self.lease.is_valid(now_ns) {
            return None;
        }
        self.release_held_messages(now_ns);
        self.expire_messages(now_ns);
        loop {
            let entry = self.queues.iter_mut().find_map(|queue| queue.pop_front(now_ns))?;
            let remaining_ns =
                compute_expiry_ns(&self.clock_pauses, &entry.arrival).saturating_sub(now_ns);
            if remaining_ns > entry.listing_index.map_or(0, |_| forwarding_ns) {
                let Entry { flow, arrival: Arrival { sequence, payload, .. }, listing_index } =
                    entry;
                let age_ns = flow.bound_ns.saturating_sub(remaining_ns);
                return Some((Delivery { flow, sequence, age_ns, payload }, listing_index));
            }
            self.fail_entry(now_ns, entry);
        }
    }

    /// Needs no lease: no other session can take a message that `take_message` has returned.
    pub(crate) fn acknowledge_message(
        &mut self,
        now_ns: u64,
        delivery: &Delivery,
        is_delivered: bool,
    ) {
        let Delivery { flow, sequence, .. } = delivery;
        let sequences = *sequence..sequence.saturating_add(1);
        self.acknowledger.acknowledge_messages(now_ns, flow.flow, sequences, now_ns, is_delivered);
        // The egress logs the arrival of this acknowledgement as the time of delivery.
        self.acknowledger.is_flush_due |= flow.class == FlowClass::Trip;
    }

    pub(crate) fn handle_timeout(&mut self, now_ns: u64) {
        self.release_held_messages(now_ns);
        if self.lease.is_valid(now_ns) {
            for (flow, gap) in std::mem::take(&mut self.withheld_failures) {
                self.fail_messages(now_ns, flow, gap);
            }
        }
        self.expire_messages(now_ns);
        self.acknowledger.check_flush(now_ns);
    }

    /// Drops the messages without a statement, since a later session may deliver them.
    pub(crate) fn discard_messages(&mut self) {
        self.queues = Default::default();
        self.held_messages.clear();
        self.withheld_failures.clear();
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let expiries = self.queues.iter().filter_map(ExpiryQueue::get_first_expiry_ns);
        let release_ns = self.held_messages.keys().next().copied();
        expiries.chain(release_ns).chain(self.acknowledger.poll_timeout()).min()
    }

    /// Returns the time until which `arrival` is held, or `None` if it precedes `exclusive_ns`.
    fn compute_release_ns(&self, flow: &IncomingFlow, arrival: &Arrival) -> Option<u64> {
        let origin_ns = *arrival.origin_ns.start() as i64;
        let exclusive_ns = self.exclusive_ns.filter(|&exclusive_ns| exclusive_ns <= origin_ns)?;
        // By then the other sessions' messages have expired, or their leases have.
        let hold_ns = flow.bound_ns.min(LEASE_NS);
        Some(hold_ns.saturating_add_signed(exclusive_ns + compute_drift_ns(hold_ns)))
    }

    /// Drops a message from before `exclusive_ns` without a statement, and queues or holds any other.
    fn insert_message(&mut self, now_ns: u64, entry: Entry) {
        let Entry { flow, arrival, .. } = &entry;
        let Some(mut release_ns) = self.compute_release_ns(flow, arrival) else { return };
        let stream = compute_stream(flow);
        // An earlier flow of the name may have a longer bound, and so a longer hold.
        release_ns =
            self.stream_releases_ns.get(&stream).map_or(release_ns, |&ns| ns.max(release_ns));
        if now_ns < release_ns {
            self.stream_releases_ns.insert(stream, release_ns);
            self.held_messages.entry(release_ns).or_default().push(entry);
        } else {
            self.queue_message(now_ns, stream, entry);
        }
    }

    fn queue_message(&mut self, now_ns: u64, stream: u64, entry: Entry) {
        let (class, [trips, others]) = (entry.flow.class, &mut self.queues);
        let has_priority = class == FlowClass::Trip && !others.has_stream(stream);
        let queue = if has_priority { trips } else { others };
        queue.push(now_ns, stream, class, entry.arrival.expiry_ns, entry);
    }

    /// Must precede each decision about a message, since it also applies the lease's `exclusive_ns`.
    fn release_held_messages(&mut self, now_ns: u64) {
        if let Some(exclusive_ns) = self.lease.get_exclusive_ns(now_ns) {
            self.raise_exclusive_time(now_ns, exclusive_ns);
        }
        while let Some(held) = self.held_messages.first_entry().filter(|held| *held.key() <= now_ns)
        {
            for entry in held.remove() {
                self.queue_message(now_ns, compute_stream(&entry.flow), entry);
            }
            if self.held_messages.is_empty() {
                self.stream_releases_ns.clear();
            }
        }
    }

    fn expire_messages(&mut self, now_ns: u64) {
        while let Some(entry) = self.queues.iter_mut().find_map(|queue| queue.pop_expired(now_ns)) {
            self.fail_entry(now_ns, entry);
        }
    }

    fn fail_entry(&mut self, now_ns: u64, entry: Entry) {
        if entry.listing_index.is_none() {
            self.fail_messages(now_ns, entry.flow.flow, entry.arrival.to_gap());
        }
    }

    fn fail_messages(&mut self, now_ns: u64, flow: FlowId, gap: Gap) {
        if Some(gap.earliest_origin_ns as i64) < self.exclusive_ns {
            return;
        }
        if self.lease.is_valid(now_ns) {
            self.acknowledger.acknowledge_messages(
                now_ns,
                flow,
                gap.sequences,
                gap.earliest_origin_ns,
                false,
            );
        } else if self.withheld_failures.len() < MAX_WITHHELD_COUNT {
            self.withheld_failures.push((flow, gap));
        }
    }
}
