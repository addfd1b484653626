//! What a home relay tells the leader about a client.

use flatwire_model::{EndpointId, FlowId, NS_PER_MS};
use serde::{Deserialize, Serialize};

/// Twice the longest interval between the pings of a client.
const MAX_SILENCE_MS: u64 = 1_000;

/// Names a client at one of its home relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClientKey {
    /// The session that has subscribed for the endpoint.
    Receiver(EndpointId),
    /// The session that has claimed the flow.
    Sender(FlowId),
}

/// Whether a client reaches a home relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    /// It has no connection.
    Absent,
    /// Its connection has ended so recently that it may be restarting.
    Disconnected,
    /// It has a connection, which may have failed unnoticed.
    Connected {
        /// The time since its last ping.
        silence_ms: u64,
    },
}

impl Presence {
    /// Describes a connected client whose last ping came `silence_ns` ago.
    pub fn from_silence_ns(silence_ns: u64) -> Self {
        Self::Connected { silence_ms: silence_ns / NS_PER_MS }
    }

    /// Returns whether the client is connected, and its pings arrive.
    pub fn is_live(self) -> bool {
        matches!(self, Self::Connected { silence_ms } if silence_ms < MAX_SILENCE_MS)
    }

    /// Returns whether the client depends on this home, if its other one reports `other`. A stalled
    /// client is equally silent at both.
    pub fn exceeds(self, other: Self) -> bool {
        match (self, other) {
            (Self::Connected { silence_ms }, Self::Connected { silence_ms: other_ms }) => {
                silence_ms.saturating_add(MAX_SILENCE_MS) < other_ms
            }
            (Self::Connected { .. }, _) | (Self::Disconnected, Self::Absent) => true,
            _ => false,
        }
    }
}
