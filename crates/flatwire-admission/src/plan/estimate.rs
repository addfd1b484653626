//! A first estimate of the rate that each link direction needs, from the reference paths.

use std::collections::BTreeMap;

use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::{NS_PER_S, NS_PER_US, Network};
use rayon::prelude::*;

use super::ForecastFlow;
use super::control::estimate_control_rates;
use super::periods::SlotFormat;
use super::reference::ReferencePath;
use super::slots::{MAX_CELL_PAYLOAD_BYTES, MIN_SLOT_BYTES};
use crate::demand::{HopDemand, find_interval};
use crate::topology::is_leased;

/// Covers the control share, the reserved share and the cap on the summed rate.
const RATE_MARGIN: f64 = 1.4;
/// Covers the control share and the unallocated part of each bound.
const BURST_MARGIN: f64 = 1.1;
/// The spacing of a burst, relative to the largest budget of its path.
const GAP_WEIGHT: f64 = 0.5;
/// The budget of a hop inside a site, relative to that of a leased hop.
const SITE_WEIGHT: f64 = 0.4;
/// A relay that would send more cells a second than this gets larger budgets on its links.
const PREFERRED_CELL_RATE: f64 = 100_000.0;
/// The planner spreads the budgets on a link around their mean. The largest exceed it by this part.
const BUDGET_SPREAD: f64 = 0.5;
/// Budgets up to this length hold too few slots to be spread.
const UNSPREAD_BUDGET_NS: f64 = 1e6;
/// Receipts and acknowledgments take up to this fraction of the opposite direction's rate.
const REVERSE_RATE_FRACTION: f64 = 1.0 / 16.0;
/// The most times that the budgets of overloaded links and relays are raised.
const ITERATION_COUNT: usize = 6;

/// The demand of some paths on one link.
#[derive(Clone)]
struct Load {
    /// The bytes that become due in each grid interval.
    due_bytes: [f32; BUDGET_COUNT],
    bytes_per_second: f64,
}

impl Load {
    const EMPTY: Self = Self { due_bytes: [0.0; BUDGET_COUNT], bytes_per_second: 0.0 };

    fn compute_rate(&self) -> f64 {
        let (mut rate, mut bytes) = (RATE_MARGIN * self.bytes_per_second, 0.0);
        for (&added_bytes, window_ns) in self.due_bytes.iter().zip(BUDGET_GRID_NS) {
            bytes += f64::from(added_bytes);
            rate = rate.max(BURST_MARGIN * bytes * NS_PER_S as f64 / window_ns as f64);
        }
        rate
    }
}

/// Returns the loads of the directions that `paths` use, each added to its entry in `base`. A
/// path's slack is divided in proportion to `weights`, with one more share for each gap of a burst.
fn sum_loads(
    paths: &[ReferencePath],
    weights: &[f64],
    periods_ns: &[u64],
    base: &BTreeMap<usize, Load>,
) -> BTreeMap<usize, Load> {
    let mut loads = BTreeMap::new();
    for path in paths {
        let iter_weights = || path.directions.iter().map(|id| weights[id.to_index()]);
        let (weight_sum, gap_weight) =
            (iter_weights().sum::<f64>(), iter_weights().fold(0.0, f64::max) * GAP_WEIGHT);
        let slack_ns = path.slack_ns as f64;
        for index in path.directions.iter().map(|direction| direction.to_index()) {
            let load = (loads.entry(index))
                .or_insert_with(|| base.get(&index).unwrap_or(&Load::EMPTY).clone());
            for traffic in path.peak_traffic.iter() {
                let demand = HopDemand::new(*traffic, 0, 0, path.directions.len());
                let gap_count = (traffic.count_records(0) - 1) as f64;
                let share_ns = slack_ns / (weight_sum + gap_count * gap_weight);
                for (record_count, weight) in [(1.0, 0.0), (gap_count, gap_count * gap_weight)] {
                    let mean_ns = (weights[index] + weight) * share_ns;
                    let window_ns = mean_ns
                        + BUDGET_SPREAD
                            * (mean_ns - UNSPREAD_BUDGET_NS).min(slack_ns - mean_ns).max(0.0);
                    load.due_bytes[find_interval(
                        (window_ns as u64 / periods_ns[index]).max(1) * periods_ns[index],
                    )] += (record_count * demand.record_bytes as f64) as f32;
                }
                load.bytes_per_second += demand.compute_bytes_per_second() as f64;
            }
        }
    }
    loads
}

