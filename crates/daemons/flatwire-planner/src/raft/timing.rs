//! The heartbeat interval that a network's schedules permit.

use std::sync::Arc;
use std::time::Duration;

use flatwire_model::timing::HopTiming;
use flatwire_model::{AdminState, DirectedLinkId, NS_PER_MS, Network, RelayId};
use pathfinding::prelude::dijkstra_all;

use super::{SharedReplica, list_members};

const MIN_HEARTBEAT_INTERVAL_MS: u64 = 75;
const NETWORK_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Waits for a network later than `known_version` whose round trips leave the heartbeat interval
/// `interval_ms` a margin of less than 25%.
pub(crate) async fn wait_for_slower_network(
    interval_ms: u64,
    replica: &SharedReplica,
    mut known_version: u64,
) -> Arc<Network> {
    loop {
        let network = replica.wait_for_lock().await.state.get_target_network().clone();
        // Lets the leader notify the followers and the operator of the commit.
        tokio::time::sleep(NETWORK_CHECK_INTERVAL).await;
        if network.version > known_version {
            known_version = network.version;
            if 5 * compute_heartbeat_interval_ms(&network) > 6 * interval_ms {
                return network;
            }
        }
    }
}

/// The timeouts of elections and rollback checks are multiples of the interval. It therefore
/// covers the longest round trip between two planners, with 50% added for detours and queueing.
pub(crate) fn compute_heartbeat_interval_ms(network: &Network) -> u64 {
    let to_edge = |&port: &DirectedLinkId| {
        let timing = HopTiming::new(network, port);
        let delay_ns =
            timing.total_ns() - timing.mapping_ns + network.get_schedule(port).period_ns();
        (network.get_link(port).state != AdminState::Removed)
            .then_some((network.get_receiver(port), delay_ns))
    };
    let iter_edges = |relay: &RelayId| network.get_relay(*relay).ports.iter().filter_map(to_edge);
    let members = list_members(network).into_iter();
    let hosts: Vec<_> = members.map(|id| network.planners[id.to_index()].relay).collect();
    let delays_ns = hosts.iter().flat_map(|source| {
        let paths = dijkstra_all(source, iter_edges);
        hosts.iter().filter_map(move |target| Some(paths.get(target)?.1))
    });
    (3 * delays_ns.max().unwrap_or(0)).div_ceil(NS_PER_MS).max(MIN_HEARTBEAT_INTERVAL_MS)
}
