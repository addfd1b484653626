//! The first request of a process for a name, an open that finds the flow open, and a close that
//! finds no flow cancel every earlier request for that name, from any process.
//!
//! The ledger does so by advancing the endpoint's request epoch, which makes all of the endpoint's
//! requests stale. The leader exempts the other names until a client uses the new epoch. If that makes a
//! request stale twice, later epochs wait for its retry, so a stream of cancellations starves no open.
//!
//! Those epochs are multiples of [`EPOCH_INCREMENT`]. Any other shows that a client has abandoned an
//! attempt, and also cancels the endpoint's opens in progress. Clients repeat those that they await.

use std::collections::{HashMap, HashSet};

use flatwire_control::messages::OperationResult;
use flatwire_model::{EndpointId, NS_PER_MS, Refusal};

use super::proposals::Continuation;
use super::{Context, Leader, Requester, Submission};
use crate::ledger::{Command, FlowKey};

/// Exceeds the increments that a client can make without reaching a planner.
const EPOCH_INCREMENT: u64 = 1 << 32;
/// Above this, an epoch may exceed the ledger's only by a client's own increments. That leaves
/// 2^31 cancellations.
const MAX_CHOSEN_EPOCH: u64 = 1 << 63;
const MAX_NAME_COUNT: usize = 65_536;
/// Longest time for which the requests with later epochs are repeated, so that a retry can arrive.
const RETRY_TIMEOUT_NS: u64 = 500 * NS_PER_MS;

/// The next request for `name`, whose client has been given `epoch` or a later one.
struct AwaitedRetry {
    name: String,
    epoch: u64,
    expiry_ns: u64,
}

/// Returns whether a client with `epoch` has yet to learn an epoch from a planner.
pub(super) fn is_initial_epoch(epoch: u64) -> bool {
    epoch < EPOCH_INCREMENT
}

pub(super) fn is_known_source(context: &Context, key: &FlowKey) -> bool {
    key.0.to_index() < context.state.get_network().endpoints.len()
}

/// The maps are never iterated. Clearing the first three only makes more requests stale.
#[derive(Default)]
pub(super) struct Cancellations {
    /// The epoch that each endpoint would have without this leader's cancellations.
    endpoint_epochs: HashMap<EndpointId, u64>,
    name_epochs: HashMap<FlowKey, u64>,
    proposed_epochs: HashMap<EndpointId, u64>,
    /// The highest epoch that has followed an abandoned attempt.
    retry_epochs: HashMap<EndpointId, u64>,
    /// The names whose latest request was stale because of another name's.
    stale_names: HashSet<FlowKey>,
    awaited_retries: HashMap<EndpointId, AwaitedRetry>,
}

impl Cancellations {
    /// Returns the request epoch whose commit cancels the requests for `key`.
    fn cancel_name(&mut self, key: &FlowKey, ledger_epoch: u64) -> u64 {
        if self.name_epochs.len() >= MAX_NAME_COUNT {
            *self =
                Self { retry_epochs: std::mem::take(&mut self.retry_epochs), ..Self::default() };
        }
        let epoch = (ledger_epoch / EPOCH_INCREMENT + 1).saturating_mul(EPOCH_INCREMENT);
        self.endpoint_epochs.entry(key.0).or_insert(ledger_epoch);
        self.name_epochs.insert(key.clone(), epoch);
        epoch
    }

    /// Records that a client of `source` uses `epoch`. Returns whether none has used a higher one.
    fn observe_epoch(&mut self, source: EndpointId, epoch: u64, ledger_epoch: u64) -> bool {
        let Some(highest) = self.endpoint_epochs.get_mut(&source) else {
            return epoch >= ledger_epoch;
        };
        *highest = epoch.max(*highest);
        epoch == *highest
    }

    /// Returns whether a request for `key` with `epoch` would make an awaited retry stale.
    fn check_awaited_retry(&mut self, now_ns: u64, key: &FlowKey, epoch: u64) -> bool {
        let Some(retry) = self.awaited_retries.get(&key.0) else { return false };
        if retry.name != key.1 && now_ns < retry.expiry_ns {
            return epoch > retry.epoch;
        }
        self.awaited_retries.remove(&key.0);
        false
    }

    fn record_stale_request(&mut self, now_ns: u64, key: &FlowKey, ledger_epoch: u64) {
        if self.stale_names.len() >= MAX_NAME_COUNT {
            self.stale_names.clear();
        }
        if !self.stale_names.insert(key.clone()) {
            let (name, expiry_ns) = (key.1.clone(), now_ns + RETRY_TIMEOUT_NS);
            let retry = AwaitedRetry { name, epoch: ledger_epoch, expiry_ns };
            self.awaited_retries.entry(key.0).or_insert(retry);
        }
    }

