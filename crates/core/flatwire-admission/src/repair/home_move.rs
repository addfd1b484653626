//! Gives a flow a route between the only homes that its clients reach.

use flatwire_model::{Grant, Protection};

use super::client_homes::{ClientHomes, get_ends, list_ends};
use super::third_route::set_third_route;
use super::{LegHealth, Repair, append_repaired_leg};
use crate::ledger::Ledger;
use crate::link::Share;
use crate::search::routes::RouteRequest;
use crate::search::view::View;
use crate::topology::Outages;

/// Finds a route for as many legs of `grant` as fit, of those whose working routes do not serve
/// `clients`. It is the third of a protected leg that has a pair, and otherwise replaces the leg's route.
pub fn find_home_move(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    clients: &ClientHomes,
) -> Option<Repair> {
    let (network, spec, mut repair) = (ledger.network(), &grant.spec, Repair::default());
    let mut view = View::for_repair(ledger, outages, Share::Whole, grant);
    for leg in &grant.legs {
        let health = LegHealth { kept: Vec::new(), ..LegHealth::new(network, outages, grant, leg) };
        let is_allowed = |ends| clients.allows_ends(spec, leg, ends);
        let is_unserved =
            !health.live.is_empty() && !health.live.iter().any(|route| is_allowed(get_ends(route)));
        let search = |ends @ (ingress, egress)| {
            if spec.protection != Protection::None && leg.routes.len() >= 2 {
                return set_third_route(&view, grant, leg, ends, &repair);
            }
            let single =
                RouteRequest { route_count: 1, ..RouteRequest::new(&view, spec, leg.destination) };
            let request = single.with_ends(ingress, egress);
            append_repaired_leg(&view, request, grant, leg, &health, &repair)
        };
        let extended = (list_ends(network, outages, spec, leg).into_iter())
            .filter(|&ends| is_unserved && is_allowed(ends))
            .filter_map(search)
            .find(|extended| view.has_relay_time(spec, extended));
        match extended {
            Some(extended) => {
                view.add_routes(spec, &extended.added[repair.added.len()..]);
                repair = extended;
            }
            None => repair.legs.push(leg.clone()),
        }
    }
    (!repair.added.is_empty()).then_some(repair)
}
