//! Batches instructions and results for each relay. An instruction is derived from the ledger when
//! it is sent, so a queue holds each flow once however often the flow changes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use flatwire_control::messages::{
    Instruction, OperationResult, OperationToken, PlannerNotification, RelayRequest,
};
use flatwire_model::{ControlPriority, FlowClass, FlowId, NS_PER_MS, Refusal, RelayId};

use super::Context;
use super::backlog::Backlog;
use super::early_installation::ProposedFlow;
use crate::ledger::{FIRST_REVISION, FlowPhase, FlowRecord};

/// Most unanswered requests to one relay at one priority.
const MAX_IN_FLIGHT_COUNT: usize = 16;
/// Most queued instructions, and most results, in one request.
const MAX_REQUEST_ITEM_COUNT: usize = 64;
/// Further results for a relay are dropped, and it reports their operations as pending.
const MAX_QUEUED_RESULT_COUNT: usize = 65_536;
const RETRY_DELAY_NS: u64 = 20 * NS_PER_MS;
/// A relay is congested if it takes this long to answer, and has this many instructions to answer.
const CONGESTION_DELAY_NS: u64 = 500 * NS_PER_MS;
const CONGESTION_INSTRUCTION_COUNT: usize = 128;

/// Identifies one submitted operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Requester {
    pub relay: RelayId,
    pub boot_id: u64,
    pub token: OperationToken,
}

/// What a request to a relay carried.
pub(crate) struct Delivery {
    pub relay: RelayId,
    pub priority: ControlPriority,
    pub(super) revisions: Vec<SentRevision>,
}

/// The revision from which an instruction was derived.
#[derive(Clone, Copy)]
pub(super) struct SentRevision {
    pub flow: FlowId,
    pub revision: u32,
    /// Whether the instruction left the ingress disabled, or on its previous routes.
    pub is_preparation: bool,
}

/// A request to send, whose outcome is reported with `delivery`.
pub(crate) struct OutgoingRequest {
    pub request: RelayRequest,
    pub delivery: Delivery,
}

struct QueuedResult {
    requester: Requester,
    result: OperationResult,
    /// The flow whose instruction the relay must apply before it reports the result.
    flow: Option<FlowId>,
}

type QueueKey = (RelayId, ControlPriority);

#[derive(Default)]
struct Queue {
    flows: BTreeSet<(FlowClass, FlowId)>,
    results: VecDeque<QueuedResult>,
    /// The send time and instruction count of each unanswered request, as if answers came in order.
    in_flight: VecDeque<(u64, usize)>,
    retry_ns: u64,
}

#[derive(Default)]
pub(super) struct Outbox {
    pub backlog: Backlog,
    /// The flows that this leader may still abort, because it has enabled none of their ingresses.
    pub new_flows: BTreeSet<FlowId>,
    /// Those of them that relays install before their commit.
    pub proposed_flows: BTreeMap<FlowId, ProposedFlow>,
    /// The new flows of earlier leaders, until this one shows them to a client or a registering relay.
    pub inherited_flows: BTreeSet<FlowId>,
    /// The inherited flows with a silent egress, for which the source's homes are to be queried.
    pub due_grant_checks: Vec<FlowId>,
    queues: BTreeMap<QueueKey, Queue>,
    /// The queues to examine at the next flush.
    ready: BTreeSet<QueueKey>,
    retries: VecDeque<(u64, QueueKey)>,
    /// The flows whose ingresses must not switch to the current grant yet.
    preparing_flows: BTreeSet<FlowId>,
    last_acknowledgement_ns: BTreeMap<RelayId, u64>,
    /// The relays that may follow another ledger. Their queues are not flushed.
    unverified_relays: BTreeSet<RelayId>,
}

impl Outbox {
    pub(crate) fn mark_unverified(&mut self, relays: impl Iterator<Item = RelayId>) {
        self.unverified_relays.extend(relays);
    }

    pub(crate) fn is_verified(&self, relay: RelayId) -> bool {
        !self.unverified_relays.contains(&relay)
    }

