//! Brings relays to the current revision of each flow, and proposes the step that follows:
//! abort, or confirmation with the release of retired routes.

use std::collections::{BTreeSet, HashMap, VecDeque};

use flatwire_control::messages::OperationResult;
use flatwire_model::{FlowId, RelayId};

use super::outbox::{Outbox, SentRevision};
use super::progress::Progress;
use super::proposals::Proposals;
use super::{Context, Requester};

/// One call of [`Installer::advance_flows`] takes this many flows from the timers, and as many from
/// `outdated_flows`, since it holds the ledger's lock.
const MAX_STEP_FLOW_COUNT: usize = 2_048;

#[derive(Default)]
pub(super) struct Installer {
    /// The map is never iterated.
    flows: HashMap<FlowId, Progress>,
    changed: Vec<FlowId>,
    timers: BTreeSet<(u64, FlowId)>,
    outage_change_ns: u64,
    /// The flows that had a timer at `outage_change_ns`, and have not been advanced for that change.
    outdated_flows: VecDeque<FlowId>,
}

impl Installer {
    /// Instructs the relays that have not confirmed the current revision of `flow`.
    pub(crate) fn start_revision(&mut self, context: &Context, flow: FlowId, outbox: &mut Outbox) {
        let Some(record) = context.state.get_flow(flow) else { return };
        if self.flows.get(&flow).is_some_and(|progress| progress.revision == record.revision) {
            return;
        }
        let previous = self.flows.remove(&flow).unwrap_or_default();
        self.flows.insert(flow, Progress::start(context, record, previous, outbox));
        self.changed.push(flow);
    }

    /// See [`Progress::from_proposal`].
    pub(crate) fn start_proposed_flow(
        &mut self,
        context: &Context,
        flow: FlowId,
        relays: Vec<RelayId>,
    ) {
        self.flows.insert(flow, Progress::from_proposal(context.now_ns, relays));
    }

    /// Removes a proposed flow whose entry was rejected.
    pub(crate) fn remove_flow(&mut self, flow: FlowId) {
        self.flows.remove(&flow);
    }

    /// See [`Progress::abort_flow`].
    pub(crate) fn abort_flow(&mut self, flow: FlowId, relay: RelayId, proposals: &mut Proposals) {
        if let Some(progress) = self.flows.get_mut(&flow) {
            progress.abort_flow(flow, relay, proposals);
        }
    }

    /// Lets this leader abort `flow` if no earlier leader has granted it, and this one has not used it since.
    pub(crate) fn finish_grant_check(
        &mut self,
        flow: FlowId,
        may_be_granted: bool,
        outbox: &mut Outbox,
    ) {
        if outbox.inherited_flows.remove(&flow)
            && !may_be_granted
            && self.flows.get(&flow).is_some_and(Progress::is_installing)
        {
            outbox.new_flows.insert(flow);
        }
        self.changed.push(flow);
    }

    /// Answers `requester` with a grant once the open `flow` is usable.
    pub(crate) fn add_waiter(&mut self, flow: FlowId, requester: Requester, outbox: &mut Outbox) {
        match self.flows.get_mut(&flow) {
            Some(progress) if progress.waiters.contains(&requester) => {}
            Some(progress) => {
                progress.waiters.push(requester);
                self.changed.push(flow);
            }
            None => outbox.queue_result(requester, OperationResult::Granted(flow), Some(flow)),
        }
    }

    /// Reports to `requester` that `flow` is closed, once the source's homes in service have removed it.
    pub(crate) fn add_close_waiter(
        &mut self,
        flow: FlowId,
        requester: Requester,
        outbox: &mut Outbox,
    ) {
        let Some(progress) = self.flows.get_mut(&flow) else {
            return outbox.queue_result(
                requester,
                OperationResult::Closed { was_open: true },
                Some(flow),
            );
        };
        progress.close_waiters.push(requester);
        self.changed.push(flow);
    }

    /// See [`Progress::is_undecided`].
    pub(crate) fn is_undecided(&self, flow: FlowId) -> bool {
        self.flows.get(&flow).is_some_and(Progress::is_undecided)
    }

