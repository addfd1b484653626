//! The delivery of one revision of one flow to its relays.

use flatwire_control::messages::OperationResult;
use flatwire_model::{AdminState, FlowId, NS_PER_S, Protection, RelayId, Route};

use super::outbox::Outbox;
use super::proposals::Proposals;
use super::{Context, Requester};
use crate::ledger::{Command, FlowPhase, FlowRecord, has_same_links, iter_egresses};

/// A booked flow is aborted once one of its egresses has answered nothing for this long.
const SILENCE_TIMEOUT_NS: u64 = 3 * NS_PER_S;
/// Longest wait of a grant for the source's other home relay, and of a confirmation for the relays
/// that have not answered.
const STRAGGLER_TIMEOUT_NS: u64 = NS_PER_S;
/// Longest wait for the relays of one stage of a staged switch.
const STAGE_TIMEOUT_NS: u64 = NS_PER_S;

/// In a staged switch, the egresses install the grant while the ingresses only prepare for it by
/// obtaining keys. Then the ingresses switch, and last the relays that have no route any more.
#[derive(Default)]
pub(super) struct Progress {
    pub revision: u32,
    stage_start_ns: u64,
    /// Ingresses that have not answered the preparation.
    preparing: Vec<RelayId>,
    /// The relays of later stages.
    withheld: Vec<RelayId>,
    instructed: Vec<RelayId>,
    /// Relays that have answered and are not yet in a proposed confirmation.
    acknowledged: Vec<RelayId>,
    last_acknowledgement_ns: u64,
    /// The opens that are answered once the flow is usable.
    pub waiters: Vec<Requester>,
    /// Whether the activation or abort of a booked flow is proposed.
    is_decided: bool,
    pub timer_ns: Option<u64>,
}

impl Progress {
    /// Instructs the relays of the first stage.
    pub(crate) fn start(context: &Context, record: &FlowRecord, outbox: &mut Outbox) -> Self {
        let is_staged = needs_staged_switch(context, record) || moves_only_egress(record);
        let mut progress =
            Self { revision: record.revision, stage_start_ns: context.now_ns, ..Self::default() };
        for &relay in &record.unconfirmed_relays {
            if is_staged && record.is_ingress(relay) {
                progress.preparing.push(relay);
                progress.withheld.push(relay);
            } else if is_staged && iter_egresses(&record.grant).all(|egress| egress != relay) {
                progress.withheld.push(relay);
                continue;
            } else {
                progress.instructed.push(relay);
            }
            outbox.queue_instruction(relay, record);
        }
        outbox.set_preparation(record.grant.flow, !progress.preparing.is_empty());
        progress
    }

    /// Returns whether every relay in service has applied the revision.
    pub(crate) fn is_installed(&self, context: &Context) -> bool {
        self.iter_stragglers(context).next().is_none() && self.withheld.is_empty()
    }

    pub(crate) fn is_awaited(&self, relay: RelayId) -> bool {
        self.instructed.contains(&relay) || self.preparing.contains(&relay)
    }

    pub(crate) fn record_acknowledgement(
        &mut self,
        now_ns: u64,
        relay: RelayId,
        is_preparation: bool,
    ) {
        self.preparing.retain(|preparing| *preparing != relay);
        self.acknowledge_relays(now_ns, |instructed| instructed == relay && !is_preparation);
    }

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
    pub(crate) fn advance_flow(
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
        if let Some(&relay) =
            self.instructed.iter().find(|relay| context.outages.relays.contains(relay))
        {
            return Some(Command::Abort { flow, relay });
        }
        let contacts =
            self.instructed.iter().map(|&relay| (outbox.get_last_acknowledgement_ns(relay), relay));
        let Some((last_contact_ns, relay)) = contacts.min() else {
            return Some(Command::Activate(flow));
        };
        let deadline_ns = last_contact_ns.max(self.stage_start_ns) + SILENCE_TIMEOUT_NS;
        self.check_deadline(context, deadline_ns).then_some(Command::Abort { flow, relay })
    }

