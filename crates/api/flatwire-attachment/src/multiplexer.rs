//! The streams of one attachment, and their conversion to and from the bodies of frames.
//!
//! Only the proxy opens streams. Each direction of a stream ends by itself, with its sender's `End`.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Buf, Bytes};
use flatwire_flow::OffsetLimits;
use tokio::sync::{Semaphore, mpsc};
use tonic::{Code, Status};

use crate::frame::{Chunk, FrameError, ItemKind};
use crate::lane::Lane;
use crate::stream::{MessageReceiver, MessageSender, MessageStream};

/// Most that a sender has queued or sent beyond what the receiver has taken. An urgent message
/// overtakes this much of its own stream.
pub(crate) const WINDOW_BYTES: usize = 4 << 20;
/// What a message counts toward the window in addition to its length.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
/// Twice the attachments that a relay accepts.
const MAX_STREAM_COUNT: usize = 131_072;
/// Most memory in incomplete items, which is also the largest management reply.
const MAX_PARTIAL_BYTES: usize = 256 << 20;

/// What a stream carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Service {
    /// The batches of the gRPC method `Attach`.
    Attach,
    /// One management request and its reply, in JSON.
    Manage,
    /// The bytes of one connection to the planner socket.
    Planner,
}

/// Returns the share of the window that `message` takes. A message of any size fits beside the
/// credit that a receiver withholds.
pub(crate) fn compute_window_bytes(message: &Bytes) -> usize {
    (message.len() + MESSAGE_OVERHEAD_BYTES).min(WINDOW_BYTES / 2)
}

#[derive(Debug)]
struct Inbox {
    /// An `Err` with the code `Ok` is the regular end.
    messages: mpsc::UnboundedSender<Result<Bytes, Status>>,
    /// The share of the window that has arrived and was not returned.
    used_bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct State {
    /// The urgent items, and the others.
    lanes: [Lane; 2],
    inboxes: HashMap<u32, Inbox>,
    /// The free window of each live sender.
    windows: HashMap<u32, Arc<Semaphore>>,
    /// The start of an item, by its stream and urgency.
    partial_items: HashMap<(u32, bool), Vec<u8>>,
    partial_bytes: usize,
    next_stream_id: u32,
    /// The relay's clock less the proxy's, as of the latest frame.
    pub offset_limits: Option<OffsetLimits>,
    /// Set once the attachment has ended.
    final_status: Option<Status>,
}

impl State {
    pub(crate) fn push_item(
        &mut self,
        stream_id: u32,
        kind: ItemKind,
        bytes: Bytes,
        is_urgent: bool,
    ) {
        if self.final_status.is_none() {
            self.lanes[usize::from(!is_urgent)].push_item(stream_id, kind, bytes);
        }
    }

    pub(crate) fn end_sender(&mut self, stream_id: u32, status: &Status) {
        self.windows.remove(&stream_id);
        let bytes = [&[status.code() as u8], status.message().as_bytes()].concat();
        self.push_item(stream_id, ItemKind::End, bytes.into(), false);
    }

    pub(crate) fn end_receiver(&mut self, stream_id: u32) {
        if self.inboxes.remove(&stream_id).is_some() {
            self.push_item(stream_id, ItemKind::Reset, Bytes::new(), true);
        }
    }

    pub(crate) fn return_credit(&mut self, stream_id: u32, byte_count: usize) {
        if let Some(inbox) = self.inboxes.get_mut(&stream_id) {
            // The peer may have reused the identifier of a stream that still has unread messages.
            inbox.used_bytes = inbox.used_bytes.saturating_sub(byte_count);
            let bytes = Bytes::copy_from_slice(&(byte_count as u32).to_be_bytes());
            self.push_item(stream_id, ItemKind::Credit, bytes, true);
        }
    }

