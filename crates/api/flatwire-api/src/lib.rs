//! The gRPC API of a relay, as both sides need it: `relay.proto`, its encoding, and connections.

#[cfg(doc)]
#[doc = include_str!("grpc_protocol.md")]
pub mod grpc_protocol {}

mod channel;
mod error;
mod paced_connector;
mod tls;
mod tls_stream;
pub mod wire;

pub use channel::{
    EventStream, MAX_REPLY_BYTES, REQUEST_QUEUE_CAPACITY, RelayAddress, RelayChannel,
    TLS_SERVER_NAME, TlsAddress,
};
pub use error::ConnectError;
pub use paced_connector::PacedConnector;
