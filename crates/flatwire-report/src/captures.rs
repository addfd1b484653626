//! Reads `schedule.csv`, `windows.csv` and pcap files for the capture checker.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::path::{Path, PathBuf};

use flatwire_audit::capture::{
    Capture, CaptureReport, Schedule, Window, audit_capture, read_capture,
};
use flatwire_leak::{
    LeakReport, LeakVerdict, Trace, find_smallest_detected_shift_ns, run_leak_test, serialize_cells,
};
use flatwire_model::{NS_PER_S, NS_PER_US, PACKET_OVERHEAD_BYTES};
use flatwire_scenario::FileError;
use flatwire_scenario::table::{parse_table, read_table, read_text};
use rayon::prelude::*;

/// Reads `schedule.csv`, keyed by the capture name `A__B`.
pub fn read_schedules(path: &Path) -> Result<BTreeMap<String, Schedule>, FileError> {
    let rows = read_table(path, &["a", "b", "cell_bytes", "period_us", "cells_per_slot"], |row| {
        let get_positive = |column| row.get_integer(column, 1..=u32::MAX.into());
        let schedule = Schedule {
            cell_bytes: get_positive("cell_bytes")?,
            period_ns: get_positive("period_us")? * NS_PER_US,
            cells_per_slot: get_positive("cells_per_slot")?,
        };
        Ok((format!("{}__{}", row.get_text("a")?, row.get_text("b")?), schedule))
    })?;
    Ok(rows.into_iter().collect())
}

/// Reads `windows.csv`, which has no header.
pub fn read_windows(path: &Path) -> Result<Vec<Window>, FileError> {
    let columns = ["start_s", "end_s", "is_storm"];
    let text = format!("{}\n{}", columns.join(","), read_text(path)?);
    let windows = parse_table(path, &text, &columns, |row| {
        let start_s = row.get_number("start_s", 0.0..=u32::MAX.into())?;
        let end_s = row.get_number("end_s", start_s..=u32::MAX.into())?;
        let is_storm = match row.get_text("is_storm")?.to_lowercase().as_str() {
            "1" | "true" => true,
            "0" | "false" => false,
            text => return Err(row.create_error(format!("is_storm {text:?} is neither 0 nor 1"))),
        };
        Ok(Window { start_ns: (start_s * 1e9) as u64, end_ns: (end_s * 1e9) as u64, is_storm })
    });
    windows.map_err(|error| FileError { line: error.line.map(|line| line - 1), ..error })
}

/// Lists the `.pcap` files in `directory`, sorted.
pub fn list_captures(directory: &Path) -> Result<Vec<PathBuf>, FileError> {
    let mut paths: Vec<PathBuf> = std::fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .map_err(|error| FileError::new(directory, error))?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "pcap"));
    paths.sort();
    Ok(paths)
}

/// The schedule check of each capture, keyed by `A__B`, and the leak test over all of them.
#[derive(Clone, Debug, serde::Serialize)]
pub struct CaptureAudit {
    pub captures: BTreeMap<String, CaptureReport>,
    pub leak_test: LeakReport,
}

impl CaptureAudit {
    /// Returns whether every capture matches its schedule and no leak was found.
    pub fn has_passed(&self) -> bool {
        self.captures.values().all(CaptureReport::has_passed) && !self.leak_test.has_leak()
    }
}

impl fmt::Display for CaptureAudit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, report) in &self.captures {
            write!(
                formatter,
                "{name}: {}, {report}",
                if report.has_passed() { "passed" } else { "FAILED" }
            )?;
        }
        self.leak_test.fmt(formatter)
    }
}

/// Variants of the leak test. They do not affect the schedule check.
#[derive(Clone, Copy, Debug)]
pub struct LeakTestOptions {
    /// Whether a test that finds nothing also reports the smallest shift that it would have found.
    pub measures_sensitivity: bool,
    /// Tests the cells as they would leave a line of this rate, instead of as captured.
    pub line_rate_bps: Option<u64>,
}

/// Audits each `A__B.pcap` of `paths`.
pub fn audit_capture_files(
    paths: &[PathBuf],
    schedules: &BTreeMap<String, Schedule>,
    windows: &[Window],
    LeakTestOptions { measures_sensitivity, line_rate_bps }: LeakTestOptions,
) -> Result<CaptureAudit, FileError> {
    let links = map_capture_files(paths, schedules, |name, mut capture, schedule| {
        let report = audit_capture(&capture, schedule, windows);
        if let Some(line_rate_bps) = line_rate_bps {
            let bit_count = 8 * (schedule.cell_bytes.min(u16::MAX.into()) + PACKET_OVERHEAD_BYTES);
            serialize_cells(&mut capture.cells, bit_count * NS_PER_S / line_rate_bps);
        }
        (report, Trace::new(name.to_owned(), *schedule, capture.cells))
    })?;
    let (captures, traces): (_, Vec<Trace>) =
        links.into_iter().map(|(name, (report, trace))| ((name, report), trace)).unzip();
    let mut leak_test = run_leak_test(&traces, windows);
    if measures_sensitivity && leak_test.verdict == LeakVerdict::NoLeakFound {
        leak_test.smallest_detected_shift_ns = find_smallest_detected_shift_ns(&traces, windows);
    }
    Ok(CaptureAudit { captures, leak_test })
}

/// Reads each `A__B.pcap` of `paths` in parallel, and passes its name, content and schedule to
/// `convert_capture`. The result is keyed by `A__B`.
pub(crate) fn map_capture_files<T: Send>(
    paths: &[PathBuf],
    schedules: &BTreeMap<String, Schedule>,
    convert_capture: impl Fn(&str, Capture, &Schedule) -> T + Sync,
) -> Result<BTreeMap<String, T>, FileError> {
    let convert_file = |path: &PathBuf| {
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let schedule = schedules.get(&name).ok_or_else(|| {
            FileError::new(path, "the name is not A__B.pcap for a direction in schedule.csv")
        })?;
        let file = File::open(path).map_err(|error| FileError::new(path, error))?;
        let capture = read_capture(file).map_err(|error| FileError::new(path, error))?;
        let value = convert_capture(&name, capture, schedule);
        Ok((name, value))
    };
    paths.par_iter().map(convert_file).collect()
}
