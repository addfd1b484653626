//! Faults of planners and their disks, while flows open and close.

use flatwire_model::{PlannerId, Schedule};
use flatwire_scenario::FaultAction::{self, *};
use flatwire_scenario::PlannerTarget::{All, Leader, One};
use flatwire_scenario::output::AdmissionOutcome;
use flatwire_sim::operator::{OperatorAction, OperatorPlan};

use crate::grid::{FAST, Grid, MEDIUM, MS, finish_checked};
use crate::results::{assert_no_missed_trip, list_unconfirmed_times_ms, measure_admission_gap_ms};

/// A schedule and the setups a second that run on it.
type Load = (Schedule, u64);
const LIGHT: Load = (MEDIUM, 100);
const STORM: Load = (FAST, 2_000);

/// Asserts that `faults` touch no traffic, that every request gets an answer, and that admission
/// resumes within `limit_ms` of `since_ms`. Returns that delay.
#[track_caller]
fn fail_planners(load: Load, faults: &[(u64, FaultAction)], since_ms: u64, limit_ms: u64) -> u64 {
    let end_ms = (since_ms + limit_ms).max(faults.last().unwrap().0 + 500);
    let mut grid = Grid::create_ring(load.0, end_ms as f64 / 1e3 + 0.5);
    grid.add_flow("a0", "c0", 10);
    grid.add_flow("e", "b", 10);
    grid.add_setups(load.1, 0..end_ms);
    faults.iter().for_each(|(time_ms, action)| grid.add_fault(*time_ms, action.clone()));
    let result = grid.run_checked();
    assert_no_missed_trip(&result);
    assert_eq!(result.history.get_class("trip").restoration_time.sample_count, 0);
    assert_eq!(result.admissions.iter().find(|row| row.outcome == AdmissionOutcome::Pending), None);
    let gap_ms = measure_admission_gap_ms(&result, since_ms);
    assert!(gap_ms <= limit_ms, "{gap_ms} ms");
    gap_ms
}

fn fail_leader(load: Load) {
    fail_planners(load, &[(500, CrashPlanner(Leader))], 500, 150);
    fail_planners(load, &[(500, PausePlannerMs(Leader, 1_200.0))], 500, 1_000);
    fail_planners(
        load,
        &[(500, PartitionPlanner(Leader)), (1_700, HealPlanner(Leader))],
        500,
        1_000,
    );
}

#[test]
fn admission_resumes_within_1_s_of_a_leader_failure() {
    fail_leader(LIGHT);
}

#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn admission_resumes_within_1_s_at_2000_setups_a_second() {
    fail_leader(STORM);
}

#[test]
fn admission_resumes_within_2_s_of_a_full_restart() {
    fail_planners(LIGHT, &[(500, CrashPlanner(All)), (1_000, RestartPlanner(All))], 1_000, 2_000);
}

#[test]
fn wiped_planner_catches_up_and_votes_again() {
    let faults =
        [(300, WipePlanner(Leader)), (400, RestartPlanner(Leader)), (2_500, CrashPlanner(Leader))];
    fail_planners(LIGHT, &faults, 2_500, 1_000);
}

#[test]
fn old_or_empty_disk_forms_no_majority_with_a_lagging_planner() {
    let [current, reverted, lagging] = [0, 1, 2].map(|index| One(PlannerId(index)));
    for lose_disk in [RevertPlannerDisk, WipePlanner] {
        let faults = [
            (100, CopyPlannerDisk(reverted)),
            (100, PartitionPlanner(lagging)),
            (1_500, PartitionPlanner(current)),
            (1_500, lose_disk(reverted)),
            (1_500, RestartPlanner(reverted)),
            (1_500, HealPlanner(lagging)),
            (3_500, HealPlanner(current)),
        ];
        assert!(fail_planners(LIGHT, &faults, 1_500, 4_000) >= 2_000);
    }
}

#[test]
fn planners_admit_flows_over_a_round_trip_above_75_ms() {
    let schedule = Schedule { cell_bytes: 1_472, period_us: 24_000, cells_per_slot: 8 };
    let mut grid = Grid::create_ring(schedule, 3.0);
    grid.scenario.network.links.iter_mut().for_each(|link| link.latency_ns = 30 * MS);
    let flow = grid.add_idle_flow("a0", "b0");
    (flow.spec.deadline_ns, flow.open_time_ns) = (1_000 * MS, 1_500 * MS);
    assert_eq!(grid.run_checked().admissions[0].outcome, AdmissionOutcome::Admitted);
}

#[test]
fn restore_keeps_flows_on_the_routes_that_they_got_after_the_backup() {
    let mut grid = Grid::create_ring(MEDIUM, 6.0);
    grid.add_flow("d", "f", 2);
    grid.add_flow("d0", "f0", 2).spec.protection = flatwire_model::Protection::None;
    grid.options.no_spare_copies = true;
    // Only a restore would move the flows back to the relay.
    grid.add_fault(500, CrashRelay(grid.get_relay("e0")));
    grid.add_fault(1_500, RestartRelay(grid.get_relay("e0")));
    let mut simulation = grid.start_simulation();
    let restore = OperatorAction::Restore { has_first_version: false };
    let actions = vec![(100 * MS, OperatorAction::Backup), (3_000 * MS, restore)];
    simulation.set_operator_plan(OperatorPlan { actions, ..OperatorPlan::default() });
    let mut list_legs = |time_ms| {
        simulation.replay_until(time_ms * MS);
        Vec::from_iter(simulation.list_grants().into_iter().map(|grant| grant.legs))
    };
    let [backup_legs, repaired_legs, restored_legs] = [200, 2_900, 5_900].map(&mut list_legs);
    assert!(backup_legs.iter().zip(&repaired_legs).all(|(old, new)| old != new));
    assert_eq!(restored_legs, repaired_legs);
    let result = finish_checked(simulation);
    for flow_index in 0..2 {
        let missed_times_ms = list_unconfirmed_times_ms(&result, flow_index);
        assert!(missed_times_ms.iter().all(|time_ms| *time_ms < 2_000), "{missed_times_ms:?}");
    }
}

#[test]
fn throttled_relays_refuse_no_setup_and_leave_nothing_booked() {
    let mut grid = Grid::create_ring(FAST, 2.5);
    (grid.options.throttled_relays, grid.options.disk_write_us) = (Some(6), 3_000);
    grid.add_setups(500, 0..2_000);
    grid.add_fault(1_000, CrashPlanner(Leader));
    let result = grid.start_simulation().finish_replay();
    println!("{result}");
    assert_eq!(result.list_failures(), []);
    assert_eq!(result.admissions.iter().find(|row| row.bound_us.is_none()), None);
    let gap_ms = measure_admission_gap_ms(&result, 1_000);
    assert!(gap_ms <= 200, "gap_ms = {gap_ms}");
}
