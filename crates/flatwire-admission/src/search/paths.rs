//! A* search for one path between the home relays of two endpoints.

use std::cell::{Cell, OnceCell};

use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::{AdminState, DirectedLinkId, MAX_HOP_COUNT, Protection, RelayId, Route};

use super::frontier::{Frontier, Label, Step};
use super::view::View;
use crate::bound::compute_delay_limit_ns;
use crate::demand::{HopDemand, Traffic, find_interval};
use crate::link::LinkLedger;
use crate::topology::Resource;

/// The cost of an avoided resource. It exceeds the cost of any path without one.
const AVOIDANCE_COST: u64 = 1 << 48;
/// The cost per hop that makes the search prefer the fewest hops.
const HOP_COST: u64 = 1 << 36;
/// The number of search steps after which a finder reports that its work limit is reached.
const WORK_LIMIT: usize = 10_000;
/// The limit for a flow other than a trip, once the search has met a link without room for it.
const SATURATED_WORK_LIMIT: usize = 2_500;

/// The relays at which the routes of a leg may start and end, and what they must not share.
#[derive(Clone, Debug)]
pub(crate) struct Terminals {
    pub sources: Vec<RelayId>,
    pub targets: Vec<RelayId>,
    pub protection: Protection,
    pub is_trip: bool,
}

/// What the search minimizes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Metric {
    /// The least worst-case delay that the links can still offer.
    Delay,
    /// The delay plus the price, with each link at the budget that minimizes this sum.
    Price { ns_per_byte_price: f32 },
}

/// A sequence of links that has no budgets yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Candidate {
    pub ingress: RelayId,
    pub egress: RelayId,
    pub directions: Vec<DirectedLinkId>,
    pub uncertainty_ns: u64,
    /// The cost under the metric of the search that found it.
    pub cost: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Free,
    Avoided,
    Excluded,
}

/// Finds paths for one leg over the links that are in service and have room for its traffic.
pub(crate) struct PathFinder<'a> {
    view: &'a View<'a>,
    terminals: &'a Terminals,
    metric: Metric,
    delay_limit_ns: u64,
    record_bytes: u64,
    burst_bytes: u64,
    bytes_per_second: u64,
    work_count: Cell<usize>,
    work_limit: Cell<usize>,
    /// The results of [`Self::weigh_link`], which all A* runs of one search share.
    link_weights: Vec<OnceCell<Option<(u32, u32)>>>,
}

impl<'a> PathFinder<'a> {
    pub fn new(view: &'a View, terminals: &'a Terminals, traffic: Traffic, metric: Metric) -> Self {
        let demand = HopDemand::new(traffic, 0, 0, 1);
        Self {
            view,
            terminals,
            metric,
            delay_limit_ns: compute_delay_limit_ns(traffic.bound_ns, 0),
            record_bytes: demand.record_bytes,
            burst_bytes: demand.record_bytes * traffic.count_records(0),
            bytes_per_second: demand.compute_bytes_per_second(),
            work_count: Cell::new(0),
            work_limit: Cell::new(WORK_LIMIT),
            link_weights: vec![OnceCell::new(); view.topology.edges.len()],
        }
    }

    pub fn has_reached_work_limit(&self) -> bool {
        self.work_count.get() > self.work_limit.get()
    }

    /// Finds the cheapest path that uses no `excluded` resource and the fewest `avoided` ones.
    pub fn find_path(&self, excluded: &[Resource], avoided: &[Resource]) -> Option<Candidate> {
        // Four more resources stand for the attachments of two dual-homed endpoints.
        let mut access = vec![Access::Free; self.view.topology.resource_count + 4];
        for &resource in avoided {
            access[resource] = Access::Avoided;
        }
        let failed_relays = self.view.outages.relays.iter().map(|relay| relay.to_index());
        for resource in excluded.iter().copied().chain(failed_relays) {
            access[resource] = Access::Excluded;
        }
        [0, HOP_COST]
            .into_iter()
            .map_while(|hop_cost| self.search_graph(&access, hop_cost))
            .find(|path| path.directions.len() <= MAX_HOP_COUNT)
    }

    /// Lists the resources of `path` that the leg's other route must not use.
    pub fn list_resources(&self, path: &Candidate) -> Vec<Resource> {
        self.collect_resources(path.ingress, path.egress, path.directions.iter().copied())
    }

    /// Lists the resources of `route` that the leg's other route must not use.
    pub fn list_route_resources(&self, route: &Route) -> Vec<Resource> {
        let directions = route.iter_hops().map(|hop| hop.direction);
        self.collect_resources(route.ingress, route.egress, directions)
    }

    fn collect_resources(
        &self,
        ingress: RelayId,
        egress: RelayId,
        directions: impl Iterator<Item = DirectedLinkId>,
    ) -> Vec<Resource> {
        let mut resources = vec![ingress.to_index()];
        resources.extend(directions.flat_map(|direction| self.iter_hop_resources(direction)));
        for homes in [&self.terminals.sources, &self.terminals.targets] {
            if let [only_home] = homes[..] {
                resources.retain(|&resource| resource != only_home.to_index());
            }
        }
        resources.extend(self.get_attachment(0, ingress));
        resources.extend(self.get_attachment(1, egress));
        resources
    }

    /// Returns the attachment of a dual-homed source (`side` 0) or destination (1) to `relay`.
    fn get_attachment(&self, side: usize, relay: RelayId) -> Option<Resource> {
        let homes = [&self.terminals.sources, &self.terminals.targets][side];
        let index = homes.iter().position(|&home| home == relay && homes.len() > 1)?;
        Some(self.view.topology.resource_count + 2 * side + index)
    }

