//! The `flatwire` command line.

// Unlike the standard macros, these ignore a closed pipe, so a command still finishes its work.
#[macro_use(eprintln, print, println)]
extern crate anstream;

mod commands;
mod output;

use std::process::ExitCode;

use clap::Parser;

/// Exit status for bad input and for any other error that prevents a verdict.
const EXIT_BAD_INPUT: u8 = 2;
/// What a shell reports for a program that SIGPIPE ended.
const EXIT_CLOSED_OUTPUT: u8 = 141;

#[derive(Parser)]
#[command(name = "flatwire", version, about)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    commands::run_command(Arguments::parse().command).unwrap_or_else(|error| {
        if output::is_closed_output(&error) {
            return ExitCode::from(EXIT_CLOSED_OUTPUT);
        }
        eprintln!("error: {error:#}");
        ExitCode::from(EXIT_BAD_INPUT)
    })
}
