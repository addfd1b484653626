//! `flatwire relay`.

use std::path::PathBuf;
use std::process::ExitCode;

use flatwire_config::RelayConfig;
use flatwire_pacer::RelayClock;

/// The options of a relay.
#[derive(clap::Args)]
pub struct RelayOptions {
    /// The relay's configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/flatwire/relay.toml")]
    config: PathBuf,
}

/// Runs a relay until SIGTERM or SIGINT.
pub fn run_relay(options: &RelayOptions) -> anyhow::Result<ExitCode> {
    let config = RelayConfig::read(&options.config)?;
    let _log_guard = flatwire_relay::start_logging();
    flatwire_relay::run_relay(config, RelayClock::new())?;
    Ok(ExitCode::SUCCESS)
}
