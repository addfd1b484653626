//! Dispatch of the `flatwire lab` subcommands.

mod cluster;
mod floor;
mod generate;
mod simulate;

use std::process::ExitCode;

pub(crate) use cluster::run_and_print_report;

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "one value exists per process")]
pub(crate) enum Command {
    #[command(flatten)]
    Generate(generate::Command),
    #[command(flatten)]
    Cluster(cluster::Command),
    #[command(flatten)]
    Simulate(simulate::Command),
    /// Record the stalls and delays of a ladder of hosts, and compute the least latency that they allow
    #[command(subcommand)]
    Floor(floor::Command),
    #[command(flatten)]
    Helper(flatwire_lab::HelperCommand),
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Generate(command) => generate::run_command(command),
        Command::Cluster(command) => cluster::run_command(command),
        Command::Simulate(command) => simulate::run_command(command),
        Command::Floor(command) => floor::run_command(command).map(|()| ExitCode::SUCCESS),
        Command::Helper(command) => command.run_command().map(|()| ExitCode::SUCCESS),
    }
}
