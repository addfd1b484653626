//! The leader's logic, without I/O. All of it is volatile: a new leader derives what remains to be
//! done from the ledger.

mod backlog;
mod cancellations;
mod circuits;
mod claims;
mod client_reports;
mod contention;
mod early_installation;
mod frame_check;
mod home_moves;
mod installer;
mod isolated_senders;
mod job;
mod operations;
mod outbox;
mod predecessors;
mod presence;
mod progress;
mod proposals;
mod registration;
mod release;
mod repair;
mod repair_states;
mod retired_routes;
mod route_cache;
mod scan;
mod search;
mod sequencer;
mod settling;
mod trip_priority;
mod verification;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use flatwire_admission::Outages;
use flatwire_control::messages::{
    ClientKey, Instruction, InstructionBatch, LedgerVersion, MAX_PAGE_FLOW_COUNT, PlannerReply,
};
use flatwire_control::{PageBudget, PathEstimate, ReplyHandle};
use flatwire_model::{AdminState, FlowId, FlowSpec, Refusal, RelayId, Route};

use cancellations::Cancellations;
pub(crate) use client_reports::ClientReports;
use client_reports::UnservedFlowCounter;
use contention::Contention;
pub(crate) use frame_check::FrameCheck;
use home_moves::{HomeReports, UnplacedOpens};
use installer::Installer;
use isolated_senders::IsolatedSenders;
pub(crate) use job::{SearchJob, SearchOutput};
pub(crate) use operations::Submission;
use operations::{PendingWrite, PutRequest};
use outbox::Outbox;
pub(crate) use outbox::{Delivery, Lane, OutgoingRequest, Requester};
use predecessors::Predecessors;
pub(crate) use presence::{CLIENT_QUERY_TIMEOUT_NS, MAX_QUERY_CLIENT_COUNT};
use proposals::{Continuation, Proposals};
pub(crate) use registration::PageRequest;
use repair::RepairQueue;
pub(crate) use route_cache::RouteCache;
use search::{SearchResult, SearchTask};
use sequencer::Sequencer;

use crate::ledger::{
    AppliedBatch, Batch, Command, FlowPhase, FlowRecord, LedgerState, Rejection, Reservation,
    collect_relays, create_flow_key, iter_source_relays,
};
use crate::raft::VersionKeys;
use crate::service::RelayPaths;

/// What the leader may read while it handles an input.
pub(crate) struct Context<'a> {
    pub now_ns: u64,
    pub unix_time_ms: u64,
    pub state: &'a LedgerState,
    pub version: LedgerVersion,
    pub version_keys: &'a VersionKeys,
    pub outages: &'a Arc<Outages>,
    /// The time at which `outages` last changed.
    pub outage_change_ns: u64,
    pub paths: &'a RelayPaths,
    pub route_cache: &'a RouteCache,
    pub client_reports: &'a ClientReports,
}

impl Context<'_> {
    fn create_batch(
        &self,
        network_version: u64,
        instructions: Vec<Instruction>,
    ) -> InstructionBatch {
        let version_proof = self.version_keys.create_proof(self.version);
        InstructionBatch { version: self.version, version_proof, network_version, instructions }
    }

    fn estimate_path(&self, relay: RelayId) -> PathEstimate {
        self.paths.estimate_path(self.state.get_network(), relay)
    }

    /// Returns the budget of one page of flows for `relay`.
    fn create_page_budget(&self, relay: RelayId) -> PageBudget {
        PageBudget::new(self.estimate_path(relay).compute_page_bytes(), MAX_PAGE_FLOW_COUNT)
    }

    pub(crate) fn get_epoch(&self) -> u32 {
        crate::epoch::from_term(self.version.term)
    }

    /// Names a home relay of a destination of `spec` that has none in service.
    fn check_destinations(&self, spec: &FlowSpec) -> Result<(), Refusal> {
        let network = self.state.get_network();
        for &destination in &spec.destinations {
            let homes = &network.get_endpoint(destination).home_relays;
            let mut relays = homes.iter().map(|&home| network.get_relay(home));
            if homes.iter().all(|home| self.outages.relays.contains(home))
                && let Some(relay) = relays.find(|relay| relay.state != AdminState::Removed)
            {
                return Err(Refusal::Installation { relay: relay.name.clone() });
            }
        }
        Ok(())
    }

    fn is_in_service(&self, route: &Route) -> bool {
        self.outages.is_route_live(self.state.get_network(), route)
    }
}

