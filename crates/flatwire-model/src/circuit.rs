//! Standing circuits: flows whose routes are planned offline and published with the network.

use serde::{Deserialize, Serialize};

use crate::flow::FlowSpec;
use crate::grant::{Leg, Route};
use crate::ids::{LinkId, RelayId};

/// A flow that the signed network reserves, and that relays run without a planner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Circuit {
    /// Unique among the circuits of `spec.source`.
    pub name: String,
    pub spec: FlowSpec,
    /// Worst-case delay between the two applications.
    pub bound_ns: u64,
    /// One leg for each of `spec.destinations`, in the same order.
    pub legs: Vec<Leg>,
    /// These share capacity with the replacements for other failures, so none is booked until a
    /// planner activates it.
    pub replacements: Vec<Replacement>,
}

/// A precomputed substitute for `legs[leg_index].routes[route_index]` of a [`Circuit`]. It keeps
/// the circuit's bound beside the leg's other route.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The schedules have room for `route` while any one of these is out of service.
    pub failures: Vec<Failure>,
    pub leg_index: u8,
    pub route_index: u8,
    pub route: Route,
}

/// A network element that is out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Failure {
    Relay(RelayId),
    Link(LinkId),
}
