//! The task that serves relays, and runs the [`Leader`](crate::leader::Leader) while Raft reports that
//! this planner leads.

mod announcement;
mod circuit_rows;
mod client_query;
mod drain;
mod frame_check;
mod grant_check;
mod link_views;
mod monitor;
mod network_update;
mod operator;
mod outages;
mod proposer;
mod recovery;
mod tenure;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use flatwire_config::NodeConfig;
use flatwire_control::ReplyHandle;
use flatwire_control::messages::{
    LedgerVersion, PlannerReply, PlannerRequest, PlannerStatus, decode, encode,
};
use flatwire_model::{FlowClass, NS_PER_MS, Network, PlannerId, RelayId};
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use link_views::LinkViews;
pub(crate) use network_update::{KnownVersion, SharedKnownVersion};
use outages::LinkState;
pub(crate) use outages::RelayPaths;
use tenure::{Tenure, TenureEvent};

use crate::activity::ActivityRecorder;
use crate::boot::{BootGate, Watermark};
use crate::clock::Clock;
use crate::epoch::FirstFlow;
use crate::executor::{Executor, TurnRunner};
use crate::leader::{ClientReports, Context, PageRequest, Requester, RouteCache, Submission};
use crate::ledger::LedgerState;
use crate::network_sync::load_planner_key;
use crate::raft::{
    FailureHint, HintKind, LeaderId, LinkReport, LinkView, LogId, Reachability, Replica,
    SharedReplica,
};
use crate::rpc::RpcClient;

/// The longest time for which a step of the boot rule goes unnoticed, and the delay after a failed
/// proposal.
const ROLE_CHECK_INTERVAL_NS: u64 = 50 * NS_PER_MS;
const MAX_REQUEST_BATCH_COUNT: usize = 256;
/// Further requests to a leader that awaits its first commit are answered as unavailable.
const MAX_EARLY_REQUEST_COUNT: usize = 4_096;

/// An encoded [`PlannerRequest`].
pub(crate) struct IncomingRequest {
    pub relay: RelayId,
    pub handle: ReplyHandle,
    pub body: Vec<u8>,
}

type DecodedRequest = (RelayId, ReplyHandle, PlannerRequest);

/// What the service shares with the planner's other tasks.
pub(crate) struct Resources {
    pub id: PlannerId,
    pub clock: Clock,
    pub executor: Executor,
    /// Takes the planners that may have failed.
    pub failure_hints: mpsc::Sender<FailureHint>,
    pub first_flow: FirstFlow,
    pub gate: BootGate,
    pub known_version: SharedKnownVersion,
    pub node_config: Option<NodeConfig>,
    pub reachability: Arc<Mutex<Reachability>>,
    pub recorder: ActivityRecorder,
    pub replica: SharedReplica,
    pub rpc: RpcClient,
    pub status: Arc<Mutex<PlannerStatus>>,
}

pub(crate) struct Service {
    resources: Resources,
    /// The ledger's network as of the previous turn.
    network: Arc<Network>,
    link_views: LinkViews,
    link_state: LinkState,
    paths: Arc<RelayPaths>,
    route_cache: RouteCache,
    client_reports: Arc<ClientReports>,
    status: PlannerStatus,
    tenure: Option<Tenure>,
    /// That of the latest tenure.
    last_leader_id: Option<LeaderId>,
    last_reports: recovery::Reports,
    next_sequence: u64,
    next_tenure_ns: u64,
}

impl Service {
    pub(crate) fn new(resources: Resources) -> Self {
        Self {
            resources,
            network: Arc::default(),
            link_views: LinkViews::default(),
            link_state: LinkState::default(),
            paths: Arc::default(),
            route_cache: RouteCache::default(),
            client_reports: Arc::default(),
            status: PlannerStatus::default(),
            tenure: None,
            last_leader_id: None,
            last_reports: Default::default(),
            next_sequence: 0,
            next_tenure_ns: 0,
        }
    }

