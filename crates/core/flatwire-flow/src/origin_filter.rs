//! Bounds the age of a trip by the ages of its session's earlier trips.
//!
//! Each copy's origin is a lower bound, whose error depends on its path and on the moment. The sender's
//! timestamps give the least time between two messages, so the best recent bound holds for later
//! messages too. It loses only the drift of the two clients' clocks. See `journal/message-ages.md`.

use flatwire_model::NS_PER_MS;
use flatwire_model::envelope::SendTimestamp;

use crate::api::SESSION_RADIUS;
use crate::clock::compute_drift_ns;

/// Limits the gain of a copy whose own error has no known limit.
const MAX_GAIN_NS: u64 = 4 * NS_PER_MS;
/// A pause of the receiver's clock that nobody notices makes every earlier sample too late. This limits how
/// long one is used.
const MAX_REFERENCE_AGE_NS: i64 = 1_000 * NS_PER_MS as i64;

/// What one copy shows of its message's origin.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OriginSample {
    pub sequence: u64,
    pub timestamp: SendTimestamp,
    /// No later than the origin, on the receiver's clock.
    pub origin_ns: i64,
    /// The sum of the known pauses of the receiver's clock when the copy arrived.
    pub total_pause_ns: u64,
}

impl OriginSample {
    fn compute_interval_ns(self, later: Self) -> i64 {
        later.timestamp.compute_interval_ns(self.timestamp)
    }

    /// Returns by how much this sample raises the origin of `later`, unless that is over `max_gain_ns`.
    fn compute_gain_ns(self, later: Self, max_gain_ns: u64) -> Option<u64> {
        let interval_ns = self.compute_interval_ns(later);
        let least_ns = interval_ns - compute_drift_ns(interval_ns.unsigned_abs());
        let gain_ns = self.origin_ns.saturating_add(least_ns).saturating_sub(later.origin_ns);
        u64::try_from(gain_ns)
            .ok()
            .filter(|&gain_ns| interval_ns <= MAX_REFERENCE_AGE_NS && gain_ns <= max_gain_ns)
    }
}

/// The best recent sample of one flow.
#[derive(Debug, Default)]
pub(crate) struct OriginFilter {
    reference: Option<OriginSample>,
    /// The best sample of the second half of the reference's lifetime.
    successor: Option<OriginSample>,
}

