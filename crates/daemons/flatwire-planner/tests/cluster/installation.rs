//! The time between a flow's commit and its installation at the egress.

use flatwire_control::messages::{Operation, OperationResult, OperationToken};
use flatwire_model::{EndpointId, FlowClass, FlowSpec, NodeId, Protection, Refusal, RelayId};

use crate::harness::Cluster;
use crate::workload::*;

/// Submits an open whose egress is silent, and waits until every planner has applied its booking.
async fn commit_without_egress(cluster: &mut Cluster, relay: RelayId) -> OperationToken {
    cluster.partitioned.insert(NodeId::Relay(EGRESS));
    let token = cluster.submit_operation(relay, create_open("a"));
    cluster.advance_time(300).await;
    assert!(cluster.list_planners().into_iter().all(|id| cluster.read_records(id).len() == 1));
    token
}

fn report_egress_links(cluster: &mut Cluster, is_in_service: bool) {
    let (network, now_ns) = (cluster.network.clone(), cluster.get_now_ns());
    for port in &network.get_relay(EGRESS).ports {
        let neighbor = &mut cluster.relays.get_mut(&network.get_receiver(*port)).unwrap().control;
        neighbor.handle_link_state(now_ns, network.get_port(port.to_reverse()), is_in_service);
    }
}

