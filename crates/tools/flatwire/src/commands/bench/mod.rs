//! Dispatch of the `flatwire bench` subcommands.

mod admission;
mod api;
mod capacity;
mod leak;
mod relay;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "one value exists per process")]
pub(crate) enum Command {
    #[command(flatten)]
    Relay(relay::Command),
    #[command(flatten)]
    Leak(leak::Command),
    #[command(flatten)]
    Capacity(capacity::Command),
    #[command(flatten)]
    Admission(admission::Command),
    #[command(flatten)]
    Api(api::Command),
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Relay(command) => relay::run_command(command),
        Command::Leak(command) => leak::run_command(command),
        Command::Capacity(command) => capacity::run_command(command),
        Command::Admission(command) => admission::run_command(command),
        Command::Api(command) => api::run_command(command),
    }
}
