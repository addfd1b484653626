//! Reassembly and duplicate elimination for the incoming messages of one channel.

use std::collections::BTreeMap;

use flatwire_model::NS_PER_S;

use super::MAX_MESSAGE_BYTES;
use super::range_set::DuplicateFilter;
use super::wire::Chunk;

/// Most bytes of incomplete messages, [`CHUNK_OVERHEAD_BYTES`] included.
const MAX_BUFFERED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
const CHUNK_OVERHEAD_BYTES: usize = 64;
/// An incomplete message is discarded once a whole interval passes without a chunk of it.
const SWEEP_INTERVAL_NS: u64 = 60 * NS_PER_S;

#[derive(Default)]
struct PartialMessage {
    prefix: Vec<u8>,
    later_chunks: BTreeMap<usize, Vec<u8>>,
    total_bytes: Option<usize>,
    charged_bytes: usize,
    is_idle: bool,
}

impl PartialMessage {
    fn insert_chunk(&mut self, chunk: &Chunk) {
        let offset = chunk.offset as usize;
        self.is_idle = false;
        if chunk.is_last {
            self.total_bytes = Some(offset + chunk.bytes.len());
        }
        if offset > self.prefix.len() {
            let stored = self.later_chunks.entry(offset).or_default();
            if chunk.bytes.len() > stored.len() {
                *stored = chunk.bytes.to_vec();
            }
            return;
        }
        self.extend_prefix(offset, chunk.bytes);
        while let Some(entry) = self.later_chunks.first_entry()
            && *entry.key() <= self.prefix.len()
        {
            let (offset, bytes) = entry.remove_entry();
            self.extend_prefix(offset, &bytes);
        }
    }

    fn extend_prefix(&mut self, offset: usize, bytes: &[u8]) {
        self.prefix.extend_from_slice(bytes.get(self.prefix.len() - offset..).unwrap_or_default());
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    partial_messages: BTreeMap<u64, PartialMessage>,
    delivered: DuplicateFilter<1_024>,
    buffered_bytes: usize,
    sweep_ns: Option<u64>,
}

impl Inbox {
    /// Stores `chunk`, and returns the body of its message if that is now complete.
    pub(crate) fn handle_chunk(&mut self, now_ns: u64, chunk: &Chunk) -> Option<Vec<u8>> {
        if self.delivered.is_duplicate(chunk.message_id)
            || chunk.offset as usize + chunk.bytes.len() > MAX_MESSAGE_BYTES
        {
            return None;
        }
        let body = if chunk.offset == 0 && chunk.is_last {
            chunk.bytes.to_vec()
        } else {
            self.reassemble_message(now_ns, chunk)?
        };
        self.remove_message(chunk.message_id);
        self.delivered.insert(chunk.message_id);
        Some(body)
    }

    fn reassemble_message(&mut self, now_ns: u64, chunk: &Chunk) -> Option<Vec<u8>> {
        while self.buffered_bytes > MAX_BUFFERED_BYTES
            && let Some(&oldest_id) = self.partial_messages.keys().next()
        {
            self.remove_message(oldest_id);
        }
        self.sweep_ns.get_or_insert(now_ns + SWEEP_INTERVAL_NS);
        let message = self.partial_messages.entry(chunk.message_id).or_default();
        let charged_bytes = chunk.bytes.len() + CHUNK_OVERHEAD_BYTES;
        message.charged_bytes += charged_bytes;
        self.buffered_bytes += charged_bytes;
        message.insert_chunk(chunk);
        (message.total_bytes == Some(message.prefix.len()))
            .then(|| std::mem::take(&mut message.prefix))
    }

    fn remove_message(&mut self, message_id: u64) {
        if let Some(message) = self.partial_messages.remove(&message_id) {
            self.buffered_bytes -= message.charged_bytes;
            self.sweep_ns = self.sweep_ns.filter(|_| !self.partial_messages.is_empty());
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.sweep_ns
    }

    pub(crate) fn handle_timeout(&mut self, now_ns: u64) {
        if self.sweep_ns.is_some_and(|sweep_ns| sweep_ns <= now_ns) {
            let messages = &mut self.partial_messages;
            messages.retain(|_, message| !std::mem::replace(&mut message.is_idle, true));
            self.buffered_bytes = messages.values().map(|message| message.charged_bytes).sum();
            self.sweep_ns = (!messages.is_empty()).then_some(now_ns + SWEEP_INTERVAL_NS);
        }
    }
}
