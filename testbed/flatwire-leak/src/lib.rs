//! A statistical test for whether captures reveal the storm.
//!
//! The labelled intervals of a run are its blocks. Each block is divided into windows of several
//! lengths, and each window becomes a feature vector. Three detectors try to recover the labels.
//! Their significance comes from permuting the labels of whole blocks, corrected over all links,
//! window lengths and detectors by the maximum statistic. The test is exact if the labels were
//! assigned at random. A second test with the same permutations looks for an excess of late cells.
//! The pooled test joins both, and sums the evidence of many hosts.

#[cfg(doc)]
#[doc = include_str!("method.md")]
pub mod method {}

mod classifier;
mod dataset;
mod delay_runs;
mod evidence;
mod features;
mod late_cells;
mod permutation;
mod pooled;
mod report;
mod sensitivity;
mod statistics;
mod trace;

pub use evidence::{CaptureScore, Evidence, LinkEnd};
pub use late_cells::{LateCellCounts, LateCellReport, LateCellResult, run_late_cell_test};
pub use permutation::{MIN_BLOCK_COUNT, SIGNIFICANCE_LEVEL, run_leak_test};
pub use pooled::{PooledReport, PooledStatistic, run_pooled_test};
pub use report::{Auc, LeakReport, LeakVerdict, LinkResult};
pub use sensitivity::find_smallest_detected_shift_ns;
pub use trace::{Trace, serialize_cells};
