//! The executable of the services. It links no lab, simulator, benchmark or fault injection.

use std::process::ExitCode;

use clap::Parser;
use flatwire_daemon::{console, gateway, planner, proxy, relay, report_result};

/// The relay, planner, proxy, gateway and console of flatwire
#[derive(Parser)]
#[command(name = "flatwired", version)]
enum Command {
    /// Run a relay until SIGTERM or SIGINT
    Relay(relay::RelayOptions),
    #[command(flatten)]
    Planner(planner::Command),
    #[command(flatten)]
    Proxy(proxy::Command),
    #[command(flatten)]
    Gateway(gateway::Command),
    #[command(flatten)]
    Console(console::Command),
}

fn main() -> ExitCode {
    report_result(match Command::parse() {
        Command::Relay(options) => relay::run_relay(&options),
        Command::Planner(command) => planner::run_command(command),
        Command::Proxy(command) => proxy::run_command(command),
        Command::Gateway(command) => gateway::run_command(command),
        Command::Console(command) => console::run_command(command),
    })
}
