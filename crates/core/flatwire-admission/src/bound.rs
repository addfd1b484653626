//! The terms of a flow's end-to-end bound.

use flatwire_model::timing::{
    CLOCK_DRIFT_PPM, EGRESS_ALLOWANCE_NS, HopTiming, INGRESS_ALLOWANCE_NS, LinkLatency,
    SEND_JITTER_NS, compute_reverse_cell_ns, compute_status_interval_ns,
};
use flatwire_model::{DirectedLinkId, FlowSpec, Grant, Leg, Network, Path, Refusal, Route};

use crate::demand::{PPM, Traffic};

const EDGE_ALLOWANCE_NS: u64 = INGRESS_ALLOWANCE_NS + EGRESS_ALLOWANCE_NS;

fn compute_drift_factor_ppm(hop_count: usize) -> u64 {
    PPM + CLOCK_DRIFT_PPM * (1 + 2 * hop_count as u64)
}

/// Returns the bound of a path whose spacing delay, hops and age uncertainty sum to `delay_ns`.
pub(crate) fn compute_bound_ns(delay_ns: u64, hop_count: usize) -> u64 {
    EDGE_ALLOWANCE_NS + (delay_ns * compute_drift_factor_ppm(hop_count)).div_ceil(PPM)
}

/// Returns the time that `bound_ns` leaves for spacing delay, hops and age uncertainty.
pub fn compute_delay_limit_ns(bound_ns: u64, hop_count: usize) -> u64 {
    bound_ns.saturating_sub(EDGE_ALLOWANCE_NS) * PPM / compute_drift_factor_ppm(hop_count)
}

/// Returns the most by which crossing `direction` makes a record's carried age exceed its true age.
pub fn compute_hop_uncertainty_ns(network: &Network, direction: DirectedLinkId) -> u64 {
    compute_latency_uncertainty_ns(network, direction) + compute_reverse_cell_ns(network, direction)
}

/// Returns the part of [`compute_hop_uncertainty_ns`] that is not serialization.
fn compute_latency_uncertainty_ns(network: &Network, direction: DirectedLinkId) -> u64 {
    let report_age_ns = compute_status_interval_ns(network.get_schedule(direction));
    // The age is charged from the reverse direction's minimum, which has the same floor.
    let latency = LinkLatency::new(network.get_link(direction));
    latency.compute_age_error_ns() + 2 * CLOCK_DRIFT_PPM * report_age_ns / PPM
}

/// Returns the largest age uncertainty among the paths of `route`.
pub(crate) fn compute_route_uncertainty_ns(network: &Network, route: &Route) -> u64 {
    compute_leg_uncertainty_ns(network, std::iter::once(route), compute_hop_uncertainty_ns)
}

/// The worst-case delay of one path, term by term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathDelay {
    /// The most by which spacing postpones a nominal start.
    pub spacing_delay_ns: u64,
    /// The budgets and fixed delays of all hops.
    pub hops_ns: u64,
    /// The most by which another path of the leg can overstate a message's age.
    pub uncertainty_ns: u64,
    /// The terms above with the edge allowances and clock drift.
    pub total_ns: u64,
}

impl PathDelay {
    /// Computes the delay of `path`, which belongs to `route` of `leg`.
    pub fn new(network: &Network, spec: &FlowSpec, leg: &Leg, route: &Route, path: &Path) -> Self {
        let uncertainty_ns =
            compute_leg_uncertainty_ns(network, leg.routes.iter(), compute_hop_uncertainty_ns);
        Self::with_uncertainty(network, spec, route, path, uncertainty_ns)
    }

    fn with_uncertainty(
        network: &Network,
        spec: &FlowSpec,
        route: &Route,
        path: &Path,
        uncertainty_ns: u64,
    ) -> Self {
        let spacing_delay_ns =
            Traffic::new(spec, route.paths.len()).compute_spacing_delay_ns(path.spacing_ns);
        let hops_ns = (path.hops.iter())
            .map(|hop| HopTiming::new(network, hop.direction).total_ns() + hop.budget.to_ns())
            .sum();
        let total_ns =
            compute_bound_ns(spacing_delay_ns + hops_ns + uncertainty_ns, path.hops.len());
        Self { spacing_delay_ns, hops_ns, uncertainty_ns, total_ns }
    }
}

