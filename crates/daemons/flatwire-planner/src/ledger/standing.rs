//! The routes that a flow's record keeps booked because a stored network version lists them.
//!
//! A restarted ingress may use such a route without a request, so no repair frees it. The grant's
//! routes take capacity of their own only where they differ from these.

use flatwire_model::{Circuit, Grant, Leg, RelayId, Route};
use serde::{Deserialize, Serialize};

use super::FlowRecord;
use super::record::subtract_multiset;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StandingRoute {
    route: Route,
    /// Whether the version in effect omits the route. Its egress has yet to confirm that version.
    is_revoked: bool,
}

/// Empty for a flow that never was a circuit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// Whether the flow is a circuit of the version in effect.
    pub is_circuit: bool,
    /// Whether a staged version adds, changes or removes the circuit.
    pub is_pending: bool,
    /// The version of the latest change, which a relay must have before it answers for the flow.
    pub network_version: u64,
    routes: Vec<StandingRoute>,
}

impl Standing {
    pub(crate) fn has_routes(&self) -> bool {
        !self.routes.is_empty()
    }

    pub(crate) fn iter_routes(&self) -> impl Iterator<Item = &Route> {
        self.routes.iter().map(|standing| &standing.route)
    }

    /// Iterates over the routes that stay booked until the next change of the network.
    pub(crate) fn iter_listed_routes(&self) -> impl Iterator<Item = &Route> {
        self.routes.iter().filter(|standing| !standing.is_revoked).map(|standing| &standing.route)
    }

    pub(crate) fn iter_revoked_routes(&self) -> impl Iterator<Item = &Route> {
        self.routes.iter().filter(|standing| standing.is_revoked).map(|standing| &standing.route)
    }

    /// Returns the routes of `legs` that need capacity besides the standing routes.
    pub(crate) fn list_extra_routes<'a>(&self, legs: &'a [Leg]) -> Vec<&'a Route> {
        subtract_multiset(legs.iter().flat_map(|leg| &leg.routes), self.iter_routes())
    }

    /// Returns the routes of `legs` that the version in effect does not list, as those of a replaced circuit.
    pub(crate) fn list_unlisted_routes<'a>(&self, legs: &'a [Leg]) -> Vec<&'a Route> {
        subtract_multiset(legs.iter().flat_map(|leg| &leg.routes), self.iter_listed_routes())
    }

    /// Returns the routes that a leader books to replace `old` by `new`. It counts on no revoked
    /// route, since one may be retired before the change is applied.
    pub(crate) fn list_added_routes(&self, old: &Grant, new: &[Leg]) -> Vec<Route> {
        let unused = subtract_multiset(self.iter_listed_routes(), old.iter_routes());
        let new_routes = new.iter().flat_map(|leg| &leg.routes);
        subtract_multiset(new_routes, old.iter_routes().chain(unused))
            .into_iter()
            .cloned()
            .collect()
    }

    /// Adds the routes of `circuit` beside the present ones.
    pub(super) fn stage_circuit(&mut self, circuit: &Circuit) {
        let added = subtract_multiset(circuit.iter_routes(), self.iter_listed_routes());
        let added = added
            .into_iter()
            .map(|route| StandingRoute { route: route.clone(), is_revoked: false });
        self.routes.extend(added);
        self.is_pending = true;
    }

    /// Ends the pending change, and revokes every route that `circuit` lacks.
    pub(super) fn apply_circuit(&mut self, network_version: u64, circuit: Option<&Circuit>) {
        let mut listed: Vec<_> = circuit.into_iter().flat_map(Circuit::iter_routes).collect();
        for standing in self.routes.iter_mut().filter(|standing| !standing.is_revoked) {
            let index = listed.iter().position(|route| **route == standing.route);
            standing.is_revoked = index.map(|index| listed.swap_remove(index)).is_none();
        }
        (self.is_circuit, self.is_pending) = (circuit.is_some(), false);
        self.network_version = network_version;
    }
}

impl FlowRecord {
    /// Returns the routes of the grant that are booked besides the standing routes.
    pub(crate) fn list_extra_routes(&self) -> Vec<&Route> {
        subtract_multiset(self.iter_open_routes(), self.standing.iter_routes())
    }

    /// Returns the booked routes that the grant does not use, and the version in effect does not list.
    pub(crate) fn list_obsolete_routes(&self) -> Vec<&Route> {
        let used = subtract_multiset(self.iter_open_routes(), self.standing.iter_listed_routes());
        let mut routes = subtract_multiset(self.standing.iter_revoked_routes(), used);
        routes.extend(&self.retired_routes);
        routes
    }

    /// Returns the routes that the grant has left, and whose ingresses may not have stopped yet.
    pub(crate) fn list_vacated_routes(&self) -> Vec<&Route> {
        let mut routes = subtract_multiset(self.standing.iter_routes(), self.iter_open_routes());
        routes.retain(|route| self.unconfirmed_relays.contains(&route.ingress));
        routes.extend(&self.retired_routes);
        routes
    }

    /// Returns whether a repair has moved the circuit off its own routes.
    pub(crate) fn is_displaced(&self) -> bool {
        self.standing.is_circuit
            && !subtract_multiset(self.standing.iter_listed_routes(), self.grant.iter_routes())
                .is_empty()
    }

    /// Retires the revoked routes that end at `relays`. Those relays now refute them to an ingress
    /// that restarts, so only the ingress's present boot must still stop, in a new revision.
    pub(super) fn retire_revoked_routes(&mut self, relays: &[RelayId]) {
        let is_refuted = |standing: &StandingRoute| {
            standing.is_revoked && relays.contains(&standing.route.egress)
        };
        if !self.standing.routes.iter().any(is_refuted) {
            return;
        }
        let booked: Vec<_> = self.iter_booked_routes().cloned().collect();
        self.standing.routes.retain(|standing| !is_refuted(standing));
        // A route that the grant still uses stays booked as one of its own.
        let retired = subtract_multiset(&booked, self.iter_booked_routes());
        self.retired_routes.extend(retired.iter().copied().cloned());
        self.start_revision(retired.iter().map(|route| route.ingress));
    }
}
