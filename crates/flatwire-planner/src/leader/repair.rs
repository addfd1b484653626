//! The flows that need new routes, trips first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_admission::{Outages, needs_repair};
use flatwire_model::{FlowClass, FlowId, FlowState, Grant, assess_flow};

use super::Context;
use super::circuits::ReturningCircuits;
use super::retries::{RepairKey, RetryQueue};
use super::scan::Scanner;
use super::search::{RepairFailure, RepairTask, SearchTask};
use super::settling::SettlingFlows;
use super::trip_priority::TripPriority;
use crate::ledger::{FlowPhase, FlowRecord, Reservation};

const MAX_JOB_REPAIR_COUNT: usize = 128;
/// Most uncommitted repairs without precedence. More would queue ahead of the commits of new flows.
const MAX_SHARED_REPAIR_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct RepairQueue {
    /// Flows that have not been searched since their routes failed or changed.
    urgent: BTreeSet<RepairKey>,
    /// The active flows that are degraded or down, whether or not a repair can help them.
    impaired: BTreeSet<FlowId>,
    retries: RetryQueue,
    /// Flows in a search, or with a proposed reroute that adds the given routes.
    in_progress: BTreeMap<FlowId, Option<Reservation>>,
    settling: SettlingFlows,
    pub returning: ReturningCircuits,
    trip_priority: TripPriority,
    scanner: Scanner,
    /// The outages and the release count of the running job.
    searched_outages: Arc<Outages>,
    searched_release_count: u64,
}

fn create_repair_key(grant: &Grant) -> RepairKey {
    (grant.spec.class, grant.flow)
}

fn count_live_routes(context: &Context, outages: &Outages, grant: &Grant) -> usize {
    let network = context.state.get_network();
    grant.iter_routes().filter(|route| outages.is_route_live(network, route)).count()
}

fn is_degraded(context: &Context, record: &FlowRecord) -> bool {
    record.phase == FlowPhase::Active
        && needs_repair(context.state.get_committed_network(), context.outages, &record.grant)
}

/// A link that is out of service for a moment degrades thousands of flows. Unless they are trips or
/// alarms, their repairs share the leader with new flows (journal/setup-pauses.md).
fn has_precedence(context: &Context, class: FlowClass) -> bool {
    class <= FlowClass::Alarm || !context.outages.relays.is_empty()
}

impl RepairQueue {
    pub fn count_impaired_flows(&self) -> usize {
        self.impaired.len()
    }

    /// Returns whether a flow that takes precedence over new flows awaits its first search.
    pub fn has_urgent_flows(&self, context: &Context) -> bool {
        self.urgent.first().is_some_and(|&(class, _)| has_precedence(context, class))
    }

    pub fn is_in_progress(&self, flow: FlowId) -> bool {
        self.in_progress.contains_key(&flow)
    }

    pub fn note_release(&mut self) {
        self.retries.note_release();
    }

    /// Records that every relay in service has applied the current revision of `flow`.
    pub fn note_installation(&mut self, context: &Context, flow: FlowId) {
        let record = context.state.get_flow(flow);
        if let Some(record) = record.filter(|record| !record.list_vacated_routes().is_empty()) {
            self.settling.start_timer(context, record);
        }
    }

    pub fn note_confirmation(&mut self, context: &Context, flow: FlowId) {
        self.settling.remove_flow(flow);
        self.check_flow(context, flow);
    }

    /// Queues `flow`, which has changed, if it needs new routes.
    pub fn check_flow(&mut self, context: &Context, flow: FlowId) {
        if let Some(record) = context.state.get_flow(flow) {
            self.retries.remove_flow(create_repair_key(&record.grant));
            self.check_record(context, record);
        }
    }

    /// A flow whose search has failed becomes urgent again only if it has lost another route.
    fn check_record(&mut self, context: &Context, record: &FlowRecord) {
        let key = create_repair_key(&record.grant);
        let (network, grant) = (context.state.get_network(), &record.grant);
        let state = assess_flow(network, grant, |route| context.is_in_service(route)).state;
        if record.phase == FlowPhase::Active && state != FlowState::Protected {
            self.impaired.insert(grant.flow);
        } else {
            self.impaired.remove(&grant.flow);
        }
        self.returning.check_record(context, record);
        let has_lost_route =
            |count| count_live_routes(context, context.outages, &record.grant) < count;
        if !is_degraded(context, record) {
            self.remove_flow(key);
        } else if !self.is_in_progress(key.1)
            && self.retries.get_live_route_count(key).is_none_or(has_lost_route)
        {
            self.retries.remove_flow(key);
            self.urgent.insert(key);
        }
    }

