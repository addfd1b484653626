//! Retries of idempotent flow operations across home relays, one attempt at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_model::{
    ExpectedRevision, FlowChange, FlowId, FlowPut, FlowState, MAX_DESTINATION_COUNT,
    MAX_NAME_BYTES, NS_PER_MS, Refusal,
};

use super::abandoned_puts::AbandonedPuts;
use super::home::Context;
use super::{EndpointEvent, OperationError};
use crate::api::{ClientRequest, FlowInfo, FlowOperation, OperationReply, RequestId};

/// The pause after an inconclusive reply.
const RETRY_INTERVAL_NS: u64 = 50 * NS_PER_MS;
const CLOSE_SCAN_INTERVAL_NS: u64 = 10 * NS_PER_MS;

/// On the stream, the bits of a request's identifier from this one on number its attempts.
const ATTEMPT_SHIFT: u32 = 48;

#[derive(Debug)]
struct Operation {
    operation: FlowOperation,
    starts_session: bool,
    deadline_ns: u64,
    /// Each page of a list starts it again.
    timeout_ns: u64,
    /// The home that gets the next attempt if it is attached.
    preferred_home_index: usize,
    /// The home that has the outstanding attempt.
    home_index: Option<usize>,
    was_sent: bool,
    attempt: u16,
    /// A home's answer to `Find` that awaits the other's, because that home may be cut off.
    unconfirmed_grant: Option<Box<FlowInfo>>,
    has_abandoned_attempt: bool,
    /// Whether the put repeats one that has ended as `Pending`, and so is responsible for its attempts.
    is_repetition: bool,
    /// The homes that answered `NotFound`.
    not_found_mask: u8,
    listed_flows: Vec<FlowInfo>,
}

/// A granted flow whose `request` needs a sender session to complete.
#[derive(Debug)]
pub(super) struct SessionStart {
    pub request: RequestId,
    pub info: Arc<FlowInfo>,
}

impl Operation {
    /// Returns whether `info` describes the flow that the operation names.
    fn matches_grant(&self, info: &FlowInfo) -> bool {
        match &self.operation {
            FlowOperation::Put(put) => {
                info.name == put.name && put.change.get_spec() == Some(&info.spec)
            }
            FlowOperation::Find { name } => info.name == *name,
            FlowOperation::List { .. } => false,
        }
    }

    fn get_put(&self) -> Option<&FlowPut<String>> {
        match &self.operation {
            FlowOperation::Put(put) => Some(put),
            FlowOperation::Find { .. } | FlowOperation::List { .. } => None,
        }
    }

    /// Returns whether an earlier attempt may still take effect after `refusal`, which a relay can give
    /// without the planners. It refuses no put for its destinations that asks for a cancellation.
    fn may_outlive_refusal(&self, refusal: &Refusal) -> bool {
        self.get_put().is_some_and(|put| match refusal {
            Refusal::Overloaded => self.has_abandoned_attempt || self.is_repetition,
            Refusal::InvalidRequest(_) => {
                (self.has_abandoned_attempt || self.is_repetition)
                    && put.expected == ExpectedRevision::default()
            }
            _ => false,
        })
    }
}

/// Refuses names that could exceed the size limit of a request, which would end the connection.
fn check_names(operation: &FlowOperation) -> Result<(), Refusal> {
    let (name, destinations) = match operation {
        FlowOperation::Put(put) => {
            (&put.name, put.change.get_spec().map_or(&[][..], |spec| &spec.destinations))
        }
        FlowOperation::Find { name } => (name, &[][..]),
        FlowOperation::List { .. } => return Ok(()),
    };
    let cause = if destinations.len() > MAX_DESTINATION_COUNT {
        format!("a flow must have 1 to {MAX_DESTINATION_COUNT} destinations")
    } else if destinations.iter().chain([name]).any(|name| name.len() > MAX_NAME_BYTES) {
        format!("the name of a flow or destination exceeds {MAX_NAME_BYTES} bytes")
    } else {
        return Ok(());
    };
    Err(Refusal::InvalidRequest(cause))
}

