//! Replacement routes. Those for different failed relays share capacity, so a direction needs only
//! the room for its worst failure, and each failure is fitted on its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{DirectedLinkId, Failure, FlowClass, Network, RelayId, Replacement, Route};
use rayon::prelude::*;

use super::RestorationGap;
use super::candidates::compute_hop_cost_ns;
use super::flows::FlowState;
use super::hop_cost::{Background, Norm};
use super::link_model::{LinkModel, select_larger};
use super::load::{COLUMN_COUNT, Curve, HopLoad, combine_curves, list_hop_loads};
use super::optimizer::{FINAL_NORM_P, Optimizer, Sweep};
use super::path_fit::{PathFitter, Precision};
use super::problem::Problem;
use super::replacement_paths::{Case, ReplacementState, collect_cases};
use super::slots::CellLimit;
use crate::bound::compute_route_uncertainty_ns;
use crate::demand::Traffic;
use crate::ledger::{Ledger, Purpose};
use crate::link::Share;
use crate::search::paths::Candidate;

/// The cost of capacity that another failure needs anyway, relative to that of more cover.
const SHARED_CAPACITY_WEIGHT: f64 = 0.05;
/// A failure that needs less than this part of a direction's rate does not count toward its cover.
const MIN_BINDING_FILL: f64 = 0.97;
/// A direction is full if its load needs this part of its largest schedule.
const FULL_UTILIZATION: f64 = 0.8;

/// Stands for a failure that has no replacement routes.
const NO_RELAY: RelayId = RelayId(u16::MAX);

/// The replacement routes of one failure.
struct Loads {
    failed_relay: RelayId,
    /// For each direction that they cross, their demand, and what it must supply without them.
    curves: BTreeMap<DirectedLinkId, Box<[Curve; 2]>>,
}

impl Loads {
    fn new(failed_relay: RelayId) -> Self {
        Self { failed_relay, curves: BTreeMap::new() }
    }

    fn get_demand(&mut self, links: &[LinkModel], direction: DirectedLinkId) -> &mut Curve {
        let create_curves = || {
            let other_demand =
                links[direction.to_index()].compute_demand_without(self.failed_relay);
            Box::new([[0.0; COLUMN_COUNT], other_demand])
        };
        &mut self.curves.entry(direction).or_insert_with(create_curves)[0]
    }

    fn add_hops(&mut self, links: &[LinkModel], hops: &[HopLoad]) {
        hops.iter().for_each(|hop| hop.add_to(self.get_demand(links, hop.direction)));
    }
}

/// The links as the replacement routes of any failure see them.
struct Context<'a> {
    problem: &'a Problem<'a>,
    network: &'a Network,
    links: &'a [LinkModel],
    flow_count: usize,
}

