//! Keeps the Raft membership equal to the planners of the committed network.

use std::collections::BTreeSet;
use std::time::Duration;

use flatwire_model::PlannerId;
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EmptyNode};

use super::{Raft, SharedReplica, list_members};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// While this planner leads, adds new planners as learners, promotes them once they have caught
/// up, and drops removed planners.
pub(crate) async fn reconcile_membership(
    raft: Raft,
    replica: SharedReplica,
) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let members = list_members(replica.lock().state.get_network());
        if let Some(change) = select_change(&raft, &members) {
            tracing::info!(?change, "changing the planner membership");
            if let Err(error) = raft.change_membership(change, false).await {
                tracing::debug!(%error, "the membership change failed and will be retried");
            }
        }
    }
}

fn select_change(
    raft: &Raft,
    members: &BTreeSet<PlannerId>,
) -> Option<ChangeMembers<PlannerId, EmptyNode>> {
    let metrics = raft.metrics().borrow_watched().clone();
    let replication = metrics.replication.as_ref()?;
    // Until the leader has applied an entry of its own, its network may be out of date.
    metrics.last_applied.filter(|log_id| log_id.leader_id == metrics.vote.leader_id)?;
    let stored = &metrics.membership_config;
    let nodes: BTreeSet<_> = stored.nodes().map(|(id, _)| *id).collect();
    if !members.is_subset(&nodes) {
        let added = members.difference(&nodes).map(|id| (*id, EmptyNode::default()));
        return Some(ChangeMembers::AddNodes(added.collect()));
    }
    let voters: BTreeSet<_> = stored.voter_ids().collect();
    let is_caught_up =
        |id: &PlannerId| replication.get(id).is_some_and(|last| last >= stored.log_id());
    let next_voters: BTreeSet<_> =
        members.iter().copied().filter(|id| voters.contains(id) || is_caught_up(id)).collect();
    if !next_voters.is_empty() && (next_voters != voters || stored.get_joint_config().len() > 1) {
        return Some(ChangeMembers::ReplaceAllVoters(next_voters));
    }
    let removed_learners = &(&nodes - members) - &voters;
    (!removed_learners.is_empty()).then_some(ChangeMembers::RemoveNodes(removed_learners))
}
