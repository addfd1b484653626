//! When the events other than urgent ones are written.

use std::collections::VecDeque;

use flatwire_flow::api::Priority;
use flatwire_model::NS_PER_MS;
use flatwire_node::ConnectionId;
use rustc_hash::FxHashSet;

/// The time from a round of writes of deferrable events to the next, for each connection that it
/// wrote. A write and the wake-up that it causes cost more than ten messages.
const FLUSH_INTERVAL_NS: u64 = 4 * NS_PER_MS;
/// The longest time between two rounds. It is small against the 200 ms after which a client pings.
const MAX_ROUND_INTERVAL_NS: u64 = 40 * NS_PER_MS;

/// A FIFO queue without duplicates.
#[derive(Default)]
struct ConnectionQueue {
    order: VecDeque<ConnectionId>,
    members: FxHashSet<ConnectionId>,
}

impl ConnectionQueue {
    fn pop_connection(&mut self) -> Option<ConnectionId> {
        self.members.take(&self.order.pop_front()?)
    }
}

/// The connections that have unwritten events.
#[derive(Default)]
pub(crate) struct FlushQueue {
    normal: ConnectionQueue,
    deferrable: ConnectionQueue,
    /// How many of the first `deferrable` connections belong to the current round.
    due_count: usize,
    next_round_ns: u64,
}

impl FlushQueue {
    /// Records that `connection` has an event of `priority`. An urgent or bulk one is written at once.
    pub(crate) fn push_connection(&mut self, connection: ConnectionId, priority: Priority) {
        let queue = match priority {
            Priority::Urgent | Priority::Bulk => return,
            Priority::Alarm | Priority::Normal => &mut self.normal,
            Priority::Deferrable => &mut self.deferrable,
        };
        if queue.members.insert(connection) {
            queue.order.push_back(connection);
        }
    }

    /// Returns the next connection to flush. Deferrable events wait while `is_burst` is set.
    pub(crate) fn pop_connection(&mut self, now_ns: u64, is_burst: bool) -> Option<ConnectionId> {
        if is_burst || !self.normal.order.is_empty() {
            return self.normal.pop_connection();
        }
        if self.due_count == 0 && self.poll_timeout(is_burst)? <= now_ns {
            self.due_count = self.deferrable.order.len();
            self.next_round_ns =
                now_ns + MAX_ROUND_INTERVAL_NS.min(self.due_count as u64 * FLUSH_INTERVAL_NS);
        }
        self.due_count = self.due_count.checked_sub(1)?;
        self.deferrable.pop_connection()
    }

    /// Returns the time from which [`Self::pop_connection`] has a result.
    pub(crate) fn poll_timeout(&self, is_burst: bool) -> Option<u64> {
        if !self.normal.order.is_empty() {
            return Some(0);
        }
        let round_ns = if self.due_count > 0 { 0 } else { self.next_round_ns };
        (!is_burst && !self.deferrable.order.is_empty()).then_some(round_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain_queue(queue: &mut FlushQueue, now_ns: u64, is_burst: bool) -> Vec<u64> {
        std::iter::from_fn(|| Some(queue.pop_connection(now_ns, is_burst)?.0)).collect()
    }

    #[test]
    fn deferrable_events_wait_for_the_burst_and_the_interval_and_normal_ones_do_not() {
        use Priority::*;
        let mut queue = FlushQueue::default();
        for (id, priority) in [(1, Deferrable), (2, Normal), (1, Deferrable), (3, Urgent)] {
            queue.push_connection(ConnectionId(id), priority);
        }
        assert_eq!(drain_queue(&mut queue, 0, true), [2]);
        assert_eq!(drain_queue(&mut queue, 0, false), [1]);
        queue.push_connection(ConnectionId(1), Deferrable);
        queue.push_connection(ConnectionId(2), Normal);
        assert_eq!(drain_queue(&mut queue, FLUSH_INTERVAL_NS - 1, false), [2]);
        assert_eq!(queue.poll_timeout(false), Some(FLUSH_INTERVAL_NS));
        assert_eq!(drain_queue(&mut queue, FLUSH_INTERVAL_NS, false), [1]);
        assert_eq!(queue.poll_timeout(false), None);
    }

    #[test]
    fn rounds_that_write_more_connections_are_less_frequent() {
        for (count, expected_ns) in [(3, 3 * FLUSH_INTERVAL_NS), (400, MAX_ROUND_INTERVAL_NS)] {
            let mut queue = FlushQueue::default();
            (0..count).for_each(|id| queue.push_connection(ConnectionId(id), Priority::Deferrable));
            assert_eq!(drain_queue(&mut queue, 0, false), Vec::from_iter(0..count));
            queue.push_connection(ConnectionId(0), Priority::Deferrable);
            assert_eq!(queue.poll_timeout(false), Some(expected_ns));
        }
    }
}
