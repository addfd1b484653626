//! The capacity that receipts take on the cheapest control route from each egress to each ingress.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::{Arc, OnceLock};

use flatwire_model::control_cost::compute_control_cost_ns;
use flatwire_model::{
    AdminState, DirectedLinkId, EndpointId, FlowClass, FlowSpec, NS_PER_S, Network, Protection,
    Refusal, RelayId, Route, Schedule,
};
use rayon::prelude::*;

use crate::demand::iter_route_demands;
use crate::ledger::Ledger;
use crate::link::RESERVED_PERCENT;

/// On a busy path, an egress merges a route's receipts into one entry of 8 bytes every 500 ms. At this
/// rate the entry, with its share of the packet headers, leaves in about 300 ms. The sender waits 850 ms
/// past the bound for both.
const ROUTE_BYTES_PER_SECOND: u64 = 32;
/// The packet headers of one egress's batches to one ingress, if those are small.
const PAIR_BYTES_PER_SECOND: u64 = 96;

/// The longest time for which the bursts of a link's records may delay its receipts.
const MAX_BURST_DELAY_MS: u64 = 300;

/// For each relay, the last link of its control route from one root.
type Tree = Vec<Option<DirectedLinkId>>;

/// Of equally cheap routes, this takes the one that a relay's own search finds first.
fn build_tree(network: &Network, root: RelayId) -> Tree {
    let mut labels = vec![(u64::MAX, None); network.relays.len()];
    labels[root.to_index()].0 = 0;
    let mut frontier = BinaryHeap::from([Reverse((0, root))]);
    while let Some(Reverse((sender_cost_ns, sender))) = frontier.pop() {
        let relay = network.get_relay(sender);
        let may_forward = sender == root || relay.transit && relay.state != AdminState::Removed;
        if !may_forward || sender_cost_ns > labels[sender.to_index()].0 {
            continue;
        }
        for &direction in &relay.ports {
            let receiver = network.get_receiver(direction);
            let label = &mut labels[receiver.to_index()];
            if label.0 > sender_cost_ns
                && let Some(cost_ns) = compute_control_cost_ns(network, direction)
                && sender_cost_ns + cost_ns < label.0
            {
                *label = (sender_cost_ns + cost_ns, Some(direction));
                frontier.push(Reverse((label.0, receiver)));
            }
        }
    }
    labels.into_iter().map(|(_, direction)| direction).collect()
}

/// The routes between one ingress and one egress. The first count is of those with receipts of their own,
/// and the second of those that share them with their partner.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RouteCounts([u64; 2]);

impl RouteCounts {
    /// Both routes of a protected leg between two single homes have the same ends.
    fn select_index(network: &Network, spec: &FlowSpec, egress: RelayId) -> usize {
        let get_homes = |&endpoint| {
            network
                .endpoints
                .get(EndpointId::to_index(endpoint))
                .map_or(&[][..], |entry| &entry.home_relays)
        };
        let mut destinations = spec.destinations.iter().map(get_homes);
        usize::from(
            spec.protection != Protection::None
                && get_homes(&spec.source).len() == 1
                && destinations.all(|homes| homes.len() == 1 || !homes.contains(&egress)),
        )
    }

    pub(crate) fn add_route(&mut self, network: &Network, spec: &FlowSpec, egress: RelayId) {
        self.0[Self::select_index(network, spec, egress)] += 1;
    }

    /// A version that changes an endpoint's homes leaves its routes in the other count.
    fn subtract_route(&mut self, network: &Network, spec: &FlowSpec, egress: RelayId) {
        let index = Self::select_index(network, spec, egress);
        let count = &mut self.0[if self.0[index] > 0 { index } else { 1 - index }];
        *count = count.strict_sub(1);
    }

    fn compute_rate(self) -> u64 {
        let half_count = 2 * self.0[0] + self.0[1];
        half_count * ROUTE_BYTES_PER_SECOND / 2 + half_count.min(1) * PAIR_BYTES_PER_SECOND
    }
}

/// The receipts of all booked routes. A clone shares the egresses that do not change.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReceiptLoads {
    /// For each egress, the number of routes from each ingress.
    route_counts: Vec<Arc<BTreeMap<RelayId, RouteCounts>>>,
    /// For each link direction, in bytes a second.
    rates: Vec<u64>,
    /// For each egress, computed on first use.
    trees: Arc<[OnceLock<Tree>]>,
}

