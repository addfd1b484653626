//! `flatwire fetch`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use flatwire_config::SignedNetwork;
use flatwire_setup::clear_refusal;

use crate::commands::endpoint::connection::RelayArguments;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The file to create or replace
    network_file: PathBuf,
    #[command(flatten)]
    relay: RelayArguments,
}

/// Exits 1 if no leader confirms that the relay's version is the latest.
pub(crate) async fn fetch_network(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (client, file) = (arguments.relay.to_management_client()?, &arguments.network_file);
    let ledger_version = client.get_update_progress().await.ok().map(|progress| progress.version);
    let network = client.fetch_committed_network().await?;
    let version = network.get_network().version;
    if let Some(ledger_version) = ledger_version {
        ensure!(
            version >= ledger_version,
            "the relay has version {version}, but version {ledger_version} is committed; try again, or use another relay"
        );
    } else if let Ok(existing) = SignedNetwork::read(file) {
        let existing = existing.get_network();
        ensure!(
            existing.version < version || existing == network.get_network(),
            "no planner leader confirms the relay's version {version}, and {} has version {}; use another relay or another file",
            file.display(),
            existing.version
        );
    }
    network.write(file)?;
    clear_refusal(file)?;
    writeln!(io::stdout(), "network version {version}: {}", file.display())?;
    if ledger_version.is_none() {
        eprintln!(
            "warning: no planner leader answered, so a later version may be in effect elsewhere"
        );
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}
