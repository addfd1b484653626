//! One uninterrupted period in which this planner leads, and the I/O of its [`Leader`].

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flatwire_control::activity::Activity;
use flatwire_control::messages::{COMMIT_STALL_NS, Presence, RelayReply, decode, encode};
use flatwire_model::{AdminState, ControlPriority, FlowId, Network, NodeId, RelayId};
use openraft::type_config::TypeConfigExt;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::announcement::{
    MIN_RETRY_INTERVAL, RelayReport, announce_term, campaign_after_term, list_disabled_flows,
    request_reread,
};
use super::client_query::query_clients;
use super::frame_check::find_declining_relay;
use super::grant_check::check_grant;
use super::network_update::PendingUpdate;
use super::proposer::propose_batches;
use super::recovery::{Reports, is_report_missing, is_report_usable, plan_recovery};
use super::{DecodedRequest, Resources};
use crate::activity::ActivityRecorder;
use crate::epoch::{FirstFlow, LeaderStart};
use crate::executor::Executor;
use crate::leader::{
    Context, Delivery, FrameCheck, Lane, Leader, OutgoingRequest, Output, SearchJob, SearchOutput,
};
use crate::ledger::network_update::format_flow;
use crate::ledger::{AppliedBatch, Batch, Command};
use crate::raft::{LeaderId, Raft, Types};
use crate::rpc::{RpcClient, RpcResult};

const INSTRUCTION_TIMEOUT: Duration =
    Duration::from_nanos(flatwire_control::SHORT_REPLY_LIFETIME_NS);
const MAX_RECOVERY_BATCH_COMMAND_COUNT: usize = 256;
/// Shorter than the timeout of the registrations that wait meanwhile.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The completion of an operation that a tenure started.
pub(super) enum TenureEvent {
    Searched(SearchOutput),
    Delivered {
        delivery: Delivery,
        is_applied: bool,
        declined_flows: Vec<FlowId>,
    },
    Announced(RelayId, RelayReport),
    ClientsQueried(RelayId, Vec<Presence>),
    DisabledFlowsListed(RelayId, Vec<FlowId>),
    /// The home relays of its source have answered whether they have granted the flow.
    GrantChecked {
        flow: FlowId,
        may_be_granted: bool,
    },
    /// The relays of a replacement have answered, and this one has declined it.
    FramesChecked(Box<FrameCheck>, Option<RelayId>),
    /// The wait for the reports of all relays has ended.
    ReportTimeout,
    /// The wall clock has reached the leader's least flow identifier.
    FirstFlowReached(u64),
    /// A batch was rejected or may be lost, so the speculative state is invalid.
    ProposalFailed,
}

/// The wait of an epoch's first leader for the relays' reports.
#[derive(PartialEq)]
enum ReportWait {
    NotStarted,
    Waiting,
    Finished,
}

/// Dropping a tenure discards its tasks and their results.
pub(super) struct Tenure {
    pub leader_id: LeaderId,
    /// `None` until the tenure's first entry, and so every earlier one, is applied.
    pub leader: Option<Leader>,
    /// Whether that entry is the one that Raft appends after an election, and not an empty batch.
    is_elected: bool,
    /// See [`Replica::first_index_after_boot`](crate::raft::Replica::first_index_after_boot).
    pub first_index_after_boot: Option<u64>,
    report_wait: ReportWait,
    /// The requests that arrived before `leader` was set.
    pub early_requests: Vec<DecodedRequest>,
    /// The answers to the announcements under `leader_id`.
    pub reports: Reports,
    announced_count: usize,
    /// The latest sequence number with which each relay was asked to read its flows again.
    reread_sequences: BTreeMap<RelayId, u64>,
    /// See [`Self::send_requests`].
    unsent_requests: Vec<OutgoingRequest>,
    pub network_update: Option<PendingUpdate>,
    /// The rank and number of the latest version that this tenure has compared with the ledger's.
    pub adopted_version: Option<(u64, u64)>,
    /// The sequence number of the next batch to propose.
    pub next_sequence: u64,
    /// The sequence number of the next batch to be applied.
    expected_sequence: u64,
    /// The time since which batches are in flight and none was applied.
    commit_wait_start_ns: Option<u64>,
    pub events: mpsc::UnboundedReceiver<TenureEvent>,
    event_sender: mpsc::UnboundedSender<TenureEvent>,
    batches: mpsc::UnboundedSender<Batch>,
    tasks: JoinSet<()>,
    pub raft: Raft,
    rpc: RpcClient,
    executor: Executor,
    recorder: ActivityRecorder,
    first_flow: FirstFlow,
    reached_first_flow: Option<u64>,
}

