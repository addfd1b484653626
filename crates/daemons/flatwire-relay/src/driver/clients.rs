//! The methods of [`Driver`] that serve the clients' streams.

mod event_limit;

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use flatwire_api::wire::{
    BatchSender, BatchStream, MAX_BATCH_ITEM_COUNT, QueueError, QueueSize, create_queue,
};
use flatwire_edge::WaitLimit;
use flatwire_flow::api::{
    ClientRequest, FlowOperation, MAX_ACKNOWLEDGEMENT_COUNT, Priority, RelayEvent,
};
use flatwire_model::{EndpointId, NS_PER_MS};
use flatwire_node::{ConnectionId, HostInput};
use flatwire_pacer::Activity;
use flatwire_sys::clock::read_wall_time_ns;
use smallvec::{SmallVec, smallvec};
use tonic::Status;

use self::event_limit::{EventLimit, MAX_EVENT_QUEUE_BYTES};
use super::Driver;
use super::step::QueuedRequests;
use crate::api::access::Identity;
use crate::api::read_gate::ReadGate;

/// Most attachments of one relay.
const MAX_ATTACHMENT_COUNT: usize = 65_536;

pub(super) struct Attachment {
    identity: Identity,
    /// The name in the connection's first `Attach`.
    endpoint: Option<String>,
    endpoint_id: Option<EndpointId>,
    pub events: BatchSender<RelayEvent>,
    event_limit: EventLimit,
    gate: Arc<ReadGate>,
    /// The memory of its requests in the driver's queue.
    queued_bytes: usize,
    /// Wakes the stream's task once `queued_bytes` has fallen to the given value.
    reader: Option<(usize, Waker)>,
    /// The operations without a reply.
    operation_count: usize,
    /// Whether the client has sent its last request.
    is_half_closed: bool,
}

impl Driver {
    pub(crate) fn open_attachment(
        &mut self,
        identity: Identity,
        gate: Arc<ReadGate>,
    ) -> Result<(ConnectionId, BatchStream), Status> {
        if self.attachments.len() >= MAX_ATTACHMENT_COUNT {
            return Err(Status::resource_exhausted(format!(
                "the relay has {MAX_ATTACHMENT_COUNT} attachments"
            )));
        }
        let connection = self.next_connection;
        self.next_connection.0 += 1;
        let (events, stream) =
            create_queue(QueueSize { item_count: usize::MAX, byte_count: MAX_EVENT_QUEUE_BYTES });
        let event_limit = EventLimit::default();
        self.unpaced_client_count += usize::from(!gate.is_paced());
        let attachment = Attachment {
            identity,
            endpoint: None,
            endpoint_id: None,
            events,
            event_limit,
            gate,
            queued_bytes: 0,
            reader: None,
            operation_count: 0,
            is_half_closed: false,
        };
        self.attachments.insert(connection, attachment);
        Ok((connection, stream))
    }

    /// Counts the sources of input whose packets or work on this host follow the load.
    pub(super) fn describe_input(&self) -> HostInput {
        let is_local = |identity: &Identity| matches!(identity, Identity::UnixUser(_));
        let unpaced = self.attachments.values().filter(|attachment| !attachment.gate.is_paced());
        let local_client_count =
            unpaced.clone().filter(|client| is_local(&client.identity)).count();
        HostInput {
            paced_attachment_count: self.paced_attachments.count_attachments(),
            local_client_count,
            unpaced_client_count: unpaced.count() - local_client_count,
            local_planner_count: self.iter_local_planners().count(),
            ticks: self.tick_counts,
            pacer_spin_ns: self.pacer.handle.load().get_time_ns(Activity::Spin),
            unpadded_cause: self.unpadded_cause,
        }
    }

    /// Ends the stream of `connection` with `status`, unless it has ended.
    pub(crate) fn close_attachment(&mut self, connection: ConnectionId, status: Status) {
        let Some(attachment) = self.attachments.remove(&connection) else { return };
        attachment.events.close_stream(status);
        if let Some(endpoint) = attachment.endpoint_id {
            self.paced_attachments.remove_stream(&attachment.gate, endpoint);
        }
        attachment.reader.into_iter().for_each(|(_, waker)| waker.wake());
        self.unpaced_client_count -= usize::from(!attachment.gate.is_paced());
        if !attachment.is_half_closed {
            self.end_sessions(connection);
        }
    }

    /// Ends the sessions of `connection` now, and its stream after the reply to its last operation.
    pub(crate) fn handle_half_close(&mut self, connection: ConnectionId) {
        match self.attachments.get_mut(&connection) {
            Some(attachment) if attachment.operation_count > 0 => {
                attachment.is_half_closed = true;
                self.end_sessions(connection);
            }
            _ => self.close_attachment(connection, Status::ok("")),
        }
    }

