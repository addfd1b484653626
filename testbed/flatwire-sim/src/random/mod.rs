//! Random scenarios: a seed determines the topology, the schedules, the load and the faults.

mod circuits;
mod faults;
mod operator;
mod saturation;
mod topology;
mod workload;

use std::ops::Range;

use flatwire_model::{DEFAULT_SPEED_PERCENT, MAX_SPEED_PERCENT, NS_PER_MS};
use flatwire_scenario::{Flow, Manifest, Scenario};
use rand::{RngExt, SeedableRng};

pub use self::circuits::place_circuit;
use self::faults::{
    DrawActions, draw_disk_actions, draw_leader_actions, draw_network_actions, draw_planner_actions,
};
use crate::Random;
use crate::operator::OperatorPlan;

const DURATION_S: f64 = 4.5;
/// Leaves time for reported states to settle between an operator's actions.
const OPERATOR_DURATION_S: f64 = 9.0;
/// Faults end this long before the replay does, so that the recovery carries traffic.
const RECOVERY_NS: u64 = 1_300 * NS_PER_MS;
/// Lets faults outlast the time for which a failed route stays booked, and the hold time after it.
const OUTAGE_DURATION_S: f64 = 10.0;
const PROBE_COUNT: usize = 5;
const PROBE_INTERVAL_NS: u64 = 4 * NS_PER_MS;

/// What a random scenario stresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// Links filled to the admission limit, worst-case bursts and no fault.
    Saturation,
    /// Full links, on which flows replace each other and routes need repair.
    SaturationWithFaults,
    /// Faults of relays, sites, links, clocks and endpoints.
    NetworkFaults,
    /// Faults of planners and their disks, while flows open and close.
    PlannerFaults,
    /// Faults of every kind
    AllFaults,
    /// Several times as many faults, most of which overlap.
    DenseFaults,
    /// New network versions, backups, restores and full disks.
    Operations,
    /// The same, during faults of the network and of the leader.
    OperationsWithFaults,
}

impl Profile {
    /// Returns the profile of `seed`. Consecutive seeds take turns.
    pub fn from_seed(seed: u64) -> Self {
        match (seed % 4, seed % 32) {
            (_, 8 | 24) => Self::SaturationWithFaults,
            (_, 15) => Self::DenseFaults,
            (_, 13 | 29) => Self::Operations,
            (_, 14 | 30) => Self::OperationsWithFaults,
            (0, _) => Self::Saturation,
            (1, _) => Self::NetworkFaults,
            (2, _) => Self::PlannerFaults,
            _ => Self::AllFaults,
        }
    }
}

fn choose_item<T: Copy>(items: &[T], random: &mut Random) -> T {
    items[random.random_range(0..items.len())]
}

fn draw_log_uniform(range: Range<f64>, random: &mut Random) -> f64 {
    random.random_range(range.start.ln()..range.end.ln()).exp()
}

fn generate_empty_scenario(duration_s: f64, random: &mut Random) -> Scenario {
    let network = topology::generate_network(random);
    Scenario {
        loss_rates: vec![0.0; network.links.len()],
        network,
        manifest: Manifest { duration_s, ..Manifest::default() },
        ..Scenario::default()
    }
}

/// Returns a scenario in which relays and conduits on full links fail for seconds, while further flows
/// request the capacity that this frees.
pub fn generate_outage_scenario(seed: u64) -> Scenario {
    let random = &mut Random::seed_from_u64(seed);
    let mut scenario = generate_empty_scenario(OUTAGE_DURATION_S, random);
    saturation::fill_links(&mut scenario, random);
    saturation::add_competing_flows(&mut scenario, random);
    let end_ns = scenario.manifest.duration_ns() - RECOVERY_NS;
    scenario.faults = faults::generate_outages(&scenario.network, end_ns, random);
    scenario.messages.sort_by_key(|message| message.time_ns);
    scenario
}

