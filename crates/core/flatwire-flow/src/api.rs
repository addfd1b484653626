//! The protocol between an endpoint and one home relay, on one bidirectional stream.
//!
//! Every instant is on the relay's monotonic clock, except `client_ns`. The client bounds the
//! offset between the clocks from round trips, and converts in the direction that is safe.

use bytes::Bytes;
use flatwire_model::envelope::{SEQUENCE_BITS, SendTimestamp};
use flatwire_model::{FlowClass, FlowHealth, FlowId, FlowPut, FlowSpec, Refusal, RelayId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::probe::CircuitReport;

/// The version of this protocol.
pub const PROTOCOL_VERSION: u32 = 2;
/// Sender sessions start at pseudorandom 56-bit sequence numbers, so numbers this close share a session.
pub const SESSION_RADIUS: u64 = 1 << 24;
/// Sender sessions of one flow that a receiver retains regardless of age.
pub(crate) const RETAINED_SESSION_COUNT: usize = 4;
/// Most sender sessions of one flow that have unexpired messages at the same time.
pub(crate) const MAX_SESSION_COUNT: usize = 1_024;
/// Most messages of one sender session: those of 14 years at the highest rate that a relay admits.
pub const MAX_SESSION_MESSAGE_COUNT: u64 = 1 << 46;
/// Most ranges in one [`ClientRequest::Acknowledge`].
pub const MAX_ACKNOWLEDGEMENT_COUNT: usize = 1_024;

/// The highest [`SessionRank::generation`] that a relay accepts, so that a later session can exceed it.
pub const MAX_GENERATION: u64 = 9_000_000_000_000_000_000;

/// Matches a reply to its operation. The client chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Decides between two sessions before their starts do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SessionKind {
    /// The later session wins.
    #[default]
    Ordinary,
    /// Like `Ordinary`, but wins against every `Yielding` session.
    Protected,
    /// Like `Ordinary`, but runs only while no `Protected` session is connected.
    Yielding,
}

/// Identifies a sender or receiver session, and orders it among those of its flow or endpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionRank {
    /// Initially the wall clock in milliseconds. A client raises it to replace a session that started earlier.
    pub generation: u64,
    /// Differs between any two sessions.
    pub session: u64,
    /// No earlier than the start of the session. Negative before the zero of the relay's clock.
    pub started_ns: i64,
    /// The same in every request of the session.
    pub kind: SessionKind,
}

impl SessionRank {
    /// Returns whether this session wins against `other`. The result depends on no clock, so all homes agree on it.
    pub fn outranks(self, other: Self) -> bool {
        if self.yields_to(other) || other.yields_to(self) {
            return other.yields_to(self);
        }
        (self.generation, self.session) > (other.generation, other.session)
    }

    /// Returns whether this session loses against `other` whichever started later.
    pub fn yields_to(self, other: Self) -> bool {
        (self.kind, other.kind) == (SessionKind::Yielding, SessionKind::Protected)
    }

    /// Returns whether a home that has this session, which may have ended, refuses `candidate`.
    pub fn excludes(self, is_connected: bool, candidate: Self) -> bool {
        self.outranks(candidate) && (is_connected || !candidate.yields_to(self))
    }

    /// Returns the sequence number of a sender session's first message. A receiver tells sessions apart
    /// by their sequence numbers, so this spreads even similar values of `session` evenly.
    pub fn get_first_sequence(self) -> u64 {
        ChaCha8Rng::seed_from_u64(self.session).next_u64()
            % ((1 << SEQUENCE_BITS) - MAX_SESSION_MESSAGE_COUNT)
    }
}

/// How soon a driver must write a request or an event to its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// May overtake the items of the other priorities, because it depends on none of them.
    Urgent,
    /// Like `Normal`, and a proxy of release 0.11.0 sends further frames for a burst of these.
    Alarm,
    /// Is written in order, without delay.
    Normal,
    /// Keeps its order among the `Normal` items, but may wait a few milliseconds to share a write.
    Deferrable,
    /// Like `Normal`, but is dropped if many bytes wait. In a paced attachment, its stream follows all others.
    Bulk,
}

impl From<FlowClass> for Priority {
    fn from(class: FlowClass) -> Self {
        match class {
            FlowClass::Trip => Self::Urgent,
            FlowClass::Alarm => Self::Alarm,
            _ => Self::Normal,
        }
    }
}

