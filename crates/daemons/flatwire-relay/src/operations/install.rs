//! Puts a committed network version into effect on this relay.

use std::sync::atomic::Ordering;
use std::time::Duration;

use flatwire_config::{Adoption, SignedNetwork};
use tonic::Status;

use super::{UpdateState, create_refusal};
use crate::driver::SharedDriver;
use crate::faults::set_fault;
use crate::link_sockets::list_local_links;
use crate::management::run_blocking;

/// Longest wait for the rules and routes of new links, so that a hung `nft` blocks no version.
const INTERFACE_TIMEOUT: Duration = Duration::from_secs(10);

/// Verifies and stores `next`, applies it if it follows `current`, and offers it to planners and
/// neighbors. An error changes nothing.
pub(crate) async fn install_network(
    driver: &SharedDriver,
    current: SignedNetwork,
    next: SignedNetwork,
) -> Result<Adoption, Status> {
    let state = driver.lock().updates.clone();
    let relay = driver.lock().core.get_relay_id();
    let (committed, shared_state) = (next.clone(), state.clone());
    let (adoption, change) = run_blocking(move || {
        let (config, network) = (&shared_state.config, next.get_network());
        let adoption = config.node.select_adoption(&current, &next).map_err(|error| {
            create_refusal(format!("the committed network cannot replace this relay's: {error}"))
        })?;
        let change = match adoption {
            Adoption::Ignore => return Ok((adoption, None)),
            Adoption::Confirm | Adoption::Restart => None,
            Adoption::Apply => {
                let key = config
                    .node
                    .load_key(network.get_relay(relay).public_key)
                    .map_err(create_refusal)?;
                let links = list_local_links(config, network, relay).map_err(create_refusal)?;
                Some((key.to_private_key(), links))
            }
        };
        store_network(&shared_state, &next);
        Ok((adoption, change))
    })
    .await?;
    if let Some((private_key, links)) = change {
        let preparation = driver.lock().pacer.interface_monitor.prepare_links(links.clone());
        let _ = tokio::time::timeout(INTERFACE_TIMEOUT, preparation).await;
        driver.update(|driver| {
            driver.pacer.set_links(links);
            driver.core.set_private_key(private_key);
            driver.apply_network(committed.get_network().clone());
        });
    }
    // Until a restart, the core runs a version that was never committed.
    if matches!(adoption, Adoption::Confirm | Adoption::Apply) {
        driver.update(|driver| {
            driver.network_identity = committed.get_identity();
            driver.core.confirm_network();
        });
    }
    if adoption != Adoption::Ignore {
        state.set_committed(committed);
    }
    Ok(adoption)
}

/// Saves `network`. A relay that cannot save a version still runs it, and retries. After a restart
/// it catches up like one that missed the version.
pub(crate) fn store_network(state: &UpdateState, network: &SignedNetwork) {
    let result = state.config.node.store_network(network);
    state.is_store_due.store(result.is_err(), Ordering::Relaxed);
    set_fault("stored network", result.err());
}
