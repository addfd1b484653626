//! Dispatch of the `flatwire` subcommands.

mod audit;
mod bench;
mod circuit;
mod demo;
mod doctor;
mod endpoint;
mod import;
mod key;
mod lab;
mod link;
mod manual;
mod operate;
mod password;
mod plan;
mod relay;
mod report;
mod setup;
mod upgrade;

use std::process::ExitCode;

use flatwire_daemon::{console, gateway, planner, proxy};

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "one value exists per process")]
pub(crate) enum Command {
    #[command(flatten)]
    Demo(demo::Command),
    #[command(flatten)]
    Relay(relay::Command),
    #[command(flatten)]
    Planner(planner::Command),
    #[command(flatten)]
    Proxy(proxy::Command),
    #[command(flatten)]
    Endpoint(endpoint::Command),
    #[command(flatten)]
    Gateway(gateway::Command),
    #[command(flatten)]
    Console(console::Command),
    #[command(flatten)]
    Password(password::Command),
    #[command(flatten)]
    Setup(setup::Command),
    #[command(flatten)]
    Doctor(doctor::Command),
    /// Examine a link before a relay uses it
    #[command(subcommand)]
    Link(link::Command),
    #[command(flatten)]
    Operate(operate::Command),
    /// Move a running network to this release, one batch of nodes at a time
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    #[command(flatten)]
    Plan(plan::Command),
    #[command(flatten)]
    Audit(audit::Command),
    /// Test a gateway's circuit
    #[command(subcommand)]
    Circuit(circuit::Command),
    /// Summarize the event logs of the relays
    #[command(subcommand)]
    Report(report::Command),
    /// Write services from the files of other tools
    #[command(subcommand)]
    Import(import::Command),
    /// Generate scenarios and run them on real processes or in virtual time
    #[command(subcommand)]
    Lab(lab::Command),
    /// Run a benchmark
    #[command(subcommand)]
    Bench(bench::Command),
    #[command(flatten)]
    Manual(manual::Command),
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(command) => demo::run_command(command),
        Command::Relay(command) => relay::run_command(command),
        Command::Planner(command) => planner::run_command(command),
        Command::Proxy(command) => proxy::run_command(command),
        Command::Endpoint(command) => endpoint::run_command(command),
        Command::Gateway(command) => gateway::run_command(command),
        Command::Console(command) => console::run_command(command),
        Command::Password(command) => password::run_command(command),
        Command::Setup(command) => setup::run_command(command),
        Command::Operate(command) => operate::run_command(command),
        Command::Upgrade(command) => upgrade::run_command(command),
        Command::Plan(command) => plan::run_command(command),
        Command::Audit(command) => audit::run_command(command),
        Command::Circuit(command) => circuit::run_command(command),
        Command::Report(command) => report::run_command(command),
        Command::Import(command) => import::run_command(command),
        Command::Lab(command) => lab::run_command(command),
        Command::Doctor(command) => doctor::run_command(command),
        Command::Link(command) => link::run_command(command).map(|()| ExitCode::SUCCESS),
        Command::Manual(command) => manual::run_command(command),
        Command::Bench(command) => bench::run_command(command),
    }
}
