//! The ledger image of stored format version 6, and its conversion. That format has the current
//! encoding of batches. The images of versions 2 to 5 are prefixes of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_control::messages::{decode, encode};
use flatwire_model::version_2::Network;
use flatwire_model::{FlowId, RelayId};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::image::{ImageExtension, VersionEffects};
use super::tombstones::Tombstone;
use super::{FlowRecord, Registration};

#[derive(Deserialize)]
struct NetworkUpdate {
    upload: Vec<u8>,
    version: u64,
    archive: Option<Arc<[u8]>>,
    target: Option<Network>,
}

impl From<NetworkUpdate> for super::NetworkUpdate {
    fn from(NetworkUpdate { upload, version, archive, target }: NetworkUpdate) -> Self {
        let target = target.map(|target| Arc::new(target.into()));
        Self { upload, version, archive, target, ..Self::default() }
    }
}

#[derive(Deserialize)]
pub(crate) struct LedgerImage {
    network: Network,
    next_flow: FlowId,
    clock_ms: u64,
    registrations: BTreeMap<RelayId, Registration>,
    tombstones: Vec<Tombstone>,
    flows: Vec<FlowRecord>,
    network_update: NetworkUpdate,
    extension: ImageExtension,
    unverified_relays: BTreeMap<RelayId, u64>,
    /// The restored flows that awaited a check of `max_flows`. They stay open.
    _uncounted_flows: BTreeSet<FlowId>,
    version_effects: VersionEffects,
}

impl From<LedgerImage> for super::LedgerImage {
    fn from(old: LedgerImage) -> Self {
        Self {
            network: Arc::new(old.network.into()),
            next_flow: old.next_flow,
            clock_ms: old.clock_ms,
            registrations: old.registrations,
            tombstones: old.tombstones,
            flows: old.flows,
            network_update: old.network_update.into(),
            extension: old.extension,
            unverified_relays: old.unverified_relays,
            version_effects: old.version_effects,
        }
    }
}

/// Decodes a value whose last field is a [`LedgerImage`], which `bytes` has in a `format_version` of 2 to 6.
pub(crate) fn decode_with_image<T: DeserializeOwned>(
    format_version: u32,
    bytes: &[u8],
) -> Option<T> {
    // The initial values of the fields that versions 3 to 6 have added.
    let added_fields = [
        encode(&ImageExtension::default()),
        encode(&BTreeMap::<RelayId, u64>::new()),
        encode(&BTreeSet::<FlowId>::new()),
        encode(&VersionEffects::default()),
    ];
    decode(&[bytes, &added_fields.get(format_version as usize - 2..)?.concat()].concat())
}
