//! Keeps the capacity of claimed routes in the speculative ledger, and lets their flow use it.

use std::sync::Arc;

use flatwire_admission::{Ledger, Outages, Purpose, Repair, check_bound, needs_repair};
use flatwire_model::{FlowId, FlowState, Grant, Leg, Route, assess_leg};

use super::release::LINK_OUTAGE_TIMEOUT_NS;
use crate::ledger::{FlowPhase, LedgerState, subtract_multiset};

/// The applied state of a flow whose claim may have changed.
pub(super) enum ClaimUpdate {
    Active {
        grant: Arc<Grant>,
        claimed: Vec<Vec<Route>>,
        booked: Vec<Route>,
        keeps_deferred_routes: bool,
    },
    Closed(FlowId),
}

impl ClaimUpdate {
    pub(crate) fn new(state: &LedgerState, flow: FlowId, keeps_deferred_routes: bool) -> Self {
        match state.get_flow(flow).filter(|record| record.phase == FlowPhase::Active) {
            Some(record) => Self::Active {
                grant: record.grant.clone(),
                claimed: state.get_claimed_routes(flow).to_vec(),
                booked: record.iter_booked_routes().cloned().collect(),
                keeps_deferred_routes,
            },
            None => Self::Closed(flow),
        }
    }

    /// Returns whether that may have freed capacity.
    pub(crate) fn apply_to(self, ledger: &mut Ledger) -> bool {
        match self {
            Self::Active { grant, claimed, booked, keeps_deferred_routes } => {
                ledger.update_claim(&grant, &claimed, booked, keeps_deferred_routes)
            }
            Self::Closed(flow) => ledger.release_claim(flow),
        }
    }
}

/// Returns the first repair that `search` finds for one leg of `grant`. It gets a ledger in which that
/// leg's claim is free, a grant with only that leg, and the claimed routes.
pub(super) fn search_within_claim(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    search: impl Fn(&Ledger, &Grant, &[Route]) -> Option<Repair>,
) -> Option<Repair> {
    if !ledger.has_claim(grant.flow) {
        return None;
    }
    grant.legs.iter().enumerate().find_map(|(index, leg)| {
        let single = Some(Grant { legs: vec![leg.clone()], ..grant.clone() })
            .filter(|single| needs_repair(ledger.network(), outages, single))?;
        let claimed = ledger.get_claimed_routes(grant.flow, index);
        let mut repair = search(&ledger.to_leg_snapshot(grant.flow, index), &single, claimed)?;
        repair.legs = [&grant.legs[..index], &repair.legs, &grant.legs[index + 1..]].concat();
        repair.deferred.iter_mut().for_each(|(leg_index, _)| *leg_index = index);
        Some(repair)
    })
}

