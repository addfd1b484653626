//! An unresolved message's part of a [`SessionSnapshot`](crate::SessionSnapshot).

use bytes::Bytes;
use flatwire_model::FlowClass;
use serde::{Deserialize, Serialize};

use super::{Attempt, Outcomes, Outstanding};
use crate::api::{AdvertisedReceiver, FlowInfo, Message};
use crate::endpoint::MAX_HOME_COUNT;
use crate::endpoint::session::Session;
use crate::endpoint::snapshot_mapping::SnapshotMapping;

/// The fields of an [`Outstanding`] and its [`Message`]. It has no outcomes, since the homes repeat their receipts.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::endpoint) struct MessageSnapshot {
    pub sequence: u64,
    predecessor_distance: u8,
    predecessor_gap_ns: u64,
    origin_ns: u64,
    receivers: Vec<AdvertisedReceiver>,
    is_sole_home: bool,
    excluded_leg_mask: u32,
    payload: Vec<u8>,
    attempts: [Attempt; MAX_HOME_COUNT],
}

impl Outcomes {
    pub(in crate::endpoint) fn export_messages(&self, session: &Session) -> Vec<MessageSnapshot> {
        let flow = session.info.flow;
        let messages =
            self.messages.range((flow, session.first_sequence)..(flow, session.next_sequence));
        Vec::from_iter(messages.map(|(_, Outstanding { message, attempts, .. })| MessageSnapshot {
            sequence: message.sequence,
            predecessor_distance: message.predecessor_distance,
            predecessor_gap_ns: message.predecessor_gap_ns,
            origin_ns: message.origin_ns,
            receivers: message.receivers.to_vec(),
            is_sole_home: message.is_sole_home,
            excluded_leg_mask: message.excluded_leg_mask,
            payload: message.payload.to_vec(),
            attempts: *attempts,
        }))
    }

    /// Awaits the outcomes of a message on the flow of `info`. Returns its sequence number and payload.
    pub(in crate::endpoint) fn resume_message(
        &mut self,
        info: &FlowInfo,
        snapshot: MessageSnapshot,
        mapping: SnapshotMapping,
    ) -> (u64, Bytes) {
        let (sequence, payload) = (snapshot.sequence, Bytes::from(snapshot.payload));
        let origin_ns = mapping.shift.to_earliest_ns(snapshot.origin_ns);
        // The next message must name this one as its predecessor while it may arrive.
        let expiry_ns = mapping.shift.to_latest_ns(snapshot.origin_ns) + info.bound_ns;
        let outstanding = Outstanding {
            message: Message {
                flow: info.flow,
                sequence,
                predecessor_distance: snapshot.predecessor_distance,
                predecessor_gap_ns: snapshot.predecessor_gap_ns,
                origin_ns,
                receivers: snapshot.receivers.into(),
                is_sole_home: snapshot.is_sole_home,
                excluded_leg_mask: snapshot.excluded_leg_mask,
                payload: payload.clone(),
                ..Message::default()
            },
            handle: info.flow,
            class: info.spec.class,
            trip_name: (info.spec.class == FlowClass::Trip).then(|| info.name.clone()),
            expiry_ns,
            unresolved_leg_mask: (1 << info.spec.destinations.len()) - 1,
            was_policed: true,
            attempts: mapping.reorder_homes(snapshot.attempts),
        };
        self.expiries.insert((expiry_ns, (info.flow, sequence)));
        self.messages.insert((info.flow, sequence), outstanding);
        (sequence, payload)
    }
}
