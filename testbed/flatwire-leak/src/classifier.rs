//! The detectors. All work that depends on no label is done once, so that a permutation is cheap.

use std::ops::Range;

use nalgebra::{Cholesky, DMatrix, DVector, Dyn};

use crate::dataset::{Dataset, iter_row_labels};
use crate::statistics::compute_auc;

const FOLD_COUNT: usize = 5;
/// The ridge penalty, relative to the unit variance of a feature.
const RIDGE_PENALTY: f64 = 0.1;
pub(crate) const DETECTOR_COUNT: usize = 3;

/// A run of consecutive blocks that is held out while the others are trained on.
struct Fold {
    blocks: Range<usize>,
    rows: Range<usize>,
    training_mean: DVector<f64>,
    training_covariance: Cholesky<f64, Dyn>,
}

/// Cross-validated ridge regression, the cross-validated best single feature, and the largest
/// correlation of any feature with the labels.
pub(crate) struct Detectors {
    pub dataset: Dataset,
    /// One column for each block: the sum of its rows.
    block_sums: DMatrix<f64>,
    /// The norm of each feature's block sums. Slowly varying features have the largest.
    feature_scales: DVector<f64>,
    folds: Vec<Fold>,
}

/// The output of the detectors for one labelling.
pub(crate) struct Evaluation {
    /// The held-out score of each row from ridge regression and from the best single feature.
    pub scores: [Vec<f64>; 2],
    pub correlations: DVector<f64>,
    /// The two AUCs and the largest correlation. Larger values are stronger evidence of a leak.
    pub statistics: [f64; DETECTOR_COUNT],
}

impl Detectors {
    /// Prepares the detectors. `dataset` has at least [`FOLD_COUNT`] blocks.
    pub(crate) fn new(dataset: Dataset) -> Self {
        let Dataset { matrix, block_rows, .. } = &dataset;
        let sums: Vec<_> =
            block_rows.iter().map(|rows| matrix.rows_range(rows.clone()).row_sum_tr()).collect();
        let block_sums = DMatrix::from_columns(&sums);
        let gram_matrix = matrix.tr_mul(matrix);
        let create_fold = |fold: usize| {
            let blocks =
                block_rows.len() * fold / FOLD_COUNT..block_rows.len() * (fold + 1) / FOLD_COUNT;
            let rows = block_rows[blocks.start].start..block_rows[blocks.end - 1].end;
            let held_out = matrix.rows_range(rows.clone());
            let training_count = (matrix.nrows() - rows.len()) as f64;
            // Each column sums to zero over all rows.
            let training_mean = -held_out.row_sum_tr() / training_count;
            let covariance = (&gram_matrix - held_out.tr_mul(&held_out)) / training_count
                - &training_mean * training_mean.transpose()
                + DMatrix::from_diagonal_element(matrix.ncols(), matrix.ncols(), RIDGE_PENALTY);
            let training_covariance =
                covariance.cholesky().expect("the penalty makes the matrix positive definite");
            Fold { blocks, rows, training_mean, training_covariance }
        };
        let folds = (0..FOLD_COUNT).map(create_fold).collect();
        let feature_scales =
            DVector::from_fn(matrix.ncols(), |feature, _| block_sums.row(feature).norm().max(1e-9));
        Self { dataset, block_sums, feature_scales, folds }
    }

    /// Returns each feature's covariance with the label, over the blocks outside `held_out`.
    fn compute_covariances(&self, block_labels: &[bool], held_out: &Range<usize>) -> DVector<f64> {
        let get_label = |block: usize| f64::from(u8::from(block_labels[block]));
        let training_blocks = (0..block_labels.len()).filter(|block| !held_out.contains(block));
        let (storm_count, row_count) =
            training_blocks.fold((0.0, 0.0), |(storm_count, row_count), block| {
                let block_row_count = self.dataset.block_rows[block].len() as f64;
                (storm_count + get_label(block) * block_row_count, row_count + block_row_count)
            });
        let centered_labels = DVector::from_fn(block_labels.len(), |block, _| {
            if held_out.contains(&block) { 0.0 } else { get_label(block) - storm_count / row_count }
        });
        &self.block_sums * centered_labels / row_count
    }

    /// Returns each feature's correlation with `block_labels`, up to a common factor.
    pub(crate) fn compute_correlations(&self, block_labels: &[bool]) -> DVector<f64> {
        self.compute_covariances(block_labels, &(0..0)).component_div(&self.feature_scales)
    }

    /// Trains and scores the detectors on `block_labels`.
    pub(crate) fn evaluate_labels(&self, block_labels: &[bool]) -> Evaluation {
        let mut scores = [Vec::new(), Vec::new()];
        for fold in &self.folds {
            let held_out = self.dataset.matrix.rows_range(fold.rows.clone());
            let covariances = self.compute_covariances(block_labels, &fold.blocks);
            let weights = fold.training_covariance.solve(&covariances);
            let intercept = weights.dot(&fold.training_mean);
            scores[0].extend((held_out * weights).iter().map(|score| score - intercept));
            let feature = covariances.component_div(&self.feature_scales).iamax();
            scores[1].extend(
                held_out.column(feature).iter().map(|value| value * covariances[feature].signum()),
            );
        }
        let correlations = self.compute_correlations(block_labels);
        let [ridge_auc, feature_auc] = scores.each_ref().map(|scores| {
            compute_auc(scores, iter_row_labels(&self.dataset.block_rows, block_labels))
        });
        Evaluation {
            scores,
            statistics: [ridge_auc, feature_auc, correlations.amax()],
            correlations,
        }
    }
}
