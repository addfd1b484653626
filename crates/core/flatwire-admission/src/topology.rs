//! The network as a graph for route search, and what is out of service in it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::{Arc, OnceLock};

use flatwire_model::{
    AdminState, DirectedLinkId, EndpointId, FlowSpec, Leg, MAX_HOP_COUNT, Network, Protection,
    Refusal, RelayId, Route,
};

use crate::bound::compute_hop_uncertainty_ns;
use crate::frame_slack::ProxyTable;
use crate::link::LinkLedger;
use crate::repair::client_homes::is_route_working;
use crate::repair::is_route_draining;
use crate::reserve::{ReplacementReserves, compute_reserves};

/// Returns whether `direction` joins two sites. Only the cover of such links is paid for.
pub fn is_leased(network: &Network, direction: DirectedLinkId) -> bool {
    let [a, b] = network.get_link(direction).relays.map(|id| network.get_relay(id).site);
    a != b
}

/// Relays and link directions that are out of service.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outages {
    /// The relays that forward nothing.
    pub relays: BTreeSet<RelayId>,
    /// The directions that carry nothing.
    pub directions: BTreeSet<DirectedLinkId>,
    /// The relays that left service so recently that they may only have stalled.
    pub recent_relays: BTreeSet<RelayId>,
    /// The directions that have left service repeatedly, and will probably do so again.
    pub flapping_directions: BTreeSet<DirectedLinkId>,
}

impl Outages {
    /// Returns whether every relay and link of `route` is in `network` and in service.
    pub fn is_route_live(&self, network: &Network, route: &Route) -> bool {
        let is_relay_live = |relay: RelayId| {
            network.get_relay(relay).state != AdminState::Removed && !self.relays.contains(&relay)
        };
        is_relay_live(route.ingress)
            && route.iter_hops().all(|hop| {
                network.get_link(hop.direction).state != AdminState::Removed
                    && !self.directions.contains(&hop.direction)
                    && is_relay_live(network.get_receiver(hop.direction))
            })
    }

    /// Returns the outages for a second search, if the `found` routes for `spec` cross a flapping link. They
    /// include the flapping links, except those of the `present` routes and of a home that has no other.
    pub fn exclude_flapping_links<'a>(
        &self,
        network: &Network,
        spec: &FlowSpec,
        present: &[Leg],
        found: impl IntoIterator<Item = &'a Route>,
    ) -> Option<Self> {
        if self.flapping_directions.is_empty() {
            return None;
        }
        let mut excluded = self.flapping_directions.clone();
        let present_hops = present.iter().flat_map(|leg| &leg.routes).flat_map(Route::iter_hops);
        let endpoints = spec.destinations.iter().chain([&spec.source]);
        let homes = endpoints.flat_map(|&endpoint| &network.get_endpoint(endpoint).home_relays);
        let is_unstable =
            |port| self.flapping_directions.contains(port) || self.directions.contains(port);
        let needed_ports = homes
            .map(|&home| &network.get_relay(home).ports)
            .filter(|ports| ports.iter().all(is_unstable));
        for direction in
            present_hops.map(|hop| hop.direction).chain(needed_ports.flatten().copied())
        {
            excluded.remove(&direction);
            excluded.remove(&direction.to_reverse());
        }
        let mut hops = found.into_iter().flat_map(Route::iter_hops);
        hops.any(|hop| excluded.contains(&hop.direction))
            .then(|| Self { directions: &self.directions | &excluded, ..self.clone() })
    }

    /// Returns whether `route` works for `leg` of a flow of `spec`, and crosses nothing that is draining.
    pub fn is_route_usable(
        &self,
        network: &Network,
        spec: &FlowSpec,
        leg: &Leg,
        route: &Route,
    ) -> bool {
        is_route_working(network, self, spec, leg, route) && !is_route_draining(network, route)
    }

    /// Returns whether `relay` has an active link in service to a relay in service.
    pub(crate) fn has_usable_link(&self, network: &Network, relay: RelayId) -> bool {
        network.get_relay(relay).ports.iter().any(|&direction| {
            network.get_link(direction).state == AdminState::Active
                && !self.relays.contains(&network.get_receiver(direction))
                && !(self.directions.contains(&direction)
                    || self.directions.contains(&direction.to_reverse()))
        })
    }

    /// Returns the home relays of `endpoint` at which a new route may start or end. One that has
    /// lost all its links is used only if the endpoint has no better one. So is one that is draining,
    /// if `protection` is `None`. A protected flow keeps a route there, since clients may be attached
    /// only to that relay, and has its other route when the relay stops.
    pub(crate) fn select_home_relays(
        &self,
        network: &Network,
        endpoint: EndpointId,
        protection: Protection,
    ) -> Vec<RelayId> {
        let compute_rank = |&id: &RelayId| {
            let relay = network.get_relay(id);
            (relay.state != AdminState::Removed && !self.relays.contains(&id)).then(|| {
                let is_eligible =
                    relay.state == AdminState::Active || protection != Protection::None;
                (self.has_usable_link(network, id), is_eligible)
            })
        };
        let homes = &network.get_endpoint(endpoint).home_relays;
        let best_rank = homes.iter().filter_map(compute_rank).max();
        let is_best = |home: &RelayId| best_rank.is_some() && compute_rank(home) == best_rank;
        homes.iter().copied().filter(is_best).collect()
    }
}

