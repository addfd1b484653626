//! What a planner exposes to its peers before and after it has a clearance.

use std::sync::Arc;

use openraft::type_config::alias::MembershipStateOf;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::rule::Report;
use crate::raft::{LeaderId, LogId, Raft, Types};
use crate::storage::LedgerId;

/// A [`Report`] with the identity of the ledger that it describes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MemberReport {
    pub ledger_id: Option<LedgerId>,
    pub report: Report<LeaderId, LogId>,
}

#[derive(Clone, Default)]
pub(super) enum Stage {
    #[default]
    Loading,
    /// Raft is not running. The planner only reports what is on its disk.
    Suspect(MemberReport),
    Cleared {
        raft: Raft,
        ledger_id: LedgerId,
        floor: LogId,
    },
}

/// The boot stage, shared by the boot procedure and the tasks that serve peers.
#[derive(Clone, Default)]
pub(crate) struct BootGate {
    stage: Arc<Mutex<Stage>>,
}

impl BootGate {
    pub(super) fn set_stage(&self, stage: Stage) {
        *self.stage.lock() = stage;
    }

    /// Replaces a stopped Raft node. The process has lost no state, so its clearance remains valid.
    pub(super) fn replace_raft(&self, replacement: Raft) {
        if let Stage::Cleared { raft, .. } = &mut *self.stage.lock() {
            *raft = replacement;
        }
    }

    /// Returns the Raft node once the planner has a clearance.
    pub(crate) fn get_raft(&self) -> Option<Raft> {
        match &*self.stage.lock() {
            Stage::Cleared { raft, .. } => Some(raft.clone()),
            _ => None,
        }
    }

    /// Returns whether the planner may support a candidate whose log ends at `last_log_id`.
    pub(crate) fn reaches_floor(&self, last_log_id: Option<LogId>) -> bool {
        matches!(&*self.stage.lock(), Stage::Cleared { floor, .. } if last_log_id >= Some(*floor))
    }

    /// Returns the current vote and log position, including writes that are not durable yet: a
    /// peer may already have acknowledged those.
    pub(crate) async fn read_report(&self) -> Option<MemberReport> {
        let stage = self.stage.lock().clone();
        match stage {
            Stage::Loading => None,
            Stage::Suspect(report) => Some(report),
            Stage::Cleared { raft, ledger_id, .. } => {
                let report = raft.with_raft_state(|state| {
                    let vote = Some(state.vote_ref().leader_id);
                    create_report(vote, state.log_ids.last().copied(), &state.membership_state)
                });
                Some(MemberReport { ledger_id: Some(ledger_id), report: report.await.ok()? })
            }
        }
    }

    /// On the leader, commits a new entry and reports it. The suspect planner that asks takes no
    /// part in Raft, so a quorum without it holds the entry.
    pub(crate) async fn commit_barrier(&self) -> Option<MemberReport> {
        let Stage::Cleared { raft, ledger_id, .. } = self.stage.lock().clone() else { return None };
        let log_id = raft.write_blank().await.ok()?.log_id;
        let voters = raft.voter_ids().collect();
        let report = Report { vote: Some(log_id.leader_id), last_log_id: Some(log_id), voters };
        Some(MemberReport { ledger_id: Some(ledger_id), report })
    }
}

pub(super) fn create_report(
    vote: Option<LeaderId>,
    last_log_id: Option<LogId>,
    membership: &MembershipStateOf<Types>,
) -> Report<LeaderId, LogId> {
    let voters = membership.committed().voter_ids().chain(membership.effective().voter_ids());
    Report { vote, last_log_id, voters: voters.collect() }
}
