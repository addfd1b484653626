//! Writers for the files of an output directory.

use std::path::Path;

pub use flatwire_audit::history::{Event as HistoryEvent, Row as HistoryRow};
pub use flatwire_inventory::output::{
    AdmissionOutcome, AdmissionRow, format_paths, write_admissions, write_schedule,
};
use serde::Serialize;

use crate::FileError;
use crate::table::write_table;

/// Writes `value` as indented JSON.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text = serde_json::to_string_pretty(value).map_err(|error| FileError::new(path, error))?;
    std::fs::write(path, text + "\n").map_err(|error| FileError::new(path, error))
}

/// Writes `history.csv`.
pub fn write_history<S: Serialize>(
    output_directory: &Path,
    rows: impl IntoIterator<Item = HistoryRow<S>>,
) -> Result<(), FileError> {
    let header = ["time_ns", "event", "flow", "message_index", "endpoint", "crc32", "detail"];
    write_table(&output_directory.join("history.csv"), &header, rows)
}

/// A row of `windows.csv`, in capture time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WindowRow {
    /// The start of the window.
    pub start_s: f64,
    /// The end of the window.
    pub end_s: f64,
    /// False for a calm window.
    pub is_storm: bool,
}

/// Writes `windows.csv`.
pub fn write_windows(output_directory: &Path, rows: &[WindowRow]) -> Result<(), FileError> {
    let rows = rows.iter().map(|row| (row.start_s, row.end_s, u8::from(row.is_storm)));
    write_table(&output_directory.join("windows.csv"), &[], rows)
}
