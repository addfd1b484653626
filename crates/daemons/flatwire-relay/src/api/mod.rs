//! The gRPC server.

pub(crate) mod access;
pub(crate) mod accounts;
mod authority;
mod circuit_frames;
pub(crate) mod paced;
pub(crate) mod read_gate;
mod revocation;
pub(crate) mod stream_tasks;
#[cfg(test)]
mod tests;
mod tls;
pub(crate) mod unix;

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use flatwire_api::wire::proto::JsonDocument;
use flatwire_api::wire::service::relay_server::{Relay, RelayServer};
use flatwire_api::wire::{
    BatchStream, CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, MAX_REQUEST_BYTES, decode_batch,
};
use flatwire_config::ApiConfig;
use flatwire_flow::Bytes;
use flatwire_model::{Network, RelayId};
use flatwire_node::ConnectionId;
use futures_util::{Stream, TryFutureExt, TryStreamExt};
use tokio::task::JoinSet;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Server;
use tonic::transport::server::Connected;
use tonic::{Request, Response, Status, Streaming};

use self::access::Identity;
use self::read_gate::ConnectionInfo;
use crate::driver::SharedDriver;
use crate::management::serve_management_request;

/// A TLS client that stops answering HTTP/2 pings for this long is disconnected.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// A stream is not read while its queued requests take more memory. Reading this far ahead lets a trip
/// overtake about 12,000 earlier requests of its own stream.
const MAX_READ_AHEAD_BYTES: usize = MAX_REQUEST_BYTES;
/// What a request counts in addition to its encoded size.
const REQUEST_OVERHEAD_BYTES: usize = 192;
/// Most that one gRPC stream reads in one turn, so that a flooding client cannot delay the others.
const MAX_TURN_BYTES: usize = 128 << 10;

/// Checks that the accounts of `relay` exist, and that the TLS files in `config` are readable.
pub(crate) fn check_api_config(
    config: &ApiConfig,
    network: &Network,
    relay: RelayId,
) -> anyhow::Result<()> {
    config.tls.as_ref().map(tls::read_identity).transpose()?;
    let users = accounts::list_accounts(&config.unix_users, network, relay);
    users.into_iter().try_for_each(|user| accounts::resolve_user_id(&user.name).map(drop))
}

/// Returns the HTTP/2 settings of a relay and of a proxy.
pub(crate) fn create_server() -> Server {
    Server::builder()
        .max_concurrent_streams(None)
        .max_frame_size(MAX_FRAME_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
}

/// Binds the API's sockets and adds their servers to `tasks`.
pub(crate) async fn start_api(
    config: &ApiConfig,
    driver: &SharedDriver,
    tasks: &mut JoinSet<anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let service =
        RelayServer::new(Service(driver.clone())).max_decoding_message_size(MAX_REQUEST_BYTES);
    // The interceptor refuses an unknown caller before its request body is read.
    let authenticator = driver.clone();
    let service = InterceptedService::new(service, move |request: Request<()>| {
        authenticator.lock().access.get_principal(Identity::from_request(&request)?)?;
        Ok(request)
    });
    let (established_sender, established) = std::sync::mpsc::channel();
    tasks.spawn(revocation::close_revoked_connections(driver.clone(), established));
    tasks.spawn(accounts::resolve_accounts(driver.clone()));
    let mut server = create_server();
    if let Some(tls) = &config.tls {
        let connections =
            tls::bind_tls_listener(tls, driver.clone(), established_sender.clone(), tasks)?;
        let mut server = server
            .clone()
            .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
            .http2_keepalive_timeout(Some(KEEPALIVE_INTERVAL));
        tasks
            .spawn(server.add_service(service.clone()).serve_with_incoming(connections).err_into());
    }
    let (scheduler, driver) = (driver.lock().read_scheduler.clone(), driver.clone());
    let has_principal =
        move |user_id| driver.lock().access.has_principal(Identity::UnixUser(user_id));
    let connections = unix::bind_api_socket(&config.socket, scheduler, has_principal)?;
    let connections = connections.inspect_ok(move |stream| {
        let ConnectionInfo { user_id, gate } = stream.connect_info();
        // Only the connection of an account without a role has a permit.
        if let (Some(user_id), None) = (user_id, &stream.permit) {
            _ = established_sender.send((Identity::UnixUser(user_id), Arc::downgrade(&gate)));
        }
    });
    tasks.spawn(server.add_service(service).serve_with_incoming(connections).err_into());
    Ok(())
}

struct Service(SharedDriver);

#[tonic::async_trait]
impl Relay for Service {
    type AttachStream = BatchStream;

    async fn attach(
        &self,
        request: Request<Streaming<Bytes>>,
    ) -> Result<Response<Self::AttachStream>, Status> {
        let gate = ConnectionInfo::from_request(&request).gate.clone();
        let identity = Identity::from_request(&request)?;
        let (connection, events) = self.0.lock().open_attachment(identity, gate)?;
        let batches = request.into_inner();
        tokio::spawn(serve_requests(self.0.clone(), connection, batches, MAX_TURN_BYTES));
        Ok(Response::new(events))
    }

    async fn manage(
        &self,
        request: Request<JsonDocument>,
    ) -> Result<Response<JsonDocument>, Status> {
        let identity = Identity::from_request(&request)?;
        let json = serve_management_call(&self.0, identity, &request.get_ref().json).await?;
        Ok(Response::new(JsonDocument { json }))
    }
}

/// Passes `batches` to the core, and then ends the attachment of `connection`. It yields to the runtime
/// after each `max_turn_bytes`.
async fn serve_requests(
    driver: SharedDriver,
    connection: ConnectionId,
    batches: impl Stream<Item = Result<Bytes, Status>> + Unpin,
    max_turn_bytes: usize,
) {
    let result = forward_requests(&driver, connection, batches, max_turn_bytes).await;
    // The answers to the queued requests precede the end of the stream.
    poll_fn(|context| driver.lock().poll_queued_bytes(context, connection, 0)).await;
    driver.update(|driver| match result {
        Ok(()) => driver.handle_half_close(connection),
        Err(status) => driver.close_attachment(connection, status),
    });
}

async fn serve_management_call(
    driver: &SharedDriver,
    identity: Identity,
    json: &str,
) -> Result<String, Status> {
    let principal = driver.lock().access.get_principal(identity)?;
    serve_management_request(driver, &principal, json).await
}

async fn forward_requests(
    driver: &SharedDriver,
    connection: ConnectionId,
    mut batches: impl Stream<Item = Result<Bytes, Status>> + Unpin,
    max_turn_bytes: usize,
) -> Result<(), Status> {
    let mut turn_bytes = 0;
    while let Some(batch) = batches.try_next().await? {
        let encoded_bytes = batch.len();
        let requests = decode_batch(batch)?;
        let batch_bytes = encoded_bytes + requests.capacity().max(1) * REQUEST_OVERHEAD_BYTES;
        match driver.update(|driver| driver.handle_requests(connection, requests, batch_bytes)) {
            None => break,
            Some(..=MAX_READ_AHEAD_BYTES) => {}
            Some(_) => {
                poll_fn(|context| {
                    driver.lock().poll_queued_bytes(context, connection, MAX_READ_AHEAD_BYTES)
                })
                .await
            }
        }
        turn_bytes += batch_bytes;
        if turn_bytes >= max_turn_bytes {
            turn_bytes = 0;
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}
