//! Batches instructions and results for each relay. An instruction is derived from the ledger when
//! it is sent, so a queue holds each flow once however often the flow changes.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use flatwire_control::messages::{
    Instruction, OperationResult, OperationToken, PlannerNotification, RelayRequest,
};
use flatwire_control::{PageBudget, PathEstimate};
use flatwire_model::{FlowClass, FlowId, NS_PER_MS, Refusal, RelayId};

use super::Context;
use super::backlog::Backlog;
use super::early_installation::ProposedFlow;
use crate::ledger::{FIRST_REVISION, FlowPhase, FlowRecord};

/// Most instructions and results in one request, however many its path would carry.
const MAX_REQUEST_ITEM_COUNT: usize = 128;
/// Fewer refusals wait for the answer to the previous request.
const MIN_REFUSAL_BATCH_COUNT: usize = 64;
/// Further results for a relay are dropped, and it reports their operations as pending.
const MAX_QUEUED_RESULT_COUNT: usize = 65_536;
const RETRY_DELAY_NS: u64 = 20 * NS_PER_MS;
/// A relay is congested if its instructions wait this long beyond the round trip, and for a further round trip.
/// A shorter queue would run empty before the opens that are admitted after it reach their second stage.
const CONGESTION_DELAY_NS: u64 = 500 * NS_PER_MS;
/// It is not while it has fewer to answer than this, so neither a stall at a low rate nor a short burst
/// on a thin line is refused.
const CONGESTION_INSTRUCTION_COUNT: usize = 128;

/// Each relay has a queue and a window for each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    /// The opens and repairs of trips.
    Trip,
    /// Other repairs, and refusals for overload, which overtake the instructions that may have caused them.
    Repair,
    Setup,
    List,
}

/// Identifies one submitted operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Requester {
    pub relay: RelayId,
    pub boot_id: u64,
    pub token: OperationToken,
    /// Whether the operation opens or replaces a trip.
    pub is_trip: bool,
}

/// What a request to a relay carried.
pub(crate) struct Delivery {
    pub relay: RelayId,
    pub lane: Lane,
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

type QueueKey = (RelayId, Lane);

#[derive(Default)]
struct Queue {
    flows: BTreeSet<(FlowClass, FlowId)>,
    results: VecDeque<QueuedResult>,
    /// The unanswered requests, as if answers came in order.
    in_flight: VecDeque<SentRequest>,
    /// The time and `answered_count` at which each of `flows` and each unanswered instruction was queued, in the same sense.
    starts: VecDeque<(u64, usize)>,
    answered_count: usize,
    retry_ns: u64,
}

struct SentRequest {
    instruction_count: usize,
    item_bytes: usize,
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
        let lane = match record.phase {
            FlowPhase::Active if grant.spec.class == FlowClass::Trip => Lane::Trip,
            _ if is_rerouted => Lane::Repair,
            _ => Lane::Setup,
        };
        self.select_queue((relay, lane)).flows.insert((grant.spec.class, grant.flow));
    }

    /// Like [`Self::queue_instruction`], for a flow that the ledger does not have.
    pub(crate) fn queue_setup(&mut self, relay: RelayId, class: FlowClass, flow: FlowId) {
        let lane = if class == FlowClass::Trip { Lane::Trip } else { Lane::Setup };
        self.select_queue((relay, lane)).flows.insert((class, flow));
    }

