//! Checkers for histories and captures. They import none of the code that they check.

#[cfg(doc)]
#[doc = include_str!("rules.md")]
pub mod rules {}

pub mod capture;
pub mod history;
mod quantiles;

pub use quantiles::{Quantiles, compute_median};
