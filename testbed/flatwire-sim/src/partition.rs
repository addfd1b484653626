//! Divides a network into shards that can be stepped independently.

use flatwire_model::{NS_PER_MS, NS_PER_US, Network, RelayId};

/// Relays joined by a faster link share a shard.
const MIN_LOOKAHEAD_NS: u64 = 100 * NS_PER_US;
const MAX_LOOKAHEAD_NS: u64 = 5 * NS_PER_MS;

/// Groups of relays that affect each other only through links of at least `lookahead_ns`.
pub(crate) struct Partition {
    /// The relays of each shard, in increasing order.
    pub shards: Vec<Vec<RelayId>>,
    /// For each relay, its shard and its index in that shard.
    pub locations: Vec<(usize, usize)>,
    pub lookahead_ns: u64,
}

impl Partition {
    pub(crate) fn new(network: &Network) -> Self {
        let mut labels = Vec::from_iter(0..network.relays.len());
        let fast_links = network.links.iter().filter(|link| link.min_latency_ns < MIN_LOOKAHEAD_NS);
        let homes = network.endpoints.iter().filter_map(|endpoint| endpoint.home_relays.as_array());
        for pair in fast_links.map(|link| &link.relays).chain(homes) {
            let [kept, merged] = pair.map(|relay| labels[relay.to_index()]);
            labels.iter_mut().filter(|label| **label == merged).for_each(|label| *label = kept);
        }
        let mut relays = Vec::from_iter((0..labels.len()).map(RelayId::from_index));
        let get_label = |relay: &RelayId| labels[relay.to_index()];
        relays.sort_by_key(get_label);
        let shards: Vec<_> =
            relays.chunk_by(|a, b| get_label(a) == get_label(b)).map(Vec::from).collect();
        let mut locations = vec![(0, 0); labels.len()];
        for (shard_index, relays) in shards.iter().enumerate() {
            for (index, relay) in relays.iter().enumerate() {
                locations[relay.to_index()] = (shard_index, index);
            }
        }
        let lookahead_ns = (network.links.iter())
            .filter(|link| get_label(&link.relays[0]) != get_label(&link.relays[1]))
            .map(|link| link.min_latency_ns)
            .fold(MAX_LOOKAHEAD_NS, u64::min);
        Self { shards, locations, lookahead_ns }
    }
}
