//! A map that holds one entry without an allocation.

use std::collections::BTreeMap;

/// An alarm flow has at most one message at a time, and a burst touches thousands of such flows.
pub(super) struct InlineMap<K, V> {
    inline: Option<(K, V)>,
    overflow: BTreeMap<K, Box<V>>,
}

impl<K, V> Default for InlineMap<K, V> {
    fn default() -> Self {
        Self { inline: None, overflow: BTreeMap::new() }
    }
}

impl<K: Ord, V> InlineMap<K, V> {
    pub(crate) fn is_empty(&self) -> bool {
        self.inline.is_none() && self.overflow.is_empty()
    }

    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match &mut self.inline {
            Some((inline_key, value)) if inline_key == key => Some(value),
            _ => self.overflow.get_mut(key).map(Box::as_mut),
        }
    }

    pub(crate) fn get_or_insert_with(
        &mut self,
        key: K,
        create_value: impl FnOnce() -> V,
    ) -> &mut V {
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

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        if let Some((_, value)) = self.inline.take_if(|(inline_key, _)| inline_key == key) {
            return Some(value);
        }
        let value = self.overflow.remove(key)?;
        if self.overflow.is_empty() {
            // An emptied B-tree keeps its root node.
            self.overflow = BTreeMap::new();
        }
        Some(*value)
    }

    /// Returns the entry with the greatest key that is at most `max_key`.
    pub(crate) fn find_last_mut(&mut self, max_key: &K) -> Option<(&K, &mut V)> {
        let inline = self.inline.as_mut().filter(|(key, _)| key <= max_key);
        let overflow = self.overflow.range_mut(..=max_key).next_back();
        let inline = inline.map(|(key, value)| (&*key, value));
        let overflow = overflow.map(|(key, value)| (key, value.as_mut()));
        inline.into_iter().chain(overflow).max_by_key(|(key, _)| *key)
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
            let (mut map, mut expected) = (InlineMap::default(), BTreeMap::new());
            for (index, (action, key)) in steps.into_iter().enumerate() {
                match action {
                    0 => prop_assert_eq!(map.get_or_insert_with(key, || index), expected.entry(key).or_insert(index)),
                    1 => prop_assert_eq!(map.remove(&key), expected.remove(&key)),
                    _ => prop_assert_eq!(map.find_last_mut(&key), expected.range_mut(..=key).next_back()),
                }
                prop_assert_eq!(map.is_empty(), expected.is_empty());
                for key in 0..4 {
                    prop_assert_eq!(map.get_mut(&key), expected.get_mut(&key));
                }
            }
        }
    }
}
