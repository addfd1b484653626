//! Releases a provisional copy only at the moment at which the application takes it.
//!
//! Until then it stays in the resequencer, and a listing holds its position in the inbox.

use std::sync::Arc;

use super::{Flow, Receiver};
use crate::Delivery;
use crate::api::IncomingFlow;
use crate::endpoint::inbox::{Entry, Inbox};
use crate::resequencer::{Arrival, Release};

/// Identifies the one entry of the inbox that stands for a flow's next provisional copy.
#[derive(Debug, Default)]
pub(super) struct Listing {
    index: u64,
    /// The sequence number and expiry of that copy. Any release resets it.
    pub copy: Option<(u64, u64)>,
}

impl Flow {
    /// Lists the provisional copy of the flow's next message in `inbox`, unless it is listed.
    pub(super) fn list_provisional(&mut self, now_ns: u64, inbox: &mut Inbox) {
        let Some(copy) = self.resequencer.get_next_provisional() else { return };
        let key = Some((copy.sequence, copy.expiry_ns));
        if self.listing.copy != key {
            self.listing = Listing { index: self.listing.index + 1, copy: key };
            let (flow, listing_index) = (self.info.clone(), Some(self.listing.index));
            inbox.push_entry(now_ns, Entry { flow, arrival: copy.clone(), listing_index });
        }
    }
}

impl Receiver {
    /// Returns whether [`Self::take_message`] may return a message.
    pub(crate) fn has_message(&self) -> bool {
        self.inbox.has_message()
    }

    pub(crate) fn take_message(&mut self, now_ns: u64, forwarding_ns: u64) -> Option<Delivery> {
        loop {
            let (delivery, listing_index) = self.inbox.take_message(now_ns, forwarding_ns)?;
            if listing_index
                .is_none_or(|index| self.release_provisional(now_ns, &delivery.flow, index))
            {
                return Some(delivery);
            }
        }
    }

    /// Decides the message that `listing_index` stands for, and returns whether it was still the next one.
    fn release_provisional(
        &mut self,
        now_ns: u64,
        info: &Arc<IncomingFlow>,
        listing_index: u64,
    ) -> bool {
        let mut flows = self.flows.get_mut(&info.flow).into_iter().flatten();
        let Some(flow) = flows.find(|flow| Arc::ptr_eq(&flow.info, info)) else { return false };
        let next =
            flow.resequencer.get_next_provisional().map(|copy| (copy.sequence, copy.expiry_ns));
        if (flow.listing.index, flow.listing.copy) != (listing_index, next) {
            return false;
        }
        let Some(copy) = flow.resequencer.pop_next_provisional() else { return false };
        let (sequence, mut is_released) = (copy.sequence, false);
        let emit = |release| match release {
            Release::Message(arrival) if arrival.sequence == sequence => is_released = true,
            release => self.inbox.push(now_ns, info, release),
        };
        let arrival = Arrival { is_provisional: false, ..copy };
        flow.resequencer.insert(now_ns, flow.retention_ns, arrival, emit);
        flow.list_provisional(now_ns, &mut self.inbox);
        self.resume_named_flows(now_ns, info.flow);
        is_released
    }
}
