//! The distances that limit a flood. They depend only on the network version, and are computed outside the pacer.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use arrayvec::ArrayVec;
use flatwire_model::{AdminState, DirectedLinkId, Network, PortIndex, RelayId};

/// Most links on which a relay floods a copy towards one egress.
pub(super) const MAX_FLOOD_PORT_COUNT: usize = 4;
const INFINITE_DISTANCE: u32 = u32::MAX;

/// The least distances to a relay over one port, on paths that do not return to this relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PortDistance {
    pub hop_count: u8,
    pub latency_ns: u32,
    pub port: PortIndex,
}

/// For each relay of the network, the ports of one relay that are nearest to it.
#[derive(Debug, Default)]
pub struct FloodTable {
    pub(super) relay: RelayId,
    is_transit: bool,
    /// By relay, nearest first.
    distances: Vec<ArrayVec<PortDistance, MAX_FLOOD_PORT_COUNT>>,
}

impl FloodTable {
    /// Runs two searches of `network` for each port of `relay`.
    pub fn new(network: &Network, relay: RelayId) -> Self {
        let get_latency_ns = |direction| {
            let link = network.get_link(direction);
            link.min_latency_ns.min(link.latency_ns).try_into().unwrap_or(u32::MAX)
        };
        let mut distances = vec![Vec::new(); network.relays.len()];
        for (index, &first_hop) in network.get_relay(relay).ports.iter().enumerate() {
            let port = PortIndex::from_index(index);
            let hop_counts = compute_distances(network, relay, first_hop, |_| 1);
            let latencies_ns = compute_distances(network, relay, first_hop, get_latency_ns);
            for ((entries, hop_count), latency_ns) in
                distances.iter_mut().zip(hop_counts).zip(latencies_ns)
            {
                let hop_count = u8::try_from(hop_count).ok();
                entries.extend(hop_count.map(|hop_count| PortDistance {
                    hop_count,
                    latency_ns,
                    port,
                }));
            }
        }
        let select_nearest = |mut entries: Vec<_>| {
            entries.sort_unstable();
            entries.into_iter().take(MAX_FLOOD_PORT_COUNT).collect()
        };
        let distances = distances.into_iter().map(select_nearest).collect();
        Self { relay, is_transit: network.get_relay(relay).transit, distances }
    }

    /// Returns whether this relay may forward the copies of `ingress`.
    pub(super) fn can_forward(&self, ingress: RelayId) -> bool {
        self.is_transit || ingress == self.relay
    }

    /// Returns the ports that lead to `relay`, nearest first.
    pub(super) fn list_ports(&self, relay: RelayId) -> &[PortDistance] {
        self.distances.get(relay.to_index()).map_or(&[], |entries| entries)
    }

    /// Returns the least hop count between this relay and `relay`, if there is a path.
    pub(super) fn get_hop_count(&self, relay: RelayId) -> Option<u8> {
        let nearest = self.list_ports(relay).first().map(|distance| distance.hop_count);
        nearest.or((relay == self.relay).then_some(0))
    }
}

/// Returns the least cost from `root` to each relay, of the paths that start with `first_hop` and pass
/// neither `root` nor a stub relay.
fn compute_distances(
    network: &Network,
    root: RelayId,
    first_hop: DirectedLinkId,
    get_cost: impl Fn(DirectedLinkId) -> u32,
) -> Vec<u32> {
    let mut distances = vec![INFINITE_DISTANCE; network.relays.len()];
    let mut heap = BinaryHeap::from([Reverse((get_cost(first_hop), first_hop))]);
    while let Some(Reverse((distance, direction))) = heap.pop() {
        let id = network.get_receiver(direction);
        let relay = network.get_relay(id);
        let is_removed =
            [network.get_link(direction).state, relay.state].contains(&AdminState::Removed);
        if id != root && !is_removed && distance < distances[id.to_index()] {
            distances[id.to_index()] = distance;
            let hops = relay.ports.iter().filter(|&&hop| {
                relay.transit && distances[network.get_receiver(hop).to_index()] > distance
            });
            heap.extend(hops.map(|&hop| Reverse((distance.saturating_add(get_cost(hop)), hop))));
        }
    }
    distances
}
