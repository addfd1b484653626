//! The thread that stores events, so that the disk never delays a message.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use flatwire_management::RECENT_FAILURE_WINDOW_NS;
use flatwire_model::Network;
use jiff::Timestamp;
use strum::VariantArray;

use super::entry::{Entry, EventKind, EventStream, Fields};
use super::lines::append_row;
use super::padding::WritePadding;
use super::recent_failures::RecentFailures;
use super::run_marker::RunMarker;
use super::segments::SegmentWriter;
use super::stored_circuits::{CircuitNames, read_supervised_circuits};
use super::stored_failures::{StartTime, read_stored_failures};
use crate::faults::set_fault;

/// The thread wakes at this interval whatever the load. A crash loses at most the last one.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// Most entries of one stream that wait for the disk.
const MAX_QUEUED_ENTRY_COUNT: usize = 131_072;
/// The capacity that a batch keeps for the next round.
const RETAINED_LINE_BYTES: usize = 1 << 20;
/// The disk counts as hung after this many calls of `check_progress` during one round of writes.
const MAX_UNANSWERED_CHECK_COUNT: u32 = 5;
const FAULT_RESOURCE: &str = "event log";

/// The events of one stream since the writer's last round.
#[derive(Default)]
struct Batch {
    /// The rows of the earliest events, which the event loop has formatted.
    lines: Vec<u8>,
    /// The later events.
    entries: VecDeque<Entry>,
    /// The events in both.
    event_count: usize,
    /// The network of the first event that found no room, and the number of such events.
    dropped: Option<(Arc<Network>, u64)>,
}

impl Batch {
    /// Moves the first of `entries` to `lines`. Returns whether there was one.
    fn format_row(&mut self) -> bool {
        self.entries.pop_front().map(|entry| append_row(&mut self.lines, &entry.to_row())).is_some()
    }

    /// Formats all events. A gap stands for the dropped ones.
    fn format_rows(&mut self) {
        if let Some((network, count)) = self.dropped.take() {
            self.entries.push_back(create_gap(&network, format!("{count} events are missing")));
        }
        while self.format_row() {}
    }

    /// Empties the batch, and keeps the memory that a storm needs.
    fn clear(&mut self) {
        self.lines.clear();
        self.lines.shrink_to(RETAINED_LINE_BYTES);
        self.entries.shrink_to(RETAINED_LINE_BYTES / size_of::<Entry>());
        self.event_count = 0;
    }
}

/// Creates the entry for events that were lost between the preceding entry and now.
fn create_gap(network: &Arc<Network>, detail: String) -> Entry {
    let fields = Fields { detail, ..Fields::default() };
    Entry { time: Timestamp::now(), network: network.clone(), event: EventKind::Gap, fields }
}

/// The entries that wait for the writer thread, indexed by [`EventStream`].
#[derive(Clone, Default)]
pub(crate) struct EntryQueue {
    batches: Arc<[Mutex<Batch>; EventStream::VARIANTS.len()]>,
    /// The calls of `check_progress` since the writer last finished a round.
    unanswered_check_count: Arc<AtomicU32>,
    /// The size to which each round of writes is padded.
    pub(super) padded_bytes: Arc<AtomicU32>,
    /// The failed trips and the supervised circuits of earlier runs, once the writer has read them.
    earlier_runs: Arc<Mutex<Option<(RecentFailures, CircuitNames)>>>,
}

impl EntryQueue {
    /// Raises the fault if a call to the disk does not return. Call it once a second. Unlike a
    /// clock, the count of calls does not advance while the whole process is paused.
    pub(super) fn check_progress(&self) {
        if self.unanswered_check_count.fetch_add(1, Ordering::Relaxed) >= MAX_UNANSWERED_CHECK_COUNT
        {
            let cause = format!("a write has not returned for {MAX_UNANSWERED_CHECK_COUNT} s");
            set_fault(FAULT_RESOURCE, Some(cause));
        }
    }

    pub(super) fn take_earlier_runs(&self) -> Option<(RecentFailures, CircuitNames)> {
        self.earlier_runs.lock().expect("no thread panics while it holds the lock").take()
    }

    pub(super) fn push_entry(&self, stream: EventStream, entry: Entry) {
        let mut batch = self.lock_batch(stream);
        if batch.event_count < MAX_QUEUED_ENTRY_COUNT {
            batch.event_count += 1;
            batch.entries.push_back(entry);
        } else {
            batch.dropped.get_or_insert((entry.network, 0)).1 += 1;
        }
    }

    /// Formats one waiting entry, which spares the writer thread that work. Returns whether there was one.
    pub(super) fn format_row(&self) -> bool {
        EventStream::VARIANTS.iter().any(|&stream| self.lock_batch(stream).format_row())
    }

    #[cfg(test)]
    pub(super) fn take_entries(&self, stream: EventStream) -> Vec<Entry> {
        std::mem::take(&mut *self.lock_batch(stream)).entries.into()
    }

    fn lock_batch(&self, stream: EventStream) -> MutexGuard<'_, Batch> {
        self.batches[stream as usize].lock().expect("no thread panics while it holds a batch")
    }
}