#[tokio::test(start_paused = true)]
async fn new_leader_grants_a_committed_flow_only_once_the_egress_has_it() {
    let mut cluster = start_cluster(1).await;
    let token = commit_without_egress(&mut cluster, INGRESS).await;
    let flow = cluster.read_leader_records()[0].grant.flow;
    cluster.crash_planner(cluster.find_leader().unwrap());
    cluster.advance_time(3_000).await;
    assert!(cluster.results.is_empty() && cluster.relays[&INGRESS].flows.is_empty());
    cluster.partitioned.clear();
    cluster.wait_until(2_000, |cluster| cluster.relays[&INGRESS].flows.contains_key(&flow)).await;
    assert!(cluster.relays[&EGRESS].flows.contains_key(&flow));
    assert_eq!(expect_grant(cluster.wait_for_result(token).await), flow);
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn egress_that_is_unreachable_during_two_elections_gets_the_flow() {
    let mut cluster = Cluster::start(create_network(5, 64), 2).await;
    let token = commit_without_egress(&mut cluster, INGRESS).await;
    cluster.crash_planner(cluster.find_leader().unwrap());
    // No leader aborts a flow that a list has shown.
    cluster.run_operation(INGRESS, Operation::List { source: None, after: None }).await;
    report_egress_links(&mut cluster, false);
    let flow = expect_grant(cluster.wait_for_result(token).await);
    cluster.advance_time(2_000).await;
    cluster.crash_planner(cluster.find_leader().unwrap());
    cluster.advance_time(2_000).await;
    cluster.partitioned.clear();
    report_egress_links(&mut cluster, true);
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn flow_that_can_be_aborted_is_neither_listed_nor_enabled_by_a_registration() {
    let (mut network, second_home) = (create_network(3, 64), RelayId(3));
    network.endpoints[INGRESS.to_index()].home_relays.push(second_home);
    let mut cluster = Cluster::start(network, 3).await;
    let token = commit_without_egress(&mut cluster, second_home).await;
    cluster.crash_relay(INGRESS);
    cluster.start_relay(INGRESS);
    cluster.wait_until(2_000, |cluster| cluster.relays[&INGRESS].incarnation.is_some()).await;
    assert!(cluster.relays[&INGRESS].flows.values().map(|(_, is_enabled)| *is_enabled).eq([false]));
    let listed =
        cluster.run_operation(INGRESS, Operation::List { source: None, after: None }).await;
    assert_eq!(
        listed,
        OperationResult::Listed {
            grants: Vec::new(),
            has_more: false,
            sole_homes: Default::default()
        }
    );
    let refusal = Refusal::Installation { relay: "r5".into() };
    assert_eq!(cluster.wait_for_result(token).await, OperationResult::Refused(refusal));
    cluster.partitioned.clear();
    cluster.assert_converged([]).await;
}

#[tokio::test(start_paused = true)]
async fn new_leader_refuses_an_ungranted_flow_whose_egress_stays_silent() {
    let mut cluster = start_cluster(1).await;
    let token = commit_without_egress(&mut cluster, INGRESS).await;
    cluster.crash_planner(cluster.find_leader().unwrap());
    let refusal = Refusal::Installation { relay: "r5".into() };
    assert_eq!(cluster.wait_for_result(token).await, OperationResult::Refused(refusal));
    assert!(cluster.relays[&INGRESS].flows.is_empty());
    cluster.partitioned.clear();
    cluster.assert_converged([]).await;
}

#[tokio::test(start_paused = true)]
async fn new_leader_keeps_a_granted_flow_whose_egress_falls_silent() {
    for restarts_ingress in [false, true] {
        let mut cluster = start_cluster(1).await;
        let flow = cluster.open_flow("a").await;
        // The confirmation of the egress is not committed yet.
        cluster.crash_planner(cluster.find_leader().unwrap());
        cluster.partitioned.insert(NodeId::Relay(EGRESS));
        if restarts_ingress {
            cluster.start_relay(INGRESS);
        }
        cluster.advance_time(10_000).await;
        cluster.partitioned.clear();
        cluster.advance_time(3_000).await;
        cluster.assert_converged([flow]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn open_is_refused_if_the_other_home_crashed_before_the_link_state_showed_it() {
    let (mut network, second_home) = (create_network(3, 64), RelayId(3));
    network.endpoints[INGRESS.to_index()].home_relays.push(second_home);
    let mut cluster = Cluster::start(network, 4).await;
    cluster.partitioned.insert(NodeId::Relay(second_home));
    let token = cluster.submit_operation(INGRESS, create_open("a"));
    cluster.advance_time(100).await;
    cluster.crash_relay(second_home);
    let refusal = Refusal::HomeUnavailable { relay: "r3".into(), protection: Protection::Full };
    assert_eq!(cluster.wait_for_result(token).await, OperationResult::Refused(refusal));
}

#[tokio::test(start_paused = true)]
async fn flow_whose_route_fails_during_the_installation_is_not_granted_on_it() {
    let mut cluster = start_cluster(5).await;
    let token = commit_without_egress(&mut cluster, INGRESS).await;
    // Only one link of the ingress remains, so no repair can protect the flow.
    let network = cluster.network.clone();
    for &port in &network.get_relay(INGRESS).ports[1..] {
        let now_ns = cluster.get_now_ns();
        let control = &mut cluster.relays.get_mut(&INGRESS).unwrap().control;
        control.handle_link_state(now_ns, network.get_port(port), false);
    }
    cluster.advance_time(200).await;
    cluster.partitioned.clear();
    let refusal = Refusal::NoRoute { protection: Protection::Full };
    assert_eq!(cluster.wait_for_result(token).await, OperationResult::Refused(refusal));
}

#[tokio::test(start_paused = true)]
async fn closed_flow_leaves_the_ledger_while_a_home_without_a_route_is_down() {
    let (mut network, second_home) = (create_network(3, 64), RelayId(3));
    network.endpoints[INGRESS.to_index()].home_relays.push(second_home);
    let mut cluster = Cluster::start(network, 4).await;
    cluster.crash_relay(second_home);
    cluster.advance_time(3_000).await;
    let spec = FlowSpec { protection: Protection::None, ..create_spec(FlowClass::Trip) };
    expect_grant(cluster.run_operation(INGRESS, create_open_with_spec("a", spec)).await);
    let result = cluster.run_operation(INGRESS, create_close("a")).await;
    assert_eq!(result, OperationResult::Closed { was_open: true });
    cluster.advance_time(10_000).await;
    assert!(cluster.read_leader_records().is_empty());
}

#[tokio::test(start_paused = true)]
async fn returning_home_drops_the_flows_that_left_the_ledger_in_its_absence() {
    let (mut network, second_home) = (create_network(3, 64), RelayId(3));
    network.endpoints[INGRESS.to_index()].home_relays.push(second_home);
    let mut cluster = Cluster::start(network, 4).await;
    let spec = FlowSpec { protection: Protection::None, ..create_spec(FlowClass::Trip) };
    let opens = ["a", "b", "c"].map(|name| create_open_with_spec(name, spec.clone()));
    let results = cluster.run_operations(opens.into_iter()).await;
    let mut flows = Vec::from_iter(results.into_iter().map(expect_grant));
    for (name, is_leader_replaced) in [("c", false), ("b", true)] {
        cluster.advance_time(3_000).await;
        let closed = flows.pop().unwrap();
        let ingress = cluster.relays[&INGRESS].flows[&closed].0.legs[0].routes[0].ingress;
        let absent = if ingress == INGRESS { second_home } else { INGRESS };
        let paused = cluster.relays.remove(&absent).unwrap();
        assert!(paused.flows.contains_key(&closed));
        cluster.report_links(absent);
        let result = cluster.run_operation(ingress, create_close(name)).await;
        assert_eq!(result, OperationResult::Closed { was_open: true });
        cluster.advance_time(30_000).await;
        assert_eq!(cluster.read_leader_records().len(), flows.len());
        if is_leader_replaced {
            cluster.crash_planner(cluster.find_leader().unwrap());
        }
        cluster.relays.insert(absent, paused);
        cluster.report_links(absent);
        cluster.assert_converged(flows.clone()).await;
        assert!(cluster.relays[&absent].flows.keys().eq(&flows));
    }
}

#[tokio::test(start_paused = true)]
async fn new_leader_grants_no_inherited_flow_whose_egress_has_failed() {
    let mut cluster = start_cluster(2).await;
    let token = commit_without_egress(&mut cluster, INGRESS).await;
    cluster.crash_planner(cluster.find_leader().unwrap());
    report_egress_links(&mut cluster, false);
    let refusal = Refusal::Installation { relay: "r5".into() };
    assert_eq!(cluster.wait_for_result(token).await, OperationResult::Refused(refusal));
    assert!(cluster.relays[&INGRESS].flows.is_empty());
}

#[tokio::test(start_paused = true)]
async fn open_does_not_conflict_with_a_concurrent_open_that_is_refused() {
    let mut cluster = start_cluster(1).await;
    let first_token = commit_without_egress(&mut cluster, INGRESS).await;
    let spec = FlowSpec { destinations: vec![EndpointId(2)], ..create_spec(FlowClass::Trip) };
    let second_token = cluster.submit_operation(INGRESS, create_open_with_spec("a", spec));
    let refusal = Refusal::Installation { relay: "r5".into() };
    assert_eq!(cluster.wait_for_result(first_token).await, OperationResult::Refused(refusal));
    expect_grant(cluster.wait_for_result(second_token).await);
}

#[tokio::test(start_paused = true)]
async fn open_conflicts_with_a_concurrent_open_only_once_that_is_granted() {
    for is_leader_replaced in [false, true] {
        let mut cluster = start_cluster(1).await;
        let first_token = commit_without_egress(&mut cluster, INGRESS).await;
        let spec = FlowSpec { destinations: vec![EndpointId(2)], ..create_spec(FlowClass::Trip) };
        let second_token = cluster.submit_operation(INGRESS, create_open_with_spec("a", spec));
        if is_leader_replaced {
            cluster.crash_planner(cluster.find_leader().unwrap());
        }
        cluster.advance_time(1_200).await;
        assert!(!cluster.results.contains_key(&second_token));
        cluster.partitioned.clear();
        expect_grant(cluster.wait_for_result(first_token).await);
        let conflict = OperationResult::Refused(Refusal::Conflict);
        assert_eq!(cluster.wait_for_result(second_token).await, conflict);
    }
}

#[tokio::test(start_paused = true)]
async fn close_is_pending_until_a_silent_other_home_leaves_service() {
    let (mut network, second_home) = (create_network(3, 64), RelayId(7));
    network.endpoints[INGRESS.to_index()].home_relays.push(second_home);
    let mut cluster = Cluster::start(network, 1).await;
    cluster.open_flow("a").await;
    cluster.advance_time(100).await;
    cluster.partitioned.insert(NodeId::Relay(second_home));
    let close = create_close("a");
    for _ in 0..2 {
        assert_eq!(cluster.run_operation(INGRESS, close.clone()).await, OperationResult::Pending);
    }
    let token = cluster.submit_operation(INGRESS, close);
    cluster.advance_time(100).await;
    cluster.crash_relay(second_home);
    cluster.wait_until(200, |cluster| cluster.results.contains_key(&token)).await;
    assert_eq!(cluster.results[&token], OperationResult::Closed { was_open: true });
}

#[tokio::test(start_paused = true)]
async fn close_is_confirmed_only_after_the_other_home_in_service_has_removed_the_flow() {
    let (mut network, second_home) = (create_network(3, 64), RelayId(7));
    network.endpoints[INGRESS.to_index()].home_relays.push(second_home);
    let mut cluster = Cluster::start(network, 1).await;
    let flow = cluster.open_flow("a").await;
    cluster.advance_time(100).await;
    cluster.partitioned.insert(NodeId::Relay(second_home));
    let token = cluster.submit_operation(INGRESS, create_close("a"));
    cluster.wait_until(1_000, |cluster| cluster.relays[&INGRESS].flows.is_empty()).await;
    cluster.advance_time(100).await;
    cluster.partitioned.clear();
    assert_eq!(cluster.wait_for_result(token).await, OperationResult::Closed { was_open: true });
    assert!(!cluster.relays[&second_home].flows.contains_key(&flow));
}

/// Submits an open whose entry reaches no follower, and waits until the egress has installed its flow.
async fn install_without_commit(cluster: &mut Cluster) -> OperationToken {
    let leader = cluster.find_leader().unwrap();
    let followers = cluster.list_planners().into_iter().filter(|id| *id != leader);
    cluster.partitioned.extend(followers.map(NodeId::Planner));
    let token = cluster.submit_operation(INGRESS, create_open("a"));
    cluster.wait_until(30, |cluster| !cluster.relays[&EGRESS].flows.is_empty()).await;
    cluster.advance_time(30).await;
    assert!(cluster.read_leader_records().is_empty() && cluster.relays[&INGRESS].flows.is_empty());
    token
}

#[tokio::test(start_paused = true)]
async fn new_leader_removes_a_flow_whose_entry_was_lost() {
    let mut cluster = start_cluster(1).await;
    let earlier_flow = cluster.open_flow("earlier").await;
    cluster.run_operation(INGRESS, create_close("earlier")).await;
    cluster.assert_converged([]).await;
    let token = install_without_commit(&mut cluster).await;
    let lost_flow = *cluster.relays[&EGRESS].flows.keys().next().unwrap();
    cluster.crash_planner(cluster.find_leader().unwrap());
    cluster.advance_time(20).await;
    cluster.partitioned.clear();
    let flow = expect_grant(cluster.wait_for_result(token).await);
    assert!(earlier_flow < lost_flow && lost_flow < flow);
    cluster.wait_until(2_000, |cluster| cluster.relays[&EGRESS].flows.keys().eq([&flow])).await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn egress_that_restarts_around_the_commit_has_the_granted_flow() {
    for open_ms in 0..60 {
        let mut cluster = start_cluster(1).await;
        // Each commit takes 20 ms, so the proposal falls before, within and after that of the registration.
        let leader = cluster.find_leader().unwrap();
        let followers = cluster.list_planners().into_iter().filter(|id| *id != leader);
        cluster.planner_delays_ms.extend(followers.map(|id| (id, 20)));
        let mut token = None;
        for time_ms in 0..60 {
            if time_ms == 15 {
                cluster.start_relay(EGRESS);
            }
            if time_ms == open_ms {
                token = Some(cluster.submit_operation(INGRESS, create_open("a")));
            }
            cluster.advance_time(1).await;
        }
        let flow = expect_grant(cluster.wait_for_result(token.unwrap()).await);
        cluster.wait_until(1_000, |cluster| cluster.relays[&EGRESS].incarnation.is_some()).await;
        cluster.advance_time(100).await;
        assert!(cluster.relays[&EGRESS].flows.contains_key(&flow), "{open_ms}");
    }
}
