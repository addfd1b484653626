//! Each planted bug must fail its check in a run that passes without it.

use flatwire_model::{LinkId, Protection};
use flatwire_scenario::FaultAction::*;
use flatwire_scenario::PlannerTarget::All;
use flatwire_sim::operator::{NetworkChange, OperatorAction, OperatorPlan};
use flatwire_sim::sweep::simulate_seed;
use flatwire_sim::{PlantedBug, SimulationResult};

use crate::grid::{Grid, MEDIUM};

#[track_caller]
fn assert_detected(
    cases: &[(PlantedBug, &str)],
    mut simulate: impl FnMut(Option<PlantedBug>) -> SimulationResult,
) {
    assert_eq!(simulate(None).list_failures(), []);
    for &(bug, expected_check) in cases {
        let failures = simulate(Some(bug)).list_failures();
        assert!(failures.iter().any(|(name, _)| name == expected_check), "{bug:?}: {failures:?}");
    }
}

#[test]
fn capacity_bugs_are_detected_on_full_links() {
    let cases =
        [(PlantedBug::Overbooking, "link booking"), (PlantedBug::NoSpacing, "link booking")];
    assert_detected(&cases, |bug| simulate_seed(0, bug).unwrap());
}

#[test]
fn state_that_ignores_a_new_shared_risk_group_is_detected() {
    let mut grid = Grid::create_ring(MEDIUM, 3.0);
    grid.add_flow("a0", "d1", 10);
    let links = Vec::from_iter((0..grid.scenario.network.links.len()).map(LinkId::from_index));
    assert_detected(&[(PlantedBug::StaleGroups, "flow states")], |bug| {
        grid.options.planted_bug = bug;
        let mut simulation = grid.start_simulation();
        let actions = vec![(0, OperatorAction::Publish(NetworkChange::ShareRisk(links.clone())))];
        simulation.set_operator_plan(OperatorPlan { actions, ..OperatorPlan::default() });
        simulation.finish_replay()
    });
}

#[test]
fn protocol_bugs_are_detected_under_faults() {
    let mut grid = Grid::create_ring(MEDIUM, 2.0);
    grid.add_flow("a", "c", 10);
    grid.add_flow("f", "d", 10);
    grid.add_flow("d1", "f1", 1).spec.protection = Protection::None;
    grid.add_setups(20, 0..200);
    grid.add_fault(300, SetLatencyMs(grid.get_direction("e1", "f1"), 45.0));
    grid.add_fault(500, CrashRelay(grid.get_relay("e1")));
    grid.add_fault(800, RestartPlanner(All));
    // A copy would deliver what a planted bug loses or delays.
    grid.options.no_spare_copies = true;
    let cases = [
        (PlantedBug::MissingRoute, "OwedMiss"),
        (PlantedBug::AgeReset, "LateDelivery"),
        (PlantedBug::AgeReset, "carried ages"),
        (PlantedBug::Truncation, "Corruption"),
        (PlantedBug::LostClose, "final state"),
        (PlantedBug::IgnoredSync, "final state"),
        (PlantedBug::LoadDependentSlots, "link schedules"),
    ];
    assert_detected(&cases, |bug| {
        grid.options.planted_bug = bug;
        grid.start_simulation().finish_replay()
    });
}