    pub(crate) fn is_cancelled(&self, flow: FlowId) -> bool {
        self.flows.get(&flow).is_some_and(|progress| progress.is_cancelled)
    }

    /// Has `flow` aborted, unless it may have been granted, because a proxy of `relay` cannot carry it.
    pub(crate) fn decline_flow(&mut self, flow: FlowId, relay: RelayId) {
        if let Some(progress) = self.flows.get_mut(&flow).filter(|flow| flow.is_installing()) {
            progress.declining_relay.get_or_insert(relay);
        }
    }

    pub(crate) fn is_declined(&self, flow: FlowId) -> bool {
        self.flows.get(&flow).is_some_and(|progress| progress.declining_relay.is_some())
    }

    pub(crate) fn take_waiters(&mut self, flow: FlowId) -> Vec<Requester> {
        self.flows
            .get_mut(&flow)
            .map(|progress| std::mem::take(&mut progress.waiters))
            .unwrap_or_default()
    }

    /// Returns whether every relay in service has now applied the flow's current revision.
    pub(crate) fn record_acknowledgement(
        &mut self,
        context: &Context,
        sent: SentRevision,
        relay: RelayId,
    ) -> bool {
        let progress = self.flows.get_mut(&sent.flow);
        let Some(progress) = progress.filter(|progress| progress.revision == sent.revision) else {
            return false;
        };
        progress.record_acknowledgement(context.now_ns, relay, sent.is_preparation);
        self.changed.push(sent.flow);
        progress.is_installed(context)
    }

    /// Queues the instruction of `flow` again if `relay` still has to answer it.
    pub(crate) fn resend_instruction(
        &mut self,
        context: &Context,
        flow: FlowId,
        relay: RelayId,
        outbox: &mut Outbox,
    ) {
        let is_awaited = self.flows.get(&flow).is_some_and(|progress| progress.is_awaited(relay));
        if let Some(record) = context.state.get_flow(flow).filter(|_| is_awaited) {
            outbox.queue_instruction(relay, record);
            self.changed.push(flow);
        } else if let Some(proposed) = outbox.proposed_flows.get(&flow) {
            outbox.queue_setup(relay, proposed.grant.spec.class, flow);
        }
    }

    /// Takes the next step of each flow that has changed or whose timer has expired.
    pub(crate) fn advance_flows(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        proposals: &mut Proposals,
    ) {
        if self.outdated_flows.is_empty() && self.outage_change_ns != context.outage_change_ns {
            // A timer may be waiting for a relay that is now known to be out of service.
            self.outdated_flows.extend(self.timers.iter().map(|(_, flow)| flow));
            self.outage_change_ns = context.outage_change_ns;
        }
        let outdated_count = self.outdated_flows.len().min(MAX_STEP_FLOW_COUNT);
        self.changed.extend(self.outdated_flows.drain(..outdated_count));
        let due = self.timers.extract_if(..=(context.now_ns, FlowId(u64::MAX)), |_| true);
        self.changed.extend(due.take(MAX_STEP_FLOW_COUNT).map(|(_, flow)| flow));
        for flow in std::mem::take(&mut self.changed) {
            let progress =
                self.flows.get_mut(&flow).filter(|_| !outbox.proposed_flows.contains_key(&flow));
            let Some(progress) = progress else { continue };
            if let Some(timer_ns) = progress.timer_ns.take() {
                self.timers.remove(&(timer_ns, flow));
            }
            let record = context.state.get_flow(flow);
            let is_finished = record
                .is_none_or(|record| progress.advance_flow(context, record, outbox, proposals));
            self.timers.extend(progress.timer_ns.map(|timer_ns| (timer_ns, flow)));
            if is_finished {
                self.flows.remove(&flow);
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let timer_ns = self.timers.first().map(|(timer_ns, _)| *timer_ns);
        if self.outdated_flows.is_empty() { timer_ns } else { Some(0) }
    }
}

#[cfg(test)]
pub(super) mod tests;
