//! What a [`RelayCore`](crate::RelayCore) requests from its driver, and the driver's own queries.

use flatwire_control::messages::{
    Instruction, Operation, OperationResult, OperationToken, PlannerReply, PlannerRequest,
};
use flatwire_control::{ReplyHandle, RequestError, RequestId};
use flatwire_edge::ConnectionId;
use flatwire_flow::api::{Priority, RelayEvent};
use flatwire_model::{ControlDatagram, FlowId, FlowState, PlannerId, RelayId};
use flatwire_proto::ForwarderCommand;

/// An output of [`RelayCore::poll_output`](crate::RelayCore::poll_output). A driver that serves no
/// operator needs only the first three variants.
#[derive(Debug)]
#[non_exhaustive]
#[allow(clippy::large_enum_variant, reason = "boxing would allocate for each record")]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum RelayOutput {
    /// For the pacer's forwarder.
    Forwarder(ForwarderCommand),
    /// The driver never drops an event: it closes a connection whose queue is full, and closes the
    /// connection after [`RelayEvent::Detached`].
    Client { connection: ConnectionId, event: RelayEvent, priority: Priority },
    /// For the local planner that is the datagram's destination.
    Planner(ControlDatagram),
    /// An instruction that the edge has applied, for the event log.
    Instruction(Instruction),
    /// A [`RelayEvent::Receipt`] whose sender has disconnected, for the event log.
    UnreportedReceipt(RelayEvent),
    /// The first state of an outgoing circuit's routes, or a change of it, for the event log.
    CircuitRoutes { flow: FlowId, state: FlowState },
    /// Reported exactly once for each [`Query`].
    QueryResult { query: QueryId, result: Result<QueryReply, RequestError> },
    /// Answered with [`RelayCore::send_management_reply`](crate::RelayCore::send_management_reply).
    ManagementRequest { handle: ReplyHandle, body: Vec<u8> },
}

/// A request that the driver sends through the overlay on behalf of an operator.
#[derive(Debug)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum Query {
    /// Retried across leaders, with the control layer's own timeout.
    Ledger(Operation),
    /// Sent once, to `planner` or else to the presumed leader.
    Planner { planner: Option<PlannerId>, request: PlannerRequest, timeout_ns: u64 },
    /// Becomes a [`RelayOutput::ManagementRequest`] at `relay`.
    Relay { relay: RelayId, body: Vec<u8>, timeout_ns: u64 },
}

/// The answer to the [`Query`] variant of the same name.
#[derive(Debug)]
pub enum QueryReply {
    /// The outcome of an operation on the ledger.
    Ledger(OperationResult),
    /// A planner's answer.
    Planner(PlannerReply),
    /// Another relay's answer.
    Relay(Vec<u8>),
}

/// Identifies a [`Query`] within one boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum QueryId {
    /// A query that is an operation on the ledger.
    Operation(OperationToken),
    /// A query that is a request to one node.
    Request(RequestId),
}
