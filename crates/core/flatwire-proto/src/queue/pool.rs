//! Storage for the encoded records of one link.

use std::ops::{Index, IndexMut};

use flatwire_model::{AgeExcess, BudgetIndex, ControlPriority};

use super::bulk::BulkClass;
use crate::RouteSource;
use crate::prefault::PREFAULT_STEP_COUNT;
use crate::wire::record::{Record, RecordBytes};

/// How many records ahead of its use an entry is prefetched.
pub(crate) const PREFETCH_DISTANCE: usize = 4;

/// The local times of a guaranteed record on one hop, and its entitlement to them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HopTimes {
    /// The nominal start. The record has a claim on every slot from this time on.
    pub eligible_ns: u64,
    pub budget: BudgetIndex,
    /// The record reached this relay by its nominal start, and then waited in its feeder.
    pub was_held: bool,
    /// The origin plus the relay's total pause time when the record was queued.
    pub shifted_origin_ns: u64,
    pub age_excess: AgeExcess,
    pub source: RouteSource,
}

impl HopTimes {
    pub(crate) fn get_deadline_ns(&self) -> u64 {
        self.eligible_ns + self.budget.to_ns()
    }
}

/// The local times and the priority of a spare copy.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CopyClass {
    /// As in [`HopTimes`].
    pub shifted_origin_ns: u64,
    pub age_excess: AgeExcess,
    pub max_age_ns: u32,
    pub expiry_ns: u64,
    pub rank: CopyRank,
}

/// The order in which a link sends copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CopyRank {
    /// A routed copy with [`CopyPriority::Urgent`](flatwire_model::CopyPriority::Urgent).
    Urgent,
    /// The routed copy of another trip.
    Trip,
    /// The routed copy of a trip that met a long backlog, or a duplicate of its fragment in a backlog.
    Excess,
    /// Another routed copy. From this rank on, copies replace only padding. The next has the same order.
    Other,
    /// The copy of a trip, for which the link is only in the flood's subgraph.
    TripFlood,
    /// Such a copy of an alarm.
    AlarmFlood,
}

impl CopyRank {
    pub(crate) fn is_flood(self) -> bool {
        self >= Self::TripFlood
    }
}

/// How a record is scheduled.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum RecordClass {
    Guaranteed(HopTimes),
    Copy(CopyClass),
    Control {
        priority: ControlPriority,
        expiry_ns: u64,
    },
    Bulk(BulkClass),
    #[default]
    Link,
}

impl RecordClass {
    /// Returns whether this is a routed copy of a trip, which may precede control records.
    pub(crate) fn is_trip_copy(&self) -> bool {
        matches!(self, Self::Copy(copy) if copy.rank < CopyRank::Other)
    }
}

/// Aligned to a cache line, so that a short record touches as few lines as possible.
#[derive(Debug, Default)]
#[repr(C, align(64))]
pub(crate) struct StoredRecord {
    pub class: RecordClass,
    pub bytes: RecordBytes,
}

const _: () = assert!(size_of::<StoredRecord>() == 6 * align_of::<StoredRecord>());

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordHandle(u32);

/// A slab that reuses the most recently freed entry, so that its resident size follows the peak
/// backlog and not the capacity.
#[derive(Debug, Default)]
pub(crate) struct RecordPool {
    records: Vec<StoredRecord>,
    free_handles: Vec<RecordHandle>,
}

impl RecordPool {
    pub(crate) fn reserve_memory(&mut self, record_count: usize) {
        // A reallocation would copy the whole capacity. If the host refuses the address space, the
        // pool grows on demand.
        let mut records = Vec::new();
        if record_count > self.records.capacity() && records.try_reserve_exact(record_count).is_ok()
        {
            records.append(&mut self.records);
            self.records = records;
        }
        self.free_handles.reserve_exact(record_count - self.free_handles.len());
    }

    /// Creates some free entries, and returns `false` if there already are `record_count`. A page fault
    /// can take tens of microseconds in a virtual machine, so a burst must not be the first to touch them.
    pub(crate) fn prefault_records(&mut self, record_count: usize) -> bool {
        let length = self.records.len();
        let indices = length..record_count.clamp(length, length + PREFAULT_STEP_COUNT);
        self.records.resize_with(indices.end, StoredRecord::default);
        self.free_handles.extend(indices.rev().map(|index| RecordHandle(index as u32)));
        length < record_count
    }

    pub(crate) fn store_record(&mut self, record: &Record, class: RecordClass) -> RecordHandle {
        let handle = self.free_handles.pop().unwrap_or_else(|| {
            self.records.push(StoredRecord::default());
            RecordHandle(self.records.len() as u32 - 1)
        });
        if let Some(&later_handle) = self.free_handles.iter().nth_back(PREFETCH_DISTANCE) {
            self.prefetch_record(later_handle);
        }
        self[handle].class = class;
        record.encode_into(&mut self[handle].bytes);
        handle
    }

    /// Starts to load an entry into the CPU cache. An entry stays in the send history for a round
    /// trip, so at high rates it has left the cache when it is reused.
    pub(crate) fn prefetch_record(&self, handle: RecordHandle) {
        let address: *const StoredRecord = &self[handle];
        for offset in (0..size_of::<StoredRecord>()).step_by(align_of::<StoredRecord>()) {
            branches::prefetch_read_data::<_, 0>(address.wrapping_byte_add(offset));
        }
    }

    pub(crate) fn free_record(&mut self, handle: RecordHandle) {
        self.free_handles.push(handle);
    }
}

impl Index<RecordHandle> for RecordPool {
    type Output = StoredRecord;

    fn index(&self, handle: RecordHandle) -> &StoredRecord {
        &self.records[handle.0 as usize]
    }
}

impl IndexMut<RecordHandle> for RecordPool {
    fn index_mut(&mut self, handle: RecordHandle) -> &mut StoredRecord {
        &mut self.records[handle.0 as usize]
    }
}
