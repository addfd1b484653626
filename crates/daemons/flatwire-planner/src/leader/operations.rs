//! Serves puts and lists. Each name has at most one write in progress, and its other puts wait.

use std::sync::Arc;

use flatwire_admission::SoleHome;
use flatwire_control::messages::{MAX_SOURCE_FLOW_COUNT, Operation, OperationResult};
use flatwire_model::{
    EndpointId, FlowChange, FlowId, FlowPut, FlowSpec, Grant, Refusal, RelayId, validate_name,
};

use super::proposals::Continuation;
use super::search::QueuedOpen;
use super::{Context, Leader, Requester};
use crate::ledger::decision::{Answer, Decision, PutKind, decide_put};
use crate::ledger::{
    Command, FlowKey, FlowPhase, FlowWrite, LedgerState, Rejection, Reservation, create_flow_key,
};

/// Further puts of a busy name are dropped, and their relays report them as pending.
const MAX_DEFERRED_COUNT: usize = 64;

/// An operation and the relay that awaits its result.
pub(crate) struct Submission {
    pub requester: Requester,
    pub operation: Operation,
}

/// A put from a home relay of `key.0`.
pub(super) struct PutRequest {
    pub requester: Requester,
    pub key: FlowKey,
    pub put: FlowPut,
    /// See [`Operation::Put`].
    is_id_ambiguous: bool,
    /// See [`Operation::DeclinedPut`].
    is_declined: bool,
    /// Whether a write for this put has raised the name's revision. A second one could make a concurrent
    /// put of the name stale again and again.
    is_touched: bool,
}

/// A write that is being searched or committed, and the puts of the same name that wait for it.
pub(super) struct PendingWrite {
    request: PutRequest,
    closed_flow: Option<FlowId>,
    deferred: Vec<PutRequest>,
}

impl PendingWrite {
    pub(super) fn get_requester(&self) -> Requester {
        self.request.requester
    }
}

pub(super) fn defer_put(deferred: &mut Vec<PutRequest>, request: PutRequest) {
    deferred.extend((deferred.len() < MAX_DEFERRED_COUNT).then_some(request));
}

impl Leader {
    pub(crate) fn handle_submission(&mut self, context: &Context, submission: Submission) {
        let requester = submission.requester;
        let (source, put, is_id_ambiguous, is_declined) = match submission.operation {
            Operation::Put { source, put, is_id_ambiguous } => {
                (source, put, is_id_ambiguous, false)
            }
            Operation::DeclinedPut { source, put } => (source, put, false, true),
            Operation::List { source, after } => {
                return self.proposals.push_continuation(Continuation::List {
                    requester,
                    source,
                    after,
                });
            }
            Operation::MoveFlow { flow, endpoint, home: relay } => {
                return self.move_flow(context, requester, flow, SoleHome { endpoint, relay });
            }
        };
        if let Err(refusal) = check_home_relay(context.state, requester.relay, source) {
            return self.proposals.push_continuation(Continuation::Reject { requester, refusal });
        }
        let key = (source, put.name.clone());
        self.start_put(
            context,
            PutRequest { requester, key, put, is_id_ambiguous, is_declined, is_touched: false },
        );
    }

    /// Cancels the abandoned puts of the client of `request`, if it asks for that, and then dispatches it.
    pub(super) fn start_put(&mut self, context: &Context, request: PutRequest) {
        let (source, expected) = (request.key.0, request.put.expected);
        if !self.sequencer.skip_revision(expected.revision) {
            self.send_stale_revision(context, request.requester);
        } else if expected.cancels_puts
            && context.state.get_revision_floor(source, context.get_epoch()) <= expected.revision
        {
            let round_trip_ns = context.estimate_path(request.requester.relay).round_trip_ns;
            let Some(request) =
                self.cancellations.hold_if_early(context.now_ns, request, round_trip_ns)
            else {
                return;
            };
            let revision = self.sequencer.allocate_revision(context);
            let expected_revision = expected.revision;
            self.proposals.push_command(Command::CancelPuts {
                source,
                expected_revision,
                revision,
            });
            self.proposals.push_continuation(Continuation::Put(request));
        } else {
            self.dispatch_put(context, request);
        }
    }

