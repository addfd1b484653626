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
const RUN_SLOT_COUNTS: [usize; 4] = [4, 8, 16, 32];

/// Returns the time of each slot and the squared rank of its delay. A late slot gets the median
/// rank: nearly all are the host's, and the late-cell test counts them.
fn score_slots(trace: &Trace) -> (Vec<u64>, Vec<f64>) {
    let mut slots = Vec::from_iter(trace.cells.iter().zip(&trace.residuals_ns));
    slots.dedup_by_key(|(cell, _)| cell.cell_index / trace.schedule.cells_per_slot);
    let (times_ns, residuals_ns): (Vec<u64>, Vec<f64>) =
        slots.into_iter().map(|(cell, residual_ns)| (cell.time_ns, residual_ns)).unzip();
    let compute_delay_ns = |index: usize| {
        let end_index = residuals_ns.len().min(index + BASELINE_SLOT_COUNT + 1);
        let baseline_ns = &residuals_ns[index.saturating_sub(BASELINE_SLOT_COUNT)..end_index];
        residuals_ns[index] - compute_median(baseline_ns.iter().copied())
    };
    let delays_ns: Vec<f64> = (0..times_ns.len()).into_par_iter().map(compute_delay_ns).collect();
    let scores = compute_ranks(&delays_ns).into_iter().zip(delays_ns).map(|(rank, delay_ns)| {
        if delay_ns > MAX_SCHEDULE_ERROR_NS as f64 { 0.5 } else { rank }.powi(2)
    });
    (times_ns, scores.collect())
}

/// Returns a score for each of `blocks`: the rank of its most delayed run, summed over the run lengths.
pub(crate) fn score_delay_runs(trace: &Trace, blocks: &[Window]) -> Vec<f64> {
    let (times_ns, slot_scores) = score_slots(trace);
    let count_before = |limit_ns| times_ns.partition_point(|&time_ns| time_ns < limit_ns);
    let ranks = RUN_SLOT_COUNTS.map(|slot_count| {
        let maxima = blocks.iter().map(|block| {
            let scores = &slot_scores[count_before(block.start_ns)..count_before(block.end_ns)];
            let means = scores.windows(slot_count).map(|run| compute_mean(run.iter().copied()));
            means.fold(0.0, f64::max)
        });
        compute_ranks(&Vec::from_iter(maxima))
    });
    (0..blocks.len()).map(|index| ranks.iter().map(|ranks| ranks[index]).sum()).collect()
}
