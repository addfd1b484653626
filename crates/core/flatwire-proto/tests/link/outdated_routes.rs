//! Relays 0 to 2 of a line have old disks, and run a released route from 0 to 2. Relay 3 is current.

use flatwire_model::{Link, RelayId, Schedule};
use flatwire_proto::ForwarderCommand::{AnnounceRevision, SetRouteSource};
use flatwire_proto::RouteSource;

use crate::harness::{Harness, LATENCY_NS, MS, create_line, create_private_key};

const OLD_REVISION: u32 = 2;
const RELEASED_ROUTE: [usize; 3] = [0, 1, 2];
/// Each of these enters at relay 3, and shares a link with the released route.
const CURRENT_ROUTES: [(usize, &[usize]); 2] = [(0, &[3, 0, 1, 2]), (1, &[3, 1, 2])];
const BURST_RECORD_COUNT: u64 = 150;

/// Links relay 3 to `entry_relay`. No relay has announced the later revision yet.
fn connect_old_relays(entry_relay: usize) -> Harness {
    let mut network = create_line(3, Schedule::default(), 100_000_000);
    let relay = network.add_relay("r3", network.relays[0].site).unwrap();
    network.relays[3].public_key = create_private_key(3).to_public_key();
    let link = Link::new([relay, RelayId::from_index(entry_relay)], LATENCY_NS, 100_000_000);
    network.add_link(Link { schedules: [Schedule::default(); 2], ..link }).unwrap();
    let mut harness = Harness::new(network);
    for relay in RELEASED_ROUTE {
        harness.send_command(relay, AnnounceRevision(OLD_REVISION));
        harness.send_command(relay, SetRouteSource(RouteSource::Stored { revision: OLD_REVISION }));
    }
    harness.run_for(200 * MS);
    harness
}

/// Sends far more on the released route than its links carry within its budgets.
fn send_burst(harness: &mut Harness) {
    for tag in 0..BURST_RECORD_COUNT {
        harness.send_record(&RELEASED_ROUTE, 2 * MS, 100 + tag, 300);
    }
}

/// Returns whether a record on `route` meets its bound. The burst must arrive in any case.
fn meets_bound(harness: &mut Harness, route: &[usize]) -> bool {
    let bound_ns = harness.send_record(route, 2 * MS, 0, 300);
    harness.run_for(1_000 * MS);
    let deliveries = std::mem::take(&mut harness.nodes[2].deliveries);
    assert_eq!(deliveries.len() as u64, BURST_RECORD_COUNT + 1);
    deliveries.iter().any(|delivery| delivery.tag == 0 && delivery.reported_age_ns <= bound_ns)
}

#[test]
fn released_route_delays_no_flow_although_all_its_relays_are_old() {
    let sources = [RouteSource::Leader, RouteSource::Stored { revision: OLD_REVISION + 1 }];
    for (entry_relay, route) in CURRENT_ROUTES {
        for source in sources {
            // The burst is queued before any relay of its route can know of the later revision.
            let mut harness = connect_old_relays(entry_relay);
            send_burst(&mut harness);
            harness.send_command(3, AnnounceRevision(OLD_REVISION + 1));
            harness.send_command(3, SetRouteSource(source));
            harness.run_for(2 * MS);
            assert!(meets_bound(&mut harness, route), "{route:?}, {source:?}");
            send_burst(&mut harness);
            harness.run_for(4 * MS);
            assert!(meets_bound(&mut harness, route), "{route:?}, {source:?}");
        }
    }
}

#[test]
fn stored_route_keeps_its_priority_while_no_later_revision_is_known() {
    let (entry_relay, route) = CURRENT_ROUTES[0];
    let mut harness = connect_old_relays(entry_relay);
    let bound_ns = harness.send_stream(&RELEASED_ROUTE, 0..100, MS);
    harness.assert_delivered(2, 100, bound_ns);
    assert_eq!(
        harness.get_statistics(0, 1).spare_bytes + harness.get_statistics(1, 2).spare_bytes,
        0
    );
    send_burst(&mut harness);
    assert!(!meets_bound(&mut harness, route));
}

#[test]
fn outdated_record_stays_spare_on_every_hop_until_its_ingress_has_caught_up() {
    let mut harness = connect_old_relays(0);
    harness.send_command(3, AnnounceRevision(OLD_REVISION + 1));
    harness.run_for(20 * MS);
    for revision in [OLD_REVISION, OLD_REVISION + 1] {
        harness.send_command(0, SetRouteSource(RouteSource::Stored { revision }));
        let bound_ns = harness.send_stream(&RELEASED_ROUTE, 0..100, MS);
        harness.assert_delivered(2, 100, bound_ns);
        for statistics in [harness.get_statistics(0, 1), harness.get_statistics(1, 2)] {
            assert_eq!(statistics.overdue_records, 100);
            assert_eq!(statistics.guaranteed_bytes > 0, revision > OLD_REVISION);
        }
    }
}

#[test]
#[should_panic(expected = "known issue K21")]
fn revision_that_no_version_has_demotes_no_stored_route() {
    let mut harness = connect_old_relays(0);
    harness.send_command(3, AnnounceRevision(u32::MAX));
    harness.run_for(20 * MS);
    let bound_ns = harness.send_stream(&RELEASED_ROUTE, 0..100, MS);
    harness.assert_delivered(2, 100, bound_ns);
    assert_eq!(harness.get_statistics(0, 1).spare_bytes, 0, "known issue K21");
}

#[test]
fn false_revision_ends_with_its_origin() {
    for is_restarted in [false, true] {
        let mut harness = connect_old_relays(0);
        harness.send_command(3, AnnounceRevision(u32::MAX));
        harness.run_for(20 * MS);
        match is_restarted {
            true => harness.restart_relay(3),
            false => harness.get_channel(3, 0).loss_rate = 1.0,
        }
        harness.run_for(500 * MS);
        let bound_ns = harness.send_stream(&RELEASED_ROUTE, 0..100, MS);
        harness.assert_delivered(2, 100, bound_ns);
        for statistics in [harness.get_statistics(0, 1), harness.get_statistics(1, 2)] {
            assert_eq!(statistics.spare_bytes, 0);
        }
    }
}
