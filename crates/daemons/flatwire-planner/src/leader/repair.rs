//! Decides which flows need new routes, and turns the head of their queue into search tasks.

mod reductions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_admission::{
    ClientHomes, Ledger, Outages, SoleHome, needs_client_homes, needs_repair,
};
use flatwire_model::{
    DirectedLinkId, FlowClass, FlowId, FlowState, Grant, NS_PER_MS, NS_PER_S, Protection,
    assess_flow,
};

use self::reductions::Reductions;
use super::Context;
use super::circuits::ReturningCircuits;
use super::claims::ClaimUpdate;
use super::presence::{
    ANSWER_POLL_INTERVAL_NS, MAX_QUERY_CLIENT_COUNT, PresenceCache, SOLE_HOME_POLL_INTERVAL_NS,
};
use super::repair_states::{Failures, RepairKey, RepairState, RepairStates, SearchConditions};
use super::scan::Scanner;
use super::search::{MissingRoutes, RepairFailure, RepairTask, SearchTask};
use super::settling::SettlingFlows;
use super::trip_priority::TripPriority;
use crate::ledger::{FlowPhase, FlowRecord, Reservation};

/// How long after a change of the outages a flow with a failed route may wait for the homes of its clients.
const REPAIR_ANSWER_TIMEOUT_NS: u64 = 75 * NS_PER_MS;
/// Each job with opens books the missing routes of this many flows. The others follow as those are repaired.
const MAX_MISSING_FLOW_COUNT: usize = 64;
/// Least time between two searches for moves for one trip. Moved flows keep their old routes for a hold time.
const FLOW_MOVE_INTERVAL_NS: u64 = 2 * NS_PER_S;
const MAX_JOB_REPAIR_COUNT: usize = 128;
/// After a job that had no time for some repairs, the next takes retries only up to twice the number searched, or up to this.
const MIN_JOB_REPAIR_COUNT: usize = 16;
/// Most flows that one call of [`RepairQueue::take_tasks`] examines, since it holds the ledger's lock.
const MAX_STEP_FLOW_COUNT: usize = 2_048;
/// In a longer queue, only trips and flows with a failed route poll for the answers of their homes.
const MAX_POLLING_FLOW_COUNT: usize = 1_024;
/// Most uncommitted repairs without precedence. More would queue ahead of the commits of new flows.
const MAX_SHARED_REPAIR_COUNT: usize = 64;
/// The same for the repairs with precedence, other than those of trips.
const MAX_PRECEDING_REPAIR_COUNT: usize = 256;
/// A queue that would take more commits than this raises the former limit toward the latter.
const MAX_QUEUE_COMMIT_COUNT: usize = 128;

#[derive(Default)]
pub(super) struct RepairQueue {
    states: RepairStates,
    /// The active flows that are degraded or down, whether or not a repair can help them.
    impaired: BTreeSet<FlowId>,
    settling: SettlingFlows,
    reductions: Reductions,
    /// The latest trip whose repair needs other flows to leave a link.
    move_request: Option<(FlowId, DirectedLinkId)>,
    /// The queued flows that get one search for a route to or from another home, with the report that asks for it.
    home_moves: BTreeMap<FlowId, Option<SoleHome>>,
    /// The flows whose claim in the speculative ledger may be outdated.
    changed_claims: BTreeSet<FlowId>,
    /// For each flow that lacks protection and has no claim, the routes that it would get on idle links.
    missing_routes: BTreeMap<RepairKey, MissingRoutes>,
    pub presence: PresenceCache,
    pub returning: ReturningCircuits,
    trip_priority: TripPriority,
    scanner: Scanner,
    /// The outages and the release count of the running job.
    searched_outages: Arc<Outages>,
    searched_release_count: u64,
    /// The tasks of the latest job, and those of them for which it had no time.
    taken_count: usize,
    requeued_count: usize,
    /// Whether [`Self::take_tasks`] has stopped at `MAX_STEP_FLOW_COUNT` in this turn.
    is_step_due: bool,
}

fn create_repair_key(grant: &Grant) -> RepairKey {
    (grant.spec.class, grant.flow)
}

fn count_live_routes(context: &Context, outages: &Outages, grant: &Grant) -> usize {
    let network = context.state.get_network();
    grant.iter_routes().filter(|route| outages.is_route_live(network, route)).count()
}

fn needs_new_routes(context: &Context, record: &FlowRecord) -> bool {
    record.phase == FlowPhase::Active
        && needs_repair(context.state.get_committed_network(), context.outages, &record.grant)
}

