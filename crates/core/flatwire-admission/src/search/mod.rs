//! Route search. It only reads the ledger, so many searches can share one snapshot.

mod astar;
pub(crate) mod budgets;
mod disjoint;
mod frontier;
pub(crate) mod paths;
mod refusal;
pub(crate) mod reuse;
pub(crate) mod routes;
mod split;
pub(crate) mod terminals;
pub(crate) mod view;
mod weights;

use flatwire_model::{
    DirectedLinkId, FlowId, FlowSpec, FlowState, Grant, Leg, Network, Protection, Refusal, RelayId,
    Route, assess_leg, iter_home_relays,
};
use serde::{Deserialize, Serialize};

use self::routes::RouteRequest;
use self::terminals::Terminals;
use self::view::View;

use crate::demand::Traffic;
use crate::ledger::{Ledger, Purpose};
use crate::link::Share;
use crate::repair::client_homes::{ClientHomes, SoleHome, get_ends, list_ends};
use crate::topology::Outages;
use crate::validation::validate_spec;

/// Most further searches of one request around directions that receipts fill.
const MAX_RECEIPT_DETOUR_COUNT: usize = 4;

/// The routes and bound found for a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The worst-case delay over all routes.
    pub bound_ns: u64,
    /// One for each destination.
    pub legs: Vec<Leg>,
}

impl Placement {
    /// Iterates over the routes of all legs.
    pub fn iter_routes(&self) -> impl Iterator<Item = &Route> {
        self.legs.iter().flat_map(|leg| &leg.routes)
    }

    /// Returns the first version of the flow's grant.
    pub fn into_grant(self, flow: FlowId, name: String, spec: FlowSpec) -> Grant {
        Grant { flow, version: 1, name, spec, bound_ns: self.bound_ns, legs: self.legs }
    }
}

/// Finds routes to all destinations of `spec` that [`Ledger::book_routes`] accepts on this ledger.
pub fn find_placement(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
) -> Result<Placement, Refusal> {
    find_placement_from(ledger, outages, spec, &ClientHomes::UNRESTRICTED)
}

/// Like [`find_placement`], but a flow without protection joins homes that `clients` reach.
pub fn find_placement_from(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
    clients: &ClientHomes,
) -> Result<Placement, Refusal> {
    place_flow(ledger, outages, spec, clients, RouteRequest::explain_refusal)
}

/// Like [`find_placement_from`], without the further searches for the cause of a refusal.
pub fn try_find_placement(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
    clients: &ClientHomes,
) -> Option<Placement> {
    let no_route = |_: &RouteRequest, _: &View| Refusal::NoRoute { protection: spec.protection };
    place_flow(ledger, outages, spec, clients, no_route).ok()
}

fn place_flow(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
    clients: &ClientHomes,
    explain: impl Fn(&RouteRequest, &View) -> Refusal,
) -> Result<Placement, Refusal> {
    validate_spec(ledger.network(), spec)?;
    check_homes(ledger.network(), outages, spec)?;
    for &endpoint in [&spec.source].into_iter().chain(&spec.destinations) {
        if let Some(home) = clients.find_sole_home(endpoint)
            && spec.protection == Protection::None
            && !outages
                .select_home_relays(ledger.network(), endpoint, spec.protection)
                .contains(&home)
        {
            let relay = ledger.network().get_relay(home).name.clone();
            return Err(Refusal::HomeUnavailable { relay, protection: spec.protection });
        }
    }
    let placement = search_legs(ledger, outages, spec, clients, explain)?;
    check_protection(ledger.network(), spec, &placement)?;
    match check_edge_loads(ledger, spec, &placement) {
        Ok(()) => Ok(placement),
        Err(refusal) => {
            find_receipt_detour(ledger, outages, spec, clients, placement).ok_or(refusal)
        }
    }
}

