//! The gRPC connection to one relay, and the raw streams on it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use flatwire_flow::Bytes;
use flatwire_flow::api::{ClientRequest, RelayEvent};
use flatwire_sys::local_stream::LocalStream;
use futures_util::StreamExt;
use futures_util::future::ready;
use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tonic::codegen::http::uri::Authority;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status, Streaming};
use tower::service_fn;

use crate::error::{ConnectError, find_root_cause};
use crate::tls::create_client_config;
use crate::tls_stream::TlsStream;
use crate::wire::proto::JsonDocument;
use crate::wire::service::relay_client::RelayClient;
use crate::wire::{
    BatchSender, CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, QueueSize, create_queue, decode_batch,
    mark_batch_priority,
};

/// The DNS name in every relay certificate. Clients identify a relay by its pinned certificate.
pub const TLS_SERVER_NAME: &str = "flatwire";
/// Capacity of the request queue of one stream. A reconnect queues up to 131,072 claims at once.
pub const REQUEST_QUEUE_CAPACITY: usize = 131_072 + 65_536;
/// The HTTP/2 window of a stream's events. A trip cannot overtake the events that are within it.
const EVENT_WINDOW_BYTES: u32 = 256 << 10;
/// Largest gRPC message that a client accepts.
pub const MAX_REPLY_BYTES: usize = 256 << 20;
const TCP_TIMEOUT: Duration = Duration::from_secs(2);
const DEFAULT_TLS_PORT: u16 = 443;

/// Where a relay's API listens. In a configuration file it is a socket path or a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected a socket path, or a table with address, relay_certificate_file, certificate_file and private_key_file"
)]
pub enum RelayAddress {
    /// A Unix socket. The relay authenticates the process's user ID.
    Unix(PathBuf),
    /// Mutual TLS.
    Tls(TlsAddress),
}

/// A relay's TLS listener and the PEM files for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsAddress {
    /// `host:port`.
    pub address: String,
    /// The certificates that the relay may present. It is read at each handshake.
    pub relay_certificate_file: PathBuf,
    /// The client's certificate, which the network's policy must list.
    pub certificate_file: PathBuf,
    /// The private key of the client's certificate.
    pub private_key_file: PathBuf,
}

impl<P: Into<PathBuf>> From<P> for RelayAddress {
    fn from(socket: P) -> Self {
        Self::Unix(socket.into())
    }
}

impl fmt::Display for RelayAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unix(socket) => socket.display().fmt(formatter),
            Self::Tls(tls) => tls.address.fmt(formatter),
        }
    }
}

/// One HTTP/2 connection to a relay, established on first use and again after a failure. Clones
/// share it, so any number of endpoints can attach through one socket.
#[derive(Clone, Debug)]
pub struct RelayChannel {
    address: Arc<str>,
    client: RelayClient<Channel>,
}

impl RelayChannel {
    /// Creates a channel without connecting. Must be called inside a tokio runtime.
    pub fn new(address: impl Into<RelayAddress>) -> Result<Self, ConnectError> {
        let address = address.into();
        // The connectors ignore the URI.
        let endpoint = Endpoint::from_static("http://localhost")
            .initial_stream_window_size(EVENT_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES);
        let channel = match address.clone() {
            RelayAddress::Unix(path) => endpoint
                .connect_with_connector_lazy(service_fn(move |_| connect_socket(path.clone()))),
            RelayAddress::Tls(tls) => {
                let address = complete_address(&tls.address)?;
                let config = create_client_config(&tls, b"h2")?;
                endpoint
                    .http2_keep_alive_interval(TCP_TIMEOUT)
                    .keep_alive_timeout(TCP_TIMEOUT)
                    .connect_with_connector_lazy(service_fn(move |_| {
                        connect_tls(address.clone(), config.clone())
                    }))
            }
        };
        let client = RelayClient::new(channel).max_decoding_message_size(MAX_REPLY_BYTES);
        Ok(Self { address: address.to_string().into(), client })
    }

