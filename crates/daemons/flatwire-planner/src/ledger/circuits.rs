//! Books the circuits of a staged network version beside the present ones, and puts them into effect
//! once their relays have the version. Only the circuits that differ are decoded.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use flatwire_admission::{ClientHomes, Ledger, Outages, Purpose, check_bound};
use flatwire_model::{
    Circuit, CircuitEntry, CircuitTable, FlowId, FlowState, Grant, Network, Refusal, RelayId,
    Route, assess_leg,
};

use super::network_update::format_flow;
use super::record::{collect_relays, subtract_multiset};
use super::standing::Standing;
use super::{FlowKey, FlowPhase, FlowRecord, LedgerState, Rejection, Reservation, create_flow_key};

const MAX_NAMED_CIRCUIT_COUNT: usize = 10;

/// An added or changed circuit of a version that is about to be staged.
pub(super) struct CircuitChange {
    circuit: Circuit,
    /// The flow's record with the circuit's routes among its standing routes.
    record: FlowRecord,
    /// The routes of `circuit` that were not booked.
    added_routes: Vec<Route>,
    purpose: Purpose,
}

/// Subjects `changes` to the policy and the admission test, and books them on `links`.
pub(super) fn admit_circuits(links: &mut Ledger, changes: &[CircuitChange]) -> Result<(), Refusal> {
    for CircuitChange { circuit, record, added_routes, purpose } in changes {
        let verdict = links.network().check_policy(&circuit.spec, 0);
        verdict.and_then(|()| links.book_circuit(circuit, added_routes, *purpose)).map_err(
            |refusal| {
                let name = format_flow(links.network(), &record.grant);
                Refusal::InvalidRequest(format!("circuit {name} is not admitted: {refusal}"))
            },
        )?;
    }
    Ok(())
}

/// Checks that each of `changes` has its requested protection in `network`. A circuit that loses it to
/// a later version is repaired like any flow, so a new ledger does not check this.
pub(super) fn check_protection(
    network: &Network,
    changes: &[CircuitChange],
) -> Result<(), Refusal> {
    for CircuitChange { circuit, record, .. } in changes {
        let (source, protection) = (circuit.spec.source, circuit.spec.protection);
        let assess = |leg| assess_leg(network, source, protection, leg, |_| true).state;
        if circuit.legs.iter().any(|leg| assess(leg) != FlowState::Protected) {
            let name = format_flow(network, &record.grant);
            return Err(Refusal::InvalidRequest(format!(
                "circuit {name} lacks protection {protection}"
            )));
        }
    }
    Ok(())
}

/// Books `changes` without a test, because relays may already run them.
pub(super) fn overbook_circuits(
    links: &mut Ledger,
    changes: &[CircuitChange],
) -> Result<(), Refusal> {
    changes
        .iter()
        .try_for_each(|change| links.overbook_routes(&change.circuit.spec, &change.added_routes))
}

impl LedgerState {
    /// Creates a ledger whose only flows are the circuits of `network`, which must be admissible.
    pub(crate) fn with_circuits(network: Arc<Network>) -> Result<Self, Refusal> {
        let mut state = Self::new(network.clone());
        let changes = state.list_circuit_changes(&CircuitTable::default(), &network);
        admit_circuits(&mut state.links, &changes)?;
        for CircuitChange { circuit, mut record, .. } in changes {
            record.standing.apply_circuit(network.version, Some(&circuit));
            record.phase = FlowPhase::Active;
            record.relays = state.list_holders(&record.grant);
            state.insert_record(record);
        }
        Ok(state)
    }

    /// Adds to `refusal` the replaced circuits, for which `configure` plans capacity in only one version.
    pub(super) fn append_replaced_circuits(&self, refusal: Refusal) -> Refusal {
        let records =
            self.replaced_circuits.values().flatten().filter_map(|&flow| self.get_flow(flow));
        let names = BTreeSet::from_iter(
            records.map(|record| format_flow(self.get_network(), &record.grant)),
        );
        match refusal {
            Refusal::InvalidRequest(cause) if !names.is_empty() => {
                let names =
                    Vec::from_iter(names.into_iter().take(MAX_NAMED_CIRCUIT_COUNT)).join(", ");
                Refusal::InvalidRequest(format!(
                    "{cause}; replaced circuits, such as {names}, hold capacity until their senders have had time to move; repeat the command in a few seconds"
                ))
            }
            refusal => refusal,
        }
    }

    /// Returns the circuit in effect with this source and name.
    pub(crate) fn find_circuit_flow(&self, key: &FlowKey) -> Option<&FlowRecord> {
        self.get_flow(*self.circuit_flows.get(key)?)
    }

    /// Returns the circuit in effect that has taken the name of the open flow of `record`.
    pub(crate) fn find_successor(&self, record: &FlowRecord) -> Option<&FlowRecord> {
        let circuit = self.find_circuit_flow(&create_flow_key(&record.grant))?;
        let is_open = record.phase != FlowPhase::Stopping && !record.standing.is_pending;
        (is_open && circuit.grant.flow != record.grant.flow).then_some(circuit)
    }