/// What a client sends to a home relay.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum ClientRequest {
    /// The first request of a connection.
    /// With `confirms_pauses`, the client gets and answers [`RelayEvent::ClockPaused`].
    /// With `is_gateway`, the event log has no rows for the [probes](crate::probe) that it sends and gets.
    Attach {
        protocol_version: u32,
        endpoint: String,
        client_ns: u64,
        confirms_pauses: bool,
        is_gateway: bool,
    },
    /// Answers [`RelayEvent::ClockPaused`], behind every message whose origin does not allow for it.
    ConfirmPause { length_ns: u64 },
    /// Answered with [`RelayEvent::Pong`].
    Ping { client_ns: u64 },
    /// Answered with [`RelayEvent::EndpointKey`].
    GetEndpointKey,
    /// Answered with one [`RelayEvent::Reply`].
    Operation { request: RequestId, operation: FlowOperation },
    /// Starts or resumes a sender session. Of two sessions on any flows of one name, the higher `rank`
    /// fences the other.
    /// `names` is empty, or has the flow's name and then its destinations. A flow with other names
    /// is absent for this session. With `is_sole_home`, the relay passes the claim on to the other home.
    /// With `awaits_forwarding`, it then reports [`RelayEvent::ClaimForwarded`].
    /// With `names_receivers`, the sender sets [`Message::receivers`]. Otherwise its homes agree on them.
    Claim {
        flow: FlowId,
        rank: SessionRank,
        names: Vec<String>,
        is_sole_home: bool,
        names_receivers: bool,
        awaits_forwarding: bool,
    },
    /// Ends this connection's claim. The flow stays open.
    Release { flow: FlowId },
    /// Answered with [`RelayEvent::Accepted`] or [`RelayEvent::Rejected`]. Idempotent.
    Send(Message),
    /// Starts or resumes the endpoint's receiver session, with the fencing rule of `Claim`.
    Subscribe { rank: SessionRank },
    /// The other home has answered a ping that followed this one's `Subscribed`, and has served no
    /// other session after `exclusive_ns`. It spares the receiver the wait for the homes' own exchange.
    ConfirmSubscription { exclusive_ns: u64 },
    /// Reports what the receiving application took, and what it never will.
    Acknowledge(Vec<Acknowledgement>),
    /// Reports to the event log a trip that the sender rejected itself. It has no answer.
    ReportRejection { flow: FlowId, origin_ns: u64, payload: Bytes, rejection: Rejection },
    /// Reports to the event log what became of a trip that was sent. It has no answer.
    ReportOutcome(OutcomeReport),
    /// Reports to the event log the state that a gateway's flow had at `sent_ns`. It has no answer.
    ReportCircuit { sent_ns: u64, report: Box<CircuitReport> },
    /// Sends a [bulk packet](flatwire_model::bulk) to `destination` beside the endpoint's flow `flow_name`, or
    /// drops it. It has no answer. Like `SubscribeBulk`, it requires cluster version 3.
    SendBulk { flow_name: String, destination: String, payload: Bytes },
    /// The endpoint's latest connection that has sent this gets its [`RelayEvent::DeliverBulk`].
    SubscribeBulk,
}

/// The final outcome of a message for one destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The receiving application took the message within the bound.
    Confirmed,
    /// The message was not delivered and never will be.
    NotDelivered,
    /// No conclusive receipt arrived. The message was delivered within the bound or not at all.
    Unconfirmed,
}

impl Outcome {
    /// Returns the name used in histories and command output.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Confirmed => "confirmed",
            Self::NotDelivered => "not_delivered",
            Self::Unconfirmed => "unconfirmed",
        }
    }
}

/// The result that a sender got for a trip, from all its homes together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutcomeReport {
    /// The flow of the trip.
    pub flow: FlowId,
    /// Its name, for a relay that lacks the grant.
    pub name: String,
    /// The sequence number of the trip.
    pub sequence: u64,
    /// The index of the destination. A rejection covers all of them, and has 0.
    pub leg_index: u8,
    /// `Err` if every home rejected the trip.
    pub result: Result<Outcome, Rejection>,
}

