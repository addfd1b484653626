//! `flatwire fetch`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use flatwire_setup::clear_refusal;

use crate::commands::endpoint::connection::RelayArguments;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The file to create or replace
    network_file: PathBuf,
    #[command(flatten)]
    relay: RelayArguments,
}

pub(crate) async fn fetch_network(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let network = arguments.relay.to_management_client()?.fetch_committed_network().await?;
    network.write(&arguments.network_file)?;
    clear_refusal(&arguments.network_file)?;
    let version = network.get_network().version;
    writeln!(io::stdout(), "network version {version}: {}", arguments.network_file.display())?;
    Ok(ExitCode::SUCCESS)
}
