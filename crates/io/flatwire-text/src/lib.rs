//! Reading the text files that users write.

mod error;
mod secret;

use std::fs::File;
use std::io::Read;
use std::path::Path;

pub use error::FileError;
pub use secret::check_secret_permissions;

/// Reads a UTF-8 file, or a UTF-16 file with a byte-order mark, of at most `max_bytes`.
pub fn read_text(path: &Path, max_bytes: u64) -> Result<String, FileError> {
    let to_error = |error| FileError::new(path, error);
    let check_size = |size_bytes: u64| match size_bytes > max_bytes {
        true => Err(FileError::new(path, format!("size exceeds the limit of {max_bytes} bytes"))),
        false => Ok(()),
    };
    let file = File::open(path).map_err(to_error)?;
    check_size(file.metadata().map_err(to_error)?.len())?;
    let mut bytes = Vec::new();
    // The metadata of a pipe or device gives no size.
    check_size(file.take(max_bytes + 1).read_to_end(&mut bytes).map_err(to_error)? as u64)?;
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    if has_errors {
        let line = find_line(&text, text.find(char::REPLACEMENT_CHARACTER).unwrap_or(0));
        return Err(FileError::at_line(path, line, "invalid UTF-8; save the file as UTF-8"));
    }
    Ok(text.into_owned())
}

/// Returns the one-based line of the byte at `offset`. A line ends with LF, CRLF or CR.
pub fn find_line(text: &str, offset: usize) -> u64 {
    let prefix = &text[..text.floor_char_boundary(offset)];
    (1 + prefix.matches(['\r', '\n']).count() - prefix.matches("\r\n").count()) as u64
}
