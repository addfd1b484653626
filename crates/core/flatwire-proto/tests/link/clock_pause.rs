//! Relays whose clock stops or runs wrong. The harness checks every reported age.

use flatwire_model::{PortIndex, Schedule};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Harness, MS, create_line};

#[test]
fn records_that_waited_through_a_clock_pause_never_look_fresh() {
    for relay in 0..3 {
        for pause_ns in [20 * MS, 1_000 * MS] {
            let mut harness = Harness::connect_line(3);
            // Faster than the links, so that records are queued and in flight at every relay.
            harness.send_stream(&[0, 1, 2], 0..100, MS / 8);
            harness.pause_with_clock(relay, pause_ns);
            harness.run_for(pause_ns);
            harness.assert_delivered(2, 100, u64::MAX);

            harness.run_for(1_000 * MS);
            harness.assert_in_service(0, 1);
            harness.assert_in_service(1, 2);
            harness.send_stream(&[0, 1, 2], 0..100, MS);
            for delivery in &harness.nodes[2].deliveries {
                assert!(delivery.reported_age_ns < delivery.true_age_ns + MS / 2, "{delivery:?}");
            }
        }
    }
}

#[test]
fn pause_below_the_round_trip_is_added_to_every_age_until_the_neighbors_have_followed() {
    let mut network = create_line(3, Schedule::default(), 100_000_000);
    network.links.iter_mut().for_each(|link| link.latency_ns = 10 * MS);
    // The reverse direction has the least latency, so no overstatement of an age hides the pause.
    for (relay, route) in [(0, &[0, 1][..]), (1, &[0, 1]), (1, &[0, 1, 2]), (2, &[0, 1, 2])] {
        for pause_ns in [3 * MS / 2, 3 * MS, 7 * MS] {
            let mut harness = Harness::new(network.clone());
            for (sender, receiver) in [(1, 0), (2, 1)] {
                harness.get_channel(sender, receiver).extra_latency_ns = -8 * MS as i64;
            }
            harness.run_for(300 * MS);
            harness.send_stream(route, 0..200, MS / 8);
            harness.pause_with_clock(relay, pause_ns);
            // The later bursts are sent while the neighbors' filters follow the step.
            for _ in 0..4 {
                harness.run_for(800 * MS);
                harness.assert_delivered(route.len() - 1, 200, u64::MAX);
                harness.send_stream(route, 0..200, MS / 8);
            }
        }
    }
}

#[test]
fn ages_are_known_again_one_backlog_time_after_the_echo_of_a_pause() {
    for (relay, pause_ms) in [(0, 10), (1, 10), (1, 30), (2, 30), (1, 300)] {
        let mut harness = Harness::connect_line(3);
        harness.pause_with_clock(relay, pause_ms * MS);
        harness.run_for((pause_ms + 60) * MS);
        let bound_ns = harness.send_stream(&[0, 1, 2], 0..100, MS);
        harness.assert_delivered(2, 100, bound_ns);
    }
}

#[test]
fn one_link_that_gets_faster_is_no_pause() {
    let mut harness = Harness::connect_line(3);
    harness.get_channel(0, 1).extra_latency_ns = -(MS as i64);
    let bound_ns = harness.send_stream(&[1, 2], 0..200, MS);
    harness.assert_delivered(2, 200, bound_ns);
    assert!(harness.nodes.iter().all(|node| node.clock_pauses.get_lost_ns(0) == 0));
}

#[test]
fn a_pause_below_the_round_trip_keeps_the_link_in_service() {
    let mut harness = Harness::connect_line(2);
    harness.pause_with_clock(1, 3 * MS);
    harness.run_for(10_000 * MS);
    assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()));
}

#[test]
fn a_neighbor_with_a_fast_clock_ages_no_record_of_another_link() {
    let mut harness = Harness::new(create_line(3, Schedule::default(), 100_000_000));
    harness.nodes[0].drift_ppm = 83_000;
    harness.run_for(200 * MS);
    let bound_ns = harness.send_stream(&[1, 2], 0..1_000, MS);
    harness.assert_delivered(2, 1_000, bound_ns);
}

#[test]
fn link_that_is_cut_after_a_short_pause_returns_to_service() {
    let mut harness = Harness::connect_line(2);
    harness.pause_with_clock(1, 3 * MS);
    for (loss_rate, duration_ms) in [(0.0, 200), (1.0, 3_000), (0.0, 2_000)] {
        harness.get_channel(0, 1).loss_rate = loss_rate;
        harness.get_channel(1, 0).loss_rate = loss_rate;
        harness.run_for(duration_ms * MS);
    }
    harness.assert_in_service(0, 1);
}

