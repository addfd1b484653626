//! Control messages, their transport, link state and the planner agent, without I/O.
//!
//! A planner owns a [`Transport`]. A relay owns a [`RelayControl`], which composes a transport with
//! link-state flooding, source routing and the planner agent.

pub mod messages;
mod output;
mod relay_control;
mod transport;

pub use output::{ControlCounters, ControlOutput, ControlStatus, EdgeInput};
pub use relay_control::RelayControl;
pub use transport::{
    KeyEvent, MAX_MESSAGE_BYTES, ReplyHandle, RequestError, RequestId, Transport, TransportEvent,
};
