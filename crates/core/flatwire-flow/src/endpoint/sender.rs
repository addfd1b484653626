//! The sender sessions of one endpoint.

mod snapshot;
mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{FlowClass, FlowHealth, FlowId, FlowState, NS_PER_S, NS_PER_US};

pub(super) use self::snapshot::SenderSnapshot;
use self::succession::compute_move_ns;
use super::home::{Context, Home};
use super::operation::{SessionStart, is_same_flow};
use super::outcome::{MessageKey, Outcomes};
use super::rank::{FenceResponse, LocalRank};
use super::session::{Phase, Session};
use super::{EndpointEvent, MAX_HOME_COUNT, OperationError};
use crate::api::{ClientRequest, FlowInfo, IngressStatus, Rejection, RequestId, SessionRank};
use crate::clock::ClockOffset;
use crate::prefetch_value;
use crate::timers::SESSION_MARGIN_NS;

/// Most sessions that one call updates after a change of a home, so that a trip never waits for more.
const MAX_STEP_SESSION_COUNT: usize = 128;
/// The time between two such calls.
const STEP_INTERVAL_NS: u64 = 200 * NS_PER_US;
/// The interval of the requests that a lasting fault of a session calls for.
const RETRY_INTERVAL_NS: u64 = NS_PER_S;
/// The delay of the first, so that it does not compete with the repairs after the crash of a home.
const FIRST_RETRY_DELAY_NS: u64 = NS_PER_S / 2;
/// Most bytes of a rejected trip in its report: an Ethernet frame with tags.
const MAX_REPORTED_PAYLOAD_BYTES: usize = 1_536;

#[derive(Debug, Default)]
pub(super) struct Sender {
    sessions: BTreeMap<FlowId, Box<Session>>,
    /// For each handle whose session has moved to another flow of its name, that flow.
    moved_handles: BTreeMap<FlowId, FlowId>,
    /// The name and flow of each session.
    names: BTreeSet<(String, FlowId)>,
    /// The time at which an update of all sessions continues, and the first flow that it has not reached.
    next_update: Option<(u64, FlowId)>,
    /// The timeouts of the sessions in [`Phase::Starting`].
    timeouts: BTreeSet<(u64, FlowId)>,
    /// The sessions that this core's unfinished closes concern, each with its next sequence number then.
    closes: BTreeMap<RequestId, MessageKey>,
    /// The `next_retry_ns` of the sessions that have a fault.
    retries: BTreeSet<(u64, FlowId)>,
    /// The flows that the homes lack. Only the planners know whether they are closed.
    pub removed_flows: BTreeMap<FlowId, Arc<FlowInfo>>,
    pub outcomes: Outcomes,
}

impl Sender {
    /// Completes `request` once the flow is usable. A session that is not fenced continues.
    pub(crate) fn start_session(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        SessionStart { request, info }: SessionStart,
        rank: LocalRank,
    ) {
        let (handle, flow) = (info.flow, self.resolve_handle(info.flow));
        let shares_fence = |session: &Session| {
            matches!(session.phase, Phase::Fenced) && session.resuming_request >= Some(request)
        };
        if self.iter_named_flows(&info.name).any(|flow| shares_fence(&self.sessions[&flow])) {
            let result = Err(OperationError::Fenced);
            return context.events.push_back(EndpointEvent::Opened { request, result });
        }
        self.remove_session_if_fenced(flow);
        if self.sessions.get(&flow).is_some_and(|session| !is_same_flow(&session.info, &info)) {
            self.end_closed_session(context, flow);
        }
        // The grant shows that the name's earlier online flows are closed.
        for earlier in Vec::from_iter(self.iter_named_flows(&info.name)) {
            if earlier != flow
                && !handle.is_circuit()
                && self
                    .sessions
                    .get(&earlier)
                    .is_some_and(|session| session.is_probably_closed(context))
            {
                self.handle_unlisted_flow(context, earlier);
            }
        }
        let flow = self.resolve_handle(handle);
        if !self.sessions.contains_key(&flow) {
            self.create_session(context, now_ns, info.clone(), rank);
        }
        let Some(session) = self.sessions.get_mut(&flow) else { return };
        session.extend_contract(now_ns, &info);
        if !session.handles.contains(&handle) {
            session.handles.push(handle);
        }
        match &mut session.phase {
            Phase::Starting { requests, .. } => requests.push(SessionStart { request, info }),
            _ => context.events.push_back(EndpointEvent::Opened { request, result: Ok(info) }),
        }
        self.update_session(context, now_ns, flow);
    }