impl OriginFilter {
    /// Returns by how much the origin is known to follow `sample.origin_ns`. A gain above the sample's
    /// `max_error_ns` may come from a clock fault that nobody has noticed, so it ends the reference's use.
    pub(crate) fn add_sample(&mut self, sample: OriginSample, max_error_ns: Option<u64>) -> u64 {
        if self
            .reference
            .is_some_and(|reference| reference.compute_interval_ns(sample) > MAX_REFERENCE_AGE_NS)
        {
            self.reference = self.successor.take();
        }
        if let Some(reference) = self.reference
            && reference.total_pause_ns == sample.total_pause_ns
            && reference.sequence.abs_diff(sample.sequence) < SESSION_RADIUS
        {
            // The sender's clock may have been stopped between the two, so a bound holds only forward.
            if sample.sequence < reference.sequence {
                return 0;
            }
            let max_gain_ns = max_error_ns.unwrap_or(u64::MAX).min(MAX_GAIN_NS);
            if let Some(gain_ns) = reference.compute_gain_ns(sample, max_gain_ns) {
                let is_better = |successor: OriginSample| {
                    successor.compute_gain_ns(sample, max_gain_ns).is_some()
                };
                if reference.compute_interval_ns(sample) >= MAX_REFERENCE_AGE_NS / 2
                    && !self.successor.is_some_and(is_better)
                {
                    self.successor = Some(sample);
                }
                return gain_ns;
            }
        }
        *self = Self { reference: Some(sample), successor: None };
        0
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const MS: i64 = NS_PER_MS as i64;

    /// Creates the sample of a message that is sent at `sequence` times 40 ms, and is overstated by `error_us`.
    fn create_sample(sequence: u64, error_us: i64) -> OriginSample {
        let time_ns = sequence as i64 * 40 * MS;
        let (timestamp, origin_ns) = (SendTimestamp::from_ns(time_ns), time_ns - error_us * 1_000);
        OriginSample { sequence, timestamp, origin_ns, total_pause_ns: 0 }
    }

    fn compute_gain_us(reference: OriginSample, sample: OriginSample) -> u64 {
        let mut filter = OriginFilter::default();
        filter.add_sample(reference, None);
        filter.add_sample(sample, None) / 1_000
    }

    #[test]
    fn later_message_gains_the_difference_less_drift_and_rounding() {
        assert_eq!(compute_gain_us(create_sample(5, 2_000), create_sample(30, 3_500)), 1_284);
        // The timestamps wrap in between.
        assert_eq!(
            compute_gain_us(create_sample(3_350, 2_000), create_sample(3_375, 3_500)),
            1_284
        );
    }

    #[test]
    fn reference_serves_no_earlier_message_no_other_session_and_none_after_a_pause() {
        let (reference, sample) = (create_sample(5, 2_000), create_sample(6, 3_000));
        let samples = [
            create_sample(4, 3_000),
            OriginSample { sequence: 5 + SESSION_RADIUS, ..sample },
            OriginSample { total_pause_ns: 1, ..sample },
        ];
        assert_eq!(samples.map(|sample| compute_gain_us(reference, sample)), [0; 3]);
    }

    #[test]
    fn age_that_a_later_copy_refutes_affects_no_message() {
        for (error_us, max_error_ns) in [(-4_000, None), (-600, Some(1_000_000))] {
            let mut filter = OriginFilter::default();
            filter.add_sample(create_sample(0, error_us), max_error_ns);
            let mut samples = (1..1_000).map(|sequence| create_sample(sequence, 500));
            assert!(samples.all(|sample| filter.add_sample(sample, max_error_ns) == 0));
        }
    }

    #[test]
    fn unnoticed_pause_of_the_receiver_lowers_no_age_after_one_second() {
        let mut filter = OriginFilter::default();
        filter.add_sample(create_sample(0, 500), None);
        // The receiver's clock has lost 3 ms, which looks like a larger error of every later sample.
        let gains_ns = Vec::from_iter(
            (1..100).map(|sequence| filter.add_sample(create_sample(sequence, 3_500), None)),
        );
        assert_eq!(gains_ns.iter().rposition(|&gain_ns| gain_ns > 0), Some(24));
    }

    #[test]
    fn best_recent_sample_succeeds_an_expired_reference() {
        let mut filter = OriginFilter::default();
        for (sequence, error_us) in [(0, 1_000), (15, 2_500), (20, 2_000), (25, 3_000)] {
            filter.add_sample(create_sample(sequence, error_us), None);
        }
        assert_eq!(filter.add_sample(create_sample(30, 3_500), None) / 1_000, 1_404);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn no_origin_is_too_late_under_drift_reordering_and_pauses_of_the_sender(
            drift_ppm in -199i64..=199,
            messages in prop::collection::vec((0..3_000 * MS, 0u32..12, prop_oneof![4 => Just(0), 1 => 0..3 * MS], 0..2 * MS), 1..40),
            indices in prop::collection::vec(0usize..4, 40),
        ) {
            let (mut time_ns, mut lost_ns) = (0, 0);
            let mut copies = Vec::from_iter((0..).zip(messages).map(|(sequence, (gap_ns, shift, pause_ns, error_ns))| {
                (time_ns, lost_ns) = (time_ns + (gap_ns >> shift) + pause_ns, lost_ns + pause_ns);
                let timestamp = SendTimestamp::from_ns(time_ns + time_ns * drift_ppm / 1_000_000 - lost_ns);
                (time_ns, OriginSample { sequence, timestamp, origin_ns: time_ns - error_ns, total_pause_ns: 0 })
            }));
            let mut filter = OriginFilter::default();
            for index in indices.into_iter().take(copies.len()) {
                let (true_ns, sample) = copies.remove(index.min(copies.len() - 1));
                prop_assert!(sample.origin_ns + filter.add_sample(sample, None) as i64 <= true_ns);
            }
        }
    }
}
