//! The routing of spare copies, and its limits.

use std::collections::BTreeMap;

use flatwire_model::*;

use crate::harness::*;

const BODY_BYTES: usize = 64;
const FIRST_COPY_TAG: u64 = 1_000;

/// Creates the line 0 - 1 - 2 and the detour 0 - 3 - 4 - 2.
fn create_ring() -> Network {
    let mut network = create_line(3, Schedule::default(), 100_000_000);
    for index in [3, 4] {
        network.add_relay(&format!("r{index}"), SiteId(0)).unwrap();
        network.relays[index].public_key = create_private_key(index).to_public_key();
    }
    for relays in [[0, 3], [3, 4], [4, 2]] {
        network.add_link(Link::new(relays.map(RelayId), LATENCY_NS, 100_000_000)).unwrap();
    }
    network
}

fn start_network(network: Network) -> Harness {
    let mut harness = Harness::new(network);
    harness.run_for(200 * MS);
    harness
}

const HEADER: CopyHeader =
    CopyHeader { egress: RelayId(2), priority: CopyPriority::Trip, flood_egress: None };

/// Sends a copy whose body is only its time and `tag`, so that each is distinct in the duplicate table.
fn send_short_copy(harness: &mut Harness, header: CopyHeader, tag: u64) {
    harness.send_copy(header, 1_000, harness.create_body(tag, 17));
}

fn take_tags(harness: &mut Harness) -> Vec<u64> {
    harness.run_for(50 * MS);
    harness.nodes[2].deliveries.drain(..).map(|delivery| delivery.tag).collect()
}

#[test]
fn copy_takes_one_shortest_path_and_a_detour_only_while_that_is_blocked() {
    let mut harness = start_network(create_ring());
    for (tag, loss_rate, expected_counts) in [(1, 0.0, [1, 0]), (2, 1.0, [1, 1]), (3, 0.0, [2, 1])]
    {
        harness.get_channel(1, 2).loss_rate = loss_rate;
        harness.run_for(20 * MS);
        send_short_copy(&mut harness, HEADER, tag);
        assert_eq!(take_tags(&mut harness), [tag]);
        let counts = [1, 4].map(|neighbor| harness.get_statistics(2, neighbor).received_copies);
        assert_eq!(counts, expected_counts);
    }
}

#[test]
fn copies_in_flight_survive_each_failure_of_their_path_and_arrive_once() {
    let failures: [fn(&mut Harness); 4] = [
        |harness| harness.get_channel(0, 1).loss_rate = 1.0,
        |harness| harness.get_channel(1, 2).loss_rate = 1.0,
        |harness| {
            [(1, 2), (2, 1)]
                .into_iter()
                .for_each(|(a, b)| harness.get_channel(a, b).loss_rate = 1.0)
        },
        |harness| harness.nodes[1].paused_until_ns = harness.now_ns + 45 * MS,
    ];
    for (index, inject_failure) in failures.into_iter().enumerate() {
        let mut harness = start_network(create_ring());
        for tag in 0..40 {
            if tag == 20 {
                inject_failure(&mut harness);
            }
            harness.send_copy(HEADER, 38, harness.create_body(tag, 17));
            harness.run_for(MS);
        }
        let mut tags = take_tags(&mut harness);
        tags.sort_unstable();
        assert_eq!(tags, Vec::from_iter(0..40), "failure {index}");
    }
}

#[test]
fn lost_copies_are_retransmitted() {
    let mut harness = Harness::connect_line(3);
    harness.get_channel(0, 1).loss_rate = 0.02;
    for tag in 0..300 {
        send_short_copy(&mut harness, HEADER, tag);
        harness.run_for(MS);
    }
    assert_eq!(take_tags(&mut harness).len(), 300);
    assert!(harness.get_statistics(1, 0).lost_cells > 2);
}

#[test]
fn copy_takes_one_way_around_a_relay_that_has_failed() {
    let mut network = create_ring();
    // Relay 1 has a second link from relay 0, through relay 5, which is faster than the detour.
    let relay = network.add_relay("r5", SiteId(0)).unwrap();
    network.relays[5].public_key = create_private_key(5).to_public_key();
    for end in [0, 1].map(RelayId) {
        network.add_link(Link::new([end, relay], LATENCY_NS, 100_000_000)).unwrap();
    }
    network.links[3].latency_ns = 15 * MS;
    let mut harness = start_network(network);
    harness.nodes[1].paused_until_ns = u64::MAX / 2;
    harness.run_for(20 * MS);
    send_short_copy(&mut harness, HEADER, 1);
    assert_eq!(take_tags(&mut harness), [1]);
    let counts =
        [(5, 0), (0, 5), (3, 0)].map(|(a, b)| harness.get_statistics(a, b).received_copies);
    assert_eq!(counts, [1, 1, 1]);
}

#[test]
fn copy_avoids_stub_relays_and_unknown_egresses() {
    let mut network = create_ring();
    network.relays[4].transit = false;
    let mut harness = start_network(network);
    harness.get_channel(1, 0).loss_rate = 1.0;
    harness.run_for(20 * MS);
    send_short_copy(&mut harness, HEADER, 1);
    send_short_copy(&mut harness, CopyHeader { egress: RelayId(4_000), ..HEADER }, 2);
    assert_eq!(take_tags(&mut harness), [1]);
    assert_eq!(harness.get_statistics(0, 3).copy_bytes, 0);
}

#[test]
fn duplicate_table_never_suppresses_a_guaranteed_record() {
    let mut harness = Harness::connect_line(3);
    let body = harness.create_body(7, BODY_BYTES);
    harness.send_copy(HEADER, 40, body);
    assert_eq!(take_tags(&mut harness), [7]);
    // These end in the same bytes as the copy, which is all that the table compares.
    for _ in 0..2 {
        harness.send_record(&[0, 1, 2], 4 * MS, 7, BODY_BYTES);
        assert_eq!(take_tags(&mut harness), [7]);
    }
}

