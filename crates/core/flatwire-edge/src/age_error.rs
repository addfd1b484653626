//! The amount by which a healthy route can overstate a message's age.

use flatwire_model::timing::{HopTiming, compute_reverse_cell_ns};
use flatwire_model::{Leg, Network, Path};

/// Returns the largest age error of the paths of `leg`.
pub(crate) fn compute_age_error_ns(network: &Network, leg: &Leg) -> u64 {
    let paths = leg.routes.iter().flat_map(|route| &route.paths);
    paths.map(|path| compute_path_error_ns(network, path)).max().unwrap_or(0)
}

fn compute_path_error_ns(network: &Network, path: &Path) -> u64 {
    let directions = path.hops.iter().map(|hop| hop.direction);
    let known = directions.filter(|direction| direction.to_link().to_index() < network.links.len());
    known
        .map(|id| HopTiming::new(network, id).mapping_ns + compute_reverse_cell_ns(network, id))
        .sum()
}