/// Runs the clock of `relay` at `drift_ppm` for `duration_ms`, without a step.
fn run_with_drift(harness: &mut Harness, relay: usize, drift_ppm: i64, duration_ms: u64) {
    for (drift_ppm, duration_ms) in [(drift_ppm, duration_ms), (0, 0)] {
        let node = &mut harness.nodes[relay];
        let local_ns = node.to_local_ns(harness.now_ns);
        node.drift_ppm = drift_ppm;
        node.clock_offset_ns = node.clock_offset_ns + local_ns - node.to_local_ns(harness.now_ns);
        harness.run_for(duration_ms * MS);
    }
}

#[test]
fn link_without_jitter_is_in_service_after_any_two_clock_faults() {
    let schedule = Schedule { period_us: 4_000, ..Schedule::default() };
    let mut network = create_line(2, schedule, 100_000_000);
    network.links[0].min_latency_ns = network.links[0].latency_ns;
    let faults = [(0, -5_000), (0, 5_000), (1, -5_000), (1, 5_000), (1, -50_000)];
    for (first_relay, first_ppm) in faults[2..].iter().copied() {
        for (relay, drift_ppm) in faults {
            for gap_ms in [0, 130, 500] {
                let mut harness = Harness::connect_network(network.clone());
                run_with_drift(
                    &mut harness,
                    first_relay,
                    first_ppm,
                    2_000_000 / first_ppm.unsigned_abs(),
                );
                harness.run_for(gap_ms * MS);
                run_with_drift(
                    &mut harness,
                    relay,
                    drift_ppm,
                    1_000_000 / drift_ppm.unsigned_abs(),
                );
                harness.run_for(8_000 * MS);
                assert!(
                    harness.get_statistics(0, 1).state.is_in_service(),
                    "first_ppm = {first_ppm}, gap_ms = {gap_ms}, relay = {relay}, drift_ppm = {drift_ppm}"
                );
            }
        }
    }
}

/// Checks that a stream in each direction of the line has nearly its true ages, and is not overdue.
#[track_caller]
fn assert_precise_ages(harness: &mut Harness) {
    let mut route = Vec::from_iter(0..harness.nodes.len());
    for _ in 0..2 {
        route.reverse();
        let [.., sender, egress] = route[..] else { unreachable!() };
        harness.nodes[egress].deliveries.clear();
        let overdue_count = harness.get_statistics(sender, egress).overdue_records;
        harness.send_stream(&route, 0..50, 2 * MS);
        assert!(harness.nodes[egress].deliveries.len() > 20);
        for delivery in &harness.nodes[egress].deliveries {
            assert!(delivery.reported_age_ns < delivery.true_age_ns + 3 * MS / 2, "{delivery:?}");
        }
        assert_eq!(harness.get_statistics(sender, egress).overdue_records, overdue_count);
    }
}

fn connect_with_least_latency(relay_count: usize, latency_ns: u64) -> Harness {
    let mut network = create_line(relay_count, Schedule::default(), 100_000_000);
    for link in &mut network.links {
        (link.min_latency_ns, link.latency_ns) = (latency_ns, latency_ns);
    }
    let mut harness = Harness::new(network);
    harness.run_for(400 * MS);
    harness
}

#[test]
fn pause_below_the_round_trip_does_not_disprove_the_least_latency() {
    for (relay, pause_ms) in [(0, 2), (0, 20), (1, 5), (1, 27)] {
        let mut harness = connect_with_least_latency(3, 14 * MS);
        harness.pause_with_clock(relay, pause_ms * MS);
        harness.run_for(pause_ms * MS);
        // The harness checks that no age is too low while the filters follow.
        for tag in 0..200 {
            harness.send_stream(&[0, 1, 2], tag..tag + 1, MS / 4);
            harness.send_stream(&[2, 1, 0], tag..tag + 1, MS / 4);
        }
        harness.run_for(50 * MS);
        assert_precise_ages(&mut harness);
    }
}

#[test]
fn step_for_one_pause_does_not_cancel_the_next() {
    for first_ms in [27, 70] {
        for gap_ms in (2..60).step_by(5) {
            let mut harness = connect_with_least_latency(2, 14 * MS);
            for (pause_ms, gap_ms) in [(first_ms, gap_ms), (25, 0)] {
                harness.pause_with_clock(1, pause_ms * MS);
                harness.run_for((pause_ms + gap_ms) * MS);
            }
            // The harness checks that no age is too low.
            harness.send_stream(&[0, 1], 0..200, MS);
            harness.run_for(50 * MS);
            assert_precise_ages(&mut harness);
        }
    }
}

#[test]
fn pause_of_a_neighbor_hides_no_pause_that_follows_it() {
    for (first_ms, second_ms) in [(30, 35), (35, 25), (30, 30), (25, 200), (50, 65)] {
        for gap_ms in (22..60).step_by(6) {
            let mut harness = connect_with_least_latency(2, 20 * MS);
            for (relay, pause_ms, gap_ms) in [(0, first_ms, gap_ms), (1, second_ms, 30)] {
                harness.pause_with_clock(relay, pause_ms * MS);
                harness.run_for((pause_ms + gap_ms) * MS);
            }
            // The harness checks that no age is too low.
            harness.send_stream(&[0, 1], 0..500, MS);
            harness.assert_delivered(1, 500, u64::MAX);
            let bound_ns = harness.send_stream(&[0, 1], 0..50, MS);
            harness.assert_delivered(1, 50, bound_ns);
        }
    }
}

