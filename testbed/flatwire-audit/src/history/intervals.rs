//! Closed intervals of time, and their unions.

use std::ops::Range;

/// Returns whether the closed intervals `first` and `second` intersect.
pub(super) fn has_overlap(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start <= second.end && second.start <= first.end
}

/// Disjoint closed intervals, in order.
pub(super) struct IntervalSet(Vec<Range<u64>>);

impl FromIterator<Range<u64>> for IntervalSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(intervals: I) -> Self {
        let mut intervals = Vec::from_iter(intervals);
        intervals.sort_by_key(|interval| interval.start);
        intervals.dedup_by(|later, earlier| {
            let is_merged = has_overlap(later, earlier);
            if is_merged {
                earlier.end = earlier.end.max(later.end);
            }
            is_merged
        });
        Self(intervals)
    }
}

impl IntervalSet {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has_overlap(&self, time_ns: &Range<u64>) -> bool {
        let index = self.0.partition_point(|interval| interval.end < time_ns.start);
        self.0.get(index).is_some_and(|interval| has_overlap(interval, time_ns))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn union_overlaps_a_window_exactly_if_one_of_its_intervals_does() {
        let intervals = [20..20, 2..9, 3..4, 9..11, 13..15];
        let set = IntervalSet::from_iter(intervals.clone());
        for window in (0..23).flat_map(|start| (start..23).map(move |end| start..end)) {
            let expected = intervals.iter().any(|interval| has_overlap(interval, &window));
            assert_eq!(set.has_overlap(&window), expected, "{window:?}");
        }
    }
}