/// Dropping it stores the queued entries and stops the thread.
pub(crate) struct WriterGuard {
    stop: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for WriterGuard {
    fn drop(&mut self) {
        let _ = self.stop.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Starts the thread that moves entries from the returned queue to `state_directory`. It first reads
/// the failed trips and the circuits that are stored there. `now_ns` is on the clock of the [`super::Recorder`].
pub(crate) fn start_writer(
    now_ns: u64,
    state_directory: &Path,
    network: &Arc<Network>,
) -> std::io::Result<(EntryQueue, WriterGuard)> {
    let queue = EntryQueue::default();
    let marker = RunMarker::new(state_directory);
    let has_lost_events = marker.is_set();
    if let Some(stored_until) = marker.read_time() {
        for &stream in EventStream::VARIANTS {
            let detail = "events may be missing: the relay stopped before it had stored them all";
            let mut gap = create_gap(network, detail.to_owned());
            if stream == EventStream::Circuits {
                gap.fields.age_ns =
                    u64::try_from(gap.time.duration_since(stored_until).as_nanos()).ok();
            }
            queue.push_entry(stream, gap);
        }
    }
    let unanswered_check_count = queue.unanswered_check_count.clone();
    let create_writer = |&stream| StreamWriter {
        stream,
        queue: queue.clone(),
        segments: SegmentWriter::new(state_directory, stream),
        batch: Batch::default(),
    };
    let mut writers: Vec<_> = EventStream::VARIANTS.iter().map(create_writer).collect();
    let directory = state_directory.display().to_string();
    let start = StartTime { wall_time: Timestamp::now(), monotonic_ns: now_ns };
    let (state_directory, network) = (state_directory.to_owned(), network.clone());
    let (earlier_runs, padded_bytes) = (queue.earlier_runs.clone(), queue.padded_bytes.clone());
    let (stop, stop_receiver) = mpsc::channel();
    let thread = thread::Builder::new().name("event-log".to_owned()).spawn(move || {
        let (mut is_running, mut marker_result) = (true, marker.set());
        let report_progress = || unanswered_check_count.store(0, Ordering::Relaxed);
        let mut failures = read_stored_failures(&state_directory, &network, start, report_progress);
        if has_lost_events {
            failures.add_gap(now_ns + RECENT_FAILURE_WINDOW_NS);
        }
        let circuits = read_supervised_circuits(&state_directory, &network, report_progress)
            .inspect_err(|error| tracing::warn!("cannot read the circuits' states: {error:#}"));
        *earlier_runs.lock().expect("no thread panics while it holds the lock") =
            Some((failures, circuits.unwrap_or_default()));
        let mut padding = WritePadding::new(&state_directory);
        while is_running {
            is_running =
                stop_receiver.recv_timeout(SYNC_INTERVAL) == Err(RecvTimeoutError::Timeout);
            let round_time = SystemTime::now();
            let results = Vec::from_iter(writers.iter_mut().map(StreamWriter::store_entries));
            // The rows of the circuits do not follow the load, and so need no sync in the other rounds.
            let padded_results = &results[..EventStream::Circuits as usize];
            padding.pad_round(
                padded_bytes.load(Ordering::Relaxed),
                padded_results.iter().flatten().copied(),
            );
            let errors = results.into_iter().filter_map(Result::err);
            let describe_error =
                |error: &std::io::Error| format!("cannot write to {directory}: {error}");
            let causes: Vec<_> = errors.map(|error| describe_error(&error)).collect();
            report_progress();
            marker_result = match is_running || !causes.is_empty() {
                // An operator may have moved or deleted the directory.
                true if marker_result.is_ok() && marker.is_set() => Ok(()),
                true => marker.set(),
                false => marker.clear(),
            };
            if is_running && causes.is_empty() {
                // A failure only lengthens the gap after a crash.
                let _ = marker.write_time(round_time);
            }
            let marker_cause = marker_result.as_ref().err().map(describe_error);
            set_fault(FAULT_RESOURCE, causes.into_iter().next().or(marker_cause));
        }
    })?;
    Ok((queue, WriterGuard { stop, thread: Some(thread) }))
}

struct StreamWriter {
    stream: EventStream,
    queue: EntryQueue,
    segments: SegmentWriter,
    /// Empty, or the rows of a failed write, which are retried before any later ones.
    batch: Batch,
}

impl StreamWriter {
    /// Returns the number of stored bytes.
    fn store_entries(&mut self) -> std::io::Result<usize> {
        let retried_bytes = self.store_batch()?;
        std::mem::swap(&mut self.batch, &mut self.queue.lock_batch(self.stream));
        self.batch.format_rows();
        Ok(retried_bytes + self.store_batch()?)
    }

    fn store_batch(&mut self) -> std::io::Result<usize> {
        let byte_count = self.batch.lines.len();
        self.segments.append_lines(&self.batch.lines)?;
        self.batch.clear();
        Ok(byte_count)
    }
}

#[cfg(test)]
mod tests;
