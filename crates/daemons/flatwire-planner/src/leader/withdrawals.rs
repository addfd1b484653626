//! Closes a new flow that has lost its protection before its open returned to the application.

use std::collections::BTreeMap;

use flatwire_control::messages::{OperationResult, WITHDRAWAL_TIMEOUT_NS};
use flatwire_model::{FlowId, FlowState, assess_flow};

use super::{Context, Leader, Requester};
use crate::ledger::{Command, FlowKey, FlowPhase};

/// The recent flows of this leader that no request but their own open has seen, each with its expiry.
#[derive(Default)]
pub(super) struct WithdrawableFlows(BTreeMap<FlowId, u64>);

impl WithdrawableFlows {
    /// Adds `flow`, whose identifier exceeds all earlier ones.
    pub(crate) fn insert_flow(&mut self, now_ns: u64, flow: FlowId) {
        while let Some(entry) = self.0.first_entry().filter(|entry| *entry.get() <= now_ns) {
            entry.remove();
        }
        self.0.insert(flow, now_ns + WITHDRAWAL_TIMEOUT_NS);
    }

    /// Returns the expiry that `flow` had.
    pub(crate) fn remove_flow(&mut self, flow: FlowId) -> Option<u64> {
        self.0.remove(&flow)
    }
}

impl Leader {
    /// Serves `Operation::Withdraw`. A flow that stays once also stays for any delayed copy of the request.
    pub(super) fn withdraw_open(
        &mut self,
        context: &Context,
        requester: Requester,
        key: FlowKey,
        (flow, open_id): (FlowId, u64),
    ) {
        let state = context.state;
        let record = state.get_flow(flow).filter(|record| {
            record.phase == FlowPhase::Active
                && state.find_open_request(open_id) == Some(flow)
                && (record.grant.spec.source, &record.grant.name) == (key.0, &key.1)
        });
        if let Some(record) = record
            && self.withdrawable_flows.remove_flow(flow) > Some(context.now_ns)
            && assess_flow(state.get_network(), &record.grant, |route| context.is_in_service(route))
                .state
                != FlowState::Protected
        {
            self.withdrawn_flows.retain(|&flow| {
                state.get_flow(flow).is_some_and(|record| record.phase == FlowPhase::Active)
            });
            self.withdrawn_flows.push(flow);
            self.proposals.push_command(Command::Close { flow, close_id: Some(open_id) });
            return self.start_close(requester, key, Some(flow));
        }
        let closed_flow = state.find_close_request(&key, open_id);
        let result = OperationResult::Closed { was_open: closed_flow.is_some() };
        self.send_result(context, requester, result, closed_flow);
    }
}
