//! A bounded priority queue of records.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::pool::{RecordHandle, RecordPool};
use crate::prefault::reserve_vector;

#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    key: u64,
    sequence: u32,
    handle: RecordHandle,
    /// A copy of `HopTimes::eligible_ns`, so that a scan need not touch the records.
    eligible_ns: u64,
}

/// Returns records in increasing order of their keys, and in insertion order among equal keys.
#[derive(Debug, Default)]
pub struct DeadlineQueue<const LIMIT: usize> {
    heap: BinaryHeap<Reverse<Entry>>,
    sequence: u32,
}

impl<const LIMIT: usize> DeadlineQueue<LIMIT> {
    pub fn reserve_memory(&mut self, resident_count: usize) {
        let mut entries = std::mem::take(&mut self.heap).into_vec();
        reserve_vector(&mut entries, LIMIT, resident_count, Default::default);
        self.heap = entries.into();
    }

    pub fn record_count(&self) -> usize {
        self.heap.len()
    }

    /// Returns `false` if the queue is full.
    pub fn push_record(&mut self, key: u64, eligible_ns: u64, handle: RecordHandle) -> bool {
        if self.heap.len() >= LIMIT {
            return false;
        }
        self.sequence = self.sequence.wrapping_add(1);
        self.heap.push(Reverse(Entry { key, sequence: self.sequence, handle, eligible_ns }));
        true
    }

    /// Removes the first record, and prefetches the next one from `pool`.
    pub fn pop_record(&mut self, pool: &RecordPool) -> Option<RecordHandle> {
        let Reverse(entry) = self.heap.pop()?;
        if let Some(Reverse(next)) = self.heap.peek() {
            pool.prefetch_record(next.handle);
        }
        Some(entry.handle)
    }

    /// Removes the records that are eligible at `time_ns`, and passes each with its key to `consume`.
    pub fn remove_eligible(&mut self, time_ns: u64, mut consume: impl FnMut(u64, RecordHandle)) {
        self.heap.retain(|Reverse(entry)| {
            let is_eligible = entry.eligible_ns <= time_ns;
            if is_eligible {
                consume(entry.key, entry.handle);
            }
            !is_eligible
        });
    }
}
