//! What an observer sees on a link, and what invalid cells can do.

use std::collections::BTreeSet;

use flatwire_model::{BudgetIndex, ControlPriority, MAX_CELL_BYTES, Schedule};

use crate::harness::{Harness, MS, create_line};

fn read_cell_index(cell: &[u8]) -> u64 {
    u64::from_be_bytes(*cell.first_chunk().unwrap())
}

#[test]
fn send_times_sizes_and_indices_do_not_depend_on_the_load() {
    let [calm, storm] = [0, 2_000].map(|record_count| {
        let mut harness = Harness::connect_line(3);
        harness.send_stream(&[0, 1, 2], 0..record_count, MS / 4);
        harness.run_for(1_000 * MS - harness.now_ns);
        let capture = harness.get_channel(1, 2).capture.iter();
        capture
            .map(|(time_ns, cell)| (*time_ns, cell.len(), read_cell_index(cell)))
            .collect::<Vec<_>>()
    });
    assert_eq!(calm, storm);
}

#[test]
fn handshake_retries_look_like_other_cells() {
    let mut harness = Harness::new(create_line(2, Schedule::default(), 100_000_000));
    harness.get_channel(1, 0).loss_rate = 1.0;
    harness.run_for(1_000 * MS);
    harness.get_channel(1, 0).loss_rate = 0.0;
    harness.run_for(200 * MS);
    harness.assert_in_service(0, 1);
    for (sender, receiver) in [(0, 1), (1, 0)] {
        let capture = &harness.get_channel(sender, receiver).capture;
        let mut blocks = BTreeSet::new();
        for (expected_index, (_, cell)) in (read_cell_index(&capture[0].1)..).zip(capture) {
            assert_eq!((read_cell_index(cell), cell.len()), (expected_index, 512));
            assert!(cell[8..].chunks(8).all(|block| blocks.insert(block)), "a block repeats");
        }
    }
}

#[test]
fn modified_truncated_reflected_and_replayed_cells_change_nothing() {
    let mut harness = Harness::connect_line(2);
    harness.send_stream(&[0, 1], 0..100, MS);
    harness.run_for(10 * MS);
    let before = harness.get_statistics(1, 0);
    let cells = harness.get_channel(0, 1).capture[..300].to_vec();
    let reflected = harness.get_channel(1, 0).capture.last().unwrap().1.clone();
    let in_flight = harness.get_channel(0, 1).capture.last().unwrap().1.clone();
    for index in 0..in_flight.len() {
        let mut modified = in_flight.clone();
        modified[index] ^= 1;
        harness.inject_cell(0, 1, &modified);
        harness.inject_cell(0, 1, &in_flight[..index]);
    }
    harness.inject_cell(0, 1, &reflected);
    harness.inject_cell(0, 1, &[0; 65_000]);
    assert_eq!(harness.get_statistics(1, 0).rejected_cells - before.rejected_cells, 2 * 512 + 2);
    cells.iter().for_each(|(_, cell)| harness.inject_cell(0, 1, cell));

    let bound_ns = harness.send_stream(&[0, 1], 100..200, MS);
    harness.assert_delivered(1, 200, bound_ns);
    let after = harness.get_statistics(1, 0);
    assert!(after.replayed_cells > 280);
    assert_eq!((after.lost_cells, after.handshakes), (0, 1));
    assert_eq!(harness.nodes[1].state_changes, []);
}

#[test]
fn a_replayed_session_delivers_nothing_to_a_restarted_relay() {
    let mut harness = Harness::connect_line(2);
    harness.send_stream(&[0, 1], 0..100, MS);
    harness.restart_relay(1);
    for (_, cell) in harness.get_channel(0, 1).capture.clone() {
        harness.inject_cell(0, 1, &cell);
    }
    harness.run_for(400 * MS);
    harness.assert_in_service(0, 1);
    assert!(harness.nodes[1].deliveries.is_empty());
}

#[test]
fn control_keeps_its_share_of_a_saturated_link_and_divides_it_by_priority() {
    let mut harness = Harness::connect_line(2);
    for tag in 0..4_000 {
        harness.send_record(&[0, 1], 40 * MS, tag, 300);
    }
    for priority in ControlPriority::ALL.into_iter().rev() {
        (0..500).for_each(|_| harness.send_control(&[0, 1], priority, &[7; 97]));
    }
    let before = harness.get_statistics(0, 1);
    harness.run_for(2_000 * MS);
    let after = harness.get_statistics(0, 1);

    let schedule = Schedule::default();
    assert!(
        after.guaranteed_bytes - before.guaranteed_bytes
            >= 2_000 * schedule.slot_guaranteed_bytes()
    );
    assert_eq!(
        after.control_bytes - before.control_bytes,
        2_000 * (schedule.slot_control_bytes() - 3)
    );
    let records = &harness.nodes[1].control_records;
    let counts = ControlPriority::ALL
        .map(|priority| records.iter().filter(|record| record.0 == priority).count());
    let group_counts = [counts[0], counts[1], counts[2], counts[3], counts[4] + counts[5]];
    assert!(group_counts.iter().all(|count| (108..=112).contains(count)), "{counts:?}");
    assert!((13..=15).contains(&counts[5]), "{counts:?}");
}

#[test]
fn a_slow_start_sends_no_late_cell() {
    let mut harness = Harness::new(create_line(2, Schedule::default(), 100_000_000));
    harness.nodes[0].paused_until_ns = 20 * MS;
    harness.run_for(100 * MS);
    let statistics = harness.get_statistics(0, 1);
    assert!(statistics.sent_cells.abs_diff(80) <= 1);
    assert_eq!((statistics.late_slots, statistics.skipped_slots), (0, 0));
}

#[test]
fn full_jumbo_cells_carry_their_capacity_through_loss() {
    let schedule = Schedule { cell_bytes: MAX_CELL_BYTES, ..Schedule::default() };
    let mut harness = Harness::connect_network(create_line(2, schedule, 1_000_000_000));
    let send_burst = |harness: &mut Harness, tags: std::ops::Range<u64>| {
        tags.for_each(|tag| _ = harness.send_record(&[0, 1], BudgetIndex(63).to_ns(), tag, 300));
    };
    send_burst(&mut harness, 0..2_000);
    let before = harness.get_statistics(0, 1);
    harness.run_for(50 * MS);
    let sent_bytes = harness.get_statistics(0, 1).guaranteed_bytes - before.guaranteed_bytes;
    assert!(sent_bytes >= 50 * schedule.slot_guaranteed_bytes(), "sent_bytes = {sent_bytes}");
    harness.get_channel(0, 1).loss_rate = 0.1;
    send_burst(&mut harness, 2_000..3_000);
    harness.run_for(500 * MS);
    let tags = BTreeSet::from_iter(harness.nodes[1].deliveries.iter().map(|delivery| delivery.tag));
    let statistics = harness.get_statistics(1, 0);
    assert_eq!((tags.len(), statistics.malformed_cells), (3_000, 0));
    assert!(statistics.lost_cells > 0);
}
