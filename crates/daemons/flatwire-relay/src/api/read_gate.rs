//! Lets the sockets of trip senders be read before those of other clients.
//!
//! The runtime runs tasks in the order of their wake-ups, and reading one HTTP/2 connection takes
//! tens of microseconds. If hundreds become readable at once, only a few are woken for each step.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tonic::Request;
use tonic::transport::server::{Connected, TlsConnectInfo};

use super::authority::AuthorityRewriter;

/// Most connections without trips that are woken between two steps of the event loop.
const MAX_STEP_READ_COUNT: usize = 8;

/// The readable connections of one relay that wait for their turn.
#[derive(Default)]
pub(crate) struct ReadScheduler {
    state: Mutex<SchedulerState>,
    /// Wakes an event loop that waits for input. One that waits for its tick ignores it.
    pub step_needed: Notify,
}

#[derive(Default)]
struct SchedulerState {
    woken_count: usize,
    waiting_gates: VecDeque<Arc<ReadGate>>,
}

impl ReadScheduler {
    /// Wakes the next waiting connections. Returns whether there were any.
    pub(crate) fn start_step(&self) -> bool {
        let mut state = self.lock_state();
        let count = state.waiting_gates.len().min(MAX_STEP_READ_COUNT);
        state.woken_count = count;
        for gate in state.waiting_gates.drain(..count) {
            gate.is_waiting.store(false, Relaxed);
            gate.task.wake();
        }
        count > 0
    }

    fn lock_state(&self) -> MutexGuard<'_, SchedulerState> {
        self.state.lock().expect("no thread panics while it holds the read scheduler")
    }
}

/// Receives the read wake-ups of one connection.
#[derive(Default)]
pub(crate) struct ReadGate {
    scheduler: Arc<ReadScheduler>,
    has_trips: AtomicBool,
    is_waiting: AtomicBool,
    is_closed: AtomicBool,
    is_paced: AtomicBool,
    task: AtomicWaker,
}

impl ReadGate {
    /// From now on, the connection never waits for a turn.
    pub(crate) fn mark_trip_sender(&self) {
        self.has_trips.store(true, Relaxed);
    }

    /// Makes the connection's next read fail, which closes it.
    pub(crate) fn close_connection(&self) {
        self.is_closed.store(true, Relaxed);
        self.task.wake();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    /// Records that the connection is a paced attachment.
    pub(crate) fn mark_paced(&self) {
        self.is_paced.store(true, Relaxed);
    }

    pub(crate) fn is_paced(&self) -> bool {
        self.is_paced.load(Relaxed)
    }
}

impl Wake for ReadGate {
    fn wake(self: Arc<Self>) {
        let mut state = self.scheduler.lock_state();
        if self.has_trips.load(Relaxed) {
            self.task.wake();
        } else if state.woken_count < MAX_STEP_READ_COUNT {
            state.woken_count += 1;
            self.task.wake();
        } else if !self.is_waiting.swap(true, Relaxed) {
            state.waiting_gates.push_back(self.clone());
            self.scheduler.step_needed.notify_one();
        }
    }
}

/// What each request carries about its connection.
#[derive(Clone)]
pub(crate) struct ConnectionInfo {
    /// The peer of a Unix socket.
    pub user_id: Option<u32>,
    pub gate: Arc<ReadGate>,
}

impl ConnectionInfo {
    pub(crate) fn from_request<T>(request: &Request<T>) -> &Self {
        let extensions = request.extensions();
        let info =
            extensions.get().or_else(|| extensions.get().map(TlsConnectInfo::<Self>::get_ref));
        info.expect("every API connection is a GatedStream")
    }
}

/// A socket whose read wake-ups pass through a [`ReadGate`].
pub(crate) struct GatedStream<S> {
    stream: S,
    info: ConnectionInfo,
    /// Set for a Unix socket.
    authority_rewriter: Option<AuthorityRewriter>,
    /// Counts the connection against a limit until it closes.
    pub permit: Option<OwnedSemaphorePermit>,
}

impl<S> GatedStream<S> {
    pub(crate) fn new(stream: S, user_id: Option<u32>, scheduler: Arc<ReadScheduler>) -> Self {
        let gate = Arc::new(ReadGate { scheduler, ..ReadGate::default() });
        let authority_rewriter = user_id.map(|_| AuthorityRewriter::new());
        Self { stream, info: ConnectionInfo { user_id, gate }, authority_rewriter, permit: None }
    }

    pub(crate) fn into_inner(self) -> S {
        self.stream
    }
}

impl<S> Connected for GatedStream<S> {
    type ConnectInfo = ConnectionInfo;

    fn connect_info(&self) -> ConnectionInfo {
        self.info.clone()
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for GatedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.info.gate.task.register(context.waker());
        if self.info.gate.is_closed() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        let waker = Waker::from(self.info.gate.clone());
        let start_index = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(&mut Context::from_waker(&waker), buffer);
        if let Some(rewriter) = &mut self.authority_rewriter {
            rewriter.rewrite_bytes(&mut buffer.filled_mut()[start_index..]);
        }
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for GatedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::stream::FuturesUnordered;
    use futures_util::{FutureExt, StreamExt};
    use tokio::io::{AsyncReadExt, duplex};

    use super::*;

    #[test]
    fn trip_sender_is_read_in_the_first_step_and_the_others_in_order() {
        let scheduler = Arc::<ReadScheduler>::default();
        let (mut peers, mut reads) = (Vec::new(), FuturesUnordered::new());
        for index in 0..=20 {
            let (peer, stream) = duplex(1);
            let mut stream = GatedStream::new(stream, None, scheduler.clone());
            if index == 20 {
                stream.info.gate.mark_trip_sender();
            }
            peers.push(peer);
            reads.push(async move { stream.read_u8().map(|_| index).await });
        }
        let mut take_completed =
            || Vec::from_iter(std::iter::from_fn(|| reads.next().now_or_never()?));
        assert!(take_completed().is_empty());
        drop(peers);
        assert_eq!(take_completed(), Vec::from_iter((0..8).chain([20])));
        for expected in [8..16, 16..20] {
            assert!(scheduler.start_step());
            assert_eq!(take_completed(), Vec::from_iter(expected));
        }
        assert!(!scheduler.start_step());
    }
}