    pub(crate) async fn run(mut self, mut incoming: mpsc::Receiver<IncomingRequest>) {
        let (clock, replica) = (self.resources.clock, self.resources.replica.clone());
        let mut requests = Vec::new();
        let mut turn_runner = TurnRunner::new(&self.resources.executor);
        let gate = self.resources.gate.clone();
        let subscribe_to_role = || Some(gate.get_raft()?.server_metrics());
        let mut role = subscribe_to_role();
        loop {
            let leader = self.tenure.as_ref().and_then(|tenure| tenure.leader.as_ref());
            let leader_timeout_ns =
                leader.and_then(|leader| leader.poll_timeout()).unwrap_or(u64::MAX);
            let deadline_ns = leader_timeout_ns.min(clock.read_ns() + ROLE_CHECK_INTERVAL_NS);
            let event = tokio::select! {
                biased;
                1.. = incoming.recv_many(&mut requests, MAX_REQUEST_BATCH_COUNT) => None,
                Some(event) = async { self.tenure.as_mut()?.events.recv().await } => Some(event),
                Some(result) = async { Some(role.as_mut()?.changed().await) } => {
                    if result.is_err() {
                        // The Raft node has stopped. A later turn subscribes to its replacement.
                        role = None;
                        continue;
                    }
                    None
                }
                Some(Ok(result)) = self.link_views.queries.join_next() => {
                    self.link_views.handle_result(&self.resources.rpc, &self.network, result);
                    None
                }
                () = replica.wait_for_change() => None,
                () = clock.sleep_until(Some(deadline_ns)) => None,
            };
            role = role.or_else(subscribe_to_role);
            // The state machine waits for the lock, so decoding and encoding are outside it.
            let decoded =
                requests.drain(..).filter_map(|IncomingRequest { relay, handle, body }| {
                    Some((relay, handle, decode(&body)?))
                });
            let decoded = Vec::from_iter(decoded);
            let turn = || {
                let is_snapshot_due = replica.run_locked(|replica| {
                    self.process_inputs(replica, event, decoded);
                    replica.take_snapshot_request(*self.resources.rpc.last_chunk_time.lock())
                });
                self.tenure.iter_mut().for_each(Tenure::send_requests);
                is_snapshot_due
            };
            let is_snapshot_due = turn_runner.run_turn(turn).await;
            if is_snapshot_due && let Some(raft) = self.resources.gate.get_raft() {
                // A stopped Raft node ends the planner through its own task.
                let _ = raft.trigger().snapshot().await;
            }
        }
    }

    fn process_inputs(
        &mut self,
        replica: &mut Replica,
        mut first_event: Option<TenureEvent>,
        requests: Vec<DecodedRequest>,
    ) {
        let now_ns = self.resources.clock.read_ns();
        let applied_batches = std::mem::take(&mut replica.applied_batches);
        self.resources
            .rpc
            .is_restart_recorded
            .fetch_or(replica.has_verifying_leader, Ordering::Relaxed);
        self.update_network(now_ns, &replica.state);
        self.update_role(now_ns, replica);
        let mut requests: Vec<_> =
            requests.into_iter().filter_map(|request| self.serve_locally(request)).collect();
        self.update_link_state(now_ns);
        let (outages, paths) = (self.link_state.outages.clone(), self.paths.clone());
        // The context borrows the cache while `self` changes.
        let mut route_cache = std::mem::take(&mut self.route_cache);
        for (_, applied) in &applied_batches {
            route_cache.insert_batch(replica.state.get_links(), &outages, applied);
        }
        let version_keys = self.resources.rpc.version_keys.clone();
        let client_reports = self.client_reports.clone();
        let context = Context {
            now_ns,
            unix_time_ms: self.resources.clock.read_unix_time_ms(),
            state: &replica.state,
            version: self.status.version,
            version_keys: &version_keys,
            outages: &outages,
            paths: &paths,
            outage_change_ns: self.link_state.change_ns,
            route_cache: &route_cache,
            client_reports: &client_reports,
        };
        if let Some(tenure) = &mut self.tenure {
            tenure.first_index_after_boot = replica.first_index_after_boot;
            let mut is_valid = applied_batches
                .into_iter()
                .all(|(leader_id, applied)| tenure.handle_applied(&context, leader_id, applied));
            if let Some(log_id) = replica.last_applied.filter(|_| is_valid) {
                tenure.handle_last_applied(&context, log_id.leader_id);
            }
            while is_valid
                && let Some(event) = first_event.take().or_else(|| tenure.events.try_recv().ok())
            {
                is_valid = tenure.handle_event(&context, event);
            }
            if tenure.leader.is_some() || !is_valid {
                requests.splice(..0, tenure.early_requests.drain(..));
            }
            if !is_valid {
                self.end_tenure();
                self.next_tenure_ns = now_ns + ROLE_CHECK_INTERVAL_NS;
            }
        }
        for (relay, handle, request) in requests {
            if let Some(reply) = self.serve_as_leader(&context, relay, handle, request) {
                self.resources.rpc.send_reply(handle, encode(&reply));
            }
        }
        self.adopt_known_version(context.state);
        if let Some(tenure) = &mut self.tenure {
            tenure.flush_outputs(&context);
        }
        self.publish_status(&context);
        self.route_cache = route_cache;
    }

