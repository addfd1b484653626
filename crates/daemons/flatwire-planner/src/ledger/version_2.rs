//! The batches and the ledger image of stored format version 2, and their conversions. That format
//! has the current encodings of the commands and records.

use flatwire_control::messages::encode;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::Command;
use super::image::ImageExtension;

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

/// Decodes a value whose last field is a ledger image, which `bytes` has in format version 2.
pub(crate) fn decode_with_image<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    super::version_3::decode_with_image(&[bytes, &encode(&ImageExtension::default())].concat())
}
