//! Computes a flow's state by trying every single failure. It shares no code with
//! `flatwire_model::assess_flow`, whose results it checks.

use std::collections::BTreeSet;

use flatwire_model::{
    AdminState, DirectedLinkId, EndpointId, FlowState, Grant, HealthLabel, LinkId, Network,
    Protection, RelayId, Route,
};

/// Something whose failure cuts every route that uses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Element<'a> {
    Relay(RelayId),
    Link(LinkId),
    Group(&'a str),
}

/// The real condition of the grid.
pub(crate) struct GroundTruth<'a> {
    /// The latest committed version.
    pub network: &'a Network,
    pub running_relays: BTreeSet<RelayId>,
    /// The directions of the links that both ends have in service.
    pub working_directions: BTreeSet<DirectedLinkId>,
}

impl<'a> GroundTruth<'a> {
    pub(crate) fn list_homes(&self, endpoint: EndpointId) -> Vec<RelayId> {
        let mut homes = self.network.get_endpoint(endpoint).home_relays.clone();
        homes.retain(|&home| self.network.get_relay(home).state != AdminState::Removed);
        homes
    }

    /// Returns the state of `grant`, and the label that an operator must see.
    pub(crate) fn compute_state(&self, grant: &Grant) -> (FlowState, HealthLabel) {
        let protection = grant.spec.protection;
        let (mut is_degraded, mut has_any_risk, mut has_transit_risk) = (false, false, false);
        for leg in &grant.legs {
            let homes = [grant.spec.source, leg.destination].map(|id| self.list_homes(id));
            let is_attached = |route: &&Route| {
                homes[0].contains(&route.ingress) && homes[1].contains(&route.egress)
            };
            let routes = leg.routes.iter().filter(is_attached);
            let routes = Vec::from_iter(routes.filter_map(|route| self.list_elements(route)));
            let Some(first) = routes.first() else { return (FlowState::Down, HealthLabel::Down) };
            for element in first.iter().filter(|id| routes.iter().all(|route| route.contains(id))) {
                let (is_transit, must_survive) = match *element {
                    Element::Relay(relay) => (
                        !homes.iter().any(|homes| homes.contains(&relay)),
                        !homes.contains(&vec![relay]),
                    ),
                    Element::Link(_) => (true, true),
                    Element::Group(_) => (false, protection == Protection::Full),
                };
                is_degraded |= must_survive && protection != Protection::None;
                has_transit_risk |= is_transit;
                has_any_risk = true;
            }
        }
        match (is_degraded, has_transit_risk, has_any_risk) {
            (true, ..) => (FlowState::Degraded, HealthLabel::Degraded),
            (_, true, _) => (FlowState::Protected, HealthLabel::Unprotected),
            (_, _, true) => (FlowState::Protected, HealthLabel::PartlyProtected),
            _ => (FlowState::Protected, HealthLabel::Protected),
        }
    }

    /// Returns what `route` depends on, or `None` if a part of it has failed or is removed.
    fn list_elements(&self, route: &Route) -> Option<BTreeSet<Element<'a>>> {
        let mut elements = BTreeSet::from([Element::Relay(route.ingress)]);
        for hop in route.paths.iter().flat_map(|path| &path.hops) {
            let link = self.network.get_link(hop.direction);
            if link.state == AdminState::Removed
                || !self.working_directions.contains(&hop.direction)
            {
                return None;
            }
            elements.insert(Element::Link(hop.direction.to_link()));
            elements.extend(link.relays.map(Element::Relay));
            elements.extend(link.shared_risk_groups.iter().map(|name| Element::Group(name)));
        }
        self.running_relays.contains(&route.ingress).then_some(elements)
    }
}
