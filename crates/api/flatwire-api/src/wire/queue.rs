//! The queue of a stream's unwritten requests or events, in which urgent items overtake the others.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use flatwire_flow::Bytes;
use flatwire_flow::api::Priority;
use futures_util::Stream;
use tonic::Status;

use super::MAX_BATCH_ITEM_COUNT;
use super::batch::{BatchItem, append_item};

/// What an item counts toward [`QueueSize::byte_count`] in addition to its encoding.
const ITEM_OVERHEAD_BYTES: usize = 48;
/// A batch of this size takes no further item, since an urgent item waits for the whole of it.
const FULL_BATCH_BYTES: usize = 32 << 10;
/// An item with [`Priority::Bulk`] is dropped while the queue holds this much.
const MAX_BULK_BACKLOG_BYTES: usize = 128 << 10;

/// The content of a queue, or its limit.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueSize {
    /// The number of requests or events.
    pub item_count: usize,
    /// Their size in bytes.
    pub byte_count: usize,
}

/// The reason why an item was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueueError {
    /// The queue is at its limit.
    #[error("the stream's queue is full")]
    Full,
    /// The stream has ended.
    #[error("the stream has ended")]
    Closed,
}

#[derive(Debug)]
struct Batch {
    bytes: Vec<u8>,
    item_count: usize,
    /// The highest among its items.
    priority: Priority,
}

#[derive(Debug, Default)]
struct Queue {
    /// The urgent batches, and the others.
    batches: [VecDeque<Batch>; 2],
    size: QueueSize,
    is_closed: bool,
    error: Option<Status>,
    waker: Option<Waker>,
}

impl Queue {
    fn push_item(&mut self, item: impl BatchItem, priority: Priority) {
        let batches = &mut self.batches[usize::from(priority != Priority::Urgent)];
        let batch = match batches.back_mut() {
            Some(batch)
                if batch.item_count < MAX_BATCH_ITEM_COUNT
                    && batch.bytes.len() < FULL_BATCH_BYTES =>
            {
                batch
            }
            previous => {
                let capacity = previous.map_or(512, |batch| batch.bytes.len() * 9 / 8);
                batches.push_back_mut(Batch {
                    bytes: Vec::with_capacity(capacity),
                    item_count: 0,
                    priority,
                })
            }
        };
        let previous_bytes = batch.bytes.len();
        append_item(&mut batch.bytes, item);
        batch.item_count += 1;
        batch.priority = batch.priority.min(priority);
        self.size.item_count += 1;
        self.size.byte_count += batch.bytes.len() - previous_bytes + ITEM_OVERHEAD_BYTES;
    }

    /// Returns the next batch, and its priority.
    fn pop_batch(&mut self) -> Option<(Bytes, Priority)> {
        let Batch { bytes, item_count, priority } =
            self.batches.iter_mut().find_map(VecDeque::pop_front)?;
        self.size.item_count -= item_count;
        self.size.byte_count -= bytes.len() + item_count * ITEM_OVERHEAD_BYTES;
        Some((bytes.into(), priority))
    }

    fn wake_stream(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

fn lock_queue(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().expect("no thread panics while it holds a stream's queue")
}

/// Creates a queue that refuses items once it has reached either count of `limit`.
pub fn create_queue<T: BatchItem>(limit: QueueSize) -> (BatchSender<T>, BatchStream) {
    let queue = Arc::<Mutex<Queue>>::default();
    (BatchSender { queue: queue.clone(), limit, item_type: PhantomData }, BatchStream(queue))
}

/// The producer's end, which never waits. Dropping it ends the stream after the queued items.
#[derive(Debug)]
pub struct BatchSender<T> {
    queue: Arc<Mutex<Queue>>,
    limit: QueueSize,
    item_type: PhantomData<fn(T)>,
}

impl<T: BatchItem> BatchSender<T> {
    /// Encodes and queues `item`, and has the queued items written.
    pub fn send_item(&self, item: T, priority: Priority) -> Result<(), QueueError> {
        self.queue_item(item, priority).inspect(|()| self.flush_items())
    }

    /// Encodes and queues `item`, which may wait until [`Self::flush_items`].
    pub fn queue_item(&self, item: T, priority: Priority) -> Result<(), QueueError> {
        let mut queue = lock_queue(&self.queue);
        let QueueSize { item_count, byte_count } = queue.size;
        if queue.is_closed {
            return Err(QueueError::Closed);
        } else if priority == Priority::Bulk && byte_count >= MAX_BULK_BACKLOG_BYTES {
            return Ok(());
        } else if item_count >= self.limit.item_count || byte_count >= self.limit.byte_count {
            return Err(QueueError::Full);
        }
        queue.push_item(item, priority);
        Ok(())
    }

    /// Changes the byte limit for the items that follow.
    pub fn set_byte_limit(&mut self, byte_count: usize) {
        self.limit.byte_count = byte_count;
    }

    /// Has the queued items written.
    pub fn flush_items(&self) {
        let mut queue = lock_queue(&self.queue);
        if queue.size.item_count > 0 {
            queue.wake_stream();
        }
    }

    /// Frees the queued items.
    pub fn discard_items(&self) {
        let mut queue = lock_queue(&self.queue);
        (queue.batches, queue.size) = Default::default();
    }

    /// Ends the stream with `status`, after the queued items.
    pub fn close_stream(self, status: Status) {
        lock_queue(&self.queue).error = (status.code() != tonic::Code::Ok).then_some(status);
    }
}

impl<T> Drop for BatchSender<T> {
    fn drop(&mut self) {
        let mut queue = lock_queue(&self.queue);
        queue.is_closed = true;
        queue.wake_stream();
    }
}

/// The encoded batches of a [`BatchSender`].
#[derive(Debug)]
pub struct BatchStream(Arc<Mutex<Queue>>);

impl Stream for BatchStream {
    type Item = Result<Bytes, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_batch(context).map_ok(|(batch, _)| batch)
    }
}

impl BatchStream {
    /// Returns a stream of the same batches, each with the highest priority of its items.
    pub fn with_priority(self) -> impl Stream<Item = Result<(Bytes, Priority), Status>> {
        futures_util::stream::poll_fn(move |context| self.poll_batch(context))
    }

