//! What a home relay tells the leader about a client.

use std::collections::BTreeMap;
use std::ops::Range;

use flatwire_model::{EndpointId, FlowId, Grant, Leg, NS_PER_MS, RelayId, Route};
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

/// The clients for which one relay differs from their other home.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientDifferences {
    /// The endpoints whose receiver reaches only the other home, in increasing order.
    pub missing_receivers: Vec<EndpointId>,
    /// The flows whose sender reaches only this home, as runs of identifiers: the distance from the end
    /// of the previous run, and the length.
    sole_sender_runs: Vec<(u64, u64)>,
}

impl ClientDifferences {
    /// Takes the distinct `sole_sender_flows` in any order.
    pub fn new(missing_receivers: Vec<EndpointId>, mut sole_sender_flows: Vec<FlowId>) -> Self {
        sole_sender_flows.sort();
        let runs = sole_sender_flows.chunk_by(|first, second| first.0 + 1 == second.0);
        let sole_sender_runs = runs.scan(0, |end: &mut u64, run| {
            let (distance, length) = (run[0].0.wrapping_sub(*end), run.len() as u64);
            *end = run[0].0.wrapping_add(length);
            Some((distance, length))
        });
        Self { missing_receivers, sole_sender_runs: sole_sender_runs.collect() }
    }

    /// Returns whether the two homes of each endpoint have the same clients.
    pub fn is_empty(&self) -> bool {
        self.missing_receivers.is_empty() && self.sole_sender_runs.is_empty()
    }

    /// Iterates over the identifiers of the flows whose sender reaches only this home, in increasing order.
    pub fn iter_sole_sender_flows(&self) -> impl Iterator<Item = Range<u64>> {
        self.sole_sender_runs.iter().scan(0, |end: &mut u64, &(distance, length)| {
            let start = end.saturating_add(distance);
            *end = start.saturating_add(length);
            Some(start..*end)
        })
    }
}

/// The clients that are known to reach only one of their two homes, each with that home.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SoleHomes(pub BTreeMap<ClientKey, RelayId>);

impl SoleHomes {
    /// Iterates over the clients whose homes decide the state of `grant`.
    pub fn iter_clients(grant: &Grant) -> impl Iterator<Item = ClientKey> {
        let receivers = grant.spec.destinations.iter();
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
