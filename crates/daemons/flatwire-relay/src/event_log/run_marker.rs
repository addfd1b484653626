//! An empty file that exists while a relay may hold events that it has not stored. It is created
//! at the start, since a full or hung disk could not record a loss when it happens. Its
//! modification time is that up to which every event is stored.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use jiff::Timestamp;

const FILE_NAME: &str = "running";

pub(super) struct RunMarker {
    directory: PathBuf,
}

impl RunMarker {
    pub(super) fn new(state_directory: &Path) -> Self {
        Self { directory: state_directory.join("events") }
    }

    pub(super) fn is_set(&self) -> bool {
        self.directory.join(FILE_NAME).exists()
    }

    pub(super) fn set(&self) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
        File::options().create(true).append(true).open(self.directory.join(FILE_NAME))?;
        File::open(&self.directory)?.sync_all()
    }

    /// Returns the time up to which every event is stored, if the marker is set.
    pub(super) fn read_time(&self) -> Option<Timestamp> {
        self.directory
            .join(FILE_NAME)
            .metadata()
            .and_then(|file| file.modified())
            .ok()?
            .try_into()
            .ok()
    }

    /// It needs no sync, since an earlier time only lengthens a gap.
    pub(super) fn write_time(&self, time: SystemTime) -> io::Result<()> {
        File::open(self.directory.join(FILE_NAME))?.set_modified(time)
    }

    pub(super) fn clear(&self) -> io::Result<()> {
        if self.is_set() { fs::remove_file(self.directory.join(FILE_NAME)) } else { Ok(()) }
    }
}
