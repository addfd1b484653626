//! A host's captures, reduced to their scores under each labelling.
//!
//! All hosts use the same permutations, so maxima and sums over hosts keep their joint distribution.

use std::collections::BTreeMap;

use flatwire_audit::capture::Window;
use serde::{Deserialize, Serialize};

use crate::classifier::Detectors;
use crate::dataset::{Dataset, iter_row_labels};
use crate::late_cells::compute_late_cell_excesses;
use crate::permutation::{LinkScores, WINDOW_LENGTHS_NS, compute_maxima, test_link};
use crate::sensitivity::SHIFTS_NS;
use crate::statistics::{compute_variance, compute_z_scores};
use crate::trace::Trace;

/// Summed scores are integers in this fraction of a link's standard deviation, which keeps files small.
const SCORE_SCALE: f64 = 16.0;
/// The feature that shows a shift of all cells.
pub(crate) const SHIFT_FEATURE: &str = "residual.p50";
/// The feature that shows further stalls.
pub(crate) const STALL_FEATURE: &str = "stalls.over_800us";
/// The planted stalls a second, on each link.
pub(crate) const STALL_RATES: [f64; 13] =
    [0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0, 20.0];

/// Where on its link a capture was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkEnd {
    /// At the sending relay.
    Sender,
    /// At the receiving relay, which also shows the queues of both hosts.
    Receiver,
}

/// The scores of one capture under the true labels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CaptureScore {
    /// `SENDER__RECEIVER`.
    pub link: String,
    /// Where it was captured.
    pub end: LinkEnd,
    /// The feature that correlates most with the storm.
    pub best_feature: String,
    /// The strongest detector's distance from chance.
    pub z_score: f64,
    /// The same for the storm's excess of late cells.
    pub late_cell_z_score: f64,
}

/// Sums over captures, by end and name.
pub(crate) type Sums = BTreeMap<(LinkEnd, String), Vec<i64>>;

/// What the pooled test needs of any number of captures. Its size does not grow with their length.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    pub(crate) block_count: usize,
    pub(crate) captures: Vec<CaptureScore>,
    pub(crate) untested_links: Vec<String>,
    /// For each labelling, the largest z-score of any capture.
    pub(crate) classifier_maxima: Vec<f64>,
    pub(crate) late_cell_maxima: Vec<f64>,
    /// For each labelling, the signed z-score of a feature.
    pub(crate) feature_sums: Sums,
    /// For each labelling, the z-score of the strongest detector, and of the late cells.
    pub(crate) detector_sums: Sums,
    /// For each planted amount, what it adds to the feature's sum.
    pub(crate) planted_gains: Sums,
}

fn add_values(sums: &mut Sums, key: (LinkEnd, String), values: impl ExactSizeIterator<Item = i64>) {
    let sum = sums.entry(key).or_insert_with(|| vec![0; values.len()]);
    sum.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
}

fn add_scores(sums: &mut Sums, end: LinkEnd, name: &str, scores: &[f64]) {
    let values = scores.iter().map(|score| (score * SCORE_SCALE).round() as i64);
    add_values(sums, (end, name.to_owned()), values);
}

fn raise_maxima(maxima: &mut Vec<f64>, values: Vec<f64>) {
    let series = [std::mem::take(maxima), values].into_iter().filter(|series| !series.is_empty());
    *maxima = compute_maxima(series);
}

impl Evidence {
    /// Reduces `traces`, which were all captured at `end`.
    pub fn new(traces: &[Trace], end: LinkEnd, blocks: &[Window]) -> Self {
        let mut evidence = Self { block_count: blocks.len(), ..Self::default() };
        for trace in traces {
            if evidence.add_trace(traces, trace, end, blocks).is_none() {
                evidence.untested_links.push(trace.name.clone());
            }
        }
        evidence
    }

    fn add_trace(
        &mut self,
        traces: &[Trace],
        trace: &Trace,
        end: LinkEnd,
        blocks: &[Window],
    ) -> Option<()> {
        let late_scores = compute_late_cell_excesses(trace, blocks)?;
        let tests = WINDOW_LENGTHS_NS.map(|window_ns| test_link(traces, trace, blocks, window_ns));
        // Every block that is tested holds the shortest window.
        self.add_features(end, tests[0].as_ref()?);
        let tests = Vec::from_iter(tests.into_iter().flatten());
        let results = tests.iter().map(|test| &test.result);
        let best = results.max_by(|left, right| left.z_score.total_cmp(&right.z_score))?;
        self.captures.push(CaptureScore {
            link: trace.name.clone(),
            end,
            best_feature: best.best_feature.clone(),
            z_score: best.z_score,
            late_cell_z_score: late_scores[0],
        });
        let scores = compute_maxima(tests.into_iter().map(|test| test.z_scores));
        add_scores(&mut self.detector_sums, end, "strongest detector", &scores);
        add_scores(&mut self.detector_sums, end, "late cells", &late_scores);
        raise_maxima(&mut self.classifier_maxima, scores);
        raise_maxima(&mut self.late_cell_maxima, late_scores);
        Some(())
    }

