//! Drops the routes whose capacity a replacement needs. Other failed routes stay booked, so
//! that they deliver again as soon as their links return.

use flatwire_admission::{Ledger, Outages, Purpose, Repair, find_repair, needs_repair};
use flatwire_model::{AdminState, FlowState, Grant, Hop, Leg, NS_PER_S, Route, assess_leg};

use crate::ledger::subtract_multiset;

/// How long a leg with no route in service keeps one through an unreachable relay, which may only
/// have stalled.
const RELAY_OUTAGE_TIMEOUT_NS: u64 = NS_PER_S;
/// How long a leg keeps a route whose links may only be flapping.
pub(super) const LINK_OUTAGE_TIMEOUT_NS: u64 = 2 * NS_PER_S;

/// Returns a repair that drops routes of each leg of `grant` whose replacement fits after their hold
/// time. `wait_ns` is the time for which no replacement has fitted. A flow that `has_deferred_routes`
/// waits for those before it drops a working route. `allows_reduction` takes a leg and its reduction to one route.
pub(super) fn find_release(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    wait_ns: u64,
    has_deferred_routes: bool,
    allows_reduction: impl Fn([&Leg; 2]) -> bool,
) -> Option<Repair> {
    let (mut release, mut after_hold) = (Repair::default(), ledger.clone());
    let may_drop_live_route = wait_ns >= LINK_OUTAGE_TIMEOUT_NS && !has_deferred_routes;
    for (leg_index, leg) in grant.legs.iter().enumerate() {
        let single = Grant { legs: vec![leg.clone()], ..grant.clone() };
        let found = needs_repair(ledger.network(), outages, &single).then(|| {
            drop_failed_routes(&after_hold, outages, &single, wait_ns).or_else(|| {
                may_drop_live_route
                    .then(|| drop_live_route(&after_hold, outages, &single, &allows_reduction))?
            })
        });
        let Some(Repair { legs, added, removed, deferred, .. }) = found.flatten() else {
            release.legs.push(leg.clone());
            continue;
        };
        after_hold.release_routes(&grant.spec, &removed);
        let deferred = Vec::from_iter(deferred.into_iter().map(|(_, route)| route));
        after_hold.overbook_routes(&grant.spec, added.iter().chain(&deferred)).ok()?;
        release.legs.extend(legs);
        release.added.extend(added);
        release.removed.extend(removed);
        release.deferred.extend(deferred.into_iter().map(|route| (leg_index, route)));
    }
    (!release.removed.is_empty()).then_some(release)
}

/// Reduces the only leg of the degraded `grant` to one working route, if the capacity of the others
/// then lets it regain protection. That route is a new one if no partner fits beside the present ones.
fn drop_live_route(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    allows_reduction: impl Fn([&Leg; 2]) -> bool,
) -> Option<Repair> {
    let (network, spec, leg) = (ledger.network(), &grant.spec, &grant.legs[0]);
    let is_live = |route: &Route| outages.is_route_live(network, route);
    let assess = |leg: &Leg| assess_leg(network, spec.source, spec.protection, leg, is_live);
    let health = assess(leg);
    // An ingress that is out of service cannot confirm that it has stopped.
    if health.state != FlowState::Degraded
        || leg.routes.iter().any(|route| outages.relays.contains(&route.ingress))
    {
        return None;
    }
    let create_grant =
        |routes| Grant { legs: vec![Leg { routes, ..leg.clone() }], ..grant.clone() };
    let mut vacated = ledger.clone();
    vacated.release_routes(spec, &leg.routes);
    let pair = find_repair(&vacated, outages, &create_grant(Vec::new()))?.added;
    leg.routes.iter().filter(|route| is_live(route)).chain(&pair).find_map(|route| {
        let (reduced, mut after_hold) = (create_grant(vec![route.clone()]), vacated.clone());
        let added = Vec::from_iter((!leg.routes.contains(route)).then(|| route.clone()));
        ledger.clone().book_routes(spec, &added, Purpose::Restoration).ok()?;
        after_hold.overbook_routes(spec, [route]).ok()?;
        let Repair { legs, added: deferred, .. } = find_repair(&after_hold, outages, &reduced)?;
        let restored = assess(&legs[0]);
        let is_better = restored.state < health.state
            || restored.tolerance.protection > health.tolerance.protection;
        let removed = subtract_multiset(&leg.routes, [route]).into_iter().cloned().collect();
        let deferred = deferred.into_iter().map(|route| (0, route)).collect();
        (is_better && allows_reduction([leg, &reduced.legs[0]])).then_some(Repair {
            legs: reduced.legs,
            added,
            removed,
            deferred,
            settle_ns: 0,
        })
    })
}

