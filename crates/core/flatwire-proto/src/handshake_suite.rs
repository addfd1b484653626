//! The link protocols, and the pre-shared keys, with which a relay may establish a session.
//!
//! | Cluster version | Noise protocol | Prologue |
//! |---|---|---|
//! | 1 | `Noise_KK_25519_AESGCM_SHA256` | `flatwire link v8 <link index>` |
//! | 2 | `Noise_KKpsk0_25519_AESGCM_SHA256`; a link without a pre-shared key uses zeros | `flatwire link v9 <link index>` |
//! | 3 | The same | `flatwire link v10 <link index>` |
//! | 4 | The same | `flatwire link v11 <link index>` |
//! | 5 | The same | `flatwire link v12 <link index>` |
//!
//! A neighbor may run an earlier or later network version, and needs the link to fetch or pass that on.
//! So a relay accepts every suite that is at least as strong as the one that its own version requires. No
//! message names its suite: the responder tries each, and the initiator changes it while it gets no answer.

use flatwire_crypto::{HandshakeContext, SymmetricKey};
use flatwire_model::{ClusterVersion, DirectedLinkId, LinkId, Network, PreSharedKeyId};
use serde::{Deserialize, Serialize};

/// The parameters of a handshake, without the secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuiteId {
    /// Selects the link protocol.
    pub cluster_version: ClusterVersion,
    /// The pre-shared key, if the handshake has one.
    pub pre_shared_key: Option<PreSharedKeyId>,
}

impl SuiteId {
    /// Returns the suite that `network` requires of the link of `direction`.
    pub(crate) fn from_network(network: &Network, direction: DirectedLinkId) -> Self {
        let pre_shared_key = network.get_link(direction).pre_shared_key;
        Self { cluster_version: network.cluster_version, pre_shared_key }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct HandshakeSuite {
    pub id: SuiteId,
    prologue: String,
    pre_shared_key: Option<SymmetricKey>,
}

impl HandshakeSuite {
    /// Lists the suites of `link` that satisfy `required`, which comes first if `keys` has its key.
    pub(crate) fn list_acceptable(
        link: LinkId,
        required: SuiteId,
        keys: &[SymmetricKey],
    ) -> Vec<Self> {
        let no_key = required.pre_shared_key.is_none().then_some(None);
        let keys = no_key.into_iter().chain(keys.iter().map(Some));
        let versions = required.cluster_version.iter_to_latest();
        let suites = keys.flat_map(|key| {
            versions.clone().filter_map(move |version| Self::new(link, version, key))
        });
        let mut suites = Vec::from_iter(suites);
        suites.sort_by_key(|suite| suite.id != required);
        suites
    }

    /// Returns `None` if `cluster_version` takes no `key`.
    fn new(
        link: LinkId,
        cluster_version: ClusterVersion,
        key: Option<&SymmetricKey>,
    ) -> Option<Self> {
        let id =
            SuiteId { cluster_version, pre_shared_key: key.map(SymmetricKey::to_pre_shared_id) };
        let pre_shared_key = match (cluster_version, key) {
            (ClusterVersion::V1, Some(_)) => return None,
            (ClusterVersion::V1, None) => None,
            (_, key) => Some(key.cloned().unwrap_or(SymmetricKey::from_bytes([0; 32]))),
        };
        Some(Self { id, prologue: format_label(link, cluster_version), pre_shared_key })
    }

    pub(crate) fn to_context(&self) -> HandshakeContext<'_> {
        HandshakeContext {
            prologue: self.prologue.as_bytes(),
            pre_shared_key: self.pre_shared_key.as_ref(),
        }
    }
}

/// Returns the label of the key that seals handshake cells. It is the same for all suites, since each such
/// key costs the pacer one decryption for each cell that is not authentic.
pub(crate) fn format_handshake_cell_label(link: LinkId) -> String {
    format_label(link, ClusterVersion::V1)
}

fn format_label(link: LinkId, version: ClusterVersion) -> String {
    format!("flatwire link v{} {link}", version.0 + 7)
}
