//! `flatwire audit capture`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use flatwire_report::captures::{
    LeakTestOptions, audit_capture_files_with_outages, list_captures, read_outages, read_schedules,
    read_windows,
};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A lab output directory, a directory of captures, or one file named A__B.pcap or A__B.pcapng
    path: PathBuf,
    /// The published schedules [default: schedule.csv in or above PATH]
    #[arg(long)]
    schedule: Option<PathBuf>,
    /// The calm and storm windows [default: windows.csv in or above PATH, if there is one]
    #[arg(long)]
    windows: Option<PathBuf>,
    /// The times at which relays were down [default: outages.csv in or above PATH, if there is one]
    #[arg(long)]
    outages: Option<PathBuf>,
    /// Also find the smallest planted shift that the leak test detects; takes six times as long
    #[arg(long)]
    sensitivity: bool,
    /// For the leak test, space the cells of a virtual link as a physical line of this rate would
    #[arg(long, value_name = "BPS", value_parser = clap::value_parser!(u64).range(1_000_000..))]
    line_rate_bps: Option<u64>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Finds `file_name` in `path` or in one of the two directories above it.
fn find_file(path: &Path, file_name: &str) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    path.ancestors().take(3).map(|directory| directory.join(file_name)).find(|path| path.is_file())
}

fn find_captures(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    if path.is_file() {
        return Ok(vec![path.to_owned()]);
    }
    let subdirectory = path.join("captures");
    let directory = if subdirectory.is_dir() { &subdirectory } else { path };
    let paths = list_captures(directory)?;
    ensure!(!paths.is_empty(), "{} has no .pcap or .pcapng file", directory.display());
    Ok(paths)
}

/// Prints a report for each capture and returns whether all passed.
pub(crate) fn audit_captures(arguments: &Arguments) -> anyhow::Result<bool> {
    let Arguments { path, schedule, windows, outages, sensitivity, line_rate_bps, json } =
        arguments;
    let paths = find_captures(path)?;
    let schedule_path = (schedule.clone().or_else(|| find_file(path, "schedule.csv")))
        .with_context(|| {
            format!("no schedule.csv in or above {}; pass --schedule", path.display())
        })?;
    let windows_path = windows.clone().or_else(|| find_file(path, "windows.csv"));
    let windows = windows_path.as_deref().map(read_windows).transpose()?.unwrap_or_default();
    let outages_path = outages.clone().or_else(|| find_file(path, "outages.csv"));
    let outages = outages_path.as_deref().map(read_outages).transpose()?;
    let schedules = read_schedules(&schedule_path)?;
    let options =
        LeakTestOptions { measures_sensitivity: *sensitivity, line_rate_bps: *line_rate_bps };
    let audit = audit_capture_files_with_outages(
        &paths,
        &schedules,
        &windows,
        outages.as_deref(),
        options,
    )?;
    if *json {
        println!("{}", serde_json::to_string_pretty(&audit)?);
    } else {
        print!("{audit}");
    }
    Ok(audit.has_passed())
}
