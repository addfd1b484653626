//! The files of one stream: `events/STREAM/INDEX.jsonl`, each a header line and one row a line.

use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use flatwire_sys::memory::evict_cached_pages;

use super::entry::{Entry, EventStream};

const HEADER_LINE: &[u8] = b"{\"format_version\":1}\n";
/// A segment takes no further rows once it has this size.
const SEGMENT_BYTES: u64 = 4 << 20;
/// Older segments are deleted.
const MAX_SEGMENT_COUNT: usize = 64;
/// A kernel without preemption allocates and clears the page cache of one write in a single step.
/// A storm's rows in one write stalled a pacer on the same core for up to 5 ms.
const WRITE_BYTES: usize = 4_096;

struct Segment {
    file: File,
    /// The length of the complete lines. A torn or failed write may have left more.
    valid_bytes: u64,
}

pub(super) struct SegmentWriter {
    directory: PathBuf,
    segment_bytes: u64,
    segment: Option<Segment>,
}

impl SegmentWriter {
    pub fn new(state_directory: &Path, stream: EventStream) -> Self {
        Self {
            directory: get_stream_directory(state_directory, stream),
            segment_bytes: SEGMENT_BYTES,
            segment: None,
        }
    }

    /// Appends one row for each of `entries` durably. After an error, repeating the call stores no row twice.
    pub fn append_rows(&mut self, entries: &[Entry]) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let segment =
            self.segment.take().filter(|segment| segment.valid_bytes < self.segment_bytes);
        let segment = self.segment.insert(segment.map_or_else(|| self.open_segment(), Ok)?);
        segment.file.set_len(segment.valid_bytes)?;
        segment.file.seek(SeekFrom::Start(segment.valid_bytes))?;
        let mut writer = BufWriter::with_capacity(WRITE_BYTES, &segment.file);
        if segment.valid_bytes == 0 {
            writer.write_all(HEADER_LINE)?;
        }
        for entry in entries {
            serde_json::to_writer(&mut writer, &entry.to_row())?;
            writer.write_all(b"\n")?;
        }
        writer.flush()?;
        segment.file.sync_data()?;
        segment.valid_bytes = writer.stream_position()?;
        evict_cached_pages(&segment.file);
        Ok(())
    }

    /// Continues the last segment if it has room, so that a restart loop evicts nothing.
    fn open_segment(&self) -> io::Result<Segment> {
        let segments = list_segments(&self.directory)?;
        if let Some((_, path)) = segments.last()
            && fs::metadata(path)?.len() < self.segment_bytes
        {
            let lines = read_complete_lines(path)?;
            let valid_bytes = lines.len() as u64;
            if has_supported_version(&lines) {
                return Ok(Segment { file: File::options().write(true).open(path)?, valid_bytes });
            }
        }
        for (_, path) in segments.iter().rev().skip(MAX_SEGMENT_COUNT - 1) {
            fs::remove_file(path)?;
        }
        let index = segments.last().map_or(0, |(index, _)| index + 1);
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
        let file = File::create_new(self.directory.join(format!("{index:08}.jsonl")))?;
        for directory in self.directory.ancestors().take(3) {
            File::open(directory)?.sync_all()?;
        }
        Ok(Segment { file, valid_bytes: 0 })
    }
}

pub(super) fn get_stream_directory(state_directory: &Path, stream: EventStream) -> PathBuf {
    state_directory.join("events").join(stream.to_string())
}

pub(super) fn has_supported_version(lines: &[u8]) -> bool {
    lines.is_empty() || lines.starts_with(HEADER_LINE)
}

/// Returns the index and path of each segment, in increasing order.
pub(super) fn list_segments(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut segments = Vec::new();
    if directory.try_exists()? {
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let index = entry
                .file_name()
                .to_str()
                .and_then(|name| name.strip_suffix(".jsonl")?.parse().ok());
            segments.extend(index.map(|index| (index, entry.path())));
        }
    }
    segments.sort();
    Ok(segments)
}

/// Reads a segment without the partial line or the zero bytes with which a power loss can end it.
pub(super) fn read_complete_lines(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = match fs::read(path) {
        // The writer has just evicted it.
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    bytes.truncate(bytes.iter().position(|&byte| byte == 0).unwrap_or(bytes.len()));
    bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1));
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::super::entry::{EventKind, Fields};
    use super::super::{EventCursor, EventQuery, read_event_page};
    use super::*;

    fn append_row(writer: &mut SegmentWriter, sequence: u64) {
        let fields = Fields { sequence: Some(sequence), ..Fields::default() };
        let entry = Entry {
            time: jiff::Timestamp::UNIX_EPOCH,
            network: Default::default(),
            event: EventKind::Accepted,
            fields,
        };
        writer.append_rows(&[entry]).unwrap();
    }

    fn read_sequences(directory: &TempDir) -> anyhow::Result<Vec<u64>> {
        let mut sequences = Vec::new();
        let mut next = Some(EventCursor::default());
        while let Some(cursor) = next {
            let query = EventQuery {
                stream: EventStream::Trips,
                since: None,
                until: None,
                flow: None,
                cursor,
            };
            let page = read_event_page(directory.path(), &query, 2)?;
            sequences.extend(page.rows.iter().filter_map(|row| row.sequence));
            next = page.next;
        }
        Ok(sequences)
    }

    fn create_writer(directory: &TempDir) -> SegmentWriter {
        SegmentWriter::new(directory.path(), EventStream::Trips)
    }

    #[test]
    fn oldest_segments_are_evicted() {
        let directory = TempDir::new().unwrap();
        let mut writer = SegmentWriter { segment_bytes: 1, ..create_writer(&directory) };
        (0..70).for_each(|sequence| append_row(&mut writer, sequence));
        assert_eq!(read_sequences(&directory).unwrap(), (6..70).collect::<Vec<_>>());
    }

    #[test]
    fn restart_continues_after_a_torn_write() {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("events/trips/00000000.jsonl");
        for (sequence, tail) in (0..).zip(["{\"time\":", "\0\0\0\0\"detail\":\"\"}\n", ""]) {
            append_row(&mut create_writer(&directory), sequence);
            File::options().append(true).open(&path).unwrap().write_all(tail.as_bytes()).unwrap();
            assert_eq!(read_sequences(&directory).unwrap(), (0..=sequence).collect::<Vec<_>>());
        }
        assert_eq!(list_segments(path.parent().unwrap()).unwrap().len(), 1);
        fs::write(&path, "{\"format_version\":2}\n").unwrap();
        assert!(
            read_sequences(&directory)
                .unwrap_err()
                .to_string()
                .contains("unsupported format_version")
        );
    }
}