/// What a home relay sends to a client.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum RelayEvent {
    /// Answers `Attach`. `home_count` is the endpoint's number of home relays. `total_pause_ns`
    /// is the sum of the earlier pauses of this run of the relay. `wall_offset_ms` is the relay's wall
    /// clock less the clock of `relay_ns`; its driver sets it.
    Attached {
        relay: String,
        home_count: u8,
        client_ns: u64,
        relay_ns: u64,
        total_pause_ns: u64,
        wall_offset_ms: Option<i64>,
    },
    /// The relay ends the connection, and a retry would fail again.
    Detached { reason: String },
    /// Answers `Ping`. `has_receiver` is whether a receiver of the endpoint is connected to this
    /// relay and has pinged it within a second.
    /// `has_other_client` is whether another client has sent `GetEndpointKey` in that time.
    Pong {
        client_ns: u64,
        relay_ns: u64,
        /// No packet between the relay and a client on another host is faster.
        min_latency_ns: u64,
        /// What a proxy on the client's host has measured. A relay leaves it unset.
        proxy_limits: Option<crate::OffsetLimits>,
        has_receiver: bool,
        has_other_client: Option<bool>,
    },
    /// The relay's clock was stopped for `length_ns`. No earlier `Deliver` allows for that.
    /// With 0, the client's ping is overdue, so its own clock may have been stopped.
    ClockPaused { length_ns: u64 },
    /// Answers `GetEndpointKey` with a secret that every home gives to every client of the endpoint.
    EndpointKey([u8; 32]),
    /// Answers `Operation`.
    Reply { request: RequestId, reply: OperationReply },
    /// Answers `Claim`. A message from `drained_ns` on is ordered after those that earlier sessions
    /// of the flow's name sent through this relay, and the flow's token bucket is full at `bucket_full_ns`.
    /// `predecessor_bound_ns` is the largest bound of the name's other flows that the other home may have served.
    /// The session numbers its messages from `first_sequence` on.
    Claimed {
        flow: FlowId,
        first_sequence: u64,
        drained_ns: u64,
        bucket_full_ns: u64,
        predecessor_bound_ns: u64,
    },
    /// The circuit `successor` has taken the name of the claimed `flow`, which the leader closes soon.
    Replaced { flow: FlowId, successor: Box<FlowInfo> },
    /// The other home has acknowledged the claim and fenced its own sender, or there is no path to it.
    ClaimForwarded { flow: FlowId, is_acknowledged: bool },
    /// Follows `Claimed`, and each change while the claim lasts.
    Status { flow: FlowId, status: IngressStatus },
    /// Another sender session owns the flow. A session that started after `rival` repeats its
    /// `Claim` with a higher generation.
    SenderFenced { flow: FlowId, rival: SessionRank },
    /// The message has left on this ingress's routes.
    Accepted { flow: FlowId, sequence: u64 },
    /// This request put no copy of the message on any route.
    Rejected { flow: FlowId, sequence: u64, rejection: Rejection },
    /// What became of an accepted message at `spec.destinations[leg_index]`.
    Receipt { flow: FlowId, sequence: u64, leg_index: u8, verdict: Verdict },
    /// Precedes `Subscribed`: a route to the endpoint overstates an age by at most `length_ns`.
    AgeError { length_ns: u64 },
    /// Answers `Subscribe`. No other session got a message from this relay after `exclusive_ns`.
    Subscribed { exclusive_ns: u64 },
    /// Follows `Subscribed`: the endpoint's other home has served no other session after
    /// `exclusive_ns`. Without a path to that home, the value is the time of the subscription.
    OtherHomeChecked { exclusive_ns: u64 },
    /// Another receiver session owns the endpoint. `rival` is as in `SenderFenced`.
    ReceiverFenced { rival: SessionRank },
    /// Precedes the flow's first `Deliver` on a connection.
    IncomingFlow(IncomingFlow),
    /// No `Deliver` of the flow follows.
    IncomingFlowRemoved { flow: FlowId },
    /// A complete message, in arrival order. The client merges its homes and restores flow order.
    Deliver(Message),
    /// A bulk packet from the endpoint `source`.
    DeliverBulk { source: String, payload: Bytes },
}

/// A message on either API hop.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Message {
    /// The flow that carries it.
    pub flow: FlowId,
    /// Consecutive within a sender session, from [`SessionRank::get_first_sequence`] on.
    pub sequence: u64,
    /// `sequence` less that of the latest earlier message that may still be delivered; 0 if none.
    pub predecessor_distance: u8,
    /// That earlier message was submitted at least this long before this one.
    pub predecessor_gap_ns: u64,
    /// Lets the receiver bound the age by that of an earlier message. Only trips need it.
    pub timestamp: Option<SendTimestamp>,
    /// No later than the instant at which the sending application submitted the message.
    pub origin_ns: u64,
    /// Set only in `Deliver`: `origin_ns` may be far too early, and a better copy may follow. The
    /// receiver may take this copy, but fails no message because of its age.
    pub is_provisional: bool,
    /// Set only with `is_provisional`, and only if known: the most by which `origin_ns` is too early
    /// beyond what the bound allows for.
    pub age_excess_ns: Option<u64>,
    /// Set only in `Deliver`: how much of the sum of the connection's `ClockPaused` events
    /// `origin_ns` allows for, including those that the message overtakes. 0 is always safe.
    pub included_pause_ns: u64,
    /// Set only in `Send`: the one receiver that may take the message, for each destination that has
    /// an advertised one.
    pub receivers: Box<[AdvertisedReceiver]>,
    /// Set only in `Send`: the sender's other home may not take the message.
    pub is_sole_home: bool,
    /// Set only in `Send`: bit `i` keeps the message from `spec.destinations[i]`, whose verdict is `Discarded`.
    pub excluded_leg_mask: u32,
    /// The application's bytes.
    pub payload: Bytes,
}