/// Returns whether a protected leg of `grant` has one working route, and an end with a second home.
fn may_miss_sole_home(context: &Context, grant: &Grant) -> bool {
    let network = context.state.get_network();
    let is_dual_homed = |endpoint| network.get_endpoint(endpoint).home_relays.len() > 1;
    grant.spec.protection != Protection::None
        && grant.legs.iter().any(|leg| {
            leg.routes.iter().filter(|route| context.is_in_service(route)).count() == 1
                && (is_dual_homed(grant.spec.source) || is_dual_homed(leg.destination))
        })
}

/// Returns the most uncommitted repairs beside which one of `class` may start. A link that is out of
/// service for a moment degrades thousands of flows (journal/setup-pauses.md).
fn get_repair_limit(context: &Context, class: FlowClass, queued_count: usize) -> usize {
    match class {
        FlowClass::Trip => usize::MAX,
        FlowClass::Alarm => MAX_PRECEDING_REPAIR_COUNT,
        _ if context.outages.relays.is_empty() => (queued_count / MAX_QUEUE_COMMIT_COUNT)
            .clamp(MAX_SHARED_REPAIR_COUNT, MAX_PRECEDING_REPAIR_COUNT),
        _ => MAX_PRECEDING_REPAIR_COUNT,
    }
}

impl RepairQueue {
    pub(crate) fn new(context: &Context) -> Self {
        Self { changed_claims: context.state.iter_claiming_flows().collect(), ..Self::default() }
    }

    /// Takes the updates for the claims in `ledger`, the speculative one. A flow keeps the capacity of its
    /// deferred routes until it needs no repair, or a search after their hold time has failed.
    pub(crate) fn take_claim_updates(
        &mut self,
        context: &Context,
        ledger: &Ledger,
    ) -> Vec<ClaimUpdate> {
        let state = context.state;
        let flows = std::mem::take(&mut self.changed_claims).into_iter();
        let claiming = flows
            .filter(|&flow| ledger.has_claim(flow) || !state.get_claimed_routes(flow).is_empty());
        let create_update = |flow| {
            let is_holding =
                state.get_flow(flow).is_some_and(|record| !record.retired_routes.is_empty());
            let keeps_deferred_routes = self.states.get_state(flow).is_some()
                && (is_holding || self.states.get_failures(flow).is_none());
            ClaimUpdate::new(state, flow, keeps_deferred_routes)
        };
        claiming.map(create_update).collect()
    }

    /// Like [`Self::defer_flow`]. New flows then leave the capacity for the `missing` routes.
    pub(crate) fn defer_unclaimed_flow(&mut self, context: &Context, missing: MissingRoutes) {
        self.defer_flow(context, &missing.grant, RepairFailure::Capacity);
        self.missing_routes.insert(create_repair_key(&missing.grant), missing);
    }

    /// Lists the missing routes of the most urgent flows that are still open and unchanged.
    pub(crate) fn list_missing_routes(&mut self, context: &Context) -> Vec<MissingRoutes> {
        self.missing_routes.retain(|&(_, flow), missing| {
            context.state.get_flow(flow).is_some_and(|record| {
                record.phase == FlowPhase::Active && record.grant.version == missing.grant.version
            })
        });
        self.missing_routes.values().take(MAX_MISSING_FLOW_COUNT).cloned().collect()
    }

    /// Records that the routes which are booked for `flow` have changed.
    pub(crate) fn record_booking_change(&mut self, flow: FlowId) {
        self.changed_claims.insert(flow);
    }

    pub(crate) fn count_impaired_flows(&self) -> usize {
        self.impaired.len()
    }

    /// Returns whether a trip awaits its first search, which precedes new flows of other classes.
    pub(crate) fn has_urgent_trip(&self) -> bool {
        let first = self.states.find_first(RepairState::Urgent);
        matches!(first, Some((RepairState::Urgent, (FlowClass::Trip, _))))
    }

    /// Returns the flow to search next. Trips go first, and otherwise first searches precede retries.
    fn find_next_flow(&self) -> Option<RepairKey> {
        let heads = [RepairState::Urgent, RepairState::Due]
            .into_iter()
            .filter_map(|least| self.states.find_first(least).filter(|(state, _)| *state == least));
        heads.map(|(_, key)| key).min_by_key(|(class, _)| *class != FlowClass::Trip)
    }

    /// Returns whether any flow awaits a search.
    pub(crate) fn has_due_flows(&self) -> bool {
        let first = self.states.find_first(RepairState::Urgent);
        matches!(first, Some((RepairState::Urgent | RepairState::Due, _)))
    }

    pub(crate) fn is_in_progress(&self, flow: FlowId) -> bool {
        self.states.get_state(flow) == Some(RepairState::InProgress)
    }

