//! The proof that the planners committed a signed network.
//!
//! An authority's signature shows only that a version was proposed. A planner that has applied the
//! version from the log signs it again, with XEdDSA, so that its node key serves as signing key.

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
}

impl CommitProof {
    pub(crate) fn sign(authority_signature: &[u8], planner_key: &SecretKey) -> Self {
        let message = [SIGNATURE_CONTEXT, authority_signature].concat();
        let signature = xed25519::PrivateKey(planner_key.to_bytes()).sign(&message, rand::rng());
        Self { planner_key: planner_key.to_public_key(), signature }
    }

    /// Returns whether a planner of `network` that is not removed signed `authority_signature`.
    pub(crate) fn is_valid(&self, network: &Network, authority_signature: &[u8]) -> bool {
        let message = [SIGNATURE_CONTEXT, authority_signature].concat();
        let mut members =
            network.planners.iter().filter(|planner| planner.state != AdminState::Removed);
        members.any(|planner| planner.public_key == self.planner_key)
            && xed25519::PublicKey(self.planner_key.0).verify(&message, &self.signature).is_ok()
    }
}
