//! New routes for admitted flows.

use std::sync::Arc;

use flatwire_control::messages::OperationResult;
use flatwire_model::{
    EndpointId, FlowClass, FlowSpec, Grant, NS_PER_MS, NodeId, Protection, Refusal, RelayId,
};

use crate::harness::Cluster;
use crate::workload::*;

fn list_transit_relays(cluster: &Cluster, grant: &Grant) -> Vec<RelayId> {
    let hops = grant.iter_routes().flat_map(|route| route.iter_hops());
    hops.map(|hop| cluster.network.get_receiver(hop.direction))
        .filter(|relay| *relay != EGRESS)
        .collect()
}

#[tokio::test(start_paused = true)]
async fn crash_under_3000_flows_is_repaired_trips_first() {
    let mut cluster = start_cluster(8).await;
    let opens = (0..3_800).map(|index| {
        let class = if index % 10 == 9 { FlowClass::Trip } else { FlowClass::Alarm };
        create_open_with_spec(&index.to_string(), create_spec(class))
    });
    let results = cluster.run_operations(opens).await;
    let count_flows = |cluster: &Cluster, relay, last_class| {
        let grants = cluster.relays[&INGRESS].flows.values().map(|(grant, _)| grant);
        grants
            .filter(|grant| {
                grant.spec.class <= last_class
                    && list_transit_relays(cluster, grant).contains(&relay)
            })
            .count()
    };
    let crashed = RelayId(3);
    let affected_count = count_flows(&cluster, crashed, FlowClass::Other);
    assert!(affected_count >= 3_000, "only {affected_count} flows pass through the relay");
    cluster.crash_relay(crashed);
    cluster.wait_until(250, |cluster| count_flows(cluster, crashed, FlowClass::Trip) == 0).await;
    assert!(count_flows(&cluster, crashed, FlowClass::Other) > affected_count / 2);
    cluster.wait_until(750, |cluster| count_flows(cluster, crashed, FlowClass::Other) == 0).await;
    cluster.assert_converged(results.into_iter().map(expect_grant)).await;
    assert!(
        cluster.read_leader_records().iter().all(|record| record.grant.iter_routes().count() == 2)
    );
}