    pub(crate) fn iter_unverified(&self) -> impl Iterator<Item = RelayId> {
        self.unverified_relays.iter().copied()
    }

    pub(crate) fn mark_verified(&mut self, relay: RelayId) {
        if self.unverified_relays.remove(&relay) {
            self.ready.extend(self.queues.keys().filter(|key| key.0 == relay));
        }
    }

    pub(crate) fn set_preparation(&mut self, flow: FlowId, is_preparing: bool) {
        if is_preparing {
            self.preparing_flows.insert(flow);
        } else {
            self.preparing_flows.remove(&flow);
        }
    }

    pub(crate) fn queue_instruction(&mut self, relay: RelayId, record: &FlowRecord) {
        let grant = &record.grant;
        let is_rerouted = record.phase == FlowPhase::Active && grant.version > 1;
        let priority =
            if is_rerouted { ControlPriority::Restoration } else { ControlPriority::Setup };
        self.select_queue((relay, priority)).flows.insert((grant.spec.class, grant.flow));
    }

    /// Like [`Self::queue_instruction`], for a flow that the ledger does not have.
    pub(crate) fn queue_setup(&mut self, relay: RelayId, class: FlowClass, flow: FlowId) {
        self.select_queue((relay, ControlPriority::Setup)).flows.insert((class, flow));
    }

    pub(crate) fn cancel_instruction(&mut self, relay: RelayId, record: &FlowRecord) {
        for priority in [ControlPriority::Restoration, ControlPriority::Setup] {
            if let Some(queue) = self.queues.get_mut(&(relay, priority)) {
                queue.flows.remove(&(record.grant.spec.class, record.grant.flow));
            }
        }
    }

    pub(crate) fn queue_result(
        &mut self,
        requester: Requester,
        result: OperationResult,
        flow: Option<FlowId>,
    ) {
        self.backlog.remove_open(requester);
        // This refusal overtakes the instructions that may have caused it.
        let priority = match result {
            OperationResult::Refused(Refusal::Overloaded) => ControlPriority::Restoration,
            // A page can occupy a slow link for seconds.
            OperationResult::Listed { .. } => ControlPriority::Telemetry,
            _ => ControlPriority::Setup,
        };
        let results = &mut self.select_queue((requester.relay, priority)).results;
        if results.len() < MAX_QUEUED_RESULT_COUNT {
            results.push_back(QueuedResult { requester, result, flow });
        }
    }

    fn select_queue(&mut self, key: QueueKey) -> &mut Queue {
        self.ready.insert(key);
        self.queues.entry(key).or_default()
    }

    pub(crate) fn finish_delivery(&mut self, now_ns: u64, delivery: &Delivery, is_applied: bool) {
        let key = (delivery.relay, delivery.priority);
        let queue = self.select_queue(key);
        queue.in_flight.pop_front();
        if is_applied {
            self.last_acknowledgement_ns.insert(delivery.relay, now_ns);
        } else {
            queue.retry_ns = now_ns + RETRY_DELAY_NS;
            self.retries.push_back((now_ns + RETRY_DELAY_NS, key));
        }
    }

    /// Returns the time at which `relay` last applied a request, or 0.
    pub(crate) fn get_last_acknowledgement_ns(&self, relay: RelayId) -> u64 {
        self.last_acknowledgement_ns.get(&relay).copied().unwrap_or(0)
    }

    /// Returns the age of the oldest request for setups that `relay` has not answered, or 0.
    pub(crate) fn get_answer_delay_ns(&self, now_ns: u64, relay: RelayId) -> u64 {
        let queue = self.queues.get(&(relay, ControlPriority::Setup));
        queue.and_then(|queue| queue.in_flight.front()).map_or(0, |(sent_ns, _)| now_ns - sent_ns)
    }

