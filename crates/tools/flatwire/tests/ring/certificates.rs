//! Certificates and principals for tests of the TLS listener.

use std::net::SocketAddr;

use flatwire_client::{Client, ConnectOptions, RelayAddress, RelayChannel, TlsAddress};
use flatwire_config::TlsConfig;
use flatwire_model::{Credential, NamePattern, Principal, RelayId, Role};
use flatwire_setup::{create_certificate, read_fingerprint};
use tempfile::TempDir;

use super::{Ring, create_loopback_address, create_network, retry_until_ok};

pub(crate) struct Certificates {
    directory: TempDir,
    listen_address: SocketAddr,
}

impl Certificates {
    pub(crate) fn create(names: &[&str]) -> Self {
        let certificates =
            Self { directory: TempDir::new().unwrap(), listen_address: create_loopback_address() };
        for config in names.iter().map(|name| certificates.get_config(name)) {
            create_certificate(&config.certificate_file, &config.private_key_file).unwrap();
        }
        certificates
    }

    /// Starts a ring in which `r0` serves the certificate `relay` and accepts the certificate `scada`.
    pub(crate) async fn start_ring(&self) -> Ring {
        let fingerprint = read_fingerprint(&self.get_config("scada").certificate_file).unwrap();
        let principal = create_principal("scada-host", "scada");
        let mut network = create_network();
        network.policy.credentials.push(Credential { fingerprint, principal });
        Ring::start_with(network, |relay, config| {
            config.api.tls = (relay == RelayId(0)).then(|| self.get_config("relay"))
        })
        .await
    }

    pub(crate) fn get_config(&self, name: &str) -> TlsConfig {
        let path = self.directory.path().join(name);
        TlsConfig {
            listen_address: self.listen_address,
            certificate_file: path.with_extension("crt"),
            private_key_file: path.with_extension("pem"),
        }
    }

    pub(crate) fn create_channel(&self, client: &str, expected_relay: &str) -> RelayChannel {
        let TlsConfig { listen_address, certificate_file, private_key_file } =
            self.get_config(client);
        let relay_certificate_file = self.get_config(expected_relay).certificate_file;
        RelayChannel::new(RelayAddress::Tls(TlsAddress {
            address: listen_address.to_string(),
            relay_certificate_file,
            certificate_file,
            private_key_file,
        }))
        .unwrap()
    }
}

pub(crate) fn create_principal(name: &str, endpoint: &str) -> Principal {
    Principal {
        name: name.into(),
        endpoints: vec![NamePattern::new(endpoint)],
        role: Role::Observer,
    }
}

pub(crate) async fn expect_connect_error(
    endpoint: &str,
    channel: RelayChannel,
    expected_text: &str,
) {
    retry_until_ok(async || {
        let result =
            Client::connect(ConnectOptions::from_channels(endpoint, vec![channel.clone()])).await;
        let message = result.err().expect("the client must not attach").to_string();
        message.contains(expected_text).then_some(()).ok_or(message)
    })
    .await;
}
