//! Opens, closes and lists. Operations on one flow name are handled one at a time.

use std::sync::Arc;

use flatwire_admission::SoleHome;
use flatwire_control::messages::{MAX_PAGE_FLOW_COUNT, Operation, OperationResult};
use flatwire_model::{EndpointId, FlowId, FlowSpec, Grant, Refusal, RelayId, validate_name};

use super::cancellations::{is_initial_epoch, is_known_source};
use super::proposals::Continuation;
use super::search::QueuedOpen;
use super::{Context, Leader, Requester};
use crate::ledger::{
    Command, FlowKey, FlowPhase, FlowRecord, LedgerState, Rejection, Reservation, create_flow_key,
};

/// Further operations on a busy name are dropped, and their relays report them as pending.
const MAX_DEFERRED_COUNT: usize = 64;

/// An operation and the relay that awaits its result.
pub(crate) struct Submission {
    pub requester: Requester,
    pub operation: Operation,
}

/// An open or close in progress, and the operations on the same name that wait for it.
pub(super) struct PendingChange {
    requester: Requester,
    open_id: Option<u64>,
    /// Whether a client of the source has abandoned an attempt since this change started.
    pub is_cancelled: bool,
    /// Whether an earlier command, such as an abort, has ended the flow that this change closes.
    is_obsolete: bool,
    deferred: Vec<Submission>,
}

impl PendingChange {
    fn new(requester: Requester, open_id: Option<u64>) -> Self {
        Self { requester, open_id, is_cancelled: false, is_obsolete: false, deferred: Vec::new() }
    }
}

impl Leader {
    pub(crate) fn handle_submission(&mut self, context: &Context, submission: Submission) {
        self.dispatch_submission(context, submission, false);
    }

