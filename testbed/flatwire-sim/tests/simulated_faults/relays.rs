//! Faults of relays, sites and clocks.

use std::ops::Range;

use flatwire_audit::Quantiles;
use flatwire_flow::api::Rejection;
use flatwire_model::FlowState::{Degraded, Down, Protected};
use flatwire_model::{FlowClass, Protection, Schedule, SiteId};
use flatwire_scenario::FaultAction::*;
use flatwire_scenario::PlannerTarget;
use flatwire_sim::{HostTiming, SimulationResult};

use crate::grid::{FAST, Grid, MEDIUM, MS, finish_checked};
use crate::results::{
    assert_no_missed_trip, assert_outage_within, get_states, list_unconfirmed_times_ms,
};

/// Crashes a relay that carries `flow_count` flows, and 1.2 s later the relay of their other route.
/// Returns the restoration times of trips and of alarms.
fn crash_two_transit_relays(flow_count: usize, schedule: Schedule) -> [Quantiles; 2] {
    let mut grid = Grid::create_ring(schedule, 2.0);
    for index in 0..flow_count {
        let (source, destination) = [("d", "f"), ("f", "d"), ("d0", "f1")][index % 3];
        grid.add_flow(source, destination, 200).spec.class =
            if index % 10 == 9 { FlowClass::Trip } else { FlowClass::Alarm };
    }
    // A host of the default speed admits only about 2,000 of these flows.
    flatwire_sim::random::set_required_speeds(&mut grid.scenario);
    let relays = ["e0", "e1"].map(|name| grid.get_relay(name));
    grid.add_fault(100, CrashRelay(relays[0]));
    grid.add_fault(1_300, CrashRelay(relays[1]));
    let simulation = grid.start_simulation();
    for grant in simulation.list_grants() {
        let hops = grant.iter_routes().flat_map(|route| route.iter_hops());
        assert_eq!(
            hops.filter(|hop| relays.contains(&grid.scenario.network.get_sender(hop.direction)))
                .count(),
            2
        );
    }
    let result = finish_checked(simulation);
    let [trips, alarms] = ["trip", "alarm"].map(|class| result.history.get_class(class));
    assert_eq!(trips.missed_count + alarms.missed_count, 0);
    assert_eq!(trips.unrestored_flow_count + alarms.unrestored_flow_count, 0);
    assert_eq!(trips.restoration_time.sample_count, 2 * trips.flow_count);
    assert!(
        trips.restoration_time.max_ns <= 250 * MS && alarms.restoration_time.max_ns <= 1_000 * MS
    );
    [trips.restoration_time, alarms.restoration_time]
}

#[test]
fn protection_is_restored_before_a_second_crash() {
    crash_two_transit_relays(30, MEDIUM);
}

#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn protection_of_3000_flows_is_restored_before_a_second_crash() {
    let [trips, alarms] = crash_two_transit_relays(3_000, Schedule { cells_per_slot: 24, ..FAST });
    assert!(trips.p50_ns < alarms.p50_ns && trips.max_ns < alarms.max_ns);
}

#[test]
fn idle_sender_sees_each_state() {
    let mut grid = Grid::create_line(6, MEDIUM, 2.5);
    grid.add_idle_flow("c", "f");
    grid.add_fault(100, CrashRelay(grid.get_relay("e0")));
    grid.add_fault(600, CrashRelay(grid.get_relay("e1")));
    grid.add_fault(1_000, RestartSite(SiteId(4)));
    assert_eq!(
        get_states(&grid.run_checked(), 0, [100, 350, 850, 2_500]),
        [Protected, Degraded, Down, Protected]
    );
}

#[test]
fn unprotected_flow_gets_failure_notices_and_a_new_route() {
    let mut grid = Grid::create_ring(MEDIUM, 2.0);
    grid.add_flow("d0", "f0", 5).spec.protection = Protection::None;
    grid.add_fault(500, CrashRelay(grid.get_relay("e0")));
    grid.options.no_spare_copies = true;
    assert_outage_within(&grid.run_checked(), 0, 460..750);
}

#[test]
fn ingress_or_egress_crash_interrupts_only_single_homed_flows() {
    for (name, other_home) in [("d0", "d1"), ("f0", "f1")] {
        let mut grid = Grid::create_ring(MEDIUM, 3.5);
        grid.add_flow("d", "f", 5);
        grid.add_flow("d0", "f0", 5).spec.class = FlowClass::Alarm;
        grid.add_fault(200, CrashRelay(grid.get_relay(name)));
        grid.add_fault(1_500, RestartRelay(grid.get_relay(name)));
        grid.add_fault(3_000, CrashRelay(grid.get_relay(other_home)));
        let result = grid.run_checked();
        assert_no_missed_trip(&result);
        assert_outage_within(&result, 1, 100..2_500);
        // While one home is down, the other is a single point of failure.
        assert_eq!(get_states(&result, 0, [315, 1_200, 3_000]), [Degraded, Degraded, Protected]);
        assert_eq!(get_states(&result, 1, [1_500, 3_000]), [Down, Protected]);
    }
}

#[test]
fn stalls_of_both_homes_in_turn_cost_no_trip() {
    for homes in [["d0", "d1"], ["f1", "f0"]] {
        let mut grid = Grid::create_ring(MEDIUM, 1.5);
        grid.add_flow("d", "f", 5);
        grid.add_fault(200, PauseRelayMs(grid.get_relay(homes[0]), 400.0));
        grid.add_fault(640, PauseRelayMs(grid.get_relay(homes[1]), 400.0));
        assert_no_missed_trip(&grid.run_checked());
    }
}

