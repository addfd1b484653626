//! The TLS handshake of a paced attachment, which uses a relay's ordinary listener and certificates.

use std::io;
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection};
use tokio::net::TcpStream;

use crate::channel::{TlsAddress, complete_address, connect_tls};
use crate::error::ConnectError;
use crate::tls::create_client_config;
use crate::tls_stream::convert_alert;

/// Connects to one relay's TLS listener, for another protocol than gRPC.
#[derive(Debug)]
pub struct PacedConnector {
    address: String,
    config: Arc<ClientConfig>,
}

impl PacedConnector {
    /// Reads the files that `tls` names. The handshakes ask for `alpn_protocol`.
    pub fn new(tls: &TlsAddress, alpn_protocol: &[u8]) -> Result<Self, ConnectError> {
        Ok(Self {
            address: complete_address(&tls.address)?,
            config: create_client_config(tls, alpn_protocol)?,
        })
    }

    /// Completes this side of a handshake. A refusal of the certificate is the first thing read.
    pub async fn connect(&self) -> io::Result<(TcpStream, ClientConnection)> {
        Ok(connect_tls(self.address.clone(), self.config.clone()).await?.into_inner().into_parts())
    }

    /// Converts an error of the handshake or of the connection.
    pub fn convert_error(&self, error: io::Error) -> ConnectError {
        let (address, error) = (self.address.clone(), convert_alert(error));
        match (error.kind(), error.raw_os_error(), error.to_string()) {
            (io::ErrorKind::PermissionDenied, None, cause) => {
                ConnectError::Refused { address, cause }
            }
            (.., cause) => ConnectError::Unreachable { address, cause },
        }
    }
}
