//! The generator of grids with the reference load.

mod blocks;
mod capacity;
mod flows;
mod hosts;
mod messages;
mod rings;
mod topology;

use std::ops::Range;

pub use blocks::generate_block_load;
use flatwire_admission::PlanError;
use flatwire_model::{FlowClass, MIN_MTU, NS_PER_S, Network, Policy, RelayId};
use rand::SeedableRng;

use crate::Flow;
use crate::fault::{Fault, FaultAction, PlannerTarget};
use crate::manifest::Manifest;
use crate::scenario::Scenario;
use crate::time::convert_to_seconds;

/// The grid size that the reference counts apply to.
const REFERENCE_RELAY_COUNT: usize = 400;
/// Ratio of the message rate in the storm to the rate in calm.
const STORM_FACTOR: f64 = 20.0;
/// Hops of the longest tenth of the trips, in grids of at least 18 relays.
const LONG_TRIP_HOP_COUNT: usize = 8;
const MAX_MESSAGE_COUNT: f64 = 1e8;
const MAX_TRANSIENT_FLOW_COUNT: f64 = 1e7;

type Random = rand_chacha::ChaCha8Rng;

/// The topology of a generated grid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    /// Two or three disjoint planes, on lines that are sized to the load
    #[default]
    Mesh,
    /// Rings with spurs, on lines of 2 to 100 Mbit/s that do not hold every flow
    Rings,
    /// Chains of substations around a core ring, on such lines; half of them have one route
    Radial,
}

/// The parameters of a generated scenario. Equal options give equal scenarios.
#[derive(Clone, Debug, clap::Args)]
pub struct GenerateOptions {
    /// Number of relays, 6 to 2000; 18 or more give 8-hop trips
    #[arg(long = "relays", value_name = "N", default_value_t = Self::default().relay_count)]
    pub relay_count: usize,
    /// Topology of the grid
    #[arg(long, value_enum, default_value_t)]
    pub shape: Shape,
    /// Give the leased lines of the N substations with the fewest lines 2 Mbit/s, whatever their load
    #[arg(long = "slow-sites", value_name = "N", default_value_t = 0)]
    pub slow_site_count: usize,
    /// Multiply the bursts by a Pareto-distributed factor of up to 32, so that few flows have most of the load
    #[arg(long)]
    pub skewed_bursts: bool,
    /// The mtu of every link; 9000 allows jumbo cells
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(i64::from(MIN_MTU)..))]
    pub mtu: Option<u16>,
    /// Seed of the random number generator
    #[arg(long, default_value_t = Self::default().seed)]
    pub seed: u64,
    /// Length of the replay; the storm lasts from 40% to 80% of it
    #[arg(long, default_value_t = Self::default().duration_s)]
    pub duration_s: f64,
    /// Factor on the number of permanent flows
    #[arg(long, default_value_t = Self::default().flow_scale)]
    pub flow_scale: f64,
    /// Mean messages a second of one trip flow in calm
    #[arg(long, default_value_t = Self::default().calm_trips_per_second)]
    pub calm_trips_per_second: f64,
    /// Short-lived flows opened per second of storm [default: 5 per relay]
    #[arg(long)]
    pub setups_per_second: Option<u32>,
    /// Cell loss probability of every link
    #[arg(long, default_value_t = Self::default().loss_rate)]
    pub loss_rate: f64,
    /// Also crash and restart the planner leader in the storm
    #[arg(long)]
    pub crash_leader: bool,
    /// Begin with N further seconds, a random half of them storms, to which a run applies the leak test
    #[arg(long = "leak-blocks", value_name = "N", default_value_t = 0)]
    pub leak_block_count: u16,
}

impl Default for GenerateOptions {
    fn default() -> Self {
        Self {
            relay_count: 24,
            shape: Shape::default(),
            slow_site_count: 0,
            skewed_bursts: false,
            mtu: None,
            seed: 1,
            duration_s: 20.0,
            flow_scale: 1.0,
            calm_trips_per_second: 0.5,
            setups_per_second: None,
            loss_rate: 0.0,
            crash_leader: false,
            leak_block_count: 0,
        }
    }
}

