//! The receiver's part of a [`SessionSnapshot`](crate::SessionSnapshot).

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::{RETENTION_MARGIN_NS, Receiver};
use crate::api::{IncomingFlow, SessionRank};
use crate::clock::ClockShift;
use crate::endpoint::rank::LocalRank;
use crate::resequencer::ResequencerSnapshot;

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::endpoint) struct ReceiverSnapshot {
    rank: SessionRank,
    exclusive_ns: i64,
    inbox_exclusive_ns: i64,
    flows: Vec<(IncomingFlow, ResequencerSnapshot)>,
}

impl Receiver {
    /// Ends the session. Returns `None` unless the application has taken every released message.
    pub(in crate::endpoint) fn export_session(&mut self) -> Option<ReceiverSnapshot> {
        let exclusive_ns =
            self.exclusive_ns.filter(|_| !self.is_fenced && self.inbox.is_empty())?;
        let inbox_exclusive_ns = self.inbox.get_exclusive_ns()?;
        let flows = self.flows.values().flatten();
        let flows =
            flows.filter_map(|flow| Some(((*flow.info).clone(), flow.resequencer.to_snapshot()?)));
        let (rank, flows) = (self.rank.get_rank(), flows.collect());
        self.end_session();
        Some(ReceiverSnapshot { rank, exclusive_ns, inbox_exclusive_ns, flows })
    }

    pub(in crate::endpoint) fn from_snapshot(
        now_ns: u64,
        snapshot: ReceiverSnapshot,
        shift: ClockShift,
    ) -> Self {
        let mut receiver = Self::new(now_ns, LocalRank::from_snapshot(snapshot.rank, shift));
        let exclusive_ns = Some(shift.to_latest_signed_ns(snapshot.exclusive_ns));
        (receiver.exclusive_ns, receiver.home_exclusive_ns) = (exclusive_ns, [exclusive_ns; _]);
        let inbox_exclusive_ns = shift.to_latest_signed_ns(snapshot.inbox_exclusive_ns);
        receiver.inbox.raise_exclusive_time(now_ns, inbox_exclusive_ns);
        for (info, position) in snapshot.flows {
            let (id, retention_ns) = (info.flow, now_ns + info.bound_ns + RETENTION_MARGIN_NS);
            let flow = receiver.insert_flow(info);
            flow.resequencer.restore_snapshot(position, shift);
            flow.retention_ns = retention_ns;
            receiver.timers.push(Reverse((retention_ns, super::Timer::Remove { flow: id })));
        }
        receiver
    }
}
