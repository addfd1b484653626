//! The delivery of one revision of one flow to its relays.

use flatwire_control::messages::OperationResult;
use flatwire_model::{
    AdminState, FlowId, FlowState, NS_PER_S, Protection, RelayId, Route, assess_flow,
};

use super::outbox::Outbox;
use super::proposals::Proposals;
use super::retired_routes::RetiredRoutes;
use super::{Context, Requester};
use crate::ledger::{
    Command, FIRST_REVISION, FlowPhase, FlowRecord, collect_relays, has_same_links, iter_egresses,
    iter_source_relays,
};

/// A new flow is aborted once one of its egresses has answered nothing for this long. A stopping flow
/// waits as long for a relay that is out of service, and its close for a home that is in service.
const SILENCE_TIMEOUT_NS: u64 = 3 * NS_PER_S;
/// Longest wait of a rerouted flow's grant, and of a confirmation, for the relays that have not
/// answered.
const SLOW_RELAY_TIMEOUT_NS: u64 = NS_PER_S;
/// A hold time is computed again at least this often. On a full link it is many seconds, and it falls as other
/// routes are released.
const HOLD_CHECK_INTERVAL_NS: u64 = NS_PER_S;
/// Longest wait for the relays of one stage of a staged switch.
const STAGE_TIMEOUT_NS: u64 = NS_PER_S;

/// How far the installation of a new flow has come.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Admission {
    /// The egresses are being installed, and the other relays wait.
    Installing,
    /// The abort is proposed, so no ingress may be enabled.
    Aborting,
    /// The egresses in service have installed the flow.
    Installed,
    /// The revision changes a flow that was installed earlier, or a circuit.
    #[default]
    Past,
}

/// In a staged switch, the egresses install the grant while the ingresses only prepare for it by
/// obtaining keys. Then the ingresses switch, and last the relays that have no route any more.
#[derive(Default)]
pub(super) struct Progress {
    pub revision: u32,
    stage_start_ns: u64,
    admission: Admission,
    /// When the source's homes were asked whether an earlier leader has granted the flow.
    grant_check_ns: Option<u64>,
    /// Whether the ingresses of a new flow have been added to `preparing`.
    has_ingress_check: bool,
    /// Ingresses that have not answered the preparation, or the ends of a new flow's routes that lack it.
    preparing: Vec<RelayId>,
    /// The relays of later stages.
    withheld: Vec<RelayId>,
    instructed: Vec<RelayId>,
    /// Relays that have answered and are not yet in a proposed confirmation.
    acknowledged: Vec<RelayId>,
    last_acknowledgement_ns: u64,
    retired_routes: RetiredRoutes,
    /// The opens that are answered once the flow is usable.
    pub waiters: Vec<Requester>,
    /// The puts that are answered once the source's homes have removed the stopping flow.
    pub close_waiters: Vec<Requester>,
    /// Whether the abort of the new flow has its open repeated.
    pub is_cancelled: bool,
    /// A relay whose proxy cannot carry the new flow.
    pub declining_relay: Option<RelayId>,
    pub timer_ns: Option<u64>,
}

