//! The status, operator and management requests of a relay, and the dispatch of all replies.

use std::collections::BTreeSet;

use flatwire_model::{
    ControlPriority, EndpointId, FrameDeadline, FrameLoad, Grant, NodeId, PlannerId, RelayId,
};

use super::RelayControl;
use crate::messages::{
    PlannerReply, PlannerRequest, Presence, RelayReply, RelayRequest, decode, encode,
};
use crate::{ControlOutput, ReplyHandle, RequestError, RequestId};

/// The kind of a request that the owner sent, and whose reply it gets.
pub(super) enum OwnerRequest {
    Planner,
    Management,
}

impl RelayControl {
    /// Adds the online flows of `endpoints` to `load`.
    pub fn add_frame_load(&self, load: &mut FrameLoad, endpoints: &BTreeSet<EndpointId>) {
        self.agent.frames.add_flows(load, endpoints);
    }

    /// Returns the deadline by which a paced attachment serves the messages of the installed `grant`.
    pub fn get_frame_deadline(&self, grant: &Grant) -> FrameDeadline {
        self.agent.frames.get_deadline(grant)
    }

    /// Sends a status or operator request once, to `planner` or else to the presumed leader.
    pub fn send_planner_request(
        &mut self,
        now_ns: u64,
        planner: Option<PlannerId>,
        request: &PlannerRequest,
        timeout_ns: u64,
    ) -> RequestId {
        let peer =
            NodeId::Planner(planner.or_else(|| self.agent.find_target()).unwrap_or_default());
        // A status is short, and tells whether admission works, so it must not wait behind pages of flows.
        let priority = match request {
            PlannerRequest::Status => ControlPriority::Restoration,
            _ => ControlPriority::Telemetry,
        };
        self.send_owner_request(
            now_ns,
            OwnerRequest::Planner,
            (peer, priority),
            encode(request),
            timeout_ns,
        )
    }

    /// Sends an opaque request to any relay, this one included, at the lowest priority.
    pub fn send_management_request(
        &mut self,
        now_ns: u64,
        peer: RelayId,
        body: Vec<u8>,
        timeout_ns: u64,
    ) -> RequestId {
        let body = encode(&RelayRequest::Management(body));
        self.send_owner_request(
            now_ns,
            OwnerRequest::Management,
            (NodeId::Relay(peer), ControlPriority::Telemetry),
            body,
            timeout_ns,
        )
    }

    fn send_owner_request(
        &mut self,
        now_ns: u64,
        kind: OwnerRequest,
        (peer, priority): (NodeId, ControlPriority),
        body: Vec<u8>,
        timeout_ns: u64,
    ) -> RequestId {
        let id = self.agent.transport.send_request(now_ns, peer, priority, body, timeout_ns);
        self.owner_requests.insert(id, kind);
        id
    }

    /// Answers a [`ControlOutput::ManagementRequest`].
    pub fn send_management_reply(&mut self, now_ns: u64, handle: ReplyHandle, body: Vec<u8>) {
        self.agent.transport.send_reply(now_ns, handle, encode(&RelayReply::Management(body)));
    }

    /// Answers a [`ControlOutput::ClientQuery`].
    pub fn send_client_presence(
        &mut self,
        now_ns: u64,
        handle: ReplyHandle,
        answer: Vec<Presence>,
    ) {
        self.agent.transport.send_reply(now_ns, handle, encode(&RelayReply::Clients(answer)));
    }

    pub(super) fn handle_reply(
        &mut self,
        now_ns: u64,
        request: RequestId,
        result: Result<Vec<u8>, RequestError>,
    ) {
        if self.agent.circuits.witnesses.is_query(request) {
            return self.agent.handle_witness(
                now_ns,
                request,
                result.ok().and_then(|body| decode(&body)),
            );
        }
        let kind = self.owner_requests.remove(&request);
        if let Some(OwnerRequest::Management) = kind {
            let result = result.and_then(|body| match decode(&body) {
                Some(RelayReply::Management(body)) => Ok(body),
                _ => Err(RequestError::MalformedReply),
            });
            return self
                .agent
                .outputs
                .push_back(ControlOutput::ManagementReply { request, result });
        }
        let result = result.and_then(|body| decode(&body).ok_or(RequestError::MalformedReply));
        if kind.is_some() {
            return self.agent.outputs.push_back(ControlOutput::PlannerReply { request, result });
        }
        self.link_reporter.handle_reply(now_ns, request, result == Ok(PlannerReply::Accepted));
        self.agent.handle_reply(now_ns, request, result);
        if self.agent.is_registered() {
            self.router.handle_registration(now_ns);
        }
    }
}
