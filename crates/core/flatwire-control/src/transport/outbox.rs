//! The outgoing messages of one channel, cut into chunks on demand.
//!
//! The timeout of a **transfer** measures silence, so it assumes no size, rate or distance. It starts again
//! whenever the queue in which the message or its reply waits advances, and the round trip is added to it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use flatwire_model::{ControlPriority, NodeId};

use super::range_set::RangeSet;
use super::wire::{Chunk, Frame, MessageKind, append_encoded, compute_frame_bytes};
use super::{MAX_MESSAGE_BYTES, RequestId};

/// Most bytes queued in one channel, [`MESSAGE_OVERHEAD_BYTES`] included.
const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
const MESSAGE_OVERHEAD_BYTES: usize = 256;
/// A message is not split to fill less space than this.
const MIN_CHUNK_BYTES: usize = 16;
/// This much of a reply overtakes other transfers. A short reply thus waits for no long one, and the
/// requester of a long one learns that it is queued.
const REPLY_HEAD_BYTES: u64 = 256;

/// Returns whether the messages of `priority` between `ends` are transfers. Raft measures its own, and a late
/// receipt, hint or vote is useless.
pub(crate) fn carries_transfers(ends: [NodeId; 2], priority: ControlPriority) -> bool {
    priority >= ControlPriority::Restoration
        && !matches!(ends, [NodeId::Planner(_), NodeId::Planner(_)])
}

/// A message and its delivery parameters.
pub(crate) struct OutgoingMessage {
    pub kind: MessageKind,
    pub body: Vec<u8>,
    pub timeout_ns: u64,
    /// Set for a request, which stays in the outbox until its reply arrives.
    pub request: Option<RequestId>,
    /// Whether it overtakes the messages that are not urgent.
    pub is_urgent: bool,
}

impl OutgoingMessage {
    pub(crate) fn new(kind: MessageKind, body: Vec<u8>, timeout_ns: u64) -> Self {
        Self { kind, body, timeout_ns, request: None, is_urgent: false }
    }
}

struct Entry {
    message: OutgoingMessage,
    acknowledged: RangeSet,
    is_started: bool,
    /// The key in [`Outbox::deadlines`]. That of a transfer is moved only when it has passed.
    deadline_ns: u64,
    /// For a transfer, the time of its queueing, of its latest acknowledgement or of its reply's progress.
    progress_ns: Option<u64>,
    /// The key in [`Outbox::incoming_replies`].
    reply_message_id: Option<u64>,
}

impl Entry {
    fn get_full_range(&self) -> Range<u64> {
        0..self.message.body.len() as u64 + 1
    }

    fn record_progress(&mut self, now_ns: u64) {
        self.progress_ns = self.progress_ns.and(Some(now_ns));
    }

    /// Returns the time at which a transfer has been silent for its timeout.
    fn find_silence_end_ns(&self, outbox_progress_ns: u64) -> Option<u64> {
        let is_delivered =
            self.reply_message_id.is_some() || self.acknowledged.contains(&self.get_full_range());
        let progress_ns = self.progress_ns?.max(if is_delivered { 0 } else { outbox_progress_ns });
        Some(progress_ns.saturating_add(self.message.timeout_ns))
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
    /// The retransmissions and urgent segments, and then all others.
    unsent: [VecDeque<Segment>; 2],
    /// Maps each incomplete reply to the message of its request.
    incoming_replies: BTreeMap<u64, u64>,
    /// When a segment was last acknowledged, or the peer last sent a chunk that may delay acknowledgements.
    progress_ns: u64,
    next_message_id: u64,
    queued_bytes: usize,
}

impl Outbox {
    /// Queues `message`. Returns `false` if it exceeds a size limit.
    pub(crate) fn push(
        &mut self,
        now_ns: u64,
        message: OutgoingMessage,
        is_transfer: bool,
    ) -> bool {
        let queued_bytes = self.queued_bytes + message.body.len() + MESSAGE_OVERHEAD_BYTES;
        if message.body.len() > MAX_MESSAGE_BYTES || queued_bytes > MAX_QUEUED_BYTES {
            return false;
        }
        self.queued_bytes = queued_bytes;
        let message_id = self.next_message_id;
        self.next_message_id += 1;
        let deadline_ns = now_ns.saturating_add(message.timeout_ns);
        self.deadlines.insert((deadline_ns, message_id));
        let end = message.body.len() as u64 + 1;
        let urgent_end = match message.kind {
            _ if message.is_urgent => end,
            MessageKind::Reply { .. } if is_transfer => end.min(REPLY_HEAD_BYTES),
            _ => 0,
        };
        for (queue, range) in self.unsent.iter_mut().zip([0..urgent_end, urgent_end..end]) {
            queue.extend((!range.is_empty()).then_some(Segment { message_id, range }));
        }
        let entry = Entry {
            message,
            acknowledged: RangeSet::default(),
            is_started: false,
            deadline_ns,
            progress_ns: is_transfer.then_some(now_ns),
            reply_message_id: None,
        };
        self.entries.insert(message_id, entry);
        true
    }

    /// Removes a message, and returns its request identifier if it has one.
    pub(crate) fn remove(&mut self, message_id: u64) -> Option<RequestId> {
        let Entry { message, deadline_ns, reply_message_id, .. } =
            self.entries.remove(&message_id)?;
        self.deadlines.remove(&(deadline_ns, message_id));
        if let Some(reply_message_id) = reply_message_id {
            self.incoming_replies.remove(&reply_message_id);
        }
        self.queued_bytes -= message.body.len() + MESSAGE_OVERHEAD_BYTES;
        if self.entries.is_empty() {
            self.unsent.iter_mut().for_each(VecDeque::clear);
        }
        message.request
    }

