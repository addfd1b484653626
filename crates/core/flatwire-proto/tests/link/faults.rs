//! Links under loss, delay, drift, pauses and restarts. The harness checks every reported age.

use flatwire_model::{ControlPriority, Schedule};
use flatwire_proto::LinkState;

use crate::harness::{Harness, LATENCY_NS, MS, create_line};

#[test]
fn lost_cells_are_retransmitted_without_duplicates() {
    let mut harness = Harness::connect_line(9);
    for relay in 0..8 {
        harness.get_channel(relay, relay + 1).loss_rate = 0.01;
        harness.get_channel(relay + 1, relay).loss_rate = 0.01;
    }
    let relays = Vec::from_iter(0..9);
    (0..500).for_each(|_| harness.send_control(&relays, ControlPriority::Setup, &[1; 200]));
    let bound_ns = harness.send_stream(&relays, 0..3_000, MS);
    harness.assert_delivered(8, 3_000, bound_ns);
    assert_eq!(harness.nodes[8].control_records.len(), 500);
    assert!(harness.get_statistics(3, 4).retransmitted_records > 10);
    assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()));
}

#[test]
fn heavy_loss_takes_a_link_out_of_service_until_it_ends() {
    let mut harness = Harness::connect_line(2);
    harness.get_channel(0, 1).loss_rate = 0.5;
    harness.run_for(1_000 * MS);
    assert_eq!(harness.get_statistics(1, 0).state, LinkState::HighLoss);
    harness.get_channel(0, 1).loss_rate = 0.0;
    harness.run_for(1_100 * MS);
    harness.assert_in_service(0, 1);
}

#[test]
fn opposite_clock_drifts_keep_the_bound() {
    let mut harness = Harness::new(create_line(4, Schedule::default(), 100_000_000));
    for (node, drift_ppm) in harness.nodes.iter_mut().zip([100, -100, 100, -100]) {
        node.drift_ppm = drift_ppm;
    }
    harness.run_for(200 * MS);
    let bound_ns = harness.send_stream(&[0, 1, 2, 3], 0..2_000, 10 * MS);
    harness.assert_delivered(3, 2_000, bound_ns);
    assert!(
        harness.nodes.iter().flat_map(|node| &node.state_changes).all(|change| change.0 < 200 * MS)
    );
}

#[test]
fn slowly_added_latency_is_not_mistaken_for_drift() {
    // In the second case the link is faster than declared, so the round-trip limit has slack.
    for initial_ns in [0, -(LATENCY_NS as i64) * 3 / 4] {
        let mut harness = Harness::new(create_line(2, Schedule::default(), 100_000_000));
        harness.get_channel(0, 1).extra_latency_ns = initial_ns;
        harness.get_channel(1, 0).extra_latency_ns = initial_ns;
        harness.run_for(200 * MS);
        for tag in 0..400 {
            harness.get_channel(0, 1).extra_latency_ns += 10_000;
            harness.send_stream(&[0, 1], tag..tag + 1, 100 * MS);
        }
        harness.assert_delivered(1, 400, 10 * MS);
        assert_eq!(harness.get_statistics(0, 1).state, LinkState::HighLatency);
        harness.get_channel(0, 1).extra_latency_ns = initial_ns;
        harness.run_for(200 * MS);
        harness.assert_in_service(0, 1);
    }
}

#[test]
fn one_way_loss_is_seen_at_both_ends_and_spares_the_other_direction() {
    for (sender, receiver) in [(0, 1), (1, 0)] {
        let mut harness = Harness::connect_line(2);
        harness.get_channel(receiver, sender).loss_rate = 1.0;
        harness.run_for(115 * MS);
        assert_eq!(harness.get_statistics(sender, receiver).state, LinkState::Silent);
        assert_eq!(harness.get_statistics(receiver, sender).state, LinkState::OneWay);
        harness.send_stream(&[sender, receiver], 0..2_000, MS);
        harness.get_channel(receiver, sender).loss_rate = 0.0;
        let bound_ns = harness.send_stream(&[sender, receiver], 2_000..2_200, MS);
        harness.assert_in_service(0, 1);
        harness.assert_delivered(receiver, 2_200, bound_ns);
    }
}

#[test]
fn a_flapping_link_is_held_down() {
    let mut harness = Harness::connect_line(2);
    for loss_rate in [1.0, 0.0].repeat(20) {
        harness.get_channel(0, 1).loss_rate = loss_rate;
        harness.get_channel(1, 0).loss_rate = loss_rate;
        harness.run_for(150 * MS);
    }
    let recoveries =
        harness.nodes[0].state_changes.iter().filter(|change| change.1.is_in_service());
    assert_eq!(recoveries.count(), 2);
    harness.run_for(200 * MS);
    harness.assert_in_service(0, 1);
}

