//! Distinguishes network versions. A number alone does not: a refusal or a restore assigns it again.

use serde::{Deserialize, Serialize};

/// Identifies the network version that a relay runs. Every committed version is greater than any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NetworkIdentity {
    /// The rank of its commit proof, or `None` while the relay has no proof.
    pub commit_rank: Option<u64>,
    /// The number of the version.
    pub version: u64,
    /// The SHA-256 of the signed content.
    #[serde(with = "hex")]
    pub digest: [u8; 32],
}

impl NetworkIdentity {
    /// Returns the identity of a version of which a relay states only the number.
    pub fn from_number(version: u64) -> Self {
        Self { version, ..Self::default() }
    }

    /// Returns whether the relay has stated only the number, and so not whether it has a proof.
    pub fn is_number_only(self) -> bool {
        self.digest == [0; 32]
    }

    /// Returns whether a client of the relay may leave `current` for this version. It never leaves a
    /// committed version for one without a proof, which the planners may have refused.
    pub fn may_replace(self, current: Option<Self>) -> bool {
        let lacks_proof = self.commit_rank.is_none() && !self.is_number_only();
        current.is_none_or(|current| {
            self != current && (!lacks_proof || current.commit_rank.is_none())
        })
    }
}
