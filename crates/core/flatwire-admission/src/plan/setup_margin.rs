//! The rate that each direction keeps for short-lived flows, beyond that of their placeholders.
//!
//! The placeholders are the flows of the busiest moment between two sites. A single home relay has
//! its own peak at another time, and so has a link that several pairs of sites share. That peak is
//! less than the sum of theirs, which pays for part of the margin.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{DirectedLinkId, FlowClass, NS_PER_S};
use rayon::prelude::*;

use super::ForecastFlow;
use super::flows::Role;
use super::load::{Curve, combine_curves};
use super::online::{Group, find_group, find_peak, get_booked_ns};
use super::optimizer::Optimizer;
use super::problem::{Problem, count_gateways};
use crate::demand::Traffic;
use crate::link::RESERVED_PERCENT;
use crate::topology::is_leased;

/// The online search packs a link less tightly than the optimizer, so it gets this multiple of the reserve.
const RESERVE_FACTOR: f64 = 1.3;
/// The standard deviations of a Poisson load by which a link's requests may exceed the forecast's peak.
const DEVIATION_COUNT: f64 = 1.3;
/// The same between a gateway and another relay of its site, in a plan for small hosts. Once a gateway has failed, a
/// protected setup needs both links that are left.
const ACCESS_DEVIATION_COUNT: f64 = 3.0;
/// The load of a link is sampled at the times of this many requests, and at as many peaks of groups.
const SAMPLE_COUNT: usize = 128;

/// The rates of the short-lived flows of a forecast, in bytes a second.
#[derive(Default)]
pub(super) struct SetupLoads {
    /// For each direction, the peak of the flows that start at its sender or end at its receiver.
    home_peak_rates: Vec<f64>,
    /// For each group, its rate at each sampled time, relative to its peak.
    group_profiles: BTreeMap<Group, Vec<f64>>,
}

/// Returns whether `flow` is an online flow that gets no capacity twice.
pub(super) fn is_short_lived(flow: &ForecastFlow) -> bool {
    !flow.is_standing
        && flow.spec.class != FlowClass::Trip
        && flow.open_ns > 0
        && flow.close_ns.is_some()
}

