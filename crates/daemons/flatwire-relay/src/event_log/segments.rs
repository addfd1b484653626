//! The files of one stream: `events/STREAM/INDEX.jsonl`, each a header line and one row a line.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use flatwire_sys::memory::evict_cached_pages;

use super::entry::EventStream;
use super::lines::{HEADER_LINE, has_supported_version};

/// A segment takes no further rows once it has this size.
pub(super) const SEGMENT_BYTES: u64 = 4 << 20;
/// Older segments are deleted.
const MAX_SEGMENT_COUNT: usize = 64;
/// A kernel without preemption allocates and clears the page cache of one write in a single step.
/// A storm's rows in one write stalled a pacer on the same core for up to 5 ms.
pub(super) const WRITE_BYTES: usize = 4_096;

struct Segment {
    file: File,
    path: PathBuf,
    /// The length before the current write. A failed write may have left more.
    valid_bytes: u64,
}

impl Segment {
    /// Returns whether an export would find the file. An operator may have moved or deleted it.
    fn is_listed(&self) -> bool {
        let identify = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        self.path.metadata().map(identify).ok() == self.file.metadata().map(identify).ok()
    }
}

pub(super) struct SegmentWriter {
    directory: PathBuf,
    segment_bytes: u64,
    segment: Option<Segment>,
    /// Exceeds the index of every segment that this writer has opened, deleted ones included.
    min_new_index: u64,
}

impl SegmentWriter {
    pub(crate) fn new(state_directory: &Path, stream: EventStream) -> Self {
        Self {
            directory: get_stream_directory(state_directory, stream),
            segment_bytes: SEGMENT_BYTES,
            segment: None,
            min_new_index: 0,
        }
    }

    /// Appends `lines` durably. After an error, repeating the call stores no row twice.
    pub(crate) fn append_lines(&mut self, lines: &[u8]) -> io::Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let segment = (self.segment.take())
            .filter(|segment| segment.valid_bytes < self.segment_bytes && segment.is_listed());
        let segment = segment.map_or_else(|| self.open_segment(), Ok)?;
        let segment = self.segment.insert(segment);
        segment.file.set_len(segment.valid_bytes)?;
        segment.file.seek(SeekFrom::Start(segment.valid_bytes))?;
        if segment.valid_bytes == 0 {
            segment.file.write_all(HEADER_LINE)?;
        }
        lines.chunks(WRITE_BYTES).try_for_each(|chunk| segment.file.write_all(chunk))?;
        segment.file.sync_data()?;
        if !segment.is_listed() {
            return Err(io::Error::other(format!("{} was removed", segment.path.display())));
        }
        segment.valid_bytes = segment.file.stream_position()?;
        evict_cached_pages(&segment.file);
        Ok(())
    }

    /// Continues the last segment if it is not full, so that a restart loop evicts nothing. None of its
    /// bytes is removed, damaged or not.
    fn open_segment(&mut self) -> io::Result<Segment> {
        let segments = list_segments(&self.directory)?;
        let index = segments.last().map_or(0, |(index, _)| index + 1);
        let is_last_segment_current = index >= self.min_new_index;
        self.min_new_index = self.min_new_index.max(index);
        if let Some((_, path)) = segments.last().filter(|_| is_last_segment_current)
            && let Ok(bytes) = read_segment(path)
            && (bytes.len() as u64) < self.segment_bytes
            && has_supported_version(&bytes)
        {
            let mut file = File::options().write(true).open(path)?;
            file.seek(SeekFrom::End(0))?;
            if bytes.last().is_some_and(|&byte| byte != b'\n') {
                file.write_all(b"\n")?;
            }
            return Ok(Segment { valid_bytes: file.stream_position()?, file, path: path.clone() });
        }
        for (_, path) in segments.iter().rev().skip(MAX_SEGMENT_COUNT - 1) {
            fs::remove_file(path)?;
        }
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
        let path = self.directory.join(format!("{:08}.jsonl", self.min_new_index));
        let file = File::create_new(&path)?;
        self.min_new_index += 1;
        for directory in self.directory.ancestors().take(3) {
            File::open(directory)?.sync_all()?;
        }
        Ok(Segment { file, path, valid_bytes: 0 })
    }
}

