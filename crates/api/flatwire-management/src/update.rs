//! Network versions in transit, and the progress of an update.

use flatwire_config::{CommitOrder, CommitProof, SignedNetwork};
use flatwire_control::operator::decompress_network;
use flatwire_model::CircuitTable;
use serde::{Deserialize, Serialize};
use tonic::Status;

/// Identifies a committed version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkId {
    /// Its rank, number and digest.
    pub order: CommitOrder,
    /// A planner's signature, made after the commit.
    pub proof: CommitProof,
}

impl NetworkId {
    /// Returns `None` if `network` has no commit proof.
    pub fn from_committed(network: &SignedNetwork) -> Option<Self> {
        Some(Self { order: network.get_commit_order()?, proof: network.get_commit_proof()? })
    }
}

/// A committed version in the form in which it crosses links.
#[derive(Serialize, Deserialize)]
pub struct NetworkArchive {
    /// Identifies the version, and proves its commit.
    pub id: NetworkId,
    /// The signed network, without the circuits that the recipient has.
    pub compressed: Vec<u8>,
}

impl NetworkArchive {
    /// Parses the archive, and verifies its signature and its commit proof. `known` supplies the
    /// circuits that it omits.
    pub fn to_network(&self, known: &CircuitTable) -> Result<SignedNetwork, Status> {
        Self::extract_network(&self.compressed, known)?
            .with_commit_proof(self.id.proof)
            .map_err(create_refusal)
    }

    /// Parses [`Self::compressed`] and verifies its signature.
    pub fn extract_network(
        compressed: &[u8],
        known: &CircuitTable,
    ) -> Result<SignedNetwork, Status> {
        let bytes = decompress_network(compressed).map_err(create_refusal)?;
        SignedNetwork::from_changes(&bytes, known).map_err(create_refusal)
    }
}

/// How far the latest committed network version has taken effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateProgress {
    /// The network version that the update installs.
    pub version: u64,
    /// Whether the ledger still withholds new routes from added and changed links.
    pub is_transitional: bool,
    /// The relays that have links in service, and have not confirmed the version.
    pub outdated_relays: Vec<String>,
    /// The relays that do not answer, and to which no link in service leads.
    pub unreachable_relays: Vec<String>,
    /// The flows that still use a draining link or pass through a draining relay.
    pub undrained_flow_count: u64,
    /// The first of those flows, as `source/name`.
    pub undrained_flows: Vec<String>,
}

/// Returns the error with which a relay refuses a management request.
pub fn create_refusal(cause: impl ToString) -> Status {
    Status::failed_precondition(cause.to_string())
}
