//! The requests to move a flow without protection to the only home that its client reaches.

use flatwire_admission::SoleHome;
use flatwire_control::messages::OperationResult;
use flatwire_model::FlowId;

use super::{Context, Leader, Requester};

impl Leader {
    /// Serves `Operation::MoveFlow`.
    pub(super) fn move_flow(
        &mut self,
        context: &Context,
        requester: Requester,
        flow: FlowId,
        home: SoleHome,
    ) {
        let endpoint = context.state.get_network().endpoints.get(home.endpoint.to_index());
        if endpoint.is_some_and(|endpoint| endpoint.home_relays.contains(&requester.relay))
            && let Some(record) = context.state.get_flow(flow)
        {
            self.repairs.returning.postpone_return(context, record, home);
            self.repairs.request_home_move(context, record, home);
        }
        self.outbox.queue_result(requester, OperationResult::Closed { was_open: false }, None);
    }
}
