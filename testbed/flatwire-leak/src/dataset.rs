//! The feature matrix of one link at one window length.

use std::ops::Range;

use flatwire_audit::capture::Window;
use nalgebra::{DMatrix, DVector};
use rayon::prelude::*;

use crate::features::extract_features;
use crate::statistics::{compute_mean, compute_ranks};
use crate::trace::Trace;

/// Standardized ranks of the features, which depend on no label and are robust to host stalls.
pub(crate) struct Dataset {
    /// One for each column. Constant features are left out.
    pub feature_names: Vec<String>,
    /// One row for each window.
    pub matrix: DMatrix<f64>,
    /// The rows of each block.
    pub block_rows: Vec<Range<usize>>,
    /// The name and the values of each feature, before ranking.
    pub raw_columns: Vec<(String, Vec<f64>)>,
}

/// Divides `block` into equal windows, each at most 10% shorter than `window_ns`.
pub(crate) fn split_block(
    block: &Window,
    window_ns: u64,
) -> impl Iterator<Item = Range<u64>> + use<> {
    let (start_ns, length_ns) = (block.start_ns, block.end_ns - block.start_ns);
    let window_count = (length_ns + window_ns / 10) / window_ns;
    let compute_edge_ns = move |index| start_ns + length_ns / window_count * index;
    (0..window_count).map(move |index| compute_edge_ns(index)..compute_edge_ns(index + 1))
}

/// Subtracts from each value the mean of the previous and the next block, which cancels noise that
/// varies more slowly than the blocks do.
fn subtract_adjacent_blocks(values: &[f64], block_rows: &[Range<usize>]) -> Vec<f64> {
    let contrasts = block_rows.iter().enumerate().flat_map(|(index, rows)| {
        let adjacent_rows = [index.wrapping_sub(1), index + 1].map(|index| block_rows.get(index));
        let adjacent_values =
            adjacent_rows.into_iter().flatten().flat_map(|rows| &values[rows.clone()]);
        let baseline = compute_mean(adjacent_values.copied());
        values[rows.clone()].iter().map(move |value| value - baseline)
    });
    contrasts.collect()
}

impl Dataset {
    /// Extracts the windows of `blocks`, each of which has at least one. Returns `None` if every
    /// feature is constant.
    pub(crate) fn new(
        trace: &Trace,
        siblings: &[&Trace],
        blocks: &[Window],
        window_ns: u64,
    ) -> Option<Self> {
        let (mut windows, mut block_rows) = (Vec::new(), Vec::new());
        for block in blocks {
            let first_row = windows.len();
            windows.extend(split_block(block, window_ns));
            block_rows.push(first_row..windows.len());
        }
        let rows: Vec<Vec<f64>> = windows
            .par_iter()
            .map(|window| extract_features(trace, siblings, window).values)
            .collect();
        let names = extract_features(trace, siblings, &windows[0]).names;
        let columns = names.into_iter().enumerate().map(|(index, (series, statistic))| {
            (format!("{series}.{statistic}"), rows.iter().map(|row| row[index]).collect())
        });
        Self::from_columns(columns.collect(), block_rows)
    }

    /// Ranks and standardizes `raw_columns`. Returns `None` if every one is constant.
    pub(crate) fn from_columns(
        raw_columns: Vec<(String, Vec<f64>)>,
        block_rows: Vec<Range<usize>>,
    ) -> Option<Self> {
        let (feature_names, columns): (Vec<_>, Vec<_>) = raw_columns
            .iter()
            .flat_map(|(name, values)| {
                let ranks = compute_ranks(values);
                let contrasts = subtract_adjacent_blocks(&ranks, &block_rows);
                [(format!("{name}.contrast"), contrasts), (name.clone(), ranks)]
            })
            .filter_map(|(name, values)| {
                let (column_length, column) = (values.len(), DVector::from(values));
                let column = column.add_scalar(-column.mean()).try_normalize(1e-9)?;
                Some((name, column * (column_length as f64).sqrt()))
            })
            .unzip();
        (!columns.is_empty()).then(|| Self {
            feature_names,
            matrix: DMatrix::from_columns(&columns),
            block_rows,
            raw_columns,
        })
    }
}

/// Repeats each block's label for each of its rows.
pub(crate) fn iter_row_labels(
    block_rows: &[Range<usize>],
    block_labels: &[bool],
) -> impl Iterator<Item = bool> {
    block_rows.iter().zip(block_labels).flat_map(|(rows, &label)| rows.clone().map(move |_| label))
}
