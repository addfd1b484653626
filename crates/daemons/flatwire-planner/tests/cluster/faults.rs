//! Crashes, partitions, and old or empty disks.

use flatwire_control::ControlOutput;
use flatwire_control::messages::OperationResult;
use flatwire_model::{ControlDatagram, NodeId, PlannerId};
use flatwire_planner::{PlannerError, Storage};

use crate::disk::Disk;
use crate::failover::report_disconnect;
use crate::harness::Cluster;
use crate::workload::*;

/// Injects `fault` into the leader during 2,000 opens a second. Each open must be granted once.
async fn run_storm_with_fault(seed: u64, fault: fn(&mut Cluster, PlannerId)) -> Cluster {
    let mut cluster = start_cluster(seed).await;
    let mut tokens = Vec::new();
    for time_ms in 0..1_200 {
        if time_ms == 200 {
            let leader = cluster.find_leader().unwrap();
            fault(&mut cluster, leader);
        }
        tokens.extend(["a", "b"].map(|prefix| {
            cluster.submit_operation(INGRESS, create_open(&format!("{prefix}{time_ms}")))
        }));
        cluster.advance_time(1).await;
    }
    let has_resumed = tokens[400..].iter().any(|token| cluster.results.contains_key(token));
    assert!(has_resumed, "seed {seed}: no result within 1 s of the fault");
    cluster.partitioned.clear();
    let mut flows = Vec::new();
    for token in tokens {
        flows.push(expect_grant(cluster.wait_for_result(token).await));
    }
    cluster.assert_converged(flows).await;
    assert_eq!(cluster.read_leader_records().len(), 2_400);
    cluster
}

#[tokio::test(start_paused = true)]
async fn admission_resumes_within_a_second_of_a_leader_failure() {
    for seed in 0..3 {
        run_storm_with_fault(seed, Cluster::crash_planner).await;
        run_storm_with_fault(seed, |cluster, leader| {
            cluster.partitioned.extend([NodeId::Planner(leader)])
        })
        .await;
    }
}

#[test]
fn equal_seeds_produce_equal_traces() {
    let record_trace = |seed| {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(run_storm_with_fault(seed, Cluster::crash_planner)).trace
    };
    let trace = record_trace(11);
    assert!(trace == record_trace(11));
    assert!(trace != record_trace(12));
}

