//! What an [`EndpointCore`](super::EndpointCore) takes from and reports to its application.

use std::sync::Arc;

use bytes::Bytes;
use flatwire_model::{FlowId, FlowState, NS_PER_S, Refusal};

pub use crate::api::Outcome;
use crate::api::{
    ClientRequest, FlowInfo, IncomingFlow, Priority, Rejection, RequestId, SessionKind,
};

/// Most home relays of an endpoint.
pub const MAX_HOME_COUNT: usize = 2;

/// The fixed parameters of one start of an application.
#[derive(Clone, Debug)]
pub struct EndpointConfig {
    /// The name of the endpoint to attach as.
    pub endpoint: String,
    /// The number of home relays that the driver connects to: 1 or 2.
    pub home_count: usize,
    /// Whether to start a receiver session, which fences the endpoint's previous one.
    pub is_receiver: bool,
    /// Whether the application is a gateway, which sends and takes [probes](crate::probe).
    pub is_gateway: bool,
    /// The kind of its sender sessions. A receiver is `Protected` unless this is `Yielding`.
    pub session_kind: SessionKind,
    /// How long an operation is retried before it fails with [`OperationError::Pending`].
    pub operation_timeout_ns: u64,
    /// The wall clock at the creation of the core, or 0. It sets the first generation of each session.
    pub start_unix_ms: u64,
}

impl EndpointConfig {
    /// Creates a configuration with an operation timeout of 15 s.
    pub fn new(endpoint: impl Into<String>, home_count: usize, is_receiver: bool) -> Self {
        let operation_timeout_ns = 15 * NS_PER_S;
        Self {
            endpoint: endpoint.into(),
            home_count,
            is_receiver,
            is_gateway: false,
            session_kind: SessionKind::Ordinary,
            operation_timeout_ns,
            start_unix_ms: 0,
        }
    }
}

/// What the driver must do on the connection to one home relay.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum EndpointOutput {
    /// Write `request` to the stream.
    Request { home_index: usize, request: ClientRequest, priority: Priority },
    /// The relay stopped answering. The core already regards the connection as closed; the driver
    /// closes it and connects again.
    Reconnect { home_index: usize },
}

/// The reason why an operation has no positive result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperationError {
    /// The planner or the relay refused the operation.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// The endpoint has no open flow of that name. For an open: a close has overtaken its answer.
    #[error("the endpoint has no open flow of that name")]
    NotFound,
    /// No answer arrived within the timeout. The operation may still take effect.
    #[error(
        "pending: no planner answered within the timeout; repeat the request to get its outcome"
    )]
    Pending,
    /// No home relay was connected within the timeout.
    #[error("no home relay was connected within the timeout")]
    Disconnected,
    /// Another client has since opened the flow for sending.
    #[error("a later sender session owns the flow")]
    Fenced,
    /// This client yields to protected sessions, and one sends on the flow.
    #[error("a running gateway or another protected session sends on the flow")]
    InUse,
}

/// A notification for the application. Deliveries are taken separately.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum EndpointEvent {
    /// Reported once: a home is attached, and the other is attached or unreachable. A receiver
    /// gets the messages that are sent from now on.
    Ready,
    /// A home relay refused the endpoint.
    Detached { home_index: usize, reason: String },
    /// Completes `open_flow`, `reserve_flow` and `attach_flow`.
    Opened { request: RequestId, result: Result<Arc<FlowInfo>, OperationError> },
    /// Completes `close_flow`; the value is whether the flow was open.
    Closed { request: RequestId, result: Result<bool, OperationError> },
    /// Completes `list_flows`.
    Listed { request: RequestId, result: Result<Vec<FlowInfo>, OperationError> },
    /// An ingress accepted the message. One `Outcome` for each destination follows.
    Accepted { flow: FlowId, sequence: u64 },
    /// Every ingress rejected the message. No `Outcome` follows.
    Rejected { flow: FlowId, sequence: u64, rejection: Rejection },
    /// The outcome for `spec.destinations[leg_index]`. `Unconfirmed` comes without `Accepted` if
    /// an ingress failed before it answered.
    Outcome { flow: FlowId, sequence: u64, leg_index: usize, outcome: Outcome },
    /// The state of a flow that this core sends on has changed. It is initially `Protected`.
    FlowState { flow: FlowId, state: FlowState },
    /// The planner has replaced routes of a flow that this core sends on. `state` is the current one.
    Rerouted { flow: FlowId, state: FlowState },
    /// This core can no longer send on the flow: `reason` is `NotOpen` or `Fenced`. Outstanding
    /// messages still get their outcomes.
    FlowEnded { flow: FlowId, reason: Rejection },
    /// A later receiver session owns the endpoint; nothing more is delivered.
    ReceiverFenced,
}

/// A message for the application, within its bound at the time that it was taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// The flow on which it arrived.
    pub flow: Arc<IncomingFlow>,
    /// The value that `send` returned to the sender.
    pub sequence: u64,
    /// An upper limit of the time since the sending application submitted the message.
    pub age_ns: u64,
    /// The sender's bytes.
    pub payload: Bytes,
}

/// A sender session that [`resume_sessions`](super::EndpointCore::resume_sessions) has activated.
#[derive(Debug)]
pub struct ResumedSession {
    /// Its `flow` is the session's handle.
    pub info: Arc<FlowInfo>,
    /// The sequence number and payload of each inherited message. Its outcomes follow as events.
    pub unresolved_messages: Vec<(u64, Bytes)>,
}
