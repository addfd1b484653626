//! What a [`RelayControl`](crate::RelayControl) requests from the rest of its relay.

use std::sync::Arc;

use flatwire_model::{ControlDatagram, LinkId, OutboundRecord, PlannerId, RelayId};
use serde::{Deserialize, Serialize};

use crate::messages::{ClientKey, Instruction, OperationResult, OperationToken, PlannerReply};
use crate::transport::{KeyEvent, ReplyHandle, RequestError, RequestId};

/// An output of [`RelayControl::poll_output`](crate::RelayControl::poll_output). Outputs must take
/// effect in order: the record that confirms an instruction follows that instruction.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "records are the most frequent variant")]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum ControlOutput {
    /// For the forwarder.
    Record(OutboundRecord),
    /// For the local planner that is the datagram's destination.
    PlannerDatagram(ControlDatagram),
    /// For the ingress and egress.
    Edge(EdgeInput),
    /// Answered with [`RelayControl::send_management_reply`](crate::RelayControl::send_management_reply).
    ManagementRequest { handle: ReplyHandle, body: Vec<u8> },
    /// Answered with [`RelayControl::send_client_presence`](crate::RelayControl::send_client_presence).
    ClientQuery { handle: ReplyHandle, clients: Vec<ClientKey> },
    /// The outcome of a management request to another relay.
    ManagementReply { request: RequestId, result: Result<Vec<u8>, RequestError> },
    /// The outcome of [`RelayControl::send_planner_request`](crate::RelayControl::send_planner_request).
    PlannerReply { request: RequestId, result: Result<PlannerReply, RequestError> },
}

/// The control layer's notifications to the ingress and egress.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum EdgeInput {
    /// An instruction that has passed fencing.
    Instruction(Instruction),
    /// The relay has an incarnation, and every flow of its own has been installed. Reported once
    /// after boot, and again after the ledger is restored from a backup.
    Registered { incarnation: u64 },
    /// Reported exactly once for each submitted operation.
    OperationResult { token: OperationToken, result: OperationResult },
    /// Every link of the network that is out of service, in increasing order. Initially none.
    LinkState { down_links: Arc<[LinkId]> },
    /// The relays that forward but cannot deliver messages yet, in increasing order. Initially none.
    /// A restarted relay is listed before its links are reported in service.
    StartingRelays(Arc<[RelayId]>),
    /// The body of a peer's [`RelayControl::send_to_relay`](crate::RelayControl::send_to_relay).
    PeerMessage { peer: RelayId, body: Vec<u8> },
    /// Whether a message to `peer` was queued behind unacknowledged ones, until none is left.
    PeerBacklog { peer: RelayId, has_backlog: bool },
    /// A change to the keys that seal messages.
    Key(KeyEvent),
}

/// A summary of the control layer's state, for status output and metrics.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlStatus {
    /// `None` until the relay has read its flows.
    pub incarnation: Option<u64>,
    /// The planner that last acted as leader, unless it has stopped answering.
    pub leader: Option<PlannerId>,
    /// The latest Raft term that the relay has seen.
    pub term: u64,
    /// The links of the whole network that are out of service.
    pub down_links: Vec<LinkId>,
    /// The nodes with which a control session is established.
    pub connected_peer_count: usize,
    /// The operations that await a result from the leader.
    pub pending_operation_count: usize,
    /// Totals since boot.
    pub counters: ControlCounters,
}

/// Totals since boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlCounters {
    /// The control datagrams that originated here.
    pub sent_datagram_count: u64,
    /// The sum of their payload bytes.
    pub sent_bytes: u64,
    /// The packets that the transport declared lost.
    pub lost_packet_count: u64,
    /// Datagrams that were malformed, replayed or not authentic.
    pub rejected_datagram_count: u64,
    /// The handshakes of control sessions.
    pub handshake_count: u64,
}

/// What one relay sends to another. The receiver gets an [`EdgeInput::PeerMessage`] for each message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerBody {
    /// A receipt or another short message, at `Receipt` priority.
    Message(Vec<u8>),
    /// The parts of a list that grows with the number of flows, at `Restoration` priority, since no
    /// capacity is booked for them.
    List(Vec<Vec<u8>>),
    /// A list that is sent again and again, at `Telemetry` priority. It is dropped while an earlier one is queued.
    RepeatedList(Vec<Vec<u8>>),
}

impl PeerBody {
    /// Iterates over the messages.
    pub fn into_messages(self) -> impl Iterator<Item = Vec<u8>> {
        let (message, list) = match self {
            Self::Message(message) => (Some(message), Vec::new()),
            Self::List(list) | Self::RepeatedList(list) => (None, list),
        };
        message.into_iter().chain(list)
    }
}
