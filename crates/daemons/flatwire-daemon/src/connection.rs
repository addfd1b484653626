//! The options that say how to reach a relay.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use flatwire_client::{ConnectOptions, RelayAddress, RelayChannel, TlsAddress};
use flatwire_config::DEFAULT_API_SOCKET;
use flatwire_relay::ManagementClient;

/// The relays that a command connects to, and its credentials.
#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct RelayArguments {
    /// A relay's Unix socket, or tls://HOST:PORT; give both home relays of a dual-homed endpoint
    #[arg(long = "relay", value_name = "ADDRESS", env = "FLATWIRE_RELAY")]
    #[arg(value_delimiter = ',', default_value = DEFAULT_API_SOCKET)]
    relays: Vec<String>,
    /// The certificate of each tls:// relay, in the same order
    #[arg(long = "relay-certificate", value_name = "FILE", env = "FLATWIRE_RELAY_CERTIFICATE")]
    #[arg(value_delimiter = ',')]
    relay_certificates: Vec<PathBuf>,
    /// This client's certificate, for tls://
    #[arg(long, value_name = "FILE", env = "FLATWIRE_CERTIFICATE")]
    certificate: Option<PathBuf>,
    /// This client's private key, for tls://
    #[arg(long, value_name = "FILE", env = "FLATWIRE_PRIVATE_KEY")]
    private_key: Option<PathBuf>,
    /// Seconds to wait for a relay's or planner's answer
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_s: u64,
}

impl RelayArguments {
    /// Returns the options with which `endpoint` attaches.
    pub fn to_connect_options(&self, endpoint: &str) -> anyhow::Result<ConnectOptions> {
        let options = ConnectOptions::new(endpoint, self.parse_addresses()?)?;
        Ok(options.with_operation_timeout(Duration::from_secs(self.timeout_s)))
    }

    /// Returns a management client for the first relay.
    pub fn to_management_client(&self) -> anyhow::Result<ManagementClient> {
        let address = self.parse_addresses()?.into_iter().next().context("--relay is empty")?;
        let client = ManagementClient::new(RelayChannel::new(address)?);
        Ok(client.with_timeout(Duration::from_secs(self.timeout_s)))
    }

    fn parse_addresses(&self) -> anyhow::Result<Vec<RelayAddress>> {
        let mut relay_certificates = self.relay_certificates.iter();
        let parse_address = |relay: &String| {
            let Some(address) = relay.strip_prefix("tls://") else { return Ok(relay.into()) };
            let require_file = |file: Option<&PathBuf>, option| {
                file.cloned().with_context(|| format!("--relay {relay} requires {option}"))
            };
            Ok(RelayAddress::Tls(TlsAddress {
                address: address.to_owned(),
                relay_certificate_file: require_file(
                    relay_certificates.next(),
                    "--relay-certificate",
                )?,
                certificate_file: require_file(self.certificate.as_ref(), "--certificate")?,
                private_key_file: require_file(self.private_key.as_ref(), "--private-key")?,
            }))
        };
        self.relays.iter().map(parse_address).collect()
    }
}

/// Runs `command` on this thread. The connections run on another, so blocked output cannot stall them.
pub fn run_async<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let result = runtime.block_on(command);
    // A read of standard input may still be blocked.
    runtime.shutdown_background();
    result
}