pub(super) fn get_stream_directory(state_directory: &Path, stream: EventStream) -> PathBuf {
    state_directory.join("events").join(stream.to_string())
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

pub(super) fn read_segment(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        // The writer has just evicted it.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tempfile::TempDir;

    use super::super::entry::{Entry, EventKind, Fields};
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
        let mut lines = Vec::new();
        super::super::lines::append_row(&mut lines, &entry.to_row());
        writer.append_lines(&lines).unwrap();
    }

    fn read_sequences(directory: &TempDir) -> anyhow::Result<Vec<u64>> {
        Ok(read_rows(directory, None)?.into_iter().flatten().collect())
    }

    /// Returns each row's sequence number, or `None` for a gap.
    fn read_rows(directory: &TempDir, flow: Option<&str>) -> anyhow::Result<Vec<Option<u64>>> {
        let mut sequences = Vec::new();
        let mut next = Some(EventCursor::default());
        while let Some(cursor) = next {
            let query = EventQuery {
                flow: flow.map(str::to_owned),
                cursor,
                ..EventQuery::new(EventStream::Trips)
            };
            let page = read_event_page(directory.path(), &query, 2)?;
            for row in page.rows {
                assert_eq!(row.event == EventKind::Gap, row.sequence.is_none());
                sequences.push(row.sequence);
            }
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
        for (since_s, expected) in [(0, &[EventKind::Gap][..]), (1, &[])] {
            let since = jiff::Timestamp::from_second(since_s).ok();
            let query =
                EventQuery { since, is_failure_only: true, ..EventQuery::new(EventStream::Trips) };
            let rows = read_event_page(directory.path(), &query, 1).unwrap().rows;
            let evictions = rows.iter().filter(|row| row.detail.contains("are missing"));
            assert_eq!(Vec::from_iter(evictions.map(|row| row.event)), expected);
        }
    }

    #[test]
    fn rows_after_the_deletion_of_the_open_segment_are_stored() {
        let directory = TempDir::new().unwrap();
        let mut writer = create_writer(&directory);
        append_row(&mut writer, 0);
        fs::remove_file(directory.path().join("events/trips/00000000.jsonl")).unwrap();
        append_row(&mut writer, 1);
        assert_eq!(read_rows(&directory, None).unwrap(), [Some(1)]);
    }

    #[test]
    fn truncated_missing_or_erased_part_of_a_finished_segment_is_a_gap() {
        let directory = TempDir::new().unwrap();
        let (bytes, path, rows) = create_segment(&directory);
        let row = &bytes[rows[0].start..=rows[0].end];
        let full = [HEADER_LINE, &row.repeat(SEGMENT_BYTES as usize / row.len() + 1)].concat();
        for name in ["00000000.jsonl", "00000001.jsonl"] {
            fs::write(path.with_file_name(name), &full).unwrap();
        }
        append_row(&mut create_writer(&directory), 1);
        assert_eq!(read_rows(&directory, Some("another flow")).unwrap(), []);
        let path = path.with_file_name("00000001.jsonl");
        let erased = [&full[..full.len() - 512], &[0xff; 512]].concat();
        for damaged in [&full[..HEADER_LINE.len() + row.len()], &[], &erased] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(read_rows(&directory, Some("another flow")).unwrap(), [None]);
        }
        fs::remove_file(path).unwrap();
        assert_eq!(read_rows(&directory, Some("another flow")).unwrap(), [None]);
    }

    /// Returns a segment with the rows 0 to 11, its path, and the byte range of each row's JSON.
    fn create_segment(directory: &TempDir) -> (Vec<u8>, PathBuf, Vec<Range<usize>>) {
        let mut writer = create_writer(directory);
        (0..12).for_each(|sequence| append_row(&mut writer, sequence));
        let path = directory.path().join("events/trips/00000000.jsonl");
        let bytes = fs::read(&path).unwrap();
        let line_ends: Vec<_> = (0..bytes.len()).filter(|&index| bytes[index] == b'\n').collect();
        (bytes, path, line_ends.windows(2).map(|ends| ends[0] + 1..ends[1]).collect())
    }

    #[test]
    fn zeroed_sector_at_any_offset_leaves_the_intact_rows_and_one_gap() {
        let directory = TempDir::new().unwrap();
        let (original, path, rows) = create_segment(&directory);
        for start in 0..original.len() {
            let (mut bytes, end) = (original.clone(), original.len().min(start + 512));
            bytes[start..end].fill(0);
            fs::write(&path, &bytes).unwrap();
            let earlier = (0..).zip(&rows).filter(|(_, row)| row.end <= start);
            let later = (0..).zip(&rows).filter(|(_, row)| row.start >= end);
            let mut expected: Vec<_> = earlier.map(|(sequence, _)| Some(sequence)).collect();
            expected.push(None);
            expected.extend(later.map(|(sequence, _)| Some(sequence)));
            assert_eq!(read_rows(&directory, None).unwrap(), expected, "offset {start}");
            if start % 512 == 0 {
                assert_eq!(read_rows(&directory, Some("another flow")).unwrap(), [None]);
                append_row(&mut create_writer(&directory), 12);
                expected.push(Some(12));
                assert_eq!(read_rows(&directory, None).unwrap(), expected, "offset {start}");
                assert!(fs::read(&path).unwrap().starts_with(&bytes));
            }
        }
    }

    #[test]
    fn changed_digit_is_a_gap() {
        let directory = TempDir::new().unwrap();
        let (bytes, path, _) = create_segment(&directory);
        let text = String::from_utf8(bytes).unwrap().replace("\"sequence\":2,", "\"sequence\":3,");
        fs::write(path, text).unwrap();
        let expected: Vec<_> =
            (0..12).map(|sequence| (sequence != 2).then_some(sequence)).collect();
        assert_eq!(read_rows(&directory, None).unwrap(), expected);
    }

    #[test]
    fn segment_without_checksums_is_read_and_continued() {
        let directory = TempDir::new().unwrap();
        let (_, path, _) = create_segment(&directory);
        let row = r#"{"time":"2027-01-08T04:00:00Z","event":"accepted","source":"scada","flow":"trip","destination":null,"sequence":7,"age_us":null,"bound_us":40000,"network_version":1,"detail":""}"#;
        fs::write(path, format!("{{\"format_version\":1}}\n{row}\n")).unwrap();
        append_row(&mut create_writer(&directory), 8);
        assert_eq!(read_rows(&directory, None).unwrap(), [Some(7), Some(8)]);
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
