//! The capacity that a flow keeps while a leg has less protection than it had.
//!
//! A leg uses its present routes, its claimed ones, or a set on the way from one to the other,
//! and never two of these sets at once. So on each link and for each window length it takes the largest
//! of their demands, not the sum. The ledger books the excess of that over the flow's booked routes.

use std::collections::BTreeSet;
use std::sync::Arc;

use flatwire_model::{
    DirectedLinkId, FlowId, FlowSpec, FlowState, Grant, Leg, Network, RelayId, Route, assess_leg,
};

use crate::demand::iter_route_demands;
use crate::ledger::Ledger;
use crate::link::{DemandSum, LinkLedger};
use crate::repair::Repair;

/// Returns the multiset difference of two lists of routes. Two legs can have equal routes.
pub fn subtract_multiset<'a, 'b>(
    minuend: impl IntoIterator<Item = &'a Route>,
    subtrahend: impl IntoIterator<Item = &'b Route>,
) -> Vec<&'a Route> {
    let mut routes = Vec::from_iter(minuend);
    for route in subtrahend {
        if let Some(index) = routes.iter().position(|candidate| *candidate == route) {
            routes.remove(index);
        }
    }
    routes
}

/// Returns the routes that each leg claims once `legs` replace those of `grant`, or `None` if no leg
/// claims any. `claimed` is the previous result, or empty. A leg claims its best earlier routes
/// until it has equal protection again. Outages make no difference.
pub fn derive_claimed_routes(
    network: &Network,
    grant: &Grant,
    claimed: &[Vec<Route>],
    legs: &[Leg],
) -> Option<Vec<Vec<Route>>> {
    let spec = &grant.spec;
    let assess = |leg: &Leg| assess_leg(network, spec.source, spec.protection, leg, |_| true).state;
    let derive_leg = |(index, (old, new)): (usize, (&Leg, &Leg))| {
        let state = assess(new);
        if state == FlowState::Protected {
            return Vec::new();
        }
        let earlier = (claimed.get(index).filter(|routes| !routes.is_empty()))
            .map(|routes| Leg { destination: old.destination, routes: routes.clone() });
        let best = earlier.filter(|earlier| assess(earlier) <= assess(old)).unwrap_or(old.clone());
        let is_weaker = state > assess(&best) || new.routes.len() < best.routes.len().min(2);
        if is_weaker { best.routes } else { Vec::new() }
    };
    let routes = Vec::from_iter(grant.legs.iter().zip(legs).enumerate().map(derive_leg));
    routes.iter().any(|routes| !routes.is_empty()).then_some(routes)
}

/// The sets of routes of which one leg uses one. An empty set takes nothing.
#[derive(Clone, Debug, Default, PartialEq)]
struct LegRoutes {
    present: Vec<Route>,
    claimed: Vec<Route>,
    planned: Vec<Route>,
    /// A present route and a claimed one, with which the leg can return without an interruption.
    transitional: Vec<Route>,
}

impl LegRoutes {
    fn list_sets(&self) -> [&[Route]; 4] {
        [&self.present, &self.claimed, &self.planned, &self.transitional]
    }