    /// Starts or answers `submission`. An answer read from the ledger needs `is_confirmed`: that an
    /// entry was committed since the submission arrived.
    pub(super) fn dispatch_submission(
        &mut self,
        context: &Context,
        submission: Submission,
        is_confirmed: bool,
    ) {
        let requester = submission.requester;
        if let Some(result) = self.recent_results.get(context, requester) {
            return self.outbox.queue_result(requester, result, None);
        }
        let (key, epoch) = match &submission.operation {
            Operation::Open { name, spec, epoch, .. } => ((spec.source, name.clone()), *epoch),
            Operation::Close { source, name, epoch, .. }
            | Operation::Withdraw { source, name, epoch, .. } => ((*source, name.clone()), *epoch),
            &Operation::MoveFlow { flow, endpoint, home: relay } => {
                let home = SoleHome { endpoint, relay };
                return self.move_flow(context, requester, flow, home);
            }
            &Operation::List { source, after } if is_confirmed => {
                let is_hidden = |flow| {
                    self.outbox.new_flows.contains(&flow) || self.withdrawn_flows.contains(&flow)
                };
                let mut result = list_flows(context.state, is_hidden, source, after);
                if let OperationResult::Listed { grants, sole_homes, .. } = &mut result {
                    *sole_homes = self.home_reports.select_sole_homes(context.now_ns, grants);
                    for grant in grants {
                        self.outbox.inherited_flows.remove(&grant.flow);
                        self.withdrawable_flows.remove_flow(grant.flow);
                    }
                }
                return self.outbox.queue_result(requester, result, None);
            }
            Operation::List { .. } => {
                return self.proposals.push_continuation(Continuation::Dispatch(submission));
            }
        };
        // Even a refused request can cancel others, so this precedes the check of its epoch.
        if let Err(refusal) = check_home_relay(context.state, requester.relay, key.0) {
            return match is_confirmed {
                true => self.send_refusal(context, requester, refusal),
                false => self.proposals.push_continuation(Continuation::Dispatch(submission)),
            };
        }
        let Some(submission) = self.dispatch_to_circuit(context, submission, &key) else { return };
        // A new epoch would change this identifier, so the check precedes that of the epoch.
        if let Operation::Close { close_id, flow: None, .. } = submission.operation
            && let flow @ Some(_) = context.state.find_retried_close(&key, close_id)
        {
            let result = OperationResult::Closed { was_open: true };
            return self.send_result(context, requester, result, flow);
        }
        let Some(submission) = self.check_epoch(context, submission, &key, epoch) else { return };
        if let Operation::Withdraw { flow, open_id, .. } = submission.operation {
            return self.withdraw_open(context, requester, key, (flow, open_id));
        }
        if let Operation::Close { close_id, flow, .. } = submission.operation
            && let flow @ Some(_) = context.state.find_close_request(&key, close_id).or_else(|| {
                // A client with epoch 0 has never repeated a request.
                context.state.find_unknown_close(&key, flow).filter(|_| epoch > 0)
            })
        {
            let result = OperationResult::Closed { was_open: true };
            return self.send_result(context, requester, result, flow);
        }
        let created_flow = match submission.operation {
            Operation::Open { open_id: Some(open_id), .. } => {
                context.state.find_open_request(open_id)
            }
            _ => None,
        };
        if created_flow.is_some_and(|flow| !is_open(context.state, flow)) {
            let result = OperationResult::Closed { was_open: true };
            return self.send_result(context, requester, result, created_flow);
        }
        let is_new_client = is_initial_epoch(epoch) && is_known_source(context, &key);
        let record = select_open_flow(context.state, &key, &submission.operation);
        if let Some(record) = record.filter(|record| created_flow != Some(record.grant.flow)) {
            self.withdrawable_flows.remove_flow(record.grant.flow);
        }
        match (submission.operation, record) {
            (
                Operation::Open { spec, closed_flow: known_flow, open_id, is_sole_home, .. },
                None,
            ) => {
                let closed_flow = context.state.find_closed_flow(&key);
                if let Some(closed_flow) = closed_flow.filter(|_| closed_flow > known_flow) {
                    let result = OperationResult::StaleGeneration { closed_flow };
                    return self.outbox.queue_result(requester, result, None);
                }
                if is_new_client {
                    self.cancel_requests(context, &key);
                }
                self.start_open(
                    context,
                    PendingChange::new(requester, open_id),
                    key,
                    spec,
                    is_sole_home,
                );
            }
            (Operation::Open { spec, .. }, Some(record))
                if spec == record.grant.spec && created_flow != Some(record.grant.flow) =>
            {
                // No close that another process has left behind may end the flow after this grant.
                self.cancel_requests(context, &key);
                let (source, flow) = (key.0, record.grant.flow);
                self.proposals.push_continuation(Continuation::Regrant { requester, source, flow });
            }
            (Operation::Close { flow, confirms_generation: true, .. }, Some(record))
                if flow != Some(record.grant.flow) =>
            {
                let result = OperationResult::StaleGeneration { closed_flow: record.grant.flow };
                self.outbox.queue_result(requester, result, None);
            }
            (Operation::Close { flow, close_id, .. }, Some(record))
                if flow.is_none_or(|flow| flow == record.grant.flow) =>
            {
                if is_new_client {
                    self.cancel_requests(context, &key);
                }
                self.proposals.push_command(Command::Close {
                    flow: record.grant.flow,
                    close_id: Some(close_id),
                });
                self.start_close(requester, key, Some(record.grant.flow));
            }
            (
                Operation::Close { flow: None, .. }
                | Operation::Close { confirms_generation: true, .. },
                None,
            ) if is_known_source(context, &key) => {
                self.cancel_requests(context, &key);
                self.start_close(requester, key, None);
            }
            _ if is_new_client => self.assign_epoch(context, requester, &key),
            (Operation::Open { spec, .. }, Some(record))
                if spec == record.grant.spec
                    && (is_confirmed || self.outbox.new_flows.contains(&record.grant.flow)) =>
            {
                self.join_flow(record.grant.flow, requester);
            }
            (operation, _) if !is_confirmed => {
                self.proposals
                    .push_continuation(Continuation::Dispatch(Submission { requester, operation }));
            }
            (Operation::Close { flow, .. }, _) => {
                self.send_result(
                    context,
                    requester,
                    OperationResult::Closed { was_open: false },
                    flow,
                );
            }
            (operation, Some(record)) if self.may_abort_flow(record.grant.flow) => {
                let opens = self.conflicting_opens.entry(record.grant.flow).or_default();
                let submission = Submission { requester, operation };
                opens.extend((opens.len() < MAX_DEFERRED_COUNT).then_some(submission));
            }
            _ => self.send_refusal(context, requester, Refusal::Conflict),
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

    /// Queues `submission` behind the change of `key` that is in progress, or else returns it.
    pub(super) fn defer_submission(
        &mut self,
        key: &FlowKey,
        submission: Submission,
    ) -> Option<Submission> {
        let Some(PendingChange { deferred, .. }) = self.pending_changes.get_mut(key) else {
            return Some(submission);
        };
        deferred.extend((deferred.len() < MAX_DEFERRED_COUNT).then_some(submission));
        None
    }

    fn start_open(
        &mut self,
        context: &Context,
        change: PendingChange,
        key: FlowKey,
        spec: FlowSpec,
        is_sole_home: bool,
    ) {
        let (name, requester) = (key.1.clone(), change.requester);
        let home = SoleHome { endpoint: spec.source, relay: requester.relay };
        self.pending_changes.insert(key, change);
        let verdict = check_request(context.state, &name, &spec)
            .and_then(|()| self.sequencer.check_queue_length(spec.class))
            .and_then(|()| self.check_congestion(context, &spec))
            .and_then(|()| self.outbox.backlog.add_open(context.now_ns, requester, spec.class));
        match verdict {
            Ok(()) => self.queue_open(
                context,
                QueuedOpen {
                    name,
                    spec,
                    sole_homes: Vec::from_iter(is_sole_home.then_some(home)),
                    arrival_ns: context.now_ns,
                    has_moved_flows: false,
                },
            ),
            Err(refusal) => self.start_refusal(name, spec, refusal),
        }
    }

    pub(super) fn start_close(&mut self, requester: Requester, key: FlowKey, flow: Option<FlowId>) {
        self.pending_changes.insert(key.clone(), PendingChange::new(requester, None));
        self.proposals.push_continuation(Continuation::Close { key, flow });
    }

    pub(super) fn start_refusal(&mut self, name: String, spec: FlowSpec, refusal: Refusal) {
        let key = (spec.source, name);
        self.proposals.push_continuation(Continuation::Refuse { key, spec, refusal });
    }

    /// Answers an open of the existing `flow` once that is usable.
    fn join_flow(&mut self, flow: FlowId, requester: Requester) {
        self.installer.set_cancelled(flow, false);
        self.installer.add_waiter(flow, requester, &mut self.outbox);
    }

    pub(super) fn finish_regrant(
        &mut self,
        context: &Context,
        requester: Requester,
        source: EndpointId,
        flow: FlowId,
    ) {
        if is_open(context.state, flow) {
            self.join_flow(flow, requester);
        } else {
            self.send_stale_epoch(context, requester, source);
        }
    }

    /// Proposes `grant`, unless its open is cancelled and no later attempt waits for it.
    pub(super) fn start_booking(&mut self, context: &Context, grant: Arc<Grant>) {
        let (key, flow) = (create_flow_key(&grant), grant.flow);
        let mut change = self.pending_changes.remove(&key).expect("a placed open is pending");
        for submission in &change.deferred {
            if let Operation::Open { spec, epoch, open_id, .. } = &submission.operation
                && change.is_cancelled
                && *spec == grant.spec
                && !self.cancellations.is_abandoned(key.0, *epoch)
            {
                (change.open_id, change.is_cancelled) = (*open_id, false);
            }
        }
        if change.is_cancelled {
            let routes = grant.iter_routes().cloned().collect();
            self.sequencer.release_reservations([Reservation { grant, routes }]);
            self.send_stale_epoch(context, change.requester, key.0);
            return self.dispatch_deferred(context, change.deferred);
        }
        self.proposals.push_command(Command::BookRequest { grant, open_id: change.open_id });
        self.pending_changes.insert(key, change);
        self.withdrawable_flows.insert_flow(context.now_ns, flow);
        self.activate_flow(flow);
    }

    pub(super) fn finish_booking(
        &mut self,
        context: &Context,
        grant: &Arc<Grant>,
        result: Result<(), Rejection>,
    ) {
        let key = create_flow_key(grant);
        if let Err(rejection) = result {
            self.outbox.new_flows.remove(&grant.flow);
            let routes = grant.iter_routes().cloned().collect();
            self.sequencer.release_reservations([Reservation { grant: grant.clone(), routes }]);
            let refusal = match rejection {
                Rejection::Refused(refusal) => refusal,
                Rejection::Obsolete => Refusal::Conflict,
            };
            return self.finish_refusal(context, &key, &grant.spec, refusal);
        }
        self.track_flow(context, grant.flow);
        if let Err(refusal) = context.state.get_links().check_supply(grant.iter_routes())
            && let Some(route) = grant.iter_routes().next()
        {
            // The applied ledger contradicts the speculative one. No ingress has the flow yet.
            self.installer.abort_flow(grant.flow, route.egress, &mut self.proposals);
            return self.start_refusal(grant.name.clone(), grant.spec.clone(), refusal);
        }
        if let Some(change) = self.pending_changes.remove(&key) {
            self.installer.set_cancelled(grant.flow, change.is_cancelled);
            self.installer.add_waiter(grant.flow, change.requester, &mut self.outbox);
            self.dispatch_deferred(context, change.deferred);
        }
    }

    /// Sends `refusal`, also to the deferred opens with the same `spec`, such as the one that a
    /// dual-homed endpoint sent through its other relay.
    pub(super) fn finish_refusal(
        &mut self,
        context: &Context,
        key: &FlowKey,
        spec: &FlowSpec,
        refusal: Refusal,
    ) {
        let Some(mut change) = self.pending_changes.remove(key) else { return };
        let is_duplicate = |submission: &mut Submission| matches!(&submission.operation, Operation::Open { spec: other, .. } if other == spec);
        for duplicate in change.deferred.extract_if(.., is_duplicate) {
            self.send_refusal(context, duplicate.requester, refusal.clone());
        }
        self.send_refusal(context, change.requester, refusal);
        self.dispatch_deferred(context, change.deferred);
    }

    /// Has the opens repeated if they were cancelled, or if the egress `relay` has failed, since the
    /// destination may have another home relay. Refuses them if it is in service and silent.
    pub(super) fn finish_abort(&mut self, context: &Context, flow: FlowId, relay: RelayId) {
        let is_repeated =
            context.outages.relays.contains(&relay) || self.installer.is_cancelled(flow);
        let record = context.state.get_flow(flow).filter(|_| is_repeated);
        for requester in self.installer.take_waiters(flow) {
            if let Some(record) = record {
                self.send_stale_epoch(context, requester, record.grant.spec.source);
            } else {
                let relay = context.state.get_network().get_relay(relay).name.clone();
                self.send_refusal(context, requester, Refusal::Installation { relay });
            }
        }
    }

    /// Has the close of `flow` repeated. The open of an aborted flow may be repeated too, and would undo it.
    pub(super) fn handle_obsolete_close(&mut self, context: &Context, flow: FlowId) {
        if let Some(record) = context.state.get_flow(flow)
            && let Some(change) = self.pending_changes.get_mut(&create_flow_key(&record.grant))
        {
            change.is_obsolete = true;
        }
    }

    pub(super) fn finish_close(&mut self, context: &Context, key: &FlowKey, flow: Option<FlowId>) {
        if let Some(change) = self.pending_changes.remove(key) {
            if change.is_obsolete {
                self.send_stale_epoch(context, change.requester, key.0);
            } else {
                let result = OperationResult::Closed { was_open: flow.is_some() };
                self.send_result(context, change.requester, result, flow);
            }
            self.dispatch_deferred(context, change.deferred);
        }
    }

    pub(super) fn send_refusal(
        &mut self,
        context: &Context,
        requester: Requester,
        refusal: Refusal,
    ) {
        self.send_result(context, requester, OperationResult::Refused(refusal), None);
    }

    /// Sends `result` with the instruction for `flow`, and stores it for duplicate submissions.
    pub(super) fn send_result(
        &mut self,
        context: &Context,
        requester: Requester,
        result: OperationResult,
        flow: Option<FlowId>,
    ) {
        self.recent_results.insert(context, requester, result.clone());
        match flow.filter(|&flow| !is_open(context.state, flow)) {
            Some(flow) => {
                self.installer.add_close_result(flow, requester, result, &mut self.outbox)
            }
            None => self.outbox.queue_result(requester, result, flow),
        }
    }

    fn dispatch_deferred(&mut self, context: &Context, deferred: Vec<Submission>) {
        deferred.into_iter().for_each(|submission| self.handle_submission(context, submission));
    }
}

/// Returns the open flow of `key` that `operation` names, or else any.
fn select_open_flow<'a>(
    state: &'a LedgerState,
    key: &FlowKey,
    operation: &Operation,
) -> Option<&'a FlowRecord> {
    // Of equal flows, the oldest has the sender, since opening a later circuit would have closed it.
    let named = state.iter_open_flows(key).filter(|record| match operation {
        Operation::Open { spec, .. } => *spec == record.grant.spec,
        Operation::Close { flow, .. } => *flow == Some(record.grant.flow),
        _ => false,
    });
    named.last().or_else(|| state.find_open_flow(key))
}

fn is_open(state: &LedgerState, flow: FlowId) -> bool {
    state.get_flow(flow).is_some_and(|record| record.phase != FlowPhase::Stopping)
}

/// Applies the checks that need no route search.
fn check_request(state: &LedgerState, name: &str, spec: &FlowSpec) -> Result<(), Refusal> {
    validate_name("flow", name).map_err(|error| Refusal::InvalidRequest(error.to_string()))?;
    state.check_policy(spec)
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

fn list_flows(
    state: &LedgerState,
    is_hidden: impl Fn(FlowId) -> bool,
    source: Option<EndpointId>,
    after: Option<FlowId>,
) -> OperationResult {
    let records: &mut dyn Iterator<Item = _> = match source {
        Some(source) => &mut state.iter_source_flows(source, after),
        None => &mut state.iter_flows_after(after),
    };
    let mut grants = records
        .filter(|record| record.phase == FlowPhase::Active && !is_hidden(record.grant.flow))
        .map(|record| record.grant.clone());
    let page = grants.by_ref().take(MAX_PAGE_FLOW_COUNT).collect();
    OperationResult::Listed {
        grants: page,
        has_more: grants.next().is_some(),
        sole_homes: Default::default(),
    }
}