/// Returns false if a restored ledger has given the identifier of `known` to the flow of `info`.
pub(super) fn is_same_flow(known: &FlowInfo, info: &FlowInfo) -> bool {
    known.name == info.name && (known.spec == info.spec || known.flow.is_circuit())
}

/// Returns the `after` of a list that starts at `flow`.
fn to_cursor(flow: FlowId) -> Option<FlowId> {
    flow.0.checked_sub(1).map(FlowId)
}

#[derive(Debug, Default)]
pub(super) struct Operations {
    operations: BTreeMap<RequestId, Box<Operation>>,
    /// Deadlines and retry times.
    timeouts: BTreeSet<(u64, RequestId)>,
    /// The operations whose results the application no longer awaits.
    cancelled_requests: BTreeSet<RequestId>,
    request_count: u64,
    abandoned_puts: AbandonedPuts,
    /// The initial `preferred_home_index` of the next operation.
    preferred_home_index: usize,
    /// The closes and replaces that have just ended, and whether each has closed its name.
    pub finished_closes: Vec<(RequestId, bool)>,
    /// The closes and replaces that have not been sent, because messages of their flows await an answer.
    held_closes: BTreeSet<RequestId>,
    /// The time from which the next call of `release_closes` checks all of `held_closes`.
    close_scan_ns: u64,
    /// The core's own list request, and the flows that it checks and that no page has listed.
    flow_check: Option<(RequestId, BTreeMap<FlowId, Arc<FlowInfo>>)>,
    /// The checked flows that the planners have not listed.
    pub unlisted_flows: BTreeSet<FlowId>,
}

impl Operations {
    pub(crate) fn submit(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        timeout_ns: u64,
        operation: FlowOperation,
        starts_session: bool,
    ) -> RequestId {
        let request = RequestId(self.request_count);
        self.request_count += 1;
        let (verdict, deadline_ns) = (check_names(&operation), now_ns.saturating_add(timeout_ns));
        if matches!(&operation, FlowOperation::Put(put) if matches!(put.change, FlowChange::Close(Some(_)) | FlowChange::Replace(_)))
        {
            self.held_closes.insert(request);
        }
        let is_repetition = matches!(&operation, FlowOperation::Put(put)
            if verdict.is_ok() && self.abandoned_puts.handle_submission(request, put));
        let operation = Operation {
            operation,
            starts_session,
            deadline_ns,
            timeout_ns,
            preferred_home_index: self.preferred_home_index,
            home_index: None,
            was_sent: false,
            attempt: 0,
            unconfirmed_grant: None,
            has_abandoned_attempt: false,
            is_repetition,
            not_found_mask: 0,
            listed_flows: Vec::new(),
        };
        self.operations.insert(request, Box::new(operation));
        self.timeouts.insert((deadline_ns, request));
        match verdict {
            Ok(()) => self.send_attempt(context, request),
            Err(refusal) => self.fail(context, request, OperationError::Refused(refusal)),
        }
        request
    }

    /// Sends the puts that have waited for a cancellation, if that may start.
    pub(crate) fn start_due_cancellation(&mut self, context: &mut Context) {
        for request in self.abandoned_puts.poll_cancellation() {
            self.send_attempt(context, request);
        }
    }

    /// Sends each held close, unless `find_hold_ns` returns a time until which it may have to wait.
    pub(crate) fn release_closes(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        find_hold_ns: impl Fn(RequestId) -> Option<u64>,
    ) {
        let Some((&first, &last)) = self.held_closes.first().zip(self.held_closes.last()) else {
            return;
        };
        // Between scans, the cost of an event does not grow with the number of closes.
        let mut requests = vec![first, last];
        if self.close_scan_ns <= now_ns {
            self.close_scan_ns = now_ns + CLOSE_SCAN_INTERVAL_NS;
            requests = Vec::from_iter(self.held_closes.iter().copied());
        }
        for request in requests {
            if let Some(hold_ns) = find_hold_ns(request) {
                self.timeouts.insert((hold_ns.min(self.close_scan_ns), request));
            } else if self.held_closes.remove(&request) {
                self.send_attempt(context, request);
            }
        }
    }