#[test]
fn stall_after_a_second_pause_hides_no_age() {
    for (first_ms, gap_ms) in [(15, 2), (15, 4), (16, 3), (17, 4)] {
        let mut network = create_line(2, Schedule::default(), 100_000_000);
        (network.links[0].min_latency_ns, network.links[0].latency_ns) = (0, 14 * MS);
        let mut harness = Harness::new(network);
        harness.get_channel(1, 0).extra_latency_ns = -14 * MS as i64;
        harness.run_for(600 * MS);
        harness.nodes[1].cell_budget = Some(34);
        for (pause_ms, stall_ms, gap_ms) in [(first_ms, 0, gap_ms), (11, 31, 100)] {
            harness.pause_with_clock(1, pause_ms * MS);
            harness.nodes[1].paused_until_ns += stall_ms * MS;
            harness.send_stream(&[0, 1], 0..pause_ms + stall_ms + gap_ms, MS);
        }
        assert!(harness.nodes[1].deliveries.len() > 100);
    }
}

#[test]
fn link_that_is_cut_or_has_a_paused_neighbor_hides_no_pause_on_another() {
    for (neighbor_ms, gap_ms) in [(0, 30), (70, 3), (70, 20), (10, 20), (40, 30)] {
        let mut harness = connect_with_least_latency(3, 14 * MS);
        harness.get_channel(2, 1).loss_rate = if neighbor_ms == 0 { 1.0 } else { 0.0 };
        for (relay, pause_ms, gap_ms) in [(2, neighbor_ms, gap_ms), (1, 25, 5)] {
            harness.pause_with_clock(relay, pause_ms * MS);
            harness.run_for((pause_ms + gap_ms) * MS);
        }
        harness.send_stream(&[0, 1], 0..200, MS);
        harness.assert_delivered(1, 200, u64::MAX);
        assert!(harness.nodes[1].clock_pauses.get_total_ns() >= 25 * MS, "{neighbor_ms}, {gap_ms}");
    }
}

/// Cuts the link for 20 s, in which the clocks drift apart by 3.6 ms.
fn drift_during_outage(harness: &mut Harness, first_restored: (usize, usize)) {
    harness.get_channel(0, 1).loss_rate = 1.0;
    harness.get_channel(1, 0).loss_rate = 1.0;
    run_with_drift(harness, 1, -180, 20_000);
    for (sender, receiver) in [first_restored, (first_restored.1, first_restored.0)] {
        harness.get_channel(sender, receiver).loss_rate = 0.0;
        harness.run_for(300 * MS);
    }
}

#[test]
fn drift_during_an_outage_does_not_disprove_the_least_latency() {
    for first_restored in [(0, 1), (1, 0)] {
        let mut harness = connect_with_least_latency(2, 14 * MS);
        drift_during_outage(&mut harness, first_restored);
        assert_precise_ages(&mut harness);
    }
}

#[test]
fn drift_during_an_outage_of_all_links_adds_no_lasting_age() {
    for first_restored in [(0, 1), (1, 0)] {
        let mut network = create_line(2, Schedule::default(), 100_000_000);
        network.links[0].latency_ns = 25 * MS;
        let mut harness = Harness::new(network);
        harness.get_channel(0, 1).extra_latency_ns = -25 * MS as i64;
        harness.get_channel(1, 0).extra_latency_ns = -25 * MS as i64;
        harness.run_for(200 * MS);
        drift_during_outage(&mut harness, first_restored);
        assert_precise_ages(&mut harness);
    }
}

/// Starts a line whose relay 1 reads `cell_budget` cells of a backlog for each slot.
fn connect_with_cell_budget(relay_count: usize, cell_budget: usize) -> Harness {
    let mut harness = Harness::connect_line(relay_count);
    harness.nodes[1].cell_budget = Some(cell_budget);
    harness
}

#[test]
fn stall_during_the_backlog_of_a_pause_hides_no_age() {
    for route in [&[0, 1][..], &[0, 1, 2]] {
        let mut harness = connect_with_cell_budget(route.len(), 34);
        harness.pause_with_clock(1, 1_000 * MS);
        harness.send_stream(route, 0..201, 5 * MS);
        harness.nodes[1].paused_until_ns = harness.now_ns + 1_000 * MS;
        // The stream continues during the stall, and for 1 s after it.
        harness.send_stream(route, 201..601, 5 * MS);
        harness.assert_delivered(route.len() - 1, 601, u64::MAX);
        let bound_ns = harness.send_stream(route, 0..100, MS);
        harness.assert_delivered(route.len() - 1, 100, bound_ns);
    }
}

