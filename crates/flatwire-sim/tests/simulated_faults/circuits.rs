//! Standing circuits: restarts without a planner, and precomputed replacement routes.

use std::sync::Arc;

use flatwire_admission::{Ledger, Outages, Purpose, find_placement};
use flatwire_model::FlowState::Protected;
use flatwire_model::{
    BudgetIndex, Circuit, Failure, FlowClass, Grant, Hop, Network, RelayId, Replacement, Route,
};
use flatwire_scenario::FaultAction::*;
use flatwire_scenario::{Flow, PlannerTarget};
use flatwire_sim::Simulation;

use crate::grid::{Grid, MEDIUM, MS, finish_checked};
use crate::results::{assert_no_missed_trip, assert_outage_within, get_states};

/// Returns the circuit that online admission would grant to `flow` during `outages`, and books it.
fn place_circuit(ledger: &mut Ledger, outages: &Outages, flow: &Flow) -> Circuit {
    let placement = find_placement(ledger, outages, &flow.spec).unwrap();
    ledger.book_routes(&flow.spec, placement.iter_routes(), Purpose::Setup).unwrap();
    let (name, spec) = (flow.name.clone(), flow.spec.clone());
    Circuit {
        name,
        spec,
        bound_ns: placement.bound_ns,
        legs: placement.legs,
        replacements: Vec::new(),
    }
}

/// Gives each flow that `grid` has so far a circuit.
fn add_circuits(grid: &mut Grid) {
    let scenario = &mut grid.scenario;
    let mut ledger = Ledger::new(Arc::new(scenario.network.clone()));
    scenario.flows.iter_mut().for_each(|flow| flow.is_standing = true);
    let circuits =
        scenario.flows.iter().map(|flow| place_circuit(&mut ledger, &Outages::default(), flow));
    scenario.network.circuits.set_circuits(circuits);
}

fn passes_through(network: &Network, route: &Route, relay: RelayId) -> bool {
    route.iter_hops().any(|hop| network.get_sender(hop.direction) == relay)
}

fn find_grant(simulation: &Simulation, name: &str) -> Grant {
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
