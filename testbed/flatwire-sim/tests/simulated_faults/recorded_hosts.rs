//! 8-hop trips on a ladder of three planes, also with the stalls and delays of real hosts.

use std::path::Path;
use std::sync::Arc;

use flatwire_host_trace::{ForwardingRule, HostTraces};
use flatwire_model::{Link, NS_PER_US, RelayId, Schedule, Site};
use flatwire_sim::{HostTiming, MessageReport, RelayInputMode, Simulation, SimulationResult};

use crate::grid::{Grid, MS};

const SITE_COUNT: usize = 9;
const PLANE_COUNT: usize = 3;
const SCHEDULE: Schedule = Schedule { cell_bytes: 700, period_us: 1_000, cells_per_slot: 1 };
/// The serialization of eight reverse cells at 100 Mbit/s, which every age includes.
const REVERSE_CELLS_NS: u64 = 490 * NS_PER_US;

/// Creates the ladder of `flatwire-lab/src/separate_hosts.md`, with a trip flow in each direction for each pair of planes.
pub(crate) fn create_ladder(duration_s: f64) -> Grid {
    let mut grid = Grid::create_line(0, SCHEDULE, duration_s);
    let network = &mut grid.scenario.network;
    let get_relay = |site: usize, plane: usize| RelayId::from_index(site * PLANE_COUNT + plane);
    for site in 0..SITE_COUNT {
        let (name, is_control_center) = (format!("s{site}"), (3..6).contains(&site));
        let id = network
            .add_site(Site { name: name.clone(), is_control_center, x_km: 0.0, y_km: 0.0 })
            .unwrap();
        for plane in 0..PLANE_COUNT {
            let relay = network.add_relay(&format!("s{site}-r{plane}"), id).unwrap();
            network.relays[relay.to_index()].min_client_latency_ns = 300 * NS_PER_US;
            let neighbors = (0..plane).map(|other| get_relay(site, other));
            for neighbor in neighbors.chain(site.checked_sub(1).map(|site| get_relay(site, plane)))
            {
                let link = Link {
                    schedules: [SCHEDULE; 2],
                    min_latency_ns: 300 * NS_PER_US,
                    floor_latency_ns: Some(500 * NS_PER_US),
                    ..Link::new([neighbor, relay], 1_950 * NS_PER_US, 100_000_000)
                };
                network.add_link(link).unwrap();
            }
        }
        if is_control_center {
            network.add_planner(&name, get_relay(site, 0)).unwrap();
        }
    }
    for planes in [[0, 1], [0, 2], [1, 2]] {
        let names = [0, SITE_COUNT - 1].map(|site| {
            let name = format!("s{site}-e{}{}", planes[0], planes[1]);
            grid.scenario
                .network
                .add_endpoint(&name, &planes.map(|plane| get_relay(site, plane)))
                .unwrap();
            name
        });
        grid.add_flow(&names[0], &names[1], 20);
        grid.add_flow(&names[1], &names[0], 20);
    }
    grid
}

fn simulate_on_contended_hosts(grid: Grid, recording: &str) -> SimulationResult {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../flatwire-host-trace/recordings")
        .join(recording);
    let mut simulation = Simulation::new(Arc::new(grid.scenario), grid.options).unwrap();
    simulation.replay_host_traces(&HostTraces::read(&directory).unwrap());
    simulation.open_initial_flows(|_| {}).unwrap();
    let result = simulation.finish_replay();
    println!("{result}");
    result
}

#[test]
fn contended_hosts_break_no_safety_check_and_cost_few_trips() {
    let result = simulate_on_contended_hosts(create_ladder(10.0), "contended-a");
    let failures = result.list_failures();
    assert!(failures.iter().all(|(name, _)| name == "OwedMiss"), "{failures:?}");
    let MessageReport { trip_count, misses, latency, delivery_overstatement, floor, .. } =
        result.messages.as_ref().unwrap();
    let trips = result.history.get_class("trip");
    assert_eq!([*trip_count as u64, misses.len() as u64], [3_000, trips.missed_count]);
    // No forwarding rule is faster than the last, so a lower median would show that delays are missing.
    let three_planes = floor.get_row(ForwardingRule::ThreePlanesCrossCopied, true);
    let expected_ns = three_planes.latency.p50_ns..three_planes.latency.p50_ns + 5 * MS / 2;
    assert!(expected_ns.contains(&latency.p50_ns), "{latency} is outside {expected_ns:?}");
    // The links' fastest recent cells alone exceed the least latency by 2.5 ms at p99. Release 0.9.0 has 5.4 ms.
    assert!(
        delivery_overstatement.p99_ns < 7 * MS / 2 + REVERSE_CELLS_NS,
        "{delivery_overstatement}"
    );
    let [.., floor_fraction] = three_planes.missed_fractions;
    assert!(
        misses.len() as f64 <= 1.5 * floor_fraction * *trip_count as f64,
        "{} trips were missed",
        misses.len()
    );
}

#[test]
fn ages_on_contended_hosts_stay_tight_upper_bounds_at_the_drift_limit() {
    let mut grid = create_ladder(5.0);
    grid.options.host_timing = HostTiming::Limit;
    let result = simulate_on_contended_hosts(grid, "contended-b");
    let failures = result.list_failures();
    assert!(failures.iter().all(|(name, _)| name == "OwedMiss"), "{failures:?}");
    let overstatement = &result.messages.as_ref().unwrap().delivery_overstatement;
    assert!(overstatement.p99_ns < 13 * MS / 4 + REVERSE_CELLS_NS, "{overstatement}");
}

#[test]
fn proxies_tighten_the_ages_of_lone_trips_and_understate_none_at_the_drift_limit() {
    let [tick_ns, proxy_ns] = [RelayInputMode::Tick, RelayInputMode::Proxy].map(|relay_input| {
        let mut grid = create_ladder(5.0);
        (grid.options.host_timing, grid.options.relay_input) = (HostTiming::Limit, relay_input);
        // A stream of trips would take pings along, which measure the offset nearly as well.
        grid.scenario.messages = grid.scenario.messages.into_iter().step_by(7).collect();
        let result = simulate_on_contended_hosts(grid, "contended-a");
        let failures = result.list_failures();
        assert!(failures.iter().all(|(name, _)| name == "OwedMiss"), "{failures:?}");
        result.messages.unwrap().delivery_overstatement.p50_ns
    });
    assert!(proxy_ns + MS / 3 < tick_ns, "proxy_ns = {proxy_ns}, tick_ns = {tick_ns}");
}