#[test]
fn no_record_follows_a_report_of_only_part_of_a_pause() {
    for cell_budget in [2, 34] {
        let mut harness = connect_with_cell_budget(2, cell_budget);
        harness.send_stream(&[0, 1], 0..20, MS / 8);
        harness.nodes[1].deliveries.clear();
        let start_ns = harness.nodes[1].to_local_ns(harness.now_ns);
        harness.pause_with_clock(1, 500 * MS);
        while harness.nodes[1].deliveries.is_empty() {
            harness.run_for(MS / 10);
        }
        // The record may complete a message whose other fragments preceded the pause.
        let lost_ns = harness.nodes[1].clock_pauses.get_lost_ns(start_ns);
        assert!(lost_ns >= 500 * MS, "lost_ns = {lost_ns}, cell_budget = {cell_budget}");
    }
}

#[test]
fn backlog_of_a_stall_or_a_short_pause_leaves_every_age_known() {
    for (pause_ns, stall_ns, cell_budget) in [(0, 300 * MS, 34), (2 * MS, 0, 2), (3 * MS, 0, 2)] {
        let mut harness = connect_with_cell_budget(2, cell_budget);
        harness.pause_with_clock(1, pause_ns);
        harness.nodes[1].paused_until_ns += stall_ns;
        let bound_ns = harness.send_stream(&[0, 1], 0..200, 2 * MS);
        harness.assert_delivered(1, 200, bound_ns + stall_ns + 4 * pause_ns);
    }
}

#[test]
fn flood_of_invalid_datagrams_does_not_prolong_a_pause() {
    let mut harness = Harness::connect_line(3);
    harness.pause_with_clock(1, 20 * MS);
    harness.run_for(21 * MS);
    (0..300).for_each(|_| harness.inject_cell(0, 1, &[0; 100]));
    let now_ns = harness.nodes[1].to_local_ns(harness.now_ns);
    harness.nodes[1].forwarder.finish_read(now_ns, [PortIndex(0)].into_iter());
    harness.run_for(1_000 * MS);
    let bound_ns = harness.send_stream(&[2, 1], 0..100, MS);
    harness.assert_delivered(1, 100, bound_ns);
}

#[test]
fn stall_before_the_first_read_after_a_pause_hides_no_age() {
    for (route, socket_cell_count) in
        [(&[0, 1][..], usize::MAX), (&[0, 1], 500), (&[0, 1, 2], usize::MAX), (&[0, 1, 2], 500)]
    {
        let mut harness = connect_with_cell_budget(route.len(), 34);
        harness.pause_with_clock(1, 1_000 * MS);
        harness.nodes[1].paused_until_ns += 1_000 * MS;
        harness.send_stream(route, 0..399, 5 * MS);
        harness.run_for(5 * MS - 1);
        harness.nodes[1].backlog.truncate(socket_cell_count);
        harness.run_for(1_000 * MS);
        assert!(harness.nodes[route.len() - 1].deliveries.len() >= 40);
    }
}

#[test]
fn relay_that_reads_no_faster_than_cells_arrive_hides_no_age() {
    let mut harness = connect_with_cell_budget(2, 1);
    harness.pause_with_clock(1, 20 * MS);
    harness.send_stream(&[0, 1], 0..100, 2 * MS);
    harness.nodes[1].cell_budget = Some(34);
    harness.assert_delivered(1, 100, u64::MAX);
}

#[test]
fn backlog_of_one_link_delays_no_record_of_another() {
    let mut harness = connect_with_cell_budget(3, 2);
    // Relay 0 then sends 40 slots at once.
    harness.nodes[0].paused_until_ns = harness.now_ns + 40 * MS;
    let bound_ns = harness.send_stream(&[2, 1], 0..100, MS);
    harness.assert_delivered(1, 100, bound_ns);
}

/// Connects two relays. Relay 0 sends 40 cells every 10 ms, and relay 1 reads 34 each millisecond.
fn connect_with_recurring_backlog() -> Harness {
    let mut network = create_line(2, Schedule::default(), 10_000_000_000);
    network.links[0].schedules[0] =
        Schedule { period_us: 10_000, cells_per_slot: 40, ..Schedule::default() };
    let mut harness = Harness::connect_network(network);
    harness.run_for(1_000 * MS);
    harness.nodes[1].cell_budget = Some(34);
    harness.nodes[1].reads_only_at_slots = true;
    harness
}

