//! Demand bounds, the link ledger, route search and dimensioning, without I/O.
#![allow(unused_variables, clippy::todo)]

use std::collections::BTreeSet;
use std::sync::Arc;

use flatwire_model::{
    DirectedLinkId, FlowId, FlowSpec, Grant, Leg, Network, Protection, Refusal, RelayId, Route,
};
use serde::{Deserialize, Serialize};

/// Why routes are booked, which decides whether they may use the reserved share of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A new flow. Only trips may use the reserved share.
    Setup,
    /// Replacement routes of an admitted flow, or reloading a stored ledger.
    Restoration,
}

/// The booked demand of every link direction. A clone shares unchanged links.
#[derive(Clone, Debug)]
pub struct Ledger {}

impl Ledger {
    pub fn new(network: Arc<Network>) -> Self {
        todo!()
    }
    pub fn network(&self) -> &Arc<Network> {
        todo!()
    }
    /// Returns the ledger with the same demand on another version of the network.
    pub fn with_network(&self, network: Arc<Network>) -> Result<Self, Refusal> {
        todo!()
    }
    /// Books all of `routes` or none of them.
    pub fn book_routes<'a>(
        &mut self,
        spec: &FlowSpec,
        routes: impl IntoIterator<Item = &'a Route>,
        purpose: Purpose,
    ) -> Result<(), Refusal> {
        todo!()
    }
    pub fn release_routes<'a>(
        &mut self,
        spec: &FlowSpec,
        routes: impl IntoIterator<Item = &'a Route>,
    ) {
        todo!()
    }
    /// Returns how long `routes` stay booked after their ingress has stopped.
    pub fn compute_hold_ns<'a>(
        &self,
        spec: &FlowSpec,
        routes: impl IntoIterator<Item = &'a Route>,
    ) -> u64 {
        todo!()
    }
    /// Returns the largest ratio of demand to supply over all window lengths.
    pub fn compute_utilization(&self, direction: DirectedLinkId) -> f64 {
        todo!()
    }
}

/// Relays and link directions that are out of service.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outages {
    pub relays: BTreeSet<RelayId>,
    pub directions: BTreeSet<DirectedLinkId>,
}

/// The routes and bound found for a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub bound_ns: u64,
    pub legs: Vec<Leg>,
}

impl Placement {
    pub fn into_grant(self, flow: FlowId, name: String, spec: FlowSpec) -> Grant {
        Grant { flow, version: 1, name, spec, bound_ns: self.bound_ns, legs: self.legs }
    }
}

/// New legs for an admitted flow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repair {
    pub legs: Vec<Leg>,
    pub added: Vec<Route>,
    pub removed: Vec<Route>,
}

pub fn find_placement(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
) -> Result<Placement, Refusal> {
    todo!()
}
pub fn needs_repair(network: &Network, outages: &Outages, grant: &Grant) -> bool {
    todo!()
}
pub fn find_repair(ledger: &Ledger, outages: &Outages, grant: &Grant) -> Option<Repair> {
    todo!()
}
pub fn check_bound(network: &Network, grant: &Grant) -> Result<(), Refusal> {
    todo!()
}
pub fn find_best_protection(ledger: &Ledger, spec: &FlowSpec) -> Protection {
    todo!()
}

/// A flow that schedules are sized for.
#[derive(Clone, Debug)]
pub struct ForecastFlow {
    pub spec: FlowSpec,
    pub open_ns: u64,
    pub close_ns: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct PlanOptions {
    pub max_relay_cells_per_second: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct Plan {
    /// The input network with the chosen schedules.
    pub network: Network,
    /// One outcome for each forecast flow.
    pub outcomes: Vec<Result<Placement, Refusal>>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct PlanError(String);

pub fn choose_schedules(
    network: &Network,
    forecast: &[ForecastFlow],
    options: &PlanOptions,
) -> Result<Plan, PlanError> {
    todo!()
}
