//! The ledger image of stored format version 6, and its conversion. That format has the current
//! encoding of batches. The images of versions 2 to 5 are prefixes of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_control::messages::{decode, encode};
use flatwire_model::version_2::Network;
use flatwire_model::{FlowId, RelayId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::adoption::AdoptionState;
use super::image::VersionEffects;
use super::names::{NameWrite, NamesImage};
use super::version_7::NetworkUpdate;
use super::{FlowKey, FlowRecord, Registration};

/// A closed flow. With an empty name, `flow` is a request epoch of the endpoint.
#[derive(Deserialize)]
pub(super) struct Tombstone {
    pub key: FlowKey,
    pub flow: FlowId,
    pub clock_ms: u64,
    pub close_id: Option<u64>,
}

/// Drops the request epochs. They cancelled requests that were held by relays, which an upgrade restarts.
pub(super) fn convert_names(
    tombstones: Vec<Tombstone>,
    open_ids: Vec<(FlowId, u64)>,
) -> NamesImage {
    let closes = tombstones.into_iter().filter(|tombstone| !tombstone.key.1.is_empty());
    let writes = closes.map(|Tombstone { key, flow, clock_ms, close_id }| {
        let revision = if flow.is_circuit() { 0 } else { flow.0 };
        NameWrite { key, revision, clock_ms, closed_flow: Some(flow), close_id }
    });
    NamesImage { floors: BTreeMap::new(), writes: writes.collect(), open_ids }
}

/// The fields that format version 3 adds.
#[derive(Default, Serialize, Deserialize)]
struct ImageExtension {
    adoption: AdoptionState,
    open_requests: Vec<(FlowId, u64)>,
    reread_sequences: BTreeMap<RelayId, u64>,
}

#[derive(Deserialize)]
pub(crate) struct LedgerImage {
    network: Network,
    next_flow: FlowId,
    clock_ms: u64,
    registrations: BTreeMap<RelayId, Registration>,
    tombstones: Vec<Tombstone>,
    flows: Vec<FlowRecord>,
    network_update: NetworkUpdate<Network>,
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
            names: convert_names(old.tombstones, old.extension.open_requests),
            flows: old.flows,
            network_update: old.network_update.into(),
            adoption: old.extension.adoption,
            reread_sequences: old.extension.reread_sequences,
            unverified_relays: old.unverified_relays,
            version_effects: old.version_effects,
            claims: BTreeMap::new(),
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
