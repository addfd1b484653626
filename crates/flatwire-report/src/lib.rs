//! Verdicts, figures and plots for the output directory of a run.

pub mod captures;
pub mod history;
mod html;
mod plot;
mod report;
mod run;
mod stalls;
mod summary;
mod verdict;

pub use report::{Report, write_report};
pub use run::{Check, ProbeResult, ProcessUsage, RunInfo};
pub use verdict::{LinkReport, Verdict, Verdicts};
