//! TCP connections, terminated at each gateway and multiplexed on one flow each way.

mod connection;
mod reset;
mod segment;
mod stream;
#[cfg(test)]
mod tests;
mod timer;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use flatwire_client::{Bytes, Rejection};
use flatwire_model::FlowClass;
use flatwire_sys::tcp::{get_tcp_state, lower_retransmission_timeout};
use nix::libc;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, MutexGuard, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use self::connection::{DeviceConnection, ignore_would_block};
use self::reset::register_listener;
use self::segment::{Kind, Segment};
use self::stream::{Stream, WINDOW_SEGMENTS};
use self::timer::{CHECK_INTERVAL, MAX_ACKNOWLEDGEMENT_DELAY, is_command_class};
use crate::alarm::AlarmKind;
use crate::arrival::measure_recent_stall;
use crate::lan::LanStatus;
use crate::message::{HEADER_BYTES, Message};
use crate::presence::PresenceMonitor;
use crate::receipt::Injection;
use crate::service::Adapter;
use crate::uplink::Uplink;

/// Most connections of one listener in which neither direction has ended.
const MAX_STREAM_COUNT: usize = 32;
/// Most streams of one service, with those that are half-closed.
const MAX_QUEUE_COUNT: usize = 4 * MAX_STREAM_COUNT;
/// Capacity of a stream's queue: a window of data segments, and as many status segments.
const STREAM_QUEUE_CAPACITY: usize = 2 * WINDOW_SEGMENTS as usize;
/// The limit on connecting to a device, and on waiting for the flow to open or reset a stream.
const SETUP_TIMEOUT: Duration = Duration::from_secs(5);
/// Detects a device that lost power, whose connection would otherwise occupy a stream for ever.
const DEVICE_KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(5));
/// How long a connection waits for a permit before it checks whether any stream waits for the flow.
const PERMIT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How often a connection that waits for the flow looks for data that waited for a stall.
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long the outcome of data waits for the device's acknowledgement, unless its bound ends later.
const CONFIRMATION_TIMEOUT: Duration = MAX_ACKNOWLEDGEMENT_DELAY.saturating_add(CHECK_INTERVAL);
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);
/// How many minimum retransmission timeouts of a command fit in its deadline.
const TIMEOUTS_PER_DEADLINE: u32 = 5;

/// A segment, the end of its bound, and the channel that confirms its payload.
type QueuedSegment = (Segment, Instant, oneshot::Sender<()>);

/// The outgoing flow of a TCP service.
pub(crate) trait MessageSink: Send + Sync + 'static {
    fn wait_for_capacity(&self) -> impl Future<Output = ()> + Send;
    /// The outcome `unconfirmed` raises an alarm unless `is_held` then returns true.
    fn send_message(
        &self,
        payload: Bytes,
        is_held: impl Fn() -> bool + Send + 'static,
    ) -> Result<(), Rejection>;
    /// Returns the longest segment on the open flow, which may be older than the configuration.
    fn get_max_message_bytes(&self) -> usize;
    /// Returns whether data that arrived `data_age` ago may have waited for a stall of this thread
    /// that outlasted the flow's bound.
    fn has_stalled(&self, data_age: Duration) -> bool;
    /// See [`crate::config::Service::is_urgent`].
    fn is_urgent(&self) -> bool;
    fn get_class(&self) -> FlowClass;
    fn get_deadline(&self) -> Duration;
    fn report_reset(&self, cause: anyhow::Error);
    fn report_device_error(&self, device: SocketAddr, detail: impl Display);
}

impl MessageSink for Arc<Uplink> {
    async fn wait_for_capacity(&self) {
        self.flow.wait_for_capacity().await;
    }

    fn send_message(
        &self,
        payload: Bytes,
        is_held: impl Fn() -> bool + Send + 'static,
    ) -> Result<(), Rejection> {
        let message = Message::Segment(self.get_message_id(), payload).encode();
        self.send_holdable_message(message, Duration::ZERO, self.get_device(), is_held)
    }

    fn get_max_message_bytes(&self) -> usize {
        let message_bytes =
            self.get_sender().map_or(0, |sender| sender.get_info().spec.max_message_bytes);
        (message_bytes as usize).saturating_sub(HEADER_BYTES)
    }

    fn has_stalled(&self, data_age: Duration) -> bool {
        let is_over_bound = |stall| {
            self.get_sender()
                .is_some_and(|sender| stall >= Duration::from_nanos(sender.get_info().bound_ns))
        };
        measure_recent_stall(data_age).is_some_and(is_over_bound)
    }

    fn is_urgent(&self) -> bool {
        self.service.is_urgent()
    }

