//! The duplicate filter for a flow's messages that are acknowledged or expired.

use flatwire_model::EndpointId;

use super::inline_map::InlineMap;

/// Destination and sequence number.
type Key = (EndpointId, u64);

struct FinishedRange {
    last_sequence: u64,
    /// The latest arrival of a message in the range.
    arrival_ns: u64,
}

/// Ranges of consecutive messages, by their first key. A flow without losses has one.
#[derive(Default)]
pub(super) struct FinishedMessages(InlineMap<Key, FinishedRange>);

impl FinishedMessages {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// If the message is finished, returns a time no earlier than its arrival.
    pub(crate) fn get_arrival_ns(&mut self, key: Key) -> Option<u64> {
        Some(self.find_range(key)?.arrival_ns)
    }

    /// Adds a message that is not in the filter. Returns whether it starts a new range.
    pub(crate) fn insert_message(&mut self, (destination, sequence): Key, arrival_ns: u64) -> bool {
        let previous = sequence.checked_sub(1);
        if let Some(range) = previous.and_then(|previous| self.find_range((destination, previous)))
        {
            range.last_sequence = sequence;
            range.arrival_ns = range.arrival_ns.max(arrival_ns);
            return false;
        }
        let range = FinishedRange { last_sequence: sequence, arrival_ns };
        self.0.get_or_insert_with((destination, sequence), || range);
        true
    }

    pub(crate) fn remove_range(&mut self, first_key: Key) {
        self.0.remove(&first_key);
    }

    fn find_range(&mut self, key: Key) -> Option<&mut FinishedRange> {
        let (&(destination, _), range) = self.0.find_last_mut(&key)?;
        (destination == key.0 && key.1 <= range.last_sequence).then_some(range)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn contains_exactly_the_inserted_messages(
            keys in prop::collection::vec((0usize..2, prop_oneof![0u64..12, u64::MAX - 2..=u64::MAX]), 0..80),
        ) {
            let (mut filter, mut expected) = (FinishedMessages::default(), BTreeMap::new());
            for (now_ns, (index, sequence)) in (0..).zip(keys) {
                let key = (EndpointId::from_index(index), sequence);
                let arrival_ns = filter.get_arrival_ns(key);
                prop_assert_eq!(arrival_ns.is_some(), expected.contains_key(&key));
                prop_assert!(arrival_ns >= expected.get(&key).copied());
                if arrival_ns.is_none() {
                    filter.insert_message(key, now_ns);
                    expected.insert(key, now_ns);
                }
            }
        }
    }
}
