//! What the transport knows of the cheapest route between a planner and each of its peers.

use flatwire_model::{DirectedLinkId, LinkId, MAX_DATAGRAM_BYTES, NS_PER_MS, Network, NodeId};

use super::find_public_key;
use crate::router::routes::Routes;

/// A window that the narrowest link sends in this time cannot be the cause of a standing queue.
const DRAIN_TIME_NS: u64 = 50 * NS_PER_MS;

#[derive(Default)]
pub(super) struct CheapestRoutes {
    pub down_links: Vec<LinkId>,
    /// Built when first needed.
    routes: Option<Routes>,
}

impl CheapestRoutes {
    pub(crate) fn new(down_links: Vec<LinkId>) -> Self {
        Self { down_links, routes: None }
    }

    /// Returns no link for two relays, which exchange too little to be worth a search.
    pub(crate) fn find_route(
        &mut self,
        network: &Network,
        ends: [NodeId; 2],
    ) -> Vec<DirectedLinkId> {
        if matches!(ends, [NodeId::Relay(_), NodeId::Relay(_)])
            || ends.iter().any(|&node| find_public_key(network, node).is_none())
        {
            return Vec::new();
        }
        let [root, destination] = ends.map(|node| network.get_host_relay(node));
        let routes = self.routes.get_or_insert_with(|| Routes::new(root, self.down_links.clone()));
        routes.find_route(network, destination, 0)
    }

    /// Returns the full packets that the narrowest link of the route sends in [`DRAIN_TIME_NS`], or 0 without a link.
    pub(crate) fn compute_capacity_packets(
        &mut self,
        network: &Network,
        ends: [NodeId; 2],
    ) -> usize {
        let capacities_bytes = self.find_route(network, ends).into_iter().map(|direction| {
            let schedule = network.get_schedule(direction);
            schedule.slot_bytes() * DRAIN_TIME_NS / schedule.period_ns()
        });
        capacities_bytes.min().unwrap_or(0) as usize / MAX_DATAGRAM_BYTES
    }
}
