//! The earlier routes that a flow claims while a repair has left it with less protection.
//!
//! Each replica derives them from the reroutes in the log. No result of a command depends on them:
//! only the leader keeps their capacity from other flows. An image has them from cluster version 4 on.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_admission::{Ledger, check_bound, check_changed_bound, derive_claimed_routes};
use flatwire_model::{FlowId, Grant, Leg, Network, Refusal, Route, is_route_intact};

use super::LedgerState;

/// The claimed routes of each leg, for each active flow that has any.
pub(crate) type Claims = BTreeMap<FlowId, Arc<[Vec<Route>]>>;

impl LedgerState {
    /// Returns the routes that each leg of `flow` claims. The result is empty if no leg claims any.
    pub fn get_claimed_routes(&self, flow: FlowId) -> &[Vec<Route>] {
        self.claims.get(&flow).map_or(&[], |routes| routes)
    }

    pub(crate) fn iter_claiming_flows(&self) -> impl Iterator<Item = FlowId> {
        self.claims.keys().copied()
    }

    /// Starts, keeps or ends the claim of a flow whose routes change from those of `grant` to `legs`.
    pub(super) fn update_claim(&mut self, grant: &Grant, legs: &[Leg]) {
        let claimed = self.get_claimed_routes(grant.flow);
        match derive_claimed_routes(self.get_network(), grant, claimed, legs) {
            Some(routes) => self.claims.insert(grant.flow, routes.into()),
            None => self.claims.remove(&grant.flow),
        };
    }

    /// Ends the claims that offer nothing more in a new network, as after the removal of a failed home.
    pub(super) fn revise_claims(&mut self) {
        let records = self.iter_claiming_flows().filter_map(|flow| self.get_flow(flow));
        for grant in Vec::from_iter(records.map(|record| record.grant.clone())) {
            self.update_claim(&grant, &grant.legs);
        }
    }

    /// Returns a flow whose claimed routes keep its bound now, and would exceed it in `next`. Routes that
    /// `next` removes do not count.
    pub(crate) fn find_delayed_claim(&self, next: &Network) -> Option<&Grant> {
        let current = self.get_network();
        let records = self.iter_claiming_flows().filter_map(|flow| self.get_flow(flow));
        records.map(|record| &*record.grant).find(|grant| {
            grant.legs.iter().zip(self.get_claimed_routes(grant.flow)).any(|(leg, claimed)| {
                let (destination, mut routes) = (leg.destination, claimed.clone());
                routes
                    .retain(|route| is_route_intact(next, [grant.spec.source, destination], route));
                let restored =
                    Grant { legs: vec![Leg { destination, routes }], ..Grant::clone(grant) };
                check_bound(current, &restored).is_ok()
                    && check_changed_bound((current, &restored), (next, &restored)).is_err()
            })
        })
    }

    /// Names a link on which claimed routes fit now, and do not in `staged`, the links of a new version.
    pub(crate) fn check_claims(&self, staged: &Ledger) -> Result<(), Refusal> {
        let [current, staged] = [&self.links, staged].map(|links| {
            let mut links = links.clone();
            for record in self.iter_claiming_flows().filter_map(|flow| self.get_flow(flow)) {
                let claimed = self.get_claimed_routes(record.grant.flow);
                let booked = record.iter_booked_routes().cloned().collect();
                links.update_claim(&record.grant, claimed, booked, false);
            }
            links
        });
        let routes = self.claims.values().flat_map(|legs| legs.iter().flatten());
        staged.check_supply(routes.filter(|route| current.check_supply([*route]).is_ok()))
    }
}
