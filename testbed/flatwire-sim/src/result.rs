//! The outcome of a simulation.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use flatwire_audit::history::HistoryReport;
use flatwire_proto::LinkStatistics;
use flatwire_replay::{Observation, write_results};
use flatwire_report::{Check, Report, RunInfo, write_report};
use flatwire_scenario::output::{AdmissionRow, write_schedule};
use flatwire_scenario::{FileError, Scenario};

use crate::{MessageReport, SimulationOptions};

/// Totals over all relays, from the cold start to the end of the checks.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize)]
pub struct Counters {
    /// The simulated time.
    pub virtual_time_ns: u64,
    /// The cells that were sent.
    pub sent_cells: u64,
    /// The slots that did not keep their schedule.
    pub off_schedule_slots: u64,
    /// The bytes of guaranteed records that were sent.
    pub guaranteed_bytes: u64,
    /// The bytes of control records that were sent.
    pub control_bytes: u64,
    /// The bytes of spare copies that were sent.
    pub copy_bytes: u64,
    /// The spare copies that were received.
    pub received_copies: u64,
    /// The spare copies that were dropped.
    pub dropped_copies: u64,
    /// The records that left after their deadline.
    pub overdue_records: u64,
    /// The records that were sent again after a loss.
    pub retransmitted_records: u64,
    /// The records that were dropped.
    pub dropped_records: u64,
    /// The number of terms that had a leader.
    pub leader_count: usize,
    /// The largest share of its budget that a record needs on an ideal link, if none arrives early.
    pub peak_link_load: f64,
}

impl Counters {
    pub(crate) fn add_link(&mut self, link: &LinkStatistics) {
        let LinkStatistics { sent_cells, guaranteed_bytes, control_bytes, .. } = *link;
        let LinkStatistics { overdue_records, retransmitted_records, dropped_records, .. } = *link;
        let LinkStatistics { copy_bytes, received_copies, dropped_copies, .. } = *link;
        self.add_shard(&Self {
            sent_cells,
            guaranteed_bytes,
            control_bytes,
            copy_bytes,
            received_copies,
            dropped_copies,
            overdue_records,
            retransmitted_records,
            dropped_records,
            ..Self::default()
        });
    }

    pub(crate) fn add_shard(&mut self, shard: &Self) {
        self.sent_cells += shard.sent_cells;
        self.off_schedule_slots += shard.off_schedule_slots;
        self.guaranteed_bytes += shard.guaranteed_bytes;
        self.control_bytes += shard.control_bytes;
        self.copy_bytes += shard.copy_bytes;
        self.received_copies += shard.received_copies;
        self.dropped_copies += shard.dropped_copies;
        self.overdue_records += shard.overdue_records;
        self.retransmitted_records += shard.retransmitted_records;
        self.dropped_records += shard.dropped_records;
    }
}

/// What the clients saw, and the verdict of every check.
pub struct SimulationResult {
    /// The input of the run.
    pub scenario: Arc<Scenario>,
    /// The options of the run.
    pub options: SimulationOptions,
    /// In time order.
    pub observations: Vec<Observation>,
    /// One for each flow of the scenario.
    pub admissions: Vec<AdmissionRow>,
    /// The audit of what the clients saw.
    pub history: HistoryReport,
    /// The checks on internal state.
    pub checks: Vec<Check>,
    /// Totals over all relays.
    pub counters: Counters,
    /// Set if the hosts replayed a recording.
    pub messages: Option<MessageReport>,
    /// From the start of all processes to the first answer to a flow request.
    pub cold_start_ns: Option<u64>,
}

impl SimulationResult {
    /// Returns the name and a description of each violated clause and each failed check.
    pub fn list_failures(&self) -> Vec<(String, String)> {
        let violations = self.history.violations.0.iter().map(|(kind, occurrences)| {
            (
                format!("{kind:?}"),
                format!("{} times, such as: {}", occurrences.count, occurrences.examples[0]),
            )
        });
        let checks = self.checks.iter().filter(|check| !check.has_passed);
        violations.chain(checks.map(|check| (check.name.clone(), check.detail.clone()))).collect()
    }

    /// Writes the files of a lab run, apart from captures, to `output_directory`.
    pub fn write_output(mut self, output_directory: &Path) -> Result<Report, FileError> {
        std::fs::create_dir_all(output_directory)
            .map_err(|error| FileError::new(output_directory, error))?;
        write_schedule(output_directory, &self.scenario.network)?;
        write_results(output_directory, &self.scenario, &mut self.observations)?;
        drop(self.observations);
        self.messages.iter().try_for_each(|messages| messages.write_misses(output_directory))?;
        let run = RunInfo {
            mode: "simulated".to_owned(),
            cold_start_ns: self.cold_start_ns,
            checks: self.checks,
            details: serde_json::json!({ "options": self.options, "counters": self.counters, "messages": self.messages }),
            ..RunInfo::default()
        };
        write_report(&self.scenario, output_directory, run)
    }
}

impl fmt::Display for SimulationResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.history)?;
        for Check { name, has_passed, detail } in &self.checks {
            writeln!(
                formatter,
                "{name} {}: {detail}",
                if *has_passed { "held" } else { "VIOLATED" }
            )?;
        }
        self.messages.iter().try_for_each(|messages| messages.fmt(formatter))?;
        writeln!(formatter, "{:?}", self.counters)
    }
}
