//! Ordered durable writes, with group commit on a dedicated thread.

use std::sync::mpsc;
use std::{io, iter, thread};

use flatwire_control::activity::Activity;
use redb::WriteTransaction;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Storage;
use crate::activity::ActivityRecorder;

type Write = Box<dyn FnOnce(&WriteTransaction) -> Result<(), redb::Error> + Send>;
type Completion = Box<dyn FnOnce(io::Result<()>) + Send>;

/// Commits writes in the order of submission.
#[derive(Clone)]
pub(crate) enum Writer {
    /// Commits on the calling task.
    Inline(Storage),
    Threaded(mpsc::Sender<(Write, Completion)>),
}

impl Writer {
    /// Starts a thread that commits all queued writes in one transaction.
    pub(crate) fn spawn_thread(storage: Storage, recorder: ActivityRecorder) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        thread::Builder::new().name("planner-storage".into()).spawn(move || {
            while let Ok(first) = receiver.recv() {
                let start = Instant::now();
                commit_writes(&storage, iter::once(first).chain(receiver.try_iter()));
                recorder.record_activity(Activity::DiskWrite, start);
            }
        })?;
        Ok(Self::Threaded(sender))
    }

    /// Queues `write`, and calls `completion` once it is durable or has failed.
    pub(crate) fn submit_write(
        &self,
        write: impl FnOnce(&WriteTransaction) -> Result<(), redb::Error> + Send + 'static,
        completion: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        let job: (Write, Completion) = (Box::new(write), Box::new(completion));
        match self {
            Self::Inline(storage) => commit_writes(storage, iter::once(job)),
            Self::Threaded(sender) => {
                if let Err(mpsc::SendError((_, completion))) = sender.send(job) {
                    completion(Err(io::Error::other("the storage thread has stopped")));
                }
            }
        }
    }

    /// Queues `write` and waits until it is durable.
    pub(crate) async fn commit_write(
        &self,
        write: impl FnOnce(&WriteTransaction) -> Result<(), redb::Error> + Send + 'static,
    ) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit_write(write, |result| drop(sender.send(result)));
        receiver.await.map_err(io::Error::other)?
    }
}

fn commit_writes(storage: &Storage, jobs: impl Iterator<Item = (Write, Completion)>) {
    let (writes, completions): (Vec<_>, Vec<_>) = jobs.unzip();
    let result = storage.write_transaction(|transaction| {
        writes.into_iter().try_for_each(|write| write(transaction))
    });
    for completion in completions {
        completion(result.as_ref().copied().map_err(|error| io::Error::other(error.to_string())));
    }
}
