//! The options that say how an endpoint attaches.

use flatwire_client::ConnectOptions;
pub(crate) use flatwire_daemon::{RelayArguments, run_async};

#[derive(clap::Args)]
pub(crate) struct EndpointArguments {
    /// The endpoint to act as
    #[arg(long, value_name = "NAME", env = "FLATWIRE_ENDPOINT")]
    endpoint: String,
    #[command(flatten)]
    relay: RelayArguments,
}

impl EndpointArguments {
    /// Returns the options with which the endpoint attaches.
    pub(crate) fn to_connect_options(&self) -> anyhow::Result<ConnectOptions> {
        self.relay.to_connect_options(&self.endpoint)
    }

    /// Returns the options of a command that displaces a protected session only if it `is_forced`.
    pub(crate) fn to_session_options(&self, is_forced: bool) -> anyhow::Result<ConnectOptions> {
        let options = self.to_connect_options()?;
        Ok(if is_forced { options } else { options.yield_to_protected_sessions() })
    }
}
