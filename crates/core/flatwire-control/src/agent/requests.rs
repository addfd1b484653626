//! The agent's requests to the leader: registration and client operations.

use flatwire_model::{ControlPriority, FlowId, NS_PER_S, NodeId, PlannerId};

use super::Agent;
use crate::messages::{
    FlowPage, Instruction, Operation, OperationResult, OperationToken, PlannerReply,
    PlannerRequest, encode,
};
use crate::{EdgeInput, RequestError, RequestId};

/// Operations that arrive while this many requests are unanswered share the next one.
const MAX_OUTSTANDING_COUNT: usize = 16;
const SUBMIT_TIMEOUT_NS: u64 = 2 * NS_PER_S;
/// Doubles with each timeout up to 32 s, so that the timeout exceeds a full page's transfer time on any link.
const FIRST_REGISTER_TIMEOUT_NS: u64 = 4 * NS_PER_S;

#[derive(Default)]
pub(crate) struct Registration {
    /// Set once the last page has been applied.
    pub incarnation: Option<u64>,
    last_read_flow: Option<FlowId>,
    timeout_count: u32,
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
    /// Empty for a registration.
    tokens: Vec<OperationToken>,
}

impl OutstandingRequest {
    pub(crate) fn is_registration(&self) -> bool {
        self.tokens.is_empty()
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
        // An earlier attempt of the operation may have been booked, so a refusal could be wrong.
        if !self.operations.insert(now_ns, token, operation) {
            self.emit_input(EdgeInput::OperationResult { token, result: OperationResult::Pending });
        }
    }

    /// Processes [`RelayRequest::RereadFlows`](crate::messages::RelayRequest::RereadFlows).
    pub(crate) fn reread_flows(&mut self, sequence: u64) {
        if sequence > self.registration.reread_sequence {
            self.registration.reread_sequence = sequence;
            self.registration.is_complete = false;
            self.registration.last_read_flow = None;
            self.outstanding.retain(|_, request| !request.is_registration());
        }
    }

    fn is_registration_due(&self) -> bool {
        !self.registration.is_complete
            && !self.outstanding.values().any(OutstandingRequest::is_registration)
    }

    pub(super) fn has_unsent_request(&self) -> bool {
        self.is_registration_due()
            || self.operations.has_unsent() && self.outstanding.len() < MAX_OUTSTANDING_COUNT
    }

    pub(super) fn send_requests(&mut self, now_ns: u64) {
        while self.has_unsent_request()
            && now_ns >= self.leader.get_retry_ns()
            && let Some(planner) = self.find_target()
        {
            let (boot_id, network_version) = (self.transport.get_boot_id(), self.network.version);
            let mut tokens = Vec::new();
            let (request, priority, timeout_ns) = if self.is_registration_due() {
                let request = PlannerRequest::Register {
                    boot_id,
                    network_version,
                    after: self.registration.last_read_flow,
                };
                let timeout_ns =
                    FIRST_REGISTER_TIMEOUT_NS << self.registration.timeout_count.min(3);
                (request, ControlPriority::Restoration, timeout_ns)
            } else {
                let operations = self.operations.take_batch();
                let term = self.fence.get_minimum().term;
                tokens.extend(operations.iter().map(|&(token, _)| token));
                (
                    PlannerRequest::Submit { boot_id, network_version, term, operations },
                    ControlPriority::Setup,
                    SUBMIT_TIMEOUT_NS,
                )
            };
            let peer = NodeId::Planner(planner);
            let id =
                self.transport.send_request(now_ns, peer, priority, encode(&request), timeout_ns);
            self.outstanding.insert(id, OutstandingRequest { planner, tokens });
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
            Err(RequestError::Timeout) if request.is_registration() => {
                self.registration.timeout_count += 1;
                None
            }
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
