//! Keeps a home that may have missed a close from attaching a sender to the closed flow.
//!
//! Such a home first asks the other one. An attach needs no planner, so without an answer it succeeds.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_control::messages::{Instruction, OperationToken};
use flatwire_flow::api::{OperationReply, RelayEvent, RequestId};
use flatwire_model::{FlowId, NS_PER_MS};

use super::{MAX_PENDING_OPERATION_COUNT, Operations, build_granted_reply};
use crate::context::{Client, Context};
use crate::ingress::Ingress;
use crate::peer::PeerMessage;

const REPORT_TIMEOUT_NS: u64 = 250 * NS_PER_MS;
/// Past this count, the lowest identifier is forgotten.
const MAX_REMOVED_FLOW_COUNT: usize = 65_536;

struct PendingAttach {
    client: Client,
    request: RequestId,
    name: String,
}

#[derive(Default)]
pub(super) struct AttachChecks {
    pending: BTreeMap<OperationToken, PendingAttach>,
    /// The flows whose latest instruction was a removal.
    pub removed_flows: BTreeSet<FlowId>,
}

impl Operations {
    pub(crate) fn record_instruction(&mut self, instruction: &Instruction) {
        let removed_flows = &mut self.attach_checks.removed_flows;
        match instruction {
            Instruction::Install { grant, .. } => removed_flows.remove(&grant.flow),
            Instruction::Remove(flow) => removed_flows.insert(*flow),
        };
        if removed_flows.len() > MAX_REMOVED_FLOW_COUNT {
            removed_flows.pop_first();
        }
    }

    /// Serves `FlowOperation::Find` for a `name` that is no circuit's.
    pub(super) fn start_attach(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        now_ns: u64,
        client: Client,
        request: RequestId,
        name: String,
    ) {
        if self.catch_up_ns.is_some()
            && self.attach_checks.pending.len() < MAX_PENDING_OPERATION_COUNT
            && let Some(grant) = ingress.find_open_grant(client.endpoint, &name)
            && let Some(peer) = context.find_other_home(client.endpoint)
            && context.can_reach_relay(peer)
        {
            let token = self.create_token();
            let query = PeerMessage::FlowQuery { token, flow: grant.flow };
            context.send_peer_message(peer, &query);
            self.attach_checks.pending.insert(token, PendingAttach { client, request, name });
            self.timeouts.insert((now_ns + REPORT_TIMEOUT_NS, token));
        } else {
            answer_attach(context, ingress, PendingAttach { client, request, name }, None);
        }
    }

    /// Answers the attach of `token`, if there is one. The other home has removed `removed_flow`.
    pub(crate) fn finish_attach(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        token: OperationToken,
        removed_flow: Option<FlowId>,
    ) {
        if let Some(attach) = self.attach_checks.pending.remove(&token) {
            answer_attach(context, ingress, attach, removed_flow);
        }
    }
}

fn answer_attach(
    context: &mut Context,
    ingress: &Ingress,
    PendingAttach { client, request, name }: PendingAttach,
    removed_flow: Option<FlowId>,
) {
    let reply = match ingress.find_open_grant(client.endpoint, &name) {
        _ if !context.is_registered => OperationReply::Pending,
        Some(grant) if Some(grant.flow) != removed_flow => build_granted_reply(context, grant),
        _ => OperationReply::NotFound,
    };
    context.send_event(client.connection, RelayEvent::Reply { request, reply });
}
