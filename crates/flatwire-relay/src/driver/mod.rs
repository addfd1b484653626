//! The relay core and the destinations of its outputs.

mod deferred;
mod step;

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use flatwire_control::messages::decode;
use flatwire_control::{ReplyHandle, RequestError};
use flatwire_flow::api::{ClientRequest, Message, RelayEvent};
use flatwire_model::{ControlDatagram, InboundRecord, Network, NodeId, RecordBody};
use flatwire_node::{
    ConnectionId, Query, QueryId, QueryReply, RelayCore, RelayOutput, RelayStatus,
};
use flatwire_pacer::RelayClock;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc, oneshot};
use tonic::Status;

use self::deferred::{DeferredQueue, DeferredWork};
use self::step::QueuedRequests;
use crate::api::access::{AccessTable, Identity};
use crate::api::event_queue::EventQueue;
use crate::event_log::Recorder;
use crate::management::peer::PeerRequest;
use crate::operations::UpdateState;
use crate::pacer::Pacer;

/// Most attachments of one relay.
const MAX_ATTACHMENT_COUNT: usize = 65_536;
/// Most management queries that wait for an answer from the overlay.
const MAX_QUERY_COUNT: usize = 8_192;

type QueryResult = Result<QueryReply, RequestError>;

/// Gives the runtime's tasks direct access to the [`Driver`], so no queue lies between a client
/// and the ingress. The runtime has one thread, so the mutex is never contended.
#[derive(Clone)]
pub struct SharedDriver(Arc<(Mutex<Driver>, Notify)>);

impl SharedDriver {
    pub fn new(driver: Driver) -> Self {
        Self(Arc::new((Mutex::new(driver), Notify::new())))
    }

    /// Locks the driver, for an access that gives the core no input.
    pub fn lock(&self) -> MutexGuard<'_, Driver> {
        self.0.0.lock().expect("no task panics while it holds the driver")
    }

    /// Applies `change`, and has the main loop step the core.
    pub fn update<T>(&self, change: impl FnOnce(&mut Driver) -> T) -> T {
        let result = change(&mut self.lock());
        self.0.1.notify_one();
        result
    }

    pub async fn wait_for_update(&self) {
        self.0.1.notified().await;
    }

    /// Sends `query` through the overlay and waits for its answer.
    pub async fn run_query(&self, query: Query) -> Result<QueryReply, Status> {
        let result = self.update(|driver| driver.start_query(query))?.await;
        let result = result.map_err(|_| Status::unavailable("the relay is stopping"))?;
        result.map_err(|error| Status::failed_precondition(error.to_string()))
    }
}

struct Attachment {
    identity: Identity,
    /// The name in the connection's first `Attach`.
    endpoint: Option<String>,
    events: EventQueue,
}

pub struct Driver {
    pub core: RelayCore,
    pub pacer: Pacer,
    pub clock: RelayClock,
    pub access: AccessTable,
    pub recorder: Recorder,
    pub updates: Arc<UpdateState>,
    pub peer_requests: Option<mpsc::Sender<(ReplyHandle, Option<PeerRequest>)>>,
    pub planners: HashMap<NodeId, mpsc::Sender<ControlDatagram>>,
    attachments: FxHashMap<ConnectionId, Attachment>,
    next_connection: ConnectionId,
    /// The requests that are not urgent.
    queued_requests: VecDeque<QueuedRequests>,
    /// The origin time and body of the guaranteed records that are not trips.
    message_records: VecDeque<(u64, RecordBody)>,
    control_records: VecDeque<InboundRecord>,
    deferred: DeferredQueue,
    /// The connections with events that can wait for a more urgent one or for `next_flush_ns`.
    unflushed_connections: FxHashSet<ConnectionId>,
    next_flush_ns: u64,
    /// Since when every step has left messages waiting.
    burst_start_ns: Option<u64>,
    queries: HashMap<QueryId, oneshot::Sender<QueryResult>>,
}

impl Driver {
    pub fn new(
        core: RelayCore,
        pacer: Pacer,
        clock: RelayClock,
        access: AccessTable,
        recorder: Recorder,
        updates: UpdateState,
    ) -> Self {
        Self {
            core,
            pacer,
            clock,
            access,
            recorder,
            updates: Arc::new(updates),
            peer_requests: None,
            planners: HashMap::new(),
            attachments: FxHashMap::default(),
            next_connection: ConnectionId(0),
            queued_requests: VecDeque::new(),
            message_records: VecDeque::new(),
            control_records: VecDeque::new(),
            deferred: DeferredQueue::default(),
            unflushed_connections: FxHashSet::default(),
            next_flush_ns: 0,
            burst_start_ns: None,
            queries: HashMap::new(),
        }
    }

    pub fn open_attachment(
        &mut self,
        identity: Identity,
    ) -> Result<(ConnectionId, EventQueue), Status> {
        if self.attachments.len() >= MAX_ATTACHMENT_COUNT {
            return Err(Status::resource_exhausted(format!(
                "the relay has {MAX_ATTACHMENT_COUNT} attachments"
            )));
        }
        let (connection, events) = (self.next_connection, EventQueue::default());
        self.next_connection.0 += 1;
        self.attachments
            .insert(connection, Attachment { identity, endpoint: None, events: events.clone() });
        Ok((connection, events))
    }

