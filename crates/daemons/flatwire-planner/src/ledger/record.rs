//! The ledger's record of one flow.

use std::sync::Arc;

pub(crate) use flatwire_admission::subtract_multiset;
use flatwire_control::messages::Instruction;
use flatwire_model::{EndpointId, Grant, Hop, Network, RelayId, Route};
use serde::{Deserialize, Serialize};

use super::Standing;

/// The source endpoint and name that stay the same when a flow is reopened or replaced.
pub(crate) type FlowKey = (EndpointId, String);

/// The [`FlowRecord::revision`] of a new flow that replaces none.
pub(crate) const FIRST_REVISION: u32 = 1;

/// Returns the key of the flow that `grant` describes.
pub(crate) fn create_flow_key(grant: &Grant) -> FlowKey {
    (grant.spec.source, grant.name.clone())
}

/// The stage of a flow's life cycle. A released flow has no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlowPhase {
    /// Capacity is reserved, and no ingress may send yet.
    Booked,
    /// The flow is granted, or will be once its egresses have installed it.
    Active,
    /// The flow is closed or aborted, and some relay has not confirmed its removal.
    Stopping,
}

/// A flow that holds capacity, or that a relay may still have installed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowRecord {
    /// Its routes and bound.
    pub grant: Arc<Grant>,
    /// Its step between admission and removal.
    pub phase: FlowPhase,
    /// Increases with each change of `phase` or `grant`.
    pub(crate) revision: u32,
    /// The relays that must hold the grant, sorted.
    pub(crate) relays: Vec<RelayId>,
    /// The relays that have not confirmed `revision`, sorted.
    pub(crate) unconfirmed_relays: Vec<RelayId>,
    /// Replaced or closed routes, booked until their ingress confirms.
    pub(crate) retired_routes: Vec<Route>,
    pub(crate) standing: Standing,
}

impl FlowRecord {
    /// Iterates over every route for which the flow holds capacity.
    pub fn iter_booked_routes(&self) -> impl Iterator<Item = &Route> {
        let unused = subtract_multiset(self.standing.iter_routes(), self.iter_open_routes());
        self.iter_open_routes().chain(unused).chain(&self.retired_routes)
    }

    /// Iterates over the routes that are in use, or may still carry records.
    pub fn iter_used_routes(&self) -> impl Iterator<Item = &Route> {
        self.iter_open_routes().chain(self.list_vacated_routes())
    }

    /// Iterates over the grant's routes, unless the flow is stopping.
    pub(super) fn iter_open_routes(&self) -> impl Iterator<Item = &Route> {
        self.grant.iter_routes().filter(|_| self.phase != FlowPhase::Stopping)
    }

    /// Returns whether a route of the current grant starts at `relay`.
    pub(crate) fn is_ingress(&self, relay: RelayId) -> bool {
        self.grant.iter_routes().any(|route| route.ingress == relay)
    }

    /// Returns whether this is an online flow that has not changed since its activation.
    pub(crate) fn is_first_revision(&self) -> bool {
        self.phase == FlowPhase::Active
            && self.revision == FIRST_REVISION
            && !self.grant.flow.is_circuit()
    }

    /// Returns the state that the flow must have on `relay`. Without `may_send`, its ingress is
    /// not enabled.
    pub(crate) fn derive_instruction(&self, relay: RelayId, may_send: bool) -> Instruction {
        if self.relays.contains(&relay) {
            let is_ingress_enabled = may_send && self.phase == FlowPhase::Active;
            Instruction::Install { grant: self.grant.clone(), is_ingress_enabled }
        } else {
            Instruction::Remove(self.grant.flow)
        }
    }

    /// Starts a revision that `relays` must confirm, besides those that are already behind.
    pub(super) fn start_revision(&mut self, relays: impl IntoIterator<Item = RelayId>) {
        self.revision += 1;
        self.unconfirmed_relays = collect_relays(self.unconfirmed_relays.drain(..).chain(relays));
    }
}

/// Routes of one flow whose capacity is booked or released together.
#[derive(Clone, Debug)]
pub(crate) struct Reservation {
    pub grant: Arc<Grant>,
    pub routes: Vec<Route>,
}

/// Sorts `relays` and removes duplicates.
pub(crate) fn collect_relays(relays: impl IntoIterator<Item = RelayId>) -> Vec<RelayId> {
    let mut relays: Vec<_> = relays.into_iter().collect();
    relays.sort_unstable();
    relays.dedup();
    relays
}

/// Iterates over the ingresses of `grant` and the home relays of its source.
pub(crate) fn iter_source_relays(
    network: &Network,
    grant: &Grant,
) -> impl Iterator<Item = RelayId> {
    let home_relays = network.get_endpoint(grant.spec.source).home_relays.iter().copied();
    home_relays.chain(grant.iter_routes().map(|route| route.ingress))
}

/// Iterates over the egresses of `grant`.
pub(crate) fn iter_egresses(grant: &Grant) -> impl Iterator<Item = RelayId> {
    grant.iter_routes().map(|route| route.egress)
}

/// Returns whether two routes differ at most in their budgets and spacing.
pub(crate) fn has_same_links(left: &Route, right: &Route) -> bool {
    let to_direction = |hop: &Hop| hop.direction;
    left.ingress == right.ingress
        && left.iter_hops().map(to_direction).eq(right.iter_hops().map(to_direction))
}
