//! Lowers the cover by coordinate descent: each leg in turn takes the routes, spacing and budgets
//! that add least to the cost of the links, and the schedules follow the load.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{DirectedLinkId, FlowSpec, Network, Route, compute_record_bytes};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::PlanError;
use super::baseline::Baseline;
use super::flows::{FlowState, LegState};
use super::hop_cost::{Background, Norm};
use super::link_model::LinkModel;
use super::load::{HopLoad, list_hop_loads};
use super::path_fit::{PathFitter, Precision, sum_uncertainty_ns};
use super::periods::{PeriodChooser, PeriodPath};
use super::problem::Problem;
use super::rounds::Attempt;
use super::slots::{CellLimit, SlotRule};
use super::transition::SerializationLimits;
use crate::bound::compute_leg_delay_ns;
use crate::ledger::Ledger;
use crate::link::Share;

/// A sweep has this many batches. The legs of a batch are fitted in parallel to one state of the
/// links, so a plan does not depend on the number of cores.
pub(super) const BATCH_COUNT: usize = 256;
/// The fewest legs of a task. Their fits differ tenfold in time, so larger tasks leave cores idle.
pub(super) const MIN_TASK_SIZE: usize = 2;
pub(super) const DEFAULT_SLOT_MARGIN: f64 = 1.02;
/// The most times that slots grow after the last sweep.
const MAX_SETTLING_COUNT: usize = 12;
/// The most choices of one leg.
const MAX_CHOICE_COUNT: usize = 12;
/// The p of the norm after the last sweep. A larger one cannot tell large additions apart.
pub(super) const FINAL_NORM_P: u32 = 128;

/// What one pass over all legs revises besides spacings and budgets.
#[derive(Clone, Copy)]
pub(super) struct Sweep {
    pub norm: Norm,
    pub chooses_routes: bool,
    /// Whether the periods are chosen again afterwards.
    pub chooses_periods: bool,
    /// Whether the replacement routes are fitted afterwards.
    pub fits_replacements: bool,
    /// Whether replacement routes try the paths on which other failures have left capacity.
    pub chooses_detours: bool,
}

/// The index of a flow and of one of its legs.
type LegIndex = (usize, usize);

pub(super) struct Optimizer<'a> {
    pub problem: &'a Problem<'a>,
    pub rules: Vec<SlotRule>,
    /// The network with the schedules of `links`.
    pub network: Network,
    pub links: Vec<LinkModel>,
    /// In the order of their claim to capacity.
    pub flows: Vec<FlowState<'a>>,
    /// The factor by which slots exceed their load, so that small changes break no bound.
    pub slot_margin: f64,
    /// The previous circuits whose old routes are part of the loads.
    pub retired_indices: BTreeSet<usize>,
    /// For each direction, the largest slot payload that the guaranteed flows allow.
    pub slot_caps: Vec<u64>,
    /// Empty unless the attempt is seamless.
    pub serialization_limits_ns: SerializationLimits,
    pub baseline: Option<Baseline>,
    /// By forecast index, how often each flow of `baseline` has been refused.
    pub loss_counts: BTreeMap<usize, usize>,
    /// The forecast indices of the flows that have restricted slots in an earlier round.
    pub binding_indices: BTreeSet<usize>,
    pub min_period_us: u32,
    /// Whether the lines are too slow for some trip of the forecast.
    pub has_refused_trips: bool,
    /// Whether a full direction keeps no room for replacement routes.
    pub spares_full_links: bool,
    pub attempt: Attempt,
    random: ChaCha8Rng,
}

/// Returns whether `routes` keep the bound of `spec` as the routes of one leg.
pub(super) fn keeps_bound<'a>(
    network: &Network,
    spec: &FlowSpec,
    routes: impl IntoIterator<Item = &'a Route, IntoIter: Clone>,
) -> bool {
    compute_leg_delay_ns(network, spec, routes.into_iter()) <= spec.deadline_ns.min(MAX_BOUND_NS)
}

