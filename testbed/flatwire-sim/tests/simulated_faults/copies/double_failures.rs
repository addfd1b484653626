//! Simultaneous failures of one element of each route of a trip flow.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_admission::{
    PlanOptions, ScheduleOrigin, compute_delay_limit_ns, compute_hop_uncertainty_ns, is_leased,
};
use flatwire_model::timing::HopTiming;
use flatwire_model::{Failure, FlowClass, Grant, Network, RelayId, Route, Schedule};
use flatwire_replay::ObservationKind;
use flatwire_scenario::generate::{GenerateOptions, generate_scenario};
use flatwire_scenario::{FaultAction, Message, Scenario, plan_schedules};
use flatwire_sim::{Simulation, SimulationOptions};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::{print_summary, read_parameter};
use crate::grid::{Grid, MEDIUM, MS, finish_checked};
use crate::recorded_hosts::create_ladder;
use crate::results::{assert_no_missed_trip, list_unconfirmed_times_ms};

/// A trial has trips from 50 ms before its failures until 350 ms after, which covers the trips in
/// flight, detection and repair. The rest of it is for recovery.
const TRIAL_NS: u64 = 2_500 * MS;
const FAILURE_OFFSET_NS: u64 = 1_050 * MS;
const TRIP_OFFSETS_NS: std::ops::Range<u64> = 1_000 * MS..1_400 * MS;
const RECOVERY_OFFSET_NS: u64 = 1_800 * MS;
const TRIALS_PER_RUN: u64 = 8;

/// Generates a grid with its planned schedules, in which only trips are sent, at their peak rate.
fn create_scenario(relay_count: usize, seed: u64) -> Scenario {
    let options =
        GenerateOptions { relay_count, seed, setups_per_second: Some(0), ..Default::default() };
    let mut scenario = generate_scenario(&options).unwrap();
    plan_schedules(&mut scenario, &Default::default()).unwrap();
    scenario.manifest = Default::default();
    scenario.manifest.duration_s = (TRIALS_PER_RUN * TRIAL_NS) as f64 / 1e9 + 1.0;
    scenario.faults.clear();
    scenario.messages.clear();
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let min_interval_ns = read_parameter("FLATWIRE_TRIP_INTERVAL_MS", 0) * MS;
    for (flow_index, flow) in (0..).zip(&scenario.flows) {
        let (interval_ns, size_bytes) =
            (flow.spec.message_interval_ns.max(min_interval_ns), flow.spec.max_message_bytes);
        for trial in (0..TRIALS_PER_RUN).filter(|_| flow.spec.class == FlowClass::Trip) {
            let first_ns = TRIP_OFFSETS_NS.start + random.random_range(0..interval_ns);
            let offsets_ns = (first_ns..TRIP_OFFSETS_NS.end).step_by(interval_ns as usize);
            scenario.messages.extend(offsets_ns.map(|offset_ns| Message {
                time_ns: trial * TRIAL_NS + offset_ns,
                flow_index,
                size_bytes,
            }));
        }
    }
    scenario.messages.sort_by_key(|message| message.time_ns);
    scenario
}

fn list_elements(network: &Network, route: &Route) -> Vec<Failure> {
    let hops = route.iter_hops().flat_map(|hop| {
        [
            Failure::Link(hop.direction.to_link()),
            Failure::Relay(network.get_receiver(hop.direction)),
        ]
    });
    hops.chain([Failure::Relay(route.ingress)]).collect()
}