#[tokio::test(start_paused = true)]
async fn minority_neither_grants_nor_refuses() {
    let mut cluster = start_cluster(1).await;
    cluster.partitioned = cluster.list_followers().into_iter().map(NodeId::Planner).collect();
    let results = cluster.run_operations([create_open("a"), create_open("")].into_iter()).await;
    assert_eq!(results, [OperationResult::Pending, OperationResult::Pending]);
    assert!(cluster.relays.values().all(|relay| relay.flows.is_empty()));
    cluster.partitioned.clear();
    let flow = cluster.open_flow("a").await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn admission_resumes_within_two_seconds_of_a_full_restart() {
    for (seed, wiped) in (0..).zip([None, Some(0), Some(1), Some(2)]) {
        let mut cluster = start_cluster(seed).await;
        let first = cluster.open_flow("a").await;
        cluster.list_planners().into_iter().for_each(|id| cluster.crash_planner(id));
        cluster.disks.retain(|id, _| Some(id.0) != wiped);
        cluster.advance_time(5_000).await;
        cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
        let restart_ms = cluster.now_ms;
        let second = cluster.open_flow("b").await;
        assert!(cluster.now_ms - restart_ms <= 2_000);
        cluster.assert_converged([first, second]).await;
    }
}

/// Plain Raft loses the flow here: the two planners that lack it form a quorum.
#[tokio::test(start_paused = true)]
async fn old_or_empty_disk_does_not_erase_a_grant() {
    for is_empty in [false, true] {
        let mut cluster = start_cluster(2).await;
        let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
        let old_disk =
            if is_empty { Disk::default() } else { cluster.disks[&followers[0]].copy_contents() };
        cluster.partitioned.insert(NodeId::Planner(followers[1]));
        let flow = cluster.open_flow("a").await;
        cluster.crash_planner(leader);
        cluster.crash_planner(followers[0]);
        cluster.disks.insert(followers[0], old_disk);
        cluster.start_planner(followers[0]);
        cluster.advance_time(100).await;
        cluster.partitioned.clear();
        cluster.advance_time(5_000).await;
        assert_eq!(cluster.find_leader(), None);
        cluster.start_planner(leader);
        cluster.assert_converged([flow]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn wiped_planner_rejoins_five_while_another_is_down() {
    let mut cluster = Cluster::start(create_network(5, 64), 3).await;
    let flow = cluster.open_flow("a").await;
    let followers = cluster.list_followers();
    followers[..2].iter().for_each(|id| cluster.crash_planner(*id));
    cluster.disks.remove(&followers[0]);
    cluster.start_planner(followers[0]);
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn snapshots_restore_restarted_and_wiped_planners() {
    let mut cluster = start_cluster(4).await;
    let results =
        cluster.run_operations((0..12_000).map(|index| create_open(&index.to_string()))).await;
    cluster.advance_time(100).await;
    cluster.list_planners().into_iter().for_each(|id| cluster.crash_planner(id));
    cluster.disks.remove(&PlannerId(0));
    cluster.start_planner(PlannerId(1));
    cluster.advance_time(10).await;
    assert!(cluster.read_records(PlannerId(1)).len() > 5_000, "no snapshot was stored");
    [PlannerId(0), PlannerId(2)].into_iter().for_each(|id| cluster.start_planner(id));
    cluster.assert_converged(results.into_iter().map(expect_grant)).await;
}

#[tokio::test(start_paused = true)]
async fn empty_disks_are_never_initialized_implicitly() {
    let mut cluster = start_cluster(5).await;
    let flow = cluster.open_flow("a").await;
    cluster.planners.clear();
    cluster.disks.clear();
    cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
    cluster.advance_time(5_000).await;
    assert_eq!(cluster.find_leader(), None);
    assert!(cluster.relays[&INGRESS].flows[&flow].1);
}

#[tokio::test(start_paused = true)]
async fn declaring_a_planner_lost_resumes_admission_and_removes_unrecorded_flows() {
    let mut cluster = start_cluster(6).await;
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    let recorded = cluster.open_flow("a").await;
    cluster.advance_time(100).await;
    let old_disks: Vec<_> =
        followers.iter().map(|id| (*id, cluster.disks[id].copy_contents())).collect();
    let unrecorded = cluster.open_flow("b").await;
    cluster.planners.clear();
    cluster.disks = old_disks.into_iter().collect();
    cluster.lost_planners.insert(leader);
    followers.iter().for_each(|id| cluster.start_planner(*id));
    let new = cluster.open_flow("c").await;
    assert!(new > unrecorded);
    cluster.assert_converged([recorded, new]).await;
}

#[tokio::test(start_paused = true)]
async fn planner_with_another_ledger_stops() {
    let mut cluster = start_cluster(7).await;
    let follower = cluster.list_followers()[0];
    cluster.crash_planner(follower);
    let disk = Disk::default();
    Storage::open_backend(disk.clone()).unwrap().initialize(&create_network(3, 2)).unwrap();
    cluster.disks.insert(follower, disk);
    cluster.start_planner(follower);
    cluster.advance_time(1_000).await;
    let error = cluster.planners.remove(&follower).unwrap().handle.wait_for_failure().await;
    assert!(matches!(error, PlannerError::ForeignLedger(_)), "{error}");
    cluster.assert_converged([]).await;
}

/// The empty planners adopt a vote in a new epoch, which must make any leader campaign again.
#[tokio::test(start_paused = true)]
async fn admission_resumes_under_each_leader_after_both_followers_are_wiped() {
    let mut untested_leaders = std::collections::BTreeSet::from([0, 1, 2].map(PlannerId));
    for seed in 0..64 {
        let mut cluster = start_cluster(seed).await;
        if !untested_leaders.remove(&cluster.find_leader().unwrap()) {
            continue;
        }
        let old_flow = cluster.open_flow("a").await;
        let followers = cluster.list_followers();
        followers.iter().for_each(|id| cluster.crash_planner(*id));
        cluster.advance_time(1_500).await;
        for id in followers {
            cluster.disks.remove(&id);
            cluster.start_planner(id);
        }
        cluster.assert_converged([old_flow]).await;
        let new_flow = cluster.open_flow("b").await;
        cluster.assert_converged([old_flow, new_flow]).await;
        if untested_leaders.is_empty() {
            return;
        }
    }
    panic!("no seed elected planners {untested_leaders:?}");
}

/// Leaves one planner dead, and returns the others with the leader first.
async fn start_with_a_dead_planner(planner_count: usize, seed: u64) -> (Cluster, Vec<PlannerId>) {
    let mut cluster = Cluster::start(create_network(planner_count, 64), seed).await;
    cluster.crash_planner(PlannerId(seed as u8 % 3));
    cluster.advance_time(2_000).await;
    let survivors = cluster.find_leader().into_iter().chain(cluster.list_followers()).collect();
    (cluster, survivors)
}

#[tokio::test(start_paused = true)]
async fn admission_resumes_after_restarts_while_another_planner_is_down() {
    let cases = [(3, 0..1), (3, 1..2), (3, 0..2), (5, 0..2), (5, 2..4), (5, 0..4)];
    for (seed, (planner_count, restarted)) in (0..).zip(cases) {
        let (mut cluster, survivors) = start_with_a_dead_planner(planner_count, seed).await;
        let mut tokens = Vec::new();
        for _ in 0..3 {
            for _ in 0..20 {
                let open = create_open(&tokens.len().to_string());
                tokens.push(cluster.submit_operation(INGRESS, open));
                cluster.advance_time(1).await;
            }
            for &id in &survivors[restarted.clone()] {
                cluster.crash_planner(id);
                cluster.start_planner(id);
            }
            cluster.wait_until(2_000, |cluster| cluster.results.len() == tokens.len()).await;
        }
        let flows = Vec::from_iter(cluster.results.values().cloned().map(expect_grant));
        cluster.assert_converged(flows).await;
    }
}

/// The first restart has a clearance from the leader, which fails before the copy of its log begins.
#[tokio::test(start_paused = true)]
async fn second_restart_on_an_old_disk_does_not_erase_a_grant() {
    for run_time_ms in (0..40).step_by(2) {
        let mut cluster = start_cluster(2).await;
        let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
        let old_disk = cluster.disks[&followers[0]].copy_contents();
        cluster.partitioned.insert(NodeId::Planner(followers[1]));
        let flow = cluster.open_flow("a").await;
        cluster.advance_time(1_000).await;
        cluster.crash_planner(followers[0]);
        cluster.disks.insert(followers[0], old_disk);
        cluster.start_planner(followers[0]);
        cluster.partitioned.clear();
        cluster.advance_time(run_time_ms).await;
        [leader, followers[0]].into_iter().for_each(|id| cluster.crash_planner(id));
        cluster.start_planner(followers[0]);
        cluster.advance_time(3_000).await;
        cluster.start_planner(leader);
        cluster.assert_converged([flow]).await;
    }
}

/// A planner that dies while it copies the ledger is in the same state.
#[tokio::test(start_paused = true)]
async fn admission_resumes_if_a_planner_restarts_below_its_watermark_while_another_host_is_down() {
    let mut cluster = start_cluster(2).await;
    let followers = cluster.list_followers();
    let old_disk = cluster.disks[&followers[0]].copy_contents();
    let first = cluster.open_flow("a").await;
    cluster.crash_planner(followers[1]);
    cluster.crash_relay(cluster.network.planners[followers[1].to_index()].relay);
    let second = cluster.open_flow("b").await;
    cluster.crash_planner(followers[0]);
    cluster.disks.insert(followers[0], old_disk);
    cluster.start_planner(followers[0]);
    let third = cluster.open_flow("c").await;
    cluster.assert_converged([first, second, third]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K18")]
async fn admission_resumes_after_a_restart_at_a_relay_that_has_paused_while_another_host_is_down() {
    let (mut cluster, survivors) = start_with_a_dead_planner(3, 0).await;
    cluster.crash_relay(cluster.network.planners[0].relay);
    cluster.open_flow("a").await;
    cluster.crash_planner(survivors[1]);
    let host = cluster.network.planners[survivors[1].to_index()].relay;
    cluster.relays.get_mut(&host).unwrap().control.discard_watermarks();
    cluster.start_planner(survivors[1]);
    let result = cluster.run_operation(INGRESS, create_open("b")).await;
    assert_ne!(result, OperationResult::Pending, "known issue K18");
}

/// Restarts planner `id` and its relay, with `old_disk` in place of the planner's disk if it is set.
fn restart_host(cluster: &mut Cluster, id: PlannerId, old_disk: Option<Disk>) {
    cluster.crash_planner(id);
    cluster.disks.extend(old_disk.map(|disk| (id, disk)));
    cluster.start_relay(cluster.network.planners[id.to_index()].relay);
    cluster.start_planner(id);
}

#[tokio::test(start_paused = true)]
async fn admission_resumes_after_a_host_restart_while_another_planner_is_down() {
    for (seed, restarted) in (0..).zip([0..1, 1..2, 0..2]) {
        let (mut cluster, survivors) = start_with_a_dead_planner(3, seed).await;
        report_disconnect(&mut cluster, PlannerId(seed as u8));
        let mut flows = vec![cluster.open_flow("a").await];
        for name in ["b", "c"] {
            survivors[restarted.clone()]
                .iter()
                .for_each(|&id| restart_host(&mut cluster, id, None));
            flows.push(cluster.open_flow(name).await);
        }
        cluster.assert_converged(flows).await;
    }
}

/// A paused leader can still count the lost acknowledgement, whatever its watermark.
#[tokio::test(start_paused = true)]
async fn host_restart_on_an_old_disk_waits_for_a_stopped_or_paused_leader() {
    for is_paused in [false, true] {
        let mut cluster = start_cluster(2).await;
        cluster.advance_time(1_000).await;
        let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
        report_disconnect(&mut cluster, leader);
        cluster.advance_time(200).await;
        let old_disk = cluster.disks[&followers[0]].copy_contents();
        cluster.partitioned.insert(NodeId::Planner(followers[1]));
        if !is_paused {
            cluster.open_flow("a").await;
            cluster.crash_planner(leader);
            report_disconnect(&mut cluster, leader);
        }
        cluster.partitioned.insert(NodeId::Planner(leader));
        restart_host(&mut cluster, followers[0], Some(old_disk));
        cluster.advance_time(100).await;
        cluster.partitioned.remove(&NodeId::Planner(followers[1]));
        cluster.advance_time(4_000).await;
        assert!(!cluster.planners[&followers[0]].handle.get_status().is_trusted);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K18")]
async fn admission_resumes_after_a_host_restart_while_another_host_is_down() {
    let (mut cluster, survivors) = start_with_a_dead_planner(3, 0).await;
    cluster.crash_relay(cluster.network.planners[0].relay);
    cluster.open_flow("a").await;
    restart_host(&mut cluster, survivors[1], None);
    let result = cluster.run_operation(INGRESS, create_open("b")).await;
    assert_ne!(result, OperationResult::Pending, "known issue K18");
}

/// The snapshot holds the disk of a stopped planner, and the watermark in its relay's memory.
#[tokio::test(start_paused = true)]
async fn snapshot_of_a_host_with_its_memory_does_not_erase_a_grant() {
    let mut cluster = start_cluster(2).await;
    cluster.advance_time(1_000).await;
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    let exchange_watermark = |cluster: &mut Cluster, bytes| {
        let (planner, now_ns) = (NodeId::Planner(followers[0]), cluster.get_now_ns());
        let host = cluster.relays.get_mut(&cluster.network.get_host_relay(planner)).unwrap();
        host.control
            .handle_planner_datagram(now_ns, ControlDatagram::from_watermark(planner, bytes));
        host.control.poll_output(now_ns)
    };
    let old_disk = cluster.disks[&followers[0]].copy_contents();
    let Some(ControlOutput::PlannerDatagram(old_watermark)) =
        exchange_watermark(&mut cluster, Vec::new())
    else {
        panic!("the relay has no watermark")
    };
    cluster.partitioned.insert(NodeId::Planner(followers[1]));
    let flow = cluster.open_flow("a").await;
    [leader, followers[0]].into_iter().for_each(|id| cluster.crash_planner(id));
    cluster.disks.insert(followers[0], old_disk);
    exchange_watermark(&mut cluster, old_watermark.payload);
    cluster.start_planner(followers[0]);
    cluster.advance_time(100).await;
    // The relay finds its links out of service only after the planner has read the watermark.
    let host = cluster.network.planners[followers[0].to_index()].relay;
    let (network, now_ns) = (cluster.network.clone(), cluster.get_now_ns());
    for &direction in &network.get_relay(host).ports {
        let control = &mut cluster.relays.get_mut(&host).unwrap().control;
        control.handle_link_state(now_ns, network.get_port(direction), false);
    }
    cluster.report_links(host);
    cluster.partitioned.clear();
    cluster.advance_time(5_000).await;
    cluster.start_planner(leader);
    cluster.assert_converged([flow]).await;
}
