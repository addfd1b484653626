//! The spare copies that wait for one link, and the limits of the work that they cause.

use flatwire_model::{MAX_COPY_HOP_COUNT, Schedule};

use super::deadline::DeadlineQueue;
use super::pool::{CopyClass, RecordHandle, RecordPool};

/// Most queued copies. Those of other classes than trips get only the first half.
const COPY_LIMIT: usize = 512;
/// A slot starts at most this many copies for each of its cells.
const MAX_COPIES_PER_CELL: usize = 8;
/// A key has the copy's rank above this many bits of its expiry time.
const EXPIRY_BITS: u32 = 56;

/// Trips go first, then the copies with the shortest detour, then those that expire first.
#[derive(Debug, Default)]
pub(crate) struct CopyQueue {
    queue: DeadlineQueue<COPY_LIMIT>,
    /// How many more copies the current slot may remove.
    slot_quota: usize,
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
        self.slot_quota = MAX_COPIES_PER_CELL * usize::from(schedule.cells_per_slot);
    }

    /// Returns `false` if the queue is full for the copy's class.
    pub(crate) fn push_record(&mut self, handle: RecordHandle, class: CopyClass) -> bool {
        let detour_rank = MAX_COPY_HOP_COUNT - class.unused_hop_count;
        let rank = u64::from(!class.is_trip) << 7 | u64::from(detour_rank);
        let key = rank << EXPIRY_BITS | class.expiry_ns >> (u64::BITS - EXPIRY_BITS);
        (class.is_trip || self.record_count() < COPY_LIMIT / 2)
            && self.queue.push_record(key, 0, handle)
    }

    /// Removes the first copy, unless the slot's quota is used up.
    pub(crate) fn pop_record(&mut self, pool: &RecordPool) -> Option<RecordHandle> {
        self.slot_quota = self.slot_quota.checked_sub(1)?;
        self.queue.pop_record(pool)
    }
}