    /// Removes a session from all indices.
    fn remove_session(&mut self, flow: FlowId) -> Option<Box<Session>> {
        let session = self.sessions.remove(&flow)?;
        self.names.remove(&(session.info.name.clone(), flow));
        session.handles.iter().for_each(|handle| _ = self.moved_handles.remove(handle));
        Some(session)
    }

    fn release_session(&mut self, context: &mut Context, flow: FlowId) {
        self.set_phase(context, flow, Phase::Fenced, Some(OperationError::NotFound));
        self.cancel_succession(context, flow);
        if let Some(session) = self.remove_session(flow) {
            for (home_index, _) in context.iter_attached() {
                context.send_flow_request(
                    home_index,
                    session.info.spec.class,
                    ClientRequest::Release { flow },
                );
            }
        }
    }

    pub(crate) fn start_close(&mut self, request: RequestId, flow: FlowId) {
        if let Some(session) = self.sessions.get_mut(&flow) {
            session.is_closing = true;
            self.closes.insert(request, (flow, session.next_sequence));
        }
    }

    /// Returns the expiry of the last unanswered message that precedes the close `request`.
    pub(crate) fn find_close_hold_ns(&self, request: RequestId) -> Option<u64> {
        self.outcomes.find_unanswered_expiry_ns(*self.closes.get(&request)?)
    }

    pub(crate) fn finish_close(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        request: RequestId,
        is_closed: bool,
    ) {
        let Some((flow, _)) = self.closes.remove(&request) else { return };
        if is_closed {
            self.release_session(context, flow);
        } else if let Some(session) = self.sessions.get_mut(&flow) {
            session.is_closing = false;
            self.update_session(context, now_ns, flow);
        }
    }

    pub(crate) fn get_active_session(&self, handle: FlowId) -> Option<&Session> {
        self.sessions
            .get(&self.resolve_handle(handle))
            .map(Box::as_ref)
            .filter(|session| matches!(session.phase, Phase::Active))
    }

    /// Returns the earliest time at which `send` takes another message on `handle`.
    pub(crate) fn get_next_send_ns(&self, handle: FlowId) -> Option<u64> {
        let session = self.get_active_session(handle)?;
        let ordered_ns = self.outcomes.compute_ordered_origin_ns(session);
        Some(session.policer.get_conforming_ns().max(ordered_ns))
    }

    pub(crate) fn prefetch_session(&self, flow: FlowId) -> Option<&Arc<FlowInfo>> {
        let session = self.sessions.get(&flow)?;
        prefetch_value::<Session>(session);
        Some(&session.info)
    }

    pub(crate) fn find_flow(&self, name: &str) -> Option<FlowId> {
        self.iter_named_flows(name).last()
    }

    fn iter_named_flows(&self, name: &str) -> impl Iterator<Item = FlowId> {
        let keys = (name.to_owned(), FlowId(0))..=(name.to_owned(), FlowId(u64::MAX));
        self.names.range(keys).map(|(_, flow)| *flow)
    }

    /// Binds the attach `request` to the sessions on `name` that are down. They may have been replaced
    /// without their knowledge, and the request must then not fence the successor.
    pub(crate) fn record_attach(&mut self, request: RequestId, name: &str) {
        for flow in Vec::from_iter(self.iter_named_flows(name)) {
            if let Some(session) = self.sessions.get_mut(&flow)
                && matches!(session.phase, Phase::Active)
                && session.reported_health.state == FlowState::Down
            {
                session.resuming_request = Some(request);
            }
        }
    }

    /// Processes a home's rejection. One that precedes the relays' policing costs no token here either.
    pub(crate) fn handle_rejection(
        &mut self,
        context: &mut Context,
        home_index: usize,
        key: MessageKey,
        rejection: Rejection,
    ) {
        if self.outcomes.handle_rejection(context, home_index, key, rejection)
            && let Some(session) = self.sessions.get_mut(&key.0)
        {
            session.refund_token(key.1);
        }
    }

