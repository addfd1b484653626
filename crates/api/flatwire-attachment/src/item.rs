//! An unsent item, and the terms on which the scheduler serves it.

use bytes::Bytes;
use flatwire_model::FlowId;

use crate::frame::ItemKind;

/// The sequence within a stream that an item belongs to. The items of one sequence keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Order {
    /// Starts or changes a session. No later item of its stream overtakes it.
    Session,
    /// A ping, a pong or a credit. It keeps its order among the `Session` items, and booked items overtake it.
    Liveness,
    /// A request or event of the sender of the flow.
    Outgoing(FlowId),
    /// An event for the receiver of the flow.
    Incoming(FlowId),
    /// No booked item waits for it.
    Independent,
}

impl Order {
    pub(crate) fn is_session(self) -> bool {
        matches!(self, Self::Session | Self::Liveness)
    }
}

/// What admission has reserved for an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Booking {
    /// The item is served in the order of `deadline_ns`. From `expiry_ns` on it is `Spare`, and its `Order` is `Independent`.
    Booked { deadline_ns: u64, expiry_ns: u64 },
    /// The item follows all earlier ones of its stream. A later booked item of its `Order` passes its deadline on to it.
    Unbooked,
    /// The item exceeds its flow's contract. It is unbooked, and so is the rest of its `Order` while it waits.
    Excess,
    /// The item is unbooked, and is dropped if `max_backlog_bytes` of its stream wait, or if it waits long.
    Spare { max_backlog_bytes: usize },
}

#[derive(Debug)]
pub(crate) struct Item {
    pub kind: ItemKind,
    /// The unsent part.
    pub bytes: Bytes,
    pub order: Order,
    pub booking: Booking,
    /// Whether `bytes` is a batch of one request or event. A concatenation of those is also a batch.
    pub is_batch_entry: bool,
}

impl Item {
    /// Creates an unbooked item that is sent by itself.
    pub(crate) fn new(kind: ItemKind, bytes: Bytes, order: Order) -> Self {
        Self { kind, bytes, order, booking: Booking::Unbooked, is_batch_entry: false }
    }

    /// Creates the item of a request or event.
    pub(crate) fn from_batch_entry(bytes: Bytes, (order, booking): (Order, Booking)) -> Self {
        Self { kind: ItemKind::Message, bytes, order, booking, is_batch_entry: true }
    }
}
