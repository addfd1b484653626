//! Authenticates the ledger versions that relays report to a rollback check, so that none can invent one.

use std::collections::BTreeMap;
use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use flatwire_control::messages::{LedgerVersion, VersionProof, encode};
use flatwire_crypto::{PrivateKey, SymmetricKey};
use flatwire_model::{Network, PlannerId};
use parking_lot::Mutex;

use super::list_members;

const KEY_LABEL: &[u8] = b"flatwire ledger version";

struct Keys {
    private_key: PrivateKey,
    shared_keys: BTreeMap<PlannerId, SymmetricKey>,
    /// All requests between two log entries carry the same proof.
    last_proof: Option<(LedgerVersion, VersionProof)>,
}

/// The key that this planner shares with each planner, itself included. Clones share them.
#[derive(Clone)]
pub(crate) struct VersionKeys {
    id: PlannerId,
    keys: Arc<Mutex<Keys>>,
}

fn compute_tag(key: &SymmetricKey, version: LedgerVersion) -> [u8; 4] {
    let digest = key.derive_key(&encode(&version));
    std::array::from_fn(|index| digest.as_bytes()[index])
}

impl VersionKeys {
    pub(crate) fn new(id: PlannerId, network: &Network, private_key: PrivateKey) -> Self {
        let keys = Keys { private_key, shared_keys: BTreeMap::new(), last_proof: None };
        let version_keys = Self { id, keys: Arc::new(Mutex::new(keys)) };
        version_keys.set_network(network, None);
        version_keys
    }

    /// Derives the keys of `network`. `private_key` is this planner's in it, if that has changed.
    pub(crate) fn set_network(&self, network: &Network, private_key: Option<PrivateKey>) {
        let mut keys = self.keys.lock();
        let private_key = private_key.unwrap_or_else(|| keys.private_key.clone());
        let shared_keys = BTreeMap::from_iter(list_members(network).into_iter().map(|id| {
            let public_key = &network.planners[id.to_index()].public_key;
            (id, private_key.derive_shared_key(public_key, KEY_LABEL))
        }));
        *keys = Keys { private_key, shared_keys, last_proof: None };
    }

    /// Attests that `version` is committed.
    pub(crate) fn create_proof(&self, version: LedgerVersion) -> VersionProof {
        let Keys { shared_keys, last_proof, .. } = &mut *self.keys.lock();
        last_proof.take_if(|(last_version, _)| *last_version != version);
        let (_, proof) = last_proof.get_or_insert_with(|| {
            let tags = shared_keys.iter().map(|(&id, key)| (id, compute_tag(key, version)));
            (version, VersionProof { leader: self.id, tags: tags.collect() })
        });
        proof.clone()
    }

    /// Returns whether a planner has created `proof` for `version`.
    pub(super) fn verify_proof(&self, version: LedgerVersion, proof: &VersionProof) -> bool {
        let own_tag = proof.tags.iter().find(|(id, _)| *id == self.id);
        own_tag.zip(self.keys.lock().shared_keys.get(&proof.leader)).is_some_and(
            |((_, tag), key)| verify_slices_are_equal(tag, &compute_tag(key, version)).is_ok(),
        )
    }
}
