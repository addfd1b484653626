//! The spare copies that wait for one link, and the limits of the work that they cause.

use flatwire_model::{CopyPriority, NS_PER_MS, Schedule};

use super::deadline::DeadlineQueue;
use super::pool::{CopyClass, CopyRank, RecordClass, RecordHandle, RecordPool, StoredRecord};
use crate::copies::FloodKey;
use crate::wire::record::Record;

/// The size that the estimate of a backlog assumes for each copy.
pub(crate) const TYPICAL_COPY_BYTES: u64 = 200;
/// Most queued routed copies. Those of the lower ranks get only a part.
const ROUTED_LIMIT: usize = 512;
/// The range of the limit of queued flooded copies.
const MIN_FLOOD_LIMIT: usize = 4;
const MAX_FLOOD_LIMIT: usize = 128;
/// A link admits the flooded copies that its schedule sends in this time. With a longer queue, an
/// overloaded link would send only copies that others have overtaken.
const MAX_FLOOD_BACKLOG_NS: u64 = 12 * NS_PER_MS;
/// The copy of a trip also takes another path if those before it need more than this time.
const MAX_ROUTED_BACKLOG_NS: u64 = 8 * NS_PER_MS;
/// A slot starts at most this many copies for each of its cells.
const MAX_COPIES_PER_CELL: usize = 8;
/// A key has the copy's rank above this many bits of its expiry time.
const EXPIRY_BITS: u32 = 56;

/// Orders copies by rank, and then by expiry.
#[derive(Debug, Default)]
pub(crate) struct CopyQueue {
    queue: DeadlineQueue<{ ROUTED_LIMIT + MAX_FLOOD_LIMIT }>,
    /// How many more copies the current slot may start.
    slot_quota: usize,
    /// The size of the queued copies of each rank.
    byte_counts: [usize; CopyRank::AlarmFlood as usize + 1],
    flood_count: usize,
    flood_limit: usize,
    /// The fragments of recent routed copies of trips, whatever their egresses, direct-mapped.
    routed_keys: [FloodKey; 32],
    /// The flooded copies that the neighbor has, or gets as routed copies, direct-mapped.
    neighbor_keys: [[FloodKey; 32]; 8],
}

impl CopyQueue {
    pub(crate) const LIMIT: usize = ROUTED_LIMIT + MAX_FLOOD_LIMIT;

    pub(crate) fn reserve_memory(&mut self) {
        self.queue.reserve_memory(Self::LIMIT);
    }

    pub(crate) fn record_count(&self) -> usize {
        self.queue.record_count()
    }

    /// Returns the size of the copies up to `rank`.
    pub(crate) fn count_bytes(&self, rank: CopyRank) -> usize {
        self.byte_counts[..=rank as usize].iter().sum()
    }

    /// Returns the rank of a routed copy on a link with `schedule`, and whether its backlog calls for a
    /// second path. Without both rules, a thin link after two failures delays every copy until it expires.
    pub(crate) fn select_rank(
        &mut self,
        schedule: Schedule,
        priority: CopyPriority,
        body: &[u8],
    ) -> (CopyRank, bool) {
        let rank = match priority {
            CopyPriority::Urgent => CopyRank::Urgent,
            CopyPriority::Trip => CopyRank::Trip,
            CopyPriority::Other | CopyPriority::Optional => return (CopyRank::Other, false),
        };
        let backlog_bytes = self.count_bytes(rank) as u64;
        let key = FloodKey::from_fragment(body, 0).unwrap_or_default();
        let entry = &mut self.routed_keys[key.0 as usize % 32];
        if *entry == key && backlog_bytes > 0 {
            (CopyRank::Excess, false)
        } else if backlog_bytes * schedule.period_ns()
            > MAX_ROUTED_BACKLOG_NS * schedule.slot_payload_bytes()
        {
            (CopyRank::Excess, true)
        } else {
            *entry = key;
            (rank, false)
        }
    }

    pub(crate) fn record_neighbor_key(&mut self, key: FloodKey) {
        let keys = self.neighbor_keys.as_flattened_mut();
        keys[key.0 as usize % keys.len()] = key;
    }

    /// Returns whether `record` is a copy that is only flooded, and that the neighbor does not need.
    pub(crate) fn has_neighbor_copy(&self, record: &StoredRecord) -> bool {
        let keys = self.neighbor_keys.as_flattened();
        if matches!(record.class, RecordClass::Copy(class) if class.rank.is_flood())
            && let Ok(Some(Record::Copy { route, body, .. })) =
                Record::read_from(&mut &record.bytes[..])
            && let Some(key) = FloodKey::new(route.header, body)
        {
            return keys[key.0 as usize % keys.len()] == key;
        }
        false
    }

    pub(crate) fn start_slot(&mut self, schedule: Schedule) {
        self.slot_quota = MAX_COPIES_PER_CELL * schedule.count_standard_cells();
        let copy_count = MAX_FLOOD_BACKLOG_NS * schedule.slot_payload_bytes()
            / (schedule.period_ns() * TYPICAL_COPY_BYTES);
        self.flood_limit = (copy_count as usize).clamp(MIN_FLOOD_LIMIT, MAX_FLOOD_LIMIT);
    }

    /// Counts a copy that [`Self::pop_record`] has returned, and that the slot sends.
    pub(crate) fn charge_slot_quota(&mut self) {
        self.slot_quota -= 1;
    }

    /// Returns `false` if the queue is full for the copy's class.
    pub(crate) fn push_record(
        &mut self,
        handle: RecordHandle,
        class: CopyClass,
        pool: &RecordPool,
    ) -> bool {
        let routed_count = self.record_count() - self.flood_count;
        let has_space = match class.rank {
            CopyRank::Urgent | CopyRank::Trip => routed_count < ROUTED_LIMIT,
            CopyRank::Excess => routed_count < ROUTED_LIMIT * 3 / 4,
            CopyRank::Other => routed_count < ROUTED_LIMIT / 2,
            CopyRank::TripFlood => self.flood_count < self.flood_limit,
            CopyRank::AlarmFlood => self.flood_count < self.flood_limit / 2,
        };
        let order = if class.rank == CopyRank::TripFlood { CopyRank::Other } else { class.rank };
        let key = (order as u64) << EXPIRY_BITS | class.expiry_ns >> (u64::BITS - EXPIRY_BITS);
        let is_queued = has_space && self.queue.push_record(key, 0, handle);
        if is_queued {
            self.byte_counts[class.rank as usize] += pool[handle].bytes.len();
            self.flood_count += usize::from(class.rank.is_flood());
        }
        is_queued
    }

    /// Removes the first copy, unless the slot's quota is used up.
    pub(crate) fn pop_record(&mut self, pool: &RecordPool) -> Option<RecordHandle> {
        let handle = (self.slot_quota > 0).then(|| self.queue.pop_record(pool))??;
        if let RecordClass::Copy(class) = pool[handle].class {
            self.byte_counts[class.rank as usize] -= pool[handle].bytes.len();
            self.flood_count -= usize::from(class.rank.is_flood());
        }
        Some(handle)
    }
}
