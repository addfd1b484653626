//! Limits on the offset between two hosts' clocks, from the times of the packets between them.

use flatwire_model::NS_PER_S;

use crate::clock::compute_drift_ns;

/// No limits of an [`OffsetEstimator`] rest on an older round trip.
pub(crate) const ESTIMATOR_MEMORY_NS: u64 = 6 * NS_PER_S;

/// Returns the least true length of a wait of `wall_wait_ns`. A time daemon can make the wall clock fast by a tenth.
pub fn discount_wait_ns(wall_wait_ns: u64) -> u64 {
    wall_wait_ns - wall_wait_ns.div_ceil(8)
}

/// An interval that contains `relay clock - client clock`. Delay only ever widens it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OffsetLimits {
    /// The client time at which the limits hold without allowance for drift.
    pub client_ns: u64,
    /// Falls short of the offset by the delay from the relay to the client.
    pub lower_ns: i64,
    /// Exceeds the offset by the delay from the client to the relay.
    pub upper_ns: i64,
}

impl OffsetLimits {
    /// Measures a request that left at or after `sent_ns` and had arrived by `relay_received_ns`, and an
    /// answer that left at or after `relay_sent_ns` and had arrived by `received_ns`.
    pub fn measure(
        sent_ns: u64,
        relay_received_ns: u64,
        relay_sent_ns: u64,
        received_ns: u64,
    ) -> Self {
        let drift_ns = compute_drift_ns(sent_ns.abs_diff(received_ns));
        Self {
            client_ns: received_ns,
            lower_ns: (relay_sent_ns.wrapping_sub(received_ns) as i64).saturating_sub(drift_ns),
            upper_ns: (relay_received_ns.wrapping_sub(sent_ns) as i64).saturating_add(drift_ns),
        }
    }

    /// Returns the limits at `client_ns`, widened by the drift until then.
    pub(crate) fn widen_to(self, client_ns: u64) -> Self {
        let drift_ns = compute_drift_ns(client_ns.abs_diff(self.client_ns));
        Self {
            client_ns,
            lower_ns: self.lower_ns.saturating_sub(drift_ns),
            upper_ns: self.upper_ns.saturating_add(drift_ns),
        }
    }

    /// Returns the common part with `other`. If there is none, a clock was stopped or has exceeded
    /// its drift limit.
    pub(crate) fn intersect(self, other: Self) -> Option<Self> {
        let other = other.widen_to(self.client_ns);
        let (lower_ns, upper_ns) =
            (self.lower_ns.max(other.lower_ns), self.upper_ns.min(other.upper_ns));
        (lower_ns <= upper_ns).then_some(Self { lower_ns, upper_ns, ..self })
    }
}

/// Combines the round trips of a paced attachment's frames. They are far more frequent than a
/// client's pings, so the fastest recent one is faster (`journal/message-ages.md`).
#[derive(Debug, Default)]
pub struct OffsetEstimator {
    /// Two overlapping periods, the older first, each with its start and the limits since.
    periods: [Option<(u64, OffsetLimits)>; 2],
}

impl OffsetEstimator {
    /// Adds the latest round trip. One that contradicts the earlier ones replaces them.
    pub fn add_sample(&mut self, sample: OffsetLimits) {
        let now_ns = sample.client_ns;
        let [older, newer] = self.periods.map(|period| {
            let (start_ns, limits) = period?;
            let is_recent = now_ns.abs_diff(start_ns) < ESTIMATOR_MEMORY_NS;
            Some((start_ns, sample.intersect(limits).filter(|_| is_recent)?))
        });
        let (next, first) = (Some((now_ns, sample)), older.or(newer));
        let is_second_due =
            first.is_some_and(|(start_ns, _)| now_ns.abs_diff(start_ns) >= ESTIMATOR_MEMORY_NS / 2);
        self.periods = [first.or(next), older.and(newer).or(next.filter(|_| is_second_due))];
    }

    /// Returns the limits at the latest sample, or `None` before the first.
    pub fn get_limits(&self) -> Option<OffsetLimits> {
        Some(self.periods[0]?.1)
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::{NS_PER_MS, NS_PER_US};
    use proptest::prelude::*;

    use super::*;

    const OFFSET_NS: u64 = 7 * NS_PER_S;

    /// Adds a round trip at `time_ns` with `delay_ns` each way, and returns the limits less `offset_ns`.
    fn add_round_trip(
        estimator: &mut OffsetEstimator,
        time_ns: u64,
        delay_ns: u64,
        offset_ns: u64,
    ) -> [i64; 2] {
        let relay_ns = time_ns + delay_ns + offset_ns;
        let received_ns = time_ns + 2 * delay_ns;
        estimator.add_sample(OffsetLimits::measure(time_ns, relay_ns, relay_ns, received_ns));
        let limits = estimator.get_limits().unwrap();
        [limits.lower_ns, limits.upper_ns].map(|limit_ns| limit_ns - offset_ns as i64)
    }

    #[test]
    fn fast_round_trip_counts_for_at_least_half_of_the_memory_and_never_beyond_it() {
        for fast_ms in (0..8_000).step_by(700) {
            let mut estimator = OffsetEstimator::default();
            for time_ms in 0..fast_ms + 7_000 {
                let delay_ns = if time_ms == fast_ms { 0 } else { 5 * NS_PER_MS };
                let [_, upper_ns] =
                    add_round_trip(&mut estimator, time_ms * NS_PER_MS, delay_ns, OFFSET_NS);
                match time_ms.checked_sub(fast_ms) {
                    Some(0..2_900) => assert!(upper_ns < 600 * NS_PER_US as i64, "{time_ms}"),
                    Some(6_000..) => assert!(upper_ns >= 5 * NS_PER_MS as i64, "{time_ms}"),
                    _ => {}
                }
            }
        }
    }

    #[test]
    fn pause_of_either_clock_replaces_the_limits() {
        for offset_ns in [OFFSET_NS - 3 * NS_PER_MS, OFFSET_NS + 3 * NS_PER_MS] {
            let mut estimator = OffsetEstimator::default();
            add_round_trip(&mut estimator, 0, NS_PER_MS, OFFSET_NS);
            let [lower_ns, upper_ns] =
                add_round_trip(&mut estimator, 5 * NS_PER_MS, NS_PER_MS, offset_ns);
            assert!(lower_ns < 0 && upper_ns > 0, "{lower_ns}, {upper_ns}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn limits_contain_the_offset_under_drift_and_delay(
            drift_ppm in -199i64..=199,
            steps_ns in prop::collection::vec([0u64..900_000_000, 2u64..3_000_000, 0u64..90_000_000, 2u64..3_000_000], 1..40),
        ) {
            let read_relay_clock = |time_ns: u64| (OFFSET_NS + time_ns).saturating_add_signed(time_ns as i64 * drift_ppm / 1_000_000);
            let (mut estimator, mut now_ns) = (OffsetEstimator::default(), 0);
            for step_ns in steps_ns {
                let [sent_ns, arrival_ns, answer_ns, received_ns] = step_ns.map(|duration_ns| { now_ns += duration_ns; now_ns });
                estimator.add_sample(OffsetLimits::measure(sent_ns, read_relay_clock(arrival_ns), read_relay_clock(answer_ns), received_ns));
                let OffsetLimits { lower_ns, upper_ns, .. } = estimator.get_limits().unwrap();
                prop_assert!((lower_ns..=upper_ns).contains(&((read_relay_clock(now_ns) - now_ns) as i64)));
            }
        }
    }
}
