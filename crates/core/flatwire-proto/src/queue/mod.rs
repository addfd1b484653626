//! The records that wait for one link, and their packing into cells.

mod bulk;
mod control;
mod copies;
mod deadline;
mod debt;
mod history;
mod pool;
mod scheduler;

use std::ops::Range;

pub(crate) use bulk::BulkClass;
pub(crate) use control::CONTROL_EXPIRY_NS;
pub(crate) use copies::{CopyQueue, TYPICAL_COPY_BYTES};
use debt::SupplyDebt;
use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_model::{AgeExcess, ClockPauses, Schedule};
use history::SendHistory;
pub(crate) use pool::{CopyClass, CopyRank, HopTimes, RecordClass};
use pool::{RecordHandle, RecordPool};
use scheduler::Scheduler;

use crate::route_source::KnownRevision;
use crate::wire::cell::{CellWriter, SEGMENT_HEADER_BYTES, Stream};
use crate::wire::link_message::LinkMessage;
use crate::wire::record::{OUTDATED_SLACK_NS, Record, Timing};
use crate::{LinkStatistics, RouteSource, Slot};

/// How much of a cell's unreserved space the copies of trips get before control records. The repairs after
/// a failure would otherwise take all of it, just when trips depend on their copies.
const TRIP_COPY_PERCENT: usize = 75;
/// Most records that a link keeps for retransmission, and most bulk records beside them.
const HISTORY_LIMIT: usize = 4_096;
const BULK_HISTORY_LIMIT: usize = 1_024;

/// A record that continues in the next segment of its stream.
#[derive(Debug)]
struct Transmission {
    handle: RecordHandle,
    first_cell_index: u64,
    sent_bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct SendQueue {
    /// Records that originated up to this time have an unknown age.
    pub clock_pause_ns: u64,
    /// Are added to the ages of the other records.
    pub clock_pauses: ClockPauses,
    /// A pause may be missing from `clock_pauses`, so only control records are sent.
    pub are_ages_unverified: bool,
    pool: RecordPool,
    scheduler: Scheduler,
    history: SendHistory<HISTORY_LIMIT>,
    bulk_history: SendHistory<BULK_HISTORY_LIMIT>,
    transmissions: [Option<Transmission>; Stream::ALL.len()],
    sent_bytes: [u64; Stream::ALL.len()],
    slot_time_ns: u64,
    release_ns: u64,
    /// What remains of the current slot's control share.
    control_quota_bytes: usize,
    debt: SupplyDebt,
    /// The next step of [`Self::advance_reservation`].
    reservation_step: usize,
}

impl SendQueue {
    /// Does one step of the allocation of every queue's capacity, which makes the storage of
    /// `resident_count` records resident. Returns `false` once nothing is left to do.
    pub(crate) fn advance_reservation(&mut self, resident_count: usize) -> bool {
        let limit = self.scheduler.sum_limits();
        let history_limit = HISTORY_LIMIT + BULK_HISTORY_LIMIT;
        match self.reservation_step {
            // One more record is stored before a full queue refuses it.
            0 => self.pool.reserve_memory(limit + history_limit + Stream::ALL.len() + 1),
            1 => self.history.reserve_memory(),
            2 => self.bulk_history.reserve_memory(),
            step => match Stream::ALL.get(step - 3) {
                Some(&stream) => self.scheduler.reserve_memory(stream, resident_count),
                None => {
                    let resident_count = resident_count + self.scheduler.bulk.get_limit();
                    return self.pool.prefault_records(resident_count.min(limit));
                }
            },
        }
        self.reservation_step += 1;
        true
    }

    /// Makes the guaranteed queue hold every record that admission can book on `schedule`.
    pub(crate) fn raise_limit(&mut self, schedule: Schedule) {
        self.scheduler.raise_limit(schedule);
        self.reservation_step = 0;
    }

    /// Returns the `shifted_origin_ns` of a record that is queued now.
    pub(crate) fn shift_origin(&self, origin_ns: u64, included_pause_ns: u64) -> u64 {
        self.clock_pauses.correct_origin(origin_ns, included_pause_ns)
            + self.clock_pauses.get_total_ns()
    }