/// Drops the failed and standby routes of the only leg of `grant`, if a replacement then fits.
fn drop_failed_routes(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    wait_ns: u64,
) -> Option<Repair> {
    let network = ledger.network();
    let is_unreachable = |hop: &Hop| outages.relays.contains(&network.get_receiver(hop.direction));
    let is_removed = |hop: &Hop| network.get_link(hop.direction).state == AdminState::Removed;
    let has_timed_out = |route: &Route, has_live_route: bool| {
        if route.iter_hops().any(is_removed) {
            true
        } else if route.iter_hops().any(is_unreachable) {
            has_live_route || wait_ns >= RELAY_OUTAGE_TIMEOUT_NS
        } else {
            wait_ns >= LINK_OUTAGE_TIMEOUT_NS
        }
    };
    let mut release = Repair { legs: grant.legs.clone(), ..Repair::default() };
    for leg in &mut release.legs {
        let live_index = leg.routes.iter().position(|route| outages.is_route_live(network, route));
        let has_live_route = live_index.is_some();
        // Standby routes yield their capacity, except the first in service if no other route is.
        if let Some(index @ 2..) = live_index {
            leg.routes.swap(0, index);
            release.removed.extend(leg.routes.drain(1..));
        } else if leg.routes.len() > 2 {
            release.removed.extend(leg.routes.drain(2..));
        }
        release.removed.extend(leg.routes.extract_if(.., |route| {
            // An ingress that is out of service cannot confirm that it has stopped.
            !outages.is_route_live(network, route)
                && !outages.relays.contains(&route.ingress)
                && has_timed_out(route, has_live_route)
        }));
    }
    if release.removed.is_empty() {
        return None;
    }
    let mut after_hold = ledger.clone();
    after_hold.release_routes(&grant.spec, &release.removed);
    let replacements = find_repair(&after_hold, outages, grant)?.added;
    release.deferred = replacements.into_iter().map(|route| (0, route)).collect();
    Some(release)
}

#[cfg(test)]
mod tests {
    use flatwire_admission::find_placement;
    use flatwire_model::{FlowId, FlowSpec, Protection};

    use super::super::job::tests::create_mesh;
    use super::*;

    /// Returns the first whole second at which a failed route of two hops is dropped.
    fn find_drop_time_s(protection: Protection, is_relay_unreachable: bool) -> Option<u64> {
        let (network, spec) = create_mesh();
        let spec = FlowSpec { protection, ..spec };
        let mut ledger = Ledger::new(network.clone());
        // The first link joins the two home relays.
        let mut outages = Outages::default();
        outages.directions.extend(network.iter_directions().take(2));
        let placement = find_placement(&ledger, &outages, &spec).unwrap();
        ledger.book_routes(&spec, placement.iter_routes(), Purpose::Setup).unwrap();
        let direction = placement.legs[0].routes[0].paths[0].hops[0].direction;
        outages.directions.insert(direction);
        outages.relays.extend(is_relay_unreachable.then(|| network.get_receiver(direction)));
        let grant = placement.into_grant(FlowId(1), String::new(), spec);
        (0..60).find(|wait_s| {
            find_release(&ledger, &outages, &grant, wait_s * NS_PER_S, false, |_| true).is_some()
        })
    }

    #[test]
    fn standby_route_is_dropped_unless_no_other_route_is_in_service() {
        let (network, spec) = create_mesh();
        let (mut ledger, idle) = (Ledger::new(network), Outages::default());
        let placement = find_placement(&ledger, &idle, &spec).unwrap();
        let mut grant = placement.into_grant(FlowId(1), String::new(), spec);
        let pair = grant.legs[0].routes.clone();
        ledger.book_routes(&grant.spec, pair.iter().chain(&pair), Purpose::Setup).unwrap();
        let list_remaining_routes = |grant: &Grant, failed: &Route| {
            let directions = failed.iter_hops().map(|hop| hop.direction).collect();
            let outages = Outages { directions, ..Outages::default() };
            find_release(&ledger, &outages, grant, 0, false, |_| true)
                .unwrap()
                .legs
                .remove(0)
                .routes
        };
        grant.legs[0].routes.push(pair[1].clone());
        assert_eq!(list_remaining_routes(&grant, &pair[1]), pair);
        grant.legs[0].routes[1] = pair[0].clone();
        assert_eq!(list_remaining_routes(&grant, &pair[0]), pair[1..]);
    }

    #[test]
    fn route_that_may_still_deliver_is_dropped_late() {
        assert_eq!(find_drop_time_s(Protection::Full, true), Some(0));
        assert_eq!(find_drop_time_s(Protection::None, true), Some(1));
        assert_eq!(find_drop_time_s(Protection::Full, false), Some(2));
        assert_eq!(find_drop_time_s(Protection::None, false), Some(2));
    }
}
