//! A running planner that is rolled back with its memory. A second process on a copy of its disk makes
//! the promises that the first one lacks.

use flatwire_control::messages::{Instruction, InstructionBatch, RelayRequest, encode};
use flatwire_control::{ControlOutput, Transport};
use flatwire_model::{ControlPriority, FlowId, NS_PER_S, NodeId, PlannerId, RelayId};
use flatwire_planner::PlannerError;
use flatwire_sys::vm_generation::write_mock_device;
use futures_util::FutureExt;
use tempfile::TempDir;

use crate::failover::report_disconnect;
use crate::harness::{Cluster, derive_key};
use crate::network::start_signed_cluster;
use crate::restores::publish_change;
use crate::workload::*;

/// Changes the generation counter of planner `id`, if it has one.
fn change_generation(cluster: &Cluster, id: PlannerId) {
    cluster.vmclock_devices.get(&id).inspect(|device| write_mock_device(device, 2).unwrap());
}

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
    change_generation(cluster, ids[0]);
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

async fn assert_grant_survives(mut cluster: Cluster, flow: FlowId, stopped: Vec<PlannerId>) {
    cluster.advance_time(10_000).await;
    stopped.into_iter().for_each(|id| cluster.start_planner(id));
    cluster.assert_converged([flow]).await;
}

/// Rolls a follower back just after a grant, as its leader stops. Returns the flow and that leader.
async fn roll_back_grant_at_once(cluster: &mut Cluster) -> (FlowId, PlannerId) {
    cluster.advance_time(1_000).await;
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    let snapshot = cluster.planners.remove(&followers[0]).unwrap();
    let old_disk = cluster.disks[&followers[0]].clone();
    cluster.crash_planner(followers[0]);
    cluster.start_planner(followers[0]);
    cluster.advance_time(100).await;
    cluster.partitioned.insert(NodeId::Planner(followers[1]));
    let flow = cluster.open_flow("a").await;
    cluster.crash_planner(leader);
    cluster.planners.insert(followers[0], snapshot);
    cluster.disks.insert(followers[0], old_disk);
    change_generation(cluster, followers[0]);
    cluster.partitioned.clear();
    report_disconnect(cluster, leader);
    (flow, leader)
}

