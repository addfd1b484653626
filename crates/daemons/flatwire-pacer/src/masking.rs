//! The secret delay of a link's slot. It hides what the window leaves of the load's effect.

use flatwire_model::NS_PER_MS;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

/// Mean time between changes of a [`Wander`].
const WANDER_INTERVAL_NS: u64 = 40 * NS_PER_MS;
/// Each term of a [`Wander`] changes a quarter as often as the previous one.
const WANDER_TERM_COUNT: usize = 7;
/// The range of one term, as a fraction of the range of the sum.
const WANDER_TERM_WEIGHT: f64 = 0.45;
/// The part of the range over which the mean wanders. The largest width takes the rest.
const MEAN_SHARE: f64 = 0.65;
const MIN_WIDTH_FRACTION: f64 = 0.2;
/// The tail has two bands, each one range long. These are their largest probabilities.
const MAX_TAIL_PROBABILITIES: [f64; 2] = [0.08, 0.04];
/// No delay exceeds this multiple of the range.
pub(crate) const MAX_DELAY_FACTOR: u64 = 1 + MAX_TAIL_PROBABILITIES.len() as u64;

/// A value between 0 and 1 with a 1/f spectrum. It varies about equally on every time scale from
/// 50 ms to several minutes, so an observer gains little by averaging over a longer interval.
#[derive(Debug)]
struct Wander {
    terms: [f64; WANDER_TERM_COUNT],
    value: f64,
    remaining_ns: u64,
}

impl Wander {
    fn new(rng: &mut impl Rng) -> Self {
        Self { terms: rng.random(), value: 0.0, remaining_ns: 0 }
    }

    /// Returns the value `elapsed_ns` after the previous call.
    fn sample_value(&mut self, elapsed_ns: u64, rng: &mut impl Rng) -> f64 {
        self.remaining_ns = self.remaining_ns.saturating_sub(elapsed_ns);
        if self.remaining_ns == 0 {
            let index = rng.next_u32().trailing_zeros() as usize / 2;
            self.terms[index.min(WANDER_TERM_COUNT - 1)] = rng.random();
            self.remaining_ns = rng.random_range(1..2 * WANDER_INTERVAL_NS);
            // The sum is reflected into the unit interval.
            let sum = self.terms.iter().sum::<f64>() * WANDER_TERM_WEIGHT;
            self.value = (sum % 2.0 - 1.0).abs();
        }
        self.value
    }
}

/// A random delay whose mean, width and tail wander independently.
#[derive(Debug)]
pub(crate) struct MaskingDelay {
    rng: ChaCha12Rng,
    mean: Wander,
    width: Wander,
    tails: [Wander; MAX_TAIL_PROBABILITIES.len()],
    previous_ns: u64,
}

impl MaskingDelay {
    /// Creates source number `stream` of the secret `seed`. Streams are independent.
    pub(crate) fn new(seed: [u8; 32], stream: u64) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        rng.set_stream(stream);
        let [mean, width, tails @ ..] = [(); 4].map(|()| Wander::new(&mut rng));
        Self { rng, mean, width, tails, previous_ns: 0 }
    }

    /// Returns a delay for `time_ns`. It is below `range_ns`, except in the tail.
    pub(crate) fn sample_delay_ns(&mut self, time_ns: u64, range_ns: u64) -> u64 {
        let elapsed_ns = time_ns.saturating_sub(std::mem::replace(&mut self.previous_ns, time_ns));
        let rng = &mut self.rng;
        let mean = self.mean.sample_value(elapsed_ns, rng);
        let width = self.width.sample_value(elapsed_ns, rng);
        let width = MIN_WIDTH_FRACTION + (1.0 - MIN_WIDTH_FRACTION) * width;
        // The mean of two uniform samples has no sharp edge from which to read a small shift.
        let dither = 0.5 + (f64::midpoint(rng.random(), rng.random()) - 0.5) * width;
        let mut tail = 0.0;
        for (band, (wander, limit)) in self.tails.iter_mut().zip(MAX_TAIL_PROBABILITIES).enumerate()
        {
            let probability = limit * wander.sample_value(elapsed_ns, rng);
            if rng.random_bool(probability) {
                tail = band as f64 + rng.random::<f64>();
            }
        }
        ((MEAN_SHARE * mean + (1.0 - MEAN_SHARE) * dither + tail) * range_ns as f64) as u64
    }

    /// Like [`Self::sample_delay_ns`], but folds a tail above `max_ns` back into the range.
    pub(crate) fn sample_limited_delay_ns(
        &mut self,
        time_ns: u64,
        range_ns: u64,
        max_ns: u64,
    ) -> u64 {
        let delay_ns = self.sample_delay_ns(time_ns, range_ns);
        if delay_ns > max_ns { delay_ns % range_ns } else { delay_ns }
    }

    /// Returns a delay of at most `range_ns` whose triangular distribution does not wander.
    pub(crate) fn sample_dither_ns(&mut self, range_ns: u64) -> u64 {
        u64::midpoint(self.rng.random_range(0..=range_ns), self.rng.random_range(0..=range_ns))
    }

    /// Returns a secret index below `count`.
    pub(crate) fn sample_index(&mut self, count: usize) -> usize {
        self.rng.random_range(0..count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adjacent_interval_means_differ_at_every_interval_length() {
        const RANGE_NS: u64 = 100_000;
        let mut delay = MaskingDelay::new([1; 32], 0);
        let delays_ns = Vec::from_iter(
            (0..1_200_000).map(|index| delay.sample_delay_ns(index * 10 * NS_PER_MS, RANGE_NS)),
        );
        assert!(delays_ns.iter().all(|&delay_ns| delay_ns < MAX_DELAY_FACTOR * RANGE_NS));
        for sample_count in [10, 100, 1_000, 6_000] {
            let intervals = delays_ns.chunks(sample_count);
            let means_ns = Vec::from_iter(
                intervals.map(|chunk| chunk.iter().sum::<u64>() / sample_count as u64),
            );
            let steps_ns = means_ns.windows(2).map(|pair| pair[1].abs_diff(pair[0]));
            let step_ns = steps_ns.sum::<u64>() / means_ns.len() as u64;
            assert!(
                step_ns > RANGE_NS / 20,
                "step_ns = {step_ns} at sample_count = {sample_count}"
            );
        }
    }
}
