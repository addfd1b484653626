//! The timers of the egress.

use std::collections::{BTreeMap, VecDeque};

use flatwire_flow::api::Verdict;
use flatwire_model::{EndpointId, FlowId, NS_PER_MS};

use super::table::MessageKey;
use crate::context::MAX_STEP_ITEM_COUNT;

/// Timers are rounded up to a multiple of this, so that a burst of messages shares one wakeup.
const RESOLUTION_NS: u64 = 20 * NS_PER_MS;

#[derive(Clone, Copy)]
pub(super) enum Timer {
    /// Describes the flows from `first_id` on to a subscription, one for each timer.
    AnnounceFlows {
        destination: EndpointId,
        start_count: u64,
        first_id: FlowId,
    },
    /// Passes a stored message to a receiver that has reconnected.
    RepeatMessage {
        key: MessageKey,
        start_count: u64,
    },
    ExpireMessage(MessageKey),
    /// Repeats an acknowledgement's receipt for the ingress of the spare copies.
    ConfirmCopies {
        first_key: MessageKey,
        count: u32,
        verdict: Verdict,
    },
    /// Removes the range that starts at this message from the duplicate filter.
    DeleteRange(MessageKey),
    DeleteFlow(FlowId),
}

impl Timer {
    pub(crate) fn get_flow(&self) -> FlowId {
        let (Self::AnnounceFlows { first_id: id, .. }
        | Self::RepeatMessage { key: (_, id, _), .. }
        | Self::ExpireMessage((_, id, _))
        | Self::ConfirmCopies { first_key: (_, id, _), .. }
        | Self::DeleteRange((_, id, _))
        | Self::DeleteFlow(id)) = self;
        *id
    }
}

/// The timers of one time are in batches of one step, so that a burst never copies them.
#[derive(Default)]
pub(super) struct Timers(BTreeMap<u64, VecDeque<Vec<Timer>>>);

impl Timers {
    pub(crate) fn set_timer(&mut self, time_ns: u64, timer: Timer) {
        let batches = self.0.entry(time_ns.next_multiple_of(RESOLUTION_NS)).or_default();
        match batches.back_mut() {
            Some(batch) if batch.len() < MAX_STEP_ITEM_COUNT => batch.push(timer),
            Some(_) => batches.push_back_mut(Vec::with_capacity(MAX_STEP_ITEM_COUNT)).push(timer),
            None => batches.push_back(vec![timer]),
        }
    }

    pub(crate) fn pop_due_batch(&mut self, now_ns: u64) -> Option<Vec<Timer>> {
        let mut entry = self.0.first_entry().filter(|entry| *entry.key() <= now_ns)?;
        let batch = entry.get_mut().pop_front();
        if entry.get().is_empty() {
            entry.remove();
        }
        batch
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.0.keys().next().copied()
    }

    /// Iterates over the messages that have not expired, including the acknowledged ones.
    pub(crate) fn iter_message_keys(&self) -> impl Iterator<Item = MessageKey> {
        self.0.values().flatten().flatten().filter_map(|timer| match *timer {
            Timer::ExpireMessage(key) => Some(key),
            _ => None,
        })
    }
}
