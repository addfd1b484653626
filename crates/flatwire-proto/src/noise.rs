//! Secret, bounded, payload-independent noise on a link's release times.

use flatwire_model::{NS_PER_MS, NS_PER_US};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

/// Largest delay from a slot time to its release time.
pub const MAX_NOISE_NS: u64 = 250 * NS_PER_US;
/// The parts of the noise range that the dither, the random walk and the phase wander take.
const DITHER_SHARE: f64 = 0.4;
const WALK_SHARE: f64 = 0.35;
const WANDER_SHARE: f64 = 0.25;
/// Largest step of the random walk at a period of 1 ms, as a fraction of its range. It gives a
/// correlation time of about 0.1 s.
const WALK_STEP: f64 = 0.075;
/// Mean time between changes of a [`Wander`].
const WANDER_INTERVAL_NS: u64 = 40 * NS_PER_MS;
/// Each term of a [`Wander`] changes a quarter as often as the previous one.
const WANDER_TERM_COUNT: usize = 8;
/// Widens the mean of the terms to about the spread of one uniform sample.
const WANDER_GAIN: f64 = 2.5;

/// Returns the noise range of a relay's links. It ends before the next cut-off of the fastest link,
/// so that payload-dependent work never competes with a release.
pub fn compute_noise_range_ns(shortest_period_ns: u64) -> u64 {
    MAX_NOISE_NS.min(shortest_period_ns / 5 * 2)
}

/// Maps `value`, which is between -1 and 2, into the unit interval by reflecting it at the ends.
fn reflect_value(value: f64) -> f64 {
    1.0 - (1.0 - value.abs()).abs()
}

/// A value between 0 and 1 with a 1/f spectrum: it varies about equally on every time scale from
/// 50 ms to 10 minutes, so an observer gains little by averaging over a longer window.
#[derive(Debug)]
pub struct Wander {
    terms: [f64; WANDER_TERM_COUNT],
    remaining_ns: u64,
}

impl Wander {
    /// Starts at a random value.
    pub fn new(rng: &mut impl Rng) -> Self {
        Self { terms: rng.random(), remaining_ns: 0 }
    }

    /// Returns the value `elapsed_ns` after the previous call.
    pub fn sample_value(&mut self, elapsed_ns: u64, rng: &mut impl Rng) -> f64 {
        self.remaining_ns = self.remaining_ns.saturating_sub(elapsed_ns);
        if self.remaining_ns == 0 {
            let index = rng.next_u32().trailing_zeros() as usize / 2;
            self.terms[index.min(WANDER_TERM_COUNT - 1)] = rng.random();
            self.remaining_ns = rng.random_range(1..2 * WANDER_INTERVAL_NS);
        }
        let mean = self.terms.iter().sum::<f64>() / WANDER_TERM_COUNT as f64;
        reflect_value(0.5 + (mean - 0.5) * WANDER_GAIN)
    }
}

/// A random walk and a phase wander, which hide changes in the mean of send times, plus white
/// dither of wandering amplitude, which hides changes in their spread.
#[derive(Debug)]
pub struct ReleaseNoise {
    /// The largest delay.
    pub range_ns: u64,
    rng: ChaCha12Rng,
    /// Between 0 and 1.
    walk: f64,
    phase: Wander,
    amplitude: Wander,
}

impl ReleaseNoise {
    /// Creates the noise source number `stream` of `seed`. Streams are independent.
    pub fn new(seed: [u8; 32], stream: u64) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        rng.set_stream(stream);
        let [phase, amplitude] = [(); 2].map(|()| Wander::new(&mut rng));
        Self { range_ns: MAX_NOISE_NS, walk: rng.random(), phase, amplitude, rng }
    }

    /// Returns the delay of the next slot.
    pub fn sample_delay_ns(&mut self, period_ns: u64) -> u64 {
        (self.sample_fraction(period_ns) * self.range_ns as f64) as u64
    }

    /// Returns the noise `elapsed_ns` after the previous sample, as a fraction of its range.
    pub fn sample_fraction(&mut self, elapsed_ns: u64) -> f64 {
        let rng = &mut self.rng;
        let max_step = (WALK_STEP * (elapsed_ns as f64 / NS_PER_MS as f64).sqrt()).min(1.0);
        self.walk = reflect_value(self.walk + max_step * rng.random_range(-1.0..1.0));
        let amplitude = 0.25 + 0.75 * self.amplitude.sample_value(elapsed_ns, rng);
        // The mean of two uniform samples has no sharp edge from which to read a small shift.
        let dither = 0.5 + (f64::midpoint(rng.random(), rng.random()) - 0.5) * amplitude;
        let phase = self.phase.sample_value(elapsed_ns, rng);
        DITHER_SHARE * dither + WALK_SHARE * self.walk + WANDER_SHARE * phase
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adjacent_window_means_of_a_wander_differ_at_every_window_length() {
        let mut rng = ChaCha12Rng::seed_from_u64(1);
        let mut wander = Wander::new(&mut rng);
        let values =
            Vec::from_iter((0..1_200_000).map(|_| wander.sample_value(10 * NS_PER_MS, &mut rng)));
        assert!(values.iter().all(|value| (0.0..=1.0).contains(value)));
        for sample_count in [10, 100, 1_000, 6_000] {
            let windows = values.chunks(sample_count);
            let means = Vec::from_iter(
                windows.map(|window| window.iter().sum::<f64>() / sample_count as f64),
            );
            let steps = means.windows(2).map(|pair| (pair[1] - pair[0]).abs());
            let mean_step = steps.sum::<f64>() / means.len() as f64;
            assert!(mean_step > 0.06, "mean_step = {mean_step} at sample_count = {sample_count}");
        }
    }
}
