//! Standing circuits: flows whose routes are planned offline and published with the network.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use crate::flow::FlowSpec;
use crate::grant::{Grant, Leg, Path, Route};
use crate::ids::{FlowId, LinkId, RelayId};
use crate::network::{Network, validate_name};

/// A leg of a running flow has up to two routes, and a standby route for each.
const MAX_LEG_ROUTE_COUNT: usize = 4;

/// A flow that the signed network reserves, and that relays run without a planner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Circuit {
    /// Unique among the circuits of `spec.source`.
    pub name: String,
    /// The flow's contract.
    pub spec: FlowSpec,
    /// Worst-case delay between the two applications.
    pub bound_ns: u64,
    /// One leg for each of `spec.destinations`, in the same order.
    pub legs: Vec<Leg>,
    /// These share capacity with the replacements for other failures, so none is booked until a
    /// planner activates it.
    pub replacements: Vec<Replacement>,
}

impl Circuit {
    /// Iterates over the routes of all legs, without the replacements.
    pub fn iter_routes(&self) -> impl Iterator<Item = &Route> {
        self.legs.iter().flat_map(|leg| &leg.routes)
    }

    /// Returns whether a sender cannot distinguish the two circuits.
    pub fn has_same_contract(&self, other: &Self) -> bool {
        (&self.name, &self.spec, self.bound_ns) == (&other.name, &other.spec, other.bound_ns)
    }

    /// Returns the first version of the circuit's grant.
    pub fn into_grant(self, flow: FlowId) -> Grant {
        let Self { name, spec, bound_ns, legs, .. } = self;
        Grant { flow, version: 1, name, spec, bound_ns, legs }
    }

    /// Returns whether every identifier exists in `network`, every leg has 1 to `max_route_count`
    /// routes, and every path joins its route's ends.
    pub fn is_well_formed(&self, network: &Network, max_route_count: usize) -> bool {
        let is_connected = |route: &Route, path: &Path| {
            let end = path.hops.iter().try_fold(route.ingress, |relay, hop| {
                let ports = &network.relays.get(relay.to_index())?.ports;
                ports.contains(&hop.direction).then(|| network.get_receiver(hop.direction))
            });
            end == Some(route.egress) && route.egress.to_index() < network.relays.len()
        };
        let has_target = |replacement: &Replacement| {
            let leg = self.legs.get(usize::from(replacement.leg_index));
            leg.is_some_and(|leg| usize::from(replacement.route_index) < leg.routes.len())
        };
        let replacements = self.replacements.iter().map(|replacement| &replacement.route);
        let mut endpoints = self.spec.destinations.iter().chain([&self.spec.source]);
        endpoints.all(|endpoint| endpoint.to_index() < network.endpoints.len())
            && self.legs.iter().map(|leg| &leg.destination).eq(&self.spec.destinations)
            && self.legs.iter().all(|leg| (1..=max_route_count).contains(&leg.routes.len()))
            && self.replacements.iter().all(has_target)
            && self.iter_routes().chain(replacements).all(|route| {
                !route.paths.is_empty() && route.paths.iter().all(|path| is_connected(route, path))
            })
    }
}

impl Grant {
    /// Returns the contract and the routes as a circuit without replacements.
    pub fn to_circuit(&self) -> Circuit {
        let Self { name, spec, bound_ns, legs, .. } = self.clone();
        Circuit { name, spec, bound_ns, legs, replacements: Vec::new() }
    }

    /// Like [`Circuit::is_well_formed`], for the legs of a running flow.
    pub fn is_well_formed(&self, network: &Network) -> bool {
        self.to_circuit().is_well_formed(network, MAX_LEG_ROUTE_COUNT)
    }
}

impl Network {
    /// Checks the structure of the circuits. The ledger checks their bounds and their demand.
    pub fn check_circuits(&self) -> Result<(), String> {
        self.circuits.check_entries()?;
        let mut keys = HashSet::new();
        for circuit in self.circuits.iter_circuits() {
            let name = &circuit.name;
            validate_name("circuit", name).map_err(|error| error.to_string())?;
            if !circuit.is_well_formed(self, 2) {
                return Err(format!("the routes of circuit {name:?} do not match the network"));
            }
            if !keys.insert((circuit.spec.source, name.clone())) {
                return Err(format!("one source has two circuits named {name:?}"));
            }
        }
        Ok(())
    }
}

/// A precomputed substitute for `legs[leg_index].routes[route_index]` of a [`Circuit`]. It keeps
/// the circuit's bound beside the leg's other route.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The schedules have capacity for `route` while any one of these is out of service.
    pub failures: Vec<Failure>,
    /// An index into the circuit's legs.
    pub leg_index: u8,
    /// An index into that leg's routes.
    pub route_index: u8,
    /// The substitute.
    pub route: Route,
}

/// A network element that is out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Failure {
    /// A relay, with all its links.
    Relay(RelayId),
    /// Both directions of a link.
    Link(LinkId),
}