    fn update_network(&mut self, now_ns: u64, state: &LedgerState) {
        let network = state.get_network();
        if !Arc::ptr_eq(network, &self.network) {
            self.network = network.clone();
            if let Some(view) = &self.link_views.local {
                self.set_local_report(LinkReport::clone(&view.report));
            }
            self.link_state.handle_network(now_ns, network);
            self.route_cache = RouteCache::from_circuits(state);
            // A follower must be able to search as soon as it leads.
            self.resources
                .executor
                .run_in_background(state.get_links().create_search_preparation());
            let Resources { id, node_config, rpc, .. } = &self.resources;
            // The ledger's version may be outdated. The daemon reports a missing key of the latest.
            let key =
                node_config.as_ref().and_then(|config| load_planner_key(config, network, *id).ok());
            rpc.set_network(network.clone(), key.map(|key| key.to_private_key()));
            let members = crate::raft::list_members(network);
            self.report_failures(HintKind::Removed, |id, _| !members.contains(&id));
        }
    }

    fn set_local_report(&mut self, report: LinkReport) -> &LinkView {
        self.paths = Arc::new(RelayPaths::from_report(&report));
        self.link_views.local.insert(LinkView::new(&self.network, report))
    }

    fn update_link_state(&mut self, now_ns: u64) {
        let Resources { id, rpc, .. } = &self.resources;
        self.link_views.update_queries(rpc, &self.network, *id, self.tenure.is_some());
        if let Some(view) = self.link_views.select_view() {
            self.link_state.handle_view(now_ns, &self.network, view);
        }
        self.link_state.expire_recent_outages(now_ns);
    }

    /// Starts or ends the tenure to match the Raft role.
    fn update_role(&mut self, now_ns: u64, replica: &Replica) {
        self.status.version.log_index = replica.last_applied.map_or(0, |log_id| log_id.index);
        let Some(raft) = self.resources.gate.get_raft() else { return };
        self.resources.rpc.quorum_contact.update_config(&raft);
        let metrics = raft.server_metrics().borrow_watched().clone();
        let leader_id = metrics.vote.leader_id;
        self.status.version = LedgerVersion { term: leader_id.term, ..self.status.version };
        self.status.is_trusted = raft.runtime_config().is_elect_enabled();
        self.status.voters.clear();
        let voter_sets = metrics.membership_config.get_joint_config();
        self.status.voters.extend(voter_sets.first().into_iter().flatten());
        let is_superseded = replica.last_applied.is_some_and(|log_id| log_id.leader_id > leader_id);
        let is_leader = metrics.state == ServerState::Leader && !is_superseded;
        if !is_leader || self.tenure.as_ref().is_some_and(|tenure| tenure.leader_id != leader_id) {
            self.end_tenure();
            self.status.leader =
                metrics.current_leader.filter(|leader| *leader != self.resources.id);
        }
        if is_leader && self.tenure.is_none() && now_ns >= self.next_tenure_ns {
            let is_elected = self.last_leader_id.replace(leader_id) != Some(leader_id);
            let mut tenure =
                Tenure::new(raft, leader_id, is_elected, self.next_sequence, &self.resources);
            let reports = std::mem::take(&mut self.last_reports);
            if !is_elected {
                tenure.reports = reports;
            }
            self.tenure.insert(tenure).announce_leadership(&self.network);
            self.status.leader = None;
        }
    }

    fn end_tenure(&mut self) {
        if let Some(tenure) = self.tenure.take() {
            self.next_sequence = tenure.next_sequence;
            self.last_reports = tenure.reports;
            self.status.leader = None;
            self.status.degraded_flow_count = 0;
        }
    }

    /// Answers `request` if it does not need the leader, and returns it otherwise.
    fn serve_locally(&mut self, request: DecodedRequest) -> Option<DecodedRequest> {
        let (relay, handle, request) = request;
        let reply = match request {
            PlannerRequest::Status => PlannerReply::Status(self.describe_status()),
            PlannerRequest::LinkState { down_links } => {
                self.resources.rpc.set_down_links(down_links.clone());
                let view = self.set_local_report(LinkReport { observer: relay, down_links });
                let unreachable = view.unreachable_relays.clone();
                self.report_failures(HintKind::Unreachable, |_, host| unreachable.contains(&host));
                PlannerReply::Accepted
            }
            PlannerRequest::Disconnected(planner) => self.report_disconnect(relay, planner, None),
            PlannerRequest::Stopped { planner, final_watermark } => {
                self.report_disconnect(relay, planner, Watermark::decode_floor(&final_watermark))
            }
            PlannerRequest::ReportClients { boot_id, sequence, differences } => Arc::make_mut(
                &mut self.client_reports,
            )
            .handle_report(relay, boot_id, sequence, differences),
            request => return Some((relay, handle, request)),
        };
        self.resources.rpc.send_reply(handle, encode(&reply));
        None
    }

