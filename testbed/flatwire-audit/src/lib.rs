//! Checkers for histories and captures. They import none of the code that they check.

pub mod capture;
pub mod history;
mod quantiles;

pub use quantiles::{Quantiles, compute_median};
