//! Overlapping the cache misses of a burst.

use std::hint::black_box;

use smallvec::SmallVec;

/// The batch size for which [`prefetch_entries`] allocates nothing.
pub const PREFETCH_BATCH_SIZE: usize = 64;

/// Loads the fields that `read_fields` reads of each of `entries` into the CPU's cache.
///
/// A burst touches thousands of flows once each. On a virtual machine each first access takes about
/// 650 ns, and a tenth of that in a loop so short that the CPU overlaps the accesses.
pub fn prefetch_entries<'a, T: 'a>(
    entries: impl Iterator<Item = &'a T>,
    read_fields: impl Fn(&T) -> u64,
) {
    let entries: SmallVec<[&T; PREFETCH_BATCH_SIZE]> = entries.collect();
    black_box(entries.iter().fold(0, |digest, entry| digest ^ read_fields(entry)));
}
