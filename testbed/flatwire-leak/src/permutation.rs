//! The block permutation test, corrected for multiple comparisons.

use std::ops::Range;

use flatwire_audit::capture::Window;
use nalgebra::DVector;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::classifier::{DETECTOR_COUNT, Detectors};
use crate::dataset::{Dataset, iter_row_labels, split_block};
use crate::delay_runs::{FEATURE_NAME, score_delay_runs};
use crate::late_cells::run_late_cell_test;
use crate::report::{Auc, LeakReport, LeakVerdict, LinkResult};
use crate::statistics::{compute_auc, compute_z_scores};
use crate::trace::Trace;

/// The family-wise probability of reporting a leak where there is none.
pub const SIGNIFICANCE_LEVEL: f64 = 0.01;
/// Fewest calm blocks, and fewest storm blocks, with which a window length is tested.
pub const MIN_BLOCK_COUNT: usize = 10;
pub(crate) const WINDOW_LENGTHS_NS: [u64; 4] =
    [100_000_000, 1_000_000_000, 10_000_000_000, 60_000_000_000];
/// Labellings evaluated, the true one included.
pub(crate) const LABELLING_COUNT: usize = 1_000;
const BOOTSTRAP_SAMPLE_COUNT: usize = 200;

/// Returns the true labels for `index` 0, and otherwise a permutation that all links share.
pub(crate) fn create_labelling(blocks: &[Window], index: usize) -> Vec<bool> {
    let mut labels: Vec<bool> = blocks.iter().map(|block| block.is_storm).collect();
    if index > 0 {
        // A stream of its own, so that no experiment's seed reproduces a permutation.
        let mut random = ChaCha8Rng::seed_from_u64(0);
        random.set_stream(index as u64);
        labels.shuffle(&mut random);
    }
    labels
}

/// Returns `blocks` with labels that are independent of the true ones and differ for each `index`.
pub(crate) fn shuffle_labels(blocks: &[Window], index: usize) -> Vec<Window> {
    let labels = create_labelling(blocks, LABELLING_COUNT + index);
    blocks.iter().zip(labels).map(|(block, is_storm)| Window { is_storm, ..*block }).collect()
}

/// Returns the indices of the blocks that `trace` covers and that hold a window, if they suffice.
pub(crate) fn select_blocks(
    trace: &Trace,
    blocks: &[Window],
    window_ns: u64,
) -> Option<Vec<usize>> {
    let margin_ns = window_ns / 10;
    let covered_ns = trace.cells.first()?.time_ns.saturating_sub(margin_ns)
        ..=trace.cells.last()?.time_ns + margin_ns;
    let is_usable = |block: &Window| {
        covered_ns.contains(&block.start_ns)
            && covered_ns.contains(&block.end_ns)
            && split_block(block, window_ns).next().is_some()
    };
    let indices: Vec<usize> =
        (0..blocks.len()).filter(|&index| is_usable(&blocks[index])).collect();
    let storm_count = indices.iter().filter(|&&index| blocks[index].is_storm).count();
    (storm_count.min(indices.len() - storm_count) >= MIN_BLOCK_COUNT).then_some(indices)
}

/// Returns the AUC of `scores` with a 95% interval from resampling whole blocks.
fn estimate_auc(block_rows: &[Range<usize>], scores: &[f64], block_labels: &[bool]) -> Auc {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let draw_sample = |_| {
        let blocks = (0..block_labels.len()).map(|_| random.random_range(0..block_labels.len()));
        let rows = blocks.flat_map(|block| {
            block_rows[block].clone().map(move |row| (scores[row], block_labels[block]))
        });
        let (scores, labels): (Vec<f64>, Vec<bool>) = rows.unzip();
        compute_auc(&scores, labels.into_iter())
    };
    let mut samples: Vec<f64> = (0..BOOTSTRAP_SAMPLE_COUNT).map(draw_sample).collect();
    samples.sort_unstable_by(f64::total_cmp);
    let tail_count = BOOTSTRAP_SAMPLE_COUNT / 40;
    Auc {
        value: compute_auc(scores, iter_row_labels(block_rows, block_labels)),
        low: samples[tail_count],
        high: samples[BOOTSTRAP_SAMPLE_COUNT - 1 - tail_count],
    }
}

/// The test of one link at one window length.
pub(crate) struct LinkScores {
    /// Its p-value is not set.
    pub result: LinkResult,
    /// For each labelling, the largest standardized detector statistic.
    pub z_scores: Vec<f64>,
    /// For each labelling, the correlation of each feature of `dataset`.
    pub correlations: Vec<DVector<f64>>,
    pub dataset: Dataset,
    /// Labels of the dataset's blocks that are independent of the true ones.
    pub shuffled_labels: Vec<bool>,
}

