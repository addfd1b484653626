//! Summary statistics. An empty sample gives zero.

use std::cell::RefCell;

use rustfft::FftPlanner;
use rustfft::num_complex::Complex;

pub(crate) fn compute_mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (sum, count) =
        values.into_iter().fold((0.0, 0_usize), |(sum, count), value| (sum + value, count + 1));
    sum / count.max(1) as f64
}

pub(crate) fn compute_variance(values: &[f64]) -> f64 {
    let mean = compute_mean(values.iter().copied());
    compute_mean(values.iter().map(|value| (value - mean).powi(2)))
}

/// Returns the distance of each value from the mean, in standard deviations.
pub(crate) fn compute_z_scores(values: &[f64]) -> Vec<f64> {
    let mean = compute_mean(values.iter().copied());
    let deviation = compute_variance(values).sqrt().max(1e-12);
    values.iter().map(|value| (value - mean) / deviation).collect()
}

/// Returns the entropy in bits of the histogram of `sorted_values` with bins of `bin_width`.
pub(crate) fn compute_entropy(sorted_values: &[f64], bin_width: f64) -> f64 {
    let bins = sorted_values
        .chunk_by(|left, right| (left / bin_width).floor() == (right / bin_width).floor());
    let probabilities = bins.map(|bin| bin.len() as f64 / sorted_values.len() as f64);
    probabilities.map(|probability| -probability * probability.log2()).sum()
}

/// Returns the periodogram of `values` from the lowest positive frequency to the Nyquist frequency.
pub(crate) fn compute_periodogram(values: &[f64]) -> Vec<f64> {
    thread_local! {
        static PLANNER: RefCell<FftPlanner<f64>> = RefCell::new(FftPlanner::new());
    }
    let mean = compute_mean(values.iter().copied());
    let mut buffer: Vec<_> = values.iter().map(|value| Complex::from(value - mean)).collect();
    buffer.resize(values.len().next_power_of_two().max(2), Complex::ZERO);
    PLANNER.with_borrow_mut(|planner| planner.plan_fft_forward(buffer.len())).process(&mut buffer);
    buffer[1..=buffer.len() / 2]
        .iter()
        .map(|bin| bin.norm_sqr() / values.len().max(1) as f64)
        .collect()
}

/// Returns the rank of each value, scaled into (0, 1). Equal values share their mean rank.
pub(crate) fn compute_ranks(values: &[f64]) -> Vec<f64> {
    let mut order: Vec<(f64, usize)> = values.iter().copied().zip(0..).collect();
    order.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
    let mut ranks = vec![0.0; values.len()];
    let mut lower_count = 0;
    for ties in order.chunk_by(|left, right| left.0 == right.0) {
        for &(_, index) in ties {
            ranks[index] = (lower_count as f64 + ties.len() as f64 / 2.0) / values.len() as f64;
        }
        lower_count += ties.len();
    }
    ranks
}

/// Returns the probability that a positive sample scores above a negative one, or 0.5 if a class
/// is absent.
pub(crate) fn compute_auc(scores: &[f64], labels: impl Iterator<Item = bool>) -> f64 {
    let ranks = compute_ranks(scores).into_iter().zip(labels);
    let positive_ranks: Vec<f64> =
        ranks.filter_map(|(rank, label)| label.then_some(rank)).collect();
    let negative_count = scores.len() - positive_ranks.len();
    if positive_ranks.is_empty() || negative_count == 0 {
        return 0.5;
    }
    0.5 + (compute_mean(positive_ranks) - 0.5) * scores.len() as f64 / negative_count as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn auc_counts_ordered_pairs_and_half_of_ties() {
        let labels = [false, false, true, true];
        assert_eq!(compute_auc(&[1.0, 2.0, 3.0, 4.0], labels.into_iter()), 1.0);
        assert_eq!(compute_auc(&[1.0, 3.0, 3.0, 2.0], labels.into_iter()), 0.625);
    }

    #[test]
    fn alternating_series_has_all_power_at_the_nyquist_frequency() {
        assert_eq!(compute_periodogram(&[1.0, -1.0, 1.0, -1.0]), [0.0, 4.0]);
    }
}
