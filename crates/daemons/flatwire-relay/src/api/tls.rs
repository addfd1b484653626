//! Mutual TLS with pinned certificates. There is no issuer and no expiry, so neither a wrong wall
//! clock nor an expired root can cut endpoints off; a new network version revokes a certificate.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Context;
use flatwire_attachment::ALPN_PROTOCOL;
use flatwire_config::TlsConfig;
use futures_util::{Stream, StreamExt, stream};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::client::danger::HandshakeSignatureValid;
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::{
    self, CertificateError, DigitallySignedStruct, DistinguishedName, ServerConfig, SignatureScheme,
};
use tokio_rustls::server::TlsStream;
use tonic::transport::server::Connected;

use super::access::{Identity, compute_fingerprint};
use super::read_gate::{GatedStream, ReadScheduler};
use super::revocation::Connection;
use crate::driver::SharedDriver;
use crate::faults::set_fault;
use crate::listener::retry_accept;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_HANDSHAKE_COUNT: usize = 256;

/// Listens as `config` specifies, and yields the gRPC connections of clients that the policy lists.
/// Their paced attachments go to the driver.
pub(crate) fn bind_tls_listener(
    config: &TlsConfig,
    driver: SharedDriver,
    established: mpsc::Sender<Connection>,
    tasks: &mut JoinSet<anyhow::Result<()>>,
) -> anyhow::Result<impl Stream<Item = io::Result<TlsStream<GatedStream<TcpStream>>>> + use<>> {
    let (acceptor_sender, acceptor) = watch::channel(create_acceptor(config, driver.clone())?);
    let scheduler = driver.lock().read_scheduler.clone();
    tasks.spawn(reload_certificate(config.clone(), driver.clone(), acceptor_sender));
    let connections = stream::once(bind_address(config.listen_address)).flat_map(|listener| {
        stream::unfold(listener, async |listener| {
            // The core gets a step between the starts of two handshakes.
            tokio::task::yield_now().await;
            let (connection, _) = retry_accept(|| listener.accept()).await;
            Some((connection, listener))
        })
    });
    let handshakes = connections.map(move |connection| {
        complete_handshake(acceptor.borrow().clone(), connection, scheduler.clone())
    });
    let dispatch_connection = move |result: io::Result<TlsStream<GatedStream<TcpStream>>>| {
        let stream =
            result.inspect_err(|error| tracing::warn!(%error, "TLS handshake failed")).ok()?;
        let (socket, session) = stream.get_ref();
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.expect("the verifier requires a certificate");
        let identity = Identity::Certificate(compute_fingerprint(certificate));
        _ = established.send((identity, Arc::downgrade(&socket.connect_info().gate)));
        if session.alpn_protocol() != Some(ALPN_PROTOCOL) {
            return Some(Ok(stream));
        }
        let result =
            driver.update(|driver| driver.paced_attachments.add_connection(stream, identity));
        if let Err(error) = result {
            tracing::warn!(%error, "paced attachment refused");
        }
        None
    };
    let streams = handshakes.buffer_unordered(MAX_CONCURRENT_HANDSHAKE_COUNT);
    Ok(streams.filter_map(move |result| std::future::ready(dispatch_connection(result))))
}

/// Retries until the host has `address` and its port is free.
async fn bind_address(address: SocketAddr) -> TcpListener {
    loop {
        let result = TcpListener::bind(address).await;
        let cause =
            result.as_ref().err().map(|error| format!("cannot listen on {address}: {error}"));
        set_fault("api.tls", cause);
        match result {
            Ok(listener) => return listener,
            Err(_) => tokio::time::sleep(BIND_RETRY_INTERVAL).await,
        }
    }
}

/// Follows changes of the certificate files. Established connections keep their session.
async fn reload_certificate(
    config: TlsConfig,
    driver: SharedDriver,
    acceptor: watch::Sender<TlsAcceptor>,
) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let (config, driver) = (config.clone(), driver.clone());
        match spawn_blocking(move || create_acceptor(&config, driver)).await? {
            Ok(next) => _ = acceptor.send_replace(next),
            Err(error) => tracing::warn!("the previous TLS certificate stays in use: {error:#}"),
        }
    }
}

async fn complete_handshake(
    acceptor: TlsAcceptor,
    connection: TcpStream,
    scheduler: Arc<ReadScheduler>,
) -> io::Result<TlsStream<GatedStream<TcpStream>>> {
    connection.set_nodelay(true)?;
    let connection = GatedStream::new(connection, None, scheduler);
    tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(connection)).await?
}

/// Reads the relay's certificate and private key.
pub(crate) fn read_identity(
    config: &TlsConfig,
) -> anyhow::Result<(CertificateDer<'static>, PrivateKeyDer<'static>)> {
    let certificate = CertificateDer::from_pem_file(&config.certificate_file)
        .with_context(|| config.certificate_file.display().to_string())?;
    let private_key = PrivateKeyDer::from_pem_file(&config.private_key_file)
        .with_context(|| config.private_key_file.display().to_string())?;
    flatwire_text::check_secret_permissions(&config.private_key_file)?;
    Ok((certificate, private_key))
}

fn create_acceptor(config: &TlsConfig, driver: SharedDriver) -> anyhow::Result<TlsAcceptor> {
    let (certificate, private_key) = read_identity(config)?;
    let provider = crypto::aws_lc_rs::default_provider();
    let verifier =
        PolicyVerifier { driver, algorithms: provider.signature_verification_algorithms };
    let mut server = ServerConfig::builder_with_provider(Arc::new(provider))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Arc::new(verifier))
        .with_single_cert(vec![certificate], private_key)
        .context("api.tls: private_key_file does not fit certificate_file")?;
    server.alpn_protocols = vec![b"h2".to_vec(), ALPN_PROTOCOL.to_vec()];
    // A resumed session would skip the check of the pinned certificates at both ends.
    server.send_tls13_tickets = 0;
    Ok(Arc::new(server).into())
}

struct PolicyVerifier {
    driver: SharedDriver,
    algorithms: WebPkiSupportedAlgorithms,
}

impl std::fmt::Debug for PolicyVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("PolicyVerifier")
    }
}

impl ClientCertVerifier for PolicyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let identity = Identity::Certificate(compute_fingerprint(certificate));
        match self.driver.lock().access.get_principal(identity) {
            Ok(_) => Ok(ClientCertVerified::assertion()),
            Err(_) => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