#[test]
fn copy_that_looks_too_old_suppresses_no_other() {
    let mut harness = start_network(create_ring());
    // Bodies with one tag end in the same bytes. The first copy expires at relay 1, or at the egress
    // while the second avoids relay 1.
    for (tag, first_max_age_ms, second_loss_rate) in [(7, 2, 0.0), (8, 4, 1.0)] {
        harness.send_copy(HEADER, first_max_age_ms, harness.create_body(tag, BODY_BYTES));
        assert!(take_tags(&mut harness).is_empty());
        harness.get_channel(0, 1).loss_rate = second_loss_rate;
        harness.send_copy(HEADER, 40, harness.create_body(tag, BODY_BYTES));
        assert_eq!(take_tags(&mut harness), [tag]);
    }
}

#[test]
fn egress_drops_a_copy_that_follows_its_booked_record() {
    let mut harness = Harness::connect_line(3);
    harness.send_record(&[0, 1, 2], 4 * MS, 7, BODY_BYTES);
    harness.send_copy(HEADER, 40, harness.create_body(7, BODY_BYTES));
    harness.run_for(MS);
    harness.send_copy(HEADER, 40, harness.create_body(8, BODY_BYTES));
    assert_eq!(take_tags(&mut harness), [7, 8]);
    assert_eq!(harness.get_statistics(2, 1).received_copies, 2);
}

/// Guaranteed records, their retransmissions and control records beyond their share fill most cells.
/// Copies of trips may delay only those control records.
#[test]
fn flood_of_copies_changes_no_other_arrival() {
    let loads = [(0, CopyPriority::Other), (50, CopyPriority::Other), (50, CopyPriority::Trip)];
    let [without_copies, with_copies, with_trip_copies] = loads.map(|(copy_count, priority)| {
        let mut harness = Harness::connect_line(3);
        harness.get_channel(0, 1).loss_rate = 0.05;
        let mut control_counts = Vec::new();
        for tag in 0..300 {
            for index in 0..copy_count {
                let body = harness.create_body(FIRST_COPY_TAG + index, 200);
                harness.send_copy(CopyHeader { priority, ..HEADER }, 40, body);
            }
            harness.send_record(&[0, 1, 2], 4 * MS, tag, 16 + tag as usize % 250);
            harness.send_control(&[0, 1, 2], ControlPriority::Telemetry, &[0; 150]);
            harness.run_for(MS);
            control_counts.push(harness.nodes[2].control_records.len());
        }
        let deliveries =
            harness.nodes[2].deliveries.iter().filter(|delivery| delivery.tag < FIRST_COPY_TAG);
        let ages_ns =
            Vec::from_iter(deliveries.map(|delivery| (delivery.tag, delivery.true_age_ns)));
        (ages_ns, control_counts, harness.get_statistics(0, 1))
    });
    assert!(with_copies.2.copy_bytes > 10_000 && with_copies.2.dropped_copies > 10_000);
    assert!(with_copies.0.len() > 280 && with_copies.2.retransmitted_records > 0);
    assert!(with_trip_copies.2.copy_bytes > 10_000 && with_trip_copies.2.dropped_records == 0);
    // A delayed control record leaves its share of the next link to the others, which may then be earlier.
    assert_eq!(with_trip_copies.0.len(), without_copies.0.len());
    let [actual, expected] = [&with_trip_copies.0, &without_copies.0]
        .map(|ages_ns| BTreeMap::from_iter(ages_ns.clone()));
    for (actual, expected) in actual.into_iter().zip(expected) {
        assert!(actual.0 == expected.0 && actual.1 <= expected.1, "{actual:?}, {expected:?}");
    }
    assert_eq!((with_copies.0, with_copies.1), (without_copies.0, without_copies.1));
    assert_eq!(with_copies.2.dropped_records, 0);
}

#[test]
fn slot_and_queue_limit_the_copies_and_trips_go_first() {
    let schedule = Schedule { cell_bytes: 1_472, ..Schedule::default() };
    let mut harness = Harness::connect_network(create_line(3, schedule, 100_000_000));
    for tag in 0..1_000 {
        send_short_copy(&mut harness, CopyHeader { priority: CopyPriority::Other, ..HEADER }, tag);
    }
    send_short_copy(&mut harness, HEADER, 1_000);
    assert_eq!(harness.get_statistics(0, 1).dropped_copies, 1_000 - 256);
    harness.run_for(12 * MS);
    assert!((72..=80).contains(&harness.get_statistics(1, 0).received_copies));
    assert_eq!(harness.nodes[2].deliveries[0].tag, 1_000);
}

#[test]
fn copies_of_trips_leave_a_quarter_of_the_unreserved_space_to_control_records() {
    let mut harness = Harness::connect_line(3);
    let initial_bytes = harness.get_statistics(0, 1).control_bytes;
    for tag in 0..200 {
        harness.send_control(&[0, 1], ControlPriority::Telemetry, &[0; 150]);
        harness.send_copy(HEADER, 40, harness.create_body(tag, 200));
    }
    harness.run_for(20 * MS);
    let statistics = harness.get_statistics(0, 1);
    let share_bytes = Schedule::default().slot_control_bytes();
    let unreserved_bytes = 20 * (Schedule::default().slot_payload_bytes() - share_bytes);
    assert!(statistics.copy_bytes * 100 / unreserved_bytes >= 72);
    assert!(
        statistics.control_bytes - initial_bytes >= 20 * share_bytes + unreserved_bytes * 24 / 100
    );
}
