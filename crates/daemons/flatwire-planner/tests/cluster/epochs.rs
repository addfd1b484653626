//! A ledger that lacks flows which relays still run.

use flatwire_config::{KeyKind, SecretKey, SignedNetwork};
use flatwire_model::{
    AdminState, EndpointId, FlowClass, FlowId, FlowSpec, NodeId, PlannerId, RelayId,
};
use flatwire_planner::{PlannerError, Storage};
use futures_util::FutureExt;

use crate::disk::Disk;
use crate::failover::report_disconnect;
use crate::harness::Cluster;
use crate::restores::publish_change;
use crate::workload::*;

/// Replaces every disk with a newly initialized one, while the relays keep running.
fn reinitialize_planners(cluster: &mut Cluster) {
    cluster.planners.clear();
    for id in cluster.list_planners() {
        let disk = Disk::default();
        Storage::open_backend(disk.clone()).unwrap().initialize(&cluster.network).unwrap();
        cluster.disks.insert(id, disk);
        cluster.start_planner(id);
    }
}

/// Each restart raises the relays' term, so the new ledger's first term is equal or lower.
#[tokio::test(start_paused = true)]
async fn initializing_under_running_relays_starts_a_new_epoch() {
    for restart_count in 0..3 {
        let mut cluster = start_cluster(restart_count).await;
        let mut lost = cluster.open_flow("a").await;
        for _ in 0..restart_count {
            cluster.list_planners().into_iter().for_each(|id| cluster.crash_planner(id));
            cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
            cluster.assert_converged([FlowId(1)]).await;
        }
        for name in ["b", "c"] {
            reinitialize_planners(&mut cluster);
            let new = cluster.open_flow(name).await;
            assert!(new > lost, "flow {new} does not follow the lost flow {lost}");
            cluster.assert_converged([new]).await;
            lost = new;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn partitioned_relay_drops_lost_flows_when_it_returns() {
    let mut cluster = start_cluster(3).await;
    cluster.open_flow("a").await;
    cluster.partitioned.insert(NodeId::Relay(INGRESS));
    reinitialize_planners(&mut cluster);
    cluster.advance_time(8_000).await;
    cluster.partitioned.clear();
    cluster.wait_until(10_000, |cluster| cluster.relays[&INGRESS].flows.is_empty()).await;
    cluster.assert_converged([]).await;
}

#[tokio::test(start_paused = true)]
async fn only_relay_that_knows_the_lost_ledger_starts_the_epoch_when_it_returns() {
    let mut cluster = start_cluster(4).await;
    cluster.open_flow("a").await;
    cluster.partitioned.insert(NodeId::Relay(INGRESS));
    reinitialize_planners(&mut cluster);
    (0..8).map(RelayId).filter(|id| *id != INGRESS).for_each(|id| cluster.start_relay(id));
    let spec = FlowSpec { source: EndpointId(3), ..create_spec(FlowClass::Trip) };
    let new =
        expect_grant(cluster.run_operation(RelayId(3), create_open_with_spec("b", spec)).await);
    cluster.partitioned.clear();
    cluster.wait_until(10_000, |cluster| cluster.relays[&INGRESS].flows.is_empty()).await;
    cluster.advance_time(1_000).await;
    assert!(cluster.relays[&RelayId(3)].flows[&new].1);
}

#[tokio::test(start_paused = true)]
async fn initializing_with_restarted_relays_keeps_short_identifiers() {
    let mut cluster = start_cluster(5).await;
    cluster.open_flow("a").await;
    reinitialize_planners(&mut cluster);
    (0..8).map(RelayId).for_each(|id| cluster.start_relay(id));
    assert_eq!(cluster.open_flow("b").await, FlowId(1));
}

#[tokio::test(start_paused = true)]
async fn group_whose_disks_are_all_old_reuses_no_flow_identifier() {
    let mut cluster = start_cluster(1).await;
    let kept = cluster.open_flow("kept").await;
    cluster.advance_time(100).await;
    let old_disks = cluster.disks.iter().map(|(id, disk)| (*id, disk.copy_contents())).collect();
    let lost = cluster.open_flow("lost").await;
    cluster.planners.clear();
    cluster.disks = old_disks;
    // The relays that know of the lost flow answer later than another submits an open.
    cluster.partitioned = [INGRESS, EGRESS].map(NodeId::Relay).into();
    cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
    cluster.wait_until(2_000, |cluster| cluster.find_leader().is_some()).await;
    let (source, destinations) = (EndpointId(2), vec![EndpointId(4)]);
    let spec = FlowSpec { source, destinations, ..create_spec(FlowClass::Trip) };
    let token = cluster.submit_operation(RelayId(2), create_open_with_spec("new", spec));
    cluster.advance_time(400).await;
    cluster.partitioned.clear();
    let new = expect_grant(cluster.wait_for_result(token).await);
    assert!(new > lost, "flow {new} does not follow the lost flow {lost}");
    cluster.wait_until(3_000, |cluster| cluster.relays[&INGRESS].flows.keys().eq([&kept])).await;
}

/// Opens "lost", and restarts all planners on earlier disks while the relays that hold it are cut off.
/// Then replaces the leader `election_count` times. Returns the lost flow.
async fn roll_back_all_disks(cluster: &mut Cluster, election_count: usize) -> FlowId {
    cluster.advance_time(100).await;
    let old_disks = cluster.disks.iter().map(|(id, disk)| (*id, disk.copy_contents())).collect();
    replace_leader(cluster).await;
    let lost = cluster.open_flow("lost").await;
    cluster.planners.clear();
    cluster.disks = old_disks;
    cluster.partitioned = [INGRESS, EGRESS].map(NodeId::Relay).into();
    cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
    cluster.advance_time(3_000).await;
    for _ in 0..election_count {
        replace_leader(cluster).await;
    }
    lost
}

async fn replace_leader(cluster: &mut Cluster) {
    let leader = cluster.find_leader().unwrap();
    cluster.crash_planner(leader);
    cluster.start_planner(leader);
    cluster.advance_time(3_000).await;
}

async fn open_flow_at_other_relays(cluster: &mut Cluster, name: &str) -> FlowId {
    let (source, destinations) = (EndpointId(2), vec![EndpointId(4)]);
    let spec = FlowSpec { source, destinations, ..create_spec(FlowClass::Trip) };
    expect_grant(cluster.run_operation(RelayId(2), create_open_with_spec(name, spec)).await)
}

#[tokio::test(start_paused = true)]
async fn rollback_that_only_cut_off_relays_can_show_reuses_no_flow_identifier() {
    for election_count in 0..2 {
        let mut cluster = start_cluster(1).await;
        cluster.open_flow("kept").await;
        let lost = roll_back_all_disks(&mut cluster, election_count).await;
        assert_ne!(open_flow_at_other_relays(&mut cluster, "new").await, lost);
    }
}

/// Each leader starts a few milliseconds after its predecessor's first commit.
#[tokio::test(start_paused = true)]
async fn identifiers_exceed_lost_ones_after_a_rollback_across_quick_failovers() {
    for seed in 0..4 {
        let mut cluster = Cluster::start(create_network(5, 64), seed).await;
        // This is 32,774,400 s after the first epoch.
        cluster.start_unix_time_ms = Some(1_800_000_000_000);
        let restart_planners = |cluster: &mut Cluster| {
            cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
        };
        cluster.list_planners().into_iter().for_each(|id| cluster.crash_planner(id));
        restart_planners(&mut cluster);
        cluster.open_flow("kept").await;
        cluster.advance_time(1_000).await;
        let old_disks =
            cluster.disks.iter().map(|(id, disk)| (*id, disk.copy_contents())).collect();
        let mut lost = FlowId(0);
        for index in 0..2 {
            let leader = cluster.find_leader().unwrap();
            cluster.crash_planner(leader);
            report_disconnect(&mut cluster, leader);
            lost = cluster.open_flow(&index.to_string()).await;
            let clock_flow = ((32_774_400_000 + cluster.now_ms) << 20) / 1_000;
            assert!((clock_flow - (1 << 17)..clock_flow).contains(&lost.0), "{lost}, {clock_flow}");
        }
        cluster.planners.clear();
        cluster.disks = old_disks;
        cluster.partitioned = [INGRESS, EGRESS].map(NodeId::Relay).into();
        restart_planners(&mut cluster);
        let new = open_flow_at_other_relays(&mut cluster, "new").await;
        assert!(new > lost, "flow {new} does not follow the lost flow {lost}");
    }
}

/// The new log passes the relays' term and index before they return.
#[tokio::test(start_paused = true)]
async fn relay_that_returns_long_after_a_rollback_drops_the_lost_flow() {
    for election_count in 0..3 {
        let mut cluster = start_cluster(1).await;
        let kept = cluster.open_flow("kept").await;
        roll_back_all_disks(&mut cluster, 0).await;
        for index in 0..20 {
            open_flow_at_other_relays(&mut cluster, &index.to_string()).await;
        }
        for _ in 0..election_count {
            replace_leader(&mut cluster).await;
        }
        cluster.partitioned.clear();
        cluster
            .wait_until(15_000, |cluster| cluster.relays[&INGRESS].flows.keys().eq([&kept]))
            .await;
        assert_eq!(cluster.relays[&RelayId(2)].flows.len(), 20);
    }
}

#[tokio::test(start_paused = true)]
async fn relay_that_missed_a_restart_on_current_disks_starts_no_epoch() {
    let mut cluster = start_cluster(2).await;
    let first = cluster.open_flow("a").await;
    cluster.partitioned.insert(NodeId::Relay(INGRESS));
    cluster.list_planners().into_iter().for_each(|id| cluster.crash_planner(id));
    cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
    cluster.advance_time(3_000).await;
    replace_leader(&mut cluster).await;
    cluster.partitioned.clear();
    let second = cluster.open_flow("b").await;
    replace_leader(&mut cluster).await;
    cluster.assert_converged([first, second]).await;
    assert!(cluster.relays[&INGRESS].control.get_status().term < 1 << 32);
}

#[tokio::test(start_paused = true)]
async fn relay_drops_the_lost_flow_although_the_first_leader_after_a_rollback_fails_at_once() {
    for lead_time_ms in [0, 4, 8, 12] {
        let mut cluster = start_cluster(1).await;
        cluster.advance_time(100).await;
        let old_disks =
            cluster.disks.iter().map(|(id, disk)| (*id, disk.copy_contents())).collect();
        cluster.open_flow("lost").await;
        let read_status = |cluster: &Cluster| cluster.relays[&RelayId(2)].control.get_status();
        let old_term = read_status(&cluster).term;
        cluster.planners.clear();
        cluster.disks = old_disks;
        cluster.partitioned = [INGRESS, EGRESS].map(NodeId::Relay).into();
        cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
        cluster.wait_until(3_000, |cluster| read_status(cluster).term > old_term).await;
        let first_leader = read_status(&cluster).leader.unwrap();
        cluster.advance_time(lead_time_ms).await;
        cluster.crash_planner(first_leader);
        for index in 0..10 {
            open_flow_at_other_relays(&mut cluster, &index.to_string()).await;
        }
        cluster.start_planner(first_leader);
        cluster.advance_time(1_000).await;
        replace_leader(&mut cluster).await;
        cluster.partitioned.clear();
        cluster.wait_until(15_000, |cluster| cluster.relays[&INGRESS].flows.is_empty()).await;
    }
}

/// Opens a flow, and replaces the last `replaced_count` of `planner_count` planners. Then stops all, and returns
/// the other disks to the time before. Returns the flow, the version in effect and its planners.
async fn roll_back_across_replacements(
    planner_count: usize,
    replaced_count: usize,
) -> (Cluster, FlowId, SignedNetwork, Vec<PlannerId>) {
    let (key, mut network) =
        (SecretKey::generate(KeyKind::Authority), create_network(planner_count, 16));
    (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
    let mut cluster = Cluster::start(network, 1).await;
    let flow = cluster.open_flow("kept").await;
    cluster.advance_time(1_000).await;
    let old_disks = cluster.disks.iter().map(|(id, disk)| (*id, disk.copy_contents())).collect();
    for removed in planner_count - replaced_count..planner_count {
        publish_change(&mut cluster, &key, |network| {
            network.planners[removed].state = AdminState::Removed;
            add_planner(network, network.planners[removed].relay);
        })
        .await;
        cluster.crash_planner(PlannerId::from_index(removed));
        cluster.start_planner(*cluster.list_planners().last().unwrap());
        cluster.advance_time(5_000).await;
    }
    cluster.open_flow("lost").await;
    let members = std::mem::take(&mut cluster.planners).into_keys().collect();
    cluster.disks = old_disks;
    let signed = SignedNetwork::sign(&cluster.network, &key).unwrap();
    (cluster, flow, signed, members)
}

fn start_with_committed_network(cluster: &mut Cluster, ids: &[PlannerId], signed: &SignedNetwork) {
    for &id in ids {
        cluster.start_planner(id);
        cluster.planners[&id].handle.handle_committed_network(signed, None);
    }
}

#[tokio::test(start_paused = true)]
async fn admission_resumes_after_a_rollback_to_before_most_planners_were_replaced() {
    for planner_count in [3, 5] {
        let (mut cluster, kept, signed, members) =
            roll_back_across_replacements(planner_count, planner_count / 2 + 1).await;
        start_with_committed_network(&mut cluster, &members, &signed);
        cluster.wait_until(5_000, |cluster| cluster.find_leader().is_some()).await;
        let first = cluster.open_flow("first").await;
        cluster.advance_time(3_000).await;
        assert!(
            cluster.planners.values().all(|planner| planner.handle.get_status().voters == members)
        );
        cluster.crash_planner(members[0]);
        let second = cluster.open_flow("second").await;
        cluster.assert_converged([kept, first, second]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_ledger_keeps_its_voters_while_a_successor_is_silent_or_the_version_is_unproven() {
    let (mut cluster, _, signed, members) = roll_back_across_replacements(3, 2).await;
    start_with_committed_network(&mut cluster, &members[..2], &signed);
    cluster.advance_time(5_000).await;
    assert_eq!(cluster.find_leader(), None);
    members[..2].iter().for_each(|&id| cluster.crash_planner(id));
    members.iter().for_each(|&id| cluster.start_planner(id));
    cluster.advance_time(5_000).await;
    assert_eq!(cluster.find_leader(), None);
}

#[tokio::test(start_paused = true)]
async fn admission_resumes_without_a_lost_planner_after_a_rollback_across_one_replacement() {
    let (mut cluster, kept, signed, mut members) = roll_back_across_replacements(3, 1).await;
    cluster.lost_planners.insert(members.remove(1));
    start_with_committed_network(&mut cluster, &members, &signed);
    cluster.advance_time(10_000).await;
    assert!(cluster.planners[&members[0]].handle.get_status().voters.contains(&members[0]));
    assert!(cluster.find_leader().is_some());
    let new = cluster.open_flow("new").await;
    cluster.assert_converged([kept, new]).await;
}

#[tokio::test(start_paused = true)]
async fn planner_that_was_declared_lost_discards_the_entries_that_a_later_epoch_has_replaced() {
    let mut cluster = start_cluster(6).await;
    let (lost, others) = (cluster.find_leader().unwrap(), cluster.list_followers());
    let kept = cluster.open_flow("kept").await;
    cluster.advance_time(100).await;
    let old_disks =
        Vec::from_iter(others.iter().map(|id| (*id, cluster.disks[id].copy_contents())));
    for index in 0..20 {
        let flow_name = format!("lost-{index}");
        cluster.open_flow(&flow_name).await;
        cluster.run_operation(INGRESS, create_close(&flow_name)).await;
    }
    cluster.open_flow("lost").await;
    cluster.partitioned.insert(NodeId::Planner(lost));
    others.iter().for_each(|&id| cluster.crash_planner(id));
    cluster.disks.extend(old_disks);
    cluster.lost_planners.insert(lost);
    others.iter().for_each(|&id| cluster.start_planner(id));
    let new = cluster.open_flow("new").await;
    cluster.partitioned.clear();
    cluster.advance_time(5_000).await;
    let failure = cluster.planners.get_mut(&lost).unwrap().handle.wait_for_failure().now_or_never();
    assert!(matches!(failure, Some(PlannerError::DivergedLedger(_))), "{failure:?}");
    // The daemon restarts it on an empty disk.
    cluster.disks.remove(&lost);
    cluster.lost_planners.clear();
    cluster.start_planner(lost);
    cluster.assert_converged([kept, new]).await;
}