#[test]
fn backlog_in_every_inbound_slot_holds_records_for_a_bounded_time() {
    // A fall of the latency is a false pause.
    for (route, fall_ns) in [([0, 1], 0), ([1, 0], 0), ([0, 1], 2 * MS), ([1, 0], 2 * MS)] {
        let mut harness = connect_with_recurring_backlog();
        harness.get_channel(0, 1).extra_latency_ns = -(fall_ns as i64);
        harness.send_stream(&route, 0..100, 3 * MS);
        harness.run_for(50 * MS);
        let deliveries = &harness.nodes[route[1]].deliveries;
        assert!(deliveries.iter().all(|delivery| delivery.true_age_ns <= 32 * MS), "{route:?}");
        harness.assert_delivered(route[1], 100, 50 * MS);
    }
}

#[test]
fn overflow_right_after_a_backlog_hides_no_age() {
    // The pause starts in each state of the backlog.
    for delay_ms in 0..20 {
        let mut harness = connect_with_recurring_backlog();
        harness.run_for((20 + delay_ms) * MS);
        harness.pause_with_clock(1, 200 * MS);
        harness.nodes[1].paused_until_ns += 200 * MS;
        harness.send_stream(&[0, 1], 0..79, 5 * MS);
        harness.run_for(5 * MS - 1);
        harness.nodes[1].backlog.truncate(80);
        harness.run_for(500 * MS);
        assert!(!harness.nodes[1].deliveries.is_empty(), "delay_ms = {delay_ms}");
    }
}

#[test]
fn link_that_fails_after_its_backlog_holds_no_record_of_another() {
    for fall_ns in [0, 2 * MS] {
        let mut harness = connect_with_cell_budget(3, 2);
        harness.nodes[1].paused_until_ns = harness.now_ns + 20 * MS;
        harness.run_for(15 * MS);
        harness.get_channel(0, 1).loss_rate = 1.0;
        harness.get_channel(2, 1).extra_latency_ns = -(fall_ns as i64);
        harness.run_for(100 * MS);
        let bound_ns = harness.send_stream(&[2, 1], 0..100, MS);
        harness.assert_delivered(1, 100, bound_ns + 2 * fall_ns);
    }
}

fn connect_with_endless_backlog() -> Harness {
    let mut network = create_line(3, Schedule::default(), 100_000_000);
    network.links[0].schedules[0].cells_per_slot = 2;
    let mut harness = Harness::connect_network(network);
    // Relay 1 reads as fast as relay 0 sends, so these 40 cells never drain.
    harness.nodes[1].cell_budget = Some(2);
    harness.nodes[1].reads_only_at_slots = true;
    harness.nodes[0].paused_until_ns = harness.now_ns + 20 * MS;
    harness.run_for(50 * MS);
    harness.nodes[1].reads_only_at_slots = false;
    harness.run_for(50 * MS);
    harness
}

#[test]
fn false_pause_in_an_endless_backlog_holds_another_link_for_a_bounded_time() {
    let mut harness = connect_with_endless_backlog();
    for neighbor in [0, 2] {
        harness.get_channel(neighbor, 1).extra_latency_ns = -2 * MS as i64;
    }
    let bound_ns = harness.send_stream(&[2, 1], 0..200, MS);
    assert!(!harness.nodes[1].backlog.is_empty());
    let ages_ns = harness.nodes[1].deliveries.iter().map(|delivery| delivery.true_age_ns);
    assert!(ages_ns.clone().max() <= Some(bound_ns + 2 * MS), "{:?}", ages_ns.max());
    harness.assert_delivered(1, 200, 32 * MS);
}

#[test]
fn real_pause_in_an_endless_backlog_hides_no_age_on_another_link() {
    for pause_ns in [MS, 2 * MS, 3 * MS] {
        let mut harness = connect_with_endless_backlog();
        harness.send_stream(&[2, 1], 0..100, MS / 8);
        harness.pause_with_clock(1, pause_ns);
        harness.send_stream(&[2, 1], 100..200, MS);
        harness.assert_delivered(1, 200, u64::MAX);
    }
}

#[test]
fn false_pause_adds_only_one_period_to_the_earlier_age_of_arriving_records() {
    let mut network = create_line(2, Schedule::default(), 100_000_000);
    network.links[0].latency_ns = 10 * MS;
    let mut harness = Harness::connect_network(network);
    harness.send_stream(&[0, 1], 0..50, MS);
    let ages_ns = harness.nodes[1].deliveries.iter().map(|delivery| delivery.reported_age_ns);
    let max_age_ns = ages_ns.max().unwrap() + Schedule::default().period_ns() + MS / 10;
    harness.get_channel(0, 1).extra_latency_ns = -9 * MS as i64;
    harness.send_stream(&[0, 1], 50..250, MS);
    assert!(harness.nodes[1].clock_pauses.get_total_ns() >= 9 * MS);
    // The records of the cells that the fall has bunched may have waited through a pause.
    harness.nodes[1].deliveries.retain(|delivery| delivery.tag >= 60);
    assert!(harness.nodes[1].deliveries.len() > 180);
    for delivery in &harness.nodes[1].deliveries {
        assert!(delivery.reported_age_ns <= max_age_ns, "{delivery:?}, max_age_ns = {max_age_ns}");
    }
}

