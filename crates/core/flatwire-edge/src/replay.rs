//! Replay protection for the nonces of one message key.

use std::collections::VecDeque;
use std::ops::Range;

use flatwire_model::timing::MAX_BOUND_NS;

/// Beyond this count, the gaps whose messages have expired are evicted. Flows with different budgets
/// share a key, so a window of fixed width would drop the only copy of a slow message.
const MAX_GAP_COUNT: usize = 8_192;

/// The set of nonces seen so far, stored as the gaps below the highest.
#[derive(Debug, Default)]
pub(crate) struct ReplayFilter {
    highest_nonce: Option<u32>,
    /// Each with the arrival time of the first higher nonce, which was sealed later.
    gaps: VecDeque<(Range<u32>, u64)>,
}

impl ReplayFilter {
    /// Records an authenticated `nonce` and returns whether it is new.
    pub(crate) fn insert(&mut self, now_ns: u64, nonce: u32) -> bool {
        let (index, remainders, start_ns) = if self.highest_nonce < Some(nonce) {
            let start = self.highest_nonce.replace(nonce).map_or(0, |highest| highest + 1);
            (self.gaps.len(), [0..0, start..nonce], now_ns)
        } else {
            let index = self.gaps.partition_point(|(gap, _)| gap.end <= nonce);
            let Some((gap, start_ns)) =
                self.gaps.get(index).filter(|(gap, _)| gap.contains(&nonce)).cloned()
            else {
                return false;
            };
            self.gaps.remove(index);
            (index, [nonce + 1..gap.end, gap.start..nonce], start_ns)
        };
        for gap in remainders.into_iter().filter(|gap| !gap.is_empty()) {
            self.gaps.insert(index, (gap, start_ns));
        }
        while self.gaps.len() > MAX_GAP_COUNT && self.gaps[0].1 + MAX_BOUND_NS < now_ns {
            self.gaps.pop_front();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use flatwire_model::NS_PER_MS;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn agrees_with_a_set(nonces in prop::collection::vec(prop_oneof![0u32..60, u32::MAX - 3..=u32::MAX], 0..200)) {
            let (mut filter, mut expected) = (ReplayFilter::default(), BTreeSet::new());
            for nonce in nonces {
                prop_assert_eq!(filter.insert(0, nonce), expected.insert(nonce));
            }
        }
    }

    #[test]
    fn evicts_the_oldest_gap_and_never_a_seen_nonce() {
        let mut filter = ReplayFilter::default();
        assert!((0..20_000).all(|index| filter.insert(u64::from(index) * NS_PER_MS, 20 * index)));
        assert_eq!(filter.gaps.len(), MAX_GAP_COUNT);
        assert_eq!(
            [0, 1, 300_001].map(|nonce| filter.insert(20_000 * NS_PER_MS, nonce)),
            [false, false, true]
        );
    }

    #[test]
    fn accepts_a_burst_whose_odd_nonces_all_follow_the_even_ones() {
        let mut filter = ReplayFilter::default();
        for (first_nonce, now_ns) in [(0, 0), (1, MAX_BOUND_NS)] {
            assert!((first_nonce..400_000).step_by(2).all(|nonce| filter.insert(now_ns, nonce)));
        }
    }
}
