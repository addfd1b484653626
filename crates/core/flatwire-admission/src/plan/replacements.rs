//! Replacement routes. Those for different failed relays share capacity, so a direction needs only
//! the room for its worst failure, and each failure is fitted on its own.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{
    DirectedLinkId, Failure, FlowClass, FlowSpec, Leg, NS_PER_MS, Network, RelayId, Replacement,
    Route,
};
use rayon::prelude::*;

use super::candidates::{RouteFinder, convert_routes, has_same_paths};
use super::flows::{FlowState, LegState};
use super::hop_cost::{Background, Norm};
use super::link_model::{LinkModel, find_maximum, select_larger};
use super::load::{COLUMN_COUNT, Curve, Load, combine_curves, list_hop_loads};
use super::optimizer::{FINAL_NORM_P, Optimizer, Sweep, keeps_bound};
use super::path_fit::{PathFitter, Precision};
use super::problem::Problem;
use super::{FailureHeadroom, RestorationGap};
use crate::bound::compute_route_uncertainty_ns;
use crate::demand::Traffic;
use crate::ledger::{Ledger, Purpose};
use crate::link::Share;
use crate::search::paths::Candidate;

/// Cover is bought for a replacement route only if it has this much slack a hop. The few with less
/// would need more than all the others together.
const RESERVED_HOP_SLACK_NS: u64 = 2 * NS_PER_MS;
/// The same under [`FailureHeadroom::All`].
const LEAST_HOP_SLACK_NS: u64 = NS_PER_MS;

/// The cost of capacity that another failure needs anyway, relative to that of more cover.
const SHARED_CAPACITY_WEIGHT: f64 = 0.05;

/// The demand of the replacement routes of one failure.
type Loads = BTreeMap<DirectedLinkId, Load>;

/// What takes the place of one route of a leg while one relay is down.
#[derive(Clone)]
pub(super) struct ReplacementState {
    failed_relay: RelayId,
    route_index: usize,
    /// The preferred path, then those that it has displaced. Empty if the topology has none.
    paths: Vec<Candidate>,
    /// Whether the schedules are sized for it. Otherwise it is planned only if it fits anyway.
    is_reserved: bool,
    is_pinned: bool,
    route: Option<Route>,
}

impl ReplacementState {
    pub(crate) fn get_reserved_path(&self) -> Option<&Candidate> {
        self.paths.first().filter(|_| self.is_reserved)
    }
}

/// A replacement with the flow and the working routes that it belongs to.
struct Case<'a> {
    forecast_index: usize,
    spec: &'a FlowSpec,
    leg: Leg,
    state: &'a mut ReplacementState,
}

