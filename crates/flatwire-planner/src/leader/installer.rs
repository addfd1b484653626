//! Brings relays to the current revision of each flow, and proposes the step that follows:
//! activation, abort, or confirmation with the release of retired routes.

use std::collections::{BTreeSet, HashMap};

use flatwire_control::messages::OperationResult;
use flatwire_model::{AdminState, ControlPriority, FlowId, NS_PER_MS, NS_PER_S, RelayId};

use super::outbox::Outbox;
use super::proposals::Proposals;
use super::{Context, Requester};
use crate::ledger::{Command, FlowPhase, FlowRecord, iter_egresses};

/// A booked flow is aborted once one of its egresses has answered nothing for this long.
const SILENCE_TIMEOUT_NS: u64 = 3 * NS_PER_S;
/// Longest wait of a grant for the source's other home relay, and of a confirmation for the relays
/// that have not answered.
const STRAGGLER_TIMEOUT_NS: u64 = NS_PER_S;
/// Longest wait of the ingresses of a rerouted flow for its egresses.
const EGRESS_TIMEOUT_NS: u64 = 250 * NS_PER_MS;

/// The delivery of one revision of one flow.
#[derive(Default)]
struct Progress {
    revision: u32,
    start_ns: u64,
    /// Relays that are instructed only after those in `instructed` have answered.
    withheld: Vec<RelayId>,
    instructed: Vec<RelayId>,
    /// Relays that have answered and are not yet in a proposed confirmation.
    acknowledged: Vec<RelayId>,
    last_acknowledgement_ns: u64,
    /// The opens that are answered once the flow is usable.
    waiters: Vec<Requester>,
    /// Whether the activation or abort of a booked flow is proposed.
    is_decided: bool,
    timer_ns: Option<u64>,
}

#[derive(Default)]
pub(super) struct Installer {
    /// The map is never iterated.
    flows: HashMap<FlowId, Progress>,
    changed: Vec<FlowId>,
    timers: BTreeSet<(u64, FlowId)>,
}

impl Installer {
    /// Instructs the relays that have not confirmed the current revision of `flow`.
    pub fn start_revision(&mut self, context: &Context, flow: FlowId, outbox: &mut Outbox) {
        let Some(record) = context.state.get_flow(flow) else { return };
        if self.flows.get(&flow).is_some_and(|progress| progress.revision == record.revision) {
            return;
        }
        let Progress { waiters, timer_ns, .. } = self.flows.remove(&flow).unwrap_or_default();
        let is_ordered = has_new_relay_pair(record);
        let is_first = |relay: &RelayId| {
            !is_ordered || iter_egresses(&record.grant).any(|egress| egress == *relay)
        };
        let (instructed, withheld): (Vec<_>, _) =
            record.unconfirmed_relays.iter().copied().partition(is_first);
        instructed.iter().for_each(|&relay| instruct_relay(record, relay, outbox));
        let (revision, start_ns) = (record.revision, context.now_ns);
        let progress = Progress {
            revision,
            start_ns,
            withheld,
            instructed,
            waiters,
            timer_ns,
            ..Progress::default()
        };
        self.flows.insert(flow, progress);
        self.changed.push(flow);
    }

    /// Answers `requester` with a grant once the open `flow` is usable.
    pub fn add_waiter(&mut self, flow: FlowId, requester: Requester, outbox: &mut Outbox) {
        match self.flows.get_mut(&flow) {
            Some(progress) if progress.waiters.contains(&requester) => {}
            Some(progress) => {
                progress.waiters.push(requester);
                self.changed.push(flow);
            }
            None => outbox.queue_result(requester, OperationResult::Granted(flow), Some(flow)),
        }
    }

    pub fn take_waiters(&mut self, flow: FlowId) -> Vec<Requester> {
        self.flows
            .get_mut(&flow)
            .map(|progress| std::mem::take(&mut progress.waiters))
            .unwrap_or_default()
    }

    pub fn record_acknowledgement(
        &mut self,
        now_ns: u64,
        flow: FlowId,
        revision: u32,
        relay: RelayId,
    ) {
        if let Some(progress) =
            self.flows.get_mut(&flow).filter(|progress| progress.revision == revision)
        {
            progress.acknowledge_relays(now_ns, |instructed| instructed == relay);
            self.changed.push(flow);
        }
    }

    /// Queues the instruction of `flow` again if `relay` still has to answer it.
    pub fn resend_instruction(
        &mut self,
        context: &Context,
        flow: FlowId,
        relay: RelayId,
        outbox: &mut Outbox,
    ) {
        let is_awaited =
            self.flows.get(&flow).is_some_and(|progress| progress.instructed.contains(&relay));
        if let Some(record) = context.state.get_flow(flow).filter(|_| is_awaited) {
            instruct_relay(record, relay, outbox);
            self.changed.push(flow);
        }
    }

