//! Takes over the network version and the routes that relays got from entries which the ledger has lost.

use std::collections::BTreeSet;

use flatwire_admission::check_bound;
use flatwire_model::{FlowId, Grant, Leg};
use serde::{Deserialize, Serialize};

use super::{FlowPhase, LedgerState, Rejection, Reservation};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AdoptionState {
    /// See [`flatwire_config::CommitProof::get_rank`].
    pub network_rank: u64,
    /// Whether an operator has published a version since the ledger was created or restored.
    pub has_published: bool,
    /// The flows whose routes in the ledger do not fit an adopted version. They may run on others.
    pub untested_flows: BTreeSet<FlowId>,
}

impl AdoptionState {
    pub(crate) fn raise_rank(&mut self, rank: u64) {
        self.network_rank = self.network_rank.max(rank);
    }

    /// Makes a version that was published in `epoch` replace any from earlier epochs.
    pub(super) fn record_publication(&mut self, epoch: u32) {
        self.raise_rank(epoch.into());
        self.has_published = true;
    }
}

impl LedgerState {
    /// The proposer has verified the signer, since the authorities may have changed in the lost entries.
    pub(super) fn adopt_committed_network(
        &mut self,
        rank: u64,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        // A flow that failed this release's admission test before the adoption stays booked.
        let exempt_flows = self.list_inadmissible_flows();
        self.stage_accepted_network(released)?;
        self.apply_circuits(&[], released);
        let inadmissible_flows = self.list_inadmissible_flows();
        self.adoption.untested_flows.extend(inadmissible_flows.difference(&exempt_flows));
        self.adoption.raise_rank(rank);
        Ok(())
    }

    /// Lists the online flows that exceed their bound, or use a link whose demand exceeds its supply.
    fn list_inadmissible_flows(&self) -> BTreeSet<FlowId> {
        let records = self.iter_flows().filter(|record| {
            record.phase != FlowPhase::Stopping
                && !record.standing.is_circuit
                && (check_bound(self.get_network(), &record.grant).is_err()
                    || self.links.check_supply(record.grant.iter_routes()).is_err())
        });
        records.map(|record| record.grant.flow).collect()
    }

    /// Returns whether an adopted version already breaks the bound of `grant`. The flow had left these
    /// routes, or that version would have been refused, so they say nothing about a later one.
    pub(super) fn has_outdated_routes(&self, grant: &Grant) -> bool {
        self.adoption.untested_flows.contains(&grant.flow)
            && check_bound(self.get_network(), grant).is_err()
    }

    pub(super) fn recover_flow(
        &mut self,
        flow: FlowId,
        version: u32,
        legs: &[Leg],
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        self.adoption.untested_flows.remove(&flow);
        let grant = &self.get_flow(flow).ok_or(Rejection::Obsolete)?.grant;
        if grant.legs == legs {
            return Ok(());
        }
        self.reroute_flow(flow, grant.version, legs, Some(version), false, released)
    }
}
