//! Groups commands into log entries.

use std::collections::VecDeque;

use flatwire_control::messages::RelayPosition;
use flatwire_model::{
    EndpointId, FlowClass, FlowId, NS_PER_MS, NS_PER_US, Refusal, RelayId, TokenBucket,
};

use super::{Context, PageRequest, PutRequest, Requester};
use crate::ledger::{Batch, Command, FlowKey};

const MAX_BATCH_COMMAND_COUNT: usize = 1_024;
/// Commands that arise while this many batches are not yet applied share the next one.
const MAX_IN_FLIGHT_BATCH_COUNT: usize = 32;
/// The mean time between batches that are neither full nor urgent. Each costs every planner a sync
/// and several wake-ups, however few commands it has.
const BATCH_INTERVAL_NS: u64 = 8 * NS_PER_MS;
const BATCH_BURST_COUNT: u32 = 8;
/// Each batch in flight delays the next by this much. Without it, a burst of small batches fills the
/// window, and the commands that follow wait for a whole commit.
const SPACING_PER_BATCH_NS: u64 = 400 * NS_PER_US;
/// Longest wait of a command that no client awaits for a batch to share.
const MAX_DEFERRAL_NS: u64 = 25 * NS_PER_MS;

/// Work that waits for a commit. The commit proves that no other leader had taken over when the
/// work was queued, which makes the reads and refusals that follow linearizable.
pub(super) enum Continuation {
    Put(PutRequest),
    /// Refuses the pending write of `key`.
    Refuse {
        key: FlowKey,
        refusal: Refusal,
    },
    /// Refuses a put that may not touch its name.
    Reject {
        requester: Requester,
        refusal: Refusal,
    },
    List {
        requester: Requester,
        source: Option<EndpointId>,
        after: Option<FlowId>,
    },
    Page(PageRequest),
    Verify {
        relay: RelayId,
        position: RelayPosition,
    },
}

pub(super) struct Proposals {
    commands: VecDeque<Command>,
    /// The time from which `commands` or `continuations` need a batch.
    due_ns: Option<u64>,
    continuations: Vec<Continuation>,
    /// The continuations of each batch that is proposed and not yet applied.
    in_flight: VecDeque<Vec<Continuation>>,
    next_sequence: u64,
    last_proposal_ns: u64,
    rate_limit: TokenBucket,
    start_ns: u64,
    start_clock_ms: u64,
    network_version: u64,
    /// Whether batches wait for [`Self::resume_batches`].
    is_suspended: bool,
}

impl Proposals {
    pub(crate) fn new(context: &Context, first_sequence: u64) -> Self {
        Self {
            commands: VecDeque::new(),
            due_ns: None,
            continuations: Vec::new(),
            in_flight: VecDeque::new(),
            next_sequence: first_sequence,
            last_proposal_ns: 0,
            rate_limit: TokenBucket::new(BATCH_BURST_COUNT, BATCH_INTERVAL_NS, 0),
            start_ns: context.now_ns,
            start_clock_ms: context.state.get_clock_ms(),
            network_version: context.state.get_network().version,
            is_suspended: false,
        }
    }

    pub(crate) fn push_command(&mut self, command: Command) {
        // Lost protection and new trips get an entry of their own.
        let is_urgent = match &command {
            Command::PutFlow(write) => {
                write.grant.iter().any(|grant| grant.spec.class == FlowClass::Trip)
            }
            command => matches!(command, Command::Reroute { .. }),
        };
        self.commands.push_back(command);
        self.request_batch(if is_urgent { 0 } else { self.rate_limit.get_conforming_ns() });
    }

    /// Like [`Self::push_command`], but waits up to `MAX_DEFERRAL_NS` for another command.
    pub(crate) fn defer_command(&mut self, now_ns: u64, command: Command) {
        self.commands.push_back(command);
        self.request_batch(now_ns + MAX_DEFERRAL_NS);
    }

    fn request_batch(&mut self, due_ns: u64) {
        let due_ns = if self.is_backlogged() { 0 } else { due_ns };
        self.due_ns = Some(self.due_ns.map_or(due_ns, |earlier_ns| earlier_ns.min(due_ns)));
    }

    /// Runs `continuation` once a new entry and all commands pushed so far are applied.
    pub(crate) fn push_continuation(&mut self, continuation: Continuation) {
        self.continuations.push(continuation);
        self.request_batch(self.rate_limit.get_conforming_ns());
    }

    /// Holds back further batches. Returns whether at most one is still in flight.
    pub(crate) fn suspend_batches(&mut self) -> bool {
        self.is_suspended = true;
        self.in_flight.len() <= 1
    }

    /// Ends a suspension. `first_command` precedes those that have waited.
    pub(crate) fn resume_batches(&mut self, first_command: Option<Command>) {
        self.is_suspended = false;
        if let Some(command) = first_command {
            self.commands.push_front(command);
            self.request_batch(0);
        }
    }

    /// Returns whether every command is applied.
    pub(crate) fn is_drained(&self) -> bool {
        self.commands.is_empty() && self.in_flight.is_empty()
    }

    pub(crate) fn is_backlogged(&self) -> bool {
        self.commands.len() >= MAX_BATCH_COMMAND_COUNT
    }

    /// Returns the time from which the next batch may be proposed.
    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let due_ns = self
            .due_ns
            .filter(|_| !self.is_suspended && self.in_flight.len() < MAX_IN_FLIGHT_BATCH_COUNT)?;
        Some(due_ns.max(self.last_proposal_ns + SPACING_PER_BATCH_NS * self.in_flight.len() as u64))
    }

    pub(crate) fn poll_batch(&mut self, context: &Context) -> Option<Batch> {
        self.poll_timeout().filter(|due_ns| *due_ns <= context.now_ns)?;
        self.last_proposal_ns = context.now_ns;
        self.rate_limit.try_take_token(context.now_ns);
        let command_count = self.commands.len().min(MAX_BATCH_COMMAND_COUNT);
        let batch = Batch {
            sequence: self.next_sequence,
            clock_ms: self.start_clock_ms + (context.now_ns - self.start_ns) / NS_PER_MS,
            unix_time_ms: context.unix_time_ms,
            network_version: self.network_version,
            commands: self.commands.drain(..command_count).collect(),
            is_migrated: false,
            leader_state: Some((context.version.log_index, context.state.to_summary())),
        };
        self.next_sequence += 1;
        let is_last = self.commands.is_empty();
        self.due_ns.take_if(|_| is_last);
        self.in_flight.push_back(if is_last {
            std::mem::take(&mut self.continuations)
        } else {
            Vec::new()
        });
        Some(batch)
    }

    /// Returns the continuations of the oldest batch in flight, which has been applied.
    pub(crate) fn complete_batch(&mut self) -> Vec<Continuation> {
        self.in_flight.pop_front().unwrap_or_default()
    }
}
