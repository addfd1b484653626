//! An ordered map whose copies share memory, so that a snapshot does not block the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;

/// A page holds the keys that differ only in this many low bits.
const PAGE_BITS: u32 = 6;

/// The values of one page in the order of their keys.
#[derive(Clone, Debug)]
struct Page<V> {
    /// Has one bit for each key that is present.
    key_mask: u64,
    values: Vec<V>,
}

fn to_key_bit(key: u64) -> u64 {
    1 << (key % (1 << PAGE_BITS))
}

impl<V> Page<V> {
    /// Returns the index in `values` at which `key` is, or else belongs.
    fn find_index(&self, key: u64) -> Result<usize, usize> {
        let index = (self.key_mask & (to_key_bit(key) - 1)).count_ones() as usize;
        if self.key_mask & to_key_bit(key) != 0 { Ok(index) } else { Err(index) }
    }
}

/// A clone copies one pointer for each page. A shared page is copied when it first changes.
#[derive(Clone, Debug)]
pub(super) struct PagedMap<V> {
    pages: BTreeMap<u64, Arc<Page<V>>>,
}

impl<V> Default for PagedMap<V> {
    fn default() -> Self {
        Self { pages: BTreeMap::new() }
    }
}

impl<V: Clone> PagedMap<V> {
    pub(crate) fn get(&self, key: u64) -> Option<&V> {
        let page = self.pages.get(&(key >> PAGE_BITS))?;
        page.values.get(page.find_index(key).ok()?)
    }

    pub(crate) fn len(&self) -> usize {
        self.pages.values().map(|page| page.values.len()).sum()
    }

    pub(crate) fn get_mut(&mut self, key: u64) -> Option<&mut V> {
        let page = self.pages.get_mut(&(key >> PAGE_BITS))?;
        let index = page.find_index(key).ok()?;
        Arc::make_mut(page).values.get_mut(index)
    }

    pub(crate) fn insert(&mut self, key: u64, value: V) {
        let create_page = || Arc::new(Page { key_mask: 0, values: Vec::new() });
        let page = Arc::make_mut(self.pages.entry(key >> PAGE_BITS).or_insert_with(create_page));
        match page.find_index(key) {
            Ok(index) => page.values[index] = value,
            Err(index) => page.values.insert(index, value),
        }
        page.key_mask |= to_key_bit(key);
    }

    pub(crate) fn remove(&mut self, key: u64) -> Option<V> {
        let page = self.pages.get_mut(&(key >> PAGE_BITS))?;
        let index = page.find_index(key).ok()?;
        let page = Arc::make_mut(page);
        page.key_mask &= !to_key_bit(key);
        let value = page.values.remove(index);
        if page.values.is_empty() {
            self.pages.remove(&(key >> PAGE_BITS));
        } else if page.values.len() * 4 <= page.values.capacity() {
            // One lasting flow among short-lived ones must not keep the memory of a whole page.
            page.values.shrink_to_fit();
        }
        Some(value)
    }

    /// Iterates over the values of the keys from `first_key` on, in increasing order of key.
    pub(crate) fn iter_from(&self, first_key: u64) -> impl Iterator<Item = &V> {
        self.pages.range(first_key >> PAGE_BITS..).flat_map(move |(&page_key, page)| {
            let (Ok(start) | Err(start)) = page.find_index(first_key.max(page_key << PAGE_BITS));
            &page.values[start..]
        })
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
