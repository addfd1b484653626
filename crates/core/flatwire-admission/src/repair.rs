//! Replaces the routes of an admitted flow that failed or must be vacated, within its bound.

pub(crate) mod client_homes;
pub(crate) mod home_move;
mod third_route;

use flatwire_model::{
    AdminState, Grant, Leg, Network, Protection, RelayId, Route, compute_pair_protection,
    iter_route_relays,
};
use serde::{Deserialize, Serialize};

use self::client_homes::{ClientHomes, get_ends, is_route_working, list_ends};
use self::third_route::{
    find_third_route, has_other_ends, is_third_route_outdated, revise_third_route, uses_four_homes,
};
use crate::bound::{check_changed_bound, compute_route_uncertainty_ns};
use crate::ledger::Ledger;
use crate::link::Share;
use crate::search::routes::RouteRequest;
use crate::search::terminals::Terminals;
use crate::search::view::View;
use crate::standby::select_standby_routes;
use crate::topology::Outages;

/// New legs for an admitted flow. Book `added`, install `legs`, and release `removed` after its
/// hold time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repair {
    /// All legs of the flow. A kept route has the same index as before, unless its leg has or
    /// had a standby route.
    pub legs: Vec<Leg>,
    /// The routes that `legs` has and the grant had not.
    pub added: Vec<Route>,
    /// The routes that the grant had and `legs` has not.
    pub removed: Vec<Route>,
    /// The routes that a further repair can add once `removed` is released, each after the index of its leg.
    pub deferred: Vec<(usize, Route)>,
    /// Least time from this repair's installation at the ingress to the flow's next repair. It is
    /// nonzero if budgets were cut, since messages under the old budgets are that much slower.
    pub settle_ns: u64,
}

impl Repair {
    /// Iterates over the routes of `deferred`.
    pub fn iter_deferred_routes(&self) -> impl Iterator<Item = &Route> {
        self.deferred.iter().map(|(_, route)| route)
    }
}

/// The routes of one leg, checked against the outages and the operator's intent.
struct LegHealth<'a> {
    /// The routes that need no replacement.
    kept: Vec<&'a Route>,
    /// The routes that still deliver, kept or not.
    live: Vec<&'a Route>,
    required_count: usize,
    /// Whether two routes work and need not be vacated, though they may not protect each other.
    has_usable_pair: bool,
    /// See [`find_third_route`].
    third_route: Option<&'a Route>,
    /// Whether the leg has over two routes, of which one is no kept, standby or third route.
    has_surplus_route: bool,
    /// Whether the pair needs no repair, and [`is_third_route_outdated`].
    has_outdated_third_route: bool,
}

impl<'a> LegHealth<'a> {
    fn new(network: &Network, outages: &Outages, grant: &Grant, leg: &'a Leg) -> Self {
        let spec = &grant.spec;
        let sources = outages.select_home_relays(network, spec.source, spec.protection);
        let targets = outages.select_home_relays(network, leg.destination, spec.protection);
        let endpoints = [spec.source, leg.destination];
        let live = Vec::from_iter(
            leg.routes.iter().filter(|route| is_route_working(network, outages, spec, leg, route)),
        );
        let usable = live.iter().copied().filter(|route| {
            sources.contains(&route.ingress)
                && targets.contains(&route.egress)
                && !is_route_draining(network, route)
        });
        // Routes share a home relay only while the endpoint's other one is out of service.
        let shares_risk = |first: &Route, second: &Route| {
            let is_shared_home = |&home: &RelayId| {
                sources != [home]
                    && targets != [home]
                    && [first, second]
                        .iter()
                        .all(|route| iter_route_relays(network, route).any(|id| id == home))
            };
            sources.iter().chain(&targets).any(is_shared_home)
                || (sources.len() > 1 && first.ingress == second.ingress)
                || (targets.len() > 1 && first.egress == second.egress)
                || compute_pair_protection(network, endpoints, [first, second]) < spec.protection
        };
        let pair = usable.clone().enumerate().find_map(|(index, first)| {
            let mut partners = usable.clone().skip(index + 1);
            Some(vec![first, partners.find(|second| !shares_risk(first, second))?])
        });
        // The other homes may be new, and have no client yet.
        let kept = pair.unwrap_or_else(|| {
            let has_later_home = |route: &&Route| !joins_first_homes(network, grant, leg, route);
            Vec::from_iter(usable.clone().min_by_key(has_later_home))
        });
        let has_usable_pair = kept.len() >= 2 || usable.count() >= 2;
        let third_route =
            find_third_route(network, grant, leg).filter(|route| !kept.contains(route));
        let has_surplus_route = leg.routes.len() > 2
            && leg.routes.len()
                > kept.len()
                    + usize::from(third_route.is_some())
                    + select_standby_routes(network, outages, grant, leg, &kept).len();
        let is_local = sources.len() == 1 && sources == targets;
        let required_count = if is_local || spec.protection == Protection::None { 1 } else { 2 };
        let has_outdated_third_route = kept.len() == 2
            && !has_surplus_route
            && is_third_route_outdated(network, grant, leg, third_route);
        Self {
            kept,
            live,
            required_count,
            has_usable_pair,
            third_route,
            has_surplus_route,
            has_outdated_third_route,
        }
    }