/// An action that the service performs for the leader.
pub(crate) enum Output {
    Propose(Batch),
    Search(SearchJob),
    Send(OutgoingRequest),
    Reply(ReplyHandle, PlannerReply),
    /// Queries `relays` whether they have granted `flow`. See [`Leader::handle_grant_check`].
    CheckGrant {
        flow: FlowId,
        relays: Vec<RelayId>,
    },
    /// See [`Leader::finish_frame_check`].
    CheckFrames(Box<FrameCheck>),
    /// See [`Leader::handle_client_presence`].
    QueryClients {
        relay: RelayId,
        clients: Vec<ClientKey>,
    },
    /// Ends the tenure with an election in the epoch that starts at `term`.
    StartEpoch {
        term: u64,
    },
}

pub(crate) struct Leader {
    proposals: Proposals,
    /// The names with a write in progress. No result depends on the map's order.
    pending_writes: HashMap<crate::ledger::FlowKey, PendingWrite>,
    /// The opens that wait until a new flow with their name is granted or aborted.
    conflicting_opens: BTreeMap<FlowId, Vec<PutRequest>>,
    contention: Contention,
    cancellations: Cancellations,
    unplaced_opens: UnplacedOpens,
    home_reports: HomeReports,
    isolated_senders: IsolatedSenders,
    unserved_flows: UnservedFlowCounter,
    sequencer: Sequencer,
    repairs: RepairQueue,
    predecessors: Predecessors,
    installer: Installer,
    outbox: Outbox,
    outputs: Vec<Output>,
    /// Set while searches wait for unverified relays.
    verification_deadline_ns: Option<u64>,
    /// No earlier leader has applied this index, unless the ledger has lost entries.
    first_log_index: u64,
    /// No new flow has a lower identifier.
    first_flow: u64,
    /// The log index from which the latest page of a registration was read.
    last_page_index: Option<u64>,
    is_epoch_ending: bool,
}

impl Leader {
    /// Takes over a ledger that holds every entry of earlier leaders. Batches are numbered from
    /// `first_sequence`, and no new flow has an identifier below `first_flow`.
    pub(crate) fn new(context: &Context, first_sequence: u64, first_flow: u64) -> Self {
        let mut leader = Self {
            proposals: Proposals::new(context, first_sequence),
            pending_writes: HashMap::new(),
            conflicting_opens: BTreeMap::new(),
            contention: Contention::default(),
            cancellations: Cancellations::default(),
            unplaced_opens: UnplacedOpens::default(),
            home_reports: HomeReports::default(),
            isolated_senders: IsolatedSenders::default(),
            unserved_flows: UnservedFlowCounter::default(),
            sequencer: Sequencer::new(context, first_flow),
            repairs: RepairQueue::new(context),
            predecessors: Predecessors::default(),
            installer: Installer::default(),
            outbox: Outbox::default(),
            outputs: Vec::new(),
            verification_deadline_ns: None,
            first_log_index: context.version.log_index,
            first_flow,
            last_page_index: None,
            is_epoch_ending: false,
        };
        for record in
            context.state.iter_flows().filter(|record| !record.unconfirmed_relays.is_empty())
        {
            if record.phase == FlowPhase::Booked {
                leader.activate_flow(record.grant.flow);
            } else if record.is_first_revision() {
                leader.outbox.inherited_flows.insert(record.grant.flow);
            } else if record.standing.iter_revoked_routes().next().is_some() {
                // A version may have left the circuit on its old routes until its clients' homes are known.
                leader.repairs.returning.schedule_return(record.grant.flow, context.now_ns);
            }
            leader.installer.start_revision(context, record.grant.flow, &mut leader.outbox);
        }
        leader
    }

    /// Proposes the activation of a flow that an earlier format's log has only booked. The ingresses are
    /// enabled once the egresses have answered, with no further commit.
    fn activate_flow(&mut self, flow: FlowId) {
        self.outbox.new_flows.insert(flow);
        self.proposals.push_command(Command::Activate(flow));
    }

    /// Appends a command that concerns no flow to the log.
    pub(crate) fn propose_command(&mut self, command: Command) {
        self.proposals.push_command(command);
    }

    /// Holds back batches until the last one is applied, and then proposes the command that `decide` returns
    /// for that ledger. Call it before each [`Self::handle_applied`] until it returns a result.
    pub(crate) fn propose_decision<E>(
        &mut self,
        decide: impl FnOnce() -> Result<Command, E>,
    ) -> Option<Result<(), E>> {
        let result = self.proposals.suspend_batches().then(decide)?;
        self.proposals.resume_batches(result.as_ref().ok().cloned());
        Some(result.map(drop))
    }