    fn iter_hop_resources(&self, direction: DirectedLinkId) -> impl Iterator<Item = Resource> {
        let edge = &self.view.topology.edges[direction.to_index()];
        let count = if self.terminals.protection == Protection::Full { usize::MAX } else { 1 };
        edge.resources.iter().copied().take(count).chain([edge.receiver.to_index()])
    }

    /// Returns the least budget index for one record, unless `link` lacks room for the traffic.
    fn find_least_interval(&self, link: &LinkLedger) -> Option<usize> {
        let share = self.view.share;
        if !link.has_free_rate(self.bytes_per_second, share)
            || (self.burst_bytes > self.record_bytes
                && BUDGET_GRID_NS[link.find_free_interval(self.burst_bytes, share)?]
                    > self.delay_limit_ns)
        {
            return None;
        }
        link.find_free_interval(self.record_bytes, share)
    }

    /// Returns the cost and the least delay of `direction`, unless it cannot carry the traffic.
    fn weigh_link(&self, direction: DirectedLinkId) -> Option<(u32, u32)> {
        let edge = &self.view.topology.edges[direction.to_index()];
        if !edge.is_active || self.view.outages.directions.contains(&direction) {
            return None;
        }
        let link = self.view.get_link(direction);
        let Some(least_index) = self.find_least_interval(link) else {
            if !self.terminals.is_trip {
                self.work_limit.set(SATURATED_WORK_LIMIT);
            }
            return None;
        };
        let fixed_ns = link.fixed_delay_ns + edge.uncertainty_ns;
        let delay_ns = u32::try_from(fixed_ns + BUDGET_GRID_NS[least_index]).ok()?;
        let Metric::Price { ns_per_byte_price } = self.metric else {
            return Some((delay_ns, delay_ns));
        };
        let prices = &link.profile().prices;
        let budget_cost = (least_index..=find_interval(self.delay_limit_ns / 2).max(least_index))
            .step_by(4)
            .map(|index| BUDGET_GRID_NS[index] as f32 + prices[index] * ns_per_byte_price)
            .fold(f32::MAX, f32::min);
        Some(((fixed_ns as u32).saturating_add(budget_cost as u32), delay_ns))
    }

    fn search_graph(&self, access: &[Access], hop_cost: u64) -> Option<Candidate> {
        let topology = self.view.topology;
        let distance_factor = if matches!(self.metric, Metric::Delay) { 1 } else { 2 };
        let mut frontier =
            Frontier::new(topology, &self.terminals.targets, self.delay_limit_ns, distance_factor);
        for &source in &self.terminals.sources {
            let resources = self.get_attachment(0, source).into_iter().chain([source.to_index()]);
            if let Some(cost) = sum_access_cost(access, resources) {
                frontier.relax_label(source, cost, 0, None);
            }
        }
        let mut best: Option<(u64, RelayId)> = None;
        while let Some(step) = frontier.pop_below(best.map_or(u64::MAX, |(cost, _)| cost)) {
            let id = match step {
                Step::Settle(id) => id,
                Step::Weigh(direction) => {
                    self.relax_link(&mut frontier, access, direction, hop_cost);
                    continue;
                }
            };
            let label = frontier.labels[id.to_index()];
            self.work_count.update(|count| count + 1);
            if self.terminals.targets.contains(&id)
                && let Some(cost) = sum_access_cost(access, self.get_attachment(1, id).into_iter())
            {
                best = best.into_iter().chain([(label.cost + cost, id)]).min();
            }
            let relay = topology.network.get_relay(id);
            if label.arrival.is_some() && !(relay.transit && relay.state == AdminState::Active) {
                continue;
            }
            for &direction in &relay.ports {
                if self.link_weights[direction.to_index()].get().is_some() {
                    self.relax_link(&mut frontier, access, direction, hop_cost);
                } else {
                    frontier.defer_link(direction, &topology.edges[direction.to_index()]);
                }
            }
        }
        best.map(|(cost, egress)| self.trace_path(&frontier.labels, egress, cost))
    }

    fn relax_link(
        &self,
        frontier: &mut Frontier,
        access: &[Access],
        direction: DirectedLinkId,
        hop_cost: u64,
    ) {
        let index = direction.to_index();
        let edge = &self.view.topology.edges[index];
        if !frontier.labels[edge.receiver.to_index()].is_settled
            && let Some(penalty) = sum_access_cost(access, self.iter_hop_resources(direction))
            && let Some((link_cost, delay_ns)) =
                *self.link_weights[index].get_or_init(|| self.weigh_link(direction))
        {
            let label = frontier.labels[edge.sender.to_index()];
            let cost = label.cost + u64::from(link_cost) + hop_cost + penalty;
            frontier.relax_label(
                edge.receiver,
                cost,
                label.delay_ns + u64::from(delay_ns),
                Some(direction),
            );
        }
    }

    fn trace_path(&self, labels: &[Label], egress: RelayId, cost: u64) -> Candidate {
        let mut path =
            Candidate { ingress: egress, egress, directions: Vec::new(), uncertainty_ns: 0, cost };
        while let Some(direction) = labels[path.ingress.to_index()].arrival {
            let edge = &self.view.topology.edges[direction.to_index()];
            path.directions.push(direction);
            path.uncertainty_ns += edge.uncertainty_ns;
            path.ingress = edge.sender;
        }
        path.directions.reverse();
        path
    }
}

/// Returns the cost of one step that uses `resources`, unless one of them is excluded.
fn sum_access_cost(
    access: &[Access],
    mut resources: impl Iterator<Item = Resource>,
) -> Option<u64> {
    resources.try_fold(0, |cost, resource| match access[resource] {
        Access::Free => Some(cost),
        Access::Avoided => Some(AVOIDANCE_COST),
        Access::Excluded => None,
    })
}
