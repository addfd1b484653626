//! What a [`Transport`](super::Transport) reports to its owner.

use flatwire_model::{ControlPriority, NodeId, RelayId};

/// Identifies an outgoing request within one [`Transport`](super::Transport).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Addresses the reply to an incoming request. Dropping it leaves no state behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyHandle {
    /// The authenticated sender of the request.
    pub peer: NodeId,
    /// The priority of the request, which the reply inherits.
    pub priority: ControlPriority,
    pub(super) peer_boot_id: u64,
    pub(super) message_id: u64,
}

/// The reason why a request has no reply. Only `QueueFull` and `UnknownPeer` imply that the peer
/// did not process it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// No reply arrived in time.
    #[error("no reply arrived within the timeout")]
    Timeout,
    /// The peer restarted, and has lost the request.
    #[error("the peer restarted before it replied")]
    PeerRestarted,
    /// The request was not queued.
    #[error("the message exceeds the size limit or the send queue to the peer is full")]
    QueueFull,
    /// The network version in effect has no such node.
    #[error("the peer is not in the network description")]
    UnknownPeer,
    /// The reply cannot be decoded.
    #[error("the reply is malformed")]
    MalformedReply,
}

/// A change to the keys that seal messages between this relay and `peer`. Each key serves one
/// direction of one session.
#[derive(Clone, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum KeyEvent {
    /// Messages from `peer` that name `key_id` open with `key`.
    ReceiveKeyAdded { peer: RelayId, key_id: u8, key: [u8; 32] },
    /// Messages from `peer` that name `key_id` no longer open.
    ReceiveKeyRemoved { peer: RelayId, key_id: u8 },
    /// Messages to `peer` are sealed with `key` and name `key_id` from now on. No key is selected
    /// twice, so its nonces may start at zero.
    SendKeySelected { peer: RelayId, key_id: u8, key: [u8; 32] },
    /// `peer` has restarted, or the session of its send key has ended. Another follows once it answers.
    SendKeyInvalidated { peer: RelayId },
}

impl std::fmt::Debug for KeyEvent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (name, peer, key_id) = match self {
            Self::ReceiveKeyAdded { peer, key_id, .. } => ("ReceiveKeyAdded", peer, key_id),
            Self::ReceiveKeyRemoved { peer, key_id } => ("ReceiveKeyRemoved", peer, key_id),
            Self::SendKeySelected { peer, key_id, .. } => ("SendKeySelected", peer, key_id),
            Self::SendKeyInvalidated { peer } => {
                return write!(formatter, "SendKeyInvalidated {{ peer: {peer} }}");
            }
        };
        write!(formatter, "{name} {{ peer: {peer}, key_id: {key_id} }}")
    }
}

/// An output of [`Transport::poll_event`](super::Transport::poll_event).
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum TransportEvent {
    /// A peer's request, to be answered through `handle`.
    Request { handle: ReplyHandle, body: Vec<u8> },
    /// The outcome of a request; reported exactly once for each [`RequestId`].
    Reply { request: RequestId, result: Result<Vec<u8>, RequestError> },
    /// A one-way message from `peer`.
    Notification { peer: NodeId, body: Vec<u8> },
    /// The first session with this boot of `peer` is established.
    Connected { peer: NodeId },
    /// Reported only between two relays.
    Key(KeyEvent),
}
