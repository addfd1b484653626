//! The methods of [`Ingress`] that attach a client to a circuit, or lead it to the one that has replaced
//! its flow. Neither needs a planner.

use flatwire_flow::api::RelayEvent;
use flatwire_model::{EndpointId, FlowId, FlowSpec, Grant};

use super::claim::Claim;
use super::{ClaimKey, Ingress};
use crate::context::Context;
use crate::describe::describe_grant;

impl Ingress {
    /// Iterates over the installed flows of `source` with this `name`, in decreasing order.
    pub(super) fn iter_named_flows(
        &self,
        source: EndpointId,
        name: &str,
    ) -> impl Iterator<Item = FlowId> {
        let create_key = |flow| (source, name.to_owned(), FlowId(flow));
        self.names.range(create_key(0)..=create_key(u64::MAX)).rev().map(|&(_, _, flow)| flow)
    }

    /// Finds the oldest open flow with this `name` and `spec`, which a circuit may have replaced.
    pub(crate) fn find_matching_grant(&self, name: &str, spec: &FlowSpec) -> Option<&Grant> {
        let flows = self.iter_named_flows(spec.source, name).filter_map(|id| self.flows.get(&id));
        let open_flows = flows.filter(|flow| flow.is_open() && flow.grant.spec == *spec);
        open_flows.map(|flow| &*flow.grant).last()
    }

    /// Returns whether `id` is installed and not removed.
    pub(crate) fn has_flow(&self, id: FlowId) -> bool {
        self.flows.get(&id).is_some_and(|flow| flow.deletion_ns.is_none())
    }

    /// Finds the circuit of `source` with this `name`, unless it awaits its activation by a leader.
    pub(crate) fn find_circuit(
        &self,
        context: &Context,
        source: EndpointId,
        name: &str,
    ) -> Option<Grant> {
        let mut flows = self.iter_named_flows(source, name);
        let entry = flows.find_map(|id| context.network.circuits.find_entry(id))?;
        if !context.is_registered {
            // The installed grant lacks the routes that are not confirmed yet.
            return Some(entry.to_circuit().into_grant(entry.flow));
        }
        self.flows
            .get(&entry.flow)
            .filter(|flow| flow.is_open())
            .map(|flow| Grant::clone(&flow.grant))
    }

    /// Tells the senders of the other flows with the name of `id` that it is a circuit, if it is one.
    pub(super) fn announce_circuit(&self, context: &mut Context, id: FlowId) {
        let Some(grant) = self.get_grant(id).filter(|_| id.is_circuit()) else { return };
        for (key, claim) in self.iter_named_claims(grant.spec.source, &grant.name) {
            self.report_successor(context, key, claim);
        }
    }

    /// Tells the sender of `claim` which circuit has replaced its flow, if one has.
    pub(super) fn report_successor(
        &self,
        context: &mut Context,
        (flow, source): ClaimKey,
        claim: &Claim,
    ) {
        // The identifiers of circuits rise, and exceed those of online flows.
        let find_later_circuit = |name| {
            self.iter_named_flows(source, name)
                .next()
                .filter(|&id| id > flow && id.is_circuit())?;
            self.find_circuit(context, source, name).filter(|circuit| circuit.flow > flow)
        };
        if let Some(connection) = claim.connection
            && let Some(circuit) = claim.name.as_deref().and_then(find_later_circuit)
        {
            let is_up = |route: &_| context.is_route_up(circuit.flow, route);
            let successor = Box::new(describe_grant(&context.network, &circuit, is_up));
            context.send_event(connection, RelayEvent::Replaced { flow, successor });
        }
    }
}
