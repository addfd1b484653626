//! Moves a sender session from one flow of its name to another.
//!
//! A core has at most one active session for each name. That session starts on the next flow while it
//! still sends on the present one, and then switches at once. It keeps its rank, so no home takes it
//! for a rival. It also keeps its sequence numbers, so the receiver orders the two flows without a
//! pause at the sender.
//!
//! What an open has reported holds as long as its handle: the specification, the bound, and the delivery
//! of each accepted message within that bound. A handle therefore moves only to a flow that covers the
//! first two, and otherwise ends with its flow. A move to a shorter bound waits until no new message
//! could expire before an earlier one.

use std::mem;
use std::sync::Arc;

use flatwire_model::{FlowId, FlowState};

use super::Sender;
use crate::api::FlowInfo;
use crate::endpoint::EndpointEvent;
use crate::endpoint::home::Context;
use crate::endpoint::outcome::Outcomes;
use crate::endpoint::rank::LocalRank;
use crate::endpoint::session::{Phase, Session};
use crate::timers::MOVE_TIMEOUT_NS;

/// Returns the earliest time at which the starting `session` replaces its predecessor.
pub(super) fn compute_move_ns(session: &Session, outcomes: &Outcomes) -> u64 {
    let timeout_ns = if session.handles.is_empty() { MOVE_TIMEOUT_NS } else { 0 };
    outcomes.compute_ordered_origin_ns(session).min(session.started_ns + timeout_ns)
}

impl Sender {
    /// Returns the flow on which the session of `handle` runs now.
    pub(super) fn resolve_handle(&self, handle: FlowId) -> FlowId {
        self.moved_handles.get(&handle).copied().unwrap_or(handle)
    }

    /// Ends the session of `handle` unless it has another.
    pub(crate) fn release_handle(&mut self, context: &mut Context, handle: FlowId) {
        let flow = self.moved_handles.remove(&handle).unwrap_or(handle);
        if let Some(session) = self.sessions.get_mut(&flow) {
            session.handles.retain(|other| *other != handle);
            if session.handles.is_empty() {
                self.release_session(context, flow);
            }
        }
    }

    /// Starts a session on the flow of `info`. It continues the name's active session if that keeps the
    /// order of its messages. Otherwise it ends that one, and waits for its messages with the new `rank`.
    pub(super) fn create_session(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        info: Arc<FlowInfo>,
        rank: LocalRank,
    ) {
        let mut predecessor = None;
        for flow in Vec::from_iter(self.iter_named_flows(&info.name)) {
            let Some(session) = self.sessions.get(&flow) else { continue };
            // A trip overtakes other classes in the receiver's queue, and a message waits for its
            // predecessor only within its own bound.
            let (earlier, later) = (&session.info.spec, &info.spec);
            let keeps_order =
                earlier.class == later.class && earlier.deadline_ns <= later.deadline_ns;
            match session.phase {
                Phase::Active if keeps_order => predecessor = Some(flow),
                Phase::Fenced => {}
                _ => self.end_closed_session(context, flow),
            }
        }
        let mut session = Session::new(now_ns, info.clone(), rank);
        if let Some(previous) = predecessor.and_then(|flow| self.sessions.get_mut(&flow)) {
            session = Session::new(now_ns, info.clone(), previous.rank.clone());
            (session.predecessor, previous.successor) = (predecessor, Some(info.flow));
        }
        context
            .iter_attached()
            .for_each(|(index, offset)| session.send_claim(context, index, offset));
        self.names.insert((info.name.clone(), info.flow));
        self.sessions.insert(info.flow, Box::new(session));
    }

    /// Takes the fields of `RelayEvent::Replaced`.
    pub(crate) fn handle_replaced(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        flow: FlowId,
        circuit: Box<FlowInfo>,
    ) {
        if let Some(session) = self.sessions.get_mut(&flow)
            && circuit.name == session.info.name
            && session.is_covered_by(&circuit)
            && session.successor.unwrap_or(flow) < circuit.flow
        {
            session.replacement = Some(circuit);
            self.update_session(context, now_ns, flow);
        }
    }

