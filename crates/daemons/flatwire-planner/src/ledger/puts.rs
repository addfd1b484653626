//! The ledger's side of a put: the state that decides it, and the commit of its write.

use std::sync::Arc;

use flatwire_model::{EndpointId, FlowChange, FlowId, FlowPut, Grant};
use serde::{Deserialize, Serialize};

use super::decision::NameState;
use super::names::NameWrite;
use super::{FlowKey, LedgerState, Rejection, Reservation};

/// One compare-and-swap of a flow name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FlowWrite {
    pub key: FlowKey,
    /// The write is obsolete if the name has a later revision.
    pub expected_revision: u64,
    /// The name's next revision, which is also the identifier of `grant`.
    pub revision: u64,
    pub request_id: u64,
    /// The write is obsolete unless this flow is open.
    pub closed_flow: Option<FlowId>,
    pub grant: Option<Arc<Grant>>,
}

/// Returns the least revision of any name in `epoch`. The entries that an earlier epoch has lost may have
/// cancelled a put, so all puts from then are stale.
fn get_epoch_floor(epoch: u32) -> u64 {
    crate::epoch::to_first_flow(epoch).saturating_sub(1)
}

impl LedgerState {
    /// Returns the latest revision of any name.
    pub(crate) fn get_last_revision(&self, epoch: u32) -> u64 {
        (self.next_flow.0 - 1).max(self.names.last_revision).max(get_epoch_floor(epoch))
    }

    /// Returns the least revision of the names of `source`.
    pub(crate) fn get_revision_floor(&self, source: EndpointId, epoch: u32) -> u64 {
        self.names.get_floor(source).max(get_epoch_floor(epoch))
    }

    /// Returns the revision of the latest retained close, replace, refusal or no-op of `key`, or 0.
    pub(crate) fn get_written_revision(&self, key: &FlowKey) -> u64 {
        self.names.get_written_revision(key)
    }

    fn get_name_revision(&self, key: &FlowKey, epoch: u32) -> u64 {
        let open_revision = self.open_flows.get(key).map_or(0, |flow| flow.0);
        let floor = self.get_revision_floor(key.0, epoch);
        self.names.get_written_revision(key).max(open_revision).max(floor)
    }

    /// Returns the state on which `put` of `key` is decided.
    pub(crate) fn read_name(&self, key: &FlowKey, put: &FlowPut, epoch: u32) -> NameState {
        let (spec, open_grants) =
            (put.change.get_spec(), || self.iter_open_flows(key).map(|record| &record.grant));
        // Of equal flows, the oldest has the sender, since opening a later circuit would have closed it.
        let equal_flow = open_grants().filter(|grant| Some(&grant.spec) == spec).last();
        let open_grant = match put.change {
            FlowChange::Close(Some(flow)) => open_grants().find(|grant| grant.flow == flow),
            _ => equal_flow.or_else(|| open_grants().next()),
        };
        NameState {
            revision: self.get_name_revision(key, epoch),
            open_flow: open_grant.map(|grant| grant.flow),
            has_requested_spec: equal_flow.is_some(),
            written_flow: put
                .request_id
                .and_then(|id| self.names.find_written_flow(id, spec.is_none())),
        }
    }

    /// Raises the revision of `key`, and changes no flow.
    pub(super) fn touch_name(&mut self, key: FlowKey, revision: u64) {
        let clock_ms = self.clock_ms;
        self.names.insert_write(NameWrite {
            key,
            revision,
            clock_ms,
            closed_flow: None,
            close_id: None,
        });
    }

    /// Books the new flow beside the old one, and closes that only if the booking succeeds.
    pub(super) fn apply_write(
        &mut self,
        write: &FlowWrite,
        epoch: u32,
        released: &mut Vec<Reservation>,
    ) -> Result<(), Rejection> {
        let FlowWrite { key, revision, request_id, closed_flow, .. } = write;
        let open_flows = Vec::from_iter(self.iter_open_flows(key).map(|record| record.grant.flow));
        if self.get_name_revision(key, epoch) > write.expected_revision
            || closed_flow.map_or(!open_flows.is_empty(), |flow| !open_flows.contains(&flow))
        {
            return Err(Rejection::Obsolete);
        }
        if let Some(grant) = &write.grant {
            // A refusal is an answer, so it also cancels the earlier attempts.
            self.book_flow(grant, *closed_flow)
                .inspect_err(|_| self.touch_name(key.clone(), *revision))?;
            self.names.insert_open_id(grant.flow, *request_id);
            self.activate_flow(grant.flow, closed_flow.is_some())?;
        }
        let close_id = write.grant.is_none().then_some(*request_id);
        closed_flow
            .map_or(Ok(()), |flow| self.close_at_revision(flow, *revision, close_id, released))
    }
}
