//! `flatwire demo`.

use std::path::PathBuf;
use std::process::ExitCode;

use flatwire_lab::ClusterArguments;
use flatwire_model::NS_PER_MS;
use flatwire_scenario::Scenario;
use flatwire_scenario::generate::{GenerateOptions, generate_scenario};

use super::lab::run_and_print_report;

/// The smallest generated grid that has trips of 8 hops.
const RELAY_COUNT: usize = 18;
const DURATION_S: f64 = 15.0;
/// With fewer cores, the demo lengthens the slot periods, and with them the bound.
const MIN_FULL_RATE_CORE_COUNT: usize = 12;
/// With fewer cores the relays share some, so a leak test would say nothing about them.
const MIN_LEAK_TEST_CORE_COUNT: usize = RELAY_COUNT + 12;
const LEAK_BLOCK_COUNT: u16 = 24;
const REDUCED_SLOT_RATE: u64 = 400;
const REDUCED_RATE_DEADLINE_NS: u64 = 250 * NS_PER_MS;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a small real cluster through calm, a storm and two crashes, and check each promise
    Demo {
        /// Receives the scenario, history, captures and report
        #[arg(long, value_name = "DIR", default_value = "flatwire-demo")]
        output_directory: PathBuf,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
}

pub(crate) fn run_command(
    Command::Demo { output_directory, mut cluster }: Command,
) -> anyhow::Result<ExitCode> {
    let core_count = std::thread::available_parallelism()?.get();
    let options = GenerateOptions {
        relay_count: RELAY_COUNT,
        duration_s: DURATION_S,
        crash_leader: true,
        leak_block_count: if core_count >= MIN_LEAK_TEST_CORE_COUNT { LEAK_BLOCK_COUNT } else { 0 },
        ..Default::default()
    };
    let scenario = if core_count >= MIN_FULL_RATE_CORE_COUNT {
        generate_scenario(&options)?
    } else {
        let slot_rate = cluster.plan.max_relay_slot_rate.get_or_insert(REDUCED_SLOT_RATE);
        println!(
            "{RELAY_COUNT} relays need {MIN_FULL_RATE_CORE_COUNT} cores for a bound of 40 ms, and this host has {core_count}. So the load is reduced,\n\
             each relay sends at most {slot_rate} slots a second, and the bound is {} ms.",
            REDUCED_RATE_DEADLINE_NS / NS_PER_MS
        );
        generate_reduced_scenario(options)?
    };
    scenario.write(&output_directory.join("scenario"))?;
    print_introduction(&scenario);
    run_and_print_report(scenario, &cluster, &output_directory)
}

fn generate_reduced_scenario(options: GenerateOptions) -> anyhow::Result<Scenario> {
    let mut scenario = generate_scenario(&GenerateOptions {
        flow_scale: 0.2,
        setups_per_second: Some(5),
        ..options
    })?;
    for flow in &mut scenario.flows {
        flow.spec.deadline_ns = flow.spec.deadline_ns.max(REDUCED_RATE_DEADLINE_NS);
    }
    Ok(scenario)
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
    if !manifest.leak_blocks.is_empty() {
        let block_count = manifest.leak_blocks.len();
        println!("The first {block_count} seconds are calm or storm at random, for the leak test.");
    }
    println!(
        "From {} s to {} s a storm multiplies the traffic by 20. In it, the planners' leader and the busiest relay are killed.\n",
        manifest.storm_start_s, manifest.storm_end_s,
    );
}
