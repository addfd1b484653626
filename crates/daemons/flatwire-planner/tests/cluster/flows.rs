//! The life cycle of flows under one leader.

use flatwire_control::messages::{Operation, OperationResult};
use flatwire_model::{EndpointId, FlowClass, FlowSpec, NodeId, Refusal, RelayId};
use flatwire_planner::FlowPhase;

use crate::harness::Cluster;
use crate::workload::*;

#[tokio::test(start_paused = true)]
async fn open_is_idempotent_and_installed_before_its_grant() {
    let mut cluster = start_cluster(1).await;
    let results = cluster.run_operations((0..3).map(|_| create_open("a"))).await;
    let flow = expect_grant(results[0].clone());
    assert!(cluster.relays[&INGRESS].flows[&flow].1);
    assert!(cluster.relays[&EGRESS].flows.contains_key(&flow));
    assert!(results.iter().all(|result| *result == results[0]));
    assert_eq!(cluster.open_flow("a").await, flow);
    let conflicting = create_open_with_spec("a", create_spec(FlowClass::Alarm));
    assert_eq!(
        cluster.run_operation(INGRESS, conflicting).await,
        OperationResult::Refused(Refusal::Conflict)
    );
    let listed = cluster.run_operation(EGRESS, Operation::List { source: None, after: None }).await;
    assert!(
        matches!(listed, OperationResult::Listed { grants, has_more: false, .. } if grants.len() == 1)
    );
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn delayed_open_does_not_reopen_a_closed_flow() {
    let mut cluster = start_cluster(2).await;
    let closed_flow = cluster.open_flow("a").await;
    let result = cluster.run_operation(INGRESS, create_close("a")).await;
    assert_eq!(result, OperationResult::Closed { was_open: true });
    let open = edit_put(create_open("a"), |put| put.expected.observe_grant(closed_flow));
    let delayed_copy = cluster.submit_attempt(INGRESS, open);
    let result = cluster.wait_for_result(delayed_copy).await;
    assert!(matches!(result, OperationResult::StaleRevision(_)), "{result:?}");
    let result = cluster.run_operation(INGRESS, create_close("a")).await;
    assert_eq!(result, OperationResult::Closed { was_open: false });
    let flow = cluster.open_flow("a").await;
    assert!(flow > closed_flow);
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn invalid_requests_are_refused() {
    let mut cluster = start_cluster(3).await;
    let spec = create_spec(FlowClass::Trip);
    let invalid_specs = [
        FlowSpec { source: EndpointId(999), ..spec.clone() },
        FlowSpec { source: EndpointId(2), ..spec.clone() },
        FlowSpec { destinations: vec![EndpointId(999)], ..spec.clone() },
        FlowSpec { destinations: Vec::new(), ..spec.clone() },
        FlowSpec { message_interval_ns: 0, ..spec.clone() },
        FlowSpec { burst_messages: u32::MAX, ..spec.clone() },
        FlowSpec { deadline_ns: 1, ..spec },
    ];
    let opens = invalid_specs.into_iter().map(|spec| create_open_with_spec("a", spec));
    for result in cluster.run_operations(opens.chain([create_open(""), create_open("a;b")])).await {
        assert!(matches!(result, OperationResult::Refused(_)), "{result:?}");
    }
    cluster.assert_converged([]).await;
}

#[tokio::test(start_paused = true)]
async fn closed_capacity_is_admitted_again() {
    let mut cluster = Cluster::start(create_network(3, 1), 4).await;
    let mut grant_counts = Vec::new();
    for round in 0..2 {
        let names: Vec<_> = (0..1_000).map(|index| format!("{round}-{index}")).collect();
        let results = cluster.run_operations(names.iter().map(|name| create_open(name))).await;
        let (grants, refusals): (Vec<_>, Vec<_>) =
            results.iter().partition(|result| matches!(result, OperationResult::Granted(_)));
        assert!(!grants.is_empty() && !refusals.is_empty());
        assert!(
            refusals
                .iter()
                .all(|result| matches!(result, OperationResult::Refused(Refusal::Capacity { .. })))
        );
        grant_counts.push(grants.len());
        cluster.run_operations(names.iter().map(|name| create_close(name))).await;
        cluster.assert_converged([]).await;
    }
    assert_eq!(grant_counts[0], grant_counts[1]);
}

#[tokio::test(start_paused = true)]
async fn silent_egress_aborts_the_open() {
    let mut cluster = start_cluster(5).await;
    cluster.partitioned.insert(NodeId::Relay(EGRESS));
    let result = cluster.run_operation(INGRESS, create_open("a")).await;
    assert_eq!(result, OperationResult::Refused(Refusal::Installation { relay: "r5".into() }));
    assert_eq!(cluster.read_leader_records()[0].iter_booked_routes().count(), 0);
    cluster.partitioned.clear();
    cluster.assert_converged([]).await;
}

#[tokio::test(start_paused = true)]
async fn capacity_stays_booked_until_the_ingress_has_stopped() {
    let (mut network, second_home) = (create_network(3, 64), RelayId(3));
    network.endpoints[INGRESS.to_index()].home_relays.push(second_home);
    let mut cluster = Cluster::start(network, 6).await;
    let flow = cluster.open_flow("a").await;
    cluster.partitioned.insert(NodeId::Relay(INGRESS));
    cluster.run_operation(second_home, create_close("a")).await;
    cluster.crash_planner(cluster.find_leader().unwrap());
    cluster.advance_time(10_000).await;
    cluster.partitioned.clear();
    cluster.wait_until(5_000, |cluster| !cluster.relays[&INGRESS].flows.contains_key(&flow)).await;
    cluster.advance_time(100).await;
    let record = cluster.read_leader_records().remove(0);
    assert_eq!(record.phase, FlowPhase::Stopping);
    assert!(record.iter_booked_routes().map(|route| route.ingress).eq([INGRESS]));
    cluster.assert_converged([]).await;
}

#[tokio::test(start_paused = true)]
async fn restarted_relay_reads_its_flows_under_a_new_incarnation() {
    let mut cluster = start_cluster(7).await;
    let results =
        cluster.run_operations((0..1_500).map(|index| create_open(&index.to_string()))).await;
    let old_incarnation = cluster.relays[&INGRESS].incarnation;
    cluster.crash_relay(INGRESS);
    cluster.advance_time(500).await;
    cluster.start_relay(INGRESS);
    cluster
        .wait_until(2_000, |cluster| cluster.relays[&INGRESS].incarnation > old_incarnation)
        .await;
    assert_eq!(cluster.relays[&INGRESS].flows.len(), 1_500);
    cluster.assert_converged(results.into_iter().map(expect_grant)).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_opens_do_not_exceed_the_quota() {
    let mut network = create_network(3, 64);
    network.policy.rules[0].max_flows = Some(5);
    let mut cluster = Cluster::start(network, 8).await;
    let results =
        cluster.run_operations((0..20).map(|index| create_open(&index.to_string()))).await;
    assert!(
        results[5..]
            .iter()
            .all(|result| matches!(result, OperationResult::Refused(Refusal::Policy(_))))
    );
    cluster.run_operation(INGRESS, create_close("0")).await;
    let replacement = cluster.open_flow("replacement").await;
    cluster
        .assert_converged(results[1..5].iter().cloned().map(expect_grant).chain([replacement]))
        .await;
}

#[tokio::test(start_paused = true)]
async fn refusal_names_the_crashed_home_relay_and_a_repeat_is_quick() {
    let mut cluster = start_cluster(15).await;
    cluster.crash_relay(EGRESS);
    cluster.advance_time(100).await;
    for timeout_ms in [2_200, 50] {
        let token = cluster.submit_operation(INGRESS, create_open("a"));
        cluster.wait_until(timeout_ms, |cluster| cluster.results.contains_key(&token)).await;
        let expected = Refusal::Installation { relay: "r5".into() };
        assert_eq!(cluster.results[&token], OperationResult::Refused(expected));
    }
}
