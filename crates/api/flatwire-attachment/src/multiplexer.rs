//! The streams of one attachment, and their conversion to and from the bodies of frames.
//!
//! Only the proxy opens streams. Each direction of a stream ends by itself, with its sender's `End`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use flatwire_flow::OffsetLimits;
use flatwire_sys::priority_mutex::{PriorityMutex, PriorityMutexGuard};
use rustc_hash::FxHashMap;
use tonic::{Code, Status};

use crate::frame::{Chunk, FrameError, ItemKind, MAX_CHANNEL_COUNT};
use crate::item::{Item, Order};
use crate::scheduler::{Ring, Scheduler};
use crate::stream::{ClassifiedBatch, MessageReceiver, MessageSender, MessageStream};
use crate::window::{WINDOW_BYTES, compute_window_bytes};

/// Twice the attachments that a relay accepts.
const MAX_STREAM_COUNT: usize = 131_072;
/// The capacity to which an inbox shrinks after a burst.
const IDLE_INBOX_CAPACITY: usize = 16;
/// Most memory in incomplete items, which is also the largest management reply.
const MAX_PARTIAL_BYTES: usize = 256 << 20;
/// A bulk message is dropped while this much waits in the bulk streams: 50 ms of default frames.
const MAX_BULK_BACKLOG_BYTES: usize = 128 << 10;
/// A byte stream reads no further while this much of it waits, so that its source can reorder the rest.
const MAX_BYTE_STREAM_BACKLOG_BYTES: usize = 32 << 10;
/// Its messages set the proxy's frames in each tick. Release 0.11.0 ignores them, as those of any ended stream.
const FRAME_COUNT_STREAM_ID: u32 = u32::MAX;
/// Its message states the channels of a stream that its sender reassembles. Releases before 0.14.0 ignore it.
const CHANNEL_COUNT_STREAM_ID: u32 = u32::MAX - 1;

/// What a stream carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Service {
    /// The batches of the gRPC method `Attach`.
    Attach = 0,
    /// One management request and its reply, in JSON.
    Manage = 1,
    /// The bytes of one connection to the planner socket.
    Planner = 2,
}

/// The receiving direction of a stream. It lasts as long as its `MessageReceiver`.
#[derive(Debug, Default)]
struct Inbox {
    messages: VecDeque<Bytes>,
    /// Follows `messages`.
    final_status: Option<Box<Status>>,
    /// The share of the window that has arrived and was not returned.
    used_bytes: usize,
    /// The part of `used_bytes` that the receiver has taken.
    taken_bytes: usize,
    waker: Option<Waker>,
}

