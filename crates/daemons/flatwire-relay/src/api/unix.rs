//! The API's Unix socket, to which every account of the host can connect.

use std::io;
use std::path::Path;
use std::sync::Arc;

use flatwire_sys::local_stream::LocalStream;
use futures_util::{Stream, StreamExt};
use tokio::net::UnixStream;
use tokio::sync::Semaphore;

use super::read_gate::{GatedStream, ReadScheduler};
use crate::listener::bind_unix_listener;

/// Most open connections of all accounts without a role. They are served only to report to the caller
/// why it is refused; further ones are closed at once.
const MAX_UNKNOWN_CONNECTION_COUNT: usize = 16;

/// Listens at `path`, and yields the connections to serve. `has_role` takes a user ID.
pub(crate) fn bind_api_socket<F: Fn(u32) -> bool>(
    path: &Path,
    scheduler: Arc<ReadScheduler>,
    has_role: F,
) -> anyhow::Result<impl Stream<Item = io::Result<GatedStream<LocalStream>>> + use<F>> {
    let unknown_permits = Arc::new(Semaphore::new(MAX_UNKNOWN_CONNECTION_COUNT));
    let admit_connection = move |stream: UnixStream| {
        let user_id = stream.peer_cred().ok()?.uid();
        let mut stream =
            GatedStream::new(LocalStream::new(stream).ok()?, Some(user_id), scheduler.clone());
        if !has_role(user_id) {
            let permit = unknown_permits.clone().try_acquire_owned().inspect_err(|_| {
                tracing::warn!(
                    user_id,
                    "connection closed: accounts without a role already have {MAX_UNKNOWN_CONNECTION_COUNT}"
                )
            });
            stream.permit = Some(permit.ok()?);
        }
        Some(Ok(stream))
    };
    Ok(bind_unix_listener(path)?.map(admit_connection).filter_map(async |connection| {
        if connection.is_none() {
            // The core gets a step between two refusals.
            tokio::task::yield_now().await;
        }
        connection
    }))
}
