//! The inputs of the history audit. Indices refer to the vectors of [`Scenario`].

use std::ops::Range;

/// The grid, the load and the faults of a run. Times count from the start of the replay.
#[derive(Clone, Debug, Default)]
pub struct Scenario {
    pub relays: Vec<Relay>,
    pub links: Vec<Link>,
    pub endpoints: Vec<Endpoint>,
    /// The name of each planner.
    pub planners: Vec<String>,
    pub flows: Vec<Flow>,
    pub messages: Vec<Message>,
    pub faults: Vec<Fault>,
    pub storm_ns: Range<u64>,
}

/// A row of `relays.csv`.
#[derive(Clone, Debug)]
pub struct Relay {
    pub name: String,
    pub site: String,
}

/// A row of `links.csv`.
#[derive(Clone, Debug)]
pub struct Link {
    pub relays: [usize; 2],
    pub latency_ns: u64,
    pub shared_risk_groups: Vec<String>,
    pub loss_rate: f64,
}

/// A row of `endpoints.csv`.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub name: String,
    pub home_relays: Vec<usize>,
}

/// A protection level, in increasing order of strength.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protection {
    None,
    Relay,
    Full,
}

/// A row of `flows.csv`.
#[derive(Clone, Debug)]
pub struct Flow {
    pub name: String,
    pub source: usize,
    pub destinations: Vec<usize>,
    pub class: String,
    pub deadline_ns: u64,
    pub max_message_bytes: u32,
    pub burst_messages: u32,
    pub message_interval_ns: u64,
    /// The least protection that a grant may have.
    pub protection: Protection,
    pub open_time_ns: u64,
    pub close_time_ns: Option<u64>,
}

/// A row of `messages.csv`.
#[derive(Clone, Copy, Debug)]
pub struct Message {
    pub time_ns: u64,
    pub flow_index: u32,
    pub size_bytes: u32,
}

/// A row of `faults.csv`.
#[derive(Clone, Debug)]
pub struct Fault {
    pub time_ns: u64,
    pub action: String,
    pub target: String,
    pub value: f64,
}

/// A row of `admissions.csv`. Times are on the history's clock.
#[derive(Clone, Debug)]
pub struct Admission<'a> {
    pub flow: &'a str,
    pub decision: Decision<'a>,
    pub requested_ns: u64,
    pub decided_ns: u64,
}

/// The answer to a flow request.
#[derive(Clone, Debug)]
pub enum Decision<'a> {
    Admitted { bound_ns: u64, protection: Protection, paths: &'a str },
    Refused { reason: &'a str },
    Pending,
}

/// The `event` column of `history.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Offered,
    Accepted,
    Rejected,
    Delivered,
    Confirmed,
    Failed,
    Degraded,
    Protected,
    Down,
    Fault,
}

/// A row of `history.csv`, with text of type `S`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Row<S = String> {
    pub time_ns: u64,
    pub event: Event,
    pub flow: S,
    pub message_index: Option<u64>,
    pub endpoint: S,
    pub crc32: Option<u32>,
    pub detail: S,
}

/// A row that does not belong to the scenario.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputError {
    #[error("flow {0:?} is not in flows.csv")]
    UnknownFlow(String),
    #[error("message_index is empty or is not a row of flow {0:?} in messages.csv")]
    UnknownMessage(String),
    #[error("message {0} is offered twice")]
    RepeatedOffer(usize),
    #[error("crc32 is empty in the offered row of message {0}")]
    MissingChecksum(usize),
}
