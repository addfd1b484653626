//! The unsent items of one stream that have no deadline, and its items that the frames have begun.

use std::collections::{BTreeMap, VecDeque};

use bytes::Buf;
use rustc_hash::FxHashMap;

use crate::frame::{CHUNK_HEADER_BYTES, Chunk};
use crate::item::{Booking, Item, Order};
use crate::scheduler::Ring;

/// An item of [`Order::Session`] holds up no booked one while this many of [`Order::Liveness`] precede it, since
/// the booked one would take them all along. A client's pings of the longest stall are a quarter of this.
const MAX_LIVENESS_BACKLOG_COUNT: usize = 64;

/// An item without a deadline.
#[derive(Debug)]
pub(crate) struct UnbookedItem {
    pub item: Item,
    /// The item is dropped in place of being sent from this time on.
    pub drop_ns: u64,
    /// Where the stream takes turns while this is its first item.
    pub ring: Ring,
}

/// The unbooked items of one flow's `Order`.
#[derive(Debug, Default)]
struct FlowBacklog {
    indices: VecDeque<u64>,
    excess_count: usize,
}

/// An item whose last chunk has not been sent.
#[derive(Debug)]
pub(crate) struct PartialItem {
    pub item: Item,
    /// Its position among all items of the scheduler.
    pub index: u64,
}

#[derive(Debug, Default)]
pub(crate) struct StreamQueue {
    /// The items with [`Order::is_session`].
    session_items: VecDeque<Item>,
    /// How many of those have [`Order::Session`].
    barrier_count: usize,
    /// The other items without a deadline, by index.
    unbooked_items: BTreeMap<u64, UnbookedItem>,
    unbooked_bytes: usize,
    flow_backlogs: FxHashMap<Order, FlowBacklog>,
    /// The peer reassembles one item on each of a stream's channels.
    partial_items: Vec<Option<PartialItem>>,
    /// The latest deadline of each flow's items since the stream had no booked item.
    last_deadlines_ns: FxHashMap<Order, u64>,
    /// The stream's entries in the scheduler's deadline queue.
    pub booked_count: usize,
    /// Whether the stream has a turn in the session ring, and in a ring of unbooked items.
    pub has_turns: [bool; 2],
}

impl StreamQueue {
    pub(crate) fn is_idle(&self) -> bool {
        self.booked_count == 0 && self.has_turns == [false; 2]
    }

    pub(crate) fn get_unbooked_bytes(&self) -> usize {
        self.unbooked_bytes
    }

    pub(crate) fn has_barrier(&self) -> bool {
        self.barrier_count > 0
    }

    pub(crate) fn has_session_items(&self) -> bool {
        !self.session_items.is_empty()
    }

    pub(crate) fn push_session_item(&mut self, mut item: Item) {
        if self.session_items.len() - self.barrier_count >= MAX_LIVENESS_BACKLOG_COUNT {
            item.order = Order::Liveness;
        }
        self.barrier_count += usize::from(item.order == Order::Session);
        self.session_items.push_back(item);
    }

    pub(crate) fn pop_session_item(&mut self) -> Option<Item> {
        let item = self.session_items.pop_front()?;
        self.barrier_count -= usize::from(item.order == Order::Session);
        Some(item)
    }

    pub(crate) fn insert_unbooked_item(&mut self, index: u64, unbooked: UnbookedItem) {
        let item = &unbooked.item;
        if item.order != Order::Independent {
            let backlog = self.flow_backlogs.entry(item.order).or_default();
            backlog.indices.push_back(index);
            backlog.excess_count += usize::from(item.booking == Booking::Excess);
        }
        self.unbooked_bytes += item.bytes.len();
        self.unbooked_items.insert(index, unbooked);
    }

    pub(crate) fn peek_unbooked_item(&self) -> Option<&UnbookedItem> {
        self.unbooked_items.first_key_value().map(|(_, unbooked)| unbooked)
    }

