//! The replicated state: flows, their demand on each link, and relay incarnations.

mod adoption;
mod apply;
mod circuits;
mod claims;
mod command;
pub(crate) mod decision;
pub(crate) mod divergence;
mod image;
mod names;
pub(crate) mod network_update;
mod paged_map;
pub(crate) mod previous_version;
mod puts;
mod quotas;
mod record;
#[cfg(test)]
mod recorded_formats;
mod standing;
#[cfg(test)]
mod tests;
pub(crate) mod version_1;
pub(crate) mod version_2;
pub(crate) mod version_6;
pub(crate) mod version_7;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;
use std::sync::Arc;

use flatwire_admission::Ledger;
use flatwire_model::{EndpointId, FlowClass, FlowId, FlowSpec, Grant, Network, Refusal, RelayId};
use serde::{Deserialize, Serialize};

pub(crate) use apply::{AppliedBatch, Rejection};
pub(crate) use command::{Batch, Command};

use divergence::compute_route_digest;
pub(crate) use image::LedgerImage;
use names::Names;
use network_update::NetworkUpdate;
use paged_map::PagedMap;
pub(crate) use puts::FlowWrite;
pub(crate) use quotas::QuotaScope;
pub(crate) use record::{
    FIRST_REVISION, FlowKey, Reservation, collect_relays, create_flow_key, has_same_links,
    iter_egresses, iter_source_relays, subtract_multiset,
};
pub use record::{FlowPhase, FlowRecord};
pub(crate) use standing::Standing;

pub(crate) const FIRST_FLOW: FlowId = FlowId(1);

/// The latest registered boot of a relay.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Registration {
    boot_id: u64,
    incarnation: u64,
}

/// The result of applying a prefix of the log. No result depends on the order of a hash map.
#[derive(Debug)]
pub struct LedgerState {
    links: Ledger,
    flows: PagedMap<FlowRecord>,
    claims: claims::Claims,
    next_flow: FlowId,
    clock_ms: u64,
    registrations: BTreeMap<RelayId, Registration>,
    /// The relays that may hold a flow without a record, and the sequence number of the latest such flow.
    pub(crate) reread_sequences: BTreeMap<RelayId, u64>,
    /// The relays that have not answered since a restart of all planners, each with a log index that
    /// it can have applied only if that restart lost entries.
    pub(crate) unverified_relays: BTreeMap<RelayId, u64>,
    names: Names,
    network_update: NetworkUpdate,
    pub(crate) adoption: adoption::AdoptionState,
    /// The booked and active flows, apart from circuits.
    open_flows: HashMap<FlowKey, FlowId>,
    circuit_flows: HashMap<FlowKey, FlowId>,
    /// The circuits that a version has replaced, and whose senders may still be running.
    replaced_circuits: HashMap<FlowKey, BTreeSet<FlowId>>,
    pending_circuits: BTreeSet<FlowId>,
    open_flow_counts: HashMap<(EndpointId, FlowClass), usize>,
    relay_flows: BTreeSet<(RelayId, FlowId)>,
    /// The open flows of each source.
    source_flows: BTreeSet<(EndpointId, FlowId)>,
    trip_flows: BTreeSet<FlowId>,
    /// The exclusive or of [`compute_route_digest`] over the open flows.
    route_digest: u32,
}

impl LedgerState {
    pub(crate) fn new(network: Arc<Network>) -> Self {
        Self {
            links: Ledger::new(network),
            flows: PagedMap::default(),
            claims: BTreeMap::new(),
            next_flow: FIRST_FLOW,
            clock_ms: 0,
            registrations: BTreeMap::new(),
            reread_sequences: BTreeMap::new(),
            unverified_relays: BTreeMap::new(),
            names: Names::default(),
            network_update: NetworkUpdate::default(),
            adoption: Default::default(),
            open_flows: HashMap::new(),
            circuit_flows: HashMap::new(),
            replaced_circuits: HashMap::new(),
            pending_circuits: BTreeSet::new(),
            open_flow_counts: HashMap::new(),
            relay_flows: BTreeSet::new(),
            source_flows: BTreeSet::new(),
            trip_flows: BTreeSet::new(),
            route_digest: 0,
        }
    }

    /// Returns the booked demand of every link.
    pub fn get_links(&self) -> &Ledger {
        &self.links
    }

