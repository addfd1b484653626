//! Obtains committed network versions from local planners and neighbors.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flatwire_config::{Adoption, CommitOrder, SignedNetwork};
use flatwire_model::{AdminState, CircuitTable, NS_PER_S, RelayId};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::Instant;
use tonic::Status;

use super::install::{install_network, store_network};
use super::transfer::Download;
use super::{NODE_KEY_RESOURCE, NetworkId, RestartRequest, UpdateState};
use crate::driver::SharedDriver;
use crate::faults::set_fault;
use crate::management::peer::{PeerRequest, query_relay};
use crate::management::run_blocking;

/// Neighbors announce a new version at once; polling covers announcements lost in an outage.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_TIMEOUT_NS: u64 = 2 * NS_PER_S;
const PAGE_TIMEOUT_NS: u64 = 30 * NS_PER_S;

struct Follower {
    driver: SharedDriver,
    state: Arc<UpdateState>,
    current: SignedNetwork,
    /// A committed version that is not installed yet. It is kept so that a retry needs no download.
    pending: Option<SignedNetwork>,
    /// The latest version that [`Adoption::Ignore`] applied to, which is not downloaded again.
    ignored_version: Option<CommitOrder>,
    /// The versions that cannot replace `current`, each with the cause.
    rejected_versions: BTreeMap<Option<CommitOrder>, String>,
    download: Download,
}

/// Keeps the relay at the latest committed version. Ends only with a [`RestartRequest`].
pub(crate) async fn follow_versions(
    driver: SharedDriver,
    current: SignedNetwork,
) -> anyhow::Result<()> {
    let state = driver.lock().updates.clone();
    state.offer_network(current.clone());
    let mut follower = Follower {
        driver,
        state: state.clone(),
        current,
        pending: None,
        ignored_version: None,
        rejected_versions: BTreeMap::new(),
        download: Download::new(0),
    };
    loop {
        let result = follower.synchronize_version().await;
        let rejection = follower.rejected_versions.values().next_back();
        let rejection = rejection
            .map(|cause| format!("the committed network cannot replace this relay's: {cause}"));
        set_fault(
            "network update",
            result.as_ref().err().map(Status::message).or(rejection.as_deref()),
        );
        if state.is_store_due.load(Ordering::Relaxed) {
            let (state, network) = (state.clone(), follower.current.clone());
            tokio::task::spawn_blocking(move || store_network(&state, &network)).await?;
        }
        match result {
            Ok(Some(Adoption::Restart)) => return Err(RestartRequest(follower.current).into()),
            Ok(Some(_)) => {}
            _ => _ = tokio::time::timeout(POLL_INTERVAL, state.poll_request.notified()).await,
        }
    }
}

impl Follower {
    /// Adopts the next committed version, if there is one.
    async fn synchronize_version(&mut self) -> Result<Option<Adoption>, Status> {
        self.pending = self.fetch_version().await?.or(self.pending.take());
        let Some(next) = self.pending.clone() else { return Ok(None) };
        // A version that can never be adopted must not hide those of lower order.
        if let Err(error) = self.state.config.node.select_adoption(&self.current, &next) {
            self.pending = None;
            self.rejected_versions.insert(next.get_commit_order(), error.to_string());
            return Ok(None);
        }
        let adoption = install_network(&self.driver, self.current.clone(), next.clone()).await?;
        self.pending = None;
        if adoption == Adoption::Ignore {
            self.ignored_version = next.get_commit_order();
            return Ok(None);
        }
        if adoption == Adoption::Apply {
            set_fault(NODE_KEY_RESOURCE, None::<&str>);
        }
        self.current = next;
        self.rejected_versions.clear();
        for neighbor in self.list_neighbors().into_iter().filter(|_| adoption != Adoption::Restart)
        {
            let driver = self.driver.clone();
            tokio::spawn(async move {
                query_relay::<()>(&driver, neighbor, &PeerRequest::AnnounceNetwork, POLL_TIMEOUT_NS)
                    .await
            });
        }
        Ok(Some(adoption))
    }