impl Case<'_> {
    /// Returns whether `route` and the working routes keep the bound beside each other.
    fn keeps_bound(&self, network: &Network, route: &Route) -> bool {
        let routes = self.leg.routes.iter().chain([route]).cloned().collect();
        keeps_bound(network, self.spec, &Leg { routes, ..self.leg })
    }

    /// Returns the path that `finder` prefers, if it is another one and has the slack to be reserved.
    fn find_detour(&self, problem: &Problem, finder: &RouteFinder) -> Option<Candidate> {
        let ReplacementState { failed_relay, route_index, ref paths, .. } = *self.state;
        let detour = finder.find_replacement(self.spec, &self.leg, route_index, failed_relay)?;
        let partners = convert_routes(&self.leg.routes);
        (detour.directions != paths[0].directions
            && compute_hop_slack_ns(problem, self.spec, &partners, &detour)
                >= get_least_hop_slack_ns(problem))
        .then_some(detour)
    }
}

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
            let working = link.load.to_curve();
            [working, link.add_headroom(&working)]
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
    /// where another failure needs more.
    fn compute_weight(&self, direction: DirectedLinkId, loads: &Loads) -> f64 {
        let link = &self.links[direction.to_index()];
        let Background { shared, worst } = self.compute_background(direction, loads);
        let [own_rate, rate] = [shared, worst.unwrap_or(shared)]
            .map(|curve| find_maximum(&link.compute_rates(&curve, 0.0)));
        let fill = own_rate / rate.max(link.min_rate).max(1.0);
        let steep_fill = (0..4).fold(fill, |value, _| value * value);
        link.weight * (SHARED_CAPACITY_WEIGHT + (1.0 - SHARED_CAPACITY_WEIGHT) * steep_fill)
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
    /// `idle_weights`, which are those of a failure without replacements, each also tries a detour.
    fn refit_failure(&self, cases: &mut [Case], norm: Norm, idle_weights: Option<&[f64]>) -> Loads {
        let mut loads = Loads::new();
        let list_loads = |case: &Case| list_hop_loads(case.spec, case.state.route.as_slice());
        let mut cases = Vec::from_iter(cases.iter_mut().filter(|case| case.state.is_reserved));
        let old_loads = Vec::from_iter(cases.iter().map(|case| list_loads(case)));
        for hop in old_loads.iter().flatten() {
            loads.entry(hop.direction).or_default().add_hop(hop);
        }
        let finder = idle_weights.filter(|_| !loads.is_empty()).map(|idle_weights| {
            let mut weights = idle_weights.to_vec();
            loads.keys().for_each(|&id| weights[id.to_index()] = self.compute_weight(id, &loads));
            self.problem.finder.with_weights(&weights)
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
            if let Some(detour) =
                finder.as_ref().and_then(|finder| case.find_detour(self.problem, finder))
                && let Some(other) =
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
            (id, Optimizer::find_needed_bytes(&ledger.links[id.to_index()], false))
        };
        loads.into_keys().map(size_slot).collect()
    }
}

/// Lists the relays whose failure takes a route of `leg` that another could replace, each with the
/// index of that route.
fn list_failures(network: &Network, spec: &FlowSpec, leg: &Leg) -> Vec<(RelayId, usize)> {
    let is_only_home = |relay: RelayId| {
        [spec.source, leg.destination]
            .iter()
            .any(|&id| network.get_endpoint(id).home_relays == [relay])
    };
    let list_for_route = |(route_index, route): (usize, &Route)| {
        let receivers = route.iter_hops().map(|hop| network.get_receiver(hop.direction));
        let relays = BTreeSet::from_iter(receivers.chain([route.ingress]));
        relays
            .into_iter()
            .filter(|&relay| !is_only_home(relay))
            .map(move |relay| (relay, route_index))
    };
    leg.routes.iter().enumerate().flat_map(list_for_route).collect()
}

/// Returns the slack for each hop of `path`, in a leg of `spec` whose working paths are `partners`.
fn compute_hop_slack_ns(
    problem: &Problem,
    spec: &FlowSpec,
    partners: &[Candidate],
    path: &Candidate,
) -> u64 {
    let bound_ns = Traffic::new(spec, 1).bound_ns;
    let slack_ns = problem.finder.compute_leg_slack_ns(&path.directions, partners, bound_ns);
    slack_ns / path.directions.len().max(1) as u64
}

fn get_least_hop_slack_ns(problem: &Problem) -> u64 {
    match problem.options.failure_headroom {
        FailureHeadroom::All => LEAST_HOP_SLACK_NS,
        _ => RESERVED_HOP_SLACK_NS,
    }
}

/// Finds a replacement path for each failure of `state`, unless the previous plan has one.
fn find_replacements(
    problem: &Problem,
    spec: &FlowSpec,
    state: &LegState,
) -> Vec<ReplacementState> {
    let (leg, least_ns) = (state.to_leg(), get_least_hop_slack_ns(problem));
    let compute_hop_slack_ns =
        |path: &Candidate| compute_hop_slack_ns(problem, spec, state.get_choice(), path);
    let find_replacement = |(failed_relay, route_index): (RelayId, usize)| {
        let previous = state.previous_replacements.iter().find(|previous| {
            previous.failures.contains(&Failure::Relay(failed_relay))
                && usize::from(previous.route_index) == route_index
                && problem.can_replace_route(spec, &leg, previous, failed_relay)
        });
        let route = previous.map(|previous| previous.route.clone());
        let path = convert_routes(route.as_slice()).first().cloned().or_else(|| {
            let cheapest =
                problem.weighted_finder.find_replacement(spec, &leg, route_index, failed_relay)?;
            if compute_hop_slack_ns(&cheapest) >= least_ns {
                return Some(cheapest);
            }
            let fastest = problem.finder.find_replacement(spec, &leg, route_index, failed_relay);
            fastest.into_iter().chain([cheapest]).max_by_key(compute_hop_slack_ns)
        });
        let is_reserved = path.as_ref().is_some_and(|path| compute_hop_slack_ns(path) >= least_ns);
        let is_pinned = route.is_some();
        // A kept circuit does not change for a route that merely happens to fit.
        let paths = Vec::from_iter(path.filter(|_| is_reserved || is_pinned || !state.is_pinned));
        ReplacementState { failed_relay, route_index, paths, is_reserved, is_pinned, route }
    };
    list_failures(problem.network, spec, &leg).into_iter().map(find_replacement).collect()
}

/// Searches the replacement paths of the legs whose paths have changed, and groups all by failure.
fn collect_cases<'a>(
    problem: &Problem,
    flows: &'a mut [FlowState],
) -> BTreeMap<RelayId, Vec<Case<'a>>> {
    let mut flows =
        Vec::from_iter(flows.iter_mut().filter(|flow| problem.needs_replacements(flow)));
    flows.par_iter_mut().for_each(|flow| {
        for leg in &mut flow.legs {
            let choice = convert_routes(&leg.routes);
            let is_current = leg.replaced_choice.as_ref().is_some_and(|known| {
                has_same_paths(known, &choice)
                    && has_same_paths(&known[..known.len().min(1)], &choice[..choice.len().min(1)])
            });
            if !is_current {
                leg.replacements = find_replacements(problem, flow.spec, leg);
                leg.replaced_choice = Some(choice);
            }
        }
    });
    let mut cases: BTreeMap<RelayId, Vec<Case>> = BTreeMap::new();
    for FlowState { forecast_index, spec, legs, .. } in flows {
        for state in legs {
            let leg = state.to_leg();
            for state in &mut state.replacements {
                let case = Case { forecast_index: *forecast_index, spec, leg: leg.clone(), state };
                cases.entry(case.state.failed_relay).or_default().push(case);
            }
        }
    }
    cases
}

