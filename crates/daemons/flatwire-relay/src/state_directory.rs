//! Claiming the state directory, also on a disk that takes no writes.

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use flatwire_config::file::create_private_directory;

/// Creates `directory` and locks it until the result is dropped.
///
/// Forwarding needs no disk, so a full or read-only one is no error; the event log reports it. If
/// the directory cannot even be created, there is no lock, and the API socket stops a second relay.
pub(crate) fn lock_state_directory(directory: &Path) -> anyhow::Result<Option<File>> {
    let format_context = || format!("cannot use state_directory {}", directory.display());
    if let Err(error) = create_private_directory(directory) {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::ReadOnlyFilesystem => {}
            _ => return Err(error).with_context(format_context),
        }
        if !directory.exists() {
            return Ok(None);
        }
    }
    let file = File::open(directory).with_context(format_context)?;
    file.try_lock().with_context(|| format!("another relay is using {}", directory.display()))?;
    Ok(Some(file))
}
