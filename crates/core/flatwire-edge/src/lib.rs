//! The ingress and egress of a relay, without I/O.

#[cfg(doc)]
#[doc = include_str!("message_format.md")]
pub mod message_format {}

mod advertised_receivers;
mod age_error;
mod bulk;
mod context;
mod deadline;
mod describe;
mod edge;
mod egress;
mod endpoint_keys;
mod envelope;
#[doc(hidden)]
pub mod fuzz;
mod home_comparison;
mod identity;
mod ingress;
mod keys;
mod move_candidates;
mod operations;
mod output;
mod pause_sums;
mod peer;
mod receipt;
#[cfg(test)]
mod recorded_formats;
mod replay;
mod urgency;

pub use describe::describe_grant;
pub use edge::Edge;
pub use output::{ConnectionId, EdgeCounters, EdgeOutput, EdgeStatus, FlowLatency};
pub use urgency::WaitLimit;
