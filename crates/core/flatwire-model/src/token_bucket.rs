//! A token bucket in virtual scheduling form (the generic cell rate algorithm).

use crate::MAX_REFILL_NS;

/// Admits a burst of messages at once, and one more for each interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    interval_ns: u64,
    /// How long before `full_ns` the bucket has its first token.
    lead_ns: u64,
    full_ns: u64,
}

impl TokenBucket {
    /// Creates a full bucket that admits messages up to `tolerance_ns` early. It refills within
    /// [`MAX_REFILL_NS`] whatever `interval_ns`, since a saturated instant would admit every message.
    pub fn new(burst_messages: u32, interval_ns: u64, tolerance_ns: u64) -> Self {
        let interval_ns = interval_ns.min(MAX_REFILL_NS / u64::from(burst_messages.max(1)));
        let burst_ns = interval_ns * u64::from(burst_messages.saturating_sub(1));
        Self { interval_ns, lead_ns: burst_ns + tolerance_ns, full_ns: 0 }
    }

    /// Returns the earliest time at which another message conforms.
    pub fn get_conforming_ns(&self) -> u64 {
        self.full_ns.saturating_sub(self.lead_ns)
    }

    /// Returns the time at which the bucket is full again.
    pub fn get_full_ns(&self) -> u64 {
        self.full_ns
    }

    /// Removes a token at `time_ns` or as soon afterwards as there is one, and returns that time.
    pub fn take_token(&mut self, time_ns: u64) -> u64 {
        let conforming_ns = time_ns.max(self.get_conforming_ns());
        self.full_ns = self.full_ns.max(time_ns).saturating_add(self.interval_ns);
        conforming_ns
    }

    /// Like [`Self::take_token`] for `token_count` tokens. Returns when the last of them conforms.
    pub fn take_tokens(&mut self, time_ns: u64, token_count: u64) -> u64 {
        let duration_ns = self.interval_ns.saturating_mul(token_count);
        self.full_ns = self.full_ns.max(time_ns).saturating_add(duration_ns);
        time_ns.max(self.get_conforming_ns().saturating_sub(self.interval_ns))
    }

    /// Returns whether `token_count` messages would conform at `time_ns`.
    pub fn has_tokens(&self, time_ns: u64, token_count: u64) -> bool {
        self.clone().take_tokens(time_ns, token_count) == time_ns
    }

    /// Takes the burst, interval and tolerance of `template` from `time_ns` on. As many tokens are
    /// missing as before, but at most all, so an overdrawn bucket becomes an empty one.
    pub fn set_parameters(&mut self, time_ns: u64, template: &Self) {
        let refill_ns = u128::from(self.full_ns.saturating_sub(time_ns))
            * u128::from(template.interval_ns)
            / u128::from(self.interval_ns.max(1));
        let refill_ns = refill_ns.min(u128::from(template.lead_ns + template.interval_ns));
        *self = Self { full_ns: time_ns.saturating_add(refill_ns as u64), ..*template };
    }

    /// Removes a token if there is one at `time_ns`, and returns whether there was.
    pub fn try_take_token(&mut self, time_ns: u64) -> bool {
        let is_available = time_ns >= self.get_conforming_ns();
        if is_available {
            self.take_token(time_ns);
        }
        is_available
    }

    /// Removes tokens so that the bucket is not full before `full_ns`.
    pub fn delay_refill(&mut self, full_ns: u64) {
        self.full_ns = self.full_ns.max(full_ns);
    }

    /// Adds the tokens that `duration_ns` refills.
    pub fn advance_refill(&mut self, duration_ns: u64) {
        self.full_ns = self.full_ns.saturating_sub(duration_ns);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn admits_a_burst_and_then_one_message_per_interval() {
        let mut bucket = TokenBucket::new(3, 100, 10);
        let times: Vec<u64> = (0..5).map(|_| bucket.take_token(1_000)).collect();
        assert_eq!(times, [1_000, 1_000, 1_000, 1_090, 1_190]);
    }

    #[test]
    fn admits_only_the_burst_at_the_longest_interval() {
        for burst_messages in [1, 3, 100_000] {
            let mut bucket = TokenBucket::new(burst_messages, u64::MAX, 10);
            let times = (0..burst_messages + 2).map(|_| bucket.take_token(1_000));
            assert_eq!(times.filter(|&time_ns| time_ns == 1_000).count(), burst_messages as usize);
        }
    }

    #[test]
    fn several_tokens_conform_when_the_last_single_one_would() {
        for token_count in 1..6 {
            let [mut bucket, mut reference] = [TokenBucket::new(3, 100, 10); 2];
            let times = Vec::from_iter((0..token_count).map(|_| reference.take_token(1_000)));
            assert_eq!(bucket.has_tokens(1_000, token_count), token_count <= 3);
            assert_eq!(Some(&bucket.take_tokens(1_000, token_count)), times.last());
            assert_eq!(bucket.get_full_ns(), reference.get_full_ns());
        }
    }

    #[test]
    fn new_parameters_keep_the_missing_tokens_up_to_the_burst() {
        for (taken_count, expected_full_ns) in [(0, 1_000), (2, 1_060), (9, 1_120)] {
            let mut bucket = TokenBucket::new(3, 100, 0);
            bucket.take_tokens(1_000, taken_count);
            bucket.set_parameters(1_000, &TokenBucket::new(4, 30, 0));
            assert_eq!(bucket.get_full_ns(), expected_full_ns);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn token_times_obey_the_arrival_curve(burst in 1u32..6, gaps in prop::collection::vec(0u64..250, 1..60)) {
            let mut bucket = TokenBucket::new(burst, 100, 30);
            let mut now_ns = 0;
            let times: Vec<u64> = gaps.iter().map(|gap| { now_ns += gap; bucket.take_token(now_ns) }).collect();
            for (first, start_ns) in times.iter().enumerate() {
                for (offset, end_ns) in times[first..].iter().enumerate() {
                    prop_assert!((offset as u64) < u64::from(burst) + (end_ns - start_ns + 30) / 100);
                }
            }
        }
    }
}
