use std::fs;

use tempfile::TempDir;

use super::super::{EventQuery, read_event_page};
use super::*;
use crate::faults::list_faults;

fn create_entry(time: Timestamp) -> Entry {
    Entry { time, network: Arc::default(), event: EventKind::Accepted, fields: Fields::default() }
}

fn read_events(directory: &TempDir, since: Option<Timestamp>) -> Vec<EventKind> {
    let query = EventQuery { since, ..EventQuery::new(EventStream::Trips) };
    let page = read_event_page(directory.path(), &query, usize::MAX).unwrap();
    page.rows.iter().map(|row| row.event).collect()
}

/// Starts a writer, gives it one entry, and stops it.
fn run_writer(directory: &TempDir) {
    let (queue, _guard) = start_writer(0, directory.path(), &Arc::default()).unwrap();
    queue.push_entry(EventStream::Trips, create_entry(Timestamp::now()));
}

fn wait_for_marker(directory: &TempDir) {
    let marker = RunMarker::new(directory.path());
    let mut attempts = (0..6_000).inspect(|_| thread::sleep(Duration::from_millis(10)));
    assert!(attempts.any(|_| marker.is_set()), "the run marker is missing after 60 s");
}

/// The fault belongs to the process, so one test covers all that set it.
#[test]
fn unstored_rows_leave_a_gap_and_a_hung_write_is_a_fault() {
    use EventKind::{Accepted, Gap};
    let directory = TempDir::new().unwrap();
    run_writer(&directory);
    run_writer(&directory);
    assert_eq!(read_events(&directory, None), [Accepted, Accepted]);
    let [stream_path, moved_path] =
        ["events/trips", "moved"].map(|name| directory.path().join(name));
    fs::rename(&stream_path, &moved_path).unwrap();
    fs::write(&stream_path, "").unwrap();
    run_writer(&directory);
    fs::remove_file(&stream_path).unwrap();
    fs::rename(&moved_path, &stream_path).unwrap();
    run_writer(&directory);
    assert_eq!(read_events(&directory, None), [Accepted, Accepted, Gap, Accepted]);

    let (_, guard) = start_writer(0, directory.path(), &Arc::default()).unwrap();
    wait_for_marker(&directory);
    fs::rename(directory.path().join("events"), &moved_path).unwrap();
    wait_for_marker(&directory);
    drop(guard);

    let has_fault = || list_faults().iter().any(|fault| fault.resource == FAULT_RESOURCE);
    let queue = EntryQueue::default();
    (0..MAX_UNANSWERED_CHECK_COUNT).for_each(|_| queue.check_progress());
    assert!(!has_fault());
    queue.check_progress();
    assert!(has_fault());
}

#[test]
fn overflow_gap_covers_the_time_of_the_dropped_entries() {
    let directory = TempDir::new().unwrap();
    let entries = [create_entry(Timestamp::UNIX_EPOCH)].into();
    let mut batch = Batch { entries, dropped: Some((Arc::default(), 1)), ..Batch::default() };
    batch.format_rows();
    let mut segments = SegmentWriter::new(directory.path(), EventStream::Trips);
    segments.append_lines(&batch.lines).unwrap();
    assert_eq!(read_events(&directory, Timestamp::from_second(60).ok()), [EventKind::Gap]);
}