    /// Removes the message of `request`, if it is here.
    pub(crate) fn remove_request(&mut self, request: RequestId) {
        let found = self.entries.iter().find(|(_, entry)| entry.message.request == Some(request));
        if let Some((&message_id, _)) = found {
            self.remove(message_id);
        }
    }

    /// Takes a `chunk` of a long message from the peer, which sends those in the order of their identifiers.
    pub(crate) fn record_incoming_chunk(&mut self, now_ns: u64, chunk: &Chunk) {
        self.progress_ns = now_ns;
        if let MessageKind::Reply { request_message_id } = chunk.kind {
            match self.entries.get_mut(&request_message_id) {
                Some(entry) if entry.reply_message_id.is_none() => {
                    entry.reply_message_id = Some(chunk.message_id);
                    self.incoming_replies.insert(chunk.message_id, request_message_id);
                }
                Some(_) => {}
                // The replies to later requests can wait behind this abandoned one, and a peer before
                // release 0.14.0 sends no head of them first. Each timeout would queue a further reply.
                None => (self.entries.range_mut(request_message_id..))
                    .for_each(|(_, entry)| entry.record_progress(now_ns)),
            }
        }
        for (_, message_id) in self.incoming_replies.range(chunk.message_id..) {
            self.entries
                .get_mut(message_id)
                .into_iter()
                .for_each(|entry| entry.record_progress(now_ns));
        }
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
    pub(crate) fn remove_expired(
        &mut self,
        now_ns: u64,
        round_trip_ns: u64,
        failed: &mut Vec<RequestId>,
    ) {
        while let Some(&(deadline_ns, message_id)) = self.deadlines.first()
            && deadline_ns <= now_ns
        {
            if let Some(entry) = self.entries.get_mut(&message_id)
                && let Some(end_ns) = entry.find_silence_end_ns(self.progress_ns)
                && end_ns.saturating_add(round_trip_ns) > now_ns
            {
                entry.deadline_ns = end_ns.saturating_add(round_trip_ns);
                self.deadlines.pop_first();
                self.deadlines.insert((entry.deadline_ns, message_id));
            } else {
                failed.extend(self.remove(message_id));
            }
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

    pub(crate) fn acknowledge_segment(&mut self, now_ns: u64, segment: Segment) {
        self.progress_ns = now_ns;
        let Some(entry) = self.entries.get_mut(&segment.message_id) else { return };
        entry.record_progress(now_ns);
        entry.acknowledged.insert(segment.range);
        if entry.message.request.is_none() && entry.acknowledged.contains(&entry.get_full_range()) {
            self.remove(segment.message_id);
        }
    }

    pub(crate) fn requeue_segment(&mut self, segment: Segment) {
        if self.is_outstanding(&segment) {
            self.unsent[0].push_front(segment);
        }
    }

    fn discard_obsolete_segments(&mut self) {
        for index in 0..self.unsent.len() {
            while self.unsent[index].front().is_some_and(|segment| !self.is_outstanding(segment)) {
                self.unsent[index].pop_front();
            }
        }
    }

    pub(crate) fn has_unsent_segment(&mut self) -> bool {
        self.discard_obsolete_segments();
        self.unsent.iter().any(|queue| !queue.is_empty())
    }

    /// Appends the next chunk to `packet`, whose size stays within `max_packet_bytes`.
    pub(crate) fn write_chunk(
        &mut self,
        packet: &mut Vec<u8>,
        max_packet_bytes: usize,
    ) -> Option<Segment> {
        self.discard_obsolete_segments();
        let queue = self.unsent.iter_mut().find(|queue| !queue.is_empty())?;
        let Segment { message_id, range } = queue[0].clone();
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
            queue.pop_front();
        } else if free_bytes >= MIN_CHUNK_BYTES {
            queue[0].range.start = end;
        } else {
            return None;
        }
        let bytes = &body[offset as usize..body.len().min(end as usize)];
        append_encoded(packet, &build_frame(end as usize > body.len(), bytes));
        entry.is_started = true;
        Some(Segment { message_id, range: range.start..end })
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::NS_PER_S;

    use super::*;

    /// Queues a request with a timeout of 4 s, and acknowledges it.
    fn deliver_request(outbox: &mut Outbox, now_ns: u64, request: RequestId) {
        let message = OutgoingMessage::new(MessageKind::Request, Vec::new(), 4 * NS_PER_S);
        let message_id = outbox.next_message_id;
        assert!(outbox.push(now_ns, OutgoingMessage { request: Some(request), ..message }, true));
        outbox.acknowledge_segment(now_ns, Segment { message_id, range: 0..1 });
    }

    #[test]
    fn request_waits_while_the_reply_to_an_abandoned_one_arrives() {
        let (mut outbox, mut failed) = (Outbox::default(), Vec::new());
        deliver_request(&mut outbox, 0, RequestId(0));
        outbox.remove_request(RequestId(0));
        deliver_request(&mut outbox, 0, RequestId(1));
        let kind = MessageKind::Reply { request_message_id: 0 };
        for offset in 1..=10 {
            let now_ns = u64::from(offset) * NS_PER_S;
            let chunk = Chunk { message_id: 0, kind, offset, is_last: false, bytes: &[0] };
            outbox.record_incoming_chunk(now_ns, &chunk);
            outbox.remove_expired(now_ns, 0, &mut failed);
        }
        assert_eq!(failed, []);
        outbox.remove_expired(14 * NS_PER_S, 0, &mut failed);
        assert_eq!(failed, [RequestId(1)]);
    }
}