    /// Returns the item that `chunk` completes.
    fn reassemble_item(
        &mut self,
        chunk: Chunk<'_>,
        max_bytes: usize,
    ) -> Result<Option<Bytes>, FrameError> {
        let key = (chunk.stream_id, chunk.is_urgent);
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
        match (kind, self.inboxes.get_mut(&stream_id), self.windows.get(&stream_id)) {
            (ItemKind::Message, Some(inbox), _) => {
                inbox.used_bytes += compute_window_bytes(&bytes);
                if inbox.used_bytes > WINDOW_BYTES {
                    return Err(FrameError::Limit("unread messages"));
                }
                let _ = inbox.messages.send(Ok(bytes));
            }
            (ItemKind::End, Some(inbox), _) => {
                let code = bytes.try_get_u8().map_err(|_| FrameError::Malformed("status"))?;
                let status =
                    Status::new(Code::from_i32(code.into()), String::from_utf8_lossy(&bytes));
                let _ = inbox.messages.send(Err(status));
                self.inboxes.remove(&stream_id);
            }
            (ItemKind::Credit, _, Some(window)) => {
                let byte_count = bytes.try_get_u32().ok().map(|count| count as usize);
                let is_valid = |count: &usize| count + window.available_permits() <= WINDOW_BYTES;
                window.add_permits(
                    byte_count.filter(is_valid).ok_or(FrameError::Malformed("credit"))?,
                );
            }
            (ItemKind::Reset, _, Some(window)) => window.close(),
            _ => {}
        }
        Ok(())
    }
}

/// One end of an attachment, without its socket and clock. Clones share the streams.
#[derive(Clone, Debug)]
pub struct Multiplexer {
    state: Arc<Mutex<State>>,
    max_message_bytes: usize,
}

impl Multiplexer {
    /// Creates an end that accepts messages of up to `max_message_bytes`.
    pub fn new(max_message_bytes: usize) -> Self {
        Self { state: Arc::default(), max_message_bytes }
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics while it holds the streams")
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
        let is_free = |id: &u32| !state.inboxes.contains_key(id) && !state.windows.contains_key(id);
        let stream_id = (0..).map(|step| state.next_stream_id.wrapping_add(step)).find(is_free);
        let stream_id = stream_id.expect("most identifiers are free");
        state.next_stream_id = stream_id.wrapping_add(1);
        state.push_item(stream_id, ItemKind::Open, vec![service as u8].into(), true);
        Ok(self.insert_stream(&mut state, stream_id))
    }

    fn insert_stream(&self, state: &mut State, stream_id: u32) -> MessageStream {
        let (messages, inbox) = mpsc::unbounded_channel();
        let window = Arc::new(Semaphore::new(WINDOW_BYTES));
        state.inboxes.insert(stream_id, Inbox { messages, used_bytes: 0 });
        state.windows.insert(stream_id, window.clone());
        MessageStream {
            sender: MessageSender::new(self.clone(), stream_id, window),
            receiver: MessageReceiver::new(self.clone(), stream_id, inbox),
        }
    }

    /// Appends the unsent items, urgent ones first, and then padding, until `frame` has `length` bytes.
    pub fn fill_frame(&self, frame: &mut Vec<u8>, length: usize) {
        let [urgent, other] = &mut self.lock_state().lanes;
        urgent.append_chunks(frame, length, true);
        other.append_chunks(frame, length, false);
        frame.resize(length, 0);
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
            let is_free =
                !state.inboxes.contains_key(&stream_id) && !state.windows.contains_key(&stream_id);
            let service = bytes.first().copied().and_then(Service::from_repr).filter(|_| is_free);
            let service = service.ok_or(FrameError::Malformed("stream opening"))?;
            let counts = [state.inboxes.len(), state.windows.len(), state.lanes[1].count_streams()];
            if counts.into_iter().any(|count| count >= MAX_STREAM_COUNT) {
                return Err(FrameError::Limit("streams"));
            }
            let stream = self.insert_stream(&mut state, stream_id);
            // Dropping a stream takes the lock.
            drop(state);
            accept_stream(service, stream);
        }
        Ok(())
    }

    /// Ends every stream, and refuses later ones, with `status`.
    pub fn close_streams(&self, status: Status) {
        let final_state = State { final_status: Some(status.clone()), ..State::default() };
        let state = std::mem::replace(&mut *self.lock_state(), final_state);
        state.inboxes.values().for_each(|inbox| _ = inbox.messages.send(Err(status.clone())));
        state.windows.values().for_each(|window| window.close());
    }
}
