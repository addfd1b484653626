//! Fetches committed network versions from local planners and neighbors.

use std::sync::Arc;
use std::time::Duration;

use flatwire_config::SignedNetwork;
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_model::{AdminState, NS_PER_S, RelayId};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tonic::Status;

use super::install::install_network;
use super::planner::{call_planner, list_local_planners};
use super::{NetworkArchive, NetworkId, UpdateState};
use crate::driver::SharedDriver;
use crate::management::peer::{PeerRequest, query_relay};
use crate::management::run_blocking;

/// Neighbors announce a new version at once; polling covers announcements lost in an outage.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_TIMEOUT_NS: u64 = 2 * NS_PER_S;
const DOWNLOAD_TIMEOUT_NS: u64 = 30 * NS_PER_S;

struct Follower {
    driver: SharedDriver,
    state: Arc<UpdateState>,
    current: SignedNetwork,
    /// A committed version that is not installed yet. It is kept so that a retry needs no download.
    pending: Option<SignedNetwork>,
}

/// Keeps the relay at the latest committed version.
pub async fn follow_versions(driver: SharedDriver, current: SignedNetwork) -> anyhow::Result<()> {
    let state = driver.lock().updates.clone();
    let mut follower = Follower { driver, state: state.clone(), current, pending: None };
    loop {
        if let Err(status) = follower.synchronize_version().await {
            tracing::error!(cause = status.message(), "cannot update the network; retrying");
        }
        _ = tokio::time::timeout(POLL_INTERVAL, state.poll_request.notified()).await;
    }
}

impl Follower {
    async fn synchronize_version(&mut self) -> Result<(), Status> {
        let pending_version = self.pending.as_ref().map(|network| network.get_network().version);
        let committed_version = self.state.get_committed().map(|archive| archive.id.version);
        let known_version = pending_version.or(committed_version).unwrap_or(0);
        let fetched = match self.fetch_from_planners(known_version).await? {
            None => self.fetch_from_neighbors(known_version).await?,
            network => network,
        };
        self.pending = fetched.or(self.pending.take());
        let Some(next) = self.pending.clone() else { return Ok(()) };
        let archive = install_network(&self.driver, self.current.clone(), next.clone()).await?;
        self.state.set_committed(archive);
        (self.current, self.pending) = (next, None);
        for neighbor in self.list_neighbors() {
            let driver = self.driver.clone();
            tokio::spawn(async move {
                query_relay::<()>(&driver, neighbor, &PeerRequest::AnnounceNetwork, POLL_TIMEOUT_NS)
                    .await
            });
        }
        Ok(())
    }

    fn list_neighbors(&self) -> Vec<RelayId> {
        let network = self.current.get_network();
        let ports = network.get_relay(self.driver.lock().core.get_relay_id()).ports.iter();
        ports
            .filter(|&&direction| network.get_link(direction).state != AdminState::Removed)
            .map(|&direction| network.get_receiver(direction))
            .collect()
    }

    async fn fetch_from_planners(
        &self,
        known_version: u64,
    ) -> Result<Option<SignedNetwork>, Status> {
        for planner in list_local_planners(&self.driver) {
            let request = OperatorRequest::GetNetwork { known_version };
            let reply = call_planner(&self.driver, Some(planner), &request).await;
            if let Ok(OperatorReply::Network { signed_network: Some(bytes), .. }) = reply {
                return run_blocking(move || NetworkArchive::extract_network(&bytes).map(Some))
                    .await;
            }
        }
        Ok(None)
    }

    async fn fetch_from_neighbors(
        &self,
        known_version: u64,
    ) -> Result<Option<SignedNetwork>, Status> {
        let source = loop {
            // An announcement restarts the poll, which may be waiting for a failed neighbor.
            tokio::select! {
                source = self.find_source(known_version) => break source,
                () = self.state.poll_request.notified(), if list_local_planners(&self.driver).is_empty() => {}
            }
        };
        let Some((neighbor, id)) = source else { return Ok(None) };
        let current = self.current.clone();
        if id.version == current.get_network().version
            && id == run_blocking(move || Ok(NetworkArchive::from_network(&current).id)).await?
        {
            return Ok(Some(self.current.clone()));
        }
        let compressed: Vec<u8> =
            query_relay(&self.driver, neighbor, &PeerRequest::NetworkArchive, DOWNLOAD_TIMEOUT_NS)
                .await?;
        run_blocking(move || NetworkArchive::extract_network(&compressed).map(Some)).await
    }

    /// Returns the first neighbor to report a committed version later than `known_version`.
    async fn find_source(&self, known_version: u64) -> Option<(RelayId, NetworkId)> {
        let poll_neighbor = |neighbor| async move {
            let id: Option<NetworkId> = query_relay(
                &self.driver,
                neighbor,
                &PeerRequest::CommittedNetwork,
                POLL_TIMEOUT_NS,
            )
            .await
            .ok()?;
            Some((neighbor, id.filter(|id| id.version > known_version)?))
        };
        let polls: FuturesUnordered<_> =
            self.list_neighbors().into_iter().map(poll_neighbor).collect();
        polls.filter_map(std::future::ready).next().await
    }
}