    /// Iterates over the relays that have not answered although they are in service.
    fn iter_stragglers(&self, context: &Context) -> impl Iterator<Item = RelayId> {
        self.instructed
            .iter()
            .chain(&self.preparing)
            .copied()
            .filter(|relay| !context.outages.relays.contains(relay))
    }

    fn instruct_withheld(&mut self, context: &Context, record: &FlowRecord, outbox: &mut Outbox) {
        while !self.withheld.is_empty() {
            let is_answered = self.iter_stragglers(context).next().is_none();
            if !is_answered && !self.check_deadline(context, self.stage_start_ns + STAGE_TIMEOUT_NS)
            {
                return;
            }
            self.stage_start_ns = context.now_ns;
            self.preparing.clear();
            outbox.set_preparation(record.grant.flow, false);
            let has_ingress = self.withheld.iter().any(|relay| record.is_ingress(*relay));
            for relay in
                self.withheld.extract_if(.., |relay| record.is_ingress(*relay) == has_ingress)
            {
                outbox.queue_instruction(relay, record);
                self.instructed.push(relay);
            }
        }
    }

    /// A waiter's own relay receives its instruction with the result, so only others are awaited.
    fn answer_waiters(&mut self, context: &Context, flow: FlowId, outbox: &mut Outbox) {
        let has_waiter = |relay| self.waiters.iter().any(|waiter| waiter.relay == relay);
        let is_usable = self.waiters.is_empty() || self.iter_stragglers(context).all(has_waiter);
        if is_usable || self.check_deadline(context, self.stage_start_ns + STRAGGLER_TIMEOUT_NS) {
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
        let mut wait_ns = if self.is_installed(context) { 0 } else { STRAGGLER_TIMEOUT_NS };
        let vacated_routes = record.list_vacated_routes();
        if !vacated_routes.is_empty() {
            // Evaluated again when the timer expires, since later admissions lengthen the hold.
            let links = context.state.get_links();
            wait_ns = wait_ns.max(links.compute_hold_ns(&record.grant.spec, vacated_routes));
        }
        self.check_deadline(context, self.last_acknowledgement_ns + wait_ns).then(|| {
            let relays = std::mem::take(&mut self.acknowledged);
            Command::Confirm { flow: record.grant.flow, revision: self.revision, relays }
        })
    }
}

/// Returns whether a reroute replaces a route that still delivers, possibly by one between other
/// relays. The ingresses must then keep the old routes until the new ones are usable.
fn needs_staged_switch(context: &Context, record: &FlowRecord) -> bool {
    let mut pairs = record.iter_used_routes().map(|route| (route.ingress, route.egress));
    let first_pair = pairs.next();
    record.phase == FlowPhase::Active
        && record
            .list_vacated_routes()
            .iter()
            .any(|route| context.is_in_service(route) && !keeps_links(context, record, route))
        && pairs.any(|pair| Some(pair) != first_pair)
}

/// Returns whether a reroute gives an unprotected flow another egress. An ingress that switched
/// first would report the flow as restored while that egress still discards its messages.
fn moves_only_egress(record: &FlowRecord) -> bool {
    let is_vacated =
        |retired: &Route| iter_egresses(&record.grant).all(|egress| egress != retired.egress);
    record.phase == FlowPhase::Active
        && record.grant.spec.protection == Protection::None
        && record.list_vacated_routes().into_iter().any(is_vacated)
}

/// Returns whether each leg to which `retired` can have belonged still has a route on its links.
fn keeps_links(context: &Context, record: &FlowRecord, retired: &Route) -> bool {
    let network = context.state.get_network();
    let legs = record.grant.legs.iter();
    let mut legs = legs
        .filter(|leg| network.get_endpoint(leg.destination).home_relays.contains(&retired.egress))
        .peekable();
    legs.peek().is_some()
        && legs.all(|leg| leg.routes.iter().any(|route| has_same_links(route, retired)))
}
