//! Supplies the core with the keys of the key directory.
//!
//! A peer with an earlier or later network version may expect any of them, so a key rotation needs
//! neither end of a link or session to have the version first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flatwire_crypto::SymmetricKey;
use flatwire_model::{AdminState, LinkId, Network, NodeId, RelayId};

use crate::driver::SharedDriver;
use crate::faults::FaultGroup;

/// Far below the 30 s for which a peer keeps its sessions with a replaced key.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Applies each change of the key directory.
pub(crate) async fn poll_key_directory(driver: SharedDriver) -> anyhow::Result<()> {
    let state = driver.lock().updates.clone();
    let relay = driver.lock().core.get_relay_id();
    let (mut applied_keys, mut faults) = (None, FaultGroup::default());
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (state, network) = (Arc::clone(&state), driver.lock().core.get_network().clone());
        let read_keys = move || {
            let node = &state.config.node;
            let link_keys = node.read_link_keys(&network, relay);
            let causes = describe_missing_keys(&network, relay, &link_keys);
            ((node.read_alternate_keys(&network, NodeId::Relay(relay)), link_keys), causes)
        };
        let (keys, causes) = tokio::task::spawn_blocking(read_keys).await?;
        faults.replace_faults(causes);
        if applied_keys.as_ref() != Some(&keys) {
            let (alternate_keys, link_keys) = applied_keys.insert(keys).clone();
            driver.update(|driver| {
                driver.core.set_alternate_keys(alternate_keys);
                driver.core.set_pre_shared_keys(link_keys);
            });
        }
    }
}

/// Returns a fault for each link of `relay` whose listed pre-shared key is not among `link_keys`.
fn describe_missing_keys(
    network: &Network,
    relay: RelayId,
    link_keys: &BTreeMap<LinkId, Vec<SymmetricKey>>,
) -> BTreeMap<String, String> {
    let describe_port = |&port| {
        let link = network.get_link(port);
        let id = link.pre_shared_key.filter(|_| link.state != AdminState::Removed)?;
        let mut keys = link_keys.get(&port.to_link()).into_iter().flatten();
        let neighbor = &network.get_relay(network.get_receiver(port)).name;
        let cause = format!(
            "no valid *.psk file in key_directory has {id} for this link; `flatwire key show` checks a file"
        );
        keys.all(|key| key.to_pre_shared_id() != id)
            .then(|| (format!("pre-shared key with {neighbor}"), cause))
    };
    network.get_relay(relay).ports.iter().filter_map(describe_port).collect()
}
