//! The order of records within the control stream.

use std::collections::VecDeque;

use flatwire_model::{ControlPriority, NS_PER_MS, NS_PER_S};

use super::pool::{RecordClass, RecordHandle, RecordPool};
use crate::prefault::reserve_deque;

/// Time after which a queued control record is dropped. Its sender has retried by then.
pub(crate) const CONTROL_EXPIRY_NS: u64 = 2 * NS_PER_S;
/// A receipt that has waited this long is late. Admission may have booked nearly all free capacity for receipts.
const RECEIPT_DELAY_NS: u64 = 50 * NS_PER_MS;
/// Beyond the control share, late receipts send this many bytes for one of each other group.
const LATE_RECEIPT_WEIGHT: u64 = 16;
/// Most queued records of one priority.
const PRIORITY_LIMIT: usize = 4_096;
/// Most queued link messages.
const LINK_LIMIT: usize = 128;
/// Setup and telemetry share the last group. Each other priority is a group of its own.
const GROUP_COUNT: usize = 5;
/// While both wait, setup sends this many bytes for one of telemetry, so status queries pass in a setup storm.
const SETUP_WEIGHT: i64 = 7;

/// Link messages go first. The groups then share the bytes equally, unless receipts are late.
#[derive(Debug, Default)]
pub(crate) struct ControlQueue {
    /// Whether receipts have [`LATE_RECEIPT_WEIGHT`].
    pub prefers_receipts: bool,
    link: VecDeque<RecordHandle>,
    priorities: [VecDeque<RecordHandle>; ControlPriority::ALL.len()],
    /// Start tags of start-time fair queueing, in bytes.
    group_tags: [u64; GROUP_COUNT],
    virtual_time: u64,
    /// Telemetry precedes setup while this is positive.
    telemetry_credit_bytes: i64,
    record_count: usize,
}

impl ControlQueue {
    pub(crate) const LIMIT: usize = LINK_LIMIT + PRIORITY_LIMIT * ControlPriority::ALL.len();

    pub(crate) fn reserve_memory(&mut self) {
        reserve_deque(&mut self.link, LINK_LIMIT, LINK_LIMIT, RecordHandle::default);
        for queue in &mut self.priorities {
            reserve_deque(queue, PRIORITY_LIMIT, PRIORITY_LIMIT, RecordHandle::default);
        }
    }

    pub(crate) fn record_count(&self) -> usize {
        self.record_count
    }

    pub(crate) fn has_link_message(&self) -> bool {
        !self.link.is_empty()
    }

    /// Queues a record, or a link message if `priority` is `None`. Returns `false` if it is full.
    pub(crate) fn push_record(
        &mut self,
        handle: RecordHandle,
        priority: Option<ControlPriority>,
        is_retransmission: bool,
    ) -> bool {
        let (queue, limit) = match priority {
            Some(priority) => (&mut self.priorities[priority as usize], PRIORITY_LIMIT),
            None => (&mut self.link, LINK_LIMIT),
        };
        if queue.len() >= limit {
            return false;
        }
        if is_retransmission {
            queue.push_front(handle)
        } else {
            queue.push_back(handle)
        }
        self.record_count += 1;
        true
    }

    pub(crate) fn has_late_receipt(&self, pool: &RecordPool, now_ns: u64) -> bool {
        self.priorities[ControlPriority::Receipt as usize].front().is_some_and(|&handle| {
            matches!(pool[handle].class, RecordClass::Control { expiry_ns, .. }
                if expiry_ns + RECEIPT_DELAY_NS <= now_ns + CONTROL_EXPIRY_NS)
        })
    }

    pub(crate) fn pop_record(&mut self, pool: &RecordPool) -> Option<RecordHandle> {
        self.record_count = self.record_count.checked_sub(1)?;
        if let Some(handle) = self.link.pop_front() {
            return Some(handle);
        }
        let get_group = |priority: usize| priority.min(GROUP_COUNT - 1);
        let (tag, mut priority) = (0..self.priorities.len())
            .filter(|priority| !self.priorities[*priority].is_empty())
            .map(|priority| (self.group_tags[get_group(priority)].max(self.virtual_time), priority))
            .min()?;
        let [setup, telemetry] =
            [ControlPriority::Setup as usize, ControlPriority::Telemetry as usize];
        if priority == setup && !self.priorities[telemetry].is_empty() {
            let weight;
            (priority, weight) = if self.telemetry_credit_bytes > 0 {
                (telemetry, -SETUP_WEIGHT)
            } else {
                (setup, 1)
            };
            let handle = *self.priorities[priority].front()?;
            self.telemetry_credit_bytes += weight * pool[handle].bytes.len() as i64;
        }
        let is_preferred = self.prefers_receipts && priority == ControlPriority::Receipt as usize;
        let weight = if is_preferred { LATE_RECEIPT_WEIGHT } else { 1 };
        let handle = self.priorities[priority].pop_front()?;
        self.virtual_time = tag;
        self.group_tags[get_group(priority)] =
            tag + (pool[handle].bytes.len() as u64).div_ceil(weight);
        Some(handle)
    }
}
