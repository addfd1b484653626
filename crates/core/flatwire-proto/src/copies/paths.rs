//! The search for the paths of spare copies. It uses the network description and no link state, and
//! allocates only when the network changes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use arrayvec::ArrayVec;
use flatwire_model::{
    AdminState, DirectedLinkId, MAX_HOP_COUNT, NS_PER_US, Network, PortIndex, RelayId,
};

use crate::wire::record::{AvoidedLink, MAX_AVOIDED_COUNT};

/// A link costs its delay behind this backlog, so that copies prefer fast links.
const BACKLOG_BYTES: u64 = 800;
/// The cost of an avoided link, which is used only if there is no other path.
const AVOIDED_COST_US: u32 = 1_000_000;
/// The cost of entering the neighbor behind one avoided link. Behind two, it has probably failed.
const SUSPECT_COST_US: u32 = 6_000;
/// The trees that are kept, beside the one without avoided links.
const CACHED_TREE_COUNT: usize = 15;
const NO_EDGE: u32 = u32::MAX;

pub(super) type AvoidedLinks = ArrayVec<AvoidedLink, MAX_AVOIDED_COUNT>;
/// The port of each hop.
pub(super) type CopyPath = ArrayVec<u8, MAX_HOP_COUNT>;

#[derive(Clone, Copy, Debug)]
struct Edge {
    link: AvoidedLink,
    receiver: RelayId,
    cost_us: u32,
}

/// The cheapest paths from this relay.
#[derive(Clone, Debug, Default)]
struct Tree {
    avoided: AvoidedLinks,
    /// For each relay, the index of the last edge of its path.
    last_edges: Vec<u32>,
}

#[derive(Debug, Default)]
pub(super) struct PathFinder {
    root: usize,
    /// One for each port, in the order of relays and ports. A removed link has the largest cost.
    edges: Vec<Edge>,
    /// The index of each relay's first edge, and then the edge count.
    first_edges: Vec<usize>,
    is_transit: Vec<bool>,
    trees: Vec<Tree>,
    replaced_index: usize,
    costs_us: Vec<u32>,
    entry_costs_us: Vec<u32>,
    heap: BinaryHeap<Reverse<(u32, RelayId)>>,
}

impl PathFinder {
    pub(super) fn new(network: &Network, root: RelayId) -> Self {
        let relay_count = network.relays.len();
        let mut finder = Self { root: root.to_index(), ..Self::default() };
        for (index, relay) in network.relays.iter().enumerate() {
            finder.first_edges.push(finder.edges.len());
            finder.is_transit.push(relay.transit);
            finder.edges.extend(relay.ports.iter().enumerate().map(|(port, &direction)| Edge {
                link: AvoidedLink {
                    sender: RelayId::from_index(index),
                    port: PortIndex::from_index(port),
                },
                receiver: network.get_receiver(direction),
                cost_us: compute_cost_us(network, direction),
            }));
        }
        finder.first_edges.push(finder.edges.len());
        finder.costs_us = vec![u32::MAX; relay_count];
        finder.entry_costs_us = vec![u32::MAX; relay_count];
        finder.heap.reserve(finder.edges.len() + 1);
        finder.trees =
            vec![
                Tree { avoided: AvoidedLinks::new(), last_edges: vec![NO_EDGE; relay_count] };
                1 + CACHED_TREE_COUNT
            ];
        finder.search_tree(0);
        finder
    }

    /// Returns the relay at the other end of `link`.
    pub(super) fn get_receiver(&self, link: AvoidedLink) -> Option<RelayId> {
        let [first, end] = *self.first_edges.get(link.sender.to_index()..)?.first_chunk()?;
        Some(self.edges[first..end].get(link.port.to_index())?.receiver)
    }

    /// Returns whether `find_path` needs no search for `avoided`.
    pub(super) fn is_cached(&self, avoided: &AvoidedLinks) -> bool {
        self.trees.iter().any(|tree| tree.avoided == *avoided)
    }

    /// Returns the cheapest path to `egress`, unless it is empty, too long or does not exist.
    pub(super) fn find_path(
        &mut self,
        egress: RelayId,
        avoided: &AvoidedLinks,
    ) -> Option<CopyPath> {
        let index =
            self.trees.iter().position(|tree| tree.avoided == *avoided).unwrap_or_else(|| {
                self.replaced_index = self.replaced_index % CACHED_TREE_COUNT + 1;
                self.trees[self.replaced_index].avoided.clone_from(avoided);
                self.search_tree(self.replaced_index);
                self.replaced_index
            });
        let (mut path, mut relay) = (CopyPath::new(), egress.to_index());
        while path.is_empty() || relay != self.root {
            let edge = self.edges.get(*self.trees[index].last_edges.get(relay)? as usize)?;
            path.try_push(edge.link.port.0).ok()?;
            relay = edge.link.sender.to_index();
        }
        path.reverse();
        Some(path)
    }

    /// Runs Dijkstra's algorithm. The `pathfinding` crate would allocate on the pacer's thread.
    fn search_tree(&mut self, index: usize) {
        self.entry_costs_us.fill(0);
        for link in self.trees[index].avoided.clone() {
            if let Some(receiver) = self.get_receiver(link) {
                let cost_us = &mut self.entry_costs_us[receiver.to_index()];
                *cost_us = if *cost_us == 0 { SUSPECT_COST_US } else { AVOIDED_COST_US };
            }
        }
        let Tree { avoided, last_edges } = &mut self.trees[index];
        last_edges.fill(NO_EDGE);
        self.costs_us.fill(u32::MAX);
        self.costs_us[self.root] = 0;
        self.heap.push(Reverse((0, RelayId::from_index(self.root))));
        while let Some(Reverse((cost_us, relay))) = self.heap.pop() {
            let relay = relay.to_index();
            if cost_us > self.costs_us[relay] {
                continue;
            }
            for edge_index in self.first_edges[relay]..self.first_edges[relay + 1] {
                let edge = self.edges[edge_index];
                let receiver = edge.receiver.to_index();
                let mut extra_us = self.entry_costs_us[receiver];
                if extra_us > 0 && avoided.contains(&edge.link) {
                    extra_us += AVOIDED_COST_US;
                }
                let total_us = cost_us.saturating_add(edge.cost_us).saturating_add(extra_us);
                if total_us < self.costs_us[receiver] {
                    (self.costs_us[receiver], last_edges[receiver]) = (total_us, edge_index as u32);
                    if self.is_transit[receiver] {
                        self.heap.push(Reverse((total_us, edge.receiver)));
                    }
                }
            }
        }
    }
}

fn compute_cost_us(network: &Network, direction: DirectedLinkId) -> u32 {
    let (link, schedule) = (network.get_link(direction), network.get_schedule(direction));
    let receiver = network.get_relay(network.get_receiver(direction));
    if [link.state, receiver.state].contains(&AdminState::Removed) {
        return u32::MAX;
    }
    let backlog_ns = BACKLOG_BYTES * schedule.period_ns() / schedule.slot_payload_bytes();
    let delay_ns = link.latency_ns + schedule.period_ns() / 2 + backlog_ns;
    u32::try_from(delay_ns / NS_PER_US).unwrap_or(u32::MAX)
}
