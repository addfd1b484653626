//! The error of every operation on a file.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// A failure to read or write `path`, with the one-based `line` where one applies.
#[derive(Debug, thiserror::Error)]
#[error("{}{}: {cause}", .path.display(), .line.map(|line| format!(", line {line}")).unwrap_or_default())]
pub struct FileError {
    /// The file that cannot be used.
    pub path: PathBuf,
    /// `None` if the cause concerns the whole file.
    pub line: Option<u64>,
    /// What is wrong, for the user.
    pub cause: String,
}

impl FileError {
    /// Creates an error about the file as a whole.
    pub fn new(path: &Path, cause: impl Display) -> Self {
        Self { path: path.to_owned(), line: None, cause: cause.to_string() }
    }

    /// Creates an error about one line.
    pub fn at_line(path: &Path, line: u64, cause: impl Display) -> Self {
        Self { line: Some(line), ..Self::new(path, cause) }
    }
}
