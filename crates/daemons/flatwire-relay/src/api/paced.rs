//! The relay's end of the paced attachments, whose sockets only the tick reads and writes.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use flatwire_api::wire::MAX_REQUEST_BYTES;
use flatwire_attachment::{
    FrameTick, MAX_CONNECTION_COUNT, MessageStream, Multiplexer, PacedConnection, Service,
};
use flatwire_flow::api::Priority;
use flatwire_pacer::RelayClock;
use futures_util::{TryFutureExt, stream};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tonic::Status;
use tonic::transport::server::Connected;

use super::access::Identity;
use super::read_gate::{GatedStream, ReadGate};
use super::stream_tasks::StreamTasks;
use super::{serve_management_call, serve_requests};
use crate::driver::SharedDriver;
use crate::planner_socket::serve_planner;

/// As long as an unpaced TLS client may be silent.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
const PLANNER_BUFFER_BYTES: usize = 64 << 10;

struct PacedAttachment {
    connection: PacedConnection,
    peer_address: SocketAddr,
    identity: Identity,
    /// It is closed once the certificate is revoked.
    gate: Arc<ReadGate>,
}

#[derive(Default)]
pub(crate) struct PacedAttachments(Vec<PacedAttachment>);

impl PacedAttachments {
    /// Takes `stream` out of the runtime, so that its packets wake no thread.
    pub(crate) fn add_connection(
        &mut self,
        stream: TlsStream<GatedStream<TcpStream>>,
        identity: Identity,
    ) -> io::Result<()> {
        if self.0.len() >= MAX_CONNECTION_COUNT {
            let message = format!("the relay has {MAX_CONNECTION_COUNT} paced attachments");
            return Err(io::Error::other(message));
        }
        let (socket, tls) = stream.into_inner();
        let gate = socket.connect_info().gate;
        gate.mark_paced();
        let socket = socket.into_inner().into_std()?;
        let peer_address = socket.peer_addr()?;
        let multiplexer = Multiplexer::new(MAX_REQUEST_BYTES);
        let connection = PacedConnection::new(socket, tls.into(), multiplexer, None)?;
        tracing::info!(%peer_address, "paced attachment started");
        self.0.push(PacedAttachment { connection, peer_address, identity, gate });
        Ok(())
    }

    pub(crate) fn count_attachments(&self) -> usize {
        self.0.len()
    }

    /// Reads each socket once, and starts the tasks of each new stream.
    pub(crate) fn read_frames(
        &mut self,
        driver: &SharedDriver,
        clock: &RelayClock,
        tasks: &mut StreamTasks,
    ) {
        self.retain_working(|PacedAttachment { connection, identity, gate, .. }| {
            if gate.is_closed() {
                return Err(io::Error::other("the certificate is not in the network's policy"));
            }
            let accept_stream = |service, stream| {
                let (driver, identity) = (driver.clone(), *identity);
                match service {
                    Service::Attach => {
                        tasks.spawn_task(serve_client(driver, identity, gate.clone(), stream))
                    }
                    Service::Manage => _ = tokio::spawn(serve_manager(driver, identity, stream)),
                    Service::Planner => tasks.spawn_task(forward_planner(driver, identity, stream)),
                }
            };
            connection.read_frames(|| clock.now_ns(), accept_stream).map(drop)
        });
    }

    /// Prepares the frames of `tick` for each socket. Returns the number of further frames for bursts.
    pub(crate) fn seal_frames(&mut self, tick: FrameTick) -> u64 {
        let mut burst_frame_count = 0;
        self.retain_working(|attachment| {
            attachment.connection.seal_frames(tick, SILENCE_TIMEOUT)?;
            burst_frame_count += attachment.connection.take_burst_frame_count();
            Ok(())
        });
        burst_frame_count
    }

    /// Writes the sealed frames.
    pub(crate) fn write_frames(&mut self) {
        self.retain_working(|attachment| attachment.connection.write_frames());
    }

    /// Ends each attachment for which `transfer_frames` fails.
    fn retain_working(
        &mut self,
        mut transfer_frames: impl FnMut(&mut PacedAttachment) -> io::Result<()>,
    ) {
        self.0.retain_mut(|attachment| match transfer_frames(attachment) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => {
                tracing::warn!(peer_address = %attachment.peer_address, %error, "paced attachment ended");
                let status = Status::unavailable(error.to_string());
                attachment.connection.get_multiplexer().close_streams(status);
                false
            }
            _ => true,
        });
    }
}

async fn serve_client(
    driver: SharedDriver,
    identity: Identity,
    gate: Arc<ReadGate>,
    MessageStream { sender, receiver }: MessageStream,
) {
    let result = driver.lock().open_attachment(identity, gate);
    match result {
        Ok((connection, events)) => {
            // The frames already give the streams their turns.
            let requests = serve_requests(driver, connection, receiver, usize::MAX);
            tokio::join!(biased; requests, sender.forward_messages(events.with_priority()));
        }
        Err(status) => sender.end_stream(status),
    }
}

async fn serve_manager(driver: SharedDriver, identity: Identity, stream: MessageStream) {
    let reply = stream.receiver.receive_text().and_then(async |json| {
        serve_management_call(&driver, identity, &json)
            .await
            .map(|json| (json.into(), Priority::Normal))
    });
    stream.sender.forward_messages(stream::once(reply)).await;
}

async fn forward_planner(driver: SharedDriver, identity: Identity, stream: MessageStream) {
    let (near_end, far_end) = tokio::io::duplex(PLANNER_BUFFER_BYTES);
    let _ = tokio::join!(stream.forward_bytes(near_end), serve_planner(far_end, identity, driver));
}
