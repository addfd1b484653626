//! Replaces the voters of a log if most of them are removed, or are declared lost and silent.
//!
//! No version removes a majority of the running voters, so such a log may have lost entries. Its voters can
//! elect no leader, since relays do not forward for a removed planner.

use std::collections::BTreeSet;

use flatwire_model::{AdminState, PlannerId};
use openraft::EntryPayload;
use openraft::impls::Membership;

use super::poll::{Poller, Round, advance_epoch};
use crate::raft::{Entry, LeaderId, LogId, StoredMembership, list_members};

/// Returns the entry that makes the planners of the committed version the voters, and moves the vote of
/// `round` to a new epoch. Returns `None` unless the local `membership` has lost its quorum, all those
/// planners but a lost minority have reported, and this one is the first with the most advanced log.
pub(super) fn plan_voter_reset(
    poller: &Poller,
    membership: &StoredMembership,
    round: &mut Round,
) -> Option<Entry> {
    let (network, reports, floor) =
        (&poller.network, round.reports.as_ref()?, round.clearance.floor);
    let is_absent = |id: &&PlannerId| {
        network.planners.get(id.to_index()).is_some_and(|entry| entry.state == AdminState::Removed)
            || poller.lost_planners.contains(id) && !reports.contains_key(id)
    };
    let has_quorum =
        |voters: &BTreeSet<_>| 2 * voters.iter().filter(is_absent).count() < voters.len();
    let (&first_holder, _) =
        reports.iter().find(|(_, report)| report.last_log_id == Some(floor))?;
    let members = list_members(network);
    if membership.get_joint_config().iter().all(has_quorum)
        || first_holder != poller.id
        || !members.difference(&poller.lost_planners).all(|id| reports.contains_key(id))
        || 2 * reports.len() <= members.len()
        || poller.known_version.lock().as_ref()?.signed.get_network() != network
    {
        return None;
    }
    tracing::warn!(
        network.version,
        "the ledger's voters have no quorum in this version; its planners become the voters in a new epoch"
    );
    advance_epoch(&mut round.clearance, poller.clock);
    let leader_id = LeaderId { term: round.clearance.vote.term, node_id: poller.id };
    let membership = Membership::new_with_defaults(vec![members], BTreeSet::new());
    Some(Entry {
        log_id: LogId::new(leader_id, floor.index + 1),
        payload: EntryPayload::Membership(membership),
    })
}