impl Message {
    /// Returns the only home of destination `leg_index` that gets this message, if there is one.
    pub fn find_named_home(&self, leg_index: u8) -> Option<RelayId> {
        let receiver = self.receivers.iter().find(|receiver| receiver.leg_index == leg_index)?;
        Some(receiver.egress).filter(|&egress| egress != AdvertisedReceiver::ANY_HOME)
    }
}

/// A receiver whose home cannot reach the destination's other home, which may thus serve another.
/// Of two with the same `leg_index`, the greater is preferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AdvertisedReceiver {
    /// The index of the destination.
    pub leg_index: u8,
    /// Whether it is connected, and has pinged its home within a second.
    pub is_live: bool,
    /// Whether a booked route in service leads to `egress`, and not only spare copies.
    pub has_route: bool,
    /// As in its [`SessionRank`].
    pub generation: u64,
    /// As in its [`SessionRank`].
    pub session: u64,
    /// The home that serves it, or [`Self::ANY_HOME`].
    pub egress: RelayId,
}

impl AdvertisedReceiver {
    /// The `egress` of a confirmed receiver, which gets the messages that are sent to both homes.
    pub const ANY_HOME: RelayId = RelayId(u16::MAX);

    /// Names whichever receiver `egress` serves.
    pub fn from_egress(leg_index: u8, egress: RelayId) -> Self {
        Self { leg_index, is_live: false, has_route: false, generation: 0, session: 0, egress }
    }

    /// Returns the preferred one of each destination's `advertised` receivers. Without any, it names the
    /// home on which all of `defaults` agree, since the message can reach no other.
    pub fn select_receivers(
        advertised: impl Iterator<Item = Self>,
        defaults: impl Iterator<Item = Self> + Clone,
    ) -> Box<[Self]> {
        let mut receivers = Self::sort_by_preference(advertised).into_vec();
        receivers.dedup_by_key(|receiver| receiver.leg_index);
        for default in defaults.clone().filter(|default| default.egress != Self::ANY_HOME) {
            let is_same_leg = |other: &Self| other.leg_index == default.leg_index;
            if !receivers.iter().any(is_same_leg)
                && defaults.clone().filter(is_same_leg).all(|other| other.egress == default.egress)
            {
                receivers.push(default);
            }
        }
        receivers.into()
    }

    /// Groups `receivers` by destination, with the preferred one first in each group.
    pub fn sort_by_preference(receivers: impl Iterator<Item = Self>) -> Box<[Self]> {
        let mut receivers: Box<[Self]> = receivers.collect();
        receivers.sort_unstable_by(|first, second| second.cmp(first));
        receivers
    }
}

/// The receiver's final statement on `count` consecutive messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acknowledgement {
    /// The flow of the messages.
    pub flow: FlowId,
    /// The sequence number of the first.
    pub first_sequence: u64,
    /// At least 1.
    pub count: u32,
    /// Whether the application took them, or never will.
    pub is_delivered: bool,
}

/// The state of a message on the receiving side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    /// The application took it.
    Delivered,
    /// The receiver states that the application never took it and never will.
    NotDelivered,
    /// No copy from this ingress reached or will reach a receiver. Another ingress's copy may.
    Discarded,
}

/// An idempotent request about the attached endpoint's outgoing flows.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum FlowOperation {
    /// Opens, replaces or closes a flow.
    Put(FlowPut<String>),
    /// Looks `name` up among the flows installed on the relay, without a planner.
    Find { name: String },
    /// Lists one page of flows with identifiers past `after`. With `has_other_home`, the client can
    /// repeat the request there.
    List { after: Option<FlowId>, has_other_home: bool },
}

