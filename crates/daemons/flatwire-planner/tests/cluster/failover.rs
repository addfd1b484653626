//! Elections that a failure hint starts.

use std::time::Duration;

use flatwire_control::messages::{PlannerReply, PlannerRequest, encode};
use flatwire_control::monitor::MonitorRequest;
use flatwire_control::operator::OperatorRequest;
use flatwire_model::{FlowClass, FlowSpec, NS_PER_S, NodeId, PlannerId, Protection};

use crate::claims::set_link_state;
use crate::harness::Cluster;
use crate::workload::*;

async fn start_stable_cluster(planner_count: usize, seed: u64) -> (Cluster, PlannerId) {
    let mut cluster = Cluster::start(create_network(planner_count, 64), seed).await;
    cluster.advance_time(1_000).await;
    let leader = cluster.find_leader().unwrap();
    (cluster, leader)
}

pub(crate) fn report_disconnect(cluster: &mut Cluster, planner: PlannerId) {
    let (now_ns, host) = (cluster.get_now_ns(), cluster.network.planners[planner.to_index()].relay);
    cluster.relays.get_mut(&host).unwrap().control.handle_planner_disconnect(now_ns, planner);
}

#[tokio::test(start_paused = true)]
async fn opens_in_progress_are_granted_within_100_ms_of_a_leader_exit() {
    for (planner_count, seed) in [3, 5].into_iter().cycle().zip(0..12) {
        let (mut cluster, leader) = start_stable_cluster(planner_count, seed).await;
        let mut tokens = Vec::new();
        for index in 0..30 {
            tokens.push(cluster.submit_operation(INGRESS, create_open(&index.to_string())));
            cluster.advance_time(1).await;
        }
        cluster.crash_planner(leader);
        report_disconnect(&mut cluster, leader);
        cluster.wait_until(100, |cluster| cluster.results.len() == tokens.len()).await;
        let flows: Vec<_> = cluster.results.values().cloned().map(expect_grant).collect();
        cluster.assert_converged(flows).await;
    }
}

#[tokio::test(start_paused = true)]
async fn probe_ends_early_only_if_the_relay_has_no_socket_to_the_leader() {
    for is_socket_open in [false, true] {
        let (mut cluster, leader) = start_stable_cluster(3, 7).await;
        // The timeout of a probe follows this delay.
        cluster.planner_delays_ms.insert(leader, 120);
        cluster.advance_time(2_000).await;
        let host = cluster.network.planners[leader.to_index()].relay;
        let control = &mut cluster.relays.get_mut(&host).unwrap().control;
        control.set_planner_socket_open(leader, is_socket_open);
        cluster.partitioned.insert(NodeId::Planner(leader));
        report_disconnect(&mut cluster, leader);
        cluster.advance_time(100).await;
        let has_successor = cluster
            .planners
            .iter()
            .any(|(id, planner)| *id != leader && planner.handle.is_leader());
        assert_eq!(has_successor, !is_socket_open);
    }
}

#[tokio::test(start_paused = true)]
async fn late_heartbeat_replies_cause_no_election_and_stop_no_commit() {
    let (mut cluster, leader) = start_stable_cluster(3, 8).await;
    let get_term = |cluster: &Cluster| cluster.planners[&leader].handle.get_status().version.term;
    let expected_term = get_term(&cluster);
    cluster.planner_delays_ms.insert(leader, 120);
    for index in 0..5 {
        cluster.advance_time(500).await;
        let token = cluster.submit_operation(INGRESS, create_open(&index.to_string()));
        cluster.wait_until(400, |cluster| cluster.results.contains_key(&token)).await;
        assert_eq!((cluster.find_leader(), get_term(&cluster)), (Some(leader), expected_term));
    }
}

