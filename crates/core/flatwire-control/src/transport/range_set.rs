//! A set of integers stored as disjoint ranges.

use std::ops::Range;

/// Sorted, non-adjacent, non-empty ranges.
#[derive(Debug, Default)]
pub(crate) struct RangeSet(Vec<Range<u64>>);

impl RangeSet {
    pub(crate) fn insert(&mut self, mut range: Range<u64>) {
        let first = self.0.partition_point(|other| other.end < range.start);
        let end = self.0.partition_point(|other| other.start <= range.end);
        if first < end {
            range = range.start.min(self.0[first].start)..range.end.max(self.0[end - 1].end);
        }
        if !range.is_empty() {
            self.0.splice(first..end, [range]);
        }
    }

    /// Returns whether the set holds every member of `range`, which must not be empty.
    pub(crate) fn contains(&self, range: &Range<u64>) -> bool {
        let index = self.0.partition_point(|other| other.end < range.end);
        self.0.get(index).is_some_and(|other| other.start <= range.start)
    }
}

/// Detects duplicates among sequence numbers in bounded memory. Numbers below the oldest retained
/// range count as duplicates.
#[derive(Debug, Default)]
pub(crate) struct DuplicateFilter<const MAX_RANGE_COUNT: usize> {
    received: RangeSet,
    floor: u64,
}

impl<const MAX_RANGE_COUNT: usize> DuplicateFilter<MAX_RANGE_COUNT> {
    pub(crate) fn is_duplicate(&self, number: u64) -> bool {
        number < self.floor || number == u64::MAX || self.received.contains(&(number..number + 1))
    }

    /// Records `number`, which must not be a duplicate.
    pub(crate) fn insert(&mut self, number: u64) {
        self.received.insert(number..number + 1);
        if self.received.0.len() > MAX_RANGE_COUNT {
            self.floor = self.received.0.remove(0).end;
        }
    }

    pub(crate) fn get_ranges(&self) -> &[Range<u64>] {
        &self.received.0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn range_set_agrees_with_a_set_of_integers() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut ranges, mut expected) = (RangeSet::default(), BTreeSet::new());
        for _ in 0..2_000 {
            let start = rng.random_range(0..3_000);
            let range = start..start + rng.random_range(1..5);
            let is_expected = range.clone().all(|number| expected.contains(&number));
            assert_eq!(ranges.contains(&range), is_expected);
            expected.extend(range.clone());
            ranges.insert(range);
        }
    }

    #[test]
    fn evicted_numbers_remain_duplicates() {
        let mut filter = DuplicateFilter::<2>::default();
        [0, 2, 4].into_iter().for_each(|number| filter.insert(number));
        assert!(filter.is_duplicate(0) && filter.is_duplicate(4));
        assert!(!filter.is_duplicate(1) && !filter.is_duplicate(3));
    }
}
