//! Finds the services that may select a frame, in a time that does not depend on the number of the others.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use flatwire_flow::goose::split_header;

use super::FrameFilter;
use super::frame::parse_reference;

/// A group, an APPID and the hash of a `gocbRef`. `None` selects every value.
type Key = ([u8; 6], Option<u16>, Option<u64>);

pub(crate) struct FilterIndex<T> {
    entries: HashMap<Key, Vec<T>>,
    hasher: RandomState,
}

impl<T> Default for FilterIndex<T> {
    fn default() -> Self {
        Self { entries: HashMap::new(), hasher: RandomState::new() }
    }
}

impl<T: Clone> FilterIndex<T> {
    fn list_keys(&self, filter: &FrameFilter) -> Vec<Key> {
        let reference = filter.control_block.as_ref().map(|text| self.hash_bytes(text.as_bytes()));
        let mut keys =
            Vec::from_iter(filter.groups.iter().map(|&group| (group, filter.app_id, reference)));
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        self.hasher.hash_one(bytes)
    }

    pub(crate) fn insert_entry(&mut self, filter: &FrameFilter, entry: T) {
        for key in self.list_keys(filter) {
            self.entries.entry(key).or_default().push(entry.clone());
        }
    }

    /// Removes the entries of `filter` for which `is_removed` holds.
    pub(super) fn remove_entry(&mut self, filter: &FrameFilter, is_removed: impl Fn(&T) -> bool) {
        for key in self.list_keys(filter) {
            let entries = self.entries.entry(key).or_default();
            entries.retain(|entry| !is_removed(entry));
            if entries.is_empty() {
                self.entries.remove(&key);
            }
        }
    }

    /// Iterates over the entries whose filter matches `frame`, whatever its `publishers`.
    pub(crate) fn iter_candidates(&self, frame: &[u8]) -> impl Iterator<Item = &T> {
        let group = frame.first_chunk().copied();
        let app_ids = [None].into_iter().chain(split_header(frame).map(|(id, _)| Some(id)));
        let reference = parse_reference(frame).map(|text| Some(self.hash_bytes(text)));
        app_ids
            .flat_map(move |id| [None].into_iter().chain(reference).map(move |hash| (id, hash)))
            .filter_map(move |(id, hash)| self.entries.get(&(group?, id, hash)))
            .flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::goose::frame::tests::build_frame;

    #[test]
    fn candidates_are_the_matching_filters_among_thousands() {
        let frame = build_frame(1, b'b', 1, 0);
        let (group, mut filters) = (*frame.first_chunk().unwrap(), Vec::new());
        for groups in [vec![group], vec![[1; 6]], vec![[1; 6], group, group]] {
            for app_id in (0..500).map(Some).chain([None]) {
                for control_block in [None, Some("a".into()), Some("b".into())] {
                    let groups = groups.clone();
                    filters.push(FrameFilter {
                        groups,
                        app_id,
                        control_block,
                        ..Default::default()
                    });
                }
            }
        }
        let mut index = FilterIndex::default();
        filters.iter().zip(0..).for_each(|(filter, number)| index.insert_entry(filter, number));
        for (length, expected_count) in [(frame.len(), 8), (20, 4), (12, 2), (3, 0)] {
            let mut actual = Vec::from_iter(index.iter_candidates(&frame[..length]).copied());
            actual.sort_unstable();
            let matches = (0..filters.len()).filter(|&n| filters[n].matches(&frame[..length]));
            assert_eq!((actual.len(), actual), (expected_count, Vec::from_iter(matches)));
        }
        for (filter, number) in filters.iter().zip(0..) {
            index.remove_entry(filter, |other| *other == number);
        }
        assert!(index.entries.is_empty());
    }
}