impl Tenure {
    /// `is_elected` is false if an earlier tenure may have proposed batches under `leader_id`.
    pub(crate) fn new(
        raft: Raft,
        leader_id: LeaderId,
        is_elected: bool,
        sequence: u64,
        resources: &Resources,
    ) -> Self {
        let (event_sender, events) = mpsc::unbounded_channel();
        let (batches, batch_receiver) = mpsc::unbounded_channel();
        if !is_elected {
            let _ = batches.send(Batch { sequence, ..Batch::default() });
        }
        let mut tasks = JoinSet::new();
        let (proposer, failure_sender) = (raft.clone(), event_sender.clone());
        let recorder = resources.recorder.clone();
        tasks.spawn(async move {
            propose_batches(proposer, leader_id, batch_receiver, recorder).await;
            let _ = failure_sender.send(TenureEvent::ProposalFailed);
        });
        let (next_sequence, expected_sequence) = (sequence + u64::from(!is_elected), sequence);
        Self {
            leader_id,
            leader: None,
            is_elected,
            first_index_after_boot: None,
            report_wait: ReportWait::NotStarted,
            early_requests: Vec::new(),
            reports: Reports::new(),
            announced_count: 0,
            reread_sequences: BTreeMap::new(),
            unsent_requests: Vec::new(),
            network_update: None,
            adopted_version: None,
            next_sequence,
            expected_sequence,
            commit_wait_start_ns: None,
            events,
            event_sender,
            batches,
            tasks,
            raft,
            rpc: resources.rpc.clone(),
            executor: resources.executor.clone(),
            recorder: resources.recorder.clone(),
            first_flow: resources.first_flow.clone(),
            reached_first_flow: None,
        }
    }

    /// Processes an applied batch. Returns `false` if it shows that the tenure cannot continue.
    pub(crate) fn handle_applied(
        &mut self,
        context: &Context,
        leader_id: LeaderId,
        applied: AppliedBatch,
    ) -> bool {
        if (leader_id, applied.batch.sequence) != (self.leader_id, self.expected_sequence) {
            return self.leader.is_none();
        }
        self.expected_sequence += 1;
        self.commit_wait_start_ns = None;
        match &mut self.leader {
            Some(leader) => {
                if let Some(update) = &mut self.network_update
                    && let Some(is_network_replaced) =
                        update.handle_applied(context.state, &applied, leader)
                {
                    self.network_update = None;
                    if is_network_replaced {
                        // The speculative ledger describes the earlier network.
                        return false;
                    }
                }
                leader.handle_applied(context, applied)
            }
            None if self.expected_sequence == self.next_sequence => self.start_leader(context),
            None => {}
        }
        true
    }

    /// Returns whether no batch has been applied for [`COMMIT_STALL_NS`] although one is in flight.
    pub(crate) fn check_stall(&mut self, now_ns: u64) -> bool {
        self.expected_sequence < self.next_sequence
            && now_ns >= *self.commit_wait_start_ns.get_or_insert(now_ns) + COMMIT_STALL_NS
    }