#[tokio::test(start_paused = true)]
async fn replies_to_earlier_heartbeats_confirm_no_read() {
    let (mut cluster, leader) = start_stable_cluster(3, 8).await;
    let followers = cluster.list_followers();
    cluster.planner_delays_ms.extend(followers.iter().map(|&id| (id, 120)));
    cluster.advance_time(3_000).await;
    assert_eq!(cluster.find_leader(), Some(leader));
    // The followers get no further heartbeat, but their replies to earlier ones still arrive.
    cluster.planner_delays_ms.clear();
    let host = cluster.network.planners[leader.to_index()].relay;
    for follower in followers {
        cluster.planners.get_mut(&follower).unwrap().inbound = tokio::sync::mpsc::channel(1).0;
    }
    let request = OperatorRequest::Monitor(MonitorRequest::GetActivities);
    let (request, now_ns) = (PlannerRequest::Operator(encode(&request)), cluster.get_now_ns());
    let relay = cluster.relays.get_mut(&host).unwrap();
    relay.control.send_planner_request(now_ns, Some(leader), &request, 5 * NS_PER_S);
    cluster.wait_until(4_000, |cluster| cluster.relays[&host].planner_reply.is_some()).await;
    assert_eq!(cluster.relays[&host].planner_reply, Some(PlannerReply::NotLeader { leader: None }));
}

