//! An ingress or egress misses the repair of an online flow, and returns while no planner runs.

use flatwire_model::FlowState::{Down, Protected};
use flatwire_model::Protection;
use flatwire_scenario::FaultAction::*;
use flatwire_scenario::PlannerTarget;
use flatwire_sim::Simulation;

use crate::circuits::find_grant;
use crate::grid::{Grid, MEDIUM, MS, finish_checked};
use crate::results::{get_states, list_unconfirmed_times_ms};

/// While `d0` is cut off, the leader moves an unprotected flow from `d0>f0` to `d1>f1` and crashes.
/// After the crash of `d1`, only the retired route remains.
fn assert_delivery_on_retired_route(is_egress_restarted: bool) {
    let mut grid = Grid::create_ring(MEDIUM, 8.0);
    grid.add_flow("d", "f", 20).spec.protection = Protection::None;
    let [d0, f0, d1, f1] = ["d0", "f0", "d1", "f1"].map(|name| grid.get_relay(name));
    for neighbor in ["c0", "d1", "e0"] {
        for direction in [grid.get_direction("d0", neighbor), grid.get_direction(neighbor, "d0")] {
            grid.add_fault(100, SetLossRate(direction, 1.0));
            grid.add_fault(3_500, SetLossRate(direction, 0.0));
        }
    }
    if is_egress_restarted {
        grid.add_fault(1_000, CrashRelay(f0));
        grid.add_fault(1_200, RestartRelay(f0));
    } else {
        grid.add_fault(1_000, PauseRelayMs(f0, 600.0));
    }
    grid.add_fault(3_000, CrashPlanner(PlannerTarget::All));
    grid.add_fault(6_000, CrashRelay(d1));
    let mut simulation = grid.start_simulation();
    for (time_ms, expected_relays) in [(50, [d0, f0]), (2_900, [d1, f1])] {
        simulation.replay_until(time_ms * MS);
        let grant = find_grant(&simulation, "flow0");
        let relays = grant.iter_routes().map(|route| [route.ingress, route.egress]);
        assert_eq!(Vec::from_iter(relays), [expected_relays]);
    }
    let result = finish_checked(simulation);
    assert_eq!(get_states(&result, 0, [6_500]), [Protected]);
    assert!(list_unconfirmed_times_ms(&result, 0).last() < Some(&6_500));
}

#[test]
fn egress_that_a_repair_left_delivers_for_an_ingress_that_missed_it() {
    assert_delivery_on_retired_route(false);
}

#[test]
fn restarted_egress_delivers_for_an_ingress_that_missed_a_repair() {
    assert_delivery_on_retired_route(true);
}

/// `crashed` fails, and the leader moves an unprotected flow to `ends`, whose egress is cut off meanwhile.
/// That egress returns after the crash of the planners.
fn simulate_missed_repair(
    source: &str,
    destinations: &[&str],
    crashed: &str,
    ends: [&str; 2],
) -> Simulation {
    let mut grid = Grid::create_ring(MEDIUM, 6.0);
    let endpoints = Vec::from_iter(destinations.iter().map(|name| grid.get_endpoint(name)));
    let spec = &mut grid.add_flow(source, destinations[0], 20).spec;
    (spec.destinations, spec.protection) = (endpoints, Protection::None);
    let ends = ends.map(|name| grid.get_relay(name));
    grid.add_fault(100, CrashRelay(grid.get_relay(crashed)));
    for port in grid.scenario.network.get_relay(ends[1]).ports.clone() {
        // The egress must report its link to `crashed`, or the leader takes that relay for reachable.
        let is_to_crashed = grid.scenario.network.get_receiver(port) == grid.get_relay(crashed);
        for direction in [port, port.to_reverse()] {
            grid.add_fault(if is_to_crashed { 0 } else { 170 }, SetLossRate(direction, 1.0));
            grid.add_fault(2_500, SetLossRate(direction, 0.0));
        }
    }
    grid.add_fault(2_000, CrashPlanner(PlannerTarget::All));
    let mut simulation = grid.start_simulation();
    simulation.replay_until(1_900 * MS);
    let grant = find_grant(&simulation, "flow0");
    let route = &grant.legs[0].routes[0];
    assert_eq!([route.ingress, route.egress], ends);
    simulation
}

#[test]
fn egress_that_missed_a_repair_delivers_for_the_new_ingress() {
    let result = finish_checked(simulate_missed_repair("d", &["f0"], "d0", ["d1", "f0"]));
    assert_eq!(get_states(&result, 0, [5_000]), [Protected]);
    assert!(list_unconfirmed_times_ms(&result, 0).last() < Some(&5_000));
}

#[test]
fn flow_is_down_while_its_new_egress_lacks_it() {
    let result = finish_checked(simulate_missed_repair("d0", &["f"], "f0", ["d0", "f1"]));
    assert_eq!(get_states(&result, 0, [5_000]), [Down]);
}

#[test]
fn flow_is_down_while_the_new_egress_of_one_destination_lacks_it() {
    let result = finish_checked(simulate_missed_repair("d0", &["e", "f0"], "e0", ["d0", "e1"]));
    assert_eq!(get_states(&result, 0, [5_000]), [Down]);
}

/// `f1` is cut off before it reports its link to the crashed `f0`, so a repair can still choose `f0`.
#[test]
fn flow_at_a_crashed_home_is_down_until_a_leader_reaches_the_other() {
    for (has_planners, expected_state) in [(false, Down), (true, Protected)] {
        let mut grid = Grid::create_ring(MEDIUM, 6.0);
        grid.add_flow("d0", "f", 20).spec.protection = Protection::None;
        grid.add_fault(100, CrashRelay(grid.get_relay("f0")));
        for port in grid.scenario.network.get_relay(grid.get_relay("f1")).ports.clone() {
            for direction in [port, port.to_reverse()] {
                grid.add_fault(170, SetLossRate(direction, 1.0));
                grid.add_fault(2_500, SetLossRate(direction, 0.0));
            }
        }
        if !has_planners {
            grid.add_fault(2_000, CrashPlanner(PlannerTarget::All));
        }
        assert_eq!(get_states(&grid.run_checked(), 0, [5_000]), [expected_state]);
    }
}