/// The answer to a [`FlowOperation`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum OperationReply {
    /// Answers an open, a replace and `Find`.
    Granted(Box<FlowInfo>),
    /// The operation changed nothing.
    Refused(Refusal),
    /// The client repeats `Put` with this revision.
    StaleRevision(u64),
    /// Answers `Find` for a name that is not installed, and a put whose new flow was closed since.
    NotFound,
    /// Answers a close.
    Closed { was_open: bool },
    /// Answers `List` with one page.
    Listed { flows: Vec<FlowInfo>, has_more: bool },
    /// No planner answered in time. The operation may still take effect.
    Pending,
}

/// A grant, with names in place of identifiers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowInfo {
    /// A name gets another identifier at each open after a close, and at each replacement.
    pub flow: FlowId,
    /// Unique among the open flows of its source.
    pub name: String,
    /// The contract that was granted.
    pub spec: FlowSpec<String>,
    /// The worst-case delay, which does not exceed the deadline.
    pub bound_ns: u64,
    /// The routes at the time of the reply.
    pub routes: Vec<RouteInfo>,
    /// The health of those routes, as the replying relay saw it.
    pub health: FlowHealth,
}

impl FlowInfo {
    /// Returns whether this flow provides all that `other` does, within the bound of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        self.spec.covers(&other.spec) && self.bound_ns <= other.bound_ns
    }
}

/// One route of a grant. A route with several paths survives only while all of them do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteInfo {
    /// The name of the receiving endpoint.
    pub destination: String,
    /// The relay names of each path, from ingress to egress.
    pub paths: Vec<Vec<String>>,
}

/// A flow's description for its receivers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncomingFlow {
    /// A name gets another identifier at each open after a close, and at each replacement.
    pub flow: FlowId,
    /// The name that the sender gave it.
    pub name: String,
    /// The name of the sending endpoint.
    pub source: String,
    /// The kind of traffic.
    pub class: FlowClass,
    /// The worst-case delay.
    pub bound_ns: u64,
}

/// One home relay's view of a claimed flow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IngressStatus {
    /// The relay is restarting, or the flow's installation is incomplete.
    Starting,
    /// The flow is not installed on this relay.
    Absent,
    /// The relay takes messages, and reports the state of its routes.
    Accepting(RouteHealth),
}

/// The routes of a flow that are in service, counted for each destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteHealth {
    /// The grant version that the counts refer to.
    pub version: u32,
    /// False while a route from this relay awaits a message key or the start of its egress.
    pub has_keys: bool,
    /// The health of the flow over the routes from both home relays.
    pub flow_health: FlowHealth,
    /// Its health over the routes from this relay alone.
    pub local_health: FlowHealth,
    /// Routes that start at this relay.
    pub local_route_counts: Vec<u8>,
    /// Routes that start at the other home relay.
    pub remote_route_counts: Vec<u8>,
    /// The advertised receivers that this relay's routes and spare copies reach.
    pub receivers: Box<[AdvertisedReceiver]>,
    /// For each destination with two homes that this relay can send to: the only home that it can
    /// reach, or [`AdvertisedReceiver::ANY_HOME`].
    pub default_receivers: Box<[AdvertisedReceiver]>,
}

/// The reason why a message was certainly not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    /// The flow is closed, or this client has no session on it.
    #[error("the flow is not open for sending")]
    NotOpen,
    /// The payload exceeds `max_message_bytes`.
    #[error("the message exceeds the flow's max_message_bytes")]
    TooLarge,
    /// The flow's token bucket is empty.
    #[error("the message exceeds the flow's burst_messages and peak_messages_per_second")]
    RateExceeded,
    /// Another client has since opened the flow for sending.
    #[error("a later sender session owns the flow")]
    Fenced,
    /// The client has no connection to a home relay.
    #[error("no home relay is connected")]
    Disconnected,
    /// The relay has restarted, and has not read its flows from a planner yet.
    #[error("the relay restarted and has not yet read its flows from a planner")]
    AwaitingPlanner,
    /// Messages from the relay's previous boot, or on a replaced flow with a longer bound, may be in flight.
    #[error("earlier messages are still draining after a relay restart or a change of the bound")]
    Draining,
    /// No route can take the message.
    #[error("no route has a message key and capacity for the message")]
    NoRoute,
    /// The message could no longer meet its bound.
    #[error(
        "the message was older than the flow's bound when it reached the ingress, or a paused clock left its age unknown"
    )]
    Expired,
    /// The client reused a sequence number, or did not start at the session's first one.
    #[error("the sequence number does not follow the session's previous one or its first_sequence")]
    OutOfSequence,
}
