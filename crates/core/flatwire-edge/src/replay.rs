//! Replay protection for the nonces of one message key.

use std::collections::VecDeque;
use std::ops::Range;

/// Most old gaps that are retained. Flows with different budgets share a key, so nonces arrive far
/// out of order and a window of fixed width would drop the only copy of a slow message.
const MAX_GAP_COUNT: usize = 8_192;
/// A gap this close to the highest nonce is never evicted. The egress itself reorders the
/// records of a burst, of which it queues up to 32,768.
const RECENT_NONCE_COUNT: u32 = 131_072;

/// The set of nonces seen so far, stored as the gaps below the highest.
#[derive(Debug, Default)]
pub(crate) struct ReplayFilter {
    highest_nonce: Option<u32>,
    gaps: VecDeque<Range<u32>>,
}

impl ReplayFilter {
    /// Records an authenticated `nonce` and returns whether it is new.
    pub(crate) fn insert(&mut self, nonce: u32) -> bool {
        let (index, remainders) = if self.highest_nonce < Some(nonce) {
            let start = self.highest_nonce.replace(nonce).map_or(0, |highest| highest + 1);
            (self.gaps.len(), [0..0, start..nonce])
        } else {
            let index = self.gaps.partition_point(|gap| gap.end <= nonce);
            let Some(gap) = self.gaps.get(index).filter(|gap| gap.contains(&nonce)).cloned() else {
                return false;
            };
            self.gaps.remove(index);
            (index, [nonce + 1..gap.end, gap.start..nonce])
        };
        for gap in remainders.into_iter().filter(|gap| !gap.is_empty()) {
            self.gaps.insert(index, gap);
        }
        let first_recent_nonce = self.highest_nonce.unwrap_or(0).saturating_sub(RECENT_NONCE_COUNT);
        while self.gaps.len() > MAX_GAP_COUNT && self.gaps[0].end <= first_recent_nonce {
            self.gaps.pop_front();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn agrees_with_a_set(nonces in prop::collection::vec(prop_oneof![0u32..60, u32::MAX - 3..=u32::MAX], 0..200)) {
            let (mut filter, mut expected) = (ReplayFilter::default(), BTreeSet::new());
            for nonce in nonces {
                prop_assert_eq!(filter.insert(nonce), expected.insert(nonce));
            }
        }
    }

    #[test]
    fn evicts_the_oldest_gap_and_never_a_seen_nonce() {
        let mut filter = ReplayFilter::default();
        assert!((0..20_000).all(|index| filter.insert(20 * index)));
        assert_eq!(filter.gaps.len(), MAX_GAP_COUNT);
        assert!(!filter.insert(0) && !filter.insert(1) && filter.insert(300_001));
    }

    #[test]
    fn accepts_a_burst_whose_odd_nonces_all_follow_the_even_ones() {
        let mut filter = ReplayFilter::default();
        let mut nonces = (0..2).flat_map(|first| (first..RECENT_NONCE_COUNT).step_by(2));
        assert!(nonces.all(|nonce| filter.insert(nonce)));
    }
}
