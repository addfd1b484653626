//! The homes that a flow's clients reach. No reroute takes a working route from the only home of a client.

use flatwire_model::{
    EndpointId, FlowSpec, Grant, Leg, Network, Protection, RelayId, Route, is_route_intact,
};

use crate::topology::Outages;

/// The ingress and the egress of a route.
pub(crate) type Ends = (RelayId, RelayId);

pub(crate) fn get_ends(route: &Route) -> Ends {
    (route.ingress, route.egress)
}

/// States that the client of `endpoint` is attached only to `relay`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of the type covers its fields")]
pub struct SoleHome {
    pub endpoint: EndpointId,
    pub relay: RelayId,
}

/// What a search knows about the clients of one flow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientHomes {
    /// Any end of a route may be the only home of a client.
    Unknown,
    /// The other endpoints have no client, or one that reaches all their homes.
    Known(Vec<SoleHome>),
}

impl ClientHomes {
    /// No client depends on one of two homes.
    pub const UNRESTRICTED: Self = Self::Known(Vec::new());

    pub(crate) fn find_sole_home(&self, endpoint: EndpointId) -> Option<RelayId> {
        let Self::Known(homes) = self else { return None };
        homes.iter().find(|home| home.endpoint == endpoint).map(|home| home.relay)
    }

    /// Returns false if the client of `endpoint` is known not to reach `relay`.
    pub(crate) fn allows_home(&self, endpoint: EndpointId, relay: RelayId) -> bool {
        self.find_sole_home(endpoint).is_none_or(|home| home == relay)
    }

    /// Returns whether a route of `leg` between `ends` can serve both clients.
    pub(crate) fn allows_ends(&self, spec: &FlowSpec, leg: &Leg, ends: Ends) -> bool {
        self.allows_home(spec.source, ends.0) && self.allows_home(leg.destination, ends.1)
    }

    fn may_be_sole_home(&self, endpoint: EndpointId, relay: RelayId) -> bool {
        *self == Self::Unknown || self.find_sole_home(endpoint) == Some(relay)
    }

    /// Returns whether the clients of `leg` may be attached only at the ends of `route`.
    pub(crate) fn may_need_route(&self, spec: &FlowSpec, leg: &Leg, route: &Route) -> bool {
        self.may_be_sole_home(spec.source, route.ingress)
            && self.may_be_sole_home(leg.destination, route.egress)
    }

    /// Returns whether a route of `leg` between `ends` serves every client that `route` serves.
    pub(crate) fn allows_move(
        &self,
        spec: &FlowSpec,
        leg: &Leg,
        route: &Route,
        ends: Ends,
    ) -> bool {
        (ends.0 == route.ingress || !self.may_be_sole_home(spec.source, route.ingress))
            && (ends.1 == route.egress || !self.may_be_sole_home(leg.destination, route.egress))
    }

    /// Like [`Self::allows_replacement`], if `new` has only one route. That has no partner at the other
    /// homes, so each end counts by itself, as for a flow without protection.
    pub fn allows_reduction(
        &self,
        network: &Network,
        outages: &Outages,
        spec: &FlowSpec,
        [old, new]: [&Leg; 2],
    ) -> bool {
        let [only] = &new.routes[..] else { return true };
        let mut working =
            old.routes.iter().filter(|route| is_route_working(network, outages, spec, old, route));
        working.all(|route| self.allows_move(spec, old, route, get_ends(only)))
    }

    /// Returns whether `new` serves every client that a working route of `old` serves.
    pub fn allows_replacement(
        &self,
        network: &Network,
        outages: &Outages,
        grant: &Grant,
        [old, new]: [&Leg; 2],
    ) -> bool {
        let spec = &grant.spec;
        let is_needed = |route: &&Route| {
            spec.protection == Protection::None || self.may_need_route(spec, old, route)
        };
        old.routes.iter().filter(is_needed).all(|route| {
            !is_route_working(network, outages, spec, old, route)
                || new
                    .routes
                    .iter()
                    .any(|other| self.allows_move(spec, old, route, get_ends(other)))
        })
    }
}

pub(crate) fn is_route_working(
    network: &Network,
    outages: &Outages,
    spec: &FlowSpec,
    leg: &Leg,
    route: &Route,
) -> bool {
    outages.is_route_live(network, route)
        && is_route_intact(network, [spec.source, leg.destination], route)
}

/// Lists the pairs of homes in service that a route of `leg` can join, draining ones included. Those
/// that share most with its first route come first, and of two such the one with its ingress.
pub(crate) fn list_ends(
    network: &Network,
    outages: &Outages,
    spec: &FlowSpec,
    leg: &Leg,
) -> Vec<Ends> {
    let [sources, targets] = [spec.source, leg.destination]
        .map(|endpoint| outages.select_home_relays(network, endpoint, Protection::Full));
    let mut pairs =
        Vec::from_iter(sources.iter().flat_map(|&a| targets.iter().map(move |&b| (a, b))));
    if let Some(route) = leg.routes.first() {
        pairs.sort_by_key(|&(ingress, egress)| (ingress != route.ingress, egress != route.egress));
    }
    pairs
}