/// The reason why no scenario was generated.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum GenerateError {
    /// An option is outside its range.
    #[error("{parameter} {value} is outside the range {minimum} to {maximum}")]
    OutOfRange { parameter: &'static str, value: f64, minimum: f64, maximum: f64 },
    /// No capacity of the links would admit a generated flow.
    #[error("flow {flow} does not fit even on 1 Gbit/s links: {reason}")]
    Infeasible { flow: String, reason: String },
    /// The grid has no schedules.
    #[error(transparent)]
    Plan(#[from] PlanError),
}

fn check_range(
    parameter: &'static str,
    value: f64,
    minimum: f64,
    maximum: f64,
) -> Result<(), GenerateError> {
    let is_valid = (minimum..=maximum).contains(&value);
    is_valid.then_some(()).ok_or(GenerateError::OutOfRange { parameter, value, minimum, maximum })
}

impl GenerateOptions {
    fn validate(&self) -> Result<(), GenerateError> {
        check_range("relay count", self.relay_count as f64, 6.0, 2_000.0)?;
        check_range("duration_s", self.duration_s, 1.0, 86_400.0)?;
        check_range("flow_scale", self.flow_scale, 0.001, 100.0)?;
        check_range("calm_trips_per_second", self.calm_trips_per_second, 0.0, 10.0)?;
        check_range("loss_rate", self.loss_rate, 0.0, 1.0)?;
        let setup_count =
            f64::from(self.get_setup_rate()) * (self.duration_s + f64::from(self.leak_block_count));
        check_range("setups_per_second * duration_s", setup_count, 0.0, MAX_TRANSIENT_FLOW_COUNT)
    }

    fn generate_grid(&self, random: &mut Random) -> topology::Grid {
        let mut grid = match self.shape {
            Shape::Mesh => topology::generate_grid(self.relay_count, random),
            Shape::Rings => rings::generate_rings(self.relay_count, random),
            Shape::Radial => rings::generate_radial_spurs(self.relay_count, random),
        };
        grid.network.links.iter_mut().for_each(|link| link.mtu = self.mtu);
        grid
    }

    fn get_setup_rate(&self) -> u32 {
        self.setups_per_second.unwrap_or(scale_count(2_000, self.relay_count) as u32)
    }

    /// Returns the mean messages a second of one permanent flow in calm.
    fn get_calm_message_rate(&self, class: FlowClass) -> f64 {
        match class {
            FlowClass::Trip => self.calm_trips_per_second,
            FlowClass::Alarm => 0.02,
            FlowClass::Control => 0.05,
            FlowClass::Telemetry | FlowClass::Other => 0.1,
        }
    }
}

/// Scales a count of the reference grid to `relay_count`, rounding up.
fn scale_count(reference_count: usize, relay_count: usize) -> usize {
    (reference_count * relay_count).div_ceil(REFERENCE_RELAY_COUNT)
}

/// Generates only the grid and its permanent flows. Every link of a mesh has the capacity of a
/// gigabit port.
pub fn generate_unsized_grid(
    options: &GenerateOptions,
) -> Result<(Network, Vec<Flow>), GenerateError> {
    options.validate()?;
    let mut random = Random::seed_from_u64(options.seed);
    let mut grid = options.generate_grid(&mut random);
    let flows = flows::generate_flows(&mut grid, options, 0..0, &mut random);
    hosts::size_hosts(&mut grid.network, &flows);
    Ok((grid.network, flows))
}

/// Generates a scenario. The links of a mesh admit every trip and alarm with full protection. In
/// the middle of its storm, the relay that carries the most flows crashes.
pub fn generate_scenario(options: &GenerateOptions) -> Result<Scenario, GenerateError> {
    options.validate()?;
    let mut random = Random::seed_from_u64(options.seed);
    let blocks =
        blocks::draw_blocks(options.leak_block_count.into(), NS_PER_S, &mut random.clone());
    let lead_s = blocks.len() as f64;
    let manifest = Manifest {
        transfers: Vec::new(),
        duration_s: lead_s + options.duration_s,
        storm_start_s: lead_s + options.duration_s * 2.0 / 5.0,
        storm_end_s: lead_s + options.duration_s * 4.0 / 5.0,
        leak_blocks: blocks.iter().map(|block| block.is_storm).collect(),
    };
    let mut grid = options.generate_grid(&mut random);
    let mut flows = flows::generate_flows(&mut grid, options, manifest.storm_ns(), &mut random);
    let templates =
        Vec::from_iter(flows.iter().filter(|flow| flow.close_time_ns.is_some()).cloned());
    let mut storms_ns = blocks::list_storms(&blocks);
    blocks::add_block_setups(&mut flows, &templates, &storms_ns, options, &mut random);
    storms_ns.push(manifest.storm_ns());
    check_message_count(options, &flows, manifest.duration_s, &storms_ns)?;

    let mut network = grid.network;
    network.policy = Policy::allow_all();
    hosts::size_hosts(&mut network, &flows);
    let plan = match options.shape {
        Shape::Mesh => capacity::size_links(&mut network, &flows, &mut random)?,
        Shape::Rings | Shape::Radial => capacity::plan_permanent_flows(&network, &flows)?,
    };
    capacity::slow_down_sites(&mut network, options.slow_site_count);
    Ok(Scenario {
        loss_rates: vec![options.loss_rate; network.links.len()],
        messages: messages::generate_messages(
            &network,
            &flows,
            manifest.duration_ns(),
            &storms_ns,
            &manifest.storm_ns(),
            options,
            &mut random,
        ),
        faults: create_faults(
            &manifest,
            capacity::find_busiest_relay(&plan, &flows),
            options.crash_leader,
        ),
        network,
        flows,
        manifest,
    })
}

fn check_message_count(
    options: &GenerateOptions,
    flows: &[Flow],
    duration_s: f64,
    storms_ns: &[Range<u64>],
) -> Result<(), GenerateError> {
    let permanent_flows = flows.iter().filter(|flow| flow.close_time_ns.is_none());
    let calm_rate: f64 =
        permanent_flows.map(|flow| options.get_calm_message_rate(flow.spec.class)).sum();
    let storm_s = convert_to_seconds(storms_ns.iter().map(|storm| storm.end - storm.start).sum());
    let message_count = (calm_rate * (duration_s + (STORM_FACTOR - 1.0) * storm_s)).round();
    check_range("message count", message_count, 0.0, MAX_MESSAGE_COUNT)
}

fn create_faults(manifest: &Manifest, busiest_relay: RelayId, crash_leader: bool) -> Vec<Fault> {
    let storm_ns = manifest.storm_ns();
    let create_fault = |storm_percent: u64, action| Fault {
        time_ns: storm_ns.start + (storm_ns.end - storm_ns.start) / 100 * storm_percent,
        action,
    };
    let mut faults = Vec::new();
    if crash_leader {
        faults.push(create_fault(5, FaultAction::CrashPlanner(PlannerTarget::Leader)));
        faults.push(create_fault(20, FaultAction::RestartPlanner(PlannerTarget::Leader)));
    }
    faults.push(create_fault(50, FaultAction::CrashRelay(busiest_relay)));
    faults
}
