//! The order in which one direction's frames take the unsent items.
//!
//! Each frame starts with the guaranteed share of the items without a deadline. Booked items follow,
//! earliest deadline first, as [`flatwire_model::FrameLoad`] assumes. All other items get what is left.

use std::cmp::{Ordering, Reverse};
use std::collections::{BinaryHeap, VecDeque};

use flatwire_api::wire::MAX_BATCH_ITEM_COUNT;
use flatwire_model::{FRAME_SHARE_DIVISOR, NS_PER_MS};
use rustc_hash::FxHashMap;

use crate::frame::{CHUNK_HEADER_BYTES, DEFAULT_CHANNEL_COUNT, ItemKind, MAX_CHANNEL_COUNT};
use crate::item::{Booking, Item, Order};
use crate::stream_queue::{StreamQueue, UnbookedItem};
use crate::window::compute_window_bytes;

/// Most that a stream sends in one turn of a ring, with the chunk's header.
const MAX_TURN_BYTES: usize = 512;
/// A turn in the guaranteed share may overdraw it up to this size, so that small frames carry more than headers.
const MIN_TURN_BYTES: usize = 64;
/// Most streams that a frame's guaranteed share passes over because their booked items come first.
const MAX_SKIPPED_TURN_COUNT: usize = 8;
/// An expired or excess item is dropped while this much of its stream waits, which leaves the window to booked items.
pub(crate) const MAX_LATE_BACKLOG_BYTES: usize = 1 << 20;
/// A spare item is dropped after this wait. A sender waits no longer past the bound for its outcome.
const SPARE_TIMEOUT_NS: u64 = 850 * NS_PER_MS;

/// The streams whose items without a deadline take turns. The first three rings get equal numbers of bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Ring {
    /// The items with [`Order::is_session`], of any stream.
    Session,
    Planner,
    #[default]
    Ordinary,
    /// Gets only the padding.
    Bulk,
}

const FAIR_RINGS: [Ring; 3] = [Ring::Session, Ring::Planner, Ring::Ordinary];

#[derive(Debug)]
struct BookedEntry {
    deadline_ns: u64,
    index: u64,
    stream_id: u32,
    /// `None` once the item is among its stream's partial items.
    item: Option<Item>,
}

impl Ord for BookedEntry {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.deadline_ns, self.index).cmp(&(other.deadline_ns, other.index))
    }
}

impl PartialOrd for BookedEntry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for BookedEntry {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for BookedEntry {}

fn is_expired(item: &Item, now_ns: u64) -> bool {
    matches!(item.booking, Booking::Booked { expiry_ns, .. } if expiry_ns <= now_ns)
}

#[derive(Debug, Default)]
pub(crate) struct Scheduler {
    /// Only the streams with unsent items.
    streams: FxHashMap<u32, StreamQueue>,
    booked: BinaryHeap<Reverse<BookedEntry>>,
    /// The streams of each [`Ring`], in the order of their turns.
    rings: [VecDeque<u32>; 4],
    /// The bytes that each ring has sent. An idle ring's count follows that of the others.
    served_bytes: [u64; 4],
    /// By how much the earlier frames have overdrawn their guaranteed share.
    share_debt_bytes: usize,
    next_index: u64,
    /// The channels of a stream that the peer reassembles, once it has stated them.
    pub stated_channel_count: Option<usize>,
    /// The streams with the bytes of their windows that dropped and concatenated messages have freed.
    pub refunds: Vec<(u32, usize)>,
}

impl Scheduler {
    fn get_channel_count(&self) -> usize {
        self.stated_channel_count.unwrap_or(0).clamp(DEFAULT_CHANNEL_COUNT, MAX_CHANNEL_COUNT)
    }

    pub(crate) fn count_streams(&self) -> usize {
        self.streams.len()
    }

    /// Returns the bytes of the unbooked items of `stream_id` that the frames have not begun.
    pub(crate) fn get_unbooked_bytes(&self, stream_id: u32) -> usize {
        self.streams.get(&stream_id).map_or(0, StreamQueue::get_unbooked_bytes)
    }

