//! Reading the stored events, one page at a time.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, ensure};
pub use flatwire_management::{EventCursor, EventPage, EventQuery};
use jiff::Timestamp;

use super::entry::{EventKind, EventRow};
use super::lines::{HEADER_LINE, has_supported_version, parse_row, split_lines};
use super::segments::{get_stream_directory, list_segments, read_segment};

/// Returns the row for the damaged `bytes` of the segment at `path`, if the time between the
/// intact rows around them overlaps the query's.
fn describe_damage(
    query: &EventQuery,
    path: &Path,
    bytes: Range<usize>,
    [previous, next]: [Option<&EventRow>; 2],
) -> Option<EventRow> {
    let write_time = path.metadata().and_then(|metadata| metadata.modified()).ok();
    let latest = next.map(|row| row.time).or_else(|| write_time?.try_into().ok());
    let earliest = previous.map(|row| row.time);
    let is_selected =
        query.overlaps(earliest.unwrap_or(Timestamp::MIN), latest.unwrap_or(Timestamp::MAX));
    let (name, Range { start, end }) = (path.file_name()?.display(), bytes);
    is_selected.then(|| EventRow {
        time: earliest.or(latest).unwrap_or_default(),
        event: EventKind::Gap,
        network_version: previous.or(next).map_or(0, |row| row.network_version),
        detail: format!("bytes {start} to {end} of {name} are damaged"),
        ..EventRow::default()
    })
}

/// Reads about `max_row_count` matching rows from one segment. The relay may be running.
/// Each damaged part yields one [`EventKind::Gap`].
pub fn read_event_page(
    state_directory: &Path,
    query: &EventQuery,
    max_row_count: usize,
) -> anyhow::Result<EventPage> {
    let directory = get_stream_directory(state_directory, query.stream);
    let segments = list_segments(&directory).with_context(|| directory.display().to_string())?;
    let segment = segments.into_iter().find(|(index, _)| *index >= query.cursor.segment_index);
    let Some((segment_index, path)) = segment else { return Ok(EventPage::default()) };
    let bytes = read_segment(&path).with_context(|| path.display().to_string())?;
    ensure!(
        has_supported_version(&bytes),
        "{}: unsupported format_version; this release reads version 1",
        path.display()
    );
    let is_continued = segment_index == query.cursor.segment_index;
    let mut offset_bytes = if is_continued { query.cursor.offset_bytes } else { 0 };
    let (mut rows, mut previous, mut damage_start) = (Vec::new(), None, None);
    for line in split_lines(bytes.get(offset_bytes..).unwrap_or_default()) {
        if let Some(row) = parse_row(line) {
            rows.extend(damage_start.take().and_then(|start| {
                describe_damage(query, &path, start..offset_bytes, [previous.as_ref(), Some(&row)])
            }));
            // A page starts with an intact row, so that a gap after it has a start time.
            if rows.len() >= max_row_count {
                let next = Some(EventCursor { segment_index, offset_bytes });
                return Ok(EventPage { rows, next });
            }
            rows.extend(query.matches(&row).then(|| row.clone()));
            previous = Some(row);
        } else if offset_bytes > 0 || line.trim_ascii() != HEADER_LINE.trim_ascii() {
            damage_start.get_or_insert(offset_bytes);
        }
        offset_bytes += line.len();
    }
    rows.extend(damage_start.and_then(|start| {
        describe_damage(query, &path, start..offset_bytes, [previous.as_ref(), None])
    }));
    let next = Some(EventCursor { segment_index: segment_index + 1, offset_bytes: 0 });
    Ok(EventPage { rows, next })
}
