//! Finds the key that the neighbors expect of a relay which has missed its own key rotation.
//!
//! Until a neighbor has answered, the relay tries the keys of its key directory in turn. With the
//! right one, it fetches the version that lists it.

use std::sync::Arc;

use flatwire_crypto::generate_seed;
use flatwire_model::Network;

use crate::driver::SharedDriver;
use crate::faults::set_fault;
use crate::management::run_blocking;

/// The resource that fails while the key directory lacks the key that the network lists.
pub(crate) const NODE_KEY_RESOURCE: &str = "node key";

pub(crate) struct KeyProbe {
    driver: SharedDriver,
    /// The version with which the relay started, until the probe ends.
    network: Option<Arc<Network>>,
    attempt_count: usize,
}

impl KeyProbe {
    pub(crate) fn new(driver: SharedDriver, network: Arc<Network>) -> Self {
        let relay = driver.lock().core.get_relay_id();
        let has_links = !network.get_relay(relay).ports.is_empty();
        Self { driver, network: has_links.then_some(network), attempt_count: 0 }
    }

    /// Ends the probe, because a later version has set the key.
    pub(crate) fn stop(&mut self) {
        self.network = None;
        set_fault(NODE_KEY_RESOURCE, None::<&str>);
    }

    /// Switches to another key, after a poll that no neighbor answered.
    pub(crate) async fn try_next_key(&mut self) {
        // Keeping a key at random ends the lockstep of two neighbors that both probe.
        if generate_seed()[0] >= u8::MAX / 4 {
            self.attempt_count += 1;
            self.select_key(self.attempt_count).await;
        }
    }

    /// Ends the probe. Unless the neighbor has a later version, the listed key is the right one.
    pub(crate) async fn handle_neighbor_version(&mut self, version: u64) {
        if self.network.as_ref().is_some_and(|network| version <= network.version)
            && self.attempt_count > 0
        {
            self.select_key(0).await;
        }
        self.network = None;
    }

    /// Uses the key at `index`, modulo their number. The listed key has index 0.
    async fn select_key(&self, index: usize) {
        let Some(network) = self.network.clone() else { return };
        let state = self.driver.lock().updates.clone();
        let relay = self.driver.lock().core.get_relay_id();
        let key_in_use = self.driver.lock().core.get_network().get_relay(relay).public_key;
        let change = run_blocking(move || {
            let mut keys = state.config.node.list_keys();
            keys.sort_by_key(|key| {
                (key.to_public_key() != network.get_relay(relay).public_key, key.to_public_key().0)
            });
            let key =
                keys.iter().cycle().nth(index).filter(|key| key.to_public_key() != key_in_use);
            Ok(key.map(|key| {
                let mut network = Network::clone(&network);
                network.relays[relay.to_index()].public_key = key.to_public_key();
                (key.to_private_key(), Arc::new(network))
            }))
        });
        if let Ok(Some((private_key, network))) = change.await {
            tracing::info!(key = %private_key.to_public_key(), "trying another key of key_directory");
            self.driver.update(|driver| {
                driver.core.set_private_key(private_key);
                driver.core.handle_network(driver.clock.now_ns(), network);
            });
        }
    }
}
