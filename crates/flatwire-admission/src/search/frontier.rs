//! The labels and the priority queue of one A* run.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use flatwire_model::{DirectedLinkId, RelayId};

use crate::topology::{GraphEdge, Topology, UNREACHABLE_NS};

/// The cheapest known path to one relay.
#[derive(Clone, Copy)]
pub(super) struct Label {
    pub cost: u64,
    pub delay_ns: u64,
    pub arrival: Option<DirectedLinkId>,
    pub is_settled: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    /// The relay's label is final.
    Settle(RelayId),
    /// The link may lie on the cheapest path, so its ledger must be read.
    Weigh(DirectedLinkId),
}

pub(super) struct Frontier<'a> {
    pub labels: Vec<Label>,
    queue: BinaryHeap<Reverse<(u64, Step)>>,
    target_distances_ns: Vec<&'a [u64]>,
    /// The estimated cost of a nanosecond of remaining distance.
    distance_factor: u64,
    delay_limit_ns: u64,
}

impl<'a> Frontier<'a> {
    pub fn new(
        topology: &'a Topology,
        targets: &[RelayId],
        delay_limit_ns: u64,
        distance_factor: u64,
    ) -> Self {
        let unreached = Label { cost: u64::MAX, delay_ns: 0, arrival: None, is_settled: false };
        Self {
            labels: vec![unreached; topology.network.relays.len()],
            queue: BinaryHeap::with_capacity(64),
            target_distances_ns: targets.iter().map(|&id| topology.get_distances_ns(id)).collect(),
            delay_limit_ns,
            distance_factor,
        }
    }

    /// Returns the estimated cost to a target, if this path to `relay` is the cheapest so far and a
    /// target is still within the delay limit.
    fn estimate_total_cost(&self, relay: RelayId, cost: u64, delay_ns: u64) -> Option<u64> {
        let index = relay.to_index();
        if cost >= self.labels[index].cost {
            return None;
        }
        let distances_ns = self.target_distances_ns.iter().map(|table| table[index]);
        let remaining_ns = distances_ns.fold(UNREACHABLE_NS, u64::min);
        (delay_ns + remaining_ns <= self.delay_limit_ns)
            .then(|| cost + remaining_ns * self.distance_factor)
    }

    /// Records a cheaper path to `relay`.
    pub fn relax_label(
        &mut self,
        relay: RelayId,
        cost: u64,
        delay_ns: u64,
        arrival: Option<DirectedLinkId>,
    ) {
        if let Some(total_cost) = self.estimate_total_cost(relay, cost, delay_ns) {
            self.labels[relay.to_index()] = Label { cost, delay_ns, arrival, is_settled: false };
            self.queue.push(Reverse((total_cost, Step::Settle(relay))));
        }
    }

    /// Queues a link of a settled relay at its least possible cost. Most never leave the queue.
    pub fn defer_link(&mut self, direction: DirectedLinkId, edge: &GraphEdge) {
        let label = self.labels[edge.sender.to_index()];
        let [cost, delay_ns] = [label.cost, label.delay_ns].map(|sum| sum + edge.least_delay_ns);
        if let Some(total_cost) = self.estimate_total_cost(edge.receiver, cost, delay_ns) {
            self.queue.push(Reverse((total_cost, Step::Weigh(direction))));
        }
    }

    /// Returns the next step through which a target may cost less than `cost_limit`.
    pub fn pop_below(&mut self, cost_limit: u64) -> Option<Step> {
        loop {
            let Reverse((_, step)) = self.queue.pop().filter(|entry| entry.0.0 < cost_limit)?;
            let Step::Settle(relay) = step else { return Some(step) };
            if !std::mem::replace(&mut self.labels[relay.to_index()].is_settled, true) {
                return Some(step);
            }
        }
    }
}
