//! Lines that reorder cells within their declared latencies.

use std::sync::Arc;

use flatwire_model::{NS_PER_US, Schedule};
use flatwire_proto::LinkState;

use crate::harness::{Harness, MS, create_line};

/// Connects three relays whose links declare 1 to 5 ms, and take 1 ms plus up to `reordering_us`.
fn connect_reordering_line(schedule: Schedule, reordering_us: u64) -> Harness {
    let mut network = create_line(3, schedule, 1_000_000_000);
    for link in &mut network.links {
        (link.min_latency_ns, link.latency_ns) = (MS, 5 * MS);
    }
    let mut harness = Harness::new(network);
    for (sender, receiver) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
        let channel = harness.get_channel(sender, receiver);
        channel.extra_latency_ns = -4 * MS as i64;
        channel.reordering_ns = reordering_us * NS_PER_US;
    }
    harness.run_for(1_000 * MS);
    (0..2).for_each(|relay| harness.assert_in_service(relay, relay + 1));
    harness.nodes.iter_mut().for_each(|node| node.state_changes.clear());
    harness
}

const SCHEDULE: Schedule = Schedule { cell_bytes: 192, period_us: 1_000, cells_per_slot: 4 };

#[test]
fn reordered_cells_carry_every_record_in_order_and_within_its_bound() {
    for (period_us, cells_per_slot) in [(4_000, 12), (1_000, 4), (250, 1)] {
        for reordering_us in [200, 1_500, 4_000] {
            let schedule = Schedule { period_us, cells_per_slot, ..SCHEDULE };
            let mut harness = connect_reordering_line(schedule, reordering_us);
            let bound_ns = harness.send_stream(&[0, 1, 2], 0..500, MS);
            assert!(harness.nodes[2].deliveries.is_sorted_by_key(|delivery| delivery.tag));
            harness.assert_delivered(2, 500, bound_ns);
            let (inbound, outbound) = (harness.get_statistics(1, 0), harness.get_statistics(1, 2));
            assert_eq!([inbound.lost_cells, outbound.overdue_records], [0; 2], "{schedule:?}");
            assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()));
        }
    }
}

#[test]
fn first_overtaken_cell_of_a_link_is_not_lost() {
    let mut harness = connect_reordering_line(SCHEDULE, 0);
    harness.get_channel(0, 1).reordering_ns = 4 * MS;
    harness.send_stream(&[0, 1], 0..50, MS);
    assert_eq!(harness.get_statistics(1, 0).lost_cells, 0);
}

#[test]
fn replay_of_a_held_or_overtaken_cell_is_dropped() {
    let mut harness = connect_reordering_line(SCHEDULE, 0);
    harness.get_channel(0, 1).loss_rate = 1.0;
    harness.get_channel(0, 1).capture.clear();
    let bound_ns = harness.send_record(&[0, 1], MS, 0, 300);
    harness.run_for(2 * MS + MS / 2);
    harness.get_channel(0, 1).loss_rate = 0.0;
    let (cells, before) = (harness.get_channel(0, 1).capture.clone(), harness.get_statistics(1, 0));
    for (_, cell) in cells.iter().rev().flat_map(|cell| [cell; 2]).chain(&cells) {
        harness.inject_cell(0, 1, cell);
    }
    let after = harness.get_statistics(1, 0);
    assert_eq!(after.replayed_cells - before.replayed_cells, 2 * cells.len() as u64);
    harness.verifies_ages = false;
    harness.assert_delivered(1, 1, bound_ns + 5 * MS);
}

#[test]
fn lost_cells_of_a_reordering_line_are_retransmitted() {
    let mut harness = connect_reordering_line(SCHEDULE, 2_000);
    harness.get_channel(0, 1).loss_rate = 0.03;
    harness.send_stream(&[0, 1], 0..1_000, MS);
    harness.assert_delivered(1, 1_000, 40 * MS);
    assert!(harness.get_statistics(1, 0).lost_cells > 50);
}

#[test]
fn rekeys_and_schedule_changes_lose_no_reordered_cell() {
    let mut harness = connect_reordering_line(SCHEDULE, 4_000);
    for (index, (period_us, cells_per_slot)) in (0..).zip([(500, 3), (2_000, 7), (1_000, 5)]) {
        let network = Arc::make_mut(&mut harness.network);
        network.links[0].schedules = [Schedule { period_us, cells_per_slot, ..SCHEDULE }; 2];
        let private_key = crate::harness::create_private_key(10 + index);
        network.relays[0].public_key = private_key.to_public_key();
        harness.nodes[0].exchange.add_private_key(private_key);
        for node in &mut harness.nodes {
            node.exchange.handle_network(harness.network.clone());
        }
        let bound_ns = harness.send_stream(&[0, 1], 0..500, 2 * MS);
        harness.assert_delivered(1, 500, bound_ns);
    }
    for statistics in [harness.get_statistics(0, 1), harness.get_statistics(1, 0)] {
        assert!(statistics.handshakes >= 4, "{statistics:?}");
        assert_eq!((statistics.lost_cells, statistics.state), (0, LinkState::InService));
    }
}

#[test]
fn further_losses_on_an_ordered_line_delay_no_retransmission() {
    let mut network = create_line(2, Schedule::default(), 1_000_000_000);
    network.links[0].latency_ns = 20 * MS;
    network.links[0].min_latency_ns = 0;
    let mut harness = Harness::new(network);
    for sender in 0..2 {
        let channel = harness.get_channel(sender, 1 - sender);
        (channel.extra_latency_ns, channel.loss_rate) = (-19 * MS as i64, 0.02);
    }
    harness.run_for(2_000 * MS);
    harness.send_stream(&[0, 1], 0..2_000, MS);
    harness.assert_delivered(1, 2_000, 15 * MS);
}

#[test]
fn line_that_starts_to_reorder_after_a_loss_loses_few_cells() {
    let mut harness = connect_reordering_line(SCHEDULE, 0);
    harness.get_channel(0, 1).loss_rate = 0.02;
    harness.run_for(500 * MS);
    let channel = harness.get_channel(0, 1);
    (channel.loss_rate, channel.reordering_ns) = (0.0, 4 * MS);
    harness.run_for(50 * MS);
    let lost_count = harness.get_statistics(1, 0).lost_cells;
    let bound_ns = harness.send_stream(&[0, 1], 0..500, MS);
    harness.assert_delivered(1, 500, bound_ns);
    assert_eq!(harness.get_statistics(1, 0).lost_cells, lost_count);
    assert!(harness.nodes[1].state_changes.is_empty());
}
