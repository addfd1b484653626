//! The items in transit on API streams, in the order that their priorities allow.

use std::collections::BTreeMap;

use flatwire_flow::api::Priority;
use flatwire_model::NS_PER_MS;
use flatwire_replay::ConnectionId;

/// How long a deferrable item waits for a normal one with which to share a write.
const DEFERRAL_NS: u64 = 4 * NS_PER_MS;

/// The arrival time, whether urgent items of that time go first, and the order of insertion.
type Key = (u64, bool, u64);

pub(crate) struct ApiQueue<T> {
    items: BTreeMap<Key, T>,
    /// The deferrable items of each stream since its last normal one. They share one arrival time.
    deferred: BTreeMap<ConnectionId, Vec<Key>>,
    item_count: u64,
}

impl<T> ApiQueue<T> {
    pub(crate) fn new() -> Self {
        Self { items: BTreeMap::new(), deferred: BTreeMap::new(), item_count: 0 }
    }

    /// Queues an item that overtakes, and is on no stream or depends on nothing before it.
    pub(crate) fn push_urgent(&mut self, arrival_ns: u64, item: T) {
        self.insert_item(arrival_ns, false, item);
    }

    /// Queues `item`, which arrives at `arrival_ns` unless it is deferred.
    pub(crate) fn push_item(
        &mut self,
        arrival_ns: u64,
        stream: ConnectionId,
        priority: Priority,
        item: T,
    ) {
        if priority == Priority::Urgent {
            return self.push_urgent(arrival_ns, item);
        }
        let mut keys = self.deferred.remove(&stream).unwrap_or_default();
        keys.retain(|&(due_ns, ..)| due_ns > arrival_ns);
        if priority == Priority::Deferrable {
            let due_ns = keys.first().map_or(arrival_ns + DEFERRAL_NS, |key| key.0);
            keys.push(self.insert_item(due_ns, true, item));
            self.deferred.insert(stream, keys);
        } else {
            for key in keys {
                let flushed = self.items.remove(&key).map(|item| ((arrival_ns, true, key.2), item));
                self.items.extend(flushed);
            }
            self.insert_item(arrival_ns, true, item);
        }
    }

    pub(crate) fn get_next_arrival_ns(&self) -> u64 {
        self.items.first_key_value().map_or(u64::MAX, |(key, _)| key.0)
    }

    pub(crate) fn pop_arrived(&mut self, now_ns: u64) -> Option<T> {
        self.items.first_entry().filter(|entry| entry.key().0 <= now_ns).map(|entry| entry.remove())
    }

    fn insert_item(&mut self, arrival_ns: u64, is_overtaken: bool, item: T) -> Key {
        let key = (arrival_ns, is_overtaken, self.item_count);
        self.item_count += 1;
        self.items.insert(key, item);
        key
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::{EndpointId, RelayId};

    use super::*;

    #[test]
    fn urgent_item_overtakes_and_normal_item_ends_a_deferral() {
        let stream = ConnectionId { endpoint: EndpointId(0), relay: RelayId(0), attempt_index: 0 };
        let mut queue = ApiQueue::new();
        queue.push_item(10, stream, Priority::Deferrable, 'a');
        queue.push_item(20, stream, Priority::Normal, 'b');
        queue.push_item(20, stream, Priority::Deferrable, 'c');
        queue.push_item(20, stream, Priority::Urgent, 'd');
        assert_eq!(queue.pop_arrived(19), None);
        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop_arrived(20))), "dab");
        assert_eq!(queue.get_next_arrival_ns(), 20 + DEFERRAL_NS);
    }
}