    pub(crate) fn record_release(&mut self) {
        self.states.record_release();
    }

    /// Records that every relay in service has applied the current revision of `flow`.
    pub(crate) fn record_installation(&mut self, context: &Context, flow: FlowId) {
        let record = context.state.get_flow(flow);
        if let Some(record) = record.filter(|record| !record.list_vacated_routes().is_empty()) {
            self.settling.start_timer(context, record);
        }
    }

    pub(crate) fn record_confirmation(&mut self, context: &Context, flow: FlowId) {
        // The settling time of a proposed reroute does not belong to the confirmed revision.
        if !self.is_in_progress(flow) {
            self.settling.remove_flow(flow);
        }
        // The routes of a new flow are those that were checked at its booking, and by each later scan.
        let is_new = context.state.get_flow(flow).is_some_and(FlowRecord::is_first_revision);
        if !is_new || self.states.get_state(flow).is_some() {
            self.check_flow(context, flow);
        }
    }

    /// Queues `flow`, which has changed, if it needs new routes.
    pub(crate) fn check_flow(&mut self, context: &Context, flow: FlowId) {
        if let Some(record) = context.state.get_flow(flow) {
            self.changed_claims.insert(flow);
            self.states.reset_flow(flow);
            self.reductions.remove_flow(flow);
            self.check_record(context, record);
        }
    }

    /// A flow whose search has failed becomes urgent again only if it has lost another route.
    fn check_record(&mut self, context: &Context, record: &FlowRecord) {
        let key = create_repair_key(&record.grant);
        let (network, grant) = (context.state.get_network(), &record.grant);
        let assess = || assess_flow(network, grant, |route| context.is_in_service(route)).state;
        if record.phase == FlowPhase::Active && assess() != FlowState::Protected {
            self.impaired.insert(grant.flow);
        } else {
            self.impaired.remove(&grant.flow);
        }
        self.returning.check_record(context, record);
        let has_lost_route = |failures: Failures| {
            count_live_routes(context, context.outages, grant)
                < failures.last_conditions.live_route_count
        };
        if !needs_new_routes(context, record) {
            self.remove_flow(key);
        } else if !self.is_in_progress(grant.flow)
            && self.states.get_failures(key.1).is_none_or(has_lost_route)
        {
            self.home_moves.remove(&key.1);
            self.reductions.remove_flow(key.1);
            self.states.reset_flow(key.1);
            self.states.set_state(key, RepairState::Urgent);
        }
    }

    /// Queues `record` behind the urgent repairs, unless a repair is under way. Without a `home`, the
    /// homes of its clients are queried.
    pub(crate) fn request_home_move(
        &mut self,
        context: &Context,
        record: &FlowRecord,
        home: Option<SoleHome>,
    ) {
        let grant = &record.grant;
        if record.phase == FlowPhase::Active
            && !matches!(
                self.states.get_state(grant.flow),
                Some(RepairState::Urgent | RepairState::InProgress)
            )
            && !self.settling.is_settling(context, record)
        {
            self.home_moves.insert(grant.flow, home);
            self.states.set_state(create_repair_key(grant), RepairState::Due);
        }
    }

    /// Returns whether `grant` has a failed route, and no search for it has failed.
    fn is_urgent(&self, context: &Context, grant: &Grant) -> bool {
        self.states.get_failures(grant.flow).is_none()
            && count_live_routes(context, context.outages, grant) < grant.iter_routes().count()
    }

    /// Returns the state in which `grant` waits after [`Self::request_clients`] has returned `None`.
    fn select_wait_state(&self, context: &Context, grant: &Grant) -> RepairState {
        let is_polling = self.states.count_flows() <= MAX_POLLING_FLOW_COUNT
            || grant.spec.class == FlowClass::Trip
            || self.is_urgent(context, grant);
        match is_polling {
            true => RepairState::Waiting { due_ns: context.now_ns + ANSWER_POLL_INTERVAL_NS },
            false => RepairState::AwaitingAnswer { relay: self.presence.last_awaited_relay },
        }
    }

