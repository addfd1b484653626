//! An ordered map whose copies share memory, so that a snapshot does not block the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;

/// A page holds the keys that differ only in this many low bits.
const PAGE_BITS: u32 = 6;

/// A clone copies one pointer for each page. A shared page is copied when it first changes.
#[derive(Clone, Debug)]
pub(super) struct PagedMap<V> {
    pages: BTreeMap<u64, Arc<BTreeMap<u64, V>>>,
}

impl<V> Default for PagedMap<V> {
    fn default() -> Self {
        Self { pages: BTreeMap::new() }
    }
}

impl<V: Clone> PagedMap<V> {
    pub(crate) fn get(&self, key: u64) -> Option<&V> {
        self.pages.get(&(key >> PAGE_BITS))?.get(&key)
    }

    pub(crate) fn len(&self) -> usize {
        self.pages.values().map(|page| page.len()).sum()
    }

    pub(crate) fn get_mut(&mut self, key: u64) -> Option<&mut V> {
        Arc::make_mut(self.pages.get_mut(&(key >> PAGE_BITS))?).get_mut(&key)
    }

    pub(crate) fn insert(&mut self, key: u64, value: V) {
        Arc::make_mut(self.pages.entry(key >> PAGE_BITS).or_default()).insert(key, value);
    }

    pub(crate) fn remove(&mut self, key: u64) -> Option<V> {
        let page = Arc::make_mut(self.pages.get_mut(&(key >> PAGE_BITS))?);
        let value = page.remove(&key);
        if page.is_empty() {
            self.pages.remove(&(key >> PAGE_BITS));
        }
        value
    }

    /// Iterates over the values of the keys from `first_key` on, in increasing order of key.
    pub(crate) fn iter_from(&self, first_key: u64) -> impl Iterator<Item = &V> {
        let pages = self.pages.range(first_key >> PAGE_BITS..);
        pages.flat_map(move |(_, page)| page.range(first_key..)).map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn clones_keep_their_values_while_the_map_changes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut map, mut expected, mut clones) =
            (PagedMap::default(), BTreeMap::new(), Vec::new());
        for value in 0..2_000 {
            let key = rng.random_range(0..300);
            let replace_value = |stored: &mut i32| std::mem::replace(stored, value);
            match rng.random_range(0..3) {
                0 => assert_eq!(map.remove(key), expected.remove(&key)),
                1 => assert_eq!(
                    map.get_mut(key).map(replace_value),
                    expected.get_mut(&key).map(replace_value)
                ),
                _ => {
                    map.insert(key, value);
                    expected.insert(key, value);
                }
            }
            clones.push((map.clone(), expected.clone(), key));
        }
        for (map, expected, key) in clones {
            assert_eq!(map.get(key), expected.get(&key));
            assert!(map.iter_from(key).eq(expected.range(key..).map(|(_, value)| value)));
        }
    }
}
