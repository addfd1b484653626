//! Orders the route searches, and keeps the speculative ledger: the applied ledger plus the
//! bookings that are proposed and not yet applied.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use flatwire_admission::{Ledger, MoveCandidates, Outages};
use flatwire_model::{FlowClass, Grant, NS_PER_MS, NS_PER_S, Refusal};

use super::Context;
use super::job::SearchJob;
use super::repair::RepairQueue;
use super::search::{MoveTask, QueuedOpen, SearchTask};
use crate::epoch;
use crate::ledger::Reservation;

/// A job takes back the opens for which it has no time, so more would only be copied.
const MAX_JOB_OPEN_COUNT: usize = 256;
/// A job starts for this many released reservations alone.
const MAX_RELEASED_COUNT: usize = 512;
/// The number of queued opens at which further trips and alarms are refused.
const MAX_URGENT_QUEUE_LENGTH: usize = 65_536;
/// The number of queued opens at which further flows of the other classes are refused.
const MAX_QUEUE_LENGTH: usize = 4_096;
/// The link state counts as unsettled for this long after a change.
const SETTLING_TIME_NS: u64 = 500 * NS_PER_MS;
const POSTPONEMENT_NS: u64 = 100 * NS_PER_MS;
const MAX_TOTAL_POSTPONEMENT_NS: u64 = 2 * NS_PER_S;

/// A search for moves scans all flows and costs up to 64 route searches, so its rate is limited.
const MOVE_INTERVAL_NS: u64 = 50 * NS_PER_MS;
/// An open for which flows are moved waits for their hold time. With this least time since the last
/// search for moves, that delays at most 0.2% of a storm of 2,000 alarm setups a second.
const ALARM_MOVE_INTERVAL_NS: u64 = 250 * NS_PER_MS;
/// Least time between two searches for moves for repairs. A crash can strand thousands of trips.
const REPAIR_MOVE_INTERVAL_NS: u64 = 250 * NS_PER_MS;
/// Further trips are refused without a search for moves.
const MAX_MOVE_REQUEST_COUNT: usize = 4;
/// Exceeds the lead of the revisions that several restores in a row can lose.
const MAX_SKIPPED_REVISION_COUNT: u64 = 1 << 38;

pub(super) struct Sequencer {
    /// `None` while a job has the ledger.
    ledger: Option<Ledger>,
    /// Not yet subtracted from the speculative ledger.
    released: Vec<Reservation>,
    /// The outages for which the speculative ledger leaves room for planned replacements.
    reserved_outages: Option<Arc<Outages>>,
    queues: BTreeMap<FlowClass, VecDeque<QueuedOpen>>,
    /// By the time of their next search.
    postponed: BTreeMap<u64, Vec<QueuedOpen>>,
    move_requests: VecDeque<(QueuedOpen, Refusal)>,
    next_move_ns: u64,
    next_alarm_move_ns: u64,
    next_repair_move_ns: u64,
    move_timer_ns: Option<u64>,
    /// The lowest class among the opens of the running job, and its [`SearchJob::is_contested`].
    job_class: FlowClass,
    is_job_contested: Arc<AtomicBool>,
    next_revision: u64,
    max_skipped_revision: u64,
}

/// Iterates over the online flows with no change in progress.
fn iter_movable_flows<'a>(
    context: &Context<'a>,
    repairs: &RepairQueue,
) -> impl Iterator<Item = &'a Arc<Grant>> {
    let settled = context.state.iter_flows().filter(|record| {
        record.unconfirmed_relays.is_empty()
            && !record.standing.has_routes()
            && !repairs.is_in_progress(record.grant.flow)
    });
    settled.map(|record| &record.grant)
}

impl Sequencer {
    pub(crate) fn new(context: &Context, first_flow: u64) -> Self {
        let state = context.state;
        let next_revision = first_flow.max(state.get_last_revision(context.get_epoch()) + 1);
        Self {
            ledger: Some(state.get_links().clone()),
            released: Vec::new(),
            reserved_outages: None,
            queues: BTreeMap::new(),
            postponed: BTreeMap::new(),
            move_requests: VecDeque::new(),
            next_move_ns: 0,
            next_alarm_move_ns: 0,
            next_repair_move_ns: 0,
            move_timer_ns: None,
            job_class: FlowClass::Trip,
            is_job_contested: Arc::default(),
            next_revision,
            max_skipped_revision: next_revision + MAX_SKIPPED_REVISION_COUNT,
        }
    }

