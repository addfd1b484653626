//! Repairs of flows whose bound has no time for the reverse cells, as in grants of releases before 0.13.0.

use flatwire_admission::{PathDelay, Repair, check_bound, check_changed_bound};
use flatwire_model::{Grant, Leg, Network, Refusal, Route};

/// Most searches with a longer deadline. Paths with shorter reverse cells than the present ones need a second.
const MAX_SEARCH_COUNT: usize = 3;

fn compute_delay_ns(network: &Network, grant: &Grant) -> u64 {
    let compute_route_ns = |leg: &Leg, route: &Route| {
        let delays =
            route.paths.iter().map(|path| PathDelay::new(network, &grant.spec, leg, route, path));
        delays.map(|delay| delay.total_ns).max()
    };
    let routes = grant.legs.iter().flat_map(|leg| leg.routes.iter().map(move |route| (leg, route)));
    routes.filter_map(|(leg, route)| compute_route_ns(leg, route)).max().unwrap_or(0)
}

/// Returns the result of `search` for `grant`. Without one, a flow whose worst-case delay exceeds its bound
/// gets routes that pass the test of its admission, and have no longer delay than its present ones.
pub(super) fn search_within_present_delay(
    network: &Network,
    grant: &Grant,
    search: impl Fn(&Grant) -> Option<Repair>,
) -> Option<Repair> {
    search(grant).or_else(|| {
        let mut deadline_ns = compute_delay_ns(network, grant);
        for _ in 0..MAX_SEARCH_COUNT {
            let mut relaxed = (deadline_ns > grant.bound_ns).then(|| grant.clone())?;
            relaxed.spec.deadline_ns = deadline_ns;
            let repair = search(&relaxed)?;
            let repaired = Grant { legs: repair.legs.clone(), ..grant.clone() };
            let Err(Refusal::Deadline { least_feasible_ns }) = check_bound(network, &repaired)
            else {
                return check_changed_bound((network, grant), (network, &repaired))
                    .is_ok()
                    .then_some(repair);
            };
            deadline_ns = deadline_ns.saturating_sub(least_feasible_ns - grant.bound_ns);
        }
        None
    })
}