    fn end_sessions(&mut self, connection: ConnectionId) {
        let now_ns = self.clock.now_ns();
        while let Some(batch) = self.deferred.pop_connection_batch(connection) {
            self.core.handle_client_request(now_ns, connection, ClientRequest::Acknowledge(batch));
        }
        self.recorder.handle_disconnect(connection);
        self.core.handle_client_disconnect(now_ns, connection);
    }

    /// Returns whether a client or planner uses a socket that the runtime watches.
    pub(super) fn has_unpaced_input(&self) -> bool {
        self.unpaced_client_count > 0 || self.iter_local_planners().next().is_some()
    }

    fn iter_local_planners(&self) -> impl Iterator {
        self.planners.values().filter(|(sender, identity)| {
            matches!(identity, Identity::UnixUser(_)) && !sender.is_closed()
        })
    }

    /// Waits until the queued requests of `connection` take at most `max_bytes`, or it has closed.
    pub(crate) fn poll_queued_bytes(
        &mut self,
        context: &Context<'_>,
        connection: ConnectionId,
        max_bytes: usize,
    ) -> Poll<()> {
        match self.attachments.get_mut(&connection) {
            Some(attachment) if attachment.queued_bytes > max_bytes => {
                attachment.reader = Some((max_bytes, context.waker().clone()));
                Poll::Pending
            }
            _ => Poll::Ready(()),
        }
    }

    /// Passes `queued` to the core, and lets its stream's task continue.
    pub(super) fn feed_requests(&mut self, now_ns: u64, queued: QueuedRequests) {
        let QueuedRequests { connection, requests, byte_count } = queued;
        let Some(Attachment { queued_bytes, reader, .. }) = self.attachments.get_mut(&connection)
        else {
            return;
        };
        *queued_bytes -= byte_count;
        if let Some((_, waker)) = reader.take_if(|(max_bytes, _)| queued_bytes <= max_bytes) {
            waker.wake();
        }
        if requests.len() > 1 {
            self.core.get_edge().prefetch_requests(&requests);
        }
        requests.into_iter().for_each(|request| self.feed_request(now_ns, connection, request));
    }

    /// Passes the urgent ones of `requests` to the core, and queues the others as `batch_bytes` of
    /// memory. Returns the queued bytes of `connection`, unless it has closed.
    pub(crate) fn handle_requests(
        &mut self,
        connection: ConnectionId,
        requests: Vec<ClientRequest>,
        batch_bytes: usize,
    ) -> Option<usize> {
        let now_ns = self.clock.now_ns();
        let attachment = self.attachments.get_mut(&connection)?;
        let is_operation =
            |request: &&ClientRequest| matches!(request, ClientRequest::Operation { .. });
        attachment.operation_count += requests.iter().filter(is_operation).count();
        let is_first_batch = attachment.endpoint.is_none();
        let get_wait_limit = |request: &ClientRequest| match request {
            _ if is_first_batch => WaitLimit::ZERO,
            // These have their own queue.
            ClientRequest::Acknowledge(_) => WaitLimit::ZERO,
            _ => self.core.get_edge().get_request_wait_limit(request),
        };
        let (groups, mut added_bytes) = (group_requests(requests, get_wait_limit), 0);
        // The group with the longest limit is served last, so it accounts for the batch's memory.
        let max_limit = groups.iter().map(|(limit, _)| *limit).max();
        for (limit, requests) in groups {
            if limit == WaitLimit::ZERO {
                requests
                    .into_iter()
                    .for_each(|request| self.handle_unqueued_request(now_ns, connection, request));
            } else {
                requests
                    .iter()
                    .for_each(|request| self.recorder.handle_request(now_ns, connection, request));
                let byte_count = if Some(limit) == max_limit { batch_bytes } else { 0 };
                added_bytes += byte_count;
                let queued = QueuedRequests { connection, requests, byte_count };
                self.queued_requests.push_item(now_ns, limit.to_ns(), queued);
            }
        }
        let attachment = self.attachments.get_mut(&connection)?;
        attachment.queued_bytes += added_bytes;
        Some(attachment.queued_bytes)
    }

    /// Detaches the clients whose credentials the access table no longer accepts.
    pub(crate) fn detach_revoked_clients(&mut self) {
        let revocations = self.attachments.iter().filter_map(|(&connection, attachment)| {
            let result =
                self.access.check_attachment(attachment.identity, attachment.endpoint.as_ref()?);
            Some((connection, result.err()?))
        });
        for (connection, reason) in revocations.collect::<Vec<_>>() {
            self.send_event(connection, RelayEvent::Detached { reason }, Priority::Normal);
        }
    }