    /// Starts the active session of `flow` on a circuit that has replaced it, and switches when that is due.
    pub(super) fn advance_succession(&mut self, context: &mut Context, now_ns: u64, flow: FlowId) {
        let Some(session) = self.sessions.get_mut(&flow) else { return };
        if !matches!(session.phase, Phase::Active) || session.is_closing {
            return;
        }
        let replacement = session.replacement.take();
        if let Some(circuit) = replacement.filter(|circuit| session.successor != Some(circuit.flow))
        {
            let info = Arc::new(FlowInfo { spec: session.info.spec.clone(), ..*circuit });
            let rank = session.rank.clone();
            self.remove_session_if_fenced(info.flow);
            self.create_session(context, now_ns, info, rank);
        }
        let session = &self.sessions[&flow];
        let keeps_handles = |next| session.is_covered_by(&self.sessions[&next].info);
        match session.successor {
            Some(next) if session.is_probably_closed(context) && keeps_handles(next) => {
                self.activate_session(context, now_ns, next)
            }
            Some(next) => self.update_session(context, now_ns, next),
            None => {}
        }
    }

    pub(super) fn remove_session_if_fenced(&mut self, flow: FlowId) {
        if self.sessions.get(&flow).is_some_and(|session| matches!(session.phase, Phase::Fenced)) {
            self.remove_session(flow);
        }
    }

    /// Returns false if no open awaits the starting session of `flow`, and its predecessor serves better.
    pub(super) fn can_activate(&self, context: &Context, flow: FlowId) -> bool {
        let session = &self.sessions[&flow];
        let state = session.compute_health(context).state;
        !session.handles.is_empty()
            || state != FlowState::Down
                && (self.find_predecessor(session))
                    .is_none_or(|previous| state <= previous.compute_health(context).state)
    }

    /// Activates the starting session of `flow`, in place of its predecessor.
    pub(super) fn activate_session(&mut self, context: &mut Context, now_ns: u64, flow: FlowId) {
        if let Some(previous) = self.find_predecessor(&self.sessions[&flow]) {
            self.switch_session(context, previous.info.flow, flow);
        }
        self.set_phase(context, flow, Phase::Active, None);
        self.update_session(context, now_ns, flow);
    }

    fn switch_session(&mut self, context: &mut Context, previous_flow: FlowId, flow: FlowId) {
        let Some(mut session) = self.sessions.remove(&flow) else { return };
        if let Some(previous) = self.sessions.get_mut(&previous_flow) {
            (session.next_sequence, previous.successor) = (previous.next_sequence, None);
            if previous.is_covered_by(&session.info) {
                session.reported_bound_ns =
                    session.reported_bound_ns.min(previous.reported_bound_ns);
                session.reported_health = previous.reported_health;
                let state = session.compute_health(context).state;
                for handle in mem::take(&mut previous.handles) {
                    self.moved_handles.insert(handle, flow);
                    session.handles.push(handle);
                    context.events.push_back(EndpointEvent::Rerouted { flow: handle, state });
                }
            }
        }
        self.sessions.insert(flow, session);
        self.end_closed_session(context, previous_flow);
    }

    /// Unlinks the session of `flow`, which ends, from the flow from or to which it is moving.
    pub(super) fn cancel_succession(&mut self, context: &mut Context, flow: FlowId) {
        let Some(session) = self.sessions.get_mut(&flow) else { return };
        let (next_sequence, predecessor) = (session.next_sequence, session.predecessor);
        if let Some(next_flow) = session.successor.take()
            && let Some(next) = self.sessions.get_mut(&next_flow)
        {
            next.next_sequence = next_sequence;
            if next.handles.is_empty() {
                self.release_session(context, next_flow);
            }
        }
        if let Some(previous) = predecessor.and_then(|flow| self.sessions.get_mut(&flow)) {
            previous.successor.take_if(|next_flow| *next_flow == flow);
        }
    }

    /// Returns the active session that `session` will continue.
    fn find_predecessor(&self, session: &Session) -> Option<&Session> {
        let previous = self.sessions.get(&session.predecessor?)?;
        (previous.successor == Some(session.info.flow)).then_some(previous)
    }
}
