//! The block permutation test for an excess of late cells in storm blocks.
//!
//! Late cells are too rare for the classifier, whose correction for hundreds of features hides a
//! few dozen of them. This test has one question, and is one-sided.

use std::fmt;

use flatwire_audit::capture::{MAX_SCHEDULE_ERROR_NS, Window};
use serde::Serialize;

use crate::permutation::{
    LABELLING_COUNT, MIN_BLOCK_COUNT, compute_maxima, compute_p_value, create_labelling,
    decide_verdict, select_blocks, shuffle_labels,
};
use crate::report::LeakVerdict;
use crate::statistics::{compute_mean, compute_ranks, compute_z_scores};
use crate::trace::Trace;

/// The shortest block that is tested.
const MIN_BLOCK_NS: u64 = 100_000_000;
const MAX_SHUFFLE_COUNT: usize = 5;

/// The late cells of one link in the calm blocks or in the storm blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LateCellCounts {
    /// The blocks that were counted.
    pub block_count: usize,
    /// Blocks with at least one late cell.
    pub late_block_count: usize,
    /// Cells that are over 1 ms late or missing.
    pub late_cell_count: u64,
}

/// The result for one link.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LateCellResult {
    /// The name of the capture.
    pub link: String,
    /// The counts in the calm blocks.
    pub calm: LateCellCounts,
    /// The counts in the storm blocks.
    pub storm: LateCellCounts,
    /// Corrected over all links.
    pub corrected_p_value: f64,
}

/// The result for a set of captures.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LateCellReport {
    /// The conclusion over all links.
    pub verdict: LeakVerdict,
    /// The smallest corrected p-value.
    pub p_value: Option<f64>,
    /// One for each link that was tested.
    pub results: Vec<LateCellResult>,
    /// The fewest storm blocks in which one more late slot would have been reported.
    pub smallest_detected_block_count: Option<usize>,
}

/// The late cells of one link in each block that its capture covers.
#[derive(Clone)]
struct BlockCounts<'a> {
    trace: &'a Trace,
    /// (index of the block, late cells).
    counts: Vec<(usize, u64)>,
}

/// Counts the cells captured in `block` that are late, and those that are missing after them.
fn count_late_cells(trace: &Trace, block: &Window) -> u64 {
    let count_at = |index: usize| {
        let missing_count = trace.cells.get(index + 1).map_or(0, |next| {
            let cell = &trace.cells[index];
            // A restart of the sender changes the index by any amount.
            let slot_count = (next.time_ns - cell.time_ns) / trace.schedule.period_ns + 1;
            let index_gap = next.cell_index.saturating_sub(cell.cell_index).saturating_sub(1);
            index_gap.min(slot_count * trace.schedule.cells_per_slot)
        });
        u64::from(trace.residuals_ns[index] > MAX_SCHEDULE_ERROR_NS as f64) + missing_count
    };
    trace.find_cells(&(block.start_ns..block.end_ns)).map(count_at).sum()
}

impl<'a> BlockCounts<'a> {
    fn new(trace: &'a Trace, blocks: &[Window]) -> Option<Self> {
        let indices = select_blocks(trace, blocks, MIN_BLOCK_NS)?.into_iter();
        let counts = indices.map(|index| (index, count_late_cells(trace, &blocks[index])));
        Some(Self { trace, counts: counts.collect() })
    }

    fn summarize_blocks(&self, labels: &[bool], is_storm: bool) -> LateCellCounts {
        let selected = self.counts.iter().filter(|(index, _)| labels[*index] == is_storm);
        LateCellCounts {
            block_count: selected.clone().count(),
            late_block_count: selected.clone().filter(|(_, count)| *count > 0).count(),
            late_cell_count: selected.map(|(_, count)| count).sum(),
        }
    }

    /// Returns for each labelling the larger standardized excess in the storm blocks: of the
    /// counts, which shows longer stalls, or of their ranks, which one long stall does not dominate.
    fn compute_excesses(&self, labellings: &[Vec<bool>]) -> Vec<f64> {
        let counts = Vec::from_iter(self.counts.iter().map(|&(_, count)| count as f64));
        // Sums of integers are exact, so labellings with equal sums tie in any order of addition.
        let scale = 2.0 * counts.len() as f64;
        let ranks = compute_ranks(&counts).into_iter().map(|rank| (rank * scale).round()).collect();
        compute_maxima([counts, ranks].into_iter().map(|scores| {
            let mean = compute_mean(scores.iter().copied());
            compute_z_scores(&Vec::from_iter(labellings.iter().map(|labels| {
                let blocks = self.counts.iter().zip(&scores);
                let storm_scores =
                    blocks.filter(|((index, _), _)| labels[*index]).map(|pair| pair.1);
                storm_scores.clone().sum::<f64>() - storm_scores.count() as f64 * mean
            })))
        }))
    }

