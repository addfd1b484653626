//! The order in which the application takes waiting messages. Those of one stream keep their order.
//!
//! An item is due when three quarters of the time that it had left at its insertion have passed. The
//! earliest due time goes first. The last quarter lets a long bound overtake a storm of short ones
//! well before its expiry. Among overdue items, which show an overload, the highest class goes first.
//!
//! A backlog cannot wait until it is due. A class therefore precedes the lower ones whenever the
//! application takes its items too slowly to finish them by the due time of the first, unless
//! the whole queue can be taken shortly before that one expires.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::FlowClass;
use rustc_hash::FxHashMap;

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
}

impl Backlog {
    /// Returns whether the class must precede the lower ones, if each wait is as long as the current one.
    /// `due_ns` and `expiry_ns` are those of its first item, and `total_count` includes all classes.
    fn is_behind(&self, now_ns: u64, due_ns: u64, expiry_ns: u64, total_count: u64) -> bool {
        let wait_ns = now_ns.saturating_sub(self.waiting_since_ns.unwrap_or(now_ns));
        let compute_end_ns = |count| now_ns.saturating_add(wait_ns.saturating_mul(count));
        let margin_ns = expiry_ns.saturating_sub(due_ns) / 4;
        due_ns <= now_ns
            || compute_end_ns(self.item_count + 1) >= due_ns
                && compute_end_ns(total_count) >= expiry_ns - margin_ns
    }
}

#[derive(Debug)]
pub(super) struct ExpiryQueue<T> {
    /// Each item with its stream and expiry.
    items: BTreeMap<Key, (u64, u64, T)>,
    expiries: BTreeSet<(u64, Key)>,
    /// For each stream that has items, the latest key and their number.
    streams: FxHashMap<u64, (Key, usize)>,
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
        let (latest, item_count) = self.streams.entry(stream).or_insert((key, 0));
        *latest = Key { class: latest.class, due_ns: due_ns.max(latest.due_ns), ..key };
        *item_count += 1;
        self.backlogs.entry(latest.class).or_default().item_count += 1;
        self.items.insert(*latest, (stream, expiry_ns, item));
        self.expiries.insert((expiry_ns, *latest));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty()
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
        let earliest = class_fronts.clone().min_by_key(|key| key.due_ns)?;
        let next = class_fronts
            .take_while(|key| key.class < earliest.class)
            .find(|key| {
                let (expiry_ns, total_count) = (self.items[key].1, self.items.len() as u64);
                self.backlogs[&key.class].is_behind(now_ns, key.due_ns, expiry_ns, total_count)
            })
            .unwrap_or(earliest);
        for (class, backlog) in &mut self.backlogs {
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

    fn remove_item(&mut self, key: Key) -> Option<T> {
        let (stream, expiry_ns, item) = self.items.remove(&key)?;
        self.expiries.remove(&(expiry_ns, key));
        if let Entry::Occupied(mut entry) = self.streams.entry(stream) {
            entry.get_mut().1 -= 1;
            if entry.get().1 == 0 {
                entry.remove();
            }
        }
        let backlog = self.backlogs.get_mut(&key.class).expect("each item is in a backlog");
        backlog.item_count -= 1;
        if backlog.item_count == 0 {
            self.backlogs.remove(&key.class);
        }
        Some(item)
    }
}