    pub(crate) fn push_record(&mut self, record: &Record, class: RecordClass) {
        let handle = self.pool.store_record(record, class);
        self.scheduler.push_record(handle, false, &mut self.pool);
    }

    pub(crate) fn push_link_message(&mut self, message: &LinkMessage) {
        self.push_record(&Record::Link { body: &message.encode() }, RecordClass::Link);
    }

    pub(crate) fn get_known_revision(&self) -> KnownRevision {
        self.scheduler.known_revision
    }

    /// Outdates the records, queued ones included, of stored circuit tables before `revision`.
    pub(crate) fn set_known_revision(&mut self, revision: KnownRevision) {
        self.scheduler.known_revision = revision;
    }

    pub(crate) fn get_copies_mut(&mut self) -> &mut CopyQueue {
        &mut self.scheduler.copies
    }

    pub(crate) fn has_link_message(&self) -> bool {
        self.scheduler.has_link_message()
    }

    pub(crate) fn count_records(&self, stream: Stream) -> usize {
        self.scheduler.count_records(stream)
    }

    pub(crate) fn is_idle(&self, stream: Stream) -> bool {
        self.transmissions[stream as usize].is_none() && self.scheduler.count_records(stream) == 0
    }

    pub(crate) fn update_statistics(&self, statistics: &mut LinkStatistics) {
        self.scheduler.update_statistics(statistics);
        [
            statistics.control_bytes,
            statistics.guaranteed_bytes,
            statistics.spare_bytes,
            statistics.copy_bytes,
            _,
        ] = self.sent_bytes;
    }

    /// Discards the records that end before `cell_index`.
    pub(crate) fn acknowledge_cells(&mut self, cell_index: u64) {
        self.history.acknowledge_cells(cell_index, &mut self.pool);
        self.bulk_history.acknowledge_cells(cell_index, &mut self.pool);
    }

    /// Queues again each record that the neighbor discarded because it lost `cells`.
    pub(crate) fn retransmit_cells(&mut self, cells: Range<u64>) {
        let incomplete = self.transmissions.iter_mut().filter_map(|transmission| {
            transmission.take_if(|transmission| transmission.first_cell_index < cells.end)
        });
        let complete = self
            .history
            .take_records(cells.clone())
            .chain(self.bulk_history.take_records(cells.clone()));
        for handle in incomplete.map(|transmission| transmission.handle).chain(complete) {
            self.scheduler.push_record(handle, true, &mut self.pool);
        }
    }

    /// Makes the records overdue that had a claim on a slot up to `time_ns`.
    pub(crate) fn demote_records(&mut self, time_ns: u64) {
        self.scheduler.demote_records(time_ns, &mut self.pool);
    }

    /// Starts to fill `slot`, and discards the records sent more than `retention_ns` ago.
    pub(crate) fn start_slot(&mut self, slot: &Slot, retention_ns: u64) {
        self.slot_time_ns = slot.slot_time_ns;
        self.release_ns = slot.release_ns;
        self.control_quota_bytes = self.debt.start_slot(slot.schedule, self.control_quota_bytes);
        // A slot that is catching up serves the present, not its own slot time.
        self.scheduler.start_slot(
            slot.slot_time_ns.max(slot.release_ns.saturating_sub(SEND_JITTER_NS)),
            slot.schedule,
        );
        let oldest_ns = slot.release_ns.saturating_sub(retention_ns);
        self.history.expire_records(oldest_ns, &mut self.pool);
        self.bulk_history.expire_records(oldest_ns, &mut self.pool);
    }

    /// Deducts `byte_count` from the current slot's control share.
    pub(crate) fn charge_control_share(&mut self, byte_count: usize) {
        self.control_quota_bytes = self.control_quota_bytes.saturating_sub(byte_count);
    }