impl Optimizer<'_> {
    pub(crate) fn clear_replacement_curves(&mut self) {
        self.links.iter_mut().for_each(|link| link.replacement_curve = [0.0; COLUMN_COUNT]);
    }

    /// Refits all reserved replacement routes, and gives each direction the room for them.
    pub(crate) fn fit_replacements(&mut self, sweep: &Sweep) {
        let context = Context::new(self.problem, &self.network, &self.links, self.flows.len());
        let idle_weights = sweep.chooses_detours.then(|| {
            let ids = self.network.iter_directions();
            Vec::from_iter(ids.map(|id| context.compute_weight(id, &Loads::new())))
        });
        let loads: Vec<_> = (collect_cases(self.problem, &mut self.flows).into_par_iter())
            .map(|(_, mut cases)| {
                if sweep.replaced_flows == FailureHeadroom::Trips {
                    cases.retain(|case| case.spec.class == FlowClass::Trip);
                }
                context.refit_failure(&mut cases, sweep.norm, idle_weights.as_deref())
            })
            .collect();
        self.clear_replacement_curves();
        for (direction, load) in loads.into_iter().flatten() {
            let curve = &mut self.links[direction.to_index()].replacement_curve;
            *curve = combine_curves(curve, &load.to_curve(), select_larger);
        }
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
        let (needs, mut gaps): (Vec<_>, Vec<_>) =
            collect_cases(self.problem, &mut self.flows).into_par_iter().map(book).unzip();
        let mut slot_bytes = vec![0; self.links.len()];
        for (direction, bytes) in needs.into_iter().flatten() {
            slot_bytes[direction.to_index()] = bytes.max(slot_bytes[direction.to_index()]);
        }
        gaps.retain(|gap| gap.flow_count > 0);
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
