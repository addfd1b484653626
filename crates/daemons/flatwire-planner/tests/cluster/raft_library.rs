//! Behavior that openraft leaves to its caller.

use flatwire_control::operator::OperatorReply;
use flatwire_model::AdminState;

use crate::network::{call_leader, create_next_version, create_stage, start_signed_cluster};
use crate::workload::*;

#[tokio::test(start_paused = true)]
async fn removed_leader_hands_over_without_an_election_timeout() {
    let (mut cluster, key) = start_signed_cluster().await;
    cluster.advance_time(5_000).await;
    let removed = cluster.find_leader().unwrap();
    let next = create_next_version(&cluster, &key, |network| {
        network.planners[removed.to_index()].state = AdminState::Removed;
    });
    assert_eq!(call_leader(&mut cluster, create_stage(&next, false)).await, OperatorReply::Done);
    cluster.wait_until(2_000, |cluster| !cluster.planners[&removed].handle.is_leader()).await;
    let start_ns = cluster.get_now_ns();
    cluster.wait_until(2_000, |cluster| cluster.find_leader().is_some()).await;
    let gap_ms = (cluster.get_now_ns() - start_ns) / 1_000_000;
    assert!(gap_ms < 50, "no leader for {gap_ms} ms");
}

/// A restarted replica starts from its snapshot, because the commit index is not stored.
#[tokio::test(start_paused = true)]
async fn restarted_planners_serve_nothing_from_their_reverted_ledgers() {
    let mut cluster = start_cluster(1).await;
    cluster.open_flow("a").await;
    cluster.list_planners().into_iter().for_each(|id| cluster.crash_planner(id));
    cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
    let backups = Vec::from_iter(
        cluster
            .planners
            .values()
            .map(|planner| tokio::spawn(planner.handle.create_current_backup())),
    );
    let mut has_reverted = false;
    for _ in 0..5_000 {
        cluster.advance_time(1).await;
        for (&id, planner) in &cluster.planners {
            let is_reverted = cluster.read_records(id).is_empty();
            has_reverted |= is_reverted;
            assert!(!(is_reverted && planner.handle.is_leader()));
        }
    }
    assert!(has_reverted);
    for backup in backups {
        assert_eq!(backup.await.unwrap().unwrap().count_open_flows(), 1);
    }
}
