//! A proxy between a planner and its relay, which can partition the planner silently.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use flatwire_config::planner_socket::VERSION_CHANNEL;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;

/// Forwards each connection of `listener` to `relay_socket`, and discards the datagrams that pass
/// while `is_partitioned` is set.
pub(crate) async fn run_proxy(
    listener: UnixListener,
    relay_socket: PathBuf,
    is_partitioned: Arc<AtomicBool>,
) {
    let mut connections = JoinSet::new();
    while let Ok((planner, _)) = listener.accept().await {
        // A connection ends with an error whenever either side is killed; the planner reconnects.
        while connections.try_join_next().is_some() {}
        connections.spawn(forward_connection(
            planner,
            relay_socket.clone(),
            is_partitioned.clone(),
        ));
    }
}

async fn forward_connection(
    mut planner: UnixStream,
    relay_socket: PathBuf,
    is_partitioned: Arc<AtomicBool>,
) -> io::Result<()> {
    let mut relay = UnixStream::connect(relay_socket).await?;
    let preamble = planner.read_u16().await?;
    relay.write_u16(preamble).await?;
    if preamble as u8 == VERSION_CHANNEL {
        // Each version is sent once, so a discarded frame would not be repeated.
        return tokio::io::copy_bidirectional(&mut planner, &mut relay).await.map(drop);
    }
    let ((planner_reader, planner_writer), (relay_reader, relay_writer)) =
        (planner.split(), relay.split());
    tokio::select! {
        result = forward_frames(planner_reader, relay_writer, &is_partitioned) => result,
        result = forward_frames(relay_reader, planner_writer, &is_partitioned) => result,
    }
}

async fn forward_frames(
    reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
    is_partitioned: &AtomicBool,
) -> io::Result<()> {
    let (mut reader, mut writer) = (BufReader::new(reader), BufWriter::new(writer));
    let mut frame = Vec::new();
    loop {
        let length = reader.read_u32().await?;
        frame.resize(length as usize, 0);
        reader.read_exact(&mut frame).await?;
        if !is_partitioned.load(Ordering::Relaxed) {
            writer.write_u32(length).await?;
            writer.write_all(&frame).await?;
        }
        if reader.buffer().is_empty() {
            writer.flush().await?;
        }
    }
}
