//! Counts the users of each sender session, so that the last one releases it.

use std::collections::{BTreeMap, HashMap};

use flatwire_flow::api::RequestId;
use flatwire_model::FlowId;

/// The references to the flows of one name.
#[derive(Default)]
struct Entry {
    /// An open without a result may be starting or continuing the session of any of them.
    pending_open_count: usize,
    sender_counts: BTreeMap<FlowId, usize>,
}

/// A reference exists from the completion of an open, before its `FlowSender` is created.
#[derive(Default)]
pub(crate) struct SessionReferences {
    entries: HashMap<String, Entry>,
    pending_opens: HashMap<RequestId, String>,
    unreferenced_flows: Vec<FlowId>,
}

impl SessionReferences {
    pub(crate) fn start_open(&mut self, request: RequestId, name: &str) {
        self.pending_opens.insert(request, name.to_owned());
        self.update_entry(name, |entry| entry.pending_open_count += 1);
    }

    /// Converts `request`, if it was started here, to a reference to `opened_flow`.
    pub(crate) fn complete_open(&mut self, request: RequestId, opened_flow: Option<FlowId>) {
        let Some(name) = self.pending_opens.remove(&request) else { return };
        self.update_entry(&name, |entry| {
            entry.pending_open_count -= 1;
            if let Some(flow) = opened_flow {
                *entry.sender_counts.entry(flow).or_default() += 1;
            }
        });
    }

    pub(crate) fn is_pending_open(&self, request: RequestId) -> bool {
        self.pending_opens.contains_key(&request)
    }

    pub(crate) fn add_reference(&mut self, name: &str, flow: FlowId) {
        self.update_entry(name, |entry| *entry.sender_counts.entry(flow).or_default() += 1);
    }

    pub(crate) fn remove_reference(&mut self, name: &str, flow: FlowId) {
        self.update_entry(name, |entry| {
            entry.sender_counts.entry(flow).and_modify(|count| *count -= 1);
        });
    }

    /// Returns the next flow whose session must be released.
    pub(crate) fn pop_unreferenced_flow(&mut self) -> Option<FlowId> {
        self.unreferenced_flows.pop()
    }

    fn update_entry(&mut self, name: &str, change: impl FnOnce(&mut Entry)) {
        let entry = self.entries.entry(name.to_owned()).or_default();
        change(entry);
        if entry.pending_open_count == 0 {
            let unreferenced = entry.sender_counts.extract_if(.., |_, count| *count == 0);
            self.unreferenced_flows.extend(unreferenced.map(|(flow, _)| flow));
            if entry.sender_counts.is_empty() {
                self.entries.remove(name);
            }
        }
    }
}