    /// Opens a raw stream, for a caller that drives its own `EndpointCore`. Dropping the sender
    /// ends the stream once the queued requests are sent. Waits as long as the relay is paused.
    pub async fn open_stream(
        &self,
    ) -> Result<(BatchSender<ClientRequest>, EventStream), ConnectError> {
        let limit = QueueSize { item_count: REQUEST_QUEUE_CAPACITY, byte_count: usize::MAX };
        let (sender, batches) = create_queue(limit);
        let batches = batches.with_priority().filter_map(|batch| ready(batch.ok()));
        let batches = batches.map(|(batch, priority)| mark_batch_priority(batch, priority));
        let response = self.client.clone().attach(batches).await;
        let batches =
            response.map_err(|status| convert_status(&self.address, status))?.into_inner();
        Ok((sender, EventStream { address: self.address.clone(), batches }))
    }

    /// Sends a management request in JSON and returns the reply in JSON.
    pub async fn call_management(&self, json: String) -> Result<String, ConnectError> {
        let response = self.client.clone().manage(JsonDocument { json }).await;
        Ok(response.map_err(|status| convert_status(&self.address, status))?.into_inner().json)
    }

    /// Returns the relay's address, for messages.
    pub fn get_address(&self) -> &str {
        &self.address
    }
}

async fn connect_socket(path: PathBuf) -> io::Result<TokioIo<LocalStream>> {
    LocalStream::new(UnixStream::connect(path).await?).map(TokioIo::new)
}

/// Returns `address` as `host:port`, with [`DEFAULT_TLS_PORT`] if it has no port.
pub(crate) fn complete_address(address: &str) -> Result<String, ConnectError> {
    match address.parse::<Authority>() {
        Ok(parsed) if parsed.port().is_some() => Ok(address.to_owned()),
        Ok(parsed) if parsed.host() == address => Ok(format!("{address}:{DEFAULT_TLS_PORT}")),
        _ => Err(ConnectError::InvalidOptions(format!("address {address:?} is not host:port"))),
    }
}

pub(crate) async fn connect_tls(
    address: String,
    config: Arc<rustls::ClientConfig>,
) -> io::Result<TokioIo<TlsStream>> {
    tokio::time::timeout(2 * TCP_TIMEOUT, TlsStream::connect(&address, config))
        .await?
        .map(TokioIo::new)
}

/// The receiving half of a raw stream.
#[derive(Debug)]
pub struct EventStream {
    address: Arc<str>,
    batches: Streaming<Bytes>,
}

impl EventStream {
    /// Waits for the next events. An error is the end of the stream. Cancel-safe.
    pub async fn receive_batch(&mut self) -> Result<Vec<RelayEvent>, ConnectError> {
        let events = self.batches.message().await.and_then(|batch| {
            let batch = batch.ok_or_else(|| Status::unavailable("the relay ended the stream"))?;
            Ok(decode_batch(batch)?)
        });
        events.map_err(|status| convert_status(&self.address, status))
    }
}

fn convert_status(address: &str, status: Status) -> ConnectError {
    let address = address.to_owned();
    let source = std::error::Error::source(&status).map(find_root_cause);
    let cause = source.map_or_else(|| status.message().to_owned(), ToString::to_string);
    // An error of the operating system, such as a socket file's mode, may be temporary.
    let is_certificate_refused =
        source.and_then(|source| source.downcast_ref::<io::Error>()).is_some_and(|error| {
            error.kind() == io::ErrorKind::PermissionDenied && error.raw_os_error().is_none()
        });
    match status.code() {
        Code::Unauthenticated
        | Code::PermissionDenied
        | Code::InvalidArgument
        | Code::FailedPrecondition => ConnectError::Refused { address, cause },
        _ if is_certificate_refused => ConnectError::Refused { address, cause },
        _ => ConnectError::Unreachable { address, cause },
    }
}

#[cfg(test)]
mod tests {
    use super::complete_address;

    #[test]
    fn an_address_without_a_port_gets_the_default_port() {
        for (address, expected) in [
            ("relay:7000", Some("relay:7000")),
            ("relay", Some("relay:443")),
            ("[::1]", Some("[::1]:443")),
            ("relay:port", None),
            ("a b", None),
        ] {
            assert_eq!(complete_address(address).ok().as_deref(), expected, "{address}");
        }
    }
}
