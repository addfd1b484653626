//! A bounded priority queue of records.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::pool::RecordHandle;

/// Returns records in increasing order of their keys, and in insertion order among equal keys.
#[derive(Debug, Default)]
pub struct DeadlineQueue<const LIMIT: usize> {
    heap: BinaryHeap<Reverse<(u64, u32, RecordHandle)>>,
    sequence: u32,
}

impl<const LIMIT: usize> DeadlineQueue<LIMIT> {
    pub fn reserve_memory(&mut self) {
        self.heap.reserve_exact(LIMIT - self.heap.len());
    }

    pub fn record_count(&self) -> usize {
        self.heap.len()
    }

    /// Returns `false` if the queue is full.
    pub fn push_record(&mut self, key: u64, handle: RecordHandle) -> bool {
        if self.heap.len() >= LIMIT {
            return false;
        }
        self.sequence = self.sequence.wrapping_add(1);
        self.heap.push(Reverse((key, self.sequence, handle)));
        true
    }

    pub fn pop_record(&mut self) -> Option<RecordHandle> {
        self.heap.pop().map(|Reverse((_, _, handle))| handle)
    }

    pub fn retain_records(&mut self, mut predicate: impl FnMut(RecordHandle) -> bool) {
        self.heap.retain(|Reverse((_, _, handle))| predicate(*handle));
    }
}