    /// Sends a failure hint for `suspect`, if `relay` hosts it.
    fn report_disconnect(
        &self,
        relay: RelayId,
        suspect: PlannerId,
        final_log_id: Option<LogId>,
    ) -> PlannerReply {
        if self.network.planners.get(suspect.to_index()).is_some_and(|entry| entry.relay == relay) {
            let hint = FailureHint { suspect, kind: HintKind::Disconnected, final_log_id };
            let _ = self.resources.failure_hints.try_send(hint);
        }
        PlannerReply::Accepted
    }

    /// Sends a failure hint for each planner and host relay for which `is_suspect` holds.
    fn report_failures(&self, kind: HintKind, is_suspect: impl Fn(PlannerId, RelayId) -> bool) {
        for (id, planner) in (0..).map(PlannerId::from_index).zip(&self.network.planners) {
            if is_suspect(id, planner.relay) {
                let _ = self.resources.failure_hints.try_send(FailureHint {
                    suspect: id,
                    kind,
                    final_log_id: None,
                });
            }
        }
    }

    /// Passes `request` to the leader. Returns the reply unless the leader sends it later.
    fn serve_as_leader(
        &mut self,
        context: &Context,
        relay: RelayId,
        handle: ReplyHandle,
        request: PlannerRequest,
    ) -> Option<PlannerReply> {
        if let PlannerRequest::Operator(body) = &request {
            return match decode(body) {
                Some(request) => self.serve_operator(context, handle, request),
                None => Some(operator::refuse_unknown_request()),
            };
        }
        let Some(tenure) = &mut self.tenure else {
            return Some(PlannerReply::NotLeader { leader: self.status.leader });
        };
        match (request, &mut tenure.leader) {
            // The ledger has lost that version, or the relay runs one that was never committed.
            (
                PlannerRequest::Register { network_version, .. }
                | PlannerRequest::Submit { network_version, .. },
                Some(_),
            ) if network_version > context.state.get_network().version => {
                Some(PlannerReply::Unavailable)
            }
            (PlannerRequest::Register { boot_id, after, .. }, Some(leader)) => {
                leader.handle_registration(context, PageRequest { handle, relay, boot_id, after });
                None
            }
            // An earlier leader may have answered this copy.
            (PlannerRequest::Submit { term, .. }, Some(leader))
                if leader.is_verified(relay) && term < context.version.term =>
            {
                Some(PlannerReply::StaleTerm { term: context.version.term })
            }
            (PlannerRequest::Submit { boot_id, term, operations, .. }, Some(leader))
                if leader.is_verified(relay) && term == context.version.term =>
            {
                for (token, operation) in operations {
                    let is_trip = operation.get_requested_class() == Some(FlowClass::Trip);
                    let requester = Requester { relay, boot_id, token, is_trip };
                    leader.handle_submission(context, Submission { requester, operation });
                }
                Some(PlannerReply::Accepted)
            }
            (request, None) if tenure.early_requests.len() < MAX_EARLY_REQUEST_COUNT => {
                tenure.early_requests.push((relay, handle, request));
                None
            }
            _ => Some(PlannerReply::Unavailable),
        }
    }

    /// Raft applies entries that others have stored, so the reported position ends at the local disk's.
    fn describe_status(&self) -> PlannerStatus {
        let mut status = self.status.clone();
        let progress =
            self.resources.gate.get_raft().and_then(|raft| raft.watch_log_progress().get());
        if let Some(stored) = progress.and_then(|point| point.last_log_id) {
            status.version.log_index = status.version.log_index.min(stored.index);
        }
        status
    }

    fn publish_status(&mut self, context: &Context) {
        if let Some(leader) = self.tenure.as_mut().and_then(|tenure| tenure.leader.as_mut()) {
            leader.count_unserved_flows(context);
            self.status.leader = Some(self.resources.id);
            self.status.degraded_flow_count = leader.count_degraded_flows() as u64;
        }
        self.status.is_stalled =
            self.tenure.as_mut().is_some_and(|tenure| tenure.check_stall(context.now_ns));
        self.status.flow_count = context.state.count_open_flows() as u64;
        self.status.network_version = context.state.get_network().version;
        let (network, view) = (context.state.get_network(), self.link_views.local.as_ref());
        let unreachable = view.map(|view| view.unreachable_relays.clone()).unwrap_or_default();
        *self.resources.reachability.lock() = Reachability {
            relay_count: view.map_or(0, |_| network.relays.len() - unreachable.len()),
            view: view.cloned(),
            has_unreachable_planner: self.status.voters.iter().any(|id| {
                network
                    .planners
                    .get(id.to_index())
                    .is_some_and(|planner| unreachable.contains(&planner.relay))
            }),
        };
        *self.resources.status.lock() = self.describe_status();
    }
}
