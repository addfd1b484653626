//! The relay core and the destinations of its outputs.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use flatwire_control::messages::decode;
use flatwire_control::{ReplyHandle, RequestError};
use flatwire_flow::api::{ClientRequest, Message, RelayEvent};
use flatwire_model::{ControlDatagram, NS_PER_MS, Network, NodeId, PortIndex};
use flatwire_node::{
    ConnectionId, Query, QueryId, QueryReply, RelayCore, RelayOutput, RelayStatus,
};
use flatwire_pacer::RelayClock;
use flatwire_proto::{ForwarderEvent, LinkState};
use tokio::sync::{Notify, mpsc, oneshot};
use tonic::Status;

use crate::api::access::{AccessTable, Identity};
use crate::api::event_queue::EventQueue;
use crate::deferred::{DeferredQueue, DeferredWork};
use crate::event_log::Recorder;
use crate::management::peer::PeerRequest;
use crate::operations::UpdateState;
use crate::pacer::Pacer;

/// Most attachments of one relay.
const MAX_ATTACHMENT_COUNT: usize = 65_536;
/// Most management queries that wait for an answer from the overlay.
const MAX_QUERY_COUNT: usize = 8_192;
/// Most pacer events between two turns of the other tasks.
const MAX_STEP_EVENT_COUNT: usize = 256;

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
    attachments: HashMap<ConnectionId, Attachment>,
    next_connection: ConnectionId,
    deferred: DeferredQueue,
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
            attachments: HashMap::new(),
            next_connection: ConnectionId(0),
            deferred: DeferredQueue::default(),
            queries: HashMap::new(),
        }
    }

    /// Feeds pacer events and timers to the core, and delivers its outputs. Returns the time until
    /// the next step is due.
    pub fn step_core(&mut self) -> Duration {
        // After a stall, waiting receipts and replies must precede the timeouts that they cancel.
        let is_drained = self.drain_pacer_events();
        let now_ns = self.clock.now_ns();
        self.run_deferred_work(now_ns, if is_drained { MAX_STEP_EVENT_COUNT } else { 0 });
        let is_overdue = self
            .core
            .poll_timeout()
            .is_some_and(|timeout_ns| now_ns.saturating_sub(timeout_ns) > 100 * NS_PER_MS);
        if is_drained || is_overdue {
            self.core.handle_timeout(now_ns);
        }
        while let Some(output) = self.core.poll_output(self.clock.now_ns()) {
            self.dispatch_output(output);
        }
        if !is_drained || !self.deferred.is_empty() {
            self.pacer.flush_backlog();
            return Duration::ZERO;
        }
        let retry_ns = if self.pacer.flush_backlog() { u64::MAX } else { now_ns + NS_PER_MS / 4 };
        let next_ns = self.core.poll_timeout().unwrap_or(u64::MAX).min(retry_ns);
        Duration::from_nanos(next_ns.saturating_sub(self.clock.now_ns()))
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
            self.run_deferred_work(self.clock.now_ns(), usize::MAX);
            self.recorder.handle_disconnect(connection);
            self.core.handle_client_disconnect(self.clock.now_ns(), connection);
        }
    }

    /// Passes `requests` to the core. Returns whether `connection` is still open.
    pub fn handle_requests(
        &mut self,
        connection: ConnectionId,
        requests: Vec<ClientRequest>,
    ) -> bool {
        let Some(attachment) = self.attachments.get_mut(&connection) else { return false };
        let now_ns = self.clock.now_ns();
        for request in requests {
            if let ClientRequest::Attach { endpoint, .. } = &request {
                if let Err(reason) = self.access.check_attachment(attachment.identity, endpoint) {
                    self.send_event(connection, RelayEvent::Detached { reason });
                    return false;
                }
                attachment.endpoint.get_or_insert_with(|| endpoint.clone());
            }
            self.recorder.handle_request(now_ns, connection, &request);
            match request {
                ClientRequest::Acknowledge(acknowledgements) => {
                    let work = DeferredWork::Acknowledge { connection, acknowledgements };
                    self.deferred.push_work(now_ns, work);
                }
                request => self.core.handle_client_request(now_ns, connection, request),
            }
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

    /// Does the overdue work, and other work up to `max_item_count`.
    fn run_deferred_work(&mut self, now_ns: u64, max_item_count: usize) {
        let mut item_count = 0;
        while (item_count < max_item_count || self.deferred.is_overdue(now_ns))
            && let Some((time_ns, work)) = self.deferred.pop_work()
        {
            item_count += work.count_items();
            match work {
                DeferredWork::Acknowledge { connection, acknowledgements } => {
                    let request = ClientRequest::Acknowledge(acknowledgements);
                    self.core.handle_client_request(now_ns, connection, request);
                }
                DeferredWork::RecordDelivery { flow, origin_ns } => {
                    self.recorder.record_delivery(time_ns, flow, origin_ns)
                }
            }
        }
    }

    /// Returns whether the event ring is empty.
    fn drain_pacer_events(&mut self) -> bool {
        for _ in 0..MAX_STEP_EVENT_COUNT {
            let Some(event) = self.pacer.handle.poll_event() else { return true };
            if let ForwarderEvent::LinkState { port, state } = event {
                self.log_link_state(port, state);
            }
            self.core.handle_forwarder_event(self.clock.now_ns(), event);
        }
        false
    }

    fn log_link_state(&self, port: PortIndex, state: LinkState) {
        let network = self.core.get_network();
        let direction = network.get_relay(self.core.get_relay_id()).ports[port.to_index()];
        tracing::info!(link = network.format_direction(direction), ?state, "link state changed");
    }

    fn dispatch_output(&mut self, output: RelayOutput) {
        match output {
            RelayOutput::Forwarder(command) => self.pacer.send_command(command),
            RelayOutput::Client { connection, event } => {
                let now_ns = self.clock.now_ns();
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
        if let Err(status) = attachment.events.push_event(event).and(detachment) {
            tracing::warn!(reason = status.message(), "client detached");
            self.close_attachment(connection, status);
        }
    }
}
