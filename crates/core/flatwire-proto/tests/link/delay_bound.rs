//! The per-hop guarantee, and the nearby designs that break it (`flatwire_admission::proof`).

use flatwire_model::{ControlPriority, MAX_BLOCKING_BYTES, Schedule, compute_record_bytes};
use flatwire_proto::LinkState;

use crate::harness::{Harness, MS, create_line};

/// Returns how many 100-byte bodies fill `slot_count` slots to the admission limit.
fn count_admissible_records(schedule: Schedule, slot_count: u64, hop_count: usize) -> u64 {
    (slot_count * schedule.slot_guaranteed_bytes() - MAX_BLOCKING_BYTES as u64)
        / compute_record_bytes(100, hop_count) as u64
}

#[test]
fn records_of_every_size_cross_eight_hops_at_every_cell_size() {
    for (cell_bytes, cells_per_slot) in [(192, 3), (512, 1), (1_472, 2), (8_972, 1)] {
        let schedule = Schedule { cell_bytes, period_us: 1_000, cells_per_slot };
        let capacity_bps = if cell_bytes > 1_472 { 100_000_000 } else { 30_000_000 };
        let mut harness = Harness::connect_network(create_line(9, schedule, capacity_bps));
        let relays = Vec::from_iter(0..9);
        harness.send_control(&relays, ControlPriority::Setup, &[]);
        harness.send_control(&relays, ControlPriority::Setup, &[5; 304]);
        let bound_ns = harness.send_stream(&relays, 0..600, MS);
        harness.assert_delivered(8, 600, bound_ns);
        let bodies: Vec<&[u8]> =
            harness.nodes[8].control_records.iter().map(|record| &*record.1).collect();
        assert_eq!(bodies, [&[][..], &[5; 304]]);
    }
}

#[test]
fn an_urgent_record_overtakes_a_backlog() {
    let mut harness = Harness::connect_line(3);
    for tag in 1..50 {
        harness.send_record(&[0, 1, 2], 40 * MS, tag, 300);
    }
    harness.run_for(3 * MS);
    let bound_ns = harness.send_record(&[0, 1, 2], MS, 0, 48);
    harness.run_for(bound_ns);
    assert!(harness.nodes[2].deliveries.iter().any(|delivery| delivery.tag == 0));
}

#[test]
fn a_control_record_started_in_spare_capacity_blocks_no_guaranteed_byte() {
    let schedule = Schedule { cell_bytes: 192, period_us: 2_000, cells_per_slot: 1 };
    let mut harness = Harness::connect_network(create_line(2, schedule, 1_500_000));
    (0..200).for_each(|_| harness.send_control(&[0, 1], ControlPriority::Consensus, &[0; 304]));
    let body_bytes = schedule.slot_guaranteed_bytes() as usize - compute_record_bytes(0, 1);
    let mut bound_ns = 0;
    for tag in 0..50 {
        bound_ns = harness.send_record(&[0, 1], 2 * MS, tag, body_bytes);
        harness.run_for(4_130_000);
    }
    harness.assert_delivered(1, 50, bound_ns);
}

#[test]
fn the_last_cell_of_a_slow_slot_arrives_before_its_next_nominal_start() {
    // Serializing a slot takes 3.7 ms of the 4 ms period.
    let schedule = Schedule { cell_bytes: 512, period_us: 4_000, cells_per_slot: 8 };
    let mut network = create_line(3, schedule, 10_000_000);
    network.links[1].capacity_bps = 1_000_000_000;
    network.links[1].schedules = [Schedule { period_us: 250, ..schedule }; 2];
    let mut harness = Harness::connect_network(network);
    let (burst_count, mut bound_ns) = (count_admissible_records(schedule, 1, 2), 0);
    for tag in 0..40 * burst_count {
        if tag % burst_count == 0 {
            harness.run_for(8_100_000);
        }
        bound_ns = harness.send_record(&[0, 1, 2], 4 * MS, tag, 100);
    }
    harness.assert_delivered(2, 40 * burst_count, bound_ns);
    assert_eq!(harness.get_statistics(1, 2).overdue_records, 0);
}

