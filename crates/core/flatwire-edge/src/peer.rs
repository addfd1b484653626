//! The messages between two edges, which the control transport carries.

use std::collections::BTreeMap;

use flatwire_control::messages::{OperationToken, Presence};
use flatwire_flow::api::SessionRank;
use flatwire_model::{EndpointId, FlowId, RelayId};
use serde::{Deserialize, Serialize};

/// Most entries in the list of one message.
pub(crate) const MAX_MESSAGE_SESSION_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    Receipts(Vec<WireReceipt>),
    /// Names the receiver session that the sending home serves for each endpoint.
    ReceiverQuery {
        sent_ns: u64,
        sessions: Vec<(EndpointId, u64)>,
    },
    /// Answers the query from `sent_ns`.
    ReceiverReports {
        sent_ns: u64,
        reports: Vec<ReceiverReport>,
    },
    /// Asks the source's other home about the flow that would answer the open `token`.
    FlowQuery {
        token: OperationToken,
        flow: FlowId,
    },
    /// Answers `FlowQuery`.
    FlowReport {
        token: OperationToken,
        flow: FlowId,
        /// `None` if the sending home has not read its flows since it started.
        is_closed: Option<bool>,
        /// Whether a leader has removed the flow there. Otherwise that home may have missed its open.
        was_removed: bool,
    },
    /// Tells an ingress the receiver of each endpoint whose other home the sending one cannot reach.
    /// `None` withdraws that statement.
    Receivers(Vec<(EndpointId, Option<AdvertisedSession>)>),
    /// Passes between the two homes of sources.
    Claims(ClaimMessage),
    /// Asks the other home of these endpoints which of them have a live receiver there.
    PresenceQuery(Vec<EndpointId>),
    /// Answers `PresenceQuery`, unless there are none.
    PresenceReport(Vec<EndpointId>),
    /// Asks an egress which of these legs it accepts from the sending ingress.
    LegQuery(Vec<FlowLeg>),
    /// Answers `LegQuery` for each of its legs, except those that `UnservedLegs` names to the same ingress.
    LegReport(Vec<(FlowLeg, bool)>),
    /// Asks the other home of these endpoints which of them have a live sender there.
    SenderQuery(Vec<EndpointId>),
    /// Answers `SenderQuery`.
    SenderReport(BTreeMap<EndpointId, bool>),
    /// Tells an ingress that the receivers of these legs without protection reach only their other homes.
    /// A `LegReport` follows when one returns.
    UnservedLegs(Vec<FlowLeg>),
    /// Passes between the two homes of sources.
    Leases(LeaseMessage),
    /// Asks the other home of endpoints about their clients. This and the later variants are sent from cluster version 4 on.
    ClientQuery {
        sent_ns: u64,
        queries: Vec<ClientQuery>,
    },
    /// Answers the query from `sent_ns`.
    ClientReport {
        sent_ns: u64,
        reports: Vec<ClientReport>,
    },
    /// Tells an ingress for each endpoint whether the sending home lacks a receiver that the other has.
    MissingReceivers(Vec<(EndpointId, bool)>),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ClientQuery {
    pub endpoint: EndpointId,
    /// Whether the endpoint's clients at the sending home have changed, so that the other must query too.
    pub has_changed: bool,
    /// One flow of each connection with a live sender.
    pub flows: Vec<FlowId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClientReport {
    pub endpoint: EndpointId,
    pub receiver: Presence,
    /// The sender of each flow of the query.
    pub senders: Vec<(FlowId, Presence)>,
}

/// Flow less the previous entry's flow; leg index and verdict; first sequence number; count.
pub(crate) type WireReceipt = (u64, u8, [u8; 4], u32);

/// A flow and the index of one of its destinations.
pub(crate) type FlowLeg = (FlowId, u8);

#[derive(Serialize, Deserialize)]
pub(crate) enum LeaseMessage {
    /// Asks that the messages of each leg that name no receiver go only to one egress. `None` releases the lease.
    Request { sent_ns: u64, legs: Vec<(FlowLeg, Option<EgressPreference>)> },
    /// Lists the granted legs of the request from `sent_ns`.
    Grant { sent_ns: u64, legs: Vec<FlowLeg> },
}

/// The fields of an `AdvertisedReceiver` by which two ingresses choose between theirs. The greater wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EgressPreference {
    pub is_live: bool,
    pub has_route: bool,
    pub egress: RelayId,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ClaimMessage {
    /// Names sender sessions.
    Report { sent_ns: u64, claims: Vec<ReportedClaim> },
    /// Answers the report from `sent_ns`, with the sessions that outrank the reported ones.
    Acknowledgement { sent_ns: u64, claims: Vec<ReportedClaim> },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReportedClaim {
    /// The flow and its source.
    pub key: (FlowId, EndpointId),
    pub name: Option<String>,
    /// Its `started_ns` is relative to the message.
    pub rank: SessionRank,
}

/// The state of a receiver, and the fields of its [`SessionRank`] that depend on no clock.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AdvertisedSession {
    pub is_live: bool,
    /// Whether it also gets the messages that name no home.
    pub is_confirmed: bool,
    pub generation: u64,
    pub session: u64,
}

/// What a home knows about the receivers of `endpoint` other than `session`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReceiverReport {
    pub endpoint: EndpointId,
    pub session: u64,
    pub other_receiver: OtherReceiver,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum OtherReceiver {
    /// Its `started_ns` is relative to the time of the report.
    Connected(SessionRank),
    /// None has been connected for `idle_ns`.
    Absent { idle_ns: u64 },
}
