//! What a home relay tells the leader about a client.

use std::collections::BTreeMap;

use flatwire_model::{EndpointId, FlowId, Grant, Leg, NS_PER_MS, Protection, RelayId, Route};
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

/// The clients that are known to reach only one of their two homes, each with that home.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SoleHomes(pub BTreeMap<ClientKey, RelayId>);

impl SoleHomes {
    /// Iterates over the clients whose homes decide the state of `grant`. A protected flow also sends
    /// spare copies to the other home of a receiver, and its sender counts on those.
    pub fn iter_clients(grant: &Grant) -> impl Iterator<Item = ClientKey> {
        let destinations = grant.spec.destinations.iter();
        let receivers = destinations.filter(|_| grant.spec.protection == Protection::None);
        receivers.copied().map(ClientKey::Receiver).chain([ClientKey::Sender(grant.flow)])
    }

    /// Returns whether `route`, which is one of `grant`, joins homes that its clients reach.
    pub fn is_route_served(&self, grant: &Grant, route: &Route) -> bool {
        let has_route = |leg: &Leg| leg.routes.iter().any(|other| std::ptr::eq(other, route));
        Self::iter_clients(grant).all(|client| match (client, self.0.get(&client)) {
            (_, None) => true,
            (ClientKey::Sender(_), Some(&home)) => route.ingress == home,
            (ClientKey::Receiver(id), Some(&home)) => {
                route.egress == home
                    || !grant.legs.iter().any(|leg| leg.destination == id && has_route(leg))
            }
        })
    }
}
