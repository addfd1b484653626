//! The flows that end at this relay, indexed for the message path.
//!
//! A burst touches thousands of flows once each, so cache misses dominate. One hash lookup therefore
//! leads to an entry that holds what a fragment needs inline. No behavior depends on hash order.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use flatwire_flow::prefetch_entries;
use flatwire_model::{EndpointId, FlowClass, FlowId, Grant, Network, RelayId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::copy_state::CopyStates;
use super::finished::FinishedMessages;
use super::inline_map::InlineMap;
use super::message::EgressMessage;
use crate::age_error::compute_age_error_ns;
use crate::envelope::FlowHint;
use crate::identity::{FlowIdentity, is_same_flow};
use crate::{FlowLatency, WaitLimit};

/// Destination, flow and sequence number.
pub(super) type MessageKey = (EndpointId, FlowId, u64);

/// A route that ends here, or the spare copies of its partner route.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Source {
    pub leg_index: u8,
    pub ingress: RelayId,
    pub destination: EndpointId,
    pub is_booked: bool,
}

pub(super) struct EgressFlow {
    pub id: FlowId,
    pub identity: FlowIdentity,
    /// The latest version.
    pub grant: Arc<Grant>,
    pub class: FlowClass,
    pub bound_ns: u64,
    wait_limit: WaitLimit,
    pub max_message_bytes: usize,
    /// The routes of this and earlier versions. Empty once the flow is deleted, after which the
    /// entry remains only as the duplicate filter of its last messages.
    pub sources: SmallVec<[Source; 2]>,
    /// For each destination, the `start_count` of the last subscription that got the flow's description.
    pub announcements: SmallVec<[(EndpointId, u64); 1]>,
    /// By destination and sequence number. Ingress policing and the bound limit their count.
    pub messages: InlineMap<(EndpointId, u64), EgressMessage>,
    pub finished: FinishedMessages,
    pub copy_states: CopyStates,
    pub latency: FlowLatency,
    pub last_delivery_ns: u64,
    /// Set once the flow is removed: the time until which it is kept for messages in flight.
    pub deletion_ns: Option<u64>,
}

impl EgressFlow {
    fn new(network: &Network, grant: &Arc<Grant>) -> Self {
        Self {
            id: grant.flow,
            identity: FlowIdentity::from_grant(network, grant),
            grant: grant.clone(),
            class: grant.spec.class,
            bound_ns: grant.bound_ns,
            max_message_bytes: grant.spec.max_message_bytes as usize,
            wait_limit: WaitLimit::MAX,
            sources: SmallVec::new(),
            announcements: SmallVec::new(),
            messages: InlineMap::default(),
            finished: FinishedMessages::default(),
            copy_states: CopyStates::default(),
            latency: FlowLatency::default(),
            last_delivery_ns: 0,
            deletion_ns: None,
        }
    }
}

#[derive(Default)]
pub(super) struct FlowTable {
    flows: FxHashMap<FlowHint, SmallVec<[Box<EgressFlow>; 1]>>,
    /// For each hint, the shortest limit of a flow that has it. Unlike `flows`, this stays in the cache.
    wait_limits: Vec<WaitLimit>,
    destinations: BTreeSet<(EndpointId, FlowId)>,
    /// For each destination, the most by which a path of any flow so far overstates an age.
    age_errors_ns: FxHashMap<EndpointId, u64>,
}

impl FlowTable {
    pub(crate) fn get_age_error_ns(&self, destination: EndpointId) -> u64 {
        self.age_errors_ns.get(&destination).copied().unwrap_or(0)
    }

    pub(crate) fn add_source(
        &mut self,
        network: &Network,
        grant: &Arc<Grant>,
        source: Source,
        wait_limit: WaitLimit,
    ) {
        let error_ns = self.age_errors_ns.entry(source.destination).or_default();
        let leg = &grant.legs[usize::from(source.leg_index)];
        *error_ns = compute_age_error_ns(network, leg).max(*error_ns);
        let hinted = self.flows.entry(grant.flow.into()).or_default();
        let index = hinted.iter().position(|flow| flow.id == grant.flow).unwrap_or_else(|| {
            hinted.push(Box::new(EgressFlow::new(network, grant)));
            hinted.len() - 1
        });
        let flow = &mut hinted[index];
        if !is_same_flow(&flow.grant, grant) {
            for source in std::mem::replace(&mut **flow, EgressFlow::new(network, grant)).sources {
                self.destinations.remove(&(source.destination, grant.flow));
            }
        }
        (flow.grant, flow.deletion_ns, flow.wait_limit) = (grant.clone(), None, wait_limit);
        let is_same =
            |known: &&mut Source| Source { is_booked: source.is_booked, ..**known } == source;
        if let Some(known) = flow.sources.iter_mut().find(is_same) {
            known.is_booked |= source.is_booked;
        } else {
            flow.sources.push(source);
            self.destinations.insert((source.destination, grant.flow));
        }
        self.update_wait_limit(grant.flow.into());
    }

