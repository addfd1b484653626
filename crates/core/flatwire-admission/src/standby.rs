//! The routes that a repair keeps beside their replacements.
//!
//! While a home relay is out of service, both working routes use the endpoint's other one. If the
//! first has only stalled, its standby route delivers as soon as it resumes, without the planner.
//! Only a trip flow keeps one after a stall has become unlikely, since it holds capacity.

use flatwire_model::{
    AdminState, FlowClass, Grant, Leg, Network, Protection, Route, is_route_intact,
};

use crate::repair::is_route_draining;
use crate::topology::Outages;

/// Returns the failed routes of `leg` that start or end at a home relay which no route of `working`
/// uses: at most one for each such relay. Circuits have none, since their route indices are fixed.
pub(crate) fn select_standby_routes<'a>(
    network: &Network,
    outages: &Outages,
    grant: &Grant,
    leg: &'a Leg,
    working: &[&Route],
) -> Vec<&'a Route> {
    let spec = &grant.spec;
    if spec.class != FlowClass::Trip && outages.recent_relays.is_empty()
        || spec.protection == Protection::None
        || grant.flow.is_circuit()
    {
        return Vec::new();
    }
    let is_active = |relay| network.get_relay(relay).state == AdminState::Active;
    let mut candidates = Vec::from_iter(leg.routes.iter().filter(|route| {
        is_route_intact(network, [spec.source, leg.destination], route)
            && !outages.is_route_live(network, route)
            && !is_route_draining(network, route)
            && is_active(route.ingress)
            && is_active(route.egress)
            && (spec.class == FlowClass::Trip
                || outages.recent_relays.contains(&route.ingress)
                || outages.recent_relays.contains(&route.egress))
    }));
    // A route that shares no home relay with the first working route can become its partner.
    candidates.sort_by_key(|route| {
        (working.first())
            .map(|first| first.ingress == route.ingress || first.egress == route.egress)
    });
    let mut standby: Vec<&Route> = Vec::new();
    for route in candidates {
        let others = || working.iter().chain(&standby);
        if others().all(|other| other.ingress != route.ingress)
            || others().all(|other| other.egress != route.egress)
        {
            standby.push(route);
        }
    }
    standby
}
