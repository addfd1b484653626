//! The `flatwire` command line.

// Unlike the standard macros, these ignore a closed pipe, so a command still finishes its work.
#[macro_use(eprintln, print, println)]
extern crate anstream;

mod commands;
mod output;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(name = "flatwire", version, about)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    flatwire_daemon::report_result(commands::run_command(Arguments::parse().command))
}