    /// Lists the open flows whose name a circuit in effect has taken, in increasing order.
    pub(crate) fn list_predecessors(&self) -> Vec<FlowId> {
        let records = self.circuit_flows.keys().flat_map(|key| self.iter_open_flows(key));
        let mut flows = Vec::from_iter(records.map(|record| record.grant.flow));
        flows.sort_unstable();
        flows
    }

    /// Returns the circuit of `record`, unless it has none or a change of it is pending.
    pub(crate) fn find_circuit(&self, record: &FlowRecord) -> Option<Circuit> {
        let is_current = record.standing.is_circuit && !record.standing.is_pending;
        let entry = is_current.then(|| self.get_network().circuits.find_entry(record.grant.flow));
        Some(entry.flatten()?.to_circuit())
    }

    /// Lists the circuits that `next` adds to `previous` or changes.
    pub(super) fn list_circuit_changes(
        &self,
        previous: &CircuitTable,
        next: &Network,
    ) -> Vec<CircuitChange> {
        let changes = next.circuits.iter_changed_entries(previous).map(|entry| {
            let (circuit, old) = (entry.to_circuit(), self.get_flow(entry.flow));
            let mut record = old.cloned().unwrap_or_else(|| FlowRecord {
                grant: Arc::new(circuit.clone().into_grant(entry.flow)),
                phase: FlowPhase::Booked,
                revision: 0,
                relays: Vec::new(),
                unconfirmed_relays: Vec::new(),
                retired_routes: Vec::new(),
                standing: Standing::default(),
            });
            record.standing.stage_circuit(&circuit);
            let booked = old.into_iter().flat_map(FlowRecord::iter_booked_routes);
            let added_routes = subtract_multiset(record.iter_booked_routes(), booked);
            let added_routes = added_routes.into_iter().cloned().collect();
            let purpose = if old.is_some() { Purpose::Restoration } else { Purpose::Setup };
            CircuitChange { circuit, record, added_routes, purpose }
        });
        changes.collect()
    }

    /// Records `changes`, whose routes are booked, and the circuits that `next` removes.
    pub(super) fn stage_circuits(&mut self, next: &Network, changes: Vec<CircuitChange>) {
        for CircuitChange { record, .. } in changes {
            self.replace_record(record);
        }
        let previous = self.get_network().circuits.clone();
        if previous.get_revision() == next.circuits.get_revision() {
            return;
        }
        let flows = previous.get_entries().iter().map(|entry| entry.flow);
        for flow in flows.filter(|&flow| next.circuits.find_entry(flow).is_none()) {
            if let Some(mut record) = self.get_flow(flow).cloned() {
                record.standing.is_pending = true;
                self.replace_record(record);
            }
        }
    }

    /// Lists the pending changes that need none of `waiting_relays`: each flow with its circuit, and
    /// then the flows that have none any more.
    pub(crate) fn list_due_circuits(
        &self,
        waiting_relays: &[RelayId],
    ) -> Vec<(FlowId, Option<Circuit>)> {
        let network = self.get_network();
        let is_waiting = |route: &Route| {
            let relays = route.iter_hops().map(|hop| network.get_receiver(hop.direction));
            relays.chain([route.ingress]).any(|relay| waiting_relays.contains(&relay))
        };
        let (mut due, mut removed_flows, mut waiting_keys) =
            (Vec::new(), Vec::new(), BTreeSet::new());
        for &flow in &self.pending_circuits {
            match network.circuits.find_entry(flow).map(CircuitEntry::to_circuit) {
                None => removed_flows.extend(self.get_flow(flow)),
                Some(circuit) if circuit.iter_routes().any(is_waiting) => {
                    waiting_keys.insert((circuit.spec.source, circuit.name));
                }
                circuit => due.push((flow, circuit)),
            }
        }
        // A circuit stays until its successor is due.
        removed_flows.retain(|record| !waiting_keys.contains(&create_flow_key(&record.grant)));
        due.extend(removed_flows.iter().map(|record| (record.grant.flow, None)));
        due
    }

    /// Puts the pending changes into effect, except those that need one of `waiting_relays`.
    pub(super) fn apply_circuits(
        &mut self,
        waiting_relays: &[RelayId],
        released: &mut Vec<Reservation>,
    ) {
        for (flow, circuit) in self.list_due_circuits(waiting_relays) {
            match circuit {
                Some(circuit) => self.apply_circuit(flow, &circuit),
                None => self.remove_circuit(flow, released),
            }
        }
    }

