//! Self-signed certificates for the API's mutual TLS.

use std::path::Path;

use anyhow::ensure;
use flatwire_api::TLS_SERVER_NAME;
use flatwire_config::FileError;
use flatwire_config::file::{create_secret_file, replace_file};
use flatwire_relay::compute_fingerprint;
use rcgen::{CertificateParams, KeyPair};
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;

/// Creates a P-256 key and a certificate that serves a relay or a client. Neither file may exist.
pub fn create_certificate(certificate_file: &Path, private_key_file: &Path) -> anyhow::Result<()> {
    ensure!(
        certificate_file != private_key_file,
        "the certificate and the key need different files"
    );
    ensure!(
        !certificate_file.exists(),
        "{}: file exists; certificates are never overwritten",
        certificate_file.display()
    );
    let key = KeyPair::generate()?;
    let mut parameters = CertificateParams::new([TLS_SERVER_NAME.to_owned()])?;
    // Valid under any wall clock, including one that restarts at the Unix epoch.
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    parameters.not_after = rcgen::date_time_ymd(9999, 12, 31);
    let certificate = parameters.self_signed(&key)?;
    create_secret_file(private_key_file, key.serialize_pem().as_bytes())?;
    Ok(replace_file(certificate_file, certificate.pem().as_bytes())?)
}

/// Returns the fingerprint of the PEM certificate at `path`.
pub fn read_fingerprint(path: &Path) -> Result<[u8; 32], FileError> {
    let certificate = CertificateDer::from_pem_file(path);
    let certificate = certificate
        .map_err(|error| FileError::new(path, format!("cannot read a PEM certificate: {error}")))?;
    Ok(compute_fingerprint(&certificate))
}
