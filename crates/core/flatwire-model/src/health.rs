//! Derives a flow's state, and the failures that it survives, from its routes, the network version
//! in effect and the link state. Every component that reports a state calls [`assess_flow`].

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::flow::{FlowState, Protection};
use crate::grant::{Grant, Leg, Route};
use crate::ids::{DirectedLinkId, EndpointId, RelayId};
use crate::network::{AdminState, Network};

/// The single failures after which every destination still has a route in service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultTolerance {
    /// The protection of the routes in service, which may be above or below the requested one.
    pub protection: Protection,
    /// Whether the flow survives the failure of any one home relay of its source.
    pub survives_source_home: bool,
    /// Whether it survives the failure of any one home relay of a destination.
    pub survives_destination_home: bool,
}

impl FaultTolerance {
    /// Survives no failure.
    pub const NONE: Self = Self {
        protection: Protection::None,
        survives_source_home: false,
        survives_destination_home: false,
    };
    /// Survives every single failure.
    pub const FULL: Self = Self {
        protection: Protection::Full,
        survives_source_home: true,
        survives_destination_home: true,
    };

    /// Iterates over the names of the kinds of element whose failure the flow survives.
    pub fn iter_survived_failures(self) -> impl Iterator<Item = &'static str> {
        let kinds = [
            ("link", self.protection >= Protection::Relay),
            ("transit_relay", self.protection >= Protection::Relay),
            ("shared_risk_group", self.protection == Protection::Full),
            ("source_home", self.survives_source_home),
            ("destination_home", self.survives_destination_home),
        ];
        kinds.into_iter().filter_map(|(name, is_survived)| is_survived.then_some(name))
    }
}

impl fmt::Display for FaultTolerance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let exception = match (self.survives_source_home, self.survives_destination_home) {
            (true, true) => "",
            (false, true) => " except the source's home relay",
            (true, false) => " except a destination's home relay",
            (false, false) => " except a home relay",
        };
        match self.protection {
            Protection::None => write!(formatter, "no failure on its route"),
            Protection::Relay => write!(formatter, "any one link or relay{exception}"),
            Protection::Full => {
                write!(formatter, "any one link, shared-risk group or relay{exception}")
            }
        }
    }
}

/// A flow's state, and what it survives in that state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowHealth {
    /// The state that is reported to clients.
    pub state: FlowState,
    /// The failures that cost no message.
    pub tolerance: FaultTolerance,
}

/// [`FlowHealth`] in one word for an operator, in increasing order of risk.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum HealthLabel {
    /// Survives every single failure.
    Protected,
    /// Has what it requested, but depends on one home relay or shared-risk group.
    PartlyProtected,
    /// Has the one route that it requested.
    Unprotected,
    /// The flow delivers, but has lost protection that it was granted.
    Degraded,
    /// A destination has no working route.
    Down,
}

impl HealthLabel {
    /// Every label, in the order of the discriminants.
    pub const ALL: [Self; 5] =
        [Self::Protected, Self::PartlyProtected, Self::Unprotected, Self::Degraded, Self::Down];

    /// Returns the state of the flows that have this label.
    pub fn to_state(self) -> FlowState {
        match self {
            Self::Protected | Self::PartlyProtected | Self::Unprotected => FlowState::Protected,
            Self::Degraded => FlowState::Degraded,
            Self::Down => FlowState::Down,
        }
    }
}

impl FlowHealth {
    /// The health of a flow with a destination that no route in service reaches.
    pub const DOWN: Self = Self { state: FlowState::Down, tolerance: FaultTolerance::NONE };

    /// Returns the worse state, and the failures that both `self` and `other` survive.
    pub fn combine_worst(self, other: Self) -> Self {
        let (left, right) = (self.tolerance, other.tolerance);
        let tolerance = FaultTolerance {
            protection: left.protection.min(right.protection),
            survives_source_home: left.survives_source_home && right.survives_source_home,
            survives_destination_home: left.survives_destination_home
                && right.survives_destination_home,
        };
        Self { state: self.state.max(other.state), tolerance }
    }

    /// Summarizes the state and the tolerance.
    pub fn to_label(self) -> HealthLabel {
        match (self.state, self.tolerance) {
            (FlowState::Down, _) => HealthLabel::Down,
            (FlowState::Degraded, _) => HealthLabel::Degraded,
            (_, FaultTolerance::FULL) => HealthLabel::Protected,
            (_, FaultTolerance { protection: Protection::None, .. }) => HealthLabel::Unprotected,
            _ => HealthLabel::PartlyProtected,
        }
    }
}

/// Returns the health of `grant` in `network`. `is_up` applies the caller's link state, and is
/// called only for routes that are [intact](is_route_intact).
pub fn assess_flow(network: &Network, grant: &Grant, is_up: impl Fn(&Route) -> bool) -> FlowHealth {
    let (source, protection) = (grant.spec.source, grant.spec.protection);
    let legs = grant.legs.iter().map(|leg| assess_leg(network, source, protection, leg, &is_up));
    legs.reduce(FlowHealth::combine_worst).unwrap_or(FlowHealth::DOWN)
}

