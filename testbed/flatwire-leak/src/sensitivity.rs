//! The smallest leak that the test would have found in a given capture.

use flatwire_audit::capture::Window;

use crate::permutation::{run_leak_test, shuffle_labels};
use crate::report::LeakVerdict;
use crate::trace::Trace;

const MAX_SHUFFLE_COUNT: usize = 5;
pub(crate) const SHIFTS_NS: [u64; 15] = [
    63, 125, 250, 500, 1_000, 2_000, 4_000, 8_000, 16_000, 32_000, 64_000, 128_000, 256_000,
    512_000, 1_024_000,
];

/// Returns `trace` with the cells of the storm blocks delayed by `shift_ns`.
fn plant_shift(trace: &Trace, blocks: &[Window], shift_ns: u64) -> Trace {
    let mut cells = trace.cells.clone();
    for block in blocks.iter().filter(|block| block.is_storm) {
        for cell in &mut cells[trace.find_cells(&(block.start_ns..block.end_ns))] {
            cell.time_ns += shift_ns;
        }
    }
    cells.sort_by_key(|cell| cell.time_ns);
    Trace::new(trace.name.clone(), trace.schedule, cells)
}

/// Delays the cells of a random half of the blocks, and bisects for the smallest delay, to a
/// factor of two, that the test reports as a leak. Returns `None` if it finds none up to 1 ms.
pub fn find_smallest_detected_shift_ns(traces: &[Trace], blocks: &[Window]) -> Option<u64> {
    // One labelling in a hundred is a false positive, under which any shift would count as detected.
    let blocks = (0..MAX_SHUFFLE_COUNT)
        .map(|index| shuffle_labels(blocks, index))
        .find(|blocks| run_leak_test(traces, blocks).verdict != LeakVerdict::Leak)?;
    let index = SHIFTS_NS.partition_point(|&shift_ns| {
        let shifted: Vec<Trace> =
            traces.iter().map(|trace| plant_shift(trace, &blocks, shift_ns)).collect();
        run_leak_test(&shifted, &blocks).verdict != LeakVerdict::Leak
    });
    SHIFTS_NS.get(index).copied()
}
