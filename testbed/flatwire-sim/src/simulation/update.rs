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

    /// Gives the running `relay` a later `network` with the same links, and its key if that has changed.
    pub fn update_relay(
        &mut self,
        relay: RelayId,
        network: Arc<Network>,
        private_key: Option<PrivateKey>,
    ) {
        let now_ns = self.now_ns;
        self.get_relay_mut(relay).stored_network = network.clone();
        self.get_relay_mut(relay).apply_network(now_ns, network, private_key);
    }
}
