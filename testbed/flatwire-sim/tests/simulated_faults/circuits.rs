//! Standing circuits: restarts without a planner, and precomputed replacement routes.

use std::sync::Arc;

use flatwire_admission::{Ledger, Outages};
use flatwire_model::FlowState::{Degraded, Protected};
use flatwire_model::{
    BudgetIndex, Failure, FlowClass, Grant, Hop, Network, Protection, RelayId, Replacement, Route,
};
use flatwire_replay::ObservationKind;
use flatwire_scenario::FaultAction::*;
use flatwire_scenario::{Flow, PlannerTarget};
use flatwire_sim::Simulation;
use flatwire_sim::operator::{NetworkChange, OperatorAction, OperatorPlan};
use flatwire_sim::random::place_circuit;
use flatwire_sim::sweep::simulate_seed;

use crate::grid::{Grid, MEDIUM, MS, finish_checked};
use crate::results::{assert_no_missed_trip, assert_outage_within, get_states};

/// Gives each flow that `grid` has so far a circuit.
pub(crate) fn add_circuits(grid: &mut Grid) {
    let scenario = &mut grid.scenario;
    let mut ledger = Ledger::new(Arc::new(scenario.network.clone()));
    scenario.flows.iter_mut().for_each(|flow| flow.is_standing = true);
    let circuits = scenario
        .flows
        .iter()
        .map(|flow| place_circuit(&mut ledger, &Outages::default(), flow).unwrap());
    scenario.network.circuits.set_circuits(circuits);
}

fn passes_through(network: &Network, route: &Route, relay: RelayId) -> bool {
    route.iter_hops().any(|hop| network.get_sender(hop.direction) == relay)
}

pub(crate) fn find_grant(simulation: &Simulation, name: &str) -> Grant {
    simulation.list_grants().into_iter().find(|grant| grant.name == name).unwrap()
}

#[test]
fn circuits_are_back_within_1_s_of_a_cold_start_without_planners() {
    let mut grid = Grid::create_ring(MEDIUM, 2.5);
    for (source, destination) in [("d", "f"), ("a0", "d1"), ("e1", "b"), ("c0", "c1")] {
        grid.add_flow(source, destination, 20);
    }
    add_circuits(&mut grid);
    grid.add_fault(100, CrashPlanner(PlannerTarget::All));
    for relay in (0..12).map(RelayId) {
        grid.add_fault(200, CrashRelay(relay));
        grid.add_fault(500, RestartRelay(relay));
    }
    let result = grid.run_checked();
    for flow_index in 0..4 {
        assert_outage_within(&result, flow_index, 100..1_500);
        assert_eq!(get_states(&result, flow_index, [1_500]), [Protected]);
    }
}

#[test]
fn substation_trips_its_neighbor_after_a_power_loss_while_cut_off() {
    let mut grid = Grid::create_ring(MEDIUM, 9.0);
    grid.add_flow("e", "f", 20);
    add_circuits(&mut grid);
    for group in ["d0", "d1", "f0", "f1"] {
        grid.add_fault(100, CutGroup(group.into()));
    }
    for relay in ["e0", "e1"].map(|name| grid.get_relay(name)) {
        grid.add_fault(300, CrashRelay(relay));
        grid.add_fault(600, RestartRelay(relay));
    }
    // The line returns long after the boot, when every retry has backed off.
    for group in ["e0", "e1"] {
        grid.add_fault(400, CutGroup(group.into()));
        grid.add_fault(7_000, RestoreGroup(group.into()));
    }
    let result = grid.run_checked();
    assert_outage_within(&result, 0, 200..8_000);
    assert_eq!(get_states(&result, 0, [8_000]), [Protected]);
}

