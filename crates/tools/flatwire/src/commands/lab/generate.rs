//! `flatwire lab generate`.

use std::path::PathBuf;
use std::process::ExitCode;

use flatwire_scenario::generate::{GenerateOptions, generate_scenario};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write a scenario: a grid with the reference load, a storm and a relay crash
    Generate {
        #[command(flatten)]
        options: GenerateOptions,
        /// Directory that receives the scenario files
        #[arg(long, value_name = "DIR")]
        output_directory: PathBuf,
    },
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let Command::Generate { options, output_directory } = command;
    let scenario = generate_scenario(&options)?;
    scenario.write(&output_directory)?;
    let network = &scenario.network;
    println!(
        "{}: {} sites, {} relays, {} links, {} endpoints, {} flows, {} messages",
        output_directory.display(),
        network.sites.len(),
        network.relays.len(),
        network.links.len(),
        network.endpoints.len(),
        scenario.flows.len(),
        scenario.messages.len(),
    );
    Ok(ExitCode::SUCCESS)
}