    /// Iterates over the candidates for `transitional`. A leg that still has a claimed route needs none.
    fn iter_transitions(&self) -> impl Iterator<Item = Vec<Route>> {
        let has_claimed_route = self.present.iter().any(|route| self.claimed.contains(route));
        let present = self.present.iter().filter(move |_| !has_claimed_route);
        present.flat_map(|route| {
            self.claimed.iter().map(|claimed| vec![route.clone(), claimed.clone()])
        })
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Claim {
    spec: FlowSpec,
    legs: Vec<LegRoutes>,
    /// The routes that the ledger has booked for the flow, retired ones included.
    booked: Vec<Route>,
}

impl Claim {
    fn new(grant: &Grant, booked: Vec<Route>) -> Self {
        let to_leg = |leg: &Leg| LegRoutes { present: leg.routes.clone(), ..LegRoutes::default() };
        Self { spec: grant.spec.clone(), legs: grant.legs.iter().map(to_leg).collect(), booked }
    }

    /// Lists the claimed and planned routes that are not booked.
    fn list_unbooked_routes(&self) -> Vec<&Route> {
        let routes = self.legs.iter().flat_map(|leg| {
            let mut union = Vec::new();
            for routes in leg.list_sets() {
                union.extend(subtract_multiset(routes, union.clone()));
            }
            union
        });
        subtract_multiset(routes, &self.booked)
    }

    fn sum_demands(&self, routes: &[Route], direction: DirectedLinkId) -> DemandSum {
        let crosses = |route: &&Route| route.iter_hops().any(|hop| hop.direction == direction);
        let demands =
            routes.iter().filter(crosses).flat_map(|route| iter_route_demands(&self.spec, route));
        demands
            .filter(|(hop, _)| hop.direction == direction)
            .fold(DemandSum::ZERO, |sum, (hop, demand)| {
                sum.add(&DemandSum::new(&demand, hop.budget.0.into()))
            })
    }

    fn compute_link_excess(&self, direction: DirectedLinkId) -> DemandSum {
        let needed = self.legs.iter().fold(DemandSum::ZERO, |sum, leg| {
            let demands =
                leg.list_sets().into_iter().map(|routes| self.sum_demands(routes, direction));
            sum.add(&demands.fold(DemandSum::ZERO, |max, demand| max.max(&demand)))
        });
        needed.saturating_sub(&self.sum_demands(&self.booked, direction))
    }

    /// Returns how many more routes than the booked ones may start or end at `relay`.
    fn count_excess_ends(&self, relay: RelayId) -> usize {
        let count_ends = |routes: &[Route]| {
            let ends = routes.iter().flat_map(|route| [route.ingress, route.egress]);
            ends.filter(|&end| end == relay).count()
        };
        let legs =
            self.legs.iter().filter_map(|leg| leg.list_sets().map(count_ends).into_iter().max());
        legs.sum::<usize>().saturating_sub(count_ends(&self.booked))
    }
}

/// Whether an excess is added to the ledger or subtracted from it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Change {
    Add,
    Subtract,
}

impl Ledger {
    /// Keeps the capacity of `claimed`, which has the routes of each leg of `grant` or is empty, from
    /// other flows. `booked` are all booked routes of the flow. Without `keeps_deferred_routes`, the
    /// capacity that [`Self::book_repair`] has kept is freed. Returns whether that may have freed any.
    pub fn update_claim(
        &mut self,
        grant: &Grant,
        claimed: &[Vec<Route>],
        booked: Vec<Route>,
        keeps_deferred_routes: bool,
    ) -> bool {
        let (mut claim, previous) =
            (Claim::new(grant, booked), self.claims.get(&grant.flow).cloned());
        for (index, leg) in claim.legs.iter_mut().enumerate() {
            leg.claimed = claimed.get(index).cloned().unwrap_or_default();
            if let Some(previous) = previous.as_ref().filter(|_| keeps_deferred_routes) {
                leg.planned.clone_from(&previous.legs[index].planned);
            }
        }
        let had_excess = self.release_claim(grant.flow);
        if claim.legs.iter().all(|leg| leg.claimed.is_empty() && leg.planned.is_empty()) {
            return had_excess;
        }
        for index in 0..claim.legs.len() {
            let transitions = Vec::from_iter(claim.legs[index].iter_transitions());
            let fits = |routes: &Vec<Route>| {
                let mut candidate = claim.clone();
                candidate.legs[index].transitional.clone_from(routes);
                self.change_excess(&candidate, Change::Add);
                let is_covered = self.check_supply(routes).is_ok();
                self.change_excess(&candidate, Change::Subtract);
                is_covered
            };
            claim.legs[index].transitional = transitions.into_iter().find(fits).unwrap_or_default();
        }
        let is_changed = previous.as_deref() != Some(&claim);
        self.insert_claim(grant.flow, claim);
        had_excess && is_changed
    }

    /// Frees the capacity that is kept for `flow`. Returns whether there was any.
    pub fn release_claim(&mut self, flow: FlowId) -> bool {
        let claim = self.has_claim(flow).then(|| Arc::make_mut(&mut self.claims).remove(&flow));
        claim.flatten().is_some_and(|claim| self.change_excess(&claim, Change::Subtract))
    }

    /// Frees the capacity that is kept for any flow.
    pub fn release_all_claims(&mut self) {
        self.claims.clone().keys().for_each(|&flow| _ = self.release_claim(flow));
    }

    /// Returns whether capacity is kept for claimed or deferred routes of `flow`.
    pub fn has_claim(&self, flow: FlowId) -> bool {
        self.claims.contains_key(&flow)
    }

    /// Returns whether [`Self::book_repair`] keeps capacity for deferred routes of `flow`.
    pub fn has_deferred_routes(&self, flow: FlowId) -> bool {
        let mut legs = self.claims.get(&flow).into_iter().flat_map(|claim| &claim.legs);
        legs.any(|leg| !subtract_multiset(&leg.planned, &leg.present).is_empty())
    }

    /// Returns whether the leg at `leg_index` of `flow` has dropped all its routes for claimed ones.
    pub fn is_leg_returning(&self, flow: FlowId, leg_index: usize) -> bool {
        self.claims.get(&flow).map(|claim| &claim.legs[leg_index]).is_some_and(|leg| {
            leg.present.is_empty()
                && leg.planned.len() >= 2
                && subtract_multiset(&leg.planned, &leg.claimed).is_empty()
        })
    }

    /// Returns the routes that the leg at `leg_index` of `flow` claims.
    pub fn get_claimed_routes(&self, flow: FlowId, leg_index: usize) -> &[Route] {
        self.claims.get(&flow).map_or(&[], |claim| &claim.legs[leg_index].claimed)
    }