    /// Takes the next step of each flow that has changed or whose timer has expired.
    pub fn advance_flows(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        proposals: &mut Proposals,
    ) {
        while self.poll_timeout().is_some_and(|timer_ns| timer_ns <= context.now_ns) {
            self.changed.extend(self.timers.pop_first().map(|(_, flow)| flow));
        }
        for flow in std::mem::take(&mut self.changed) {
            let Some(progress) = self.flows.get_mut(&flow) else { continue };
            if let Some(timer_ns) = progress.timer_ns.take() {
                self.timers.remove(&(timer_ns, flow));
            }
            let record = context.state.get_flow(flow);
            let is_finished = record
                .is_none_or(|record| progress.advance_flow(context, record, outbox, proposals));
            self.timers.extend(progress.timer_ns.map(|timer_ns| (timer_ns, flow)));
            if is_finished {
                self.flows.remove(&flow);
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.timers.first().map(|(timer_ns, _)| *timer_ns)
    }
}

impl Progress {
    fn acknowledge_relays(&mut self, now_ns: u64, is_acknowledged: impl Fn(RelayId) -> bool) {
        for relay in self.instructed.extract_if(.., |relay| is_acknowledged(*relay)) {
            self.acknowledged.push(relay);
            self.last_acknowledgement_ns = now_ns;
        }
    }

    /// Returns whether `deadline_ns` has passed, and otherwise sets the timer for it.
    fn check_deadline(&mut self, context: &Context, deadline_ns: u64) -> bool {
        let has_passed = deadline_ns <= context.now_ns;
        if !has_passed {
            self.timer_ns =
                Some(self.timer_ns.map_or(deadline_ns, |timer_ns| timer_ns.min(deadline_ns)));
        }
        has_passed
    }

    /// Returns whether the revision needs nothing more.
    fn advance_flow(
        &mut self,
        context: &Context,
        record: &FlowRecord,
        outbox: &mut Outbox,
        proposals: &mut Proposals,
    ) -> bool {
        let network = context.state.get_network();
        self.acknowledge_relays(context.now_ns, |relay| {
            network.get_relay(relay).state == AdminState::Removed
                && context.state.get_network_update().target.is_none()
                && context.outages.relays.contains(&relay)
        });
        if record.phase == FlowPhase::Booked {
            if !self.is_decided
                && let Some(command) = self.decide_booking(context, record, outbox)
            {
                self.is_decided = true;
                proposals.push_command(command);
            }
            return false;
        }
        self.instruct_withheld(context, record, outbox);
        self.answer_waiters(context, record.grant.flow, outbox);
        if let Some(command) = self.confirm_relays(context, record) {
            proposals.push_command(command);
        }
        self.withheld.is_empty() && self.instructed.is_empty() && self.acknowledged.is_empty()
    }

    fn decide_booking(
        &mut self,
        context: &Context,
        record: &FlowRecord,
        outbox: &Outbox,
    ) -> Option<Command> {
        let flow = record.grant.flow;
        let contacts =
            self.instructed.iter().map(|&relay| (outbox.get_last_acknowledgement_ns(relay), relay));
        let Some((last_contact_ns, relay)) = contacts.min() else {
            return Some(Command::Activate(flow));
        };
        let deadline_ns = last_contact_ns.max(self.start_ns) + SILENCE_TIMEOUT_NS;
        self.check_deadline(context, deadline_ns).then_some(Command::Abort { flow, relay })
    }

    /// Iterates over the relays that have not answered although they are in service.
    fn iter_stragglers(&self, context: &Context) -> impl Iterator<Item = RelayId> {
        self.instructed.iter().copied().filter(|relay| !context.outages.relays.contains(relay))
    }

    fn instruct_withheld(&mut self, context: &Context, record: &FlowRecord, outbox: &mut Outbox) {
        let is_answered = self.iter_stragglers(context).next().is_none();
        if !self.withheld.is_empty()
            && (is_answered || self.check_deadline(context, self.start_ns + EGRESS_TIMEOUT_NS))
        {
            self.withheld.iter().for_each(|&relay| instruct_relay(record, relay, outbox));
            self.instructed.append(&mut self.withheld);
        }
    }

    /// A waiter's own relay receives its instruction with the result, so only others are awaited.
    fn answer_waiters(&mut self, context: &Context, flow: FlowId, outbox: &mut Outbox) {
        let has_waiter = |relay| self.waiters.iter().any(|waiter| waiter.relay == relay);
        let is_usable = self.waiters.is_empty() || self.iter_stragglers(context).all(has_waiter);
        if is_usable || self.check_deadline(context, self.start_ns + STRAGGLER_TIMEOUT_NS) {
            for waiter in self.waiters.drain(..) {
                let instruction = (!self.acknowledged.contains(&waiter.relay)).then_some(flow);
                outbox.queue_result(waiter, OperationResult::Granted(flow), instruction);
            }
        }
    }

    fn confirm_relays(&mut self, context: &Context, record: &FlowRecord) -> Option<Command> {
        if self.acknowledged.is_empty() {
            return None;
        }
        let is_complete = self.instructed.is_empty() && self.withheld.is_empty();
        let mut wait_ns = if is_complete { 0 } else { STRAGGLER_TIMEOUT_NS };
        if !record.retired_routes.is_empty() {
            // Evaluated again when the timer expires, since later admissions lengthen the hold.
            let links = context.state.get_links();
            wait_ns =
                wait_ns.max(links.compute_hold_ns(&record.grant.spec, &record.retired_routes));
        }
        self.check_deadline(context, self.last_acknowledgement_ns + wait_ns).then(|| {
            let relays = std::mem::take(&mut self.acknowledged);
            Command::Confirm { flow: record.grant.flow, revision: self.revision, relays }
        })
    }
}

fn instruct_relay(record: &FlowRecord, relay: RelayId, outbox: &mut Outbox) {
    let is_rerouted = record.phase == FlowPhase::Active && record.grant.version > 1;
    let priority = if is_rerouted { ControlPriority::Restoration } else { ControlPriority::Setup };
    outbox.queue_instruction(relay, priority, &record.grant);
}

/// Returns whether a reroute may have connected an ingress to an egress that does not expect it.
/// That is impossible while all routes of the flow join the same two relays.
fn has_new_relay_pair(record: &FlowRecord) -> bool {
    let mut pairs = record.iter_booked_routes().map(|route| (route.ingress, route.egress));
    let first_pair = pairs.next();
    record.phase == FlowPhase::Active
        && record.grant.version > 1
        && pairs.any(|pair| Some(pair) != first_pair)
}