    /// Sums [`Self::get_unbooked_bytes`] over `stream_id` and the streams of [`Ring::Bulk`].
    pub(crate) fn sum_bulk_bytes(&self, stream_id: u32) -> usize {
        let others = self.rings[Ring::Bulk as usize].iter().filter(|&&id| id != stream_id);
        others.chain([&stream_id]).map(|&id| self.get_unbooked_bytes(id)).sum()
    }

    /// Queues `item`. If it has no deadline and belongs to no session, its stream takes turns in `ring`.
    pub(crate) fn push_item(&mut self, now_ns: u64, stream_id: u32, ring: Ring, item: Item) {
        let index = self.next_index;
        self.next_index += 1;
        let stream = self.streams.entry(stream_id).or_default();
        if item.order.is_session() {
            stream.push_session_item(item);
            if !std::mem::replace(&mut stream.has_turns[0], true) {
                self.rings[Ring::Session as usize].push_back(stream_id);
            }
        } else if let Booking::Booked { deadline_ns, .. } = item.booking
            && !is_expired(&item, now_ns)
            && let Some(predecessors) = stream.take_predecessors(item.order)
        {
            let deadline_ns = stream.order_deadline_ns(item.order, deadline_ns);
            for (index, item) in predecessors.into_iter().chain([(index, item)]) {
                stream.booked_count += 1;
                let entry = BookedEntry { deadline_ns, index, stream_id, item: Some(item) };
                self.booked.push(Reverse(entry));
            }
        } else {
            self.insert_unbooked_item(now_ns, stream_id, ring, index, item);
        }
    }

    fn insert_unbooked_item(
        &mut self,
        now_ns: u64,
        stream_id: u32,
        ring: Ring,
        index: u64,
        mut item: Item,
    ) {
        if is_expired(&item, now_ns) {
            item.order = Order::Independent;
            item.booking = Booking::Spare { max_backlog_bytes: MAX_LATE_BACKLOG_BYTES };
        }
        let (max_backlog_bytes, drop_ns) = match item.booking {
            Booking::Spare { max_backlog_bytes } => (max_backlog_bytes, now_ns + SPARE_TIMEOUT_NS),
            Booking::Excess | Booking::Booked { .. } => (MAX_LATE_BACKLOG_BYTES, u64::MAX),
            Booking::Unbooked => (usize::MAX, u64::MAX),
        };
        let stream = self.streams.entry(stream_id).or_default();
        if stream.get_unbooked_bytes() >= max_backlog_bytes {
            return self.refunds.push((stream_id, compute_window_bytes(item.bytes.len())));
        }
        stream.insert_unbooked_item(index, UnbookedItem { item, drop_ns, ring });
        if !std::mem::replace(&mut stream.has_turns[1], true) {
            self.rings[ring as usize].push_back(stream_id);
        }
    }

    /// Appends chunks to `frame` until no item is left, or no chunk fits within `max_length`.
    pub(crate) fn append_chunks(&mut self, now_ns: u64, frame: &mut Vec<u8>, max_length: usize) {
        let has_room = |frame: &Vec<u8>| frame.len() + CHUNK_HEADER_BYTES < max_length;
        let share_bytes = (max_length - frame.len()) / FRAME_SHARE_DIVISOR as usize;
        let repaid_bytes = self.share_debt_bytes.min(share_bytes);
        let (share_end, mut skipped_count) = (frame.len() + share_bytes - repaid_bytes, 0);
        while frame.len() < share_end
            && skipped_count < MAX_SKIPPED_TURN_COUNT
            && has_room(frame)
            && let Some(ring) = self.select_fair_ring(skipped_count > 0)
        {
            let turn_end = share_end.max(frame.len() + MIN_TURN_BYTES).min(max_length);
            skipped_count += usize::from(!self.serve_ring(now_ns, ring, frame, turn_end));
        }
        self.share_debt_bytes += frame.len().saturating_sub(share_end);
        self.share_debt_bytes -= repaid_bytes;
        while has_room(frame) && self.serve_booked_item(now_ns, frame, max_length) {}
        while has_room(frame)
            && let Some(ring) = self
                .select_fair_ring(false)
                .or_else(|| (!self.rings[Ring::Bulk as usize].is_empty()).then_some(Ring::Bulk))
        {
            self.serve_ring(now_ns, ring, frame, max_length);
        }
    }