/// Returns whether a path without `failures` meets the bound of `grant` on otherwise empty links.
fn has_admissible_path(network: &Network, grant: &Grant, failures: &[Failure]) -> bool {
    let list_homes = |endpoint| &network.get_endpoint(endpoint).home_relays;
    let is_running = |relay: &RelayId| !failures.contains(&Failure::Relay(*relay));
    let sources = list_homes(grant.spec.source).iter().copied().filter(is_running);
    let mut delays_ns: BTreeMap<_, _> = sources.map(|relay| (relay, 0)).collect();
    for hop_count in 0..=flatwire_model::MAX_HOP_COUNT {
        let limit_ns = compute_delay_limit_ns(grant.bound_ns, hop_count);
        delays_ns.retain(|relay, delay_ns| is_running(relay) && *delay_ns <= limit_ns);
        if list_homes(grant.legs[0].destination).iter().any(|home| delays_ns.contains_key(home)) {
            return true;
        }
        for (relay, delay_ns) in std::mem::take(&mut delays_ns) {
            let relay = network.get_relay(relay);
            for &port in relay.ports.iter().filter(|_| relay.transit || hop_count == 0) {
                if !failures.contains(&Failure::Link(port.to_link())) {
                    let delay_ns = delay_ns
                        + network.get_schedule(port).period_ns()
                        + HopTiming::new(network, port).total_ns()
                        + compute_hop_uncertainty_ns(network, port);
                    let best_ns = delays_ns.entry(network.get_receiver(port)).or_insert(delay_ns);
                    *best_ns = delay_ns.min(*best_ns);
                }
            }
        }
    }
    false
}

/// Returns whether `failures` are two relays of linked sites. Their trips must change planes within a site.
fn are_in_adjacent_sites(network: &Network, failures: &[Failure]) -> bool {
    let &[Failure::Relay(first), Failure::Relay(second)] = failures else { return false };
    let get_site = |relay| network.get_relay(relay).site;
    let mut neighbors =
        network.get_relay(first).ports.iter().map(|&port| network.get_receiver(port));
    get_site(first) != get_site(second)
        && neighbors.any(|relay| get_site(relay) == get_site(second))
}

fn apply_failures(simulation: &mut Simulation, failures: &[Failure], is_failed: bool) {
    for &failure in failures {
        let actions = match failure {
            Failure::Relay(relay) if is_failed => vec![FaultAction::CrashRelay(relay)],
            Failure::Relay(relay) => vec![FaultAction::RestartRelay(relay)],
            Failure::Link(link) => Vec::from(
                link.to_directions()
                    .map(|direction| FaultAction::SetLossRate(direction, is_failed.into())),
            ),
        };
        actions.iter().for_each(|action| simulation.inject_fault(action));
    }
}

/// Returns the number of trials that cost a trip of a flow that still had an admissible path.
fn count_failed_trials(scenario: &Arc<Scenario>, options: SimulationOptions) -> usize {
    let (network, mut random) = (&scenario.network, ChaCha8Rng::seed_from_u64(options.seed));
    let mut simulation = Simulation::new(scenario.clone(), options).unwrap();
    simulation.open_initial_flows(|_| {}).unwrap();
    let mut trials = Vec::new();
    for start_ns in (0..TRIALS_PER_RUN).map(|trial| trial * TRIAL_NS) {
        simulation.replay_until(start_ns + FAILURE_OFFSET_NS);
        let mut grants = simulation.list_grants();
        grants.retain(|grant| grant.spec.class == FlowClass::Trip);
        let failures = loop {
            let grant = grants.choose(&mut random).unwrap();
            let failures = Vec::from_iter(
                grant
                    .iter_routes()
                    .map(|route| *list_elements(network, route).choose(&mut random).unwrap()),
            );
            let is_selected = read_parameter("FLATWIRE_ADJACENT_SITES", 0) == 0
                || are_in_adjacent_sites(network, &failures);
            if failures.len() == 2 && is_selected && has_admissible_path(network, grant, &failures)
            {
                break failures;
            }
        };
        apply_failures(&mut simulation, &failures, true);
        simulation.replay_until(start_ns + RECOVERY_OFFSET_NS);
        apply_failures(&mut simulation, &failures, false);
        grants.retain(|grant| has_admissible_path(network, grant, &failures));
        trials.push((failures, grants));
    }
    let result = simulation.finish_replay();
    print_summary(&result);
    assert_eq!(result.list_failures(), [], "seed {}", options.seed);

    let (mut undelivered, mut failed_trials) = (BTreeMap::new(), BTreeMap::new());
    for observation in &result.observations {
        match observation.kind {
            ObservationKind::Offered { message_index, sequence, .. } => {
                let message = scenario.messages[message_index as usize];
                undelivered
                    .insert((message.flow_index, sequence.unwrap_or(message.time_ns)), message);
            }
            ObservationKind::Delivered { flow_index, sequence, .. } => {
                undelivered.remove(&(flow_index, sequence));
            }
            _ => {}
        }
    }
    for message in undelivered.values() {
        let (trial, flow) =
            (message.time_ns / TRIAL_NS, &scenario.flows[message.flow_index as usize]);
        let (failures, grants) = &trials[trial as usize];
        if grants.iter().any(|grant| grant.name == flow.name) {
            let offset_ns = (message.time_ns % TRIAL_NS) as i64 - FAILURE_OFFSET_NS as i64;
            let trips: &mut Vec<_> = failed_trials.entry((trial, failures)).or_default();
            trips.push(format!("{} at {} ms", flow.name, offset_ns / MS as i64));
        }
    }
    for ((trial, failures), trips) in failed_trials.iter().filter(|_| !options.no_spare_copies) {
        let (seed, trip_count) = (options.seed, trips.len());
        println!(
            "seed {seed}, trial {trial}: {failures:?} cost {trip_count}: {}",
            trips.join(", ")
        );
    }
    failed_trials.len()
}

