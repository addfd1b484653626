//! Closes the flows whose name a circuit has taken.
//!
//! No client has to ask for that, so no lost request can leave such a flow booked. Its sender moves to
//! the circuit by itself if that covers its contract, and otherwise learns of the close.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::{FlowId, NS_PER_S, Network, assess_flow};

use super::Context;
use super::proposals::Proposals;
use crate::ledger::{Command, FlowRecord};

/// How long a flow stays open beside the circuit that replaces it. The circuit's installation and the
/// move of a sender take a few round trips; the rest is slack for hosts that stall.
const HANDOVER_NS: u64 = 5 * NS_PER_S;

#[derive(Default)]
pub(super) struct Predecessors {
    /// The network whose circuits were checked last.
    network: Arc<Network>,
    /// The flows that one check has found, by the time at which they are closed.
    due_flows: BTreeMap<u64, Vec<FlowId>>,
}

impl Predecessors {
    /// Starts the handover of `flow`, which has changed, if a circuit has its name. Its open may have
    /// been in progress when that circuit took effect.
    pub(crate) fn check_flow(&mut self, context: &Context, flow: FlowId) {
        let record = context.state.get_flow(flow).filter(|record| record.is_first_revision());
        if record.is_some_and(|record| context.state.find_successor(record).is_some()) {
            self.start_handovers(context.now_ns, vec![flow]);
        }
    }

    /// Starts the handovers of a new network version, and proposes the closes that are due.
    pub(crate) fn close_due_flows(&mut self, context: &Context, proposals: &mut Proposals) {
        let (state, network) = (context.state, context.state.get_network());
        if !Arc::ptr_eq(&self.network, network) {
            self.network = network.clone();
            self.start_handovers(context.now_ns, state.list_predecessors());
        }
        let assess = |record: &FlowRecord| {
            assess_flow(network, &record.grant, |route| context.is_in_service(route)).state
        };
        let due = self.due_flows.extract_if(..=context.now_ns, |_, _| true);
        let mut postponed_flows = Vec::new();
        for flow in due.flat_map(|(_, flows)| flows) {
            let Some(record) = state.get_flow(flow) else { continue };
            match state.find_successor(record) {
                // A sender does not leave its flow for one that a failure has made worse.
                Some(circuit) if assess(circuit) > assess(record) => postponed_flows.push(flow),
                Some(_) => proposals.push_command(Command::Close { flow, close_id: None }),
                None => {}
            }
        }
        self.start_handovers(context.now_ns, postponed_flows);
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.due_flows.keys().next().copied()
    }

    fn start_handovers(&mut self, now_ns: u64, flows: Vec<FlowId>) {
        if !flows.is_empty() {
            self.due_flows.entry(now_ns + HANDOVER_NS).or_default().extend(flows);
        }
    }
}
