//! A map that holds one entry without an allocation.

use std::collections::BTreeMap;
use std::ops::Range;

/// An alarm flow has at most one message at a time, and a burst touches thousands of such flows.
pub(super) struct InlineMap<K, V> {
    inline: Option<(K, V)>,
    overflow: BTreeMap<K, Box<V>>,
}

impl<K: Ord, V> InlineMap<K, V> {
    pub fn new() -> Self {
        Self { inline: None, overflow: BTreeMap::new() }
    }

    pub fn count_entries(&self) -> usize {
        usize::from(self.inline.is_some()) + self.overflow.len()
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match &mut self.inline {
            Some((inline_key, value)) if inline_key == key => Some(value),
            _ => self.overflow.get_mut(key).map(Box::as_mut),
        }
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        let is_inline = match &self.inline {
            Some((inline_key, _)) => *inline_key == key,
            None => !self.overflow.contains_key(&key),
        };
        if is_inline {
            &mut self.inline.get_or_insert_with(|| (key, create_value())).1
        } else {
            self.overflow.entry(key).or_insert_with(|| Box::new(create_value()))
        }
    }

    pub fn remove(&mut self, key: &K) {
        if self.inline.take_if(|(inline_key, _)| inline_key == key).is_none() {
            self.overflow.remove(key);
            if self.overflow.is_empty() {
                // An emptied B-tree keeps its root node.
                self.overflow = BTreeMap::new();
            }
        }
    }

    /// Iterates over the entries, not in key order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let inline = self.inline.iter().map(|(key, value)| (key, value));
        inline.chain(self.overflow.iter().map(|(key, value)| (key, value.as_ref())))
    }

    /// Iterates over the values of `keys`, not in key order.
    pub fn iter_range_mut(&mut self, keys: Range<K>) -> impl Iterator<Item = &mut V> {
        let inline = self.inline.as_mut().filter(|(key, _)| keys.contains(key));
        let overflow = self.overflow.range_mut(keys).map(|(_, value)| value.as_mut());
        inline.map(|(_, value)| value).into_iter().chain(overflow)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn agrees_with_a_b_tree(steps in prop::collection::vec((0u8..3, 0u8..4), 0..60)) {
            let (mut map, mut expected) = (InlineMap::new(), BTreeMap::new());
            for (index, (action, key)) in steps.into_iter().enumerate() {
                match action {
                    0 => prop_assert_eq!(map.get_or_insert_with(key, || index), expected.entry(key).or_insert(index)),
                    1 => {
                        map.remove(&key);
                        expected.remove(&key);
                    }
                    _ => {
                        map.iter_range_mut(key..key + 2).for_each(|value| *value += 100);
                        expected.range_mut(key..key + 2).for_each(|(_, value)| *value += 100);
                    }
                }
                let mut entries = Vec::from_iter(map.iter());
                entries.sort();
                prop_assert_eq!(entries, Vec::from_iter(&expected));
                prop_assert_eq!(map.count_entries(), expected.len());
                prop_assert_eq!(map.get_mut(&key), expected.get_mut(&key));
            }
        }
    }
}
