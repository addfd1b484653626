//! Puts a committed network version into effect on this relay.

use flatwire_config::SignedNetwork;
use tonic::Status;

use super::{NetworkArchive, create_refusal};
use crate::driver::SharedDriver;
use crate::link_sockets::list_local_links;
use crate::management::run_blocking;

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
        let links = list_local_links(config, network, relay).map_err(create_refusal)?;
        config.node.store_network(&next).map_err(create_refusal)?;
        Ok((archive, Some((key.to_private_key(), links))))
    })
    .await?;
    if let Some((private_key, links)) = change {
        driver.update(|driver| {
            driver.pacer.set_links(links);
            driver.core.set_private_key(private_key);
            driver.apply_network(network);
        });
    }
    Ok(archive)
}
