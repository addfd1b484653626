//! Finds the routes of one leg: the fastest that fit, or cheaper ones where links are congested.

use flatwire_model::{EndpointId, FlowClass, FlowSpec, Protection, RelayId, Route};

use super::budgets::{BudgetProblem, FittedPath};
use super::disjoint::{Branch, Rejection, find_disjoint_paths};
use super::paths::{Candidate, PathFinder};
use super::terminals::Terminals;
use super::view::View;
use super::weights::Metric;
use crate::bound::{compute_delay_limit_ns, compute_route_uncertainty_ns};
use crate::demand::Traffic;
use crate::topology::Resource;

/// Below this utilization of all their links, the fastest routes are taken without comparison.
const CONGESTED_UTILIZATION: f32 = 0.7;

/// The routes that one leg still needs.
#[derive(Clone)]
pub(crate) struct RouteRequest {
    pub terminals: Terminals,
    pub traffic: Traffic,
    pub route_count: usize,
    /// Whether congested routes are compared with the result of a second search by price.
    pub compares_prices: bool,
    /// The resources of the leg's other route.
    pub excluded: Vec<Resource>,
    /// The age uncertainty of the leg's other paths, which the new paths must allow for.
    pub other_uncertainty_ns: u64,
    /// The largest age uncertainty that the leg's other paths allow for.
    pub max_uncertainty_ns: u64,
}

/// Unsplit routes with their summed price.
pub(crate) struct PricedRoutes {
    pub routes: Vec<Route>,
    pub price: f32,
}

impl RouteRequest {
    /// Requests all routes from the source of `spec` to `destination`.
    pub(crate) fn new(view: &View, spec: &FlowSpec, destination: EndpointId) -> Self {
        let [sources, targets] = [spec.source, destination].map(|endpoint| {
            view.outages.select_home_relays(&view.topology.network, endpoint, spec.protection)
        });
        let is_local = sources.len() == 1 && sources == targets;
        Self {
            terminals: Terminals {
                sources,
                targets,
                protection: spec.protection,
                is_trip: spec.class == FlowClass::Trip,
            },
            traffic: Traffic::new(spec, 1),
            route_count: if is_local || spec.protection == Protection::None { 1 } else { 2 },
            compares_prices: true,
            excluded: Vec::new(),
            other_uncertainty_ns: 0,
            max_uncertainty_ns: u64::MAX,
        }
    }

    /// Requests only the route from `ingress` to `egress`, which leaves the other home relays to its partner.
    pub(crate) fn with_ends(&self, ingress: RelayId, egress: RelayId) -> Self {
        let mut request = Self { route_count: 1, ..self.clone() };
        (request.terminals.sources, request.terminals.targets) = (vec![ingress], vec![egress]);
        if self.route_count > 1 {
            let homes = self.terminals.sources.iter().chain(&self.terminals.targets);
            let others = homes.filter(|&&id| id != ingress && id != egress);
            request.excluded.extend(others.map(|id| id.to_index()));
        }
        request
    }

    /// Finds the requested routes. They are split only if no single paths have capacity.
    pub(crate) fn find_routes(&self, view: &View) -> Option<Vec<Route>> {
        match self.find_unsplit_routes(view) {
            Some(priced) => Some(priced.routes),
            None => self.find_split_routes(view),
        }
    }

    pub(crate) fn find_unsplit_routes(&self, view: &View) -> Option<PricedRoutes> {
        let search = |metric| self.search_paths(view, metric, |paths| self.fit_routes(view, paths));
        let fastest = search(Metric::Delay)?;
        let cheapest = derive_price_metric(view, &fastest.routes)
            .filter(|_| self.compares_prices)
            .and_then(search);
        Some(cheapest.filter(|cheapest| cheapest.price < fastest.price).unwrap_or(fastest))
    }

    /// Returns the first result of `evaluate` for disjoint candidates.
    pub(crate) fn search_paths<T>(
        &self,
        view: &View,
        metric: Metric,
        evaluate: impl FnMut(&[Candidate]) -> Result<T, Rejection>,
    ) -> Option<T> {
        let finder = PathFinder::new(view, &self.terminals, self.traffic, metric);
        find_disjoint_paths(finder, self.route_count, &self.excluded, evaluate)
    }

    /// Excludes the resources of `route`, which is another route of the same leg.
    pub(crate) fn exclude_route(&mut self, view: &View, route: &Route) {
        let directions = route.iter_hops().map(|hop| hop.direction);
        let ends = [route.ingress, route.egress];
        self.excluded.extend(self.terminals.list_resources(view.topology, ends, directions));
    }

    /// Makes the new routes and `route` tolerate each other's age uncertainty within the bound.
    pub(crate) fn allow_for_route(&mut self, view: &View, route: &Route) {
        let uncertainty_ns = compute_route_uncertainty_ns(&view.topology.network, route);
        self.other_uncertainty_ns = self.other_uncertainty_ns.max(uncertainty_ns);
        let traffic = Traffic { path_count: route.paths.len() as u64, ..self.traffic };
        for path in &route.paths {
            let hops_ns: u64 = (path.hops.iter())
                .map(|hop| view.get_link(hop.direction).fixed_delay_ns + hop.budget.to_ns())
                .sum();
            let slack_ns = compute_delay_limit_ns(traffic.bound_ns, path.hops.len())
                .saturating_sub(hops_ns + traffic.compute_spacing_delay_ns(path.spacing_ns));
            self.max_uncertainty_ns = self.max_uncertainty_ns.min(slack_ns);
        }
    }

