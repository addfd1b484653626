//! A queue that is ordered by expiry, except that the items of one stream keep their order.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

/// The latest expiry of an item and its queued predecessors, and the item's insertion index.
type Key = (u64, u64);

#[derive(Debug)]
pub(super) struct ExpiryQueue<T> {
    /// Each item with its stream.
    items: BTreeMap<Key, (u64, T)>,
    /// The key of the last item of each stream that has one.
    last_keys: FxHashMap<u64, Key>,
    insertion_count: u64,
}

impl<T> Default for ExpiryQueue<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), last_keys: FxHashMap::default(), insertion_count: 0 }
    }
}

impl<T> ExpiryQueue<T> {
    pub(crate) fn push(&mut self, stream: u64, expiry_ns: u64, item: T) {
        self.insertion_count += 1;
        let key = self.last_keys.entry(stream).or_default();
        *key = (key.0.max(expiry_ns), self.insertion_count);
        self.items.insert(*key, (stream, item));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub(crate) fn front(&self) -> Option<&T> {
        self.items.first_key_value().map(|(_, (_, item))| item)
    }

    pub(crate) fn pop_front(&mut self) -> Option<T> {
        let (key, (stream, item)) = self.items.pop_first()?;
        if let Entry::Occupied(last_key) = self.last_keys.entry(stream)
            && *last_key.get() == key
        {
            last_key.remove();
        }
        Some(item)
    }

    pub(crate) fn pop_front_if(&mut self, predicate: impl FnOnce(&T) -> bool) -> Option<T> {
        if predicate(self.front()?) { self.pop_front() } else { None }
    }

    pub(crate) fn into_items(self) -> impl Iterator<Item = T> {
        self.items.into_values().map(|(_, item)| item)
    }
}
