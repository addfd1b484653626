//! Supplies the core with the keys of the key directory.
//!
//! A peer with an earlier or later network version may expect any of them, so a key rotation needs
//! neither end of a link or session to have the version first.

use std::sync::Arc;
use std::time::Duration;

use flatwire_model::NodeId;

use crate::driver::SharedDriver;

/// Far below the 30 s for which a peer keeps its sessions with a replaced key.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Applies each change of the key directory.
pub(crate) async fn poll_key_directory(driver: SharedDriver) -> anyhow::Result<()> {
    let state = driver.lock().updates.clone();
    let relay = NodeId::Relay(driver.lock().core.get_relay_id());
    let mut applied_keys = Vec::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (state, network) = (Arc::clone(&state), driver.lock().core.get_network().clone());
        let read_keys = move || state.config.node.read_alternate_keys(&network, relay);
        let keys = tokio::task::spawn_blocking(read_keys).await?;
        if keys != applied_keys {
            driver.update(|driver| driver.core.set_alternate_keys(keys.clone()));
            applied_keys = keys;
        }
    }
}
