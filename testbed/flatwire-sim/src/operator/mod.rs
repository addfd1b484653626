//! What an operator does during a run: network versions, backups, restores and full disks.

mod change;

use std::collections::BTreeSet;

use flatwire_model::{NodeId, RelayId};

pub use self::change::NetworkChange;
pub(crate) use self::change::derive_planner_key;

/// One command of an operator, or an event on a host that the operator must live with.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum OperatorAction {
    /// Publishes the next version. A refusal is a valid answer.
    Publish(NetworkChange),
    /// Takes a backup of the ledger, for a later `Restore`.
    Backup,
    /// Stops all planners, deletes their ledgers, restores the backup on one and starts all. With
    /// `has_first_version`, their network files are those of the installation too.
    Restore { has_first_version: bool },
    /// Restarts a running relay with an empty disk, and so with the version of the installation.
    WipeRelay(RelayId),
    /// A relay with a full disk runs a version without storing it. A planner exits at its next write.
    FillDisk { node: NodeId, duration_ns: u64 },
}

/// The actions of one run.
#[derive(Clone, Debug, Default)]
pub struct OperatorPlan {
    /// Each starts at its offset from the start of the replay, or else when the previous one ends.
    pub actions: Vec<(u64, OperatorAction)>,
    /// The flows that the actions may rightly close or reopen. They carry no messages.
    pub affected_flows: BTreeSet<String>,
}