    /// Returns the network against which flows are admitted.
    pub fn get_network(&self) -> &Arc<Network> {
        self.links.network()
    }

    /// Returns the network that applies once any update in progress is complete.
    pub(crate) fn get_target_network(&self) -> &Arc<Network> {
        self.network_update.target.as_ref().unwrap_or(self.get_network())
    }

    /// Returns whether the ledger still withholds new routes from links that a version has changed.
    pub fn is_transitional(&self) -> bool {
        self.network_update.target.is_some()
    }

    /// Returns the record of `flow`, unless the flow is released.
    pub fn get_flow(&self, flow: FlowId) -> Option<&FlowRecord> {
        self.flows.get(flow.0)
    }

    /// Iterates over all records in increasing order of flow identifier.
    pub fn iter_flows(&self) -> impl Iterator<Item = &FlowRecord> {
        self.flows.iter_from(0)
    }

    pub(crate) fn iter_trip_flows(&self) -> impl Iterator<Item = &FlowRecord> {
        self.trip_flows.iter().filter_map(|flow| self.get_flow(*flow))
    }

    /// Counts the flows that hold capacity, or that a relay may still have installed.
    pub fn count_records(&self) -> usize {
        self.flows.len()
    }

    /// Counts the flows that are booked or active.
    pub fn count_open_flows(&self) -> usize {
        let replaced_count: usize = self.replaced_circuits.values().map(BTreeSet::len).sum();
        self.open_flows.len() + self.circuit_flows.len() + replaced_count
    }

    pub(crate) fn iter_flows_after(
        &self,
        after: Option<FlowId>,
    ) -> impl Iterator<Item = &FlowRecord> {
        self.flows.iter_from(after.map_or(0, |flow| flow.0.saturating_add(1)))
    }

    /// Iterates over the flows that `relay` must hold, starting past `after`.
    pub(crate) fn iter_relay_flows(
        &self,
        relay: RelayId,
        after: Option<FlowId>,
    ) -> impl Iterator<Item = &FlowRecord> {
        self.iter_indexed_flows(&self.relay_flows, relay, after)
    }

    /// Iterates over the open flows of `source`, starting past `after`.
    pub(crate) fn iter_source_flows(
        &self,
        source: EndpointId,
        after: Option<FlowId>,
    ) -> impl Iterator<Item = &FlowRecord> {
        self.iter_indexed_flows(&self.source_flows, source, after)
    }

