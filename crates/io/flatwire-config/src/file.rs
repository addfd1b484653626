//! Reading and durably writing versioned TOML files.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use flatwire_text::{FileError, find_line};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

/// Largest file that [`read_toml`] accepts.
pub const MAX_FILE_BYTES: u64 = 128 << 20;

/// The `format_version` field of a node or key file. Only version 1 deserializes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct FormatVersion;

impl TryFrom<u32> for FormatVersion {
    type Error = String;

    fn try_from(version: u32) -> Result<Self, String> {
        match version {
            1 => Ok(Self),
            _ => Err(format!("unsupported format_version {version}: this release reads version 1")),
        }
    }
}

impl From<FormatVersion> for u32 {
    fn from(_: FormatVersion) -> Self {
        1
    }
}

#[derive(Deserialize)]
struct FileHeader {
    #[serde(default, rename = "format_version")]
    _format_version: FormatVersion,
}

/// Reads a text file of at most [`MAX_FILE_BYTES`].
pub(crate) fn read_text(path: &Path) -> Result<String, FileError> {
    flatwire_text::read_text(path, MAX_FILE_BYTES)
}

/// Creates an error about the value at the byte `offset` of the TOML file at `path`.
pub fn locate_error(path: &Path, offset: usize, cause: &str) -> FileError {
    read_text(path).map_or_else(
        |error| error,
        |text| FileError::at_line(path, find_line(&text, offset), cause),
    )
}

/// Parses a TOML file. An error names the line, but does not quote it: it may hold a secret.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = read_text(path)?;
    // An unsupported version explains any other error.
    parse_toml(path, &text)
        .map_err(|error| parse_toml::<FileHeader>(path, &text).err().unwrap_or(error))
}

/// Parses `text`, which is the content of the file at `path`.
pub(crate) fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, FileError> {
    toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = find_line(text, offset);
        let is_invisible = |character: &char| character.is_whitespace() && !character.is_ascii();
        let line_text = text.lines().nth(line as usize - 1).unwrap_or_default();
        let hint = line_text.chars().find(is_invisible).map_or_else(String::new, |character| {
            format!(
                "; the line has U+{:04X}, which TOML does not accept as a space",
                u32::from(character)
            )
        });
        FileError::at_line(path, line, format!("{}{hint}", error.message()))
    })
}

/// Replaces the file at `path` with `value` as TOML, atomically and durably.
pub fn write_toml<T: Serialize>(path: &Path, value: &T) -> Result<(), FileError> {
    let text = toml::to_string(value).map_err(|error| FileError::new(path, error))?;
    replace_file(path, text.as_bytes())
}

/// Replaces the file at `path`, atomically and durably, and creates missing directories.
pub fn replace_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    commit_file(path, content, 0o644, |file| Ok(file.persist(path)?))
}

/// Creates a file that only its owner can read. Fails if `path` exists.
pub fn create_secret_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    commit_file(path, content, 0o600, |file| {
        file.persist_noclobber(path).map_err(|failure| match failure.error.kind() {
            io::ErrorKind::AlreadyExists => {
                io::Error::other("file exists; keys are never overwritten")
            }
            _ => failure.error,
        })
    })
}

/// Creates `directory` if it is missing, and makes it accessible to its owner only.
pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    fs::set_permissions(directory, Permissions::from_mode(0o700))
}

/// Returns the directory against which relative paths in the file at `path` are resolved.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn commit_file(
    path: &Path,
    content: &[u8],
    mode: u32,
    rename_file: impl FnOnce(NamedTempFile) -> io::Result<File>,
) -> Result<(), FileError> {
    let directory = get_parent_directory(path);
    let write_file = || {
        fs::create_dir_all(directory)?;
        // The errors omit the temporary file's random name, so that a repeated one is recognized.
        let mut file = NamedTempFile::new_in(directory).map_err(|error| error.kind())?;
        file.as_file_mut().write_all(content)?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        file.as_file().sync_all()?;
        rename_file(file)?;
        File::open(directory)?.sync_all()
    };
    write_file().map_err(|error| FileError::new(path, error))
}
