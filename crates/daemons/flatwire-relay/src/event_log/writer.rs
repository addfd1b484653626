//! The thread that stores events, so that the disk never delays a message.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use strum::VariantArray;

use super::entry::{Entry, EventKind, EventStream, Fields};
use super::segments::SegmentWriter;
use crate::faults::set_fault;

/// The thread wakes at this interval whatever the load. A crash loses at most the last one.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// Most entries of one stream that wait for the disk.
const MAX_QUEUED_ENTRY_COUNT: usize = 131_072;

#[derive(Default)]
struct Batch {
    entries: Vec<Entry>,
    dropped_count: u64,
}

impl Batch {
    fn into_entries(mut self) -> Vec<Entry> {
        if let Some(last) = self.entries.last().filter(|_| self.dropped_count > 0) {
            let fields = Fields {
                detail: format!("{} events are missing", self.dropped_count),
                ..Fields::default()
            };
            self.entries.push(Entry {
                time: last.time,
                network: last.network.clone(),
                event: EventKind::Gap,
                fields,
            });
        }
        self.entries
    }
}

/// The entries that wait for the writer thread, indexed by [`EventStream`].
#[derive(Clone, Default)]
pub(crate) struct EntryQueue(Arc<[Mutex<Batch>; EventStream::VARIANTS.len()]>);

impl EntryQueue {
    pub(super) fn push_entry(&self, stream: EventStream, entry: Entry) {
        let mut batch = self.lock_batch(stream);
        match batch.entries.len() {
            MAX_QUEUED_ENTRY_COUNT.. => batch.dropped_count += 1,
            _ => batch.entries.push(entry),
        }
    }

    fn take_entries(&self, stream: EventStream) -> Vec<Entry> {
        let batch = std::mem::take(&mut *self.lock_batch(stream));
        batch.into_entries()
    }

    fn lock_batch(&self, stream: EventStream) -> MutexGuard<'_, Batch> {
        self.0[stream as usize].lock().expect("no thread panics while it holds a batch")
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

/// Starts the thread that moves entries from the returned queue to `state_directory`.
pub(crate) fn start_writer(state_directory: &Path) -> std::io::Result<(EntryQueue, WriterGuard)> {
    let queue = EntryQueue::default();
    let create_writer = |&stream| StreamWriter {
        stream,
        queue: queue.clone(),
        segments: SegmentWriter::new(state_directory, stream),
        unwritten_entries: Vec::new(),
    };
    let mut writers: Vec<_> = EventStream::VARIANTS.iter().map(create_writer).collect();
    let directory = state_directory.display().to_string();
    let (stop, stop_receiver) = mpsc::channel();
    let thread = thread::Builder::new().name("event-log".to_owned()).spawn(move || {
        let mut is_running = true;
        while is_running {
            is_running =
                stop_receiver.recv_timeout(SYNC_INTERVAL) == Err(RecvTimeoutError::Timeout);
            let errors = writers.iter_mut().filter_map(|writer| writer.store_entries().err());
            let causes: Vec<_> =
                errors.map(|error| format!("cannot write to {directory}: {error}")).collect();
            set_fault("event log", causes.first());
        }
    })?;
    Ok((queue, WriterGuard { stop, thread: Some(thread) }))
}

struct StreamWriter {
    stream: EventStream,
    queue: EntryQueue,
    segments: SegmentWriter,
    /// The entries of a failed write, which are retried before any later ones.
    unwritten_entries: Vec<Entry>,
}

impl StreamWriter {
    fn store_entries(&mut self) -> std::io::Result<()> {
        self.segments.append_rows(&self.unwritten_entries)?;
        self.unwritten_entries = self.queue.take_entries(self.stream);
        self.segments.append_rows(&self.unwritten_entries)?;
        self.unwritten_entries = Vec::new();
        Ok(())
    }
}