    /// Returns whether a request with `epoch` may be an abandoned attempt.
    pub(crate) fn is_abandoned(&self, source: EndpointId, epoch: u64) -> bool {
        self.retry_epochs.get(&source).is_some_and(|retry_epoch| epoch < *retry_epoch)
    }

    fn is_cancelled(&self, key: &FlowKey, epoch: u64) -> bool {
        self.name_epochs.get(key).is_some_and(|minimum| epoch < *minimum)
    }
}

impl Leader {
    /// Returns `submission` if it may start now. Otherwise answers or defers it.
    pub(super) fn check_epoch(
        &mut self,
        context: &Context,
        submission: Submission,
        key: &FlowKey,
        epoch: u64,
    ) -> Option<Submission> {
        let (requester, source) = (submission.requester, key.0);
        let ledger_epoch = context.state.get_request_epoch(source);
        if epoch > MAX_CHOSEN_EPOCH.max(ledger_epoch.saturating_add(EPOCH_INCREMENT)) {
            let refusal =
                Refusal::InvalidRequest(format!("epoch {epoch} exceeds {MAX_CHOSEN_EPOCH}"));
            self.send_refusal(context, requester, refusal);
            return None;
        }
        if !epoch.is_multiple_of(EPOCH_INCREMENT) && is_known_source(context, key) {
            self.cancel_opens_in_progress(context, source, epoch);
        }
        let is_later = self.cancellations.check_awaited_retry(context.now_ns, key, epoch);
        if !is_later && self.cancellations.observe_epoch(source, epoch, ledger_epoch) {
            self.cancellations.stale_names.remove(key);
            if epoch > ledger_epoch && is_known_source(context, key) {
                // Once this commits, an abandoned attempt is either in progress or can never start.
                self.proposals.push_command(Command::AdvanceRequestEpoch { source, epoch });
                self.proposals.push_continuation(Continuation::Dispatch(submission));
                return None;
            }
            // A deferred open can share a refusal, which would cancel nothing.
            if !(is_initial_epoch(epoch) && self.pending_changes.contains_key(key)) {
                let submission = self.defer_submission(key, submission)?;
                if !self.cancellations.is_cancelled(key, epoch) {
                    return Some(submission);
                }
            }
        } else if !is_later && !is_initial_epoch(epoch) {
            self.cancellations.record_stale_request(context.now_ns, key, ledger_epoch);
        }
        if is_initial_epoch(epoch) && is_known_source(context, key) {
            self.assign_epoch(context, requester, key);
        } else {
            self.send_stale_epoch(context, requester, source);
        }
        None
    }

    /// Cancels the opens of `source` that have started, if no request has had `retry_epoch` before.
    fn cancel_opens_in_progress(
        &mut self,
        context: &Context,
        source: EndpointId,
        retry_epoch: u64,
    ) {
        let highest = self.cancellations.retry_epochs.entry(source).or_default();
        if retry_epoch <= *highest {
            return;
        }
        *highest = retry_epoch;
        for (key, change) in &mut self.pending_changes {
            change.is_cancelled |= key.0 == source;
        }
        let records = self.outbox.new_flows.iter().filter_map(|&flow| context.state.get_flow(flow));
        for record in records.filter(|record| record.grant.spec.source == source) {
            self.installer.set_cancelled(record.grant.flow, true);
        }
    }

    /// Cancels the requests for `key` that are not in progress, from the next commit on.
    pub(super) fn cancel_requests(&mut self, context: &Context, key: &FlowKey) {
        let source = key.0;
        let epoch = self.cancellations.cancel_name(key, context.state.get_request_epoch(source));
        if self.cancellations.proposed_epochs.insert(source, epoch) != Some(epoch) {
            self.proposals.push_command(Command::AdvanceRequestEpoch { source, epoch });
        }
    }

    /// Makes a new client repeat its request with an epoch that no earlier process has used.
    pub(super) fn assign_epoch(&mut self, context: &Context, requester: Requester, key: &FlowKey) {
        self.cancel_requests(context, key);
        self.proposals.push_continuation(Continuation::AssignEpoch { requester, source: key.0 });
    }

    pub(super) fn send_stale_epoch(
        &mut self,
        context: &Context,
        requester: Requester,
        source: EndpointId,
    ) {
        let epoch = context.state.get_request_epoch(source);
        self.outbox.queue_result(requester, OperationResult::StaleEpoch { epoch }, None);
    }
}
