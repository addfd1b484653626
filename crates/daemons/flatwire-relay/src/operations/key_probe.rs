//! Finds the key that the neighbors expect of a relay which has missed its own key rotation.
//!
//! While cells arrive that do not authenticate, and no neighbor answers, the relay tries the keys of
//! its key directory in turn. With the right one, it fetches the version that lists it.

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
    /// The version in effect, with the key that it lists.
    network: Arc<Network>,
    attempt_count: usize,
    /// The rejected cells of all links, as of the previous unanswered poll.
    rejected_cell_count: u64,
    /// Whether that count grew during the previous poll.
    was_rejecting: bool,
}

impl KeyProbe {
    pub(crate) fn new(driver: SharedDriver, network: Arc<Network>) -> Self {
        Self { driver, network, attempt_count: 0, rejected_cell_count: 0, was_rejecting: false }
    }

    /// Starts again from the key that the installed version `network` has set.
    pub(crate) fn handle_network(&mut self, network: Arc<Network>) {
        (self.network, self.attempt_count) = (network, 0);
        set_fault(NODE_KEY_RESOURCE, None::<&str>);
    }

    /// After a poll that no neighbor answered, switches to another key if cells were rejected during
    /// this poll and the previous one. One is not enough, since a handshake rejects cells too.
    pub(crate) async fn try_next_key(&mut self) {
        let links = self.driver.lock().core.list_links();
        let cell_count = links.iter().map(|link| link.statistics.rejected_cells).sum();
        let is_rejecting =
            cell_count > std::mem::replace(&mut self.rejected_cell_count, cell_count);
        let was_rejecting = std::mem::replace(&mut self.was_rejecting, is_rejecting);
        if !is_rejecting {
            self.restore_listed_key().await;
        } else if was_rejecting && (self.attempt_count == 0 || generate_seed()[0] >= u8::MAX / 4) {
            // Keeping a key at random ends the lockstep of two neighbors that both probe.
            self.attempt_count += 1;
            self.select_key(self.attempt_count).await;
        }
    }

    /// Unless the neighbor that answered has a later version, the listed key is the right one.
    pub(crate) async fn handle_answer(&mut self, has_later_version: bool) {
        self.was_rejecting = false;
        if !has_later_version {
            self.restore_listed_key().await;
        }
    }

    async fn restore_listed_key(&mut self) {
        if std::mem::take(&mut self.attempt_count) > 0 {
            self.select_key(0).await;
        }
    }

    /// Uses the key at `index`, modulo their number. The listed key has index 0.
    async fn select_key(&self, index: usize) {
        let network = self.network.clone();
        let state = self.driver.lock().updates.clone();
        let relay = self.driver.lock().core.get_relay_id();
        let key_in_use = self.driver.lock().core.get_network().get_relay(relay).public_key;
        let change = run_blocking(move || {
            let mut keys = state.config.node.list_keys();
            keys.retain(|key| {
                network.planners.iter().all(|planner| planner.public_key != key.to_public_key())
            });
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
