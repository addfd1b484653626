//! The request that created each open or recently closed flow.

use std::collections::HashMap;

use flatwire_model::FlowId;

use super::PagedMap;

#[derive(Debug, Default)]
pub(super) struct OpenRequests {
    /// The flow and its `open_id`, by flow.
    pub entries: PagedMap<(FlowId, u64)>,
    flows: HashMap<u64, FlowId>,
}

impl OpenRequests {
    pub(crate) fn insert(&mut self, flow: FlowId, open_id: Option<u64>) {
        if let Some(open_id) = open_id {
            self.entries.insert(flow.0, (flow, open_id));
            self.flows.insert(open_id, flow);
        }
    }

    pub(crate) fn remove(&mut self, flow: FlowId) {
        if let Some((_, open_id)) = self.entries.remove(flow.0) {
            self.flows.remove(&open_id);
        }
    }

    pub(crate) fn get_open_id(&self, flow: FlowId) -> Option<u64> {
        self.entries.get(flow.0).map(|&(_, open_id)| open_id)
    }

    pub(crate) fn find_flow(&self, open_id: u64) -> Option<FlowId> {
        self.flows.get(&open_id).copied()
    }
}
