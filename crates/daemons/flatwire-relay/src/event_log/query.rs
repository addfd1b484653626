//! Reading the stored events, one page at a time.

use std::path::Path;

use anyhow::{Context, ensure};
pub use flatwire_management::{EventCursor, EventPage, EventQuery};
use jiff::Timestamp;

use super::entry::{EventKind, EventRow, EventStream};
use super::lines::{HEADER_LINE, has_supported_version, parse_row, split_lines};
use super::run_marker::RunMarker;
use super::segments::{SEGMENT_BYTES, get_stream_directory, list_segments, read_segment};

fn read_write_time(path: &Path) -> Option<Timestamp> {
    path.metadata().and_then(|metadata| metadata.modified()).ok()?.try_into().ok()
}

/// Returns the start of the first segment that was written to at or after `since`, if there is one.
pub(super) fn find_start_cursor(
    state_directory: &Path,
    stream: EventStream,
    since: Timestamp,
) -> std::io::Result<Option<EventCursor>> {
    let mut segments = list_segments(&get_stream_directory(state_directory, stream))?.into_iter();
    let first = segments.find(|(_, path)| read_write_time(path).is_none_or(|time| time >= since));
    Ok(first.map(|(segment_index, _)| EventCursor { segment_index, offset_bytes: 0 }))
}

/// Returns a gap with `detail` for rows that were lost after the row `previous` and until `latest`,
/// if that time overlaps the query's.
fn describe_loss(
    query: &EventQuery,
    detail: String,
    previous: Option<&EventRow>,
    latest: Option<Timestamp>,
) -> Option<EventRow> {
    let earliest = previous.map(|row| row.time);
    let is_selected =
        query.overlaps(earliest.unwrap_or(Timestamp::MIN), latest.unwrap_or(Timestamp::MAX));
    is_selected.then(|| EventRow {
        time: earliest.or(latest).unwrap_or_default(),
        event: EventKind::Gap,
        network_version: previous.map_or(0, |row| row.network_version),
        detail,
        ..EventRow::default()
    })
}

/// Reads about `max_row_count` matching rows from one segment. The relay may be running.
/// Each damaged or missing part yields one [`EventKind::Gap`].
pub fn read_event_page(
    state_directory: &Path,
    query: &EventQuery,
    max_row_count: usize,
) -> anyhow::Result<EventPage> {
    let stored_until = RunMarker::new(state_directory).read_time();
    let (rows, next) = read_rows(state_directory, query, max_row_count)?;
    Ok(EventPage { rows, next, stored_until })
}

fn read_rows(
    state_directory: &Path,
    query: &EventQuery,
    max_row_count: usize,
) -> anyhow::Result<(Vec<EventRow>, Option<EventCursor>)> {
    let directory = get_stream_directory(state_directory, query.stream);
    let segments = list_segments(&directory).with_context(|| directory.display().to_string())?;
    let mut segments =
        segments.into_iter().skip_while(|(index, _)| *index < query.cursor.segment_index);
    let Some((segment_index, path)) = segments.next() else { return Ok((Vec::new(), None)) };
    let is_finished = segments.next().is_some();
    let next =
        is_finished.then_some(EventCursor { segment_index: segment_index + 1, offset_bytes: 0 });
    // Reports are frequent, so they skip the old segments. An export also finds rows from before a step of the clock.
    let is_report = query.is_failure_only || query.stream == EventStream::Circuits;
    if is_report
        && query.since.zip(read_write_time(&path)).is_some_and(|(since, time)| time < since)
    {
        return Ok((Vec::new(), next));
    }
    let bytes = read_segment(&path).with_context(|| path.display().to_string())?;
    ensure!(
        has_supported_version(&bytes),
        "{}: unsupported format_version; this release reads version 1",
        path.display()
    );
    let name = path.file_name().unwrap_or_default().display();
    let describe_damage = |start, end| format!("bytes {start} to {end} of {name} are damaged");
    let is_continued = segment_index == query.cursor.segment_index;
    let mut offset_bytes = if is_continued { query.cursor.offset_bytes } else { 0 };
    let (mut rows, mut previous, mut damage_start) = (Vec::new(), None, None);
    // The segments before the first one were evicted. That is no loss for an export, but makes a report's counts incomplete.
    if !is_continued
        && (is_report || (query.cursor.segment_index, query.cursor.offset_bytes) != (0, 0))
    {
        let detail = format!("segments before {name} are missing");
        let latest = split_lines(&bytes).find_map(parse_row).map(|row| row.time);
        rows.extend(describe_loss(query, detail, None, latest));
    }
    for line in split_lines(bytes.get(offset_bytes..).unwrap_or_default()) {
        if let Some(row) = parse_row(line) {
            rows.extend(damage_start.take().and_then(|start| {
                let detail = describe_damage(start, offset_bytes);
                describe_loss(query, detail, previous.as_ref(), Some(row.time))
            }));
            // A page starts with an intact row that is no gap, so that a gap has a start time.
            if rows.len() >= max_row_count && row.event != EventKind::Gap {
                return Ok((rows, Some(EventCursor { segment_index, offset_bytes })));
            }
            let previous_time = previous.as_ref().map(|row: &EventRow| row.time);
            rows.extend(query.matches(&row, previous_time).then(|| row.clone()));
            previous = Some(row);
        } else if offset_bytes > 0 || line.trim_ascii() != HEADER_LINE.trim_ascii() {
            damage_start.get_or_insert(offset_bytes);
        }
        offset_bytes += line.len();
    }
    // Only the last segment may end in a part of a row, and no text has the byte of erased flash.
    let tail = bytes.get(offset_bytes..).unwrap_or_default();
    if (is_finished && !tail.is_empty()) || tail.contains(&0xff) {
        damage_start.get_or_insert(offset_bytes);
    }
    let is_truncated = is_finished && (bytes.len() as u64) < SEGMENT_BYTES;
    let detail = (damage_start.map(|start| describe_damage(start, bytes.len())))
        .or_else(|| is_truncated.then(|| format!("{name} is truncated to {} bytes", bytes.len())));
    rows.extend(
        detail
            .and_then(|text| describe_loss(query, text, previous.as_ref(), read_write_time(&path))),
    );
    Ok((rows, next))
}
