//! The ingress and egress of a relay, without I/O.

mod describe;
mod edge;
mod output;

pub use describe::describe_grant;
pub use edge::Edge;
pub use output::{ConnectionId, EdgeCounters, EdgeOutput, EdgeStatus};
