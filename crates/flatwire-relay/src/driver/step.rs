//! One step of the event loop: every waiting trip, then a time slice of each other kind of work.
//!
//! The API's tasks run between two steps, so a trip waits for at most one step in each direction.

use std::time::Duration;

use flatwire_flow::PREFETCH_BATCH_SIZE;
use flatwire_flow::api::ClientRequest;
use flatwire_model::{InboundRecord, NS_PER_MS, NS_PER_US, PortIndex};
use flatwire_node::ConnectionId;
use flatwire_proto::{ForwarderEvent, LinkState};
use tokio::sync::OwnedSemaphorePermit;

use super::Driver;
use super::deferred::{DeferredWork, MAX_DELAY_NS};

const SLICE_NS: u64 = 200 * NS_PER_US;
/// Most pacer events that one step reads.
const MAX_STEP_EVENT_COUNT: usize = 4_096;
/// The queue length at which further events stay in the pacer's ring.
const MAX_QUEUED_ITEM_COUNT: usize = 32_768;
/// How long a timer waits for queued control records, which may cancel it.
const MAX_TIMER_DELAY_NS: u64 = 100 * NS_PER_MS;
/// The interval at which commands are offered to a full ring.
const RING_RETRY_INTERVAL_NS: u64 = 250 * NS_PER_US;

/// Least time between two writes of events that no message waits for. A write and the wake-up that
/// it causes cost more than ten messages.
const FLUSH_INTERVAL_NS: u64 = 4 * NS_PER_MS;

/// Requests of one connection that wait for a step.
pub(super) struct QueuedRequests {
    pub connection: ConnectionId,
    pub requests: Vec<ClientRequest>,
    /// Limits how far the connection's task reads ahead.
    pub _permit: OwnedSemaphorePermit,
}

impl Driver {
    /// Feeds waiting input and timers to the core, and delivers its outputs. Returns the time until
    /// the next step is due.
    pub fn step_core(&mut self) -> Duration {
        let is_ring_empty = self.read_pacer_events();
        let has_messages =
            self.run_slice(Self::feed_queued_requests) | self.run_slice(Self::feed_message_records);
        let has_deferred = self.run_slice(|driver, now_ns| {
            (!has_messages || driver.deferred.is_overdue(now_ns))
                && driver.run_deferred_work(now_ns)
        });
        let has_input = self.run_slice(Self::feed_control_record) || !is_ring_empty;
        // After a stall, waiting replies must precede the timeouts that they cancel.
        self.run_timers(if has_input { MAX_TIMER_DELAY_NS } else { 0 }, has_messages);
        let has_outputs = self.run_slice(Self::dispatch_next_output);
        let retry_ns = if self.pacer.flush_backlog() { u64::MAX } else { RING_RETRY_INTERVAL_NS };
        let flush_ns = self.flush_connections();
        if has_messages || has_deferred || has_input || has_outputs {
            return Duration::ZERO;
        }
        let timeout_ns = self.core.poll_timeout().unwrap_or(u64::MAX).min(flush_ns);
        Duration::from_nanos(timeout_ns.saturating_sub(self.clock.now_ns()).min(retry_ns))
    }

    /// Does the oldest deferred work. Returns whether there was any.
    pub(super) fn run_deferred_work(&mut self, now_ns: u64) -> bool {
        match self.deferred.pop_work() {
            Some((_, DeferredWork::Acknowledge { connection, acknowledgements })) => {
                self.feed_request(now_ns, connection, ClientRequest::Acknowledge(acknowledgements))
            }
            Some((time_ns, DeferredWork::RecordDelivery { flow, origin_ns })) => {
                self.recorder.record_delivery(time_ns, flow, origin_ns)
            }
            None => return false,
        }
        true
    }

    /// Repeats `run_item` until it finds no work or [`SLICE_NS`] has passed. Returns whether work
    /// may remain.
    fn run_slice(&mut self, run_item: impl Fn(&mut Self, u64) -> bool) -> bool {
        let mut now_ns = self.clock.now_ns();
        let end_ns = now_ns + SLICE_NS;
        while now_ns < end_ns && run_item(self, now_ns) {
            now_ns = self.clock.now_ns();
        }
        now_ns >= end_ns
    }

