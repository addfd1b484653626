//! Secret, bounded, payload-independent noise on a link's release times.

use flatwire_model::{NS_PER_MS, NS_PER_US};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

/// Largest delay from a slot time to its release time.
pub const MAX_NOISE_NS: u64 = 250 * NS_PER_US;
const MAX_DITHER_NS: u64 = 100 * NS_PER_US;
/// Largest step of the wander at a period of 1 ms. It gives a correlation time of a few seconds.
const WANDER_STEP_NS: u64 = 2 * NS_PER_US;

/// White dither, which hides changes in the spread of send times, plus a reflected random walk,
/// which hides changes in their mean.
#[derive(Debug)]
pub struct ReleaseNoise {
    rng: ChaCha12Rng,
    wander_ns: i64,
}

impl ReleaseNoise {
    /// Creates the noise source number `stream` of `seed`. Streams are independent.
    pub fn new(seed: [u8; 32], stream: u64) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        rng.set_stream(stream);
        let wander_ns = rng.random_range(0..=MAX_NOISE_NS - MAX_DITHER_NS) as i64;
        Self { rng, wander_ns }
    }

    /// Returns the delay of the next slot.
    pub fn sample_delay_ns(&mut self, period_ns: u64) -> u64 {
        // A slot is filled after the previous one is sent, so the dither must leave time for that.
        let dither_range_ns = MAX_DITHER_NS.min(period_ns / 4);
        let wander_range_ns = (MAX_NOISE_NS - MAX_DITHER_NS) as i64;
        let step_ns = (WANDER_STEP_NS.pow(2) / NS_PER_MS * period_ns).isqrt() as i64;
        let step_ns = step_ns.min(wander_range_ns);
        let wander_ns = (self.wander_ns + self.rng.random_range(-step_ns..=step_ns)).abs();
        self.wander_ns = wander_range_ns - (wander_range_ns - wander_ns).abs();
        // The sum of two uniform samples has no sharp edge from which to read a small shift.
        let mut sample_half = || self.rng.random_range(0..=dither_range_ns / 2);
        sample_half() + sample_half() + self.wander_ns as u64
    }
}
