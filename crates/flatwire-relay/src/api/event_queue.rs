//! The bounded queue of events for one attachment.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use flatwire_client::wire::MAX_BATCH_ITEM_COUNT;
use flatwire_client::wire::proto::EventBatch;
use flatwire_flow::api::{OperationReply, RelayEvent};
use futures_util::{Stream, stream};
use tonic::Status;

/// Most memory in unread events. It holds 30,000 simultaneous alarms for one receiver.
pub const MAX_EVENT_QUEUE_BYTES: usize = 16 << 20;
const FLOW_INFO_BYTES: usize = 2_048;

/// The producer never waits: a client that stops reading loses its attachment instead.
#[derive(Clone, Default)]
pub struct EventQueue(Arc<Mutex<QueueState>>);

#[derive(Default)]
struct QueueState {
    events: VecDeque<RelayEvent>,
    queued_bytes: usize,
    final_status: Option<Status>,
    waker: Option<Waker>,
}

impl EventQueue {
    /// Appends `event`, without waking the consumer. If that exceeds the limit, frees the queue and returns the status to close it with.
    pub fn push_event(&self, event: RelayEvent) -> Result<(), Status> {
        let mut state = self.lock_state();
        state.queued_bytes += estimate_bytes(&event);
        if state.queued_bytes > MAX_EVENT_QUEUE_BYTES {
            state.events = VecDeque::new();
            return Err(Status::resource_exhausted(format!(
                "unread events exceed {MAX_EVENT_QUEUE_BYTES} bytes"
            )));
        }
        state.events.push_back(event);
        Ok(())
    }

    /// Has the queued events sent.
    pub fn flush_events(&self) {
        self.lock_state().wake_consumer();
    }

    /// Ends the stream with `status`, after the queued events.
    pub fn close(&self, status: Status) {
        let mut state = self.lock_state();
        state.final_status = Some(status);
        state.wake_consumer();
    }

    /// Returns the gRPC response stream.
    pub fn into_stream(self) -> impl Stream<Item = Result<EventBatch, Status>> {
        stream::poll_fn(move |context| self.lock_state().poll_batch(context))
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.0.lock().expect("no thread panics while it holds an event queue")
    }
}

impl QueueState {
    fn poll_batch(&mut self, context: &Context<'_>) -> Poll<Option<Result<EventBatch, Status>>> {
        let event_count = self.events.len().min(MAX_BATCH_ITEM_COUNT);
        if event_count > 0 {
            let events = self.events.drain(..event_count);
            let events = events.inspect(|event| self.queued_bytes -= estimate_bytes(event));
            return Poll::Ready(Some(Ok(EventBatch { events: events.map(Into::into).collect() })));
        }
        self.events.shrink_to(MAX_BATCH_ITEM_COUNT);
        match &self.final_status {
            Some(status) => {
                Poll::Ready((status.code() != tonic::Code::Ok).then(|| Err(status.clone())))
            }
            None => {
                self.waker = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }

    fn wake_consumer(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

fn estimate_bytes(event: &RelayEvent) -> usize {
    let heap_bytes = match event {
        RelayEvent::Deliver(message) => message.payload.len(),
        RelayEvent::IncomingFlow(flow) => flow.name.len() + flow.source.len(),
        RelayEvent::Reply { reply: OperationReply::Listed { flows, .. }, .. } => {
            flows.len() * FLOW_INFO_BYTES
        }
        RelayEvent::Reply { .. } => FLOW_INFO_BYTES,
        _ => 0,
    };
    size_of::<RelayEvent>() + heap_bytes
}
