//! `flatwire audit history`.

use std::path::PathBuf;

use flatwire_model::NS_PER_US;
use flatwire_report::history::audit_history_files;
use flatwire_scenario::Scenario;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The scenario directory
    scenario: PathBuf,
    /// The directory with history.csv and admissions.csv
    output_directory: PathBuf,
    /// Largest error of a time difference between two endpoints, for a history from several hosts
    #[arg(long, default_value_t = 0)]
    clock_error_us: u32,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Prints the report and returns whether every promise held.
pub(crate) fn audit_history(arguments: &Arguments) -> anyhow::Result<bool> {
    let scenario = Scenario::read(&arguments.scenario)?;
    let clock_error_ns = u64::from(arguments.clock_error_us) * NS_PER_US;
    let report = audit_history_files(&scenario, &arguments.output_directory, clock_error_ns)?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print!("{report}");
    }
    Ok(report.has_passed())
}
