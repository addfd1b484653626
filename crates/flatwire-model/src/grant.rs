//! An admitted flow with its routes and per-hop budgets.

use serde::{Deserialize, Serialize};

use crate::budget::BudgetIndex;
use crate::flow::FlowSpec;
use crate::ids::{DirectedLinkId, EndpointId, FlowId, RelayId};

/// A reservation, as the ledger stores it and as ingress and egress relays install it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub flow: FlowId,
    /// Increases whenever the routes change.
    pub version: u32,
    /// Unique among the open flows of `spec.source`.
    pub name: String,
    pub spec: FlowSpec,
    /// Worst-case delay between the two applications. It never changes after admission.
    pub bound_ns: u64,
    /// One leg for each of `spec.destinations`, in the same order.
    pub legs: Vec<Leg>,
}

impl Grant {
    /// Iterates over the routes of all legs.
    pub fn iter_routes(&self) -> impl Iterator<Item = &Route> {
        self.legs.iter().flat_map(|leg| &leg.routes)
    }
}

/// The routes to one destination. Every message is sent on all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leg {
    pub destination: EndpointId,
    pub routes: Vec<Route>,
}

/// Capacity for the whole flow from a home relay of the source to one of the destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub ingress: RelayId,
    pub egress: RelayId,
    /// Each message takes exactly one of these paths.
    pub paths: Vec<Path>,
}

/// A sequence of links. `hops` is empty where the ingress is also the egress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path {
    pub hops: Vec<Hop>,
    /// This path's share of the route's messages, relative to the other paths' weights.
    pub weight: u8,
    /// The rate at which the ingress spaces nominal start times. A record counts as
    /// [`compute_record_bytes`](crate::compute_record_bytes) for the whole path.
    pub spacing_bytes_per_second: u64,
}

/// A link direction and the queueing delay reserved on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    pub direction: DirectedLinkId,
    pub budget: BudgetIndex,
}