    /// Returns the `clients`, `unserved_clients` and `reduction_clients` of the task for `grant`, or `None` while
    /// it must wait for the homes' answers.
    fn request_clients(
        &mut self,
        context: &Context,
        grant: &Grant,
    ) -> Option<(ClientHomes, Option<ClientHomes>, ClientHomes)> {
        let is_urgent = self.is_urgent(context, grant);
        let (spec, presence) = (&grant.spec, &mut self.presence);
        let is_unprotected = spec.protection == Protection::None;
        let needs_answers = needs_client_homes(context.state.get_committed_network(), context.outages, grant)
            // The planned replacement of a failed circuit may join other homes.
            || is_urgent && is_unprotected && grant.flow.is_circuit();
        let mut clients = ClientHomes::Unknown;
        if needs_answers {
            let has_timed_out =
                is_urgent && context.now_ns >= context.outage_change_ns + REPAIR_ANSWER_TIMEOUT_NS;
            clients = presence
                .request_reroute_limits(context, grant)
                .or(has_timed_out.then_some(clients))?;
        }
        let unserved_clients = match self.home_moves.get(&grant.flow) {
            Some(&Some(home)) if is_unprotected => Some(ClientHomes::Known(vec![home])),
            Some(_) => Some(presence.request_client_homes(context, spec, Some(grant.flow))?),
            None => None,
        };
        let reduction_clients = match self.reductions.is_due(context, grant) {
            true => presence.request_client_homes(context, spec, Some(grant.flow))?,
            false => ClientHomes::Unknown,
        };
        Some((clients, unserved_clients, reduction_clients))
    }

    /// Removes the state of a flow that needs no repair.
    fn remove_flow(&mut self, key: RepairKey) {
        self.home_moves.remove(&key.1);
        self.reductions.remove_flow(key.1);
        self.changed_claims.extend(self.states.get_state(key.1).map(|_| key.1));
        self.states.reset_flow(key.1);
        self.trip_priority.remove_flow(key.1);
    }

    /// Processes the timers, and continues the scan that follows a change of the outages.
    pub(crate) fn update_queue(&mut self, context: &Context) {
        while let Some(flow) = self.settling.pop_settled(context.now_ns) {
            self.check_flow(context, flow);
        }
        let previous = self.scanner.outages.clone();
        for record in self.scanner.poll_records(context) {
            self.check_record(context, record);
        }
        let current = &self.scanner.outages;
        if !Arc::ptr_eq(&previous, current) {
            self.states.retry_infeasible();
            if !previous.directions.is_subset(&current.directions)
                || !previous.flapping_directions.is_subset(&current.flapping_directions)
            {
                self.states.end_backoffs();
            }
        }
        if self.trip_priority.poll_end(context.now_ns) {
            self.states.end_backoffs();
        }
        self.states.handle_timeout(context.now_ns);
        // One query's flows have their answers, and as many more fill the next query.
        self.states.resume_answered_flows(2 * MAX_QUERY_CLIENT_COUNT, |relay| {
            self.presence.is_answer_pending(context, relay)
        });
        self.is_step_due = false;
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let timeouts_ns = [
            self.is_step_due.then_some(0),
            self.scanner.poll_timeout(),
            self.states.poll_timeout(),
            self.settling.poll_timeout(),
            self.returning.poll_timeout(),
            self.trip_priority.poll_timeout(),
        ];
        timeouts_ns.into_iter().flatten().min()
    }

    /// Takes the tasks of a job.
    pub(crate) fn take_tasks(&mut self, context: &Context) -> Vec<SearchTask> {
        self.searched_outages = context.outages.clone();
        self.searched_release_count = self.states.get_release_count();
        let (mut tasks, mut examined_count) = (Vec::new(), 0);
        let max_retry_count = match std::mem::take(&mut self.requeued_count) {
            0 => MAX_JOB_REPAIR_COUNT,
            count => (2 * self.taken_count.saturating_sub(count)).max(MIN_JOB_REPAIR_COUNT),
        };
        while tasks.len() < MAX_JOB_REPAIR_COUNT
            && let Some(key @ (class, flow)) = self.find_next_flow()
            && (tasks.len() < max_retry_count
                || class == FlowClass::Trip
                || self.states.get_failures(flow).is_none())
            && self.states.count_in_progress()
                < get_repair_limit(context, class, self.states.count_flows())
            && self.trip_priority.request_search(context.now_ns, class)
        {
            examined_count += 1;
            self.is_step_due = examined_count > MAX_STEP_FLOW_COUNT;
            if self.is_step_due {
                break;
            }
            let has_move = self.home_moves.contains_key(&flow);
            let needs_search = |record: &&FlowRecord| {
                needs_new_routes(context, record) || has_move && record.phase == FlowPhase::Active
            };
            match context.state.get_flow(flow).filter(needs_search) {
                Some(record) if self.settling.is_settling(context, record) => {
                    self.defer_flow(context, &record.grant, RepairFailure::Capacity)
                }
                Some(record) => {
                    let Some((clients, unserved_clients, reduction_clients)) =
                        self.request_clients(context, &record.grant)
                    else {
                        self.states.set_state(key, self.select_wait_state(context, &record.grant));
                        continue;
                    };
                    self.home_moves.remove(&flow);
                    self.states.set_state(key, RepairState::InProgress);
                    let failures = self.states.get_failures(key.1);
                    tasks.push(SearchTask::Repair(RepairTask {
                        grant: record.grant.clone(),
                        clients,
                        unserved_clients,
                        reduction_clients,
                        standing: record.standing.clone(),
                        circuit: context.state.find_circuit(record).map(Box::new),
                        unsettled_routes: self.settling.list_unsettled_routes(context, record),
                        wait_ns: failures.map(|failures| context.now_ns - failures.first_ns),
                        may_use_reserve: self.trip_priority.request_reserve(context.now_ns, key),
                    }));
                }
                None => self.remove_flow(key),
            }
        }
        self.taken_count = tasks.len();
        tasks
    }