impl<'a> Optimizer<'a> {
    pub(crate) fn new(
        problem: &'a Problem<'a>,
        flows: Vec<FlowState<'a>>,
        rules: Vec<SlotRule>,
        attempt: Attempt,
        baseline: Option<Baseline>,
    ) -> Result<Self, PlanError> {
        let limits = problem
            .network
            .iter_directions()
            .map(|id| CellLimit::from_link(problem.network.get_link(id)));
        let mut links = Vec::from_iter(
            problem
                .weights
                .iter()
                .zip(limits)
                .map(|(&weight, limit)| LinkModel::new(weight, limit)),
        );
        for hop in flows.iter().flat_map(|flow| &flow.legs).flat_map(|leg| &leg.loads) {
            hop.add_to(&mut links[hop.direction.to_index()].load);
        }
        for (link, rule) in links.iter_mut().zip(&rules) {
            link.schedule = rule.get_least_schedule().unwrap_or_default();
            link.set_period(link.schedule.period_us);
        }
        let mut optimizer = Self {
            problem,
            rules,
            network: problem.network.clone(),
            slot_caps: vec![u64::MAX; links.len()],
            has_refused_trips: flows.iter().any(|flow| flow.is_trip() && !flow.is_active),
            links,
            flows,
            slot_margin: DEFAULT_SLOT_MARGIN,
            retired_indices: BTreeSet::new(),
            serialization_limits_ns: match attempt.is_seamless {
                true => problem.compute_serialization_limits_ns(),
                false => SerializationLimits::new(),
            },
            baseline: None,
            loss_counts: BTreeMap::new(),
            binding_indices: BTreeSet::new(),
            min_period_us: problem.get_first_min_period_us(attempt),
            spares_full_links: false,
            attempt,
            random: ChaCha8Rng::seed_from_u64(0),
        };
        if let Some(baseline) = baseline {
            optimizer.set_baseline(baseline);
        }
        optimizer.choose_periods(false)?;
        optimizer.load_retired_circuits();
        Ok(optimizer)
    }

    /// Runs `sweeps`, and leaves slots that hold the load and routes that keep their bounds.
    pub(crate) fn run_sweeps(&mut self, sweeps: &[Sweep]) -> Result<(), PlanError> {
        self.clear_full_links();
        for (index, sweep) in sweeps.iter().enumerate() {
            self.problem.report_progress("optimizing", index, sweeps.len());
            let is_movable = |flow: &FlowState, leg: &LegState| {
                !leg.is_pinned || !keeps_bound(&self.network, flow.spec, &leg.routes)
            };
            let legs = self.list_legs(is_movable);
            self.refit_legs(legs, sweep.norm, sweep.chooses_routes);
            if sweep.fits_replacements {
                self.problem.report_progress("replacing routes", index, sweeps.len());
                self.fit_replacements(sweep);
            }
            self.problem.report_progress("sizing slots", index, sweeps.len());
            self.update_reserves();
            if index == 0 || index + 1 == sweeps.len() {
                self.update_receipt_rates();
            }
            if sweep.chooses_periods {
                self.choose_periods(true)?;
            } else {
                self.update_slots(true);
            }
            if self.has_host_prices() && index + 2 < sweeps.len() {
                self.update_host_prices();
            }
        }
        // A larger slot takes longer to serialize, which can break a bound.
        for _ in 0..MAX_SETTLING_COUNT {
            let late_legs =
                self.list_legs(|flow, leg| !keeps_bound(&self.network, flow.spec, &leg.routes));
            if late_legs.is_empty() {
                break;
            }
            self.refit_legs(late_legs, Norm::new(FINAL_NORM_P), false);
            self.update_reserves();
            self.update_slots(false);
        }
        Ok(())
    }

    fn list_legs(&self, is_listed: impl Fn(&FlowState, &LegState) -> bool + Sync) -> Vec<LegIndex> {
        let active = self.flows.par_iter().enumerate().filter(|(_, flow)| flow.is_active);
        let is_listed = &is_listed;
        let indices = active.flat_map_iter(|(flow_index, flow)| {
            let legs = flow.legs.iter().enumerate().filter(move |(_, leg)| is_listed(flow, leg));
            legs.map(move |(leg_index, _)| (flow_index, leg_index))
        });
        indices.collect()
    }