#[tokio::test(start_paused = true)]
async fn fast_rollback_before_a_failover_does_not_erase_a_grant() {
    for seed in 1..4 {
        let mut cluster = start_cluster(seed).await;
        let (flow, leader) = roll_back_grant_at_once(&mut cluster).await;
        assert_grant_survives(cluster, flow, vec![leader]).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K28")]
async fn fast_rollback_does_not_erase_a_grant_whose_relays_answer_late() {
    let mut cluster = start_cluster(1).await;
    let (_, leader) = roll_back_grant_at_once(&mut cluster).await;
    cluster.partitioned.extend([INGRESS, EGRESS].map(NodeId::Relay));
    cluster.advance_time(800).await;
    cluster.partitioned.clear();
    cluster.start_planner(leader);
    cluster.advance_time(5_000).await;
    assert_eq!(cluster.read_leader_records().len(), 1, "known issue K28");
}

#[tokio::test(start_paused = true)]
async fn separated_leader_with_one_follower_commits_nothing_with_a_rolled_back_planner() {
    let mut cluster = Cluster::start(create_network(5, 64), 1).await;
    cluster.advance_time(1_000).await;
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    let (rolled_back, stopped) = (followers[1], followers[2..].to_vec());
    cluster.separated_planners.extend([leader, followers[0]]);
    cluster.snapshot = cluster.planners.remove_entry(&rolled_back);
    let old_disk = cluster.disks[&rolled_back].clone();
    cluster.crash_planner(rolled_back);
    cluster.start_planner(rolled_back);
    cluster.wait_until(3_000, |cluster| cluster.find_leader().is_some_and(|id| id != leader)).await;
    let flow = cluster.open_flow("a").await;
    stopped.iter().for_each(|&id| cluster.crash_planner(id));
    cluster.planners.extend(cluster.snapshot.take());
    cluster.disks.insert(rolled_back, old_disk);
    cluster.separated_planners.clear();
    assert_grant_survives(cluster, flow, stopped).await;
}

#[tokio::test(start_paused = true)]
async fn poll_during_which_the_voter_is_cut_off_passes_no_candidate() {
    let mut cluster = start_cluster(2).await;
    let (flow, stopped) = roll_back_grant(&mut cluster, false).await;
    let start_index = cluster.trace.len();
    let is_polling = |cluster: &Cluster| {
        cluster.trace[start_index..].iter().any(|(_, node, _)| *node == NodeId::Relay(EGRESS))
    };
    cluster.wait_until(3_000, is_polling).await;
    cluster.partitioned.extend(cluster.relays.keys().copied().map(NodeId::Relay));
    cluster.advance_time(500).await;
    cluster.partitioned.clear();
    assert_grant_survives(cluster, flow, stopped).await;
}

#[tokio::test(start_paused = true)]
async fn relay_that_invents_a_later_entry_does_not_stop_admission() {
    let mut cluster = start_cluster(2).await;
    let first = cluster.open_flow("a").await;
    let mut version = cluster.planners[&cluster.find_leader().unwrap()].handle.get_status().version;
    version.log_index += 1_000;
    let dead = cluster.list_followers()[0];
    cluster.crash_planner(dead);
    // The stopped planner's transport makes its relay report `version`, with no valid proof.
    let (node, now_ns) = (NodeId::Planner(dead), cluster.get_now_ns());
    let host = cluster.network.get_host_relay(node);
    let mut transport = Transport::new(node, cluster.network.clone(), derive_key(node), [7; 32]);
    let instructions = vec![Instruction::Remove(FlowId(1))];
    let body = encode(&RelayRequest::Instruct(InstructionBatch {
        version,
        instructions,
        ..Default::default()
    }));
    transport.send_request(now_ns, NodeId::Relay(host), ControlPriority::Setup, body, NS_PER_S);
    let control = &mut cluster.relays.get_mut(&host).unwrap().control;
    while let Some(datagram) = transport.poll_datagram(now_ns) {
        control.handle_planner_datagram(now_ns, datagram);
        while let Some(output) = control.poll_output(now_ns) {
            if let ControlOutput::PlannerDatagram(datagram) = output {
                transport.handle_datagram(now_ns, datagram);
            }
        }
    }
    cluster.stall_planners(2_000).await;
    let second = cluster.open_flow("b").await;
    cluster.assert_converged([first, second]).await;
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

/// Starts a cluster in which each planner has a mock generation counter in the returned directory.
async fn start_with_generation_counters(planner_count: usize, seed: u64) -> (Cluster, TempDir) {
    let mut cluster = Cluster::start(create_network(planner_count, 64), seed).await;
    let directory = TempDir::new().unwrap();
    for id in cluster.list_planners() {
        let device = directory.path().join(format!("vmclock{id}"));
        write_mock_device(&device, 1).unwrap();
        cluster.vmclock_devices.insert(id, device);
        cluster.crash_planner(id);
        cluster.start_planner(id);
    }
    cluster.advance_time(3_000).await;
    (cluster, directory)
}

/// Runs for `duration_ms`. A planner that stops is restarted at once, and so is its relay.
async fn run_with_service_manager(cluster: &mut Cluster, duration_ms: u64) {
    for _ in 0..duration_ms {
        cluster.advance_time(1).await;
        for id in Vec::from_iter(cluster.planners.keys().copied()) {
            let planner = &mut cluster.planners.get_mut(&id).unwrap().handle;
            if let Some(error) = planner.wait_for_failure().now_or_never() {
                assert!(matches!(error, PlannerError::VmRestored(_)), "{error}");
                cluster.crash_planner(id);
                cluster.start_relay(cluster.network.get_host_relay(NodeId::Planner(id)));
                cluster.start_planner(id);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn generation_counter_preserves_a_grant_whose_relays_are_down() {
    for (planner_count, is_leader) in [(3, false), (3, true), (5, false), (5, true)] {
        println!("{planner_count} planners, is_leader {is_leader}");
        let (mut cluster, _directory) = start_with_generation_counters(planner_count, 2).await;
        let (flow, stopped) = roll_back_grant(&mut cluster, is_leader).await;
        [INGRESS, EGRESS].into_iter().for_each(|relay| cluster.crash_relay(relay));
        run_with_service_manager(&mut cluster, 10_000).await;
        stopped.into_iter().for_each(|id| cluster.start_planner(id));
        [INGRESS, EGRESS].into_iter().for_each(|relay| cluster.start_relay(relay));
        cluster.advance_time(3_000).await;
        cluster.assert_converged([flow]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn generation_counter_preserves_a_grant_whose_relays_answer_late() {
    let (mut cluster, _directory) = start_with_generation_counters(3, 1).await;
    let (flow, leader) = roll_back_grant_at_once(&mut cluster).await;
    cluster.partitioned.extend([INGRESS, EGRESS].map(NodeId::Relay));
    run_with_service_manager(&mut cluster, 800).await;
    cluster.partitioned.clear();
    assert_grant_survives(cluster, flow, vec![leader]).await;
}

/// This covers a rollback without an election, which the other tests cannot produce.
#[tokio::test(start_paused = true)]
async fn planner_sends_nothing_after_its_generation_has_changed() {
    let (mut cluster, _directory) = start_with_generation_counters(3, 1).await;
    cluster.open_flow("a").await;
    cluster.submit_operation(INGRESS, create_open("b"));
    cluster.list_planners().into_iter().for_each(|id| change_generation(&cluster, id));
    let sent_count = cluster.trace.len();
    cluster.advance_time(1_000).await;
    assert_eq!(cluster.trace[sent_count..], []);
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

/// A restarted planner's ledger has the network of its snapshot until a leader reaches it.
#[tokio::test(start_paused = true)]
async fn check_finds_a_moved_planner_although_the_ledger_has_an_earlier_version() {
    let (mut cluster, key) = start_signed_cluster().await;
    let (restarted, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    let (moved, dead) = (followers[0], followers[1]);
    let old_disk = cluster.disks[&restarted].copy_contents();
    let old_host = cluster.network.planners[moved.to_index()].relay;
    cluster.advance_time(1_000).await;
    cluster.crash_planner(moved);
    publish_change(&mut cluster, &key, |network| {
        network.planners[moved.to_index()].relay = RelayId(7)
    })
    .await;
    cluster.crash_relay(old_host);
    cluster.start_planner(moved);
    cluster.advance_time(3_000).await;
    cluster.crash_planner(dead);
    let first = cluster.open_flow("a").await;
    cluster.crash_planner(restarted);
    cluster.disks.insert(restarted, old_disk);
    cluster.start_planner(restarted);
    let second = cluster.open_flow("b").await;
    cluster.assert_converged([first, second]).await;
}

#[tokio::test(start_paused = true)]
async fn failover_keeps_its_time_limits_while_a_relay_is_silent() {
    for (seed, has_exited) in (0..6).zip([true, false].into_iter().cycle()) {
        let mut cluster = start_cluster(seed).await;
        cluster.advance_time(1_000).await;
        cluster.partitioned.insert(NodeId::Relay(RelayId(7)));
        let leader = cluster.find_leader().unwrap();
        cluster.crash_planner(leader);
        if has_exited {
            report_disconnect(&mut cluster, leader);
        }
        let timeout_ms = if has_exited { 70 } else { 800 };
        cluster.wait_until(timeout_ms, |cluster| cluster.find_leader().is_some()).await;
    }
}
