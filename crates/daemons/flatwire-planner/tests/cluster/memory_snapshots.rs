//! A running planner that is rolled back with its memory. A second process on a copy of its disk makes
//! the promises that the first one lacks.

use flatwire_model::{FlowId, NodeId, PlannerId, RelayId};

use crate::harness::Cluster;
use crate::workload::*;

/// Grants a flow with a bare majority, rolls one of that back, and stops the rest. Returns the flow
/// and the stopped planners.
async fn roll_back_grant(cluster: &mut Cluster, is_leader: bool) -> (FlowId, Vec<PlannerId>) {
    cluster.advance_time(1_000).await;
    let mut ids = cluster.list_followers();
    let minority_count = ids.len() / 2;
    ids.insert(usize::from(!is_leader), cluster.find_leader().unwrap());
    let (stopped, lagging) = ids[1..].split_at(minority_count);
    let snapshot = cluster.planners.remove(&ids[0]).unwrap();
    let old_disk = cluster.disks[&ids[0]].clone();
    cluster.crash_planner(ids[0]);
    cluster.start_planner(ids[0]);
    // A rolled-back leader needs followers that have seen no later term.
    cluster.advance_time(if is_leader { 0 } else { 1_000 }).await;
    cluster.partitioned.extend(lagging.iter().copied().map(NodeId::Planner));
    let flow = cluster.open_flow("a").await;
    stopped.iter().for_each(|&id| cluster.crash_planner(id));
    cluster.planners.insert(ids[0], snapshot);
    cluster.disks.insert(ids[0], old_disk);
    cluster.advance_time(if is_leader { 1_000 } else { 100 }).await;
    cluster.partitioned.clear();
    (flow, stopped.to_vec())
}

#[tokio::test(start_paused = true)]
async fn snapshot_of_a_running_planner_does_not_erase_a_grant() {
    for (planner_count, is_leader) in [(3, false), (3, true), (5, false), (5, true)] {
        for seed in 1..3 {
            println!("{planner_count} planners, is_leader {is_leader}, seed {seed}");
            let mut cluster = Cluster::start(create_network(planner_count, 64), seed).await;
            let (flow, stopped) = roll_back_grant(&mut cluster, is_leader).await;
            cluster.advance_time(20_000).await;
            stopped.into_iter().for_each(|id| cluster.start_planner(id));
            cluster.assert_converged([flow]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn declaring_a_planner_lost_resumes_admission_after_a_snapshot() {
    let mut cluster = start_cluster(2).await;
    let (_, stopped) = roll_back_grant(&mut cluster, false).await;
    cluster.advance_time(20_000).await;
    assert_eq!(cluster.find_leader(), None);
    cluster.lost_planners.extend(stopped);
    for id in cluster.list_followers() {
        cluster.crash_planner(id);
        cluster.start_planner(id);
    }
    let flow = cluster.open_flow("b").await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn admission_resumes_after_a_partition_while_another_host_is_down() {
    for (seed, is_leader) in (0..6).zip([false, true].into_iter().cycle()) {
        let mut cluster = start_cluster(seed).await;
        let mut flows = vec![cluster.open_flow("first").await];
        let dead = cluster.list_followers()[0];
        cluster.crash_planner(dead);
        cluster.crash_relay(cluster.network.planners[dead.to_index()].relay);
        for partition_ms in [700, 1_000, 5_000] {
            let id = if is_leader {
                cluster.find_leader().unwrap()
            } else {
                cluster.list_followers()[0]
            };
            cluster.partitioned.insert(NodeId::Planner(id));
            cluster.advance_time(partition_ms).await;
            cluster.partitioned.clear();
            let start_ms = cluster.now_ms;
            flows.push(cluster.open_flow(&partition_ms.to_string()).await);
            assert!(cluster.now_ms - start_ms < 2_000, "seed {seed}, partition_ms {partition_ms}");
        }
        cluster.assert_converged(flows).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K28")]
async fn snapshot_does_not_erase_a_grant_whose_relays_are_down() {
    let mut cluster = start_cluster(2).await;
    let (_, stopped) = roll_back_grant(&mut cluster, false).await;
    [INGRESS, EGRESS].into_iter().for_each(|relay| cluster.crash_relay(relay));
    cluster.advance_time(20_000).await;
    stopped.into_iter().for_each(|id| cluster.start_planner(id));
    cluster.advance_time(3_000).await;
    assert_eq!(cluster.read_leader_records().len(), 1, "known issue K28");
}

/// The wait for a relay that is in service and silent outlasts the election timeout.
#[tokio::test(start_paused = true)]
async fn election_ends_within_3_s_of_a_restart_while_a_relay_is_silent() {
    let mut cluster = start_cluster(14).await;
    cluster.crash_planner(PlannerId(2));
    cluster.partitioned.insert(NodeId::Relay(RelayId(7)));
    assert_elections_end_within_3_s(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn election_ends_within_3_s_of_a_restart_while_another_host_is_down() {
    let mut cluster = start_cluster(14).await;
    cluster.crash_planner(PlannerId(2));
    cluster.crash_relay(cluster.network.planners[2].relay);
    assert_elections_end_within_3_s(cluster).await;
}

async fn assert_elections_end_within_3_s(mut cluster: Cluster) {
    cluster.open_flow("first").await;
    for index in 0..40 {
        let id = PlannerId(index % 2);
        cluster.crash_planner(id);
        cluster.advance_time(1_500).await;
        cluster.start_planner(id);
        cluster.advance_time(1).await;
        let token = cluster.submit_operation(INGRESS, create_open(&index.to_string()));
        cluster.wait_until(3_000, |cluster| cluster.results.contains_key(&token)).await;
        expect_grant(cluster.results[&token].clone());
    }
}

#[tokio::test(start_paused = true)]
async fn check_does_not_wait_for_a_relay_that_is_out_of_service() {
    let mut cluster = start_cluster(0).await;
    let dead = cluster.list_followers()[0];
    cluster.crash_planner(dead);
    cluster.crash_relay(cluster.network.planners[dead.to_index()].relay);
    cluster.open_flow("a").await;
    cluster.advance_time(1_000).await;
    cluster.stall_planners(4_000).await;
    let token = cluster.submit_operation(INGRESS, create_open("b"));
    cluster.wait_until(400, |cluster| cluster.results.contains_key(&token)).await;
    expect_grant(cluster.results[&token].clone());
}
