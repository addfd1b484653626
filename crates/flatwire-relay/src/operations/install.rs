//! Puts a committed network version into effect on this relay.

use flatwire_config::SignedNetwork;
use tonic::Status;

use super::{NetworkArchive, create_refusal};
use crate::driver::SharedDriver;
use crate::management::run_blocking;
use crate::pacer::get_port_addresses;

/// Verifies, stores and applies `next`, unless it equals `current`. An error changes nothing.
pub async fn install_network(
    driver: &SharedDriver,
    current: SignedNetwork,
    next: SignedNetwork,
) -> Result<NetworkArchive, Status> {
    let state = driver.lock().updates.clone();
    let relay = driver.lock().core.get_relay_id();
    let network = next.get_network().clone();
    let (archive, change) = run_blocking(move || {
        let archive = NetworkArchive::from_network(&next);
        if next.to_bytes() == current.to_bytes() {
            return Ok((archive, None));
        }
        next.check_successor(current.get_network()).map_err(|error| {
            create_refusal(format!("the committed network cannot replace this relay's: {error}"))
        })?;
        let (config, network) = (&state.config, next.get_network());
        let key =
            config.node.load_key(network.get_relay(relay).public_key).map_err(create_refusal)?;
        let addresses = get_port_addresses(config, network, relay).map_err(create_refusal)?;
        config.node.store_network(&next).map_err(create_refusal)?;
        Ok((archive, Some((key.to_private_key(), addresses))))
    })
    .await?;
    if let Some((private_key, addresses)) = change {
        driver.update(|driver| {
            // One link that cannot be bound must not hold back a revocation in the same version.
            if let Err(error) = driver.pacer.handle.set_addresses(&addresses) {
                tracing::error!(%error, "cannot bind a link's address; correct it and restart the relay");
            }
            driver.core.set_private_key(private_key);
            driver.apply_network(network);
        });
    }
    Ok(archive)
}