/// `FLATWIRE_RELAY_COUNT` and `FLATWIRE_RUN_COUNT` set the size. `FLATWIRE_TRIP_INTERVAL_MS=100` lowers
/// the load from every flow's peak rate to that of a storm. `FLATWIRE_ADJACENT_SITES=1` draws only the hardest pairs.
#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn double_failures_that_leave_an_admissible_path_cost_no_trip() {
    let (first_seed, run_count) =
        (read_parameter("FLATWIRE_SEED", 0), read_parameter("FLATWIRE_RUN_COUNT", 2));
    let scenario =
        Arc::new(create_scenario(read_parameter("FLATWIRE_RELAY_COUNT", 40) as usize, first_seed));
    let create_options =
        |seed, no_spare_copies| SimulationOptions { seed, no_spare_copies, ..Default::default() };
    let seeds = (first_seed..first_seed + run_count).into_par_iter();
    let (failed_count, booked_failed_count): (usize, _) = rayon::join(
        || seeds.map(|seed| count_failed_trials(&scenario, create_options(seed, false))).sum(),
        || count_failed_trials(&scenario, create_options(first_seed, true)),
    );
    let trial_count = (run_count * TRIALS_PER_RUN) as usize;
    println!(
        "{failed_count} of {trial_count} trials cost a trip; without copies {booked_failed_count} of {TRIALS_PER_RUN}"
    );
    assert!(failed_count * 100 <= trial_count);
    assert!(booked_failed_count as u64 > TRIALS_PER_RUN / 2);
}

#[test]
fn cuts_of_two_links_to_the_only_egress_cost_no_trip_while_a_third_remains() {
    let mut grid = Grid::create_ring(MEDIUM, 0.5);
    grid.add_flow("d", "f0", 5);
    let failures = ["e0", "f1"].map(|name| Failure::Link(grid.get_direction(name, "f0").to_link()));
    let mut simulation = grid.start_simulation();
    simulation.replay_until(100 * MS);
    apply_failures(&mut simulation, &failures, true);
    assert_no_missed_trip(&finish_checked(simulation));
}

#[test]
fn trips_that_only_copies_deliver_are_confirmed_during_the_repair() {
    let mut grid = Grid::create_ring(MEDIUM, 0.5);
    grid.add_flow("d", "f", 5);
    for name in ["d0", "f1"] {
        grid.add_fault(100, FaultAction::CrashRelay(grid.get_relay(name)));
    }
    // The crashes lose both receipts of earlier trips.
    let times_ms = list_unconfirmed_times_ms(&grid.run_checked(), 0);
    assert!(times_ms.iter().all(|&time_ms| time_ms < 100), "{times_ms:?}");
}