impl Problem<'_> {
    /// Returns the budget of each hop of a leg if all are equal.
    fn estimate_hop_budget_ns(&self, forecast_index: usize, leg_index: usize) -> u64 {
        let bound_ns = Traffic::new(&self.forecast[forecast_index].spec, 1).bound_ns;
        let choice = &self.choices[forecast_index][leg_index][0];
        let budgets_ns = choice.iter().map(|path| {
            self.finder.compute_leg_slack_ns(&path.directions, choice, bound_ns)
                / path.directions.len().max(1) as u64
        });
        budgets_ns.max().unwrap_or_default().max(1)
    }

    /// Returns the bytes a second that a leg needs on each link with that budget.
    fn estimate_hop_rate(&self, forecast_index: usize, leg_index: usize) -> f64 {
        let traffic = Traffic::new(&self.forecast[forecast_index].spec, 1);
        let budget_ns = self.estimate_hop_budget_ns(forecast_index, leg_index);
        (traffic.count_records(budget_ns) * traffic.body_bytes as u64 * NS_PER_S) as f64
            / budget_ns as f64
    }

    pub(crate) fn compute_setup_loads(&self) -> SetupLoads {
        let indices = self.iter_routable(false).filter(|&i| is_short_lived(&self.forecast[i]));
        let indices = Vec::from_iter(indices);
        SetupLoads {
            home_peak_rates: self.list_home_peak_rates(&indices),
            group_profiles: self.sample_groups(&indices),
        }
    }

    fn sample_groups(&self, indices: &[usize]) -> BTreeMap<Group, Vec<f64>> {
        let mut groups: BTreeMap<Group, Vec<(usize, i64)>> = BTreeMap::new();
        for &index in indices {
            let group = find_group(self.network, &self.forecast[index].spec);
            groups.entry(group).or_default().push((index, self.estimate_hop_rate(index, 0) as i64));
        }
        let find_group_peak = |loads: &Vec<_>| find_peak(self.forecast, loads.iter().copied());
        let mut peaks = Vec::from_iter(groups.values().map(find_group_peak));
        peaks.sort_unstable();
        let requests = indices.iter().step_by(indices.len().div_ceil(SAMPLE_COUNT).max(1));
        let mut times_ns = Vec::from_iter(requests.map(|&index| self.forecast[index].open_ns));
        times_ns.extend(peaks.iter().rev().take(SAMPLE_COUNT).map(|&(_, time_ns)| time_ns));
        let sample_group = |(group, loads): (Group, Vec<(usize, i64)>)| {
            let (peak_rate, mut profile) =
                (find_group_peak(&loads).0.max(1), vec![0.0; times_ns.len()]);
            for (index, rate) in loads {
                let booked_ns = get_booked_ns(&self.forecast[index]);
                let samples = profile.iter_mut().zip(&times_ns);
                for (sample, _) in samples.filter(|(_, time_ns)| booked_ns.contains(time_ns)) {
                    *sample += rate as f64 / peak_rate as f64;
                }
            }
            (group, profile)
        };
        groups.into_iter().map(sample_group).collect()
    }

    /// A direction of a home relay counts the flows that can choose it. The flows of an access relay can take any of its
    /// links, and share those that one failure leaves.
    fn list_home_peak_rates(&self, indices: &[usize]) -> Vec<f64> {
        let network = self.network;
        let mut loads: BTreeMap<(DirectedLinkId, bool), Vec<(usize, i64)>> = BTreeMap::new();
        for &index in indices {
            let spec = &self.forecast[index].spec;
            for (leg_index, &destination) in spec.destinations.iter().enumerate() {
                let rate = self.estimate_hop_rate(index, leg_index);
                let paths = self.choices[index][leg_index].iter().flat_map(|choice| choice.iter());
                for (endpoint, is_source) in [(spec.source, true), (destination, false)] {
                    let homes = &network.get_endpoint(endpoint).home_relays;
                    let route_count = self.choices[index][leg_index][0].len().div_ceil(homes.len());
                    let is_chosen = |id| {
                        let mut paths = paths.clone().map(|path| &path.directions);
                        paths.any(
                            |path| if is_source { path.first() } else { path.last() } == Some(&id),
                        )
                    };
                    for &home in homes {
                        let ports = &network.get_relay(home).ports;
                        let is_gateway = ports.iter().any(|&port| is_leased(network, port));
                        let shared_rate =
                            rate * (route_count as f64 / (ports.len().max(2) - 1) as f64).min(1.0);
                        for id in ports
                            .iter()
                            .map(|&port| if is_source { port } else { port.to_reverse() })
                        {
                            let rate = match is_gateway {
                                false => shared_rate,
                                true if is_chosen(id) => rate,
                                true => continue,
                            };
                            loads.entry((id, is_source)).or_default().push((index, rate as i64));
                        }
                    }
                }
            }
        }
        let mut rates = vec![0.0; network.iter_directions().len()];
        for ((id, _), loads) in loads {
            let (peak_rate, _) = find_peak(self.forecast, loads.into_iter());
            rates[id.to_index()] = f64::max(rates[id.to_index()], peak_rate as f64);
        }
        rates
    }
}

/// The placeholders that cross one direction, with or without a failure.
#[derive(Clone, Default)]
struct Crossings {
    group_rates: BTreeMap<Group, f64>,
    square_sum: f64,
    /// The sum of their rates, each times its budget.
    budget_sum_ns: f64,
}