    fn poll_batch(
        &self,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<(Bytes, Priority), Status>>> {
        let mut queue = lock_queue(&self.0);
        match queue.pop_batch() {
            Some(batch) => Poll::Ready(Some(Ok(batch))),
            None if queue.is_closed => Poll::Ready(queue.error.take().map(Err)),
            None => {
                queue.waker = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }
}

impl Drop for BatchStream {
    fn drop(&mut self) {
        lock_queue(&self.0).is_closed = true;
    }
}

#[cfg(test)]
mod tests {
    use flatwire_flow::api::ClientRequest;
    use futures_util::StreamExt;
    use prost::Message;

    use super::*;
    use crate::wire::proto::RequestBatch;
    use crate::wire::{decode_all, decode_batch};

    fn create_ping(client_ns: u64) -> ClientRequest {
        ClientRequest::Ping { client_ns }
    }

    #[tokio::test]
    async fn urgent_items_come_first_in_batches_that_the_generated_code_reads() {
        let (sender, mut batches) =
            create_queue(QueueSize { item_count: 200, byte_count: usize::MAX });
        for index in 0..200 {
            let priority = [Priority::Normal, Priority::Deferrable, Priority::Urgent][index % 3];
            sender.send_item(create_ping(index as u64), priority).unwrap();
        }
        assert_eq!(sender.send_item(create_ping(0), Priority::Normal), Err(QueueError::Full));
        drop(sender);
        let mut requests = Vec::new();
        while let Some(Ok(batch)) = batches.next().await {
            let items: Vec<ClientRequest> = decode_batch(batch.clone()).unwrap();
            assert_eq!(
                decode_all(RequestBatch::decode(batch).unwrap().requests).as_ref(),
                Ok(&items)
            );
            requests.extend(items);
        }
        let mut expected = Vec::from_iter(0..200);
        expected.sort_by_key(|index| index % 3 != 2);
        assert_eq!(requests, Vec::from_iter(expected.into_iter().map(create_ping)));
    }

    #[tokio::test]
    async fn bulk_items_are_dropped_and_never_fill_the_queue() {
        let limit = QueueSize { item_count: usize::MAX, byte_count: 2 * MAX_BULK_BACKLOG_BYTES };
        let (sender, batches) = create_queue(limit);
        (0..100_000)
            .for_each(|index| sender.send_item(create_ping(index), Priority::Bulk).unwrap());
        assert_eq!(sender.send_item(create_ping(0), Priority::Normal), Ok(()));
        drop(sender);
        assert!(batches.count().await < 50);
    }

    #[tokio::test]
    async fn written_items_free_their_share_of_the_byte_limit() {
        let (sender, mut batches) =
            create_queue(QueueSize { item_count: usize::MAX, byte_count: 1 });
        let send_ping = || sender.send_item(create_ping(1), Priority::Normal);
        for _ in 0..2 {
            assert_eq!([send_ping(), send_ping()], [Ok(()), Err(QueueError::Full)]);
            batches.next().await;
        }
        drop(batches);
        assert_eq!(send_ping(), Err(QueueError::Closed));
    }
}
