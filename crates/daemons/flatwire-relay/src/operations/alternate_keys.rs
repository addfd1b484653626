//! Supplies the core with the keys of the key directory.
//!
//! A peer with an earlier or later network version may expect any of them, so a key rotation needs
//! neither end of a link or session to have the version first.

use std::sync::Arc;
use std::time::Duration;

use flatwire_config::NodeConfig;
use flatwire_crypto::PrivateKey;
use flatwire_model::Network;

use crate::driver::SharedDriver;

/// Far below the 30 s for which a peer keeps its sessions with a replaced key.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Each key costs the pacer one decryption for each cell that is not authentic.
const MAX_KEY_COUNT: usize = 8;

/// Reads the newest keys of `key_directory`, without those that `network` lists for other nodes.
pub(crate) fn read_alternate_keys(config: &NodeConfig, network: &Network) -> Vec<PrivateKey> {
    let relays = network.relays.iter().filter(|relay| relay.name != config.name);
    let planner_keys = network.planners.iter().map(|planner| planner.public_key);
    let other_keys = Vec::from_iter(relays.map(|relay| relay.public_key).chain(planner_keys));
    let mut keys = config.list_keys();
    keys.retain(|key| !other_keys.contains(&key.to_public_key()));
    keys.iter().take(MAX_KEY_COUNT).map(|key| key.to_private_key()).collect()
}

/// Applies each change of the key directory.
pub(crate) async fn poll_key_directory(driver: SharedDriver) -> anyhow::Result<()> {
    let state = driver.lock().updates.clone();
    let mut applied_keys = Vec::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (state, network) = (Arc::clone(&state), driver.lock().core.get_network().clone());
        let read_keys = move || read_alternate_keys(&state.config.node, &network);
        let keys = tokio::task::spawn_blocking(read_keys).await?;
        if keys != applied_keys {
            driver.update(|driver| driver.core.set_alternate_keys(keys.clone()));
            applied_keys = keys;
        }
    }
}
