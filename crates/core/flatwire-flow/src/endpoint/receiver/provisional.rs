//! Releases a provisional copy only at the moment at which the application takes it.

use std::cmp::Reverse;
use std::collections::VecDeque;

use flatwire_model::FlowId;

use super::{Flow, Receiver, Timer};
use crate::Delivery;
use crate::endpoint::inbox::get_queue_index;
use crate::resequencer::Arrival;

impl Flow {
    /// Adds the flow to `provisional_flows` if its next message has a provisional copy.
    pub(super) fn list_provisional(&mut self, provisional_flows: &mut [VecDeque<FlowId>; 2]) {
        if !self.is_listed && self.resequencer.get_next_provisional().is_some() {
            self.is_listed = true;
            provisional_flows[get_queue_index(&self.info)].push_back(self.info.flow);
        }
    }
}

impl Receiver {
    /// Returns whether [`Self::take_message`] may return a message.
    pub(crate) fn has_message(&self) -> bool {
        self.inbox.has_message() || self.has_provisional_flow()
    }

    pub(crate) fn take_message(&mut self, now_ns: u64) -> Option<Delivery> {
        if self.has_provisional_flow() && self.inbox.lease.is_valid(now_ns) {
            self.inbox.handle_timeout(now_ns);
            for queue_index in 0..self.provisional_flows.len() {
                while !(0..=queue_index).any(|index| self.inbox.has_message_in(index))
                    && let Some(id) = self.provisional_flows[queue_index].pop_front()
                {
                    self.release_provisional(now_ns, id);
                }
            }
        }
        self.inbox.take_message(now_ns)
    }

    fn has_provisional_flow(&self) -> bool {
        self.provisional_flows.iter().any(|flows| !flows.is_empty())
    }

    /// Moves the provisional copy of the next message of flow `id` to the inbox, if it can be taken now.
    fn release_provisional(&mut self, now_ns: u64, id: FlowId) -> Option<()> {
        let flow = self.flows.get_mut(&id)?.iter_mut().find(|flow| flow.is_listed)?;
        flow.is_listed = false;
        let copy = flow.resequencer.get_next_provisional()?;
        let take_ns = self.inbox.compute_take_ns(now_ns, &flow.info, copy)?;
        if take_ns > now_ns {
            let timer = Timer::Release { flow: id, sequence: copy.sequence };
            self.timers.push(Reverse((take_ns, timer)));
            return None;
        }
        let arrival = Arrival { is_provisional: false, ..flow.resequencer.pop_next_provisional()? };
        let emit = |release| self.inbox.push(now_ns, &flow.info, release);
        flow.resequencer.insert(now_ns, flow.retention_ns, arrival, emit);
        flow.list_provisional(&mut self.provisional_flows);
        Some(())
    }
}
