//! Gives a restarted sender its installed flow back while no planner answers.
//!
//! A close is confirmed only after the home that submitted it, and the other if it is in service, have
//! removed the flow. A home therefore asks the other one whether it still has the flow. If that one is
//! unreachable or has restarted, it relies on its own table, unless it has been cut off from the
//! planners and has not heard from a leader since.

use flatwire_control::messages::{Operation, OperationToken};
use flatwire_flow::api::OperationReply;
use flatwire_model::{FlowId, Grant, NS_PER_MS, RelayId};

use super::{Operations, build_granted_reply, get_open};
use crate::context::{Context, MAX_STEP_ITEM_COUNT};
use crate::ingress::Ingress;
use crate::peer::PeerMessage;

/// The planners count as silent once an operation has waited this long, and no other got a result.
const PLANNER_TIMEOUT_NS: u64 = 1_000 * NS_PER_MS;
/// The interval at which a waiting open checks for that silence, and queries the other home.
const CHECK_INTERVAL_NS: u64 = 250 * NS_PER_MS;
/// The time within which a leader repeats the instructions that a returning relay has missed.
const CATCH_UP_NS: u64 = 5_000 * NS_PER_MS;

fn find_installed_grant<'a>(ingress: &'a Ingress, operation: &Operation) -> Option<&'a Grant> {
    let (name, spec) = get_open(operation)?;
    ingress.find_matching_grant(name, spec)
}

impl Operations {
    /// Answers the other home's [`PeerMessage::FlowQuery`].
    pub(crate) fn handle_flow_query(
        &self,
        context: &mut Context,
        ingress: &Ingress,
        peer: RelayId,
        token: OperationToken,
        flow: FlowId,
    ) {
        let is_closed = context.is_registered.then(|| !ingress.has_flow(flow));
        let was_removed = self.attach_checks.removed_flows.contains(&flow);
        let report = PeerMessage::FlowReport { token, flow, is_closed, was_removed };
        context.send_peer_message(peer, &report);
    }

    pub(crate) fn handle_link_state(&mut self, context: &mut Context, now_ns: u64) {
        if !context.can_reach_majority() {
            self.catch_up_ns = Some(u64::MAX);
            // These operations were submitted before the link state showed the partition.
            for (&token, pending) in &mut self.pending {
                if !pending.has_expired && pending.prefers_other_home(context) {
                    pending.has_expired = true;
                    self.timeouts.insert((now_ns, token));
                }
            }
        } else if self.catch_up_ns == Some(u64::MAX) {
            self.catch_up_ns = Some(now_ns + CATCH_UP_NS);
        }
    }

    pub(crate) fn record_leader_input(&mut self, now_ns: u64) {
        self.catch_up_ns.take_if(|time_ns| *time_ns <= now_ns);
    }

    /// The relay has read all its flows from the leader.
    pub(crate) fn handle_registration(&mut self) {
        self.catch_up_ns.take_if(|time_ns| *time_ns != u64::MAX);
    }

    pub(crate) fn handle_flow_report(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        token: OperationToken,
        flow: FlowId,
        is_closed: Option<bool>,
    ) {
        let Some(pending) = self.pending.get(&token) else { return };
        let may_be_closed = is_closed.unwrap_or(self.catch_up_ns.is_some());
        match find_installed_grant(ingress, &pending.operation) {
            Some(grant) if grant.flow == flow && !may_be_closed => {
                self.send_reply(context, token, build_granted_reply(context, grant))
            }
            _ if pending.has_expired => self.send_reply(context, token, OperationReply::Pending),
            _ => {}
        }
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context, ingress: &Ingress, now_ns: u64) {
        let due = self.timeouts.extract_if(..=(now_ns, OperationToken(u64::MAX)), |_| true);
        for (_, token) in due.take(MAX_STEP_ITEM_COUNT).collect::<Vec<_>>() {
            self.finish_attach(context, ingress, token, None);
            let Some(pending) = self.pending.get(&token) else { continue };
            let oldest_ns = self.pending.values().next().map_or(now_ns, |first| first.submitted_ns);
            if pending.has_expired {
                self.send_reply(context, token, OperationReply::Pending);
            } else if oldest_ns.max(self.last_result_ns) + PLANNER_TIMEOUT_NS <= now_ns {
                self.answer_without_planner(context, ingress, now_ns, token);
            } else {
                self.timeouts.insert((now_ns + CHECK_INTERVAL_NS, token));
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.timeouts.first().map(|(timeout_ns, _)| *timeout_ns)
    }

    /// Limits the wait for a planner if `operation` opens an installed flow.
    pub(super) fn start_timeout(
        &mut self,
        ingress: &Ingress,
        now_ns: u64,
        token: OperationToken,
        operation: &Operation,
    ) {
        if find_installed_grant(ingress, operation).is_some() {
            self.timeouts.insert((now_ns + CHECK_INTERVAL_NS, token));
        }
    }

    pub(super) fn answer_without_planner(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        now_ns: u64,
        token: OperationToken,
    ) {
        let pending = &self.pending[&token];
        let other_home = context.find_other_home(pending.client.endpoint);
        let peer = other_home.filter(|&peer| context.can_reach_relay(peer));
        match (find_installed_grant(ingress, &pending.operation), peer) {
            (Some(grant), Some(peer)) => {
                let query = PeerMessage::FlowQuery { token, flow: grant.flow };
                context.send_peer_message(peer, &query);
            }
            (Some(grant), None) if other_home.is_none() || self.catch_up_ns.is_none() => {
                return self.send_reply(context, token, build_granted_reply(context, grant));
            }
            _ if pending.has_expired => {
                return self.send_reply(context, token, OperationReply::Pending);
            }
            _ => {}
        }
        self.timeouts.insert((now_ns + CHECK_INTERVAL_NS, token));
    }
}
