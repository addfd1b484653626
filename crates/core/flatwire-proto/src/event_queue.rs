//! The bounded output queue of the forwarder.

use std::collections::VecDeque;

use flatwire_model::PortIndex;

use crate::prefault::reserve_deque;
use crate::{ForwarderEvent, LinkState};

/// Records are dropped when this many events wait.
const RECORD_EVENT_LIMIT: usize = 32_768;
/// Spare copies are dropped when this many events wait.
const COPY_EVENT_LIMIT: usize = 1_024;
const EVENT_LIMIT: usize = RECORD_EVENT_LIMIT + 1_024;

#[derive(Debug, Default)]
pub(crate) struct EventQueue(VecDeque<ForwarderEvent>);

impl EventQueue {
    /// Allocates the whole capacity, and makes the storage of `resident_count` events resident.
    pub(crate) fn reserve_memory(&mut self, resident_count: usize) {
        reserve_deque(&mut self.0, EVENT_LIMIT, resident_count, || create_removal(PortIndex(0)));
    }

    /// Returns `false` if the queue is full.
    pub(crate) fn push_event(&mut self, event: ForwarderEvent) -> bool {
        let is_record = matches!(event, ForwarderEvent::Record(_));
        let has_space = self.0.len() < if is_record { RECORD_EVENT_LIMIT } else { EVENT_LIMIT };
        if has_space {
            self.0.push_back(event);
        }
        has_space
    }

    pub(crate) fn has_space_for_copy(&self) -> bool {
        self.0.len() < COPY_EVENT_LIMIT
    }

    /// Reports that the link of `port` was removed, even if the queue is full.
    pub(crate) fn push_removal(&mut self, port: PortIndex) {
        self.0.push_back(create_removal(port));
    }

    pub(crate) fn pop_event(&mut self) -> Option<ForwarderEvent> {
        let event = self.0.pop_front();
        if self.0.is_empty() {
            // Restarts the ring at its first entry, so that the rest never becomes resident.
            self.0.clear();
        }
        event
    }
}

fn create_removal(port: PortIndex) -> ForwarderEvent {
    ForwarderEvent::LinkState { port, state: LinkState::Removed }
}