    pub(crate) fn count_degraded_flows(&self) -> usize {
        self.repairs.count_impaired_flows() + self.unserved_flows.flow_count
    }

    /// Processes the effects of one of this leader's batches.
    pub(crate) fn handle_applied(&mut self, context: &Context, applied: AppliedBatch) {
        let continuations = self.proposals.complete_batch();
        if !applied.released.is_empty() {
            self.repairs.record_release();
        }
        for reservation in &applied.released {
            self.repairs.record_booking_change(reservation.grant.flow);
        }
        self.sequencer.release_reservations(applied.released);
        for (command, result) in applied.batch.commands.iter().zip(applied.results) {
            self.handle_command_result(context, command, result);
        }
        for continuation in continuations {
            match continuation {
                Continuation::Put(request) => self.dispatch_put(context, request),
                Continuation::Refuse { key, refusal } => {
                    self.finish_refusal(context, &key, refusal)
                }
                Continuation::Reject { requester, refusal } => {
                    self.send_refusal(requester, refusal)
                }
                Continuation::List { requester, source, after } => {
                    self.send_list(context, requester, source, after)
                }
                Continuation::Page(request) => self.send_page(context, request),
                Continuation::Verify { relay, position } => {
                    self.finish_verification(context, relay, position)
                }
            }
        }
        debug_assert!(
            !self.proposals.is_drained()
                || self.sequencer.matches_ledger(context.state.get_links()),
            "the speculative ledger differs from the applied one although no command is pending"
        );
    }

    fn handle_command_result(
        &mut self,
        context: &Context,
        command: &Command,
        result: Result<(), Rejection>,
    ) {
        let flow = match (command, result) {
            (Command::PutFlow(write), result) => return self.finish_write(context, write, result),
            (Command::Reroute { flow, .. }, result) => {
                let added = self.repairs.finish_reroute(*flow);
                self.sequencer.release_reservations(added.filter(|_| result.is_err()));
                *flow
            }
            (Command::Activate(flow), Ok(())) => *flow,
            (Command::Abort { flow, relay }, Ok(())) => {
                self.finish_abort(context, *flow, *relay);
                *flow
            }
            (Command::Close { flow, .. }, Ok(())) => return self.finish_close(context, *flow),
            (Command::Confirm { flow, revision, .. }, Ok(())) => {
                if context.state.get_flow(*flow).is_some_and(|record| record.revision > *revision) {
                    // The confirmation has retired revoked routes.
                    self.installer.start_revision(context, *flow, &mut self.outbox);
                }
                return self.repairs.record_confirmation(context, *flow);
            }
            _ => return,
        };
        self.track_flow(context, flow);
    }

    fn track_flow(&mut self, context: &Context, flow: FlowId) {
        self.installer.start_revision(context, flow, &mut self.outbox);
        self.repairs.check_flow(context, flow);
        self.predecessors.check_flow(context, flow);
    }

    /// Proposes the placements and repairs that a search found.
    pub(crate) fn handle_search_output(&mut self, context: &Context, output: SearchOutput) {
        self.sequencer.return_ledger(output.ledger);
        if output.has_freed_claim {
            self.repairs.record_release();
        }
        for task in output.skipped_tasks.into_iter().rev() {
            match task {
                SearchTask::Open(open, _) => self.sequencer.requeue_open(open),
                SearchTask::Repair(task) => self.repairs.requeue_flow(context, &task.grant),
            }
        }
        for result in output.results {
            match result {
                SearchResult::Placed(open, placement) if open.is_frame_check_due => {
                    self.start_frame_check(context, open, placement)
                }
                SearchResult::Placed(open, placement) => {
                    let revision = self.sequencer.allocate_revision(context);
                    let grant = placement.into_grant(FlowId(revision), open.name, open.spec);
                    self.propose_write(create_flow_key(&grant), revision, Some(Arc::new(grant)));
                }
                SearchResult::Refused(open, mut refusal) => {
                    if let Some(write) =
                        self.pending_writes.get(&(open.spec.source, open.name.clone()))
                    {
                        self.outbox.backlog.finish_shared_stages(write.get_requester());
                    }
                    if matches!(refusal, Refusal::NoRoute { .. }) {
                        refusal = context.check_destinations(&open.spec).err().unwrap_or(refusal);
                    }
                    if let Some(open) = self.sequencer.postpone_open(context, open, &refusal)
                        && let Some(open) = self.sequencer.request_moves(context, open, &refusal)
                    {
                        self.start_refusal(context, (open.spec.source, open.name), refusal);
                    }
                }
                SearchResult::Unmovable(open, refusal) => {
                    self.start_refusal(context, (open.spec.source, open.name), refusal)
                }
                SearchResult::Repaired(grant, repair) => {
                    let (flow, version) = (grant.flow, grant.version);
                    tracing::debug!(context.now_ns, grant.name, version, "rerouting the flow");
                    self.repairs.start_reroute(
                        Reservation { grant, routes: repair.added },
                        repair.settle_ns,
                    );
                    self.proposals.push_command(Command::Reroute {
                        flow,
                        version,
                        legs: repair.legs,
                    });
                }
                SearchResult::Unclaimed(missing) => {
                    self.repairs.defer_unclaimed_flow(context, missing)
                }
                SearchResult::Unrepaired(grant, failure) => {
                    self.repairs.defer_flow(context, &grant, failure)
                }
            }
        }
    }

