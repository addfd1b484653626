//! The causes for which a flow request is refused.

use serde::{Deserialize, Serialize};

use crate::flow::Protection;

/// A final negative answer to a flow request. It holds names, since clients have no network file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum Refusal {
    /// The request is malformed or beyond a limit.
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    /// The network's policy does not permit the request.
    #[error("denied by policy: {0}")]
    Policy(String),
    /// The name is in use with a different contract, or a later request has superseded this one.
    #[error("the flow name is already open with another specification")]
    Conflict,
    /// The topology has no routes with the requested protection.
    #[error("the links in service offer no routes with protection {protection}")]
    NoRoute { protection: Protection },
    /// No routes are fast enough for the deadline.
    #[error("the deadline is below the least feasible deadline of {:.3} ms", *.least_feasible_ns as f64 / 1e6)]
    Deadline { least_feasible_ns: u64 },
    /// Routes exist, but a link of theirs is too full.
    #[error("link {link} has too little unreserved capacity")]
    Capacity { link: String },
    /// A relay did not confirm the flow, so it was not opened.
    #[error("relay {relay} did not confirm the installation")]
    Installation { relay: String },
    /// The planner has too many requests. A later one may succeed.
    #[error("the planner's request queue is full")]
    Overloaded,
    /// A home relay that the protection needs is down or draining.
    #[error(
        "protection {protection} needs home relay {relay}, which is out of service or draining"
    )]
    HomeUnavailable { relay: String, protection: Protection },
    /// A relay cannot process the flow's messages in time.
    #[error("relay {relay} has too little processing time left at its speed_percent")]
    RelayCapacity { relay: String },
}
