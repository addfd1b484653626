//! Assigns each waiting record to a stream, and selects the next record of a stream.

use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{MIN_BOOKED_RECORD_BYTES, NS_PER_MS, Schedule};

use super::bulk::BulkQueue;
use super::control::ControlQueue;
use super::copies::CopyQueue;
use super::deadline::DeadlineQueue;
use super::pool::{RecordClass, RecordHandle, RecordPool};
use crate::route_source::KnownRevision;
use crate::wire::cell::Stream;
use crate::{LinkStatistics, RouteSource};

const MIN_GUARANTEED_LIMIT: usize = 32_768;
const SPARE_LIMIT: usize = 16_384;
/// A slot drops at most this many expired records of one stream for each of its cells, so that the
/// backlog of an outage does not delay it.
const MAX_DROPS_PER_CELL: usize = 64;
/// A spare record that is due within this time is urgent.
const URGENT_NS: u64 = 100 * NS_PER_MS;
/// Added to the deadline of each spare record other than an urgent retransmission.
const OVERDUE_KEY_OFFSET: u64 = 1 << 63;

#[derive(Debug, Default)]
pub(crate) struct Scheduler {
    /// The highest revision of the circuit table that this relay knows of.
    pub known_revision: KnownRevision,
    guaranteed: DeadlineQueue<MIN_GUARANTEED_LIMIT>,
    spare: DeadlineQueue<SPARE_LIMIT>,
    pub control: ControlQueue,
    pub copies: CopyQueue,
    pub bulk: BulkQueue,
    /// Slots up to this time are filled or were lost in a stall.
    served_until_ns: u64,
    /// How many more expired records of each stream the current slot may drop.
    drop_quotas: [usize; Stream::ALL.len()],
    overdue_count: u64,
    retransmitted_count: u64,
    dropped_count: u64,
    dropped_copy_count: u64,
}

impl Scheduler {
    pub(crate) fn sum_limits(&self) -> usize {
        self.guaranteed.get_limit()
            + SPARE_LIMIT
            + ControlQueue::LIMIT
            + CopyQueue::LIMIT
            + flatwire_model::bulk::MAX_QUEUE_LIMIT
    }

    /// Each waiting record is due within the largest bound, and admission has booked a slot for it.
    pub(crate) fn raise_limit(&mut self, schedule: Schedule) {
        let supply_bytes =
            MAX_BOUND_NS.div_ceil(schedule.period_ns()) * schedule.slot_guaranteed_bytes();
        self.guaranteed.raise_limit(supply_bytes as usize / MIN_BOOKED_RECORD_BYTES);
        self.bulk.set_schedule(schedule);
    }

    pub(crate) fn reserve_memory(&mut self, stream: Stream, resident_count: usize) {
        match stream {
            Stream::Control => self.control.reserve_memory(),
            Stream::Guaranteed => self.guaranteed.reserve_memory(resident_count),
            Stream::Spare => self.spare.reserve_memory(resident_count),
            Stream::Copy => self.copies.reserve_memory(),
            Stream::Bulk => self.bulk.reserve_memory(),
        }
    }

    pub(crate) fn count_records(&self, stream: Stream) -> usize {
        match stream {
            Stream::Control => self.control.record_count(),
            Stream::Guaranteed => self.guaranteed.record_count(),
            Stream::Spare => self.spare.record_count(),
            Stream::Copy => self.copies.record_count(),
            Stream::Bulk => self.bulk.record_count(),
        }
    }

    /// Returns the deadline of the next record of the guaranteed or the spare stream.
    pub(crate) fn get_first_deadline_ns(&self, stream: Stream) -> Option<u64> {
        match stream {
            Stream::Guaranteed => self.guaranteed.get_first_key(),
            Stream::Spare => self.spare.get_first_key().map(|key| key % OVERDUE_KEY_OFFSET),
            Stream::Control | Stream::Copy | Stream::Bulk => None,
        }
    }

    /// Returns the latest deadline of an urgent spare record.
    pub(crate) fn compute_urgent_deadline_ns(&self) -> u64 {
        self.served_until_ns + URGENT_NS
    }

    pub(crate) fn has_late_receipt(&self, pool: &RecordPool) -> bool {
        self.control.has_late_receipt(pool, self.served_until_ns)
    }

    pub(crate) fn has_link_message(&self) -> bool {
        self.control.has_link_message()
    }

    pub(crate) fn update_statistics(&self, statistics: &mut LinkStatistics) {
        // A bulk transfer keeps its queue full, which is no sign of an overload.
        let [record_counts @ .., _bulk_count] =
            Stream::ALL.map(|stream| self.count_records(stream) as u64);
        statistics.queued_records = record_counts.iter().sum();
        statistics.overdue_records += self.overdue_count;
        statistics.retransmitted_records += self.retransmitted_count;
        statistics.dropped_records += self.dropped_count;
        statistics.dropped_copies += self.dropped_copy_count;
    }