    fn get_class(&self) -> FlowClass {
        self.service.flow.as_ref().map_or(FlowClass::Other, |flow| flow.class)
    }

    fn get_deadline(&self) -> Duration {
        self.service.flow.as_ref().map_or(Duration::MAX, |flow| flow.deadline)
    }

    fn report_reset(&self, cause: anyhow::Error) {
        self.raise_alarm(AlarmKind::StreamReset, cause);
    }

    fn report_device_error(&self, device: SocketAddr, detail: impl Display) {
        self.raise_device_alarm(AlarmKind::DeviceError, device, detail);
    }
}

/// Passes the peer's messages to the handler from [`TcpAdapter::start_service`].
pub(crate) struct TcpInjector<F> {
    pub handle_message: F,
    pub uplink: Arc<Uplink>,
    /// `None` for a listener.
    pub presence: Option<std::sync::Mutex<PresenceMonitor>>,
}

impl<F: Fn(Bytes, Instant) -> Injection + Send + Sync> Adapter for TcpInjector<F> {
    /// Drops data for a LAN that is down, because the kernel would retransmit it long after its
    /// bound. The gap resets the stream. The devices of a wildcard listener share no interface.
    fn inject_message(
        self: Arc<Self>,
        message: &Bytes,
        _peer: &str,
        expiry: std::time::Instant,
        lan: &LanStatus,
    ) -> Injection {
        if !lan.is_wildcard
            && Segment::decode(message)
                .is_some_and(|segment| matches!(segment.kind, Kind::Open | Kind::Data))
            && let Err(error) = lan.check_carrier()
        {
            self.uplink
                .raise_alarm(AlarmKind::DeviceError, format_args!("cannot send data: {error}"));
            return Injection::Complete(false);
        }
        (self.handle_message)(message.clone(), expiry.into())
    }

    /// A gateway can have thousands of TCP services, so each wakes only when its device is due.
    fn get_check_interval(&self) -> Duration {
        self.presence.as_ref().map_or(Duration::MAX, |presence| {
            let idle_duration =
                presence.lock().expect("no holder of the lock panics").idle_duration;
            idle_duration.max(crate::service::CHECK_INTERVAL)
        })
    }

    fn check_socket(&self, lan: &LanStatus) -> bool {
        if let Some(presence) = &self.presence {
            let mut presence = presence.lock().expect("no holder of the lock panics");
            presence.check_device(Ipv4Addr::UNSPECIFIED.into(), lan, &self.uplink);
        }
        true
    }
}

/// The side of the device connections that this gateway has.
pub(crate) enum Role {
    Listen(Arc<TcpListener>),
    Connect(SocketAddr),
}

pub(crate) struct TcpAdapter<S> {
    role: Role,
    sink: S,
    lan: LanStatus,
    /// Serves the streams in FIFO order when the flow's rate is the limit.
    send_lock: Mutex<()>,
}

/// The queues and tasks of a service's streams. Dropping it resets every connection.
#[derive(Default)]
struct Streams {
    queues: BTreeMap<u32, mpsc::Sender<QueuedSegment>>,
    tasks: JoinSet<()>,
}

/// Locks `streams` and removes those that have ended.
fn lock_streams(streams: &std::sync::Mutex<Streams>) -> std::sync::MutexGuard<'_, Streams> {
    let mut streams = streams.lock().expect("no holder of the lock panics");
    while streams.tasks.try_join_next().is_some() {
        streams.queues.retain(|_, queue| !queue.is_closed());
    }
    streams
}

impl<S: MessageSink> TcpAdapter<S> {
    pub(crate) fn new(role: Role, sink: S, lan: LanStatus) -> Arc<Self> {
        if let Role::Listen(listener) = &role {
            set_retransmission_timeout(&SockRef::from(listener), get_command_deadline(&sink));
        }
        Arc::new(Self { role, sink, lan, send_lock: Mutex::new(()) })
    }

    /// Returns the handler of the peer's messages, and the future that accepts device connections.
    /// The handler wakes the stream's task directly, which therefore writes to the device before the
    /// client library's tasks write the acknowledgement to the relays.
    pub(crate) fn start_service(
        self: Arc<Self>,
    ) -> (impl Fn(Bytes, Instant) -> Injection, impl Future<Output = ()>) {
        let streams = Arc::new(std::sync::Mutex::default());
        let accept_streams = self.clone().accept_streams(streams.clone());
        let handle_message = move |message, expiry| match Segment::decode(&message) {
            Some(segment) => self.dispatch_segment(&mut lock_streams(&streams), segment, expiry),
            None => {
                self.sink.report_reset(anyhow!("the peer's service is not TCP"));
                Injection::Complete(false)
            }
        };
        (handle_message, accept_streams)
    }

