//! The Unix socket between a planner and its local relay.
//!
//! The planner opens two connections, and starts each with two bytes: the protocol version, and its
//! [`PlannerId`] or [`VERSION_CHANNEL`]. Each side then sends frames in postcard encoding, each behind
//! a 4-byte big-endian length: [`ControlDatagram`]s on the first connection, and its latest committed
//! network on the second. That one needs no key, so it works when either side's keys are outdated.
//!
//! The protocol version of the first connection states a cluster version that the planner supports. A
//! relay refuses one below that of its network, which keeps a planner that was not upgraded out of the
//! Raft group. The second connection always has version 8, since a network states its own format.

mod datagram_queue;

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use flatwire_model::{ClusterVersion, ControlDatagram, PlannerId, Release};
use flatwire_sys::local_stream::LocalStream;
use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::sync::watch;
use tokio_util::bytes::Bytes;
use tokio_util::codec::LengthDelimitedCodec;

use self::datagram_queue::DatagramQueue;
use crate::file::MAX_FILE_BYTES;
use crate::{CommitProof, SignedNetwork};

/// Capacity of each datagram channel.
pub const QUEUE_DATAGRAM_COUNT: usize = 16_384;
/// Selects the connection that carries committed networks. No planner has this identifier.
pub const VERSION_CHANNEL: u8 = u8::MAX;
/// The protocol version of [`ClusterVersion::V1`]. Each later cluster version has the next.
const FIRST_PROTOCOL_VERSION: u8 = 8;
const MAX_FRAME_BYTES: usize = 4_096;
/// Most datagrams in one write. No later datagram overtakes them.
const WRITE_DATAGRAM_COUNT: usize = 64;
/// The planner's socket buffer, in which no datagram overtakes another. Linux doubles the value.
const SEND_BUFFER_BYTES: usize = 32 << 10;
/// A connection that ends within this time counts as refused.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause between two attempts to reach the relay.
pub const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

