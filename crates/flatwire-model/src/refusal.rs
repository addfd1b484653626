//! The causes for which a flow request is refused.

use serde::{Deserialize, Serialize};

use crate::flow::Protection;

/// A final negative answer to a flow request. It holds names, since clients have no network file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error("denied by policy: {0}")]
    Policy(String),
    #[error("the flow name is already open with another specification")]
    Conflict,
    #[error("the links in service offer no routes with protection {protection}")]
    NoRoute { protection: Protection },
    #[error("the deadline is below the least feasible deadline of {:.3} ms", *.least_feasible_ns as f64 / 1e6)]
    Deadline { least_feasible_ns: u64 },
    #[error("link {link} has too little unreserved capacity")]
    Capacity { link: String },
    #[error("relay {relay} did not confirm the installation")]
    Installation { relay: String },
    #[error("the planner's request queue is full")]
    Overloaded,
    #[error(
        "protection {protection} needs home relay {relay}, which is out of service or draining"
    )]
    HomeUnavailable { relay: String, protection: Protection },
    #[error("relay {relay} has too little processing time left at its speed_percent")]
    RelayCapacity { relay: String },
}
