//! Overlapping the cache misses of a burst.
//!
//! A burst touches thousands of flows once each. On a virtual machine each first access takes about
//! 650 ns, and a tenth of that if many are in progress at once.

use std::sync::Arc;

use smallvec::SmallVec;

/// The batch size for which [`prefetch_entries`] allocates nothing.
pub const PREFETCH_BATCH_SIZE: usize = 64;
const CACHE_LINE_BYTES: usize = 64;

/// Starts loading all of `value` into the CPU's cache, without waiting for it.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Like [`prefetch_value`], including the reference counts that precede the value.
#[inline]
pub fn prefetch_shared<T>(value: &Arc<T>) {
    const COUNT_BYTES: usize = 2 * size_of::<usize>();
    let start = Arc::as_ptr(value).cast::<u8>().wrapping_sub(COUNT_BYTES);
    prefetch_bytes(start, COUNT_BYTES + size_of::<T>());
}

#[inline]
fn prefetch_bytes(start: *const u8, byte_count: usize) {
    let span_bytes = start.addr() % CACHE_LINE_BYTES + byte_count;
    for offset in (0..span_bytes).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}

/// Applies [`prefetch_value`] to each of `entries`. Returns them, so that a second pass can prefetch
/// what they point to.
pub fn prefetch_entries<'a, T: 'a>(
    entries: impl Iterator<Item = &'a T>,
) -> SmallVec<[&'a T; PREFETCH_BATCH_SIZE]> {
    // The lookups that yield the entries overlap only in a loop that does nothing else.
    let entries: SmallVec<[&T; PREFETCH_BATCH_SIZE]> = entries.collect();
    entries.iter().copied().for_each(prefetch_value);
    entries
}
