//! The network as a graph for route search, and what is out of service in it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use flatwire_model::{AdminState, DirectedLinkId, EndpointId, Network, Refusal, RelayId};
use pathfinding::directed::dijkstra::dijkstra_all;

use crate::bound::compute_hop_uncertainty_ns;
use crate::link::LinkLedger;

/// A distance that exceeds every bound, and that can be added to without overflow.
pub(crate) const UNREACHABLE_NS: u64 = 1 << 50;

/// Relays and link directions that are out of service.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outages {
    pub relays: BTreeSet<RelayId>,
    pub directions: BTreeSet<DirectedLinkId>,
}

impl Outages {
    /// Returns the home relays of `endpoint` at which a new route may start or end. One that is
    /// draining or has lost all its links is used only if the endpoint has no better one.
    pub(crate) fn select_home_relays(
        &self,
        network: &Network,
        endpoint: EndpointId,
    ) -> Vec<RelayId> {
        let is_link_usable = |&direction: &DirectedLinkId| {
            network.get_link(direction).state == AdminState::Active
                && !self.relays.contains(&network.get_receiver(direction))
                && !(self.directions.contains(&direction)
                    || self.directions.contains(&direction.to_reverse()))
        };
        let compute_rank = |&id: &RelayId| {
            let relay = network.get_relay(id);
            (relay.state != AdminState::Removed && !self.relays.contains(&id)).then(|| {
                (relay.ports.iter().any(is_link_usable), relay.state == AdminState::Active)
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
    /// The link's resource, then those of its shared-risk groups.
    pub resources: Vec<Resource>,
}

/// The part of a ledger that bookings do not change.
#[derive(Debug)]
pub(crate) struct Topology {
    pub network: Arc<Network>,
    pub edges: Vec<GraphEdge>,
    pub resource_count: usize,
    /// The links without demand.
    pub idle_links: Vec<Arc<LinkLedger>>,
    distances_ns: Vec<OnceLock<Vec<u64>>>,
}

impl Topology {
    pub fn new(network: Arc<Network>, idle_links: Vec<Arc<LinkLedger>>) -> Self {
        let first_group = network.relays.len() + network.links.len();
        let mut groups = BTreeMap::new();
        let create_edge = |direction: DirectedLinkId| {
            let link = network.get_link(direction);
            let mut resources = vec![network.relays.len() + direction.to_link().to_index()];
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
            distances_ns: vec![OnceLock::new(); network.relays.len()],
            network,
        }
    }

    /// Returns a lower limit of the delay from each relay to `target`, computed on first use.
    pub fn get_distances_ns(&self, target: RelayId) -> &[u64] {
        self.distances_ns[target.to_index()].get_or_init(|| {
            let iter_predecessors = |&relay: &RelayId| {
                self.network.get_relay(relay).ports.iter().map(|port| {
                    let edge = &self.edges[port.to_reverse().to_index()];
                    (edge.sender, edge.least_delay_ns)
                })
            };
            let mut distances_ns = vec![UNREACHABLE_NS; self.network.relays.len()];
            for (relay, (_, distance_ns)) in dijkstra_all(&target, iter_predecessors) {
                distances_ns[relay.to_index()] = distance_ns;
            }
            distances_ns[target.to_index()] = 0;
            distances_ns
        })
    }

    pub fn get_link_resource(&self, direction: DirectedLinkId) -> Resource {
        self.edges[direction.to_index()].resources[0]
    }

    pub fn refuse_capacity(&self, direction: DirectedLinkId) -> Refusal {
        Refusal::Capacity { link: self.network.format_direction(direction) }
    }
}