    async fn accept_streams(self: Arc<Self>, streams: Arc<std::sync::Mutex<Streams>>) {
        // A random start keeps a restarted gateway's streams apart from those the peer still has.
        let mut id: u32 = rand::random();
        let permits = Arc::new(Semaphore::new(MAX_STREAM_COUNT));
        // The connections in the listener's queue share one timeout, which each permit restarts.
        let mut deadline = Instant::now() + SETUP_TIMEOUT;
        loop {
            let mut accept = std::pin::pin!(self.accept_connection());
            let (socket, device) = match timeout(Duration::ZERO, &mut accept).await {
                Ok(connection) => connection,
                Err(_) => {
                    let connection = accept.await;
                    deadline = Instant::now() + SETUP_TIMEOUT;
                    connection
                }
            };
            if let Err(error) = self.check_waiting_data(&socket) {
                self.sink.report_reset(error);
                continue;
            }
            let Some(permit) = self.acquire_permit(&permits, deadline).await else {
                self.sink.report_reset(anyhow!(
                    "the service exceeds the limit of {MAX_STREAM_COUNT} connections"
                ));
                continue;
            };
            deadline = Instant::now() + SETUP_TIMEOUT;
            let socket = self.clone().announce_stream(id, socket);
            self.start_stream(&mut lock_streams(&streams), id, device, socket, Some(permit));
            id = id.wrapping_add(1);
        }
    }

    /// Waits while streams are queued for the flow, since their devices may have closed them already.
    /// A stall ends the wait, so that the connections in the listener's queue are checked at once.
    async fn acquire_permit(
        &self,
        permits: &Arc<Semaphore>,
        deadline: Instant,
    ) -> Option<OwnedSemaphorePermit> {
        while Instant::now() < deadline && !self.sink.has_stalled(Duration::ZERO) {
            let result = timeout(PERMIT_POLL_INTERVAL, permits.clone().acquire_owned()).await;
            if result.is_ok() || self.send_lock.try_lock().is_ok() {
                return result.ok()?.ok();
            }
        }
        permits.clone().try_acquire_owned().ok()
    }

    async fn accept_connection(&self) -> (TcpStream, SocketAddr) {
        let Role::Listen(listener) = &self.role else { return std::future::pending().await };
        loop {
            let result = listener.accept().await;
            match result.and_then(|(socket, device)| Ok((configure_socket(socket)?, device))) {
                Ok(connection) => return connection,
                Err(error) => {
                    self.sink.report_reset(anyhow!(error).context("cannot accept a connection"))
                }
            }
            tokio::time::sleep(ACCEPT_BACKOFF).await;
        }
    }

    async fn announce_stream(
        self: Arc<Self>,
        id: u32,
        socket: TcpStream,
    ) -> anyhow::Result<TcpStream> {
        let mut signal = std::pin::pin!(self.send_signal(Kind::Open, id));
        loop {
            self.check_waiting_data(&socket)?;
            if let Ok(result) = timeout(STALL_POLL_INTERVAL, &mut signal).await {
                return result.map(|()| socket);
            }
        }
    }

    /// Fails if `socket` has data that waited for a stall. The kernel reports only the age of the
    /// latest data, so this must run right after each stall, whatever the connection waits for.
    fn check_waiting_data(&self, socket: &TcpStream) -> anyhow::Result<()> {
        let socket = SockRef::from(socket);
        let state = get_tcp_state(&socket)?;
        ensure!(
            state.unread_bytes == 0 || !self.sink.has_stalled(state.data_age),
            "data arrived during a stall of this gateway that outlasted the bound"
        );
        Ok(())
    }

    fn dispatch_segment(
        self: &Arc<Self>,
        streams: &mut Streams,
        segment: Segment,
        expiry: Instant,
    ) -> Injection {
        let Segment { kind, stream_id: id, .. } = segment;
        let has_payload = kind == Kind::Data && !segment.payload.is_empty();
        let (confirmation, acknowledgement) = oneshot::channel();
        if let Some(queue) = streams.queues.get(&id) {
            if queue.try_send((segment, expiry, confirmation)).is_err() {
                streams.queues.remove(&id);
            }
        } else if let (Kind::Open, &Role::Connect(address)) = (kind, &self.role) {
            let socket = connect_device(address, get_command_deadline(&self.sink));
            self.start_stream(streams, id, address, socket, None);
        } else if kind != Kind::Reset && streams.tasks.len() < 2 * MAX_QUEUE_COUNT {
            let adapter = self.clone();
            streams.tasks.spawn(async move { drop(adapter.send_signal(Kind::Reset, id).await) });
        }
        match streams.queues.contains_key(&id) {
            true if has_payload => {
                let deadline = expiry.max(Instant::now() + CONFIRMATION_TIMEOUT);
                Injection::Pending { acknowledgement, deadline }
            }
            is_queued => Injection::Complete(is_queued || kind != Kind::Data),
        }
    }

