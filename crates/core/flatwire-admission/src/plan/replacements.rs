//! Replacement routes. Those for different failed relays share capacity, so a direction needs only
//! the room for its worst failure, and each failure is fitted on its own.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{DirectedLinkId, Failure, FlowClass, Network, RelayId, Replacement, Route};
use rayon::prelude::*;

use super::RestorationGap;
use super::candidates::compute_hop_cost_ns;
use super::flows::FlowState;
use super::hop_cost::{Background, Norm};
use super::link_model::{LinkModel, select_larger};
use super::load::{COLUMN_COUNT, Curve, Load, combine_curves, list_hop_loads};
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
/// A direction is full if its load needs this part of its largest schedule.
const FULL_UTILIZATION: f64 = 0.8;

/// The demand of the replacement routes of one failure.
type Loads = BTreeMap<DirectedLinkId, Box<Load>>;

/// The links as the replacement routes of any failure see them.
struct Context<'a> {
    problem: &'a Problem<'a>,
    network: &'a Network,
    links: &'a [LinkModel],
    flow_count: usize,
    /// For each direction, the demand of the working routes, and that with all its headroom.
    curves: Vec<[Curve; 2]>,
}

impl<'a> Context<'a> {
    fn new(
        problem: &'a Problem,
        network: &'a Network,
        links: &'a [LinkModel],
        flow_count: usize,
    ) -> Self {
        let to_curves = |link: &LinkModel| {
            let mut curves = [link.load.to_curve(); 2];
            link.add_headroom(&mut curves[1]);
            curves
        };
        Self {
            problem,
            network,
            links,
            flow_count,
            curves: links.par_iter().map(to_curves).collect(),
        }
    }

    /// Returns the demand on `direction` in a failure whose replacement routes add `loads`.
    fn compute_background(&self, direction: DirectedLinkId, loads: &Loads) -> Background {
        let [working, worst] = &self.curves[direction.to_index()];
        let shared = loads.get(&direction).map_or(*working, |load| {
            combine_curves(working, &load.to_curve(), |left, right| left + right)
        });
        Background { worst: Some(combine_curves(&shared, worst, select_larger)), shared }
    }

