//! Earliest deadline first, for items with few distinct wait limits.

use std::collections::VecDeque;

/// One FIFO queue for each wait limit. Admission relies on this order: it lets a flow with a long
/// bound have a burst that takes longer to process than another flow's bound.
pub(crate) struct DeadlineQueue<T>(Vec<Fifo<T>>);

struct Fifo<T> {
    wait_limit_ns: u64,
    /// Each item with its deadline.
    items: VecDeque<(u64, T)>,
}

impl<T> Default for DeadlineQueue<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> DeadlineQueue<T> {
    pub(crate) fn count_items(&self) -> usize {
        self.0.iter().map(|fifo| fifo.items.len()).sum()
    }

    /// Adds an item whose deadline is `wait_limit_ns` after `start_ns`.
    pub(crate) fn push_item(&mut self, start_ns: u64, wait_limit_ns: u64, item: T) -> &mut T {
        let index = self.find_fifo(wait_limit_ns).unwrap_or_else(|| {
            self.0.push(Fifo { wait_limit_ns, items: VecDeque::new() });
            self.0.len() - 1
        });
        &mut self.0[index].items.push_back_mut((start_ns + wait_limit_ns, item)).1
    }

    /// Returns the latest item that has `wait_limit_ns`.
    pub(crate) fn get_last_mut(&mut self, wait_limit_ns: u64) -> Option<&mut T> {
        let index = self.find_fifo(wait_limit_ns)?;
        Some(&mut self.0[index].items.back_mut()?.1)
    }

    pub(crate) fn pop_item(&mut self) -> Option<T> {
        let fifos = self.0.iter_mut().filter(|fifo| !fifo.items.is_empty());
        Some(fifos.min_by_key(|fifo| fifo.items[0].0)?.items.pop_front()?.1)
    }

    /// Returns the wait limit of the item that [`Self::pop_item`] would return.
    pub(crate) fn peek_wait_limit_ns(&self) -> Option<u64> {
        let fifos = self.0.iter().filter(|fifo| !fifo.items.is_empty());
        Some(fifos.min_by_key(|fifo| fifo.items[0].0)?.wait_limit_ns)
    }

    fn find_fifo(&self, wait_limit_ns: u64) -> Option<usize> {
        self.0.iter().position(|fifo| fifo.wait_limit_ns == wait_limit_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_limit_overtakes_only_items_with_a_later_deadline() {
        let mut queue = DeadlineQueue::default();
        for (start_ns, wait_limit_ns) in [(0, 100), (1, 100), (10, 40), (50, 100), (70, 40)] {
            queue.push_item(start_ns, wait_limit_ns, start_ns);
        }
        assert_eq!((queue.count_items(), queue.get_last_mut(100)), (5, Some(&mut 50)));
        assert_eq!(queue.peek_wait_limit_ns(), Some(40));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop_item())), [10, 0, 1, 70, 50]);
    }
}
