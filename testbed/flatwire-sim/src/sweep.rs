//! Runs many random scenarios.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::random::generate_random_scenario;
use crate::{
    HostTiming, PlantedBug, Simulation, SimulationError, SimulationOptions, SimulationResult,
};

/// Generates and simulates the scenario of `seed`. Two seeds in three have hosts at their limits.
pub fn simulate_seed(
    seed: u64,
    planted_bug: Option<PlantedBug>,
) -> Result<SimulationResult, SimulationError> {
    let host_timing = if seed.is_multiple_of(3) { HostTiming::Typical } else { HostTiming::Limit };
    let options =
        SimulationOptions { seed, host_timing, planted_bug, ..SimulationOptions::default() };
    let (scenario, plan) = generate_random_scenario(seed);
    let mut simulation = Simulation::new(Arc::new(scenario), options)?;
    simulation.open_initial_flows(|_| {})?;
    simulation.set_operator_plan(plan);
    Ok(simulation.finish_replay())
}

/// Totals over the runs of a sweep.
#[derive(Debug, Default, serde::Serialize)]
pub struct SweepSummary {
    /// The number of runs, one for each seed.
    pub seed_count: u64,
    /// The seeds that failed each check.
    pub failed_seeds: BTreeMap<String, Vec<u64>>,
    /// The simulated time.
    pub virtual_time_ns: u64,
    /// The cells that were sent.
    pub sent_cells: u64,
    /// The faults that were injected.
    pub fault_count: usize,
    /// The flows that were granted.
    pub admitted_flow_count: u64,
    /// The messages that were offered.
    pub offered_message_count: u64,
    /// Those whose delivery the promises owe.
    pub owed_message_count: u64,
    /// The highest load of a link in any run.
    pub peak_link_load: f64,
}

impl SweepSummary {
    /// Adds the run of `seed`, and returns the name and a description of each of its failures.
    pub fn add_run(
        &mut self,
        seed: u64,
        run: &Result<SimulationResult, SimulationError>,
    ) -> Vec<(String, String)> {
        self.seed_count += 1;
        let failures = match run {
            Ok(result) => {
                self.add_totals(result);
                result.list_failures()
            }
            Err(error) => vec![("start".to_owned(), error.to_string())],
        };
        for (name, _) in &failures {
            let seeds = self.failed_seeds.entry(name.clone()).or_default();
            seeds.insert(seeds.partition_point(|other| *other < seed), seed);
        }
        failures
    }

    fn add_totals(&mut self, result: &SimulationResult) {
        self.virtual_time_ns += result.counters.virtual_time_ns;
        self.sent_cells += result.counters.sent_cells;
        self.peak_link_load = self.peak_link_load.max(result.counters.peak_link_load);
        self.fault_count += result.scenario.faults.len();
        for class in result.history.classes.values() {
            self.admitted_flow_count += class.admitted_flow_count;
            self.offered_message_count += class.offered_count;
            self.owed_message_count += class.owed_count;
        }
    }
}
