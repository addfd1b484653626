//! The bounded output queue of the forwarder.

use std::collections::VecDeque;

use flatwire_model::{InboundRecord, PortIndex};

use crate::prefault::{PREFAULT_STEP_COUNT, reserve_deque};
use crate::{ForwarderEvent, LinkState};

/// Records are dropped when this many events wait.
const RECORD_EVENT_LIMIT: usize = 32_768;
/// Spare copies are dropped when this many events wait.
const COPY_EVENT_LIMIT: usize = 1_024;
const EVENT_LIMIT: usize = RECORD_EVENT_LIMIT + 1_024;

#[derive(Debug, Default)]
pub(crate) struct EventQueue {
    /// The fragments of messages. They wait while their ages are unverified.
    fragments: VecDeque<ForwarderEvent>,
    others: VecDeque<ForwarderEvent>,
    resident_count: usize,
}

impl EventQueue {
    /// Allocates the whole capacity, and makes some more storage resident. Returns `false` if that of
    /// `expected_count` events already is.
    pub(crate) fn advance_reservation(&mut self, expected_count: usize) -> bool {
        if self.resident_count >= expected_count {
            return false;
        }
        let resident_count = expected_count.min(self.resident_count + PREFAULT_STEP_COUNT);
        self.resident_count = resident_count;
        for queue in [&mut self.fragments, &mut self.others] {
            reserve_deque(queue, EVENT_LIMIT, resident_count, || create_removal(PortIndex(0)));
        }
        true
    }

    /// Returns `false` if the queue is full.
    pub(crate) fn push_event(&mut self, event: ForwarderEvent) -> bool {
        let (queue, limit) = match event {
            ForwarderEvent::Record(InboundRecord::Guaranteed { .. }) => {
                (&mut self.fragments, RECORD_EVENT_LIMIT)
            }
            ForwarderEvent::Record(_) => (&mut self.others, RECORD_EVENT_LIMIT),
            _ => (&mut self.others, EVENT_LIMIT),
        };
        let has_space = queue.len() < limit;
        if has_space {
            queue.push_back(event);
        }
        has_space
    }

    pub(crate) fn has_space_for_copy(&self) -> bool {
        self.fragments.len() < COPY_EVENT_LIMIT
    }

    /// Reports that the link of `port` was removed, even if the queue is full.
    pub(crate) fn push_removal(&mut self, port: PortIndex) {
        self.others.push_back(create_removal(port));
    }

    pub(crate) fn pop_event(&mut self, are_ages_verified: bool) -> Option<ForwarderEvent> {
        let has_fragment = are_ages_verified && !self.fragments.is_empty();
        let queue = if has_fragment && self.others.is_empty() {
            &mut self.fragments
        } else {
            &mut self.others
        };
        let event = queue.pop_front();
        if queue.is_empty() {
            // Restarts the ring at its first entry, so that the rest never becomes resident.
            queue.clear();
        }
        event
    }
}

fn create_removal(port: PortIndex) -> ForwarderEvent {
    ForwarderEvent::LinkState { port, state: LinkState::Removed }
}