    pub(super) fn feed_request(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        request: ClientRequest,
    ) {
        let Some(attachment) = self.attachments.get(&connection) else { return };
        let is_open = matches!(&request, ClientRequest::Operation { operation: FlowOperation::Put(put), .. } if put.change.get_spec().is_some());
        if (is_open
            || matches!(request, ClientRequest::Claim { .. } | ClientRequest::Subscribe { .. }))
            && let Some(endpoint) = attachment.endpoint_id
        {
            self.paced_attachments.record_flow_use(&attachment.gate, endpoint);
        }
        if is_open {
            // The endpoint may have attached in this tick.
            self.paced_attachments.update_limits(&mut self.core);
        }
        self.core.handle_client_request(now_ns, connection, request);
        self.dispatch_edge_outputs(now_ns);
    }

    pub(super) fn send_event(
        &mut self,
        connection: ConnectionId,
        mut event: RelayEvent,
        priority: Priority,
    ) {
        let Some(attachment) = self.attachments.get_mut(&connection) else { return };
        if let RelayEvent::Attached { wall_offset_ms, .. } = &mut event {
            let offset_ns = read_wall_time_ns() as i64 - self.clock.now_ns() as i64;
            *wall_offset_ms = Some(offset_ns / NS_PER_MS as i64);
        }
        if let RelayEvent::Status { flow, .. } = event
            && self.core.get_edge().is_outgoing_trip_flow(flow)
        {
            attachment.gate.mark_trip_sender();
        }
        attachment.operation_count -= usize::from(matches!(event, RelayEvent::Reply { .. }));
        let mut final_status = match &event {
            RelayEvent::Detached { reason } => Some(Status::permission_denied(reason)),
            _ => None,
        };
        let limit_bytes = attachment.event_limit.add_event(self.clock.now_ns(), &event);
        attachment.events.set_byte_limit(limit_bytes);
        // After `Closed`, the stream's task closes the attachment once it has read the last request.
        if attachment.events.queue_item(event, priority) == Err(QueueError::Full) {
            attachment.events.discard_items();
            let message = format!("unread events exceed {limit_bytes} bytes");
            final_status = Some(Status::resource_exhausted(message));
        }
        if let Some(status) = final_status {
            tracing::warn!(reason = status.message(), "client detached");
            self.close_attachment(connection, status);
        } else if attachment.is_half_closed && attachment.operation_count == 0 {
            self.close_attachment(connection, Status::ok(""));
        } else if matches!(priority, Priority::Urgent | Priority::Bulk) {
            attachment.events.flush_items();
        } else {
            self.flushes.push_connection(connection, priority);
        }
    }

    fn handle_unqueued_request(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        request: ClientRequest,
    ) {
        let Some(attachment) = self.attachments.get_mut(&connection) else { return };
        if let ClientRequest::Attach { endpoint, .. } = &request {
            if let Err(reason) = self.access.check_attachment(attachment.identity, endpoint) {
                return self.send_event(
                    connection,
                    RelayEvent::Detached { reason },
                    Priority::Normal,
                );
            }
            if attachment.endpoint.is_none() {
                attachment.endpoint = Some(endpoint.clone());
                attachment.endpoint_id = self.core.get_network().find_endpoint(endpoint);
                if let Some(endpoint) = attachment.endpoint_id {
                    self.paced_attachments.add_stream(&attachment.gate, endpoint);
                }
            }
        }
        self.recorder.handle_request(now_ns, connection, &request);
        match request {
            // The core refuses a longer batch.
            ClientRequest::Acknowledge(batch) if batch.len() <= MAX_ACKNOWLEDGEMENT_COUNT => {
                while self.deferred.is_full() && self.feed_acknowledgements(now_ns) {}
                self.deferred.push_batch(connection, batch);
            }
            request => self.feed_request(now_ns, connection, request),
        }
    }
}

/// Divides `requests` by wait limit, and keeps the order within each group.
fn group_requests(
    requests: Vec<ClientRequest>,
    get_wait_limit: impl Fn(&ClientRequest) -> WaitLimit,
) -> SmallVec<[(WaitLimit, Vec<ClientRequest>); 2]> {
    // In a loop of their own, the cache misses of these lookups overlap.
    let limits =
        SmallVec::<[_; MAX_BATCH_ITEM_COUNT]>::from_iter(requests.iter().map(get_wait_limit));
    if let [first, others @ ..] = &limits[..]
        && others.iter().all(|limit| limit == first)
    {
        return smallvec![(*first, requests)];
    }
    let mut groups: Vec<(_, Vec<_>)> = Vec::new();
    for (&limit, request) in limits.iter().zip(requests) {
        let (_, group) = match groups.iter().position(|(group_limit, _)| *group_limit == limit) {
            Some(index) => &mut groups[index],
            None => {
                let count = limits.iter().filter(|&&other| other == limit).count();
                groups.push_mut((limit, Vec::with_capacity(count)))
            }
        };
        group.push(request);
    }
    groups.into()
}
