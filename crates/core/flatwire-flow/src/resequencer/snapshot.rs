//! A resequencer's decisions, without its waiting messages. Those are unacknowledged, so the homes repeat them.

use serde::{Deserialize, Serialize};

use super::{NameOrder, Resequencer, Session, lock_order};
use crate::clock::ClockShift;

/// The fields of a [`Session`].
#[derive(Debug, Serialize, Deserialize)]
struct SessionPosition {
    next_sequence: Option<u64>,
    latest_sequence: u64,
    exclusive_sequence: u64,
    earliest_origin_ns: u64,
    retention_ns: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ResequencerSnapshot {
    sessions: Vec<SessionPosition>,
    /// The fields of the [`NameOrder`].
    last_sequence: Option<u64>,
    latest_origin_ns: u64,
}

impl Resequencer {
    /// Returns `None` if no message has arrived.
    pub(crate) fn to_snapshot(&self) -> Option<ResequencerSnapshot> {
        let NameOrder { last_sequence, latest_origin_ns } = *lock_order(&self.order);
        let sessions = self.sessions.iter().map(|session| SessionPosition {
            next_sequence: session.next_sequence,
            latest_sequence: session.latest_sequence,
            exclusive_sequence: session.exclusive_sequence,
            earliest_origin_ns: session.earliest_origin_ns,
            retention_ns: session.retention_ns,
        });
        let sessions = Vec::from_iter(sessions);
        (!sessions.is_empty()).then_some(ResequencerSnapshot {
            sessions,
            last_sequence,
            latest_origin_ns,
        })
    }

    pub(crate) fn restore_snapshot(&mut self, snapshot: ResequencerSnapshot, shift: ClockShift) {
        let ResequencerSnapshot { sessions, last_sequence, latest_origin_ns } = snapshot;
        *lock_order(&self.order) =
            NameOrder { last_sequence, latest_origin_ns: shift.to_latest_ns(latest_origin_ns) };
        let sessions = sessions.into_iter().map(|position| Session {
            next_sequence: position.next_sequence,
            latest_sequence: position.latest_sequence,
            exclusive_sequence: position.exclusive_sequence,
            earliest_origin_ns: shift.to_earliest_ns(position.earliest_origin_ns),
            retention_ns: shift.to_latest_ns(position.retention_ns),
            ..Session::default()
        });
        self.sessions = sessions.collect();
    }
}