    fn iter_indexed_flows<'a, K: Copy + Ord>(
        &'a self,
        index: &'a BTreeSet<(K, FlowId)>,
        key: K,
        after: Option<FlowId>,
    ) -> impl Iterator<Item = &'a FlowRecord> {
        let start = Bound::Excluded((key, after.unwrap_or(FlowId(0))));
        let range = index.range((start, Bound::Included((key, FlowId(u64::MAX)))));
        range.filter_map(|(_, flow)| self.get_flow(*flow))
    }

    pub(crate) fn find_open_flow(&self, key: &FlowKey) -> Option<&FlowRecord> {
        self.iter_open_flows(key).next()
    }

    /// Iterates over the open flows of `key` other than its circuit, the latest first. There are
    /// several only if versions replace that circuit faster than the leader closes them.
    pub(crate) fn iter_open_flows(
        &self,
        key: &FlowKey,
    ) -> impl Iterator<Item = &FlowRecord> + use<'_> {
        let replaced = self.replaced_circuits.get(key).into_iter().flatten().rev();
        replaced.chain(self.open_flows.get(key)).filter_map(|&flow| self.get_flow(flow))
    }

    /// Returns the incarnation of `relay` if `boot_id` is its latest registered boot.
    pub(crate) fn find_incarnation(&self, relay: RelayId, boot_id: u64) -> Option<u64> {
        let registration = self.registrations.get(&relay)?;
        (registration.boot_id == boot_id).then_some(registration.incarnation)
    }

    /// Returns the incarnation of the latest registered boot of `relay`.
    pub(crate) fn get_incarnation(&self, relay: RelayId) -> Option<u64> {
        self.registrations.get(&relay).map(|registration| registration.incarnation)
    }

    /// Returns whether `boot_id` is the latest boot of `relay`, and has registered in `epoch`.
    pub(crate) fn is_boot_registered(&self, relay: RelayId, boot_id: u64, epoch: u32) -> bool {
        self.find_incarnation(relay, boot_id) > Some(crate::epoch::to_first_value(epoch))
    }

    /// Returns whether any boot of `relay` has registered with this ledger in `epoch`.
    pub(crate) fn has_registration(&self, relay: RelayId, epoch: u32) -> bool {
        self.get_incarnation(relay) > Some(crate::epoch::to_first_value(epoch))
    }

    /// Returns whether a leader of `epoch` has served any relay.
    pub(crate) fn has_registration_in_epoch(&self, epoch: u32) -> bool {
        let first_incarnation = crate::epoch::to_first_value(epoch);
        self.registrations.values().any(|registration| registration.incarnation > first_incarnation)
    }

    /// Returns whether the ledger has never booked a flow.
    pub(crate) fn is_unused(&self) -> bool {
        self.next_flow == FIRST_FLOW
    }

    pub(crate) fn get_next_flow(&self) -> FlowId {
        self.next_flow
    }

    pub(crate) fn get_clock_ms(&self) -> u64 {
        self.clock_ms
    }

    /// Checks `spec` against the network's policy, with the source's current flows other than `replaced_flow`.
    pub(crate) fn check_policy(
        &self,
        spec: &FlowSpec,
        replaced_flow: Option<FlowId>,
    ) -> Result<(), Refusal> {
        let open_flow_count = self.open_flow_counts.get(&(spec.source, spec.class)).unwrap_or(&0);
        let replaced = replaced_flow.and_then(|flow| self.get_flow(flow));
        let is_counted = replaced.is_some_and(|record| record.grant.spec.class == spec.class);
        self.get_network().check_policy(spec, open_flow_count - usize::from(is_counted))
    }

    /// Stores and indexes a record whose capacity is already booked.
    fn insert_record(&mut self, record: FlowRecord) {
        let grant = &record.grant;
        if record.phase != FlowPhase::Stopping {
            if record.standing.is_circuit {
                self.circuit_flows.insert(create_flow_key(grant), grant.flow);
            } else if grant.flow.is_circuit() && !record.standing.is_pending {
                self.replaced_circuits
                    .entry(create_flow_key(grant))
                    .or_default()
                    .insert(grant.flow);
            } else if !record.standing.is_pending {
                self.open_flows.insert(create_flow_key(grant), grant.flow);
            }
            self.source_flows.insert((grant.spec.source, grant.flow));
            self.route_digest ^= compute_route_digest(grant);
            *self.open_flow_counts.entry((grant.spec.source, grant.spec.class)).or_default() += 1;
        }
        self.relay_flows.extend(record.relays.iter().map(|&relay| (relay, grant.flow)));
        if grant.spec.class == FlowClass::Trip {
            self.trip_flows.insert(grant.flow);
        }
        self.pending_circuits.extend(record.standing.is_pending.then_some(grant.flow));
        self.flows.insert(grant.flow.0, record);
    }

    /// Removes `flow` from the indices of open flows.
    fn unindex_open_flow(&mut self, grant: &Grant) {
        let key = create_flow_key(grant);
        for index in [&mut self.open_flows, &mut self.circuit_flows] {
            if index.get(&key) == Some(&grant.flow) {
                index.remove(&key);
            }
        }
        if let Entry::Occupied(mut replaced) = self.replaced_circuits.entry(key)
            && replaced.get_mut().remove(&grant.flow)
            && replaced.get().is_empty()
        {
            replaced.remove();
        }
        self.source_flows.remove(&(grant.spec.source, grant.flow));
        self.route_digest ^= compute_route_digest(grant);
        let count_key = (grant.spec.source, grant.spec.class);
        self.open_flow_counts.entry(count_key).and_modify(|flow_count| *flow_count -= 1);
    }

    /// Like [`Self::insert_record`], for a flow that may have a record.
    fn replace_record(&mut self, record: FlowRecord) {
        let flow = record.grant.flow;
        if let Some(old) = self.flows.remove(flow.0) {
            if old.phase != FlowPhase::Stopping {
                self.unindex_open_flow(&old.grant);
            }
            for relay in old.relays {
                self.relay_flows.remove(&(relay, flow));
            }
            self.pending_circuits.remove(&flow);
        }
        self.insert_record(record);
    }
}
