//! The lines of a segment: a header, then one JSON object for each row.

use std::io::Write;

use serde::Deserialize;

use super::entry::EventRow;

pub(super) const HEADER_LINE: &[u8] = b"{\"format_version\":1}\n";
/// Starts a row's last member: the CRC-32 of the bytes before it. Release 0.3.0 wrote none.
const CHECKSUM_PREFIX: &str = ",\"crc32\":";

/// Appends `row` to `lines` as one line.
pub(super) fn append_row(lines: &mut Vec<u8>, row: &EventRow) {
    let start_index = lines.len();
    serde_json::to_writer(&mut *lines, row).expect("a row has only text keys");
    // The closing brace follows the checksum.
    lines.pop();
    let checksum = crc32fast::hash(&lines[start_index..]);
    writeln!(lines, "{CHECKSUM_PREFIX}{checksum}}}").expect("a vector takes any write");
}

/// Returns the row in `line`, or `None` if it is damaged.
pub(super) fn parse_row(line: &[u8]) -> Option<EventRow> {
    let line = str::from_utf8(line).ok()?.trim_end();
    // JSON escapes each quote in a string, so a name cannot contain the prefix.
    if let Some((members, checksum)) = line.rsplit_once(CHECKSUM_PREFIX)
        && checksum.strip_suffix('}')?.parse() != Ok(crc32fast::hash(members.as_bytes()))
    {
        return None;
    }
    serde_json::from_str(line).ok()
}

/// Splits `bytes` after each newline and around each run of zero bytes, since a zeroed sector may
/// have replaced the newline next to an intact row. An unterminated last line is left out: the
/// writer may still be appending to it.
pub(super) fn split_lines(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = if *bytes.first()? == 0 {
            bytes.iter().take_while(|&&byte| byte == 0).count()
        } else {
            let end = bytes.iter().position(|&byte| byte == b'\n' || byte == 0)?;
            end + usize::from(bytes[end] == b'\n')
        };
        bytes.split_off(..length)
    })
}

/// Returns whether the segment in `bytes` is of this format. One with a damaged header may be.
pub(super) fn has_supported_version(bytes: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Header {
        format_version: u64,
    }
    let header = split_lines(bytes).next().and_then(|line| serde_json::from_slice(line).ok());
    header.is_none_or(|Header { format_version }| format_version == 1)
}