    /// Applies the endpoint names of `network`, as each ingress does.
    pub(crate) fn update_identities(&mut self, network: &Network) {
        for flow in self.flows.values_mut().flatten() {
            let identity = FlowIdentity::from_grant(network, &flow.grant);
            if std::mem::replace(&mut flow.identity, identity) != identity {
                (flow.announcements, flow.messages) = Default::default();
            }
        }
    }

    /// Returns the flow unless it is deleted.
    pub(crate) fn get_flow_mut(&mut self, id: FlowId) -> Option<&mut EgressFlow> {
        self.get_entry_mut(id).filter(|flow| !flow.sources.is_empty())
    }

    /// Also returns a deleted flow that still has messages.
    pub(crate) fn get_entry_mut(&mut self, id: FlowId) -> Option<&mut EgressFlow> {
        self.flows.get_mut(&id.into())?.iter_mut().map(Box::as_mut).find(|flow| flow.id == id)
    }

    pub(crate) fn count_flows(&self) -> usize {
        self.flows.values().flatten().filter(|flow| flow.deletion_ns.is_none()).count()
    }

    pub(crate) fn iter_hinted_flows(&self, hint: FlowHint) -> impl Iterator<Item = &EgressFlow> {
        self.flows.get(&hint).into_iter().flatten().map(Box::as_ref)
    }

    pub(crate) fn prefetch_flows(&self, hints: impl Iterator<Item = FlowHint>) {
        prefetch_entries(hints.filter_map(|hint| self.flows.get(&hint)?.first().map(Box::as_ref)));
    }

    pub(crate) fn get_wait_limit(&self, hint: FlowHint) -> WaitLimit {
        self.wait_limits.get(hint.to_index()).copied().unwrap_or(WaitLimit::MAX)
    }

    fn update_wait_limit(&mut self, hint: FlowHint) {
        let limit = self.iter_hinted_flows(hint).map(|flow| flow.wait_limit).min();
        self.wait_limits.resize(self.wait_limits.len().max(hint.to_index() + 1), WaitLimit::MAX);
        self.wait_limits[hint.to_index()] = limit.unwrap_or(WaitLimit::MAX);
    }

    /// Iterates over the flows to `destination` from `first_id` on, in increasing order.
    pub(crate) fn iter_flow_ids(
        &self,
        destination: EndpointId,
        first_id: FlowId,
    ) -> impl Iterator<Item = FlowId> {
        let keys = (destination, first_id)..=(destination, FlowId(u64::MAX));
        self.destinations.range(keys).map(|&(_, id)| id)
    }

    /// Deletes the flow if that is due, and returns its `announcements`.
    pub(crate) fn delete_flow(
        &mut self,
        now_ns: u64,
        id: FlowId,
    ) -> Option<SmallVec<[(EndpointId, u64); 1]>> {
        let flow = self.get_flow_mut(id)?;
        flow.deletion_ns.filter(|&deletion_ns| deletion_ns <= now_ns)?;
        let announcements = std::mem::take(&mut flow.announcements);
        for source in std::mem::take(&mut flow.sources) {
            self.destinations.remove(&(source.destination, id));
        }
        self.free_unused_entry(id);
        Some(announcements)
    }

    /// Frees the entry of `id` if the flow is deleted and has no messages.
    pub(crate) fn free_unused_entry(&mut self, id: FlowId) {
        let Entry::Occupied(mut hinted) = self.flows.entry(id.into()) else { return };
        hinted.get_mut().retain(|flow| {
            !(flow.sources.is_empty() && flow.messages.is_empty() && flow.finished.is_empty())
        });
        if hinted.get().is_empty() {
            hinted.remove();
        }
        self.update_wait_limit(id.into());
    }
}
