//! Secret, bounded, payload-independent noise on a link's release times.

use flatwire_model::{NS_PER_MS, NS_PER_US};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

/// Largest delay from a slot time to its release time.
pub const MAX_NOISE_NS: u64 = 250 * NS_PER_US;
/// The dither's part of the noise range. The wander has the rest.
const DITHER_SHARE: f64 = 0.4;
/// Largest step of the wander at a period of 1 ms, as a fraction of its range. It gives a
/// correlation time of about 0.3 s.
const WANDER_STEP: f64 = 0.044;

/// Returns the noise range of a relay's links. It ends before the next cut-off of the fastest link,
/// so that payload-dependent work never competes with a release.
pub fn compute_noise_range_ns(shortest_period_ns: u64) -> u64 {
    MAX_NOISE_NS.min(shortest_period_ns / 5 * 2)
}

/// A phase wander, which hides changes in the mean of send times, plus white dither of wandering
/// amplitude, which hides changes in their spread.
#[derive(Debug)]
pub struct ReleaseNoise {
    /// The largest delay.
    pub range_ns: u64,
    rng: ChaCha12Rng,
    /// Two walks between 0 and 1: the phase, and the amplitude of the dither.
    walks: [f64; 2],
}

impl ReleaseNoise {
    /// Creates the noise source number `stream` of `seed`. Streams are independent.
    pub fn new(seed: [u8; 32], stream: u64) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        rng.set_stream(stream);
        Self { range_ns: MAX_NOISE_NS, walks: rng.random(), rng }
    }

    /// Returns the delay of the next slot.
    pub fn sample_delay_ns(&mut self, period_ns: u64) -> u64 {
        let max_step = (WANDER_STEP * (period_ns as f64 / NS_PER_MS as f64).sqrt()).min(1.0);
        for walk in &mut self.walks {
            let unbounded = *walk + max_step * self.rng.random_range(-1.0..1.0);
            *walk = 1.0 - (1.0 - unbounded.abs()).abs();
        }
        let [wander, amplitude] = self.walks;
        // The mean of two uniform samples has no sharp edge from which to read a small shift.
        let sample = f64::midpoint(self.rng.random(), self.rng.random());
        let dither = 0.5 + (sample - 0.5) * f64::midpoint(amplitude, 1.0);
        ((DITHER_SHARE * dither + (1.0 - DITHER_SHARE) * wander) * self.range_ns as f64) as u64
    }
}
