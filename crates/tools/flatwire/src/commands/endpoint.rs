//! The commands that use a relay's API.

pub(crate) mod connection;
mod events;
mod flow;
mod receive;
mod send;
mod status;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Open, list and close flows
    #[command(subcommand)]
    Flow(flow::Command),
    /// Send messages on an open flow and print their outcomes; exits 1 unless all are confirmed
    Send(send::Arguments),
    /// Print the messages that arrive for an endpoint
    Receive(receive::Arguments),
    /// Show the state of a relay, its links and the planners; exits 1 unless the relay is ready
    Status(status::Arguments),
    /// Export a relay's record of trip outcomes, admissions or changes
    Events(events::Arguments),
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    connection::run_async(async {
        match command {
            Command::Flow(command) => flow::run_command(command).await,
            Command::Send(arguments) => send::send_messages(arguments).await,
            Command::Receive(arguments) => receive::receive_messages(arguments).await,
            Command::Events(arguments) => events::export_events(arguments).await,
            Command::Status(arguments) => status::print_status(arguments).await,
        }
    })
}
