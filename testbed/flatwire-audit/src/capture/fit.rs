//! Fits one offset, one rate error and one cell spacing to the cells of each sender process.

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
    /// For each cell, its capture time less its fitted time in the schedule.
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

/// Returns the time between two cells of a slot. It is their serialization time behind a line of the
/// declared rate, and less at a capture point ahead of that line or on a faster one.
fn fit_cell_spacing_ns(cells: &[Cell], schedule: &Schedule) -> f64 {
    let get_slot = |cell: &Cell| cell.cell_index / schedule.cells_per_slot;
    let slots = cells.chunk_by(|first, second| get_slot(first) == get_slot(second));
    let spacings_ns = slots.filter_map(|slot| {
        let (first, last) = (slot.first()?, slot.last()?);
        let step_count =
            last.cell_index.checked_sub(first.cell_index).filter(|&count| count > 0)?;
        Some((last.time_ns - first.time_ns) as f64 / step_count as f64)
    });
    compute_median(spacings_ns).min((schedule.serialization_ns / schedule.cells_per_slot) as f64)
}

/// Returns the scheduled time of each cell since the first, and its delay relative to the first.
fn compute_points(cells: &[Cell], schedule: &Schedule) -> Vec<[f64; 2]> {
    let spacing_ns = fit_cell_spacing_ns(cells, schedule);
    let get_position = |cell: &Cell| (cell.cell_index % schedule.cells_per_slot) as f64;
    Vec::from_iter(cells.iter().map(|cell| {
        let due_ns = compute_slot_distance_ns(schedule, &cells[0], cell)
            + (get_position(cell) - get_position(&cells[0])) * spacing_ns;
        [due_ns, (cell.time_ns - cells[0].time_ns) as f64 - due_ns]
    }))
}

fn split_blocks(points: &[[f64; 2]]) -> impl Iterator<Item = &[[f64; 2]]> {
    points.chunks(points.len().div_ceil(BLOCK_COUNT))
}

/// Uses block medians, so that stalls do not bias the fit while they delay under half of the cells.
fn fit_segment<'a>(cells: &'a [Cell], schedule: &Schedule) -> Segment<'a> {
    let points = compute_points(cells, schedule);
    let medians = Vec::from_iter(
        split_blocks(&points)
            .map(|block| [0, 1].map(|axis| compute_median(block.iter().map(|point| point[axis])))),
    );
    fit_line(cells, &points, &medians, &points)
}

impl Segment<'_> {
    /// Fits the slot times to the earliest cell of each block. Stalls do not bias that even if they
    /// delay most cells, but it leaves the sender's own delay only the late half of the tolerance.
    pub fn refit_to_earliest_cells(&self, schedule: &Schedule) -> Self {
        let points = compute_points(self.cells, schedule);
        let minima = Vec::from_iter(split_blocks(&points).filter_map(|block| {
            block.iter().copied().min_by(|first, second| first[1].total_cmp(&second[1]))
        }));
        fit_line(self.cells, &points, &minima, &minima)
    }
}

/// Takes the Theil-Sen slope of `slope_points`, and the median offset of `offset_points`.
fn fit_line<'a>(
    cells: &'a [Cell],
    points: &[[f64; 2]],
    slope_points: &[[f64; 2]],
    offset_points: &[[f64; 2]],
) -> Segment<'a> {
    let slopes = slope_points.iter().flat_map(|first| {
        let later = slope_points.iter().filter(|second| second[0] > first[0]);
        later.map(|second| (second[1] - first[1]) / (second[0] - first[0]))
    });
    let rate_error = compute_median(slopes).clamp(-MAX_RATE_ERROR, MAX_RATE_ERROR);
    let compute_offset_ns = |[slot_ns, delay_ns]: &[f64; 2]| delay_ns - rate_error * slot_ns;
    let median_offset_ns = compute_median(offset_points.iter().map(compute_offset_ns));
    Segment {
        cells,
        rate_error_ppm: rate_error * 1e6,
        residuals_ns: points
            .iter()
            .map(|point| compute_offset_ns(point) - median_offset_ns)
            .collect(),
    }
}