    /// Starts or answers `request`.
    pub(super) fn dispatch_put(&mut self, context: &Context, request: PutRequest) {
        if let Some(write) = self.pending_writes.get_mut(&request.key) {
            return defer_put(&mut write.deferred, request);
        }
        let Some(request) = self.contention.defer_if_reserved(request) else { return };
        let PutRequest { key, put, .. } = &request;
        let mut name = context.state.read_name(key, put, context.get_epoch());
        name.written_flow.take_if(|_| request.is_id_ambiguous && name.open_flow.is_some());
        if name.written_flow.is_none() && self.dispatch_to_circuit(context, &request) {
            return;
        }
        let kind = match put.change {
            FlowChange::Open(_) => PutKind::Open,
            FlowChange::Replace(_) => PutKind::Replace,
            FlowChange::Close(_) => PutKind::Close,
        };
        let decision = decide_put(name, kind, put.expected.revision);
        let deferred = match decision {
            Decision::Stale => Vec::new(),
            _ => self.contention.release_name(&request),
        };
        match decision {
            Decision::Stale => {
                self.contention.record_stale_attempt(context, &request);
                if !request.put.expected.cancels_puts {
                    self.cancellations.record_interruption(request.key.0);
                }
                self.send_stale_revision(context, request.requester)
            }
            Decision::Write { closed_flow } => self
                .start_write(context, PendingWrite { request, closed_flow, deferred: Vec::new() }),
            Decision::Keep(answer) if request.is_touched => self.send_answer(request, answer),
            Decision::Keep(_) => {
                self.touch_name(context, key);
                self.proposals.push_continuation(Continuation::Put(PutRequest {
                    is_touched: true,
                    ..request
                }));
            }
        }
        self.dispatch_deferred(context, deferred);
    }

    fn touch_name(&mut self, context: &Context, key: &FlowKey) {
        let revision = self.sequencer.allocate_revision(context);
        self.proposals.push_command(Command::TouchName { key: key.clone(), revision });
    }

    fn send_answer(&mut self, request: PutRequest, answer: Answer) {
        let (requester, outbox) = (request.requester, &mut self.outbox);
        match answer {
            Answer::Granted(flow) => self.installer.add_waiter(flow, requester, outbox),
            Answer::Closed(flow) => self.installer.add_close_waiter(flow, requester, outbox),
            Answer::NotOpen => {
                outbox.queue_result(requester, OperationResult::Closed { was_open: false }, None)
            }
            Answer::Conflict(flow) if self.may_abort_flow(flow) => {
                defer_put(self.conflicting_opens.entry(flow).or_default(), request)
            }
            Answer::Conflict(_) => self.send_refusal(requester, Refusal::Conflict),
        }
    }

    fn may_abort_flow(&self, flow: FlowId) -> bool {
        self.installer.is_undecided(flow)
            && (self.outbox.new_flows.contains(&flow)
                || self.outbox.inherited_flows.contains(&flow))
    }

    /// Repeats the opens whose conflicting flow has been granted or aborted.
    pub(super) fn resume_conflicting_opens(&mut self, context: &Context) {
        for flow in Vec::from_iter(self.conflicting_opens.keys().copied()) {
            if !self.may_abort_flow(flow)
                && let Some(opens) = self.conflicting_opens.remove(&flow)
            {
                self.dispatch_deferred(context, opens);
            }
        }
    }

    /// Proposes a close, or queues the route search of a new flow.
    fn start_write(&mut self, context: &Context, write: PendingWrite) {
        let &PutRequest { requester, ref key, ref put, is_declined, .. } = &write.request;
        let (key, closed_flow) = (key.clone(), write.closed_flow);
        let (spec, is_sole_home) = (put.change.get_spec().cloned(), put.is_sole_home);
        if put.change == FlowChange::Close(None) {
            // Network versions can have left several predecessors of a circuit.
            for flow in context.state.iter_open_flows(&key).skip(1).map(|record| record.grant.flow)
            {
                self.proposals.push_command(Command::Close { flow, close_id: None });
            }
        }
        self.pending_writes.insert(key.clone(), write);
        let Some(spec) = spec else {
            let revision = self.sequencer.allocate_revision(context);
            return self.propose_write(key, revision, None);
        };
        let verdict = check_request(context.state, &key.1, &spec, closed_flow)
            .and_then(|()| match closed_flow {
                None => self.check_flow_count(context, key.0),
                Some(_) => Ok(()),
            })
            .and_then(|()| match is_declined {
                true => Err(create_frame_refusal(context.state, requester.relay)),
                false => Ok(()),
            })
            .and_then(|()| self.sequencer.check_queue_length(spec.class))
            .and_then(|()| self.enter_backlog(context, requester, &spec));
        if let Err(refusal) = verdict {
            return self.start_refusal(context, key, refusal);
        }
        let home = SoleHome { endpoint: key.0, relay: requester.relay };
        let sole_homes = Vec::from_iter(is_sole_home.then_some(home));
        let is_frame_check_due = closed_flow.is_some() && context.may_use_proxy(&spec);
        let (name, arrival_ns) = (key.1, context.now_ns);
        self.queue_open(
            context,
            QueuedOpen {
                name,
                spec,
                sole_homes,
                arrival_ns,
                has_moved_flows: false,
                is_frame_check_due,
            },
        );
    }

