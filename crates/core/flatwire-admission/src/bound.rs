//! The terms of a flow's end-to-end bound.

use flatwire_model::timing::{
    CLOCK_DRIFT_PPM, EGRESS_ALLOWANCE_NS, HopTiming, INGRESS_ALLOWANCE_NS, LinkLatency,
    compute_status_interval_ns,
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
    let report_age_ns = compute_status_interval_ns(network.get_schedule(direction));
    // The age is charged from the reverse direction's minimum, which has the same floor.
    let latency = LinkLatency::new(network.get_link(direction));
    latency.compute_age_error_ns() + 2 * CLOCK_DRIFT_PPM * report_age_ns / PPM
}

/// Returns the largest age uncertainty among the paths of `route`.
pub(crate) fn compute_route_uncertainty_ns(network: &Network, route: &Route) -> u64 {
    let sum_hops = |path: &Path| {
        path.hops.iter().map(|hop| compute_hop_uncertainty_ns(network, hop.direction)).sum()
    };
    route.paths.iter().map(sum_hops).max().unwrap_or_default()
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
        let uncertainty_ns = compute_leg_uncertainty_ns(network, leg.routes.iter());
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
) -> u64 {
    routes.map(|route| compute_route_uncertainty_ns(network, route)).fold(0, u64::max)
}

/// Returns the largest worst-case delay among the paths of `routes`, which form one leg.
pub(crate) fn compute_leg_delay_ns<'a>(
    network: &Network,
    spec: &FlowSpec,
    routes: impl Iterator<Item = &'a Route> + Clone,
) -> u64 {
    let uncertainty_ns = compute_leg_uncertainty_ns(network, routes.clone());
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

/// Checks that every path of `grant` keeps its bound with the latencies and schedules of `network`.
pub fn check_bound(network: &Network, grant: &Grant) -> Result<(), Refusal> {
    let least_feasible_ns = compute_max_delay_ns(network, &grant.spec, &grant.legs);
    if least_feasible_ns > grant.bound_ns {
        return Err(Refusal::Deadline { least_feasible_ns });
    }
    Ok(())
}