    fn is_complete(&self) -> bool {
        self.kept.len() >= self.required_count
            && !self.has_surplus_route
            && !self.has_outdated_third_route
    }
}

fn joins_first_homes(network: &Network, grant: &Grant, leg: &Leg, route: &Route) -> bool {
    let get_first_home = |endpoint| network.get_endpoint(endpoint).home_relays.first().copied();
    [grant.spec.source, leg.destination].map(get_first_home)
        == [route.ingress, route.egress].map(Some)
}

pub(crate) fn is_route_draining(network: &Network, route: &Route) -> bool {
    route.iter_hops().any(|hop| {
        let id = network.get_receiver(hop.direction);
        let relay = network.get_relay(id);
        network.get_link(hop.direction).state != AdminState::Active
            || (id != route.egress && !(relay.transit && relay.state == AdminState::Active))
    })
}

/// Returns whether a route of `grant` has failed, uses something that is draining, shares a
/// home relay although the endpoint's other one is back in service, or lacks the requested protection.
/// A standby route needs no repair until its home relay is back in service.
pub fn needs_repair(network: &Network, outages: &Outages, grant: &Grant) -> bool {
    grant.legs.iter().any(|leg| !LegHealth::new(network, outages, grant, leg).is_complete())
}

/// Returns whether a repair of `grant` may remove a working route, if its [`ClientHomes`] allow that.
pub fn needs_client_homes(network: &Network, outages: &Outages, grant: &Grant) -> bool {
    let is_dual_homed = |endpoint| network.get_endpoint(endpoint).home_relays.len() > 1;
    grant.legs.iter().any(|leg| {
        let min_live_count = match grant.spec.protection {
            Protection::None => 1,
            _ if leg.routes.len() > 2 => 2,
            // A pair joins all homes of one end to the other's only one. `keep_ends` covers a pair of four homes.
            _ if !is_dual_homed(grant.spec.source)
                || !is_dual_homed(leg.destination)
                || uses_four_homes(&leg.routes) =>
            {
                return false;
            }
            _ => 2,
        };
        let health = LegHealth::new(network, outages, grant, leg);
        !health.is_complete() && health.live.len() >= min_live_count
    })
}

/// Finds replacement routes for as many legs of `grant` as the ledger has capacity for. Returns `None`
/// if nothing can be improved. The result may be partial, or only prepare
/// the live routes for a much longer partner, so [`needs_repair`] can remain true.
pub fn find_repair(ledger: &Ledger, outages: &Outages, grant: &Grant) -> Option<Repair> {
    find_repair_for_clients(ledger, outages, grant, &ClientHomes::Unknown, true)
}

/// Like [`find_repair`], but a working route can leave the homes that `clients` do not need. Without
/// `may_use_reserve`, the reserved share of each link stays free.
pub fn find_repair_for_clients(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    clients: &ClientHomes,
    may_use_reserve: bool,
) -> Option<Repair> {
    let share = if may_use_reserve { Share::Whole } else { Share::Unreserved };
    search_repair(View::for_repair(ledger, outages, share, grant), grant, clients)
}

/// Finds a repair of `grant` on idle links. Without one, no release of capacity can help it.
pub fn find_idle_repair(ledger: &Ledger, outages: &Outages, grant: &Grant) -> Option<Repair> {
    let view = View::new(ledger, outages, Share::Whole).to_idle();
    search_repair(view, grant, &ClientHomes::UNRESTRICTED)
}

