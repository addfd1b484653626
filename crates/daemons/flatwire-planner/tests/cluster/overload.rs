//! Setups past the leader's capacity, and through a stall.

use std::time::Duration;

use flatwire_control::activity::Activity;
use flatwire_control::messages::{OperationResult, PlannerReply, PlannerRequest, decode, encode};
use flatwire_control::monitor::{MonitorReply, MonitorRequest};
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_model::{EndpointId, FlowClass, FlowSpec, NS_PER_S, NodeId, Refusal};

use crate::harness::Cluster;
use crate::workload::*;

const SEARCH_TIME: Duration = Duration::from_millis(1);

/// Starts a cluster whose leader searches 1,000 routes a second.
async fn start_slow_cluster() -> Cluster {
    let mut cluster = start_cluster(1).await;
    cluster.search_time = SEARCH_TIME;
    for planner in cluster.list_planners() {
        cluster.crash_planner(planner);
        cluster.start_planner(planner);
    }
    cluster.advance_time(3_000).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn twofold_overload_is_refused_quickly_and_keeps_the_grant_rate() {
    let mut cluster = start_slow_cluster().await;
    let (mut waiting, mut grant_count) = (Vec::new(), 0);
    for time_ms in 0..6_000 {
        for index in (2 * time_ms..2 * time_ms + 2).filter(|_| time_ms < 4_000) {
            let class = if index % 100 == 0 { FlowClass::Trip } else { FlowClass::Control };
            let spec = FlowSpec { deadline_ns: NS_PER_S, ..create_spec(class) };
            let open = create_open_with_spec(&index.to_string(), spec);
            waiting.push((cluster.submit_operation(INGRESS, open), class, time_ms));
        }
        cluster.advance_time(1).await;
        waiting.retain(|(token, class, start_ms)| {
            let Some(result) = cluster.results.remove(token) else { return true };
            let max_latency_ms = match (result, class) {
                (OperationResult::Granted(_), FlowClass::Control) => {
                    grant_count += 1;
                    if *start_ms < 2_000 { 1_100 } else { 600 }
                }
                (OperationResult::Granted(_), _) => 100,
                (OperationResult::Refused(Refusal::Overloaded), FlowClass::Control) => 50,
                unexpected => panic!("{unexpected:?}"),
            };
            assert!(time_ms - start_ms <= max_latency_ms, "{class}: {start_ms} to {time_ms} ms");
            false
        });
    }
    assert!(waiting.is_empty() && grant_count >= 4_000, "grant_count is {grant_count}");
}

#[tokio::test(start_paused = true)]
async fn leader_keeps_its_requests_while_its_lease_has_expired() {
    let mut cluster = start_slow_cluster().await;
    let leader = cluster.find_leader().unwrap();
    let mut tokens = Vec::new();
    for index in 0..60 {
        // Longer than the lease of 300 ms, and shorter than the election timeout.
        cluster.partitioned =
            (5..42).contains(&index).then_some(NodeId::Planner(leader)).into_iter().collect();
        tokens.push(cluster.submit_operation(INGRESS, create_open(&index.to_string())));
        if index == 0 {
            tokens.extend((0..400).map(|index| {
                cluster.submit_operation(INGRESS, create_open(&format!("queued-{index}")))
            }));
        }
        cluster.advance_time(10).await;
        assert_eq!(cluster.find_leader(), Some(leader), "index is {index}");
    }
    cluster.wait_until(2_000, |cluster| cluster.results.len() == tokens.len()).await;
    let flows: Vec<_> = cluster.results.values().cloned().map(expect_grant).collect();
    cluster.assert_converged(flows).await;
}

#[tokio::test(start_paused = true)]
async fn leader_reports_the_time_of_its_searches() {
    let mut cluster = start_slow_cluster().await;
    cluster.open_flow("a").await;
    let request =
        PlannerRequest::Operator(encode(&OperatorRequest::Monitor(MonitorRequest::GetActivities)));
    let (now_ns, leader) = (cluster.get_now_ns(), cluster.find_leader());
    let control = &mut cluster.relays.get_mut(&INGRESS).unwrap().control;
    control.send_planner_request(now_ns, leader, &request, NS_PER_S);
    cluster.advance_time(100).await;
    let Some(PlannerReply::Operator(body)) = &cluster.relays[&INGRESS].planner_reply else {
        panic!("the leader did not answer");
    };
    let Some(OperatorReply::Monitor(MonitorReply::Activities(planner, report))) = decode(body)
    else {
        panic!("the reply has no activities");
    };
    assert_eq!((Some(planner), report[&Activity::Search].duration), (leader, SEARCH_TIME));
    assert!(report[&Activity::Commit].count >= 2, "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn open_does_not_wait_for_the_telemetry_repairs_of_a_link_outage() {
    let mut cluster = start_slow_cluster().await;
    let spec = FlowSpec { deadline_ns: NS_PER_S, ..create_spec(FlowClass::Telemetry) };
    let create_open = |index: usize| create_open_with_spec(&index.to_string(), spec.clone());
    let results = cluster.run_operations((0..1_000).map(create_open)).await;
    let mut flows: Vec<_> = results.into_iter().map(expect_grant).collect();
    let grant = cluster.read_leader_records().remove(0).grant;
    let direction = grant.legs[0].routes[0].paths[0].hops[0].direction;
    let count_affected = |cluster: &Cluster| {
        let records = cluster.read_leader_records();
        let routes = records.iter().flat_map(|record| record.grant.iter_routes());
        routes.filter(|route| route.iter_hops().any(|hop| hop.direction == direction)).count()
    };
    let (now_ns, port) = (cluster.get_now_ns(), cluster.network.get_port(direction));
    cluster.relays.get_mut(&INGRESS).unwrap().control.handle_link_state(now_ns, port, false);
    cluster.advance_time(50).await;

    let token = cluster.submit_operation(INGRESS, create_open(1_000));
    cluster.wait_until(50, |cluster| cluster.results.contains_key(&token)).await;
    assert!(count_affected(&cluster) >= 100, "the repairs ended before the open");
    flows.push(expect_grant(cluster.results[&token].clone()));
    cluster.assert_converged(flows).await;
    assert_eq!(count_affected(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn opens_that_wait_for_a_silent_relay_get_no_other_open_refused() {
    let mut cluster = start_cluster(1).await;
    cluster.advance_time(1_000).await;
    cluster.partitioned.insert(NodeId::Relay(EGRESS));
    let spec = FlowSpec { deadline_ns: NS_PER_S, ..create_spec(FlowClass::Control) };
    for index in 0..600 {
        cluster.submit_operation(INGRESS, create_open_with_spec(&index.to_string(), spec.clone()));
    }
    let other_spec = FlowSpec { destinations: vec![EndpointId(3)], ..spec };
    for index in 0..20 {
        cluster.advance_time(100).await;
        let open = create_open_with_spec(&format!("other-{index}"), other_spec.clone());
        expect_grant(cluster.run_operation(INGRESS, open).await);
    }
    assert_eq!(cluster.results.len(), 20, "the opens to EGRESS no longer wait");
}