    /// Returns the waiting ring that has sent the fewest bytes. With `has_skipped`, [`Ring::Ordinary`] comes last.
    fn select_fair_ring(&mut self, has_skipped: bool) -> Option<Ring> {
        let waiting = FAIR_RINGS.into_iter().filter(|&ring| !self.rings[ring as usize].is_empty());
        let ring = waiting.min_by_key(|&ring| {
            (has_skipped && ring == Ring::Ordinary, self.served_bytes[ring as usize])
        })?;
        let min_bytes = self.served_bytes[ring as usize];
        self.served_bytes = self.served_bytes.map(|byte_count| byte_count.max(min_bytes));
        Some(ring)
    }

    /// Gives the first stream of `ring` its turn. Returns `false` if its booked items come first.
    fn serve_ring(
        &mut self,
        now_ns: u64,
        ring: Ring,
        frame: &mut Vec<u8>,
        max_length: usize,
    ) -> bool {
        let channel_count = self.get_channel_count();
        let stream_id = self.rings[ring as usize].pop_front().expect("the ring has a stream");
        let stream = self.streams.get_mut(&stream_id).expect("a stream with a turn has a queue");
        let (start_length, is_session) = (frame.len(), ring == Ring::Session);
        let max_length = max_length.min(start_length + MAX_TURN_BYTES);
        let is_eligible = is_session || stream.booked_count == 0;
        let channel = if is_session {
            start_session_item(stream, channel_count)
        } else if is_eligible {
            let free_bytes = max_length - start_length - CHUNK_HEADER_BYTES;
            let (channel, refund_bytes) =
                start_unbooked_item(stream, channel_count, now_ns, free_bytes);
            self.refunds.extend((refund_bytes > 0).then_some((stream_id, refund_bytes)));
            channel
        } else {
            None
        };
        if let Some(channel) = channel {
            stream.append_chunk(stream_id, channel, frame, max_length);
        }
        self.served_bytes[ring as usize] += (frame.len() - start_length) as u64;
        let has_partial_item =
            stream.find_channel(|partial| partial.item.order.is_session() == is_session).is_some();
        let next_ring = match (has_partial_item, is_session) {
            (true, _) => Some(ring),
            (false, true) => stream.has_session_items().then_some(ring),
            (false, false) => stream.peek_unbooked_item().map(|unbooked| unbooked.ring),
        };
        stream.has_turns[usize::from(!is_session)] = next_ring.is_some();
        if let Some(ring) = next_ring {
            self.rings[ring as usize].push_back(stream_id);
        } else if stream.is_idle() {
            self.streams.remove(&stream_id);
        }
        is_eligible
    }

