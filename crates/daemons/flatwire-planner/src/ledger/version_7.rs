//! The ledger image of stored format version 7, and its conversion. That format has the current
//! encoding of everything but networks.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::version_3::Network;
use flatwire_model::{FlowId, RelayId};
use serde::Deserialize;

use super::adoption::AdoptionState;
use super::image::VersionEffects;
use super::names::NamesImage;
use super::{FlowRecord, Registration};

/// The update of formats 2 to 7, whose networks have type `N`.
#[derive(Deserialize)]
pub(super) struct NetworkUpdate<N> {
    upload: Vec<u8>,
    version: u64,
    archive: Option<Arc<[u8]>>,
    target: Option<N>,
}

impl<N: Into<flatwire_model::Network>> From<NetworkUpdate<N>> for super::NetworkUpdate {
    fn from(NetworkUpdate { upload, version, archive, target }: NetworkUpdate<N>) -> Self {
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
    names: NamesImage,
    flows: Vec<FlowRecord>,
    network_update: NetworkUpdate<Network>,
    adoption: AdoptionState,
    reread_sequences: BTreeMap<RelayId, u64>,
    unverified_relays: BTreeMap<RelayId, u64>,
    version_effects: VersionEffects,
}

impl From<LedgerImage> for super::LedgerImage {
    fn from(old: LedgerImage) -> Self {
        Self {
            network: Arc::new(old.network.into()),
            next_flow: old.next_flow,
            clock_ms: old.clock_ms,
            registrations: old.registrations,
            names: old.names,
            flows: old.flows,
            network_update: old.network_update.into(),
            adoption: old.adoption,
            reread_sequences: old.reread_sequences,
            unverified_relays: old.unverified_relays,
            version_effects: old.version_effects,
            claims: BTreeMap::new(),
        }
    }
}
