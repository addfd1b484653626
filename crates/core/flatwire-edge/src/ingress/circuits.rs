//! The methods of [`Ingress`] that attach a client to a circuit without a planner.

use flatwire_flow::api::SessionRank;
use flatwire_model::{EndpointId, FlowId, FlowSpec, Grant};

use super::Ingress;
use crate::context::{Client, Context};

/// A circuit of the network version in effect, as a client's request finds it.
pub(crate) struct NamedCircuit {
    pub grant: Grant,
    /// Whether an earlier flow with the same name is still open.
    pub has_predecessor: bool,
}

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

    /// Makes the session of `rank` on `flow` replace those of other connections on the other open flows
    /// with its name, which a leader may not be there to close. Returns a rank that outranks it instead.
    pub(super) fn fence_named_sessions(
        &mut self,
        context: &mut Context,
        client: Client,
        flow: FlowId,
        rank: SessionRank,
    ) -> Option<SessionRank> {
        let name =
            &self.get_owned_flow((flow, client.endpoint)).filter(|flow| flow.is_open())?.grant.name;
        let others = self.iter_named_flows(client.endpoint, name).filter(|&id| {
            id != flow && (id.is_circuit() || flow.is_circuit()) && self.has_flow(id)
        });
        let rivals = Vec::from_iter(others.filter_map(|id| {
            let claim = self.claims.get(&(id, client.endpoint))?;
            let is_rival =
                claim.rank.session != rank.session && claim.latest_connection != client.connection;
            is_rival.then_some((id, claim.rank))
        }));
        if let Some(&(_, rival)) = rivals.iter().find(|(_, rival)| rival.outranks(rank)) {
            return Some(rival);
        }
        for (flow, _) in rivals {
            self.fence_claim(context, (flow, client.endpoint), rank, client.connection);
        }
        None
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
    ) -> Option<NamedCircuit> {
        let mut flows = self.iter_named_flows(source, name);
        let entry = flows.find_map(|id| context.network.circuits.find_entry(id))?;
        let get_open_flow = |id| self.flows.get(&id).filter(|flow| flow.is_open());
        let grant = if context.is_registered {
            Grant::clone(&get_open_flow(entry.flow)?.grant)
        } else {
            // The installed grant lacks the routes that are not confirmed yet.
            entry.to_circuit().into_grant(entry.flow)
        };
        Some(NamedCircuit { grant, has_predecessor: flows.any(|id| get_open_flow(id).is_some()) })
    }
}