    /// Takes the result of an [`Output::CheckGrant`].
    pub(crate) fn handle_grant_check(&mut self, flow: FlowId, may_be_granted: bool) {
        self.installer.finish_grant_check(flow, may_be_granted, &mut self.outbox);
    }

    /// Processes the outcome of an [`Output::Send`].
    pub(crate) fn handle_delivery(
        &mut self,
        context: &Context,
        delivery: Delivery,
        is_applied: bool,
        declined_flows: Vec<FlowId>,
    ) {
        declined_flows
            .into_iter()
            .for_each(|flow| self.installer.decline_flow(flow, delivery.relay));
        self.outbox.finish_delivery(context.now_ns, &delivery, is_applied);
        for sent in delivery.revisions {
            if is_applied {
                if self.installer.record_acknowledgement(context, sent, delivery.relay) {
                    self.repairs.record_installation(context, sent.flow);
                }
            } else {
                self.installer.resend_instruction(
                    context,
                    sent.flow,
                    delivery.relay,
                    &mut self.outbox,
                );
            }
        }
    }

    /// Processes due timers and returns everything that can be done now.
    pub(crate) fn poll_outputs(&mut self, context: &Context) -> Vec<Output> {
        self.installer.advance_flows(context, &mut self.outbox, &mut self.proposals);
        self.resume_conflicting_opens(context);
        let deferred = self.contention.remove_expired(context.now_ns);
        self.dispatch_deferred(context, deferred);
        for request in self.cancellations.remove_expired(context.now_ns) {
            self.start_put(context, request);
        }
        let flows = self.outbox.due_grant_checks.drain(..);
        for FlowRecord { grant, .. } in flows.filter_map(|flow| context.state.get_flow(flow)) {
            let relays = collect_relays(iter_source_relays(context.state.get_network(), grant));
            self.outputs.push(Output::CheckGrant { flow: grant.flow, relays });
        }
        self.repairs.update_queue(context);
        self.return_circuits(context);
        self.predecessors.close_due_flows(context, &mut self.proposals);
        self.expire_unplaced_opens(context);
        self.sequencer.resume_opens(context.now_ns);
        while let Some(batch) = self.proposals.poll_batch(context) {
            self.install_proposed_flows(context, &batch);
            self.outputs.push(Output::Propose(batch));
        }
        self.outbox.flush_requests(context, |request| self.outputs.push(Output::Send(request)));
        if !self.check_verification_pending(context) && !self.proposals.is_backlogged() {
            let job = self.sequencer.start_search(context, &mut self.repairs);
            self.outputs.extend(job.map(Output::Search));
        }
        for (relay, clients) in self.repairs.presence.take_queries(context.now_ns) {
            self.outputs.push(Output::QueryClients { relay, clients });
        }
        std::mem::take(&mut self.outputs)
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let deadlines_ns = [
            self.contention.poll_timeout(),
            self.cancellations.poll_timeout(),
            self.installer.poll_timeout(),
            self.outbox.poll_timeout(),
            self.proposals.poll_timeout(),
            self.repairs.poll_timeout(),
            self.predecessors.poll_timeout(),
            self.sequencer.poll_timeout(),
            self.unplaced_opens.poll_timeout(),
            self.verification_deadline_ns,
        ];
        deadlines_ns.into_iter().flatten().min()
    }
}
