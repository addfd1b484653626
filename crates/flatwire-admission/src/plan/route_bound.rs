//! A lower bound on the leased cover of any schedules and budgets for given routes and repairs.
//!
//! A burst is due on every link of its route within the route's whole slack. For any window, the
//! bursts of the routes with at most that much slack must therefore fit into the window.

use std::collections::BTreeMap;

use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{DirectedLinkId, FlowSpec, Leg, NS_PER_S, Network};
use rayon::prelude::*;

use super::ForecastFlow;
use super::failures::iter_open_flows;
use super::lower_bound::{compute_least_delay_ns, convert_to_wire_bps};
use super::rounds::Solution;
use crate::bound::compute_delay_limit_ns;
use crate::demand::Traffic;
use crate::topology::is_leased;

/// For each leased direction, the burst bytes by their slack, rounded up to the grid.
type Bursts = BTreeMap<DirectedLinkId, [i64; BUDGET_COUNT + 1]>;

/// Returns the summed rate that each leased direction needs in its worst relay failure.
pub(super) fn compute_least_route_cover_bps(
    network: &Network,
    forecast: &[ForecastFlow],
    solution: &Solution,
) -> u64 {
    let mut base = Bursts::new();
    for (index, placement) in iter_open_flows(forecast, &solution.outcomes) {
        placement
            .legs
            .iter()
            .for_each(|leg| add_leg(&mut base, network, &forecast[index].spec, leg, 1));
    }
    let failures = solution.repairs.list_repaired_legs().into_par_iter().flat_map_iter(|legs| {
        let mut changes = Bursts::new();
        for ((flow_index, leg_index), new_leg) in legs {
            let Ok(placement) = &solution.outcomes[flow_index] else { continue };
            let spec = &forecast[flow_index].spec;
            add_leg(&mut changes, network, spec, &placement.legs[leg_index], -1);
            add_leg(&mut changes, network, spec, new_leg, 1);
        }
        changes.into_iter().map(|(direction, mut bytes)| {
            let base_bytes = base.get(&direction).into_iter().flatten();
            bytes.iter_mut().zip(base_bytes).for_each(|(sum, term)| *sum += term);
            (direction, compute_rate(&bytes))
        })
    });
    let failure_rates: Vec<_> = failures.collect();
    let mut rates = vec![0.0; network.iter_directions().len()];
    for (direction, rate) in
        base.iter().map(|(&id, bytes)| (id, compute_rate(bytes))).chain(failure_rates)
    {
        rates[direction.to_index()] = rate.max(rates[direction.to_index()]);
    }
    convert_to_wire_bps(rates.into_iter().sum())
}

/// Adds the bursts of `leg`, multiplied by `sign`.
fn add_leg(bursts: &mut Bursts, network: &Network, spec: &FlowSpec, leg: &Leg, sign: i64) {
    for route in &leg.routes {
        let traffic = Traffic::new(spec, route.paths.len());
        for path in &route.paths {
            let delays_ns =
                path.hops.iter().map(|hop| compute_least_delay_ns(network, hop.direction));
            let slack_ns =
                compute_delay_limit_ns(traffic.bound_ns, 0).saturating_sub(delays_ns.sum());
            let index = BUDGET_GRID_NS.partition_point(|&point_ns| point_ns < slack_ns);
            for (hop, demand) in traffic.iter_demands(path) {
                if is_leased(network, hop.direction) {
                    bursts.entry(hop.direction).or_insert([0; _])[index] +=
                        sign * (demand.record_bytes * traffic.count_records(0)) as i64;
                }
            }
        }
    }
}

/// Returns the least rate, in bytes a second, that clears each burst within its slack.
fn compute_rate(burst_bytes: &[i64]) -> f64 {
    let (mut rate, mut due_bytes) = (0.0_f64, 0);
    for (bytes, window_ns) in
        burst_bytes.iter().zip(BUDGET_GRID_NS.into_iter().chain([MAX_BOUND_NS]))
    {
        due_bytes += bytes;
        rate = rate.max(due_bytes as f64 * NS_PER_S as f64 / window_ns as f64);
    }
    rate
}
