//! Delays the report of a grant until the ingress has keys for its egresses, so that a flow is
//! usable as soon as its sender is notified.

use std::collections::BTreeMap;

use flatwire_model::{FlowId, Grant, NS_PER_MS, NodeId, RelayId};

use crate::messages::OperationToken;
use crate::{ReplyHandle, Transport};

/// An answer that implies that flows are usable.
pub(crate) enum Answer {
    Granted { token: OperationToken, flow: FlowId },
    Applied { handle: ReplyHandle, declined_flows: Vec<FlowId> },
}

struct HeldAnswer {
    answer: Answer,
    flows: Vec<FlowId>,
    deadline_ns: u64,
}

#[derive(Default)]
pub(crate) struct KeyGate {
    /// For each flow, the egresses with which a handshake is in progress.
    missing_keys: BTreeMap<FlowId, Vec<NodeId>>,
    held_answers: Vec<HeldAnswer>,
    /// The time of the next comparison with the transport's sessions.
    check_ns: Option<u64>,
}

/// A delayed reply holds up the leader's other flows in the batch, so it waits less.
const MAX_REPLY_DELAY_NS: u64 = 100 * NS_PER_MS;
const MAX_RESULT_DELAY_NS: u64 = 500 * NS_PER_MS;
const CHECK_INTERVAL_NS: u64 = 50 * NS_PER_MS;

fn is_connecting(transport: &Transport, peer: NodeId) -> bool {
    !transport.is_connected(peer) && !transport.is_unreachable(peer)
}

impl KeyGate {
    /// Connects `relay` to the other end of each of its routes in `grant`.
    pub(crate) fn connect_routes(
        &mut self,
        now_ns: u64,
        relay: RelayId,
        grant: &Grant,
        transport: &mut Transport,
    ) {
        let mut connecting = Vec::new();
        for route in grant.iter_routes() {
            let egress = NodeId::Relay(route.egress);
            if route.egress == relay {
                transport.connect(now_ns, NodeId::Relay(route.ingress));
            } else if route.ingress == relay {
                transport.connect(now_ns, egress);
                connecting.extend(is_connecting(transport, egress).then_some(egress));
            }
        }
        if !connecting.is_empty() {
            self.missing_keys.insert(grant.flow, connecting);
            self.check_ns.get_or_insert(now_ns + CHECK_INTERVAL_NS);
        }
    }

    /// Holds `answer` if one of `flows` lacks a key, and returns it otherwise.
    pub(crate) fn filter_answer(
        &mut self,
        now_ns: u64,
        answer: Answer,
        mut flows: Vec<FlowId>,
    ) -> Option<Answer> {
        flows.retain(|flow| self.missing_keys.contains_key(flow));
        if flows.is_empty() {
            return Some(answer);
        }
        let delay_ns = match answer {
            Answer::Granted { .. } => MAX_RESULT_DELAY_NS,
            Answer::Applied { .. } => MAX_REPLY_DELAY_NS,
        };
        self.held_answers.push(HeldAnswer { answer, flows, deadline_ns: now_ns + delay_ns });
        None
    }

    /// Schedules a check for now, because a session was established.
    pub(crate) fn handle_connected(&mut self, now_ns: u64) {
        self.check_ns = self.check_ns.and(Some(now_ns));
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.check_ns
    }

    /// Returns the answers that need to wait no longer.
    pub(crate) fn release_answers(&mut self, now_ns: u64, transport: &Transport) -> Vec<Answer> {
        if self.check_ns.is_none_or(|check_ns| check_ns > now_ns) {
            return Vec::new();
        }
        self.missing_keys
            .retain(|_, peers| peers.iter().any(|&peer| is_connecting(transport, peer)));
        self.check_ns = (!self.missing_keys.is_empty()).then_some(now_ns + CHECK_INTERVAL_NS);
        let released = self.held_answers.extract_if(.., |held| {
            held.flows.retain(|flow| self.missing_keys.contains_key(flow));
            held.flows.is_empty() || held.deadline_ns <= now_ns
        });
        released.map(|held| held.answer).collect()
    }
}