impl SetupLoads {
    /// Returns the peak rate of the flows for which `crossings` stand.
    fn estimate_peak_rate(&self, crossings: &Crossings) -> f64 {
        let mut sums = [0.0; 2 * SAMPLE_COUNT];
        for (group, rate) in &crossings.group_rates {
            let samples = sums.iter_mut().zip(&self.group_profiles[group]);
            samples.for_each(|(sum, sample)| *sum += rate * sample);
        }
        sums.iter().chain(crossings.group_rates.values()).copied().fold(0.0, f64::max)
    }
}

impl Optimizer<'_> {
    /// Derives each direction's margin from the placeholders that cross it.
    pub(crate) fn update_setup_margins(&mut self) {
        let (problem, loads) = (self.problem, &self.problem.setup_loads);
        let mut placeholders = (self.flows.iter())
            .filter(|flow| flow.role == Role::Online)
            .filter(|flow| is_short_lived(&problem.forecast[flow.forecast_index]))
            .peekable();
        if placeholders.peek().is_none() {
            return;
        }
        let mut crossings = vec![Crossings::default(); self.links.len()];
        let mut least_budget_ns = MAX_BOUND_NS;
        for flow in placeholders.filter(|flow| flow.is_active) {
            let group = find_group(problem.network, flow.spec);
            for (leg_index, leg) in flow.legs.iter().enumerate() {
                let rate = problem.estimate_hop_rate(flow.forecast_index, leg_index);
                let budget_ns = problem.estimate_hop_budget_ns(flow.forecast_index, leg_index);
                least_budget_ns = least_budget_ns.min(budget_ns);
                let reserved =
                    leg.replacements.iter().filter_map(|state| state.get_reserved_path());
                let paths = leg.get_choice().iter().chain(reserved);
                let directions: BTreeSet<&DirectedLinkId> =
                    paths.flat_map(|path| &path.directions).collect();
                for id in directions {
                    *crossings[id.to_index()].group_rates.entry(group).or_default() += rate;
                    crossings[id.to_index()].square_sum += rate * rate;
                    crossings[id.to_index()].budget_sum_ns += rate * budget_ns as f64;
                }
            }
        }
        let reserved_ratio = RESERVED_PERCENT as f64 / (100 - RESERVED_PERCENT) as f64;
        let has_host_prices = self.has_host_prices();
        let deviation_counts = Vec::from_iter(problem.network.iter_directions().map(|id| {
            match count_gateways(problem.network, id) {
                1 if has_host_prices => ACCESS_DEVIATION_COUNT,
                _ => DEVIATION_COUNT,
            }
        }));
        let inputs = (&mut self.links, &crossings, &loads.home_peak_rates, deviation_counts);
        inputs.into_par_iter().for_each(|(link, crossings, &home_peak_rate, deviation_count)| {
            let placed_rate: f64 = crossings.group_rates.values().sum();
            let peak_rate = loads.estimate_peak_rate(crossings).max(home_peak_rate);
            let budget_ns = match placed_rate > 0.0 {
                true => (crossings.budget_sum_ns / placed_rate) as u64,
                false => least_budget_ns,
            };
            let compute_setup_rate = |demand: &Curve| link.compute_rate_from(demand, budget_ns);
            let mut usual_demand = link.load;
            // Replacement routes may fill the ledger's reserved share, which a setup must leave free.
            let failure_demand =
                combine_curves(&usual_demand, &link.replacement_curve, |own, added| {
                    (own + added) * (1.0 + reserved_ratio)
                });
            link.add_headroom(&mut usual_demand);
            let usual_rate = compute_setup_rate(&usual_demand);
            let reserved_rate = if placed_rate > 0.0 {
                compute_setup_rate(&failure_demand) - usual_rate
            } else {
                0.0
            };
            let spread_rate = deviation_count * crossings.square_sum.sqrt();
            let setup_rate =
                usual_rate + peak_rate - placed_rate + spread_rate + RESERVE_FACTOR * reserved_rate;
            // Flows with shorter budgets set the rate of many links, and leave their longer windows free.
            link.margin_rate = (setup_rate - link.compute_max_rate(&usual_demand)).max(0.0);
        });
    }
}
