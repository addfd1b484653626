//! The durations that a planner measures, so that an operator can attribute a slow setup.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// An activity that takes this long uses half of the latency target of a setup.
pub const SLOW_ACTIVITY_DURATION: Duration = Duration::from_millis(50);

/// Work of a planner for which setups wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Activity {
    /// One database transaction, with its sync.
    DiskWrite,
    /// From the proposal of a log entry to its application on the leader.
    Commit,
    /// One period for which the ledger is locked.
    LedgerLock,
    /// One job of route searches.
    Search,
}

impl Activity {
    /// Returns the name in logs and metric labels.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::DiskWrite => "disk_write",
            Self::Commit => "commit",
            Self::LedgerLock => "ledger_lock",
            Self::Search => "search",
        }
    }
}

/// The totals of one activity since the planner started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivityTotals {
    /// The number of executions.
    pub count: u64,
    /// How many took at least [`SLOW_ACTIVITY_DURATION`].
    pub slow_count: u64,
    /// The summed duration of the executions.
    pub duration: Duration,
}

/// The totals of each activity that has occurred.
pub type ActivityReport = BTreeMap<Activity, ActivityTotals>;
