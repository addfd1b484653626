//! A quick seeded pass over the fuzz entry points.

use flatwire_control::fuzz::{fuzz_frames, fuzz_messages, fuzz_records};
use rand::{RngExt, SeedableRng};

#[test]
fn random_input_causes_no_panic() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for iteration in 0..20_000 {
        // Small values are valid tags and lengths, so they reach deeper than uniform bytes.
        let data: Vec<u8> = (0..rng.random_range(0..400))
            .map(|_| rng.random::<u8>() >> rng.random_range(0..8))
            .collect();
        fuzz_frames(&data);
        fuzz_messages(&data);
        if iteration % 20 == 0 {
            fuzz_records(&data);
        }
    }
}
