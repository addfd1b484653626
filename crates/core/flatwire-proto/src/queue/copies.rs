//! The spare copies that wait for one link, and the limits of the work that they cause.

use flatwire_model::{CopyPriority, Schedule};

use super::deadline::DeadlineQueue;
use super::pool::{CopyClass, RecordHandle, RecordPool, StoredRecord};

/// Most queued copies. Those of other classes than trips get only the first half.
const COPY_LIMIT: usize = 512;
/// A slot starts at most this many copies for each of its cells.
const MAX_COPIES_PER_CELL: usize = 8;
/// A key has the copy's priority above this many bits of its expiry time.
const EXPIRY_BITS: u32 = 56;

/// Orders copies by priority, and then by expiry.
#[derive(Debug, Default)]
pub(crate) struct CopyQueue {
    queue: DeadlineQueue<COPY_LIMIT>,
    /// How many more copies the current slot may remove.
    slot_quota: usize,
    /// The size of the copies of trips.
    pub trip_bytes: usize,
}

impl CopyQueue {
    pub(crate) const LIMIT: usize = COPY_LIMIT;

    pub(crate) fn reserve_memory(&mut self) {
        self.queue.reserve_memory(COPY_LIMIT);
    }

    pub(crate) fn record_count(&self) -> usize {
        self.queue.record_count()
    }

    pub(crate) fn start_slot(&mut self, schedule: Schedule) {
        self.slot_quota = MAX_COPIES_PER_CELL * schedule.count_standard_cells();
    }

    /// Returns `false` if the queue is full for the copy's class.
    pub(crate) fn push_record(
        &mut self,
        handle: RecordHandle,
        class: CopyClass,
        pool: &RecordPool,
    ) -> bool {
        let is_trip = class.priority != CopyPriority::Other;
        let key =
            (class.priority as u64) << EXPIRY_BITS | class.expiry_ns >> (u64::BITS - EXPIRY_BITS);
        let is_queued = (is_trip || self.record_count() < COPY_LIMIT / 2)
            && self.queue.push_record(key, 0, handle);
        if is_queued {
            self.trip_bytes += count_trip_bytes(&pool[handle]);
        }
        is_queued
    }

    /// Removes the first copy, unless the slot's quota is used up.
    pub(crate) fn pop_record(&mut self, pool: &RecordPool) -> Option<RecordHandle> {
        self.slot_quota = self.slot_quota.checked_sub(1)?;
        let handle = self.queue.pop_record(pool)?;
        self.trip_bytes -= count_trip_bytes(&pool[handle]);
        Some(handle)
    }
}

fn count_trip_bytes(record: &StoredRecord) -> usize {
    if record.class.is_trip_copy() { record.bytes.len() } else { 0 }
}
