//! Secret stalls that hide changes in the rate of the host's own (`journal/pacer-masking.md`).

use std::f64::consts::SQRT_2;

use flatwire_proto::Wander;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

/// Each band's longest stall is half of the previous band's.
const BAND_COUNT: usize = 7;
/// Median probability that a send call gets a stall of the first band.
const FIRST_BAND_PROBABILITY: f64 = 0.012;
/// A band's probability wanders by up to this factor either way.
const MAX_RATE_FACTOR: f64 = 4.0;
/// The limit of all bands wanders between this fraction and 1, so it is no fixed edge.
const MIN_LIMIT_FRACTION: f64 = 0.85;

/// Stalls in octave bands. Each band's rate wanders independently, so an observer cannot infer one
/// band's decoy rate from the others and subtract it.
#[derive(Debug)]
pub struct DecoyStalls {
    /// Multiplies the probability of every band. At most 1.
    pub rate_scale: f64,
    rng: ChaCha12Rng,
    rates: [Wander; BAND_COUNT],
    limit: Wander,
}

impl DecoyStalls {
    pub fn new(seed: [u8; 32]) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        let rates = std::array::from_fn(|_| Wander::new(&mut rng));
        Self { rate_scale: 1.0, rates, limit: Wander::new(&mut rng), rng }
    }

    /// Returns the next send call's stall as a fraction of its slack, which is usually 0.
    /// `elapsed_ns` is the time since the previous sample.
    pub fn sample_fraction(&mut self, elapsed_ns: u64) -> f64 {
        let rng = &mut self.rng;
        let mut limit = 1.0 - (1.0 - MIN_LIMIT_FRACTION) * self.limit.sample_value(elapsed_ns, rng);
        let (mut probability, mut fraction) = (FIRST_BAND_PROBABILITY * self.rate_scale, 0.0_f64);
        for rate in &mut self.rates {
            let factor = MAX_RATE_FACTOR.powf(2.0 * rate.sample_value(elapsed_ns, rng) - 1.0);
            if rng.random_bool(probability * factor) {
                fraction = fraction.max(limit * rng.random::<f64>());
            }
            (probability, limit) = (probability * SQRT_2, limit / 2.0);
        }
        fraction
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::NS_PER_MS;

    use super::*;

    #[test]
    fn long_stalls_are_rare_and_their_count_per_minute_is_overdispersed() {
        let mut decoys = DecoyStalls::new([1; 32]);
        let counts = [(); 30].map(|()| {
            (0..30_000).filter(|_| decoys.sample_fraction(2 * NS_PER_MS) > 0.5).count() as f64
        });
        let mean_count = counts.iter().sum::<f64>() / 30.0;
        assert!((100.0..600.0).contains(&mean_count), "{counts:?}");
        // For a constant rate this estimate of the variance would equal the mean.
        let variance =
            counts.windows(2).map(|pair| (pair[1] - pair[0]).powi(2)).sum::<f64>() / 58.0;
        assert!(variance > 5.0 * mean_count, "{counts:?}");
    }
}
