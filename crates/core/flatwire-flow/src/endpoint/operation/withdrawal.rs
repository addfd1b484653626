//! Takes back and repeats an open whose new flow has lost its protection before the application gets it.

use std::sync::Arc;

use flatwire_model::FlowState;

use super::{Operation, Operations, SessionStart};
use crate::api::{FlowInfo, FlowOperation, RequestId};
use crate::endpoint::EndpointEvent;
use crate::endpoint::home::Context;

/// A granted open that may have created its flow.
#[derive(Debug)]
pub(crate) struct NewOpen {
    pub request: RequestId,
    operation: Box<Operation>,
}

impl NewOpen {
    /// Returns whether every home was responsive when the open was first sent.
    pub(crate) fn had_all_homes(&self) -> bool {
        self.operation.had_all_homes == Some(true)
    }
}

impl Operations {
    /// Completes `request` with the grant `info`, withdraws it, or returns the session that it needs.
    pub(super) fn finish_open(
        &mut self,
        context: &mut Context,
        request: RequestId,
        info: Arc<FlowInfo>,
        is_withdrawable: bool,
    ) -> Option<SessionStart> {
        let is_withdrawable = is_withdrawable && !self.cancelled_requests.contains(&request);
        let operation = self.remove(request)?;
        let starts_session = operation.starts_session;
        match is_withdrawable.then_some(NewOpen { request, operation }) {
            Some(open) if info.health.state != FlowState::Protected => {
                self.start_withdrawal(context, open, info)
            }
            new_open if starts_session => return Some(SessionStart { request, info, new_open }),
            _ => context.events.push_back(EndpointEvent::Opened { request, result: Ok(info) }),
        }
        None
    }

    /// Continues `open`, which was granted `info`, as a withdrawal with the same deadline.
    pub(crate) fn start_withdrawal(
        &mut self,
        context: &mut Context,
        NewOpen { request, mut operation }: NewOpen,
        info: Arc<FlowInfo>,
    ) {
        let open_id = get_open_id_mut(&mut operation.operation).map_or(0, |open_id| *open_id);
        let withdrawal =
            FlowOperation::Withdraw { name: info.name.clone(), flow: info.flow, epoch: 0, open_id };
        let open = std::mem::replace(&mut operation.operation, withdrawal);
        operation.withdrawn_open = Some(Box::new((open, info)));
        self.timeouts.insert((operation.deadline_ns, request));
        self.operations.insert(request, operation);
        self.send_attempt(context, request);
    }

    /// Repeats the open of `request` if its flow `is_closed`, which gives other routes or the cause of a refusal.
    pub(super) fn finish_withdrawal(
        &mut self,
        context: &mut Context,
        request: RequestId,
        is_closed: bool,
    ) -> Option<SessionStart> {
        let operation = self.operations.get_mut(&request)?;
        let (open, info) = *operation.withdrawn_open.take()?;
        (operation.operation, operation.had_all_homes) = (open, None);
        if !is_closed {
            return self.finish_open(context, request, info, false);
        }
        // Each identifier takes effect only once.
        let open_id = get_open_id_mut(&mut operation.operation)?;
        *open_id = open_id.wrapping_add(1);
        self.send_attempt(context, request);
        None
    }
}

fn get_open_id_mut(operation: &mut FlowOperation) -> Option<&mut u64> {
    match operation {
        FlowOperation::Open { open_id, .. } => open_id.as_mut(),
        _ => None,
    }
}
