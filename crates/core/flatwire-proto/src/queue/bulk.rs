//! The bulk records that wait for the padding of one link. Flows take equal turns, by start-time fair
//! queueing in which each record costs 1 (`journal/bulk-traffic.md`).

use flatwire_model::Schedule;
use flatwire_model::bulk::{MAX_QUEUE_LIMIT, compute_queue_limit};
use flatwire_model::envelope::{read_fragment_sequence, read_leg_and_index};

use super::deadline::DeadlineQueue;
use super::pool::{RecordHandle, RecordPool};

/// A slot starts at most this many records for each of its cells.
const MAX_RECORDS_PER_CELL: usize = 8;
/// A prime, so that consecutive flow identifiers have different entries.
const FLOW_COUNT: usize = 251;

/// The fields of a record's unauthenticated header that select its turn.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BulkClass {
    flow_index: u8,
    is_first_fragment: bool,
    /// The low bits of the packet's sequence number.
    sequence: u32,
    pub expiry_ns: u64,
}

impl BulkClass {
    pub(crate) fn new(body: &[u8], expiry_ns: u64) -> Self {
        let (leg_key, index_byte) = read_leg_and_index(body).unwrap_or_default();
        Self {
            flow_index: (leg_key % FLOW_COUNT as u64) as u8,
            is_first_fragment: index_byte.is_none_or(|byte| byte >> 1 == 0),
            sequence: read_fragment_sequence(body).unwrap_or_default() as u32,
            expiry_ns,
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct FlowState {
    /// The start tag of the flow's next record.
    next_tag: u64,
    /// The latest packet of which a fragment was dropped. Its other fragments would be of no use.
    dropped_sequence: Option<u32>,
}

#[derive(Debug)]
pub(crate) struct BulkQueue {
    queue: DeadlineQueue<MAX_QUEUE_LIMIT>,
    flows: [FlowState; FLOW_COUNT],
    /// The start tag of the latest record that has left.
    virtual_time: u64,
    limit: usize,
    /// How many more records the current slot may start.
    slot_quota: usize,
}

impl Default for BulkQueue {
    fn default() -> Self {
        let (queue, flows) = (DeadlineQueue::default(), [FlowState::default(); _]);
        Self { queue, flows, virtual_time: 0, limit: 0, slot_quota: 0 }
    }
}

impl BulkQueue {
    pub(crate) fn set_schedule(&mut self, schedule: Schedule) {
        self.limit = compute_queue_limit(schedule);
    }

    pub(crate) fn get_limit(&self) -> usize {
        self.limit
    }

    pub(crate) fn reserve_memory(&mut self) {
        self.queue.reserve_memory(self.limit);
    }

    pub(crate) fn record_count(&self) -> usize {
        self.queue.record_count()
    }

    pub(crate) fn start_slot(&mut self, schedule: Schedule) {
        self.slot_quota = MAX_RECORDS_PER_CELL * schedule.count_standard_cells();
    }

    /// Returns `false` if the record is dropped. A flow may start a packet while its backlog is below the
    /// free space, so busy flows get equal parts and always leave room for another.
    pub(crate) fn push_record(
        &mut self,
        handle: RecordHandle,
        class: BulkClass,
        is_retransmission: bool,
    ) -> bool {
        let free_count = self.limit.saturating_sub(self.record_count()) as u64;
        if is_retransmission {
            return free_count > 0 && self.queue.push_record(self.virtual_time, 0, handle);
        }
        let flow = &mut self.flows[usize::from(class.flow_index)];
        let tag = flow.next_tag.max(self.virtual_time);
        let required_count = if class.is_first_fragment { tag - self.virtual_time } else { 0 };
        if required_count >= free_count || flow.dropped_sequence == Some(class.sequence) {
            flow.dropped_sequence = Some(class.sequence);
            return false;
        }
        flow.next_tag = tag + 1;
        self.queue.push_record(tag, 0, handle)
    }

    /// Removes the first record, unless the slot's quota is used up.
    pub(crate) fn pop_record(&mut self, pool: &RecordPool) -> Option<RecordHandle> {
        self.slot_quota = self.slot_quota.checked_sub(1)?;
        self.virtual_time = self.queue.get_first_key()?;
        self.queue.pop_record(pool)
    }
}
