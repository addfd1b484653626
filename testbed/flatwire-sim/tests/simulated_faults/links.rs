//! Faults of links, and control traffic on slow links.

use flatwire_model::{FlowClass, Link, Protection, RelayId, Schedule};
use flatwire_scenario::FaultAction::{self, *};
use flatwire_sim::RelayInputMode;
use flatwire_sim::{HostTiming, SimulationResult};

use crate::grid::{FAST, Grid, MEDIUM, MS};
use crate::results::{assert_no_missed_trip, measure_admission_gap_ms};

/// Applies faults to the link from `d0` to `e0`, which carries a protected trip flow and an
/// unprotected alarm flow. The trips must miss nothing, and both flows must leave the link once.
#[track_caller]
fn fail_link(create_faults: impl Fn(&Grid) -> Vec<(u64, FaultAction)>) -> SimulationResult {
    let mut grid = Grid::create_ring(MEDIUM, 0.0);
    let faults = create_faults(&grid);
    grid.scenario.manifest.duration_s = faults.last().unwrap().0 as f64 / 1e3 + 2.0;
    grid.add_flow("d", "f", 5);
    let spec = &mut grid.add_flow("d0", "f0", 5).spec;
    (spec.class, spec.protection) = (FlowClass::Alarm, Protection::None);
    faults.into_iter().for_each(|(time_ms, action)| grid.add_fault(time_ms, action));
    let result = grid.run_checked();
    assert_no_missed_trip(&result);
    for class in result.history.classes.values() {
        assert_eq!((class.restoration_time.sample_count, class.unrestored_flow_count), (1, 0));
        assert!(class.restoration_time.max_ns <= 1_000 * MS);
    }
    result
}

#[test]
fn conduit_cut_costs_protected_flows_nothing() {
    let result = fail_link(|_| vec![(200, CutGroup("d0".into()))]);
    assert!(result.history.get_class("trip").restoration_time.max_ns <= 250 * MS);
}

#[test]
fn one_way_loss_takes_the_link_out_of_service() {
    for (sender, receiver, loss_rate) in [("d0", "e0", 1.0), ("e0", "d0", 1.0), ("d0", "e0", 0.6)] {
        fail_link(|grid| vec![(200, SetLossRate(grid.get_direction(sender, receiver), loss_rate))]);
    }
}

#[test]
fn flapping_link_causes_one_reroute() {
    let actions = [CutGroup("d0".into()), RestoreGroup("d0".into())];
    fail_link(|_| (200..2_000).step_by(150).zip(actions.iter().cloned().cycle()).collect());
}

#[test]
fn added_latency_takes_the_link_out_of_service() {
    for latency_ms in [3.0, 60.0] {
        fail_link(|grid| vec![(200, SetLatencyMs(grid.get_direction("d0", "e0"), latency_ms))]);
    }
}

#[test]
fn slowly_added_latency_is_not_taken_for_drift() {
    // 400 ppm is within the slew limit of the clock filter.
    fail_link(|grid| {
        let direction = grid.get_direction("d0", "e0");
        (0..80)
            .map(|step| (step * 100, SetLatencyMs(direction, 1.0 + step as f64 * 0.04)))
            .collect()
    });
}

fn send_trips_over_lossy_links(flow_count: u64, duration_s: u64, schedule: Schedule) {
    let mut grid = Grid::create_line(9, schedule, duration_s as f64);
    grid.scenario.loss_rates = vec![0.01; grid.scenario.network.links.len()];
    for _ in 0..flow_count / 2 {
        grid.add_flow("a", "i", 4);
        grid.add_flow("i", "a", 4);
    }
    let result = grid.run_checked();
    assert_no_missed_trip(&result);
    assert_eq!(
        result.history.get_class("trip").eight_hop_latency.sample_count,
        flow_count * duration_s * 250
    );
    assert!(result.counters.retransmitted_records > 0);
}

#[test]
fn no_trip_is_missed_at_1_percent_loss() {
    send_trips_over_lossy_links(8, 3, Schedule { cells_per_slot: 2, ..FAST });
}

#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn no_trip_in_a_million_is_missed_at_1_percent_loss() {
    send_trips_over_lossy_links(100, 40, FAST);
}

/// Sends a 96-byte trip each way every 20 ms over 8 hops that are like `line`, with the worst timing.
fn send_trips_over_eight_hops(line: &Link, deadline_ms: u64) {
    for relay_input in [RelayInputMode::Immediate, RelayInputMode::Tick, RelayInputMode::Proxy] {
        send_trips_with_input(line, deadline_ms, relay_input);
    }
}

