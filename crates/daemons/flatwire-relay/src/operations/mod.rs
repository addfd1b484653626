//! Network updates. The leader commits a version, each planner passes it to its relay with a proof of
//! the commit, and every other relay fetches it from a neighbor, so it crosses each link at most once.

mod alternate_keys;
mod distribution;
mod gateway_versions;
mod install;
mod liveness;
mod operator_access;
mod planner;
mod publish;
mod releases;
mod rollout;
mod transfer;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use flatwire_config::{RelayConfig, SignedNetwork};
use flatwire_control::operator::compress_network;
use flatwire_management::{NetworkArchive, NetworkId, create_refusal};
use flatwire_model::NodeId;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

pub(crate) use self::gateway_versions::GatewayVersions;
pub(crate) use self::operator_access::{OperatorAccess, is_own_account};
pub(crate) use self::planner::call_leader;
pub(crate) use self::publish::{check_network, get_update_progress, publish_network};
pub(crate) use self::releases::{query_planner_release, query_relay_release};
use self::transfer::Uploads;
pub(crate) use self::transfer::{ArchivePage, PageRequest};
use crate::driver::SharedDriver;

/// The resource that fails while the key directory lacks the key that the network lists.
pub(crate) const NODE_KEY_RESOURCE: &str = "node key";

/// The relay runs a version that the committed one does not follow, and must start again with this one.
#[derive(Debug)]
pub(crate) struct RestartRequest(pub SignedNetwork);

impl std::fmt::Display for RestartRequest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let version = self.0.get_network().version;
        write!(
            formatter,
            "the committed version {version} does not follow this relay's; restarting with it"
        )
    }
}

impl std::error::Error for RestartRequest {}

/// The state that the update tasks share with the management requests.
pub(crate) struct UpdateState {
    pub config: RelayConfig,
    /// The version in effect, once it has a commit proof.
    committed: watch::Sender<Option<SignedNetwork>>,
    /// The latest archive that was requested, and the circuit revision that it builds on.
    archive: Mutex<Option<(u64, Arc<NetworkArchive>)>>,
    uploads: Mutex<Uploads>,
    /// The latest version that a local planner has sent.
    offer: Mutex<Option<SignedNetwork>>,
    is_store_due: AtomicBool,
    /// Signalled when a source may have a later version.
    pub poll_request: Notify,
}

impl UpdateState {
    pub(crate) fn new(config: RelayConfig) -> Self {
        Self {
            config,
            committed: watch::Sender::new(None),
            archive: Mutex::default(),
            uploads: Mutex::default(),
            offer: Mutex::default(),
            is_store_due: AtomicBool::new(false),
            poll_request: Notify::new(),
        }
    }

    pub(crate) fn get_committed(&self) -> Option<NetworkId> {
        NetworkId::from_committed(self.committed.borrow().as_ref()?)
    }

    /// Returns a page of the committed version for `peer`. It blocks while it compresses.
    pub(crate) fn read_archive_page(
        &self,
        peer: NodeId,
        request: PageRequest,
    ) -> Option<ArchivePage> {
        let mut uploads = self.uploads.lock().expect("no holder panics");
        uploads.read_page(peer, request, |known_revision| self.create_archive(known_revision))
    }

    /// Returns the committed version without the circuits that are unchanged since `known_revision`.
    /// It blocks while it compresses.
    pub(crate) fn create_archive(&self, known_revision: u64) -> Option<Arc<NetworkArchive>> {
        let network = self.committed.borrow().clone()?;
        let id = NetworkId::from_committed(&network)?;
        let mut cached = self.archive.lock().expect("no holder panics");
        cached.take_if(|(revision, archive)| (*revision, archive.id) != (known_revision, id));
        let (_, archive) = cached.get_or_insert_with(|| {
            let compressed = compress_network(&network.to_changes(known_revision));
            (known_revision, Arc::new(NetworkArchive { id, compressed }))
        });
        Some(archive.clone())
    }

    pub(crate) fn subscribe_to_committed(&self) -> watch::Receiver<Option<SignedNetwork>> {
        self.committed.subscribe()
    }

    /// Has the relay adopt `network` if it has a commit proof and is later than the committed one.
    pub(crate) fn offer_network(&self, network: SignedNetwork) {
        let mut offer = self.offer.lock().expect("no holder panics");
        let is_latest =
            offer.as_ref().is_none_or(|old| old.get_commit_order() < network.get_commit_order());
        if is_latest && network.get_commit_proof().is_some() {
            *offer = Some(network);
            self.poll_request.notify_one();
        }
    }

    fn take_offer(&self) -> Option<SignedNetwork> {
        self.offer.lock().expect("no holder panics").take()
    }

    fn set_committed(&self, network: SignedNetwork) {
        self.committed.send_replace(Some(network));
    }
}

/// Adds the update tasks to `tasks`. `network` is the version with which the relay started.
pub(crate) fn start_updates(
    driver: &SharedDriver,
    network: SignedNetwork,
    tasks: &mut JoinSet<anyhow::Result<()>>,
) {
    tasks.spawn(distribution::follow_versions(driver.clone(), network));
    tasks.spawn(alternate_keys::poll_key_directory(driver.clone()));
    tasks.spawn(rollout::complete_transitions(driver.clone()));
}