impl ReceiptLoads {
    /// Returns the rate on each direction for the given number of routes to each egress from each ingress.
    pub(crate) fn compute_rates(
        network: &Network,
        route_counts: BTreeMap<[RelayId; 2], RouteCounts>,
    ) -> Vec<u64> {
        let mut loads = Self::default().with_network(network);
        loads.build_trees(network);
        for (ends, route_count) in route_counts {
            loads.update_route_count(network, ends, |counts| *counts = route_count);
        }
        loads.rates
    }

    /// Builds the control routes from every relay on all cores, for a caller that will use most.
    pub(crate) fn build_trees(&self, network: &Network) {
        self.trees.par_iter().enumerate().with_min_len(16).for_each(|(index, tree)| {
            tree.get_or_init(|| build_tree(network, RelayId::from_index(index)));
        });
    }

    /// Returns the same receipts on the control routes of a later version of the network.
    pub(crate) fn with_network(&self, network: &Network) -> Self {
        let mut loads = Self {
            route_counts: vec![Arc::default(); network.relays.len()],
            rates: vec![0; 2 * network.links.len()],
            trees: network.relays.iter().map(|_| OnceLock::new()).collect(),
        };
        for (egress_index, counts) in self.route_counts.iter().enumerate() {
            for (&ingress, &route_count) in counts.iter() {
                let ends = [RelayId::from_index(egress_index), ingress];
                loads.update_route_count(network, ends, |counts| *counts = route_count);
            }
        }
        loads
    }

    pub(crate) fn add_route(&mut self, network: &Network, spec: &FlowSpec, route: &Route) {
        self.update_route_count(network, [route.egress, route.ingress], |counts| {
            counts.add_route(network, spec, route.egress)
        });
    }

    /// Subtracts a route that was added before.
    pub(crate) fn subtract_route(&mut self, network: &Network, spec: &FlowSpec, route: &Route) {
        self.update_route_count(network, [route.egress, route.ingress], |counts| {
            counts.subtract_route(network, spec, route.egress)
        });
    }

    fn update_route_count(
        &mut self,
        network: &Network,
        [egress, ingress]: [RelayId; 2],
        update: impl Fn(&mut RouteCounts),
    ) {
        let directions = self.list_directions(network, [egress, ingress]);
        let counts = Arc::make_mut(&mut self.route_counts[egress.to_index()]);
        let route_count = counts.entry(ingress).or_default();
        let previous_rate = route_count.compute_rate();
        update(route_count);
        for direction in directions {
            let rate = &mut self.rates[direction.to_index()];
            *rate = *rate - previous_rate + route_count.compute_rate();
        }
    }

    pub(crate) fn list_directions(
        &self,
        network: &Network,
        [egress, ingress]: [RelayId; 2],
    ) -> Vec<DirectedLinkId> {
        let tree = self.trees[egress.to_index()].get_or_init(|| build_tree(network, egress));
        let get_previous = |&direction: &_| tree[network.get_sender(direction).to_index()];
        std::iter::successors(tree[ingress.to_index()], get_previous).collect()
    }

    /// Returns what `route` would add to each direction of its control route.
    fn compute_added_rate(&self, network: &Network, spec: &FlowSpec, route: &Route) -> u64 {
        let counts = &self.route_counts[route.egress.to_index()];
        let mut counts = counts.get(&route.ingress).copied().unwrap_or_default();
        let previous_rate = counts.compute_rate();
        counts.add_route(network, spec, route.egress);
        counts.compute_rate() - previous_rate
    }
}

/// Returns the part of `receipt_rate` that needs guaranteed capacity. Half of the control share is free.
pub(crate) fn compute_excess_rate(schedule: Schedule, receipt_rate: u64) -> u64 {
    let share_bytes = schedule.slot_payload_bytes() - schedule.slot_guaranteed_bytes();
    receipt_rate.saturating_sub(share_bytes * NS_PER_S / schedule.period_ns() / 2)
}

/// Returns the rate beyond the peak rates that sends `burst_bytes` of records before they delay receipts too
/// long. Records precede the part of `receipt_rate` that exceeds the control share.
pub(crate) fn compute_burst_clearing_rate(
    schedule: Schedule,
    receipt_rate: u64,
    burst_bytes: u64,
) -> u64 {
    let excess_rate = compute_excess_rate(schedule, receipt_rate);
    let delaying_bytes =
        u128::from(burst_bytes) * u128::from(excess_rate) / u128::from(receipt_rate.max(1));
    delaying_bytes as u64 * 1_000 / MAX_BURST_DELAY_MS
}

