//! What a replay measured, and its conversion to an output directory.

use std::path::Path;

use flatwire_model::Network;
use flatwire_replay::{Observation, write_results};
use flatwire_report::{ProbeResult, Report, RunInfo, write_report};
use flatwire_scenario::output::{WindowRow, write_schedule, write_windows};
use flatwire_scenario::table::write_table;
use flatwire_scenario::{FileError, Manifest, Scenario};

/// The measurements of a replay, on the clock of [`read_clock_ns`](crate::read_clock_ns).
pub struct Recording {
    /// The instant of the scenario's time 0.
    pub start_ns: u64,
    /// What the clients saw, and the faults.
    pub observations: Vec<Observation>,
    /// The conditions of the run.
    pub run_info: RunInfo,
}

impl Recording {
    /// Writes `schedule.csv`, `line_rates.csv`, `windows.csv`, `admissions.csv` and `history.csv`.
    pub fn write_tables(
        &mut self,
        scenario: &Scenario,
        output_directory: &Path,
    ) -> anyhow::Result<()> {
        write_schedule(output_directory, &scenario.network)?;
        write_line_rates(output_directory, &scenario.network)?;
        write_windows(output_directory, &create_windows(&scenario.manifest, self.start_ns))?;
        Ok(write_results(output_directory, scenario, &mut self.observations)?)
    }

    /// Writes the tables, audits them and any captures, and writes the report.
    pub fn write_report(
        mut self,
        scenario: &Scenario,
        output_directory: &Path,
    ) -> anyhow::Result<Report> {
        self.write_tables(scenario, output_directory)?;
        drop(self.observations);
        Ok(write_report(scenario, output_directory, self.run_info)?)
    }
}

fn write_line_rates(output_directory: &Path, network: &Network) -> Result<(), FileError> {
    let rows = network.iter_directions().map(|direction| {
        let [sender, receiver] = [network.get_sender(direction), network.get_receiver(direction)]
            .map(|relay| &network.get_relay(relay).name);
        (sender, receiver, network.get_link(direction).capacity_bps)
    });
    write_table(&output_directory.join("line_rates.csv"), &["a", "b", "capacity_bps"], rows)
}

/// Writes `stalls.csv` from each host's timer probe.
pub(crate) fn write_stalls<'a>(
    output_directory: &Path,
    probes: impl Iterator<Item = (&'a str, &'a ProbeResult)>,
) -> Result<(), FileError> {
    let rows = probes.flat_map(|(host, probe)| {
        probe.stalls.iter().map(move |stall| (host, stall.start, stall.end))
    });
    write_table(&output_directory.join("stalls.csv"), &["host", "start_ns", "end_ns"], rows)
}

pub(crate) fn create_windows(manifest: &Manifest, start_ns: u64) -> Vec<WindowRow> {
    let Manifest { duration_s, storm_start_s, storm_end_s, ref leak_blocks, .. } = *manifest;
    let origin_s = start_ns as f64 / 1e9;
    let blocks = (0..)
        .zip(leak_blocks)
        .map(|(index, &is_storm)| (f64::from(index), f64::from(index + 1), is_storm));
    blocks
        .chain([
            (leak_blocks.len() as f64, storm_start_s, false),
            (storm_start_s, storm_end_s, true),
            (storm_end_s, duration_s, false),
        ])
        .filter(|(start_s, end_s, _)| start_s < end_s)
        .map(|(start_s, end_s, is_storm)| WindowRow {
            start_s: origin_s + start_s,
            end_s: origin_s + end_s,
            is_storm,
        })
        .collect()
}
