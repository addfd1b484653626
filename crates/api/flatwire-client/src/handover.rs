//! Moves a receiver's sessions to another client of the endpoint, without a loss or a wait.

use std::collections::HashSet;
use std::time::Duration;

use flatwire_flow::{Bytes, ResumedSession, SessionSnapshot};

use crate::outcome::{OutcomeCollector, PendingMessage};
use crate::{Client, FlowSender};

/// A sender session that [`Client::resume_sessions`] continues.
pub struct ResumedSender {
    /// Sends at once.
    pub sender: FlowSender,
    /// The previous client's messages that had no result, each with its payload.
    pub unresolved_messages: Vec<(Bytes, PendingMessage)>,
}

impl Client {
    /// Ends this receiver's sessions, and returns their state for [`Self::resume_sessions`]. The results
    /// of the exported messages go to that client. This one can then only acknowledge deliveries.
    /// Returns `None`, and changes nothing, if it is not ready or has a message that was not taken.
    pub fn export_sessions(&self) -> Option<SessionSnapshot> {
        self.get_shared().update_state(|state, now_ns| {
            let snapshot = state.core.export_sessions(now_ns)?;
            (state.is_closed, state.is_receiving) = (true, false);
            state.operations.clear();
            let sequences = HashSet::<u64>::from_iter(snapshot.iter_unresolved_sequences());
            state.collectors.retain(|(_, sequence), _| sequences.contains(sequence));
            Some(snapshot)
        })
    }

    /// Continues the sessions of a `snapshot` that was exported at most `max_age` ago. This client must
    /// be connected, and neither send nor receive yet. Resuming a snapshot twice can duplicate messages.
    pub fn resume_sessions(
        &self,
        snapshot: SessionSnapshot,
        max_age: Duration,
    ) -> Vec<ResumedSender> {
        let sessions = self.get_shared().update_state(|state, now_ns| {
            state.is_receiving = true;
            let sessions = state.core.resume_sessions(now_ns, snapshot, max_age.as_nanos() as u64);
            Vec::from_iter(sessions.into_iter().map(
                |ResumedSession { info, unresolved_messages }| {
                    state.references.add_reference(&info.name, info.flow);
                    let track_message = |(sequence, payload)| {
                        let (collector, pending) =
                            OutcomeCollector::new(sequence, info.spec.destinations.len());
                        state.collectors.insert((info.flow, sequence), collector);
                        (payload, pending)
                    };
                    let messages = unresolved_messages.into_iter().map(track_message).collect();
                    (info, messages)
                },
            ))
        });
        Vec::from_iter(sessions.into_iter().map(|(info, unresolved_messages)| ResumedSender {
            sender: FlowSender::new(self.clone(), info),
            unresolved_messages,
        }))
    }
}
