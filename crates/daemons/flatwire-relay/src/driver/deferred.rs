//! Acknowledgements, which yield to waiting messages.

use std::collections::VecDeque;

use flatwire_flow::PREFETCH_BATCH_SIZE;
use flatwire_flow::api::Acknowledgement;
use flatwire_node::ConnectionId;
use rustc_hash::FxHashMap;

const MAX_ITEM_COUNT: usize = 65_536;

/// The waiting acknowledgements of each connection, served in round robin.
#[derive(Default)]
pub(crate) struct DeferredQueue {
    acknowledgements: FxHashMap<ConnectionId, VecDeque<Acknowledgement>>,
    /// Includes each key of `acknowledgements` once.
    connections: VecDeque<ConnectionId>,
    item_count: usize,
}

impl DeferredQueue {
    /// Returns whether acknowledgements must be processed before more are added.
    pub(crate) fn is_full(&self) -> bool {
        self.item_count > MAX_ITEM_COUNT
    }

    pub(crate) fn push_batch(&mut self, connection: ConnectionId, batch: Vec<Acknowledgement>) {
        self.item_count += batch.len();
        match self.acknowledgements.get_mut(&connection) {
            Some(queue) => queue.extend(batch),
            None => {
                self.acknowledgements.insert(connection, batch.into());
                self.connections.push_back(connection);
            }
        }
    }

    /// Returns the next connection's batch.
    pub(crate) fn pop_batch(&mut self) -> Option<(ConnectionId, Vec<Acknowledgement>)> {
        loop {
            let connection = self.connections.pop_front()?;
            let Some(batch) = self.pop_connection_batch(connection) else { continue };
            if self.acknowledgements.contains_key(&connection) {
                self.connections.push_back(connection);
            }
            return Some((connection, batch));
        }
    }

    /// Returns the oldest acknowledgements of `connection`, at most [`PREFETCH_BATCH_SIZE`].
    pub(crate) fn pop_connection_batch(
        &mut self,
        connection: ConnectionId,
    ) -> Option<Vec<Acknowledgement>> {
        let queue = self.acknowledgements.get_mut(&connection)?;
        let batch: Vec<_> = if queue.len() > PREFETCH_BATCH_SIZE {
            queue.drain(..PREFETCH_BATCH_SIZE).collect()
        } else {
            self.acknowledgements.remove(&connection)?.into()
        };
        self.item_count -= batch.len();
        Some(batch)
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::FlowId;

    use super::*;

    fn create_batch(sequences: std::ops::Range<u64>) -> Vec<Acknowledgement> {
        let template =
            Acknowledgement { flow: FlowId(1), first_sequence: 0, count: 1, is_delivered: true };
        sequences.map(|first_sequence| Acknowledgement { first_sequence, ..template }).collect()
    }

    #[test]
    fn connections_alternate_and_one_can_be_drained_alone() {
        let [first, second, closed] = [0, 1, 2].map(ConnectionId);
        let mut queue = DeferredQueue::default();
        queue.push_batch(first, create_batch(0..60));
        queue.push_batch(closed, create_batch(0..MAX_ITEM_COUNT as u64));
        queue.push_batch(first, create_batch(60..70));
        queue.push_batch(second, create_batch(0..1));
        assert!(queue.is_full());
        let drained = std::iter::from_fn(|| queue.pop_connection_batch(closed));
        assert_eq!(drained.flatten().count(), MAX_ITEM_COUNT);
        assert!(!queue.is_full());
        let expected = [(first, 0..64), (second, 0..1), (first, 64..70)];
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| queue.pop_batch())),
            expected.map(|(connection, sequences)| (connection, create_batch(sequences)))
        );
    }
}