    /// Fills a cell with the control share, guaranteed records and then spare traffic. Copies of
    /// trips share the rest with further control records, and other copies replace only padding.
    /// Bulk records replace the padding that remains.
    pub(crate) fn fill_cell(
        &mut self,
        writer: &mut CellWriter,
        cell_index: u64,
        is_control_only: bool,
    ) {
        let is_control_only = is_control_only || self.are_ages_unverified;
        let used_bytes =
            self.write_segment(writer, Stream::Control, cell_index, self.control_quota_bytes);
        self.charge_control_share(used_bytes);
        // Receipts have booked capacity beyond the share. Copies and other control records have none.
        let has_late_receipt = self.scheduler.has_late_receipt(&self.pool);
        if !is_control_only {
            self.write_urgent_spare_records(writer, cell_index);
            self.write_segment(writer, Stream::Guaranteed, cell_index, usize::MAX);
            if self.is_idle(Stream::Guaranteed) {
                self.debt.clear_bytes();
            }
            self.write_segment(writer, Stream::Spare, cell_index, usize::MAX);
            let copy_percent = if has_late_receipt { 0 } else { TRIP_COPY_PERCENT };
            let share_bytes = writer.get_segment_buffer(usize::MAX).len() * copy_percent / 100;
            let limit_bytes = self.count_trip_copy_bytes().min(share_bytes);
            self.write_segment(writer, Stream::Copy, cell_index, limit_bytes);
        }
        self.scheduler.control.prefers_receipts = has_late_receipt;
        self.write_segment(writer, Stream::Control, cell_index, usize::MAX);
        self.scheduler.control.prefers_receipts = false;
        if !is_control_only {
            self.write_segment(writer, Stream::Copy, cell_index, usize::MAX);
            self.write_segment(writer, Stream::Bulk, cell_index, usize::MAX);
        }
    }

    /// Writes the urgent spare records, if there are any, after the guaranteed records that are due
    /// before their bytes can be repaid.
    fn write_urgent_spare_records(&mut self, writer: &mut CellWriter, cell_index: u64) {
        let urgent_ns = self.scheduler.compute_urgent_deadline_ns();
        let started_ns = self.transmissions[Stream::Spare as usize].as_ref().and_then(|started| {
            let RecordClass::Guaranteed(times) = self.pool[started.handle].class else {
                return None;
            };
            Some(times.get_deadline_ns())
        });
        let mut deadlines_ns =
            started_ns.into_iter().chain(self.scheduler.get_first_deadline_ns(Stream::Spare));
        if self.is_idle(Stream::Guaranteed) || !deadlines_ns.any(|time_ns| time_ns <= urgent_ns) {
            return;
        }
        // The guaranteed stream needs a second segment.
        let max_bytes = writer.get_segment_buffer(usize::MAX).len() + 2 * SEGMENT_HEADER_BYTES;
        let Some(repayment_ns) = self.debt.compute_repayment_ns(max_bytes) else { return };
        let repaid_ns = self.release_ns + repayment_ns;
        self.write_due_records(writer, Stream::Guaranteed, cell_index, usize::MAX, repaid_ns);
        let used_bytes =
            self.write_due_records(writer, Stream::Spare, cell_index, usize::MAX, urgent_ns);
        if used_bytes > 0 {
            self.debt.add_bytes(used_bytes + SEGMENT_HEADER_BYTES);
        }
    }

    /// Returns the segment size that completes the copies of trips.
    fn count_trip_copy_bytes(&self) -> usize {
        let queued_bytes = self.scheduler.copies.count_bytes(CopyRank::Excess);
        let started_bytes =
            self.transmissions[Stream::Copy as usize].as_ref().map_or(0, |started| {
                let record = &self.pool[started.handle];
                let is_needed = queued_bytes > 0 || record.class.is_trip_copy();
                if is_needed { record.bytes.len() - started.sent_bytes } else { 0 }
            });
        SEGMENT_HEADER_BYTES + started_bytes + queued_bytes
    }

    /// Writes a segment of at most `limit_bytes`, header included, and returns its size.
    fn write_segment(
        &mut self,
        writer: &mut CellWriter,
        stream: Stream,
        cell_index: u64,
        limit_bytes: usize,
    ) -> usize {
        self.write_due_records(writer, stream, cell_index, limit_bytes, u64::MAX)
    }

