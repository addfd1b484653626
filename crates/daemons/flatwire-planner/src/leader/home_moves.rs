//! The opens and moves that give a flow a route between the only homes that its clients reach.

use std::collections::VecDeque;

use flatwire_admission::{ClientHomes, SoleHome, validate_spec};
use flatwire_control::messages::{OperationResult, Presence};
use flatwire_model::{FlowId, NS_PER_MS, Protection, RelayId};

use super::search::QueuedOpen;
use super::{Context, Leader, Requester};

/// An open is searched after this time, also if a home of a destination has not answered.
const PRESENCE_TIMEOUT_NS: u64 = 500 * NS_PER_MS;

/// The opens without protection that wait for the homes of their receivers, in the order of arrival.
#[derive(Default)]
pub(super) struct UnplacedOpens(VecDeque<QueuedOpen>);

impl UnplacedOpens {
    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.0.front().map(|open| open.arrival_ns + PRESENCE_TIMEOUT_NS)
    }
}

impl Leader {
    /// Queues `open` for its search. Without protection, it first waits for the homes of its receivers.
    pub(super) fn queue_open(&mut self, context: &Context, mut open: QueuedOpen) {
        if open.spec.protection == Protection::None
            && validate_spec(context.state.get_network(), &open.spec).is_ok()
        {
            match self.repairs.presence.request_client_homes(context, &open.spec, None) {
                Some(ClientHomes::Known(homes)) => open.sole_homes.extend(homes),
                _ => return self.unplaced_opens.0.push_back(open),
            }
        }
        self.sequencer.push_open(open);
    }

    pub(super) fn expire_unplaced_opens(&mut self, context: &Context) {
        let has_expired =
            |open: &mut QueuedOpen| open.arrival_ns + PRESENCE_TIMEOUT_NS <= context.now_ns;
        while let Some(open) = self.unplaced_opens.0.pop_front_if(has_expired) {
            self.sequencer.push_open(open);
        }
    }

    /// Takes the result of an [`Output::QueryClients`](super::Output::QueryClients).
    pub(crate) fn handle_client_presence(
        &mut self,
        context: &Context,
        relay: RelayId,
        answer: Vec<Presence>,
    ) {
        self.repairs.presence.handle_answer(context.now_ns, relay, answer);
        for open in std::mem::take(&mut self.unplaced_opens.0) {
            self.queue_open(context, open);
        }
    }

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
            self.repairs.request_home_move(context, record, home);
        }
        self.outbox.queue_result(requester, OperationResult::Closed { was_open: false }, None);
    }
}