impl Context<'_> {
    /// Returns the demand on `direction` in a failure whose replacement routes add `loads`.
    fn compute_background(&self, direction: DirectedLinkId, loads: &Loads) -> Background {
        let link = &self.links[direction.to_index()];
        let Some([own, others]) = loads.curves.get(&direction).map(Box::as_ref) else {
            let worst = link.compute_demand_without(loads.failed_relay);
            return Background { shared: link.load, worst: Some(worst) };
        };
        let shared = combine_curves(&link.load, own, |left, right| left + right);
        Background { worst: Some(combine_curves(&shared, others, select_larger)), shared }
    }

    /// Returns the rate that `direction` needs in a failure that adds `loads`, and its ratio to the rate in the worst one.
    fn compute_fill(&self, direction: DirectedLinkId, loads: &Loads) -> (f64, f64) {
        let link = &self.links[direction.to_index()];
        let Background { shared, worst } = self.compute_background(direction, loads);
        let [own_rate, rate] =
            [shared, worst.unwrap_or(shared)].map(|curve| link.compute_max_rate(&curve));
        (own_rate, own_rate / rate.max(link.min_rate).max(1.0))
    }

    /// Returns the cost of more demand on `direction` in a failure that adds `loads`. It is low
    /// where another failure needs more, and high on a line that is nearly full.
    fn compute_cost_ns(&self, direction: DirectedLinkId, loads: &Loads) -> u64 {
        let (link, (own_rate, fill)) =
            (&self.links[direction.to_index()], self.compute_fill(direction, loads));
        let steep_fill = (0..4).fold(fill, |value, _| value * value);
        let factor = SHARED_CAPACITY_WEIGHT + (1.0 - SHARED_CAPACITY_WEIGHT) * steep_fill;
        compute_hop_cost_ns(link.compute_cost_slope(own_rate) * factor) as u64
    }

    /// Fits the first feasible of `paths` for `case`, on top of the `loads` of the other
    /// replacements for its failure. Returns the cost and the route.
    fn fit_route(
        &self,
        case: &Case,
        paths: &[Candidate],
        loads: &Loads,
        norm: Norm,
        ledger: Option<(&Ledger, Share)>,
    ) -> Option<(f64, Route)> {
        let get_background = |direction| self.compute_background(direction, loads);
        let traffic = Traffic::new(case.spec, 1);
        let fitter = PathFitter {
            links: self.links,
            traffic,
            norm,
            precision: Precision::new(self.flow_count, traffic.bound_ns),
            get_max_budget_ns: &|_| u64::MAX,
            get_background: &get_background,
            ledger,
        };
        let partners = case.leg.routes.iter();
        let partner_ns =
            partners.map(|route| compute_route_uncertainty_ns(self.network, route)).max();
        let (cost, mut routes) = paths
            .chunks(1)
            .find_map(|path| fitter.fit_routes(path, partner_ns.unwrap_or_default(), f64::MAX))?;
        Some((cost, routes.pop()?))
    }

    /// Refits the reserved replacements of one failure, and returns their demand. With
    /// `idle_costs_ns`, which are those of a failure without replacements, each also tries a detour.
    fn refit_failure(
        &self,
        failed_relay: RelayId,
        cases: &mut [Case],
        norm: Norm,
        idle_costs_ns: Option<&[u64]>,
    ) -> Loads {
        let mut loads = Loads::new(failed_relay);
        let list_loads = |case: &Case| list_hop_loads(case.spec, case.state.route.as_slice());
        let mut cases = Vec::from_iter(cases.iter_mut().filter(|case| case.state.is_reserved));
        let old_loads = Vec::from_iter(cases.iter().map(|case| list_loads(case)));
        old_loads.iter().for_each(|hops| loads.add_hops(self.links, hops));
        let costs = idle_costs_ns.filter(|_| !loads.curves.is_empty()).map(|idle_costs_ns| {
            let mut costs_ns = idle_costs_ns.to_vec();
            loads
                .curves
                .keys()
                .for_each(|&id| costs_ns[id.to_index()] = self.compute_cost_ns(id, &loads));
            (costs_ns.iter().copied().fold(u64::MAX, u64::min), costs_ns)
        });
        let is_binding = |&id: &DirectedLinkId| self.compute_fill(id, &loads).1 > MIN_BINDING_FILL;
        let binding = BTreeSet::from_iter(loads.curves.keys().copied().filter(is_binding));
        for (case, old_loads) in cases.iter_mut().zip(old_loads) {
            // A route saves nothing unless its failure sets the rate of one of its links.
            let may_save = old_loads.iter().any(|hop| binding.contains(&hop.direction));
            let route = case.state.route.as_ref().filter(|_| case.state.is_pinned || !may_save);
            if route.is_some_and(|route| case.keeps_bound(self.network, route)) {
                continue;
            }
            old_loads
                .iter()
                .for_each(|hop| hop.subtract_from(loads.get_demand(self.links, hop.direction)));
            let mut fitted = self.fit_route(case, &case.state.paths, &loads, norm, None);
            if let Some(detour) = costs.as_ref().and_then(|(least_ns, costs_ns)| {
                case.find_detour(self.problem, costs_ns, *least_ns)
            }) && let Some(other) =
                self.fit_route(case, std::slice::from_ref(&detour), &loads, norm, None)
                && fitted.as_ref().is_none_or(|(cost, _)| other.0 < *cost)
            {
                case.state.paths.insert(0, detour);
                fitted = Some(other);
            }
            let route = fitted.map(|(_, route)| route);
            let is_same = route == std::mem::replace(&mut case.state.route, route.clone());
            loads.add_hops(self.links, &if is_same { old_loads } else { list_loads(case) });
        }
        loads
    }

    /// Books the replacements of one failure on top of the working routes in `ledger`, and clears
    /// the routes of those that do not fit. Returns the slot payloads that they need.
    fn book_failure(
        &self,
        failed_relay: RelayId,
        cases: &mut [Case],
        mut ledger: Ledger,
        is_overloaded: &[bool],
    ) -> Vec<(DirectedLinkId, u64)> {
        let mut loads = Loads::new(failed_relay);
        // A line that is too slow for all of them holds the most if those of low rates go first.
        cases.sort_by_key(|Case { spec, state, .. }| {
            let rank = (!state.is_pinned, !state.is_reserved, spec.class != FlowClass::Trip);
            (rank, Reverse(spec.message_interval_ns))
        });
        for case in cases {
            let book = |ledger: &mut Ledger, route: Option<Route>| {
                route.filter(|route| {
                    case.keeps_bound(self.network, route)
                        && ledger.book_routes(case.spec, [route], Purpose::Restoration).is_ok()
                })
            };
            let refit = |ledger: &mut Ledger, share| {
                let (norm, within) = (Norm::new(FINAL_NORM_P), Some((&*ledger, share)));
                let fitted = self.fit_route(case, &case.state.paths, &loads, norm, within);
                book(ledger, fitted.map(|(_, route)| route))
            };
            // No budget has a price on an overloaded line, so a proposed one can shut out all later routes.
            let is_crowded = !case.state.is_pinned
                && (case.state.route.iter().flat_map(Route::iter_hops))
                    .any(|hop| is_overloaded[hop.direction.to_index()]);
            case.state.route =
                (is_crowded.then(|| refit(&mut ledger, Share::Extensible)).flatten())
                    .or_else(|| book(&mut ledger, case.state.route.clone()))
                    .or_else(|| refit(&mut ledger, Share::Whole));
            loads.add_hops(self.links, &list_hop_loads(case.spec, case.state.route.as_slice()));
        }
        let size_slot = |id: DirectedLinkId| {
            let cell_limit = CellLimit::from_link(ledger.topology.network.get_link(id));
            (id, Optimizer::find_needed_bytes(&ledger.links[id.to_index()], cell_limit, false))
        };
        loads.curves.into_keys().map(size_slot).collect()
    }
}