    fn start_stream(
        self: &Arc<Self>,
        streams: &mut Streams,
        id: u32,
        device: SocketAddr,
        socket: impl Future<Output = anyhow::Result<TcpStream>> + Send + 'static,
        permit: Option<OwnedSemaphorePermit>,
    ) {
        if streams.queues.len() >= MAX_QUEUE_COUNT {
            return self.sink.report_reset(anyhow!(
                "the service exceeds the limit of {MAX_QUEUE_COUNT} open and half-closed connections"
            ));
        }
        let (queue, segments) = mpsc::channel(STREAM_QUEUE_CAPACITY);
        streams.queues.insert(id, queue);
        let adapter = self.clone();
        streams.tasks.spawn(async move {
            let reset_stream = async |error| {
                adapter.sink.report_reset(error);
                let _ = adapter.send_signal(Kind::Reset, id).await;
            };
            let connection = socket.await.and_then(|socket| {
                Ok(DeviceConnection::new(socket, device, &adapter.sink, &adapter.lan)?)
            });
            let mut connection = match connection {
                Ok(connection) => connection,
                Err(error) => return reset_stream(error).await,
            };
            let result = Stream::new(&adapter, id, &mut connection, permit).run(segments).await;
            if let Err(error) = result.with_context(|| format!("the connection with {device}")) {
                tokio::join!(connection.drain_and_reset(), reset_stream(error));
            }
        });
    }

    /// Waits until the holder of the result may send one message.
    async fn reserve_capacity(&self) -> MutexGuard<'_, ()> {
        let reservation = self.send_lock.lock().await;
        self.sink.wait_for_capacity().await;
        reservation
    }

    async fn send_signal(&self, kind: Kind, id: u32) -> anyhow::Result<()> {
        let _reservation = timeout(SETUP_TIMEOUT, self.reserve_capacity())
            .await
            .context("the flow is not open")?;
        Ok(self.sink.send_message(Segment::new(kind, id).encode(), || false)?)
    }
}

/// Urgent bytes stay in the stream from the handshake on.
pub(crate) async fn open_listener(address: SocketAddr) -> std::io::Result<Arc<TcpListener>> {
    let listener = Arc::new(TcpListener::bind(address).await?);
    SockRef::from(&listener).set_out_of_band_inline(true)?;
    register_listener(&listener);
    Ok(listener)
}

fn get_command_deadline(sink: &impl MessageSink) -> Option<Duration> {
    is_command_class(sink.get_class()).then(|| sink.get_deadline())
}

/// Makes the kernel retransmit a lost command within `command_deadline`. An older kernel refuses that,
/// and its later retransmission raises an alarm.
fn set_retransmission_timeout(socket: &Socket, command_deadline: Option<Duration>) {
    if let Some(deadline) = command_deadline {
        let _ = lower_retransmission_timeout(socket, deadline / TIMEOUTS_PER_DEADLINE);
    }
}

async fn connect_device(
    address: SocketAddr,
    command_deadline: Option<Duration>,
) -> anyhow::Result<TcpStream> {
    let connect = async {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        set_retransmission_timeout(&socket, command_deadline);
        if let Err(error) = socket.connect(&address.into()) {
            ensure!(error.raw_os_error() == Some(libc::EINPROGRESS), error);
        }
        let socket = configure_socket(TcpStream::from_std(socket.into())?)?;
        timeout(SETUP_TIMEOUT, socket.writable()).await??;
        // Unlike `SO_ERROR`, this reports a reset only if no data precedes it.
        ignore_would_block(SockRef::from(&socket).peek(&mut [MaybeUninit::uninit()]))?;
        Ok(socket)
    };
    connect.await.with_context(|| format!("cannot connect to {address}"))
}

/// With a zero linger time, closing the socket resets the connection.
fn configure_socket(socket: TcpStream) -> std::io::Result<TcpStream> {
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    SockRef::from(&socket).set_tcp_keepalive(&DEVICE_KEEPALIVE)?;
    SockRef::from(&socket).set_out_of_band_inline(true)?;
    socket.set_nodelay(true)?;
    Ok(socket)
}
