//! Splits a route among several paths when no single path has capacity for the whole flow.

use flatwire_model::Route;

use super::routes::RouteRequest;
use super::view::View;
use crate::bound::compute_route_uncertainty_ns;
use crate::demand::Traffic;
use crate::validation::MAX_PATH_COUNT;

impl RouteRequest {
    /// Finds disjoint paths for a fraction of the traffic, then extends each to a whole route.
    pub(super) fn find_split_routes(&self, view: &View) -> Option<Vec<Route>> {
        // A flow of one message per bound has no burst to divide, and hardly any rate.
        let Traffic { bound_ns, records_per_message, .. } = self.traffic;
        if self.terminals.is_trip || self.traffic.count_records(bound_ns) == records_per_message {
            return None;
        }
        // Most refusals end here: not even the smallest fraction fits.
        let mut smallest_seeds =
            Some(self.with_path_count(MAX_PATH_COUNT).find_unsplit_routes(view)?);
        let mut find_seeds = |path_count| match path_count {
            MAX_PATH_COUNT => smallest_seeds.take(),
            _ => self.with_path_count(path_count).find_unsplit_routes(view),
        };
        (2..=MAX_PATH_COUNT).find_map(|path_count| {
            let mut routes = find_seeds(path_count)?.routes;
            // Paths found later may have up to twice the age uncertainty of the seeds.
            let other_uncertainty_ns = (routes.iter())
                .map(|seed| 2 * compute_route_uncertainty_ns(&view.topology.network, seed))
                .fold(self.other_uncertainty_ns, u64::max);
            for extended_count in 0..routes.len() {
                let seed = routes.remove(0);
                let mut request = Self { route_count: 1, other_uncertainty_ns, ..self.clone() };
                for other in &routes {
                    request.exclude_route(view, other);
                    if extended_count > 0 {
                        request.allow_for_route(view, other);
                    }
                }
                routes.push(request.extend_seed(view, &seed, path_count)?);
            }
            Some(routes)
        })
    }

    fn with_path_count(&self, path_count: usize) -> Self {
        Self { traffic: Traffic { path_count: path_count as u64, ..self.traffic }, ..self.clone() }
    }

    /// Finds a route of one path, or else of `path_count` paths, between the ends of `seed`.
    fn extend_seed(mut self, view: &View, seed: &Route, path_count: usize) -> Option<Route> {
        self.terminals.sources = vec![seed.ingress];
        self.terminals.targets = vec![seed.egress];
        if let Some(mut unsplit) = self.find_unsplit_routes(view) {
            return unsplit.routes.pop();
        }
        let mut request = self.with_path_count(path_count);
        request.max_uncertainty_ns = request.max_uncertainty_ns.min(request.other_uncertainty_ns);
        let mut view = view.clone();
        let mut route = Route { paths: Vec::new(), ..*seed };
        for _ in 0..path_count {
            let path = request.find_unsplit_routes(&view)?.routes.pop()?.paths.pop()?;
            view.add_path(request.traffic, &path);
            route.paths.push(path);
        }
        Some(route)
    }
}
