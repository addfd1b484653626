//! What admission has booked on the frames for one flow, and the policing of its items.

use flatwire_model::{FrameDeadline, Grant, REPLY_DEADLINE_NS, TokenBucket};
use prost::Message;

use crate::item::Booking;

/// The terms of one flow. The relay states them to the proxy in a field of an `Event`, which clients skip.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Contract {
    /// The flow's identifier.
    #[prost(uint64, tag = "1")]
    pub flow: u64,
    /// The time from the entry of a whole burst to the deadline of its last message.
    #[prost(uint64, tag = "2")]
    pub deadline_offset_ns: u64,
    /// The age at which a message expires.
    #[prost(uint64, tag = "3")]
    pub bound_ns: u64,
    /// As in the flow's specification. 0 withdraws the flow's contract.
    #[prost(uint32, tag = "4")]
    pub burst_messages: u32,
    /// As in the flow's specification.
    #[prost(uint64, tag = "5")]
    pub message_interval_ns: u64,
    /// As in the flow's specification.
    #[prost(uint32, tag = "6")]
    pub max_message_bytes: u32,
    /// The number of the flow's destinations.
    #[prost(uint32, tag = "7")]
    pub leg_count: u32,
    /// The least time between the starts of two messages.
    #[prost(uint64, tag = "8")]
    pub spacing_ns: u64,
    /// Set in the `attached` event of a relay that also states the contracts of incoming flows.
    #[prost(bool, tag = "9")]
    pub has_incoming_contracts: bool,
}

impl Contract {
    /// Returns the terms of `grant`, which is booked with `deadline`.
    pub fn new(Grant { flow, spec, bound_ns, .. }: &Grant, deadline: FrameDeadline) -> Self {
        Self {
            flow: flow.0,
            deadline_offset_ns: deadline.get_offset_ns() + deadline.compute_spacing_delay_ns(spec),
            spacing_ns: deadline.get_spacing_ns(),
            bound_ns: *bound_ns,
            burst_messages: spec.burst_messages,
            message_interval_ns: spec.message_interval_ns,
            max_message_bytes: spec.max_message_bytes,
            leg_count: spec.destinations.len() as u32,
            has_incoming_contracts: false,
        }
    }

    /// Returns the terms for a receiver, which sends one acknowledgement for each message, and no message.
    pub(crate) fn to_incoming(self) -> Self {
        Self { deadline_offset_ns: 0, spacing_ns: 0, max_message_bytes: 0, leg_count: 1, ..self }
    }

    /// Returns whether the flow has no booking, and so gets what the others leave.
    pub(crate) fn is_unbooked(&self) -> bool {
        self.deadline_offset_ns == FrameDeadline::UNBOOKED.get_offset_ns()
    }

    /// Returns the time from a message's start to its deadline.
    fn compute_start_offset_ns(&self) -> u64 {
        let gap_count = u64::from(self.burst_messages.saturating_sub(1));
        self.deadline_offset_ns.saturating_sub(self.spacing_ns.saturating_mul(gap_count))
    }
}

/// An `Event` without its other fields. `relay.proto` reserves the number.
#[derive(Message)]
pub(crate) struct ContractField {
    #[prost(message, optional, boxed, tag = "100")]
    pub contract: Option<Box<Contract>>,
}

/// Gives the items of one kind and flow deadlines that conform to their booking, however they arrive.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shaper {
    bucket: TokenBucket,
    deadline_offset_ns: u64,
    spacing_ns: u64,
    /// The earliest start of the next item.
    next_start_ns: u64,
    /// An item that would conform only later than this from now is [`Booking::Excess`].
    max_delay_ns: u64,
    last_deadline_ns: u64,
}

impl Shaper {
    pub(crate) fn for_messages(contract: &Contract) -> Self {
        Self {
            bucket: TokenBucket::new(contract.burst_messages, contract.message_interval_ns, 0),
            deadline_offset_ns: contract.compute_start_offset_ns(),
            spacing_ns: contract.spacing_ns,
            next_start_ns: 0,
            max_delay_ns: contract.bound_ns,
            last_deadline_ns: 0,
        }
    }

    /// Creates the shaper of `reply_count` answers, receipts or reports for each message.
    pub(crate) fn for_replies(contract: &Contract, reply_count: u32) -> Self {
        let burst_count = contract.burst_messages.saturating_mul(reply_count);
        let interval_ns = contract.message_interval_ns / u64::from(reply_count.max(1));
        Self {
            bucket: TokenBucket::new(burst_count, interval_ns, 0),
            deadline_offset_ns: REPLY_DEADLINE_NS,
            spacing_ns: 0,
            next_start_ns: 0,
            // The replies to the messages of a whole bound can come at once.
            max_delay_ns: contract.bound_ns.saturating_add(REPLY_DEADLINE_NS),
            last_deadline_ns: 0,
        }
    }

    /// Gives later messages the deadlines of `contract`, which new routes or other frames have changed.
    pub(crate) fn update_deadline(&mut self, contract: &Contract) {
        (self.deadline_offset_ns, self.spacing_ns) =
            (contract.compute_start_offset_ns(), contract.spacing_ns);
    }

    /// Books an item that enters at `now_ns`. One that has expired takes no token.
    pub(crate) fn book_item(&mut self, now_ns: u64, expiry_ns: u64) -> Booking {
        if expiry_ns <= now_ns {
            Booking::Booked { deadline_ns: now_ns, expiry_ns }
        } else if self.bucket.get_conforming_ns() > now_ns.saturating_add(self.max_delay_ns) {
            Booking::Excess
        } else {
            let start_ns = self.bucket.take_token(now_ns).max(self.next_start_ns);
            self.next_start_ns = start_ns.saturating_add(self.spacing_ns);
            let deadline_ns = start_ns.saturating_add(self.deadline_offset_ns);
            self.last_deadline_ns = deadline_ns;
            Booking::Booked { deadline_ns, expiry_ns }
        }
    }

    pub(crate) fn get_last_deadline_ns(&self) -> u64 {
        self.last_deadline_ns
    }

    /// Returns whether a new shaper would behave like this one from `now_ns` on.
    pub(crate) fn is_idle(&self, now_ns: u64) -> bool {
        self.bucket.get_full_ns().max(self.next_start_ns) <= now_ns
    }
}
