//! The search for the paths of spare copies. It uses the network description and the link state, and
//! allocates only when the network changes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use arrayvec::ArrayVec;
use flatwire_model::{
    AdminState, DirectedLinkId, LinkId, MAX_HOP_COUNT, NS_PER_US, Network, PortIndex, RelayId,
};

use crate::wire::copy_route::{AvoidedLink, MAX_AVOIDED_COUNT};

/// A link costs its delay behind this backlog, so that copies prefer fast links.
const BACKLOG_BYTES: u64 = 800;
/// The cost of an avoided link, which is used only if there is no other path.
const AVOIDED_COST_US: u32 = 1_000_000;
/// The cost of entering the neighbor behind one avoided link. Behind two, it has probably failed.
const SUSPECT_COST_US: u32 = 6_000;
/// The trees that are kept, beside the one without avoided links.
const CACHED_TREE_COUNT: usize = 15;
/// One step of a search removes at most this many entries from the heap.
const STEP_ENTRY_COUNT: usize = 32;
const NO_EDGE: u32 = u32::MAX;

pub(super) type AvoidedLinks = ArrayVec<AvoidedLink, MAX_AVOIDED_COUNT>;
/// The port of each hop.
pub(super) type CopyPath = ArrayVec<u8, MAX_HOP_COUNT>;

#[derive(Clone, Copy, Debug)]
struct Edge {
    link: AvoidedLink,
    link_id: LinkId,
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
    /// By link. A link that is down costs as much as an avoided one.
    is_down: Vec<bool>,
    /// `is_down` has changed since the latest search for the first tree started.
    is_outdated: bool,
    /// The latest search will replace the first tree.
    is_refreshing: bool,
    trees: Vec<Tree>,
    /// The tree of the latest search. It is incomplete until `heap` is empty.
    searched_index: usize,
    costs_us: Vec<u32>,
    entry_costs_us: Vec<u32>,
    heap: BinaryHeap<Reverse<(u32, RelayId)>>,
}

