//! Splits the segments of one stream into records.

use crate::wire::Malformed;
use crate::wire::cell::Segment;
use crate::wire::record::{Record, RecordBytes};

/// Holds the start of a record that continues in a later segment.
#[derive(Debug, Default)]
pub(crate) struct Reassembler {
    partial: RecordBytes,
    /// The sender's time of the slot that carried the first byte of `partial`.
    slot_time_ns: u64,
}

impl Reassembler {
    /// Discards the incomplete record after a lost cell.
    pub(crate) fn discard_partial(&mut self) {
        self.partial.clear();
    }

    /// Calls `handle_record` with each record that ends in `segment`, and the time of the slot in
    /// which the record started.
    pub(crate) fn read_segment(
        &mut self,
        segment: &Segment,
        slot_time_ns: u64,
        mut handle_record: impl FnMut(Record, u64) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        if !self.partial.is_empty() && !segment.continuation.is_empty() {
            self.partial.try_extend_from_slice(segment.continuation).map_err(|_| Malformed)?;
            let mut input = self.partial.as_slice();
            match Record::read_from(&mut input)? {
                Some(record) if input.is_empty() => handle_record(record, self.slot_time_ns)?,
                None if segment.content.is_empty() => return Ok(()),
                _ => return Err(Malformed),
            }
        }
        self.partial.clear();
        let mut input = segment.content;
        while let Some(record) = Record::read_from(&mut input)? {
            handle_record(record, slot_time_ns)?;
        }
        self.slot_time_ns = slot_time_ns;
        self.partial.try_extend_from_slice(input).map_err(|_| Malformed)
    }
}
