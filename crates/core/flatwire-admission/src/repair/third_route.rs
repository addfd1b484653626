//! The route that a protected leg has beside its pair, between two homes that the pair does not join.
//! It protects nothing, so it stays while it is out of service.

use flatwire_model::{AdminState, Grant, Leg, Network, Route, is_route_intact};

use super::client_homes::{ClientHomes, Ends, get_ends};
use super::{Repair, is_route_draining, joins_first_homes, keeps_bound_with_route};
use crate::bound::compute_route_uncertainty_ns;
use crate::search::routes::RouteRequest;
use crate::search::view::View;

/// Returns whether the first two of `routes` use two homes at each end.
pub(super) fn uses_four_homes(routes: &[Route]) -> bool {
    matches!(routes, [first, second, ..] if first.ingress != second.ingress && first.egress != second.egress)
}

/// Returns whether `pair` uses two homes at each end, and `route` joins two that the pair does not.
pub(super) fn has_other_ends(pair: &[Route], route: &Route) -> bool {
    pair.len() == 2
        && uses_four_homes(pair)
        && pair.iter().all(|other| get_ends(other) != get_ends(route))
}

pub(super) fn find_third_route<'a>(
    network: &Network,
    grant: &Grant,
    leg: &'a Leg,
) -> Option<&'a Route> {
    let (route, pair) = leg.routes.split_last()?;
    (has_other_ends(pair, route)
        && is_route_intact(network, [grant.spec.source, leg.destination], route))
    .then_some(route)
}

/// Returns the two active homes of `leg` if one route of its pair starts at a draining home and the
/// other ends at one.
fn find_active_ends(network: &Network, leg: &Leg) -> Option<Ends> {
    use AdminState::{Active, Draining};
    let [first, second] = leg.routes.first_chunk()?;
    let get_states =
        |route: &Route| [route.ingress, route.egress].map(|relay| network.get_relay(relay).state);
    match [first, second].map(get_states) {
        [[Active, Draining], [Draining, Active]] => Some((first.ingress, second.egress)),
        [[Draining, Active], [Active, Draining]] => Some((second.ingress, first.egress)),
        _ => None,
    }
}

/// Returns the ends that the third route of `leg` has unless clients need `present`, which is its
/// present one. That between the first homes stays, since clients may not know the later ones.
fn select_ends(
    network: &Network,
    grant: &Grant,
    leg: &Leg,
    present: Option<&Route>,
) -> Option<Ends> {
    let lasting = present.filter(|route| joins_first_homes(network, grant, leg, route));
    find_active_ends(network, leg).or(lasting.map(get_ends))
}

/// Returns whether `present`, the third route of `leg` or none, must be added, replaced or removed.
pub(super) fn is_third_route_outdated(
    network: &Network,
    grant: &Grant,
    leg: &Leg,
    present: Option<&Route>,
) -> bool {
    leg.routes.len() == 2 + usize::from(present.is_some())
        && (select_ends(network, grant, leg, present) != present.map(get_ends)
            || present.is_some_and(|route| is_route_draining(network, route)))
}

/// Returns `earlier` with the repair of `leg`, whose pair works and whose third route is outdated.
pub(super) fn revise_third_route(
    view: &View,
    grant: &Grant,
    leg: &Leg,
    clients: &ClientHomes,
    earlier: &Repair,
) -> Option<Repair> {
    let (network, present) = (&view.topology.network, leg.routes.get(2));
    let is_draining = present.is_some_and(|route| is_route_draining(network, route));
    if let Some(route) = present.filter(|route| clients.may_need_route(&grant.spec, leg, route)) {
        return is_draining.then(|| set_third_route(view, grant, leg, get_ends(route), earlier))?;
    }
    let ends = select_ends(network, grant, leg, present);
    ends.and_then(|ends| set_third_route(view, grant, leg, ends, earlier)).or_else(|| {
        let mut repair = earlier.clone();
        repair.removed.push(present.filter(|_| is_draining || ends.is_none())?.clone());
        repair.legs.push(Leg { destination: leg.destination, routes: leg.routes[..2].to_vec() });
        Some(repair)
    })
}

/// Returns `earlier` with `leg`, in which a route between `ends` replaces all but the first two. If their
/// bound does not allow for its age uncertainty, the result only gives them smaller budgets.
pub(super) fn set_third_route(
    view: &View,
    grant: &Grant,
    leg: &Leg,
    (ingress, egress): Ends,
    earlier: &Repair,
) -> Option<Repair> {
    let (network, (pair, replaced)) = (&view.topology.network, leg.routes.split_at_checked(2)?);
    let single =
        RouteRequest { route_count: 1, ..RouteRequest::new(view, &grant.spec, leg.destination) };
    let mut request = single.with_ends(ingress, egress);
    leg.routes.iter().for_each(|route| request.allow_for_route(view, route));
    let mut repair = earlier.clone();
    let mut new_leg = Leg { destination: leg.destination, routes: pair.to_vec() };
    let search = |request: &RouteRequest| request.find_unsplit_routes(view)?.routes.pop();
    if let Some(route) = search(&request) {
        if !keeps_bound_with_route(network, grant, &new_leg, &route) {
            return None;
        }
        repair.removed.extend_from_slice(replaced);
        repair.added.push(route.clone());
        new_leg.routes.push(route);
    } else {
        let mut unlimited = RouteRequest { max_uncertainty_ns: u64::MAX, ..request.clone() };
        let uncertainty_ns = compute_route_uncertainty_ns(network, &search(&unlimited)?);
        let excess_ns =
            uncertainty_ns.checked_sub(request.max_uncertainty_ns).filter(|&ns| ns > 0)?;
        unlimited.other_uncertainty_ns = uncertainty_ns.max(request.other_uncertainty_ns);
        new_leg.routes = unlimited.refit_routes(view, &leg.routes)?;
        repair.settle_ns = repair.settle_ns.max(excess_ns);
        repair.removed.extend_from_slice(&leg.routes);
        repair.added.extend_from_slice(&new_leg.routes);
    }
    repair.legs.push(new_leg);
    Some(repair)
}