fn add_alarm(grid: &mut Grid) {
    let spec = &mut grid.add_flow("d", "f", 5).spec;
    (spec.class, spec.deadline_ns) = (FlowClass::Alarm, 100 * MS);
}

#[test]
fn stalls_of_both_homes_in_turn_cost_no_alarm() {
    for homes in [["d0", "d1"], ["f1", "f0"]] {
        let mut grid = Grid::create_ring(MEDIUM, 1.5);
        add_alarm(&mut grid);
        grid.add_fault(200, PauseRelayMs(grid.get_relay(homes[0]), 400.0));
        grid.add_fault(640, PauseRelayMs(grid.get_relay(homes[1]), 400.0));
        assert_eq!(grid.run_checked().history.get_class("alarm").missed_count, 0, "{homes:?}");
    }
}

#[test]
fn alarm_keeps_its_standby_route_only_while_the_home_may_have_stalled() {
    let mut grid = Grid::create_ring(MEDIUM, 3.5);
    add_alarm(&mut grid);
    grid.add_fault(200, CrashRelay(grid.get_relay("f0")));
    let mut simulation = grid.start_simulation();
    for (time_ms, expected_count) in [(1_500, 3), (3_000, 2)] {
        simulation.replay_until(time_ms * MS);
        assert_eq!(simulation.list_grants()[0].legs[0].routes.len(), expected_count);
    }
}

/// Spare copies may deliver every alarm, so only a flow of another class must have an outage.
fn assert_losses_within(result: &SimulationResult, class: FlowClass, interval_ms: Range<u64>) {
    if class != FlowClass::Alarm || !list_unconfirmed_times_ms(result, 1).is_empty() {
        assert_outage_within(result, 1, interval_ms);
    }
}

#[test]
fn site_loss_reroutes_flows_that_crossed_it_twice() {
    for class in [FlowClass::Alarm, FlowClass::Control] {
        let mut grid = Grid::create_ring(MEDIUM, 2.5);
        grid.add_flow("d", "f", 5);
        grid.add_flow("a", "c", 5).spec.class = class;
        grid.add_fault(500, CrashSite(SiteId(1)));
        let result = grid.run_checked();
        assert_no_missed_trip(&result);
        assert_losses_within(&result, class, 460..1_500);
        assert_eq!(get_states(&result, 1, [1_500]), [Protected]);
    }
}

#[test]
fn paused_relay_costs_protected_flows_nothing_and_delivers_nothing_stale() {
    for (name, pause_ms) in [("d0", 300), ("e0", 60), ("e0", 300), ("f0", 300)] {
        for class in [FlowClass::Alarm, FlowClass::Control] {
            let mut grid = Grid::create_ring(MEDIUM, 2.0);
            grid.add_flow("d", "f", 5);
            let spec = &mut grid.add_flow("d0", "f0", 5).spec;
            (spec.class, spec.protection) = (class, Protection::None);
            grid.add_fault(200, PauseRelayMs(grid.get_relay(name), pause_ms as f64));
            let result = grid.run_checked();
            assert_no_missed_trip(&result);
            assert_losses_within(&result, class, 160..1_200 + pause_ms);
        }
    }
}

#[test]
fn clock_drift_jitter_and_wall_clock_steps_cost_nothing_over_8_hops() {
    let mut grid = Grid::create_line(9, Schedule { period_us: 500, ..MEDIUM }, 3.0);
    grid.options.host_timing = HostTiming::Limit;
    grid.add_flow("a0", "i0", 5).spec.protection = Protection::None;
    for (name, drift_ppm) in ('a'..='i').zip([100.0, -100.0].into_iter().cycle()) {
        let relay = grid.get_relay(&format!("{name}0"));
        grid.add_fault(0, SetClockDriftPpm(relay, drift_ppm));
        grid.add_fault(1_000, StepClockMs(relay, drift_ppm * 1e6));
        grid.add_fault(2_000, SetClockDriftPpm(relay, -drift_ppm));
    }
    assert_no_missed_trip(&grid.run_checked());
}

#[test]
fn relay_restarted_without_a_planner_forwards_and_explains_its_rejections() {
    let mut grid = Grid::create_ring(MEDIUM, 2.5);
    grid.add_flow("d0", "f0", 10).spec.protection = Protection::None;
    grid.add_flow("e0", "f0", 10);
    grid.add_fault(100, CrashPlanner(PlannerTarget::All));
    // The other crashes leave spare copies no path that avoids e0.
    for name in ["e0", "e1", "c0", "c1"] {
        grid.add_fault(200, CrashRelay(grid.get_relay(name)));
    }
    grid.add_fault(500, RestartRelay(grid.get_relay("e0")));
    let result = grid.run_checked();
    assert_outage_within(&result, 0, 160..1_000);
    assert!(list_unconfirmed_times_ms(&result, 1).len() >= 230);
    assert!(result.history.rejection_counts[&Rejection::AwaitingPlanner.to_string()] >= 100);
}

#[test]
fn flows_are_back_within_5_s_of_a_cold_start() {
    let mut grid = Grid::create_ring(MEDIUM, 6.0);
    for (source, destination) in [("d", "f"), ("a0", "d1"), ("e1", "b")] {
        grid.add_flow(source, destination, 20);
    }
    for site in (0..6).map(SiteId) {
        grid.add_fault(200, CrashSite(site));
        grid.add_fault(500, RestartSite(site));
    }
    let result = grid.run_checked();
    for flow_index in 0..3 {
        assert_outage_within(&result, flow_index, 100..5_500);
        assert_eq!(get_states(&result, flow_index, [5_500]), [Protected]);
    }
}
