//! The relay's side of the planner protocol. This file handles what the leader sends; `requests`
//! handles the relay's requests.

mod circuits;
mod client_report;
mod fence;
mod frame_admission;
mod key_gate;
mod leader;
mod link_report;
mod operations;
mod requests;
mod witnesses;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use flatwire_model::{AdminState, ClusterVersion, FlowId, Network, NodeId, PlannerId, RelayId};

use self::circuits::StoredCircuits;
use self::client_report::ClientReporter;
use self::fence::Fence;
use self::frame_admission::FrameAdmission;
pub use self::frame_admission::FrameLimit;
use self::key_gate::{Answer, KeyGate};
use self::leader::LeaderTracker;
pub(crate) use self::link_report::LinkReporter;
pub use self::operations::OPERATION_TIMEOUT_NS;
use self::operations::Operations;
use self::requests::{OutstandingRequest, Registration};
use crate::identifiers::IdentifierDigest;
use crate::messages::{
    EPOCH_SHIFT, EarlierFlows, Instruction, InstructionBatch, OperationResult, OperationToken,
    PlannerNotification, RelayPosition, RelayReply, encode,
};
use crate::{
    ControlOutput, ControlStatus, EdgeInput, PathEstimate, ReplyHandle, RequestId, Transport,
};

/// The most requests that a leader has in flight to one relay.
const MAX_EARLY_BATCH_COUNT: usize = 4 * crate::path::MAX_REQUEST_COUNT as usize;

/// The arguments of [`Agent::handle_batch`] for a batch that needs a later network version.
struct EarlyBatch {
    planner: PlannerId,
    batch: InstructionBatch,
    results: Vec<(OperationToken, OperationResult)>,
    handle: Option<ReplyHandle>,
}

/// Registers the relay, applies the leader's instructions and forwards client operations.
pub(crate) struct Agent {
    relay: RelayId,
    network: Arc<Network>,
    pub transport: Transport,
    pub outputs: VecDeque<ControlOutput>,
    fence: Fence,
    leader: LeaderTracker,
    /// The path that the latest request took.
    leader_path: PathEstimate,
    registration: Registration,
    operations: Operations,
    outstanding: BTreeMap<RequestId, OutstandingRequest>,
    early_batches: VecDeque<EarlyBatch>,
    pub key_gate: KeyGate,
    pub circuits: StoredCircuits,
    pub frames: FrameAdmission,
    pub client_reporter: ClientReporter,
}

impl Agent {
    pub(crate) fn new(relay: RelayId, network: Arc<Network>, transport: Transport) -> Self {
        Self {
            relay,
            network,
            transport,
            outputs: VecDeque::new(),
            fence: Fence::default(),
            leader: LeaderTracker::default(),
            leader_path: PathEstimate::LOCAL,
            registration: Registration::default(),
            operations: Operations::default(),
            outstanding: BTreeMap::new(),
            early_batches: VecDeque::new(),
            key_gate: KeyGate::default(),
            circuits: StoredCircuits::new(relay),
            frames: FrameAdmission::for_boot(),
            client_reporter: ClientReporter::default(),
        }
    }

    /// Adopts `network` and connects to its planners, so that a change of leader needs no handshake.
    pub(crate) fn handle_network(&mut self, now_ns: u64, network: Arc<Network>) {
        self.transport.handle_network(now_ns, network.clone());
        self.network = network.clone();
        self.leader.planners = (0..network.planners.len())
            .filter(|&index| network.planners[index].state != AdminState::Removed)
            .map(PlannerId::from_index)
            .collect();
        self.client_reporter.set_planners(&self.leader.planners);
        for &planner in &self.leader.planners {
            self.transport.connect(now_ns, NodeId::Planner(planner));
        }
        let is_installed = |flow| self.fence.find_installation(flow).is_some();
        let instructions = self.circuits.handle_network(network, is_installed);
        self.emit_instructions(now_ns, instructions);
        for EarlyBatch { planner, batch, results, handle } in
            std::mem::take(&mut self.early_batches)
        {
            self.handle_batch(now_ns, planner, batch, results, handle);
        }
    }

    /// Processes the outcome of a query for another relay's circuit revision.
    pub(crate) fn handle_witness(
        &mut self,
        now_ns: u64,
        request: RequestId,
        reply: Option<RelayReply>,
    ) {
        let answer = match reply {
            Some(RelayReply::CircuitRevision(revision)) => Some(revision),
            _ => None,
        };
        let instructions = self.circuits.handle_answer(request, answer);
        self.emit_instructions(now_ns, instructions);
    }

    /// Answers [`RelayRequest::ReroutedGrants`](crate::messages::RelayRequest::ReroutedGrants).
    pub(crate) fn list_rerouted_grants(&self, term: u64) -> RelayReply {
        let grants = || self.fence.iter_earlier_grants(term);
        RelayReply::ReroutedGrants(EarlierFlows {
            flows: grants().map(|grant| grant.flow).collect(),
            rerouted_grants: grants().filter(|grant| grant.version > 1).cloned().collect(),
        })
    }