fn compute_supply_rate(schedule: Schedule) -> u64 {
    schedule.slot_guaranteed_bytes() * NS_PER_S / schedule.period_ns()
}

impl Ledger {
    /// Names a link direction whose receipts would stop fitting in `next`, because of the routes that
    /// `staged` adds to this ledger or because its schedule shrinks. No replica applies this test.
    pub fn check_version_receipts(
        &self,
        staged: &Self,
        next: &Arc<Network>,
    ) -> Result<(), Refusal> {
        let (before, after) =
            (self.with_network(next.clone())?, staged.with_network(next.clone())?);
        let has_shrunk = |direction: DirectedLinkId| {
            self.links.get(direction.to_index()).is_some_and(|link| {
                compute_supply_rate(link.schedule)
                    > compute_supply_rate(next.get_schedule(direction))
                    && self.has_receipt_capacity(direction)
            })
        };
        let direction = next.iter_directions().find(|&direction| {
            !after.has_receipt_capacity(direction)
                && (before.has_receipt_capacity(direction) || has_shrunk(direction))
        });
        direction.map_or(Ok(()), |direction| Err(after.topology.refuse_capacity(direction)))
    }

    /// Counts the link directions whose supply does not cover their records and receipts.
    pub(crate) fn count_receipt_shortfalls(&self) -> usize {
        self.network().iter_directions().filter(|&id| !self.has_receipt_capacity(id)).count()
    }

    fn has_receipt_capacity(&self, direction: DirectedLinkId) -> bool {
        let link = &self.links[direction.to_index()];
        let excess_rate =
            compute_excess_rate(link.schedule, self.receipt_loads.rates[direction.to_index()]);
        excess_rate == 0
            || link.booked_bytes_per_second() + excess_rate <= compute_supply_rate(link.schedule)
    }

    /// Names a link direction whose guaranteed rate would not cover its booked records and its receipts
    /// with `routes`, which are valid. No replica applies this test, so stored commands keep their outcomes.
    pub(crate) fn check_receipt_loads(
        &self,
        spec: &FlowSpec,
        routes: &[&Route],
    ) -> Result<(), Refusal> {
        let direction = self.find_receipt_bottleneck(spec, routes);
        direction.map_or(Ok(()), |direction| Err(self.topology.refuse_capacity(direction)))
    }

    /// Returns the direction that [`Self::check_receipt_loads`] names.
    pub(crate) fn find_receipt_bottleneck(
        &self,
        spec: &FlowSpec,
        routes: &[&Route],
    ) -> Option<DirectedLinkId> {
        let (network, loads) = (self.network(), &self.receipt_loads);
        let mut added_rates = Vec::new();
        for route in routes {
            let directions = loads.list_directions(network, [route.egress, route.ingress]);
            let receipt_rate = loads.compute_added_rate(network, spec, route);
            added_rates
                .extend(directions.into_iter().map(|direction| (direction, [receipt_rate, 0, 0])));
            let demands = iter_route_demands(spec, route);
            added_rates.extend(demands.map(|(hop, demand)| {
                (
                    hop.direction,
                    [0, demand.compute_bytes_per_second(), demand.compute_burst_bytes()],
                )
            }));
        }
        added_rates.sort_unstable();
        for entries in added_rates.chunk_by(|left, right| left.0 == right.0) {
            let (direction, _) = entries[0];
            let link = &self.links[direction.to_index()];
            let [receipt_rate, record_rate, burst_bytes] =
                [0, 1, 2].map(|index| entries.iter().map(|(_, rates)| rates[index]).sum::<u64>());
            let booked_rate = link.booked_bytes_per_second();
            // The bursts of other flows stop no trip.
            let booked_bytes =
                if spec.class == FlowClass::Trip { 0 } else { link.get_burst_bytes() };
            let receipt_rate = loads.rates[direction.to_index()] + receipt_rate;
            let excess_rate =
                compute_excess_rate(link.schedule, receipt_rate).max(compute_burst_clearing_rate(
                    link.schedule,
                    receipt_rate,
                    booked_bytes + burst_bytes,
                ));
            let supply_rate = compute_supply_rate(link.schedule);
            let max_rate = match spec.class {
                // An earlier release or a new control route can overbook receipts. That stops no trip.
                FlowClass::Trip if !self.has_receipt_capacity(direction) => continue,
                FlowClass::Trip => supply_rate,
                _ => supply_rate * (100 - RESERVED_PERCENT) / 100,
            };
            if excess_rate > 0 && booked_rate + record_rate + excess_rate > max_rate {
                return Some(direction);
            }
        }
        None
    }
}
