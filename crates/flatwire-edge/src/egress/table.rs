//! The flows that end at this relay, indexed for the message path.
//!
//! A burst touches thousands of flows once each, so cache misses dominate. The maps are therefore
//! hashed, and an entry holds what a fragment needs inline. No behavior depends on their order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_model::{EndpointId, FlowId, Grant, RelayId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::message::EgressMessage;
use crate::envelope::FlowHint;

/// Destination, flow and sequence number.
pub(super) type MessageKey = (EndpointId, FlowId, u64);

/// A route that ends here.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Source {
    pub leg_index: u8,
    pub ingress: RelayId,
    pub destination: EndpointId,
}

pub(super) struct EgressFlow {
    pub grant: Arc<Grant>,
    pub bound_ns: u64,
    pub max_message_bytes: usize,
    /// The routes of this and earlier versions. Empty once the flow is deleted, after which the
    /// entry remains only as the duplicate filter of its last messages.
    pub sources: SmallVec<[Source; 2]>,
    /// By destination and sequence number. Ingress policing and the retention time limit their count.
    pub messages: BTreeMap<(EndpointId, u64), Box<EgressMessage>>,
    /// Set once the flow is removed: the time until which it is kept for messages in flight.
    pub deletion_ns: Option<u64>,
}

#[derive(Default)]
pub(super) struct FlowTable {
    flows: FxHashMap<FlowId, EgressFlow>,
    hints: FxHashMap<FlowHint, SmallVec<[FlowId; 1]>>,
    destinations: BTreeSet<(EndpointId, FlowId)>,
}

impl FlowTable {
    pub fn add_source(&mut self, grant: &Arc<Grant>, source: Source) {
        let flow = self.flows.entry(grant.flow).or_insert_with(|| EgressFlow {
            grant: grant.clone(),
            bound_ns: grant.bound_ns,
            max_message_bytes: grant.spec.max_message_bytes as usize,
            sources: SmallVec::new(),
            messages: BTreeMap::new(),
            deletion_ns: None,
        });
        (flow.grant, flow.deletion_ns) = (grant.clone(), None);
        if flow.sources.is_empty() {
            self.hints.entry(grant.flow.into()).or_default().push(grant.flow);
        }
        if !flow.sources.contains(&source) {
            flow.sources.push(source);
            self.destinations.insert((source.destination, grant.flow));
        }
    }

    /// Returns the flow unless it is deleted.
    pub fn get_flow_mut(&mut self, id: FlowId) -> Option<&mut EgressFlow> {
        self.flows.get_mut(&id).filter(|flow| !flow.sources.is_empty())
    }

    pub fn count_flows(&self) -> usize {
        self.flows.values().filter(|flow| flow.deletion_ns.is_none()).count()
    }

    pub fn iter_hinted_flows(&self, hint: FlowHint) -> impl Iterator<Item = (FlowId, &EgressFlow)> {
        self.hints.get(&hint).into_iter().flatten().map(|id| (*id, &self.flows[id]))
    }

    /// Lists the messages for `destination` that arrived during `session`, in increasing order.
    pub fn list_messages(&self, destination: EndpointId, session: u64) -> Vec<MessageKey> {
        let flows =
            self.destinations.range((destination, FlowId(0))..=(destination, FlowId(u64::MAX)));
        let iter_keys = |&(_, id): &(EndpointId, FlowId)| {
            let messages =
                self.flows[&id].messages.range((destination, 0)..=(destination, u64::MAX));
            messages
                .filter(move |(_, message)| message.receiver_session == Some(session))
                .map(move |(&(_, sequence), _)| (destination, id, sequence))
        };
        flows.flat_map(iter_keys).collect()
    }

    /// Deletes the flow if that is due, and returns its sources.
    pub fn delete_flow(&mut self, now_ns: u64, id: FlowId) -> Option<SmallVec<[Source; 2]>> {
        let flow = self.get_flow_mut(id)?;
        flow.deletion_ns.filter(|&deletion_ns| deletion_ns <= now_ns)?;
        let sources = std::mem::take(&mut flow.sources);
        for source in &sources {
            self.destinations.remove(&(source.destination, id));
        }
        let mut hinted = self.hints.remove(&id.into()).unwrap_or_default();
        hinted.retain(|other| *other != id);
        self.hints.extend((!hinted.is_empty()).then_some((id.into(), hinted)));
        self.free_unused_memory(id);
        Some(sources)
    }

    pub fn delete_message(&mut self, (destination, id, sequence): MessageKey) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.messages.remove(&(destination, sequence));
            self.free_unused_memory(id);
        }
    }

    fn free_unused_memory(&mut self, id: FlowId) {
        match self.flows.get_mut(&id).filter(|flow| flow.messages.is_empty()) {
            Some(flow) if flow.sources.is_empty() => drop(self.flows.remove(&id)),
            // An emptied B-tree keeps its root node.
            Some(flow) => flow.messages = BTreeMap::new(),
            None => {}
        }
    }
}