    pub(crate) fn send(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        origin_ns: u64,
        handle: FlowId,
        payload: Bytes,
    ) -> Result<u64, Rejection> {
        let flow = self.resolve_handle(handle);
        let mut session = self.sessions.get_mut(&flow).ok_or(Rejection::NotOpen)?;
        if let Some(next) = session.successor {
            // The move may have waited for receipts that have arrived since.
            if self.outcomes.compute_ordered_origin_ns(&self.sessions[&next]) <= now_ns {
                self.update_session(context, now_ns, next);
            }
            let flow = self.resolve_handle(handle);
            session = self.sessions.get_mut(&flow).ok_or(Rejection::NotOpen)?;
        }
        match session.phase {
            Phase::Starting { .. } => return Err(Rejection::NotOpen),
            Phase::Fenced => return Err(Rejection::Fenced),
            Phase::Active => {}
        }
        if session.is_absent_at_attached_homes(context) {
            return Err(Rejection::NotOpen);
        }
        if payload.len() > session.info.spec.max_message_bytes as usize {
            return Err(Rejection::TooLarge);
        }
        if now_ns < session.policer.get_conforming_ns() {
            return Err(Rejection::RateExceeded);
        }
        if now_ns < self.outcomes.compute_ordered_origin_ns(session) {
            return Err(Rejection::Draining);
        }
        if context.iter_attached().next().is_none() {
            return Err(Rejection::Disconnected);
        }
        // Tokens count from the origins, so that the backlog of a stalled application conforms.
        session.policer.take_token(origin_ns);
        session.last_origin_ns = session.last_origin_ns.max(origin_ns);
        context.expect_replies(now_ns);
        let sequence = session.next_sequence;
        session.next_sequence += 1;
        self.outcomes.send(context, origin_ns, session, (handle, sequence), payload);
        Ok(sequence)
    }

    pub(crate) fn report_rejection(
        &mut self,
        context: &mut Context,
        handle: FlowId,
        origin_ns: u64,
        payload: &Bytes,
        rejection: Rejection,
    ) {
        let flow = self.resolve_handle(handle);
        let Some(session) = self.sessions.get_mut(&flow) else { return };
        if session.info.spec.class != FlowClass::Trip
            || crate::probe::is_probe(context.is_gateway, payload)
            || !session.report_policer.try_take_token(origin_ns)
        {
            return;
        }
        for (home_index, offset) in context.iter_attached() {
            let origin_ns = context.to_earliest_relay_ns(home_index, offset, origin_ns);
            let payload = payload.slice(..payload.len().min(MAX_REPORTED_PAYLOAD_BYTES));
            let request = ClientRequest::ReportRejection { flow, origin_ns, payload, rejection };
            context.send_request(home_index, request);
        }
    }

    /// Repeats the claims, and with `has_known_ages` also the messages that the home has not answered.
    pub(crate) fn handle_attached(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        home_index: usize,
        offset: ClockOffset,
        has_known_ages: bool,
    ) {
        for session in
            self.sessions.values_mut().filter(|session| !matches!(session.phase, Phase::Fenced))
        {
            session.send_claim(context, home_index, offset);
        }
        let is_repeatable = |(flow, sequence)| {
            has_known_ages
                && self.sessions.get(&flow).is_some_and(|session| {
                    (session.first_sequence..session.next_sequence).contains(&sequence)
                })
        };
        self.outcomes.handle_attached(context, now_ns, home_index, offset, is_repeatable);
    }

    pub(crate) fn handle_disconnected(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        home_index: usize,
    ) {
        self.sessions.values_mut().for_each(|session| session.statuses[home_index] = None);
        self.update_sessions(context, now_ns);
    }

    /// Reports the changes of state that follow from a change of a home. Timeouts continue what
    /// exceeds one step.
    pub(crate) fn update_sessions(&mut self, context: &mut Context, now_ns: u64) {
        self.update_sessions_from(context, now_ns, FlowId(0));
    }

    /// Takes the instants of `RelayEvent::Claimed`, converted to the client's clock.
    pub(crate) fn handle_claimed(
        &mut self,
        flow: FlowId,
        drained_ns: i64,
        bucket_full_ns: i64,
        predecessor_bound_ns: u64,
    ) {
        if let Some(session) = self.sessions.get_mut(&flow)
            && matches!(session.phase, Phase::Starting { .. })
            && session.predecessor.is_none()
        {
            session.predecessor_bound_ns =
                session.predecessor_bound_ns.max(predecessor_bound_ns.min(MAX_BOUND_NS));
            session.drained_ns =
                session.drained_ns.max(SESSION_MARGIN_NS.saturating_add_signed(drained_ns));
            session.policer.delay_refill(bucket_full_ns.max(0) as u64);
        }
    }

