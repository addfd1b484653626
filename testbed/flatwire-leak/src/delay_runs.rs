//! The detector for one short run of delayed slots in a block, as after a client's burst.
//!
//! Such a run changes few samples of any window, and a host's stalls dominate their extremes.

use flatwire_audit::capture::{MAX_SCHEDULE_ERROR_NS, Window};
use flatwire_audit::compute_median;
use rayon::prelude::*;

use crate::statistics::{compute_mean, compute_ranks};
use crate::trace::Trace;

/// The name under which a report lists this detector's score.
pub(crate) const FEATURE_NAME: &str = "delay_run";
/// A slot is compared with the median of this many slots on each side, which cancels slow wander.
const BASELINE_SLOT_COUNT: usize = 64;
/// Its score is compared with the mean of this many on each side, which cancels a host's noisy phases.
const CONTRAST_SLOT_COUNT: usize = 32;
/// Gives most of the weight to the most delayed quarter of the slots.
const RANK_EXPONENT: i32 = 4;
const RUN_SLOT_COUNTS: [usize; 5] = [6, 8, 11, 16, 22];

/// Subtracts from each of `values` the baseline of those within `radius` indices of it.
fn subtract_baselines(
    values: &[f64],
    radius: usize,
    compute_baseline: fn(&[f64]) -> f64,
) -> Vec<f64> {
    let differences = values.par_iter().enumerate().map(|(index, value)| {
        let end_index = values.len().min(index + radius + 1);
        value - compute_baseline(&values[index.saturating_sub(radius)..end_index])
    });
    differences.collect()
}

/// Returns the time of each slot and a score for the rank of its delay. A late slot gets the median
/// rank: nearly all are the host's, and the late-cell test counts them.
fn score_slots(trace: &Trace) -> (Vec<u64>, Vec<f64>) {
    let mut slots = Vec::from_iter(trace.cells.iter().zip(&trace.residuals_ns));
    slots.dedup_by_key(|(cell, _)| cell.cell_index / trace.schedule.cells_per_slot);
    let (times_ns, residuals_ns): (Vec<u64>, Vec<f64>) =
        slots.into_iter().map(|(cell, residual_ns)| (cell.time_ns, residual_ns)).unzip();
    let delays_ns = subtract_baselines(&residuals_ns, BASELINE_SLOT_COUNT, |values| {
        compute_median(values.iter().copied())
    });
    let scores = Vec::from_iter(compute_ranks(&delays_ns).into_iter().zip(delays_ns).map(
        |(rank, delay_ns)| {
            if delay_ns > MAX_SCHEDULE_ERROR_NS as f64 { 0.5 } else { rank }.powi(RANK_EXPONENT)
        },
    ));
    (
        times_ns,
        subtract_baselines(&scores, CONTRAST_SLOT_COUNT, |values| {
            compute_mean(values.iter().copied())
        }),
    )
}

/// Returns a score for each of `blocks`: the rank of its most delayed run, summed over the run lengths.
pub(crate) fn score_delay_runs(trace: &Trace, blocks: &[Window]) -> Vec<f64> {
    let (times_ns, slot_scores) = score_slots(trace);
    let count_before = |limit_ns| times_ns.partition_point(|&time_ns| time_ns < limit_ns);
    let ranks = RUN_SLOT_COUNTS.map(|slot_count| {
        let maxima = blocks.iter().map(|block| {
            let scores = &slot_scores[count_before(block.start_ns)..count_before(block.end_ns)];
            let means = scores.windows(slot_count).map(|run| compute_mean(run.iter().copied()));
            means.fold(f64::MIN, f64::max)
        });
        compute_ranks(&Vec::from_iter(maxima))
    });
    (0..blocks.len()).map(|index| ranks.iter().map(|ranks| ranks[index]).sum()).collect()
}