impl Inbox {
    fn end_messages(&mut self, status: Status) {
        self.final_status.get_or_insert_with(|| Box::new(status));
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

/// The sending direction of a stream. It lasts as long as its `MessageSender`.
#[derive(Debug, Default)]
struct Window {
    /// The share of the window that was queued and has not been returned.
    used_bytes: usize,
    /// Whether the receiver is gone.
    is_reset: bool,
    /// Where the stream's unbooked items take turns. It is [`Ring::Bulk`] from the first bulk message on.
    ring: Ring,
    waker: Option<Waker>,
}

impl Window {
    fn reset_stream(&mut self) {
        self.is_reset = true;
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

#[derive(Debug, Default)]
pub(crate) struct State {
    scheduler: Scheduler,
    /// The time of the latest frame.
    frame_ns: u64,
    inboxes: FxHashMap<u32, Inbox>,
    windows: FxHashMap<u32, Window>,
    /// The start of an item, by its stream and channel.
    partial_items: FxHashMap<(u32, u8), Vec<u8>>,
    partial_bytes: usize,
    next_stream_id: u32,
    /// The tasks in [`Self::poll_backlog`], by stream. The next frame wakes them.
    backlog_wakers: FxHashMap<u32, Waker>,
    /// The relay's clock less the proxy's, as of the latest frame.
    pub offset_limits: Option<OffsetLimits>,
    /// The latest argument of the peer's [`Self::request_frame_count`].
    pub requested_frame_count: Option<u8>,
    /// Set once the attachment has ended.
    final_status: Option<Status>,
}

impl State {
    fn push_item(&mut self, stream_id: u32, kind: ItemKind, bytes: Bytes, order: Order) {
        if self.final_status.is_none() {
            let ring = self.windows.get(&stream_id).map_or(Ring::Ordinary, |window| window.ring);
            self.scheduler.push_item(self.frame_ns, stream_id, ring, Item::new(kind, bytes, order));
        }
    }

    /// Returns to the windows what the scheduler will not send.
    fn apply_refunds(&mut self) {
        for (stream_id, byte_count) in self.scheduler.refunds.drain(..) {
            if let Some(window) = self.windows.get_mut(&stream_id) {
                window.used_bytes = window.used_bytes.saturating_sub(byte_count);
                window.waker.take().into_iter().for_each(Waker::wake);
            }
        }
    }

    /// Has the peer send `frame_count` frames in each tick.
    pub(crate) fn request_frame_count(&mut self, frame_count: u8) {
        let bytes = vec![frame_count].into();
        self.push_item(FRAME_COUNT_STREAM_ID, ItemKind::Message, bytes, Order::Session);
    }

    fn is_stream_id_free(&self, stream_id: u32) -> bool {
        stream_id < CHANNEL_COUNT_STREAM_ID
            && !self.inboxes.contains_key(&stream_id)
            && !self.windows.contains_key(&stream_id)
    }

    pub(crate) fn end_sender(&mut self, stream_id: u32, status: &Status) {
        let bytes = [&[status.code() as u8], status.message().as_bytes()].concat();
        self.push_item(stream_id, ItemKind::End, bytes.into(), Order::Independent);
        self.windows.remove(&stream_id);
    }

    pub(crate) fn end_receiver(&mut self, stream_id: u32) {
        if self.inboxes.remove(&stream_id).is_some_and(|inbox| inbox.final_status.is_none()) {
            self.push_item(stream_id, ItemKind::Reset, Bytes::new(), Order::Liveness);
        }
    }

    /// Moves the items of `batch` to the scheduler as the window of `stream_id` has room for them.
    pub(crate) fn poll_send(
        &mut self,
        context: &Context<'_>,
        stream_id: u32,
        batch: &mut ClassifiedBatch,
    ) -> Poll<Result<(), Status>> {
        let window = self.windows.get_mut(&stream_id).expect("each sender has a window");
        if window.is_reset {
            return Poll::Ready(Err(Status::unavailable("the stream's receiver is gone")));
        } else if batch.is_bulk {
            window.ring = Ring::Bulk;
            if self.scheduler.sum_bulk_bytes(stream_id) >= MAX_BULK_BACKLOG_BYTES {
                return Poll::Ready(Ok(()));
            }
        }
        while let Some(item) = batch.items.pop_front_if(|item| {
            window.used_bytes + compute_window_bytes(item.bytes.len()) <= WINDOW_BYTES
        }) {
            window.used_bytes += compute_window_bytes(item.bytes.len());
            let now_ns = batch.entry_ns.max(self.frame_ns);
            self.scheduler.push_item(now_ns, stream_id, window.ring, item);
        }
        let is_queued = batch.items.is_empty();
        window.waker = (!is_queued).then(|| context.waker().clone());
        self.apply_refunds();
        if is_queued { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Waits until the frames have taken most of the ordinary messages of `stream_id`.
    pub(crate) fn poll_backlog(&mut self, context: &Context<'_>, stream_id: u32) -> Poll<()> {
        if self.scheduler.get_unbooked_bytes(stream_id) < MAX_BYTE_STREAM_BACKLOG_BYTES {
            return Poll::Ready(());
        }
        self.backlog_wakers.insert(stream_id, context.waker().clone());
        Poll::Pending
    }

    /// Takes the next message of `stream_id`, and then its final status once, unless that is `Ok`.
    pub(crate) fn poll_receive(
        &mut self,
        context: &Context<'_>,
        stream_id: u32,
    ) -> Poll<Option<Result<Bytes, Status>>> {
        let inbox = self.inboxes.get_mut(&stream_id).expect("each receiver has an inbox");
        let Some(message) = inbox.messages.pop_front() else {
            inbox.messages.shrink_to(IDLE_INBOX_CAPACITY);
            let Some(status) = &mut inbox.final_status else {
                inbox.waker = Some(context.waker().clone());
                return Poll::Pending;
            };
            let status = std::mem::replace(&mut **status, Status::ok(""));
            return Poll::Ready((status.code() != Code::Ok).then_some(Err(status)));
        };
        inbox.taken_bytes += compute_window_bytes(message.len());
        if inbox.taken_bytes >= WINDOW_BYTES / 4 && inbox.final_status.is_none() {
            let byte_count = std::mem::take(&mut inbox.taken_bytes);
            inbox.used_bytes -= byte_count;
            let bytes = Bytes::copy_from_slice(&(byte_count as u32).to_be_bytes());
            self.push_item(stream_id, ItemKind::Credit, bytes, Order::Liveness);
        }
        Poll::Ready(Some(Ok(message)))
    }

    /// Returns the item that `chunk` completes.
    fn reassemble_item(
        &mut self,
        chunk: Chunk<'_>,
        max_bytes: usize,
    ) -> Result<Option<Bytes>, FrameError> {
        let key = (chunk.stream_id, chunk.channel);
        if chunk.is_last && self.partial_items.is_empty() && chunk.bytes.len() <= max_bytes {
            return Ok(Some(Bytes::copy_from_slice(chunk.bytes)));
        }
        let mut item = self.partial_items.remove(&key).unwrap_or_default();
        self.partial_bytes -= item.len();
        item.extend_from_slice(chunk.bytes);
        if item.len() > max_bytes || self.partial_bytes + item.len() > MAX_PARTIAL_BYTES {
            return Err(FrameError::Limit("the size of messages"));
        } else if chunk.is_last {
            return Ok(Some(item.into()));
        } else if self.partial_items.len() >= MAX_STREAM_COUNT {
            return Err(FrameError::Limit("incomplete messages"));
        }
        self.partial_bytes += item.len();
        self.partial_items.insert(key, item);
        Ok(None)
    }

    /// Applies an item of a stream that is open, or has ended at this end.
    fn handle_item(
        &mut self,
        stream_id: u32,
        kind: ItemKind,
        mut bytes: Bytes,
    ) -> Result<(), FrameError> {
        if (stream_id, kind) == (FRAME_COUNT_STREAM_ID, ItemKind::Message) {
            self.requested_frame_count = bytes.first().copied();
        } else if (stream_id, kind) == (CHANNEL_COUNT_STREAM_ID, ItemKind::Message) {
            // An item may have begun on any channel of an earlier count.
            let channel_count = bytes.first().map(|&count| usize::from(count));
            self.scheduler.stated_channel_count =
                self.scheduler.stated_channel_count.max(channel_count);
        } else if matches!(kind, ItemKind::Message | ItemKind::End) {
            let inbox = self.inboxes.get_mut(&stream_id);
            let Some(inbox) = inbox.filter(|inbox| inbox.final_status.is_none()) else {
                return Ok(());
            };
            if kind == ItemKind::End {
                let code = bytes.try_get_u8().map_err(|_| FrameError::Malformed("status"))?;
                let text = String::from_utf8_lossy(&bytes);
                inbox.end_messages(Status::new(Code::from_i32(code.into()), text));
                return Ok(());
            }
            inbox.used_bytes += compute_window_bytes(bytes.len());
            if inbox.used_bytes > WINDOW_BYTES {
                return Err(FrameError::Limit("unread messages"));
            }
            inbox.messages.push_back(bytes);
            inbox.waker.take().into_iter().for_each(Waker::wake);
        } else if let Some(window) = self.windows.get_mut(&stream_id) {
            if kind == ItemKind::Reset {
                window.reset_stream();
                return Ok(());
            }
            let byte_count = bytes.try_get_u32().ok();
            let used_bytes = byte_count.and_then(|count| window.used_bytes.checked_sub(count as _));
            window.used_bytes = used_bytes.ok_or(FrameError::Malformed("credit"))?;
            window.waker.take().into_iter().for_each(Waker::wake);
        }
        Ok(())
    }
}

/// One end of an attachment, without its socket and clock. Clones share the streams.
#[derive(Clone, Debug)]
pub struct Multiplexer {
    /// A proxy fills its frames on a real-time thread.
    state: Arc<PriorityMutex<State>>,
    max_message_bytes: usize,
}

impl Multiplexer {
    /// Creates an end that accepts messages of up to `max_message_bytes`.
    pub fn new(max_message_bytes: usize) -> Self {
        let (mut state, bytes) = (State::default(), vec![MAX_CHANNEL_COUNT as u8].into());
        state.push_item(CHANNEL_COUNT_STREAM_ID, ItemKind::Message, bytes, Order::Session);
        Self { state: Arc::new(PriorityMutex::new(state)), max_message_bytes }
    }

    pub(crate) fn lock_state(&self) -> PriorityMutexGuard<'_, State> {
        self.state.lock()
    }

    /// Opens a stream to `service`. The error is the status with which the attachment ended.
    pub fn open_stream(&self, service: Service) -> Result<MessageStream, Status> {
        let mut state = self.lock_state();
        if let Some(status) = &state.final_status {
            return Err(status.clone());
        } else if state.inboxes.len().max(state.windows.len()) >= MAX_STREAM_COUNT / 2 {
            let message = format!("the attachment has {} streams", MAX_STREAM_COUNT / 2);
            return Err(Status::resource_exhausted(message));
        }
        let is_free = |id: &u32| state.is_stream_id_free(*id);
        let stream_id = (0..).map(|step| state.next_stream_id.wrapping_add(step)).find(is_free);
        let stream_id = stream_id.expect("most identifiers are free");
        state.next_stream_id = stream_id.wrapping_add(1);
        state.push_item(stream_id, ItemKind::Open, vec![service as u8].into(), Order::Session);
        Ok(self.insert_stream(&mut state, stream_id, service))
    }

    fn insert_stream(&self, state: &mut State, stream_id: u32, service: Service) -> MessageStream {
        state.inboxes.insert(stream_id, Inbox::default());
        let ring = if service == Service::Planner { Ring::Planner } else { Ring::Ordinary };
        state.windows.insert(stream_id, Window { ring, ..Window::default() });
        MessageStream {
            sender: MessageSender::new(self.clone(), stream_id),
            receiver: MessageReceiver::new(self.clone(), stream_id),
        }
    }

    /// Appends the unsent items in the scheduler's order at `now_ns`, and then padding, until `frame` has `length` bytes.
    pub fn fill_frame(&self, now_ns: u64, frame: &mut Vec<u8>, length: usize) {
        let state = &mut *self.lock_state();
        state.frame_ns = now_ns;
        state.scheduler.append_chunks(now_ns, frame, length);
        frame.resize(length, 0);
        state.apply_refunds();
        state.backlog_wakers.drain().for_each(|(_, waker)| waker.wake());
    }

    /// Applies what the peer's [`Self::fill_frame`] appended, and passes each new stream to `accept_stream`.
    pub fn handle_frame(
        &self,
        mut body: &[u8],
        mut accept_stream: impl FnMut(Service, MessageStream),
    ) -> Result<(), FrameError> {
        while let Some(chunk @ Chunk { kind, stream_id, .. }) = Chunk::decode(&mut body)? {
            let mut state = self.lock_state();
            let Some(bytes) = state.reassemble_item(chunk, self.max_message_bytes)? else {
                continue;
            };
            if kind != ItemKind::Open {
                state.handle_item(stream_id, kind, bytes)?;
                continue;
            }
            let is_free = state.is_stream_id_free(stream_id);
            let service = bytes.first().copied().and_then(Service::from_repr).filter(|_| is_free);
            let service = service.ok_or(FrameError::Malformed("stream opening"))?;
            let waiting_count = state.scheduler.count_streams();
            let counts = [state.inboxes.len(), state.windows.len(), waiting_count];
            if counts.into_iter().any(|count| count >= MAX_STREAM_COUNT) {
                return Err(FrameError::Limit("streams"));
            }
            let stream = self.insert_stream(&mut state, stream_id, service);
            // Dropping a stream takes the lock.
            drop(state);
            accept_stream(service, stream);
        }
        Ok(())
    }

    /// Returns limits on the relay's clock less the proxy's, from the frames so far. The relay has none.
    pub fn get_offset_limits(&self) -> Option<OffsetLimits> {
        self.lock_state().offset_limits
    }

    /// Ends every stream, and refuses later ones, with `status`.
    pub fn close_streams(&self, status: Status) {
        let state = &mut *self.lock_state();
        state.inboxes.values_mut().for_each(|inbox| inbox.end_messages(status.clone()));
        state.windows.values_mut().for_each(Window::reset_stream);
        (state.scheduler, state.partial_items, state.partial_bytes, state.offset_limits) =
            Default::default();
        state.final_status = Some(status);
    }
}