    /// Sends a chunk of the item with the earliest deadline, or of an item that must precede it. Returns `false`
    /// if there is no booked item.
    fn serve_booked_item(&mut self, now_ns: u64, frame: &mut Vec<u8>, max_length: usize) -> bool {
        let Some(Reverse(mut entry)) = self.booked.pop() else { return false };
        let BookedEntry { index, stream_id, .. } = entry;
        let channel_count = self.get_channel_count();
        if let Some(item) = entry.item.take_if(|item| is_expired(item, now_ns)) {
            self.insert_unbooked_item(now_ns, stream_id, Ring::Ordinary, index, item);
        }
        let stream = self.streams.get_mut(&stream_id).expect("a booked item's stream has a queue");
        let channel = match entry.item.as_ref().map(|item| item.order) {
            None => stream.find_channel(|partial| partial.index == index),
            Some(_) if stream.has_barrier() => start_session_item(stream, channel_count),
            Some(order) => stream.find_blocking_channel(order, channel_count).or_else(|| {
                let free_bytes = max_length - frame.len() - CHUNK_HEADER_BYTES;
                let is_alone = stream.find_channel(|_| true).is_none();
                let take_next = |max_bytes| {
                    let Reverse(next) = self.booked.peek().filter(|_| is_alone)?;
                    let item = next.item.as_ref().filter(|_| next.stream_id == stream_id)?;
                    (can_append(item, max_bytes) && !is_expired(item, now_ns)).then_some(())?;
                    stream.booked_count -= 1;
                    self.booked.pop()?.0.item
                };
                let (item, refund_bytes) = join_items(entry.item.take()?, free_bytes, take_next);
                self.refunds.extend((refund_bytes > 0).then_some((stream_id, refund_bytes)));
                Some(stream.start_item(index, item))
            }),
        };
        if let Some(channel) = channel {
            stream.append_chunk(stream_id, channel, frame, max_length);
        }
        if entry.item.is_some() || stream.find_channel(|partial| partial.index == index).is_some() {
            self.booked.push(Reverse(entry));
        } else {
            stream.booked_count -= 1;
            if stream.is_idle() {
                self.streams.remove(&stream_id);
            }
        }
        true
    }
}

/// Returns the channel that advances the session items of `stream`, if it has any.
fn start_session_item(stream: &mut StreamQueue, channel_count: usize) -> Option<usize> {
    if !stream.has_session_items() {
        return stream.find_channel(|partial| partial.item.order.is_session());
    }
    stream.find_blocking_channel(Order::Session, channel_count).or_else(|| {
        let item = stream.pop_session_item()?;
        // No booked entry has this index.
        Some(stream.start_item(u64::MAX, item))
    })
}

/// Returns the channel that advances the unbooked items of `stream`, and the bytes that its window regains.
fn start_unbooked_item(
    stream: &mut StreamQueue,
    channel_count: usize,
    now_ns: u64,
    free_bytes: usize,
) -> (Option<usize>, usize) {
    if let Some(channel) =
        stream.find_channel(|_| true).or_else(|| start_session_item(stream, channel_count))
    {
        return (Some(channel), 0);
    }
    let mut dropped_bytes = 0;
    while stream.peek_unbooked_item().is_some_and(|unbooked| unbooked.drop_ns <= now_ns)
        && let Some((_, item)) = stream.pop_unbooked_item()
    {
        dropped_bytes += compute_window_bytes(item.bytes.len());
    }
    let Some((index, item)) = stream.pop_unbooked_item() else { return (None, dropped_bytes) };
    let (item, refund_bytes) = join_items(item, free_bytes, |max_bytes| {
        let next = stream.peek_unbooked_item()?;
        (can_append(&next.item, max_bytes) && next.drop_ns > now_ns).then_some(())?;
        stream.pop_unbooked_item().map(|(_, item)| item)
    });
    (Some(stream.start_item(index, item)), dropped_bytes + refund_bytes)
}

fn can_append(item: &Item, max_bytes: usize) -> bool {
    item.is_batch_entry && item.bytes.len() <= max_bytes
}

/// Appends to `first` the items of `take_next`, which gets what is left of `max_bytes`. Returns the batch, and
/// by how much less it counts toward the window than its parts.
fn join_items(
    first: Item,
    max_bytes: usize,
    mut take_next: impl FnMut(usize) -> Option<Item>,
) -> (Item, usize) {
    let (mut batch, mut window_bytes) = (Vec::new(), compute_window_bytes(first.bytes.len()));
    for _ in 1..MAX_BATCH_ITEM_COUNT {
        let free_bytes = max_bytes.checked_sub(batch.len().max(first.bytes.len()));
        let next = free_bytes.filter(|_| first.is_batch_entry).and_then(&mut take_next);
        let Some(next) = next else { break };
        if batch.is_empty() {
            batch.reserve(max_bytes);
            batch.extend_from_slice(&first.bytes);
        }
        batch.extend_from_slice(&next.bytes);
        window_bytes += compute_window_bytes(next.bytes.len());
    }
    if batch.is_empty() {
        return (first, 0);
    }
    let refund_bytes = window_bytes - compute_window_bytes(batch.len());
    (Item::new(ItemKind::Message, batch.into(), first.order), refund_bytes)
}