    /// Returns whether `relay` answers more slowly than setups add instructions for it.
    pub(crate) fn is_congested(&self, now_ns: u64, relay: RelayId) -> bool {
        let Some(queue) = self.queues.get(&(relay, ControlPriority::Setup)) else { return false };
        let sent_count: usize = queue.in_flight.iter().map(|(_, count)| count).sum();
        sent_count + queue.flows.len() >= CONGESTION_INSTRUCTION_COUNT
            && self.get_answer_delay_ns(now_ns, relay) >= CONGESTION_DELAY_NS
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.retries.front().map(|(retry_ns, _)| *retry_ns)
    }

    pub(crate) fn flush_requests(
        &mut self,
        context: &Context,
        mut send: impl FnMut(OutgoingRequest),
    ) {
        while let Some((_, key)) =
            self.retries.pop_front_if(|(retry_ns, _)| *retry_ns <= context.now_ns)
        {
            self.ready.insert(key);
        }
        for key in std::mem::take(&mut self.ready) {
            if !self.is_verified(key.0) {
                continue;
            }
            let queue = self.queues.entry(key).or_default();
            while queue.in_flight.len() < queue.get_window(key.1)
                && queue.retry_ns <= context.now_ns
                && !(queue.flows.is_empty() && queue.results.is_empty())
            {
                let request = queue.take_request(context, key, &self.proposed_flows, |record| {
                    let flow = record.grant.flow;
                    self.new_flows.contains(&flow)
                        || self.preparing_flows.contains(&flow) && record.is_ingress(key.0)
                });
                queue.in_flight.push_back((context.now_ns, request.delivery.revisions.len()));
                send(request);
            }
        }
    }
}

impl Queue {
    /// Returns the most unanswered requests. Many small requests with refusals would starve the
    /// setups on a slow link.
    fn get_window(&self, priority: ControlPriority) -> usize {
        let is_small = self.flows.is_empty() && self.results.len() < MAX_REQUEST_ITEM_COUNT;
        if is_small && priority == ControlPriority::Restoration { 1 } else { MAX_IN_FLIGHT_COUNT }
    }

    fn take_request(
        &mut self,
        context: &Context,
        (relay, priority): QueueKey,
        proposed_flows: &BTreeMap<FlowId, ProposedFlow>,
        is_preparation: impl Fn(&FlowRecord) -> bool,
    ) -> OutgoingRequest {
        let queued_flows =
            std::iter::from_fn(|| self.flows.pop_first()).take(MAX_REQUEST_ITEM_COUNT);
        let mut flows: BTreeSet<_> = queued_flows.map(|(_, flow)| flow).collect();
        let boot_id = self.results.front().map(|queued| queued.requester.boot_id);
        let mut results = Vec::new();
        while results.len() < MAX_REQUEST_ITEM_COUNT
            && let Some(queued) =
                self.results.pop_front_if(|queued| Some(queued.requester.boot_id) == boot_id)
        {
            flows.extend(queued.flow);
            results.push((queued.requester.token, queued.result));
        }
        let mut revisions = Vec::with_capacity(flows.len());
        let mut network_version = context.state.get_required_network_version();
        let derive_instruction = |flow| match context.state.get_flow(flow) {
            Some(record) => {
                network_version = network_version.max(record.standing.network_version);
                let is_preparation = is_preparation(record);
                revisions.push(SentRevision { flow, revision: record.revision, is_preparation });
                record.derive_instruction(relay, !is_preparation)
            }
            None => match proposed_flows.get(&flow).and_then(|flow| flow.find_instruction(relay)) {
                Some(instruction) => {
                    revisions.push(SentRevision {
                        flow,
                        revision: FIRST_REVISION,
                        is_preparation: true,
                    });
                    instruction
                }
                None => Instruction::Remove(flow),
            },
        };
        let instructions = flows.into_iter().map(derive_instruction).collect();
        let batch = context.create_batch(network_version, instructions);
        let request = match boot_id {
            Some(boot_id) => {
                RelayRequest::Notify(PlannerNotification::Results { boot_id, batch, results })
            }
            None => RelayRequest::Instruct(batch),
        };
        OutgoingRequest { request, delivery: Delivery { relay, priority, revisions } }
    }
}