    /// Returns the cost of more demand on `direction` in a failure that adds `loads`. It is low
    /// where another failure needs more, and high on a line that is nearly full.
    fn compute_cost_ns(&self, direction: DirectedLinkId, loads: &Loads) -> u64 {
        let link = &self.links[direction.to_index()];
        let Background { shared, worst } = self.compute_background(direction, loads);
        let [own_rate, rate] =
            [shared, worst.unwrap_or(shared)].map(|curve| link.compute_max_rate(&curve));
        let fill = own_rate / rate.max(link.min_rate).max(1.0);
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
        ledger: Option<&Ledger>,
    ) -> Option<(f64, Route)> {
        let get_background = |direction| self.compute_background(direction, loads);
        let traffic = Traffic::new(case.spec, 1);
        let fitter = PathFitter {
            links: self.links,
            traffic,
            norm,
            precision: Precision::new(self.flow_count, traffic.bound_ns),
            get_background: &get_background,
            ledger: ledger.map(|ledger| (ledger, Share::Whole)),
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
        cases: &mut [Case],
        norm: Norm,
        idle_costs_ns: Option<&[u64]>,
    ) -> Loads {
        let mut loads = Loads::new();
        let list_loads = |case: &Case| list_hop_loads(case.spec, case.state.route.as_slice());
        let mut cases = Vec::from_iter(cases.iter_mut().filter(|case| case.state.is_reserved));
        let old_loads = Vec::from_iter(cases.iter().map(|case| list_loads(case)));
        for hop in old_loads.iter().flatten() {
            loads.entry(hop.direction).or_default().add_hop(hop);
        }
        let costs = idle_costs_ns.filter(|_| !loads.is_empty()).map(|idle_costs_ns| {
            let mut costs_ns = idle_costs_ns.to_vec();
            loads.keys().for_each(|&id| costs_ns[id.to_index()] = self.compute_cost_ns(id, &loads));
            (costs_ns.iter().copied().fold(u64::MAX, u64::min), costs_ns)
        });
        for (case, old_loads) in cases.iter_mut().zip(old_loads) {
            let route = case.state.route.as_ref().filter(|_| case.state.is_pinned);
            if route.is_some_and(|route| case.keeps_bound(self.network, route)) {
                continue;
            }
            old_loads
                .iter()
                .for_each(|hop| loads.entry(hop.direction).or_default().subtract_hop(hop));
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
            case.state.route = fitted.map(|(_, route)| route);
            list_loads(case)
                .iter()
                .for_each(|hop| loads.entry(hop.direction).or_default().add_hop(hop));
        }
        loads
    }

    /// Books the replacements of one failure on top of the working routes in `ledger`, and clears
    /// the routes of those that do not fit. Returns the slot payloads that they need.
    fn book_failure(&self, cases: &mut [Case], mut ledger: Ledger) -> Vec<(DirectedLinkId, u64)> {
        let mut loads = Loads::new();
        cases.sort_by_key(|case| {
            (!case.state.is_pinned, !case.state.is_reserved, case.spec.class != FlowClass::Trip)
        });
        for case in cases {
            let book = |ledger: &mut Ledger, route: Option<Route>| {
                route.filter(|route| {
                    case.keeps_bound(self.network, route)
                        && ledger.book_routes(case.spec, [route], Purpose::Restoration).is_ok()
                })
            };
            case.state.route = book(&mut ledger, case.state.route.clone()).or_else(|| {
                let norm = Norm::new(FINAL_NORM_P);
                let fitted = self.fit_route(case, &case.state.paths, &loads, norm, Some(&ledger));
                book(&mut ledger, fitted.map(|(_, route)| route))
            });
            for hop in list_hop_loads(case.spec, case.state.route.as_slice()) {
                loads.entry(hop.direction).or_default().add_hop(&hop);
            }
        }
        let size_slot = |id: DirectedLinkId| {
            let cell_limit = CellLimit::from_link(ledger.topology.network.get_link(id));
            (id, Optimizer::find_needed_bytes(&ledger.links[id.to_index()], cell_limit, false))
        };
        loads.into_keys().map(size_slot).collect()
    }
}

impl Optimizer<'_> {
    /// Gives the working routes the whole of each full direction, if `spares_full_links`.
    pub(crate) fn clear_full_links(&mut self) {
        for link in self.links.iter_mut().filter(|_| self.spares_full_links) {
            if link.compute_needed_rate() > FULL_UTILIZATION * link.max_rate {
                link.replacement_curve = [0.0; COLUMN_COUNT];
            }
        }
    }

    /// Refits all reserved replacement routes, and gives each direction the room for them.
    pub(crate) fn fit_replacements(&mut self, sweep: &Sweep) {
        let context = Context::new(self.problem, &self.network, &self.links, self.flows.len());
        let idle_costs_ns = sweep.chooses_detours.then(|| {
            let ids = self.network.iter_directions();
            Vec::from_iter(ids.map(|id| context.compute_cost_ns(id, &Loads::new())))
        });
        let loads: Vec<_> =
            (collect_cases(self.problem, &mut self.flows).into_par_iter().with_max_len(1))
                .map(|(_, mut cases)| {
                    context.refit_failure(&mut cases, sweep.norm, idle_costs_ns.as_deref())
                })
                .collect();
        self.links.iter_mut().for_each(|link| link.replacement_curve = [0.0; COLUMN_COUNT]);
        for (direction, load) in loads.into_iter().flatten() {
            let curve = &mut self.links[direction.to_index()].replacement_curve;
            *curve = combine_curves(curve, &load.to_curve(), select_larger);
        }
        self.clear_full_links();
    }

    /// Keeps the replacement routes that pass the test of `ledger`, which holds the working routes.
    /// Returns the slot payload that each direction needs for them, and the failures without one.
    pub(crate) fn book_replacements(&mut self, ledger: &Ledger) -> (Vec<u64>, Vec<RestorationGap>) {
        let context = Context::new(self.problem, &self.network, &self.links, self.flows.len());
        let book = |(relay, mut cases): (RelayId, Vec<Case>)| {
            let slot_bytes = context.book_failure(&mut cases, ledger.clone());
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
