//! `flatwire demo`.

use std::path::PathBuf;
use std::process::ExitCode;

use flatwire_lab::ClusterArguments;
use flatwire_scenario::Scenario;
use flatwire_scenario::generate::{GenerateOptions, generate_scenario};

use super::lab::run_and_print_report;

/// The smallest generated grid that has trips of 8 hops.
const RELAY_COUNT: usize = 18;
const DURATION_S: f64 = 15.0;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a small real cluster through calm, a storm and a relay crash, and check each promise
    Demo {
        /// Receives the scenario, history, captures and report
        #[arg(long, value_name = "DIR", default_value = "flatwire-demo")]
        output_directory: PathBuf,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
}

pub fn run_command(
    Command::Demo { output_directory, cluster }: Command,
) -> anyhow::Result<ExitCode> {
    let options =
        GenerateOptions { relay_count: RELAY_COUNT, duration_s: DURATION_S, ..Default::default() };
    let scenario = generate_scenario(&options)?;
    scenario.write(&output_directory.join("scenario"))?;
    print_introduction(&scenario);
    run_and_print_report(scenario, &cluster, &output_directory)
}

fn print_introduction(scenario: &Scenario) {
    let Scenario { network, manifest, .. } = scenario;
    println!(
        "Running {} relays and {} planners as processes for {} s, with {} flows of up to 8 hops.",
        network.relays.len(),
        network.planners.len(),
        manifest.duration_s,
        scenario.flows.len(),
    );
    println!(
        "From {} s to {} s a storm multiplies the traffic by 20, and the busiest relay is killed.\n",
        manifest.storm_start_s, manifest.storm_end_s,
    );
}