fn search_repair(mut view: View, grant: &Grant, clients: &ClientHomes) -> Option<Repair> {
    let spec = &grant.spec;
    let mut repair = Repair::default();
    let mut viewed_count = 0;
    for leg in &grant.legs {
        let mut health = LegHealth::new(&view.topology.network, view.outages, grant, leg);
        if health.is_complete() {
            repair.legs.push(leg.clone());
            continue;
        }
        let needed_route = health.live.iter().copied().find(|route| {
            spec.protection != Protection::None
                && *clients != ClientHomes::Unknown
                && clients.may_need_route(spec, leg, route)
        });
        health.third_route = needed_route.or(health.third_route);
        view.add_routes(spec, &repair.added[viewed_count..]);
        viewed_count = repair.added.len();
        // A second search by price makes a repair about 40% slower (journal/choosing-schedules.md).
        let request = RouteRequest {
            compares_prices: false,
            ..RouteRequest::new(&view, spec, leg.destination)
        };
        let search = |request| append_repaired_leg(&view, request, grant, leg, &health, &repair);
        let has_relay_time = |repair: &Repair| view.has_relay_time(spec, repair);
        let extended = if health.has_outdated_third_route {
            revise_third_route(&view, grant, leg, clients, &repair).filter(has_relay_time)
        } else if spec.protection == Protection::None {
            let Terminals { sources, targets, .. } = &request.terminals;
            let mut ends = list_ends(&view.topology.network, view.outages, spec, leg);
            if let Some(route) = health.live.first() {
                // A working route gives way only to one that uses less of what is draining.
                let count_draining = |(ingress, egress)| {
                    usize::from(!sources.contains(&ingress))
                        + usize::from(!targets.contains(&egress))
                };
                let must_move = is_route_draining(&view.topology.network, route);
                ends.retain(|&ends| {
                    clients.allows_move(spec, leg, route, ends)
                        && (must_move || count_draining(ends) < count_draining(get_ends(route)))
                });
                ends.sort_by_key(|&ends| count_draining(ends));
            }
            let requests =
                ends.into_iter().map(|(ingress, egress)| request.with_ends(ingress, egress));
            requests.filter_map(search).find(has_relay_time)
        } else {
            match search(request.clone()) {
                Some(extended) if has_relay_time(&extended) => Some(extended),
                // One route may still fit between other home relays.
                Some(_) if health.live.is_empty() => {
                    iter_single_requests(&request).filter_map(search).find(has_relay_time)
                }
                _ => None,
            }
        };
        let is_serving = |route: &Route| clients.allows_ends(spec, leg, get_ends(route));
        let serves_clients = |extended: &Repair| {
            !health.live.iter().copied().any(is_serving)
                || extended.legs.last().is_some_and(|leg| leg.routes.iter().any(is_serving))
        };
        match extended.filter(serves_clients) {
            Some(extended) => repair = extended,
            None => repair.legs.push(leg.clone()),
        }
    }
    (!repair.added.is_empty() || !repair.removed.is_empty()).then_some(repair)
}

/// Iterates over requests for one route between each pair of the home relays of `request`.
fn iter_single_requests(request: &RouteRequest) -> impl Iterator<Item = RouteRequest> {
    let Terminals { sources, targets, .. } = &request.terminals;
    let single = RouteRequest { route_count: 1, ..request.clone() };
    let ends =
        sources.iter().flat_map(|&source| targets.iter().map(move |&target| (source, target)));
    ends.map(move |(ingress, egress)| single.with_ends(ingress, egress))
}