/// Returns each direction's rate in the relay failure that loads it most.
fn compute_peak_rates(paths: &[ReferencePath], weights: &[f64], periods_ns: &[u64]) -> Vec<f64> {
    let (working, replacements) =
        paths.split_at(paths.partition_point(|path| path.failed_relay.is_none()));
    let base = sum_loads(working, weights, periods_ns, &BTreeMap::new());
    let failure_rates: Vec<_> = replacements
        .par_chunk_by(|left, right| left.failed_relay == right.failed_relay)
        .flat_map_iter(|paths| sum_loads(paths, weights, periods_ns, &base))
        .map(|(index, load)| (index, load.compute_rate()))
        .collect();
    let base_rates = base.iter().map(|(&index, load)| (index, load.compute_rate()));
    let mut rates = vec![0.0; weights.len()];
    for (index, rate) in base_rates.chain(failure_rates) {
        rates[index] = rate.max(rates[index]);
    }
    rates
}

/// Estimates the payload rate of each direction, in bytes a second.
///
/// A byte with the budget `b` takes the rate `1 / b` on a busy link as on an idle one, so leased
/// hops get equal budgets, and hops inside a site, which cost no lease, smaller ones. Links that
/// would exceed their entry in `rate_limits` get larger budgets than that.
pub(super) fn estimate_flow_rates(
    network: &Network,
    paths: &[ReferencePath],
    rate_limits: &[f64],
    periods_ns: &[u64],
) -> Vec<f64> {
    let get_weight = |direction| if is_leased(network, direction) { 1.0 } else { SITE_WEIGHT };
    let mut weights: Vec<f64> = network.iter_directions().map(get_weight).collect();
    let mut rates = compute_peak_rates(paths, &weights, periods_ns);
    for _ in 0..ITERATION_COUNT {
        let previous_weights = weights.clone();
        for relay in &network.relays {
            let indices = relay.ports.iter().map(|port| port.to_index());
            let cell_rate = indices.clone().map(|index| rates[index]).sum::<f64>()
                / MAX_CELL_PAYLOAD_BYTES as f64;
            for index in indices {
                let relay_excess = (cell_rate / PREFERRED_CELL_RATE).min(1.0 / weights[index]);
                weights[index] *=
                    (rates[index] / rate_limits[index]).max(relay_excess).clamp(1.0, 1.25);
            }
        }
        if weights == previous_weights {
            break;
        }
        rates = compute_peak_rates(paths, &weights, periods_ns);
    }
    rates
}

/// Estimates the slot payload of each direction, with the rate of the flows multiplied by `scale`.
pub(super) fn estimate_slot_bytes(
    network: &Network,
    forecast: &[ForecastFlow],
    paths: &[ReferencePath],
    formats: &[SlotFormat],
    scale: f64,
) -> Vec<u64> {
    let compute_limit = |format: &SlotFormat| format.limit_bytes as f64 * format.slots_per_second();
    let rate_limits = Vec::from_iter(formats.iter().map(compute_limit));
    let periods_ns =
        Vec::from_iter(formats.iter().map(|format| u64::from(format.period_us) * NS_PER_US));
    let flow_rates = estimate_flow_rates(network, paths, &rate_limits, &periods_ns);
    let control_rates = estimate_control_rates(network, forecast);
    (network.iter_directions().zip(formats))
        .map(|(direction, format)| {
            let rate = (scale * flow_rates[direction.to_index()])
                .max(REVERSE_RATE_FRACTION * flow_rates[direction.to_reverse().to_index()])
                .max(control_rates[direction.to_index()]);
            let bytes = (rate / format.slots_per_second()) as u64;
            bytes.max(MIN_SLOT_BYTES).min(format.limit_bytes)
        })
        .collect()
}