/// Something that two disjoint routes must not both use. Relays come first, so a relay's resource
/// is its index; links and shared-risk groups follow.
pub(crate) type Resource = usize;

/// A link direction in the graph.
#[derive(Debug)]
pub(crate) struct GraphEdge {
    pub sender: RelayId,
    pub receiver: RelayId,
    pub is_active: bool,
    pub uncertainty_ns: u64,
    /// A lower limit of the hop's delay and age uncertainty, whatever the demand.
    pub least_delay_ns: u64,
    /// The resources of the receiver and the link, then those of the link's shared-risk groups.
    pub resources: Vec<Resource>,
}

/// Lower limits for all paths from one relay to another.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Distance {
    pub delay_ns: u64,
    pub hop_count: usize,
}

impl Distance {
    /// Exceeds every bound, and can be added to without overflow.
    pub(crate) const UNREACHABLE: Self = Self { delay_ns: 1 << 50, hop_count: MAX_HOP_COUNT };
}

/// The part of a ledger that bookings do not change.
#[derive(Debug)]
pub(crate) struct Topology {
    pub network: Arc<Network>,
    pub edges: Vec<GraphEdge>,
    pub resource_count: usize,
    /// The links without demand.
    pub idle_links: Vec<Arc<LinkLedger>>,
    /// Computed on first use.
    pub reserves: OnceLock<ReplacementReserves>,
    pub proxies: ProxyTable,
    distances: Vec<OnceLock<Vec<Distance>>>,
}

impl Topology {
    pub(crate) fn new(network: Arc<Network>, idle_links: Vec<Arc<LinkLedger>>) -> Self {
        let first_group = network.relays.len() + network.links.len();
        let mut groups = BTreeMap::new();
        let create_edge = |direction: DirectedLinkId| {
            let link = network.get_link(direction);
            let mut resources = vec![
                network.get_receiver(direction).to_index(),
                network.relays.len() + direction.to_link().to_index(),
            ];
            for name in &link.shared_risk_groups {
                let next_resource = first_group + groups.len();
                resources.push(*groups.entry(name).or_insert(next_resource));
            }
            let uncertainty_ns = compute_hop_uncertainty_ns(&network, direction);
            let idle_link = &idle_links[direction.to_index()];
            GraphEdge {
                sender: network.get_sender(direction),
                receiver: network.get_receiver(direction),
                is_active: link.state == AdminState::Active,
                uncertainty_ns,
                least_delay_ns: idle_link.fixed_delay_ns
                    + idle_link.schedule.period_ns()
                    + uncertainty_ns,
                resources,
            }
        };
        let edges = network.iter_directions().map(create_edge).collect();
        Self {
            edges,
            resource_count: first_group + groups.len(),
            idle_links,
            reserves: OnceLock::new(),
            proxies: ProxyTable::new(&network),
            distances: vec![OnceLock::new(); network.relays.len()],
            network,
        }
    }

    /// Returns the room for the planned replacements of the network's circuits, computed on first use.
    pub(crate) fn get_reserves(&self) -> &ReplacementReserves {
        self.reserves.get_or_init(|| {
            let circuits = self.network.circuits.iter_circuits();
            compute_reserves(circuits.map(|circuit| (circuit.spec, circuit.replacements)))
        })
    }

    /// Returns the distance from each relay to `target`, computed on first use.
    pub(crate) fn get_distances(&self, target: RelayId) -> &[Distance] {
        self.distances[target.to_index()].get_or_init(|| {
            let delays_ns = self.compute_costs(target, |edge| edge.least_delay_ns);
            let to_distance = |(delay_ns, hop_count)| match delay_ns {
                u64::MAX => Distance::UNREACHABLE,
                _ => Distance { delay_ns, hop_count: hop_count as usize },
            };
            delays_ns.into_iter().zip(self.compute_costs(target, |_| 1)).map(to_distance).collect()
        })
    }

    /// Returns the least summed `get_cost` from each relay to `target`, or `u64::MAX`. A search on hash maps takes
    /// five times as long, and every new ledger repeats it for each target.
    fn compute_costs(&self, target: RelayId, get_cost: impl Fn(&GraphEdge) -> u64) -> Vec<u64> {
        let mut costs = vec![u64::MAX; self.network.relays.len()];
        costs[target.to_index()] = 0;
        let mut frontier = BinaryHeap::from([Reverse((0, target))]);
        while let Some(Reverse((cost, relay))) = frontier.pop() {
            if cost > costs[relay.to_index()] {
                continue;
            }
            for port in &self.network.get_relay(relay).ports {
                let edge = &self.edges[port.to_reverse().to_index()];
                let sender_cost = cost + get_cost(edge);
                if sender_cost < costs[edge.sender.to_index()] {
                    costs[edge.sender.to_index()] = sender_cost;
                    frontier.push(Reverse((sender_cost, edge.sender)));
                }
            }
        }
        costs
    }

    /// Returns whether new routes may pass through `relay`.
    pub(crate) fn is_transit(&self, relay: RelayId) -> bool {
        let relay = self.network.get_relay(relay);
        relay.transit && relay.state == AdminState::Active
    }

    pub(crate) fn get_link_resource(&self, direction: DirectedLinkId) -> Resource {
        self.edges[direction.to_index()].resources[1]
    }

    pub(crate) fn refuse_capacity(&self, direction: DirectedLinkId) -> Refusal {
        Refusal::Capacity { link: self.network.format_direction(direction) }
    }
}
