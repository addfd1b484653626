//! The agent's requests to the leader: registration and client operations.

use flatwire_model::{ControlPriority, FlowId, NS_PER_S, NodeId, PlannerId, Refusal};

use super::Agent;
use super::operations::Lane;
use crate::messages::{
    FlowPage, Instruction, Operation, OperationResult, OperationToken, PlannerReply,
    PlannerRequest, encode,
};
use crate::{EdgeInput, PathEstimate, RequestError, RequestId};

const SUBMIT_TIMEOUT_NS: u64 = 2 * NS_PER_S;
/// Covers the commit that precedes a page.
const REGISTER_TIMEOUT_NS: u64 = 4 * NS_PER_S;

#[derive(Default)]
pub(crate) struct Registration {
    /// Set once the last page has been applied.
    pub incarnation: Option<u64>,
    last_read_flow: Option<FlowId>,
    /// Whether the latest read of the flows has ended.
    is_complete: bool,
    reread_sequence: u64,
}

impl Registration {
    pub(crate) fn has_read_flows(&self) -> bool {
        self.incarnation.is_some() || self.last_read_flow.is_some()
    }
}

pub(crate) struct OutstandingRequest {
    pub planner: PlannerId,
    /// `None` for a registration.
    lane: Option<Lane>,
    tokens: Vec<OperationToken>,
    body_bytes: usize,
}

impl OutstandingRequest {
    pub(crate) fn is_registration(&self) -> bool {
        self.lane.is_none()
    }
}

impl Agent {
    pub(crate) fn submit_operation(
        &mut self,
        now_ns: u64,
        token: OperationToken,
        operation: Operation,
    ) {
        let operation = match operation {
            Operation::Put { source, put, .. }
                if let Some(spec) = put.change.get_spec()
                    && self.may_decline_flows()
                    && !self.frames.admit_put(token, &put.name, spec) =>
            {
                Operation::DeclinedPut { source, put }
            }
            operation => operation,
        };
        let class = match operation {
            Operation::MoveFlow { flow, .. } => match self.fence.find_installation(flow) {
                Some(Instruction::Install { grant, .. }) => Some(grant.spec.class),
                _ => None,
            },
            _ => operation.get_requested_class(),
        };
        // An earlier attempt of the operation may have been booked, so a refusal could be wrong.
        if !self.operations.insert(now_ns, token, operation, class) {
            self.emit_input(EdgeInput::OperationResult { token, result: OperationResult::Pending });
        }
    }

    /// Processes [`RelayRequest::RereadFlows`](crate::messages::RelayRequest::RereadFlows).
    pub(crate) fn reread_flows(&mut self, sequence: u64) {
        if sequence > self.registration.reread_sequence {
            self.registration.reread_sequence = sequence;
            self.registration.is_complete = false;
            self.registration.last_read_flow = None;
            self.cancel_requests(OutstandingRequest::is_registration);
        }
    }

    /// Forgets the requests for which `is_cancelled` holds, and frees what they have queued.
    pub(super) fn cancel_requests(&mut self, is_cancelled: impl Fn(&OutstandingRequest) -> bool) {
        for (id, request) in self.outstanding.extract_if(.., |_, request| is_cancelled(request)) {
            self.transport.cancel_request(NodeId::Planner(request.planner), id);
        }
    }

    /// Reports the operations that have timed out, and refuses the opens that exceed the path to the leader.
    pub(super) fn expire_operations(&mut self, now_ns: u64) {
        while let Some(token) = self.operations.pop_expired(now_ns, || {
            let leader = self.leader.get_leader().map(NodeId::Planner);
            leader.map_or(0, |leader| {
                self.transport.get_request_progress_ns(leader, ControlPriority::Telemetry)
            })
        }) {
            self.emit_input(EdgeInput::OperationResult { token, result: OperationResult::Pending });
        }
        // Until the relay has read its flows, the edge cannot tell which opens repeat an existing flow.
        let can_refuse = self.registration.is_complete;
        while let Some(token) = self.operations.pop_excess_open(self.leader_path, can_refuse) {
            let result = OperationResult::Refused(Refusal::Overloaded);
            self.emit_input(EdgeInput::OperationResult { token, result });
        }
    }

    fn is_registration_due(&self) -> bool {
        !self.registration.is_complete
            && !self.outstanding.values().any(OutstandingRequest::is_registration)
    }

