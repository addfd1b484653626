//! The commands that change or inspect a running network.

mod changes;
mod fetch;
mod link_check;
mod logs;
mod update;

use std::process::ExitCode;

pub(super) use self::update::{EditArguments, publish_edit};
use super::endpoint::connection::run_async;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Put a new version of the signed network file into effect; exits 1 if it is committed but incomplete
    Publish(update::PublishArguments),
    /// Write the network version in effect to a file, with the proof of its commit
    Fetch(fetch::Arguments),
    /// Move all transit flows off a relay, and name the endpoints that stopping it would cut off
    Drain(update::DrainArguments),
    /// Print the recent log records of any relay
    Logs(logs::Arguments),
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    run_async(async {
        match command {
            Command::Publish(arguments) => update::publish_file(arguments).await,
            Command::Fetch(arguments) => fetch::fetch_network(arguments).await,
            Command::Drain(arguments) => update::drain_relay(arguments).await,
            Command::Logs(arguments) => logs::print_logs(arguments).await,
        }
    })
}
