//! The outcomes and latencies of opens.

use std::time::Duration;

use flatwire_client::{OperationError, Refusal};
use serde::Serialize;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OpenOutcome {
    Granted,
    /// Refused for any cause but overload.
    Refused,
    Overloaded,
    /// No final answer arrived within the client's timeout.
    Unanswered,
}

#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub outcome: OpenOutcome,
    pub latency: Duration,
}

impl Sample {
    pub(crate) fn new<T>(result: &Result<T, OperationError>, latency: Duration) -> Self {
        let outcome = match result {
            Ok(_) => OpenOutcome::Granted,
            Err(OperationError::Refused(Refusal::Overloaded)) => OpenOutcome::Overloaded,
            Err(OperationError::Refused(_)) => OpenOutcome::Refused,
            Err(_) => OpenOutcome::Unanswered,
        };
        Self { outcome, latency }
    }
}

/// The opens that had one outcome. The quantiles are absent if there were none.
#[derive(Debug, Serialize)]
pub struct LatencySummary {
    /// The number of opens.
    pub count: usize,
    /// The median latency.
    pub p50_ms: Option<f64>,
    /// The 99th percentile.
    pub p99_ms: Option<f64>,
    /// The longest latency.
    pub max_ms: Option<f64>,
}

/// A set of opens by outcome.
#[derive(Debug, Serialize)]
pub struct OpenSummary {
    /// The opens that were granted.
    pub granted: LatencySummary,
    /// The opens that were refused for another reason than overload.
    pub refused: LatencySummary,
    /// The opens that were refused because the planner's queue was full.
    pub overloaded: LatencySummary,
    /// The opens without a final answer.
    pub unanswered_count: usize,
}

pub(crate) fn to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

pub(crate) fn summarize_samples(samples: &[Sample]) -> OpenSummary {
    let summarize_outcome = |outcome| {
        let matching = samples.iter().filter(|sample| sample.outcome == outcome);
        let mut latencies: Vec<_> = matching.map(|sample| sample.latency).collect();
        latencies.sort_unstable();
        let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| {
            let index = (latencies.len() * percent).div_ceil(100).checked_sub(1)?;
            Some(to_ms(latencies[index]))
        });
        LatencySummary { count: latencies.len(), p50_ms, p99_ms, max_ms }
    };
    OpenSummary {
        granted: summarize_outcome(OpenOutcome::Granted),
        refused: summarize_outcome(OpenOutcome::Refused),
        overloaded: summarize_outcome(OpenOutcome::Overloaded),
        unanswered_count: summarize_outcome(OpenOutcome::Unanswered).count,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_cover_one_outcome_each() {
        let create_sample =
            |outcome, latency_ms| Sample { outcome, latency: Duration::from_millis(latency_ms) };
        let mut samples: Vec<_> =
            (1..=200).map(|latency_ms| create_sample(OpenOutcome::Granted, latency_ms)).collect();
        samples.push(create_sample(OpenOutcome::Refused, 900));
        let summary = summarize_samples(&samples);
        assert_eq!((summary.granted.p50_ms, summary.granted.p99_ms), (Some(100.0), Some(198.0)));
        assert_eq!((summary.refused.count, summary.overloaded.max_ms), (1, None));
    }
}
