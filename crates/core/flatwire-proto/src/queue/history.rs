//! Recently sent records, kept for retransmission.

use std::collections::VecDeque;
use std::ops::Range;

use super::pool::{RecordHandle, RecordPool};
use crate::prefault::reserve_deque;

#[derive(Debug, Default)]
struct SentRecord {
    /// The cells from the record's first byte to its last. Losing any of them loses the record.
    cells: Range<u64>,
    sent_ns: u64,
    /// `None` once the record has been queued again.
    handle: Option<RecordHandle>,
}

/// Sent records in the order of their last cells.
#[derive(Debug, Default)]
pub(crate) struct SendHistory<const LIMIT: usize> {
    records: VecDeque<SentRecord>,
    /// No entry of `records` spans more cells than this.
    max_cell_count: u64,
}

impl<const LIMIT: usize> SendHistory<LIMIT> {
    pub(crate) fn reserve_memory(&mut self) {
        reserve_deque(&mut self.records, LIMIT, LIMIT, SentRecord::default);
    }

    pub(crate) fn is_half_full(&self) -> bool {
        self.records.len() >= LIMIT / 2
    }

    /// Appends a record, and frees the oldest one if the history is full.
    pub(crate) fn push_record(
        &mut self,
        handle: RecordHandle,
        cells: Range<u64>,
        sent_ns: u64,
        pool: &mut RecordPool,
    ) {
        if self.records.len() >= LIMIT {
            self.free_oldest(pool);
        }
        let previous_count = if self.records.is_empty() { 0 } else { self.max_cell_count };
        self.max_cell_count = previous_count.max(cells.end - cells.start);
        self.records.push_back(SentRecord { cells, sent_ns, handle: Some(handle) });
    }

    /// Frees the records sent before `time_ns`.
    pub(crate) fn expire_records(&mut self, time_ns: u64, pool: &mut RecordPool) {
        while self.records.front().is_some_and(|record| record.sent_ns < time_ns) {
            self.free_oldest(pool);
        }
    }

    /// Frees the records that end before `cell_index`.
    pub(crate) fn acknowledge_cells(&mut self, cell_index: u64, pool: &mut RecordPool) {
        while self.records.front().is_some_and(|record| record.cells.end <= cell_index) {
            self.free_oldest(pool);
        }
    }

    /// Removes the records that overlap `cells`, newest first. A repeated request finds none.
    pub(crate) fn take_records(&mut self, cells: Range<u64>) -> impl Iterator<Item = RecordHandle> {
        let start = self.records.partition_point(|record| record.cells.end <= cells.start);
        let end_limit = cells.end.saturating_add(self.max_cell_count);
        let end = self.records.partition_point(|record| record.cells.end < end_limit);
        self.records
            .range_mut(start..end.max(start))
            .rev()
            .filter(move |record| record.cells.start < cells.end)
            .filter_map(|record| record.handle.take())
    }

    fn free_oldest(&mut self, pool: &mut RecordPool) {
        if let Some(handle) = self.records.pop_front().and_then(|record| record.handle) {
            pool.free_record(handle);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::queue::RecordClass;
    use crate::wire::record::Record;

    #[test]
    fn a_request_finds_a_preempted_record_that_ends_long_after_the_lost_cell() {
        let (mut history, mut pool) = (SendHistory::<8>::default(), RecordPool::default());
        let handles = [0..1, 1..3, 3..4, 20..21, 2..40, 40..41].map(|cells| {
            let handle = pool.store_record(&Record::Link { body: &[] }, RecordClass::Link);
            history.push_record(handle, cells, 0, &mut pool);
            handle
        });
        assert_eq!(Vec::from_iter(history.take_records(2..3)), [handles[4], handles[1]]);
        assert_eq!(history.take_records(2..3).count(), 0);
    }
}
