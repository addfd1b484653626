//! 8-hop trips on a ladder of hosts that stall and links that lose cells.

use std::sync::Arc;

use flatwire_model::policy::Policy;
use flatwire_model::{Link, NS_PER_S, RelayId, Schedule, Site};
use flatwire_scenario::{Fault, FaultAction, Scenario};
use flatwire_sim::{SimulationOptions, SimulationResult, simulate_scenario};
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{print_summary, read_parameter};
use crate::grid::{Grid, MS};

const SITE_COUNT: usize = 9;
const PLANE_COUNT: usize = 3;
const DURATION_S: f64 = 20.0;
/// How often a sleeping real-time thread woke 1 to 2 ms late, 2 to 4 ms and so on, on 27 virtual
/// machines with two cores in 45 s.
const STALL_COUNTS: [u32; 5] = [7_817, 2_900, 302, 52, 3];
const MEASURED_HOST_SECONDS: f64 = 27.0 * 45.0;

/// Creates 9 sites of 3 relays, and 12 trip flows between dual-homed endpoints of the end sites.
fn create_ladder(duration_s: f64) -> Scenario {
    let mut grid = Grid { scenario: Scenario::default(), options: SimulationOptions::default() };
    grid.scenario.manifest.duration_s = duration_s;
    let network = &mut grid.scenario.network;
    network.policy = Policy::allow_all();
    let schedules = [Schedule { cell_bytes: 1_024, period_us: 1_000, cells_per_slot: 1 }; 2];
    for site_index in 0..SITE_COUNT {
        let (name, is_control_center) = (format!("s{site_index}"), (3..6).contains(&site_index));
        let site = Site { name: name.clone(), is_control_center, x_km: 0.0, y_km: 0.0 };
        let site = network.add_site(site).unwrap();
        let relays: [_; PLANE_COUNT] = std::array::from_fn(|plane| {
            network.add_relay(&format!("{name}-r{plane}"), site).unwrap()
        });
        if is_control_center {
            network.add_planner(&name, relays[0]).unwrap();
        }
        for (plane, relay) in relays.into_iter().enumerate() {
            let pair = [relay, relays[(plane + 1) % PLANE_COUNT]];
            network.add_endpoint(&format!("{name}-e{plane}"), &pair).unwrap();
            let previous = relay.to_index().checked_sub(PLANE_COUNT).map(RelayId::from_index);
            for ends in [pair].into_iter().chain(previous.map(|previous| [previous, relay])) {
                network
                    .add_link(Link { schedules, ..Link::new(ends, MS / 2, 100_000_000) })
                    .unwrap();
            }
        }
    }
    for index in 0..12 {
        let mut ends = [0, SITE_COUNT - 1].map(|site| format!("s{site}-e{}", index / 4));
        ends.rotate_left(index % 2);
        grid.add_flow(&ends[0], &ends[1], 10);
    }
    // An egress passes on no copy while the receiver's session is new.
    grid.scenario.messages.retain(|message| message.time_ns > NS_PER_S);
    grid.scenario
}

/// Adds stalls at the measured rate, with the measured durations times `duration_factor`.
fn add_stalls(scenario: &mut Scenario, duration_factor: f64, seed: u64) {
    let (mut random, bins) =
        (ChaCha8Rng::seed_from_u64(seed), WeightedIndex::new(STALL_COUNTS).unwrap());
    let relay_count = scenario.network.relays.len();
    let rate = f64::from(STALL_COUNTS.iter().sum::<u32>()) / MEASURED_HOST_SECONDS;
    for _ in 0..(rate * DURATION_S * relay_count as f64) as usize {
        let relay = RelayId::from_index(random.random_range(0..relay_count));
        // Within a bin, the density falls as it does between the bins.
        let exponent =
            random.sample(&bins) as f64 - random.random_range(0.25..1.0_f64).log2() / 2.0;
        let action = FaultAction::PauseRelayMs(relay, exponent.exp2() * duration_factor);
        let time_ns = random.random_range(0..scenario.manifest.duration_ns());
        scenario.faults.push(Fault { time_ns, action });
    }
    scenario.faults.sort_by_key(|fault| fault.time_ns);
}

fn simulate_ladder(duration_factor: f64, loss_rate: f64) -> [SimulationResult; 2] {
    let (mut scenario, seed) = (create_ladder(DURATION_S), read_parameter("FLATWIRE_SEED", 0));
    add_stalls(&mut scenario, duration_factor, seed);
    scenario.loss_rates = vec![loss_rate; scenario.network.links.len()];
    compare_copies(scenario, seed)
}

/// Returns the results without and with copies.
fn compare_copies(scenario: Scenario, seed: u64) -> [SimulationResult; 2] {
    let scenario = Arc::new(scenario);
    let simulate = |no_spare_copies| {
        let options = SimulationOptions { seed, no_spare_copies, ..SimulationOptions::default() };
        simulate_scenario(scenario.clone(), options).unwrap()
    };
    let results: [_; 2] = rayon::join(|| simulate(true), || simulate(false)).into();
    results.iter().for_each(print_summary);
    for result in &results {
        assert_eq!(result.list_failures(), []);
        assert_eq!(result.history.get_class("trip").fully_protected_flow_count, 12);
    }
    results
}

/// Two routes miss almost nothing under the measured stalls, so these last longer, as on busy hosts.
#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn copies_miss_a_tenth_of_the_trips_that_two_routes_miss() {
    let duration_factor = read_parameter("FLATWIRE_STALL_PERCENT", 700) as f64 / 100.0;
    let [booked, copied] =
        simulate_ladder(duration_factor, 0.01).map(|result| result.history.get_class("trip"));
    assert!(booked.missed_count >= 100 && copied.missed_count * 10 <= booked.missed_count);
    assert!(copied.latency.p99_ns < booked.latency.p99_ns);
}

/// Stalls of 20 ms to 1.3 s, one at a time, of which half hit a home of the senders or receivers. Those over
/// 100 ms take the relay's links out of service, and the next stall may precede their return and the repair.
#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn stall_of_one_relay_costs_no_trip() {
    let seed = read_parameter("FLATWIRE_SEED", 0);
    let mut scenario = create_ladder(read_parameter("FLATWIRE_DURATION_S", 16) as f64);
    let (mut random, mut time_ns) = (ChaCha8Rng::seed_from_u64(seed), NS_PER_S);
    while time_ns < scenario.manifest.duration_ns() {
        let sites = [0, SITE_COUNT - 1, random.random_range(1..SITE_COUNT - 1)];
        let site = sites[random.random_range(0..4).min(2)];
        let relay = RelayId::from_index(site * PLANE_COUNT + random.random_range(0..PLANE_COUNT));
        let duration_ms = 20.0 * random.random_range(0.0..6.0_f64).exp2();
        scenario
            .faults
            .push(Fault { time_ns, action: FaultAction::PauseRelayMs(relay, duration_ms) });
        // A trip that was in flight at the end of one stall has arrived before the next.
        time_ns += (duration_ms as u64 + random.random_range(40..200)) * MS;
    }
    println!("{} stalls", scenario.faults.len());
    for result in compare_copies(scenario, seed) {
        let trips = result.history.get_class("trip");
        assert!(trips.lost_protection_flow_count > 0);
        assert_eq!(trips.missed_count, 0, "{:?}", result.history.missed_trips);
    }
}
