//! Keeps a refused version out of the next one.
//!
//! The refused file stays, since `publish --force` may still need it. The version in effect is saved
//! beside it until the file is replaced or accepted.

use std::path::{Path, PathBuf};

use flatwire_config::{FileError, SignedNetwork};

fn get_record_file(network_file: &Path) -> PathBuf {
    network_file.with_extension("in-effect.toml")
}

/// Records that the planners refused `network_file` while they ran `in_effect`.
pub fn record_refusal(network_file: &Path, in_effect: &SignedNetwork) -> Result<(), FileError> {
    in_effect.write(&get_record_file(network_file))
}

/// Removes the record of a refusal of `network_file`, if there is one.
pub fn clear_refusal(network_file: &Path) -> Result<(), FileError> {
    let record_file = get_record_file(network_file);
    if record_file.exists() {
        std::fs::remove_file(&record_file).map_err(|error| FileError::new(&record_file, error))?;
    }
    Ok(())
}

/// Reads `network_file` or, if it was refused, the version that was in effect then.
pub fn read_accepted_version(network_file: &Path) -> Result<SignedNetwork, FileError> {
    let record_file = get_record_file(network_file);
    SignedNetwork::read(if record_file.exists() { &record_file } else { network_file })
}