#[tokio::test(start_paused = true)]
async fn leader_is_replaced_within_100_ms_of_the_link_state_of_its_relay() {
    let (mut cluster, leader) = start_stable_cluster(3, 1).await;
    cluster.crash_relay(cluster.network.planners[leader.to_index()].relay);
    cluster.wait_until(100, |cluster| cluster.find_leader().is_some_and(|id| id != leader)).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_hints_do_not_replace_a_leader_that_a_majority_reaches() {
    for planner_count in [3, 5] {
        let (mut cluster, leader) = start_stable_cluster(planner_count, 2).await;
        let get_term =
            |cluster: &Cluster| cluster.planners[&leader].handle.get_status().version.term;
        let expected_term = get_term(&cluster);
        for index in 0..1_200 {
            // The leader stalls for 200 ms between two checks.
            cluster.partitioned.clear();
            cluster
                .partitioned
                .extend((100..110).contains(&index).then_some(NodeId::Planner(leader)));
            report_disconnect(&mut cluster, leader);
            cluster.advance_time(20).await;
        }
        assert_eq!((cluster.find_leader(), get_term(&cluster)), (Some(leader), expected_term));
    }
}

#[tokio::test(start_paused = true)]
async fn leader_exit_soon_after_a_wrong_link_state_needs_no_election_timeout() {
    let (mut cluster, leader) = start_stable_cluster(3, 3).await;
    let (network, host) =
        (cluster.network.clone(), cluster.network.planners[leader.to_index()].relay);
    for is_in_service in [false, true] {
        for port in &network.get_relay(host).ports {
            let now_ns = cluster.get_now_ns();
            let neighbor =
                &mut cluster.relays.get_mut(&network.get_receiver(*port)).unwrap().control;
            neighbor.handle_link_state(now_ns, network.get_port(port.to_reverse()), is_in_service);
        }
        cluster.advance_time(1_000).await;
    }
    assert_eq!(cluster.find_leader(), Some(leader));
    cluster.crash_planner(leader);
    report_disconnect(&mut cluster, leader);
    cluster.wait_until(100, |cluster| cluster.find_leader().is_some()).await;
}

#[tokio::test(start_paused = true)]
async fn leader_exit_soon_after_a_reconnect_needs_no_election_timeout() {
    let (mut cluster, leader) = start_stable_cluster(3, 3).await;
    report_disconnect(&mut cluster, leader);
    cluster.advance_time(1_000).await;
    assert_eq!(cluster.find_leader(), Some(leader));
    cluster.crash_planner(leader);
    report_disconnect(&mut cluster, leader);
    cluster.wait_until(100, |cluster| cluster.find_leader().is_some()).await;
}

#[tokio::test(start_paused = true)]
async fn leader_whose_links_are_out_of_service_but_pass_records_is_replaced() {
    let (mut cluster, leader) = start_stable_cluster(3, 4).await;
    let (network, now_ns) = (cluster.network.clone(), cluster.get_now_ns());
    let host = network.planners[leader.to_index()].relay;
    for &direction in &network.get_relay(host).ports {
        let control = &mut cluster.relays.get_mut(&host).unwrap().control;
        control.handle_link_state(now_ns, network.get_port(direction), false);
    }
    cluster.wait_until(2_000, |cluster| cluster.find_leader().is_some_and(|id| id != leader)).await;
    let flow = cluster.open_flow("a").await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn leader_admits_and_repairs_flows_while_its_links_are_out_of_service() {
    let (mut cluster, leader) = start_stable_cluster(3, 4).await;
    let network = cluster.network.clone();
    let host = network.planners[leader.to_index()].relay;
    for &direction in &network.get_relay(host).ports {
        set_link_state(&mut cluster, direction, false);
    }
    cluster.advance_time(50).await;
    let spec = FlowSpec { protection: Protection::None, ..create_spec(FlowClass::Trip) };
    let token = cluster.submit_operation(INGRESS, create_open_with_spec("a", spec));
    cluster.wait_until(100, |cluster| cluster.results.contains_key(&token)).await;
    let flow = expect_grant(cluster.results[&token].clone());

    // The leader's relay gets no advertisement of this failure.
    let get_first_hop = |cluster: &Cluster| {
        cluster.relays[&INGRESS].flows[&flow].0.legs[0].routes[0].paths[0].hops[0].direction
    };
    let direction = get_first_hop(&cluster);
    set_link_state(&mut cluster, direction, false);
    cluster.wait_until(150, |cluster| get_first_hop(cluster) != direction).await;
    assert_eq!(cluster.find_leader(), Some(leader));
}

#[tokio::test(start_paused = true)]
async fn admission_continues_when_round_trips_exceed_the_heartbeat_interval() {
    for is_only_leader_slow in [true, false] {
        let (mut cluster, leader) = start_stable_cluster(3, 5).await;
        cluster.planner_delays_ms = match is_only_leader_slow {
            true => [(leader, 320)].into(),
            false => cluster.list_planners().into_iter().map(|id| (id, 160)).collect(),
        };
        cluster.advance_time(if is_only_leader_slow { 3_000 } else { 15_000 }).await;
        let flows = [cluster.open_flow("a").await, cluster.open_flow("b").await];

        cluster.planner_delays_ms.clear();
        cluster.assert_converged(flows).await;
        let leader = cluster.find_leader().unwrap();
        cluster.crash_planner(leader);
        cluster.wait_until(1_000, |cluster| cluster.find_leader().is_some()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn election_ends_although_a_write_takes_longer_than_the_election_timeout() {
    for (planner_count, write_ms) in [(3, 600), (5, 600), (3, 2_000)] {
        let (mut cluster, _) = start_stable_cluster(planner_count, 6).await;
        cluster.write_times.vote = Duration::from_millis(write_ms);
        for id in cluster.list_planners() {
            cluster.crash_planner(id);
            cluster.start_planner(id);
        }
        cluster.advance_time(12 * write_ms).await;
        cluster.crash_planner(cluster.find_leader().expect("a planner leads after the restart"));
        cluster.advance_time(12 * write_ms).await;
        let flow = cluster.open_flow("a").await;
        cluster.assert_converged([flow]).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K25")]
async fn wrong_hint_during_a_stall_does_not_replace_the_leader() {
    let (mut cluster, leader) = start_stable_cluster(3, 2).await;
    cluster.partitioned.insert(NodeId::Planner(leader));
    report_disconnect(&mut cluster, leader);
    cluster.advance_time(200).await;
    cluster.partitioned.clear();
    let flow = cluster.open_flow("a").await;
    cluster.assert_converged([flow]).await;
    assert_eq!(cluster.find_leader(), Some(leader), "known issue K25");
}

#[tokio::test(start_paused = true)]
async fn stalled_leader_that_a_hint_has_deposed_delays_no_open_and_causes_no_second_election() {
    let (mut cluster, leader) = start_stable_cluster(3, 2).await;
    let token = cluster.submit_operation(INGRESS, create_open("a"));
    cluster.advance_time(4).await;
    cluster.partitioned.insert(NodeId::Planner(leader));
    report_disconnect(&mut cluster, leader);
    cluster.wait_until(100, |cluster| cluster.results.contains_key(&token)).await;
    let successor = cluster.find_leader();
    cluster.advance_time(100).await;
    cluster.partitioned.clear();
    cluster.assert_converged([expect_grant(cluster.results[&token].clone())]).await;
    assert_eq!(cluster.find_leader(), successor);
}

#[tokio::test(start_paused = true)]
async fn follower_with_the_longer_log_replaces_a_stopped_leader() {
    for lagging_index in 0..2 {
        let (mut cluster, leader) = start_stable_cluster(3, 4).await;
        let followers = cluster.list_followers();
        cluster.partitioned.insert(NodeId::Planner(followers[lagging_index]));
        let flow = cluster.open_flow("a").await;
        cluster.crash_planner(leader);
        cluster.partitioned.clear();
        report_disconnect(&mut cluster, leader);
        let expected_leader = Some(followers[1 - lagging_index]);
        cluster.wait_until(100, |cluster| cluster.find_leader() == expected_leader).await;
        cluster.assert_converged([flow]).await;
    }
}

/// On 400 loaded hosts, such a delay shrank the window of log replication to 4 packets.
#[tokio::test(start_paused = true)]
async fn setups_keep_their_rate_when_round_trips_between_planners_get_longer() {
    let (mut cluster, _) = start_stable_cluster(3, 5).await;
    for time_ms in 0..1_800_usize {
        if time_ms == 200 {
            let followers = cluster.list_followers();
            cluster.planner_delays_ms.extend(followers.into_iter().map(|id| (id, 90)));
        }
        for name in ["a", "b"] {
            cluster.submit_operation(INGRESS, create_open(&format!("{name}{time_ms}")));
        }
        cluster.advance_time(1).await;
        assert!(2 * time_ms < cluster.results.len() + 400, "at {time_ms} ms");
    }
    cluster.results.values().cloned().map(expect_grant).for_each(drop);
}

#[tokio::test(start_paused = true)]
async fn distant_planners_start_replace_their_leader_and_catch_up() {
    for (planner_count, delay_ms) in [(3, 100), (3, 275), (3, 500), (5, 500)] {
        let mut cluster = Cluster::start(create_network(planner_count, 64), 1).await;
        let planners = cluster.list_planners();
        planners.iter().for_each(|&id| cluster.crash_planner(id));
        let mut network = flatwire_model::Network::clone(&cluster.network);
        network.links.iter_mut().for_each(|link| link.latency_ns = delay_ms * NS_PER_S / 2_000);
        cluster.network = network.into();
        cluster.planner_delays_ms.extend(planners.iter().map(|&id| (id, delay_ms)));
        let wait_for_group = async |cluster: &mut Cluster| {
            cluster
                .wait_until(80 * delay_ms, |cluster| {
                    let mut statuses =
                        cluster.planners.values().map(|planner| planner.handle.get_status());
                    cluster.find_leader().is_some()
                        && statuses.all(|status| status.is_trusted && status.leader.is_some())
                })
                .await
        };
        planners.iter().for_each(|&id| cluster.start_planner(id));
        wait_for_group(&mut cluster).await;
        let leader = cluster.find_leader().unwrap();
        cluster.crash_planner(leader);
        wait_for_group(&mut cluster).await;
        let successor = cluster.find_leader();
        cluster.disks.remove(&leader);
        cluster.start_planner(leader);
        wait_for_group(&mut cluster).await;
        cluster.advance_time(20 * delay_ms).await;
        assert_eq!(cluster.find_leader(), successor, "delay_ms {delay_ms}");
    }
}
