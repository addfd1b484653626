//! `manifest.json`.

use std::path::Path;

use flatwire_inventory::time::{MAX_TIME_S, convert_to_ns};
use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::table::read_text;

const FILE_NAME: &str = "manifest.json";

/// The length of the replay and the position of its storm.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The length of the replay.
    pub duration_s: f64,
    /// The start of the storm.
    #[serde(default)]
    pub storm_start_s: f64,
    /// The end of the storm.
    #[serde(default)]
    pub storm_end_s: f64,
    /// For the leak test: whether each of the replay's first seconds is a storm, in random order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leak_blocks: Vec<bool>,
    /// Only runs on real processes send them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub transfers: Vec<Transfer>,
}

/// Bulk packets beside a flow, as an IP service sends them, through each home of its source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    /// The name of a flow of the class `other`.
    pub flow: String,
    /// What each home is offered.
    pub bytes_per_second: u32,
    /// The start and end of each interval in which it runs, in time order.
    pub intervals_s: Vec<[f64; 2]>,
}

impl Manifest {
    /// Returns the length of the replay.
    pub fn duration_ns(&self) -> u64 {
        convert_to_ns(self.duration_s)
    }

    /// Returns the storm's interval, from the start of the replay.
    pub fn storm_ns(&self) -> std::ops::Range<u64> {
        convert_to_ns(self.storm_start_s)..convert_to_ns(self.storm_end_s)
    }

    pub(crate) fn read(directory: &Path) -> Result<Self, FileError> {
        let path = directory.join(FILE_NAME);
        let manifest: Self = serde_json::from_str(&read_text(&path)?)
            .map_err(|error| FileError::new(&path, error))?;
        let Self { duration_s, storm_start_s, storm_end_s, ref leak_blocks, .. } = manifest;
        if ![0.0, storm_start_s, storm_end_s, duration_s, MAX_TIME_S].is_sorted() {
            return Err(FileError::new(
                &path,
                format!(
                    "expected 0 <= storm_start_s ({storm_start_s}) <= storm_end_s ({storm_end_s}) <= duration_s ({duration_s}) <= {MAX_TIME_S}"
                ),
            ));
        }
        if leak_blocks.len() as f64 > storm_start_s {
            let block_count = leak_blocks.len();
            let cause =
                format!("{block_count} leak_blocks end after storm_start_s ({storm_start_s})");
            return Err(FileError::new(&path, cause));
        }
        Ok(manifest)
    }

    pub(crate) fn write(&self, directory: &Path) -> Result<(), FileError> {
        crate::output::write_json(&directory.join(FILE_NAME), self)
    }
}
