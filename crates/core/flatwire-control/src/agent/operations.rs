//! The client operations that await a result from the leader, and the order in which they are submitted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use flatwire_model::{EndpointId, FlowClass, FlowId, NS_PER_S, RelayId};

use crate::messages::{MAX_SUBMIT_OPERATION_COUNT, Operation, OperationResult, OperationToken};
use crate::{PageBudget, PathEstimate};

/// Most operations without a result.
const MAX_OPERATION_COUNT: usize = 32_768;
/// The same limit for the put of a trip or alarm.
const MAX_URGENT_OPERATION_COUNT: usize = MAX_OPERATION_COUNT + 65_536;
/// An operation is reported as pending if the leader does not accept it within this time, or if its result
/// then makes no progress for as long.
pub const OPERATION_TIMEOUT_NS: u64 = 5 * NS_PER_S;
/// An open is refused once it has waited this long, and a round trip, while the leader accepted others.
const MAX_QUEUE_DELAY_NS: u64 = NS_PER_S;
/// No open is refused while at most this many operations lack a result, so a thin line carries a short burst whole.
const MAX_BURST_OPERATION_COUNT: usize = 128;
/// The submitted operations without a result fill at most this many windows. That limits the leader's queue
/// for this relay also for the classes that it does not refuse.
const RESULT_WINDOW_COUNT: u64 = 4;

/// Trips have a channel and a window of their own, so they wait behind no other operation on any link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Trip,
    Setup,
}

/// Operations are submitted in this order, and then by token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Trip,
    Alarm,
    Normal,
    /// The moves of other classes, which are repeated for as long as they fail.
    Repeated,
}

impl Rank {
    /// `class` is that of the flow which `operation` opens or moves.
    fn new(operation: &Operation, class: Option<FlowClass>) -> Self {
        match (operation, class) {
            (_, Some(FlowClass::Trip)) => Self::Trip,
            (_, Some(FlowClass::Alarm)) | (Operation::List { .. }, _) => Self::Alarm,
            (Operation::MoveFlow { .. }, _) => Self::Repeated,
            _ => Self::Normal,
        }
    }

    fn to_lane(self) -> Lane {
        if self == Self::Trip { Lane::Trip } else { Lane::Setup }
    }
}

struct Entry {
    operation: Operation,
    rank: Rank,
    deadline_ns: u64,
    /// Its part of [`LaneState::sent_bytes`].
    sent_bytes: usize,
    was_sent: bool,
    was_accepted: bool,
}

#[derive(Default)]
struct LaneState {
    unsent: BTreeSet<(Rank, OperationToken)>,
    /// The size of the submitted operations without a result.
    sent_bytes: usize,
    /// The time and token of the latest result.
    last_result: Option<(u64, OperationToken)>,
}

#[derive(Default)]
pub(crate) struct Operations {
    entries: BTreeMap<OperationToken, Entry>,
    deadlines: BTreeSet<(u64, OperationToken)>,
    lanes: [LaneState; 2],
    /// The last rank and the number of the puts of each name, so that none overtakes an earlier one.
    name_ranks: BTreeMap<(EndpointId, u32), (Rank, usize)>,
    unsent_moves: BTreeSet<(FlowId, EndpointId, RelayId)>,
    /// The total time for which the leader has been accepting operations. An outage or a stall is no overload.
    service_ns: u64,
    last_acceptance_ns: u64,
    /// The opens that may be refused before their first submission, each with the `service_ns` of its arrival.
    refusable: VecDeque<(u64, OperationToken)>,
    /// The names whose latest attempt was stale. Their repetitions have waited once, and are not refused.
    stale_names: BTreeSet<(EndpointId, u32)>,
    /// The source and the expected revision of the latest cancellation that the leader has answered.
    last_cancellation: Option<(EndpointId, u64)>,
}

fn find_name_key(operation: &Operation) -> Option<(EndpointId, u32)> {
    operation.get_put().map(|(source, put)| (source, crc32fast::hash(put.name.as_bytes())))
}

fn find_move_key(operation: &Operation) -> Option<(FlowId, EndpointId, RelayId)> {
    let Operation::MoveFlow { flow, endpoint, home } = *operation else { return None };
    Some((flow, endpoint, home))
}

impl Operations {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether `lane` has an unsent operation, and `path` has capacity for its result.
    pub(crate) fn has_due_batch(&self, lane: Lane, path: PathEstimate) -> bool {
        let LaneState { unsent, sent_bytes, .. } = &self.lanes[lane as usize];
        let duration_ns = RESULT_WINDOW_COUNT * path.compute_window_ns();
        !unsent.is_empty() && *sent_bytes <= path.to_symmetric().compute_transfer_bytes(duration_ns)
    }

