//! Moves a core's sessions to another core of the same endpoint, which may run on another host.
//!
//! A new session fences the previous one, and then waits out its messages. A moved session keeps its
//! rank, so to its homes it has only reconnected: they repeat the unacknowledged messages and the
//! receipts, and nothing waits. A [`SessionSnapshot`] holds what a client retains across a reconnection.
//!
//! P3 holds because only one core runs the session at any time. The export ends it in the first core,
//! whether or not the snapshot arrives, and the caller must resume a snapshot at most once.

use serde::{Deserialize, Serialize};

use super::driver::Startup;
use super::receiver::{Receiver, ReceiverSnapshot};
use super::sender::SenderSnapshot;
use super::snapshot_mapping::SnapshotMapping;
use super::{EndpointCore, EndpointOutput, MAX_HOME_COUNT, ResumedSession};
use crate::clock::ClockShift;

/// The receiver session and the active sender sessions of a core. Its instants are on that core's clock.
#[derive(Debug, Serialize, Deserialize)]
pub struct SessionSnapshot {
    export_ns: u64,
    /// See `Context::get_timestamp_clock_ns`.
    timestamp_clock_ns: u64,
    /// The relay of each attached home, and the time of its `Attached`.
    homes: [Option<(String, u64)>; MAX_HOME_COUNT],
    receiver: ReceiverSnapshot,
    senders: Vec<SenderSnapshot>,
}

impl SessionSnapshot {
    /// Iterates over the sequence numbers of the messages whose outcomes go to the next core.
    pub fn iter_unresolved_sequences(&self) -> impl Iterator<Item = u64> {
        self.senders.iter().flat_map(|sender| &sender.messages).map(|message| message.sequence)
    }
}

impl EndpointCore {
    /// Ends this receiver's sessions without telling the homes, and returns their state. Afterwards the
    /// core may only acknowledge deliveries. Returns `None`, and changes nothing, if the receiver
    /// is not ready or has a message for the application.
    pub fn export_sessions(&mut self, now_ns: u64) -> Option<SessionSnapshot> {
        let is_ready = matches!(self.startup, Startup::Complete);
        let receiver = self.receiver.as_mut().filter(|_| is_ready)?.export_session()?;
        // The reply to an open would start a session, which would fence the exported one.
        self.operations = Default::default();
        let get_home = |index| {
            let (relay, attached_ns) = self.context.get_attachment(index)?;
            Some((relay.to_owned(), attached_ns))
        };
        Some(SessionSnapshot {
            export_ns: now_ns,
            timestamp_clock_ns: self.context.get_timestamp_clock_ns(now_ns),
            homes: std::array::from_fn(get_home),
            receiver,
            senders: std::mem::take(&mut self.sender).into_snapshots(),
        })
    }

    /// Continues the sessions of a `snapshot` that was exported at most `max_age_ns` ago. This core
    /// must be attached, and have no session.
    pub fn resume_sessions(
        &mut self,
        now_ns: u64,
        snapshot: SessionSnapshot,
        max_age_ns: u64,
    ) -> Vec<ResumedSession> {
        let SessionSnapshot { export_ns, timestamp_clock_ns, homes, receiver, senders } = snapshot;
        let has_swapped_homes = self.context.iter_attached().any(|(index, _)| {
            let is_same_relay = |other_index: usize| {
                Some(homes[other_index].as_ref()?.0 == self.context.get_attachment(index)?.0)
            };
            is_same_relay(index) == Some(false) || is_same_relay(1 - index) == Some(true)
        });
        let shift = ClockShift::new(export_ns, now_ns, max_age_ns);
        let mapping = SnapshotMapping { shift, has_swapped_homes };
        for (home_index, home) in mapping.reorder_homes(homes).into_iter().enumerate() {
            // A home ignores a connection that is older than the session's latest one.
            if home
                .is_some_and(|(_, time_ns)| shift.to_latest_ns(time_ns) >= self.rank_clock.start_ns)
                && home_index < self.context.homes.len()
            {
                self.handle_disconnected(now_ns, home_index);
                self.context.outputs.push_back(EndpointOutput::Reconnect { home_index });
            }
        }
        self.context.resume_receiver(now_ns, timestamp_clock_ns);
        let receiver = self.receiver.insert(Receiver::from_snapshot(now_ns, receiver, shift));
        let resume_sender =
            |sender| self.sender.resume_session(&self.context, now_ns, sender, mapping);
        let sessions = senders.into_iter().map(resume_sender).collect();
        for (home_index, offset) in self.context.iter_attached() {
            receiver.handle_attached(&mut self.context, now_ns, home_index, offset);
            self.sender.handle_attached(&mut self.context, now_ns, home_index, offset, true);
        }
        sessions
    }
}
