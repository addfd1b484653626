//! The client operations that await a result from the leader.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::NS_PER_S;

use crate::messages::{MAX_SUBMIT_OPERATION_COUNT, Operation, OperationToken};

/// Most operations without a result.
const MAX_OPERATION_COUNT: usize = 32_768;
/// The same limit for the put of a trip or alarm.
const MAX_URGENT_OPERATION_COUNT: usize = MAX_OPERATION_COUNT + 65_536;
/// An operation without a result is reported as pending after this time.
pub const OPERATION_TIMEOUT_NS: u64 = 5 * NS_PER_S;

struct Entry {
    operation: Operation,
    deadline_ns: u64,
}

#[derive(Default)]
pub(crate) struct Operations {
    entries: BTreeMap<OperationToken, Entry>,
    deadlines: BTreeSet<(u64, OperationToken)>,
    unsent: BTreeSet<OperationToken>,
}

impl Operations {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Queues `operation`. Returns `false` if the table is full.
    pub(crate) fn insert(
        &mut self,
        now_ns: u64,
        token: OperationToken,
        operation: Operation,
    ) -> bool {
        self.remove(token);
        let max_count = match &operation {
            Operation::Put { put, .. } if put.is_urgent() => MAX_URGENT_OPERATION_COUNT,
            _ => MAX_OPERATION_COUNT,
        };
        if self.entries.len() >= max_count {
            return false;
        }
        let deadline_ns = now_ns + OPERATION_TIMEOUT_NS;
        self.entries.insert(token, Entry { operation, deadline_ns });
        self.deadlines.insert((deadline_ns, token));
        self.unsent.insert(token)
    }

    /// Removes an operation, and returns whether it was present.
    pub(crate) fn remove(&mut self, token: OperationToken) -> bool {
        self.unsent.remove(&token);
        let entry = self.entries.remove(&token);
        entry.is_some_and(|entry| self.deadlines.remove(&(entry.deadline_ns, token)))
    }

    /// Takes the next batch of unsent operations, in increasing order of token.
    pub(crate) fn take_batch(&mut self) -> Vec<(OperationToken, Operation)> {
        let tokens =
            std::iter::from_fn(|| self.unsent.pop_first()).take(MAX_SUBMIT_OPERATION_COUNT);
        tokens
            .filter_map(|token| Some((token, self.entries.get(&token)?.operation.clone())))
            .collect()
    }

    /// Marks those of `tokens` that still have no result as unsent.
    pub(crate) fn requeue_tokens(&mut self, tokens: Vec<OperationToken>) {
        self.unsent.extend(tokens.into_iter().filter(|token| self.entries.contains_key(token)));
    }

    pub(crate) fn requeue_all(&mut self) {
        self.unsent = self.entries.keys().copied().collect();
    }

    pub(crate) fn get_next_deadline_ns(&self) -> Option<u64> {
        self.deadlines.first().map(|&(deadline_ns, _)| deadline_ns)
    }

    /// Removes and returns an operation whose timeout has passed.
    pub(crate) fn pop_expired(&mut self, now_ns: u64) -> Option<OperationToken> {
        let &(deadline_ns, token) = self.deadlines.first()?;
        (deadline_ns <= now_ns && self.remove(token)).then_some(token)
    }
}
