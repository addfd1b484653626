//! The flood of spare copies, and its limits.

use flatwire_model::*;

use crate::harness::*;

const PLANE_COUNT: usize = 3;
const BODY_BYTES: usize = 160;

fn add_relays(network: &mut Network, relay_count: usize) {
    for index in 0..relay_count {
        network.add_relay(&format!("r{index}"), SiteId(0)).unwrap();
        network.relays[index].public_key = create_private_key(index).to_public_key();
    }
}

fn add_link(network: &mut Network, relays: [usize; 2]) {
    network.add_link(Link::new(relays.map(RelayId::from_index), LATENCY_NS, 100_000_000)).unwrap();
}

/// Creates four sites of three planes. Relay `3 * site + plane` is linked within its site and its plane.
fn create_ladder() -> Network {
    let mut network = Network::default();
    add_relays(&mut network, 4 * PLANE_COUNT);
    for relay in 0..network.relays.len() {
        let neighbors = (relay - relay % PLANE_COUNT..relay).chain(relay.checked_sub(PLANE_COUNT));
        neighbors.for_each(|neighbor| add_link(&mut network, [neighbor, relay]));
    }
    network
}

fn start_network(network: Network) -> Harness {
    let mut harness = Harness::new(network);
    harness.run_for(200 * MS);
    harness
}

fn create_header([egress, flood_egress]: [u16; 2]) -> CopyHeader {
    let flood_egress = Some(RelayId(flood_egress));
    CopyHeader { egress: RelayId(egress), priority: CopyPriority::Trip, flood_egress }
}

/// Floods one copy from relay 0, and returns the relays that pass it on, once for each delivery.
fn flood_copy(harness: &mut Harness, egresses: [u16; 2], max_age_ms: u64, tag: u64) -> Vec<usize> {
    harness.send_copy(create_header(egresses), max_age_ms, harness.create_body(tag, BODY_BYTES));
    harness.run_for(50 * MS);
    let counts = harness.nodes.iter_mut().map(|node| node.deliveries.drain(..).count());
    counts.enumerate().flat_map(|(relay, count)| std::iter::repeat_n(relay, count)).collect()
}

/// Returns the number of copies that each link direction has carried.
fn list_copy_counts(harness: &Harness) -> Vec<u64> {
    let directions = harness.network.links.iter().flat_map(|link| {
        let [a, b] = link.relays.map(RelayId::to_index);
        [(a, b), (b, a)]
    });
    directions.map(|(a, b)| harness.get_statistics(a, b).received_copies).collect()
}

#[test]
fn both_egresses_get_a_copy_once_and_no_link_carries_more_than_the_routed_and_one_flooded() {
    let mut harness = start_network(create_ladder());
    assert_eq!(flood_copy(&mut harness, [9, 10], 40, 1), [9, 10]);
    let counts = list_copy_counts(&harness);
    assert!(counts.iter().all(|&count| count <= 2), "{counts:?}");
    for plane in 0..PLANE_COUNT {
        assert!(harness.get_statistics(6 + plane, 3 + plane).received_copies > 0);
        assert_eq!(harness.get_statistics(3 + plane, 6 + plane).received_copies, 0);
    }
}

/// Only a path through all three planes remains, and the stalls are too short for a detour.
#[test]
fn stalls_on_every_plane_cost_only_the_changes_of_plane() {
    let mut harness = start_network(create_ladder());
    let mut measure_age_ns = |stalled_relays: &[usize], tag| {
        for &relay in stalled_relays {
            harness.nodes[relay].paused_until_ns = harness.now_ns + 30 * MS;
        }
        harness.send_copy(create_header([9, 9]), 40, harness.create_body(tag, BODY_BYTES));
        harness.run_for(100 * MS);
        harness.nodes[9].deliveries.pop().unwrap().true_age_ns
    };
    let direct_ns = measure_age_ns(&[], 1);
    let stalled_ns = measure_age_ns(&[3, 4, 6, 7], 2);
    assert!(stalled_ns <= direct_ns + 2 * (LATENCY_NS + 3 * MS / 2), "{direct_ns}, {stalled_ns}");
}

#[test]
fn flood_takes_no_link_that_is_too_slow_for_the_age_limit() {
    let mut network = create_ladder();
    let slow_link = network.find_direction(RelayId(5), RelayId(8)).unwrap().to_link();
    let link = &mut network.links[slow_link.to_index()];
    (link.latency_ns, link.min_latency_ns) = (20 * MS, 20 * MS);
    let mut harness = start_network(network);
    for (max_age_ms, expected_count) in [(20, 0), (40, 1)] {
        assert_eq!(flood_copy(&mut harness, [9, 9], max_age_ms, max_age_ms), [9]);
        assert_eq!(harness.get_statistics(8, 5).received_copies, expected_count);
    }
}

#[test]
fn flood_passes_no_stub_relay_and_follows_a_new_network_version() {
    let mut network = create_ladder();
    network.relays[5].transit = false;
    let mut harness = start_network(network.clone());
    assert_eq!(flood_copy(&mut harness, [9, 10], 40, 1), [9, 10]);
    assert!([2, 3, 4].iter().all(|&sender| harness.get_statistics(5, sender).received_copies == 0));

    network.relays[5].transit = true;
    let network = std::sync::Arc::new(network);
    harness.nodes.iter_mut().for_each(|node| node.exchange.handle_network(network.clone()));
    harness.run_for(10 * MS);
    assert_eq!(flood_copy(&mut harness, [9, 10], 40, 2), [9, 10]);
    assert_eq!(harness.get_statistics(8, 5).received_copies, 1);
}