    pub(crate) fn pop_unbooked_item(&mut self) -> Option<(u64, Item)> {
        let (index, UnbookedItem { item, .. }) = self.unbooked_items.pop_first()?;
        self.unbooked_bytes -= item.bytes.len();
        if let Some(backlog) = self.flow_backlogs.get_mut(&item.order) {
            backlog.indices.pop_front();
            backlog.excess_count -= usize::from(item.booking == Booking::Excess);
            if backlog.indices.is_empty() {
                self.flow_backlogs.remove(&item.order);
            }
        }
        Some((index, item))
    }

    /// Removes the unbooked items of `order`, unless one of them is [`Booking::Excess`].
    pub(crate) fn take_predecessors(&mut self, order: Order) -> Option<Vec<(u64, Item)>> {
        match self.flow_backlogs.get(&order) {
            None => return Some(Vec::new()),
            Some(backlog) if backlog.excess_count > 0 => return None,
            Some(_) => {}
        }
        let items = self.flow_backlogs.remove(&order)?.indices.into_iter().map(|index| {
            let unbooked =
                self.unbooked_items.remove(&index).expect("a backlog lists queued items");
            self.unbooked_bytes -= unbooked.item.bytes.len();
            (index, unbooked.item)
        });
        Some(items.collect())
    }

    /// Returns `deadline_ns`, or the deadline of an earlier item of `order` if that is later.
    pub(crate) fn order_deadline_ns(&mut self, order: Order, deadline_ns: u64) -> u64 {
        if order == Order::Independent {
            return deadline_ns;
        } else if self.booked_count == 0 {
            self.last_deadlines_ns.clear();
        }
        let last_deadline_ns = self.last_deadlines_ns.entry(order).or_default();
        *last_deadline_ns = deadline_ns.max(*last_deadline_ns);
        *last_deadline_ns
    }

    /// Returns the channel of the first partial item that satisfies `is_match`.
    pub(crate) fn find_channel(&self, is_match: impl Fn(&PartialItem) -> bool) -> Option<usize> {
        self.partial_items.iter().position(|partial| partial.as_ref().is_some_and(&is_match))
    }

    /// Returns the channel whose item must end before an item of `order` starts on one of `channel_count` channels.
    pub(crate) fn find_blocking_channel(
        &self,
        order: Order,
        channel_count: usize,
    ) -> Option<usize> {
        let is_predecessor = |PartialItem { item, .. }: &PartialItem| {
            item.order.is_session() || (item.order == order && order != Order::Independent)
        };
        self.find_channel(is_predecessor).or_else(|| {
            let lengths =
                self.partial_items.iter().flatten().map(|partial| partial.item.bytes.len());
            (lengths.clone().count() >= channel_count).then_some(())?;
            lengths.enumerate().min_by_key(|&(_, length)| length).map(|(channel, _)| channel)
        })
    }

    /// Puts `item` on a free channel, and returns that channel.
    pub(crate) fn start_item(&mut self, index: u64, item: Item) -> usize {
        let channel = self.partial_items.iter().position(Option::is_none);
        let channel = channel.unwrap_or_else(|| {
            self.partial_items.push(None);
            self.partial_items.len() - 1
        });
        self.partial_items[channel] = Some(PartialItem { item, index });
        channel
    }

    /// Appends the next chunk of the item on `channel`, so that `frame` has at most `max_length` bytes.
    pub(crate) fn append_chunk(
        &mut self,
        stream_id: u32,
        channel: usize,
        frame: &mut Vec<u8>,
        max_length: usize,
    ) {
        let slot = &mut self.partial_items[channel];
        let PartialItem { item, .. } = slot.as_mut().expect("the channel has an item");
        let length = item.bytes.len().min(max_length - frame.len() - CHUNK_HEADER_BYTES);
        let (bytes, is_last) = (&item.bytes[..length], length == item.bytes.len());
        Chunk { kind: item.kind, channel: channel as u8, is_last, stream_id, bytes }.encode(frame);
        item.bytes.advance(length);
        slot.take_if(|_| is_last);
    }
}
