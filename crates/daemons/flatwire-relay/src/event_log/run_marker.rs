//! An empty file that exists while a relay may hold events that it has not stored. It is created
//! at the start, since a full or hung disk could not record a loss when it happens.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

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
        File::create(self.directory.join(FILE_NAME))?;
        File::open(&self.directory)?.sync_all()
    }

    pub(super) fn clear(&self) -> io::Result<()> {
        if self.is_set() { fs::remove_file(self.directory.join(FILE_NAME)) } else { Ok(()) }
    }
}