/// The remaining links have the padding for one flow's copies, but not for those of all flows.
#[test]
#[should_panic(expected = "known issue K26")]
fn double_failure_costs_no_trip_on_a_remaining_path_of_slow_links() {
    let mut grid = Grid::create_ring(MEDIUM, 0.5);
    let slow_schedule = Schedule { cell_bytes: 256, period_us: 1_000, cells_per_slot: 1 };
    for (sender, receiver) in [("d0", "c0"), ("d1", "c1")] {
        let direction = grid.get_direction(sender, receiver);
        grid.scenario.network.set_schedule(direction, slow_schedule);
    }
    (0..24).for_each(|_| _ = grid.add_flow("d", "f", 5));
    let failures = ["e0", "e1"].map(|name| Failure::Relay(grid.get_relay(name)));
    let mut simulation = grid.start_simulation();
    assert!(has_admissible_path(&grid.scenario.network, &simulation.list_grants()[0], &failures));
    simulation.replay_until(100 * MS);
    apply_failures(&mut simulation, &failures, true);
    let result = finish_checked(simulation);
    assert_eq!(result.history.get_class("trip").missed_count, 0, "known issue K26");
}

/// On the planned schedules, a replacement needs the capacity of a failed route, which the leader drops first.
/// The plan decides in which planes that happens, so a relay of each of `sites` crashes in every pair of planes.
fn check_repair_that_drops_a_route(sites: [&str; 2]) {
    let planes = [[0, 1], [0, 2], [1, 0], [1, 2], [2, 0], [2, 1]];
    let counts = planes.map(|planes| {
        count_times_without_route([0, 1].map(|end| format!("{}-r{}", sites[end], planes[end])))
    });
    assert!(counts.iter().any(|&count| count > 2), "{counts:?}");
}

/// Checks that the crashes cost no trip, and counts the samples in which a flow has no route.
fn count_times_without_route(crashed_relays: [String; 2]) -> usize {
    let mut grid = create_ladder(2.5);
    for link in &mut grid.scenario.network.links {
        (link.latency_ns, link.min_latency_ns, link.floor_latency_ns) = (MS / 2, MS / 2, None);
    }
    // The room that a plan leaves for copies inside a site would hold the replacement too.
    let network = &mut grid.scenario.network;
    let schedule_origins = Vec::from_iter(network.iter_directions().map(|direction| {
        if is_leased(network, direction) {
            return ScheduleOrigin::New;
        }
        let schedule = Schedule { cell_bytes: 508, period_us: 2_000, cells_per_slot: 1 };
        network.set_schedule(direction, schedule);
        ScheduleOrigin::Fixed
    }));
    let options = PlanOptions { schedule_origins, ..Default::default() };
    plan_schedules(&mut grid.scenario, &options).unwrap();
    let crashed_relays = crashed_relays.map(|name| grid.get_relay(&name));
    crashed_relays.iter().for_each(|&relay| grid.add_fault(100, FaultAction::CrashRelay(relay)));
    let mut simulation = grid.start_simulation();
    let lacks_route =
        |grant: &Grant| grant.iter_routes().all(|route| crashed_relays.contains(&route.ingress));
    let times_without_route = (100..2_500).step_by(20).filter(|time_ms| {
        simulation.replay_until(time_ms * MS);
        simulation.list_grants().iter().any(lacks_route)
    });
    let sample_count = times_without_route.count();
    assert_no_missed_trip(&finish_checked(simulation));
    sample_count
}

#[test]
fn copies_deliver_the_trips_of_a_flow_that_has_no_route_during_its_repair() {
    check_repair_that_drops_a_route(["s2", "s6"]);
}

#[test]
fn copies_deliver_the_trips_of_a_flow_whose_only_route_starts_at_a_failed_home() {
    check_repair_that_drops_a_route(["s0", "s2"]);
}
