//! One A* run between the home relays of two endpoints.

use flatwire_model::{DirectedLinkId, RelayId};

use super::frontier::{Frontier, Label};
use super::paths::Candidate;
use super::terminals::Terminals;
use super::weights::LinkWeights;
use crate::topology::{GraphEdge, Resource, Topology};

/// The cost of an avoided resource. It exceeds the cost of any path without one.
const AVOIDANCE_COST: u64 = 1 << 48;
/// Most runs find their path within this many steps, and never start the backward search.
const BACKWARD_DELAY_STEP_COUNT: usize = 20;

/// Ordered so that the access to several resources is the maximum of theirs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Access {
    Free,
    Avoided,
    Excluded,
}

/// The result of a run.
#[derive(Clone)]
pub(super) enum RunResult {
    Found(Candidate),
    /// Every path uses an avoided resource. This is one of those that enclose the targets.
    Blocked(Resource),
    Unreachable,
}

/// A search from the targets over free resources, which ignores delays. Where full links enclose
/// the targets, it ends long before A* has visited every relay outside.
#[derive(Default)]
struct BackwardSearch {
    is_visited: Vec<bool>,
    stack: Vec<RelayId>,
    blocker: Option<Resource>,
    has_met_frontier: bool,
}

/// The inputs of one run.
pub(super) struct Run<'a> {
    pub topology: &'a Topology,
    pub terminals: &'a Terminals,
    pub weights: &'a LinkWeights<'a>,
    pub access: &'a [Access],
    pub hop_cost: u64,
}

impl Run<'_> {
    /// Returns the cheapest path, and the number of relays that were settled.
    pub(crate) fn search_graph(&self, frontier: &mut Frontier) -> (RunResult, usize) {
        frontier.clear();
        for &source in &self.terminals.sources {
            let attachment = self.terminals.get_attachment(self.topology, 0, source);
            if let Some(cost) =
                self.find_penalty(&[source.to_index(), attachment.unwrap_or(source.to_index())])
            {
                let label = Label { cost, delay_ns: 0, arrival: None, is_settled: false };
                self.relax_label(frontier, source, label);
            }
        }
        let (mut best, mut step_count) = (None, 0);
        let mut backward = BackwardSearch::default();
        while let Some((id, label)) = frontier.pop_below(best.map_or(u64::MAX, |(cost, _)| cost)) {
            step_count += 1;
            if self.terminals.targets.contains(&id)
                && let Some(cost) = self
                    .find_penalty(self.terminals.get_attachment(self.topology, 1, id).as_slice())
            {
                best = best.into_iter().chain([(label.cost + cost, id)]).min();
            }
            if label.arrival.is_none() || self.topology.is_transit(id) {
                for &direction in &self.topology.network.get_relay(id).ports {
                    self.relax_link(frontier, &label, direction);
                }
            }
            if step_count > BACKWARD_DELAY_STEP_COUNT
                && !self.step_backward(&mut backward, frontier)
            {
                return (
                    backward.blocker.map_or(RunResult::Unreachable, RunResult::Blocked),
                    step_count,
                );
            }
        }
        let path = best.map(|(cost, egress)| self.trace_path(frontier, egress, cost));
        (path.map_or(RunResult::Unreachable, RunResult::Found), step_count)
    }

    /// Returns the cost of a step that uses `resources`, unless one of them is excluded.
    #[inline]
    fn find_penalty(&self, resources: &[Resource]) -> Option<u64> {
        let access = resources.iter().fold(Access::Free, |worst, &id| worst.max(self.access[id]));
        (access != Access::Excluded).then_some(access as u64 * AVOIDANCE_COST)
    }

    /// Extends the path of `label` by `direction`. The tests that read no ledger come first.
    fn relax_link(&self, frontier: &mut Frontier, label: &Label, direction: DirectedLinkId) {
        let edge = &self.topology.edges[direction.to_index()];
        let known = frontier.get_label(edge.receiver);
        let least_delay_ns = label.delay_ns + edge.least_delay_ns;
        if !known.is_settled
            && label.cost + edge.least_delay_ns < known.cost
            && self.weights.estimate_cost(edge.receiver, least_delay_ns).is_some()
            && let Some(penalty) = self.find_penalty(self.terminals.get_hop_resources(edge))
            && let Some(weight) = self.weights.get_weight(direction)
            && let delay_ns = label.delay_ns + u64::from(weight.delay_ns)
            && (weight.burst_delay_ns == 0
                || self
                    .weights
                    .estimate_cost(edge.receiver, delay_ns + u64::from(weight.burst_delay_ns))
                    .is_some())
        {
            let label = Label {
                cost: label.cost + u64::from(weight.cost) + self.hop_cost + penalty,
                delay_ns,
                arrival: Some(direction),
                is_settled: false,
            };
            self.relax_label(frontier, edge.receiver, label);
        }
    }

    fn relax_label(&self, frontier: &mut Frontier, relay: RelayId, label: Label) {
        if label.cost < frontier.get_label(relay).cost
            && let Some(remaining_cost) = self.weights.estimate_cost(relay, label.delay_ns)
        {
            frontier.push_label(relay, label, label.cost + remaining_cost);
        }
    }

    /// Expands one relay, and returns false once no path of free resources can exist.
    fn step_backward(&self, search: &mut BackwardSearch, frontier: &Frontier) -> bool {
        if search.has_met_frontier {
            return true;
        }
        if search.is_visited.is_empty() {
            search.is_visited.resize(self.topology.network.relays.len(), false);
            for &target in &self.terminals.targets {
                let attachment = self.terminals.get_attachment(self.topology, 1, target);
                self.visit_backward(search, target, attachment.as_slice());
            }
        }
        let Some(relay) = search.stack.pop() else { return false };
        search.has_met_frontier = self.terminals.sources.contains(&relay)
            || frontier.get_label(relay).cost < AVOIDANCE_COST;
        for port in &self.topology.network.get_relay(relay).ports {
            let edge: &GraphEdge = &self.topology.edges[port.to_reverse().to_index()];
            if !search.is_visited[edge.sender.to_index()]
                && self.weights.get_weight(port.to_reverse()).is_some()
            {
                self.visit_backward(search, edge.sender, self.terminals.get_hop_resources(edge));
            }
        }
        true
    }

    fn visit_backward(&self, search: &mut BackwardSearch, relay: RelayId, resources: &[Resource]) {
        match self.find_penalty(resources) {
            Some(0) => {
                search.is_visited[relay.to_index()] = true;
                search.stack.push(relay);
            }
            Some(_) if search.blocker.is_none() => {
                search.blocker =
                    resources.iter().copied().find(|&id| self.access[id] == Access::Avoided);
            }
            _ => {}
        }
    }

    fn trace_path(&self, frontier: &Frontier, egress: RelayId, cost: u64) -> Candidate {
        let mut path = Candidate {
            ingress: egress,
            egress,
            directions: Vec::with_capacity(8),
            uncertainty_ns: 0,
            cost,
        };
        while let Some(direction) = frontier.get_label(path.ingress).arrival {
            let edge = &self.topology.edges[direction.to_index()];
            path.directions.push(direction);
            path.uncertainty_ns += edge.uncertainty_ns;
            path.ingress = edge.sender;
        }
        path.directions.reverse();
        path
    }
}
