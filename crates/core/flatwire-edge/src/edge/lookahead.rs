//! The methods of [`Edge`] with which a driver classifies and prefetches its queued input.

use flatwire_flow::api::{ClientRequest, Message};
use flatwire_model::FlowId;

use super::Edge;
use crate::WaitLimit;
use crate::envelope::FlowHint;

impl Edge {
    /// Returns how long after its origin the record with this `body` should be passed on. The
    /// record is not authenticated.
    pub fn get_record_wait_limit(&self, body: &[u8]) -> WaitLimit {
        FlowHint::read(body).map_or(WaitLimit::MAX, |hint| self.egress.get_wait_limit(hint))
    }

    /// Returns how long a driver may queue `request`. Requests with equal limits must keep their
    /// order; no request depends on one with a longer limit.
    pub fn get_request_wait_limit(&self, request: &ClientRequest) -> WaitLimit {
        use ClientRequest::*;
        match *request {
            Attach { .. }
            | Ping { .. }
            | GetEndpointKey
            | Subscribe { .. }
            | SendBulk { .. }
            | SubscribeBulk
            | ConfirmSubscription { .. } => WaitLimit::ZERO,
            Operation { .. }
            | Acknowledge(_)
            | ConfirmPause { .. }
            | ReportRejection { .. }
            | ReportCircuit { .. }
            | ReportOutcome(_) => WaitLimit::MAX,
            // A flow that is not installed yet may turn out to be a trip flow.
            Claim { flow, .. } | Release { flow } | Send(Message { flow, .. }) => {
                self.ingress.get_wait_limit(flow).unwrap_or(WaitLimit::ZERO)
            }
        }
    }

    /// Returns whether `flow` is a trip flow whose source has this relay as a home.
    pub fn is_outgoing_trip_flow(&self, flow: FlowId) -> bool {
        self.ingress.get_wait_limit(flow) == Some(WaitLimit::ZERO)
    }

    /// Makes the following calls of `handle_record` for `bodies` faster. It changes no state.
    pub fn prefetch_records<'a>(&self, bodies: impl Iterator<Item = &'a [u8]>) {
        self.egress.prefetch_flows(bodies.filter_map(FlowHint::read));
    }

    /// Makes the following calls of `handle_request` for `requests` faster. It changes no state.
    pub fn prefetch_requests(&self, requests: &[ClientRequest]) {
        let flows = requests.iter().filter_map(|request| match request {
            ClientRequest::Send(message) => Some(message.flow),
            _ => None,
        });
        self.ingress.prefetch_flows(flows);
    }
}
