//! The unsent items of one urgency, which the streams send in round-robin order.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;

use crate::frame::{CHUNK_HEADER_BYTES, Chunk, ItemKind};

/// Most that a stream sends in one turn.
const MAX_CHUNK_BYTES: usize = 512;

#[derive(Debug, Default)]
pub(crate) struct Lane {
    /// No queue is empty.
    queues: HashMap<u32, VecDeque<(ItemKind, Bytes)>>,
    /// The keys of `queues`, in the order of their turns.
    stream_ids: VecDeque<u32>,
}

impl Lane {
    pub(crate) fn push_item(&mut self, stream_id: u32, kind: ItemKind, bytes: Bytes) {
        let queue = self.queues.entry(stream_id).or_default();
        if queue.is_empty() {
            self.stream_ids.push_back(stream_id);
        }
        queue.push_back((kind, bytes));
    }

    pub(crate) fn count_streams(&self) -> usize {
        self.stream_ids.len()
    }

    /// Appends chunks to `frame` until the lane is empty, or no chunk fits within `max_length`.
    pub(crate) fn append_chunks(
        &mut self,
        frame: &mut Vec<u8>,
        max_length: usize,
        is_urgent: bool,
    ) {
        while let free_bytes @ 1.. = max_length.saturating_sub(frame.len() + CHUNK_HEADER_BYTES)
            && let Some(stream_id) = self.stream_ids.pop_front()
        {
            let queue = self.queues.get_mut(&stream_id).expect("each listed stream has a queue");
            let (kind, unsent) = queue.front_mut().expect("no queue is empty");
            let bytes = &unsent.split_to(unsent.len().min(free_bytes).min(MAX_CHUNK_BYTES));
            let is_last = unsent.is_empty();
            Chunk { kind: *kind, is_urgent, is_last, stream_id, bytes }.encode(frame);
            if is_last {
                queue.pop_front();
            }
            if queue.is_empty() {
                self.queues.remove(&stream_id);
            } else {
                self.stream_ids.push_back(stream_id);
            }
        }
    }
}
