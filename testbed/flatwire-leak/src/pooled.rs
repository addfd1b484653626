//! One family-wise test over the evidence of all hosts.
//!
//! It has four statistics. Each labelling gets the least of their four p-values, and the test's
//! p-value is the share of labellings in which that is as small as under the true labels.

use std::fmt;

use serde::Serialize;

use crate::evidence::{
    CaptureScore, Evidence, LinkEnd, SHIFT_FEATURE, STALL_FEATURE, STALL_RATES, Sums,
};
use crate::permutation::{SIGNIFICANCE_LEVEL, compute_maxima, compute_p_value, decide_verdict};
use crate::report::LeakVerdict;
use crate::sensitivity::SHIFTS_NS;
use crate::statistics::{compute_variance, compute_z_scores};

/// One statistic under the true labels.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PooledStatistic {
    /// What it takes the maximum of.
    pub name: &'static str,
    /// The capture or sum at which that maximum lies.
    pub source: String,
    /// Its distance from chance, in standard deviations. A feature that falls in storm is negative.
    pub z_score: f64,
    /// Corrected over all statistics.
    pub corrected_p_value: f64,
}

/// The result over all hosts.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PooledReport {
    /// The conclusion.
    pub verdict: LeakVerdict,
    /// The smallest corrected p-value.
    pub p_value: Option<f64>,
    /// Empty if no capture was tested.
    pub statistics: Vec<PooledStatistic>,
    /// The captures that were tested.
    pub captures: Vec<CaptureScore>,
    /// The captures with too few blocks.
    pub untested_links: Vec<String>,
    /// The least delay of all cells in storm that the test finds in half of its runs.
    pub smallest_detected_shift_ns: Option<u64>,
    /// The same for further stalls of over 0.8 ms on every link, per second of storm.
    pub smallest_detected_stall_rate: Option<f64>,
}

/// A statistic's value under each labelling, and its source and z-score under the true one.
type Maxima = (Vec<f64>, (String, f64));

fn format_source(name: &str, end: LinkEnd) -> String {
    format!("{name} at the {}", if end == LinkEnd::Sender { "sender" } else { "receiver" })
}

fn convert_sum(sum: &[i64]) -> Vec<f64> {
    sum.iter().map(|&value| value as f64).collect()
}

fn find_strongest(
    scores: impl Iterator<Item = (String, f64)>,
    to_strength: fn(f64) -> f64,
) -> (String, f64) {
    scores
        .max_by(|left, right| to_strength(left.1).total_cmp(&to_strength(right.1)))
        .unwrap_or_default()
}

fn compute_sum_maxima(sums: &Sums, to_strength: fn(f64) -> f64) -> Maxima {
    let z_scores = Vec::from_iter(sums.values().map(|sum| compute_z_scores(&convert_sum(sum))));
    let sources = sums.keys().map(|(end, name)| format_source(name, *end));
    let strongest =
        find_strongest(sources.zip(z_scores.iter().map(|scores| scores[0])), to_strength);
    let strengths =
        z_scores.into_iter().map(|scores| scores.into_iter().map(to_strength).collect());
    (compute_maxima(strengths), strongest)
}

/// Returns the index of the least planted amount that raises a sum of `feature` by `critical_z_score`.
fn find_detected_index(evidence: &Evidence, feature: &str, critical_z_score: f64) -> Option<usize> {
    let gains = evidence.planted_gains.iter().filter(|((_, name), _)| name.starts_with(feature));
    let indices = gains.filter_map(|(key, gains)| {
        let deviation = compute_variance(&convert_sum(evidence.feature_sums.get(key)?)).sqrt();
        gains.iter().position(|&gain| gain as f64 > critical_z_score * deviation)
    });
    indices.min()
}