/// Searches again without the directions of `placement` that receipts fill, since a search sees only records.
/// If the flow's own receipts do not fit, it tries the other homes, whose receipts take other control routes.
fn find_receipt_detour(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
    clients: &ClientHomes,
    mut placement: Placement,
) -> Option<Placement> {
    let (mut avoided, mut other_homes) = (outages.clone(), None);
    let mut selected = clients.clone();
    for _ in 0..MAX_RECEIPT_DETOUR_COUNT {
        let routes = Vec::from_iter(placement.iter_routes());
        let direction = ledger.find_receipt_bottleneck(spec, &routes)?;
        if routes.iter().flat_map(|route| route.iter_hops()).any(|hop| hop.direction == direction) {
            avoided.directions.insert(direction);
        } else {
            let list_homes =
                || list_other_homes(ledger, outages, spec, clients, &placement, direction);
            selected = other_homes.get_or_insert_with(list_homes).pop()?;
        }
        placement = search_legs(ledger, &avoided, spec, &selected, |_, _| ()).ok()?;
        check_protection(ledger.network(), spec, &placement).ok()?;
        if check_edge_loads(ledger, spec, &placement).is_ok() {
            return Some(placement);
        }
    }
    None
}

/// Lists `clients` restricted to each pair of homes whose receipts avoid `direction`, for the first leg
/// of an unprotected `placement` whose receipts cross it.
fn list_other_homes(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
    clients: &ClientHomes,
    placement: &Placement,
    direction: DirectedLinkId,
) -> Vec<ClientHomes> {
    let network = ledger.network();
    let crosses_direction = |(ingress, egress)| {
        ledger.receipt_loads.list_directions(network, [egress, ingress]).contains(&direction)
    };
    let leg =
        placement.legs.iter().find(|leg| leg.routes.iter().map(get_ends).any(crosses_direction));
    let (Some(leg), ClientHomes::Known(homes), Protection::None) = (leg, clients, spec.protection)
    else {
        return Vec::new();
    };
    let is_allowed = |&ends: &_| clients.allows_ends(spec, leg, ends) && !crosses_direction(ends);
    let restrict_homes = |(ingress, egress)| {
        let ends = [(spec.source, ingress), (leg.destination, egress)]
            .map(|(endpoint, relay)| SoleHome { endpoint, relay });
        ClientHomes::Known([homes, &ends[..]].concat())
    };
    list_ends(network, outages, spec, leg)
        .into_iter()
        .rev()
        .filter(is_allowed)
        .map(restrict_homes)
        .collect()
}

/// Refuses a protected flow while a home relay of one of its endpoints is out of service or draining.
/// A repair would do without that relay, or until it stops, which is less than a new flow requests.
fn check_homes(network: &Network, outages: &Outages, spec: &FlowSpec) -> Result<(), Refusal> {
    let protection = spec.protection;
    let find_unavailable_home = |&endpoint| {
        let selected = outages.select_home_relays(network, endpoint, Protection::None);
        let mut homes = iter_home_relays(network, endpoint);
        homes.find(|home| !selected.is_empty() && !selected.contains(home))
    };
    let mut endpoints = [&spec.source].into_iter().chain(&spec.destinations);
    if protection != Protection::None
        && let Some(home) = endpoints.find_map(find_unavailable_home)
    {
        let relay = network.get_relay(home).name.clone();
        return Err(Refusal::HomeUnavailable { relay, protection });
    }
    Ok(())
}

/// Refuses a placement that would start degraded.
fn check_protection(
    network: &Network,
    spec: &FlowSpec,
    placement: &Placement,
) -> Result<(), Refusal> {
    let protection = spec.protection;
    let is_protected = |leg: &Leg| {
        assess_leg(network, spec.source, protection, leg, |_| true).state == FlowState::Protected
    };
    placement.legs.iter().all(is_protected).then_some(()).ok_or(Refusal::NoRoute { protection })
}

/// Like [`find_placement`], but leaves no time for frames, and spends none on the cause of a refusal.
pub(crate) fn search_placement(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
) -> Option<Placement> {
    validate_spec(ledger.network(), spec).ok()?;
    let view = View::new(ledger, outages, Purpose::Setup.to_share(spec.class));
    let placement = search_legs_in_view(ledger, view, spec, &ClientHomes::UNRESTRICTED, |_, _| ());
    placement.ok().filter(|placement| check_edge_loads(ledger, spec, placement).is_ok())
}

