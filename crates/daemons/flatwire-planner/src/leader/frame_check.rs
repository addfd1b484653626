//! Asks the ends of a replacement whether their proxies can carry it. A replacement cannot be aborted once it is
//! committed, as a new flow is, since that would leave its name without a flow.

use std::sync::Arc;

use flatwire_admission::{Placement, compute_frame_slack_ns};
use flatwire_control::messages::RelayRequest;
use flatwire_model::{FlowId, FlowSpec, RelayId};

use super::operations::create_frame_refusal;
use super::search::QueuedOpen;
use super::{Context, Leader, Output};
use crate::ledger::{Reservation, collect_relays};

/// A replacement that waits for the answers of its relays.
pub(crate) struct FrameCheck {
    pub request: RelayRequest,
    pub relays: Vec<RelayId>,
    open: QueuedOpen,
}

impl Context<'_> {
    /// Returns whether an end of `spec` may be behind a proxy.
    pub(super) fn may_use_proxy(&self, spec: &FlowSpec) -> bool {
        let mut endpoints = spec.destinations.iter().chain([&spec.source]);
        endpoints.any(|&endpoint| self.state.get_links().may_use_proxy(endpoint))
    }
}

impl Leader {
    /// Releases `placement`, and asks its ends whether the time that it leaves is enough for their frames.
    pub(super) fn start_frame_check(
        &mut self,
        context: &Context,
        open: QueuedOpen,
        placement: Placement,
    ) {
        let (name, spec) = (open.name.clone(), open.spec.clone());
        let slack_ns = compute_frame_slack_ns(context.state.get_network(), &spec, &placement.legs);
        let routes = Vec::from_iter(placement.iter_routes().cloned());
        let relays = collect_relays(routes.iter().flat_map(|route| [route.ingress, route.egress]));
        let grant = Arc::new(placement.into_grant(FlowId(0), name.clone(), spec.clone()));
        self.sequencer.release_reservations([Reservation { grant, routes }]);
        let request = RelayRequest::CheckFrames { name, spec, slack_ns };
        let open = QueuedOpen { is_frame_check_due: false, ..open };
        self.outputs.push(Output::CheckFrames(Box::new(FrameCheck { request, relays, open })));
    }

    /// Takes the result of an [`Output::CheckFrames`].
    pub(crate) fn finish_frame_check(
        &mut self,
        context: &Context,
        FrameCheck { open, .. }: FrameCheck,
        declining_relay: Option<RelayId>,
    ) {
        match declining_relay {
            Some(relay) => {
                let refusal = create_frame_refusal(context.state, relay);
                self.start_refusal(context, (open.spec.source, open.name), refusal)
            }
            None => self.sequencer.requeue_open(open),
        }
    }
}