    /// Takes the leader of the last applied entry, after the batches up to it were processed.
    pub(crate) fn handle_last_applied(&mut self, context: &Context, leader_id: LeaderId) {
        if self.is_elected && self.leader.is_none() && leader_id == self.leader_id {
            self.start_leader(context);
        }
    }

    /// Starts the leader once the ledger has the routes that the reports show. No batch is in flight.
    fn start_leader(&mut self, context: &Context) {
        self.is_elected = false;
        // The entries of earlier leaders may have added relays.
        self.announce_leadership(context.state.get_network());
        if self.report_wait != ReportWait::Finished && is_report_missing(context, &self.reports) {
            if std::mem::replace(&mut self.report_wait, ReportWait::Waiting)
                == ReportWait::NotStarted
            {
                let events = self.event_sender.clone();
                self.tasks.spawn(async move {
                    tokio::time::sleep(REPORT_TIMEOUT).await;
                    let _ = events.send(TenureEvent::ReportTimeout);
                });
            }
            return;
        }
        self.report_wait = ReportWait::Finished;
        let commands = plan_recovery(context, &self.reports);
        if !commands.is_empty() {
            return self.propose_recovery(context, &commands);
        }
        let Some(first_flow) = self.poll_first_flow(context) else { return };
        let leader = Leader::new(context, self.next_sequence, first_flow);
        let restart_index = self
            .first_index_after_boot
            .filter(|_| !self.rpc.is_restart_recorded.load(Ordering::Relaxed));
        self.leader.insert(leader).start_verification(context, restart_index);
        for relay in Vec::from_iter(self.reports.keys().copied()) {
            self.verify_relay(context, relay);
        }
    }

    /// Returns the leader's least flow identifier, or starts the wait for [`TenureEvent::FirstFlowReached`].
    fn poll_first_flow(&mut self, context: &Context) -> Option<u64> {
        if self.reached_first_flow.is_some() {
            return self.reached_first_flow;
        }
        let next_revision = context.state.get_last_revision(context.get_epoch()) + 1;
        let LeaderStart { first_flow, delay } = self.first_flow.select_start(
            context.state.get_next_flow(),
            next_revision,
            context.unix_time_ms,
        );
        if delay.is_zero() {
            return Some(first_flow);
        }
        let events = self.event_sender.clone();
        self.tasks.spawn(async move {
            tokio::time::sleep(delay).await;
            let _ = events.send(TenureEvent::FirstFlowReached(first_flow));
        });
        None
    }

    /// Passes the report of `relay` to the leader, or requests another if the relay's network differs.
    /// No epoch starts before the ledger has the relay's version, which may list further planners.
    fn verify_relay(&mut self, context: &Context, relay: RelayId) {
        let report = &self.reports[&relay];
        match &mut self.leader {
            Some(leader)
                if is_report_usable(context, report)
                    || context.has_registration(relay)
                        && !leader.is_foreign(context, relay, report.position) =>
            {
                leader.handle_position(context, relay, report.position);
                if context.allows_early_installation() && context.has_registration(relay) {
                    let flows = list_disabled_flows(self.rpc.clone(), relay, self.leader_id.term);
                    let events = self.event_sender.clone();
                    self.tasks.spawn(async move {
                        let _ = events.send(TenureEvent::DisabledFlowsListed(relay, flows.await));
                    });
                }
            }
            _ => self.spawn_announcement(relay, MIN_RETRY_INTERVAL),
        }
    }

    /// Returns `false` if the report requires a recovery, which only a new tenure can commit.
    fn handle_report(&mut self, context: &Context, relay: RelayId, report: RelayReport) -> bool {
        let has_earlier_flows =
            report.earlier_flows.is_some() && is_report_usable(context, &report);
        self.reports.insert(relay, report);
        if self.leader.is_some() {
            if has_earlier_flows && !plan_recovery(context, &self.reports).is_empty() {
                return false;
            }
            self.verify_relay(context, relay);
        } else if self.report_wait == ReportWait::Waiting {
            self.start_leader(context);
        }
        true
    }

