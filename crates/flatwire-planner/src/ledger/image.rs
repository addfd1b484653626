//! The serializable form of the ledger, used by snapshots and backups.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_admission::Purpose;
use flatwire_model::{FlowId, Network, Refusal, RelayId};
use serde::{Deserialize, Serialize};

use super::tombstones::Tombstone;
use super::{FlowPhase, FlowRecord, LedgerState, NetworkUpdate, Registration};

/// A [`LedgerState`] without the indices and link demand, which are derived from the rest.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LedgerImage {
    network: Arc<Network>,
    next_flow: FlowId,
    clock_ms: u64,
    registrations: BTreeMap<RelayId, Registration>,
    tombstones: Vec<Tombstone>,
    flows: Vec<FlowRecord>,
    network_update: NetworkUpdate,
}

impl LedgerImage {
    pub fn count_open_flows(&self) -> usize {
        self.flows.iter().filter(|record| record.phase != FlowPhase::Stopping).count()
    }
}

impl LedgerState {
    pub(crate) fn to_image(&self) -> LedgerImage {
        LedgerImage {
            network: self.get_network().clone(),
            next_flow: self.next_flow,
            clock_ms: self.clock_ms,
            registrations: self.registrations.clone(),
            tombstones: self.tombstones.iter().cloned().collect(),
            flows: self.flows.values().cloned().collect(),
            network_update: self.network_update.clone(),
        }
    }

    /// Books every route of `image` again, and fails if a link does not have room for them.
    pub(crate) fn from_image(image: LedgerImage) -> Result<Self, Refusal> {
        let mut state = Self {
            next_flow: image.next_flow,
            clock_ms: image.clock_ms,
            registrations: image.registrations,
            network_update: image.network_update,
            ..Self::new(image.network)
        };
        image.tombstones.into_iter().for_each(|tombstone| state.tombstones.insert(tombstone));
        for record in image.flows {
            let routes = record.iter_booked_routes();
            state.links.book_routes(&record.grant.spec, routes, Purpose::Restoration)?;
            state.insert_record(record);
        }
        Ok(state)
    }
}
