//! The proof that the planners committed a signed network.
//!
//! An authority's signature shows only that a version was proposed. A planner that has applied the
//! version from the log signs it again, with XEdDSA, so that its node key serves as signing key.

use std::num::NonZeroU64;

use flatwire_model::{AdminState, Network, PublicKey};
use serde::{Deserialize, Serialize};
use xeddsa::{Sign, Verify, xed25519};

use crate::SecretKey;

const SIGNATURE_CONTEXT: &[u8] = b"flatwire commit 1";

/// A planner's signature of the authority's signature of a network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitProof {
    planner_key: PublicKey,
    #[serde(with = "hex")]
    signature: [u8; 64],
    /// A file omits rank 0, so that release 0.4.0 still reads it.
    rank: Option<NonZeroU64>,
}

/// The position of a committed version in the order in which nodes replace versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommitOrder {
    /// See [`CommitProof::get_rank`].
    pub rank: u64,
    /// The number of the version.
    pub version: u64,
    /// The SHA-256 of the signed content.
    pub digest: [u8; 32],
}

fn encode_message(authority_signature: &[u8], rank: Option<NonZeroU64>) -> Vec<u8> {
    let mut message = [SIGNATURE_CONTEXT, authority_signature].concat();
    message.extend(rank.into_iter().flat_map(|rank| rank.get().to_be_bytes()));
    message
}

impl CommitProof {
    pub(crate) fn sign(authority_signature: &[u8], rank: u64, planner_key: &SecretKey) -> Self {
        let rank = NonZeroU64::new(rank);
        let message = encode_message(authority_signature, rank);
        let signature = xed25519::PrivateKey(planner_key.to_bytes()).sign(&message, rand::rng());
        Self { planner_key: planner_key.to_public_key(), signature, rank }
    }

    /// Returns at least the ledger epoch in which the version was published. A restored ledger can
    /// assign a version number again, so a version replaces all of lower rank, whatever their numbers.
    pub fn get_rank(&self) -> u64 {
        self.rank.map_or(0, NonZeroU64::get)
    }

    /// Returns whether the signing key is that of a planner of `network` that is not removed.
    pub(crate) fn has_signer_in(&self, network: &Network) -> bool {
        let mut members =
            network.planners.iter().filter(|planner| planner.state != AdminState::Removed);
        members.any(|planner| planner.public_key == self.planner_key)
    }

    /// Returns whether a planner of `network` that is not removed signed `authority_signature`.
    pub(crate) fn is_valid(&self, network: &Network, authority_signature: &[u8]) -> bool {
        let message = encode_message(authority_signature, self.rank);
        self.has_signer_in(network)
            && xed25519::PublicKey(self.planner_key.0).verify(&message, &self.signature).is_ok()
    }
}
