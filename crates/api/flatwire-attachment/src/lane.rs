//! The unsent items of one urgency, which the streams send in round-robin order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use bytes::{Buf, Bytes};
use rustc_hash::FxHashMap;

use crate::frame::{CHUNK_HEADER_BYTES, Chunk, ItemKind};

/// Most that a stream sends in one turn.
const MAX_CHUNK_BYTES: usize = 512;

#[derive(Debug, Default)]
pub(crate) struct Lane {
    /// Each stream with the rest of its first item, in the order of their turns.
    turns: VecDeque<(u32, ItemKind, Bytes)>,
    /// The later items of each stream in `turns`. An empty queue allocates nothing.
    later_items: FxHashMap<u32, VecDeque<(ItemKind, Bytes)>>,
}

impl Lane {
    pub(crate) fn push_item(&mut self, stream_id: u32, kind: ItemKind, bytes: Bytes) {
        match self.later_items.entry(stream_id) {
            Entry::Occupied(entry) => entry.into_mut().push_back((kind, bytes)),
            Entry::Vacant(entry) => {
                entry.insert(VecDeque::new());
                self.turns.push_back((stream_id, kind, bytes));
            }
        }
    }

    pub(crate) fn count_streams(&self) -> usize {
        self.turns.len()
    }

    /// Appends chunks to `frame` until the lane is empty, or no chunk fits within `max_length`.
    pub(crate) fn append_chunks(
        &mut self,
        frame: &mut Vec<u8>,
        max_length: usize,
        is_urgent: bool,
    ) {
        while let free_bytes @ 1.. = max_length.saturating_sub(frame.len() + CHUNK_HEADER_BYTES)
            && let Some((stream_id, kind, mut unsent)) = self.turns.pop_front()
        {
            let bytes = &unsent[..unsent.len().min(free_bytes).min(MAX_CHUNK_BYTES)];
            let is_last = bytes.len() == unsent.len();
            Chunk { kind, is_urgent, is_last, stream_id, bytes }.encode(frame);
            if !is_last {
                unsent.advance(bytes.len());
                self.turns.push_back((stream_id, kind, unsent));
            } else if let Entry::Occupied(mut entry) = self.later_items.entry(stream_id) {
                match entry.get_mut().pop_front() {
                    Some((kind, bytes)) => self.turns.push_back((stream_id, kind, bytes)),
                    None => drop(entry.remove()),
                }
            }
        }
    }
}