    /// Queues `operation`, which opens or moves a flow of `class`. Returns `false` if the table is full, or if
    /// the same move is still unsent.
    pub(crate) fn insert(
        &mut self,
        now_ns: u64,
        token: OperationToken,
        operation: Operation,
        class: Option<FlowClass>,
    ) -> bool {
        self.remove(token);
        let max_count = match &operation {
            Operation::Put { put, .. } if put.is_urgent() => MAX_URGENT_OPERATION_COUNT,
            _ => MAX_OPERATION_COUNT,
        };
        if self.entries.len() >= max_count
            || find_move_key(&operation).is_some_and(|key| !self.unsent_moves.insert(key))
        {
            return false;
        }
        let mut rank = Rank::new(&operation, class);
        if let Some(key) = find_name_key(&operation) {
            let (name_rank, put_count) = self.name_ranks.entry(key).or_insert((rank, 0));
            rank = rank.max(*name_rank);
            (*name_rank, *put_count) = (rank, *put_count + 1);
            // Only the leader's answer ends an earlier attempt.
            if !self.stale_names.remove(&key)
                && *put_count == 1
                && class > Some(FlowClass::Alarm)
                && operation.get_put().is_some_and(|(_, put)| !put.expected.cancels_puts)
            {
                self.refusable.push_back((self.service_ns, token));
            }
        }
        let deadline_ns = now_ns + OPERATION_TIMEOUT_NS;
        let (was_sent, was_accepted) = (false, false);
        let entry = Entry { operation, rank, deadline_ns, sent_bytes: 0, was_sent, was_accepted };
        self.entries.insert(token, entry);
        self.deadlines.insert((deadline_ns, token));
        self.lanes[rank.to_lane() as usize].unsent.insert((rank, token))
    }

    /// Takes the `token` of a stale put. If that asked for a cancellation, lists the unsent puts that are therefore
    /// stale too, and need not cross the path to learn it.
    pub(crate) fn list_cancelled_puts(&mut self, token: OperationToken) -> Vec<OperationToken> {
        let find_condition = |token| {
            let (source, put) = self.entries.get(&token)?.operation.get_put()?;
            Some((source, put.expected))
        };
        let Some((source, cancelled)) = find_condition(token).filter(|found| found.1.cancels_puts)
        else {
            return Vec::new();
        };
        let cancellation = (source, cancelled.revision);
        if self.last_cancellation.replace(cancellation) == Some(cancellation) {
            return Vec::new();
        }
        let is_cancelled = |other: &OperationToken| {
            find_condition(*other).is_some_and(|(other_source, expected)| {
                other_source == source
                    && (expected == cancelled
                        || !expected.cancels_puts && expected.revision <= cancelled.revision)
            })
        };
        let unsent = self.lanes.iter().flat_map(|lane| &lane.unsent);
        unsent.map(|&(_, other)| other).filter(is_cancelled).collect()
    }

    /// Removes the operation for which the leader has sent `result`, and returns whether it was present.
    pub(crate) fn finish_operation(
        &mut self,
        now_ns: u64,
        token: OperationToken,
        result: &OperationResult,
    ) -> bool {
        if matches!(result, OperationResult::StaleRevision(_)) {
            if self.stale_names.len() >= MAX_OPERATION_COUNT {
                // Their clients have given up.
                self.stale_names.clear();
            }
            let entry = self.entries.get(&token);
            self.stale_names.extend(entry.and_then(|entry| find_name_key(&entry.operation)));
        }
        let Some(lane) = self.remove(token) else { return false };
        self.lanes[lane as usize].last_result = Some((now_ns, token));
        true
    }

    fn remove(&mut self, token: OperationToken) -> Option<Lane> {
        let entry = self.entries.remove(&token)?;
        let lane = &mut self.lanes[entry.rank.to_lane() as usize];
        lane.unsent.remove(&(entry.rank, token));
        lane.sent_bytes -= entry.sent_bytes;
        self.deadlines.remove(&(entry.deadline_ns, token));
        if let Some(key) = find_move_key(&entry.operation).filter(|_| !entry.was_sent) {
            self.unsent_moves.remove(&key);
        }
        if let Some(key) = find_name_key(&entry.operation)
            && let Some((_, put_count)) = self.name_ranks.get_mut(&key)
        {
            *put_count -= 1;
            if *put_count == 0 {
                self.name_ranks.remove(&key);
            }
        }
        Some(entry.rank.to_lane())
    }

