//! The flood of spare copies, and its limits.

use flatwire_model::*;
use flatwire_proto::ForwarderCommand;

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

fn create_header(hop_limit: u8) -> CopyHeader {
    CopyHeader { egress: RelayId(2), hop_limit, is_trip: true }
}

/// Sends a copy from relay 0.
fn send_copy(harness: &mut Harness, header: CopyHeader, max_age_ms: u64, body: RecordBody) {
    let origin_ns = harness.nodes[0].to_local_ns(harness.now_ns);
    let record = OutboundRecord::Copy { header, origin_ns, max_age_ns: max_age_ms * MS, body };
    harness.nodes[0].forwarder.handle_command(origin_ns, ForwarderCommand::Send(record));
}

/// Sends a copy whose body is only its time and `tag`, so that each is distinct in the duplicate table.
fn send_short_copy(harness: &mut Harness, header: CopyHeader, tag: u64) {
    let body = harness.create_body(tag, 17);
    send_copy(harness, header, 1_000, body);
}

fn take_tags(harness: &mut Harness) -> Vec<u64> {
    harness.run_for(50 * MS);
    harness.nodes[2].deliveries.drain(..).map(|delivery| delivery.tag).collect()
}

#[test]
fn copy_takes_the_paths_within_its_hop_limit_and_arrives_once() {
    let mut harness = start_network(create_ring());
    for (tag, hop_limit, expected_counts) in [(1, 2, [1, 0]), (2, 3, [2, 1]), (3, 31, [3, 2])] {
        send_short_copy(&mut harness, create_header(hop_limit), tag);
        assert_eq!(take_tags(&mut harness), [tag]);
        let counts = [1, 4].map(|neighbor| harness.get_statistics(2, neighbor).received_copies);
        assert_eq!(counts, expected_counts);
    }
    harness.get_channel(1, 2).loss_rate = 1.0;
    send_short_copy(&mut harness, create_header(3), 4);
    assert_eq!(take_tags(&mut harness), [4]);
}

#[test]
fn relay_forwards_a_copy_on_at_most_four_links() {
    let mut network = create_line(3, Schedule::default(), 100_000_000);
    for index in 3..9 {
        let relay = network.add_relay(&format!("r{index}"), SiteId(0)).unwrap();
        network.relays[index].public_key = create_private_key(index).to_public_key();
        for end in [0, 2].map(RelayId) {
            network.add_link(Link::new([end, relay], LATENCY_NS, 100_000_000)).unwrap();
        }
    }
    let mut harness = start_network(network);
    send_short_copy(&mut harness, create_header(31), 1);
    assert_eq!(take_tags(&mut harness), [1]);
    let counts =
        [1, 3, 4, 5, 6, 7, 8].map(|relay| harness.get_statistics(relay, 0).received_copies);
    assert_eq!(counts.iter().sum::<u64>(), 4);
}

#[test]
fn copy_avoids_stub_relays_and_unknown_egresses() {
    let mut network = create_ring();
    network.relays[4].transit = false;
    let mut harness = start_network(network);
    send_short_copy(&mut harness, create_header(31), 1);
    send_short_copy(&mut harness, CopyHeader { egress: RelayId(4_000), ..create_header(31) }, 2);
    assert_eq!(take_tags(&mut harness), [1]);
    assert_eq!(harness.get_statistics(0, 3).copy_bytes, 0);
}

#[test]
fn duplicate_table_never_suppresses_a_guaranteed_record() {
    let mut harness = Harness::connect_line(3);
    let body = harness.create_body(7, BODY_BYTES);
    send_copy(&mut harness, create_header(2), 40, body);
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
    // Bodies with one tag end in the same bytes. The first copy expires at relay 1 or at the egress.
    for (tag, first_max_age_ms, second_hop_limit) in [(7, 2, 2), (8, 4, 3)] {
        let body = harness.create_body(tag, BODY_BYTES);
        send_copy(&mut harness, create_header(2), first_max_age_ms, body);
        assert!(take_tags(&mut harness).is_empty());
        let body = harness.create_body(tag, BODY_BYTES);
        send_copy(&mut harness, create_header(second_hop_limit), 40, body);
        assert_eq!(take_tags(&mut harness), [tag]);
    }
}

/// Guaranteed records, their retransmissions and control records beyond their share fill most cells.
#[test]
fn flood_of_copies_changes_no_other_arrival() {
    let [without_copies, with_copies] = [0, 50].map(|copy_count| {
        let mut harness = Harness::connect_line(3);
        harness.get_channel(0, 1).loss_rate = 0.05;
        let mut control_counts = Vec::new();
        for tag in 0..300 {
            for index in 0..copy_count {
                let body = harness.create_body(FIRST_COPY_TAG + index, 200);
                send_copy(&mut harness, create_header(2), 40, body);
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
    assert_eq!((with_copies.0, with_copies.1), (without_copies.0, without_copies.1));
    assert_eq!(with_copies.2.dropped_records, 0);
}

#[test]
fn slot_and_queue_limit_the_copies_and_trips_go_first() {
    let schedule = Schedule { cell_bytes: 1_472, ..Schedule::default() };
    let mut harness = Harness::connect_network(create_line(3, schedule, 100_000_000));
    for tag in 0..1_000 {
        send_short_copy(&mut harness, CopyHeader { is_trip: false, ..create_header(2) }, tag);
    }
    send_short_copy(&mut harness, create_header(2), 1_000);
    assert_eq!(harness.get_statistics(0, 1).dropped_copies, 1_000 - 256);
    harness.run_for(12 * MS);
    assert!((72..=80).contains(&harness.get_statistics(1, 0).received_copies));
    assert_eq!(harness.nodes[2].deliveries[0].tag, 1_000);
}
