//! A relay's incarnation and its linearizable read of its own flows.

use flatwire_control::ReplyHandle;
use flatwire_control::messages::{FlowPage, Instruction, PlannerReply};
use flatwire_model::{FlowId, RelayId};

use super::outbox::Outbox;
use super::proposals::Continuation;
use super::{Context, Leader, Output};
use crate::epoch;
use crate::ledger::Command;

/// A request for the flows of `relay` past `after`.
pub(crate) struct PageRequest {
    pub handle: ReplyHandle,
    pub relay: RelayId,
    pub boot_id: u64,
    pub after: Option<FlowId>,
}

impl Leader {
    pub(crate) fn handle_registration(&mut self, context: &Context, request: PageRequest) {
        let PageRequest { relay, boot_id, .. } = request;
        let needs_report =
            epoch::from_term(context.version.term) > 0 && !context.has_registration(relay);
        if request.after.is_none() && !needs_report {
            if !self.propose_verification(context, relay) {
                self.outbox.mark_verified(relay);
            }
        } else if !self.is_verified(relay) {
            // The relay may run routes that the ledger lacks, or has pages of another ledger.
            return self.outputs.push(Output::Reply(request.handle, PlannerReply::Unavailable));
        }
        if !context.state.is_boot_registered(relay, boot_id, epoch::from_term(context.version.term))
        {
            self.proposals.push_command(Command::Register { relay, boot_id });
        }
        self.proposals.push_continuation(Continuation::Page(request));
    }

    pub(super) fn send_page(&mut self, context: &Context, request: PageRequest) {
        self.outbox.mark_verified(request.relay);
        self.last_page_index = Some(context.version.log_index);
        let page = read_page(context, &request, &self.outbox);
        for instruction in page.iter().flat_map(|page| &page.batch.instructions) {
            self.outbox.inherited_flows.remove(&instruction.get_flow());
        }
        let reply = page.map_or(PlannerReply::Unavailable, PlannerReply::Registered);
        self.outputs.push(Output::Reply(request.handle, reply));
    }
}

fn read_page(context: &Context, request: &PageRequest, outbox: &Outbox) -> Option<FlowPage> {
    let incarnation = context.state.find_incarnation(request.relay, request.boot_id)?;
    let mut records = context.state.iter_relay_flows(request.relay, request.after);
    let mut budget = context.create_page_budget(request.relay);
    let page = budget.take_items(&mut records, |record| &record.grant);
    let mut instructions: Vec<_> = page
        .iter()
        .map(|record| {
            record.derive_instruction(request.relay, !outbox.new_flows.contains(&record.grant.flow))
        })
        .collect();
    let has_more = records.next().is_some();
    let last_flow = page.last().map(|record| record.grant.flow).filter(|_| has_more);
    let proposed_flows = outbox.proposed_flows.iter().filter(|&(&flow, _)| {
        request.after < Some(flow)
            && last_flow.is_none_or(|last_flow| flow < last_flow)
            && context.state.get_flow(flow).is_none()
    });
    instructions
        .extend(proposed_flows.filter_map(|(_, flow)| flow.find_instruction(request.relay)));
    instructions.sort_by_key(Instruction::get_flow);
    let versions = page.iter().map(|record| record.standing.network_version);
    let network_version = versions.fold(context.state.get_required_network_version(), u64::max);
    let batch = context.create_batch(network_version, instructions);
    Some(FlowPage { incarnation, batch, has_more })
}