    pub(crate) fn handle_claim_forwarded(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        flow: FlowId,
        is_acknowledged: bool,
    ) {
        if let Some(session) = self.sessions.get_mut(&flow) {
            session.handle_claim_forwarded(now_ns, is_acknowledged);
            self.update_session(context, now_ns, flow);
        }
    }

    pub(crate) fn handle_status(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        home_index: usize,
        flow: FlowId,
        status: Option<IngressStatus>,
    ) {
        let Some(session) = self.sessions.get_mut(&flow) else { return };
        if let Some(IngressStatus::Accepting(health)) = &status
            && health.remote_route_counts.iter().any(|&count| count > 0)
        {
            // A network version may have added the other home since the attachment.
            context.homes.resize_with(MAX_HOME_COUNT, || Home::Unreachable);
        }
        session.was_installed[home_index] |= matches!(status, Some(IngressStatus::Accepting(_)));
        (session.statuses[home_index], session.knows_claim[home_index]) = (status, true);
        self.update_session(context, now_ns, flow);
    }

    /// Ends the session on a flow that the planners do not list, unless a home has it again. The
    /// answer to this core's own close reports the end instead.
    pub(crate) fn handle_unlisted_flow(&mut self, context: &mut Context, flow: FlowId) {
        if self
            .sessions
            .get(&flow)
            .is_some_and(|session| session.is_removed(context) && !session.is_closing)
        {
            self.end_closed_session(context, flow);
        }
    }

    fn end_closed_session(&mut self, context: &mut Context, flow: FlowId) {
        self.report_end(context, flow, Rejection::NotOpen);
        self.release_session(context, flow);
    }

    fn report_end(&self, context: &mut Context, flow: FlowId, reason: Rejection) {
        let session =
            self.sessions.get(&flow).filter(|session| matches!(session.phase, Phase::Active));
        let handles = session.into_iter().flat_map(|session| &session.handles);
        context.events.extend(handles.map(|&flow| EndpointEvent::FlowEnded { flow, reason }));
    }

    pub(crate) fn handle_fenced(
        &mut self,
        context: &mut Context,
        home_index: usize,
        offset: ClockOffset,
        flow: FlowId,
        rival: SessionRank,
    ) {
        let Some(session) = self.sessions.get_mut(&flow) else { return };
        let is_starting = match session.phase {
            Phase::Fenced => return,
            Phase::Starting { .. } => true,
            Phase::Active => false,
        };
        session.statuses[home_index] = None;
        match session.rank.handle_fence(context, offset, rival, is_starting) {
            FenceResponse::Ignore => {}
            FenceResponse::Repeat => {
                session.knows_claim = Default::default();
                context
                    .iter_attached()
                    .for_each(|(index, offset)| session.send_claim(context, index, offset))
            }
            FenceResponse::Yield => self.fence_session(context, flow, OperationError::Fenced),
            FenceResponse::Refused => self.fence_session(context, flow, OperationError::InUse),
        }
    }

    /// Ends the session on `flow`, and on the flow from or to which it is moving.
    fn fence_session(&mut self, context: &mut Context, flow: FlowId, error: OperationError) {
        let Some(session) = self.sessions.get(&flow) else { return };
        let flows = self.iter_named_flows(&session.info.name);
        let flows =
            flows.filter(|flow| self.sessions[flow].first_sequence == session.first_sequence);
        for flow in Vec::from_iter(flows) {
            self.report_end(context, flow, Rejection::Fenced);
            self.set_phase(context, flow, Phase::Fenced, Some(error.clone()));
        }
        self.cancel_succession(context, flow);
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context, now_ns: u64) {
        while self.timeouts.first().is_some_and(|(timeout_ns, _)| *timeout_ns <= now_ns)
            && let Some((_, flow)) = self.timeouts.pop_first()
        {
            self.update_session(context, now_ns, flow);
        }
        for (_, flow) in
            Vec::from_iter(self.retries.extract_if(..=(now_ns, FlowId(u64::MAX)), |_| true))
        {
            self.update_session(context, now_ns, flow);
        }
        if let Some((_, flow)) = self.next_update.filter(|&(time_ns, _)| time_ns <= now_ns) {
            self.update_sessions_from(context, now_ns, flow);
        }
        self.outcomes.handle_timeout(context, now_ns);
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let start_ns = self.timeouts.first().map(|(timeout_ns, _)| *timeout_ns);
        let update_ns = self.next_update.map(|(time_ns, _)| time_ns);
        let retry_ns = self.retries.first().map(|(retry_ns, _)| *retry_ns);
        [start_ns, retry_ns, update_ns, self.outcomes.poll_timeout()].into_iter().flatten().min()
    }