    /// Returns the first lane that has operations, and an open window on `path`. Operations that arrive while
    /// that is closed share the next request.
    fn find_due_lane(&self, path: PathEstimate) -> Option<Lane> {
        [Lane::Trip, Lane::Setup].into_iter().find(|&lane| {
            let requests = self.outstanding.values().filter(|request| request.lane == Some(lane));
            let sizes = requests.map(|request| request.body_bytes);
            self.operations.has_due_batch(lane, path)
                && path.is_window_open(sizes.clone().count(), sizes.sum())
        })
    }

    pub(super) fn has_unsent_request(&self) -> bool {
        self.is_registration_due() || self.find_due_lane(self.leader_path).is_some()
    }

    pub(super) fn send_requests(&mut self, now_ns: u64) {
        while self.has_unsent_request()
            && now_ns >= self.leader.get_retry_ns()
            && let Some(planner) = self.find_target()
        {
            let peer = NodeId::Planner(planner);
            self.leader_path = self.transport.estimate_path(peer);
            let (boot_id, network_version) = (self.transport.get_boot_id(), self.network.version);
            let (request, lane, tokens) = if self.is_registration_due() {
                let after = self.registration.last_read_flow;
                (PlannerRequest::Register { boot_id, network_version, after }, None, Vec::new())
            } else if let Some(lane) = self.find_due_lane(self.leader_path) {
                let operations = self.operations.take_batch(lane, self.leader_path);
                let tokens = operations.iter().map(|&(token, _)| token).collect();
                let term = self.fence.get_minimum().term;
                let request = PlannerRequest::Submit { boot_id, network_version, term, operations };
                (request, Some(lane), tokens)
            } else {
                return;
            };
            let (transport, body) = (&mut self.transport, encode(&request));
            let body_bytes = body.len();
            let id = match lane {
                Some(Lane::Trip) => {
                    transport.send_urgent_request(now_ns, peer, body, SUBMIT_TIMEOUT_NS)
                }
                Some(Lane::Setup) => {
                    let priority = ControlPriority::Setup;
                    transport.send_request(now_ns, peer, priority, body, SUBMIT_TIMEOUT_NS)
                }
                None => {
                    let priority = ControlPriority::Restoration;
                    transport.send_request(now_ns, peer, priority, body, REGISTER_TIMEOUT_NS)
                }
            };
            self.outstanding.insert(id, OutstandingRequest { planner, lane, tokens, body_bytes });
        }
    }

    /// Processes the outcome of a request. One that is not outstanding is ignored.
    pub(crate) fn handle_reply(
        &mut self,
        now_ns: u64,
        id: RequestId,
        result: Result<PlannerReply, RequestError>,
    ) {
        self.client_reporter.handle_reply(now_ns, id, &result);
        let Some(request) = self.outstanding.remove(&id) else { return };
        let planner = request.planner;
        let redirect = match result {
            Ok(PlannerReply::Accepted) if !request.is_registration() => {
                self.operations.handle_acceptance(now_ns, &request.tokens, self.leader_path);
                return self.leader.confirm_leader(planner);
            }
            Ok(PlannerReply::Registered(page))
                if request.is_registration() && page.batch.is_defined_in(&self.network) =>
            {
                return self.handle_page(now_ns, planner, page);
            }
            Ok(PlannerReply::StaleTerm { term }) if term > self.fence.get_minimum().term => {
                return self.observe_leader(planner, term);
            }
            Ok(PlannerReply::NotLeader { leader }) => leader,
            Ok(PlannerReply::Unavailable) => Some(planner),
            _ => None,
        };
        self.operations.requeue_tokens(request.tokens);
        self.leader.handle_failure(now_ns, planner, redirect);
    }

    fn handle_page(&mut self, now_ns: u64, planner: PlannerId, page: FlowPage) {
        let (incarnation, has_more) = (page.incarnation, page.has_more);
        let after = self.registration.last_read_flow;
        let last_flow = page.batch.instructions.iter().map(Instruction::get_flow).max();
        if page.batch.version >= self.fence.get_minimum() {
            self.observe_leader(planner, page.batch.version.term);
        }
        if after != self.registration.last_read_flow {
            // The page's term restarted the registration.
            return;
        }
        let Some(instructions) = self.fence.apply_page(after, page) else {
            return self.leader.handle_failure(now_ns, planner, None);
        };
        self.emit_leader_instructions(now_ns, instructions);
        self.frames.keep_declined_flows();
        self.registration.last_read_flow = last_flow.or(after);
        if !has_more {
            let instructions =
                self.circuits.handle_registration(|flow| self.fence.find_installation(flow));
            self.emit_instructions(now_ns, instructions);
            self.registration.incarnation = Some(incarnation);
            self.registration.is_complete = true;
            self.emit_input(EdgeInput::Registered { incarnation });
        }
    }
}
