//! The unsent items of one urgency, which the streams send in round-robin order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use bytes::{Buf, Bytes};
use rustc_hash::FxHashMap;

use crate::frame::{CHUNK_HEADER_BYTES, Chunk, ItemKind};

/// Most that a stream sends in one turn.
const MAX_CHUNK_BYTES: usize = 512;

#[derive(Debug)]
pub(crate) struct Item {
    pub kind: ItemKind,
    /// The unsent part.
    pub bytes: Bytes,
}

#[derive(Debug, Default)]
pub(crate) struct Lane {
    /// Each stream with its first item, in the order of their turns.
    turns: VecDeque<(u32, Item)>,
    /// The later items of each stream in `turns`. An empty queue allocates nothing.
    later_items: FxHashMap<u32, VecDeque<Item>>,
    unsent_bytes: usize,
}

impl Lane {
    /// Sums the unsent bytes of `stream_id` behind its first item.
    pub(crate) fn sum_later_bytes(&self, stream_id: u32) -> usize {
        self.later_items.get(&stream_id).into_iter().flatten().map(|item| item.bytes.len()).sum()
    }

    pub(crate) fn push_item(&mut self, stream_id: u32, item: Item) {
        self.unsent_bytes += item.bytes.len();
        match self.later_items.entry(stream_id) {
            Entry::Occupied(entry) => entry.into_mut().push_back(item),
            Entry::Vacant(entry) => {
                entry.insert(VecDeque::new());
                self.turns.push_back((stream_id, item));
            }
        }
    }

    pub(crate) fn count_streams(&self) -> usize {
        self.turns.len()
    }

    pub(crate) fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Appends chunks to `frame` until the lane is empty, or no chunk fits within `max_length`.
    pub(crate) fn append_chunks(
        &mut self,
        frame: &mut Vec<u8>,
        max_length: usize,
        is_urgent: bool,
    ) {
        while let free_bytes @ 1.. = max_length.saturating_sub(frame.len() + CHUNK_HEADER_BYTES)
            && let Some((stream_id, mut item)) = self.turns.pop_front()
        {
            let bytes = &item.bytes[..item.bytes.len().min(free_bytes).min(MAX_CHUNK_BYTES)];
            let is_last = bytes.len() == item.bytes.len();
            Chunk { kind: item.kind, is_urgent, is_last, stream_id, bytes }.encode(frame);
            self.unsent_bytes -= bytes.len();
            if !is_last {
                item.bytes.advance(bytes.len());
                self.turns.push_back((stream_id, item));
            } else if let Entry::Occupied(mut entry) = self.later_items.entry(stream_id) {
                match entry.get_mut().pop_front() {
                    Some(item) => self.turns.push_back((stream_id, item)),
                    None => drop(entry.remove()),
                }
            }
        }
    }
}
