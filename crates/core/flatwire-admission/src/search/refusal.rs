//! Finds out why a leg has no routes.

use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{NS_PER_US, Refusal, Route};

use super::disjoint::Rejection;
use super::paths::Candidate;
use super::routes::{RouteRequest, list_link_branches};
use super::view::View;
use super::weights::Metric;
use crate::demand::Traffic;

/// The smallest flow with the longest bound: it fits wherever the topology has routes.
const PROBE_TRAFFIC: Traffic = Traffic {
    body_bytes: 0,
    records_per_message: 1,
    burst_messages: 1,
    message_interval_ns: u64::MAX,
    path_count: 1,
    bound_ns: MAX_BOUND_NS,
};

impl RouteRequest {
    /// Finds disjoint paths regardless of demand and deadline.
    pub(crate) fn find_topological_paths(&self, view: &View) -> Option<Vec<Candidate>> {
        self.find_idle_paths(view, MAX_BOUND_NS)
    }

    /// Finds disjoint paths on which idle links would carry the smallest flow within `bound_ns`.
    pub(crate) fn find_idle_paths(&self, view: &View, bound_ns: u64) -> Option<Vec<Candidate>> {
        let probe = Self { traffic: Traffic { bound_ns, ..PROBE_TRAFFIC }, ..self.clone() };
        probe.search_paths(&view.to_idle(), Metric::Delay, |paths| Ok(paths.to_vec()))
    }

    /// Reports the topology if it has no such routes, the deadline if idle links cannot meet it,
    /// and otherwise the most congested link of the routes that an idle network would grant.
    pub(crate) fn explain_refusal(&self, view: &View) -> Refusal {
        let no_route = Refusal::NoRoute { protection: self.terminals.protection };
        let Some(mut paths) = self.find_topological_paths(view) else { return no_route };
        let idle_view = view.to_idle();
        let mut least_ns = self.compute_least_bound_ns(&idle_view, &paths);
        while least_ns.is_none_or(|least_ns| least_ns > self.traffic.bound_ns) {
            match (self.find_faster_paths(&idle_view, least_ns.unwrap_or(MAX_BOUND_NS)), least_ns) {
                (Some((faster_paths, bound_ns)), _) => {
                    (paths, least_ns) = (faster_paths, Some(bound_ns));
                }
                (None, Some(least_feasible_ns)) => {
                    // The search for faster paths is bounded, and tries no split route.
                    let routes = self.find_routes(&idle_view).unwrap_or_default();
                    let directions =
                        routes.iter().flat_map(Route::iter_hops).map(|hop| hop.direction);
                    let fullest = directions.max_by_key(|&direction| {
                        let link = view.get_link(direction);
                        ((link.profile().utilization * 1e3) as u64, link.has_reserve())
                    });
                    return fullest.map_or(Refusal::Deadline { least_feasible_ns }, |direction| {
                        view.topology.refuse_capacity(direction)
                    });
                }
                (None, None) => break,
            }
        }
        let problems = self.iter_problems(view, &paths);
        let bottleneck = problems.filter_map(|problem| problem.find_bottleneck()).max();
        bottleneck.map_or(no_route, |(_, direction)| view.topology.refuse_capacity(direction))
    }

    fn with_bound(&self, bound_ns: u64) -> Self {
        Self { traffic: Traffic { bound_ns, ..self.traffic }, ..self.clone() }
    }

    /// Finds paths whose least bound is below `limit_ns`, and returns them with that bound.
    fn find_faster_paths(&self, view: &View, limit_ns: u64) -> Option<(Vec<Candidate>, u64)> {
        let request = self.with_bound((limit_ns - NS_PER_US).max(self.traffic.bound_ns));
        let target_ns = request.traffic.bound_ns;
        request.search_paths(view, Metric::Delay, |paths| {
            let slow_index = request.iter_problems(view, paths).position(|problem| {
                problem.compute_least_bound_ns().is_none_or(|bound_ns| bound_ns > target_ns)
            });
            if let Some(index) = slow_index {
                return Err(Rejection {
                    preferred: None,
                    fallbacks: list_link_branches(view, paths, index),
                });
            }
            let bound_ns = self.compute_least_bound_ns(view, paths).filter(|&ns| ns < limit_ns);
            Ok((paths.to_vec(), bound_ns.ok_or_else(Rejection::default)?))
        })
    }

    /// Returns the least bound, no less than the requested one, with which all of `paths` fit.
    /// Demand grows slightly with the bound, so this iterates to a fixed point.
    fn compute_least_bound_ns(&self, view: &View, paths: &[Candidate]) -> Option<u64> {
        let mut bound_ns = self.traffic.bound_ns;
        while bound_ns <= MAX_BOUND_NS {
            let needed_ns = (self.with_bound(bound_ns).iter_problems(view, paths))
                .try_fold(0, |max_ns, problem| {
                    Some(problem.compute_least_bound_ns()?.max(max_ns))
                })?;
            if needed_ns <= bound_ns {
                return Some(bound_ns);
            }
            bound_ns = needed_ns.next_multiple_of(NS_PER_US);
        }
        None
    }
}