    /// Adds one late slot to each of the first `block_count` storm blocks.
    fn plant_late_slots(&self, labels: &[bool], block_count: usize) -> Self {
        let mut planted = self.clone();
        let storm_counts = planted.counts.iter_mut().filter(|(index, _)| labels[*index]);
        for (_, count) in storm_counts.take(block_count) {
            *count += self.trace.schedule.cells_per_slot;
        }
        planted
    }
}

fn create_labellings(blocks: &[Window]) -> Vec<Vec<bool>> {
    (0..LABELLING_COUNT).map(|index| create_labelling(blocks, index)).collect()
}

/// Returns the storm's standardized excess of late cells under each labelling, if `trace` can be tested.
pub(crate) fn compute_late_cell_excesses(trace: &Trace, blocks: &[Window]) -> Option<Vec<f64>> {
    Some(BlockCounts::new(trace, blocks)?.compute_excesses(&create_labellings(blocks)))
}

/// Returns the corrected p-value of each link.
fn compute_p_values(links: &[BlockCounts<'_>], labellings: &[Vec<bool>]) -> Vec<f64> {
    let excesses = Vec::from_iter(links.iter().map(|link| link.compute_excesses(labellings)));
    let maxima = compute_maxima(excesses.iter().cloned());
    excesses.iter().map(|excesses| compute_p_value(&maxima, excesses[0])).collect()
}

/// Shuffles the labels, plants late slots in the new storm blocks of every link, and bisects for
/// the fewest blocks that the test reports.
fn find_smallest_detected_block_count(
    links: &[BlockCounts<'_>],
    blocks: &[Window],
) -> Option<usize> {
    let is_detected = |labellings: &[Vec<bool>], block_count: usize| {
        let planted = links.iter().map(|link| link.plant_late_slots(&labellings[0], block_count));
        let p_values = compute_p_values(&Vec::from_iter(planted), labellings);
        decide_verdict(p_values.into_iter().reduce(f64::min), true) == LeakVerdict::Leak
    };
    let labellings = (0..MAX_SHUFFLE_COUNT)
        .map(|index| create_labellings(&shuffle_labels(blocks, index)))
        .find(|labellings| !is_detected(labellings, 0))?;
    let block_counts = Vec::from_iter(1..=blocks.iter().filter(|block| block.is_storm).count());
    let index = block_counts.partition_point(|&count| !is_detected(&labellings, count));
    block_counts.get(index).copied()
}

/// Tests whether any of `traces` has more late cells in the storm blocks than in the calm blocks.
pub fn run_late_cell_test(traces: &[Trace], blocks: &[Window]) -> LateCellReport {
    let links = Vec::from_iter(traces.iter().filter_map(|trace| BlockCounts::new(trace, blocks)));
    let labellings = create_labellings(blocks);
    let p_values = compute_p_values(&links, &labellings);
    let p_value = p_values.iter().copied().reduce(f64::min);
    let verdict = decide_verdict(p_value, links.len() == traces.len());
    let results = links.iter().zip(p_values).map(|(link, corrected_p_value)| LateCellResult {
        link: link.trace.name.clone(),
        calm: link.summarize_blocks(&labellings[0], false),
        storm: link.summarize_blocks(&labellings[0], true),
        corrected_p_value,
    });
    LateCellReport {
        verdict,
        p_value,
        results: results.collect(),
        smallest_detected_block_count: (verdict == LeakVerdict::NoLeakFound)
            .then(|| find_smallest_detected_block_count(&links, blocks))
            .flatten(),
    }
}

impl LateCellReport {
    /// Formats the verdict as one sentence.
    pub fn format_summary(&self) -> String {
        let [calm_count, storm_count] = self.results.iter().fold([0, 0], |sums, result| {
            [sums[0] + result.calm.late_cell_count, sums[1] + result.storm.late_cell_count]
        });
        let figures = format!(
            "{storm_count} in storm, {calm_count} in calm, corrected p = {}",
            self.p_value.unwrap_or(1.0)
        );
        match (self.verdict, self.smallest_detected_block_count) {
            (LeakVerdict::Leak, _) => format!("LEAK: the storm has more late cells ({figures})"),
            (LeakVerdict::NoLeakFound, None) => format!("no excess in the storm ({figures})"),
            (LeakVerdict::NoLeakFound, Some(block_count)) => format!(
                "no excess in the storm ({figures}); a planted late slot in {block_count} storm blocks is detected"
            ),
            (LeakVerdict::InsufficientData, _) => format!(
                "too little data: the test needs {MIN_BLOCK_COUNT} calm and {MIN_BLOCK_COUNT} storm blocks in random order"
            ),
        }
    }
}

impl fmt::Display for LateCellCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { block_count, late_block_count, late_cell_count } = self;
        write!(formatter, "{late_cell_count} in {late_block_count} of {block_count}")
    }
}

impl fmt::Display for LateCellReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for LateCellResult { link, calm, storm, corrected_p_value } in &self.results {
            writeln!(
                formatter,
                "{link} late cells: {storm} storm blocks, {calm} calm blocks, p {corrected_p_value:.3}"
            )?;
        }
        writeln!(formatter, "late-cell test: {}", self.format_summary())
    }
}
