//! Bookkeeping that yields to waiting messages.

use std::collections::VecDeque;

use flatwire_flow::api::Acknowledgement;
use flatwire_model::{FlowId, NS_PER_MS};
use flatwire_node::ConnectionId;

/// Longer than an alarm burst, and small against the 1 s in which an outcome is due.
pub const MAX_DELAY_NS: u64 = 50 * NS_PER_MS;
const MAX_ITEM_COUNT: usize = 65_536;

/// Work that no delivery waits for.
pub enum DeferredWork {
    Acknowledge { connection: ConnectionId, acknowledgements: Vec<Acknowledgement> },
    RecordDelivery { flow: FlowId, origin_ns: u64 },
}

impl DeferredWork {
    fn count_items(&self) -> usize {
        match self {
            Self::Acknowledge { acknowledgements, .. } => acknowledgements.len().max(1),
            Self::RecordDelivery { .. } => 1,
        }
    }
}

/// Deferred work with the time at which it arose, oldest first.
#[derive(Default)]
pub struct DeferredQueue {
    entries: VecDeque<(u64, DeferredWork)>,
    item_count: usize,
}

impl DeferredQueue {
    /// Returns whether work must be done before more is added.
    pub fn is_full(&self) -> bool {
        self.item_count > MAX_ITEM_COUNT
    }

    /// Returns whether the oldest work must be done even though messages are waiting.
    pub fn is_overdue(&self, now_ns: u64) -> bool {
        self.is_full()
            || self.entries.front().is_some_and(|(time_ns, _)| time_ns + MAX_DELAY_NS <= now_ns)
    }

    /// Removes and returns the acknowledgements of `connection`.
    pub fn take_acknowledgements(&mut self, connection: ConnectionId) -> Vec<Vec<Acknowledgement>> {
        let mut batches = Vec::new();
        self.entries.retain_mut(|(_, work)| {
            let item_count = work.count_items();
            match work {
                DeferredWork::Acknowledge { connection: sender, acknowledgements }
                    if *sender == connection =>
                {
                    self.item_count -= item_count;
                    batches.push(std::mem::take(acknowledgements));
                    false
                }
                _ => true,
            }
        });
        batches
    }

    pub fn push_work(&mut self, now_ns: u64, work: DeferredWork) {
        self.item_count += work.count_items();
        self.entries.push_back((now_ns, work));
    }

    pub fn pop_work(&mut self) -> Option<(u64, DeferredWork)> {
        self.entries.pop_front().inspect(|(_, work)| self.item_count -= work.count_items())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_is_overdue_past_the_delay_limit_or_the_size_limit() {
        let mut queue = DeferredQueue::default();
        for _ in 0..=MAX_ITEM_COUNT {
            assert!(!queue.is_overdue(0));
            queue.push_work(0, DeferredWork::RecordDelivery { flow: FlowId(1), origin_ns: 0 });
        }
        assert!(queue.is_overdue(0));
        queue.pop_work();
        assert!(!queue.is_overdue(MAX_DELAY_NS - 1) && queue.is_overdue(MAX_DELAY_NS));
    }
}
