//! Queries other relays for the revision of their circuit tables. `flatwire-control/src/circuit_rules.md` explains the rule
//! that uses the answers.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{CircuitRevision, ControlPriority, FlowId, NS_PER_MS, NodeId, RelayId};

use crate::messages::{RelayRequest, encode};
use crate::{RequestId, Transport};

/// Bounds the transport's retransmission backoff, so that a relay is queried soon after its links return.
const QUERY_TIMEOUT_NS: u64 = 1_000 * NS_PER_MS;
/// The pause after an answer that confirms too little, as from a relay that is catching up.
const RETRY_INTERVAL_NS: u64 = 200 * NS_PER_MS;

/// The relays on the routes that this relay has stored.
#[derive(Default)]
pub(crate) struct Witnesses {
    /// The highest answer of each relay since this relay's boot.
    answers: BTreeMap<RelayId, CircuitRevision>,
    /// Each relay in this map is in `queries` or in `due_times_ns`.
    waiting_flows: BTreeMap<RelayId, BTreeSet<FlowId>>,
    queries: BTreeMap<RequestId, RelayId>,
    due_times_ns: BTreeSet<(u64, RelayId)>,
    last_query_times_ns: BTreeMap<RelayId, u64>,
}

impl Witnesses {
    pub(crate) fn get_answer(&self, relay: RelayId) -> Option<CircuitRevision> {
        self.answers.get(&relay).copied()
    }

    /// Schedules a query, after which [`Self::handle_answer`] returns `flow`.
    pub(crate) fn request_answer(&mut self, relay: RelayId, flow: FlowId) {
        let flows = self.waiting_flows.entry(relay).or_insert_with(|| {
            let last_query_ns = self.last_query_times_ns.get(&relay);
            let due_ns = last_query_ns.map_or(0, |time_ns| time_ns + RETRY_INTERVAL_NS);
            self.due_times_ns.insert((due_ns, relay));
            BTreeSet::new()
        });
        flows.insert(flow);
    }

    pub(crate) fn is_query(&self, request: RequestId) -> bool {
        self.queries.contains_key(&request)
    }

    /// Returns the flows that waited for this answer. Without an `answer` the query is repeated.
    pub(crate) fn handle_answer(
        &mut self,
        request: RequestId,
        answer: Option<CircuitRevision>,
    ) -> BTreeSet<FlowId> {
        let Some(relay) = self.queries.remove(&request) else { return BTreeSet::new() };
        let Some(answer) = answer else {
            self.due_times_ns.insert((self.last_query_times_ns[&relay] + RETRY_INTERVAL_NS, relay));
            return BTreeSet::new();
        };
        if self.get_answer(relay).is_none_or(|previous| previous.number <= answer.number) {
            self.answers.insert(relay, answer);
        }
        self.waiting_flows.remove(&relay).unwrap_or_default()
    }

    /// Sends the queries that are due.
    pub(crate) fn send_queries(&mut self, now_ns: u64, transport: &mut Transport) {
        for (_, relay) in self.due_times_ns.extract_if(..=(now_ns, RelayId(u16::MAX)), |_| true) {
            let (peer, body) = (NodeId::Relay(relay), encode(&RelayRequest::CircuitRevision));
            let priority = ControlPriority::Restoration;
            let request = transport.send_request(now_ns, peer, priority, body, QUERY_TIMEOUT_NS);
            self.queries.insert(request, relay);
            self.last_query_times_ns.insert(relay, now_ns);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.due_times_ns.first().map(|&(due_ns, _)| due_ns)
    }
}