impl PathFinder {
    /// Keeps the link state of `previous`.
    pub(super) fn new(network: &Network, root: RelayId, previous: Self) -> Self {
        let relay_count = network.relays.len();
        let mut finder =
            Self { root: root.to_index(), is_down: previous.is_down, ..Self::default() };
        finder.is_down.resize(network.links.len(), false);
        for (index, relay) in network.relays.iter().enumerate() {
            finder.first_edges.push(finder.edges.len());
            finder.is_transit.push(relay.transit);
            finder.edges.extend(relay.ports.iter().enumerate().map(|(port, &direction)| Edge {
                link: AvoidedLink {
                    sender: RelayId::from_index(index),
                    port: PortIndex::from_index(port),
                },
                link_id: direction.to_link(),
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
        finder.start_search();
        while finder.advance_search() {}
        finder
    }

    pub(super) fn set_link_down(&mut self, link: LinkId, is_down: bool) {
        if let Some(entry) = self.is_down.get_mut(link.to_index()) {
            self.is_outdated |= std::mem::replace(entry, is_down) != is_down;
        }
    }

    /// Does one step of adapting the trees to the link state. Returns `false` if they are current,
    /// which [`Self::prepare_tree`] requires.
    pub(super) fn advance_refresh(&mut self) -> bool {
        if self.is_refreshing {
            self.is_refreshing = self.advance_search();
            if !self.is_refreshing {
                self.trees.swap(0, self.searched_index);
            }
        } else if std::mem::take(&mut self.is_outdated) {
            // The first tree hides any other without avoided links.
            self.trees.iter_mut().for_each(|tree| tree.avoided.clear());
            self.heap.clear();
            (self.searched_index, self.is_refreshing) = (1, true);
            self.start_search();
        } else {
            return false;
        }
        true
    }

    /// Returns the relay at the other end of `link`.
    pub(super) fn get_receiver(&self, link: AvoidedLink) -> Option<RelayId> {
        let [first, end] = *self.first_edges.get(link.sender.to_index()..)?.first_chunk()?;
        Some(self.edges[first..end].get(link.port.to_index())?.receiver)
    }

    /// Returns whether [`Self::find_path`] has the tree for `avoided`. Otherwise does one step of a search.
    pub(super) fn prepare_tree(&mut self, avoided: &AvoidedLinks) -> bool {
        if self.advance_search() {
            return false;
        }
        let is_cached = self.trees.iter().any(|tree| tree.avoided == *avoided);
        if !is_cached {
            self.searched_index = self.searched_index % CACHED_TREE_COUNT + 1;
            self.trees[self.searched_index].avoided.clone_from(avoided);
            self.start_search();
        }
        is_cached
    }

    /// Returns the cheapest path to `egress`, unless it is empty, too long or does not exist. A
    /// non-empty `avoided` needs [`Self::prepare_tree`] first.
    pub(super) fn find_path(&self, egress: RelayId, avoided: &AvoidedLinks) -> Option<CopyPath> {
        let tree = self.trees.iter().find(|tree| tree.avoided == *avoided)?;
        let (mut path, mut relay) = (CopyPath::new(), egress.to_index());
        while path.is_empty() || relay != self.root {
            let edge = self.edges.get(*tree.last_edges.get(relay)? as usize)?;
            path.try_push(edge.link.port.0).ok()?;
            relay = edge.link.sender.to_index();
        }
        path.reverse();
        Some(path)
    }

    /// Starts Dijkstra's algorithm. The `pathfinding` crate would allocate on the pacer's thread.
    fn start_search(&mut self) {
        self.entry_costs_us.fill(0);
        for link in self.trees[self.searched_index].avoided.clone() {
            if let Some(receiver) = self.get_receiver(link) {
                let cost_us = &mut self.entry_costs_us[receiver.to_index()];
                *cost_us = if *cost_us == 0 { SUSPECT_COST_US } else { AVOIDED_COST_US };
            }
        }
        self.trees[self.searched_index].last_edges.fill(NO_EDGE);
        self.costs_us.fill(u32::MAX);
        self.costs_us[self.root] = 0;
        self.heap.push(Reverse((0, RelayId::from_index(self.root))));
    }

    /// Does one step of the latest search. Returns `false` if that was already complete.
    fn advance_search(&mut self) -> bool {
        let Tree { avoided, last_edges } = &mut self.trees[self.searched_index];
        for entry_index in 0..STEP_ENTRY_COUNT {
            let Some(Reverse((cost_us, relay))) = self.heap.pop() else { return entry_index > 0 };
            let relay = relay.to_index();
            if cost_us > self.costs_us[relay] {
                continue;
            }
            for edge_index in self.first_edges[relay]..self.first_edges[relay + 1] {
                let edge = self.edges[edge_index];
                let receiver = edge.receiver.to_index();
                let mut extra_us = self.entry_costs_us[receiver];
                if self.is_down[edge.link_id.to_index()]
                    || extra_us > 0 && avoided.contains(&edge.link)
                {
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
        true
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

#[cfg(test)]
mod tests {
    use flatwire_model::{Link, NS_PER_MS, SiteId};

    use super::*;

    #[test]
    fn search_takes_bounded_steps_and_leaves_the_first_paths_usable() {
        const RELAY_COUNT: usize = 10 * STEP_ENTRY_COUNT;
        // A line, and a link from relay 0 to relay 2.
        let mut network = Network::default();
        for index in 0..RELAY_COUNT {
            network.add_relay(&format!("r{index}"), SiteId(0)).unwrap();
        }
        for ends in (1..RELAY_COUNT).map(|index| [index - 1, index]).chain([[0, 2]]) {
            let link = Link::new(ends.map(RelayId::from_index), NS_PER_MS, 100_000_000);
            network.add_link(link).unwrap();
        }
        let mut finder = PathFinder::new(&network, RelayId(0), PathFinder::default());
        let avoided =
            AvoidedLinks::from_iter([AvoidedLink { sender: RelayId(0), port: PortIndex(1) }]);
        let mut step_count = 0;
        while !finder.prepare_tree(&avoided) {
            step_count += 1;
            assert_eq!(*finder.find_path(RelayId(3), &AvoidedLinks::new()).unwrap(), [1, 1]);
        }
        // One step starts the search, and relay 2 enters the heap twice.
        assert_eq!(step_count, 1 + (RELAY_COUNT + 1).div_ceil(STEP_ENTRY_COUNT));
        assert_eq!(*finder.find_path(RelayId(3), &avoided).unwrap(), [0, 1, 1]);

        for (is_down, expected) in [(true, &[0, 1, 1][..]), (false, &[1, 1])] {
            finder.set_link_down(LinkId::from_index(RELAY_COUNT - 1), is_down);
            while finder.advance_refresh() {
                assert!(finder.find_path(RelayId(3), &AvoidedLinks::new()).is_some());
            }
            assert_eq!(*finder.find_path(RelayId(3), &AvoidedLinks::new()).unwrap(), *expected);
        }
    }
}
