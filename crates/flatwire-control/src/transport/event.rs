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
    #[error("no reply arrived within the timeout")]
    Timeout,
    #[error("the peer restarted before it replied")]
    PeerRestarted,
    #[error("the message exceeds the size limit or the send queue to the peer is full")]
    QueueFull,
    #[error("the peer is not in the network description")]
    UnknownPeer,
    #[error("the reply is malformed")]
    MalformedReply,
}

/// A change to the keys that seal messages between this relay and `peer`. Each key serves one
/// direction of one session.
#[derive(Clone, PartialEq, Eq)]
pub enum KeyEvent {
    /// Messages from `peer` that name `key_id` open with `key`.
    ReceiveKeyAdded {
        peer: RelayId,
        key_id: u8,
        key: [u8; 32],
    },
    ReceiveKeyRemoved {
        peer: RelayId,
        key_id: u8,
    },
    /// Messages to `peer` are sealed with `key` and name `key_id` from now on. No key is selected
    /// twice, so its nonces may start at zero.
    SendKeySelected {
        peer: RelayId,
        key_id: u8,
        key: [u8; 32],
    },
}

impl std::fmt::Debug for KeyEvent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (name, peer, key_id) = match self {
            Self::ReceiveKeyAdded { peer, key_id, .. } => ("ReceiveKeyAdded", peer, key_id),
            Self::ReceiveKeyRemoved { peer, key_id } => ("ReceiveKeyRemoved", peer, key_id),
            Self::SendKeySelected { peer, key_id, .. } => ("SendKeySelected", peer, key_id),
        };
        write!(formatter, "{name} {{ peer: {peer}, key_id: {key_id} }}")
    }
}

/// An output of [`Transport::poll_event`](super::Transport::poll_event).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransportEvent {
    Request {
        handle: ReplyHandle,
        body: Vec<u8>,
    },
    /// The outcome of a request; reported exactly once for each [`RequestId`].
    Reply {
        request: RequestId,
        result: Result<Vec<u8>, RequestError>,
    },
    Notification {
        peer: NodeId,
        body: Vec<u8>,
    },
    /// The first session with this boot of `peer` is established.
    Connected {
        peer: NodeId,
    },
    /// Reported only between two relays.
    Key(KeyEvent),
}