    /// Processes `event`. Returns `false` if the tenure cannot continue.
    pub(crate) fn handle_event(&mut self, context: &Context, event: TenureEvent) -> bool {
        match (event, &mut self.leader) {
            (TenureEvent::Searched(output), Some(leader)) => {
                leader.handle_search_output(context, output)
            }
            (TenureEvent::Delivered { delivery, is_applied, declined_flows }, Some(leader)) => {
                leader.handle_delivery(context, delivery, is_applied, declined_flows);
            }
            (TenureEvent::GrantChecked { flow, may_be_granted }, Some(leader)) => {
                leader.handle_grant_check(flow, may_be_granted)
            }
            (TenureEvent::FramesChecked(check, declining_relay), Some(leader)) => {
                leader.finish_frame_check(context, *check, declining_relay)
            }
            (TenureEvent::ClientsQueried(relay, answer), Some(leader)) => {
                leader.handle_client_presence(context, relay, answer)
            }
            (TenureEvent::DisabledFlowsListed(relay, flows), Some(leader)) => {
                leader.remove_lost_flows(context, relay, flows)
            }
            (TenureEvent::Announced(relay, report), _) => {
                return self.handle_report(context, relay, report);
            }
            (TenureEvent::ReportTimeout, _) => {
                if std::mem::replace(&mut self.report_wait, ReportWait::Finished)
                    == ReportWait::Waiting
                {
                    self.start_leader(context);
                }
            }
            (TenureEvent::FirstFlowReached(first_flow), None) => {
                self.reached_first_flow = Some(first_flow);
                self.start_leader(context);
            }
            _ => return false,
        }
        true
    }

    fn propose_recovery(&mut self, context: &Context, commands: &[Command]) {
        for command in commands {
            if let Command::Close { flow, .. } = command
                && let Some(record) = context.state.get_flow(*flow)
            {
                let flow = format_flow(context.state.get_network(), &record.grant);
                tracing::warn!(
                    flow,
                    "closing a restored flow that fits no route or exceeds max_flows"
                );
            }
        }
        for commands in commands.chunks(MAX_RECOVERY_BATCH_COMMAND_COUNT) {
            let _ = self.batches.send(Batch {
                sequence: self.next_sequence,
                clock_ms: context.state.get_clock_ms(),
                unix_time_ms: context.unix_time_ms,
                network_version: context.state.get_network().version,
                commands: commands.to_vec(),
                ..Batch::default()
            });
            self.next_sequence += 1;
        }
    }

    /// Notifies each relay that is in service again of the removals that the ledger has skipped.
    fn request_rereads(&mut self, context: &Context) {
        for (&relay, &sequence) in &context.state.reread_sequences {
            if self.leader.as_ref().is_some_and(|leader| leader.is_verified(relay))
                && !context.outages.relays.contains(&relay)
                && self.reread_sequences.insert(relay, sequence) != Some(sequence)
            {
                self.tasks.spawn(request_reread(self.rpc.clone(), relay, sequence));
            }
        }
    }

