//! Restarts without a planner, after a repair or a version has changed a circuit.

use std::sync::Arc;

use flatwire_admission::{Ledger, Outages};
use flatwire_model::FlowState::{Degraded, Down, Protected};
use flatwire_model::Protection;
use flatwire_replay::ObservationKind::Confirmed;
use flatwire_scenario::FaultAction::*;
use flatwire_scenario::PlannerTarget;
use flatwire_sim::Simulation;
use flatwire_sim::operator::{NetworkChange, OperatorAction, OperatorPlan};
use flatwire_sim::random::place_circuit;

use crate::circuits::{add_circuits, find_grant};
use crate::grid::{Grid, MEDIUM, MS, finish_checked};
use crate::results::{get_states, list_unconfirmed_times_ms};

/// The leader moves an unprotected circuit from egress `e0` to `e1` and crashes. Then `relay` restarts.
fn assert_delivery_after_restart(relay: &str, is_link_restored: bool) {
    let mut grid = Grid::create_ring(MEDIUM, 6.0);
    grid.add_flow("d0", "e", 20).spec.protection = Protection::None;
    add_circuits(&mut grid);
    grid.add_fault(100, CutGroup("d0".into()));
    grid.add_fault(100, PauseRelayMs(grid.get_relay("e0"), 600.0));
    grid.add_fault(2_000, CrashPlanner(PlannerTarget::All));
    if is_link_restored {
        grid.add_fault(2_100, RestoreGroup("d0".into()));
    }
    let (relay, egress) = (grid.get_relay(relay), grid.get_relay("e1"));
    grid.add_fault(3_500, CrashRelay(relay));
    grid.add_fault(3_700, RestartRelay(relay));
    let mut simulation = grid.start_simulation();
    simulation.replay_until(1_900 * MS);
    assert_eq!(find_grant(&simulation, "flow0").legs[0].routes[0].egress, egress);
    let result = finish_checked(simulation);
    assert!(list_unconfirmed_times_ms(&result, 0).last() < Some(&4_700));
    assert_eq!(get_states(&result, 0, [4_700]), [Protected]);
}

#[test]
fn restarted_ingress_delivers_on_the_route_that_a_repair_left() {
    assert_delivery_after_restart("d0", true);
}

#[test]
fn restarted_egress_of_a_repair_delivers() {
    assert_delivery_after_restart("e1", false);
}

#[test]
fn repaired_circuit_uses_its_own_routes_again_without_a_planner() {
    let mut grid = Grid::create_ring(MEDIUM, 6.0);
    grid.add_flow("d", "f", 20);
    add_circuits(&mut grid);
    let homes = ["f0", "f1"].map(|name| grid.get_relay(name));
    grid.add_fault(100, CrashRelay(homes[0]));
    grid.add_fault(2_000, CrashPlanner(PlannerTarget::All));
    grid.add_fault(2_500, RestartRelay(homes[0]));
    grid.add_fault(4_500, CrashRelay(homes[1]));
    let mut simulation = grid.start_simulation();
    simulation.replay_until(1_900 * MS);
    assert!(find_grant(&simulation, "flow0").iter_routes().all(|route| route.egress == homes[1]));
    let result = finish_checked(simulation);
    assert_eq!(get_states(&result, 0, [2_400, 3_500]), [Degraded, Protected]);
    assert_eq!(list_unconfirmed_times_ms(&result, 0), [0u64; 0]);
}

#[test]
fn ingress_that_registered_during_a_repair_returns_to_the_own_routes() {
    let mut grid = Grid::create_ring(MEDIUM, 5.0);
    grid.add_flow("d", "f", 20);
    add_circuits(&mut grid);
    let home = grid.get_relay("f0");
    grid.add_fault(100, CrashRelay(home));
    for ingress in ["d0", "d1"].map(|name| grid.get_relay(name)) {
        grid.add_fault(1_000, CrashRelay(ingress));
        grid.add_fault(1_200, RestartRelay(ingress));
    }
    grid.add_fault(3_000, CrashPlanner(PlannerTarget::All));
    grid.add_fault(3_500, RestartRelay(home));
    let mut simulation = grid.start_simulation();
    simulation.replay_until(2_900 * MS);
    assert!(find_grant(&simulation, "flow0").iter_routes().all(|route| route.egress != home));
    assert_eq!(get_states(&finish_checked(simulation), 0, [3_400, 4_500]), [Degraded, Protected]);
}

