//! Listening sockets.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use flatwire_config::file::get_parent_directory;
use futures_util::{Stream, stream};
use tokio::net::{UnixListener, UnixStream};

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Listens at `path`, in place of a socket that a crashed process left there. Any user can
/// connect, so the caller checks each peer's credentials.
pub(crate) fn bind_unix_listener(
    path: &Path,
) -> anyhow::Result<impl Stream<Item = UnixStream> + use<>> {
    let bind_socket = || -> io::Result<UnixListener> {
        fs::create_dir_all(get_parent_directory(path))?;
        if is_stale_socket(path) {
            fs::remove_file(path)?;
        }
        let listener = UnixListener::bind(path)?;
        fs::set_permissions(path, Permissions::from_mode(0o666))?;
        Ok(listener)
    };
    let listener = bind_socket().with_context(|| format!("cannot listen on {}", path.display()))?;
    Ok(stream::unfold(listener, async |listener| {
        let (connection, _) = retry_accept(|| listener.accept()).await;
        Some((connection, listener))
    }))
}

fn is_stale_socket(path: &Path) -> bool {
    fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket())
        && std::os::unix::net::UnixStream::connect(path)
            .is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
}

/// Repeats `accept` until it succeeds. The delay keeps a full descriptor table from causing a busy loop.
pub(crate) async fn retry_accept<T, F: Future<Output = io::Result<T>>>(
    accept: impl Fn() -> F,
) -> T {
    loop {
        match accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
    }
}
