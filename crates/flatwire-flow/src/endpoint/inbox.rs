//! Ordered messages that wait for the application, and the acknowledgements that they cause.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use flatwire_model::{FlowClass, FlowId, NS_PER_MS, NS_PER_S};

use super::Delivery;
use super::home::Context;
use super::lease::{LEASE_NS, Lease};
use crate::api::{Acknowledgement, ClientRequest, IncomingFlow, MAX_ACKNOWLEDGEMENT_COUNT};
use crate::clock::compute_drift_ns;
use crate::resequencer::{Arrival, Release};

/// How long an acknowledgement is repeated to a home that reconnects.
const ACKNOWLEDGEMENT_RETENTION_NS: u64 = NS_PER_S;

/// Least time between two requests that acknowledge no trip and are not full.
/// Each request wakes both home relays.
const FLUSH_INTERVAL_NS: u64 = 10 * NS_PER_MS;
/// Further failures without a valid lease are never reported, so their outcome is `Unconfirmed`.
const MAX_WITHHELD_COUNT: usize = 65_536;

type Entry = (Arc<IncomingFlow>, Arrival);

/// Messages leave when they expire, so a stalled application holds at most one bound's worth of
/// admitted traffic.
#[derive(Debug, Default)]
pub(super) struct Inbox {
    /// The trips, which the application takes first, and the messages of the other classes.
    queues: [VecDeque<Entry>; 2],
    pub lease: Lease,
    /// No home that has answered served an earlier receiver session after this time.
    pub predecessor_fenced_ns: i64,
    /// Messages by the time from which no earlier session can take a message of their flow.
    held_messages: BTreeMap<u64, Vec<Entry>>,
    /// Messages that failed without a valid lease, and that a successor may therefore have taken.
    withheld_failures: Vec<(FlowId, Range<u64>)>,
    /// Recent acknowledgements with their times. The last `unsent_count` have not been sent.
    acknowledgements: VecDeque<(u64, Acknowledgement)>,
    unsent_count: usize,
    /// The time until which further acknowledgements are collected.
    next_flush_ns: u64,
    pub is_flush_due: bool,
}

impl Inbox {
    pub fn push(&mut self, now_ns: u64, flow: &Arc<IncomingFlow>, release: Release) {
        match release {
            Release::Message(arrival) => {
                self.release_held_messages(now_ns);
                // By then the earlier sessions' messages have expired, or their leases have.
                let hold_ns = flow.bound_ns.min(LEASE_NS);
                let release_ns = hold_ns.saturating_add_signed(
                    self.predecessor_fenced_ns.saturating_add(compute_drift_ns(hold_ns)),
                );
                if now_ns < release_ns {
                    self.held_messages.entry(release_ns).or_default().push((flow.clone(), arrival));
                } else {
                    self.queue_message((flow.clone(), arrival));
                }
            }
            Release::Gap(sequences) => self.fail_messages(now_ns, flow.flow, sequences),
        }
    }

    fn queue_message(&mut self, entry: Entry) {
        self.queues[usize::from(entry.0.class != FlowClass::Trip)].push_back(entry);
    }

    fn release_held_messages(&mut self, now_ns: u64) {
        while let Some(held) = self.held_messages.first_entry().filter(|held| *held.key() <= now_ns)
        {
            held.remove().into_iter().for_each(|entry| self.queue_message(entry));
        }
    }

    fn fail_messages(&mut self, now_ns: u64, flow: FlowId, sequences: Range<u64>) {
        if self.lease.is_valid(now_ns) {
            self.acknowledge(now_ns, flow, sequences, false);
        } else if self.withheld_failures.len() < MAX_WITHHELD_COUNT {
            self.withheld_failures.push((flow, sequences));
        }
    }