    /// Answers [`RelayRequest::CheckGrant`](crate::messages::RelayRequest::CheckGrant). The registration
    /// has enabled each flow that an earlier boot may have granted.
    pub(crate) fn check_grant(
        &mut self,
        planner: PlannerId,
        term: u64,
        flow: FlowId,
    ) -> RelayReply {
        self.observe_leader(planner, term);
        let is_enabled = matches!(
            self.fence.find_installation(flow),
            Some(Instruction::Install { is_ingress_enabled: true, .. })
        );
        RelayReply::MayBeGranted(is_enabled || !self.is_registered())
    }

    /// Answers [`RelayRequest::ListDisabledFlows`](crate::messages::RelayRequest::ListDisabledFlows).
    pub(crate) fn list_disabled_flows(&mut self, planner: PlannerId, term: u64) -> RelayReply {
        self.observe_leader(planner, term);
        RelayReply::DisabledFlows(self.fence.list_disabled_flows())
    }

    /// Answers [`RelayRequest::AppliedVersion`](crate::messages::RelayRequest::AppliedVersion).
    pub(crate) fn get_applied_version(&self) -> RelayReply {
        RelayReply::AppliedVersion(
            self.fence.applied_version,
            self.fence.applied_version_proof.clone(),
        )
    }

    fn may_decline_flows(&self) -> bool {
        self.network.cluster_version >= ClusterVersion::V3
    }

    pub(crate) fn is_registered(&self) -> bool {
        self.registration.incarnation.is_some()
    }

    /// Returns the presumed leader.
    pub(crate) fn find_target(&self) -> Option<PlannerId> {
        self.leader.find_target(&self.transport)
    }

    /// Returns the status, without the link state.
    pub(crate) fn get_status(&self) -> ControlStatus {
        ControlStatus {
            incarnation: self.registration.incarnation,
            leader: self.leader.get_leader(),
            term: self.fence.get_minimum().term,
            down_links: Vec::new(),
            connected_peer_count: self.transport.count_connected_peers(),
            pending_operation_count: self.operations.len(),
            counters: self.transport.get_counters(),
        }
    }

    pub(crate) fn emit_input(&mut self, input: EdgeInput) {
        match &input {
            EdgeInput::Instruction(instruction) => {
                self.frames.handle_instruction(&self.network, instruction)
            }
            EdgeInput::OperationResult { token, .. } => self.frames.finish_put(*token),
            EdgeInput::Registered { .. } => self.frames.finish_reading(),
            _ => {}
        }
        self.outputs.push_back(ControlOutput::Edge(input));
    }

    /// Records that `planner` led in `term`. A new leader has no record of earlier submissions.
    fn observe_leader(&mut self, planner: PlannerId, term: u64) {
        let known_term = self.fence.get_minimum().term;
        if term >> EPOCH_SHIFT > known_term >> EPOCH_SHIFT && known_term > 0 {
            // The restored ledger may lack flows that are installed here, or hold others.
            self.registration = Registration::default();
            self.cancel_requests(|_| true);
        }
        if term > known_term {
            self.fence.observe_term(term);
            self.restart_requests(planner);
        }
        if term >= known_term {
            self.leader.confirm_leader(planner);
        }
    }

    /// Resubmits every operation to `planner`. Requests to a failed planner must not fill the window.
    fn restart_requests(&mut self, planner: PlannerId) {
        self.cancel_requests(|request| !request.is_registration() || request.planner != planner);
        self.operations.requeue_all();
    }

    /// Applies `batch` and reports `results`. `handle` is set if the leader expects a reply.
    pub(crate) fn handle_batch(
        &mut self,
        now_ns: u64,
        planner: PlannerId,
        batch: InstructionBatch,
        mut results: Vec<(OperationToken, OperationResult)>,
        handle: Option<ReplyHandle>,
    ) {
        if !batch.is_defined_in(&self.network) {
            // The leader has a later network version. Past the limit, its request times out.
            if self.early_batches.len() == MAX_EARLY_BATCH_COUNT {
                self.early_batches.pop_front();
            }
            return self.early_batches.push_back(EarlyBatch { planner, batch, results, handle });
        }
        let sending_flows = list_sending_flows(&batch);
        let mut declined_flows =
            Vec::from_iter(batch.instructions.iter().map(Instruction::get_flow));
        self.observe_leader(planner, batch.version.term);
        let is_latest_term = batch.version.term == self.fence.get_minimum().term;
        let instructions = if batch.instructions.is_empty() {
            Some(Vec::new())
        } else {
            self.fence.apply_batch(batch)
        };
        let Some(instructions) = instructions else {
            if let Some(handle) = handle {
                let reply = RelayReply::Stale { minimum: self.fence.get_minimum() };
                self.transport.send_reply(now_ns, handle, encode(&reply));
            }
            return self
                .operations
                .requeue_tokens(results.iter().map(|&(token, _)| token).collect());
        };
        self.emit_leader_instructions(now_ns, instructions);
        if !self.may_decline_flows() {
            self.frames.keep_declined_flows();
        }
        for index in 0..results.len() {
            if let (token, OperationResult::StaleRevision(revision)) = results[index] {
                let tokens = self.operations.list_cancelled_puts(token).into_iter();
                results
                    .extend(tokens.map(|token| (token, OperationResult::StaleRevision(revision))));
            }
        }
        for (token, result) in results {
            match result {
                // The submission to the later leader may yet take effect.
                OperationResult::Refused(_) | OperationResult::Closed { .. } if !is_latest_term => {
                }
                _ if !self.operations.finish_operation(now_ns, token, &result) => {}
                OperationResult::Granted(flow) => {
                    self.submit_answer(now_ns, Answer::Granted { token, flow }, vec![flow]);
                }
                result => self.emit_input(EdgeInput::OperationResult { token, result }),
            }
        }
        if let Some(handle) = handle {
            declined_flows.retain(|&flow| self.frames.is_declined(flow));
            self.submit_answer(now_ns, Answer::Applied { handle, declined_flows }, sending_flows);
        }
    }

