//! The errors of the client library.

pub use flatwire_api::ConnectError;
use flatwire_flow::api::Rejection;

/// The reason why a message was certainly not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The client library rejected the message.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The application has not read the outcomes of earlier messages.
    #[error("the event queue is full; read the earlier outcomes with Client::next_event")]
    EventQueueFull,
}
