//! Keeps the HTTP listener off the watched links.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use flatwire_model::{AdminState, Network};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::store::SharedStore;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Binds a loopback address at once, and any other once the network is known not to use it.
pub(crate) async fn bind_listener(
    address: SocketAddr,
    store: &SharedStore,
) -> anyhow::Result<TcpListener> {
    loop {
        let (is_loaded, network) = {
            let store = store.read();
            (store.local_relay.is_some(), store.network.clone())
        };
        check_address(address, &network)?;
        if is_loaded || address.ip().to_canonical().is_loopback() {
            let listener = TcpListener::bind(address).await;
            return listener.with_context(|| format!("cannot listen on {address}"));
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Returns once a network version assigns `address` to a link.
pub(crate) async fn wait_for_conflict(address: SocketAddr, store: &SharedStore) -> anyhow::Error {
    loop {
        if let Err(error) = check_address(address, &store.read().network) {
            return error;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

pub(crate) fn check_address(address: SocketAddr, network: &Network) -> anyhow::Result<()> {
    const ADVICE: &str = "use a loopback or site LAN address";
    let ip = address.ip().to_canonical();
    ensure!(!ip.is_unspecified(), "listen address {address} includes the watched links; {ADVICE}");
    if ip.is_loopback() {
        return Ok(());
    }
    for direction in network.iter_directions() {
        let link = network.get_link(direction);
        let link_ip = link.addresses.map(|ends| ends[direction.to_side()].ip().to_canonical());
        if link.state != AdminState::Removed && link_ip == Some(ip) {
            let name = network.format_direction(direction);
            bail!("listen address {address} belongs to link {name}; {ADVICE}");
        }
    }
    Ok(())
}
