//! Places a flow on the links of an earlier flow between the same home relays, without a search.

use flatwire_model::{DirectedLinkId, FlowSpec, Leg, Protection, RelayId, Route};

use super::routes::RouteRequest;
use super::view::View;
use super::{Placement, check_homes, check_protection};
use crate::ledger::{Ledger, Purpose};
use crate::repair::client_homes::ClientHomes;
use crate::topology::Outages;
use crate::validation::validate_spec;

/// Returns whether a path through `direction` could be faster than one of `routes`, from its ingress to any of their
/// egresses. It takes the delay from an ingress to equal that towards it.
pub fn may_shorten_routes(ledger: &Ledger, routes: &[Route], direction: DirectedLinkId) -> bool {
    let topology = &ledger.topology;
    let edge = &topology.edges[direction.to_index()];
    let get_delay_ns =
        |relay: RelayId, home| topology.get_distances(home)[relay.to_index()].delay_ns;
    let last_ns = routes.iter().map(|route| get_delay_ns(edge.receiver, route.egress)).min();
    routes.iter().any(|route| {
        let edges = route.iter_hops().map(|hop| &topology.edges[hop.direction.to_index()]);
        get_delay_ns(edge.sender, route.ingress) + edge.least_delay_ns + last_ns.unwrap_or(0)
            < edges.map(|edge| edge.least_delay_ns).sum()
    })
}

/// Fits spacing and budgets for `spec` to the links of `routes`, which belong to another
/// flow on this network. Returns `None` if the flow needs a search: if a link is full or out of
/// service, a route is split, or `spec` has several destinations.
/// [`Ledger::book_routes`] may still refuse the result for its ends or its receipts.
pub fn reuse_routes(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
    clients: &ClientHomes,
    routes: &[Route],
) -> Option<Placement> {
    let (network, &[destination]) = (ledger.network(), &spec.destinations[..]) else { return None };
    validate_spec(network, spec).and_then(|()| check_homes(network, outages, spec)).ok()?;
    let view = View::new(ledger, outages, Purpose::Setup.to_share(spec.class))
        .with_frame_slack(ledger, spec);
    let request = RouteRequest::new(&view, spec, destination);
    let is_usable = |route: &Route| {
        request.terminals.sources.contains(&route.ingress)
            && request.terminals.targets.contains(&route.egress)
            && (spec.protection != Protection::None
                || clients.allows_home(spec.source, route.ingress)
                    && clients.allows_home(destination, route.egress))
            && route.paths.len() == 1
            && outages.is_route_live(network, route)
            && route.iter_hops().all(|hop| {
                let edge = &view.topology.edges[hop.direction.to_index()];
                edge.is_active
                    && (edge.sender == route.ingress || view.topology.is_transit(edge.sender))
            })
    };
    if routes.len() != request.route_count || !routes.iter().all(is_usable) {
        return None;
    }
    let legs = vec![Leg { destination, routes: request.refit_routes(&view, routes)? }];
    let placement = Placement { bound_ns: request.traffic.bound_ns, legs };
    check_protection(network, spec, &placement).ok().map(|()| placement)
}