    /// Takes the next batch of unsent operations of `lane`, for one request on `path`.
    pub(crate) fn take_batch(
        &mut self,
        lane: Lane,
        path: PathEstimate,
    ) -> Vec<(OperationToken, Operation)> {
        let lane = &mut self.lanes[lane as usize];
        let mut budget = PageBudget::new(path.compute_request_bytes(), MAX_SUBMIT_OPERATION_COUNT);
        let mut batch = Vec::new();
        while budget.has_space()
            && let Some((_, token)) = lane.unsent.pop_first()
            && let Some(entry) = self.entries.get_mut(&token)
        {
            if !std::mem::replace(&mut entry.was_sent, true)
                && let Some(key) = find_move_key(&entry.operation)
            {
                self.unsent_moves.remove(&key);
            }
            entry.sent_bytes = budget.charge_item(&entry.operation);
            batch.push((token, entry.operation.clone()));
        }
        lane.sent_bytes += budget.used_bytes;
        batch
    }

    /// Records that the leader, which `path` leads to, has accepted `tokens`.
    pub(crate) fn handle_acceptance(
        &mut self,
        now_ns: u64,
        tokens: &[OperationToken],
        path: PathEstimate,
    ) {
        let previous_ns = std::mem::replace(&mut self.last_acceptance_ns, now_ns);
        self.service_ns += (now_ns - previous_ns).min(path.compute_window_ns());
        for &token in tokens {
            if let Some(entry) = self.entries.get_mut(&token)
                && !std::mem::replace(&mut entry.was_accepted, true)
            {
                self.set_deadline(token, now_ns + OPERATION_TIMEOUT_NS + 2 * path.round_trip_ns);
            }
        }
    }

    fn set_deadline(&mut self, token: OperationToken, deadline_ns: u64) {
        if let Some(entry) = self.entries.get_mut(&token) {
            self.deadlines.remove(&(std::mem::replace(&mut entry.deadline_ns, deadline_ns), token));
            self.deadlines.insert((deadline_ns, token));
        }
    }

    /// Removes and returns an open that no planner has seen, and that has waited too long for `path`.
    /// Without `can_refuse`, it only drops the records of opens that no longer wait.
    pub(crate) fn pop_excess_open(
        &mut self,
        path: PathEstimate,
        can_refuse: bool,
    ) -> Option<OperationToken> {
        loop {
            let &(arrival_ns, token) = self.refusable.front()?;
            let is_waiting = self.entries.get(&token).is_some_and(|entry| !entry.was_sent);
            let is_excess = can_refuse
                && self.entries.len() > MAX_BURST_OPERATION_COUNT
                && self.service_ns > arrival_ns + MAX_QUEUE_DELAY_NS + path.round_trip_ns;
            if is_waiting && !is_excess {
                return None;
            }
            self.refusable.pop_front();
            if is_waiting {
                return self.remove(token).and(Some(token));
            }
        }
    }

    /// Marks those of `tokens` that still have no result as unsent.
    pub(crate) fn requeue_tokens(&mut self, tokens: Vec<OperationToken>) {
        for token in tokens {
            let Some(entry) = self.entries.get_mut(&token) else { continue };
            let lane = &mut self.lanes[entry.rank.to_lane() as usize];
            lane.sent_bytes -= std::mem::take(&mut entry.sent_bytes);
            lane.unsent.insert((entry.rank, token));
        }
    }

    pub(crate) fn requeue_all(&mut self) {
        self.requeue_tokens(self.entries.keys().copied().collect());
    }

    pub(crate) fn get_next_deadline_ns(&self) -> Option<u64> {
        self.deadlines.first().map(|&(deadline_ns, _)| deadline_ns)
    }

    /// Removes and returns an operation whose timeout has passed. An accepted one waits while earlier ones get their
    /// results, and a list while pages arrive, of which `find_page_progress_ns` returns the latest time.
    pub(crate) fn pop_expired(
        &mut self,
        now_ns: u64,
        find_page_progress_ns: impl Fn() -> u64,
    ) -> Option<OperationToken> {
        loop {
            let &(_, token) = self.deadlines.first().filter(|first| first.0 <= now_ns)?;
            let entry = &self.entries[&token];
            let progress_ns = match entry.operation {
                _ if !entry.was_accepted => 0,
                Operation::List { .. } => find_page_progress_ns(),
                _ => (self.lanes[entry.rank.to_lane() as usize].last_result).map_or(
                    0,
                    |(time_ns, last_token)| if last_token < token { time_ns } else { 0 },
                ),
            };
            if progress_ns + OPERATION_TIMEOUT_NS <= now_ns {
                return self.remove(token).and(Some(token));
            }
            self.set_deadline(token, progress_ns + OPERATION_TIMEOUT_NS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_of_expired_opens_are_dropped_while_none_can_be_refused() {
        let mut operations = Operations::default();
        operations.refusable.extend((0..3).map(|index| (0, OperationToken(index))));
        assert_eq!(operations.pop_excess_open(PathEstimate::LOCAL, false), None);
        assert!(operations.refusable.is_empty());
    }
}
