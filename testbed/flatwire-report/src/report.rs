//! Audits an output directory and writes `report.json` and `report.html`.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;

use flatwire_audit::history::{HistoryReport, RelayOutage};
use flatwire_leak::{LeakReport, Trace, run_leak_test};
use flatwire_scenario::output::write_json;
use flatwire_scenario::{FileError, Scenario};
use serde::Serialize;

use crate::captures::{
    list_captures, map_capture_files, read_schedules, read_windows, write_outages,
};
use crate::history::audit_history_files;
use crate::run::RunInfo;
use crate::verdict::{LinkReport, Verdict, Verdicts};

/// `report.json` lists this many of the longest stalls.
const MAX_REPORTED_STALL_COUNT: usize = 100;

/// The content of `report.json`. `Display` gives the summary for a terminal.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// One for each promise.
    pub verdicts: Verdicts,
    /// The relays of the scenario.
    pub relay_count: usize,
    /// The endpoints of the scenario.
    pub endpoint_count: usize,
    /// The audit of what the clients saw.
    pub history: HistoryReport,
    /// Keyed by the capture name `A__B`.
    pub captures: BTreeMap<String, LinkReport>,
    /// Present if the scenario has `leak_blocks`. A leak violates P1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leak_test: Option<LeakReport>,
    /// Whether each second that `leak_test` was given is a storm. They are the replay's first.
    pub leak_blocks: Vec<bool>,
    /// Whether a captured relay shared cores with another. The report then cannot rule out a leak.
    pub shares_cores: bool,
    /// The conditions of the run.
    pub run: RunInfo,
}

impl Report {
    /// Returns the promises and the further checks with their verdicts.
    pub(crate) fn list_verdicts(&self) -> Vec<(&str, Verdict)> {
        let checks = self
            .run
            .checks
            .iter()
            .map(|check| (check.name.as_str(), Verdict::from_check(check.has_passed)));
        self.verdicts.to_rows().into_iter().chain(checks).collect()
    }

    /// Returns whether no promise or check was violated.
    pub fn has_passed(&self) -> bool {
        self.list_verdicts().iter().all(|(_, verdict)| *verdict != Verdict::Violated)
    }

    /// Returns 0 if the run passed, and otherwise 1.
    pub fn to_exit_code(&self) -> ExitCode {
        ExitCode::from(u8::from(!self.has_passed()))
    }
}

/// Checks each capture, and applies the leak test to the first `block_count` windows.
fn audit_links(
    output_directory: &Path,
    run: &RunInfo,
    outages: &[RelayOutage],
    block_count: usize,
) -> Result<(BTreeMap<String, LinkReport>, Option<LeakReport>), FileError> {
    let capture_directory = output_directory.join("captures");
    if !capture_directory.is_dir() {
        return Ok(Default::default());
    }
    write_outages(&output_directory.join("outages.csv"), outages)?;
    let schedules = read_schedules(&output_directory.join("schedule.csv"))?;
    let windows = read_windows(&output_directory.join("windows.csv"))?;
    let paths = list_captures(&capture_directory)?;
    let links = map_capture_files(&paths, &schedules, outages, |name, capture, schedule| {
        let report = LinkReport::new(name, &capture, schedule, &windows, outages, run);
        (report, (block_count > 0).then(|| Trace::new(name.to_owned(), *schedule, capture.cells)))
    })?;
    let (reports, traces): (_, Vec<_>) =
        links.into_iter().map(|(name, (report, trace))| ((name, report), trace)).unzip();
    let traces = Vec::from_iter(traces.into_iter().flatten());
    let blocks = windows.get(..block_count).filter(|_| !traces.is_empty());
    Ok((reports, blocks.map(|blocks| run_leak_test(&traces, blocks))))
}

/// Audits the files in `output_directory` and writes the report beside them.
pub fn write_report(
    scenario: &Scenario,
    output_directory: &Path,
    mut run: RunInfo,
) -> Result<Report, FileError> {
    let history = audit_history_files(scenario, output_directory, run.clock_error_ns)?;
    let block_count = scenario.manifest.leak_blocks.len();
    let (captures, leak_test) =
        audit_links(output_directory, &run, &history.relay_outages, block_count)?;
    if let Some(probe) = &mut run.timer_probe {
        probe.stalls.sort_unstable_by_key(|stall| std::cmp::Reverse(stall.end - stall.start));
        probe.stalls.truncate(MAX_REPORTED_STALL_COUNT);
    }
    run.core_probes.iter_mut().for_each(|probe| probe.result.stalls.clear());
    for waits in run.relay_timings.iter_mut().map(|timing| &mut timing.run_queue_waits) {
        *waits = Vec::from_iter(waits.drain(..).max_by_key(|wait| wait.duration_ns));
    }
    let shares_cores =
        captures.keys().filter_map(|name| run.find_sender(name)).any(|relay| relay.shares_cores);
    let has_leak = leak_test.as_ref().is_some_and(LeakReport::has_leak);
    let report = Report {
        verdicts: Verdicts::new(&history, &captures, has_leak),
        relay_count: scenario.network.relays.len(),
        endpoint_count: scenario.network.endpoints.len(),
        history,
        captures,
        leak_test,
        leak_blocks: scenario.manifest.leak_blocks.clone(),
        shares_cores,
        run,
    };
    write_json(&output_directory.join("report.json"), &report)?;
    let html_path = output_directory.join("report.html");
    let html = crate::html::render_page(scenario, &report)
        .map_err(|error| FileError::new(&html_path, error))?;
    std::fs::write(&html_path, html).map_err(|error| FileError::new(&html_path, error))?;
    Ok(report)
}
