//! The permissions of files that hold private keys.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::FileError;

/// Fails if an account other than the owner can read the file at `path`. Root may share a file with
/// a group, as it does to give a service read-only access.
pub fn check_secret_permissions(path: &Path) -> Result<(), FileError> {
    let metadata = path.metadata().map_err(|error| FileError::new(path, error))?;
    let mode = metadata.mode() & 0o777;
    let forbidden_bits = if metadata.uid() == 0 { 0o004 } else { 0o044 };
    if mode & forbidden_bits == 0 {
        return Ok(());
    }
    let cause = format!(
        "mode {mode:04o} lets other accounts read this private key; run chmod 600 on it, and replace it if they may have"
    );
    Err(FileError::new(path, cause))
}
