//! The decision of the boot rule, without I/O. The model checker calls the same functions.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::PlannerId;
use serde::{Deserialize, Serialize};

/// What one member reports of its Raft state. `V` is a vote and `L` a log identifier.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Report<V, L> {
    pub vote: Option<V>,
    /// `None` on an empty disk.
    pub last_log_id: Option<L>,
    /// The voters of the committed and of the latest membership in the member's log.
    pub voters: BTreeSet<PlannerId>,
}

/// Upper bounds on the promises that a planner may have made before it booted and has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Clearance<V, L> {
    /// The planner adopts this vote, so it accepts no entry from an earlier leader.
    pub vote: V,
    /// The planner supports no candidate, itself included, whose log ends before this.
    pub floor: L,
}

impl<V: Copy + Ord, L: Copy + Ord> Clearance<V, L> {
    /// Returns whether the member of `report` has kept all these promises.
    pub(crate) fn is_reached_by(self, report: &Report<V, L>) -> bool {
        report.vote >= Some(self.vote) && report.last_log_id >= Some(self.floor)
    }

    /// Combines the results of two polls, of which the second began after the first had ended.
    ///
    /// A leader may count a lost promise after its supporters have reported, and lose its own
    /// disk before it reports. The first poll then misses the promise; a supporter reports it in the second.
    pub(crate) fn merge_round(self, second: Self) -> Self {
        Self { vote: self.vote.max(second.vote), floor: self.floor.max(second.floor) }
    }
}

/// Derives one poll's result from `reports`, all made after the local boot and the local one among them.
/// Returns `None` while no member has a log, or a voter that is not `excused` has not reported.
pub(crate) fn derive_clearance<V: Copy + Ord, L: Copy + Ord>(
    reports: &BTreeMap<PlannerId, Report<V, L>>,
    excused: &BTreeSet<PlannerId>,
) -> Option<Clearance<V, L>> {
    let most_advanced = reports.values().max_by_key(|report| report.last_log_id)?;
    if !most_advanced.voters.difference(excused).all(|voter| reports.contains_key(voter)) {
        return None;
    }
    let vote = reports.values().filter_map(|report| report.vote).max()?;
    Some(Clearance { vote, floor: most_advanced.last_log_id? })
}

/// Returns whether `reports` would show a change of the voters that the most advanced log lacks, as an
/// old or partly copied one may. Each of `members` can have become a voter in such a change.
///
/// A majority of that log's voters has stored the change. Unless all members have reported, that
/// majority must therefore outnumber the silent voters and the disks that may be old.
pub(crate) fn covers_later_voters<V, L: Copy + Ord>(
    reports: &BTreeMap<PlannerId, Report<V, L>>,
    members: &BTreeSet<PlannerId>,
    excused: &BTreeSet<PlannerId>,
) -> bool {
    let old_disk_count = (members.len().saturating_sub(1) / 2).max(1);
    let last_log_id = reports.values().filter_map(|report| report.last_log_id).max();
    let mut most_advanced = reports.values().filter(|report| report.last_log_id == last_log_id);
    members.difference(excused).all(|member| reports.contains_key(member))
        || most_advanced.any(|Report { voters, .. }| {
            let silent_count = voters.iter().filter(|voter| !reports.contains_key(voter)).count();
            voters.len() / 2 + 1 > silent_count + old_disk_count
        })
}

/// Returns whether the voters that have no log or did not report could have formed a quorum, in
/// which case even the most advanced log may lack committed entries.
pub(crate) fn is_quorum_lost<V, L: Copy + Ord>(
    reports: &BTreeMap<PlannerId, Report<V, L>>,
) -> bool {
    let has_log = |voter| reports.get(voter).is_some_and(|report| report.last_log_id.is_some());
    reports.values().max_by_key(|report| report.last_log_id).is_some_and(|most_advanced| {
        let voters = &most_advanced.voters;
        2 * voters.iter().filter(|voter| !has_log(*voter)).count() > voters.len()
    })
}