    pub(crate) fn flush_outputs(&mut self, context: &Context) {
        self.request_rereads(context);
        let Some(leader) = &mut self.leader else { return };
        for output in leader.poll_outputs(context) {
            match output {
                Output::Propose(batch) => {
                    self.next_sequence = batch.sequence + 1;
                    let _ = self.batches.send(batch);
                }
                Output::Search(job) => self.spawn_search(job),
                Output::Send(request) => self.unsent_requests.push(request),
                Output::Reply(handle, reply) => self.rpc.send_reply(handle, encode(&reply)),
                Output::QueryClients { relay, clients } => {
                    let query = query_clients(self.rpc.clone(), relay, clients);
                    let events = self.event_sender.clone();
                    self.join_finished_tasks();
                    self.tasks.spawn(async move {
                        let _ = events.send(TenureEvent::ClientsQueried(relay, query.await));
                    });
                }
                Output::CheckFrames(check) => {
                    let (rpc, events) = (self.rpc.clone(), self.event_sender.clone());
                    self.tasks.spawn(async move {
                        let declining_relay = find_declining_relay(rpc, &check).await;
                        let _ = events.send(TenureEvent::FramesChecked(check, declining_relay));
                    });
                }
                Output::CheckGrant { flow, relays } => {
                    let check = check_grant(self.rpc.clone(), self.leader_id.term, flow, relays);
                    let events = self.event_sender.clone();
                    self.tasks.spawn(async move {
                        let may_be_granted = check.await;
                        let _ = events.send(TenureEvent::GrantChecked { flow, may_be_granted });
                    });
                }
                // The task outlives this tenure, which its vote ends.
                Output::StartEpoch { term } => {
                    drop(Types::spawn(campaign_after_term(self.raft.clone(), self.leader_id, term)))
                }
            }
        }
    }

    /// Announces the term during the first commit, so that relays resubmit by the time it ends.
    pub(crate) fn announce_leadership(&mut self, network: &Network) {
        let relays = network.relays.iter().enumerate().skip(self.announced_count);
        self.announced_count = network.relays.len();
        for (index, _) in relays.filter(|(_, relay)| relay.state != AdminState::Removed) {
            self.spawn_announcement(RelayId::from_index(index), Duration::ZERO);
        }
    }

    fn spawn_announcement(&mut self, relay: RelayId, delay: Duration) {
        self.join_finished_tasks();
        let announcement = announce_term(self.rpc.clone(), relay, self.leader_id.term);
        let events = self.event_sender.clone();
        self.tasks.spawn(async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let _ = events.send(TenureEvent::Announced(relay, announcement.await));
        });
    }

    fn join_finished_tasks(&mut self) {
        while let Some(result) = self.tasks.try_join_next() {
            // A runtime that is shutting down cancels the tasks.
            if let Err(Ok(panic)) = result.map_err(|error| error.try_into_panic()) {
                std::panic::resume_unwind(panic);
            }
        }
    }

    fn spawn_search(&mut self, job: SearchJob) {
        self.join_finished_tasks();
        let (executor, events) = (self.executor.clone(), self.event_sender.clone());
        let (recorder, start) = (self.recorder.clone(), Instant::now());
        self.tasks.spawn(async move {
            let _ = events.send(TenureEvent::Searched(job.run(executor).await));
            recorder.record_activity(Activity::Search, start);
        });
    }

    /// Encodes and sends the requests of [`Self::flush_outputs`], which needs no lock on the replica.
    pub(crate) fn send_requests(&mut self) {
        for request in std::mem::take(&mut self.unsent_requests) {
            self.send_request(request);
        }
    }

    fn send_request(&self, OutgoingRequest { request, delivery }: OutgoingRequest) {
        let events = self.event_sender.clone();
        let (relay, lane, body) = (NodeId::Relay(delivery.relay), delivery.lane, encode(&request));
        let callback = move |reply: RpcResult| {
            let (is_applied, declined_flows) = match reply.ok().and_then(|body| decode(&body)) {
                Some(RelayReply::Declined(flows)) => (true, flows),
                reply => (reply == Some(RelayReply::Applied), Vec::new()),
            };
            let _ = events.send(TenureEvent::Delivered { delivery, is_applied, declined_flows });
        };
        let priority = match lane {
            Lane::Trip => {
                return self.rpc.send_urgent_request(relay, body, INSTRUCTION_TIMEOUT, callback);
            }
            Lane::Repair => ControlPriority::Restoration,
            Lane::Setup => ControlPriority::Setup,
            Lane::List => ControlPriority::Telemetry,
        };
        self.rpc.send_request(relay, priority, body, INSTRUCTION_TIMEOUT, callback);
    }
}
