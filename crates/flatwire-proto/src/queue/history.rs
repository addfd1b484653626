//! Recently sent records, kept for retransmission.

use std::collections::VecDeque;
use std::ops::Range;

use super::pool::{RecordHandle, RecordPool};

#[derive(Debug)]
struct SentRecord {
    /// The cells from the record's first byte to its last. Losing any of them loses the record.
    cells: Range<u64>,
    sent_ns: u64,
    /// `None` once the record has been queued again.
    handle: Option<RecordHandle>,
}

/// Sent records in the order of their last cells.
#[derive(Debug, Default)]
pub struct SendHistory {
    records: VecDeque<SentRecord>,
}

impl SendHistory {
    pub const LIMIT: usize = 4_096;

    pub fn reserve_memory(&mut self) {
        self.records.reserve_exact(Self::LIMIT - self.records.len());
    }

    /// Appends a record, and frees the oldest one if the history is full.
    pub fn push_record(
        &mut self,
        handle: RecordHandle,
        cells: Range<u64>,
        sent_ns: u64,
        pool: &mut RecordPool,
    ) {
        if self.records.len() >= Self::LIMIT {
            self.free_oldest(pool);
        }
        self.records.push_back(SentRecord { cells, sent_ns, handle: Some(handle) });
    }

    /// Frees the records sent before `time_ns`.
    pub fn expire_records(&mut self, time_ns: u64, pool: &mut RecordPool) {
        while self.records.front().is_some_and(|record| record.sent_ns < time_ns) {
            self.free_oldest(pool);
        }
    }

    /// Frees the records that end before `cell_index`.
    pub fn acknowledge_cells(&mut self, cell_index: u64, pool: &mut RecordPool) {
        while self.records.front().is_some_and(|record| record.cells.end <= cell_index) {
            self.free_oldest(pool);
        }
    }

    /// Removes the records that overlap `cells`, newest first. A repeated request finds none.
    pub fn take_records(&mut self, cells: Range<u64>) -> impl Iterator<Item = RecordHandle> {
        let start = self.records.partition_point(|record| record.cells.end <= cells.start);
        self.records
            .range_mut(start..)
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