    /// Queues a record, or frees it if its queue is full. A guaranteed record is overdue if it has
    /// missed a slot on which it had a claim: serving it by deadline could make another flow late.
    pub(crate) fn push_record(
        &mut self,
        handle: RecordHandle,
        is_retransmission: bool,
        pool: &mut RecordPool,
    ) {
        self.retransmitted_count += u64::from(
            is_retransmission
                && !matches!(pool[handle].class, RecordClass::Copy(_) | RecordClass::Bulk(_)),
        );
        let is_queued = match pool[handle].class {
            RecordClass::Guaranteed(times) if is_retransmission => {
                let deadline_ns = times.get_deadline_ns();
                let is_urgent = deadline_ns <= self.compute_urgent_deadline_ns();
                let key = if is_urgent { deadline_ns } else { OVERDUE_KEY_OFFSET + deadline_ns };
                self.spare.push_record(key, times.eligible_ns, handle)
            }
            RecordClass::Guaranteed(times)
                if times.eligible_ns <= self.served_until_ns && !times.was_held
                    || times.get_deadline_ns() < self.served_until_ns
                    || times.source == RouteSource::Outdated =>
            {
                self.overdue_count += 1;
                self.spare.push_record(
                    OVERDUE_KEY_OFFSET + times.get_deadline_ns(),
                    times.eligible_ns,
                    handle,
                )
            }
            RecordClass::Guaranteed(times) => {
                self.guaranteed.push_record(times.get_deadline_ns(), times.eligible_ns, handle)
            }
            RecordClass::Control { priority, .. } => {
                self.control.push_record(handle, Some(priority), is_retransmission)
            }
            RecordClass::Copy(class) => self.copies.push_record(handle, class, pool),
            RecordClass::Bulk(class) => self.bulk.push_record(handle, class, is_retransmission),
            RecordClass::Link => self.control.push_record(handle, None, is_retransmission),
        };
        if !is_queued {
            self.drop_record(handle, pool);
        }
    }

    fn drop_record(&mut self, handle: RecordHandle, pool: &mut RecordPool) {
        match pool[handle].class {
            RecordClass::Copy(_) => self.dropped_copy_count += 1,
            RecordClass::Bulk(_) => {}
            _ => self.dropped_count += 1,
        }
        pool.free_record(handle);
    }

    /// Removes the next record of `stream` that has not expired, unless the slot's drop quota ends first.
    pub(crate) fn pop_record(
        &mut self,
        stream: Stream,
        pool: &mut RecordPool,
    ) -> Option<RecordHandle> {
        while self.drop_quotas[stream as usize] > 0 {
            let handle = match stream {
                Stream::Control => self.control.pop_record(pool),
                Stream::Guaranteed => self.guaranteed.pop_record(pool),
                Stream::Spare => self.spare.pop_record(pool),
                Stream::Copy => self.copies.pop_record(pool),
                Stream::Bulk => self.bulk.pop_record(pool),
            }?;
            if let RecordClass::Guaranteed(times) = &mut pool[handle].class {
                times.source = times.source.check_revision(self.known_revision.number);
                if stream == Stream::Guaranteed && times.source == RouteSource::Outdated {
                    self.push_record(handle, false, pool);
                    continue;
                }
            }
            let expiry_ns = match pool[handle].class {
                RecordClass::Guaranteed(times) => times.get_deadline_ns() + MAX_BOUND_NS,
                RecordClass::Control { expiry_ns, .. } => expiry_ns,
                RecordClass::Copy(class) => class.expiry_ns,
                RecordClass::Bulk(class) => class.expiry_ns,
                RecordClass::Link => u64::MAX,
            };
            if stream == Stream::Copy && self.copies.has_neighbor_copy(&pool[handle]) {
                pool.free_record(handle);
            } else if expiry_ns > self.served_until_ns {
                if stream == Stream::Copy {
                    self.copies.charge_slot_quota();
                }
                return Some(handle);
            } else {
                self.drop_record(handle, pool);
            }
            self.drop_quotas[stream as usize] -= 1;
        }
        None
    }

    /// Notes that the slot at `slot_time_ns` is being filled.
    pub(crate) fn start_slot(&mut self, slot_time_ns: u64, schedule: Schedule) {
        self.copies.start_slot(schedule);
        self.bulk.start_slot(schedule);
        self.drop_quotas.fill(MAX_DROPS_PER_CELL * schedule.count_standard_cells());
        self.served_until_ns = self.served_until_ns.max(slot_time_ns);
    }

    /// Notes that the link gave no service until `time_ns`, and demotes the records that had a
    /// claim on it.
    pub(crate) fn demote_records(&mut self, time_ns: u64, pool: &mut RecordPool) {
        self.served_until_ns = self.served_until_ns.max(time_ns);
        self.guaranteed.remove_eligible(time_ns, |deadline_ns, handle| {
            self.overdue_count += 1;
            if !self.spare.push_record(OVERDUE_KEY_OFFSET + deadline_ns, time_ns, handle) {
                self.dropped_count += 1;
                pool.free_record(handle);
            }
        });
    }
}