    fn update_sessions_from(&mut self, context: &mut Context, now_ns: u64, first_flow: FlowId) {
        let mut flows = self.sessions.range(first_flow..).map(|(flow, _)| *flow);
        let step_flows: Vec<_> = flows.by_ref().take(MAX_STEP_SESSION_COUNT).collect();
        self.next_update = flows.next().map(|flow| (now_ns + STEP_INTERVAL_NS, flow));
        step_flows.into_iter().for_each(|flow| self.update_session(context, now_ns, flow));
    }

    /// Activates the session if it is due, and reports a change of the flow's state.
    fn update_session(&mut self, context: &mut Context, now_ns: u64, flow: FlowId) {
        self.advance_succession(context, now_ns, flow);
        let Some(session) = self.sessions.get_mut(&flow) else { return };
        if matches!(session.phase, Phase::Fenced) {
            if session.is_probably_closed(context) && !session.is_closing {
                self.release_session(context, flow);
            }
            return;
        }
        // The homes remove a closed flow one after the other, which is no loss of protection.
        if session.is_closing
            && (session.is_probably_closed(context)
                || (0..MAX_HOME_COUNT).any(|index| session.is_removed_at(index)))
        {
            return;
        }
        session.repeat_unanswered_claim(context);
        let (is_removed, required_home) =
            (session.is_removed(context), session.find_required_home(context));
        let needs_claim: [_; MAX_HOME_COUNT] = std::array::from_fn(|index| {
            session.is_removed_at(index) || required_home == Some(index)
        });
        if !is_removed && !needs_claim.contains(&true) {
            session.next_retry_ns = None;
        } else if session.next_retry_ns.is_none() {
            session.next_retry_ns = Some(now_ns + FIRST_RETRY_DELAY_NS);
        } else if session.next_retry_ns <= Some(now_ns) {
            self.removed_flows.extend(is_removed.then(|| (flow, session.info.clone())));
            for (home_index, offset) in context.iter_attached().filter(|home| needs_claim[home.0]) {
                session.send_claim(context, home_index, offset);
            }
            session.next_retry_ns = Some(now_ns + RETRY_INTERVAL_NS);
        }
        let is_probably_closed = session.is_probably_closed(context);
        if !std::mem::replace(&mut session.was_probably_closed, is_probably_closed)
            && is_probably_closed
        {
            self.removed_flows.insert(flow, session.info.clone());
        }
        self.retries.extend(session.next_retry_ns.map(|retry_ns| (retry_ns, flow)));
        let is_starting = matches!(session.phase, Phase::Starting { .. });
        let start_ns = match is_starting {
            true => session
                .compute_start_ns(context, now_ns)
                .max(compute_move_ns(session, &self.outcomes)),
            false => 0,
        };
        match &mut session.phase {
            Phase::Starting { timeout_ns, .. } if start_ns > now_ns => {
                self.timeouts.remove(&(std::mem::replace(timeout_ns, start_ns), flow));
                self.timeouts.insert((start_ns, flow));
            }
            Phase::Starting { .. } => {
                if self.can_activate(context, flow) {
                    self.activate_session(context, now_ns, flow);
                }
            }
            Phase::Active => {
                let health @ FlowHealth { state, .. } = session.compute_health(context);
                if std::mem::replace(&mut session.reported_health, health).state != state {
                    let handles = session.handles.iter();
                    context
                        .events
                        .extend(handles.map(|&flow| EndpointEvent::FlowState { flow, state }));
                }
                if session.update_grant_version() {
                    let handles = session.handles.iter();
                    context
                        .events
                        .extend(handles.map(|&flow| EndpointEvent::Rerouted { flow, state }));
                }
            }
            Phase::Fenced => {}
        }
    }

    /// Sets the session's phase and completes the opens that wait for it, with `error` if given.
    fn set_phase(
        &mut self,
        context: &mut Context,
        flow: FlowId,
        phase: Phase,
        error: Option<OperationError>,
    ) {
        let Some(session) = self.sessions.get_mut(&flow) else { return };
        if let Phase::Starting { requests, timeout_ns } =
            std::mem::replace(&mut session.phase, phase)
        {
            self.timeouts.remove(&(timeout_ns, flow));
            for SessionStart { request, info } in requests {
                let result = error.clone().map_or(Ok(info), Err);
                context.events.push_back(EndpointEvent::Opened { request, result });
            }
        }
    }
}
