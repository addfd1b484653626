//! Finds the flows without protection whose receiver is attached only to the destination's other home.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_control::messages::Operation;
use flatwire_model::{EndpointId, FlowId, Grant, NS_PER_MS, NS_PER_S, Protection, RelayId};

use super::Egress;
use crate::context::Context;
use crate::peer::{MAX_MESSAGE_SESSION_COUNT, PeerMessage};

const QUERY_INTERVAL_NS: u64 = NS_PER_S;
/// Least time from one query to the one that a new flow causes.
const MIN_QUERY_INTERVAL_NS: u64 = 200 * NS_PER_MS;
/// The leader ignores the move of a flow that it has not activated yet, so it is soon requested again.
const FIRST_RETRY_DELAY_NS: u64 = 20 * NS_PER_MS;
/// Most moves that one answer requests.
const MAX_MOVE_COUNT: usize = 1_024;

#[derive(Default)]
pub(super) struct UnprotectedFlows {
    /// For each destination, the flows that end here, and the circuits that may return here.
    flows: BTreeMap<EndpointId, BTreeSet<FlowId>>,
    query_ns: u64,
    last_query_ns: u64,
    /// The time from a request for moves to the next query. It doubles until the next new flow.
    retry_delay_ns: u64,
}

impl UnprotectedFlows {
    pub(super) fn install_flow(&mut self, context: &Context, now_ns: u64, grant: &Grant) {
        self.remove_flow(grant);
        let may_return = grant.version > 1 && context.is_listed_circuit(grant.flow);
        for leg in grant.legs.iter().filter(|_| grant.spec.protection == Protection::None) {
            if leg.routes.iter().any(|route| route.egress == context.relay)
                || may_return && context.is_home(leg.destination, context.relay)
            {
                self.flows.entry(leg.destination).or_default().insert(grant.flow);
                self.query_ns =
                    self.query_ns.min(now_ns.max(self.last_query_ns + MIN_QUERY_INTERVAL_NS));
                self.retry_delay_ns = FIRST_RETRY_DELAY_NS;
            }
        }
    }

    pub(super) fn remove_flow(&mut self, grant: &Grant) {
        for destination in &grant.spec.destinations {
            if self
                .flows
                .get_mut(destination)
                .is_some_and(|flows| flows.remove(&grant.flow) && flows.is_empty())
            {
                self.flows.remove(destination);
            }
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        (!self.flows.is_empty()).then_some(self.query_ns)
    }
}

impl Egress {
    /// Asks the other homes about the destinations that have such flows, and no receiver here.
    pub(super) fn send_due_presence_queries(&mut self, context: &mut Context, now_ns: u64) {
        if self.unprotected_flows.poll_timeout().is_none_or(|query_ns| now_ns < query_ns) {
            return;
        }
        self.unprotected_flows.query_ns = now_ns + QUERY_INTERVAL_NS;
        self.unprotected_flows.last_query_ns = now_ns;
        let mut queries = BTreeMap::<_, Vec<_>>::new();
        for &endpoint in self.unprotected_flows.flows.keys() {
            if let Some(peer) = context.find_other_home(endpoint)
                && !self.has_receiver(now_ns, endpoint)
                && context.can_reach_relay(peer)
            {
                queries.entry(peer).or_default().push(endpoint);
            }
        }
        for (peer, endpoints) in queries {
            for chunk in endpoints.chunks(MAX_MESSAGE_SESSION_COUNT).map(<[_]>::to_vec) {
                context.outputs.push_back(PeerMessage::PresenceQuery(chunk).to_output(peer));
            }
        }
    }

    pub(crate) fn handle_presence_query(
        &self,
        context: &mut Context,
        now_ns: u64,
        peer: RelayId,
        mut endpoints: Vec<EndpointId>,
    ) {
        endpoints.retain(|&id| context.is_home(id, peer) && self.has_receiver(now_ns, id));
        if !endpoints.is_empty() {
            context.outputs.push_back(PeerMessage::PresenceReport(endpoints).to_output(peer));
        }
    }

    /// Schedules the next query, and returns the operations that move flows to `home`, which has the receivers of `endpoints`.
    pub(crate) fn handle_presence_report(
        &mut self,
        context: &Context,
        now_ns: u64,
        home: RelayId,
        mut endpoints: Vec<EndpointId>,
    ) -> Vec<Operation> {
        endpoints.retain(|&id| context.is_home(id, home) && !self.has_receiver(now_ns, id));
        let UnprotectedFlows { query_ns, retry_delay_ns, .. } = &mut self.unprotected_flows;
        *query_ns = (now_ns + *retry_delay_ns).min(*query_ns);
        *retry_delay_ns = QUERY_INTERVAL_NS.min(2 * *retry_delay_ns);
        let moves = endpoints.into_iter().flat_map(|endpoint| {
            let flows = self.unprotected_flows.flows.get(&endpoint).into_iter().flatten();
            flows.map(move |&flow| Operation::MoveFlow { flow, endpoint, home })
        });
        moves.take(MAX_MOVE_COUNT).collect()
    }

    fn has_receiver(&self, now_ns: u64, endpoint: EndpointId) -> bool {
        self.subscriptions.get(&endpoint).is_some_and(|subscription| subscription.is_live(now_ns))
    }
}