/// Tests whether any capture in `evidence`, or their sum, distinguishes storm from calm.
pub fn run_pooled_test(evidence: &Evidence) -> PooledReport {
    let find_capture = |get_score: fn(&CaptureScore) -> f64| {
        let captures = evidence.captures.iter();
        let scores =
            captures.map(|capture| (format_source(&capture.link, capture.end), get_score(capture)));
        find_strongest(scores, f64::from)
    };
    let mut report = PooledReport {
        verdict: LeakVerdict::InsufficientData,
        p_value: None,
        statistics: Vec::new(),
        captures: evidence.captures.clone(),
        untested_links: evidence.untested_links.clone(),
        smallest_detected_shift_ns: None,
        smallest_detected_stall_rate: None,
    };
    if evidence.captures.is_empty() {
        return report;
    }
    let classifier = (evidence.classifier_maxima.clone(), find_capture(|capture| capture.z_score));
    let late_cells =
        (evidence.late_cell_maxima.clone(), find_capture(|capture| capture.late_cell_z_score));
    let statistics: [(_, Maxima); 4] = [
        ("sum of one feature", compute_sum_maxima(&evidence.feature_sums, f64::abs)),
        ("sum of the detectors", compute_sum_maxima(&evidence.detector_sums, f64::from)),
        ("detectors of one capture", classifier),
        ("late cells of one capture", late_cells),
    ];
    // Negated, so that the maximum is the least p-value.
    let strengths = statistics.each_ref().map(|(_, (maxima, _))| {
        Vec::from_iter(maxima.iter().map(|&maximum| -compute_p_value(maxima, maximum)))
    });
    let strongest = compute_maxima(strengths.iter().cloned());
    let (_, (feature_maxima, _)) = &statistics[0];
    let critical_z_score = (feature_maxima.iter().zip(&strengths[0]))
        .filter(|&(_, &strength)| compute_p_value(&strongest, strength) <= SIGNIFICANCE_LEVEL)
        .fold(f64::INFINITY, |least, (&maximum, _)| least.min(maximum));
    let find_index = |feature| find_detected_index(evidence, feature, critical_z_score);
    report.smallest_detected_shift_ns = find_index(SHIFT_FEATURE).map(|index| SHIFTS_NS[index]);
    report.smallest_detected_stall_rate = find_index(STALL_FEATURE).map(|index| STALL_RATES[index]);
    for ((name, (_, (source, z_score))), strengths) in statistics.into_iter().zip(strengths) {
        let corrected_p_value = compute_p_value(&strongest, strengths[0]);
        report.statistics.push(PooledStatistic { name, source, z_score, corrected_p_value });
    }
    report.p_value = Some(compute_p_value(&strongest, strongest[0]));
    report.verdict = decide_verdict(report.p_value, report.untested_links.is_empty());
    report
}

impl fmt::Display for PooledReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for PooledStatistic { name, source, z_score, corrected_p_value } in &self.statistics {
            writeln!(formatter, "{name}: z {z_score:.1}, p {corrected_p_value:.3}, {source}")?;
        }
        if let Some(shift_ns) = self.smallest_detected_shift_ns {
            let shift_us = shift_ns as f64 / 1e3;
            writeln!(formatter, "detectable: a shift of all cells by {shift_us} µs")?;
        }
        if let Some(rate) = self.smallest_detected_stall_rate {
            writeln!(
                formatter,
                "detectable: {rate} more stalls of over 0.8 ms a second on every link"
            )?;
        }
        let (count, p_value) = (self.captures.len(), self.p_value.unwrap_or(1.0));
        let summary = match self.verdict {
            LeakVerdict::Leak => {
                format!("LEAK: the storm is distinguishable (corrected p = {p_value})")
            }
            LeakVerdict::NoLeakFound => format!("no leak found (corrected p = {p_value})"),
            LeakVerdict::InsufficientData => {
                format!("too little data on {} more", self.untested_links.len())
            }
        };
        writeln!(formatter, "pooled test of {count} captures: {summary}")
    }
}
