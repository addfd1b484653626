//! Network versions that reach the relays one at a time. The planners keep the first version.

use std::sync::Arc;

use flatwire_crypto::PrivateKey;
use flatwire_model::{Network, RelayId};

use super::Simulation;

impl Simulation {
    /// Returns the network that the relays started with, including their public keys.
    pub fn get_network(&self) -> &Network {
        &self.shards[0].environment.network
    }

    /// Gives the running `relay` a later `network` with the same links, and its key in that network.
    pub fn update_relay(&mut self, relay: RelayId, network: Arc<Network>, private_key: PrivateKey) {
        let mut hosts = self.shards.iter_mut().flat_map(|shard| &mut shard.relays);
        if let Some(host) = hosts.find(|host| host.id == relay) {
            host.apply_network(self.now_ns, network, private_key);
        }
    }
}
