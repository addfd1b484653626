//! Flows whose ends are behind proxies.

use flatwire_admission::compute_frame_slack_ns;
use flatwire_control::FrameLimit;
use flatwire_control::messages::OperationResult;
use flatwire_model::{
    Credential, EndpointId, FlowChange, FlowClass, FlowSpec, FrameDirections, NS_PER_MS,
    NamePattern, Principal, RelayId, Role,
};

use crate::harness::Cluster;
use crate::workload::*;

/// What flows can book of one default frame in each millisecond.
const BYTES_PER_MS: u64 = 2_590;

/// Starts a cluster whose links have `latency_ms`, with the endpoint of each of `relays` behind a proxy.
async fn start_with_proxies(latency_ms: u64, relays: &[RelayId]) -> Cluster {
    let mut network = create_network(3, 64);
    for link in &mut network.links {
        (link.latency_ns, link.min_latency_ns) = (latency_ms * NS_PER_MS, latency_ms * NS_PER_MS);
    }
    let endpoints = vec![NamePattern::new("*")];
    let principal = Principal { name: "site".into(), endpoints, role: Role::Endpoint };
    network.policy.credentials.push(Credential { fingerprint: [0; 32], principal });
    let mut cluster = Cluster::start(network, 1).await;
    for relay in relays {
        let (endpoints, (expected_endpoints, load)) =
            ([EndpointId(relay.0.into())].into(), Default::default());
        let bytes_per_ms = FrameDirections { to_relay: BYTES_PER_MS, to_proxy: BYTES_PER_MS };
        let limit = FrameLimit { endpoints, expected_endpoints, load, bytes_per_ms };
        cluster.relays.get_mut(relay).unwrap().control.set_frame_limits(vec![limit]);
    }
    cluster
}

/// Returns a flow with a bound of 100 ms, whose burst takes `duration_ms` of the frames.
fn create_burst_spec(duration_ms: u64) -> FlowSpec {
    let burst_messages = (duration_ms * BYTES_PER_MS / 157) as u32;
    FlowSpec { burst_messages, ..create_spec(FlowClass::Alarm) }
}

#[track_caller]
fn assert_frame_refusal(result: OperationResult, relay: RelayId) {
    let OperationResult::Refused(refusal) = result else {
        panic!("expected a refusal, got {result:?}")
    };
    assert!(
        refusal.to_string().contains(&format!("relay r{} and its proxy", relay.0)),
        "{refusal}"
    );
}

#[tokio::test(start_paused = true)]
async fn routes_and_the_frames_of_both_ends_together_keep_the_bound() {
    let mut cluster = start_with_proxies(1, &[INGRESS, EGRESS]).await;
    let open = create_open_with_spec("burst", create_burst_spec(40));
    let flow = expect_grant(cluster.run_operation(INGRESS, open).await);
    cluster.assert_converged([flow]).await;
    let grant = cluster.read_leader_records()[0].grant.clone();
    let deadlines =
        [INGRESS, EGRESS].map(|relay| cluster.relays[&relay].control.get_frame_deadline(&grant));
    let windows_ns: u64 = deadlines.iter().map(|deadline| deadline.get_window_ns()).sum();
    let slack_ns = compute_frame_slack_ns(&cluster.network, &grant.spec, &grant.legs);
    assert_eq!(deadlines[0], deadlines[1]);
    assert!(
        windows_ns + deadlines[0].compute_spacing_delay_ns(&grant.spec) <= slack_ns + NS_PER_MS
    );
}

#[tokio::test(start_paused = true)]
async fn burst_that_fits_half_of_its_bound_is_refused_at_either_end_of_a_long_route() {
    for relay in [INGRESS, EGRESS] {
        let mut cluster = start_with_proxies(30, &[relay]).await;
        let open = create_open_with_spec("burst", create_burst_spec(40));
        assert_frame_refusal(cluster.run_operation(INGRESS, open).await, relay);
        let open = create_open_with_spec("burst", create_burst_spec(10));
        let flow = expect_grant(cluster.run_operation(INGRESS, open).await);
        cluster.assert_converged([flow]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replacement_that_exceeds_the_frames_is_refused_and_leaves_the_flow_open() {
    for (relay, duration_ms) in [(EGRESS, 80), (EGRESS, 40), (INGRESS, 40)] {
        let mut cluster = start_with_proxies(30, &[relay]).await;
        let open = create_open_with_spec("burst", create_burst_spec(10));
        let flow = expect_grant(cluster.run_operation(INGRESS, open).await);
        let create_replace =
            |spec: FlowSpec| create_put(spec.source, "burst", FlowChange::Replace(spec));
        let result =
            cluster.run_operation(INGRESS, create_replace(create_burst_spec(duration_ms))).await;
        assert_frame_refusal(result, relay);
        cluster.assert_converged([flow]).await;
        let result = cluster.run_operation(INGRESS, create_replace(create_burst_spec(12))).await;
        cluster.assert_converged([expect_grant(result)]).await;
    }
}
