//! Keeps the Raft membership equal to the planners of the committed network.

use std::collections::BTreeSet;
use std::time::Duration;

use flatwire_control::operator::compute_lasting_connectivity;
use flatwire_model::{AdminState, LinkId, Network, PlannerId, RelayId};
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EmptyNode, Instant};

use super::{Raft, SharedReplica, list_members};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A voter counts as running if it has answered one of this many latest heartbeats.
const LIVENESS_HEARTBEAT_COUNT: u64 = 6;

/// While this planner leads, adds new planners as learners, promotes them once they have caught
/// up, and drops removed planners.
pub(crate) async fn reconcile_membership(
    raft: Raft,
    replica: SharedReplica,
) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let members = list_members(replica.wait_for_lock().await.state.get_network());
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

/// On the leader, refuses a version that cuts voters off, unless those that keep running are a
/// majority. Relays end their sessions with a removed planner at once, so it cannot help to commit
/// the change of membership.
pub(crate) fn check_quorum_survives(
    raft: &Raft,
    current: &Network,
    next: &Network,
    down_links: &[LinkId],
    is_forced: bool,
) -> Result<(), String> {
    let metrics = raft.metrics().borrow_watched().clone();
    let timeout =
        Duration::from_millis(LIVENESS_HEARTBEAT_COUNT * raft.config().heartbeat_interval);
    let is_running = |id: &PlannerId| {
        let answer = metrics.heartbeat.as_ref().and_then(|answers| *answers.get(id)?);
        *id == metrics.id || answer.is_some_and(|time| time.elapsed() <= timeout)
    };
    let find_host = |id: &PlannerId| find_unchanged_host(current, next, *id, is_forced);
    for voters in metrics.membership_config.get_joint_config() {
        let groups = voters.iter().filter_map(find_host).map(|host| {
            let connectivity = compute_lasting_connectivity(current, next, host, down_links);
            let is_connected =
                |id: &PlannerId| find_host(id).is_some_and(|host| connectivity.contains(&host));
            voters.iter().copied().filter(is_connected).collect::<BTreeSet<_>>()
        });
        let count_running = |group: &BTreeSet<_>| group.iter().filter(|id| is_running(id)).count();
        let staying = groups.max_by_key(count_running).unwrap_or_default();
        if staying == *voters || 2 * count_running(&staying) > voters.len() {
            continue;
        }
        let list_names = |ids: Vec<&PlannerId>| {
            Vec::from_iter(ids.into_iter().map(|id| &current.planners[id.to_index()].name))
        };
        let leaving = list_names(voters.difference(&staying).collect());
        let remedy = match list_names(staying.iter().filter(|id| !is_running(id)).collect()) {
            silent if silent.is_empty() => {
                "replace one planner per version, and wait until its successor is a follower"
                    .to_owned()
            }
            silent => format!("{silent:?} do not answer, so start or replace those first"),
        };
        return Err(format!(
            "the planners would lose their majority: of {} voters, the version removes, moves or disconnects {leaving:?}; {remedy}",
            voters.len()
        ));
    }
    Ok(())
}

/// Returns the relay of planner `id`, unless `next` removes or moves it, or revokes the relay's key.
fn find_unchanged_host(
    current: &Network,
    next: &Network,
    id: PlannerId,
    is_forced: bool,
) -> Option<RelayId> {
    let (old, new) = (current.planners.get(id.to_index())?, &next.planners[id.to_index()]);
    let host = next.get_relay(old.relay);
    let is_revoked = is_forced && host.public_key != current.get_relay(old.relay).public_key;
    let is_removed = [new.state, host.state].contains(&AdminState::Removed);
    (new.relay == old.relay && !is_removed && !is_revoked).then_some(old.relay)
}
