//! The proxy, which offers a relay's Unix sockets on a client's host, and carries their traffic over
//! one paced attachment (`docs/proxy.md`).

mod attachment;
mod service;

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use flatwire_api::{ConnectError, PacedConnector, TlsAddress};
use flatwire_attachment::{Multiplexer, Service};
use futures_util::StreamExt;
use nix::unistd::Uid;
use tokio::sync::watch;
use tokio::time::sleep;
use tonic::Status;

use self::attachment::ProxyAttachment;
use self::service::serve_api;
use crate::api::accounts::resolve_user_id;
use crate::listener::bind_unix_listener;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const REFUSED_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The streams to the relay, or the reason why there are none.
type AttachmentState = Result<Multiplexer, Status>;

/// The settings of a proxy.
#[derive(Clone, Debug)]
pub struct ProxyOptions {
    /// The relay's TLS listener, and the certificate whose permissions the clients get.
    pub relay: TlsAddress,
    /// The size of the frames in both directions.
    pub frame_bytes: u16,
    /// The Unix socket for clients.
    pub socket: PathBuf,
    /// The Unix socket for a planner, if this host runs one.
    pub planner_socket: Option<PathBuf>,
    /// The accounts that may use `socket`, besides root and the proxy's own. They never get the `operator` role.
    pub users: Vec<String>,
}

/// Serves the sockets of `options`, and reconnects to the relay for as long as it is polled.
pub async fn run_proxy(options: &ProxyOptions) -> anyhow::Result<()> {
    let connector = PacedConnector::new(&options.relay, flatwire_attachment::ALPN_PROTOCOL)?;
    let user_ids = options.users.iter().map(|name| resolve_user_id(name));
    let user_ids = user_ids.chain(list_trusted_user_ids().map(Ok)).collect::<Result<_, _>>()?;
    let state = watch::Sender::new(None);
    tokio::select! {
        result = serve_api(&options.socket, user_ids, state.subscribe()) => result,
        result = maintain_attachment(options, &connector, &state) => result,
    }
}

/// These accounts can read the proxy's key.
fn list_trusted_user_ids() -> [u32; 2] {
    [0, Uid::effective().as_raw()]
}

/// `state` is `None` until the first attempt has a result.
async fn maintain_attachment(
    options: &ProxyOptions,
    connector: &PacedConnector,
    state: &watch::Sender<Option<AttachmentState>>,
) -> anyhow::Result<()> {
    let mut logged_error = None;
    loop {
        let error = match ProxyAttachment::connect(connector, options.frame_bytes).await {
            Ok(mut attachment) => {
                tracing::info!(relay = options.relay.address, "attached");
                logged_error = None;
                let multiplexer = attachment.multiplexer.clone();
                state.send_replace(Some(Ok(multiplexer.clone())));
                let planner_socket = options.planner_socket.as_deref();
                tokio::select! {
                    error = attachment.wait_for_failure() => error,
                    Err(error) = serve_planners(planner_socket, &multiplexer) => return Err(error),
                }
            }
            Err(error) => error,
        };
        let error = connector.convert_error(error);
        let (status, interval) = match error {
            ConnectError::Refused { .. } => {
                (Status::permission_denied(error.to_string()), REFUSED_RETRY_INTERVAL)
            }
            _ => (Status::unavailable(error.to_string()), RECONNECT_INTERVAL),
        };
        if let Some(Ok(multiplexer)) = state.send_replace(Some(Err(status.clone()))) {
            multiplexer.close_streams(status);
        }
        if logged_error.replace(error.clone()).as_ref() != Some(&error) {
            tracing::warn!("{error}; retrying");
        }
        sleep(interval).await;
    }
}

/// Listens only during one attachment, since a planner takes a connection for a running relay.
async fn serve_planners(socket: Option<&Path>, multiplexer: &Multiplexer) -> anyhow::Result<()> {
    let Some(socket) = socket else { return Ok(()) };
    let mut connections = pin!(bind_unix_listener(socket)?);
    while let Some(connection) = connections.next().await {
        let user_id = connection.peer_cred()?.uid();
        if !list_trusted_user_ids().contains(&user_id) {
            tracing::warn!(user_id, "planner connection refused: the account is not the proxy's");
        } else if let Ok(stream) = multiplexer.open_stream(Service::Planner) {
            tokio::spawn(stream.forward_bytes(connection));
        }
    }
    Ok(())
}
