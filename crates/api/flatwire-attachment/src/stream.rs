//! The two ends of a stream that its task holds.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use bytes::{Bytes, BytesMut};
use flatwire_flow::api::Priority;
use futures_util::{Stream, StreamExt, TryStreamExt};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tonic::Status;

use crate::frame::ItemKind;
use crate::item::{Item, Order};
use crate::multiplexer::Multiplexer;

/// The size of one read of a byte stream.
const READ_BYTES: usize = 16 << 10;

/// Messages, requests or events, each with its order and its booking.
#[derive(Debug)]
pub struct ClassifiedBatch {
    pub(crate) items: VecDeque<Item>,
    /// The time of the classification, or 0 if no item has a booking.
    pub(crate) entry_ns: u64,
    pub(crate) is_bulk: bool,
}

impl ClassifiedBatch {
    /// Holds `message` without a booking. Only [`Priority::Bulk`] differs from the other priorities.
    pub fn from_message(message: Bytes, priority: Priority) -> Self {
        let items = [Item::new(ItemKind::Message, message, Order::Independent)].into();
        Self { items, entry_ns: 0, is_bulk: priority == Priority::Bulk }
    }
}

/// Both directions of a stream.
#[derive(Debug)]
pub struct MessageStream {
    /// The direction to the peer.
    pub sender: MessageSender,
    /// The direction from the peer.
    pub receiver: MessageReceiver,
}

impl MessageStream {
    /// Copies bytes between this stream and `socket` until either ends.
    pub async fn forward_bytes(self, socket: impl AsyncRead + AsyncWrite) -> io::Result<()> {
        let Self { mut sender, mut receiver } = self;
        let (reader, writer) = tokio::io::split(socket);
        let send_bytes = async {
            let (mut reader, mut buffer) = (pin!(reader), BytesMut::with_capacity(READ_BYTES));
            while reader.read_buf(&mut buffer).await? > 0 {
                let bytes = buffer.split().freeze();
                if sender.send_message(bytes, Priority::Normal).await.is_err() {
                    // The other direction reports the cause.
                    std::future::pending::<()>().await;
                }
                buffer.reserve(READ_BYTES / 4);
                let MessageSender { multiplexer, stream_id, .. } = &sender;
                poll_fn(|context| multiplexer.lock_state().poll_backlog(context, *stream_id)).await;
            }
            Ok(())
        };
        let receive_bytes = async {
            let mut writer = pin!(writer);
            let convert_status = |status: Status| io::Error::other(status.message().to_owned());
            while let Some(bytes) = receiver.try_next().await.map_err(convert_status)? {
                writer.write_all(&bytes).await?;
            }
            Ok(())
        };
        let result = tokio::select! {
            result = send_bytes => result,
            result = receive_bytes => result,
        };
        sender.end_stream(Status::ok(""));
        result
    }
}

/// Sends messages. Dropping it ends the direction as cancelled, after the queued messages.
#[derive(Debug)]
pub struct MessageSender {
    multiplexer: Multiplexer,
    stream_id: u32,
    final_status: Option<Status>,
}

impl MessageSender {
    pub(crate) fn new(multiplexer: Multiplexer, stream_id: u32) -> Self {
        Self { multiplexer, stream_id, final_status: None }
    }

    /// Queues `message` without a booking once the window has room. Fails if the receiver is gone.
    pub async fn send_message(&mut self, message: Bytes, priority: Priority) -> Result<(), Status> {
        self.send_batch(ClassifiedBatch::from_message(message, priority)).await
    }

    /// Queues the items of `batch` as the window has room. Fails if the receiver is gone.
    pub async fn send_batch(&mut self, mut batch: ClassifiedBatch) -> Result<(), Status> {
        poll_fn(|context| {
            self.multiplexer.lock_state().poll_send(context, self.stream_id, &mut batch)
        })
        .await
    }

    /// Sends each of `batches`, and ends the direction as they end.
    pub async fn forward_batches(
        mut self,
        batches: impl Stream<Item = Result<ClassifiedBatch, Status>>,
    ) {
        let result: Result<(), Status> = async {
            let mut batches = pin!(batches);
            while let Some(batch) = batches.try_next().await? {
                self.send_batch(batch).await?;
            }
            Ok(())
        }
        .await;
        self.end_stream(result.err().unwrap_or_else(|| Status::ok("")));
    }

    /// Ends the direction with `status`, after the queued messages.
    pub fn end_stream(mut self, status: Status) {
        self.final_status = Some(status);
    }
}

impl Drop for MessageSender {
    fn drop(&mut self) {
        let status =
            self.final_status.take().unwrap_or_else(|| Status::cancelled("the sender is gone"));
        self.multiplexer.lock_state().end_sender(self.stream_id, &status);
    }
}

/// Yields the peer's messages, and its final status unless that is `Ok`.
#[derive(Debug)]
pub struct MessageReceiver {
    multiplexer: Multiplexer,
    stream_id: u32,
}

impl MessageReceiver {
    pub(crate) fn new(multiplexer: Multiplexer, stream_id: u32) -> Self {
        Self { multiplexer, stream_id }
    }

    /// Returns the text of a direction that has one message.
    pub async fn receive_text(mut self) -> Result<String, Status> {
        let message =
            self.next().await.ok_or_else(|| Status::internal("the stream has no message"))??;
        String::from_utf8(message.into())
            .map_err(|error| Status::invalid_argument(error.to_string()))
    }
}

impl Stream for MessageReceiver {
    type Item = Result<Bytes, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.multiplexer.lock_state().poll_receive(context, self.stream_id)
    }
}

impl Drop for MessageReceiver {
    fn drop(&mut self) {
        self.multiplexer.lock_state().end_receiver(self.stream_id);
    }
}
