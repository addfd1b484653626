//! The statements with which a node follows a change of the signing authority that it has missed.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use flatwire_model::{Network, PublicKey};
use serde::{Deserialize, Serialize};

use crate::Signer;

/// The `authority_keys` of the last version that `signer` has signed, with a signature of their own.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Delegation {
    pub signer: PublicKey,
    version: u64,
    authority_keys: Vec<PublicKey>,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

fn encode_message(version: u64, authority_keys: &[PublicKey]) -> Vec<u8> {
    postcard::to_vec(&("flatwire delegation 1", version, authority_keys))
        .expect("keys are serializable")
}

impl Delegation {
    /// Returns `None` if no other key than `authority_key` may sign the successor of `network`.
    pub(crate) fn sign(
        network: &Network,
        authority_key: &dyn Signer,
    ) -> Result<Option<Self>, String> {
        let (signer, version) = (authority_key.get_public_key(), network.version);
        if network.authority_keys.iter().all(|key| *key == signer) {
            return Ok(None);
        }
        let authority_keys = network.authority_keys.clone();
        let signature = authority_key.sign_message(&encode_message(version, &authority_keys))?;
        Ok(Some(Self { signer, version, authority_keys, signature }))
    }

    fn has_valid_signature(&self) -> bool {
        let message = encode_message(self.version, &self.authority_keys);
        UnparsedPublicKey::new(&ED25519, self.signer.0).verify(&message, &self.signature).is_ok()
    }
}

/// Returns the authorities to which `delegations`, in their order, lead from those of `known`. A
/// delegation up to the version of `known` does not count, since that version may have revoked its keys.
pub(crate) fn follow_delegations<'a>(
    known: &'a Network,
    delegations: &'a [Delegation],
) -> &'a [PublicKey] {
    let later = delegations.iter().filter(|delegation| delegation.version > known.version);
    later.fold(&known.authority_keys, |keys, delegation| {
        let is_valid = keys.contains(&delegation.signer) && delegation.has_valid_signature();
        if is_valid { &delegation.authority_keys } else { keys }
    })
}