    /// Takes `flows` and asks the planners which of them are open, unless such a request is outstanding.
    pub(crate) fn check_flows(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        timeout_ns: u64,
        flows: &mut BTreeMap<FlowId, Arc<FlowInfo>>,
    ) {
        if self.flow_check.is_none()
            && let Some(&first) = flows.keys().next()
        {
            let list = FlowOperation::List { after: to_cursor(first), has_other_home: false };
            let request = self.submit(context, now_ns, timeout_ns, list, false);
            self.flow_check = Some((request, std::mem::take(flows)));
        }
    }

    pub(crate) fn cancel_operation(&mut self, request: RequestId) {
        if let Some(operation) = self.operations.get_mut(&request) {
            operation.starts_session = false;
            self.cancelled_requests.insert(request);
        }
    }

    /// Resends the operations that were lost with, or were waiting for, a connection to this home.
    pub(crate) fn handle_connection_change(&mut self, context: &mut Context, home_index: usize) {
        for (&request, operation) in &mut self.operations {
            if operation.home_index.take_if(|index| *index == home_index).is_some() {
                operation.has_abandoned_attempt = true;
                self.abandoned_puts.finish_attempt(request);
            }
        }
        for request in self.operations.keys().copied().collect::<Vec<_>>() {
            self.send_attempt(context, request);
        }
    }

    /// Moves the attempts at a silent home to the other one, if that answers. After a power loss the
    /// connection stays open for seconds.
    pub(crate) fn handle_unresponsive_home(&mut self, context: &mut Context, home_index: usize) {
        if context.iter_attached().any(|(index, _)| context.is_responsive(index)) {
            self.handle_connection_change(context, home_index);
        }
    }

