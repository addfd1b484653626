//! The Unix socket between a planner and its local relay.
//!
//! The planner first sends two bytes: the protocol version and its [`PlannerId`]. Each side then
//! sends [`ControlDatagram`]s in postcard encoding, each behind a 4-byte big-endian length.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use flatwire_model::{ControlDatagram, PlannerId};
use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio_util::bytes::Bytes;
use tokio_util::codec::LengthDelimitedCodec;

/// Capacity of each datagram channel.
pub const QUEUE_DATAGRAM_COUNT: usize = 16_384;
const PROTOCOL_VERSION: u8 = 1;
const MAX_FRAME_BYTES: usize = 4_096;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

/// The planner's side: spawns a task that stays connected to `relay_socket` until a returned
/// channel is dropped. Datagrams that are sent while there is no connection are discarded.
pub fn connect_to_relay(
    relay_socket: PathBuf,
    planner: PlannerId,
) -> (Sender<ControlDatagram>, Receiver<ControlDatagram>) {
    let (outbound_sender, mut outbound) = mpsc::channel(QUEUE_DATAGRAM_COUNT);
    let (inbound, inbound_receiver) = mpsc::channel(QUEUE_DATAGRAM_COUNT);
    tokio::spawn(async move {
        let mut has_logged_failure = false;
        while !inbound.is_closed() && !outbound.is_closed() {
            let result = async {
                let stream = open_stream(&relay_socket, planner).await?;
                exchange_datagrams(stream, &mut outbound, &inbound).await
            };
            match result.await {
                Err(error) if !std::mem::replace(&mut has_logged_failure, true) => {
                    tracing::warn!(%error, socket = %relay_socket.display(), "local relay is unreachable; retrying");
                }
                Err(_) => {}
                Ok(()) => has_logged_failure = false,
            }
            tokio::time::sleep(RECONNECT_INTERVAL).await;
            while outbound.try_recv().is_ok() {}
        }
    });
    (outbound_sender, inbound_receiver)
}

async fn open_stream(relay_socket: &Path, planner: PlannerId) -> io::Result<UnixStream> {
    let mut stream = UnixStream::connect(relay_socket).await?;
    stream.write_all(&[PROTOCOL_VERSION, planner.0]).await?;
    Ok(stream)
}

/// The relay's side: reads the identifier with which an accepted connection starts.
pub async fn read_planner_id(stream: &mut UnixStream) -> io::Result<PlannerId> {
    match stream.read_u8().await? {
        PROTOCOL_VERSION => Ok(PlannerId(stream.read_u8().await?)),
        version => Err(io::Error::other(format!("unsupported planner socket version {version}"))),
    }
}

/// Copies datagrams between `stream` and the channels, until one of the three is closed.
pub async fn exchange_datagrams(
    mut stream: UnixStream,
    outbound: &mut Receiver<ControlDatagram>,
    inbound: &Sender<ControlDatagram>,
) -> io::Result<()> {
    let (reader, writer) = stream.split();
    let codec = *LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES);
    let (mut reader, mut writer) = (codec.new_read(reader), codec.new_write(writer));
    let read_datagrams = async {
        while let Some(frame) = reader.next().await {
            let datagram = postcard::from_bytes_exact(&frame?).map_err(io::Error::other)?;
            if inbound.send(datagram).await.is_err() {
                break;
            }
        }
        Ok(())
    };
    let write_datagrams = async {
        let mut batch = Vec::new();
        while outbound.recv_many(&mut batch, 256).await > 0 {
            for datagram in batch.drain(..) {
                writer
                    .feed(Bytes::from(postcard::to_vec(&datagram).map_err(io::Error::other)?))
                    .await?;
            }
            SinkExt::<Bytes>::flush(&mut writer).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = read_datagrams => result,
        result = write_datagrams => result,
    }
}
