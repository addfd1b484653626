//! The gRPC API of a relay, as both sides need it: `relay.proto`, its encoding, and connections.

mod channel;
mod error;
mod tls;
mod tls_stream;
pub mod wire;

pub use channel::{
    EventStream, REQUEST_QUEUE_CAPACITY, RelayAddress, RelayChannel, TLS_SERVER_NAME, TlsAddress,
};
pub use error::ConnectError;