    /// Passes trips and link events to the core, and queues the other records. Returns whether the
    /// event ring is empty.
    fn read_pacer_events(&mut self) -> bool {
        let queued_count = self.message_records.len() + self.control_records.len();
        for _ in 0..MAX_QUEUED_ITEM_COUNT.saturating_sub(queued_count).min(MAX_STEP_EVENT_COUNT) {
            match self.pacer.handle.poll_event() {
                Some(ForwarderEvent::Record(record @ InboundRecord::Control { .. })) => {
                    self.control_records.push_back(record)
                }
                Some(ForwarderEvent::Record(InboundRecord::Guaranteed { origin_ns, body }))
                    if !self.core.get_edge().is_trip_record(&body) =>
                {
                    self.message_records.push_back((origin_ns, body))
                }
                Some(event) => {
                    if let ForwarderEvent::LinkState { port, state } = event {
                        self.log_link_state(port, state);
                    }
                    self.feed_event(self.clock.now_ns(), event);
                }
                None => return true,
            }
        }
        false
    }

    fn feed_queued_requests(&mut self, now_ns: u64) -> bool {
        let Some(QueuedRequests { connection, requests, .. }) = self.queued_requests.pop_front()
        else {
            return false;
        };
        self.core.get_edge().prefetch_requests(connection, &requests);
        requests.into_iter().for_each(|request| self.feed_request(now_ns, connection, request));
        true
    }

    fn feed_message_records(&mut self, now_ns: u64) -> bool {
        let mut records = std::mem::take(&mut self.message_records);
        let count = records.len().min(PREFETCH_BATCH_SIZE);
        self.core.get_edge().prefetch_records(records.range(..count).map(|(_, body)| &body[..]));
        for (origin_ns, body) in records.drain(..count) {
            self.feed_event(
                now_ns,
                ForwarderEvent::Record(InboundRecord::Guaranteed { origin_ns, body }),
            );
        }
        self.message_records = records;
        count > 0
    }

    fn feed_control_record(&mut self, now_ns: u64) -> bool {
        let record = self.control_records.pop_front();
        record.map(|record| self.feed_event(now_ns, ForwarderEvent::Record(record))).is_some()
    }

    fn feed_event(&mut self, now_ns: u64, event: ForwarderEvent) {
        self.core.handle_forwarder_event(now_ns, event);
        self.dispatch_edge_outputs(now_ns);
    }

    /// Runs the control layer's timers once they have been due for `min_delay_ns`, and the edge's
    /// except at the start of a burst.
    fn run_timers(&mut self, min_delay_ns: u64, has_messages: bool) {
        let now_ns = self.clock.now_ns();
        self.burst_start_ns = has_messages.then(|| self.burst_start_ns.unwrap_or(now_ns));
        let timeout_ns = self.core.poll_timeout().unwrap_or(u64::MAX);
        if timeout_ns.saturating_add(min_delay_ns) <= now_ns {
            self.core.handle_control_timeout(now_ns);
        }
        if self.burst_start_ns.is_none_or(|start_ns| start_ns + MAX_DELAY_NS <= now_ns) {
            self.core.handle_edge_timeout(now_ns);
        }
    }

    /// Flushes the waiting events if that is due. Returns the time of the next flush.
    fn flush_connections(&mut self) -> u64 {
        if self.unflushed_connections.is_empty() {
            return u64::MAX;
        }
        let now_ns = self.clock.now_ns();
        if now_ns < self.next_flush_ns {
            return self.next_flush_ns;
        }
        self.next_flush_ns = now_ns + FLUSH_INTERVAL_NS;
        let connections = self.unflushed_connections.drain();
        connections
            .filter_map(|id| self.attachments.get(&id))
            .for_each(|attachment| attachment.events.flush_events());
        u64::MAX
    }

    fn dispatch_next_output(&mut self, now_ns: u64) -> bool {
        self.core.poll_output(now_ns).map(|output| self.dispatch_output(now_ns, output)).is_some()
    }

    fn log_link_state(&self, port: PortIndex, state: LinkState) {
        let network = self.core.get_network();
        let direction = network.get_relay(self.core.get_relay_id()).ports[port.to_index()];
        tracing::info!(link = network.format_direction(direction), ?state, "link state changed");
    }
}