    /// Removes the state of a flow that needs no repair.
    fn remove_flow(&mut self, key: RepairKey) {
        self.retries.remove_flow(key);
        self.trip_priority.remove_flow(key.1);
    }

    /// Processes the timers, and continues the scan that follows a change of the outages.
    pub fn update_queue(&mut self, context: &Context) {
        while let Some(flow) = self.settling.pop_settled(context.now_ns) {
            self.check_flow(context, flow);
        }
        let previous = self.scanner.outages.clone();
        for record in self.scanner.poll_records(context) {
            self.check_record(context, record);
        }
        let current = &self.scanner.outages;
        if !Arc::ptr_eq(&previous, current) {
            self.retries.retry_infeasible();
            if !previous.directions.is_subset(&current.directions) {
                self.retries.end_backoffs();
            }
        }
        if self.trip_priority.poll_end(context.now_ns) {
            self.retries.end_backoffs();
        }
        self.retries.handle_timeout(context.now_ns);
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        let timeouts_ns = [
            self.scanner.poll_timeout(),
            self.retries.poll_timeout(),
            self.settling.poll_timeout(),
            self.returning.poll_timeout(),
            self.trip_priority.poll_timeout(),
        ];
        timeouts_ns.into_iter().flatten().min()
    }

    /// Takes the tasks of a job, trips first: those of urgent flows, or else the due retries.
    pub fn take_tasks(&mut self, context: &Context) -> Vec<SearchTask> {
        self.searched_outages = context.outages.clone();
        self.searched_release_count = self.retries.release_count;
        let (is_retry, mut tasks) = (self.urgent.is_empty(), Vec::new());
        while tasks.len() < MAX_JOB_REPAIR_COUNT
            && let Some(&key @ (class, flow)) = self.select_queue(is_retry).first()
            && (has_precedence(context, class) || self.in_progress.len() < MAX_SHARED_REPAIR_COUNT)
            && self.trip_priority.request_search(context.now_ns, class)
        {
            self.select_queue(is_retry).remove(&key);
            match context.state.get_flow(flow).filter(|record| is_degraded(context, record)) {
                Some(record) if self.settling.is_settling(context, record) => {
                    self.defer_flow(context, &record.grant, RepairFailure::Capacity)
                }
                Some(record) => {
                    self.in_progress.insert(flow, None);
                    tasks.push(SearchTask::Repair(RepairTask {
                        grant: record.grant.clone(),
                        standing: record.standing.clone(),
                        circuit: context.state.find_circuit(record).map(Box::new),
                        wait_ns: self.retries.get_wait_ns(context.now_ns, key),
                        may_use_reserve: self.trip_priority.request_reserve(context.now_ns, key),
                    }));
                }
                None => self.remove_flow(key),
            }
        }
        tasks
    }

    fn select_queue(&mut self, is_retry: bool) -> &mut BTreeSet<RepairKey> {
        if is_retry { &mut self.retries.due } else { &mut self.urgent }
    }

    /// Takes back a task for which its job had no time.
    pub fn requeue_flow(&mut self, context: &Context, grant: &Grant) {
        let key = create_repair_key(grant);
        self.in_progress.remove(&grant.flow);
        self.select_queue(self.retries.get_live_route_count(key).is_some()).insert(key);
        self.check_missed_scan(context, grant.flow);
    }

    /// Records that the search for `grant` found nothing.
    pub fn defer_flow(&mut self, context: &Context, grant: &Grant, failure: RepairFailure) {
        tracing::debug!(context.now_ns, grant.name, ?failure, "no new route fits");
        self.in_progress.remove(&grant.flow);
        let live_route_count = count_live_routes(context, &self.searched_outages, grant);
        let (key, release_count) = (create_repair_key(grant), self.searched_release_count);
        self.retries.insert_failure(context.now_ns, key, live_route_count, release_count);
        if failure == RepairFailure::Topology
            && Arc::ptr_eq(&self.searched_outages, context.outages)
        {
            self.retries.mark_infeasible(key);
            self.trip_priority.remove_flow(grant.flow);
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

    pub fn start_reroute(&mut self, added: Reservation, settle_ns: u64) {
        self.settling.insert_flow(added.grant.flow, added.grant.version + 1, settle_ns);
        // A flow that is moved for another may be queued. It is checked again after the reroute.
        self.urgent.remove(&create_repair_key(&added.grant));
        self.retries.remove_flow(create_repair_key(&added.grant));
        self.in_progress.insert(added.grant.flow, Some(added));
    }

    /// Returns the routes that the reroute of `flow` added to the speculative ledger.
    pub fn finish_reroute(&mut self, flow: FlowId) -> Option<Reservation> {
        self.in_progress.remove(&flow).flatten()
    }
}