#[test]
#[should_panic(expected = "known issue K12")]
fn only_link_that_gets_faster_adds_no_age() {
    let mut harness = Harness::connect_line(2);
    harness.get_channel(0, 1).extra_latency_ns = -(MS as i64);
    harness.send_stream(&[0, 1], 0..200, MS);
    harness.assert_delivered(1, 200, u64::MAX);
    assert_eq!(harness.nodes[1].clock_pauses.get_lost_ns(0), 0, "known issue K12");
}

/// The neighbor's correction for the first fall arrives after 11 ms. Until then, it can be among the
/// cells that the second fall bunches, as after a real pause.
#[test]
fn refuted_correction_adds_nothing_to_a_later_fall_of_the_latency() {
    for gap_ms in 12..50 {
        let mut network = create_line(2, Schedule::default(), 100_000_000);
        (network.links[0].min_latency_ns, network.links[0].latency_ns) = (0, 10 * MS);
        let mut harness = Harness::new(network);
        harness.run_for(600 * MS);
        for (sender, duration_ms) in [(0, gap_ms), (1, 200)] {
            harness.get_channel(sender, 1 - sender).extra_latency_ns = -4 * MS as i64;
            harness.run_for(duration_ms * MS);
        }
        let totals_ns = [0, 1].map(|relay| harness.nodes[relay].clock_pauses.get_total_ns());
        // Each fall counts at most once, with a period and the filter's error.
        assert!(totals_ns[0] < 9_200_000 && totals_ns[1] < 5_200_000, "{gap_ms}: {totals_ns:?}");
    }
}

#[test]
fn pause_that_ends_as_the_neighbors_pause_shows_is_measured_in_full() {
    let mut harness = connect_with_least_latency(2, 14 * MS);
    for (relay, pause_ms, gap_ms) in [(0, 10, 2), (1, 20, 100)] {
        harness.pause_with_clock(relay, pause_ms * MS);
        harness.run_for((pause_ms + gap_ms) * MS);
    }
    let [first_ns, second_ns] =
        [0, 1].map(|relay| harness.nodes[relay].clock_pauses.get_total_ns());
    assert!(first_ns >= 10 * MS && second_ns >= 20 * MS);
}

#[test]
#[should_panic(expected = "known issue K1")]
fn simultaneous_pauses_at_both_ends_of_the_only_link_are_measured() {
    let mut harness = connect_with_least_latency(2, 0);
    harness.pause_with_clock(0, 20 * MS);
    harness.pause_with_clock(1, 30 * MS);
    harness.run_for(200 * MS);
    let total_ns = harness.nodes[1].clock_pauses.get_total_ns();
    assert!(total_ns >= 10 * MS);
    assert!(total_ns >= 30 * MS, "known issue K1");
}

/// Returns by how much ages are too low from 10 ms after a pause of `pause_ns`, on a link whose latency is
/// redrawn each millisecond from 0 to `jitter_ns`.
fn measure_hidden_pause_ns(jitter_ns: u64, pause_ns: u64) -> u64 {
    let mut network = create_line(2, Schedule::default(), 100_000_000);
    (network.links[0].min_latency_ns, network.links[0].latency_ns) = (0, 10 * MS);
    let (mut harness, mut rng) = (Harness::new(network), ChaCha8Rng::seed_from_u64(1));
    harness.verifies_ages = false;
    for time_ms in 0..2_000 {
        for (sender, receiver) in [(0, 1), (1, 0)] {
            harness.get_channel(sender, receiver).extra_latency_ns =
                rng.random_range(0..=jitter_ns) as i64 - 10 * MS as i64;
        }
        match time_ms {
            1_000 => harness.pause_with_clock(1, pause_ns),
            1_010.. => _ = harness.send_record(&[0, 1], 10 * MS, time_ms, 32),
            _ => {}
        }
        harness.run_for(MS);
    }
    let deliveries = harness.nodes[1].deliveries.iter();
    deliveries
        .map(|record| record.true_age_ns.saturating_sub(record.reported_age_ns))
        .max()
        .unwrap()
}

#[test]
fn jitter_hides_no_more_than_the_pause() {
    assert_eq!(measure_hidden_pause_ns(5 * MS, 0), 0);
    assert_eq!(measure_hidden_pause_ns(4 * MS, 2 * MS), 0);
    assert!(measure_hidden_pause_ns(5 * MS, 2 * MS) <= 2 * MS);
}

#[test]
fn pause_within_twice_the_jitter_is_added_to_every_age() {
    assert_eq!(measure_hidden_pause_ns(5 * MS, 2 * MS), 0);
}

/// The fastest of the first ten cells after the pause is slower than the fastest before it.
#[test]
#[should_panic(expected = "known issue K1")]
fn pause_that_no_fast_cell_has_shown_yet_is_added_to_every_age() {
    assert_eq!(measure_hidden_pause_ns(7 * MS, 3 * MS), 0, "known issue K1");
}