    /// Ends the stream of `connection` with `status`, unless it has ended.
    pub fn close_attachment(&mut self, connection: ConnectionId, status: Status) {
        if let Some(attachment) = self.attachments.remove(&connection) {
            attachment.events.close(status);
            for acknowledgements in self.deferred.take_acknowledgements(connection) {
                let request = ClientRequest::Acknowledge(acknowledgements);
                self.core.handle_client_request(self.clock.now_ns(), connection, request);
            }
            self.recorder.handle_disconnect(connection);
            self.core.handle_client_disconnect(self.clock.now_ns(), connection);
        }
    }

    /// Passes the urgent ones of `requests` to the core, and queues the others with `permit`.
    /// Returns whether `connection` is still open.
    pub fn handle_requests(
        &mut self,
        connection: ConnectionId,
        requests: Vec<ClientRequest>,
        permit: OwnedSemaphorePermit,
    ) -> bool {
        let now_ns = self.clock.now_ns();
        let mut queued_requests = Vec::new();
        for request in requests {
            let Some(attachment) = self.attachments.get_mut(&connection) else { return false };
            if let ClientRequest::Attach { endpoint, .. } = &request {
                if let Err(reason) = self.access.check_attachment(attachment.identity, endpoint) {
                    self.send_event(connection, RelayEvent::Detached { reason });
                    return false;
                }
                attachment.endpoint.get_or_insert_with(|| endpoint.clone());
            }
            self.recorder.handle_request(now_ns, connection, &request);
            if attachment.endpoint.is_none() || self.core.get_edge().is_urgent_request(&request) {
                self.feed_request(now_ns, connection, request);
            } else if let ClientRequest::Acknowledge(acknowledgements) = request {
                while self.deferred.is_full() && self.run_deferred_work(now_ns) {}
                self.deferred
                    .push_work(now_ns, DeferredWork::Acknowledge { connection, acknowledgements });
            } else {
                queued_requests.push(request);
            }
        }
        if !queued_requests.is_empty() {
            self.queued_requests.push_back(QueuedRequests {
                connection,
                requests: queued_requests,
                _permit: permit,
            });
        }
        true
    }

    /// Gives the core a later network version, and detaches the clients whose credentials it revokes.
    pub fn apply_network(&mut self, network: Arc<Network>) {
        self.access.load_credentials(&network);
        self.recorder.handle_network(network.clone());
        self.core.handle_network(self.clock.now_ns(), network);
        let revocations = self.attachments.iter().filter_map(|(&connection, attachment)| {
            let result =
                self.access.check_attachment(attachment.identity, attachment.endpoint.as_ref()?);
            Some((connection, result.err()?))
        });
        for (connection, reason) in revocations.collect::<Vec<_>>() {
            self.send_event(connection, RelayEvent::Detached { reason });
        }
    }

    pub fn get_status(&self) -> RelayStatus {
        self.core.get_status(self.clock.now_ns())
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

    fn feed_request(&mut self, now_ns: u64, connection: ConnectionId, request: ClientRequest) {
        if self.attachments.contains_key(&connection) {
            self.core.handle_client_request(now_ns, connection, request);
            self.dispatch_edge_outputs(now_ns);
        }
    }

    fn dispatch_edge_outputs(&mut self, now_ns: u64) {
        while let Some(output) = self.core.poll_edge_output(now_ns) {
            self.dispatch_output(now_ns, output);
        }
    }

    fn dispatch_output(&mut self, now_ns: u64, output: RelayOutput) {
        match output {
            RelayOutput::Forwarder(command) => self.pacer.send_command(command),
            RelayOutput::Client { connection, event } => {
                if let RelayEvent::Deliver(Message { flow, origin_ns, .. }) = event {
                    self.deferred
                        .push_work(now_ns, DeferredWork::RecordDelivery { flow, origin_ns });
                }
                self.recorder.handle_event(now_ns, connection, &event);
                self.send_event(connection, event);
            }
            RelayOutput::Instruction(instruction) => self.recorder.handle_instruction(instruction),
            RelayOutput::Planner(datagram) => {
                // The sender retries a datagram that an absent or stalled planner misses.
                if let Some(planner) = self.planners.get(&datagram.destination) {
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
                    let _ = requests.try_send((handle, decode(&body)));
                }
            }
            output => tracing::error!(?output, "unhandled output of the relay core"),
        }
    }

    fn send_event(&mut self, connection: ConnectionId, event: RelayEvent) {
        let Some(attachment) = self.attachments.get(&connection) else { return };
        let detachment = match &event {
            RelayEvent::Detached { reason } => Err(Status::permission_denied(reason)),
            _ => Ok(()),
        };
        let may_wait = matches!(
            event,
            RelayEvent::Accepted { .. }
                | RelayEvent::IncomingFlow(_)
                | RelayEvent::IncomingFlowRemoved { .. }
        );
        if let Err(status) = attachment.events.push_event(event).and(detachment) {
            tracing::warn!(reason = status.message(), "client detached");
            self.close_attachment(connection, status);
        } else if may_wait {
            self.unflushed_connections.insert(connection);
        } else {
            attachment.events.flush_events();
        }
    }
}
