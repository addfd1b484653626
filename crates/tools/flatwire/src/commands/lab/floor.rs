//! `flatwire lab floor`.

use std::path::PathBuf;

use flatwire_host_trace::HostTraces;
use flatwire_lab::multihost::{FloorArguments, record_floor};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Send a cell every millisecond on each link of a ladder, and record this host's stalls and delays
    Record(FloorArguments),
    /// Print the 8-hop latency that a forwarder with no work of its own achieves on a recording
    Evaluate {
        /// Holds the files of all hosts
        directory: PathBuf,
    },
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Record(arguments) => record_floor(&arguments)?,
        Command::Evaluate { directory } => {
            print!("{}", HostTraces::read(&directory)?.compute_floor())
        }
    }
    Ok(())
}