impl Optimizer<'_> {
    /// Gives the working routes the whole of each full direction, if `spares_full_links`.
    pub(crate) fn clear_full_links(&mut self) {
        for link in self.links.iter_mut().filter(|_| self.spares_full_links) {
            if link.compute_needed_rate() > FULL_UTILIZATION * link.max_rate {
                link.clear_replacements();
            }
        }
    }

    /// Refits all reserved replacement routes, and gives each direction the room for them.
    pub(crate) fn fit_replacements(&mut self, sweep: &Sweep) {
        let context = Context {
            problem: self.problem,
            network: &self.network,
            links: &self.links,
            flow_count: self.flows.len(),
        };
        let idle_costs_ns = sweep.chooses_detours.then(|| {
            let ids = self.network.iter_directions();
            Vec::from_iter(ids.map(|id| context.compute_cost_ns(id, &Loads::new(NO_RELAY))))
        });
        let loads: Vec<_> =
            (collect_cases(self.problem, &mut self.flows).into_par_iter().with_max_len(1))
                .map(|(relay, mut cases)| {
                    context.refit_failure(relay, &mut cases, sweep.norm, idle_costs_ns.as_deref())
                })
                .collect();
        self.links.iter_mut().for_each(LinkModel::clear_replacements);
        for Loads { failed_relay, curves } in loads {
            for (id, curves) in curves {
                self.links[id.to_index()].insert_replacements(failed_relay, &curves[0]);
            }
        }
        self.clear_full_links();
    }

    /// Keeps the replacement routes that pass the test of `ledger`, which holds the working routes.
    /// Returns the slot payload that each direction needs for them, and the failures without one.
    pub(crate) fn book_replacements(&mut self, ledger: &Ledger) -> (Vec<u64>, Vec<RestorationGap>) {
        let context = Context {
            problem: self.problem,
            network: &self.network,
            links: &self.links,
            flow_count: self.flows.len(),
        };
        let links = self.links.iter();
        let is_overloaded =
            Vec::from_iter(links.map(|link| link.compute_needed_rate() > link.max_rate));
        let book = |(relay, mut cases): (RelayId, Vec<Case>)| {
            let slot_bytes =
                context.book_failure(relay, &mut cases, ledger.clone(), &is_overloaded);
            let count_flows = |is_counted: fn(&ReplacementState) -> bool| {
                let cases = cases
                    .iter()
                    .filter(|case| case.state.route.is_none() && is_counted(case.state));
                BTreeSet::from_iter(cases.map(|case| case.forecast_index)).len()
            };
            let capacity_limited_count = count_flows(|state| state.is_reserved);
            (
                slot_bytes,
                RestorationGap { relay, flow_count: count_flows(|_| true), capacity_limited_count },
            )
        };
        let (needs, mut gaps): (Vec<_>, Vec<_>) = collect_cases(self.problem, &mut self.flows)
            .into_par_iter()
            .with_max_len(1)
            .map(book)
            .unzip();
        let mut slot_bytes = vec![0; self.links.len()];
        for (direction, bytes) in needs.into_iter().flatten() {
            slot_bytes[direction.to_index()] = bytes.max(slot_bytes[direction.to_index()]);
        }
        gaps.retain(|gap| gap.flow_count > 0);
        gaps.sort_by_key(|gap| gap.relay);
        (slot_bytes, gaps)
    }
}

/// Lists the booked replacement routes of `flow`, each once with all the failures that it serves.
pub(super) fn list_replacements(flow: &FlowState) -> Vec<Replacement> {
    let mut replacements: Vec<Replacement> = Vec::new();
    for (leg_index, leg) in (0..).zip(&flow.legs) {
        for state in &leg.replacements {
            let Some(route) = &state.route else { continue };
            let (failure, route_index) =
                (Failure::Relay(state.failed_relay), state.route_index as u8);
            let is_same = |known: &&mut Replacement| {
                (known.leg_index, known.route_index, &known.route)
                    == (leg_index, route_index, route)
            };
            match replacements.iter_mut().find(is_same) {
                Some(known) => known.failures.push(failure),
                None => {
                    let (failures, route) = (vec![failure], route.clone());
                    replacements.push(Replacement { failures, leg_index, route_index, route });
                }
            }
        }
    }
    replacements
}
