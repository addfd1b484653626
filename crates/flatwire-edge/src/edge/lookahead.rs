//! The methods of [`Edge`] with which a driver classifies and prefetches its queued input.

use flatwire_flow::api::{ClientRequest, Message};

use super::Edge;
use crate::envelope::FlowHint;

impl Edge {
    /// Returns whether the record with this `body` may belong to a trip flow. It is not authenticated.
    pub fn is_trip_record(&self, body: &[u8]) -> bool {
        self.egress.is_trip_record(body)
    }

    /// Returns whether a driver should pass `request` on at once. It may queue the other requests,
    /// in their order; no urgent request depends on one of them.
    pub fn is_urgent_request(&self, request: &ClientRequest) -> bool {
        use ClientRequest::*;
        match *request {
            Attach { .. } | Ping { .. } | Subscribe { .. } => true,
            Operation { .. } | Acknowledge(_) => false,
            // A flow that is not installed yet may turn out to be a trip flow.
            Claim { flow, .. } | Release { flow } | Send(Message { flow, .. }) => {
                self.ingress.is_trip_or_unknown(flow)
            }
        }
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
