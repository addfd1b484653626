//! Per-flow rate reservation under weighted fair queueing, with rates weighted by hop.
//!
//! A hop that serves a message in `d` reserves the message size divided by `d`. The flow's delay
//! is the sum of these times, one cell time a hop, and its own burst at the slowest hop.

use flatwire_model::{Leg, Route};
use rayon::prelude::*;

use crate::capacity::compute_scarcity;
use crate::capacity::instance::{Instance, Request};
use crate::capacity::links::{CellLinks, UNPACKED_CELL_BYTES};

/// The parts of the production design that WFQ is given.
#[derive(Clone, Copy, Default)]
pub(crate) struct WfqFeatures {
    pub has_packing: bool,
    pub has_route_choice: bool,
}

pub(crate) struct Wfq<'a> {
    links: &'a CellLinks,
    /// A hop's share of the slack is proportional to its weight.
    weights: Vec<f64>,
    /// The exponent with which a link's scarcity raises its weight.
    scarcity_exponent: f64,
    utilizations: Vec<f64>,
}

/// Returns the most flows admitted over all cell sizes and hop weightings.
pub(crate) fn count_wfq_flows(instance: &Instance, features: WfqFeatures) -> usize {
    let cell_sizes: &[u16] =
        if features.has_packing { &[512, 900, 1_400] } else { &UNPACKED_CELL_BYTES };
    let candidate_count = if features.has_route_choice { usize::MAX } else { 1 };
    let count_for_size = |&cell_bytes: &u16| {
        let links = CellLinks::new(instance, cell_bytes, features.has_packing);
        let exponents =
            [(0.5, 0.0), (1.0, 0.0), (0.25, 0.25), (0.5, 0.125), (0.5, 0.25), (0.75, 0.125)];
        let counts = exponents.map(|(load_exponent, scarcity_exponent)| {
            let mut wfq = Wfq::new(instance, &links, load_exponent, scarcity_exponent);
            instance
                .requests
                .iter()
                .filter(|request| wfq.admit_flow(request, candidate_count).is_some())
                .count()
        });
        counts.into_iter().fold(0, usize::max)
    };
    cell_sizes.par_iter().map(count_for_size).max().unwrap_or_default()
}

impl<'a> Wfq<'a> {
    pub(crate) fn new(
        instance: &Instance,
        links: &'a CellLinks,
        load_exponent: f64,
        scarcity_exponent: f64,
    ) -> Self {
        let weights = (instance.offered_bytes.iter().zip(&links.cell_rates))
            .map(|(bytes, cell_rate)| ((bytes + 1_000.0) / cell_rate).powf(load_exponent))
            .collect();
        Self { links, weights, scarcity_exponent, utilizations: vec![0.0; links.cell_rates.len()] }
    }

    /// Reserves rates for `request`, and returns its share of the direction of each hop.
    pub(crate) fn admit_flow(
        &mut self,
        request: &Request,
        candidate_count: usize,
    ) -> Option<Vec<(usize, f64)>> {
        let fit_leg = |leg: &Leg| {
            let mut shares = Vec::new();
            for route in &leg.routes {
                shares.extend(self.fit_route(request, route)?);
            }
            let prices = shares
                .iter()
                .map(|&(index, share)| share * compute_scarcity(self.utilizations[index]));
            Some((prices.sum::<f64>(), shares))
        };
        let fitted = request.candidates.iter().take(candidate_count).filter_map(fit_leg);
        let (_, shares) = fitted.min_by(|left, right| left.0.total_cmp(&right.0))?;
        shares.iter().for_each(|&(index, share)| self.utilizations[index] += share);
        Some(shares)
    }

    /// Returns the share of each direction that `route` reserves. A hop with too little free rate
    /// for its weighted share of the slack takes more of the slack.
    fn fit_route(&self, request: &Request, route: &Route) -> Option<Vec<(usize, f64)>> {
        let cell_count = self.links.count_message_cells(request);
        let max_ns = request.traffic.compute_max_spacing_ns() as f64;
        let mut slack_ns = self.links.fixed_delays.compute_slack_ns(request, route) as f64;
        let mut hops = Vec::new();
        for index in route.iter_hops().map(|hop| hop.direction.to_index()) {
            let (cell_rate, utilization) = (self.links.cell_rates[index], self.utilizations[index]);
            let least_ns = cell_count / ((request.get_usable_fraction() - utilization) * cell_rate);
            (0.0..=max_ns).contains(&least_ns).then_some(())?;
            slack_ns -= 1.0 / cell_rate;
            let weight =
                self.weights[index] * compute_scarcity(utilization * self.scarcity_exponent);
            hops.push((index, weight, least_ns));
        }
        let iter_times_ns = |scale: f64| {
            hops.iter().map(move |&(_, weight, least_ns)| (scale * weight).clamp(least_ns, max_ns))
        };
        let meets_deadline = |scale| {
            let slowest_ns = iter_times_ns(scale).fold(0.0, f64::max);
            let burst_ns = request.traffic.compute_spacing_delay_ns(slowest_ns as u64);
            burst_ns as f64 + iter_times_ns(scale).sum::<f64>() <= slack_ns
        };
        meets_deadline(0.0).then_some(())?;
        let (mut scale, mut step) = (0.0, slack_ns / hops.iter().map(|hop| hop.1).sum::<f64>());
        for _ in 0..10 {
            step /= 2.0;
            scale += if meets_deadline(scale + step) { step } else { 0.0 };
        }
        let shares = hops.iter().zip(iter_times_ns(scale)).map(|(&(index, ..), time_ns)| {
            (index, cell_count / time_ns / self.links.cell_rates[index])
        });
        Some(shares.collect())
    }
}
