//! An admitted flow with its routes and per-hop budgets.

use serde::{Deserialize, Serialize};

use crate::budget::BudgetIndex;
use crate::flow::{FlowSpec, Protection};
use crate::ids::{DirectedLinkId, EndpointId, FlowId, RelayId};

/// A reservation, as the ledger stores it and as ingress and egress relays install it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// A name gets another identifier whenever it is reopened or replaced.
    pub flow: FlowId,
    /// Increases whenever the routes change.
    pub version: u32,
    /// Unique among the open flows of `spec.source`.
    pub name: String,
    /// The contract that was granted.
    pub spec: FlowSpec,
    /// Worst-case delay between the two applications. It never changes after admission.
    pub bound_ns: u64,
    /// One leg for each of `spec.destinations`, in the same order.
    pub legs: Vec<Leg>,
}

impl Grant {
    /// Returns false while a leg has no route, or a protected leg has only one over the network.
    pub fn has_all_routes(&self) -> bool {
        self.legs.iter().all(|leg| match &leg.routes[..] {
            [only] => self.spec.protection == Protection::None || only.ingress == only.egress,
            routes => !routes.is_empty(),
        })
    }

    /// Iterates over the routes of all legs.
    pub fn iter_routes(&self) -> impl Iterator<Item = &Route> {
        self.legs.iter().flat_map(|leg| &leg.routes)
    }
}

/// The routes to one destination. Every message is sent on all of them. A protected leg has two,
/// unless both endpoints have the same single home relay, or both routes failed and only one
/// replacement was found. A later network version can take their protection away, which
/// [`assess_flow`](crate::assess_flow) shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leg {
    /// The receiving endpoint.
    pub destination: EndpointId,
    /// One route, or two for a protected flow. After a repair around a home relay, an online trip
    /// flow also has a standby route for that relay, so at most four routes.
    pub routes: Vec<Route>,
}

/// Capacity for the whole flow from a home relay of the source to one of the destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// A home relay of the source.
    pub ingress: RelayId,
    /// A home relay of the destination.
    pub egress: RelayId,
    /// Consecutive messages take these paths in strict round-robin order.
    pub paths: Vec<Path>,
}

impl Route {
    /// Iterates over the hops of all paths.
    pub fn iter_hops(&self) -> impl Iterator<Item = &Hop> {
        self.paths.iter().flat_map(|path| &path.hops)
    }
}

/// A sequence of links. `hops` is empty where the ingress is also the egress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path {
    /// In order, from the ingress.
    pub hops: Vec<Hop>,
    /// Least time between the nominal starts of consecutive records on this path, whatever their
    /// size: `start = max(policing time + a constant, previous start + spacing_ns)`.
    pub spacing_ns: u64,
}

/// A link direction and the queueing delay reserved on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    /// The link, and the direction in which it is crossed.
    pub direction: DirectedLinkId,
    /// The longest time that a record waits for this direction.
    pub budget: BudgetIndex,
}