#[test]
fn relay_floods_towards_an_egress_on_at_most_four_links() {
    let mut network = Network::default();
    add_relays(&mut network, 12);
    for relay in 2..12 {
        [0, 1].into_iter().for_each(|end| add_link(&mut network, [end, relay]));
    }
    let mut harness = start_network(network);
    assert_eq!(flood_copy(&mut harness, [1, 1], 40, 1), [1]);
    assert_eq!(list_copy_counts(&harness).iter().sum::<u64>(), 2 * 4);
}

/// The link from relay 0 to relay 2 is only in the flood's subgraph, and gets twice its capacity in copies.
#[test]
fn overloaded_flood_delays_no_other_record_and_keeps_its_queue_short() {
    let [without_flood, with_flood] = [0, 4].map(|copy_count| {
        let mut harness = start_network(create_ladder());
        let mut control_counts = Vec::new();
        for tag in 0..60 {
            for index in 0..copy_count {
                let body = harness.create_body(copy_count * tag + index, BODY_BYTES);
                harness.send_copy(create_header([9, 9]), 1_000, body);
            }
            harness.send_record(&[0, 2], 4 * MS, tag, 16 + tag as usize);
            harness.send_control(&[0, 2], ControlPriority::Telemetry, &[0; 150]);
            harness.run_for(MS);
            control_counts.push(harness.nodes[2].control_records.len());
        }
        let ages_ns = harness.nodes[2].deliveries.iter().map(|delivery| delivery.true_age_ns);
        (Vec::from_iter(ages_ns), control_counts, harness.get_statistics(0, 2))
    });
    assert_eq!((&with_flood.0, &with_flood.1), (&without_flood.0, &without_flood.1));
    let statistics = with_flood.2;
    assert!(statistics.copy_bytes > 10_000 && statistics.dropped_copies > 100, "{statistics:?}");
    assert!(statistics.queued_records < 32, "{statistics:?}");
}

/// Relays 2 to 4 are a slower way from relay 0 to relay 1, with too many hops for the flood.
#[test]
fn copies_beyond_the_capacity_of_their_path_take_another() {
    let mut network = Network::default();
    add_relays(&mut network, 5);
    [[0, 1], [0, 2], [2, 3], [3, 4], [4, 1]]
        .into_iter()
        .for_each(|ends| add_link(&mut network, ends));
    let mut harness = start_network(network);
    // The direct link carries 2.7 of these 4 copies a millisecond.
    for tag in 0..240 {
        harness.send_copy(create_header([1, 1]), 25, harness.create_body(tag, BODY_BYTES));
        harness.run_for(MS / 4);
    }
    harness.run_for(50 * MS);
    assert_eq!(harness.nodes[1].deliveries.len(), 240);
}

#[test]
fn link_with_a_backlog_sends_each_fragment_once_before_any_twice() {
    let mut harness = Harness::connect_line(3);
    for (tag, egress) in (0..8).flat_map(|tag| [(tag, 1), (tag, 2)]) {
        let mut body = harness.create_body(tag, BODY_BYTES);
        // The two seals of a fragment differ in their tags.
        body[BODY_BYTES - 1] = egress as u8 * 100 + tag as u8;
        harness.send_copy(create_header([egress, egress]), 40, body);
    }
    harness.verifies_bodies = false;
    harness.run_for(50 * MS);
    let [first, second] = [1, 2].map(|relay| {
        Vec::from_iter(harness.nodes[relay].deliveries.iter().map(|delivery| delivery.true_age_ns))
    });
    assert_eq!([first.len(), second.len()], [8, 8]);
    assert!(first[7] + LATENCY_NS < second[0], "{first:?}, {second:?}");
}

fn send_optional_copy(harness: &mut Harness, egress: u16, body: RecordBody) {
    let header = CopyHeader { priority: CopyPriority::Optional, ..create_header([egress; 2]) };
    harness.send_copy(header, 40, body);
}

#[test]
fn flood_of_alarms_delays_that_of_a_trip_by_at_most_the_copy_in_progress() {
    let [without_alarms, with_alarms] = [0, 8].map(|alarm_count| {
        let mut harness = start_network(create_ladder());
        // Only the flood reaches the egress without a wait for the routed copy's detour.
        harness.nodes[3].paused_until_ns = harness.now_ns + 40 * MS;
        for tag in 1..=alarm_count {
            let body = harness.create_body(tag, BODY_BYTES);
            send_optional_copy(&mut harness, 9, body);
        }
        harness.send_copy(create_header([9, 9]), 40, harness.create_body(0, BODY_BYTES));
        harness.run_for(50 * MS);
        let deliveries = &harness.nodes[9].deliveries;
        assert_eq!((deliveries.len() as u64, deliveries[0].tag), (1 + alarm_count, 0));
        deliveries[0].true_age_ns
    });
    assert!(with_alarms <= without_alarms + MS, "{without_alarms}, {with_alarms}");
}

#[test]
fn egress_opens_at_most_4_optional_copies_a_millisecond() {
    let schedule = Schedule { cell_bytes: 1_472, ..Schedule::default() };
    let mut harness = Harness::connect_network(create_line(2, schedule, 100_000_000));
    for tag in 0..700 {
        let body = harness.create_body(tag, 17);
        send_optional_copy(&mut harness, 1, body);
        harness.run_for(MS / 7);
    }
    harness.run_for(10 * MS);
    assert_eq!(harness.get_statistics(1, 0).received_copies, 700);
    assert!((450..=64 + 404).contains(&harness.nodes[1].deliveries.len()));
}