    pub(crate) fn check_queue_length(&self, class: FlowClass) -> Result<(), Refusal> {
        let limit =
            if class <= FlowClass::Alarm { MAX_URGENT_QUEUE_LENGTH } else { MAX_QUEUE_LENGTH };
        let ahead_count: usize = self.queues.range(..=class).map(|(_, queue)| queue.len()).sum();
        if ahead_count < limit { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    pub(crate) fn push_open(&mut self, open: QueuedOpen) {
        self.queues.entry(open.spec.class).or_default().push_back(open);
    }

    /// Takes back an open for which its job had no time.
    pub(crate) fn requeue_open(&mut self, open: QueuedOpen) {
        self.queues.entry(open.spec.class).or_default().push_front(open);
    }

    /// Schedules another search if `refusal` may be temporary: links may be about to enter service,
    /// as after a cold start, or moved flows about to release capacity. Otherwise returns `open`.
    pub(crate) fn postpone_open(
        &mut self,
        context: &Context,
        open: QueuedOpen,
        refusal: &Refusal,
    ) -> Option<QueuedOpen> {
        let is_urgent = open.spec.class <= FlowClass::Alarm;
        let has_outages = !context.outages.directions.is_empty();
        let is_unsettled = context.now_ns < context.outage_change_ns + SETTLING_TIME_NS;
        let may_be_temporary = match refusal {
            Refusal::NoRoute { .. } | Refusal::Deadline { .. } => {
                is_unsettled || is_urgent && has_outages
            }
            // A relay that has been down for longer is not about to finish its start.
            Refusal::Installation { .. } | Refusal::HomeUnavailable { .. } => {
                is_unsettled
                    || is_urgent
                        && context.now_ns < context.outage_change_ns + MAX_TOTAL_POSTPONEMENT_NS
            }
            Refusal::Capacity { .. } => is_urgent && is_unsettled || open.has_moved_flows,
            // A repair books its new route before the old one is released.
            Refusal::RelayCapacity { .. } => is_urgent && is_unsettled,
            _ => false,
        };
        let end_ns = open.arrival_ns + MAX_TOTAL_POSTPONEMENT_NS;
        if !may_be_temporary || context.now_ns >= end_ns {
            return Some(open);
        }
        let mut due_ns = context.now_ns + POSTPONEMENT_NS;
        // Full links refuse alarms by the thousand, so their wait doubles with each search.
        if open.spec.class == FlowClass::Alarm
            && matches!(refusal, Refusal::Capacity { .. })
            && !open.has_moved_flows
        {
            due_ns = due_ns.max(end_ns.min(2 * context.now_ns - open.arrival_ns));
        }
        self.postponed.entry(due_ns).or_default().push(open);
        None
    }

    /// Schedules a search for reroutes that free capacity for a trip or alarm. Otherwise returns `open`.
    pub(crate) fn request_moves(
        &mut self,
        context: &Context,
        open: QueuedOpen,
        refusal: &Refusal,
    ) -> Option<QueuedOpen> {
        // Alarms never queue for a search, so their refusals stay quick.
        let is_idle = self.move_requests.is_empty() && context.now_ns >= self.next_alarm_move_ns;
        let last_class = if is_idle { FlowClass::Alarm } else { FlowClass::Trip };
        let is_eligible = open.spec.class <= last_class
            && matches!(refusal, Refusal::Capacity { .. })
            && !open.has_moved_flows;
        let has_time = context.now_ns < open.arrival_ns + MAX_TOTAL_POSTPONEMENT_NS;
        if !is_eligible || !has_time || self.move_requests.len() >= MAX_MOVE_REQUEST_COUNT {
            return Some(open);
        }
        self.move_requests.push_back((open, refusal.clone()));
        None
    }

    /// Takes the next request for moves: that of an open, which has a timeout, or else that of a repair.
    fn take_move_task(
        &mut self,
        context: &Context,
        repairs: &mut RepairQueue,
    ) -> Option<Box<MoveTask>> {
        if context.now_ns < self.next_move_ns {
            return None;
        }
        let network = context.state.get_network();
        let task = if let Some((open, refusal)) = self.move_requests.pop_front() {
            self.next_alarm_move_ns = context.now_ns + ALARM_MOVE_INTERVAL_NS;
            let candidates =
                MoveCandidates::select(network, &refusal, iter_movable_flows(context, repairs));
            MoveTask::Open { open, refusal, candidates }
        } else {
            let is_due = context.now_ns >= self.next_repair_move_ns;
            let (grant, direction) = is_due.then(|| repairs.take_move_request(context))??;
            self.next_repair_move_ns = context.now_ns + REPAIR_MOVE_INTERVAL_NS;
            let candidates =
                MoveCandidates::select_on_link(direction, iter_movable_flows(context, repairs));
            MoveTask::Repair { grant, candidates }
        };
        self.next_move_ns = context.now_ns + MOVE_INTERVAL_NS;
        Some(Box::new(task))
    }

    /// Queues the postponed opens that are due.
    pub(crate) fn resume_opens(&mut self, now_ns: u64) {
        let is_waiting = !self.move_requests.is_empty() && now_ns < self.next_move_ns;
        self.move_timer_ns = is_waiting.then_some(self.next_move_ns);
        while let Some(due) = self.postponed.first_entry().filter(|entry| *entry.key() <= now_ns) {
            due.remove().into_iter().for_each(|open| self.push_open(open));
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.postponed.keys().next().copied().into_iter().chain(self.move_timer_ns).min()
    }

    /// Returns the next revision, which is also the identifier of a flow that its write opens.
    pub(crate) fn allocate_revision(&mut self, context: &Context) -> u64 {
        let revision = self.next_revision.max(epoch::to_first_flow(context.get_epoch()));
        self.next_revision = revision + 1;
        revision
    }

    /// Allocates only revisions above a client's `revision`, which may come from lost entries. Returns
    /// false if it is too high for that.
    pub(crate) fn skip_revision(&mut self, revision: u64) -> bool {
        if (self.next_revision..=self.max_skipped_revision).contains(&revision) {
            self.next_revision = epoch::skip_lost_revision(revision, self.next_revision);
        }
        revision < self.next_revision
    }

    pub(crate) fn release_reservations(
        &mut self,
        reservations: impl IntoIterator<Item = Reservation>,
    ) {
        self.released.extend(reservations);
    }

    /// Returns the next job, unless one is running or there is nothing to do.
    pub(crate) fn start_search(
        &mut self,
        context: &Context,
        repairs: &mut RepairQueue,
    ) -> Option<SearchJob> {
        if self.ledger.is_none() {
            let mut higher_queues = self.queues.range(..self.job_class);
            let is_contested =
                repairs.has_due_flows() || higher_queues.any(|(_, queue)| !queue.is_empty());
            self.is_job_contested.fetch_or(is_contested, Ordering::Relaxed);
            return None;
        }
        // While admitted trips wait for their first search, only new trips compete with them.
        let last_class = if repairs.has_urgent_trip() { FlowClass::Trip } else { FlowClass::Other };
        let repair_tasks = repairs.take_tasks(context);
        let mut open_tasks = Vec::new();
        for (_, queue) in self.queues.range_mut(..=last_class) {
            let open_count = queue.len().min(MAX_JOB_OPEN_COUNT - open_tasks.len());
            open_tasks.extend(queue.drain(..open_count).map(|open| {
                let (network, cache) = (context.state.get_network(), context.route_cache);
                let routes = cache.find_routes(network, context.outages, &open.spec).cloned();
                SearchTask::Open(open, routes)
            }));
        }
        self.job_class =
            open_tasks.last().and_then(SearchTask::get_open_class).unwrap_or(FlowClass::Trip);
        // The results of trips and alarms must not wait for a long job either.
        let first_class = open_tasks.first().and_then(SearchTask::get_open_class);
        self.is_job_contested.store(first_class <= Some(FlowClass::Alarm), Ordering::Relaxed);
        let task_lists = [repair_tasks, open_tasks];
        let may_move = last_class != FlowClass::Trip;
        let move_task = may_move.then(|| self.take_move_task(context, repairs)).flatten();
        let is_idle = (may_move || repairs.has_urgent_trip())
            && move_task.is_none()
            && task_lists.iter().all(Vec::is_empty);
        let claim_updates = repairs.take_claim_updates(context, self.ledger.as_ref()?);
        if is_idle && claim_updates.is_empty() && self.released.len() < MAX_RELEASED_COUNT {
            return None;
        }
        let released = std::mem::take(&mut self.released);
        // Only opens and moves need the room, and a first repair must not wait for its computation.
        let updates_reserves = (move_task.is_some() || !task_lists[1].is_empty())
            && (self.reserved_outages.replace(context.outages.clone()))
                .is_none_or(|outages| !Arc::ptr_eq(&outages, context.outages));
        Some(SearchJob {
            ledger: self.ledger.take()?,
            released,
            claim_updates,
            missing_routes: match task_lists[1].is_empty() {
                true => Vec::new(),
                false => repairs.list_missing_routes(context),
            },
            outages: context.outages.clone(),
            updates_reserves,
            move_task,
            is_contested: self.is_job_contested.clone(),
            task_lists,
        })
    }

    /// Returns whether the speculative ledger has the rates of `applied`, or a job is running.
    pub(crate) fn matches_ledger(&self, applied: &Ledger) -> bool {
        let Some(mut ledger) = self.ledger.clone() else { return true };
        ledger.release_all_claims();
        for Reservation { grant, routes } in &self.released {
            ledger.release_routes(&grant.spec, routes);
        }
        applied.network().iter_directions().all(|direction| {
            ledger.get_booked_bytes_per_second(direction)
                == applied.get_booked_bytes_per_second(direction)
        })
    }

    pub(crate) fn return_ledger(&mut self, ledger: Ledger) {
        self.ledger = Some(ledger);
    }
}