/// A version changes the burst of a circuit between `endpoints`, whose sender keeps running. Then the
/// planners crash, and each of `restarts` names a relay and the time of its crash.
fn start_replaced_circuit(
    [source, destination]: [&str; 2],
    restarts: &[(&str, u64)],
    planner_restart_ms: Option<u64>,
) -> Simulation {
    let mut grid = Grid::create_ring(MEDIUM, 8.0);
    grid.add_flow(source, destination, 20);
    add_circuits(&mut grid);
    let mut larger = grid.scenario.flows[0].clone();
    larger.spec.burst_messages += 1;
    let mut ledger = Ledger::new(Arc::new(grid.scenario.network.clone()));
    let circuits = Vec::from_iter(place_circuit(&mut ledger, &Outages::default(), &larger));
    grid.add_fault(2_500, CrashPlanner(PlannerTarget::All));
    for &(name, time_ms) in restarts {
        grid.add_fault(time_ms, CrashRelay(grid.get_relay(name)));
        grid.add_fault(time_ms + 200, RestartRelay(grid.get_relay(name)));
    }
    if let Some(time_ms) = planner_restart_ms {
        grid.add_fault(time_ms, RestartPlanner(PlannerTarget::All));
    }
    let mut simulation = grid.start_simulation();
    simulation.set_operator_plan(OperatorPlan {
        actions: vec![(100 * MS, OperatorAction::Publish(NetworkChange::SetCircuits(circuits)))],
        // A leader's ledger is checked, and has both flows of that name.
        affected_flows: planner_restart_ms.map(|_| "flow0".to_owned()).into_iter().collect(),
    });
    simulation
}

#[test]
fn replaced_circuit_delivers_after_each_restart_of_its_egress_without_a_planner() {
    let restarts = [("e0", 2_600), ("e0", 4_200)];
    for planner_restart_ms in [None, Some(5_500)] {
        let simulation = start_replaced_circuit(["d0", "e0"], &restarts, planner_restart_ms);
        let result = finish_checked(simulation);
        let mut times_ms = list_unconfirmed_times_ms(&result, 0);
        times_ms.retain(|time_ms| !matches!(time_ms, 2_500..3_400 | 4_100..4_800));
        assert_eq!(times_ms, [0u64; 0]);
        if planner_restart_ms.is_none() {
            assert_eq!(get_states(&result, 0, [3_400, 4_390, 4_800]), [Protected, Down, Protected]);
        }
    }
}

#[test]
fn replaced_circuit_loses_nothing_while_both_egresses_restart_in_turn_without_a_planner() {
    let restarts = [("f0", 2_600), ("f1", 4_200)];
    let result = finish_checked(start_replaced_circuit(["d", "f"], &restarts, None));
    assert_eq!(result.history.get_class("trip").missed_count, 0);
    assert_eq!(get_states(&result, 0, [3_800, 5_400]), [Protected; 2]);
}

#[test]
fn replaced_circuit_delivers_after_a_restart_of_its_ingress_without_a_planner() {
    let result = finish_checked(start_replaced_circuit(["d0", "e0"], &[("d0", 2_600)], None));
    assert_eq!(get_states(&result, 0, [2_500]), [Protected]);
    assert_eq!(get_states(&result, 0, [4_900]), [Protected]);
    assert!(
        list_unconfirmed_times_ms(&result, 0)
            .iter()
            .all(|time_ms| (2_500..4_000).contains(time_ms))
    );
}

#[test]
fn sender_follows_a_circuit_that_was_replaced_while_its_only_home_was_stopped() {
    let mut grid = Grid::create_ring(MEDIUM, 5.0);
    grid.add_flow("d0", "e0", 20);
    add_circuits(&mut grid);
    let mut larger = grid.scenario.flows[0].clone();
    larger.spec.burst_messages += 1;
    let mut ledger = Ledger::new(Arc::new(grid.scenario.network.clone()));
    let circuits = Vec::from_iter(place_circuit(&mut ledger, &Outages::default(), &larger));
    let home = grid.get_relay("d0");
    grid.add_fault(100, CrashRelay(home));
    grid.add_fault(2_000, RestartRelay(home));
    // The sender claims the stored circuit before the home fetches the later version.
    for direction in grid.scenario.network.get_relay(home).ports.clone() {
        grid.add_fault(1_900, SetLossRate(direction, 1.0));
        grid.add_fault(2_500, SetLossRate(direction, 0.0));
    }
    let mut simulation = grid.start_simulation();
    simulation.set_operator_plan(OperatorPlan {
        actions: vec![(500 * MS, OperatorAction::Publish(NetworkChange::SetCircuits(circuits)))],
        affected_flows: Default::default(),
    });
    let result = finish_checked(simulation);
    assert_eq!(get_states(&result, 0, [4_500]), [Protected]);
    assert!(list_unconfirmed_times_ms(&result, 0).last() < Some(&4_000));
}