/// Like [`assess_flow`], for one leg of a flow from `source` with the `requested` protection.
pub fn assess_leg(
    network: &Network,
    source: EndpointId,
    requested: Protection,
    leg: &Leg,
    is_up: impl Fn(&Route) -> bool,
) -> FlowHealth {
    let endpoints = [source, leg.destination];
    let mut routes = leg
        .routes
        .iter()
        .filter(|route| is_route_intact(network, endpoints, route) && is_up(route));
    let Some(first) = routes.next() else { return FlowHealth::DOWN };
    let second = routes.next().unwrap_or(first);
    // This allocates only while a standby route is in service.
    let standby_routes = Vec::from_iter(routes);
    let others = [second].into_iter().chain(standby_routes.iter().copied());
    let is_common = |relay| {
        others
            .clone()
            .chain([first])
            .all(|route| iter_route_relays(network, route).any(|id| id == relay))
    };
    let [survives_source_home, survives_destination_home] =
        endpoints.map(|endpoint| !iter_home_relays(network, endpoint).any(is_common));
    // A stub relay forwards neither receipts nor keys, so a route through one depends on the other.
    let protection = match [first, second].iter().any(|route| passes_stub_relay(network, route)) {
        true => Protection::None,
        false => compute_joint_protection(network, endpoints, first, others.clone()),
    };

    // No choice of routes avoids an endpoint's only home relay.
    let is_only_home =
        |relay| endpoints.iter().any(|&endpoint| iter_home_relays(network, endpoint).eq([relay]));
    let mut homes = endpoints.iter().flat_map(|&endpoint| iter_home_relays(network, endpoint));
    let is_as_requested = requested == Protection::None
        || protection >= requested && !homes.any(|home| is_common(home) && !is_only_home(home));
    FlowHealth {
        state: if is_as_requested { FlowState::Protected } else { FlowState::Degraded },
        tolerance: FaultTolerance { protection, survives_source_home, survives_destination_home },
    }
}

/// Returns whether a transit relay of `route` has become a stub in `network`.
pub fn passes_stub_relay(network: &Network, route: &Route) -> bool {
    let mut relays = route.iter_hops().map(|hop| network.get_receiver(hop.direction));
    relays.any(|relay| relay != route.egress && !network.get_relay(relay).transit)
}

/// Returns whether `network` has every link and relay of `route`, and lists its ends as home relays
/// of `endpoints`, the source and the destination.
pub fn is_route_intact(network: &Network, endpoints: [EndpointId; 2], route: &Route) -> bool {
    let is_home = |endpoint, relay| iter_home_relays(network, endpoint).any(|home| home == relay);
    is_home(endpoints[0], route.ingress)
        && is_home(endpoints[1], route.egress)
        && route.iter_hops().all(|hop| {
            let link = network.links.get(hop.direction.to_link().to_index());
            link.is_some_and(|link| link.state != AdminState::Removed)
                && network.get_relay(network.get_receiver(hop.direction)).state
                    != AdminState::Removed
        })
}

/// Returns the protection that two intact routes between `endpoints` give each other. The home
/// relays of `endpoints` do not count as transit relays.
pub fn compute_pair_protection(
    network: &Network,
    endpoints: [EndpointId; 2],
    [first, second]: [&Route; 2],
) -> Protection {
    compute_joint_protection(network, endpoints, first, [second].into_iter())
}

/// Returns the protection against the elements of `first` that all of `others` use too.
fn compute_joint_protection<'a>(
    network: &Network,
    endpoints: [EndpointId; 2],
    first: &Route,
    others: impl Iterator<Item = &'a Route> + Clone,
) -> Protection {
    let is_home =
        |relay| endpoints.iter().any(|&id| network.get_endpoint(id).home_relays.contains(&relay));
    let is_common = |is_used: &dyn Fn(DirectedLinkId) -> bool| {
        others.clone().all(|route| route.iter_hops().any(|hop| is_used(hop.direction)))
    };
    let mut protection = Protection::Full;
    for left in first.iter_hops().map(|hop| hop.direction) {
        let receiver = network.get_receiver(left);
        if is_common(&|right| right.to_link() == left.to_link())
            || is_common(&|right| network.get_receiver(right) == receiver) && !is_home(receiver)
        {
            return Protection::None;
        }
        for group in &network.get_link(left).shared_risk_groups {
            if is_common(&|right| network.get_link(right).shared_risk_groups.contains(group)) {
                protection = Protection::Relay;
            }
        }
    }
    protection
}

/// Iterates over the home relays of `endpoint` that are not removed.
pub fn iter_home_relays(network: &Network, endpoint: EndpointId) -> impl Iterator<Item = RelayId> {
    let endpoint = network.endpoints.get(endpoint.to_index());
    let homes = endpoint.into_iter().flat_map(|endpoint| &endpoint.home_relays).copied();
    homes.filter(|&home| network.get_relay(home).state != AdminState::Removed)
}

/// Iterates over the ingress of `route` and the receiver of each of its hops.
pub fn iter_route_relays(network: &Network, route: &Route) -> impl Iterator<Item = RelayId> {
    let receivers = route.iter_hops().map(|hop| network.get_receiver(hop.direction));
    std::iter::once(route.ingress).chain(receivers)
}