    /// Returns the granted flow and its request, if that now needs a sender session to complete.
    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        home_index: usize,
        attempt: RequestId,
        reply: OperationReply,
    ) -> Option<SessionStart> {
        let request = RequestId(attempt.0 & ((1 << ATTEMPT_SHIFT) - 1));
        let operation = self.operations.get_mut(&request)?;
        let is_latest = attempt.0 >> ATTEMPT_SHIFT == u64::from(operation.attempt);
        operation.home_index.take_if(|index| *index == home_index && is_latest)?;
        self.abandoned_puts.finish_attempt(request);
        let is_first_opinion = operation.unconfirmed_grant.is_none();
        let reply = match (reply, &operation.unconfirmed_grant) {
            (OperationReply::Pending, Some(info)) => OperationReply::Granted(info.clone()),
            (reply, _) => reply,
        };
        match reply {
            OperationReply::Granted(info) if !operation.matches_grant(&info) => {
                self.fail(context, request, OperationError::Refused(Refusal::Conflict))
            }
            OperationReply::Granted(info)
                if matches!(operation.operation, FlowOperation::Find { .. })
                    && info.health.state == FlowState::Down
                    && is_first_opinion
                    && context.is_responsive(1 - home_index) =>
            {
                operation.unconfirmed_grant = Some(info);
                // The other home's `NotFound` is final.
                operation.not_found_mask |= 1 << home_index;
                self.retry_at_other_home(now_ns, home_index, request);
            }
            OperationReply::Granted(info) => {
                let info = Arc::<FlowInfo>::from(info);
                self.abandoned_puts.handle_grant(info.flow);
                if self.remove(request)?.starts_session {
                    return Some(SessionStart { request, info });
                }
                context.events.push_back(EndpointEvent::Opened { request, result: Ok(info) });
            }
            OperationReply::Refused(refusal) if operation.may_outlive_refusal(&refusal) => {
                if refusal != Refusal::Overloaded {
                    self.abandoned_puts.hold_request(request);
                }
                self.retry_at_other_home(now_ns, home_index, request)
            }
            OperationReply::Refused(refusal) => {
                self.fail(context, request, OperationError::Refused(refusal))
            }
            OperationReply::StaleRevision(revision) => {
                let sent = operation.get_put()?.expected;
                self.abandoned_puts.handle_stale_attempt(request, sent, revision);
                self.send_attempt(context, request);
            }
            OperationReply::NotFound if operation.get_put().is_some() => {
                self.fail(context, request, OperationError::NotFound)
            }
            OperationReply::NotFound => {
                operation.not_found_mask |= 1 << home_index;
                if context.iter_attached().all(|(index, _)| {
                    operation.not_found_mask & (1 << index) != 0 || context.is_silent(index)
                }) {
                    self.fail(context, request, OperationError::NotFound);
                } else {
                    self.retry_at_other_home(now_ns, home_index, request);
                }
            }
            OperationReply::Closed { was_open } => {
                // The session's flow was closed earlier, and the name may be open again.
                if let FlowOperation::Put(FlowPut { change: FlowChange::Close(flow), .. }) =
                    &mut operation.operation
                    && !was_open
                    && flow.take().is_some()
                {
                    self.send_attempt(context, request);
                    return None;
                }
                self.remove(request);
                self.finished_closes.push((request, true));
                context.events.push_back(EndpointEvent::Closed { request, result: Ok(was_open) });
            }
            OperationReply::Listed { mut flows, mut has_more } => {
                let mut after = flows.last().map(|info| info.flow);
                if let Some((_, checked)) =
                    self.flow_check.as_mut().filter(|check| check.0 == request)
                {
                    // A check reads only the pages that can hold its flows.
                    for info in flows.drain(..) {
                        if checked.get(&info.flow).is_some_and(|known| is_same_flow(known, &info)) {
                            checked.remove(&info.flow);
                        }
                    }
                    let next = checked.keys().copied().find(|&flow| Some(flow) > after);
                    has_more &= next.is_some();
                    after = next.and_then(to_cursor);
                }
                operation.operation = FlowOperation::List { after, has_other_home: false };
                operation.listed_flows.extend(flows);
                if has_more {
                    self.timeouts.remove(&(operation.deadline_ns, request));
                    operation.deadline_ns = now_ns.saturating_add(operation.timeout_ns);
                    self.timeouts.insert((operation.deadline_ns, request));
                    self.send_attempt(context, request);
                } else {
                    let result = Ok(self.remove(request)?.listed_flows);
                    self.finish_list(context, request, result);
                }
            }
            OperationReply::Pending => {
                operation.has_abandoned_attempt = true;
                self.retry_at_other_home(now_ns, home_index, request);
            }
        }
        None
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context, now_ns: u64) {
        while self.poll_timeout().is_some_and(|timeout_ns| timeout_ns <= now_ns)
            && let Some((_, request)) = self.timeouts.pop_first()
        {
            match self.operations.get_mut(&request) {
                Some(operation) if operation.deadline_ns > now_ns => {
                    self.send_attempt(context, request)
                }
                Some(operation) if operation.was_sent || self.abandoned_puts.is_held(request) => {
                    self.abandon_operation(context, request)
                }
                _ => self.fail(context, request, OperationError::Disconnected),
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.timeouts.first().map(|(timeout_ns, _)| *timeout_ns)
    }

    /// Ends the cancelled puts of `name`, whose retries could overtake a later request.
    pub(crate) fn abandon_cancelled_operations(&mut self, context: &mut Context, name: &str) {
        let has_name = |request: &RequestId| {
            self.operations[request].get_put().is_some_and(|put| put.name == name)
        };
        for request in Vec::from_iter(self.cancelled_requests.iter().copied().filter(has_name)) {
            self.abandon_operation(context, request);
        }
    }

    /// Ends `request` as `Pending`. The answer to the next put cancels an attempt that is still in progress.
    fn abandon_operation(&mut self, context: &mut Context, request: RequestId) {
        let operation = &self.operations[&request];
        if let Some(home_index) = operation.home_index {
            self.preferred_home_index = 1 - home_index;
        }
        operation.get_put().into_iter().for_each(|put| self.abandoned_puts.insert_put(put));
        self.fail(context, request, OperationError::Pending)
    }

    fn retry_at_other_home(&mut self, now_ns: u64, home_index: usize, request: RequestId) {
        self.preferred_home_index = 1 - home_index;
        if let Some(operation) = self.operations.get_mut(&request) {
            operation.preferred_home_index = self.preferred_home_index;
        }
        self.timeouts.insert((now_ns + RETRY_INTERVAL_NS, request));
    }

    /// Sends `request` unless an attempt is outstanding or no home is attached.
    fn send_attempt(&mut self, context: &mut Context, request: RequestId) {
        let attached_homes = context.iter_attached().map(|(index, _)| index);
        if let Some(operation) = self.operations.get_mut(&request)
            && operation.home_index.is_none()
            && !self.held_closes.contains(&request)
            && !self.abandoned_puts.is_held(request)
            && let Some(home_index) = attached_homes.min_by_key(|&index| {
                (!context.is_responsive(index), index != operation.preferred_home_index)
            })
        {
            operation.home_index = Some(home_index);
            operation.was_sent = true;
            let is_sole_home = context.is_sole_home(home_index);
            match &mut operation.operation {
                FlowOperation::Put(put) => {
                    put.expected = self.abandoned_puts.get_expected_revision();
                    put.is_sole_home = is_sole_home;
                }
                FlowOperation::List { has_other_home, .. } => *has_other_home = !is_sole_home,
                FlowOperation::Find { .. } => {}
            }
            operation.attempt = operation.attempt.wrapping_add(1);
            let request = RequestId(request.0 | u64::from(operation.attempt) << ATTEMPT_SHIFT);
            let operation = operation.operation.clone();
            context.send_request(home_index, ClientRequest::Operation { request, operation });
        }
    }

    fn fail(&mut self, context: &mut Context, request: RequestId, error: OperationError) {
        let Some(operation) = self.remove(request) else { return };
        // No planner has given this result, so it cancels nothing.
        if let Some(put) = operation.get_put().filter(|_| operation.is_repetition)
            && error == OperationError::Disconnected
        {
            self.abandoned_puts.insert_put(put);
        }
        context.events.push_back(match operation.operation {
            FlowOperation::Put(FlowPut { change: FlowChange::Close(_), .. }) => {
                self.finished_closes.push((request, false));
                EndpointEvent::Closed { request, result: Err(error) }
            }
            FlowOperation::Put(_) | FlowOperation::Find { .. } => {
                EndpointEvent::Opened { request, result: Err(error) }
            }
            FlowOperation::List { .. } => return self.finish_list(context, request, Err(error)),
        });
    }

    fn finish_list(
        &mut self,
        context: &mut Context,
        request: RequestId,
        result: Result<Vec<FlowInfo>, OperationError>,
    ) {
        match (self.flow_check.take_if(|(check, _)| *check == request), result) {
            (None, result) => context.events.push_back(EndpointEvent::Listed { request, result }),
            (Some((_, flows)), Ok(_)) => self.unlisted_flows = flows.into_keys().collect(),
            (Some(_), Err(_)) => {}
        }
    }

    fn remove(&mut self, request: RequestId) -> Option<Box<Operation>> {
        let operation = self.operations.remove(&request)?;
        self.timeouts.remove(&(operation.deadline_ns, request));
        self.cancelled_requests.remove(&request);
        self.abandoned_puts.remove_request(request);
        self.held_closes.remove(&request);
        if operation.get_put().is_some_and(|put| matches!(put.change, FlowChange::Replace(_))) {
            self.finished_closes.push((request, false));
        }
        Some(operation)
    }
}
