//! The proxy's end of an attachment. A thread of its own writes the frames, so that no client's
//! work moves them.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use flatwire_api::{MAX_REPLY_BYTES, PacedConnector};
use flatwire_attachment::{FrameTick, MAX_CONNECTION_COUNT, Multiplexer, PacedConnection};
use flatwire_sys::clock::{read_unslewed_time_ns, sleep_for};
use flatwire_sys::thread::{disable_timer_slack, set_realtime_priority};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::watch;

/// As long as the client library waits before it reconnects to a silent relay.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// That of a pacer, and above a gateway's.
const WRITER_PRIORITY: i32 = 50;

/// Dropping it closes the connection.
pub(super) struct ProxyAttachment {
    pub multiplexer: Multiplexer,
    connection: Arc<Mutex<PacedConnection>>,
    /// A duplicate of the connection's socket, for its readiness.
    socket: TcpStream,
    writer_error: watch::Receiver<Option<io::Error>>,
}

fn lock_connection(connection: &Mutex<PacedConnection>) -> MutexGuard<'_, PacedConnection> {
    connection.lock().expect("no thread panics while it holds the connection")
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
        let connection = Arc::new(Mutex::new(connection));
        let (error_sender, writer_error) = watch::channel(None);
        let weak_connection = Arc::downgrade(&connection);
        let run_writer = move || error_sender.send_replace(write_frames(&weak_connection).err());
        std::thread::Builder::new().name("frame-writer".to_owned()).spawn(run_writer)?;
        let attachment =
            Self { multiplexer, connection, socket: TcpStream::from_std(socket)?, writer_error };
        while attachment.read_frames().await.map_err(explain_early_close)? == 0 {}
        Ok(attachment)
    }

    pub(super) async fn read_until_failure(&self) -> io::Error {
        loop {
            if let Err(error) = self.read_frames().await {
                return error;
            }
        }
    }

    /// Waits for bytes, and returns the number of frames that they complete.
    async fn read_frames(&self) -> io::Result<usize> {
        // The relay opens no stream.
        let read_frames =
            || lock_connection(&self.connection).read_frames(read_unslewed_time_ns, |_, _| {});
        let mut writer_error = self.writer_error.clone();
        tokio::select! {
            // A refusal of the certificate also fails the writer, but only the read gives its cause.
            biased;
            result = self.socket.async_io(Interest::READABLE, read_frames) => result,
            error = writer_error.wait_for(Option::is_some) => {
                let error = error.map_err(io::Error::other)?;
                Err(io::Error::other(error.as_ref().map(io::Error::to_string).unwrap_or_default()))
            }
        }
    }
}

/// Writes a frame in every tick, until `connection` is dropped or fails.
fn write_frames(connection: &Weak<Mutex<PacedConnection>>) -> io::Result<()> {
    if let Err(error) = set_realtime_priority(WRITER_PRIORITY) {
        tracing::warn!(%error, "frames have normal priority, so the load can delay them; raise RLIMIT_RTPRIO");
        disable_timer_slack()?;
    }
    let mut send_ns = read_unslewed_time_ns();
    loop {
        sleep_for(send_ns.saturating_sub(read_unslewed_time_ns()));
        let Some(connection) = connection.upgrade() else { return Ok(()) };
        let mut connection = lock_connection(&connection);
        let tick_ns = connection.get_peer_tick_ns();
        let now_ns = read_unslewed_time_ns();
        let tick_count = 1 + now_ns.saturating_sub(send_ns) / tick_ns;
        let tick = FrameTick { count: tick_count, length_ns: tick_ns, send_ns: now_ns };
        connection.seal_frames(tick, SILENCE_TIMEOUT)?;
        connection.write_frames()?;
        send_ns =
            (send_ns + tick_count * tick_ns).saturating_add_signed(connection.take_phase_step_ns());
    }
}
