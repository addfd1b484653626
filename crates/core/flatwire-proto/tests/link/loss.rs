//! The detection of lossy links, and retransmissions beside a burst.

use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::{ControlPriority, Schedule, compute_record_bytes};
use flatwire_proto::LinkState;

use crate::harness::{Harness, LATENCY_NS, MS, create_line};

fn connect_slow_link(period_ms: u32) -> Harness {
    let schedule = Schedule { cell_bytes: 1_400, period_us: period_ms * 1_000, cells_per_slot: 1 };
    let mut harness = Harness::new(create_line(2, schedule, 100_000_000));
    harness.run_for(100 * u64::from(period_ms) * MS);
    harness.assert_in_service(0, 1);
    harness.nodes[1].state_changes.clear();
    harness
}

/// Loses the cells to relay 1 for `lost_ms` and then passes them for `passed_ms`, `cycle_count` times.
fn run_loss_cycles(harness: &mut Harness, lost_ms: u64, passed_ms: u64, cycle_count: u64) {
    for _ in 0..cycle_count {
        for (loss_rate, duration_ms) in [(1.0, lost_ms), (0.0, passed_ms)] {
            harness.get_channel(0, 1).loss_rate = loss_rate;
            harness.run_for(duration_ms * MS);
        }
    }
}

#[test]
fn loss_in_bursts_takes_a_link_out_of_service() {
    for lost_ms in [30, 80, 95] {
        let mut harness = Harness::connect_line(2);
        run_loss_cycles(&mut harness, lost_ms, 100 - lost_ms, 10);
        assert_eq!(harness.get_statistics(1, 0).state, LinkState::HighLoss, "lost_ms = {lost_ms}");
    }
}

/// Cells wait in the socket, so their arrival times are timely and the link is never silent.
#[test]
fn socket_that_overflows_while_it_is_read_takes_a_link_out_of_service() {
    let mut harness = Harness::connect_line(2);
    let (port, first_index) = (harness.get_port(1, 0), harness.get_channel(0, 1).capture.len());
    harness.get_channel(0, 1).loss_rate = 1.0;
    harness.run_for(10 * MS);
    for index in (0..2_000).filter(|index| index % 300 < 150) {
        harness.run_for(if index < 150 { 3 * MS } else { 2 * MS });
        let (send_ns, cell) = harness.get_channel(0, 1).capture[first_index + index].clone();
        let node = &mut harness.nodes[1];
        node.forwarder.handle_cell(node.to_local_ns(send_ns + LATENCY_NS + MS / 20), port, &cell);
    }
    assert_eq!(harness.get_statistics(1, 0).state, LinkState::HighLoss);
}

#[test]
fn gaps_too_short_to_show_as_silence_between_slow_slots_count_as_loss() {
    let mut network = create_line(2, Schedule::default(), 100_000_000);
    network.links[0].schedules[1].period_us = 50_000;
    let mut harness = Harness::new(network);
    harness.run_for(2_000 * MS);
    harness.assert_in_service(0, 1);
    run_loss_cycles(&mut harness, 101, 99, 5);
    harness.nodes[1].state_changes.clear();
    run_loss_cycles(&mut harness, 101, 99, 20);
    assert!(!harness.get_statistics(1, 0).state.is_in_service());
    assert!(harness.nodes[1].state_changes.iter().all(|change| !change.1.is_in_service()));
}

#[test]
fn single_gap_is_no_high_loss() {
    for lost_ms in [95, 300] {
        let mut harness = Harness::connect_line(2);
        run_loss_cycles(&mut harness, lost_ms, 6_037, 5);
        let mut changes = harness.nodes[1].state_changes.iter();
        assert!(changes.all(|change| change.1 != LinkState::HighLoss), "lost_ms = {lost_ms}");
    }
}

#[test]
fn loss_on_a_slow_link_is_detected_within_1500_ms() {
    for period_ms in [16, 32, 50] {
        for phase_ms in (0..500).step_by(70) {
            let mut harness = connect_slow_link(period_ms);
            harness.run_for(phase_ms * MS);
            let period_ms = u64::from(period_ms);
            run_loss_cycles(&mut harness, period_ms, period_ms, 750 / period_ms);
            let state = harness.get_statistics(1, 0).state;
            assert_eq!(state, LinkState::HighLoss, "period_ms = {period_ms}");
        }
    }
}

#[test]
fn light_loss_keeps_a_slow_link_in_service() {
    let mut harness = connect_slow_link(50);
    harness.get_channel(0, 1).loss_rate = 0.03;
    harness.run_for(1_000_000 * MS);
    assert_eq!(harness.nodes[1].state_changes, []);
}

const SCHEDULE: Schedule = Schedule { cell_bytes: 1_400, period_us: 2_000, cells_per_slot: 1 };
const BURST_BODY_BYTES: usize = 291;

#[test]
fn retransmitted_and_overdue_trips_do_not_wait_for_a_burst() {
    const TRIP_COUNT: u64 = 300;
    const BURST_COUNT: u64 = 1_500;
    let mut harness = Harness::connect_network(create_line(3, SCHEDULE, 100_000_000));
    harness.get_channel(0, 1).loss_rate = 0.03;
    for tag in TRIP_COUNT..TRIP_COUNT + BURST_COUNT {
        for route in [[0, 1], [1, 2]] {
            harness.send_record(&route, BUDGET_GRID_NS[BUDGET_COUNT - 1], tag, BURST_BODY_BYTES);
        }
    }
    for tag in 0..TRIP_COUNT {
        harness.send_record(&[0, 1, 2], 4 * MS, tag, 195);
        harness.run_for(2 * MS);
    }
    harness.run_for(1_000 * MS);
    assert!(harness.get_statistics(1, 2).overdue_records > 0);
    harness.nodes[2].deliveries.retain(|delivery| delivery.tag < TRIP_COUNT);
    harness.assert_delivered(2, TRIP_COUNT, 40 * MS);
}

#[test]
fn overdue_records_make_no_record_late_on_a_link_that_is_booked_to_the_limit() {
    let mut harness = Harness::connect_network(create_line(3, SCHEDULE, 100_000_000));
    let budget_ns = BUDGET_GRID_NS[BUDGET_GRID_NS.partition_point(|&ns| ns < 500 * MS)];
    let record_count = budget_ns / SCHEDULE.period_ns() * SCHEDULE.slot_guaranteed_bytes()
        / compute_record_bytes(BURST_BODY_BYTES, 1) as u64;
    let mut bound_ns = 0;
    for tag in 0..record_count {
        bound_ns = harness.send_record(&[1, 2], budget_ns, tag, BURST_BODY_BYTES);
    }
    (0..1_000).for_each(|_| harness.send_control(&[1, 2], ControlPriority::Setup, &[1; 200]));
    // These records exceed their latency limit, so they are overdue at relay 1.
    harness.get_channel(0, 1).extra_latency_ns = 20 * MS as i64;
    harness.send_stream(&[0, 1, 2], record_count..record_count + 400, MS);
    harness.run_for(500 * MS);
    let deliveries = &mut harness.nodes[2].deliveries;
    assert!(deliveries.iter().any(|late| late.tag >= record_count && late.true_age_ns < 40 * MS));
    deliveries.retain(|delivery| delivery.tag < record_count);
    harness.assert_delivered(2, record_count, bound_ns);
}