    pub fn has_message(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    pub fn take_message(&mut self, now_ns: u64) -> Option<Delivery> {
        if !self.lease.is_valid(now_ns) {
            return None;
        }
        self.release_held_messages(now_ns);
        self.expire_messages(now_ns);
        let (flow, Arrival { sequence, expiry_ns, payload, .. }) =
            self.queues.iter_mut().find_map(VecDeque::pop_front)?;
        self.acknowledge(now_ns, flow.flow, sequence..sequence.saturating_add(1), true);
        // The egress logs the arrival of this acknowledgement as the time of delivery.
        self.is_flush_due |= flow.class == FlowClass::Trip;
        let age_ns = flow.bound_ns.saturating_sub(expiry_ns - now_ns);
        Some(Delivery { flow, sequence, age_ns, payload })
    }

    pub fn handle_timeout(&mut self, now_ns: u64) {
        if self.lease.is_valid(now_ns) {
            for (flow, sequences) in std::mem::take(&mut self.withheld_failures) {
                self.acknowledge(now_ns, flow, sequences, false);
            }
        }
        self.release_held_messages(now_ns);
        self.expire_messages(now_ns);
        self.check_flush(now_ns);
    }

    fn expire_messages(&mut self, now_ns: u64) {
        while let Some((flow, Arrival { sequence, .. })) = self
            .queues
            .iter_mut()
            .find_map(|queue| queue.pop_front_if(|(_, arrival)| arrival.expiry_ns <= now_ns))
        {
            self.fail_messages(now_ns, flow.flow, sequence..sequence.saturating_add(1));
        }
    }

    /// Drops the messages without a statement, since a later session may deliver them.
    pub fn discard_messages(&mut self) {
        self.queues = Default::default();
        self.held_messages.clear();
        self.withheld_failures.clear();
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        let expiries = self.queues.iter().filter_map(|queue| Some(queue.front()?.1.expiry_ns));
        expiries
            .chain(self.held_messages.keys().next().copied())
            .chain((self.unsent_count > 0 && !self.is_flush_due).then_some(self.next_flush_ns))
            .min()
    }

    /// Sends the acknowledgements that are due to both homes, which gives receipts two independent paths.
    pub fn flush_acknowledgements(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.is_flush_due) {
            return;
        }
        let first_index = self.acknowledgements.len() - std::mem::take(&mut self.unsent_count);
        for (home_index, _) in context.iter_attached() {
            self.send_acknowledgements(context, home_index, first_index);
        }
    }

    pub fn repeat_acknowledgements(&self, context: &mut Context, home_index: usize) {
        self.send_acknowledgements(context, home_index, 0);
    }

    fn send_acknowledgements(&self, context: &mut Context, home_index: usize, first_index: usize) {
        for start in (first_index..self.acknowledgements.len()).step_by(MAX_ACKNOWLEDGEMENT_COUNT) {
            let batch = self.acknowledgements.range(start..).take(MAX_ACKNOWLEDGEMENT_COUNT);
            let batch = batch.map(|(_, acknowledgement)| *acknowledgement).collect();
            context.send_request(home_index, ClientRequest::Acknowledge(batch));
        }
    }

    fn acknowledge(
        &mut self,
        now_ns: u64,
        flow: FlowId,
        sequences: Range<u64>,
        is_delivered: bool,
    ) {
        while self.acknowledgements.len() > self.unsent_count
            && self.acknowledgements[0].0 + ACKNOWLEDGEMENT_RETENTION_NS < now_ns
        {
            self.acknowledgements.pop_front();
        }
        let count = u32::try_from(sequences.end - sequences.start).unwrap_or(u32::MAX);
        let acknowledgement =
            Acknowledgement { flow, first_sequence: sequences.start, count, is_delivered };
        self.acknowledgements.push_back((now_ns, acknowledgement));
        self.unsent_count += 1;
        self.check_flush(now_ns);
    }

    fn check_flush(&mut self, now_ns: u64) {
        let min_count = if now_ns < self.next_flush_ns { MAX_ACKNOWLEDGEMENT_COUNT } else { 1 };
        if self.unsent_count >= min_count {
            (self.is_flush_due, self.next_flush_ns) = (true, now_ns + FLUSH_INTERVAL_NS);
        }
    }
}