#[test]
fn short_stalls_change_no_link_state() {
    let mut harness = Harness::connect_line(3);
    for round in 0..30 {
        harness.nodes[round % 3].paused_until_ns = harness.now_ns + 80 * MS;
        harness.run_for(100 * MS);
    }
    assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()));
}

#[test]
fn a_paused_relay_never_makes_a_record_look_fresh() {
    for (relay, is_clock_frozen) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut harness = Harness::connect_line(3);
        harness.nodes[relay].paused_until_ns = harness.now_ns + 300 * MS;
        let first_tag = if is_clock_frozen { 0 } else { 300 };
        if is_clock_frozen {
            harness.nodes[relay].clock_offset_ns -= 300 * MS;
            harness.run_for(290 * MS);
        }
        harness.send_stream(&[0, 1, 2], 0..first_tag + 100, MS);
        harness.assert_delivered(2, first_tag + 100, u64::MAX);
        let bound_ns = harness.send_stream(&[0, 1, 2], 0..100, MS);
        harness.assert_delivered(2, 100, bound_ns);
        harness.assert_in_service(1, 2);
    }
}

#[test]
fn a_restarted_relay_forwards_again() {
    for (relay, downtime_ns) in [(0, 0), (1, 0), (2, 0), (1, 1_000 * MS)] {
        let mut harness = Harness::connect_line(3);
        harness.nodes[relay].paused_until_ns = harness.now_ns + downtime_ns + 1;
        harness.run_for(downtime_ns);
        harness.restart_relay(relay);
        harness.run_for(170 * MS);
        let bound_ns = harness.send_stream(&[0, 1, 2], 0..100, MS);
        harness.assert_delivered(2, 100, bound_ns);
        harness.assert_in_service(0, 1);
        harness.assert_in_service(1, 2);
    }
}

#[test]
fn links_connect_despite_loss_and_repeated_restarts() {
    let mut harness = Harness::connect_line(2);
    harness.get_channel(0, 1).loss_rate = 0.1;
    harness.get_channel(1, 0).loss_rate = 0.1;
    for round in 0..40 {
        harness.restart_relay(round % 2);
        harness.run_for(round as u64 * 4 * MS);
        harness.restart_relay(round / 2 % 2);
        harness.run_for(800 * MS);
        harness.assert_in_service(0, 1);
    }
}

#[test]
fn delayed_first_cells_never_make_a_record_look_fresh() {
    let mut harness = Harness::new(create_line(2, Schedule::default(), 100_000_000));
    // The round trip looks as declared, although the forward cells are 1.9 ms late.
    harness.get_channel(0, 1).extra_latency_ns = 1_900_000;
    harness.get_channel(1, 0).extra_latency_ns = -1_900_000;
    let mut tag = 0;
    while harness.get_statistics(1, 0).received_cells < 10 {
        harness.send_stream(&[0, 1], tag..tag + 1, MS);
        tag += 1;
    }
    // A step would reorder cells.
    for extra_latency_ns in [1_300_000, 700_000, 100_000, 0] {
        harness.get_channel(0, 1).extra_latency_ns = extra_latency_ns;
        harness.run_for(MS);
    }
    harness.assert_delivered(1, tag, 100 * MS);
}

#[test]
fn a_restarted_neighbor_connects_while_guaranteed_traffic_never_pauses() {
    for (sender, receiver) in [(0, 1), (1, 0)] {
        let mut harness = Harness::connect_line(2);
        harness.restart_relay(receiver);
        harness.send_stream(&[sender, receiver], 0..1_200, MS / 4);
        harness.assert_in_service(0, 1);
    }
}

#[test]
fn link_with_a_long_period_stays_in_service() {
    for periods_us in [[200_000, 1_000], [101_000, 10_000], [200_000, 200_000], [1_000_000, 1_000]]
    {
        let mut network = create_line(2, Schedule::default(), 100_000_000);
        network.links[0].schedules =
            periods_us.map(|period_us| Schedule { period_us, ..Schedule::default() });
        let mut harness = Harness::new(network);
        harness.run_for(30_000 * MS);
        harness.assert_in_service(0, 1);
        harness.nodes.iter_mut().for_each(|node| node.state_changes.clear());
        harness.run_for(10_000 * MS);
        assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()), "{periods_us:?}");
    }
}