/// Returns the only leg of `grant` to the `claimed` routes, if those give it a better state. They fit
/// together, but maybe not beside the present ones. After `wait_ns` of [`LINK_OUTAGE_TIMEOUT_NS`], the
/// result then drops all present routes but one that works and that `allows_reduction`, and defers the others.
pub(super) fn find_claimed_repair(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    claimed: &[Route],
    wait_ns: u64,
    allows_reduction: impl Fn([&Leg; 2]) -> bool,
) -> Option<Repair> {
    let (network, spec, leg) = (ledger.network(), &grant.spec, &grant.legs[0]);
    let is_live = |route: &Route| outages.is_route_live(network, route);
    let assess = |leg: &Leg| assess_leg(network, spec.source, spec.protection, leg, is_live).state;
    let create_leg = |routes: &[&Route]| Leg {
        destination: leg.destination,
        routes: routes.iter().copied().cloned().collect(),
    };
    let is_usable = |route: &&Route| outages.is_route_usable(network, spec, leg, route);
    let target = Vec::from_iter(claimed.iter().filter(is_usable));
    let restored = Grant { legs: vec![create_leg(&target)], ..grant.clone() };
    if assess(&restored.legs[0]) >= assess(leg) || check_bound(network, &restored).is_err() {
        return None;
    }
    // Returns the repair that leaves the leg with `routes`, if `deferred` fits after its hold time.
    let create_repair = |routes: &[&Route], deferred: &[&Route]| {
        let added = subtract_multiset(routes.iter().copied(), &leg.routes);
        let removed = subtract_multiset(&leg.routes, routes.iter().copied());
        let mut links = ledger.clone();
        links.book_routes(spec, added.iter().copied(), Purpose::Restoration).ok()?;
        links.release_routes(spec, removed.iter().copied());
        links.book_routes(spec, deferred.iter().copied(), Purpose::Restoration).ok()?;
        let next = create_leg(routes);
        let is_allowed =
            (deferred.is_empty() || !removed.is_empty()) && allows_reduction([leg, &next]);
        is_allowed.then(|| Repair {
            legs: vec![next],
            added: added.into_iter().cloned().collect(),
            removed: removed.into_iter().cloned().collect(),
            deferred: deferred.iter().map(|&route| (0, route.clone())).collect(),
            settle_ns: 0,
        })
    };
    let keep_claimed_route = |&route: &&Route| {
        create_repair(&[route], &subtract_multiset(target.iter().copied(), [route]))
    };
    let keep_other_route =
        |route: &Route| target.iter().find_map(|&next| create_repair(&[route], &[next]));
    create_repair(&target, &[]).or_else(|| {
        // An ingress that is out of service cannot confirm that it has stopped.
        let may_drop = wait_ns >= LINK_OUTAGE_TIMEOUT_NS
            && leg.routes.iter().all(|route| !outages.relays.contains(&route.ingress));
        let mut others =
            leg.routes.iter().filter(|route| is_live(route) && !target.contains(route));
        may_drop.then(|| {
            (target.iter().find_map(keep_claimed_route))
                .or_else(|| others.find_map(keep_other_route))
        })?
    })
}

/// Drops every route of the only leg of `grant`, if the `claimed` ones then fit and protect it. This last
/// resort interrupts the flow for a hold time, so none of their links may be flapping.
pub(super) fn find_interrupting_repair(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    claimed: &[Route],
    wait_ns: u64,
) -> Option<Repair> {
    let (network, spec, leg) = (ledger.network(), &grant.spec, &grant.legs[0]);
    let mut hops = claimed.iter().flat_map(Route::iter_hops);
    if wait_ns < LINK_OUTAGE_TIMEOUT_NS
        || leg.routes.is_empty()
        || leg.routes.iter().any(|route| outages.relays.contains(&route.ingress))
        || hops.any(|hop| outages.flapping_directions.contains(&hop.direction))
    {
        return None;
    }
    let empty = Grant { legs: vec![Leg { routes: Vec::new(), ..leg.clone() }], ..grant.clone() };
    let mut after_hold = ledger.clone();
    after_hold.release_routes(spec, &leg.routes);
    let restored = find_complete_return(&after_hold, outages, &empty, claimed)?;
    let deferred = restored.added.into_iter().map(|route| (0, route)).collect();
    let is_protected = assess_leg(network, spec.source, spec.protection, leg, |_| true).state
        == FlowState::Protected;
    (!is_protected).then(|| Repair {
        legs: empty.legs,
        removed: leg.routes.clone(),
        deferred,
        ..Repair::default()
    })
}

/// Gives the only leg of `grant` the `claimed` routes, if it has none and those protect it.
pub(super) fn find_complete_return(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    claimed: &[Route],
) -> Option<Repair> {
    let spec = &grant.spec;
    let repair = grant.legs[0]
        .routes
        .is_empty()
        .then(|| find_claimed_repair(ledger, outages, grant, claimed, 0, |_| true))??;
    let health =
        assess_leg(ledger.network(), spec.source, spec.protection, &repair.legs[0], |_| true);
    (health.state == FlowState::Protected).then_some(repair)
}

/// Returns whether `repair` gives a single route to a leg that waits for its claimed ones after
/// [`find_interrupting_repair`]. That route could block them again, and so repeat the interruption.
pub(super) fn obstructs_return(
    ledger: &Ledger,
    outages: &Outages,
    flow: FlowId,
    repair: &Repair,
) -> bool {
    repair.legs.iter().enumerate().any(|(index, leg)| {
        let mut claimed = ledger.get_claimed_routes(flow, index).iter();
        leg.routes.len() == 1
            && ledger.is_leg_returning(flow, index)
            && claimed.all(|route| outages.is_route_live(ledger.network(), route))
    })
}
