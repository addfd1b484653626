//! Control messages, their transport, link state and the planner agent, without I/O.
//!
//! A planner owns a [`Transport`]. A relay owns a [`RelayControl`], which composes a transport with
//! link-state flooding, source routing and the planner agent.

#[cfg(doc)]
#[doc = include_str!("circuit_rules.md")]
pub mod circuit_rules {}

#[cfg(doc)]
#[doc = include_str!("control_protocol.md")]
pub mod control_protocol {}

pub mod activity;
pub mod admission_state;
mod agent;
pub mod fuzz;
pub mod identifiers;
pub mod messages;
pub mod monitor;
pub mod operator;
mod output;
mod path;
mod presence;
#[cfg(test)]
mod recorded_formats;
mod relay_control;
mod router;
mod transport;

pub use agent::{FrameLimit, OPERATION_TIMEOUT_NS};
pub use output::{ControlCounters, ControlOutput, ControlStatus, EdgeInput, PeerBody};
pub use path::{PageBudget, PathEstimate, PathTable};
pub use relay_control::RelayControl;
pub use transport::{
    KeyEvent, MAX_MESSAGE_BYTES, ReplyHandle, RequestError, RequestId, SHORT_REPLY_LIFETIME_NS,
    Transport, TransportEvent,
};

/// Returns the earliest of the timeouts that are set.
fn find_earliest(timeouts: impl IntoIterator<Item = Option<u64>>) -> Option<u64> {
    timeouts.into_iter().flatten().min()
}
