//! The order in which the application takes waiting messages. Those of one stream keep their order.
//!
//! An item is due when three quarters of the time that it had left at its insertion have passed. The
//! earliest due time goes first. The last quarter lets a long bound overtake a storm of short ones
//! well before its expiry. Among overdue items, which show an overload, the highest class goes first.
//!
//! A backlog cannot wait until it is due. A class therefore precedes the lower ones whenever the
//! application takes its items too slowly to finish them by the due time of the first, unless
//! the whole queue can be taken shortly before that one expires. While it can, an item that expires
//! earlier also precedes an overdue one.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::FlowClass;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    /// That of the stream's queued items, if there are any.
    class: FlowClass,
    /// No earlier than that of the stream's queued items.
    due_ns: u64,
    insertion_index: u64,
}

/// The queued items of one class.
#[derive(Debug, Default)]
struct Backlog {
    item_count: u64,
    /// When the application last took one of them or, before that, first took another item instead.
    waiting_since_ns: Option<u64>,
    /// When the application first took an item of any class during this backlog.
    first_pop_ns: Option<u64>,
    /// How many it has taken since then, including that one.
    pop_count: u64,
}

impl Backlog {
    /// Returns when `item_count` items have been taken, if each wait is as long as the current one.
    /// The mean time for an item is its lower limit, since the waits within a batch are near zero.
    fn compute_end_ns(&self, now_ns: u64, item_count: u64) -> u64 {
        let wait_ns = now_ns.saturating_sub(self.waiting_since_ns.unwrap_or(now_ns));
        let elapsed_ns = now_ns.saturating_sub(self.first_pop_ns.unwrap_or(now_ns));
        let mean_ns = elapsed_ns / self.pop_count.max(1);
        now_ns.saturating_add(wait_ns.max(mean_ns).saturating_mul(item_count))
    }
}

#[derive(Debug)]
pub(super) struct ExpiryQueue<T> {
    /// Each item with its stream and expiry.
    items: BTreeMap<Key, (u64, u64, T)>,
    expiries: BTreeSet<(u64, Key)>,
    /// The keys of the items, by stream and insertion index.
    streams: BTreeMap<(u64, u64), Key>,
    backlogs: BTreeMap<FlowClass, Backlog>,
    insertion_count: u64,
}

impl<T> Default for ExpiryQueue<T> {
    fn default() -> Self {
        let (items, expiries, streams, backlogs) = Default::default();
        Self { items, expiries, streams, backlogs, insertion_count: 0 }
    }
}

impl<T> ExpiryQueue<T> {
    pub(crate) fn push(
        &mut self,
        now_ns: u64,
        stream: u64,
        class: FlowClass,
        expiry_ns: u64,
        item: T,
    ) {
        self.insertion_count += 1;
        let due_ns = expiry_ns - expiry_ns.saturating_sub(now_ns) / 4;
        let key = Key { class, due_ns, insertion_index: self.insertion_count };
        let latest = self.iter_stream_keys(stream).next_back().unwrap_or(key);
        let key = Key { class: latest.class, due_ns: due_ns.max(latest.due_ns), ..key };
        self.streams.insert((stream, key.insertion_index), key);
        self.backlogs.entry(key.class).or_default().item_count += 1;
        self.items.insert(key, (stream, expiry_ns, item));
        self.expiries.insert((expiry_ns, key));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub(crate) fn has_stream(&self, stream: u64) -> bool {
        self.iter_stream_keys(stream).next().is_some()
    }

    pub(crate) fn get_first_expiry_ns(&self) -> Option<u64> {
        self.expiries.first().map(|(expiry_ns, _)| *expiry_ns)
    }

    pub(crate) fn pop_front(&mut self, now_ns: u64) -> Option<T> {
        let highest = *self.items.first_key_value()?.0;
        let class_fronts = std::iter::successors(Some(highest), |key| {
            let class_end = Key { due_ns: u64::MAX, insertion_index: u64::MAX, ..*key };
            self.items.range(class_end..).next().map(|(key, _)| *key)
        });
        let mut next = self.select_front(now_ns, class_fronts.clone())?;
        if next.due_ns <= now_ns && self.has_slack(now_ns, next) {
            let (_, first_expiring) = self.expiries.first()?;
            let other = match first_expiring.class == next.class {
                true => self.iter_stream_keys(self.items[first_expiring].0).next(),
                false => self.select_front(now_ns, class_fronts.filter(|&key| key != next)),
            };
            next = other.filter(|key| self.items[key].1 < self.items[&next].1).unwrap_or(next);
        }
        for (class, backlog) in &mut self.backlogs {
            backlog.first_pop_ns.get_or_insert(now_ns);
            backlog.pop_count += 1;
            if *class == next.class || backlog.waiting_since_ns.is_none() {
                backlog.waiting_since_ns = Some(now_ns);
            }
        }
        self.remove_item(next)
    }

    pub(crate) fn pop_expired(&mut self, now_ns: u64) -> Option<T> {
        let &(_, key) = self.expiries.first().filter(|(expiry_ns, _)| *expiry_ns <= now_ns)?;
        self.remove_item(key)
    }

    pub(crate) fn into_items(self) -> impl Iterator<Item = T> {
        self.items.into_values().map(|(.., item)| item)
    }

    fn iter_stream_keys(&self, stream: u64) -> impl DoubleEndedIterator<Item = Key> {
        self.streams.range((stream, 0)..=(stream, u64::MAX)).map(|(_, key)| *key)
    }

    /// Returns the earliest of `class_fronts`, unless a higher class is behind.
    fn select_front(
        &self,
        now_ns: u64,
        class_fronts: impl Iterator<Item = Key> + Clone,
    ) -> Option<Key> {
        let earliest = class_fronts.clone().min_by_key(|key| key.due_ns)?;
        let mut higher_fronts = class_fronts.take_while(|key| key.class < earliest.class);
        Some(higher_fronts.find(|&key| self.is_behind(now_ns, key)).unwrap_or(earliest))
    }

    /// Returns whether the class whose first item is `front` must precede the lower ones.
    fn is_behind(&self, now_ns: u64, front: Key) -> bool {
        let backlog = &self.backlogs[&front.class];
        front.due_ns <= now_ns
            || backlog.compute_end_ns(now_ns, backlog.item_count + 1) >= front.due_ns
                && !self.has_slack(now_ns, front)
    }

    /// Returns whether the whole queue can be taken shortly before the item of `key` expires.
    fn has_slack(&self, now_ns: u64, key: Key) -> bool {
        let expiry_ns = self.items[&key].1;
        let margin_ns = expiry_ns.saturating_sub(key.due_ns) / 4;
        self.backlogs[&key.class].compute_end_ns(now_ns, self.items.len() as u64)
            < expiry_ns - margin_ns
    }

    fn remove_item(&mut self, key: Key) -> Option<T> {
        let (stream, expiry_ns, item) = self.items.remove(&key)?;
        self.expiries.remove(&(expiry_ns, key));
        self.streams.remove(&(stream, key.insertion_index));
        let backlog = self.backlogs.get_mut(&key.class).expect("each item is in a backlog");
        backlog.item_count -= 1;
        if backlog.item_count == 0 {
            self.backlogs.remove(&key.class);
        }
        Some(item)
    }
}