    /// Takes the trip that needs other flows to leave a link, with that link.
    pub(crate) fn take_move_request(
        &mut self,
        context: &Context,
    ) -> Option<(Arc<Grant>, DirectedLinkId)> {
        let (flow, direction) = self.move_request.take()?;
        let record =
            context.state.get_flow(flow).filter(|record| needs_new_routes(context, record))?;
        let is_waiting = self.states.postpone_moves(flow, context.now_ns + FLOW_MOVE_INTERVAL_NS);
        is_waiting.then(|| (record.grant.clone(), direction))
    }

    /// Takes back a task for which its job had no time.
    pub(crate) fn requeue_flow(&mut self, context: &Context, grant: &Grant) {
        let key = create_repair_key(grant);
        let is_retry = self.states.get_failures(key.1).is_some();
        self.requeued_count += 1;
        self.states.set_state(key, if is_retry { RepairState::Due } else { RepairState::Urgent });
        self.check_missed_scan(context, grant.flow);
    }

    /// Records that the search for `grant` found nothing.
    pub(crate) fn defer_flow(&mut self, context: &Context, grant: &Grant, failure: RepairFailure) {
        tracing::debug!(context.now_ns, grant.name, ?failure, "no new route fits");
        self.changed_claims.insert(grant.flow);
        let live_route_count = count_live_routes(context, &self.searched_outages, grant);
        self.missing_routes.remove(&create_repair_key(grant));
        let (key, release_count) = (create_repair_key(grant), self.searched_release_count);
        self.states.record_failure(
            context.now_ns,
            key,
            SearchConditions { live_route_count, release_count },
        );
        match failure {
            RepairFailure::Reduction => self.reductions.insert_flow(context, grant),
            _ => self.reductions.remove_flow(grant.flow),
        }
        if let RepairFailure::FullLink(direction) = failure
            && self
                .states
                .get_failures(grant.flow)
                .is_some_and(|failures| context.now_ns >= failures.next_move_ns)
        {
            self.move_request = Some((grant.flow, direction));
        }
        if failure == RepairFailure::Topology
            && may_miss_sole_home(context, grant)
            && self.states.request_home_check(key)
        {
            // No partner will follow, so the next search checks that the working route serves the clients.
            self.home_moves.insert(grant.flow, None);
            self.trip_priority.remove_flow(grant.flow);
        } else if failure == RepairFailure::Topology
            && Arc::ptr_eq(&self.searched_outages, context.outages)
        {
            self.states.set_state(key, RepairState::Infeasible);
            self.trip_priority.remove_flow(grant.flow);
        } else if matches!(failure, RepairFailure::SoleHome | RepairFailure::Reduction) {
            let due_ns = context.now_ns + SOLE_HOME_POLL_INTERVAL_NS;
            self.states.set_state(key, RepairState::Waiting { due_ns });
        }
        self.check_missed_scan(context, grant.flow);
    }

    /// A scan skips the flows of the running job.
    fn check_missed_scan(&mut self, context: &Context, flow: FlowId) {
        if !Arc::ptr_eq(&self.searched_outages, context.outages)
            && let Some(record) = context.state.get_flow(flow)
        {
            self.check_record(context, record);
        }
    }

    pub(crate) fn start_reroute(&mut self, added: Reservation, settle_ns: u64) {
        self.settling.insert_flow(added.grant.flow, added.grant.version + 1, settle_ns);
        // A flow that is moved for another may be queued. It is checked again after the reroute.
        self.states.start_reroute(create_repair_key(&added.grant), added);
    }

    /// Returns the routes that the reroute of `flow` added to the speculative ledger.
    pub(crate) fn finish_reroute(&mut self, flow: FlowId) -> Option<Reservation> {
        self.states.remove_flow(flow)
    }
}

#[cfg(test)]
mod tests;
