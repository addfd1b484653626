//! The batches of stored format version 2, and their conversion. That format has the current encodings
//! of the commands and records.

use serde::Deserialize;

use super::Command;

#[derive(Deserialize)]
pub(crate) struct Batch {
    pub sequence: u64,
    pub clock_ms: u64,
    pub unix_time_ms: u64,
    pub network_version: u64,
    pub commands: Vec<Command>,
}

impl From<Batch> for super::Batch {
    fn from(Batch { sequence, clock_ms, unix_time_ms, network_version, commands }: Batch) -> Self {
        Self {
            sequence,
            clock_ms,
            unix_time_ms,
            network_version,
            commands,
            is_migrated: true,
            leader_state: None,
        }
    }
}