    /// Refuses a pending open of `source` if its open flows and pending opens exceed the limit.
    fn check_flow_count(&self, context: &Context, source: EndpointId) -> Result<(), Refusal> {
        let free_count =
            MAX_SOURCE_FLOW_COUNT.saturating_sub(context.state.count_source_flows(source));
        let mut opens = (self.pending_writes.iter())
            .filter(|(key, write)| key.0 == source && write.closed_flow.is_none());
        if self.pending_writes.len() <= free_count || opens.nth(free_count).is_none() {
            return Ok(());
        }
        Err(Refusal::InvalidRequest(format!(
            "an endpoint can be the source of at most {MAX_SOURCE_FLOW_COUNT} flows"
        )))
    }

    /// Proposes the pending write of `key`.
    pub(super) fn propose_write(&mut self, key: FlowKey, revision: u64, grant: Option<Arc<Grant>>) {
        let PendingWrite { request: PutRequest { put, .. }, closed_flow, .. } =
            &self.pending_writes[&key];
        // A replacement is never aborted, since that would leave the name without a flow.
        let new_flow = grant.as_ref().filter(|_| closed_flow.is_none());
        self.outbox.new_flows.extend(new_flow.map(|grant| grant.flow));
        self.proposals.push_command(Command::PutFlow(Box::new(FlowWrite {
            key,
            expected_revision: put.expected.revision,
            revision,
            request_id: put.request_id.unwrap_or(revision),
            closed_flow: *closed_flow,
            grant,
        })));
    }

    pub(super) fn finish_write(
        &mut self,
        context: &Context,
        write: &FlowWrite,
        result: Result<(), Rejection>,
    ) {
        write.grant.iter().for_each(|grant| self.finish_proposal(grant.flow, result.is_err()));
        if let (Some(grant), Err(_)) = (&write.grant, &result) {
            self.outbox.new_flows.remove(&grant.flow);
            let routes = grant.iter_routes().cloned().collect();
            self.sequencer.release_reservations([Reservation { grant: grant.clone(), routes }]);
        }
        let requester = self.pending_writes[&write.key].request.requester;
        self.outbox.backlog.finish_shared_stages(requester);
        match (result, write.closed_flow, &write.grant) {
            (Err(Rejection::Refused(refusal)), ..) => {
                return self.finish_refusal(context, &write.key, refusal);
            }
            (Err(Rejection::Obsolete), ..) => {
                let request = &self.pending_writes[&write.key].request;
                self.contention.reserve_name(context, request);
                self.cancellations.record_interruption(write.key.0);
                self.send_stale_revision(context, requester)
            }
            (Ok(()), closed_flow, None) => {
                let flow = closed_flow.expect("a write without a grant closes a flow");
                self.finish_close(context, flow);
                self.installer.add_close_waiter(flow, requester, &mut self.outbox);
            }
            (Ok(()), closed_flow, Some(grant)) => {
                closed_flow.into_iter().for_each(|flow| self.finish_close(context, flow));
                self.track_flow(context, grant.flow);
                if let Err(refusal) = context.state.get_links().check_supply(grant.iter_routes())
                    && let Some(route) = grant.iter_routes().next()
                    && closed_flow.is_none()
                {
                    // The applied ledger contradicts the speculative one. No ingress has the flow yet.
                    self.installer.abort_flow(grant.flow, route.egress, &mut self.proposals);
                    return self.start_refusal(context, create_flow_key(grant), refusal);
                }
                self.installer.add_waiter(grant.flow, requester, &mut self.outbox);
            }
        }
        let deferred = self.pending_writes.remove(&write.key).map(|write| write.deferred);
        self.dispatch_deferred(context, deferred.unwrap_or_default());
    }

    /// Starts the removal of the closed `flow`, and answers the opens that awaited its installation.
    pub(super) fn finish_close(&mut self, context: &Context, flow: FlowId) {
        for requester in self.installer.take_waiters(flow) {
            self.outbox.queue_result(requester, OperationResult::Closed { was_open: true }, None);
        }
        self.track_flow(context, flow);
    }