/// Returns `earlier`, the repair of the preceding legs, with the repair of `old_leg`. `view` has the
/// routes that `earlier` adds.
fn append_repaired_leg<'a>(
    view: &View,
    request: RouteRequest,
    grant: &Grant,
    old_leg: &'a Leg,
    health: &LegHealth<'a>,
    earlier: &Repair,
) -> Option<Repair> {
    let mut settle_ns = earlier.settle_ns;
    let found = if health.kept.len() >= health.required_count {
        Some((health.kept.clone(), Vec::new()))
    } else {
        find_replacements(view, request, old_leg, health, &mut settle_ns)
    };
    // A resumed standby route that has no partner may hold the capacity that one needs.
    let drop_standby_routes = || {
        let pair = Vec::from_iter(old_leg.routes.iter().take(2));
        (health.live.len() > 2 && health.live.starts_with(&pair)).then_some((pair, Vec::new()))
    };
    let (mut kept, added) = found.or_else(drop_standby_routes)?;
    let stays_beside_pair = added.len() == 2 && kept.len() == 1 && kept == health.kept;
    let third_route = if stays_beside_pair { kept.pop() } else { health.third_route };
    let mut repair = Repair { settle_ns, ..earlier.clone() };
    let mut replacements = added.iter().cloned();
    let replace_route = |route: &Route| match kept.iter().position(|kept| *kept == route) {
        Some(index) => Some(kept.remove(index).clone()),
        None => {
            repair.removed.push(route.clone());
            replacements.next()
        }
    };
    let routes = old_leg.routes.iter().filter_map(replace_route).collect();
    let mut leg = Leg { destination: old_leg.destination, routes };
    leg.routes.extend(replacements);
    repair.added.extend(added);
    if let Some(route) = third_route.filter(|route| has_other_ends(&leg.routes, route))
        && keeps_bound_with_route(&view.topology.network, grant, &leg, route)
        && let Some(index) = repair.removed.iter().rposition(|removed| removed == route)
    {
        leg.routes.push(repair.removed.remove(index));
    }
    for route in append_standby_routes(view, grant, old_leg, &mut leg, &mut repair.removed) {
        let mut view = view.clone();
        view.add_routes(&grant.spec, &repair.added[earlier.added.len()..]);
        repair.added.extend(append_refitted_route(&view, grant, route, &mut leg));
    }
    repair.legs.push(leg);
    Some(repair)
}

/// Moves the standby routes of `old_leg` from `removed` to the end of `leg`, if the bound holds for
/// all routes together. Any other failed route stays dropped, also without a replacement. Returns
/// the standby routes for which the bound does not hold.
fn append_standby_routes<'a>(
    view: &View,
    grant: &Grant,
    old_leg: &'a Leg,
    leg: &mut Leg,
    removed: &mut Vec<Route>,
) -> Vec<&'a Route> {
    let mut slow_routes = Vec::new();
    let (network, working) = (&view.topology.network, Vec::from_iter(&leg.routes));
    for route in select_standby_routes(network, view.outages, grant, old_leg, &working) {
        // The first two routes of a leg always protect each other.
        if let [only] = &leg.routes[..]
            && compute_pair_protection(network, [grant.spec.source, leg.destination], [only, route])
                < grant.spec.protection
        {
            continue;
        }
        let Some(index) = removed.iter().rposition(|removed| removed == route) else { continue };
        if keeps_bound_with_route(network, grant, leg, route) {
            leg.routes.push(removed.remove(index));
        } else if leg.routes.len() >= 2 && route.paths.len() == 1 {
            slow_routes.push(route);
        }
    }
    slow_routes
}

fn keeps_bound_with_route(network: &Network, grant: &Grant, leg: &Leg, route: &Route) -> bool {
    let mut extended = leg.clone();
    extended.routes.push(route.clone());
    let next = Grant { legs: vec![extended], ..grant.clone() };
    check_changed_bound((network, grant), (network, &next)).is_ok()
}

/// Appends the standby `route` to `leg` with budgets that allow for the age uncertainty of the other
/// routes, if they fit, and returns it.
fn append_refitted_route(
    view: &View,
    grant: &Grant,
    route: &Route,
    leg: &mut Leg,
) -> Option<Route> {
    let network = &view.topology.network;
    let mut request = RouteRequest::new(view, &grant.spec, leg.destination);
    leg.routes.iter().for_each(|other| request.allow_for_route(view, other));
    let refitted = request.refit_routes(view, [route])?.pop()?;
    keeps_bound_with_route(network, grant, leg, &refitted).then(|| {
        leg.routes.push(refitted.clone());
        refitted
    })
}

