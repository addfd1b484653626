//! A retried request has one outcome, however late its earlier copies arrive.

use std::sync::Arc;

use flatwire_control::messages::{Operation, OperationResult, PlannerRequest};
use flatwire_flow::OperationError;
use flatwire_model::{NS_PER_S, Network, Refusal};

use crate::endpoint::{Home, TestEndpoint};
use crate::harness::Cluster;
use crate::workload::*;

/// Leaves an open in the paused first home, has it refused through the second, and frees the quota.
async fn refuse_retried_open(seed: u64) -> TestEndpoint {
    let mut endpoint = TestEndpoint::start(seed).await;
    endpoint.open_flow("first").await.unwrap();
    endpoint.homes[0].is_paused = true;
    let result = endpoint.open_flow("second").await;
    assert!(matches!(result, Err(OperationError::Refused(Refusal::Policy(_)))), "{result:?}");
    assert_eq!(endpoint.close_flow("first").await, Ok(true));
    endpoint
}

async fn replace_leader(cluster: &mut Cluster) {
    cluster.crash_planner(cluster.find_leader().unwrap());
    cluster.wait_until(5_000, |cluster| cluster.find_leader().is_some()).await;
    cluster.advance_time(100).await;
}

#[tokio::test(start_paused = true)]
async fn refused_open_is_not_granted_through_a_resumed_home() {
    let mut endpoint = refuse_retried_open(1).await;
    endpoint.resume_homes().await;
    endpoint.cluster.assert_converged([]).await;

    let mut endpoint = endpoint.restart().await;
    let flow = endpoint.open_flow("second").await.unwrap();
    endpoint.cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn refused_open_is_not_granted_by_the_next_leader() {
    let mut endpoint = refuse_retried_open(2).await;
    replace_leader(&mut endpoint.cluster).await;
    endpoint.resume_homes().await;
    endpoint.cluster.assert_converged([]).await;
}

#[tokio::test(start_paused = true)]
async fn closed_flow_is_not_reopened_after_its_tombstone_expires() {
    let mut endpoint = TestEndpoint::start(3).await;
    endpoint.homes[0].is_paused = true;
    endpoint.open_flow("a").await.unwrap();
    assert_eq!(endpoint.close_flow("a").await, Ok(true));
    endpoint.advance_time(61_000).await;
    // The commit of this request removes the tombstone.
    assert_eq!(endpoint.close_flow("a").await, Ok(false));
    endpoint.resume_homes().await;
    endpoint.cluster.assert_converged([]).await;
}

#[tokio::test(start_paused = true)]
async fn retried_close_does_not_close_the_next_generation() {
    let mut endpoint = TestEndpoint::start(4).await;
    endpoint.open_flow("a").await.unwrap();
    endpoint.homes[0].is_paused = true;
    assert_eq!(endpoint.close_flow("a").await, Ok(true));
    let flow = endpoint.open_flow("a").await.unwrap();
    endpoint.resume_homes().await;
    endpoint.cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn close_that_is_repeated_after_a_failover_reports_the_flow_as_open() {
    let mut cluster = start_cluster(21).await;
    cluster.open_flow("a").await;
    let (close, was_open) = (create_close("a"), OperationResult::Closed { was_open: true });
    assert_eq!(cluster.run_operation(INGRESS, close.clone()).await, was_open);
    replace_leader(&mut cluster).await;
    assert_eq!(cluster.run_operation(INGRESS, close).await, was_open);
    let result = cluster.run_operation(INGRESS, create_close("a")).await;
    assert_eq!(result, OperationResult::Closed { was_open: false });
}

#[tokio::test(start_paused = true)]
async fn only_a_home_relay_of_the_source_closes_its_flow() {
    let mut cluster = start_cluster(22).await;
    let flow = cluster.open_flow("a").await;
    let result = cluster.run_operation(EGRESS, create_close("a")).await;
    assert!(matches!(result, OperationResult::Refused(Refusal::Policy(_))), "{result:?}");
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn submission_of_an_earlier_term_is_not_granted() {
    let mut cluster = TestEndpoint::start(5).await.cluster;
    cluster.open_flow("first").await;
    let term = cluster.relays[&INGRESS].control.get_status().term;
    let result = cluster.run_operation(INGRESS, create_open("second")).await;
    assert!(matches!(result, OperationResult::Refused(_)), "{result:?}");
    let token = *cluster.results.keys().last().unwrap();
    cluster.run_operation(INGRESS, create_close("first")).await;
    replace_leader(&mut cluster).await;

    let operations = vec![(token, create_open("second"))];
    let delayed_copy = PlannerRequest::Submit { boot_id: 0, network_version: 0, term, operations };
    let (now_ns, leader) = (cluster.get_now_ns(), cluster.find_leader());
    let control = &mut cluster.relays.get_mut(&INGRESS).unwrap().control;
    control.send_planner_request(now_ns, leader, &delayed_copy, NS_PER_S);
    cluster.wait_until(1_000, |cluster| cluster.relays[&INGRESS].planner_reply.is_some()).await;
    cluster.assert_converged([]).await;
}

#[tokio::test(start_paused = true)]
async fn close_that_finds_nothing_cancels_the_pending_open_of_another_process() {
    for is_leader_replaced in [false, true] {
        let mut endpoint = TestEndpoint::start(6).await;
        endpoint.homes.iter_mut().for_each(|home| home.is_paused = true);
        assert_eq!(endpoint.open_flow("a").await, Err(OperationError::Pending));
        let result = endpoint.cluster.run_operation(INGRESS, create_close("a")).await;
        assert_eq!(result, OperationResult::Closed { was_open: false });
        if is_leader_replaced {
            replace_leader(&mut endpoint.cluster).await;
        }
        endpoint.resume_homes().await;
        endpoint.cluster.assert_converged([]).await;

        let mut endpoint = endpoint.restart().await;
        let flow = endpoint.open_flow("a").await.unwrap();
        endpoint.cluster.assert_converged([flow]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn close_that_finds_nothing_leaves_requests_for_other_names_valid() {
    let mut cluster = start_cluster(7).await;
    cluster.run_operation(INGRESS, create_close("a")).await;
    let flow = cluster.open_flow("b").await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn open_that_one_home_refuses_as_unknown_is_not_granted_through_the_other() {
    let mut endpoint = TestEndpoint::start(8).await;
    // Only the first home has the network version in which the destination has this name.
    let json = serde_json::to_string(&*endpoint.cluster.network).unwrap();
    let renamed: Network = serde_json::from_str(&json.replace("\"e5\"", "\"added\"")).unwrap();
    endpoint.homes[0].edge.handle_network(endpoint.cluster.get_now_ns(), Arc::new(renamed));
    endpoint.homes[0].is_paused = true;
    endpoint.destination = "added".into();
    let expected = Refusal::InvalidRequest("unknown endpoint \"added\"".into());
    assert_eq!(endpoint.open_flow("a").await, Err(OperationError::Refused(expected)));
    endpoint.resume_homes().await;
    endpoint.cluster.assert_converged([]).await;
}

#[tokio::test(start_paused = true)]
async fn open_leaves_a_silent_home_within_half_a_second() {
    let mut endpoint = TestEndpoint::start(9).await;
    endpoint.homes[0].is_paused = true;
    let start_ms = endpoint.cluster.now_ms;
    endpoint.open_flow("a").await.unwrap();
    let latency_ms = endpoint.cluster.now_ms - start_ms;
    assert!(latency_ms < 500, "latency_ms is {latency_ms}");
}

/// Whether the first process has learned a revision, and whether the leader changes at the end.
const SUCCESSOR_CASES: [(bool, bool); 4] =
    [(false, false), (false, true), (true, false), (true, true)];

async fn start_predecessor(has_revision: bool) -> TestEndpoint {
    let mut endpoint = TestEndpoint::start(10).await;
    if has_revision {
        endpoint.learn_revision().await;
    }
    endpoint
}

/// Returns a new process, and the paused home that holds its predecessor's open of `a`.
async fn abandon_open(mut endpoint: TestEndpoint) -> (TestEndpoint, Home) {
    endpoint.homes.iter_mut().for_each(|home| home.is_paused = true);
    assert_eq!(endpoint.open_flow("a").await, Err(OperationError::Pending));
    endpoint.restart_with_paused_home().await
}

async fn resume_home(endpoint: &mut TestEndpoint, home: Home, is_leader_replaced: bool) {
    if is_leader_replaced {
        replace_leader(&mut endpoint.cluster).await;
    }
    endpoint.homes[0] = home;
    endpoint.resume_homes().await;
}

#[tokio::test(start_paused = true)]
async fn pending_close_does_not_close_a_flow_granted_to_the_next_process() {
    for (has_revision, is_leader_replaced) in SUCCESSOR_CASES {
        let mut endpoint = start_predecessor(has_revision).await;
        endpoint.open_flow("a").await.unwrap();
        endpoint.homes.iter_mut().for_each(|home| home.is_paused = true);
        assert_eq!(endpoint.close_flow("a").await, Err(OperationError::Pending));
        let (mut endpoint, home) = endpoint.restart_with_paused_home().await;
        let flow = endpoint.open_flow("a").await.unwrap();
        resume_home(&mut endpoint, home, is_leader_replaced).await;
        endpoint.cluster.assert_converged([flow]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pending_open_is_not_granted_after_a_refusal_to_the_next_process() {
    for (has_revision, is_leader_replaced) in SUCCESSOR_CASES {
        let mut endpoint = start_predecessor(has_revision).await;
        endpoint.open_flow("first").await.unwrap();
        let (mut endpoint, home) = abandon_open(endpoint).await;
        assert!(matches!(endpoint.open_flow("a").await, Err(OperationError::Refused(_))));
        let mut endpoint = endpoint.restart().await;
        assert_eq!(endpoint.close_flow("first").await, Ok(true));
        resume_home(&mut endpoint, home, is_leader_replaced).await;
        endpoint.cluster.assert_converged([]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pending_open_does_not_reopen_a_flow_that_the_next_process_closed() {
    let (mut endpoint, home) = abandon_open(start_predecessor(false).await).await;
    endpoint.open_flow("a").await.unwrap();
    assert_eq!(endpoint.close_flow("a").await, Ok(true));
    endpoint.advance_time(61_000).await;
    // The commit of this request removes the tombstone.
    endpoint.cluster.run_operation(INGRESS, Operation::List { source: None, after: None }).await;
    resume_home(&mut endpoint, home, false).await;
    endpoint.cluster.assert_converged([]).await;
}
