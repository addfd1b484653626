//! The number of flows that fit does not rest on the routes of earlier flows.

use flatwire_control::messages::OperationResult;
use flatwire_model::{
    Credential, EndpointId, FlowChange, FlowClass, FlowSpec, Link, NS_PER_MS, NamePattern, Network,
    NodeId, Policy, Principal, RelayId, Role, Schedule, Site,
};

use crate::harness::{Cluster, derive_key};
use crate::workload::*;

const SOURCE: EndpointId = EndpointId(0);
/// Every route takes one of three transit relays, and each link carries 22 flows.
const MAX_FLOW_COUNT: usize = 66;

/// Joins the homes 0 and 1 of the source to the homes 2 and 3 of the destination through the relays
/// 4, 5 and 6, as in `tests/promises/grid.py`. Endpoint 2 has only home 0, and endpoint 3 only home 2.
fn create_transit_network() -> Network {
    let mut network = Network::default();
    network.policy = Policy::allow_all();
    let site = Site { name: "site".into(), is_control_center: true, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site).unwrap();
    for index in 0..7 {
        let relay = network.add_relay(&format!("r{index}"), site).unwrap();
        network.relays[index].public_key = derive_key(NodeId::Relay(relay)).to_public_key();
    }
    for (edge, transit) in (0..4).flat_map(|edge| (4..7).map(move |transit| (edge, transit))) {
        let mut link = Link::new([edge, transit].map(RelayId), NS_PER_MS / 10, 4_000_000);
        link.schedules = [Schedule { cell_bytes: 884, period_us: 2_000, cells_per_slot: 1 }; 2];
        link.shared_risk_groups.extend((edge < 2 && transit == edge + 4).then(|| "duct".into()));
        network.add_link(link).unwrap();
    }
    for (index, homes) in [&[0, 1][..], &[2, 3], &[0], &[2]].into_iter().enumerate() {
        let homes = Vec::from_iter(homes.iter().copied().map(RelayId));
        network.add_endpoint(&format!("e{index}"), &homes).unwrap();
    }
    (4..7).for_each(|relay| _ = add_planner(&mut network, RelayId(relay)));
    network
}

fn create_probe_spec(ends: [u32; 2]) -> FlowSpec {
    FlowSpec {
        source: EndpointId(ends[0]),
        destinations: vec![EndpointId(ends[1])],
        max_message_bytes: 250,
        burst_messages: 3,
        message_interval_ns: 20 * NS_PER_MS,
        ..create_spec(FlowClass::Control)
    }
}

/// Opens up to `max_count` flows between the endpoints `ends`, and returns how many are granted.
async fn open_flows(cluster: &mut Cluster, ends: [u32; 2], max_count: usize) -> usize {
    for index in 0..max_count {
        let open = create_open_with_spec(&index.to_string(), create_probe_spec(ends));
        if !matches!(cluster.run_operation(RelayId(0), open).await, OperationResult::Granted(_)) {
            return index;
        }
    }
    max_count
}

async fn close_flows(cluster: &mut Cluster, source: EndpointId, indices: std::ops::Range<usize>) {
    for index in indices {
        let close = create_put(source, &index.to_string(), FlowChange::Close(None));
        cluster.run_operation(RelayId(0), close).await;
    }
    cluster.advance_time(1_000).await;
}

