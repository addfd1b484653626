//! Orders the route searches, and keeps the speculative ledger: the applied ledger plus the
//! bookings that are proposed and not yet applied.

use std::collections::{BTreeMap, VecDeque};

use flatwire_admission::Ledger;
use flatwire_model::{FlowClass, FlowId, NS_PER_MS, NS_PER_S, Refusal};

use super::Context;
use super::repair::RepairQueue;
use super::search::{QueuedOpen, SearchJob, SearchTask};
use crate::epoch;
use crate::ledger::{LedgerState, Reservation};

/// Most opens, and most repairs, in one job. It bounds the wait of a trip that arrives during one.
const MAX_JOB_TASK_COUNT: usize = 128;
/// The number of queued opens at which further trips and alarms are refused.
const MAX_URGENT_QUEUE_LENGTH: usize = 65_536;
/// The number of queued opens at which further flows of the other classes are refused.
const MAX_QUEUE_LENGTH: usize = 4_096;
/// The link state counts as unsettled for this long after a change.
const SETTLING_TIME_NS: u64 = 500 * NS_PER_MS;
const POSTPONEMENT_NS: u64 = 100 * NS_PER_MS;
const MAX_TOTAL_POSTPONEMENT_NS: u64 = 2 * NS_PER_S;

pub(super) struct Sequencer {
    /// `None` while a job has the ledger.
    ledger: Option<Ledger>,
    /// Not yet subtracted from the speculative ledger.
    released: Vec<Reservation>,
    queues: BTreeMap<FlowClass, VecDeque<QueuedOpen>>,
    postponed: VecDeque<(u64, QueuedOpen)>,
    next_flow: u64,
}

impl Sequencer {
    pub fn new(state: &LedgerState) -> Self {
        Self {
            ledger: Some(state.get_links().clone()),
            released: Vec::new(),
            queues: BTreeMap::new(),
            postponed: VecDeque::new(),
            next_flow: state.get_next_flow().0,
        }
    }

    pub fn check_queue_length(&self, class: FlowClass) -> Result<(), Refusal> {
        let limit =
            if class <= FlowClass::Alarm { MAX_URGENT_QUEUE_LENGTH } else { MAX_QUEUE_LENGTH };
        let ahead_count: usize = self.queues.range(..=class).map(|(_, queue)| queue.len()).sum();
        if ahead_count < limit { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    pub fn push_open(&mut self, open: QueuedOpen) {
        self.queues.entry(open.spec.class).or_default().push_back(open);
    }

    /// Schedules another search if `refusal` may be due to an outage that is about to end, as while
    /// links come up after a cold start. Otherwise returns `open`.
    pub fn postpone_open(
        &mut self,
        context: &Context,
        open: QueuedOpen,
        refusal: &Refusal,
    ) -> Option<QueuedOpen> {
        let depends_on_outages = match refusal {
            Refusal::NoRoute { .. } | Refusal::Deadline { .. } => true,
            Refusal::Capacity { .. } => open.spec.class <= FlowClass::Alarm,
            _ => false,
        };
        let last_attempt_ns = (context.outage_change_ns + SETTLING_TIME_NS)
            .min(open.arrival_ns + MAX_TOTAL_POSTPONEMENT_NS);
        if !depends_on_outages || context.now_ns >= last_attempt_ns {
            return Some(open);
        }
        self.postponed.push_back((context.now_ns + POSTPONEMENT_NS, open));
        None
    }

    /// Queues the postponed opens that are due.
    pub fn resume_opens(&mut self, now_ns: u64) {
        while let Some((_, open)) = self.postponed.pop_front_if(|(due_ns, _)| *due_ns <= now_ns) {
            self.push_open(open);
        }
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.postponed.front().map(|(due_ns, _)| *due_ns)
    }

    pub fn allocate_flow(&mut self, context: &Context) -> FlowId {
        let flow =
            self.next_flow.max(epoch::to_first_value(epoch::from_term(context.version.term)));
        self.next_flow = flow + 1;
        FlowId(flow)
    }

    pub fn release_reservations(&mut self, reservations: impl IntoIterator<Item = Reservation>) {
        self.released.extend(reservations);
    }

    /// Returns the next job, unless one is running or there is nothing to do.
    pub fn start_search(
        &mut self,
        context: &Context,
        repairs: &mut RepairQueue,
    ) -> Option<SearchJob> {
        self.ledger.as_ref()?;
        let grants = repairs.take_grants(context, MAX_JOB_TASK_COUNT);
        let mut tasks: Vec<_> = grants.into_iter().map(SearchTask::Repair).collect();
        let max_task_count = tasks.len() + MAX_JOB_TASK_COUNT;
        // While admitted flows wait for new routes, only new trips compete with them.
        let last_class =
            if repairs.has_urgent_flows() { FlowClass::Trip } else { FlowClass::Other };
        for (_, queue) in self.queues.range_mut(..=last_class) {
            let open_count = queue.len().min(max_task_count - tasks.len());
            tasks.extend(queue.drain(..open_count).map(SearchTask::Open));
        }
        if tasks.is_empty() && self.released.len() < MAX_JOB_TASK_COUNT {
            return None;
        }
        let released = std::mem::take(&mut self.released);
        Some(SearchJob {
            ledger: self.ledger.take()?,
            released,
            outages: context.outages.clone(),
            tasks,
        })
    }

    pub fn return_ledger(&mut self, ledger: Ledger) {
        self.ledger = Some(ledger);
    }
}