#[tokio::test(start_paused = true)]
async fn unprotected_flow_gets_a_new_route() {
    let mut cluster = start_cluster(9).await;
    let spec = FlowSpec { protection: Protection::None, ..create_spec(FlowClass::Telemetry) };
    let flow = expect_grant(cluster.run_operation(INGRESS, create_open_with_spec("a", spec)).await);
    let list_route =
        |cluster: &Cluster| list_transit_relays(cluster, &cluster.relays[&INGRESS].flows[&flow].0);
    let crashed = list_route(&cluster)[0];
    cluster.crash_relay(crashed);
    cluster.wait_until(250, |cluster| !list_route(cluster).contains(&crashed)).await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn admitted_flows_are_moved_to_make_room_for_a_trip() {
    assert_flows_are_moved(FlowClass::Trip, FlowClass::Trip).await;
}

#[tokio::test(start_paused = true)]
async fn admitted_flows_are_moved_to_make_room_for_an_alarm() {
    assert_flows_are_moved(FlowClass::Telemetry, FlowClass::Alarm).await;
}

async fn assert_flows_are_moved(admitted_class: FlowClass, new_class: FlowClass) {
    let mut cluster = Cluster::start(create_network(1, 1), 10).await;
    let spec = FlowSpec {
        destinations: vec![EndpointId(3)],
        message_interval_ns: 10 * NS_PER_MS,
        protection: Protection::None,
        ..create_spec(admitted_class)
    };
    // With the detours down, flows with long deadlines fill the direct link.
    let detours = [2, 4, 5].map(RelayId);
    detours.iter().for_each(|relay| cluster.crash_relay(*relay));
    cluster.advance_time(1_000).await;
    let opens = (0..50).map(|index| create_open_with_spec(&index.to_string(), spec.clone()));
    let results = cluster.run_operations(opens).await;
    assert!(matches!(results[49], OperationResult::Refused(Refusal::Capacity { .. })));
    detours.iter().for_each(|relay| cluster.start_relay(*relay));
    cluster.advance_time(2_000).await;

    // This deadline permits only the direct link.
    let urgent = |class| {
        create_open_with_spec(
            "urgent",
            FlowSpec { class, deadline_ns: 9 * NS_PER_MS, ..spec.clone() },
        )
    };
    let refused = cluster.run_operation(INGRESS, urgent(FlowClass::Control)).await;
    assert_eq!(refused, OperationResult::Refused(Refusal::Capacity { link: "r1>r3".into() }));
    let flow_count = cluster.read_leader_records().len();
    expect_grant(cluster.run_operation(INGRESS, urgent(new_class)).await);
    let installed = &cluster.relays[&INGRESS].flows;
    assert_eq!(installed.len(), flow_count + 1);
    assert!(installed.values().any(|(grant, _)| grant.version > 1));
}

#[tokio::test(start_paused = true)]
async fn open_is_searched_again_when_one_of_two_egresses_crashes() {
    let mut network = create_network(1, 64);
    let destination = network.add_endpoint("dual", &[RelayId(4), EGRESS]).unwrap();
    // The fastest route ends at relay 4.
    for link in network.links.iter_mut().filter(|link| link.relays.contains(&EGRESS)) {
        (link.latency_ns, link.min_latency_ns) = (2 * NS_PER_MS, 2 * NS_PER_MS);
    }
    let mut cluster = Cluster::start(network, 11).await;
    let spec = FlowSpec { destinations: vec![destination], ..create_spec(FlowClass::Trip) };
    cluster.partitioned.insert(NodeId::Relay(RelayId(4)));
    let unprotected = FlowSpec { protection: Protection::None, ..spec.clone() };
    let [protected_token, token] = [("a", spec), ("b", unprotected)]
        .map(|(name, spec)| cluster.submit_operation(INGRESS, create_open_with_spec(name, spec)));
    // The unprotected open first waits 500 ms for relay 4 to report its receiver.
    cluster.advance_time(600).await;
    assert_eq!(cluster.read_leader_records().len(), 2);
    assert!(cluster.results.is_empty() && cluster.relays[&INGRESS].flows.is_empty());
    // Nobody reports the link between the two crashed relays.
    [RelayId(4), RelayId(6)].into_iter().for_each(|relay| cluster.crash_relay(relay));
    cluster.wait_until(250, |cluster| cluster.results.contains_key(&token)).await;
    let flow = expect_grant(cluster.wait_for_result(token).await);
    assert!(
        cluster.relays[&INGRESS].flows[&flow]
            .0
            .iter_routes()
            .map(|route| route.egress)
            .eq([EGRESS])
    );
    let refusal = Refusal::HomeUnavailable { relay: "r4".into(), protection: Protection::Full };
    assert_eq!(cluster.wait_for_result(protected_token).await, OperationResult::Refused(refusal));
}

#[tokio::test(start_paused = true)]
async fn ingresses_are_prepared_before_a_live_route_is_replaced() {
    let (mut network, second_home) = (create_network(1, 64), RelayId(4));
    let destination = network.add_endpoint("dual", &[EGRESS, second_home]).unwrap();
    let mut cluster = Cluster::start(network, 12).await;
    let spec = FlowSpec { destinations: vec![destination], ..create_spec(FlowClass::Trip) };
    let flow = expect_grant(cluster.run_operation(INGRESS, create_open_with_spec("a", spec)).await);
    cluster.crash_relay(second_home);
    cluster.advance_time(2_000).await;
    let get_version = |cluster: &Cluster| cluster.relays[&INGRESS].flows[&flow].0.version;
    let version = get_version(&cluster);
    cluster.start_relay(second_home);
    cluster.wait_until(2_000, |cluster| get_version(cluster) > version).await;
    assert!(!cluster.relays[&INGRESS].flows[&flow].1);
    cluster.wait_until(250, |cluster| cluster.relays[&INGRESS].flows[&flow].1).await;
    assert!(cluster.relays[&second_home].flows.contains_key(&flow));
    cluster.assert_converged([flow]).await;
}

/// Nobody reports the links inside the crashed site, so it appears as the largest component.
#[tokio::test(start_paused = true)]
async fn flows_are_repaired_and_admitted_after_the_largest_site_crashes() {
    let (mut network, live_home) = (create_network(1, 64), RelayId(3));
    let destination = network.add_endpoint("dual", &[live_home, EGRESS]).unwrap();
    let mut cluster = Cluster::start(network, 13).await;
    let spec = FlowSpec { destinations: vec![destination], ..create_spec(FlowClass::Trip) };
    let open = |name| create_open_with_spec(name, spec.clone());
    let flow = expect_grant(cluster.run_operation(INGRESS, open("a")).await);
    (4..8).map(RelayId).for_each(|relay| cluster.crash_relay(relay));
    let is_repaired = |cluster: &Cluster| {
        let routes = cluster.relays[&INGRESS].flows[&flow].0.iter_routes();
        // The last is the standby route.
        routes.map(|route| route.egress).eq([live_home, live_home, EGRESS])
    };
    cluster.wait_until(250, is_repaired).await;
    let refusal = Refusal::HomeUnavailable { relay: "r5".into(), protection: Protection::Full };
    assert_eq!(cluster.run_operation(INGRESS, open("b")).await, OperationResult::Refused(refusal));
    let spec = FlowSpec { destinations: vec![EndpointId(live_home.0.into())], ..spec };
    expect_grant(cluster.run_operation(INGRESS, create_open_with_spec("c", spec)).await);
}

/// A longer partner needs smaller budgets on the surviving route first. The second step must wait
/// for the 22 ms of added uncertainty, but not for the hold time, which the bulk flow makes long.
#[tokio::test(start_paused = true)]
async fn repair_in_two_steps_does_not_wait_for_the_hold_time() {
    let mut network = create_network(1, 8);
    // Latency variation gives the detours more age uncertainty than the first routes allow for.
    for link in network.links.iter_mut().filter(|link| link.relays[1] == INGRESS) {
        link.latency_ns = 23 * NS_PER_MS;
    }
    let mut cluster = Cluster::start(network, 14).await;
    let spec = FlowSpec { destinations: vec![EndpointId(3)], ..create_spec(FlowClass::Trip) };
    let bulk = FlowSpec {
        class: FlowClass::Telemetry,
        deadline_ns: 1_000 * NS_PER_MS,
        max_message_bytes: 1_000,
        burst_messages: 1_000,
        protection: Protection::None,
        ..spec.clone()
    };
    let trips = (0..40).map(|index| {
        let deadline_ns = 93 * NS_PER_MS + index * NS_PER_MS / 2;
        create_open_with_spec(&index.to_string(), FlowSpec { deadline_ns, ..spec.clone() })
    });
    let opens = trips.chain([create_open_with_spec("bulk", bulk)]);
    let results = cluster.run_operations(opens).await;
    let list_trips = |cluster: &Cluster| -> Vec<Arc<Grant>> {
        let grants = cluster.relays[&INGRESS].flows.values().map(|(grant, _)| grant.clone());
        grants.filter(|grant| grant.spec.class == FlowClass::Trip).collect()
    };
    let network = cluster.network.clone();
    let is_repaired = |trip: &Arc<Grant>| {
        let mut hops = trip.iter_routes().flat_map(|route| route.iter_hops());
        trip.has_all_routes() && hops.all(|hop| network.get_receiver(hop.direction) != RelayId(2))
    };
    cluster.crash_relay(RelayId(2));
    cluster
        .wait_until(100, |cluster| list_trips(cluster).iter().all(|trip| trip.version > 1))
        .await;
    let incomplete = list_trips(&cluster).into_iter().find(|trip| !is_repaired(trip));
    let incomplete = incomplete.expect("no repair took two steps");
    cluster.advance_time(20).await;
    assert!(list_trips(&cluster).contains(&incomplete));
    cluster.wait_until(100, |cluster| list_trips(cluster).iter().all(is_repaired)).await;
    cluster.advance_time(3_000).await;
    let records = cluster.read_leader_records();
    assert!(
        records.iter().map(|record| record.grant.flow).eq(results.into_iter().map(expect_grant))
    );
    assert!(
        records.iter().all(|record| record.iter_booked_routes().eq(record.grant.iter_routes()))
    );
}

/// A new pair of routes can contain one that the flow already has. The leader's debug assertion
/// fails if that route is booked twice in its speculative ledger.
#[tokio::test(start_paused = true)]
async fn restarts_of_home_relays_leak_no_speculative_booking() {
    let mut network = create_network(1, 64);
    let homes = [INGRESS, RelayId(2), RelayId(3), EGRESS];
    let source = network.add_endpoint("source", &homes[..2]).unwrap();
    let destinations = vec![network.add_endpoint("destination", &homes[2..]).unwrap()];
    // Unequal latencies make some repairs refit the budgets of both routes.
    for link in network.links.iter_mut().step_by(3) {
        link.latency_ns = 3 * NS_PER_MS;
    }
    let mut cluster = Cluster::start(network, 16).await;
    let spec = FlowSpec { source, destinations, ..create_spec(FlowClass::Trip) };
    let opens = (15..60).map(|deadline_ms| {
        let spec = FlowSpec { deadline_ns: deadline_ms * NS_PER_MS, ..spec.clone() };
        create_open_with_spec(&deadline_ms.to_string(), spec)
    });
    cluster.run_operations(opens).await;
    for relay in homes {
        cluster.crash_relay(relay);
        cluster.advance_time(500).await;
        cluster.start_relay(relay);
        cluster.advance_time(2_000).await;
    }
    let records = cluster.read_leader_records();
    assert!(records.iter().any(|record| record.grant.version > 4));
    assert!(
        records.iter().all(|record| record.iter_booked_routes().eq(record.grant.iter_routes()))
    );
}
