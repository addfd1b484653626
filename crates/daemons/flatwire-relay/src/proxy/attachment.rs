//! The proxy's end of an attachment. A thread of its own writes the frames, so that no client's
//! work moves them. The reader writes them while that thread's virtual core is stalled.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use flatwire_api::{MAX_REPLY_BYTES, PacedConnector};
use flatwire_attachment::{
    FrameTick, MAX_CONNECTION_COUNT, Multiplexer, PROXY_SILENCE_TIMEOUT, PacedConnection,
};
use flatwire_model::NS_PER_US;
use flatwire_sys::clock::{read_unslewed_time_ns, sleep_for};
use flatwire_sys::priority_mutex::PriorityMutex;
use flatwire_sys::thread::{disable_timer_slack, set_realtime_priority};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

/// How long an error of the writer waits for one of the reader.
const READ_ERROR_TIMEOUT: Duration = Duration::from_millis(10);
/// The reader writes a frame that is overdue by this much. An ordinary wake-up is less late.
const MAX_WRITER_DELAY_NS: u64 = 300 * NS_PER_US;
/// That of a pacer, and above a gateway's.
const WRITER_PRIORITY: i32 = 50;

/// Dropping it closes the connection.
pub(super) struct ProxyAttachment {
    pub multiplexer: Multiplexer,
    /// The reader, and a task that waits for the writer's error. A frame then polls no other future.
    tasks: JoinSet<io::Error>,
}

/// A connection with the time of its next frame.
struct ScheduledConnection {
    frames: PacedConnection,
    send_ns: u64,
}

impl ScheduledConnection {
    /// Writes the frame of `send_ns`, and those of any later ticks up to `now_ns`.
    fn write_frames(&mut self, now_ns: u64) -> io::Result<()> {
        let tick_ns = self.frames.get_peer_tick_ns();
        let tick_count = 1 + now_ns.saturating_sub(self.send_ns) / tick_ns;
        let tick = FrameTick { count: tick_count, length_ns: tick_ns, send_ns: now_ns };
        self.frames.seal_frames(tick, PROXY_SILENCE_TIMEOUT)?;
        self.frames.write_frames()?;
        self.send_ns = (self.send_ns + tick_count * tick_ns)
            .saturating_add_signed(self.frames.take_phase_step_ns());
        Ok(())
    }
}

/// A relay at its limit closes the connection after the handshake, without a frame.
fn explain_early_close(error: io::Error) -> io::Error {
    if error.get_ref().is_some_and(|source| source.is::<tokio_rustls::rustls::Error>()) {
        return error;
    }
    io::Error::other(format!(
        "{error}; it may already have {MAX_CONNECTION_COUNT} paced attachments"
    ))
}

impl ProxyAttachment {
    /// Returns after the relay's first frame, which shows that it has accepted the certificate.
    pub(super) async fn connect(connector: &PacedConnector, frame_bytes: u16) -> io::Result<Self> {
        let (socket, tls) = connector.connect().await?;
        let (socket, multiplexer) = (socket.into_std()?, Multiplexer::new(MAX_REPLY_BYTES));
        let connection = PacedConnection::new(
            socket.try_clone()?,
            tls.into(),
            multiplexer.clone(),
            Some(frame_bytes),
        )?;
        let connection = Arc::new(PriorityMutex::new(ScheduledConnection {
            frames: connection,
            send_ns: read_unslewed_time_ns(),
        }));
        let (error_sender, writer_error) = oneshot::channel();
        let weak_connection = Arc::downgrade(&connection);
        let run_writer =
            move || write_frames(&weak_connection).map_err(|error| error_sender.send(error));
        std::thread::Builder::new().name("frame-writer".to_owned()).spawn(run_writer)?;
        let (socket, (start_sender, start)) = (TcpStream::from_std(socket)?, oneshot::channel());
        let mut tasks = JoinSet::new();
        tasks.spawn(async {
            let error = writer_error.await.unwrap_or_else(io::Error::other);
            // A refusal of the certificate also fails the writer, but only the read gives its cause.
            tokio::time::sleep(READ_ERROR_TIMEOUT).await;
            error
        });
        tasks.spawn(async move {
            let Err(error) = read_frames(&socket, &connection, start_sender).await;
            error
        });
        let mut attachment = Self { multiplexer, tasks };
        tokio::select! {
            biased;
            Ok(()) = start => Ok(attachment),
            error = attachment.wait_for_failure() => Err(explain_early_close(error)),
        }
    }

    pub(super) async fn wait_for_failure(&mut self) -> io::Error {
        let result = self.tasks.join_next().await.expect("only the first failure is awaited");
        result.unwrap_or_else(io::Error::other)
    }
}

/// Reads until `connection` fails, and notifies `start_sender` of the first frame. `socket` is a
/// duplicate of the connection's socket, for its readiness.
async fn read_frames(
    socket: &TcpStream,
    connection: &PriorityMutex<ScheduledConnection>,
    start_sender: oneshot::Sender<()>,
) -> io::Result<Infallible> {
    let mut start_sender = Some(start_sender);
    loop {
        let read_once = || {
            let mut connection = connection.lock();
            // The relay opens no stream.
            if connection.frames.read_frames(read_unslewed_time_ns, |_, _| {})? > 0 {
                start_sender.take().map(|sender| sender.send(()));
            }
            let now_ns = read_unslewed_time_ns();
            if now_ns > connection.send_ns + MAX_WRITER_DELAY_NS {
                connection.write_frames(now_ns)?;
            }
            // This waits for the next frame without a further system call.
            connection
                .frames
                .has_unread_bytes()
                .then_some(())
                .ok_or(io::ErrorKind::WouldBlock.into())
        };
        socket.async_io(Interest::READABLE, read_once).await?;
    }
}

/// Writes a frame in every tick, until `connection` is dropped or fails.
fn write_frames(connection: &Weak<PriorityMutex<ScheduledConnection>>) -> io::Result<()> {
    if let Err(error) = set_realtime_priority(WRITER_PRIORITY) {
        tracing::warn!(%error, "frames have normal priority, so the load can delay them; raise RLIMIT_RTPRIO");
        disable_timer_slack()?;
    }
    let mut send_ns = 0_u64;
    loop {
        sleep_for(send_ns.saturating_sub(read_unslewed_time_ns()));
        let Some(connection) = connection.upgrade() else { return Ok(()) };
        let mut connection = connection.lock();
        // Otherwise the reader has written that frame.
        if connection.send_ns == send_ns {
            connection.write_frames(read_unslewed_time_ns())?;
        }
        send_ns = connection.send_ns;
    }
}