    /// Refuses the pending write of `key`, once a commit has made its other attempts stale.
    pub(super) fn start_refusal(&mut self, context: &Context, key: FlowKey, refusal: Refusal) {
        self.touch_name(context, &key);
        self.proposals.push_continuation(Continuation::Refuse { key, refusal });
    }

    /// Sends `refusal`, also to the deferred puts with the same change, such as the one that a
    /// dual-homed endpoint sent through its other relay.
    pub(super) fn finish_refusal(&mut self, context: &Context, key: &FlowKey, refusal: Refusal) {
        let Some(PendingWrite { request, mut deferred, .. }) = self.pending_writes.remove(key)
        else {
            return;
        };
        for duplicate in deferred.extract_if(.., |other| other.put.change == request.put.change) {
            self.send_refusal(duplicate.requester, refusal.clone());
        }
        self.send_refusal(request.requester, refusal);
        self.dispatch_deferred(context, deferred);
    }

    /// Has the opens repeated if they were cancelled, or if the egress `relay` has failed, since the
    /// destination may have another home relay. Refuses them if it is in service and silent.
    pub(super) fn finish_abort(&mut self, context: &Context, flow: FlowId, relay: RelayId) {
        let is_repeated =
            context.outages.relays.contains(&relay) || self.installer.is_cancelled(flow);
        for requester in self.installer.take_waiters(flow) {
            if is_repeated {
                if let Some(record) = context.state.get_flow(flow) {
                    self.cancellations.record_interruption(record.grant.spec.source);
                }
                self.send_stale_revision(context, requester);
            } else if self.installer.is_declined(flow) {
                self.send_refusal(requester, create_frame_refusal(context.state, relay));
            } else {
                let relay = context.state.get_network().get_relay(relay).name.clone();
                self.send_refusal(requester, Refusal::Installation { relay });
            }
        }
    }

    pub(super) fn send_refusal(&mut self, requester: Requester, refusal: Refusal) {
        self.outbox.queue_result(requester, OperationResult::Refused(refusal), None);
    }

    fn send_stale_revision(&mut self, context: &Context, requester: Requester) {
        let revision = context.state.get_last_revision(context.get_epoch());
        self.outbox.queue_result(requester, OperationResult::StaleRevision(revision), None);
    }

    pub(super) fn dispatch_deferred(&mut self, context: &Context, deferred: Vec<PutRequest>) {
        deferred.into_iter().for_each(|request| self.dispatch_put(context, request));
    }

    /// Sends one page of the flows that this leader can no longer abort.
    pub(super) fn send_list(
        &mut self,
        context: &Context,
        requester: Requester,
        source: Option<EndpointId>,
        after: Option<FlowId>,
    ) {
        let records: &mut dyn Iterator<Item = _> = match source {
            Some(source) => &mut context.state.iter_source_flows(source, after),
            None => &mut context.state.iter_flows_after(after),
        };
        let mut visible = records
            .filter(|record| record.phase == FlowPhase::Active)
            .filter(|record| !self.outbox.new_flows.contains(&record.grant.flow))
            .map(|record| record.grant.clone());
        let grants =
            context.create_page_budget(requester.relay).take_items(&mut visible, |grant| grant);
        let has_more = visible.next().is_some();
        for grant in &grants {
            self.outbox.inherited_flows.remove(&grant.flow);
        }
        let sole_homes = self.select_sole_homes(context, grants.iter().map(Arc::as_ref));
        let result = OperationResult::Listed { grants, has_more, sole_homes };
        self.outbox.queue_result(requester, result, None);
    }
}

pub(super) fn create_frame_refusal(state: &LedgerState, relay: RelayId) -> Refusal {
    let name = &state.get_network().get_relay(relay).name;
    Refusal::Capacity { link: format!("between relay {name} and its proxy (--frame-bytes)") }
}

/// Applies the checks that need no route search.
fn check_request(
    state: &LedgerState,
    name: &str,
    spec: &FlowSpec,
    replaced_flow: Option<FlowId>,
) -> Result<(), Refusal> {
    validate_name("flow", name).map_err(|error| Refusal::InvalidRequest(error.to_string()))?;
    state.check_policy(spec, replaced_flow)
}

/// An unknown `source` passes: it has no flow to close, and the policy refuses its opens.
fn check_home_relay(
    state: &LedgerState,
    relay: RelayId,
    source: EndpointId,
) -> Result<(), Refusal> {
    match state.get_network().endpoints.get(source.to_index()) {
        Some(source) if !source.home_relays.contains(&relay) => Err(Refusal::Policy(format!(
            "the request did not come from a home relay of {:?}",
            source.name
        ))),
        _ => Ok(()),
    }
}
