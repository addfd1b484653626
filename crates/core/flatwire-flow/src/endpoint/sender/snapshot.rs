//! A sender session's part of a [`SessionSnapshot`](crate::SessionSnapshot).

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Sender;
use crate::api::{FlowInfo, IngressStatus, SessionRank};
use crate::endpoint::home::Context;
use crate::endpoint::outcome::MessageSnapshot;
use crate::endpoint::rank::LocalRank;
use crate::endpoint::session::{Phase, Session};
use crate::endpoint::snapshot_mapping::SnapshotMapping;
use crate::endpoint::{MAX_HOME_COUNT, ResumedSession};

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::endpoint) struct SenderSnapshot {
    info: FlowInfo,
    rank: SessionRank,
    next_sequence: u64,
    bucket_full_ns: u64,
    /// With these, the first messages name their receivers before the homes have answered the claim.
    statuses: [Option<IngressStatus>; MAX_HOME_COUNT],
    pub messages: Vec<MessageSnapshot>,
}

impl Sender {
    /// Omits the sessions that are not active, or still have messages on another flow of their name.
    pub(in crate::endpoint) fn into_snapshots(self) -> Vec<SenderSnapshot> {
        let is_movable = |session: &Session| {
            matches!(session.phase, Phase::Active)
                && self.outcomes.compute_ordered_origin_ns(session) == 0
        };
        let sessions = self.sessions.into_values().filter(|session| is_movable(session));
        Vec::from_iter(sessions.map(|session| SenderSnapshot {
            messages: self.outcomes.export_messages(&session),
            rank: session.rank.get_rank(),
            next_sequence: session.next_sequence,
            bucket_full_ns: session.policer.get_full_ns(),
            statuses: session.statuses,
            info: Arc::unwrap_or_clone(session.info),
        }))
    }

    /// Activates the session. [`Self::handle_attached`] then claims its flow.
    pub(in crate::endpoint) fn resume_session(
        &mut self,
        context: &Context,
        now_ns: u64,
        snapshot: SenderSnapshot,
        mapping: SnapshotMapping,
    ) -> ResumedSession {
        let (info, shift) = (Arc::new(snapshot.info), mapping.shift);
        let rank = LocalRank::from_snapshot(snapshot.rank, shift);
        let mut session = Box::new(Session::new(now_ns, info.clone(), rank));
        (session.phase, session.next_sequence) = (Phase::Active, snapshot.next_sequence);
        session.handles.push(info.flow);
        session.extend_contract(now_ns, &info);
        session.policer.delay_refill(shift.to_earliest_ns(snapshot.bucket_full_ns));
        for (home_index, status) in mapping.reorder_homes(snapshot.statuses).into_iter().enumerate()
        {
            session.statuses[home_index] = context.get_offset(home_index).and(status);
        }
        session.reported_health = session.compute_health(context);
        let resume_message = |message| self.outcomes.resume_message(&info, message, mapping);
        let unresolved_messages = snapshot.messages.into_iter().map(resume_message).collect();
        self.names.insert((info.name.clone(), info.flow));
        self.sessions.insert(info.flow, session);
        ResumedSession { info, unresolved_messages }
    }
}
