//! A replica that lags behind the leader's ledger, or differs from it.

use std::time::Duration;

use flatwire_control::admission_state::PlannerGroup;
use flatwire_control::messages::PlannerReply;
use flatwire_control::operator::OperatorRequest;
use flatwire_model::{NodeId, Policy};
use flatwire_planner::{Backup, PlannerError, Storage};
use futures_util::FutureExt;

use crate::disk::Disk;
use crate::harness::{Cluster, SlowLine};
use crate::network::{call_leader, send_request};
use crate::stored_format::{read_metadata, write_metadata};
use crate::workload::*;

#[tokio::test(start_paused = true)]
async fn partitioned_planner_makes_a_backup_only_once_it_has_every_grant() {
    for is_leader in [false, true] {
        let mut cluster = start_cluster(1).await;
        let planner =
            if is_leader { cluster.find_leader().unwrap() } else { cluster.list_followers()[0] };
        cluster.partitioned.insert(NodeId::Planner(planner));
        cluster.open_flow("a").await;
        for expected_flow_count in [None, Some(1)] {
            let task = tokio::spawn(cluster.planners[&planner].handle.create_current_backup());
            cluster.wait_until(11_000, |_| task.is_finished()).await;
            let backup = task.await.unwrap();
            assert_eq!(backup.as_ref().map(Backup::count_open_flows), expected_flow_count);
            cluster.partitioned.clear();
        }
    }
}

/// The follower's initial snapshot has a policy that rejects the booking which the others accept.
#[tokio::test(start_paused = true)]
async fn replica_that_rejects_a_committed_booking_stops() {
    let mut cluster = start_cluster(1).await;
    let follower = cluster.list_followers()[0];
    cluster.crash_planner(follower);
    let (disk, mut network) = (Disk::default(), (*cluster.network).clone());
    network.policy = Policy::default();
    Storage::open_backend(disk.clone()).unwrap().initialize(&network).unwrap();
    write_metadata(&disk, "ledger_id", &read_metadata(&cluster.disks[&follower], "ledger_id"));
    cluster.disks.insert(follower, disk);
    cluster.start_planner(follower);
    cluster.open_flow("a").await;
    cluster.advance_time(3_000).await;
    for (id, planner) in &mut cluster.planners {
        let failure = planner.handle.wait_for_failure().now_or_never();
        assert_eq!(matches!(failure, Some(PlannerError::DivergedLedger(_))), *id == follower);
    }
}

#[tokio::test(start_paused = true)]
async fn leader_without_a_majority_answers_no_operator_query() {
    for request in [OperatorRequest::GetCurrentNetwork, OperatorRequest::ListFlowsToDrain] {
        let mut cluster = start_cluster(1).await;
        call_leader(&mut cluster, request.clone()).await;
        cluster.partitioned = cluster.list_followers().into_iter().map(NodeId::Planner).collect();
        send_request(&mut cluster, &request);
        cluster.advance_time(2_000).await;
        assert!(!matches!(cluster.relays[&INGRESS].planner_reply, Some(PlannerReply::Operator(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn planner_with_an_empty_disk_catches_up_over_a_line_of_6_kb_per_second() {
    let mut cluster = start_cluster(1).await;
    let opens = (0..150).map(|index| create_open(&index.to_string()));
    cluster.run_operations(opens).await.into_iter().for_each(|result| _ = expect_grant(result));
    let follower = cluster.list_followers()[0];
    cluster.crash_planner(follower);
    cluster.disks.remove(&follower);
    cluster.slow_line = Some(SlowLine { destination: follower, bytes_per_ms: 6, busy_until_ms: 0 });
    cluster.start_planner(follower);
    cluster
        .wait_until(60_000, |cluster| cluster.planners[&follower].handle.get_status().is_trusted)
        .await;
    assert_eq!(cluster.read_records(follower).len(), 150);
}

#[tokio::test(start_paused = true)]
async fn status_shows_that_the_disks_of_the_followers_stop_admission() {
    let find_stop_cause = |cluster: &Cluster| {
        let planners = cluster.planners.values();
        let statuses = Vec::from_iter(planners.map(|planner| planner.handle.get_status()));
        let group = PlannerGroup::new(&cluster.network, |id| statuses.get(id.to_index()));
        group.diagnose_stop().map(|stop| stop.cause)
    };
    let mut cluster = start_cluster(1).await;
    cluster.write_times.append = Duration::from_secs(20);
    for id in cluster.list_followers() {
        cluster.crash_planner(id);
        cluster.start_planner(id);
        cluster.advance_time(45_000).await;
    }
    assert_eq!(find_stop_cause(&cluster), None);
    cluster.submit_attempt(INGRESS, create_open("a"));
    cluster.advance_time(6_000).await;
    assert!(find_stop_cause(&cluster).is_some_and(|cause| cause.contains("waited for a commit")));
    cluster.wait_until(20_000, |cluster| find_stop_cause(cluster).is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn follower_catches_up_soon_after_its_replies_were_lost() {
    for outage_s in [15, 20, 25, 30, 35, 50] {
        let mut cluster = start_cluster(outage_s).await;
        let follower = cluster.list_followers()[0];
        cluster.planner_delays_ms.insert(follower, u64::MAX / 2);
        for index in 0..5 * outage_s {
            cluster.submit_operation(INGRESS, create_open(&index.to_string()));
            cluster.advance_time(200).await;
        }
        cluster.planner_delays_ms.clear();
        cluster.open_flow("last").await;
        let is_current =
            |cluster: &Cluster| cluster.read_records(follower) == cluster.read_leader_records();
        cluster.wait_until(4_000, is_current).await;
    }
}

#[tokio::test(start_paused = true)]
async fn planner_with_an_empty_disk_catches_up_although_snapshots_are_due_during_the_transfer() {
    let mut cluster = start_cluster(1).await;
    let follower = cluster.list_followers()[0];
    cluster.crash_planner(follower);
    cluster.disks.remove(&follower);
    cluster.planner_delays_ms.insert(follower, 100);
    for index in 0..50_000 {
        cluster.submit_operation(INGRESS, create_open(&format!("{index:060}")));
        if index >= 200 {
            cluster.submit_operation(INGRESS, create_close(&format!("{:060}", index - 200)));
        }
        cluster.advance_time(index % 2).await;
        if index == 16_000 {
            cluster.start_planner(follower);
        }
        let log_indices =
            cluster.planners.values().map(|planner| planner.handle.get_status().version.log_index);
        if index > 16_000 && log_indices.clone().max() < log_indices.min().map(|least| least + 500)
        {
            return;
        }
    }
    panic!("planner {follower} has not caught up");
}

#[tokio::test(start_paused = true)]
async fn status_of_a_follower_omits_the_entries_that_its_disk_has_not_stored() {
    let mut cluster = start_cluster(1).await;
    let (leader, follower) = (cluster.find_leader().unwrap(), cluster.list_followers()[0]);
    cluster.write_times.append = Duration::from_secs(20);
    cluster.crash_planner(follower);
    cluster.start_planner(follower);
    cluster.advance_time(45_000).await;
    let has_caught_up = |cluster: &Cluster| {
        let get_log_index = |id| cluster.planners[&id].handle.get_status().version.log_index;
        get_log_index(follower) == get_log_index(leader)
    };
    assert!(has_caught_up(&cluster));
    cluster.open_flow("a").await;
    cluster.advance_time(2_000).await;
    assert!(!has_caught_up(&cluster));
    cluster.wait_until(100_000, has_caught_up).await;
}