    fn refit_legs(&mut self, mut indices: Vec<LegIndex>, norm: Norm, chooses_routes: bool) {
        indices.shuffle(&mut self.random);
        for batch in indices.chunks(indices.len().div_ceil(BATCH_COUNT).max(1)) {
            let propose = |&(flow_index, leg_index): &LegIndex| {
                let (flow, leg) =
                    (&self.flows[flow_index], &self.flows[flow_index].legs[leg_index]);
                let tries_all = chooses_routes && !leg.is_pinned;
                let (choice_index, routes) = (self.fit_leg(flow, leg, norm, tries_all, None))
                    .unwrap_or((leg.choice_index, Vec::new()));
                (routes != leg.routes)
                    .then(|| (choice_index, list_hop_loads(flow.spec, &routes), routes))
            };
            let proposals: Vec<_> =
                batch.par_iter().with_min_len(MIN_TASK_SIZE).map(propose).collect();
            for (&(flow_index, leg_index), proposal) in batch.iter().zip(proposals) {
                let Some((choice_index, loads, routes)) = proposal else { continue };
                let leg = &mut self.flows[flow_index].legs[leg_index];
                exchange_loads(&mut self.links, &leg.loads, &loads);
                (leg.choice_index, leg.loads, leg.routes) = (choice_index, loads, routes);
            }
        }
        self.load_retired_circuits();
    }

    /// Returns the cheapest choice of `leg` and its routes. Unless `tries_all`, other choices are
    /// tried only if the present one does not fit.
    pub(crate) fn fit_leg(
        &self,
        flow: &FlowState,
        leg: &LegState,
        norm: Norm,
        tries_all: bool,
        ledger: Option<(&Ledger, Share)>,
    ) -> Option<(usize, Vec<Route>)> {
        let get_background = |direction: DirectedLinkId| {
            let link = &self.links[direction.to_index()];
            let mut shared = link.load;
            let own_hops = leg.loads.iter().filter(|hop| hop.direction == direction);
            own_hops.for_each(|hop| hop.subtract_from(&mut shared));
            link.add_headroom(&mut shared);
            Background { shared, worst: None }
        };
        let fitter = PathFitter {
            links: &self.links,
            traffic: flow.traffic,
            norm,
            precision: Precision::new(self.flows.len(), flow.traffic.bound_ns),
            get_max_budget_ns: &|link| self.compute_max_budget_ns(flow, link),
            get_background: &get_background,
            ledger,
        };
        let mut best: Option<(f64, usize, Vec<Route>)> = None;
        let others = (0..leg.choices.len()).filter(|&index| index != leg.choice_index);
        for index in std::iter::once(leg.choice_index).chain(others) {
            let cost_limit = best.as_ref().map_or(f64::MAX, |best| best.0);
            let fit =
                |uncertainty_ns| fitter.fit_routes(&leg.choices[index], uncertainty_ns, cost_limit);
            let growth_ns = self.compute_growth_margin_ns(flow, &leg.choices[index]);
            let mut fitted =
                fit(self.estimate_partner_uncertainty_ns(flow, leg, index) + growth_ns);
            if fitted.is_none() && best.is_none() {
                fitted = fit(0);
            }
            best = fitted.map(|(cost, routes)| (cost, index, routes)).or(best);
            if best.is_some() && !tries_all {
                break;
            }
        }
        best.map(|(_, index, routes)| (index, routes))
    }

    /// Returns the age uncertainty that a choice should allow for. A route keeps its budgets when
    /// its partner is replaced by a longer one.
    fn estimate_partner_uncertainty_ns(
        &self,
        flow: &FlowState,
        leg: &LegState,
        index: usize,
    ) -> u64 {
        let own = leg.choices[index].iter().map(|path| &path.directions);
        let own_ns = own.map(|path| sum_uncertainty_ns(&self.links, path)).fold(0, u64::max);
        let reserved = leg.replacements.iter().filter(|_| index == leg.choice_index);
        // Only a trip is likely to find capacity for a longer partner that was not planned.
        let margin_ns =
            if flow.is_trip() { (own_ns / 4).min(flow.traffic.bound_ns / 64) } else { 0 };
        (reserved.filter_map(|replacement| replacement.get_reserved_path()))
            .map(|path| sum_uncertainty_ns(&self.links, &path.directions))
            .fold(own_ns + margin_ns, u64::max)
    }