#[test]
fn stalls_of_both_homes_in_turn_cost_a_circuit_no_trip() {
    for names in [["f0", "f1"], ["d0", "d1"]] {
        let mut grid = Grid::create_ring(MEDIUM, 3.0);
        grid.add_flow("d", "f", 5);
        add_circuits(&mut grid);
        for (name, time_ms) in names.into_iter().zip([500, 920]) {
            grid.add_fault(time_ms, PauseRelayMs(grid.get_relay(name), 400.0));
        }
        let result = finish_checked(grid.start_simulation());
        assert_eq!(result.history.get_class("trip").missed_count, 0, "{names:?}");
    }
}

/// The faults of `add_faults` make the leader give a circuit from `d0` a route from `repair_ingress`.
/// Then the planners crash, and `d1` restarts.
fn assert_delivery_after_second_home_restart(add_faults: fn(&mut Grid), repair_ingress: &str) {
    let mut grid = Grid::create_ring(MEDIUM, 5.0);
    grid.add_flow("d", "e", 20).spec.protection = Protection::None;
    add_circuits(&mut grid);
    let ingress = grid.get_relay("d1");
    add_faults(&mut grid);
    grid.add_fault(2_000, CrashPlanner(PlannerTarget::All));
    grid.add_fault(3_000, CrashRelay(ingress));
    grid.add_fault(3_200, RestartRelay(ingress));
    let mut simulation = grid.start_simulation();
    assert_ne!(find_grant(&simulation, "flow0").legs[0].routes[0].ingress, ingress);
    simulation.replay_until(1_900 * MS);
    assert_eq!(
        find_grant(&simulation, "flow0").legs[0].routes[0].ingress,
        grid.get_relay(repair_ingress)
    );
    let result = finish_checked(simulation);
    assert!(list_unconfirmed_times_ms(&result, 0).last() < Some(&4_200));
    assert_eq!(get_states(&result, 0, [4_200]), [Protected]);
}

#[test]
fn own_ingress_resumes_when_that_of_the_repair_restarts_without_a_planner() {
    let add_pause =
        |grid: &mut Grid| grid.add_fault(100, PauseRelayMs(grid.get_relay("d0"), 600.0));
    assert_delivery_after_second_home_restart(add_pause, "d1");
}

#[test]
fn circuit_that_was_repaired_around_a_cut_outlasts_a_restart_of_the_other_home() {
    let add_cut = |grid: &mut Grid| {
        grid.add_fault(100, CutGroup("d0".into()));
        grid.add_fault(2_100, RestoreGroup("d0".into()));
    };
    assert_delivery_after_second_home_restart(add_cut, "d0");
}

#[test]
fn leg_returns_to_its_own_ingress_without_loss_beside_a_leg_of_the_other_home() {
    let mut grid = Grid::create_line(6, MEDIUM, 4.0);
    let homes = ["c0", "f1"].map(|name| grid.get_relay(name));
    grid.scenario.network.add_endpoint("source", &homes).unwrap();
    let second_destination = grid.get_endpoint("f0");
    let spec = &mut grid.add_flow("source", "b0", 2).spec;
    spec.destinations.push(second_destination);
    spec.protection = Protection::None;
    add_circuits(&mut grid);
    grid.add_fault(100, PauseRelayMs(homes[1], 500.0));
    let mut simulation = grid.start_simulation();
    for (time_ms, ingress) in [(50, homes[1]), (1_500, homes[0]), (3_900, homes[1])] {
        simulation.replay_until(time_ms * MS);
        assert_eq!(find_grant(&simulation, "flow0").legs[1].routes[0].ingress, ingress);
    }
    let result = finish_checked(simulation);
    let first_index =
        result.scenario.messages.partition_point(|message| message.time_ns < 1_500 * MS);
    let confirmations = result.observations.iter().filter(|observation| {
 matches!(observation.kind, Confirmed { message_index, .. } if message_index as usize >= first_index) });
    assert_eq!(confirmations.count(), 2 * (result.scenario.messages.len() - first_index));
}