/// Returns the routes of `leg` that stay, and those to add.
///
/// Messages in flight on a live route are resequenced with those on the new routes, so its bound
/// must allow for their age uncertainty. If it does not, the live routes get smaller budgets first.
fn find_replacements<'a>(
    view: &View,
    mut request: RouteRequest,
    leg: &'a Leg,
    health: &LegHealth<'a>,
    settle_ns: &mut u64,
) -> Option<(Vec<&'a Route>, Vec<Route>)> {
    for route in &health.live {
        request.allow_for_route(view, route);
    }
    let mut unlimited = RouteRequest { max_uncertainty_ns: u64::MAX, ..request.clone() };
    let found = find_new_routes(view, &unlimited, health)?;
    let uncertainty_ns = (found.1.iter())
        .map(|route| compute_route_uncertainty_ns(&view.topology.network, route))
        .fold(0, u64::max);
    if uncertainty_ns <= request.max_uncertainty_ns {
        return Some(found);
    }

    unlimited.other_uncertainty_ns = uncertainty_ns.max(request.other_uncertainty_ns);
    let Some(tightened) = unlimited.refit_routes(view, health.live.iter().copied()) else {
        return find_new_routes(view, &request, health);
    };
    *settle_ns = (uncertainty_ns - request.max_uncertainty_ns).max(*settle_ns);
    Some((leg.routes.iter().filter(|route| !health.live.contains(route)).collect(), tightened))
}

/// Tries a partner for the kept route, then a new pair, then one route for a leg that is down. If the
/// topology has no pair with the ends of the kept route, that stays beside the new pair.
fn find_new_routes<'a>(
    view: &View,
    request: &RouteRequest,
    health: &LegHealth<'a>,
) -> Option<(Vec<&'a Route>, Vec<Route>)> {
    let mut single = RouteRequest { route_count: 1, ..request.clone() };
    if let Some(&kept) = health.kept.first() {
        single.exclude_route(view, kept);
        if let Some(partner) = single.find_routes(view) {
            return Some((vec![kept], partner));
        }
        // A split pair would almost never fit here, and doubles the cost of a failure.
        let pair = request.find_unsplit_routes(view)?.routes;
        if health.has_usable_pair && health.third_route.is_none() && has_other_ends(&pair, kept) {
            let ends = (kept.ingress, kept.egress);
            if let Some(pair) = find_pair_with_ends(view, request, ends) {
                return Some((Vec::new(), pair));
            }
            let no_outages = Outages::default();
            let mut ideal = view.to_idle();
            ideal.outages = &no_outages;
            if single.find_unsplit_routes(&ideal).is_none()
                && find_pair_with_ends(&ideal, request, ends).is_none()
            {
                return Some((vec![kept], pair));
            }
        }
        return Some((Vec::new(), keep_ends(view, request, health, pair)?));
    }
    let accepts_single = health.live.is_empty() && request.route_count > 1;
    let routes = request
        .find_routes(view)
        .or_else(|| accepts_single.then(|| single.find_routes(view))?)?;
    Some((Vec::new(), keep_ends(view, request, health, routes)?))
}

/// Returns `routes`, which replace all those of a leg, or else a pair that joins two home relays as a
/// working route does, since clients may be attached only there. Only a leg that has lost a route
/// accepts other ends.
fn keep_ends(
    view: &View,
    request: &RouteRequest,
    health: &LegHealth,
    routes: Vec<Route>,
) -> Option<Vec<Route>> {
    let Terminals { sources, targets, .. } = &request.terminals;
    let ends = health.live.iter().copied().map(get_ends);
    let ends = Vec::from_iter(ends.filter(|(a, b)| sources.contains(a) && targets.contains(b)));
    if routes.len() < 2
        || ends.is_empty()
        || routes.iter().any(|route| ends.contains(&get_ends(route)))
    {
        return Some(routes);
    }
    let pair = ends.iter().find_map(|&ends| find_pair_with_ends(view, request, ends));
    pair.or((health.live.len() < 2).then_some(routes))
}

/// Finds a pair whose first route joins `ingress` and `egress`.
fn find_pair_with_ends(
    view: &View,
    request: &RouteRequest,
    (ingress, egress): (RelayId, RelayId),
) -> Option<Vec<Route>> {
    let mut partner = RouteRequest { route_count: 1, ..request.clone() };
    let first = request.with_ends(ingress, egress).find_unsplit_routes(view)?.routes;
    partner.exclude_route(view, &first[0]);
    request.refit_routes(view, first.iter().chain(&partner.find_unsplit_routes(view)?.routes))
}