/// The planner's side: spawns a task that stays connected to `relay_socket` until a returned
/// channel is dropped. Datagrams that are sent while there is no connection are discarded. The relay may
/// run any cluster version from the planner's `cluster_version` on, so the task tries each in turn.
pub fn connect_to_relay(
    relay_socket: PathBuf,
    planner: PlannerId,
    cluster_version: ClusterVersion,
) -> (Sender<ControlDatagram>, Receiver<ControlDatagram>) {
    let (outbound_sender, mut outbound) = mpsc::channel(QUEUE_DATAGRAM_COUNT);
    let (inbound, inbound_receiver) = mpsc::channel(QUEUE_DATAGRAM_COUNT);
    tokio::spawn(async move {
        let mut has_logged_failure = false;
        let mut versions = cluster_version.iter_to_latest().cycle().peekable();
        while !inbound.is_closed() && !outbound.is_closed() {
            let result = async {
                let version = *versions.peek().expect("the planner's version is supported");
                let stream = open_stream(&relay_socket, version, planner.0).await?;
                let (stream, start) = (LocalStream::new(stream)?, Instant::now());
                stream.set_send_buffer_bytes(SEND_BUFFER_BYTES)?;
                let result = exchange_datagrams(stream, &mut outbound, &inbound).await;
                versions.next_if(|_| start.elapsed() < REFUSAL_TIMEOUT);
                result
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

/// The planner's side: sends each value of `local` to the relay, and stores the relay's in `remote`,
/// across reconnections. `report_refusal` learns of each attempt whether the relay closed it without an answer.
pub async fn follow_relay_versions(
    relay_socket: &Path,
    local: watch::Receiver<Option<SignedNetwork>>,
    remote: &watch::Sender<Option<SignedNetwork>>,
    mut report_refusal: impl FnMut(bool),
) -> std::convert::Infallible {
    loop {
        let mut is_refused = false;
        if let Ok(stream) = open_stream(relay_socket, ClusterVersion::V1, VERSION_CHANNEL).await {
            is_refused = true;
            let _ = exchange_versions(stream, local.clone(), |network| {
                is_refused = false;
                report_refusal(false);
                remote.send_replace(network);
            })
            .await;
        }
        report_refusal(is_refused);
        tokio::time::sleep(RECONNECT_INTERVAL).await;
    }
}

/// Returns the latest committed network of the relay at `relay_socket`, if it has one.
pub async fn fetch_relay_version(relay_socket: &Path) -> io::Result<Option<SignedNetwork>> {
    let stream = open_stream(relay_socket, ClusterVersion::V1, VERSION_CHANNEL).await?;
    let frame = create_version_codec().new_read(stream).next().await;
    decode_version(&frame.ok_or(io::ErrorKind::UnexpectedEof)??)
}

async fn open_stream(
    relay_socket: &Path,
    version: ClusterVersion,
    channel: u8,
) -> io::Result<UnixStream> {
    let mut stream = UnixStream::connect(relay_socket).await?;
    stream.write_all(&[FIRST_PROTOCOL_VERSION + (version.0 - 1) as u8, channel]).await?;
    Ok(stream)
}

/// The relay's side: reads the start of an accepted connection. Returns `None` for the
/// [`VERSION_CHANNEL`]. The error has the kind `Unsupported` if the planner's release does not fit the
/// relay's, or the `cluster_version` in effect.
pub async fn read_planner_id(
    stream: &mut (impl AsyncRead + Unpin),
    cluster_version: ClusterVersion,
) -> io::Result<Option<PlannerId>> {
    let cause = match stream.read_u8().await?.checked_sub(FIRST_PROTOCOL_VERSION) {
        None => "runs release 0.9.0 or earlier".to_owned(),
        Some(index) => match (ClusterVersion(u32::from(index) + 1), stream.read_u8().await?) {
            (ClusterVersion::V1, VERSION_CHANNEL) => return Ok(None),
            (offered, id) if (cluster_version..=ClusterVersion::LATEST).contains(&offered) => {
                return Ok(Some(PlannerId(id)));
            }
            (offered, _) => format!("offers cluster version {offered}"),
        },
    };
    let message = format!(
        "release mismatch: the planner {cause}, and this relay runs {} with cluster version {cluster_version} in effect",
        Release::get_local()
    );
    Err(io::Error::new(io::ErrorKind::Unsupported, message))
}

/// Sends the present and each later value of `local`, and passes those of the other side to
/// `handle_version`, until `stream` or `local` is closed.
pub async fn exchange_versions(
    stream: impl AsyncRead + AsyncWrite,
    mut local: watch::Receiver<Option<SignedNetwork>>,
    mut handle_version: impl FnMut(Option<SignedNetwork>),
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let codec = create_version_codec();
    let (mut reader, mut writer) = (codec.new_read(reader), codec.new_write(writer));
    let read_versions = async {
        while let Some(frame) = reader.next().await {
            handle_version(tokio::task::spawn_blocking(move || decode_version(&frame?)).await??);
        }
        Ok(())
    };
    let write_versions = async {
        local.mark_changed();
        while local.changed().await.is_ok() {
            let network = local.borrow_and_update().clone();
            let frame = tokio::task::spawn_blocking(move || {
                let parts = network
                    .and_then(|network| Some((network.get_commit_proof()?, network.to_bytes())));
                postcard::to_vec(&parts).map_err(io::Error::other)
            });
            writer.send(Bytes::from(frame.await??)).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = read_versions => result,
        result = write_versions => result,
    }
}

fn create_version_codec() -> tokio_util::codec::length_delimited::Builder {
    *LengthDelimitedCodec::builder().max_frame_length(MAX_FILE_BYTES as usize)
}

fn decode_version(frame: &[u8]) -> io::Result<Option<SignedNetwork>> {
    let parts: Option<(CommitProof, Vec<u8>)> =
        postcard::from_bytes_exact(frame).map_err(io::Error::other)?;
    let network =
        parts.map(|(proof, bytes)| SignedNetwork::from_bytes(&bytes)?.with_commit_proof(proof));
    network.transpose().map_err(io::Error::other)
}

/// Copies datagrams between `stream` and the channels, until one of the three is closed.
pub async fn exchange_datagrams(
    stream: impl AsyncRead + AsyncWrite,
    outbound: &mut Receiver<ControlDatagram>,
    inbound: &Sender<ControlDatagram>,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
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
        let mut queue = DatagramQueue::default();
        while queue.receive_datagrams(outbound).await {
            for datagram in std::iter::from_fn(|| queue.pop_datagram()).take(WRITE_DATAGRAM_COUNT) {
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