/// Lists the milliseconds since a pause of `pause_ns` and the error of each age that is too low. The line
/// serializes faster than its capacity and delays many cells, and both relays stall.
fn list_low_ages_on_policed_line(seed: u64, pause_ns: u64) -> Vec<(u64, u64)> {
    let schedule = Schedule { cell_bytes: 884, period_us: 2_000, cells_per_slot: 1 };
    let mut network = create_line(2, schedule, 4_000_000);
    (network.links[0].min_latency_ns, network.links[0].latency_ns) = (0, MS / 10);
    let (mut harness, mut rng) = (Harness::new(network), ChaCha8Rng::seed_from_u64(seed));
    harness.verifies_ages = false;
    let max_delay_ns = rng.random_range(MS..6 * MS) as i64;
    for time_ms in 0..900 {
        for (sender, receiver) in [(0, 1), (1, 0)] {
            let channel = harness.get_channel(sender, receiver);
            let is_late = time_ms > 300 && rng.random_ratio(1 + seed as u32 % 7, 8);
            channel.rate_bps = Some(1_000_000_000);
            channel.extra_latency_ns = i64::from(is_late) * rng.random_range(0..max_delay_ns);
        }
        match time_ms {
            500 => harness.pause_with_clock(1, pause_ns),
            510.. if time_ms % 2 == 1 && rng.random_ratio(1, 8) => {
                let node = &mut harness.nodes[rng.random_range(0..2)];
                node.paused_until_ns =
                    node.paused_until_ns.max(harness.now_ns + rng.random_range(0..8 * MS));
            }
            540.. if time_ms % 2 == 0 => _ = harness.send_record(&[0, 1], 10 * MS, time_ms, 32),
            _ => {}
        }
        harness.run_for(MS);
    }
    let deliveries = harness.nodes[1].deliveries.iter();
    let low_ages = deliveries.filter(|record| record.reported_age_ns < record.true_age_ns);
    low_ages.map(|record| (record.tag - 500, record.true_age_ns - record.reported_age_ns)).collect()
}

/// Seed 125 has a pause that jitter hides, as in `pause_within_twice_the_jitter_is_added_to_every_age`.
#[test]
fn correction_credits_no_serialization_that_a_policed_line_lacks() {
    for pause_ns in [2 * MS, 30 * MS] {
        for seed in 0..100 {
            let low_ages = list_low_ages_on_policed_line(seed, pause_ns);
            assert_eq!(low_ages, [], "pause_ns = {pause_ns}, seed = {seed}");
        }
    }
}

#[test]
fn neighbors_pause_that_arrives_during_a_longer_local_one_cancels_none_of_it() {
    // The local pause covers the time from 20 to 30 ms, in which the neighbor's cells are missing.
    for (least_ms, gap_ms) in
        [0, 20].into_iter().flat_map(|least_ms| [1, 4, 8].map(|gap_ms| (least_ms, gap_ms)))
    {
        let mut network = create_line(2, Schedule::default(), 100_000_000);
        (network.links[0].min_latency_ns, network.links[0].latency_ns) = (least_ms * MS, 20 * MS);
        let mut harness = Harness::new(network);
        harness.get_channel(1, 0).extra_latency_ns = (least_ms as i64 - 20) * MS as i64;
        harness.run_for(600 * MS);
        harness.send_stream(&[0, 1], 0..30, MS);
        for (relay, pause_ms, gap_ms) in [(0, 10, gap_ms), (1, 23, 0)] {
            harness.pause_with_clock(relay, pause_ms * MS);
            harness.run_for((pause_ms + gap_ms) * MS);
        }
        // The harness checks that no age is too low.
        harness.assert_delivered(1, 30, u64::MAX);
    }
}

#[test]
fn three_close_pauses_at_the_ends_of_a_link_hide_no_age() {
    for least_ms in [0, 20] {
        for pauses_ms in [[50, 55, 36], [43, 9, 16], [40, 9, 9]] {
            for (first_gap_ms, second_gap_ms) in [(11, 25), (25, 11), (18, 18), (30, 39), (42, 26)]
            {
                let mut network = create_line(2, Schedule::default(), 100_000_000);
                (network.links[0].min_latency_ns, network.links[0].latency_ns) =
                    (least_ms * MS, 20 * MS);
                let mut harness = Harness::new(network);
                // The reverse direction has the least latency, so no overstatement hides an error.
                harness.get_channel(1, 0).extra_latency_ns = (least_ms as i64 - 20) * MS as i64;
                harness.run_for(600 * MS);
                let gaps_ms = [first_gap_ms, second_gap_ms, 400];
                for ((relay, pause_ms), gap_ms) in [1, 0, 1].into_iter().zip(pauses_ms).zip(gaps_ms)
                {
                    harness.pause_with_clock(relay, pause_ms * MS);
                    if relay == 0 {
                        harness.run_for(pause_ms * MS);
                    } else {
                        harness.send_stream(&[0, 1], 0..pause_ms, MS);
                    }
                    // The harness checks that no age is too low.
                    harness.send_stream(&[0, 1], 0..gap_ms, MS);
                }
                let delivery = harness.nodes[1].deliveries.last().unwrap();
                assert!(delivery.reported_age_ns < delivery.true_age_ns + MS, "{delivery:?}");
            }
        }
    }
}

