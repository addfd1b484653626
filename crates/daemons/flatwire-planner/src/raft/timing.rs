//! The heartbeat interval that a network's schedules permit.

use std::sync::Arc;
use std::time::Duration;

use flatwire_model::timing::HopTiming;
use flatwire_model::{AdminState, ControlPriority, DirectedLinkId, NS_PER_MS, Network, RelayId};
use futures_util::future::ready;
use futures_util::stream::{FuturesUnordered, StreamExt};
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use pathfinding::prelude::dijkstra_all;

use super::{PeerClient, PeerRequest, Raft, SharedReplica, list_members};
use crate::boot::MemberReport;
use crate::rpc::RpcClient;

const MIN_HEARTBEAT_INTERVAL_MS: u64 = 75;
const NETWORK_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A stall lengthens one round trip, and a detour all of them.
const ROUND_TRIP_SAMPLE_COUNT: usize = 4;

/// Returns another heartbeat interval once the measured round trips require one: if this planner leads
/// and a detour makes the replies to its heartbeats late, or if `planned_interval_ms` suffices again.
pub(crate) async fn wait_for_changed_round_trip(
    raft: &Raft,
    rpc: &RpcClient,
    planned_interval_ms: u64,
) -> u64 {
    let interval_ms = raft.config().heartbeat_interval;
    loop {
        tokio::time::sleep(NETWORK_CHECK_INTERVAL).await;
        let answer_time = raft.data_metrics().borrow_watched().last_quorum_acked;
        let is_late =
            answer_time.is_none_or(|time| time.elapsed() > Duration::from_millis(3 * interval_ms));
        if raft.is_leader() && is_late {
            if let Some(round_trip_ms) =
                sample_round_trips_ms(raft, rpc, |sample_ms| sample_ms > interval_ms).await
            {
                return round_trip_ms * 3 / 2;
            }
        } else if interval_ms > planned_interval_ms
            && sample_round_trips_ms(raft, rpc, |sample_ms| {
                sample_ms * 3 / 2 <= planned_interval_ms
            })
            .await
            .is_some()
        {
            return planned_interval_ms;
        }
    }
}

/// Returns the shortest of several times in which a majority answers, if all satisfy `is_expected`.
async fn sample_round_trips_ms(
    raft: &Raft,
    rpc: &RpcClient,
    is_expected: impl Fn(u64) -> bool,
) -> Option<u64> {
    let call_peer = async |peer| {
        let client = PeerClient { rpc: rpc.clone(), peer, priority: ControlPriority::Consensus };
        client.call_peer::<MemberReport>(PeerRequest::Report).await.ok()
    };
    let (required_count, mut shortest_ms) = (raft.voter_ids().count() / 2, u64::MAX);
    for _ in 0..ROUND_TRIP_SAMPLE_COUNT {
        let start = tokio::time::Instant::now();
        let peers = raft.voter_ids().filter(|peer| peer != raft.node_id());
        let replies = FuturesUnordered::from_iter(peers.map(&call_peer)).filter_map(ready);
        let reply_count = replies.take(required_count).count().await;
        let sample_ms = start.elapsed().as_millis() as u64;
        if reply_count < required_count || !is_expected(sample_ms) {
            return None;
        }
        shortest_ms = shortest_ms.min(sample_ms);
    }
    Some(shortest_ms)
}

/// Waits for a network later than `known_version` whose round trips leave the heartbeat interval
/// `interval_ms` a margin of less than 25%.
pub(crate) async fn wait_for_slower_network(
    interval_ms: u64,
    replica: &SharedReplica,
    mut known_version: u64,
) -> Arc<Network> {
    loop {
        let network = replica.lock().state.get_target_network().clone();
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

/// openraft discards a heartbeat's reply that takes longer than the interval. The interval therefore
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
