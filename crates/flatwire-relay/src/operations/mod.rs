//! Network updates. The leader commits a version, the planners' relays fetch it from their planners,
//! and every other relay fetches it from a neighbor, so it crosses each link at most once.

mod distribution;
mod install;
mod planner;
mod publish;
mod rollout;

use std::sync::{Arc, Mutex};

use aws_lc_rs::digest::{SHA256, digest};
use flatwire_config::{RelayConfig, SignedNetwork};
use flatwire_control::operator::{compress_network, decompress_network};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tonic::Status;

pub use self::planner::call_leader;
pub use self::publish::{UpdateProgress, get_update_progress, publish_network};
use crate::driver::SharedDriver;

/// Identifies the content of a signed network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkId {
    pub version: u64,
    digest: [u8; 32],
}

/// A signed network in the form in which it crosses links.
pub struct NetworkArchive {
    pub id: NetworkId,
    pub compressed: Vec<u8>,
}

impl NetworkArchive {
    pub fn from_network(network: &SignedNetwork) -> Self {
        let bytes = network.to_bytes();
        let digest = digest(&SHA256, &bytes).as_ref().try_into().expect("SHA-256 has 32 bytes");
        Self {
            id: NetworkId { version: network.get_network().version, digest },
            compressed: compress_network(&bytes),
        }
    }

    /// Parses [`Self::compressed`] and verifies its signature.
    fn extract_network(compressed: &[u8]) -> Result<SignedNetwork, Status> {
        let bytes = decompress_network(compressed).map_err(create_refusal)?;
        SignedNetwork::from_bytes(&bytes).map_err(create_refusal)
    }
}

/// The state that the update tasks share with the management requests.
pub struct UpdateState {
    pub config: RelayConfig,
    /// The version in effect, once it is known to be committed. A file that was only copied to this
    /// host is never offered to a neighbor, because the leader may have refused it.
    committed: Mutex<Option<Arc<NetworkArchive>>>,
    /// Signalled when a source may have a later version.
    pub poll_request: Notify,
}

impl UpdateState {
    pub fn new(config: RelayConfig) -> Self {
        Self { config, committed: Mutex::default(), poll_request: Notify::new() }
    }

    pub fn get_committed(&self) -> Option<Arc<NetworkArchive>> {
        self.committed.lock().expect("no holder panics").clone()
    }

    fn set_committed(&self, archive: NetworkArchive) {
        *self.committed.lock().expect("no holder panics") = Some(Arc::new(archive));
    }
}

/// Adds the update tasks to `tasks`. `network` is the version with which the relay started.
pub fn start_updates(
    driver: &SharedDriver,
    network: SignedNetwork,
    tasks: &mut JoinSet<anyhow::Result<()>>,
) {
    tasks.spawn(distribution::follow_versions(driver.clone(), network));
    tasks.spawn(rollout::watch_local_planners(driver.clone()));
}

fn create_refusal(cause: impl ToString) -> Status {
    Status::failed_precondition(cause.to_string())
}