/// Pauses the two ends of a 20 ms link in turn, and returns the most by which a record's age is too low.
fn measure_understatement_ns(pauses_ms: [u64; 3], gaps_ms: [u64; 2]) -> u64 {
    let mut network = create_line(2, Schedule::default(), 100_000_000);
    (network.links[0].min_latency_ns, network.links[0].latency_ns) = (20 * MS, 20 * MS);
    let mut harness = Harness::new(network);
    harness.verifies_ages = false;
    harness.run_for(600 * MS);
    harness.send_stream(&[0, 1], 0..30, MS);
    for ((relay, pause_ms), gap_ms) in
        [1, 0, 1].into_iter().zip(pauses_ms).zip([gaps_ms[0], gaps_ms[1], 200])
    {
        harness.pause_with_clock(relay, pause_ms * MS);
        if relay == 0 {
            harness.run_for(pause_ms * MS);
        } else {
            harness.send_stream(&[0, 1], 0..pause_ms, MS);
        }
        harness.send_stream(&[0, 1], 0..gap_ms, MS);
    }
    let deliveries = harness.nodes[1].deliveries.iter();
    deliveries
        .map(|delivery| delivery.true_age_ns.saturating_sub(delivery.reported_age_ns))
        .max()
        .unwrap()
}

/// The neighbor's missing cells hide the end of the third pause from the records that wait through it.
#[test]
#[should_panic(expected = "known issue TU2")]
fn third_pause_that_ends_while_the_neighbors_cells_are_missing_hides_no_age() {
    assert!(measure_understatement_ns([10, 10, 10], [11, 25]) < MS);
    assert!(measure_understatement_ns([10, 10, 10], [11, 5]) < MS, "known issue TU2");
}

#[test]
fn link_that_gets_faster_is_no_pause_while_another_is_late_within_its_jitter() {
    let mut network = create_line(3, Schedule::default(), 100_000_000);
    (network.links[0].min_latency_ns, network.links[0].latency_ns) = (5 * MS, 13 * MS);
    (network.links[1].min_latency_ns, network.links[1].latency_ns) = (5 * MS, 30 * MS);
    let mut harness = Harness::new(network);
    for (extra_ms, duration_ms) in [(-8, 600), (-1, 30)] {
        harness.get_channel(0, 1).extra_latency_ns = extra_ms * MS as i64;
        harness.run_for(duration_ms * MS);
    }
    harness.get_channel(2, 1).extra_latency_ns = -25 * MS as i64;
    harness.run_for(200 * MS);
    assert_eq!(harness.nodes[1].clock_pauses.get_total_ns(), 0);
}

#[test]
fn records_in_the_cells_that_show_a_pause_count_it_once() {
    let mut network = create_line(2, Schedule::default(), 100_000_000);
    (network.links[0].min_latency_ns, network.links[0].latency_ns) = (20 * MS, 20 * MS);
    let mut harness = Harness::new(network);
    harness.run_for(400 * MS);
    harness.send_stream(&[0, 1], 0..30, MS);
    harness.pause_with_clock(1, 8 * MS);
    harness.run_for(100 * MS);
    let max_error_ns = Schedule::default().period_ns() + MS / 2;
    assert_eq!(harness.nodes[1].deliveries.len(), 30);
    for delivery in &harness.nodes[1].deliveries {
        assert!(delivery.reported_age_ns < delivery.true_age_ns + max_error_ns, "{delivery:?}");
    }
}

#[test]
fn link_that_gets_faster_both_ways_is_one_pause_at_each_end_despite_a_late_status() {
    for late_ms in 1..8 {
        let mut network = create_line(2, Schedule::default(), 100_000_000);
        (network.links[0].min_latency_ns, network.links[0].latency_ns) = (0, 30 * MS);
        let mut harness = Harness::new(network);
        for (latency_ms, duration_ms) in [(30, 600), (1, late_ms), (3, 4), (1, 200)] {
            for (sender, receiver) in [(0, 1), (1, 0)] {
                harness.get_channel(sender, receiver).extra_latency_ns =
                    (latency_ms - 30) * MS as i64;
            }
            harness.run_for(duration_ms * MS);
        }
        for node in &harness.nodes {
            let total_ns = node.clock_pauses.get_total_ns();
            assert!(total_ns < 34 * MS, "late_ms = {late_ms}, total_ns = {total_ns}");
        }
    }
}
