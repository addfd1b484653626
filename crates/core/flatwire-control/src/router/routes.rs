//! Source routes for control records, computed on demand and cached until the link state changes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use arrayvec::ArrayVec;
use flatwire_model::control_cost::compute_control_cost_ns;
use flatwire_model::{
    AdminState, DirectedLinkId, LinkId, MAX_CONTROL_HOP_COUNT, NS_PER_S, Network, PortIndex,
    RelayId,
};

pub(crate) type ControlPath = ArrayVec<PortIndex, MAX_CONTROL_HOP_COUNT>;

/// A link that is out of service still forwards, so it remains the last resort.
const DOWN_LINK_COST_NS: u64 = 1_000 * NS_PER_S;
/// Added for each link, shared-risk group or transit relay that an earlier route uses.
const OVERLAP_COST_NS: u64 = NS_PER_S;

/// For each relay, the last link of its cheapest path from the root.
type Tree = Vec<Option<DirectedLinkId>>;

pub(crate) struct Routes {
    root: RelayId,
    /// In increasing order.
    down_links: Vec<LinkId>,
    /// The cost of each link direction without overlaps, filled by the first search.
    link_costs_ns: Vec<Option<u64>>,
    primary_tree: Option<Tree>,
    alternatives: BTreeMap<(RelayId, usize), Vec<DirectedLinkId>>,
}

impl Routes {
    pub(crate) fn new(root: RelayId, mut down_links: Vec<LinkId>) -> Self {
        down_links.sort_unstable();
        Self {
            root,
            down_links,
            link_costs_ns: Vec::new(),
            primary_tree: None,
            alternatives: BTreeMap::new(),
        }
    }

    pub(crate) fn get_down_links(&self) -> &[LinkId] {
        &self.down_links
    }

    /// Returns whether [`Self::find_path`] needs no search specific to `destination`.
    pub(crate) fn is_cached(&self, destination: RelayId, route_index: usize) -> bool {
        route_index == 0 || self.alternatives.contains_key(&(destination, route_index))
    }

    /// Returns the cheapest path that overlaps least with those of lower `route_index`.
    pub(crate) fn find_path(
        &mut self,
        network: &Network,
        destination: RelayId,
        route_index: usize,
    ) -> Option<ControlPath> {
        let route = self.find_route(network, destination, route_index);
        (1..=MAX_CONTROL_HOP_COUNT)
            .contains(&route.len())
            .then(|| route.iter().rev().map(|&direction| network.get_port(direction)).collect())
    }

    /// Returns the links of a route from last to first, or none if `destination` is unreachable.
    pub(crate) fn find_route(
        &mut self,
        network: &Network,
        destination: RelayId,
        route_index: usize,
    ) -> Vec<DirectedLinkId> {
        if self.link_costs_ns.is_empty() {
            let directions = network.iter_directions();
            self.link_costs_ns = directions.map(|id| self.compute_cost_ns(network, id)).collect();
        }
        if route_index == 0 {
            let tree =
                self.primary_tree.take().unwrap_or_else(|| self.build_tree(network, None, &[]));
            return trace_route(network, self.primary_tree.insert(tree), destination);
        }
        if !self.is_cached(destination, route_index) {
            let avoided: Vec<_> = (0..route_index)
                .flat_map(|index| self.find_route(network, destination, index))
                .collect();
            let tree = self.build_tree(network, Some(destination), &avoided);
            self.alternatives
                .insert((destination, route_index), trace_route(network, &tree, destination));
        }
        self.alternatives[&(destination, route_index)].clone()
    }

    /// Runs Dijkstra's algorithm until `destination` is reached or, without one, over all relays.
    fn build_tree(
        &self,
        network: &Network,
        destination: Option<RelayId>,
        avoided: &[DirectedLinkId],
    ) -> Tree {
        let mut tree = vec![None; network.relays.len()];
        let mut costs_ns = vec![u64::MAX; network.relays.len()];
        costs_ns[self.root.to_index()] = 0;
        let mut frontier = BinaryHeap::from([Reverse((0, self.root))]);
        while let Some(Reverse((cost_ns, id))) = frontier.pop()
            && Some(id) != destination
        {
            let relay = network.get_relay(id);
            let may_forward =
                id == self.root || relay.transit && relay.state != AdminState::Removed;
            if cost_ns > costs_ns[id.to_index()] || !may_forward {
                continue;
            }
            for &direction in &relay.ports {
                let next = network.get_receiver(direction);
                let Some(link_cost_ns) = self.link_costs_ns[direction.to_index()] else { continue };
                let (mut next_cost_ns, best_ns) =
                    (cost_ns + link_cost_ns, costs_ns[next.to_index()]);
                if next_cost_ns < best_ns {
                    next_cost_ns += count_overlaps(network, direction, avoided) * OVERLAP_COST_NS;
                }
                if next_cost_ns < best_ns {
                    costs_ns[next.to_index()] = next_cost_ns;
                    tree[next.to_index()] = Some(direction);
                    frontier.push(Reverse((next_cost_ns, next)));
                }
            }
        }
        tree
    }

    fn compute_cost_ns(&self, network: &Network, direction: DirectedLinkId) -> Option<u64> {
        let is_down = self.down_links.binary_search(&direction.to_link()).is_ok();
        Some(compute_control_cost_ns(network, direction)? + u64::from(is_down) * DOWN_LINK_COST_NS)
    }
}

/// Counts the links, transit relays and shared-risk groups that `direction` shares with `avoided`.
fn count_overlaps(network: &Network, direction: DirectedLinkId, avoided: &[DirectedLinkId]) -> u64 {
    let groups = &network.get_link(direction).shared_risk_groups;
    let receiver = network.get_receiver(direction);
    let count_shared = |&other: &DirectedLinkId| {
        let other_groups = &network.get_link(other).shared_risk_groups;
        u64::from(other == direction)
            + u64::from(network.get_sender(other) == receiver)
            + u64::from(groups.iter().any(|group| other_groups.contains(group)))
    };
    avoided.iter().map(count_shared).sum()
}

fn trace_route(network: &Network, tree: &Tree, destination: RelayId) -> Vec<DirectedLinkId> {
    let get_previous = |&direction: &_| tree[network.get_sender(direction).to_index()];
    std::iter::successors(tree[destination.to_index()], get_previous).collect()
}
