//! A first estimate of the rate that each link direction needs, from the flows' fastest routes.

use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::{AdminState, DirectedLinkId, FlowClass, FlowSpec, NS_PER_S, Network, RelayId};
use pathfinding::directed::dijkstra::dijkstra_all;
use rayon::prelude::*;

use super::ForecastFlow;
use crate::bound::compute_delay_limit_ns;
use crate::demand::{HopDemand, Traffic};
use crate::ledger::Ledger;
use crate::link::Share;
use crate::search::routes::RouteRequest;
use crate::search::view::View;
use crate::topology::Outages;
use crate::validation::validate_spec;

/// Covers the control share, the reserved share and the cap on the summed rate.
const RATE_MARGIN: f64 = 1.4;
/// A smaller budget takes much more rate at its link than it saves at the others.
const MIN_BUDGET_NS: f64 = 1e6;
/// Setups, link state and metrics between one relay and the leading planner, in each direction.
const RELAY_CONTROL_BYTES_PER_SECOND: f64 = 8_000.0;

/// One path of a forecast flow on the idle network.
pub(super) struct ReferencePath {
    pub directions: Vec<DirectedLinkId>,
    pub is_trip: bool,
    /// The part of the bound that is left for budgets and spacing.
    pub slack_ns: u64,
    traffic: Traffic,
    /// Whether the flow is open at the time when the most flows are.
    is_open_at_peak: bool,
}

/// Finds the paths of all flows whose fixed delays leave the smallest budget for each hop.
pub(super) fn find_reference_paths(
    ledger: &Ledger,
    forecast: &[ForecastFlow],
) -> Vec<ReferencePath> {
    let outages = Outages::default();
    let view = View::new(ledger, &outages, Share::Whole);
    let peak_ns = find_peak_time_ns(forecast);
    (forecast.par_iter())
        .filter(|flow| validate_spec(ledger.network(), &flow.spec).is_ok())
        .flat_map_iter(|flow| {
            let is_open = (flow.open_ns..=flow.close_ns.unwrap_or(u64::MAX)).contains(&peak_ns);
            iter_flow_paths(&view, &flow.spec, is_open)
        })
        .collect()
}

fn iter_flow_paths(
    view: &View,
    spec: &FlowSpec,
    is_open_at_peak: bool,
) -> impl Iterator<Item = ReferencePath> {
    let traffic = Traffic::new(spec, 1);
    let find_paths = move |&destination| {
        let request = RouteRequest::new(view, spec, destination);
        // The search stops at the first pair that fits, which may leave no slack for larger slots.
        let margins_ns = [traffic.bound_ns / 8, traffic.bound_ns / 16, traffic.bound_ns / 32, 0];
        (margins_ns.into_iter())
            .find_map(|margin_ns| request.find_idle_paths(view, traffic.bound_ns - margin_ns))
            .or_else(|| request.find_topological_paths(view))
    };
    spec.destinations.iter().filter_map(find_paths).flatten().filter_map(move |path| {
        let links = path.directions.iter().map(|&direction| view.get_link(direction));
        let fixed_ns = path.uncertainty_ns + links.map(|link| link.fixed_delay_ns).sum::<u64>();
        let limit_ns = compute_delay_limit_ns(traffic.bound_ns, path.directions.len());
        let least_slack_ns = BUDGET_GRID_NS[0] * path.directions.len() as u64;
        Some(ReferencePath {
            slack_ns: limit_ns
                .checked_sub(fixed_ns)
                .filter(|&slack_ns| slack_ns >= least_slack_ns)?,
            directions: path.directions,
            is_trip: spec.class == FlowClass::Trip,
            traffic,
            is_open_at_peak,
        })
    })
}