#[test]
fn records_delayed_by_a_stall_cannot_make_another_flow_late() {
    let mut network =
        create_line(4, Schedule { cells_per_slot: 16, ..Schedule::default() }, 1_000_000_000);
    network.links[2].schedules = [Schedule::default(); 2];
    let mut harness = Harness::connect_network(network);
    // These reach relay 2 after their nominal start, but just before their deadline there.
    for _ in 0..count_admissible_records(Schedule::default(), 10, 3) {
        harness.send_record(&[0, 1, 2, 3], 20 * MS, 1, 100);
    }
    harness.nodes[1].paused_until_ns = harness.now_ns + 62 * MS;
    harness.run_for(65 * MS);
    let (record_count, mut bound_ns) = (count_admissible_records(Schedule::default(), 4, 1), 0);
    for _ in 0..record_count {
        bound_ns = harness.send_record(&[2, 3], 4 * MS, 0, 100);
    }
    harness.run_for(bound_ns);
    assert!(harness.get_statistics(2, 3).overdue_records > 0);
    let timely = harness.nodes[3].deliveries.iter().filter(|delivery| delivery.tag == 0);
    assert_eq!(timely.count() as u64, record_count);
}

#[test]
fn a_resuming_relay_demotes_its_backlog() {
    // The link has almost no unused capacity, so the stalled slots are skipped.
    let mut harness = Harness::connect_network(create_line(2, Schedule::default(), 4_630_000));
    let backlog_count = count_admissible_records(Schedule::default(), 10, 1);
    for _ in 0..backlog_count {
        harness.send_record(&[0, 1], 20 * MS, 1, 100);
    }
    harness.nodes[0].paused_until_ns = harness.now_ns + 19 * MS;
    harness.run_for(20 * MS);
    let bound_ns = harness.send_record(&[0, 1], 2 * MS, 0, 100);
    harness.run_for(bound_ns);
    assert_eq!(harness.get_statistics(0, 1).overdue_records, backlog_count);
    assert!(harness.nodes[1].deliveries.iter().any(|delivery| delivery.tag == 0));
}

#[test]
fn stalled_slots_are_caught_up_within_the_link_capacity() {
    let mut harness = Harness::connect_network(create_line(2, Schedule::default(), 9_248_000));
    harness.nodes[0].paused_until_ns = harness.now_ns + 30 * MS;
    harness.run_for(100 * MS);
    let statistics = harness.get_statistics(0, 1);
    assert_eq!(statistics.skipped_slots, 0);
    assert!((29..=62).contains(&statistics.late_slots), "{statistics:?}");
    assert!(statistics.sent_cells.abs_diff(300) <= 1);
    // The link carries two cells per millisecond, and may queue for the 1 ms jitter allowance.
    let capture = &harness.get_channel(0, 1).capture;
    assert!(capture.windows(21).all(|cells| cells[20].0 - cells[0].0 >= 8_750_000));

    harness.nodes[0].paused_until_ns = harness.now_ns + 1_000 * MS;
    harness.run_for(1_200 * MS);
    assert!(harness.get_statistics(0, 1).skipped_slots.abs_diff(949) <= 1);
}

#[test]
fn jitter_that_persists_is_detected_before_the_filter_absorbs_it() {
    let mut harness = Harness::connect_line(3);
    harness.get_channel(0, 1).extra_latency_ns = 700_000;
    let bound_ns = harness.send_stream(&[0, 1, 2], 0..300, MS);
    harness.assert_delivered(2, 300, bound_ns);
    harness.assert_in_service(0, 1);
    harness.run_for(400 * MS);
    assert_eq!(harness.get_statistics(1, 0).state, LinkState::HighLatency);
}

#[test]
fn backlog_of_a_clock_pause_or_a_latency_fall_delays_no_flow_of_a_later_relay() {
    for is_pause in [true, false] {
        let mut network =
            create_line(4, Schedule { cells_per_slot: 8, ..Schedule::default() }, 1_000_000_000);
        network.links[2].schedules = [Schedule::default(); 2];
        let mut harness = Harness::new(network);
        harness.get_channel(0, 1).extra_latency_ns = if is_pause { 0 } else { 300 * MS as i64 };
        harness.run_for(2_000 * MS);
        for time_ms in 0..1_200 {
            match time_ms {
                300 if is_pause => harness.pause_with_clock(1, 300 * MS),
                300 => harness.get_channel(0, 1).extra_latency_ns = 0,
                _ => {}
            }
            harness.send_record(&[0, 1, 2, 3], 20 * MS, u64::MAX, 250);
            harness.send_record(&[2, 3], 4 * MS, time_ms, 50);
            harness.run_for(MS);
        }
        harness.run_for(500 * MS);
        harness.nodes[3].deliveries.retain(|delivery| delivery.tag < u64::MAX);
        harness.assert_delivered(3, 1_200, 8 * MS);
    }
}
