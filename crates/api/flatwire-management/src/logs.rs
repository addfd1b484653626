//! Pages of a relay's recent log records.

use serde::{Deserialize, Serialize};

/// A position in one boot's log. The default value precedes every record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogCursor {
    /// Random, and constant while the process runs.
    pub boot_id: [u8; 8],
    /// Counts from the start of the process.
    pub record_index: u64,
}

/// Consecutive log records of one relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPage {
    /// The records between the requested cursor and `records` that are no longer kept.
    pub dropped_count: u64,
    /// Empty at the end of the log.
    pub records: Vec<String>,
    /// The cursor for the following page.
    pub next: LogCursor,
}