    fn list_neighbors(&self) -> Vec<RelayId> {
        let core = &self.driver.lock().core;
        let network = core.get_network();
        let ports = network.get_relay(core.get_relay_id()).ports.iter();
        ports
            .filter(|&&direction| network.get_link(direction).state != AdminState::Removed)
            .map(|&direction| network.get_receiver(direction))
            .collect()
    }

    /// Returns a committed version later than any that this relay has seen a proof of.
    async fn fetch_version(&mut self) -> Result<Option<SignedNetwork>, Status> {
        let pending_version = self.pending.as_ref().and_then(SignedNetwork::get_commit_order);
        let committed_version = self.state.get_committed().map(|id| id.order);
        let known_version = pending_version.max(committed_version).max(self.ignored_version);
        let answers = loop {
            let offered = self.state.take_offer();
            if offered.as_ref().and_then(SignedNetwork::get_commit_order) > known_version {
                return Ok(offered);
            }
            // An offer or announcement restarts the poll, which may be waiting for a failed neighbor.
            tokio::select! {
                answers = self.poll_neighbors(known_version) => break answers,
                () = self.state.poll_request.notified() => {}
            }
        };
        let latest = answers.iter().filter_map(|&(neighbor, id)| Some((neighbor, id?)));
        let latest = latest.max_by_key(|(_, id)| id.order);
        let Some((neighbor, id)) = latest.filter(|(_, id)| Some(id.order) > known_version) else {
            return Ok(None);
        };
        if let Ok(network) = self.current.with_commit_proof(id.proof) {
            return Ok(Some(network));
        }
        let known = self.current.get_network().circuits.clone();
        match self.download_network(neighbor, known).await? {
            // This relay's circuits may come from a version that was never committed.
            Err(_) => self.download_network(neighbor, CircuitTable::default()).await?,
            network => network,
        }
        .map(Some)
    }

    /// Fetches what the version of `neighbor` adds to `known`. The inner error is that of its verification.
    async fn download_network(
        &mut self,
        neighbor: RelayId,
        known: CircuitTable,
    ) -> Result<Result<SignedNetwork, Status>, Status> {
        let archive = loop {
            let request = self.download.create_request(known.get_revision().number);
            let (request, start) = (PeerRequest::NetworkArchive(request), Instant::now());
            let page = query_relay(&self.driver, neighbor, &request, PAGE_TIMEOUT_NS).await?;
            if let Some(archive) = self.download.handle_page(page, start.elapsed())? {
                break archive;
            }
        };
        run_blocking(move || Ok(archive.to_network(&known))).await
    }

    /// Collects the neighbors' committed versions, up to the first that exceeds `known_version` and
    /// is no rollback. A relay discards a later version only if no neighbor confirms it.
    async fn poll_neighbors(
        &self,
        known_version: Option<CommitOrder>,
    ) -> Vec<(RelayId, Option<NetworkId>)> {
        let poll_neighbor = |neighbor| async move {
            let request = PeerRequest::CommittedNetwork;
            (
                neighbor,
                query_relay::<Option<NetworkId>>(&self.driver, neighbor, &request, POLL_TIMEOUT_NS)
                    .await,
            )
        };
        let mut polls: FuturesUnordered<_> =
            self.list_neighbors().into_iter().map(poll_neighbor).collect();
        let mut answers = Vec::new();
        while let Some((neighbor, answer)) = polls.next().await {
            let Ok(id) = answer else { continue };
            let id = id.filter(|id| !self.rejected_versions.contains_key(&Some(id.order)));
            answers.push((neighbor, id));
            let version = id.map(|id| id.order.version);
            if id.map(|id| id.order) > known_version
                && version >= Some(self.current.get_network().version)
            {
                break;
            }
        }
        answers
    }
}
