//! The flows that need new routes, trips first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_admission::{Outages, needs_repair};
use flatwire_model::{FlowClass, FlowId, Grant, NS_PER_MS};

use super::Context;
use super::settling::SettlingFlows;
use crate::ledger::{FlowPhase, FlowRecord, Reservation};

/// The links of a crashed relay are reported one by one, and a route searched meanwhile may use the
/// others. A scan therefore waits until the link state has not changed for this long.
const QUIET_TIME_NS: u64 = 15 * NS_PER_MS;
const MAX_SCAN_DELAY_NS: u64 = 60 * NS_PER_MS;
/// Least time between two rounds of searches for the flows for which nothing fitted.
const RETRY_INTERVAL_NS: u64 = 250 * NS_PER_MS;
/// Most retries in one job, so that flows that cannot be repaired barely delay opens.
const MAX_JOB_RETRY_COUNT: usize = 8;

type FlowSet = BTreeSet<(FlowClass, FlowId)>;

#[derive(Default)]
pub(super) struct RepairQueue {
    /// Flows that have not been searched since the outages changed.
    urgent: FlowSet,
    /// Flows in the current round of retries.
    retrying: FlowSet,
    /// Flows for which nothing fitted.
    deferred: FlowSet,
    /// Flows in a search, or with a proposed reroute that adds the given routes.
    in_progress: BTreeMap<FlowId, Option<Reservation>>,
    settling: SettlingFlows,
    /// The outages of the running job.
    searched_outages: Arc<Outages>,
    scanned_outages: Arc<Outages>,
    /// The time of the first change of the outages since the last scan.
    first_change_ns: Option<u64>,
    next_scan_ns: Option<u64>,
    has_released_capacity: bool,
    next_retry_ns: u64,
}

fn is_degraded(context: &Context, record: &FlowRecord) -> bool {
    record.phase == FlowPhase::Active
        && needs_repair(context.state.get_committed_network(), context.outages, &record.grant)
}

impl RepairQueue {
    pub fn count_flows(&self) -> usize {
        self.urgent.len() + self.retrying.len() + self.deferred.len() + self.in_progress.len()
    }

    pub fn has_urgent_flows(&self) -> bool {
        !self.urgent.is_empty()
    }

    pub fn is_in_progress(&self, flow: FlowId) -> bool {
        self.in_progress.contains_key(&flow)
    }

    pub fn note_release(&mut self, has_released_capacity: bool) {
        self.has_released_capacity |= has_released_capacity;
    }

    /// Records that every relay in service has applied the current revision of `flow`.
    pub fn note_installation(&mut self, context: &Context, flow: FlowId) {
        let record = context.state.get_flow(flow);
        if let Some(record) = record.filter(|record| !record.retired_routes.is_empty()) {
            self.settling.start_timer(context, record);
        }
    }

    pub fn note_confirmation(&mut self, context: &Context, flow: FlowId) {
        self.settling.remove_flow(flow);
        self.check_flow(context, flow);
    }

    /// Queues `flow` if it needs new routes.
    pub fn check_flow(&mut self, context: &Context, flow: FlowId) {
        if let Some(record) = context.state.get_flow(flow) {
            self.check_record(context, record);
        }
    }

    fn check_record(&mut self, context: &Context, record: &FlowRecord) {
        let key = (record.grant.spec.class, record.grant.flow);
        self.retrying.remove(&key);
        self.deferred.remove(&key);
        if is_degraded(context, record) && !self.in_progress.contains_key(&key.1) {
            let queue = if self.settling.is_settling(context, record) {
                &mut self.deferred
            } else {
                &mut self.urgent
            };
            queue.insert(key);
        }
    }

    /// Scans all flows if the outages have changed, and starts a round of retries if one is due.
    pub fn update_queue(&mut self, context: &Context) {
        while let Some(flow) = self.settling.pop_settled(context.now_ns) {
            self.check_flow(context, flow);
        }
        if !Arc::ptr_eq(&self.scanned_outages, context.outages) {
            let latest_ns = *self.first_change_ns.get_or_insert(context.now_ns) + MAX_SCAN_DELAY_NS;
            self.next_scan_ns = Some(latest_ns.min(context.outage_change_ns + QUIET_TIME_NS));
        }
        if self.next_scan_ns.take_if(|scan_ns| *scan_ns <= context.now_ns).is_some() {
            self.first_change_ns = None;
            self.scanned_outages = context.outages.clone();
            context.state.iter_flows().for_each(|record| self.check_record(context, record));
        }
        if self.find_retry_time().is_some_and(|retry_ns| retry_ns <= context.now_ns) {
            self.has_released_capacity = false;
            self.retrying = std::mem::take(&mut self.deferred);
        }
    }

    fn find_retry_time(&self) -> Option<u64> {
        let is_useful =
            self.has_released_capacity && self.retrying.is_empty() && !self.deferred.is_empty();
        is_useful.then_some(self.next_retry_ns)
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        let settling_ns = self.settling.poll_timeout();
        [self.next_scan_ns, self.find_retry_time(), settling_ns].into_iter().flatten().min()
    }

    /// Takes up to `max_count` grants for a job.
    pub fn take_grants(&mut self, context: &Context, max_count: usize) -> Vec<Arc<Grant>> {
        self.searched_outages = context.outages.clone();
        let mut grants = Vec::new();
        for (queue, limit) in
            [(&mut self.urgent, max_count), (&mut self.retrying, MAX_JOB_RETRY_COUNT)]
        {
            while grants.len() < limit
                && let Some(key @ (_, flow)) = queue.pop_first()
            {
                let record =
                    context.state.get_flow(flow).filter(|record| is_degraded(context, record));
                match record {
                    Some(record) if self.settling.is_settling(context, record) => {
                        self.deferred.extend([key])
                    }
                    record => grants.extend(record.map(|record| record.grant.clone())),
                }
            }
        }
        self.in_progress.extend(grants.iter().map(|grant| (grant.flow, None)));
        grants
    }

    /// Records that the search for `grant` found nothing.
    pub fn defer_flow(&mut self, context: &Context, grant: &Grant) {
        tracing::debug!(context.now_ns, grant.name, "no new route fits");
        self.in_progress.remove(&grant.flow);
        self.next_retry_ns = context.now_ns + RETRY_INTERVAL_NS;
        if Arc::ptr_eq(&self.searched_outages, context.outages) {
            self.deferred.insert((grant.spec.class, grant.flow));
        } else {
            self.check_flow(context, grant.flow);
        }
    }

    pub fn start_reroute(&mut self, added: Reservation, settle_ns: u64) {
        self.settling.insert_flow(added.grant.flow, added.grant.version + 1, settle_ns);
        // A flow that is moved for another may be queued. It is checked again after the reroute.
        for queue in [&mut self.urgent, &mut self.retrying, &mut self.deferred] {
            queue.remove(&(added.grant.spec.class, added.grant.flow));
        }
        self.in_progress.insert(added.grant.flow, Some(added));
    }

    /// Returns the routes that the reroute of `flow` added to the speculative ledger.
    pub fn finish_reroute(&mut self, flow: FlowId) -> Option<Reservation> {
        self.in_progress.remove(&flow).flatten()
    }
}