    /// Replaces the routes of a leg.
    pub(crate) fn set_routes(&mut self, (flow_index, leg_index): LegIndex, routes: Vec<Route>) {
        let flow = &mut self.flows[flow_index];
        let leg = &mut flow.legs[leg_index];
        if leg.routes != routes {
            let old_loads = leg.replace_routes(flow.spec, routes);
            exchange_loads(&mut self.links, &old_loads, &leg.loads);
        }
    }

    /// Lists the working and the reserved replacement paths of the active flows.
    fn list_period_paths(&self) -> Vec<PeriodPath<'_>> {
        let (mut paths, mut indices) = (Vec::<PeriodPath>::new(), HashMap::new());
        for flow in self.flows.iter().filter(|flow| flow.is_active) {
            let (is_trip, is_binding) =
                (flow.is_trip(), self.binding_indices.contains(&flow.forecast_index));
            for leg in &flow.legs {
                let reserved =
                    leg.replacements.iter().filter_map(|state| state.get_reserved_path());
                let working = leg.get_choice().iter().map(|path| (path, false));
                for (path, is_replacement) in working.chain(reserved.map(|path| (path, true))) {
                    let directions = &path.directions[..];
                    let slack_ns = self.problem.finder.compute_leg_slack_ns(
                        directions,
                        leg.get_choice(),
                        flow.traffic.bound_ns,
                    );
                    let key = (directions, slack_ns, [is_trip, is_binding, is_replacement]);
                    let index = *indices.entry(key).or_insert(paths.len());
                    if index == paths.len() {
                        paths.push(PeriodPath {
                            path_count: 0,
                            directions,
                            slack_ns: slack_ns as f64,
                            record_bytes: 0,
                            burst_bytes: 0.0,
                            is_trip,
                            is_binding,
                            is_replacement,
                        });
                    }
                    let record_bytes =
                        compute_record_bytes(flow.traffic.body_bytes, directions.len()) as u64;
                    let merged = &mut paths[index];
                    merged.path_count += 1;
                    merged.record_bytes = merged.record_bytes.max(record_bytes);
                    merged.burst_bytes += flow.compute_burst_bytes() as f64;
                }
            }
        }
        paths
    }

    pub(crate) fn choose_periods(&mut self, saves_slots: bool) -> Result<(), PlanError> {
        self.update_copied_trips();
        let periods_us = PeriodChooser::new(
            self.problem,
            &self.network,
            &self.links,
            &self.rules,
            &self.list_period_paths(),
            self.min_period_us,
            self.attempt,
        )?
        .choose_periods_us(saves_slots && !self.attempt.has_only_trips)?;
        self.links
            .iter_mut()
            .zip(periods_us)
            .for_each(|(link, period_us)| link.set_period(period_us));
        self.update_slots(true);
        Ok(())
    }

    /// Gives each leg a choice that avoids the links that are expensive at present.
    pub(crate) fn add_detours(&mut self) {
        let costs: Vec<f64> = self.links.par_iter().map(LinkModel::compute_marginal_cost).collect();
        let finder = self.problem.finder.with_weights(&costs);
        let get_key =
            |flow: &FlowState, leg: &LegState| finder.get_terminals(flow.spec, leg.destination);
        let legs = self.flows.iter().flat_map(|flow| {
            flow.legs.iter().map(move |leg| (get_key(flow, leg), (flow.spec, leg.destination)))
        });
        let detours: BTreeMap<_, _> = (BTreeMap::from_iter(legs).into_par_iter())
            .map(|(key, (spec, destination))| (key, finder.find_choice(spec, destination)))
            .collect();
        for flow in &mut self.flows {
            let legs = flow.legs.iter_mut().filter(|leg| !leg.has_fixed_homes);
            for leg in legs.filter(|leg| leg.choices.len() < MAX_CHOICE_COUNT) {
                if let Some(choice) = &detours[&finder.get_terminals(flow.spec, leg.destination)] {
                    leg.insert_choice(choice.clone());
                }
            }
        }
    }
}

fn exchange_loads(links: &mut [LinkModel], old_loads: &[HopLoad], new_loads: &[HopLoad]) {
    old_loads.iter().for_each(|hop| hop.subtract_from(&mut links[hop.direction.to_index()].load));
    new_loads.iter().for_each(|hop| hop.add_to(&mut links[hop.direction.to_index()].load));
}