fn compute_leg_uncertainty_ns<'a>(
    network: &Network,
    routes: impl Iterator<Item = &'a Route>,
    compute_hop_ns: impl Fn(&Network, DirectedLinkId) -> u64,
) -> u64 {
    let sum_hops =
        |path: &Path| path.hops.iter().map(|hop| compute_hop_ns(network, hop.direction)).sum();
    routes.flat_map(|route| &route.paths).map(sum_hops).fold(0, u64::max)
}

/// Returns the largest worst-case delay among the paths of `routes`, which form one leg.
pub(crate) fn compute_leg_delay_ns<'a>(
    network: &Network,
    spec: &FlowSpec,
    routes: impl Iterator<Item = &'a Route> + Clone,
) -> u64 {
    compute_leg_delay_with(network, spec, routes, compute_hop_uncertainty_ns)
}

/// Like [`compute_leg_delay_ns`], with the age uncertainty `compute_hop_ns` for each hop.
fn compute_leg_delay_with<'a>(
    network: &Network,
    spec: &FlowSpec,
    routes: impl Iterator<Item = &'a Route> + Clone,
    compute_hop_ns: impl Fn(&Network, DirectedLinkId) -> u64,
) -> u64 {
    let uncertainty_ns = compute_leg_uncertainty_ns(network, routes.clone(), compute_hop_ns);
    let paths = routes.flat_map(|route| route.paths.iter().map(move |path| (route, path)));
    paths
        .map(|(route, path)| {
            PathDelay::with_uncertainty(network, spec, route, path, uncertainty_ns)
        })
        .fold(0, |max_ns, delay| delay.total_ns.max(max_ns))
}

/// Returns the largest worst-case delay among the paths of `legs`.
pub(crate) fn compute_max_delay_ns(network: &Network, spec: &FlowSpec, legs: &[Leg]) -> u64 {
    legs.iter().map(|leg| compute_leg_delay_ns(network, spec, leg.routes.iter())).fold(0, u64::max)
}

/// Checks that every path of the stored `grant` keeps its bound with the latencies and schedules of `network`.
/// It omits the reverse cells' serialization, which the grants of releases before 0.13.0 do not allow for.
pub fn check_bound(network: &Network, grant: &Grant) -> Result<(), Refusal> {
    let delays_ns = grant.legs.iter().map(|leg| {
        let routes = leg.routes.iter();
        compute_leg_delay_with(network, &grant.spec, routes, compute_latency_uncertainty_ns)
    });
    check_delay(delays_ns.fold(0, u64::max), grant.bound_ns)
}

/// Like [`check_bound`], for the grant and network `next` that replace `previous`. The whole delay must
/// also be within the bound, or no longer than before.
pub fn check_changed_bound(
    previous: (&Network, &Grant),
    next: (&Network, &Grant),
) -> Result<(), Refusal> {
    check_bound(next.0, next.1)?;
    let compute_delay_ns =
        |(network, grant): (_, &Grant)| compute_max_delay_ns(network, &grant.spec, &grant.legs);
    let delay_ns = compute_delay_ns(next);
    check_delay(delay_ns, next.1.bound_ns)
        .or_else(|_| check_delay(delay_ns, compute_delay_ns(previous)))
}

/// Checks that every path of `grant` keeps its bound, the reverse cells' serialization included, at least while
/// its links are idle and its relays punctual. A grant of a release before 0.13.0 that fails can lose every message.
pub fn check_idle_bound(network: &Network, grant: &Grant) -> Result<(), Refusal> {
    let paths =
        grant.iter_routes().flat_map(|route| route.paths.iter().map(move |path| (route, path)));
    let delays_ns = paths.map(|(route, path)| {
        let (mut uncertainty_ns, mut unused_ns) = (0, 0);
        for hop in &path.hops {
            let period_ns = network.get_schedule(hop.direction).period_ns();
            uncertainty_ns += compute_hop_uncertainty_ns(network, hop.direction);
            unused_ns += SEND_JITTER_NS + hop.budget.to_ns().saturating_sub(period_ns);
        }
        PathDelay::with_uncertainty(network, &grant.spec, route, path, uncertainty_ns).total_ns
            - unused_ns
    });
    check_delay(delays_ns.fold(0, u64::max), grant.bound_ns)
}

fn check_delay(delay_ns: u64, bound_ns: u64) -> Result<(), Refusal> {
    if delay_ns > bound_ns {
        return Err(Refusal::Deadline { least_feasible_ns: delay_ns });
    }
    Ok(())
}