    /// Processes a notification. `handle` is set if it arrived as a request.
    pub(crate) fn handle_notification(
        &mut self,
        now_ns: u64,
        planner: PlannerId,
        notification: PlannerNotification,
        handle: Option<ReplyHandle>,
    ) {
        match notification {
            PlannerNotification::Leader { term } => {
                // A planner that starts to lead, even in the same term, has dropped every request.
                if term >= self.fence.get_minimum().term {
                    self.cancel_requests(|_| true);
                    self.operations.requeue_all();
                    self.client_reporter.handle_new_leader(planner);
                }
                self.observe_leader(planner, term);
                if let Some(handle) = handle {
                    let reply = RelayReply::Position(RelayPosition {
                        term: self.fence.get_minimum().term,
                        has_read_flows: self.registration.has_read_flows(),
                        applied_version: self.fence.applied_version,
                        identifiers: IdentifierDigest::new(&self.network),
                    });
                    self.transport.send_reply(now_ns, handle, encode(&reply));
                }
            }
            PlannerNotification::Results { boot_id, batch, results } => {
                let is_own_boot = boot_id == self.transport.get_boot_id();
                let results = if is_own_boot { results } else { Vec::new() };
                self.handle_batch(now_ns, planner, batch, results, handle);
            }
        }
    }

    fn emit_leader_instructions(&mut self, now_ns: u64, instructions: Vec<Instruction>) {
        let filter_instruction = |instruction| self.circuits.filter_instruction(instruction);
        let instructions = instructions.into_iter().map(filter_instruction).collect();
        self.emit_instructions(now_ns, instructions);
    }

    fn emit_instructions(&mut self, now_ns: u64, instructions: Vec<Instruction>) {
        for instruction in instructions {
            if let Instruction::Install { grant, .. } = &instruction {
                self.key_gate.connect_routes(now_ns, self.relay, grant, &mut self.transport);
            }
            self.emit_input(EdgeInput::Instruction(instruction));
        }
    }

    fn submit_answer(&mut self, now_ns: u64, answer: Answer, flows: Vec<FlowId>) {
        if let Some(answer) = self.key_gate.filter_answer(now_ns, answer, flows) {
            self.send_answer(now_ns, answer);
        }
    }

    fn send_answer(&mut self, now_ns: u64, answer: Answer) {
        match answer {
            Answer::Granted { token, flow } => {
                self.emit_input(EdgeInput::OperationResult {
                    token,
                    result: OperationResult::Granted(flow),
                });
            }
            Answer::Applied { handle, declined_flows } => {
                let reply = match declined_flows.is_empty() {
                    true => RelayReply::Applied,
                    false => RelayReply::Declined(declined_flows),
                };
                self.transport.send_reply(now_ns, handle, encode(&reply))
            }
        }
    }

    /// Processes the due timers and sends the requests that may be sent.
    pub(crate) fn flush_outputs(&mut self, now_ns: u64) {
        for answer in self.key_gate.release_answers(now_ns, &self.transport) {
            self.send_answer(now_ns, answer);
        }
        self.expire_operations(now_ns);
        self.send_requests(now_ns);
        self.client_reporter.send_reports(now_ns, &mut self.transport);
        self.circuits.witnesses.send_queries(now_ns, &mut self.transport);
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let is_waiting = self.has_unsent_request() && self.find_target().is_some();
        crate::find_earliest([
            self.transport.poll_timeout(),
            self.key_gate.poll_timeout(),
            self.client_reporter.poll_timeout(),
            self.circuits.witnesses.poll_timeout(),
            self.operations.get_next_deadline_ns(),
            is_waiting.then(|| self.leader.get_retry_ns()),
        ])
    }
}

/// Lists the flows for which `batch` enables the ingress, or prepares it for new routes.
fn list_sending_flows(batch: &InstructionBatch) -> Vec<FlowId> {
    let is_sending = |instruction: &&Instruction| {
        matches!(instruction, Instruction::Install { grant, is_ingress_enabled }
            if *is_ingress_enabled || grant.version > 1)
    };
    batch.instructions.iter().filter(is_sending).map(Instruction::get_flow).collect()
}
