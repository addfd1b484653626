//! Reading the stored events, one page at a time.

use std::path::Path;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::entry::{EventRow, EventStream};
use super::segments::{
    get_stream_directory, has_supported_version, list_segments, read_complete_lines,
};

/// A position in a stream. The default value precedes every row.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct EventCursor {
    segment_index: u64,
    line_index: usize,
}

/// Selects the rows from `cursor` on that match every filter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventQuery {
    pub stream: EventStream,
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
    pub flow: Option<String>,
    pub cursor: EventCursor,
}

/// Rows in the order in which they were stored.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct EventPage {
    /// May be empty before the end of the stream.
    pub rows: Vec<EventRow>,
    /// `None` at the end of the stream.
    pub next: Option<EventCursor>,
}

impl EventQuery {
    fn matches(&self, row: &EventRow) -> bool {
        self.since.is_none_or(|since| row.time >= since)
            && self.until.is_none_or(|until| row.time < until)
            && (self.flow.is_none() || self.flow == row.flow)
    }
}

/// Reads up to `max_row_count` matching rows from one segment. The relay may be running.
pub fn read_event_page(
    state_directory: &Path,
    query: &EventQuery,
    max_row_count: usize,
) -> anyhow::Result<EventPage> {
    let directory = get_stream_directory(state_directory, query.stream);
    let segments = list_segments(&directory).with_context(|| directory.display().to_string())?;
    let segment = segments.into_iter().find(|(index, _)| *index >= query.cursor.segment_index);
    let Some((segment_index, path)) = segment else { return Ok(EventPage::default()) };
    let lines = read_complete_lines(&path).with_context(|| path.display().to_string())?;
    ensure!(
        has_supported_version(&lines),
        "{}: unsupported format_version; this release reads version 1",
        path.display()
    );
    let first_line_index = if segment_index == query.cursor.segment_index {
        query.cursor.line_index.max(1)
    } else {
        1
    };
    let mut rows = Vec::new();
    for (line_index, line) in
        lines.split_inclusive(|&byte| byte == b'\n').enumerate().skip(first_line_index)
    {
        if rows.len() == max_row_count {
            return Ok(EventPage { rows, next: Some(EventCursor { segment_index, line_index }) });
        }
        let row = serde_json::from_slice(line)
            .with_context(|| format!("{}, line {}", path.display(), line_index + 1))?;
        if query.matches(&row) {
            rows.push(row);
        }
    }
    Ok(EventPage {
        rows,
        next: Some(EventCursor { segment_index: segment_index + 1, line_index: 0 }),
    })
}