    fn add_features(&mut self, end: LinkEnd, test: &LinkScores) {
        let mut deviations = BTreeMap::new();
        for (index, name) in test.dataset.feature_names.iter().enumerate() {
            let correlations = Vec::from_iter(test.correlations.iter().map(|row| row[index]));
            deviations.insert(name, compute_variance(&correlations).sqrt());
            add_scores(&mut self.feature_sums, end, name, &compute_z_scores(&correlations));
        }
        let window_s = WINDOW_LENGTHS_NS[0] as f64 / 1e9;
        let shifts =
            SHIFTS_NS.map(|shift_ns| measure_gains(test, SHIFT_FEATURE, |_| shift_ns as f64));
        let stalls = STALL_RATES.map(|rate| {
            let count_stalls = |row_count: usize| (row_count as f64 * window_s * rate).floor();
            measure_gains(test, STALL_FEATURE, |index| {
                count_stalls(index + 1) - count_stalls(index)
            })
        });
        for gains in [&shifts[..], &stalls] {
            for (name, deviation) in
                deviations.iter().filter(|(name, _)| gains[0].contains_key(**name))
            {
                let scores =
                    gains.iter().map(|gains| gains.get(*name).map_or(0.0, |gain| gain / deviation));
                add_scores(&mut self.planted_gains, end, name, &Vec::from_iter(scores));
            }
        }
    }

    /// Adds the captures of `other`. The error says why they cannot be pooled.
    pub fn merge(&mut self, other: Self) -> Result<(), String> {
        if self.block_count != other.block_count {
            let (block_count, expected) = (other.block_count, self.block_count);
            return Err(format!(
                "it has {block_count} blocks, but the earlier files have {expected}"
            ));
        }
        self.captures.extend(other.captures);
        self.untested_links.extend(other.untested_links);
        raise_maxima(&mut self.classifier_maxima, other.classifier_maxima);
        raise_maxima(&mut self.late_cell_maxima, other.late_cell_maxima);
        for (sums, others) in [
            (&mut self.feature_sums, other.feature_sums),
            (&mut self.detector_sums, other.detector_sums),
            (&mut self.planted_gains, other.planted_gains),
        ] {
            others.into_iter().for_each(|(key, values)| add_values(sums, key, values.into_iter()));
        }
        Ok(())
    }
}

/// Adds `get_amount(index)` to `feature` in each storm window of a shuffled labelling. Returns by
/// how much that raises the correlations of the feature and of its contrast.
fn measure_gains(
    test: &LinkScores,
    feature: &str,
    get_amount: impl Fn(usize) -> f64,
) -> BTreeMap<String, f64> {
    let (dataset, labels) = (&test.dataset, &test.shuffled_labels);
    let compute_correlations = |values: Vec<f64>| {
        let columns = vec![(feature.to_owned(), values)];
        let Some(planted) = Dataset::from_columns(columns, dataset.block_rows.clone()) else {
            return BTreeMap::new();
        };
        let detectors = Detectors::new(planted);
        let correlations = detectors.compute_correlations(labels);
        BTreeMap::from_iter(
            detectors.dataset.feature_names.into_iter().zip(correlations.iter().copied()),
        )
    };
    let column = dataset.raw_columns.iter().find(|(name, _)| name == feature);
    let (_, values) = column.expect("every window has this feature");
    let mut planted = values.clone();
    let rows = planted.iter_mut().zip(iter_row_labels(&dataset.block_rows, labels));
    for (index, (value, _)) in rows.filter(|(_, is_storm)| *is_storm).enumerate() {
        *value += get_amount(index);
    }
    let (mut gains, planted) =
        (compute_correlations(values.clone()), compute_correlations(planted));
    gains.iter_mut().for_each(|(name, gain)| *gain = planted.get(name).unwrap_or(gain) - *gain);
    gains
}
