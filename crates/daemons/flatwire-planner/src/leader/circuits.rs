//! Opens and closes that name a circuit, and the return of a repaired circuit to its own routes.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_admission::{ClientHomes, find_standing_legs};
use flatwire_model::{FlowChange, FlowId, Leg, NS_PER_S, Refusal};

use super::presence::{ANSWER_POLL_INTERVAL_NS, SOLE_HOME_POLL_INTERVAL_NS};
use super::{Context, Leader, PutRequest};
use crate::ledger::{Command, FlowRecord, Reservation};

/// How long a circuit's own routes must be in service before it returns to them.
const RETURN_DELAY_NS: u64 = 2 * NS_PER_S;

/// The circuits whose own routes are in service again. Their replacements' capacity is planned for
/// other failures too, so they must leave it.
#[derive(Default)]
pub(super) struct ReturningCircuits {
    due_times_ns: BTreeMap<FlowId, u64>,
    timers: BTreeSet<(u64, FlowId)>,
}

fn find_returned_legs(context: &Context, record: &FlowRecord) -> Option<Vec<Leg>> {
    let circuit = record.is_displaced().then(|| context.state.find_circuit(record))??;
    find_standing_legs(context.state.get_network(), context.outages, &record.grant, &circuit)
}

impl ReturningCircuits {
    /// Starts or cancels the timer of `record`, after a change of it or of the outages.
    pub(crate) fn check_record(&mut self, context: &Context, record: &FlowRecord) {
        let flow = record.grant.flow;
        if find_returned_legs(context, record).is_some() {
            let due_ns = self.due_times_ns.entry(flow).or_insert(context.now_ns + RETURN_DELAY_NS);
            self.timers.insert((*due_ns, flow));
        } else if let Some(due_ns) = self.due_times_ns.remove(&flow) {
            self.timers.remove(&(due_ns, flow));
        }
    }

    pub(crate) fn schedule_return(&mut self, flow: FlowId, due_ns: u64) {
        self.due_times_ns.insert(flow, due_ns);
        self.timers.insert((due_ns, flow));
    }

    fn pop_due(&mut self, now_ns: u64) -> Option<FlowId> {
        self.poll_timeout().filter(|due_ns| *due_ns <= now_ns)?;
        let (_, flow) = self.timers.pop_first()?;
        self.due_times_ns.remove(&flow);
        Some(flow)
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.timers.first().map(|(due_ns, _)| *due_ns)
    }
}

impl Leader {
    /// Proposes the returns that are due. Standing routes are always booked, so they need no search.
    pub(super) fn return_circuits(&mut self, context: &Context) {
        while let Some(flow) = self.repairs.returning.pop_due(context.now_ns) {
            let Some(record) = context.state.get_flow(flow) else { continue };
            if self.repairs.is_in_progress(flow) {
                self.repairs.returning.check_record(context, record);
            } else if let Some(legs) = find_returned_legs(context, record) {
                self.return_circuit(context, record, legs);
            }
        }
    }

    /// Gives `record` those of its standing `legs` that serve its clients.
    fn return_circuit(&mut self, context: &Context, record: &FlowRecord, legs: Vec<Leg>) {
        let (network, grant) = (context.state.get_network(), &record.grant);
        let (flow, version) = (grant.flow, grant.version);
        let select_legs = |clients: ClientHomes| {
            Vec::from_iter(grant.legs.iter().zip(&legs).map(|(old, new)| {
                let is_allowed =
                    clients.allows_replacement(network, context.outages, grant, [old, new]);
                if is_allowed { new.clone() } else { old.clone() }
            }))
        };
        let clients = match select_legs(ClientHomes::Unknown) == legs {
            true => Some(ClientHomes::Unknown),
            false => self.repairs.presence.request_reroute_limits(context, grant),
        };
        let delay_ns = match clients.map(select_legs) {
            None => ANSWER_POLL_INTERVAL_NS,
            Some(legs) if legs == grant.legs => SOLE_HOME_POLL_INTERVAL_NS,
            Some(legs) => {
                self.repairs
                    .start_reroute(Reservation { grant: grant.clone(), routes: Vec::new() }, 0);
                return self.proposals.push_command(Command::Reroute { flow, version, legs });
            }
        };
        self.repairs.returning.schedule_return(flow, context.now_ns + delay_ns);
    }

    /// Returns whether `request` names a circuit, and then answers it. An ordinary flow with the same
    /// name, which preceded the circuit, takes the puts that do not match the circuit.
    pub(super) fn dispatch_to_circuit(&mut self, context: &Context, request: &PutRequest) -> bool {
        let PutRequest { requester, key, put, .. } = request;
        let Some(circuit) = context.state.find_circuit_flow(key) else { return false };
        let has_predecessor = context.state.find_open_flow(key).is_some();
        match &put.change {
            change if change.get_spec() == Some(&circuit.grant.spec) => {
                self.installer.add_waiter(circuit.grant.flow, *requester, &mut self.outbox);
            }
            FlowChange::Close(flow)
                if flow.map_or(!has_predecessor, |flow| flow == circuit.grant.flow) =>
            {
                let cause = "the flow is a standing circuit, which only a network version removes";
                self.send_refusal(*requester, Refusal::Policy(cause.into()));
            }
            FlowChange::Replace(spec)
                if context.state.iter_open_flows(key).all(|record| record.grant.spec != *spec) =>
            {
                let cause = "the flow is a standing circuit, whose specification only a network version changes";
                self.send_refusal(*requester, Refusal::Policy(cause.into()));
            }
            FlowChange::Open(_) if !has_predecessor => {
                self.send_refusal(*requester, Refusal::Conflict);
            }
            _ => return false,
        }
        true
    }
}
