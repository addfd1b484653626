//! Tells a redb file of another file format from a damaged one.
//!
//! redb reports a flipped bit in a version field as `UpgradeRequired`, and a later format as
//! `Corrupted`. Each of its two commit slots states the version, so damage shows as a difference.

use std::fs::File;
use std::io::Read;
use std::path::Path;

const MAGIC_PREFIX: &[u8] = b"redb";
/// The offsets of the two commit slots, whose first byte is the file format version.
const VERSION_OFFSETS: [usize; 2] = [64, 192];
/// The file format that the linked release of redb reads and writes.
const CURRENT_VERSION: u8 = 3;
/// Larger values, like 0, come from overwritten sectors.
const MAX_PLAUSIBLE_VERSION: u8 = 31;

/// Returns the version that both commit slots of the file at `path` state, unless it is the current one.
pub(super) fn read_other_version(path: &Path) -> Option<u8> {
    let mut header = [0; VERSION_OFFSETS[1] + 1];
    File::open(path).ok()?.read_exact(&mut header).ok()?;
    let [version, second_version] = VERSION_OFFSETS.map(|offset| header[offset]);
    let is_intact = header.starts_with(MAGIC_PREFIX)
        && version == second_version
        && (1..=MAX_PLAUSIBLE_VERSION).contains(&version);
    (is_intact && version != CURRENT_VERSION).then_some(version)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PlannerError;
    use crate::storage::{DAMAGED_FILE_NAME, DATABASE_FILE_NAME, Storage};

    #[test]
    fn ledger_of_another_file_format_is_kept_and_a_damaged_one_is_replaced() {
        for (versions, is_damaged) in
            [([2, 2], false), ([4, 4], false), ([2, 3], true), ([0, 0], true)]
        {
            let directory = tempfile::tempdir().unwrap();
            drop(Storage::open_directory(directory.path()).unwrap());
            let path = directory.path().join(DATABASE_FILE_NAME);
            let mut bytes = std::fs::read(&path).unwrap();
            for (offset, version) in VERSION_OFFSETS.into_iter().zip(versions) {
                assert_eq!(std::mem::replace(&mut bytes[offset], version), CURRENT_VERSION);
            }
            std::fs::write(&path, &bytes).unwrap();
            let result = Storage::open_or_replace(directory.path());
            assert_eq!(
                directory.path().join(DAMAGED_FILE_NAME).exists(),
                is_damaged,
                "{versions:?}"
            );
            if !is_damaged {
                assert!(matches!(result, Err(PlannerError::UnsupportedDatabaseFormat(_))));
                assert_eq!(std::fs::read(&path).unwrap(), bytes);
            }
        }
    }
}