/// Finds routes for a flow that was admitted earlier with `old_legs`, whose homes an unprotected one keeps
/// if that fits. The limits on processing time and receipts apply only to new flows.
pub fn find_restored_placement(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
    old_legs: &[Leg],
) -> Option<Placement> {
    validate_spec(ledger.network(), spec).ok()?;
    let ends = old_legs.iter().filter_map(|leg| {
        let route = leg.routes.first()?;
        Some([(spec.source, route.ingress), (leg.destination, route.egress)])
    });
    let old_homes = ends.flatten().map(|(endpoint, relay)| SoleHome { endpoint, relay });
    let placement = [ClientHomes::Known(old_homes.collect()), ClientHomes::UNRESTRICTED]
        .iter()
        .find_map(|clients| search_legs(ledger, outages, spec, clients, |_, _| ()).ok())?;
    check_protection(ledger.network(), spec, &placement).ok().map(|()| placement)
}

fn check_edge_loads(
    ledger: &Ledger,
    spec: &FlowSpec,
    placement: &Placement,
) -> Result<(), Refusal> {
    let routes = Vec::from_iter(placement.iter_routes());
    ledger.check_edge_loads(spec, &routes, Purpose::Setup)?;
    ledger.check_receipt_loads(spec, &routes)
}

/// A leg of one route can avoid a home relay that has no processing time left.
fn avoid_full_homes(ledger: &Ledger, spec: &FlowSpec, terminals: &mut Terminals) {
    for homes in [&mut terminals.sources, &mut terminals.targets] {
        let has_capacity =
            |&home: &RelayId| ledger.edge_loads.has_capacity(ledger.network(), spec, home, 1);
        if homes.iter().any(has_capacity) {
            homes.retain(has_capacity);
        }
    }
}

fn search_legs<E>(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
    clients: &ClientHomes,
    explain: impl Fn(&RouteRequest, &View) -> E,
) -> Result<Placement, E> {
    let view = View::new(ledger, outages, Purpose::Setup.to_share(spec.class));
    search_legs_in_view(ledger, view.with_frame_slack(ledger, spec), spec, clients, explain)
}

fn search_legs_in_view<E>(
    ledger: &Ledger,
    mut view: View,
    spec: &FlowSpec,
    clients: &ClientHomes,
    explain: impl Fn(&RouteRequest, &View) -> E,
) -> Result<Placement, E> {
    let mut legs: Vec<Leg> = Vec::with_capacity(spec.destinations.len());
    for &destination in &spec.destinations {
        if let Some(previous) = legs.last() {
            view.add_routes(spec, &previous.routes);
        }
        let mut request = RouteRequest::new(&view, spec, destination);
        if spec.protection == Protection::None {
            request.terminals.sources.retain(|&home| clients.allows_home(spec.source, home));
            request.terminals.targets.retain(|&home| clients.allows_home(destination, home));
        }
        if request.route_count == 1 {
            avoid_full_homes(ledger, spec, &mut request.terminals);
        }
        let routes = request.find_routes(&view).ok_or_else(|| explain(&request, &view))?;
        legs.push(Leg { destination, routes });
    }
    Ok(Placement { bound_ns: Traffic::new(spec, 1).bound_ns, legs })
}

/// Returns the unsplit routes of `leg` with spacing and budgets fitted to `ledger`.
pub fn refit_routes(ledger: &Ledger, spec: &FlowSpec, leg: &Leg) -> Option<Vec<Route>> {
    let outages = Outages::default();
    refit_in_view(
        &View::new(ledger, &outages, Purpose::Setup.to_share(spec.class)),
        spec,
        &leg.routes,
    )
}

pub(crate) fn refit_in_view(view: &View, spec: &FlowSpec, routes: &[Route]) -> Option<Vec<Route>> {
    RouteRequest::new(view, spec, spec.destinations[0]).refit_routes(view, routes)
}

/// Returns the strongest protection that the topology offers to all destinations of `spec`,
/// whatever the deadline and the booked demand. The endpoints must exist.
pub fn find_best_protection(ledger: &Ledger, spec: &FlowSpec) -> Protection {
    let outages = Outages::default();
    let view = View::new(ledger, &outages, Share::Whole);
    let is_offered = |&protection: &Protection| {
        let spec = FlowSpec { protection, ..spec.clone() };
        spec.destinations.iter().all(|&destination| {
            RouteRequest::new(&view, &spec, destination).find_topological_paths(&view).is_some()
        })
    };
    [Protection::Full, Protection::Relay].into_iter().find(is_offered).unwrap_or(Protection::None)
}
