//! The result of the leak test.

use std::fmt;

use serde::Serialize;

use crate::late_cells::LateCellReport;
use crate::permutation::MIN_BLOCK_COUNT;

/// The conclusion over all links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LeakVerdict {
    /// The captures distinguish storm from calm.
    Leak,
    /// The test found no difference, within its sensitivity.
    NoLeakFound,
    /// No leak was found, but at least one link had too few blocks to be tested.
    InsufficientData,
}

/// A held-out area under the ROC curve, with its 95% interval. Chance is 0.5.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Auc {
    /// The estimate.
    pub value: f64,
    /// The lower end of the interval.
    pub low: f64,
    /// The upper end of the interval.
    pub high: f64,
}

/// The result for one link at one window length.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LinkResult {
    /// The name of the capture.
    pub link: String,
    /// The length of one sample.
    pub window_s: f64,
    /// The calm and storm blocks that the samples come from.
    pub block_count: usize,
    /// Of ridge regression on all features.
    pub auc: Auc,
    /// The result of the best feature alone.
    pub single_feature_auc: Auc,
    /// The feature that correlates most with the storm, significantly or not.
    pub best_feature: String,
    /// The strongest detector's distance from chance, in standard deviations.
    pub z_score: f64,
    /// Corrected over all links, window lengths and detectors.
    pub corrected_p_value: f64,
}

/// The result for a set of captures.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LeakReport {
    /// The classifier's verdict.
    pub verdict: LeakVerdict,
    /// The smallest corrected p-value.
    pub p_value: Option<f64>,
    /// A window length is absent where too few blocks are that long.
    pub results: Vec<LinkResult>,
    /// The captures that could not be tested.
    pub untested_links: Vec<String>,
    /// See [`find_smallest_detected_shift_ns`](crate::find_smallest_detected_shift_ns).
    pub smallest_detected_shift_ns: Option<u64>,
    /// A separate test at the same level.
    pub late_cells: LateCellReport,
}

impl LeakReport {
    /// Returns whether the classifier or the late-cell test found a leak.
    pub fn has_leak(&self) -> bool {
        [self.verdict, self.late_cells.verdict].contains(&LeakVerdict::Leak)
    }

    /// Formats the classifier's verdict as one sentence.
    pub fn format_summary(&self) -> String {
        let p_value = self.p_value.unwrap_or(1.0);
        match (self.verdict, self.smallest_detected_shift_ns) {
            (LeakVerdict::Leak, _) => {
                format!("LEAK: the storm is distinguishable (corrected p = {p_value})")
            }
            (LeakVerdict::NoLeakFound, None) => format!("no leak found (corrected p = {p_value})"),
            (LeakVerdict::NoLeakFound, Some(shift_ns)) => format!(
                "no leak found (corrected p = {p_value}); a planted shift of {} µs is detected",
                shift_ns as f64 / 1e3
            ),
            (LeakVerdict::InsufficientData, _) => format!(
                "too little data on {} links: the test needs {MIN_BLOCK_COUNT} calm and {MIN_BLOCK_COUNT} storm blocks in random order",
                self.untested_links.len()
            ),
        }
    }
}

impl fmt::Display for Auc {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.3} [{:.3}, {:.3}]", self.value, self.low, self.high)
    }
}

impl fmt::Display for LeakReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for result in &self.results {
            let LinkResult {
                link, window_s, auc, z_score, corrected_p_value, best_feature, ..
            } = result;
            writeln!(
                formatter,
                "{link} {window_s:>3} s: AUC {auc}, z {z_score:.1}, p {corrected_p_value:.3}, {best_feature}"
            )?;
        }
        writeln!(formatter, "leak test: {}", self.format_summary())?;
        self.late_cells.fmt(formatter)
    }
}