/// The leader finds one route. The ingress adds the circuit's own route to the other home, as a standby.
#[test]
fn repaired_circuit_whose_paths_overlap_is_degraded_from_the_attach_on() {
    let mut grid = Grid::create_ring(MEDIUM, 3.0);
    grid.add_idle_flow("d0", "f").open_time_ns = 2_000 * MS;
    add_circuits(&mut grid);
    for (first, second) in [("d0", "c0"), ("d0", "e0"), ("e1", "f1")] {
        for direction in [grid.get_direction(first, second), grid.get_direction(second, first)] {
            grid.add_fault(100, SetLossRate(direction, 1.0));
        }
    }
    let result = grid.run_checked();
    assert_eq!(result.admissions[0].paths, "d0>d1>e1>e0>f0|d0>d1>e1>f1");
    let states = result.observations.iter().filter_map(|observation| match observation.kind {
        ObservationKind::Rerouted { state, .. } => Some((observation.time_ns, state)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(states), [(result.admissions[0].decided_ns, Degraded)]);
    assert_eq!(get_states(&result, 0, [2_100, 3_000]), [Degraded; 2]);
}

#[test]
fn trip_takes_its_planned_replacement_and_returns() {
    let mut grid = Grid::create_ring(MEDIUM, 5.0);
    grid.add_flow("d", "f", 20);
    grid.add_flow("d", "f", 20).spec.class = FlowClass::Alarm;
    add_circuits(&mut grid);
    let (failed, network) = (grid.get_relay("e0"), grid.scenario.network.clone());
    let mut circuits: Vec<_> = network.circuits.iter_circuits().collect();
    let routes = &circuits[0].legs[0].routes;
    let route_index =
        routes.iter().position(|route| passes_through(&network, route, failed)).unwrap();
    // No search would choose these budgets, which are far smaller than the deadline permits.
    let relays = ["d0", "c0", "b0", "a0", "f0"];
    let mut route = routes[route_index].clone();
    let hops = relays.windows(2).map(|pair| Hop {
        direction: grid.get_direction(pair[0], pair[1]),
        budget: BudgetIndex(7),
    });
    route.paths[0].hops = hops.collect();
    let survivor = &mut circuits[0].legs[0].routes[1 - route_index];
    survivor.paths[0].hops.iter_mut().for_each(|hop| hop.budget = BudgetIndex(7));
    let failures = vec![Failure::Relay(failed)];
    circuits[0].replacements.push(Replacement {
        failures,
        leg_index: 0,
        route_index: route_index as u8,
        route: route.clone(),
    });
    grid.scenario.network.circuits.set_circuits(circuits.clone());
    grid.add_fault(100, CrashRelay(failed));
    grid.add_fault(1_000, RestartRelay(failed));

    let mut simulation = grid.start_simulation();
    simulation.replay_until(900 * MS);
    assert_eq!(find_grant(&simulation, "flow0").legs[0].routes[route_index], route);
    assert!(
        !find_grant(&simulation, "flow1")
            .iter_routes()
            .any(|route| passes_through(&network, route, failed))
    );
    simulation.replay_until(4_500 * MS);
    for circuit in circuits {
        assert_eq!(find_grant(&simulation, &circuit.name).legs, circuit.legs);
    }
    let result = finish_checked(simulation);
    assert_no_missed_trip(&result);
    assert_eq!(result.history.get_class("alarm").missed_count, 0);
    assert_eq!(get_states(&result, 0, [400]), [Protected]);
}

#[test]
fn circuits_are_added_moved_and_removed_under_traffic_without_a_missed_trip() {
    let mut grid = Grid::create_ring(MEDIUM, 8.0);
    grid.add_flow("a", "c", 5);
    // Its only route moves to the other plane, with another ingress and another egress.
    grid.add_flow("d", "f", 5).spec.protection = Protection::None;
    grid.add_flow("e0", "b1", 5);
    add_circuits(&mut grid);
    grid.add_flow("a1", "d0", 5);
    let network = grid.scenario.network.clone();
    let place_flow = |flow: &Flow, outages: &Outages| {
        place_circuit(&mut Ledger::new(Arc::new(network.clone())), outages, flow).unwrap()
    };
    let (flows, first) = (&grid.scenario.flows, Vec::from_iter(network.circuits.iter_circuits()));
    let mut moved = Vec::new();
    for (flow, circuit) in flows.iter().zip(&first) {
        let mut outages = Outages::default();
        let mut directions = circuit.legs[0].routes[0].iter_hops().map(|hop| hop.direction);
        outages.directions.extend(directions.nth(1));
        moved.push(place_flow(flow, &outages));
        assert_ne!(moved.last(), Some(circuit));
    }
    let ends = [&first[1], &moved[1]]
        .map(|circuit| &circuit.legs[0].routes[0])
        .map(|route| (route.ingress, route.egress));
    assert_ne!(ends[0], ends[1]);
    let added = place_flow(&Flow { name: "added".into(), ..flows[0].clone() }, &Outages::default());
    let mut larger = flows[0].clone();
    larger.spec.burst_messages += 1;
    // The senders of these two stay on their earlier flows.
    let successors = [&larger, &flows[3]].map(|flow| place_flow(flow, &Outages::default()));
    let versions =
        [[&moved[..], &[added]].concat(), first.clone(), [&first[1..], &successors].concat()];
    let publish = |circuits| OperatorAction::Publish(NetworkChange::SetCircuits(circuits));
    let actions =
        [100 * MS, 2_500 * MS, 5_000 * MS].into_iter().zip(versions.map(publish)).collect();

    let mut simulation = grid.start_simulation();
    let affected_flows = ["flow0", "flow3"].map(String::from).into();
    simulation.set_operator_plan(OperatorPlan { actions, affected_flows });
    for (time_ms, expected, flow_count) in [(2_400, &moved, 5), (4_900, &first, 4)] {
        simulation.replay_until(time_ms * MS);
        assert_eq!(simulation.list_grants().len(), flow_count);
        assert!(
            expected
                .iter()
                .all(|circuit| find_grant(&simulation, &circuit.name).legs == circuit.legs)
        );
    }
    simulation.replay_until(7_500 * MS);
    assert_eq!(simulation.list_grants().len(), 6);
    assert_no_missed_trip(&finish_checked(simulation));
}

#[test]
fn circuit_of_old_disks_takes_only_spare_capacity_once_a_later_version_is_heard_of() {
    let count_overdue_records = |are_disks_old: bool| {
        let mut grid = Grid::create_ring(MEDIUM, 6.0);
        grid.add_flow("e0", "f0", 2).spec.protection = Protection::None;
        add_circuits(&mut grid);
        let flow = Flow { name: "added".into(), ..grid.scenario.flows[0].clone() };
        let mut circuits = Vec::from_iter(grid.scenario.network.circuits.iter_circuits());
        let mut ledger = Ledger::new(Arc::new(grid.scenario.network.clone()));
        circuits.extend(place_circuit(&mut ledger, &Outages::default(), &flow));
        let mut actions =
            vec![(100 * MS, OperatorAction::Publish(NetworkChange::SetCircuits(circuits)))];
        // Sites e and f restart while they are cut off, and run the circuit of their version.
        for group in ["d0", "d1", "f0", "f1"] {
            grid.add_fault(1_900, CutGroup(group.into()));
            grid.add_fault(3_000, RestoreGroup(group.into()));
        }
        for relay in ["e0", "e1", "f0", "f1"].map(|name| grid.get_relay(name)) {
            if are_disks_old {
                actions.push((2_000 * MS, OperatorAction::WipeRelay(relay)));
            } else {
                grid.add_fault(2_000, CrashRelay(relay));
                grid.add_fault(2_001, RestartRelay(relay));
            }
        }
        let mut simulation = grid.start_simulation();
        simulation.set_operator_plan(OperatorPlan { actions, ..OperatorPlan::default() });
        let result = finish_checked(simulation);
        assert_outage_within(&result, 0, 1_900..2_900);
        result.counters.overdue_records
    };
    assert_eq!(count_overdue_records(false), 0);
    assert!(count_overdue_records(true) > 0);
}

/// One seed of each profile.
#[test]
fn random_scenarios_with_circuits_keep_every_promise() {
    for seed in [64, 65, 66, 67, 72, 77, 78, 79] {
        let result = simulate_seed(seed, None).unwrap();
        assert!(!result.scenario.network.circuits.get_entries().is_empty(), "seed {seed}");
        assert_eq!(result.list_failures(), [], "seed {seed}");
    }
}
