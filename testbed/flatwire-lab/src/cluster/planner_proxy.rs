//! A proxy between a planner and its relay, which can partition the planner silently.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use flatwire_config::planner_socket::{RECONNECT_INTERVAL, VERSION_CHANNEL};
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
    let preamble = planner.read_u16().await?;
    let mut relay = loop {
        match UnixStream::connect(&relay_socket).await {
            // The planner takes a closed version channel for a refusal by a running relay.
            Err(_) if preamble as u8 == VERSION_CHANNEL => {
                tokio::time::sleep(RECONNECT_INTERVAL).await
            }
            result => break result?,
        }
    };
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

#[cfg(test)]
mod tests {
    use flatwire_config::planner_socket::{
        exchange_versions, follow_relay_versions, read_planner_id,
    };
    use tokio::sync::watch;

    use super::*;

    #[tokio::test]
    async fn planner_that_starts_before_its_relay_sees_no_refusal() {
        let directory = tempfile::tempdir().unwrap();
        let [proxy_socket, relay_socket] =
            ["proxy", "relay"].map(|name| directory.path().join(name));
        let listener = UnixListener::bind(&proxy_socket).unwrap();
        tokio::spawn(run_proxy(listener, relay_socket.clone(), Arc::default()));
        let (versions, remote) = (watch::Sender::new(None), watch::Sender::new(None));
        let (relay_versions, mut answers) = (versions.subscribe(), remote.subscribe());
        tokio::spawn(async move {
            tokio::time::sleep(5 * RECONNECT_INTERVAL).await;
            let (mut stream, _) = UnixListener::bind(relay_socket)?.accept().await?;
            read_planner_id(&mut stream, flatwire_model::ClusterVersion::OLDEST).await?;
            exchange_versions(stream, relay_versions, drop).await
        });
        let assert_accepted = |is_refused: bool| assert!(!is_refused);
        tokio::select! {
            never = follow_relay_versions(&proxy_socket, versions.subscribe(), &remote, assert_accepted) => match never {},
            result = answers.changed() => result.unwrap(),
        }
    }
}
