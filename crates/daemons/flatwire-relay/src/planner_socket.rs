//! The relay's side of the socket through which planners reach the network.

use std::io::ErrorKind;
use std::pin::pin;

use anyhow::ensure;
use flatwire_config::planner_socket::{
    QUEUE_DATAGRAM_COUNT, exchange_datagrams, exchange_versions, read_planner_id,
};
use flatwire_model::{ControlDatagram, NodeId, Role};
use flatwire_sys::local_stream::LocalStream;
use futures_util::{Stream, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::UnixStream;
use tokio::sync::mpsc;

use crate::api::access::Identity;
use crate::driver::SharedDriver;
use crate::faults::set_fault;
use crate::operations::is_own_account;

const MAX_BATCH_DATAGRAM_COUNT: usize = 256;

/// Serves each of `connections` in its own task.
pub(crate) async fn serve_planners(
    connections: impl Stream<Item = UnixStream>,
    driver: SharedDriver,
) -> anyhow::Result<()> {
    let mut connections = pin!(connections);
    while let Some(stream) = connections.next().await {
        if let (Ok(credentials), Ok(stream)) = (stream.peer_cred(), LocalStream::new(stream)) {
            tokio::spawn(serve_planner(
                stream,
                Identity::UnixUser(credentials.uid()),
                driver.clone(),
            ));
        }
    }
    Ok(())
}

/// Serves one connection of a planner, on this host or behind a proxy, and logs its failure.
pub(crate) async fn serve_planner(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    identity: Identity,
    driver: SharedDriver,
) {
    if let Err(error) = exchange_frames(stream, identity, driver).await {
        tracing::warn!(%error, "planner connection failed");
    }
}

fn check_role(identity: Identity, driver: &SharedDriver) -> anyhow::Result<()> {
    if !is_own_account(identity) {
        let principal = driver.lock().access.get_principal(identity)?;
        ensure!(principal.role == Role::Operator, "{:?} lacks the operator role", principal.name);
    }
    Ok(())
}

/// Returns the cause once `identity` may no longer connect a planner.
async fn wait_for_revocation(identity: Identity, driver: &SharedDriver) -> anyhow::Error {
    let mut changes = driver.lock().access.subscribe_to_changes();
    loop {
        if let Err(error) = check_role(identity, driver) {
            return error;
        }
        changes.changed().await.expect("the driver holds the sender");
    }
}

async fn exchange_frames(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    identity: Identity,
    driver: SharedDriver,
) -> anyhow::Result<()> {
    check_role(identity, &driver)?;
    let cluster_version = driver.lock().core.get_network().cluster_version;
    let preamble = read_planner_id(&mut stream, cluster_version).await;
    match &preamble {
        Ok(Some(_)) => set_fault("planner socket", None::<&str>),
        Err(error) if error.kind() == ErrorKind::Unsupported => {
            set_fault("planner socket", Some(error))
        }
        _ => {}
    }
    let planner_id = match preamble {
        Ok(Some(planner_id)) => planner_id,
        Ok(None) => {
            let updates = driver.lock().updates.clone();
            let offer_network = |network: Option<_>| {
                network.into_iter().for_each(|network| updates.offer_network(network))
            };
            // `planner restore` closes the connection after the first frame.
            let committed = updates.subscribe_to_committed();
            return tokio::select! {
                biased;
                error = wait_for_revocation(identity, &driver) => Err(error),
                _ = exchange_versions(stream, committed, offer_network) => Ok(()),
            };
        }
        Err(_) => return Ok(()),
    };
    // The role may have ended while the preamble was awaited.
    check_role(identity, &driver)?;
    let planner = NodeId::Planner(planner_id);
    let (outbound_sender, mut outbound) = mpsc::channel(QUEUE_DATAGRAM_COUNT);
    let (inbound_sender, mut inbound) = mpsc::channel(MAX_BATCH_DATAGRAM_COUNT);
    // Dropping the previous sender ends the planner's previous connection.
    driver.update(|driver| {
        driver.planners.insert(planner, (outbound_sender, identity));
        driver.core.set_planner_socket_open(planner_id, true);
    });
    let forward_datagrams = async {
        let mut batch: Vec<ControlDatagram> = Vec::new();
        while inbound.recv_many(&mut batch, MAX_BATCH_DATAGRAM_COUNT).await > 0 {
            driver.update(|driver| {
                let now_ns = driver.clock.now_ns();
                for datagram in batch.drain(..).filter(|datagram| datagram.source == planner) {
                    driver.core.handle_planner_datagram(now_ns, datagram);
                }
            });
        }
    };
    let result = tokio::select! {
        error = wait_for_revocation(identity, &driver) => Err(error),
        result = exchange_datagrams(stream, &mut outbound, &inbound_sender) => result.map_err(Into::into),
        () = forward_datagrams => Ok(()),
    };
    outbound.close();
    driver.update(|driver| {
        let is_open = driver.planners.get(&planner).is_some_and(|(sender, _)| !sender.is_closed());
        driver.core.set_planner_socket_open(planner_id, is_open);
        driver.core.handle_planner_disconnect(driver.clock.now_ns(), planner_id);
    });
    result
}
