//! A bounded priority queue of records.

use std::cmp::{Ordering, Reverse};
use std::collections::{BinaryHeap, VecDeque};

use super::pool::{PREFETCH_DISTANCE, RecordHandle, RecordPool};
use crate::prefault::{reserve_deque, reserve_vector};

const MAX_SORTED_COUNT: usize = 2_048;
/// An insertion into the sorted ring moves at most this many entries.
const MAX_MOVED_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Entry {
    key: u64,
    sequence: u32,
    handle: RecordHandle,
    /// A copy of `HopTimes::eligible_ns`, so that a scan need not touch the records.
    eligible_ns: u64,
}

impl Ord for Entry {
    /// Compares one integer, since a branch on equal keys is often mispredicted.
    fn cmp(&self, other: &Self) -> Ordering {
        let to_rank = |entry: &Self| u128::from(entry.key) << 64 | u128::from(entry.sequence);
        to_rank(self).cmp(&to_rank(other))
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Returns records in increasing order of their keys, and in insertion order among equal keys.
///
/// Keys that arrive nearly in order go to a sorted ring, where a record costs the same with any
/// backlog. The others go to a heap.
#[derive(Debug, Default)]
pub(crate) struct DeadlineQueue<const LIMIT: usize> {
    sorted: VecDeque<Entry>,
    heap: BinaryHeap<Reverse<Entry>>,
    sequence: u32,
    /// Replaces `LIMIT` if it is higher.
    raised_limit: usize,
}

impl<const LIMIT: usize> DeadlineQueue<LIMIT> {
    pub(crate) fn get_limit(&self) -> usize {
        LIMIT.max(self.raised_limit)
    }

    pub(crate) fn raise_limit(&mut self, limit: usize) {
        self.raised_limit = self.raised_limit.max(limit);
    }

    pub(crate) fn reserve_memory(&mut self, resident_count: usize) {
        reserve_deque(&mut self.sorted, MAX_SORTED_COUNT, MAX_SORTED_COUNT, Entry::default);
        let mut entries = std::mem::take(&mut self.heap).into_vec();
        reserve_vector(&mut entries, self.get_limit(), resident_count, Default::default);
        self.heap = entries.into();
    }

    pub(crate) fn record_count(&self) -> usize {
        self.sorted.len() + self.heap.len()
    }

    /// Returns `false` if the queue is full.
    pub(crate) fn push_record(&mut self, key: u64, eligible_ns: u64, handle: RecordHandle) -> bool {
        if self.record_count() >= self.get_limit() {
            return false;
        }
        self.sequence = self.sequence.wrapping_add(1);
        let entry = Entry { key, sequence: self.sequence, handle, eligible_ns };
        let is_near_end =
            self.sorted.iter().nth_back(MAX_MOVED_COUNT).is_none_or(|other| other.key <= key);
        if is_near_end && self.sorted.len() < MAX_SORTED_COUNT {
            self.insert_sorted(entry);
        } else {
            self.heap.push(Reverse(entry));
        }
        true
    }

    pub(crate) fn get_first_key(&self) -> Option<u64> {
        let heap_entry = self.heap.peek().map(|Reverse(entry)| entry);
        heap_entry.into_iter().chain(self.sorted.front()).map(|entry| entry.key).min()
    }

    /// Removes the first record, and prefetches a later one from `pool`.
    pub(crate) fn pop_record(&mut self, pool: &RecordPool) -> Option<RecordHandle> {
        let is_heap_first = (self.heap.peek())
            .is_some_and(|Reverse(entry)| self.sorted.front().is_none_or(|other| entry < other));
        let (entry, later_entry) = if is_heap_first {
            (self.heap.pop()?.0, self.heap.peek().map(|Reverse(entry)| entry))
        } else {
            (self.sorted.pop_front()?, self.sorted.get(PREFETCH_DISTANCE))
        };
        if let Some(later_entry) = later_entry {
            pool.prefetch_record(later_entry.handle);
        }
        Some(entry.handle)
    }

    /// Removes the records that are eligible at `time_ns`, and passes each with its key to `consume`.
    pub(crate) fn remove_eligible(
        &mut self,
        time_ns: u64,
        mut consume: impl FnMut(u64, RecordHandle),
    ) {
        let mut retain_entry = |entry: &Entry| {
            let is_eligible = entry.eligible_ns <= time_ns;
            if is_eligible {
                consume(entry.key, entry.handle);
            }
            !is_eligible
        };
        self.sorted.retain(&mut retain_entry);
        self.heap.retain(|Reverse(entry)| retain_entry(entry));
    }

    fn insert_sorted(&mut self, entry: Entry) {
        let mut index = self.sorted.len();
        self.sorted.push_back(entry);
        while index > 0 && self.sorted[index - 1].key > entry.key {
            self.sorted[index] = self.sorted[index - 1];
            index -= 1;
        }
        self.sorted[index] = entry;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::queue::RecordClass;
    use crate::wire::record::Record;

    #[test]
    fn the_queue_agrees_with_an_ordered_set_for_any_disorder_of_the_keys() {
        const LIMIT: usize = 3_000;
        for key_spread in [1, 5, 50, 10_000] {
            let mut rng = ChaCha8Rng::seed_from_u64(key_spread);
            let (mut queue, mut pool) = (DeadlineQueue::<LIMIT>::default(), RecordPool::default());
            // No record is freed, so handles increase in insertion order.
            let mut expected = BTreeSet::new();
            for step in 0..20_000 {
                if rng.random_bool(if step < 10_000 { 0.8 } else { 0.2 }) {
                    let key = step / 10 + rng.random_range(0..key_spread);
                    let handle = pool.store_record(&Record::Link { body: &[] }, RecordClass::Link);
                    let has_space = expected.len() < LIMIT && expected.insert((key, handle));
                    assert_eq!(queue.push_record(key, key % 7, handle), has_space);
                } else {
                    assert_eq!(queue.pop_record(&pool), expected.pop_first().map(|entry| entry.1));
                }
                if step % 4_000 == 0 {
                    queue.remove_eligible(0, |key, handle| {
                        assert!(key % 7 == 0 && expected.remove(&(key, handle)));
                    });
                    assert!(expected.iter().all(|(key, _)| key % 7 != 0));
                }
            }
            assert_eq!(queue.record_count(), expected.len());
        }
    }
}