    /// Like [`Self::write_segment`], but starts no record that is due after `max_deadline_ns`.
    fn write_due_records(
        &mut self,
        writer: &mut CellWriter,
        stream: Stream,
        cell_index: u64,
        limit_bytes: usize,
        max_deadline_ns: u64,
    ) -> usize {
        if self.is_idle(stream) {
            return 0;
        }
        let buffer = writer.get_stream_buffer(stream, limit_bytes);
        let continuation_length = self.transmissions[stream as usize]
            .take()
            .map_or(0, |transmission| self.copy_record(transmission, stream, cell_index, buffer));
        let mut length = continuation_length;
        while length < buffer.len()
            && (max_deadline_ns == u64::MAX
                || self.scheduler.get_first_deadline_ns(stream) <= Some(max_deadline_ns))
            && let Some(transmission) = self.start_transmission(stream, cell_index)
        {
            length += self.copy_record(transmission, stream, cell_index, &mut buffer[length..]);
        }
        self.sent_bytes[stream as usize] += length as u64;
        writer.commit_segment(stream, length, continuation_length)
    }

    fn start_transmission(&mut self, stream: Stream, cell_index: u64) -> Option<Transmission> {
        let handle = self.scheduler.pop_record(stream, &mut self.pool)?;
        let record = &mut self.pool[handle];
        let slot_time_ns = self.slot_time_ns as i64;
        let times = match record.class {
            RecordClass::Guaranteed(times) if times.source == RouteSource::Outdated => {
                Some((OUTDATED_SLACK_NS, times.shifted_origin_ns, times.age_excess))
            }
            RecordClass::Guaranteed(times) => Some((
                times.get_deadline_ns() as i64 - slot_time_ns,
                times.shifted_origin_ns,
                times.age_excess,
            )),
            RecordClass::Copy(copy) => {
                Some((copy.max_age_ns.into(), copy.shifted_origin_ns, copy.age_excess))
            }
            _ => None,
        };
        if let Some((slack_ns, shifted_origin_ns, age_excess)) = times {
            let origin_ns = shifted_origin_ns.saturating_sub(self.clock_pauses.get_total_ns());
            let age_ns = (origin_ns > self.clock_pause_ns).then(|| slot_time_ns - origin_ns as i64);
            let has_pause = self.clock_pauses.get_lost_ns(origin_ns) > 0;
            let age_excess = if has_pause { AgeExcess::UNKNOWN } else { age_excess };
            Timing { slack_ns, age_ns, age_excess }.write_into(&mut record.bytes);
        }
        Some(Transmission { handle, first_cell_index: cell_index, sent_bytes: 0 })
    }

    /// Copies as much of a record as fits into `buffer`, and returns the byte count.
    fn copy_record(
        &mut self,
        mut transmission: Transmission,
        stream: Stream,
        cell_index: u64,
        buffer: &mut [u8],
    ) -> usize {
        let record = &self.pool[transmission.handle];
        let remaining = &record.bytes[transmission.sent_bytes..];
        let length = remaining.len().min(buffer.len());
        buffer[..length].copy_from_slice(&remaining[..length]);
        if length < remaining.len() {
            transmission.sent_bytes += length;
            self.transmissions[stream as usize] = Some(transmission);
        } else if matches!(record.class, RecordClass::Link)
            || stream == Stream::Copy && self.history.is_half_full()
        {
            // Link messages are repeated by their senders, and a stale status would be wrong.
            // Copies must not displace other records from the history.
            self.pool.free_record(transmission.handle);
        } else {
            let cells = transmission.first_cell_index..cell_index + 1;
            let (handle, sent_ns) = (transmission.handle, self.release_ns);
            match stream {
                Stream::Bulk => {
                    self.bulk_history.push_record(handle, cells, sent_ns, &mut self.pool)
                }
                _ => self.history.push_record(handle, cells, sent_ns, &mut self.pool),
            }
        }
        length
    }
}