pub(crate) fn test_link(
    traces: &[Trace],
    trace: &Trace,
    blocks: &[Window],
    window_ns: u64,
) -> Option<LinkScores> {
    let block_indices = select_blocks(trace, blocks, window_ns)?;
    let selected_blocks: Vec<Window> = block_indices.iter().map(|&index| blocks[index]).collect();
    let siblings: Vec<&Trace> = traces
        .iter()
        .filter(|other| other.name != trace.name && other.get_sender() == trace.get_sender())
        .collect();
    let detectors = Detectors::new(Dataset::new(trace, &siblings, &selected_blocks, window_ns)?);
    let select_labels = |labelling_index| {
        let labels = create_labelling(blocks, labelling_index);
        Vec::from_iter(block_indices.iter().map(|&index| labels[index]))
    };
    let (statistics, correlations): (Vec<_>, Vec<_>) = (0..LABELLING_COUNT)
        .into_par_iter()
        .map(|index| detectors.evaluate_labels(&select_labels(index)))
        .map(|evaluation| (evaluation.statistics, evaluation.correlations))
        .unzip();
    let z_scores = (0..DETECTOR_COUNT).map(|detector| {
        compute_z_scores(&Vec::from_iter(statistics.iter().map(|statistics| statistics[detector])))
    });
    let z_scores = compute_maxima(z_scores);

    let labels = select_labels(0);
    let evaluation = detectors.evaluate_labels(&labels);
    let [auc, single_feature_auc] = evaluation
        .scores
        .map(|scores| estimate_auc(&detectors.dataset.block_rows, &scores, &labels));
    let mut result = LinkResult {
        link: trace.name.clone(),
        window_s: window_ns as f64 / 1e9,
        block_count: labels.len(),
        auc,
        single_feature_auc,
        best_feature: detectors.dataset.feature_names[evaluation.correlations.iamax()].clone(),
        z_score: z_scores[0],
        corrected_p_value: 1.0,
    };
    let (dataset, shuffled_labels) = (detectors.dataset, select_labels(LABELLING_COUNT));
    // The run detector scores whole blocks, so it is tested with only one window length.
    if window_ns != WINDOW_LENGTHS_NS[0] {
        return Some(LinkScores { result, z_scores, correlations, dataset, shuffled_labels });
    }
    let run_scores = score_delay_runs(trace, &selected_blocks);
    let run_aucs = (0..LABELLING_COUNT)
        .map(|index| compute_auc(&run_scores, select_labels(index).into_iter()));
    let run_z_scores = compute_z_scores(&Vec::from_iter(run_aucs));
    if run_z_scores[0] > result.z_score {
        let block_rows = Vec::from_iter((0..labels.len()).map(|index| index..index + 1));
        result.single_feature_auc = estimate_auc(&block_rows, &run_scores, &labels);
        (result.best_feature, result.z_score) = (FEATURE_NAME.to_owned(), run_z_scores[0]);
    }
    let z_scores = compute_maxima([z_scores, run_z_scores].into_iter());
    Some(LinkScores { result, z_scores, correlations, dataset, shuffled_labels })
}

/// Returns the element-wise maximum of `series`, each of which has a value per labelling.
pub(crate) fn compute_maxima(series: impl Iterator<Item = Vec<f64>>) -> Vec<f64> {
    series.fold(vec![f64::MIN; LABELLING_COUNT], |maxima, values| {
        maxima.into_iter().zip(values).map(|(maximum, value)| maximum.max(value)).collect()
    })
}

/// Returns the share of labellings whose maximum is at least `z_score`.
pub(crate) fn compute_p_value(maxima: &[f64], z_score: f64) -> f64 {
    maxima.iter().filter(|&&maximum| maximum >= z_score).count() as f64 / maxima.len() as f64
}

pub(crate) fn decide_verdict(p_value: Option<f64>, is_every_link_tested: bool) -> LeakVerdict {
    match p_value {
        Some(p_value) if p_value <= SIGNIFICANCE_LEVEL => LeakVerdict::Leak,
        Some(_) if is_every_link_tested => LeakVerdict::NoLeakFound,
        _ => LeakVerdict::InsufficientData,
    }
}

/// Tests whether any of `traces` distinguishes the storm blocks from the calm blocks.
pub fn run_leak_test(traces: &[Trace], blocks: &[Window]) -> LeakReport {
    let (mut results, z_scores): (Vec<LinkResult>, Vec<Vec<f64>>) = traces
        .par_iter()
        .flat_map(|trace| {
            WINDOW_LENGTHS_NS
                .into_par_iter()
                .filter_map(|window_ns| test_link(traces, trace, blocks, window_ns))
                .map(|scores| (scores.result, scores.z_scores))
        })
        .unzip();
    let maxima = compute_maxima(z_scores.into_iter());
    for result in &mut results {
        result.corrected_p_value = compute_p_value(&maxima, result.z_score);
    }
    let p_value = results.iter().map(|result| result.corrected_p_value).reduce(f64::min);
    let names = traces.iter().map(|trace| trace.name.clone());
    let untested_links: Vec<String> =
        names.filter(|name| results.iter().all(|result| result.link != *name)).collect();
    LeakReport {
        verdict: decide_verdict(p_value, untested_links.is_empty()),
        p_value,
        results,
        untested_links,
        smallest_detected_shift_ns: None,
        late_cells: run_late_cell_test(traces, blocks),
    }
}
