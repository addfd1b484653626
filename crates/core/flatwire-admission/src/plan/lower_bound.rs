//! A lower bound on the leased cover of any schedules that admit the same flows.

use flatwire_model::timing::HopTiming;
use flatwire_model::{
    DirectedLinkId, EndpointId, MAX_CELL_BYTES, NS_PER_S, Network, Protection, RelayId, Schedule,
};
use pathfinding::directed::dijkstra::dijkstra_reach;
use rayon::prelude::*;

use super::{ForecastFlow, Plan};
use crate::bound::compute_delay_limit_ns;
use crate::demand::{HopDemand, Traffic};
use crate::topology::is_leased;

/// The least summed cost from each relay to each other.
struct CostTable<'a> {
    network: &'a Network,
    costs: Vec<Vec<u64>>,
}

impl<'a> CostTable<'a> {
    fn new(network: &'a Network, get_cost: impl Fn(DirectedLinkId) -> u64 + Sync) -> Self {
        let find_costs = |source_index| {
            let mut costs = vec![u64::MAX; network.relays.len()];
            let reached = dijkstra_reach(&RelayId::from_index(source_index), |&relay| {
                let ports = network.get_relay(relay).ports.iter();
                ports.map(|&port| (network.get_receiver(port), get_cost(port)))
            });
            reached.for_each(|item| costs[item.node.to_index()] = item.total_cost);
            costs
        };
        Self { network, costs: (0..network.relays.len()).into_par_iter().map(find_costs).collect() }
    }

    fn get_cost(&self, source: EndpointId, destination: EndpointId) -> u64 {
        let iter_homes =
            |id| self.network.get_endpoint(id).home_relays.iter().map(|home| home.to_index());
        let costs = iter_homes(source).flat_map(|ingress| {
            iter_homes(destination).map(move |egress| self.costs[ingress][egress])
        });
        costs.min().unwrap_or_default()
    }
}

/// Returns a rate, summed over all leased directions, below which no schedules admit the standing
/// flows that `plan` admits, whatever their routes and budgets. It allows nothing for failures.
///
/// Each route crosses at least the fewest leased links between its endpoints, and on each of them
/// its whole burst is due within the slack of the fastest path. For any window, the bursts of the
/// flows with at most that much slack must therefore fit into the window.
pub fn compute_least_cover_bps(plan: &Plan, forecast: &[ForecastFlow]) -> u64 {
    let network = &plan.network;
    let hop_counts = CostTable::new(network, |direction| is_leased(network, direction).into());
    let delays_ns = CostTable::new(network, |direction| compute_least_delay_ns(network, direction));
    let mut bursts = Vec::new();
    for (flow, outcome) in forecast.iter().zip(&plan.outcomes) {
        if outcome.is_err() || !flow.is_standing {
            continue;
        }
        let (spec, traffic) = (&flow.spec, Traffic::new(&flow.spec, 1));
        let route_count = if spec.protection == Protection::None { 1 } else { 2 };
        let burst_bytes = HopDemand::new(traffic, 0, 0, 1).record_bytes * traffic.count_records(0);
        bursts.extend(spec.destinations.iter().map(|&destination| {
            let slack_ns = compute_delay_limit_ns(traffic.bound_ns, 0)
                .saturating_sub(delays_ns.get_cost(spec.source, destination));
            (slack_ns, route_count * hop_counts.get_cost(spec.source, destination) * burst_bytes)
        }));
    }
    bursts.sort_unstable();
    let (mut due_bytes, mut bytes_per_second) = (0, 0.0_f64);
    for (slack_ns, bytes) in bursts {
        due_bytes += bytes;
        bytes_per_second =
            bytes_per_second.max(due_bytes as f64 * NS_PER_S as f64 / slack_ns.max(1) as f64);
    }
    convert_to_wire_bps(bytes_per_second)
}

/// Returns what `direction` takes from a bound under any schedule: its fixed delay without
/// serialization, and the clock mapping of its age uncertainty.
fn compute_least_delay_ns(network: &Network, direction: DirectedLinkId) -> u64 {
    let timing = HopTiming::new(network, direction);
    timing.total_ns() - timing.serialization_ns + timing.mapping_ns
}

/// Returns the least cover that supplies `bytes_per_second` to guaranteed records.
fn convert_to_wire_bps(bytes_per_second: f64) -> u64 {
    let largest =
        Schedule { cell_bytes: MAX_CELL_BYTES, cells_per_slot: 16, ..Schedule::default() };
    (bytes_per_second * largest.slot_wire_bits() as f64 / largest.slot_guaranteed_bytes() as f64)
        as u64
}
