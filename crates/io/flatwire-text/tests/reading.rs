//! Text files as people save them.

use flatwire_text::{FileError, read_text};

fn read_bytes(bytes: &[u8], max_bytes: u64) -> Result<String, FileError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    read_text(file.path(), max_bytes)
}

#[test]
fn byte_order_mark_selects_the_encoding() {
    for bytes in [&b"\xc3\xa9"[..], b"\xef\xbb\xbf\xc3\xa9", b"\xff\xfe\xe9\0", b"\xfe\xff\0\xe9"] {
        assert_eq!(read_bytes(bytes, 5).unwrap(), "é");
    }
}

#[test]
fn invalid_encoding_names_the_line() {
    let error = read_bytes(b"a\r\nb\rc\n\xe9", 100).unwrap_err();
    assert_eq!(error.line, Some(4));
    assert!(error.cause.contains("UTF-8"));
}

#[test]
fn size_limit_applies_to_files_and_devices() {
    for result in [read_bytes(b"abcd", 3), read_text("/dev/zero".as_ref(), 3)] {
        assert_eq!(result.unwrap_err().cause, "size exceeds the limit of 3 bytes");
    }
}
