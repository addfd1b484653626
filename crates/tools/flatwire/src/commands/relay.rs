//! `flatwire relay`, which unlike `flatwired relay` lets the lab inject clock faults.

use std::process::ExitCode;

use flatwire_clock_faults::{set_drift_ppm, step_wall_clock};
use flatwire_daemon::relay::{RelayOptions, run_relay};

/// The clock drift that a lab may inject, in either direction.
const MAX_DRIFT_PPM: f64 = 100_000.0;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a relay until SIGTERM or SIGINT
    Relay {
        #[command(flatten)]
        options: RelayOptions,
        /// Apply `drift_ppm X` and `step_ms X` lines from standard input, for fault injection
        #[arg(long, hide = true)]
        clock_faults_from_stdin: bool,
    },
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let Command::Relay { options, clock_faults_from_stdin } = command;
    if clock_faults_from_stdin {
        std::thread::spawn(apply_clock_faults);
    }
    run_relay(&options)
}

fn apply_clock_faults() {
    for line in std::io::stdin().lines().map_while(Result::ok) {
        match line.split_once(' ').map(|(fault, value)| (fault, value.parse::<f64>())) {
            Some(("drift_ppm", Ok(drift_ppm))) if drift_ppm.abs() <= MAX_DRIFT_PPM => {
                set_drift_ppm(drift_ppm)
            }
            Some(("step_ms", Ok(step_ms))) => {
                step_wall_clock((step_ms * 1e6) as i64);
                tracing::info!(step_ms, "stepped the wall clock")
            }
            _ => tracing::warn!(line, "invalid clock fault"),
        }
    }
}
