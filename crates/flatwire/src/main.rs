//! The `flatwire` command line.

mod commands;
mod output;

use std::process::ExitCode;

use clap::Parser;

/// Exit status for bad input and for any other error that prevents a verdict.
const EXIT_BAD_INPUT: u8 = 2;

#[derive(Parser)]
#[command(name = "flatwire", version, about)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    commands::run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(EXIT_BAD_INPUT)
    })
}