impl Progress {
    /// Instructs the relays of the first stage. `previous` belongs to an earlier revision.
    pub(crate) fn start(
        context: &Context,
        record: &FlowRecord,
        previous: Self,
        outbox: &mut Outbox,
    ) -> Self {
        let mut progress = Self {
            revision: record.revision,
            stage_start_ns: context.now_ns,
            waiters: previous.waiters,
            close_waiters: previous.close_waiters,
            is_cancelled: previous.is_cancelled,
            declining_relay: previous.declining_relay,
            timer_ns: previous.timer_ns,
            retired_routes: previous.retired_routes.start_revision(record),
            ..Self::default()
        };
        if record.phase == FlowPhase::Stopping {
            outbox.new_flows.remove(&record.grant.flow);
        } else if previous.admission == Admission::Aborting {
            progress.admission = Admission::Aborting;
            return progress;
        } else if outbox.new_flows.contains(&record.grant.flow) || record.is_first_revision() {
            // The ledger does not record which egresses have answered an earlier leader.
            progress.admission = Admission::Installing;
            progress.preparing = collect_relays(iter_egresses(&record.grant));
            progress.preparing.iter().for_each(|&relay| outbox.queue_instruction(relay, record));
            return progress;
        }
        let is_staged = needs_staged_switch(context, record) || moves_only_egress(record);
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

    /// Starts the first revision of a flow before its commit. `relays` have been instructed.
    pub(crate) fn from_proposal(now_ns: u64, relays: Vec<RelayId>) -> Self {
        Self {
            revision: FIRST_REVISION,
            stage_start_ns: now_ns,
            admission: Admission::Installing,
            has_ingress_check: true,
            preparing: relays,
            ..Self::default()
        }
    }

    /// Returns whether every relay in service has applied the revision.
    pub(crate) fn is_installed(&self, context: &Context) -> bool {
        self.iter_stragglers(context).next().is_none()
            && self.withheld.is_empty()
            && matches!(self.admission, Admission::Installed | Admission::Past)
    }

    /// Withdraws a flow that this leader has booked and whose ingresses are not enabled.
    pub(crate) fn abort_flow(&mut self, flow: FlowId, relay: RelayId, proposals: &mut Proposals) {
        self.admission = Admission::Aborting;
        proposals.push_command(Command::Abort { flow, relay });
    }

    pub(crate) fn is_installing(&self) -> bool {
        self.admission == Admission::Installing
    }

    /// Returns whether the flow is new, and its open may still be refused.
    pub(crate) fn is_undecided(&self) -> bool {
        matches!(self.admission, Admission::Installing | Admission::Aborting)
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

    /// Like [`Self::check_deadline`], for the end of a hold time.
    fn check_hold_end(&mut self, context: &Context, end_ns: u64) -> bool {
        self.check_deadline(context, end_ns.min(context.now_ns + HOLD_CHECK_INTERVAL_NS))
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
        if self.admission == Admission::Installing && record.phase == FlowPhase::Active {
            self.await_egresses(context, record, outbox, proposals);
        }
        if matches!(self.admission, Admission::Installing | Admission::Aborting) {
            return false;
        }
        if record.phase == FlowPhase::Stopping && !record.grant.flow.is_circuit() {
            self.skip_absent_relays(context, record, outbox, proposals);
        }
        self.instruct_withheld(context, record, outbox);
        self.answer_waiters(context, record.grant.flow, outbox);
        self.answer_closes(context, record, outbox);
        self.retired_routes.record_stops(&self.acknowledged, self.last_acknowledgement_ns);
        let command = self.confirm_relays(context, record);
        for command in command.into_iter().chain(self.release_earlier_routes(context, record)) {
            proposals.defer_command(context.now_ns, command);
        }
        self.withheld.is_empty() && self.instructed.is_empty() && self.acknowledged.is_empty()
    }

    /// Ends the wait for the relays that are out of service and cannot send on a booked route.
    fn skip_absent_relays(
        &mut self,
        context: &Context,
        record: &FlowRecord,
        outbox: &mut Outbox,
        proposals: &mut Proposals,
    ) {
        let is_skipped = |relay: &RelayId| {
            context.outages.relays.contains(relay)
                && record.iter_booked_routes().all(|route| route.ingress != *relay)
        };
        if self.instructed.iter().any(is_skipped)
            && self.check_deadline(context, self.stage_start_ns + SILENCE_TIMEOUT_NS)
        {
            let relays = Vec::from_iter(self.instructed.extract_if(.., |relay| is_skipped(relay)));
            relays.iter().for_each(|&relay| outbox.cancel_instruction(relay, record));
            let (flow, revision) = (record.grant.flow, self.revision);
            proposals
                .defer_command(context.now_ns, Command::SkipRemoval { flow, revision, relays });
        }
    }

    /// Enables the ingresses of a new flow once its egresses have answered, or aborts it. A flow
    /// that an earlier leader has booked is aborted only if the source's homes show that it was not granted.
    fn await_egresses(
        &mut self,
        context: &Context,
        record: &FlowRecord,
        outbox: &mut Outbox,
        proposals: &mut Proposals,
    ) {
        let (flow, network) = (record.grant.flow, context.state.get_network());
        if outbox.new_flows.contains(&flow) && !std::mem::replace(&mut self.has_ingress_check, true)
        {
            self.prepare_other_ingresses(context, record, outbox);
        }
        if outbox.new_flows.contains(&flow)
            && let Some(relay) =
                self.declining_relay.or_else(|| self.find_failed_egress(context, outbox))
        {
            return self.abort_flow(flow, relay, proposals);
        }
        if self.iter_stragglers(context).next().is_some() {
            if outbox.inherited_flows.contains(&flow)
                && self.find_failed_egress(context, outbox).is_some()
            {
                self.start_grant_check(context, flow, outbox);
            }
            // A change of the outages advances only the flows that have a timer.
            self.check_deadline(context, context.now_ns + SILENCE_TIMEOUT_NS);
            return;
        }
        let health = assess_flow(network, &record.grant, |route| context.is_in_service(route));
        if health.state != FlowState::Protected
            && outbox.inherited_flows.contains(&flow)
            && iter_source_relays(network, &record.grant)
                .all(|home| !context.outages.relays.contains(&home))
        {
            let deadline_ns = self.start_grant_check(context, flow, outbox) + SLOW_RELAY_TIMEOUT_NS;
            if !self.check_deadline(context, deadline_ns) {
                return;
            }
        }
        // A client of the source has cancelled its puts since the booking.
        let floor = context.state.get_revision_floor(record.grant.spec.source, context.get_epoch());
        if (flow.0 < floor || health.state != FlowState::Protected)
            && outbox.new_flows.contains(&flow)
            && let Some(relay) = iter_egresses(&record.grant).next()
        {
            // The open is repeated, and gets routes that are in service or a refusal.
            self.is_cancelled = true;
            return self.abort_flow(flow, relay, proposals);
        }
        outbox.new_flows.remove(&flow);
        outbox.inherited_flows.remove(&flow);
        (self.admission, self.stage_start_ns) = (Admission::Installed, context.now_ns);
        self.instructed = std::mem::take(&mut self.preparing);
        for &relay in &record.unconfirmed_relays {
            if self.instructed.contains(&relay) {
                continue;
            }
            if iter_egresses(&record.grant).any(|egress| egress == relay)
                && iter_source_relays(network, &record.grant).all(|source| source != relay)
            {
                self.acknowledged.push(relay);
                self.last_acknowledgement_ns = context.now_ns;
            } else {
                self.instructed.push(relay);
                outbox.queue_instruction(relay, record);
            }
        }
    }

    /// Returns the time at which the check of `flow` has started.
    fn start_grant_check(&mut self, context: &Context, flow: FlowId, outbox: &mut Outbox) -> u64 {
        *self.grant_check_ns.get_or_insert_with(|| {
            outbox.due_grant_checks.push(flow);
            context.now_ns
        })
    }

    /// Makes a new flow wait for each ingress that has not just submitted its open. The link state
    /// shows the crash of such a relay only after the flow would have been granted. If the source
    /// may be behind a proxy, the submitting ingress tests the routes against that too.
    fn prepare_other_ingresses(
        &mut self,
        context: &Context,
        record: &FlowRecord,
        outbox: &mut Outbox,
    ) {
        let may_use_proxy = context.state.get_links().may_use_proxy(record.grant.spec.source);
        for relay in record.grant.iter_routes().map(|route| route.ingress) {
            if !self.preparing.contains(&relay)
                && (may_use_proxy || self.waiters.iter().all(|waiter| waiter.relay != relay))
            {
                self.preparing.push(relay);
                outbox.queue_instruction(relay, record);
            }
        }
    }

    /// Returns a relay that lacks the new flow and is out of service or silent.
    fn find_failed_egress(&mut self, context: &Context, outbox: &Outbox) -> Option<RelayId> {
        let egresses = self.preparing.iter().copied();
        if let Some(relay) = egresses.clone().find(|relay| context.outages.relays.contains(relay)) {
            return Some(relay);
        }
        let contacts = egresses.map(|relay| {
            // A handshake and the announcement of the term may precede the instruction.
            let due_ns = self.stage_start_ns + 3 * context.estimate_path(relay).round_trip_ns;
            (due_ns.max(outbox.get_last_acknowledgement_ns(relay)), relay)
        });
        let (silence_start_ns, relay) = contacts.min()?;
        let deadline_ns = silence_start_ns + SILENCE_TIMEOUT_NS;
        self.check_deadline(context, deadline_ns).then_some(relay)
    }

    /// Returns the time by which the relays of this stage answer if their paths are idle.
    fn compute_answer_due_ns(&self, context: &Context) -> u64 {
        let paths = self.iter_stragglers(context).map(|relay| context.estimate_path(relay));
        self.stage_start_ns + paths.map(|path| path.round_trip_ns).max().unwrap_or(0)
    }

    /// Iterates over the relays that have not answered although they are in service.
    fn iter_stragglers(&self, context: &Context) -> impl Iterator<Item = RelayId> {
        self.instructed
            .iter()
            .chain(&self.preparing)
            .copied()
            .filter(|relay| !context.outages.relays.contains(relay))
    }

    /// Returns whether a reroute of an unprotected flow only moves legs to egresses that have not answered.
    /// A switch would restore nothing, and the ingress would count on those once their links return.
    fn lacks_every_new_egress(&self, context: &Context, record: &FlowRecord) -> bool {
        let (network, vacated_routes) = (context.state.get_network(), record.list_vacated_routes());
        let has_silent_successor = |vacated: &&Route| {
            record.grant.legs.iter().any(|leg| {
                network.get_endpoint(leg.destination).home_relays.contains(&vacated.egress)
                    && matches!(&leg.routes[..], [route] if route.egress != vacated.egress && self.instructed.contains(&route.egress))
            })
        };
        record.grant.spec.protection == Protection::None
            && !record.standing.is_circuit
            && !vacated_routes.is_empty()
            && vacated_routes.iter().all(has_silent_successor)
    }

    fn instruct_withheld(&mut self, context: &Context, record: &FlowRecord, outbox: &mut Outbox) {
        if !self.withheld.is_empty() && self.lacks_every_new_egress(context, record) {
            return;
        }
        while !self.withheld.is_empty() {
            let is_answered = self.iter_stragglers(context).next().is_none();
            if !is_answered
                && !self
                    .check_deadline(context, self.compute_answer_due_ns(context) + STAGE_TIMEOUT_NS)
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
    /// The other home relay of a new flow is not: the sender's session waits for it.
    fn answer_waiters(&mut self, context: &Context, flow: FlowId, outbox: &mut Outbox) {
        let has_waiter = |relay| self.waiters.iter().any(|waiter| waiter.relay == relay);
        let is_usable = self.waiters.is_empty()
            || self.admission == Admission::Installed
            || self.iter_stragglers(context).all(has_waiter);
        if is_usable
            || self.check_deadline(
                context,
                self.compute_answer_due_ns(context) + SLOW_RELAY_TIMEOUT_NS,
            )
        {
            for waiter in self.waiters.drain(..) {
                let instruction = (!self.acknowledged.contains(&waiter.relay)).then_some(flow);
                outbox.queue_result(waiter, OperationResult::Granted(flow), instruction);
            }
        }
    }

    /// While no planner answers, a home that was never out of service grants the flows that it holds.
    /// A close therefore waits for such a home. Its own relay receives the removal with the result.
    fn answer_closes(&mut self, context: &Context, record: &FlowRecord, outbox: &mut Outbox) {
        let homes = &context.state.get_network().get_endpoint(record.grant.spec.source).home_relays;
        for requester in std::mem::take(&mut self.close_waiters) {
            let is_other_home = |relay| relay != requester.relay && homes.contains(&relay);
            if self.iter_stragglers(context).any(is_other_home) {
                // A change of the outages advances only the flows that have a timer.
                self.check_deadline(context, context.now_ns + SILENCE_TIMEOUT_NS);
                self.close_waiters.push(requester);
            } else {
                let result = OperationResult::Closed { was_open: true };
                outbox.queue_result(requester, result, Some(record.grant.flow));
            }
        }
    }

    fn confirm_relays(&mut self, context: &Context, record: &FlowRecord) -> Option<Command> {
        // An unconfirmed first revision makes the next leader instruct the egresses again.
        let lacks_egress = record.is_first_revision()
            && iter_egresses(&record.grant).any(|egress| self.instructed.contains(&egress));
        if self.acknowledged.is_empty() || lacks_egress {
            return None;
        }
        let mut wait_ns = if self.is_installed(context) { 0 } else { SLOW_RELAY_TIMEOUT_NS };
        if !self.check_deadline(context, self.last_acknowledgement_ns + wait_ns) {
            return None;
        }
        let vacated_routes = record.list_vacated_routes();
        if !vacated_routes.is_empty() {
            // Evaluated again when the timer expires, since later admissions lengthen the hold.
            let links = context.state.get_links();
            wait_ns = wait_ns.max(links.compute_hold_ns(&record.grant.spec, vacated_routes));
        }
        self.check_hold_end(context, self.last_acknowledgement_ns + wait_ns).then(|| {
            let relays = std::mem::take(&mut self.acknowledged);
            self.retired_routes.remove_routes(&relays);
            Command::Confirm { flow: record.grant.flow, revision: self.revision, relays }
        })
    }

    /// Frees the routes of earlier revisions after their own hold time, which later ones do not restart.
    fn release_earlier_routes(
        &mut self,
        context: &Context,
        record: &FlowRecord,
    ) -> Option<Command> {
        let (links, spec) = (context.state.get_links(), &record.grant.spec);
        let (routes, next_ns) = self
            .retired_routes
            .take_due(context.now_ns, |route| links.compute_hold_ns(spec, [route]));
        if let Some(next_ns) = next_ns {
            self.check_hold_end(context, next_ns);
        }
        let (flow, revision) = (record.grant.flow, self.revision);
        (!routes.is_empty()).then_some(Command::ReleaseRoutes { flow, revision, routes })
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
/// first would report the flow as restored while that egress still discards its messages. The earlier
/// egress is unknown if the route was dropped and released before its replacement.
fn moves_only_egress(record: &FlowRecord) -> bool {
    let is_vacated =
        |retired: &Route| iter_egresses(&record.grant).all(|egress| egress != retired.egress);
    let vacated_routes = record.list_vacated_routes();
    let follows_release = vacated_routes.is_empty() && record.grant.version > 1;
    record.phase == FlowPhase::Active
        && record.grant.spec.protection == Protection::None
        && (follows_release || vacated_routes.into_iter().any(is_vacated))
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
