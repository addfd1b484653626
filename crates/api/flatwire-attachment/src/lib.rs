//! The paced attachment between a client host's proxy and a relay (`docs/proxy.md`).
//!
//! Each end writes a fixed number of frames of a fixed size in every tick, on one mutual-TLS connection. TCP makes
//! the frames reliable, and TLS hides which of their bytes are padding. They carry any number of
//! streams of messages, which the sending end serves by deadline (`flatwire-relay/src/tick.md`).
//!
//! The ALPN name is [`ALPN_PROTOCOL`], and each frame is one TLS record. Integers are big-endian.
//!
//! | Part | Fields, with their bytes |
//! |---|---|
//! | Header | The frame's size (2), which the relay copies from the first frame; the wait in µs of the other direction's last frame (2), or 65,535, or 65,534 in a frame that release 0.11.0 adds for a burst; the tick in µs (2), which the proxy copies |
//! | Times, in ns | No later than this frame's departure (8); that field of the other direction's last frame (8), or 0; no earlier than that frame's arrival (8). From these the proxy adds `proxy_limits` to each `pong` |
//! | Chunks | Kind (1), with the lowest bit of the stream's channel in 0x80, its other bits in 0x38, and 0x40 for an item's last chunk; stream (4); length (2); the bytes. A channel carries one item at a time |
//! | Padding | Zeros |
//!
//! | Kind | Item |
//! |---|---|
//! | 1, open | From the proxy: the [`Service`] |
//! | 2, message | A batch, in which the relay adds a [`Contract`] to each `status` and `incoming_flow` event; a JSON document; or bytes of the planner socket |
//! | 3, end | A gRPC status code (1) and its text |
//! | 4, credit | Bytes (4) that return to the sender's window of 4 MiB. A message counts its length plus 64, and at most half of the window |
//! | 5, reset | The receiver is gone |
//!
//! The relay chooses the number of frames in a tick for each direction. It states the proxy's in its first
//! frame and after each change, as a message of one byte on stream 4,294,967,295, which is never opened.
//! Each end states in the same way, on stream 4,294,967,294, that it reassembles 16 channels. Until then it gets two.

mod arrival;
mod connection;
mod contract;
mod events;
mod frame;
mod frame_count;
mod item;
mod multiplexer;
mod phase;
mod requests;
mod scheduler;
mod stream;
mod stream_queue;
mod window;

pub use connection::{
    ALPN_PROTOCOL, FrameTick, MAX_CONNECTION_COUNT, PROXY_SILENCE_TIMEOUT, PacedConnection,
};
pub use contract::Contract;
pub use events::EventClassifier;
pub use frame::{DEFAULT_FRAME_BYTES, FRAME_BYTES_RANGE, FrameError, PLANNER_FRAME_BYTES};
pub use frame_count::FramePlan;
pub use multiplexer::{Multiplexer, Service};
pub use requests::RequestClassifier;
pub use stream::{ClassifiedBatch, MessageReceiver, MessageSender, MessageStream};
