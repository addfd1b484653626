//! Verdicts, figures and plots for the output directory of a run.

pub mod captures;
pub mod evidence;
mod headline;
pub mod history;
mod html;
mod plot;
mod report;
mod run;
mod stalls;
mod summary;
#[cfg(test)]
mod tests;
mod verdict;

pub use report::{Report, write_report};
pub use run::{
    Check, CoreProbe, FAR_END_LEAK_CHECK, ProbeResult, ProcessUsage, RelayTiming, RunInfo,
    RunQueueWait,
};
pub use stalls::StallAudit;
pub use verdict::{LinkReport, Verdict, Verdicts};
