//! New routes avoid a relay that stalls periodically, although its links return after each stall.

use flatwire_control::messages::OperationResult;
use flatwire_model::{FlowClass, FlowId, FlowSpec, Protection, RelayId};

use crate::claims::set_link_state;
use crate::harness::Cluster;
use crate::workload::*;

/// Takes the links of `relay` out of service for 150 ms of 500, and returns 100 ms after the second time.
async fn stall_relay_twice(cluster: &mut Cluster, relay: RelayId) {
    for (is_in_service, duration_ms) in [(false, 150), (true, 350), (false, 150), (true, 100)] {
        for port in cluster.network.get_relay(relay).ports.clone() {
            set_link_state(cluster, port, is_in_service);
        }
        cluster.advance_time(duration_ms).await;
    }
}

fn crosses_relay(cluster: &Cluster, flow: FlowId, relay: RelayId) -> bool {
    let mut hops =
        cluster.relays[&INGRESS].flows[&flow].0.iter_routes().flat_map(|route| route.iter_hops());
    hops.any(|hop| cluster.network.get_receiver(hop.direction) == relay)
}

async fn open_flow(cluster: &mut Cluster, name: &str, protection: Protection) -> FlowId {
    let spec = FlowSpec { protection, ..create_spec(FlowClass::Alarm) };
    expect_grant(cluster.run_operation(INGRESS, create_open_with_spec(name, spec)).await)
}

#[tokio::test(start_paused = true)]
async fn new_flows_avoid_a_stalling_transit_relay_until_it_is_stable() {
    let (mut cluster, transit) = (start_cluster(1).await, RelayId(3));
    cluster.advance_time(6_000).await;
    stall_relay_twice(&mut cluster, transit).await;
    for protection in [Protection::Full, Protection::None] {
        let flow = open_flow(&mut cluster, &protection.to_string(), protection).await;
        assert!(!crosses_relay(&cluster, flow, transit), "protection {protection}");
    }
    cluster.advance_time(5_000).await;
    let flow = cluster.open_flow("later").await;
    assert!(crosses_relay(&cluster, flow, transit));
}

#[tokio::test(start_paused = true)]
async fn repair_avoids_a_stalling_transit_relay() {
    let (mut cluster, transit) = (start_cluster(1).await, RelayId(3));
    stall_relay_twice(&mut cluster, transit).await;
    let flow = open_flow(&mut cluster, "a", Protection::None).await;
    assert!(crosses_relay(&cluster, flow, RelayId(7)));
    cluster.crash_relay(RelayId(7));
    cluster.wait_until(500, |cluster| !crosses_relay(cluster, flow, RelayId(7))).await;
    assert!(!crosses_relay(&cluster, flow, transit));
}

#[tokio::test(start_paused = true)]
async fn stalling_home_refuses_no_open_and_its_flows_avoid_a_stalling_transit_relay() {
    let (mut cluster, transit) = (start_cluster(1).await, RelayId(3));
    for relay in [transit, EGRESS] {
        stall_relay_twice(&mut cluster, relay).await;
    }
    let flow = open_flow(&mut cluster, "a", Protection::Full).await;
    assert!(!crosses_relay(&cluster, flow, transit));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K29")]
async fn protection_is_not_granted_across_a_stalling_transit_relay() {
    let mut cluster = start_cluster(1).await;
    // The egress then has two neighbors, and a pair needs both.
    for neighbor in [4, 6].map(RelayId) {
        let direction = cluster.network.find_direction(neighbor, EGRESS).unwrap();
        set_link_state(&mut cluster, direction, false);
    }
    stall_relay_twice(&mut cluster, RelayId(3)).await;
    let result = cluster.run_operation(INGRESS, create_open("a")).await;
    assert!(matches!(result, OperationResult::Refused(_)), "known issue K29: {result:?}");
}
