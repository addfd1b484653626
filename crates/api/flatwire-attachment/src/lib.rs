//! The paced attachment between a client host's proxy and a relay (`docs/proxy.md`).
//!
//! Each end writes one frame of a fixed size in every tick, on one mutual-TLS connection. TCP makes
//! the frames reliable, and TLS hides which of their bytes are padding. They carry any number of
//! streams of messages, in which urgent messages overtake the others.

mod connection;
mod frame;
mod lane;
mod multiplexer;
mod phase;
mod stream;

pub use connection::{ALPN_PROTOCOL, FrameTick, MAX_CONNECTION_COUNT, PacedConnection};
pub use frame::{DEFAULT_FRAME_BYTES, FRAME_BYTES_RANGE, FrameError, PLANNER_FRAME_BYTES};
pub use multiplexer::{Multiplexer, Service};
pub use stream::{MessageReceiver, MessageSender, MessageStream};
