//! Collects a receiver's acknowledgements into requests to its homes.

use std::collections::VecDeque;
use std::ops::Range;

use flatwire_model::{FlowId, NS_PER_MS, NS_PER_S};

use super::home::Context;
use super::lease::Lease;
use crate::api::{Acknowledgement, ClientRequest, MAX_ACKNOWLEDGEMENT_COUNT};

/// How long an acknowledgement is repeated to a home that reconnects.
const ACKNOWLEDGEMENT_RETENTION_NS: u64 = NS_PER_S;

/// Least time between two requests that acknowledge no trip and are not full.
/// Each request wakes both home relays.
const FLUSH_INTERVAL_NS: u64 = 10 * NS_PER_MS;

#[derive(Debug)]
struct Entry {
    acknowledgement: Acknowledgement,
    created_ns: u64,
    earliest_origin_ns: u64,
}

/// Omits the failures of messages that the home may have passed to another session.
fn send_acknowledgements<'a>(
    context: &mut Context,
    lease: &Lease,
    home_index: usize,
    entries: impl Iterator<Item = &'a Entry>,
) {
    let is_due = |entry: &&Entry| {
        entry.acknowledgement.is_delivered
            || lease.covers_failure(home_index, entry.earliest_origin_ns)
    };
    let mut acknowledgements = entries.filter(is_due).map(|entry| entry.acknowledgement).peekable();
    while acknowledgements.peek().is_some() {
        let batch = acknowledgements.by_ref().take(MAX_ACKNOWLEDGEMENT_COUNT).collect();
        context.send_request(home_index, ClientRequest::Acknowledge(batch));
    }
}

#[derive(Debug, Default)]
pub(super) struct Acknowledger {
    /// Recent acknowledgements. The last `unsent_count` have not been sent.
    acknowledgements: VecDeque<Entry>,
    unsent_count: usize,
    /// The time until which further acknowledgements are collected.
    next_flush_ns: u64,
    pub is_flush_due: bool,
}

impl Acknowledger {
    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        (self.unsent_count > 0 && !self.is_flush_due).then_some(self.next_flush_ns)
    }

    /// Sends the acknowledgements that are due to both homes, which gives receipts two independent paths.
    pub(crate) fn flush_acknowledgements(&mut self, context: &mut Context, lease: &Lease) {
        if !std::mem::take(&mut self.is_flush_due) {
            return;
        }
        let first_index = self.acknowledgements.len() - std::mem::take(&mut self.unsent_count);
        for (home_index, _) in context.iter_attached() {
            send_acknowledgements(
                context,
                lease,
                home_index,
                self.acknowledgements.range(first_index..),
            );
        }
    }

    /// Repeats the recent deliveries to a home that has attached, or the failures to one that has answered `Subscribe`.
    pub(crate) fn repeat_acknowledgements(
        &self,
        context: &mut Context,
        lease: &Lease,
        home_index: usize,
        is_delivered: bool,
    ) {
        let entries = self.acknowledgements.iter();
        let entries = entries.filter(|entry| entry.acknowledgement.is_delivered == is_delivered);
        send_acknowledgements(context, lease, home_index, entries);
    }

    /// None of the messages was sent before `earliest_origin_ns`.
    pub(crate) fn acknowledge_messages(
        &mut self,
        now_ns: u64,
        flow: FlowId,
        sequences: Range<u64>,
        earliest_origin_ns: u64,
        is_delivered: bool,
    ) {
        while self.acknowledgements.len() > self.unsent_count
            && self.acknowledgements[0].created_ns + ACKNOWLEDGEMENT_RETENTION_NS < now_ns
        {
            self.acknowledgements.pop_front();
        }
        let count = u32::try_from(sequences.end - sequences.start).unwrap_or(u32::MAX);
        let acknowledgement =
            Acknowledgement { flow, first_sequence: sequences.start, count, is_delivered };
        self.acknowledgements.push_back(Entry {
            acknowledgement,
            created_ns: now_ns,
            earliest_origin_ns,
        });
        self.unsent_count += 1;
        self.check_flush(now_ns);
    }

    pub(crate) fn check_flush(&mut self, now_ns: u64) {
        let min_count = if now_ns < self.next_flush_ns { MAX_ACKNOWLEDGEMENT_COUNT } else { 1 };
        if self.unsent_count >= min_count {
            (self.is_flush_due, self.next_flush_ns) = (true, now_ns + FLUSH_INTERVAL_NS);
        }
    }
}