/// Returns the scenario of `seed`, whose network has schedules, and the operator's actions in it.
pub fn generate_random_scenario(seed: u64) -> (Scenario, OperatorPlan) {
    let random = &mut Random::seed_from_u64(seed);
    let mut scenario = generate_empty_scenario(DURATION_S, random);
    let mut plan = OperatorPlan::default();
    match Profile::from_seed(seed) {
        Profile::Saturation => saturation::fill_links(&mut scenario, random),
        profile @ Profile::SaturationWithFaults => {
            add_probes(&mut scenario, random);
            saturation::fill_links(&mut scenario, random);
            saturation::replace_flows(&mut scenario, PROBE_COUNT, random);
            add_faults(&mut scenario, profile, random);
        }
        profile @ (Profile::Operations | Profile::OperationsWithFaults) => {
            scenario.manifest.duration_s = OPERATOR_DURATION_S;
            operator::name_links(&mut scenario.network);
            add_load(&mut scenario, random);
            add_probes(&mut scenario, random);
            let end_ns = scenario.manifest.duration_ns() - RECOVERY_NS;
            if profile == Profile::OperationsWithFaults {
                let sources = [draw_network_actions, draw_network_actions, draw_leader_actions];
                scenario.faults =
                    faults::generate_faults(&scenario.network, &sources, end_ns, random);
            }
            plan = operator::generate_plan(&mut scenario, end_ns, random);
        }
        profile => {
            add_load(&mut scenario, random);
            add_faults(&mut scenario, profile, random);
            add_probes(&mut scenario, random);
        }
    }
    // In one block of profiles in four, relays are no faster than their flows need.
    if seed / 32 % 4 == 3 {
        set_required_speeds(&mut scenario);
    }
    // Another block has standing flows.
    if seed / 32 % 4 == 2 {
        let end_ns = scenario.manifest.duration_ns() - RECOVERY_NS;
        circuits::add_circuits(&mut scenario, &mut plan, end_ns, random);
    }
    scenario.messages.sort_by_key(|message| message.time_ns);
    (scenario, plan)
}

/// Gives each relay the default speed, or the least above it that admits all flows of `scenario` together.
pub fn set_required_speeds(scenario: &mut Scenario) {
    let specs = scenario.flows.iter().map(|flow| &flow.spec);
    let speeds = flatwire_admission::compute_required_speeds(&scenario.network, specs);
    for (relay, speed_percent) in scenario.network.relays.iter_mut().zip(speeds) {
        let least_percent = DEFAULT_SPEED_PERCENT.into();
        relay.speed_percent = speed_percent.clamp(least_percent, MAX_SPEED_PERCENT.into()) as u16;
    }
}

fn add_faults(scenario: &mut Scenario, profile: Profile, random: &mut Random) {
    let mut sources = Vec::new();
    let mut add_sources = |source: DrawActions, counts| {
        sources.extend(std::iter::repeat_n(
            source,
            random.random_range::<usize, Range<usize>>(counts),
        ));
    };
    if profile != Profile::PlannerFaults {
        add_sources(draw_network_actions, 1..5);
    }
    if profile != Profile::NetworkFaults {
        add_sources(draw_planner_actions, 1..3);
        add_sources(draw_disk_actions, 0..2);
    }
    if profile == Profile::DenseFaults {
        add_sources(draw_network_actions, 5..20);
        add_sources(draw_planner_actions, 1..6);
    }
    let end_ns = scenario.manifest.duration_ns() - RECOVERY_NS;
    scenario.faults = faults::generate_faults(&scenario.network, &sources, end_ns, random);
}

/// Adds permanent flows, flows that open and close during the replay, and their messages.
fn add_load(scenario: &mut Scenario, random: &mut Random) {
    let duration_ns = scenario.manifest.duration_ns();
    for index in 0..random.random_range(10..60) {
        let mut flow: Flow = workload::generate_flow(&scenario.network, index, random);
        if random.random_bool(0.6) {
            flow.open_time_ns = random.random_range(1..duration_ns);
            let lifetime_ns = draw_log_uniform(1.0..3_000.0, random) * NS_PER_MS as f64;
            flow.close_time_ns = Some(flow.open_time_ns + lifetime_ns as u64)
                .filter(|&close_ns| close_ns < duration_ns && random.random_bool(0.7));
        }
        let interval_ns = flow.open_time_ns..flow.close_time_ns.unwrap_or(duration_ns);
        workload::add_random_messages(
            &mut scenario.messages,
            index as u32,
            &flow.spec,
            interval_ns,
            random,
        );
        scenario.flows.push(flow);
    }
}

/// Adds flows that send often enough to reveal an outage of a few milliseconds.
fn add_probes(scenario: &mut Scenario, random: &mut Random) {
    for _ in 0..PROBE_COUNT {
        let index = scenario.flows.len();
        let mut flow = workload::generate_flow(&scenario.network, index, random);
        (flow.spec.max_message_bytes, flow.spec.message_interval_ns) = (8, PROBE_INTERVAL_NS);
        let interval_ns =
            random.random_range(0..PROBE_INTERVAL_NS)..scenario.manifest.duration_ns();
        workload::add_greedy_messages(
            &mut scenario.messages,
            index as u32,
            &flow.spec,
            interval_ns,
            0,
        );
        scenario.flows.push(flow);
    }
}
