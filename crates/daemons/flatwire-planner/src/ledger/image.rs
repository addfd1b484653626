//! The serializable form of the ledger, used by snapshots and backups.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::{FlowId, Network, Refusal, RelayId, since_4};
use serde::{Deserialize, Serialize};

use super::adoption::AdoptionState;
use super::claims::Claims;
use super::names::{Names, NamesImage};
use super::{FlowPhase, FlowRecord, LedgerState, NetworkUpdate, Registration};

/// A [`LedgerState`] without the indices and link demand, which are derived from the rest.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LedgerImage {
    pub(super) network: Arc<Network>,
    pub(super) next_flow: FlowId,
    pub(super) clock_ms: u64,
    pub(super) registrations: BTreeMap<RelayId, Registration>,
    pub(super) names: NamesImage,
    pub(super) flows: Vec<FlowRecord>,
    pub(super) network_update: NetworkUpdate,
    pub(super) adoption: AdoptionState,
    pub(super) reread_sequences: BTreeMap<RelayId, u64>,
    pub(super) unverified_relays: BTreeMap<RelayId, u64>,
    pub(super) version_effects: VersionEffects,
    #[serde(
        default,
        skip_serializing_if = "since_4::is_omitted",
        deserialize_with = "since_4::deserialize"
    )]
    pub(super) claims: Claims,
}

/// The fields of [`NetworkUpdate`] that `publish` reports, and that its own encoding omits.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct VersionEffects {
    closed_flows: Vec<String>,
    new_stub_relays: Vec<RelayId>,
}

impl LedgerImage {
    pub(crate) fn get_committed_network(&self) -> &Arc<Network> {
        self.network_update.target.as_ref().unwrap_or(&self.network)
    }

    pub(crate) fn count_open_flows(&self) -> usize {
        self.flows.iter().filter(|record| record.phase != FlowPhase::Stopping).count()
    }
}

impl LedgerState {
    pub(crate) fn to_image(&self) -> LedgerImage {
        self.capture_image()()
    }

    /// Returns a function that builds the image of the current state. Only that function copies the
    /// flows, so the caller can release its lock first.
    pub(crate) fn capture_image(&self) -> impl FnOnce() -> LedgerImage + use<> {
        let mut image = LedgerImage {
            network: self.get_network().clone(),
            next_flow: self.next_flow,
            clock_ms: self.clock_ms,
            registrations: self.registrations.clone(),
            names: NamesImage::default(),
            flows: Vec::new(),
            network_update: self.network_update.clone(),
            adoption: self.adoption.clone(),
            reread_sequences: self.reread_sequences.clone(),
            unverified_relays: self.unverified_relays.clone(),
            claims: self.claims.clone(),
            version_effects: VersionEffects {
                closed_flows: self.network_update.closed_flows.clone(),
                new_stub_relays: self.network_update.new_stub_relays.clone(),
            },
        };
        let (build_names, flows) = (self.names.capture_image(), self.flows.clone());
        move || {
            image.names = build_names();
            image.flows.extend(flows.iter_from(0).cloned());
            image
        }
    }

    /// Books every route of `image` again. Fails only if a route is malformed.
    pub(crate) fn from_image(image: LedgerImage) -> Result<Self, Refusal> {
        let VersionEffects { closed_flows, new_stub_relays } = image.version_effects;
        let mut state = Self {
            next_flow: image.next_flow,
            clock_ms: image.clock_ms,
            registrations: image.registrations,
            names: Names::from_image(image.names),
            network_update: NetworkUpdate { closed_flows, new_stub_relays, ..image.network_update },
            adoption: image.adoption,
            claims: image.claims,
            reread_sequences: image.reread_sequences,
            unverified_relays: image.unverified_relays,
            ..Self::new(image.network)
        };
        let is_stopping = |record: &&FlowRecord| record.phase == FlowPhase::Stopping;
        for record in image.flows.iter().filter(|record| !is_stopping(record)) {
            state.book_committed_routes(&record.grant, record.iter_booked_routes().collect())?;
        }
        // A restore closes the flows that do not fit, and their routes exceed the supply until then.
        for record in image.flows.iter().filter(is_stopping) {
            state.links.overbook_routes(&record.grant.spec, record.iter_booked_routes())?;
        }
        image.flows.into_iter().for_each(|record| state.insert_record(record));
        Ok(state)
    }
}
