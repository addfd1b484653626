//! The relay core and the destinations of its outputs.

mod bulk;
mod clients;
mod deadline_queue;
mod deferred;
mod deferred_round;
mod flushes;
mod padded_time;
mod records;
mod step;
mod tick;
mod window;

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use flatwire_control::{ReplyHandle, RequestError};
use flatwire_model::{ControlDatagram, InboundRecord, Network, NodeId, TimeGrid};
use flatwire_node::{
    ConnectionId, Query, QueryId, QueryReply, RelayCore, RelayOutput, RelayStatus, TickCounts,
    UnpaddedCause,
};
use flatwire_pacer::RelayClock;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tonic::Status;

use self::clients::Attachment;
use self::deadline_queue::DeadlineQueue;
use self::deferred::DeferredQueue;
use self::deferred_round::DeferredRound;
use self::flushes::FlushQueue;
use self::padded_time::estimate_padded_ns;
use self::records::RecordQueue;
use self::step::QueuedRequests;
pub(crate) use self::tick::run_ticks;
use crate::api::access::{AccessTable, Identity};
use crate::api::paced::PacedAttachments;
use crate::api::read_gate::ReadScheduler;
use crate::event_log::Recorder;
use crate::faults::list_faults;
use crate::management::alarms::AlarmTable;
use crate::management::peer::{VersionedRequest, decode_request};
use crate::operations::UpdateState;
use crate::pacer::Pacer;

/// Most management queries that wait for an answer from the overlay.
const MAX_QUERY_COUNT: usize = 8_192;

type QueryResult = Result<QueryReply, RequestError>;

/// Gives the runtime's tasks direct access to the [`Driver`], so no queue lies between a client
/// and the ingress. The runtime has one thread, so the mutex is never contended.
#[derive(Clone)]
pub(crate) struct SharedDriver(Arc<(Mutex<Driver>, AtomicBool)>);

impl SharedDriver {
    pub(crate) fn new(driver: Driver) -> Self {
        Self(Arc::new((Mutex::new(driver), AtomicBool::new(false))))
    }

    /// Locks the driver, for an access that gives the core no input.
    pub(crate) fn lock(&self) -> MutexGuard<'_, Driver> {
        self.0.0.lock().expect("no task panics while it holds the driver")
    }

    /// Applies `change`, and has the main loop step the core.
    pub(crate) fn update<T>(&self, change: impl FnOnce(&mut Driver) -> T) -> T {
        let mut driver = self.lock();
        let result = change(&mut driver);
        driver.due_ns = 0;
        driver.read_scheduler.step_needed.notify_one();
        self.0.1.store(true, Ordering::Relaxed);
        result
    }

    /// Returns whether [`Self::update`] was called since the previous call.
    fn take_update(&self) -> bool {
        self.0.1.load(Ordering::Relaxed) && self.0.1.swap(false, Ordering::Relaxed)
    }

    /// Sends `query` through the overlay and waits for its answer.
    pub(crate) async fn run_query(&self, query: Query) -> Result<QueryReply, Status> {
        let result = self.update(|driver| driver.start_query(query))?.await;
        let result = result.map_err(|_| Status::unavailable("the relay is stopping"))?;
        result.map_err(|error| Status::failed_precondition(error.to_string()))
    }
}

pub(crate) struct Driver {
    pub core: RelayCore,
    pub pacer: Pacer,
    pub clock: RelayClock,
    pub access: AccessTable,
    /// That of the core's network.
    pub network_identity: flatwire_model::NetworkIdentity,
    pub recorder: Recorder,
    pub gateway_alarms: AlarmTable,
    pub updates: Arc<UpdateState>,
    pub gateway_versions: crate::operations::GatewayVersions,
    pub peer_requests: Option<mpsc::Sender<(ReplyHandle, Option<VersionedRequest>)>>,
    pub planners: HashMap<NodeId, (mpsc::Sender<ControlDatagram>, Identity)>,
    pub paced_attachments: PacedAttachments,
    pub read_scheduler: Arc<ReadScheduler>,
    attachments: FxHashMap<ConnectionId, Attachment>,
    /// Those of `attachments` that are not streams of a paced attachment.
    unpaced_client_count: usize,
    next_connection: ConnectionId,
    /// The requests that are not urgent.
    queued_requests: DeadlineQueue<QueuedRequests>,
    message_records: RecordQueue,
    control_records: VecDeque<InboundRecord>,
    deferred: DeferredQueue,
    flushes: FlushQueue,
    round: DeferredRound,
    /// Without further input, a step has nothing to do before this time.
    due_ns: u64,
    /// The latest interval in which steps left messages waiting, extended over short gaps.
    burst_ns: Range<u64>,
    queries: HashMap<QueryId, oneshot::Sender<QueryResult>>,
    tick_counts: TickCounts,
    unpadded_cause: Option<UnpaddedCause>,
    slot_times: TimeGrid,
    /// The default of `padding.work_us`.
    padded_ns: u64,
}

