//! The bounded output queue of the forwarder.

use std::collections::VecDeque;

use flatwire_model::{InboundRecord, PortIndex};

use crate::prefault::{PREFAULT_STEP_COUNT, reserve_deque};
use crate::{ForwarderEvent, LinkState};

/// Records are dropped when this many events wait.
const RECORD_EVENT_LIMIT: usize = 32_768;
/// Spare copies are dropped when this many events wait.
const COPY_EVENT_LIMIT: usize = 1_024;
/// Bulk records are dropped when this many of them wait.
const BULK_EVENT_LIMIT: usize = 512;
const EVENT_LIMIT: usize = RECORD_EVENT_LIMIT + 1_024;

#[derive(Debug, Default)]
pub(crate) struct EventQueue {
    /// The fragments of messages, each with the total pause time that its origin allows for. They
    /// wait while their ages are unverified.
    fragments: VecDeque<(ForwarderEvent, u64)>,
    others: VecDeque<ForwarderEvent>,
    /// They leave after all other events.
    bulk_records: VecDeque<ForwarderEvent>,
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
        let create_event = || create_removal(PortIndex(0));
        reserve_deque(&mut self.fragments, EVENT_LIMIT, resident_count, || (create_event(), 0));
        reserve_deque(&mut self.others, EVENT_LIMIT, resident_count, create_event);
        let bulk_count = resident_count.min(BULK_EVENT_LIMIT);
        reserve_deque(&mut self.bulk_records, BULK_EVENT_LIMIT, bulk_count, create_event);
        true
    }

    /// Queues any event but a fragment. Returns `false` if the queue is full.
    pub(crate) fn push_event(&mut self, event: ForwarderEvent) -> bool {
        let is_record = matches!(event, ForwarderEvent::Record(_));
        push_bounded(
            &mut self.others,
            if is_record { RECORD_EVENT_LIMIT } else { EVENT_LIMIT },
            event,
        )
    }

    /// Returns `false` if the queue is full, except for a bulk record, whose loss is no fault.
    pub(crate) fn push_record(&mut self, record: InboundRecord, included_pause_ns: u64) -> bool {
        if matches!(record, InboundRecord::Bulk { .. }) {
            push_bounded(&mut self.bulk_records, BULK_EVENT_LIMIT, ForwarderEvent::Record(record));
            return true;
        }
        let is_fragment = matches!(record, InboundRecord::Guaranteed { .. });
        let event = ForwarderEvent::Record(record);
        if is_fragment {
            push_bounded(&mut self.fragments, RECORD_EVENT_LIMIT, (event, included_pause_ns))
        } else {
            self.push_event(event)
        }
    }

    pub(crate) fn has_space_for_copy(&self) -> bool {
        self.fragments.len() < COPY_EVENT_LIMIT
    }

    /// Reports that the link of `port` was removed, even if the queue is full.
    pub(crate) fn push_removal(&mut self, port: PortIndex) {
        self.others.push_back(create_removal(port));
    }

    pub(crate) fn pop_event(&mut self) -> Option<ForwarderEvent> {
        pop_front(&mut self.others)
    }

    /// Also returns the `included_pause_ns` of the fragment.
    pub(crate) fn pop_fragment(&mut self) -> Option<(ForwarderEvent, u64)> {
        pop_front(&mut self.fragments)
    }

    pub(crate) fn pop_bulk_record(&mut self) -> Option<ForwarderEvent> {
        pop_front(&mut self.bulk_records)
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, limit: usize, item: T) -> bool {
    let has_space = queue.len() < limit;
    if has_space {
        queue.push_back(item);
    }
    has_space
}

fn pop_front<T>(queue: &mut VecDeque<T>) -> Option<T> {
    let item = queue.pop_front();
    if queue.is_empty() {
        // Restarts the ring at its first entry, so that the rest never becomes resident.
        queue.clear();
    }
    item
}

fn create_removal(port: PortIndex) -> ForwarderEvent {
    ForwarderEvent::LinkState { port, state: LinkState::Removed }
}
