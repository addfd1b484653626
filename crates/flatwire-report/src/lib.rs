//! Verdicts, figures and plots for the output directory of a run.

pub mod captures;
pub mod history;
