//! `flatwire relay`.

use std::path::PathBuf;
use std::process::ExitCode;

use flatwire_config::RelayConfig;
use flatwire_pacer::RelayClock;

/// The clock drift that a lab may inject, in either direction.
const MAX_DRIFT_PPM: f64 = 100_000.0;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a relay until SIGTERM or SIGINT
    Relay {
        /// The relay's configuration file
        #[arg(long, value_name = "FILE", default_value = "/etc/flatwire/relay.toml")]
        config: PathBuf,
        /// Apply `drift_ppm X` and `step_ms X` lines from standard input, for fault injection
        #[arg(long, hide = true)]
        clock_faults_from_stdin: bool,
    },
}

pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let Command::Relay { config, clock_faults_from_stdin } = command;
    let config = RelayConfig::read(&config)?;
    let _log_guard = flatwire_relay::start_logging();
    let clock = RelayClock::new();
    if clock_faults_from_stdin {
        let clock = clock.clone();
        std::thread::spawn(move || apply_clock_faults(&clock));
    }
    flatwire_relay::run_relay(config, clock)?;
    Ok(ExitCode::SUCCESS)
}

fn apply_clock_faults(clock: &RelayClock) {
    for line in std::io::stdin().lines().map_while(Result::ok) {
        match line.split_once(' ').map(|(fault, value)| (fault, value.parse::<f64>())) {
            Some(("drift_ppm", Ok(drift_ppm))) if drift_ppm.abs() <= MAX_DRIFT_PPM => {
                clock.set_drift_ppm(drift_ppm)
            }
            Some(("step_ms", Ok(step_ms))) => {
                flatwire_clock_step::step_wall_clock((step_ms * 1e6) as i64);
                tracing::info!(step_ms, "stepped the wall clock")
            }
            _ => tracing::warn!(line, "invalid clock fault"),
        }
    }
}