impl Driver {
    pub(crate) fn new(
        core: RelayCore,
        pacer: Pacer,
        clock: RelayClock,
        access: AccessTable,
        recorder: Recorder,
        updates: UpdateState,
        network_identity: flatwire_model::NetworkIdentity,
    ) -> Self {
        Self {
            slot_times: TimeGrid::from_slots(core.get_network(), core.get_relay_id()),
            padded_ns: estimate_padded_ns(core.get_network(), core.get_relay_id()),
            core,
            pacer,
            clock,
            access,
            network_identity,
            recorder,
            gateway_alarms: AlarmTable::default(),
            updates: Arc::new(updates),
            gateway_versions: Default::default(),
            peer_requests: None,
            planners: HashMap::new(),
            paced_attachments: PacedAttachments::default(),
            read_scheduler: Arc::default(),
            attachments: FxHashMap::default(),
            unpaced_client_count: 0,
            next_connection: ConnectionId(0),
            queued_requests: DeadlineQueue::default(),
            message_records: RecordQueue::default(),
            control_records: VecDeque::new(),
            deferred: DeferredQueue::default(),
            flushes: FlushQueue::default(),
            round: DeferredRound::default(),
            due_ns: 0,
            burst_ns: 0..0,
            queries: HashMap::new(),
            tick_counts: TickCounts::default(),
            unpadded_cause: None,
        }
    }

    /// Gives the core a later network version, and detaches the clients whose credentials it revokes.
    pub(crate) fn apply_network(&mut self, network: Arc<Network>) {
        self.access.load_credentials(&network);
        self.recorder.handle_network(self.clock.now_ns(), network.clone());
        self.padded_ns = estimate_padded_ns(&network, self.core.get_relay_id());
        self.slot_times = TimeGrid::from_slots(&network, self.core.get_relay_id());
        self.paced_attachments.discard_plans();
        self.core.handle_network(self.clock.now_ns(), network);
        self.detach_revoked_clients();
    }

    pub(crate) fn get_status(&self) -> RelayStatus {
        let input = self.describe_input();
        RelayStatus { faults: list_faults(), input, ..self.core.get_status(self.clock.now_ns()) }
    }

    fn start_query(&mut self, query: Query) -> Result<oneshot::Receiver<QueryResult>, Status> {
        if self.queries.len() >= MAX_QUERY_COUNT {
            return Err(Status::resource_exhausted(format!(
                "{MAX_QUERY_COUNT} queries are in progress"
            )));
        }
        let (sender, receiver) = oneshot::channel();
        self.queries.insert(self.core.start_query(self.clock.now_ns(), query), sender);
        Ok(receiver)
    }

    fn dispatch_edge_outputs(&mut self, now_ns: u64) {
        while let Some(output) = self.core.poll_edge_output(now_ns) {
            self.dispatch_output(now_ns, output);
        }
    }

    fn dispatch_output(&mut self, now_ns: u64, output: RelayOutput) {
        match output {
            RelayOutput::Forwarder(command) => self.pacer.send_command(command),
            RelayOutput::Client { connection, event, priority } => {
                self.recorder.handle_event(now_ns, connection, &event);
                self.send_event(connection, event, priority);
            }
            RelayOutput::Instruction(instruction) => {
                self.recorder.handle_instruction(now_ns, instruction)
            }
            RelayOutput::UnreportedReceipt(event) => self.recorder.handle_receipt(now_ns, &event),
            RelayOutput::CircuitRoutes { flow, state } => {
                self.recorder.handle_routes(now_ns, flow, state)
            }
            RelayOutput::Planner(datagram) => {
                // The sender retries a datagram that an absent or stalled planner misses.
                if let Some((planner, _)) = self.planners.get(&datagram.destination) {
                    let _ = planner.try_send(datagram);
                }
            }
            RelayOutput::QueryResult { query, result } => {
                if let Some(caller) = self.queries.remove(&query) {
                    let _ = caller.send(result);
                }
            }
            RelayOutput::ManagementRequest { handle, body } => {
                if let Some(requests) = &self.peer_requests {
                    let _ = requests.try_send((handle, decode_request(&body)));
                }
            }
            output => tracing::error!(?output, "unhandled output of the relay core"),
        }
    }
}
