//! Bulk packets, which travel beside a flow in the padding of its links (`journal/bulk-traffic.md`).
//!
//! A packet is authentic and arrives at most once, but has no booking, bound, order or receipt.

use crate::envelope::{ENVELOPE_BYTES, FRAGMENT_INDEX_BYTES};
use crate::{MAX_RECORD_BODY_BYTES, NS_PER_MS, Schedule};

/// The largest packet.
pub const MAX_PACKET_BYTES: usize = 2_048;
/// The payload of each fragment of a packet but the last.
pub const FRAGMENT_BYTES: usize = MAX_RECORD_BODY_BYTES - ENVELOPE_BYTES - FRAGMENT_INDEX_BYTES;
/// The range of [`compute_queue_limit`].
const MIN_QUEUE_LIMIT: usize = 128;
/// Most bulk records that wait for one link.
pub const MAX_QUEUE_LIMIT: usize = 2_048;
/// A link queues the records that fill its cells for this time.
const BACKLOG_NS: u64 = 200 * NS_PER_MS;

/// Returns how many bulk records may wait for a link with `schedule`. One flow gets half of them.
pub fn compute_queue_limit(schedule: Schedule) -> usize {
    let record_count = BACKLOG_NS * schedule.slot_payload_bytes()
        / (schedule.period_ns() * MAX_RECORD_BODY_BYTES as u64);
    (record_count as usize).clamp(MIN_QUEUE_LIMIT, MAX_QUEUE_LIMIT)
}