    pub(crate) fn cancel_instruction(&mut self, relay: RelayId, record: &FlowRecord) {
        for lane in [Lane::Trip, Lane::Repair, Lane::Setup] {
            if let Some(queue) = self.queues.get_mut(&(relay, lane)) {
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
        let lane = match result {
            _ if requester.is_trip => Lane::Trip,
            OperationResult::Refused(Refusal::Overloaded) => Lane::Repair,
            OperationResult::Listed { .. } => Lane::List,
            _ => Lane::Setup,
        };
        let results = &mut self.select_queue((requester.relay, lane)).results;
        if results.len() < MAX_QUEUED_RESULT_COUNT {
            results.push_back(QueuedResult { requester, result, flow });
        }
    }

    fn select_queue(&mut self, key: QueueKey) -> &mut Queue {
        self.ready.insert(key);
        self.queues.entry(key).or_default()
    }

    pub(crate) fn finish_delivery(&mut self, now_ns: u64, delivery: &Delivery, is_applied: bool) {
        let key = (delivery.relay, delivery.lane);
        let queue = self.select_queue(key);
        let count = queue.in_flight.pop_front().map_or(0, |request| request.instruction_count);
        queue.starts.drain(..count.min(queue.starts.len()));
        queue.answered_count += count;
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

    /// Returns how long the instructions of setups wait for `relay`, beyond the round trip of its `path`. That
    /// is the age of the oldest, or the time that all of them need at the rate of the answers since then if that is less.
    pub(crate) fn get_answer_delay_ns(
        &self,
        now_ns: u64,
        relay: RelayId,
        path: PathEstimate,
    ) -> u64 {
        let Some(queue) = self.queues.get(&(relay, Lane::Setup)) else { return 0 };
        let Some(&(start_ns, earlier_count)) = queue.starts.front() else { return 0 };
        let (age_ns, answered_count) = (now_ns - start_ns, queue.answered_count - earlier_count);
        let drain_ns = age_ns * queue.starts.len() as u64 / answered_count.max(1) as u64;
        age_ns.min(drain_ns).saturating_sub(path.round_trip_ns)
    }

    /// Returns whether `relay` answers more slowly than setups add instructions for it.
    pub(crate) fn is_congested(&self, now_ns: u64, relay: RelayId, path: PathEstimate) -> bool {
        let queue = self.queues.get(&(relay, Lane::Setup));
        queue.is_some_and(|queue| queue.starts.len() >= CONGESTION_INSTRUCTION_COUNT)
            && self.get_answer_delay_ns(now_ns, relay, path)
                >= CONGESTION_DELAY_NS + path.round_trip_ns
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
            let (queue, path) = (self.queues.entry(key).or_default(), context.estimate_path(key.0));
            while queue.is_window_open(key.1, path)
                && queue.retry_ns <= context.now_ns
                && !(queue.flows.is_empty() && queue.results.is_empty())
            {
                let request =
                    queue.take_request(context, key, path, &self.proposed_flows, |record| {
                        let flow = record.grant.flow;
                        self.new_flows.contains(&flow)
                            || self.preparing_flows.contains(&flow) && record.is_ingress(key.0)
                    });
                send(request);
            }
            let sent_count: usize = queue.in_flight.iter().map(|sent| sent.instruction_count).sum();
            let start = (context.now_ns, queue.answered_count);
            queue.starts.resize(sent_count + queue.flows.len(), start);
        }
    }
}

impl Queue {
    /// Many small requests with refusals would starve the setups on a slow link.
    fn is_window_open(&self, lane: Lane, path: PathEstimate) -> bool {
        let is_small = self.flows.is_empty() && self.results.len() < MIN_REFUSAL_BATCH_COUNT;
        if is_small && lane == Lane::Repair {
            return self.in_flight.is_empty();
        }
        let sent_bytes = self.in_flight.iter().map(|sent| sent.item_bytes).sum();
        path.is_window_open(self.in_flight.len(), sent_bytes)
    }

    fn take_request(
        &mut self,
        context: &Context,
        (relay, lane): QueueKey,
        path: PathEstimate,
        proposed_flows: &BTreeMap<FlowId, ProposedFlow>,
        is_preparation: impl Fn(&FlowRecord) -> bool,
    ) -> OutgoingRequest {
        let mut revisions = Vec::new();
        let mut network_version = context.state.get_required_network_version();
        let mut derive_instruction = |flow| match context.state.get_flow(flow) {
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
        let mut budget = PageBudget::new(path.compute_request_bytes(), MAX_REQUEST_ITEM_COUNT);
        let (mut instructions, mut results) = (BTreeMap::new(), Vec::new());
        let boot_id = self.results.front().map(|queued| queued.requester.boot_id);
        // Results and instructions alternate, so neither starves the other.
        while budget.has_space() {
            let queued =
                self.results.pop_front_if(|queued| Some(queued.requester.boot_id) == boot_id);
            let queued_flow = self.flows.pop_first().map(|(_, flow)| flow);
            if queued.is_none() && queued_flow.is_none() {
                break;
            }
            let result_flow = queued.as_ref().and_then(|queued| queued.flow);
            // The grant of a result is usually queued too, and is sent only once.
            if let Some(record) = result_flow.and_then(|flow| context.state.get_flow(flow)) {
                self.flows.remove(&(record.grant.spec.class, record.grant.flow));
            }
            for flow in queued_flow.into_iter().chain(result_flow) {
                if let Entry::Vacant(entry) = instructions.entry(flow) {
                    budget.charge_item(entry.insert(derive_instruction(flow)));
                }
            }
            if let Some(queued) = queued {
                budget.charge_item(results.push_mut((queued.requester.token, queued.result)));
            }
        }
        let (instruction_count, item_bytes) = (instructions.len(), budget.used_bytes);
        self.in_flight.push_back(SentRequest { instruction_count, item_bytes });
        let batch = context.create_batch(network_version, instructions.into_values().collect());
        let request = match boot_id {
            Some(boot_id) => {
                RelayRequest::Notify(PlannerNotification::Results { boot_id, batch, results })
            }
            None => RelayRequest::Instruct(batch),
        };
        OutgoingRequest { request, delivery: Delivery { relay, lane, revisions } }
    }
}