    /// Lists the due circuits whose new routes would give a destination a worse state under `outages`,
    /// or would leave a home that may be the only one of a client.
    pub(crate) fn list_blocked_circuits(
        &self,
        waiting_relays: &[RelayId],
        outages: &Outages,
    ) -> Vec<FlowId> {
        let network = self.get_network();
        let is_blocked = |(flow, circuit): &(FlowId, Option<Circuit>)| {
            let record = self.get_flow(*flow).filter(|record| record.phase == FlowPhase::Active);
            let Some((record, Circuit { spec, legs, .. })) = record.zip(circuit.as_ref()) else {
                return false;
            };
            let is_up = |route: &Route| outages.is_route_live(network, route);
            let assess = |leg| assess_leg(network, spec.source, spec.protection, leg, is_up).state;
            let (next, grant) = (self.get_committed_network(), &record.grant);
            legs.iter().zip(&grant.legs).any(|(new, old)| {
                assess(new) > assess(old)
                    || !ClientHomes::Unknown.allows_replacement(next, outages, grant, [old, new])
                        && check_bound(next, grant).is_ok()
            })
        };
        let due = self.list_due_circuits(waiting_relays).into_iter();
        due.filter(is_blocked).map(|(flow, _)| flow).collect()
    }

    /// Leaves each of `flows` as a repair would, so that it takes its new routes once they work.
    pub(super) fn hold_circuits(&mut self, flows: &[FlowId]) -> Result<(), Rejection> {
        for &flow in flows {
            let record = self
                .get_flow(flow)
                .filter(|record| record.phase == FlowPhase::Active && record.standing.is_pending);
            let entry = self.get_network().circuits.find_entry(flow);
            let Some((mut record, entry)) = record.cloned().zip(entry) else { continue };
            record.standing.apply_circuit(self.get_network().version, Some(&entry.to_circuit()));
            Arc::make_mut(&mut record.grant).version += 1;
            start_revocation(&mut record, Vec::new());
            self.replace_record(record);
        }
        Ok(())
    }

    /// Moves `flow` to the routes of `circuit`.
    fn apply_circuit(&mut self, flow: FlowId, circuit: &Circuit) {
        let key = (circuit.spec.source, circuit.name.clone());
        let predecessor = self.circuit_flows.get(&key).copied().filter(|&other| other != flow);
        if let Some(predecessor) = predecessor {
            self.demote_circuit(predecessor);
        }
        let Some(mut record) = self.get_flow(flow).cloned() else { return };
        record.standing.apply_circuit(self.get_network().version, Some(circuit));
        let is_new = mem::replace(&mut record.phase, FlowPhase::Active) != FlowPhase::Active;
        let has_revoked_routes = record.standing.iter_revoked_routes().next().is_some();
        if is_new || has_revoked_routes || record.grant.legs != circuit.legs {
            let extra_routes: Vec<_> = record.list_extra_routes().into_iter().cloned().collect();
            record.retired_routes.extend(extra_routes);
            let (version, legs) = (record.grant.version + u32::from(!is_new), circuit.legs.clone());
            record.grant = Arc::new(Grant { version, legs, ..Grant::clone(&record.grant) });
            let old_relays = mem::replace(&mut record.relays, self.list_holders(&record.grant));
            start_revocation(&mut record, old_relays);
        }
        self.replace_record(record);
    }

    /// Turns a circuit whose name has a successor into an ordinary flow, so that its sender misses
    /// nothing while it moves there. The leader then closes it.
    fn demote_circuit(&mut self, flow: FlowId) {
        let Some(mut record) = self.get_flow(flow).cloned() else { return };
        record.standing.apply_circuit(self.get_network().version, None);
        start_revocation(&mut record, Vec::new());
        self.replace_record(record);
    }

    /// Leaves each name only its latest predecessor, as the releases before format 3 did.
    pub(super) fn stop_older_predecessors(&mut self, released: &mut Vec<Reservation>) {
        let older = self.replaced_circuits.keys().flat_map(|key| self.iter_open_flows(key).skip(1));
        for flow in BTreeSet::from_iter(older.map(|record| record.grant.flow)) {
            _ = self.stop_flow(flow, released);
        }
    }

    fn remove_circuit(&mut self, flow: FlowId, released: &mut Vec<Reservation>) {
        if !self.pending_circuits.contains(&flow) {
            // Its successor has demoted it.
            return;
        }
        // A forced version may have closed the flow already.
        _ = self.stop_flow(flow, released);
        let Some(mut record) = self.get_flow(flow).cloned() else { return };
        let replaced = self.replaced_circuits.get(&create_flow_key(&record.grant));
        for demoted in replaced.filter(|_| record.standing.is_circuit).cloned().unwrap_or_default()
        {
            _ = self.stop_flow(demoted, released);
        }
        record.standing.apply_circuit(self.get_network().version, None);
        start_revocation(&mut record, Vec::new());
        self.replace_record(record);
    }
}

/// Starts a revision that `old_relays`, the holders and the egresses of revoked routes must confirm.
fn start_revocation(record: &mut FlowRecord, old_relays: Vec<RelayId>) {
    let egresses = record.standing.iter_revoked_routes().map(|route| route.egress);
    let relays = collect_relays(egresses.chain(old_relays).chain(record.relays.iter().copied()));
    record.start_revision(relays);
}
