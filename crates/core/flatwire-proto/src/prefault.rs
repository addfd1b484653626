//! Makes reserved memory resident before the pacer needs it.
//!
//! On a virtual machine a page fault takes tens of microseconds, and sometimes milliseconds. Queues
//! grow with the load, so their first use would delay cells only in a storm.

use std::collections::VecDeque;

/// The records or events that one step makes resident.
pub(crate) const PREFAULT_STEP_COUNT: usize = 64;

/// Raises the capacity of `vector` to `capacity`, and writes to the storage of its first
/// `resident_count` entries. Its content is unchanged.
pub(crate) fn reserve_vector<T>(
    vector: &mut Vec<T>,
    capacity: usize,
    resident_count: usize,
    create_entry: impl FnMut() -> T,
) {
    let length = vector.len();
    vector.reserve_exact(capacity.saturating_sub(length));
    vector.resize_with(resident_count.min(capacity).max(length), create_entry);
    std::hint::black_box(&mut *vector).truncate(length);
}

/// Like [`reserve_vector`], for a ring buffer.
pub(crate) fn reserve_deque<T>(
    deque: &mut VecDeque<T>,
    capacity: usize,
    resident_count: usize,
    create_entry: impl FnMut() -> T,
) {
    let mut vector = Vec::from(std::mem::take(deque));
    reserve_vector(&mut vector, capacity, resident_count, create_entry);
    *deque = vector.into();
}
