//! Exact quantiles of durations.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Nearest-rank quantiles. Every field is zero if there is no sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quantiles {
    /// The number of samples.
    pub sample_count: u64,
    /// The median.
    pub p50_ns: u64,
    /// The 99th percentile.
    pub p99_ns: u64,
    /// The 99.99th percentile.
    pub p99_99_ns: u64,
    /// The largest sample.
    pub max_ns: u64,
}

impl FromIterator<u64> for Quantiles {
    fn from_iter<I: IntoIterator<Item = u64>>(samples_ns: I) -> Self {
        let mut samples_ns = Vec::from_iter(samples_ns);
        samples_ns.sort_unstable();
        let get_quantile = |basis_points: usize| {
            let rank = (samples_ns.len() * basis_points).div_ceil(10_000);
            rank.checked_sub(1).map_or(0, |index| samples_ns[index])
        };
        Self {
            sample_count: samples_ns.len() as u64,
            p50_ns: get_quantile(5_000),
            p99_ns: get_quantile(9_900),
            p99_99_ns: get_quantile(9_999),
            max_ns: get_quantile(10_000),
        }
    }
}

impl fmt::Display for Quantiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p99_99, max] =
            [self.p50_ns, self.p99_ns, self.p99_99_ns, self.max_ns].map(|ns| ns as f64 / 1e6);
        write!(
            formatter,
            "p50 {p50:.3} ms, p99 {p99:.3} ms, p99.99 {p99_99:.3} ms, max {max:.3} ms ({} samples)",
            self.sample_count
        )
    }
}

/// Returns the upper median of `values`, or zero if there are none.
pub fn compute_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let middle = values.len() / 2;
    if values.is_empty() { 0.0 } else { *values.select_nth_unstable_by(middle, f64::total_cmp).1 }
}
