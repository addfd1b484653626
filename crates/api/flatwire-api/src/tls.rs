//! Mutual TLS with a pinned relay certificate. No wall clock is consulted.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, SignatureScheme};

use crate::channel::TlsAddress;
use crate::error::ConnectError;

fn create_file_error(path: &Path, cause: impl ToString) -> ConnectError {
    ConnectError::File { path: path.to_owned(), cause: cause.to_string() }
}

/// Reads the certificates and the private key that `tls` names.
pub(crate) fn create_client_config(
    tls: &TlsAddress,
    alpn_protocol: &[u8],
) -> Result<Arc<ClientConfig>, ConnectError> {
    let verifier = PinnedVerifier::new(&tls.relay_certificate_file)?;
    let certificates = read_certificates(&tls.certificate_file)?;
    let key_file = &tls.private_key_file;
    let key = PrivateKeyDer::from_pem_file(key_file)
        .map_err(|error| create_file_error(key_file, error))?;
    flatwire_text::check_secret_permissions(key_file)
        .map_err(|error| create_file_error(key_file, error.cause))?;
    let mut config =
        ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_auth_cert(certificates, key)
            .map_err(|error| create_file_error(key_file, error))?;
    config.alpn_protocols = vec![alpn_protocol.to_vec()];
    Ok(Arc::new(config))
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, ConnectError> {
    match CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(certificates) if certificates.is_empty() => {
            Err(create_file_error(path, "the file contains no PEM certificate"))
        }
        result => result.map_err(|error| create_file_error(path, error)),
    }
}

/// Accepts the certificates in a file, which it reads at each handshake, so that a running client
/// follows a rotation.
#[derive(Debug)]
struct PinnedVerifier {
    certificate_file: PathBuf,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PinnedVerifier {
    fn new(certificate_file: &Path) -> Result<Arc<Self>, ConnectError> {
        read_certificates(certificate_file)?;
        Ok(Arc::new(Self {
            certificate_file: std::path::absolute(certificate_file)
                .map_err(|error| create_file_error(certificate_file, error))?,
            algorithms: crypto::aws_lc_rs::default_provider().signature_verification_algorithms,
        }))
    }
}

impl ServerCertVerifier for PinnedVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let pinned = read_certificates(&self.certificate_file)
            .map_err(|error| rustls::Error::General(error.to_string()))?;
        match pinned.iter().any(|pinned| pinned == certificate) {
            true => Ok(ServerCertVerified::assertion()),
            false => Err(CertificateError::UnknownIssuer.into()),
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
