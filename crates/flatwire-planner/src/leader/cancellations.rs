//! A close that finds no flow cancels every earlier request for its name, from any process.
//!
//! The ledger does so by advancing the endpoint's request epoch, which makes all of the endpoint's
//! requests stale. The leader exempts the other names, so a stream of such closes starves no open.

use std::collections::HashMap;

use flatwire_model::EndpointId;

use crate::ledger::FlowKey;

/// Exceeds the increments that a client can make without reaching a planner.
const EPOCH_INCREMENT: u64 = 1 << 32;
const MAX_NAME_COUNT: usize = 65_536;

/// The maps are never iterated. Clearing both only makes more requests stale.
#[derive(Default)]
pub(super) struct Cancellations {
    /// The epoch that each endpoint would have without this leader's cancellations.
    endpoint_epochs: HashMap<EndpointId, u64>,
    name_epochs: HashMap<FlowKey, u64>,
}

impl Cancellations {
    /// Returns the request epoch whose commit cancels the requests for `key`.
    pub fn cancel_name(&mut self, key: &FlowKey, ledger_epoch: u64) -> u64 {
        if self.name_epochs.len() >= MAX_NAME_COUNT {
            *self = Self::default();
        }
        let epoch = ledger_epoch.saturating_add(EPOCH_INCREMENT);
        self.endpoint_epochs.entry(key.0).or_insert(ledger_epoch);
        self.name_epochs.insert(key.clone(), epoch);
        epoch
    }

    /// Records that a client of `source` uses `epoch`. Returns whether none has used a higher one.
    pub fn observe_epoch(&mut self, source: EndpointId, epoch: u64, ledger_epoch: u64) -> bool {
        let Some(highest) = self.endpoint_epochs.get_mut(&source) else {
            return epoch >= ledger_epoch;
        };
        *highest = epoch.max(*highest);
        epoch == *highest
    }

    pub fn is_cancelled(&self, key: &FlowKey, epoch: u64) -> bool {
        self.name_epochs.get(key).is_some_and(|minimum| epoch < *minimum)
    }
}
