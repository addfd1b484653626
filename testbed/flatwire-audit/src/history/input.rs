//! The inputs of the history audit. Indices refer to the vectors of [`Scenario`].

use std::ops::Range;

/// The grid, the load and the faults of a run. Times count from the start of the replay.
#[derive(Clone, Debug, Default)]
pub struct Scenario {
    /// The rows of `relays.csv`.
    pub relays: Vec<Relay>,
    /// The rows of `links.csv`.
    pub links: Vec<Link>,
    /// The rows of `endpoints.csv`.
    pub endpoints: Vec<Endpoint>,
    /// The name of each planner.
    pub planners: Vec<String>,
    /// The rows of `flows.csv`.
    pub flows: Vec<Flow>,
    /// The rows of `messages.csv`.
    pub messages: Vec<Message>,
    /// The rows of `faults.csv`.
    pub faults: Vec<Fault>,
    /// The storm, from the manifest.
    pub storm_ns: Range<u64>,
}

/// A row of `relays.csv`.
#[derive(Clone, Debug)]
pub struct Relay {
    /// Unique among the relays.
    pub name: String,
    /// The name of its site.
    pub site: String,
}

/// A row of `links.csv`.
#[derive(Clone, Debug)]
pub struct Link {
    /// Indices into [`Scenario::relays`].
    pub relays: [usize; 2],
    /// The declared one-way latency.
    pub latency_ns: u64,
    /// Links that share a group can fail together.
    pub shared_risk_groups: Vec<String>,
    /// The fraction of packets that the link loses.
    pub loss_rate: f64,
}

/// A row of `endpoints.csv`.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// Unique among the endpoints.
    pub name: String,
    /// Indices into [`Scenario::relays`].
    pub home_relays: Vec<usize>,
}

/// A protection level, in increasing order of strength.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protection {
    /// One route.
    None,
    /// Two routes with no transit relay or link in common.
    Relay,
    /// Two routes that also have no shared-risk group in common.
    Full,
}

/// A row of `flows.csv`.
#[derive(Clone, Debug)]
pub struct Flow {
    /// Unique among the flows.
    pub name: String,
    /// An index into [`Scenario::endpoints`].
    pub source: usize,
    /// Indices into [`Scenario::endpoints`].
    pub destinations: Vec<usize>,
    /// The text of the `class` column.
    pub class: String,
    /// The longest delay that the sender accepts.
    pub deadline_ns: u64,
    /// The size limit of a message.
    pub max_message_bytes: u32,
    /// The depth of the token bucket.
    pub burst_messages: u32,
    /// The refill interval of one token.
    pub message_interval_ns: u64,
    /// The least protection that a grant may have.
    pub protection: Protection,
    /// The time of the request.
    pub open_time_ns: u64,
    /// `None` if the flow stays open.
    pub close_time_ns: Option<u64>,
    /// Whether the flow is a circuit, which exists before its sender's request.
    pub is_standing: bool,
}

/// A row of `messages.csv`.
#[derive(Clone, Copy, Debug)]
pub struct Message {
    /// The time at which the message is due to be offered.
    pub time_ns: u64,
    /// An index into [`Scenario::flows`].
    pub flow_index: u32,
    /// The size of the payload.
    pub size_bytes: u32,
}

/// A row of `faults.csv`.
#[derive(Clone, Debug)]
pub struct Fault {
    /// The time at which the fault is due.
    pub time_ns: u64,
    /// The keyword of the fault, such as `crash_relay`.
    pub action: String,
    /// The name of the element that fails.
    pub target: String,
    /// The parameter of the action, in the unit that its keyword names.
    pub value: f64,
}

/// A row of `admissions.csv`. Times are on the history's clock.
#[derive(Clone, Debug)]
pub struct Admission<'a> {
    /// The name of the flow.
    pub flow: &'a str,
    /// The final answer.
    pub decision: Decision<'a>,
    /// The time of the first request.
    pub requested_ns: u64,
    /// The time of the answer.
    pub decided_ns: u64,
}

/// The answer to a flow request.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum Decision<'a> {
    /// The flow was granted.
    Admitted { bound_ns: u64, protection: Protection, paths: &'a str },
    /// The flow was refused.
    Refused { reason: &'a str },
    /// The run ended before the request had an answer.
    Pending,
}

/// The `event` column of `history.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The sender passed a message to its client library.
    Offered,
    /// An ingress put the message on its routes.
    Accepted,
    /// The message was certainly not sent.
    Rejected,
    /// A receiver took the message.
    Delivered,
    /// The sender learned that a destination took the message.
    Confirmed,
    /// The sender received a failure notice for a destination.
    Failed,
    /// The flow lost its protection, but has a route.
    Degraded,
    /// The flow has all its routes.
    Protected,
    /// The flow has no route to a destination.
    Down,
    /// A fault was injected.
    Fault,
}

/// A row of `history.csv`, with text of type `S`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Row<S = String> {
    /// On the history's clock.
    pub time_ns: u64,
    /// What happened.
    pub event: Event,
    /// The name of the flow, or empty.
    pub flow: S,
    /// The row of `messages.csv`, counted from zero.
    pub message_index: Option<u64>,
    /// The name of the endpoint that the event concerns, or empty.
    pub endpoint: S,
    /// The checksum of the payload, in `offered` and `delivered` rows.
    pub crc32: Option<u32>,
    /// A reason or an outcome, depending on `event`.
    pub detail: S,
}

/// A row that does not belong to the scenario.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputError {
    /// The named flow is not in the scenario.
    #[error("flow {0:?} is not in flows.csv")]
    UnknownFlow(String),
    /// The row names no message of its flow.
    #[error("message_index is empty or is not a row of flow {0:?} in messages.csv")]
    UnknownMessage(String),
    /// The message with this index has two `offered` rows.
    #[error("message {0} is offered twice")]
    RepeatedOffer(usize),
    /// The `offered` row of the message with this index has no checksum.
    #[error("crc32 is empty in the offered row of message {0}")]
    MissingChecksum(usize),
}
