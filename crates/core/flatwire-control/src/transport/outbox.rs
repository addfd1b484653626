//! The outgoing messages of one channel, cut into chunks on demand.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use super::range_set::RangeSet;
use super::wire::{Chunk, Frame, MessageKind, append_encoded, compute_frame_bytes};
use super::{MAX_MESSAGE_BYTES, RequestId};

/// Most bytes queued in one channel, [`MESSAGE_OVERHEAD_BYTES`] included.
const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
const MESSAGE_OVERHEAD_BYTES: usize = 256;
/// A message is not split to fill less space than this.
const MIN_CHUNK_BYTES: usize = 16;

/// A message and its delivery parameters.
pub(crate) struct OutgoingMessage {
    pub kind: MessageKind,
    pub body: Vec<u8>,
    pub deadline_ns: u64,
    /// Set for a request, which stays in the outbox until its reply arrives.
    pub request: Option<RequestId>,
}

struct Entry {
    message: OutgoingMessage,
    acknowledged: RangeSet,
    is_started: bool,
}

impl Entry {
    fn get_full_range(&self) -> Range<u64> {
        0..self.message.body.len() as u64 + 1
    }
}

/// A range of a message. The position after the last byte stands for the end marker, so that an
/// empty message has a non-empty range.
#[derive(Clone)]
pub(crate) struct Segment {
    message_id: u64,
    range: Range<u64>,
}

#[derive(Default)]
pub(crate) struct Outbox {
    entries: BTreeMap<u64, Entry>,
    deadlines: BTreeSet<(u64, u64)>,
    unsent: VecDeque<Segment>,
    next_message_id: u64,
    queued_bytes: usize,
}

impl Outbox {
    /// Queues `message`. Returns `false` if it exceeds a size limit.
    pub(crate) fn push(&mut self, message: OutgoingMessage) -> bool {
        let queued_bytes = self.queued_bytes + message.body.len() + MESSAGE_OVERHEAD_BYTES;
        if message.body.len() > MAX_MESSAGE_BYTES || queued_bytes > MAX_QUEUED_BYTES {
            return false;
        }
        self.queued_bytes = queued_bytes;
        let message_id = self.next_message_id;
        self.next_message_id += 1;
        self.deadlines.insert((message.deadline_ns, message_id));
        let entry = Entry { message, acknowledged: RangeSet::default(), is_started: false };
        self.unsent.push_back(Segment { message_id, range: entry.get_full_range() });
        self.entries.insert(message_id, entry);
        true
    }

    /// Removes a message, and returns its request identifier if it has one.
    pub(crate) fn remove(&mut self, message_id: u64) -> Option<RequestId> {
        let message = self.entries.remove(&message_id)?.message;
        self.deadlines.remove(&(message.deadline_ns, message_id));
        self.queued_bytes -= message.body.len() + MESSAGE_OVERHEAD_BYTES;
        if self.entries.is_empty() {
            self.unsent.clear();
        }
        message.request
    }

    /// Frees the collections if no message is queued.
    pub(crate) fn free_idle_memory(&mut self) {
        if self.entries.is_empty() {
            *self = Self { next_message_id: self.next_message_id, ..Self::default() };
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn get_next_deadline_ns(&self) -> Option<u64> {
        self.deadlines.first().map(|&(deadline_ns, _)| deadline_ns)
    }

    /// Removes the expired messages, and appends the requests among them to `failed`.
    pub(crate) fn remove_expired(&mut self, now_ns: u64, failed: &mut Vec<RequestId>) {
        while let Some(&(deadline_ns, message_id)) = self.deadlines.first()
            && deadline_ns <= now_ns
        {
            failed.extend(self.remove(message_id));
        }
        self.discard_obsolete_segments();
    }

    /// Removes the messages that belong to an earlier boot of the peer, and appends the requests
    /// among them to `failed`.
    pub(crate) fn handle_peer_restart(&mut self, failed: &mut Vec<RequestId>) {
        let is_obsolete = |entry: &Entry| {
            entry.is_started || matches!(entry.message.kind, MessageKind::Reply { .. })
        };
        let obsolete_ids: Vec<u64> = self
            .entries
            .iter()
            .filter(|(_, entry)| is_obsolete(entry))
            .map(|(&id, _)| id)
            .collect();
        failed.extend(obsolete_ids.into_iter().filter_map(|id| self.remove(id)));
    }

    /// Returns whether the peer still needs `segment`.
    pub(crate) fn is_outstanding(&self, segment: &Segment) -> bool {
        let entry = self.entries.get(&segment.message_id);
        entry.is_some_and(|entry| !entry.acknowledged.contains(&segment.range))
    }

    pub(crate) fn acknowledge_segment(&mut self, segment: Segment) {
        let Some(entry) = self.entries.get_mut(&segment.message_id) else { return };
        entry.acknowledged.insert(segment.range);
        if entry.message.request.is_none() && entry.acknowledged.contains(&entry.get_full_range()) {
            self.remove(segment.message_id);
        }
    }

    pub(crate) fn requeue_segment(&mut self, segment: Segment) {
        if self.is_outstanding(&segment) {
            self.unsent.push_front(segment);
        }
    }

    fn discard_obsolete_segments(&mut self) {
        while self.unsent.front().is_some_and(|segment| !self.is_outstanding(segment)) {
            self.unsent.pop_front();
        }
    }

    pub(crate) fn has_unsent_segment(&mut self) -> bool {
        self.discard_obsolete_segments();
        !self.unsent.is_empty()
    }

    /// Appends the next chunk to `packet`, whose size stays within `max_packet_bytes`.
    pub(crate) fn write_chunk(
        &mut self,
        packet: &mut Vec<u8>,
        max_packet_bytes: usize,
    ) -> Option<Segment> {
        self.discard_obsolete_segments();
        let Segment { message_id, range } = self.unsent.front()?.clone();
        let entry = self.entries.get_mut(&message_id)?;
        let (kind, body) = (entry.message.kind, &entry.message.body);
        let offset = range.start as u32;
        let build_frame =
            |is_last, bytes| Frame::Chunk(Chunk { message_id, kind, offset, is_last, bytes });
        // The length prefix of a full chunk is one byte longer than that of an empty one.
        let header_bytes = compute_frame_bytes(&build_frame(false, &[])) + 1;
        let free_bytes = max_packet_bytes.checked_sub(packet.len() + header_bytes)?;
        let end = range.end.min(range.start + free_bytes as u64);
        if end == range.end {
            self.unsent.pop_front();
        } else if free_bytes >= MIN_CHUNK_BYTES {
            self.unsent[0].range.start = end;
        } else {
            return None;
        }
        let bytes = &body[offset as usize..body.len().min(end as usize)];
        append_encoded(packet, &build_frame(end as usize > body.len(), bytes));
        entry.is_started = true;
        Some(Segment { message_id, range: range.start..end })
    }
}