#[tokio::test(start_paused = true)]
async fn emptied_grid_admits_as_many_flows_as_a_new_one() {
    let mut cluster = Cluster::start(create_transit_network(), 1).await;
    let expected_count = open_flows(&mut cluster, [0, 1], usize::MAX).await;
    assert!(expected_count + 2 >= MAX_FLOW_COUNT, "{expected_count}");
    close_flows(&mut cluster, SOURCE, 0..expected_count).await;
    for (other_count, own_count) in [(0, 5), (22, 1), (22, 20), (30, 2), (0, 50)] {
        // The other flows make these take a detour.
        open_flows(&mut cluster, [2, 3], other_count).await;
        open_flows(&mut cluster, [0, 1], own_count).await;
        close_flows(&mut cluster, EndpointId(2), 0..other_count).await;
        close_flows(&mut cluster, SOURCE, 0..own_count).await;
        assert!(cluster.read_leader_records().is_empty());
        let flow_count = open_flows(&mut cluster, [0, 1], usize::MAX).await;
        assert_eq!(flow_count, expected_count, "after {other_count} and {own_count} flows");
        close_flows(&mut cluster, SOURCE, 0..flow_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn detour_that_is_still_in_use_is_not_reused_until_it_is_full() {
    let mut cluster = Cluster::start(create_transit_network(), 1).await;
    for other_count in [10, 22, 30] {
        open_flows(&mut cluster, [2, 3], other_count).await;
        assert_eq!(open_flows(&mut cluster, [0, 1], 1).await, 1);
        close_flows(&mut cluster, EndpointId(2), 0..other_count).await;
        let flow_count = open_flows(&mut cluster, [0, 1], usize::MAX).await;
        assert!(flow_count >= MAX_FLOW_COUNT * 9 / 10, "{flow_count} after {other_count} flows");
        close_flows(&mut cluster, SOURCE, 0..flow_count).await;
    }
}

/// Opens flows from `SOURCE` in bursts of `burst_count`, closes them, and returns how many were granted.
async fn count_burst_grants(cluster: &mut Cluster, burst_count: usize) -> usize {
    let (mut open_count, mut grant_count) = (0, 0);
    while grant_count == open_count {
        let tokens = Vec::from_iter((open_count..open_count + burst_count).map(|index| {
            let open = create_open_with_spec(&index.to_string(), create_probe_spec([0, 1]));
            cluster.submit_operation(RelayId(0), open)
        }));
        open_count += burst_count;
        for token in tokens {
            let result = cluster.wait_for_result(token).await;
            grant_count += usize::from(matches!(result, OperationResult::Granted(_)));
        }
    }
    close_flows(cluster, SOURCE, 0..open_count).await;
    grant_count
}

#[tokio::test(start_paused = true)]
async fn emptied_grid_admits_as_many_concurrent_opens_as_a_new_one() {
    for burst_count in [1, 2, 4, 8, 16, 30, 70] {
        let mut cluster = Cluster::start(create_transit_network(), 1).await;
        let mut counts = Vec::new();
        for _ in 0..3 {
            counts.push(count_burst_grants(&mut cluster, burst_count).await);
        }
        assert_eq!(counts, [counts[0]; 3], "burst_count {burst_count}");
        assert!(counts[0] + 2 >= MAX_FLOW_COUNT, "{counts:?} with burst_count {burst_count}");
    }
}

/// Returns the counts of three fills of a grid in which a certificate permits every endpoint, and no proxy runs.
async fn count_grants_with_certificate() -> [usize; 3] {
    let mut network = create_transit_network();
    let endpoints = vec![NamePattern::new("*")];
    let principal = Principal { name: "site".into(), endpoints, role: Role::Endpoint };
    network.policy.credentials.push(Credential { fingerprint: [0; 32], principal });
    let mut cluster = Cluster::start(network, 1).await;
    let mut counts = [0; 3];
    for count in &mut counts {
        *count = count_burst_grants(&mut cluster, 1).await;
    }
    counts
}

#[tokio::test(start_paused = true)]
async fn emptied_grid_with_a_certificate_admits_as_many_flows_as_a_new_one() {
    let counts = count_grants_with_certificate().await;
    assert_eq!(counts, [counts[0]; 3]);
    assert!(counts[0] + 2 >= MAX_FLOW_COUNT * 2 / 3, "{counts:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue X18")]
async fn certificate_without_a_proxy_does_not_lower_the_flow_count() {
    let [flow_count, ..] = count_grants_with_certificate().await;
    assert!(flow_count + 2 >= MAX_FLOW_COUNT, "known issue X18: {flow_count}");
}
