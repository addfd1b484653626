//! The rules by which gateways, relays and consoles rank alarms and tell which have ended.

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The kind of the alarm that stands for those that a list omits.
pub const OVERFLOW_ALARM_KIND: &str = "too_many_alarms";
/// The kinds that are less than critical.
pub const WARNING_KINDS: [&str; 4] =
    ["message_throttled", "flow_outdated", "flow_undersized", "partner_lost"];

/// The order in which alarms get the room of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "the names are the definitions")]
pub enum AlarmPriority {
    FailedTrip,
    Critical,
    Warning,
    EndedCritical,
    EndedWarning,
}

impl AlarmPriority {
    /// Takes the fields of a listed alarm.
    pub fn new(kind: &str, is_failed_trip: bool, is_active: bool) -> Self {
        match (is_active, WARNING_KINDS.contains(&kind)) {
            _ if is_failed_trip => Self::FailedTrip,
            (true, false) => Self::Critical,
            (true, true) => Self::Warning,
            (false, false) => Self::EndedCritical,
            (false, true) => Self::EndedWarning,
        }
    }
}

/// Returns whether an alarm for `later_device` continues one for `earlier_device`. A gateway that has
/// never heard a control block names only its publisher or group, which is a word of the block's name.
pub fn is_same_device(earlier_device: &str, later_device: &str) -> bool {
    earlier_device == later_device
        || (!later_device.is_empty()
            && earlier_device.split([' ', ',']).any(|word| word == later_device))
}

/// What holds for all alarms of a run, also for those that its list omits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSummary {
    /// The identifier of the latest alarm, or 0.
    pub last_id: u64,
    /// Ascending, and no more ranges than a list may have alarms. Every other alarm up to `last_id` has ended.
    pub active_ids: Vec<RangeInclusive<u64>>,
    /// The time since the start of the run.
    pub age_ms: u64,
    /// Whether the run has lasted long enough to find each fault that held at its start.
    pub is_settled: bool,
    /// The heartbeat address of the other gateway of a pair, which tells the two apart.
    pub partner: Option<SocketAddr>,
}