fn send_trips_with_input(line: &Link, deadline_ms: u64, relay_input: RelayInputMode) {
    let mut grid = Grid::create_line(9, Schedule::default(), 4.0);
    grid.options.host_timing = HostTiming::Limit;
    grid.options.relay_input = relay_input;
    for link in &mut grid.scenario.network.links {
        if !link.shared_risk_groups.is_empty() {
            let shared_risk_groups = link.shared_risk_groups.clone();
            *link = Link { relays: link.relays, shared_risk_groups, ..line.clone() };
        }
    }
    for (source, destination) in [("a", "i"), ("i", "a")] {
        let spec = &mut grid.add_flow(source, destination, 20).spec;
        (spec.max_message_bytes, spec.deadline_ns) = (96, deadline_ms * MS);
    }
    grid.scenario.messages.iter_mut().for_each(|message| message.size_bytes = 96);
    let result = grid.run_checked();
    assert_no_missed_trip(&result);
    assert_eq!(result.history.get_class("trip").eight_hop_latency.sample_count, 400);
    assert_eq!(result.history.get_class("trip").eight_hop_conforming_count, 400);
    assert_eq!(result.counters.overdue_records, 0);
}

#[test]
fn trips_cross_eight_e1_lines_in_45_ms() {
    let schedule = Schedule { cell_bytes: 192, period_us: 1_250, cells_per_slot: 1 };
    let line = Link::new([RelayId(0); 2], MS / 2, 2_048_000);
    send_trips_over_eight_hops(&Link { schedules: [schedule; 2], ..line }, 45);
}

#[test]
fn trips_cross_eight_lines_of_3_mbps_in_40_ms() {
    let schedule = Schedule { cell_bytes: 192, period_us: 1_000, cells_per_slot: 1 };
    let line = Link::new([RelayId(0); 2], MS / 2, 3_000_000);
    send_trips_over_eight_hops(&Link { schedules: [schedule; 2], ..line }, 40);
}

#[test]
fn trips_cross_eight_jittery_lines_in_40_ms() {
    let line = Link::new([RelayId(0); 2], 2 * MS, 100_000_000);
    let floor_latency_ns = Some(MS / 2);
    send_trips_over_eight_hops(&Link { min_latency_ns: 3 * MS / 10, floor_latency_ns, ..line }, 40);
}

#[test]
fn storm_on_2_mbit_links_delays_no_outcome_and_keeps_the_leader() {
    let schedule = Schedule { cell_bytes: 384, period_us: 2_000, cells_per_slot: 1 };
    assert!(schedule.wire_bps() * 11 / 10 <= 2_000_000);
    let mut grid = Grid::create_ring(schedule, 6.0);
    for (source, destination) in
        [("a", "b"), ("b", "c"), ("c", "d"), ("d", "e"), ("e", "f"), ("f", "a")]
    {
        for _ in 0..5 {
            grid.add_flow(source, destination, 6);
            grid.add_flow(destination, source, 6);
        }
    }
    grid.add_setups(200, 500..3_500);
    let result = grid.run_checked();
    assert_no_missed_trip(&result);
    assert_eq!(result.counters.leader_count, 1);
    assert!(measure_admission_gap_ms(&result, 500) <= 1_000);
}

/// Offers 600 alarm flows between sites `c` and `d`, and gives `slow_directions` 7.7 kB/s of cells.
fn create_slow_reverse_grid(
    [source, destination]: [&str; 2],
    protection: Protection,
    slow_directions: &[[&str; 2]],
) -> Grid {
    let mut grid = Grid::create_line(4, FAST, 3.0);
    for [sender, receiver] in slow_directions {
        let link_index = grid.get_direction(sender, receiver).to_link().to_index();
        grid.scenario.network.links[link_index].schedules[1] =
            Schedule { cell_bytes: 192, period_us: 25_000, cells_per_slot: 1 };
    }
    for _ in 0..600 {
        let spec = &mut grid.add_flow(source, destination, 250).spec;
        (spec.class, spec.protection, spec.deadline_ns) = (FlowClass::Alarm, protection, 200 * MS);
    }
    grid
}

#[test]
fn admitted_flows_get_their_receipts_over_a_slow_reverse_path() {
    for (endpoints, protection) in [
        (["c0", "d0"], Protection::None),
        (["c", "d"], Protection::None),
        (["c0", "d0"], Protection::Full),
        (["c", "d"], Protection::Full),
    ] {
        let grid = create_slow_reverse_grid(endpoints, protection, &[["d0", "c0"], ["d1", "c1"]]);
        let result = grid.start_simulation().finish_replay();
        let admitted_count = result.admissions.iter().filter(|row| row.bound_us.is_some()).count();
        let alarms = result.history.get_class("alarm");
        assert!(admitted_count >= 100, "admitted_count = {admitted_count}");
        // The messages of refused flows count as missed.
        let confirmed_count = alarms.conforming_count - alarms.missed_count;
        assert_eq!(confirmed_count, 12 * admitted_count as u64, "{endpoints:?}, {protection}");
    }
}

#[test]
#[should_panic(expected = "known issue A3")]
fn receipts_fit_the_reverse_path_that_remains_after_a_failure() {
    let mut grid = create_slow_reverse_grid(["c0", "d0"], Protection::Full, &[["d1", "c1"]]);
    grid.add_fault(500, FaultAction::CutGroup("c0".into()));
    let result = grid.start_simulation().finish_replay();
    let alarms = result.history.get_class("alarm");
    assert!(alarms.conforming_count > 0);
    assert_eq!(alarms.latency.sample_count, alarms.conforming_count);
    assert_eq!(alarms.missed_count, 0, "known issue A3");
}