    /// Returns a snapshot for a search, in which the capacity that is kept for the leg at `leg_index` of
    /// `flow` is free. That of its other legs is not.
    pub fn to_leg_snapshot(&self, flow: FlowId, leg_index: usize) -> Self {
        let mut snapshot = self.clone();
        snapshot.free_leg_claims(flow, |index| index == leg_index);
        snapshot.claims = Arc::default();
        snapshot
    }

    /// Subtracts the excess of the legs whose index `is_freed`, and returns the claim whose excess remains.
    fn free_leg_claims(&mut self, flow: FlowId, is_freed: impl Fn(usize) -> bool) -> Option<Claim> {
        let claim = self.claims.get(&flow)?.clone();
        let mut remainder = Claim::clone(&claim);
        for (_, leg) in remainder.legs.iter_mut().enumerate().filter(|(index, _)| is_freed(*index))
        {
            *leg = LegRoutes { present: std::mem::take(&mut leg.present), ..LegRoutes::default() };
        }
        self.change_excess(&claim, Change::Subtract);
        self.change_excess(&remainder, Change::Add);
        Some(remainder)
    }

    /// Runs `book` while the capacity that is kept for the legs which `repair` changes is free. If it
    /// succeeds, those legs then keep the capacity of their deferred routes too.
    pub(crate) fn book_within_claim<E>(
        &mut self,
        grant: &Grant,
        repair: &Repair,
        book: impl FnOnce(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let previous = self.claims.get(&grant.flow).cloned();
        if previous.is_none() && repair.deferred.is_empty() {
            return book(self);
        }
        let is_changed = |index: usize| repair.legs[index] != grant.legs[index];
        let remainder = self.free_leg_claims(grant.flow, is_changed);
        let result = book(self);
        if let Some((previous, remainder)) = previous.as_ref().zip(remainder) {
            self.change_excess(&remainder, Change::Subtract);
            self.change_excess(previous, Change::Add);
        }
        result?;
        let mut claim = match previous {
            Some(previous) => Claim::clone(&previous),
            None => Claim::new(grant, grant.iter_routes().cloned().collect()),
        };
        claim.booked.extend_from_slice(&repair.added);
        for (index, leg) in
            claim.legs.iter_mut().enumerate().filter(|(index, _)| is_changed(*index))
        {
            leg.present.clone_from(&repair.legs[index].routes);
            leg.transitional.clear();
            let deferred = repair.deferred.iter().filter(|(leg_index, _)| *leg_index == index);
            leg.planned =
                leg.present.iter().chain(deferred.map(|(_, route)| route)).cloned().collect();
        }
        self.release_claim(grant.flow);
        self.insert_claim(grant.flow, claim);
        Ok(())
    }

    fn insert_claim(&mut self, flow: FlowId, claim: Claim) {
        self.change_excess(&claim, Change::Add);
        Arc::make_mut(&mut self.claims).insert(flow, Arc::new(claim));
    }

    /// Returns whether `claim` has an excess. That is computed for each change, since it is larger than the routes.
    fn change_excess(&mut self, claim: &Claim, change: Change) -> bool {
        let (spec, unbooked) = (&claim.spec, claim.list_unbooked_routes());
        let hops = unbooked.iter().flat_map(|route| route.iter_hops());
        for direction in BTreeSet::from_iter(hops.map(|hop| hop.direction)) {
            let excess = claim.compute_link_excess(direction);
            self.get_link_mut(direction).change_demand_sum(&excess, change);
        }
        for (hop, demand) in unbooked.iter().flat_map(|route| iter_route_demands(spec, route)) {
            self.get_link_mut(hop.direction).change_blocking(&demand, hop.budget.0.into(), change);
        }
        let ends = unbooked.iter().flat_map(|route| [route.ingress, route.egress]);
        for relay in BTreeSet::from_iter(ends) {
            self.edge_loads.change_ends(spec, relay, claim.count_excess_ends(relay), change);
        }
        let mut booked_ends =
            Vec::from_iter(claim.booked.iter().map(|route| (route.ingress, route.egress)));
        for route in claim.legs.iter().flat_map(|leg| &leg.claimed) {
            let (network, loads) = (&self.topology.network, &mut self.receipt_loads);
            match booked_ends.iter().position(|&ends| ends == (route.ingress, route.egress)) {
                Some(index) => _ = booked_ends.swap_remove(index),
                None if change == Change::Add => loads.add_route(network, spec, route),
                None => loads.subtract_route(network, spec, route),
            }
        }
        !unbooked.is_empty()
    }

    fn get_link_mut(&mut self, direction: DirectedLinkId) -> &mut LinkLedger {
        Arc::make_mut(&mut self.links[direction.to_index()])
    }
}