    /// Iterates over the budget problems of `paths`, which together form the new routes.
    pub(crate) fn iter_problems<'a>(
        &self,
        view: &'a View,
        paths: &'a [Candidate],
    ) -> impl Iterator<Item = BudgetProblem<'a>> {
        let uncertainty_ns =
            paths.iter().map(|path| path.uncertainty_ns).fold(self.other_uncertainty_ns, u64::max);
        paths.iter().map(move |path| BudgetProblem {
            view,
            traffic: self.traffic,
            directions: &path.directions,
            uncertainty_ns,
        })
    }

    /// Fits new spacing and budgets to the paths of `routes`.
    pub(crate) fn refit_routes<'a>(
        &self,
        view: &View,
        routes: impl IntoIterator<Item = &'a Route>,
    ) -> Option<Vec<Route>> {
        let routes = Vec::from_iter(routes);
        let compute_uncertainty_ns =
            |route: &&Route| compute_route_uncertainty_ns(&view.topology.network, route);
        let uncertainty_ns = routes.iter().map(compute_uncertainty_ns).fold(0, u64::max);
        if uncertainty_ns > self.max_uncertainty_ns {
            return None;
        }
        let uncertainty_ns = uncertainty_ns.max(self.other_uncertainty_ns);
        let refit_route = |route: &Route| {
            let traffic = Traffic { path_count: route.paths.len() as u64, ..self.traffic };
            let (mut view, mut paths) = (view.clone(), Vec::new());
            for path in &route.paths {
                // The paths of a split route may share a link.
                if let Some(previous) = paths.last() {
                    view.add_path(traffic, previous);
                }
                let directions = Vec::from_iter(path.hops.iter().map(|hop| hop.direction));
                let problem =
                    BudgetProblem { view: &view, traffic, directions: &directions, uncertainty_ns };
                paths.push(problem.fit_path()?.path);
            }
            Some(Route { paths, ..*route })
        };
        routes.into_iter().map(refit_route).collect()
    }

    fn fit_routes(&self, view: &View, paths: &[Candidate]) -> Result<PricedRoutes, Rejection> {
        let mut priced = PricedRoutes { routes: Vec::with_capacity(paths.len()), price: 0.0 };
        for (path_index, problem) in self.iter_problems(view, paths).enumerate() {
            let Candidate { ingress, egress, uncertainty_ns, .. } = paths[path_index];
            let is_allowed = uncertainty_ns <= self.max_uncertainty_ns;
            let Some(FittedPath { path, price, .. }) = problem.fit_path().filter(|_| is_allowed)
            else {
                return Err(create_rejection(&problem, paths, path_index));
            };
            priced.routes.push(Route { ingress, egress, paths: vec![path] });
            priced.price += price;
        }
        Ok(priced)
    }
}

/// Prefers to exclude the bottleneck of the path at `path_index`, whose `problem` has no solution.
fn create_rejection(problem: &BudgetProblem, paths: &[Candidate], path_index: usize) -> Rejection {
    let topology = problem.view.topology;
    Rejection {
        preferred: (problem.find_bottleneck())
            .map(|(_, direction)| (path_index, topology.get_link_resource(direction))),
        fallbacks: list_link_branches(problem.view, paths, path_index),
    }
}

/// Lists one exclusion for each link that adds to the delay of the path at `slow_index`: its own
/// links, and those of a partner whose larger age uncertainty it is charged.
pub(super) fn list_link_branches(
    view: &View,
    paths: &[Candidate],
    slow_index: usize,
) -> Vec<Branch> {
    let mut branches = Vec::new();
    for (index, path) in paths.iter().enumerate() {
        if index == slow_index || path.uncertainty_ns > paths[slow_index].uncertainty_ns {
            let resources = path.directions.iter().map(|&id| view.topology.get_link_resource(id));
            branches.extend(resources.map(|resource| (index, resource)));
        }
    }
    branches
}

/// Returns the metric that values time as `routes` do, if one of their links is congested. A
/// price is about inversely proportional to its budget, so their ratio is the marginal rate.
fn derive_price_metric(view: &View, routes: &[Route]) -> Option<Metric> {
    let (mut budgets_ns, mut byte_price, mut is_congested) = (0, 0.0, false);
    for hop in routes.iter().flat_map(Route::iter_hops) {
        let profile = view.get_link(hop.direction).profile();
        budgets_ns += hop.budget.to_ns();
        byte_price += profile.prices[usize::from(hop.budget.0)];
        is_congested |= profile.utilization > CONGESTED_UTILIZATION;
    }
    is_congested.then(|| Metric::Price { ns_per_byte_price: budgets_ns as f32 / byte_price })
}