fn find_peak_time_ns(forecast: &[ForecastFlow]) -> u64 {
    let mut opens_ns: Vec<u64> = forecast.iter().map(|flow| flow.open_ns).collect();
    let mut closes_ns: Vec<u64> = forecast.iter().filter_map(|flow| flow.close_ns).collect();
    opens_ns.sort_unstable();
    closes_ns.sort_unstable();
    let count_open_flows = |&(index, time_ns): &(usize, u64)| {
        index.saturating_sub(closes_ns.partition_point(|&close_ns| close_ns < time_ns))
    };
    opens_ns.into_iter().enumerate().max_by_key(count_open_flows).map_or(0, |(_, time_ns)| time_ns)
}

/// Estimates the payload rate of each direction, in bytes a second.
///
/// A link that clears a summed burst `B` within a budget `b` needs the rate `B / b`. The sum of
/// these rates along a path is least when each budget is proportional to `sqrt(B)`. Links that
/// would exceed their entry in `rate_limits` get larger budgets than that.
pub(super) fn estimate_flow_rates(paths: &[ReferencePath], rate_limits: &[f64]) -> Vec<f64> {
    let iter_paths = || paths.iter().filter(|path| path.is_open_at_peak);
    let create_demand =
        |path: &ReferencePath| HopDemand::new(path.traffic, 0, 0, path.directions.len());
    let sum_rates = |weights: &[f64]| {
        let mut rates = vec![0.0; weights.len()];
        for path in iter_paths() {
            let demand = create_demand(path);
            let burst_bytes = (demand.record_bytes * path.traffic.count_records(0)) as f64;
            let weight_sum: f64 = path.directions.iter().map(|id| weights[id.to_index()]).sum();
            for index in path.directions.iter().map(|direction| direction.to_index()) {
                // Spacing pays for the burst once, and for one record at each other hop.
                let max_ratio = (path.slack_ns as f64 / MIN_BUDGET_NS).max(1.0);
                let other_hops = (weight_sum / weights[index]).min(max_ratio) - 1.0;
                let bytes = burst_bytes + demand.record_bytes as f64 * other_hops;
                let rate = bytes * NS_PER_S as f64 / (path.slack_ns as f64).max(MIN_BUDGET_NS);
                rates[index] += rate.max(RATE_MARGIN * demand.compute_bytes_per_second() as f64);
            }
        }
        rates
    };
    let mut weights: Vec<f64> =
        sum_rates(&vec![1.0; rate_limits.len()]).into_iter().map(f64::sqrt).collect();
    for _ in 0..6 {
        for (index, rate) in sum_rates(&weights).into_iter().enumerate() {
            weights[index] *= (rate / rate_limits[index]).clamp(1.0, 1.25);
        }
    }
    sum_rates(&weights)
}

/// Estimates the control traffic of each direction, in bytes a second, whichever planner leads.
pub(super) fn estimate_control_rates(network: &Network) -> Vec<f64> {
    let mut peak_rates = vec![0.0_f64; network.links.len()];
    let hosts: Vec<RelayId> = network.planners.iter().map(|planner| planner.relay).collect();
    for leader in &hosts {
        let parents = dijkstra_all(leader, |&relay| {
            (network.get_relay(relay).ports.iter())
                .filter(|&&port| network.get_link(port).state != AdminState::Removed)
                .map(|&port| (network.get_receiver(port), network.get_link(port).latency_ns + 1))
        });
        let mut rates = vec![0.0; network.links.len()];
        for mut relay in (0..network.relays.len()).map(RelayId::from_index) {
            // A follower receives a log entry for every relay's setups.
            let relay_count = if hosts.contains(&relay) { network.relays.len() } else { 1 };
            while let Some(&(parent, _)) = parents.get(&relay) {
                let direction = network.find_direction(parent, relay).expect("they are adjacent");
                let index = direction.to_link().to_index();
                rates[index] += RELAY_CONTROL_BYTES_PER_SECOND * relay_count as f64;
                peak_rates[index] = peak_rates[index].max(rates[index]);
                relay = parent;
            }
        }
    }
    peak_rates.into_iter().flat_map(|rate| [rate; 2]).collect()
}
