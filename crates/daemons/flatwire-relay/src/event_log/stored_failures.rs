//! Reads the failed trips of a relay's earlier runs from its event log.

use std::path::Path;

use flatwire_management::{FailureKind, RECENT_FAILURE_WINDOW_NS};
use flatwire_model::Network;
use jiff::{SignedDuration, Timestamp};

use super::entry::{EventKind, EventRow, EventStream};
use super::query::{EventQuery, find_start_cursor, read_event_page};
use super::recent_failures::RecentFailures;
use super::segments::{get_stream_directory, list_segments};

const PAGE_ROW_COUNT: usize = 16_384;

/// The start of the relay on its wall clock, which dates the rows, and on its monotonic clock.
#[derive(Clone, Copy)]
pub(super) struct StartTime {
    pub wall_time: Timestamp,
    pub monotonic_ns: u64,
}

impl StartTime {
    /// Returns when a row of `time` leaves the window. One from the future counts from the start.
    fn compute_expiry_ns(self, time: Timestamp) -> u64 {
        let age_ns = self.wall_time.duration_since(time).as_nanos().clamp(0, u64::MAX.into());
        self.monotonic_ns + RECENT_FAILURE_WINDOW_NS.saturating_sub(age_ns as u64)
    }
}

/// Counts the failures in the window before `start`, and calls `report_progress` after each page.
/// The log must not have rows of the present run yet. Whatever cannot be read becomes a gap.
pub(super) fn read_stored_failures(
    state_directory: &Path,
    network: &Network,
    start: StartTime,
    report_progress: impl Fn(),
) -> RecentFailures {
    let mut failures = RecentFailures::default();
    let since = start.wall_time - SignedDuration::from_nanos(RECENT_FAILURE_WINDOW_NS as i64);
    let stream = EventStream::Trips;
    let mut read_pages = || -> anyhow::Result<()> {
        // Every run records its start in this stream.
        let changes_directory = get_stream_directory(state_directory, EventStream::Changes);
        if !list_segments(&changes_directory)?.is_empty() {
            failures.restart_expiry_ns = start.compute_expiry_ns(start.wall_time);
        }
        let mut cursor = find_start_cursor(state_directory, stream, since)?;
        while let Some(page_cursor) = cursor {
            let query =
                EventQuery { since: Some(since), cursor: page_cursor, ..EventQuery::new(stream) };
            let page = read_event_page(state_directory, &query, PAGE_ROW_COUNT)?;
            page.rows.into_iter().for_each(|row| count_row(&mut failures, network, start, row));
            cursor = page.next;
            report_progress();
        }
        Ok(())
    };
    if let Err(error) = read_pages() {
        tracing::warn!("cannot count the failed trips in the event log: {error:#}");
        failures.add_gap(start.compute_expiry_ns(start.wall_time));
    }
    failures
}

fn count_row(failures: &mut RecentFailures, network: &Network, start: StartTime, row: EventRow) {
    use EventKind::{Gap, NotDelivered, Rejected, Unconfirmed};
    let expiry_ns = start.compute_expiry_ns(row.time);
    let source = row.source.and_then(|name| network.find_endpoint(&name));
    match (row.event, row.counted_as, source.zip(row.flow)) {
        (_, Some(FailureKind::Nothing), _) => {}
        _ if row.repeat_count.is_some() => {}
        (_, Some(kind), Some(flow)) => failures.count_failure(expiry_ns, flow, kind, row.sequence),
        // A gap for damaged rows has the time of the row before them, which may precede the window.
        (Gap, ..) if expiry_ns == start.monotonic_ns => {
            failures.add_gap(start.compute_expiry_ns(start.wall_time));
        }
        // These also are the rows that count further rejections, and the rows of earlier releases.
        (Gap | Rejected | NotDelivered | Unconfirmed, ..) => failures.add_gap(expiry_ns),
        _ => {}
    }
}
