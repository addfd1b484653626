//! The cheapest path between the ends of a replacement route, under costs that differ for each failure.
//!
//! The online search would need its own copy of the links and of all distances for each set of costs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use flatwire_model::{DirectedLinkId, MAX_HOP_COUNT, Protection, RelayId, Route};

use crate::topology::Topology;

/// What a detour must avoid.
pub(super) struct Exclusions<'a> {
    pub failed_relay: RelayId,
    /// The other route of the leg.
    pub survivor: Option<&'a Route>,
    pub protection: Protection,
}

/// Returns the path from `ingress` to `egress` with the least sum of delays and `costs_ns`, which are
/// by direction and at least `least_cost_ns`.
pub(super) fn find_detour_path(
    topology: &Topology,
    [ingress, egress]: [RelayId; 2],
    Exclusions { failed_relay, survivor, protection }: Exclusions,
    costs_ns: &[u64],
    least_cost_ns: u64,
) -> Option<Vec<DirectedLinkId>> {
    let get_resources = |id: DirectedLinkId| {
        let resources = &topology.edges[id.to_index()].resources;
        if protection == Protection::Full { resources } else { &resources[..2] }
    };
    let mut is_excluded = vec![false; topology.resource_count];
    if let Some(survivor) = survivor {
        is_excluded[survivor.ingress.to_index()] = true;
        let resources = survivor.iter_hops().flat_map(|hop| get_resources(hop.direction));
        resources.for_each(|&resource| is_excluded[resource] = true);
    }
    (is_excluded[failed_relay.to_index()], is_excluded[egress.to_index()]) = (true, false);

    let distances = topology.get_distances(egress);
    let estimate_ns = |relay: RelayId| {
        let distance = distances[relay.to_index()];
        distance.delay_ns + distance.hop_count as u64 * least_cost_ns
    };
    let mut labels = vec![(u64::MAX, None); topology.network.relays.len()];
    labels[ingress.to_index()].0 = 0;
    let mut frontier = BinaryHeap::from([Reverse((estimate_ns(ingress), ingress))]);
    loop {
        let Reverse((total_ns, relay)) = frontier.pop()?;
        let cost_ns = labels[relay.to_index()].0;
        if relay == egress {
            break;
        } else if total_ns > cost_ns + estimate_ns(relay) {
            continue;
        }
        for &id in &topology.network.get_relay(relay).ports {
            let edge = &topology.edges[id.to_index()];
            let next_ns = cost_ns + edge.least_delay_ns + costs_ns[id.to_index()];
            if next_ns < labels[edge.receiver.to_index()].0
                && edge.is_active
                && (edge.receiver == egress || topology.is_transit(edge.receiver))
                && !get_resources(id).iter().any(|&resource| is_excluded[resource])
            {
                labels[edge.receiver.to_index()] = (next_ns, Some(id));
                frontier.push(Reverse((next_ns + estimate_ns(edge.receiver), edge.receiver)));
            }
        }
    }
    let get_previous =
        |id: &DirectedLinkId| labels[topology.edges[id.to_index()].sender.to_index()].1;
    let mut path = Vec::from_iter(std::iter::successors(labels[egress.to_index()].1, get_previous));
    path.reverse();
    (path.len() <= MAX_HOP_COUNT).then_some(path)
}
