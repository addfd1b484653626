//! `flatwire bench relay`.

use std::process::ExitCode;

use flatwire_bench::relay::{Options, run_benchmark};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Measure the cell rate and schedule accuracy of one relay core (needs root).
    Relay {
        #[command(flatten)]
        options: Options,
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
    },
}

pub(crate) fn run_command(Command::Relay { options, json }: Command) -> anyhow::Result<ExitCode> {
    let report = run_benchmark(&options)?;
    if json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    Ok(ExitCode::SUCCESS)
}
