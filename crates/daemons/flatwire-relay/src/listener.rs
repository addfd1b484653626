//! Listening sockets.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use flatwire_config::file::get_parent_directory;
use futures_util::{Stream, stream};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;

use crate::faults::set_fault;

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The time without a connection after which the file of a Unix socket is checked.
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A listener with the file through which clients reach it.
struct SocketFile {
    path: PathBuf,
    listener: UnixListener,
    /// The listener keeps the inode in use, so no other file gets its number.
    inode: u64,
}

impl SocketFile {
    fn bind(path: &Path) -> anyhow::Result<Self> {
        let bind_socket = || -> io::Result<Self> {
            fs::create_dir_all(get_parent_directory(path))?;
            if is_stale_socket(path) {
                fs::remove_file(path)?;
            }
            let listener = UnixListener::bind(path)?;
            fs::set_permissions(path, Permissions::from_mode(0o666))?;
            Ok(Self { path: path.to_owned(), listener, inode: fs::metadata(path)?.ino() })
        };
        bind_socket().with_context(|| format!("cannot listen on {}", path.display()))
    }

    /// Binds again if the file has been deleted or replaced, and reports a fault while that fails.
    fn restore_file(&mut self) {
        let mut result = Ok(());
        if !fs::metadata(&self.path).is_ok_and(|metadata| metadata.ino() == self.inode) {
            result = Self::bind(&self.path).map(|restored| {
                tracing::warn!(path = %self.path.display(), "recreated a deleted socket");
                *self = restored;
            });
        }
        set_fault(&format!("socket {}", self.path.display()), result.err());
    }
}

/// Listens at `path`, in place of a socket that a crashed process left there, and recreates the socket
/// if it is deleted. Any user can connect, so the caller checks each peer's credentials.
pub(crate) fn bind_unix_listener(
    path: &Path,
) -> anyhow::Result<impl Stream<Item = UnixStream> + use<>> {
    Ok(stream::unfold(SocketFile::bind(path)?, async |mut socket| {
        loop {
            let accepted =
                timeout(FILE_CHECK_INTERVAL, retry_accept(|| socket.listener.accept())).await;
            match accepted {
                Ok((connection, _)) => return Some((connection, socket)),
                Err(_) => socket.restore_file(),
            }
        }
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

#[cfg(test)]
mod tests {
    use futures_util::StreamExt;

    use super::*;
    use crate::faults::list_faults;

    async fn wait_until(description: &str, is_met: impl Fn() -> bool) {
        for _ in 0..1_000 {
            if is_met() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        panic!("timed out until {description}");
    }

    #[tokio::test]
    async fn deleted_socket_is_a_fault_until_it_is_recreated() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("api.sock");
        tokio::spawn(bind_unix_listener(&path).unwrap().count());
        let resource = format!("socket {}", path.display());
        let has_fault = || list_faults().iter().any(|fault| fault.resource == resource);
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
        wait_until("the fault is set", has_fault).await;
        fs::remove_dir(&path).unwrap();
        wait_until("the fault is cleared", || !has_fault()).await;
        UnixStream::connect(&path).await.unwrap();
    }
}
