//! Fits one offset and one rate error to the cells of each sender process.

use super::{Cell, Schedule};
use crate::compute_median;

const MAX_RATE_ERROR: f64 = 200e-6;
const BLOCK_COUNT: usize = 32;
/// Least time without cells in which a sender can have restarted.
const MIN_RESTART_GAP_NS: u64 = 5_000_000;
/// An index that advances this much more than the time belongs to another sender process.
const MAX_INDEX_LEAD_NS: f64 = 1e9;

/// The cells of one sender process. A restart begins a new `cell_index` sequence.
#[derive(Clone, Debug)]
pub struct Segment<'a> {
    /// Not empty.
    pub cells: &'a [Cell],
    /// The fitted rate error, limited to ±200 ppm.
    pub rate_error_ppm: f64,
    /// For each cell, its capture time less its fitted slot time.
    pub residuals_ns: Vec<f64>,
}

/// Returns the scheduled time from the slot of `first` to the slot of `second`.
fn compute_slot_distance_ns(schedule: &Schedule, first: &Cell, second: &Cell) -> f64 {
    let [first_slot, second_slot] =
        [first, second].map(|cell| i128::from(cell.cell_index / schedule.cells_per_slot));
    (second_slot - first_slot) as f64 * schedule.period_ns as f64
}

/// Splits `cells`, which are in time order, at sender restarts and fits each part.
pub fn fit_segments<'a>(cells: &'a [Cell], schedule: &Schedule) -> Vec<Segment<'a>> {
    let is_same_process = |previous: &Cell, next: &Cell| {
        let gap_ns = next.time_ns - previous.time_ns;
        let distance_ns = compute_slot_distance_ns(schedule, previous, next);
        gap_ns < MIN_RESTART_GAP_NS
            || (0.0..gap_ns as f64 + MAX_INDEX_LEAD_NS).contains(&distance_ns)
    };
    cells.chunk_by(is_same_process).map(|cells| fit_segment(cells, schedule)).collect()
}

/// Uses the Theil-Sen estimator on block medians, so that stalls do not bias the fit.
fn fit_segment<'a>(cells: &'a [Cell], schedule: &Schedule) -> Segment<'a> {
    let points = Vec::from_iter(cells.iter().map(|cell| {
        let slot_ns = compute_slot_distance_ns(schedule, &cells[0], cell);
        [slot_ns, (cell.time_ns - cells[0].time_ns) as f64 - slot_ns]
    }));
    let medians = Vec::from_iter(
        points
            .chunks(points.len().div_ceil(BLOCK_COUNT))
            .map(|block| [0, 1].map(|axis| compute_median(block.iter().map(|point| point[axis])))),
    );
    let slopes = medians.iter().flat_map(|first| {
        let later = medians.iter().filter(|second| second[0] > first[0]);
        later.map(|second| (second[1] - first[1]) / (second[0] - first[0]))
    });
    let rate_error = compute_median(slopes).clamp(-MAX_RATE_ERROR, MAX_RATE_ERROR);
    let offsets_ns = points.iter().map(|[slot_ns, delay_ns]| delay_ns - rate_error * slot_ns);
    let median_offset_ns = compute_median(offsets_ns.clone());
    Segment {
        cells,
        rate_error_ppm: rate_error * 1e6,
        residuals_ns: offsets_ns.map(|offset_ns| offset_ns - median_offset_ns).collect(),
    }
}
