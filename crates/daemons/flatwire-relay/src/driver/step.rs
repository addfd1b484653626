//! One step of the event loop: every waiting trip, then a time slice of each other kind of work.
//!
//! The API's tasks run between two steps, so a trip waits for at most one step in each direction.

use flatwire_edge::WaitLimit;
use flatwire_flow::api::ClientRequest;
use flatwire_flow::prefetch_value;
use flatwire_model::timing::{MAX_BOUND_NS, MIN_TICK_NS};
use flatwire_model::{InboundRecord, NS_PER_MS, NS_PER_US, PortIndex};
use flatwire_node::ConnectionId;
use flatwire_proto::{ForwarderEvent, LinkState};

use super::Driver;
use super::deferred_round::DeferredRound;

pub(super) const SLICE_NS: u64 = 200 * NS_PER_US;
/// The slice of each kind of work other than messages during a burst.
const BURST_SLICE_NS: u64 = 40 * NS_PER_US;
/// A burst ends when no step has left messages waiting for this long.
const BURST_GAP_NS: u64 = 3 * NS_PER_MS;
/// How long acknowledgements, deferrable events and the edge's timers wait for the end of a burst.
/// It is small against the 1 s in which an outcome is due.
const MAX_BURST_NS: u64 = 40 * NS_PER_MS;
/// How many events ahead of the current one the pacer's ring is prefetched.
const RING_PREFETCH_COUNT: usize = 8;
/// Most pacer events that one step reads.
const MAX_STEP_EVENT_COUNT: usize = 4_096;
/// The queue lengths at which further events stay in the pacer's ring. The first exceeds the records
/// that a `speed_percent` of 100 admits within the largest bound.
const MAX_MESSAGE_RECORD_COUNT: usize = 1 << 20;
const MAX_CONTROL_RECORD_COUNT: usize = 32_768;
/// How long a timer waits for queued control records, which may cancel it.
pub(super) const MAX_TIMER_DELAY_NS: u64 = 100 * NS_PER_MS;
/// Most streams that one step has written, apart from those with urgent events.
const MAX_STEP_FLUSH_COUNT: usize = 16;

/// Requests of one connection that wait for a step.
pub(super) struct QueuedRequests {
    pub connection: ConnectionId,
    pub requests: Vec<ClientRequest>,
    /// What they count toward the limit on how far the connection's task reads ahead.
    pub byte_count: usize,
}

impl Driver {
    /// Returns whether a step at `now_ns` could find work.
    pub(super) fn is_step_due(&mut self, now_ns: u64) -> bool {
        let mut has_events = false;
        self.pacer.handle.consume_events(|events| {
            has_events = !events.is_empty();
            0
        });
        has_events || self.due_ns <= now_ns
    }

    /// The step of a padded tick: it leaves all work other than messages to a round of deferred work.
    /// Returns whether messages may remain.
    pub(super) fn step_messages(&mut self, now_ns: u64) -> bool {
        if !self.is_step_due(now_ns) {
            return false;
        }
        self.due_ns = 0;
        let has_messages = !self.read_pacer_events()
            | (self.unpaced_client_count > 0 && self.read_scheduler.start_step())
            | (self.has_queued_message()
                && self.run_slice(SLICE_NS, |driver, now_ns| {
                    driver.has_queued_message() && driver.feed_queued_requests(now_ns)
                }))
            | (self.message_records.estimate_record_count() > 0
                && self.run_slice(SLICE_NS, Self::feed_message_records));
        self.pacer.flush_backlog();
        self.pacer.feed_records();
        has_messages | (self.flush_connections(true) == 0)
    }

    /// Feeds waiting input and timers to the core, and delivers its outputs. Returns the time at
    /// which the next step is due.
    pub(super) fn step_core(&mut self) -> u64 {
        let is_ring_empty = self.read_pacer_events();
        let has_messages = self.read_scheduler.start_step()
            | self.run_slice(SLICE_NS, Self::feed_queued_requests)
            | self.run_slice(SLICE_NS, Self::feed_message_records);
        let resume_ns = self.track_burst(has_messages);
        let slice_ns = if resume_ns.is_some() { BURST_SLICE_NS } else { SLICE_NS };
        let has_acknowledgements =
            resume_ns.is_none() && self.run_slice(slice_ns, Self::feed_acknowledgements);
        let has_input = self.run_slice(slice_ns, Self::feed_control_record) || !is_ring_empty;
        // After a stall, waiting replies must precede the timeouts that they cancel.
        self.run_control_timers(if has_input { MAX_TIMER_DELAY_NS } else { 0 });
        if resume_ns.is_none() {
            self.core.handle_edge_timeout(self.clock.now_ns());
        }
        let has_outputs = self.run_slice(slice_ns, Self::dispatch_next_output);
        let due_ns = self.finish_step(resume_ns);
        let has_backlog = has_messages || has_acknowledgements || has_input || has_outputs;
        self.due_ns = if has_backlog { 0 } else { due_ns.min(self.run_bulk_slice()) };
        if !has_backlog {
            self.round = DeferredRound::default();
        }
        self.due_ns
    }

    /// Passes on the records and events that are due, and returns the next timeout. `resume_ns` is
    /// the end of a burst.
    pub(super) fn finish_step(&mut self, resume_ns: Option<u64>) -> u64 {
        self.pacer.flush_backlog();
        let feed_ns = self.pacer.feed_records();
        let flush_ns = self.flush_connections(resume_ns.is_some());
        let awaits_pacer = self.pacer.has_backlog() || self.queued_requests.count_items() > 0;
        let retry_ns = awaits_pacer.then(|| self.clock.now_ns() + MIN_TICK_NS);
        let edge_ns = resume_ns.or_else(|| self.core.get_edge().poll_timeout());
        let timeouts = [edge_ns, feed_ns, retry_ns, self.core.poll_control_timeout()];
        timeouts.into_iter().flatten().fold(flush_ns, u64::min)
    }

    /// Returns whether the next queued request is a message. Operations have the longest wait limit.
    fn has_queued_message(&self) -> bool {
        self.queued_requests
            .peek_wait_limit_ns()
            .is_some_and(|limit_ns| limit_ns < WaitLimit::MAX.to_ns())
    }

    /// Passes one batch of acknowledgements to the core. Returns whether there was any.
    pub(super) fn feed_acknowledgements(&mut self, now_ns: u64) -> bool {
        let Some((connection, batch)) = self.deferred.pop_batch() else { return false };
        self.feed_request(now_ns, connection, ClientRequest::Acknowledge(batch));
        true
    }

    /// During a burst, returns the time at which the work that yields to it resumes.
    fn track_burst(&mut self, has_messages: bool) -> Option<u64> {
        let now_ns = self.clock.now_ns();
        if has_messages {
            let start_ns = if now_ns < self.burst_ns.end { self.burst_ns.start } else { now_ns };
            self.burst_ns = start_ns..u64::MAX;
        } else {
            self.burst_ns.end = self.burst_ns.end.min(now_ns + BURST_GAP_NS);
        }
        Some(self.burst_ns.end.min(self.burst_ns.start + MAX_BURST_NS))
            .filter(|&end_ns| now_ns < end_ns)
    }

    /// Repeats `run_item` until it finds no work or `slice_ns` has passed. Returns whether work
    /// may remain.
    fn run_slice(&mut self, slice_ns: u64, run_item: impl Fn(&mut Self, u64) -> bool) -> bool {
        let mut now_ns = self.clock.now_ns();
        let end_ns = now_ns + slice_ns;
        while now_ns < end_ns && run_item(self, now_ns) {
            now_ns = self.clock.now_ns();
        }
        now_ns >= end_ns
    }

    /// Passes trips and link events to the core, and queues the other records. Returns whether the
    /// event ring is empty.
    fn read_pacer_events(&mut self) -> bool {
        let mut free_count = MAX_STEP_EVENT_COUNT
            .min(
                MAX_MESSAGE_RECORD_COUNT
                    .saturating_sub(self.message_records.estimate_record_count()),
            )
            .min(MAX_CONTROL_RECORD_COUNT.saturating_sub(self.control_records.len()));
        while free_count > 0 {
            let (record_count, has_other_event) = self.queue_message_records(free_count);
            free_count -= record_count;
            if has_other_event && let Some(event) = self.pacer.handle.poll_event() {
                free_count -= 1;
                self.handle_pacer_event(event);
            } else if record_count == 0 {
                return true;
            }
        }
        false
    }

    /// Moves up to `max_count` guaranteed records other than trips from the front of the ring to
    /// their queue. Returns their number, and whether an event of another kind stopped that.
    fn queue_message_records(&mut self, max_count: usize) -> (usize, bool) {
        let mut has_other_event = false;
        let record_count = self.pacer.handle.consume_events(|events| {
            let events = &events[..events.len().min(max_count)];
            for (index, event) in events.iter().enumerate() {
                events.get(index + RING_PREFETCH_COUNT).into_iter().for_each(prefetch_value);
                if let ForwarderEvent::Record(InboundRecord::Guaranteed {
                    origin_ns,
                    age_excess,
                    body,
                }) = event
                    && let limit = self.core.get_edge().get_record_wait_limit(body)
                    && limit != WaitLimit::ZERO
                {
                    self.message_records.push_record(*origin_ns, *age_excess, limit, body);
                } else {
                    has_other_event = true;
                    return index;
                }
            }
            events.len()
        });
        (record_count, has_other_event)
    }

    fn handle_pacer_event(&mut self, event: ForwarderEvent) {
        if let ForwarderEvent::ClockPause(pause) = event {
            self.message_records.add_pause(pause.length_ns);
        }
        match event {
            ForwarderEvent::Record(record @ InboundRecord::Control { .. }) => {
                return self.control_records.push_back(record);
            }
            ForwarderEvent::LinkState { port, state } => self.log_link_state(port, state),
            ForwarderEvent::ClockPause(pause) if pause.length_ns >= MAX_BOUND_NS => {
                tracing::warn!("the clock stood still for an unknown time; waiting messages fail");
            }
            ForwarderEvent::ClockPause(pause) if pause.length_ns >= flatwire_model::NS_PER_MS => {
                tracing::warn!(
                    pause.length_ns,
                    "the clock stood still, as in a paused virtual machine, or all links got faster"
                );
            }
            _ => {}
        }
        self.feed_event(self.clock.now_ns(), event);
    }

    pub(super) fn feed_queued_requests(&mut self, now_ns: u64) -> bool {
        // A trip can overtake a request, but not a record that waits for the pacer.
        let next = if self.pacer.has_backlog() { None } else { self.queued_requests.pop_item() };
        next.map(|queued| self.feed_requests(now_ns, queued)).is_some()
    }

    fn feed_message_records(&mut self, now_ns: u64) -> bool {
        let Some(batch) = self.message_records.pop_batch() else { return false };
        self.core.get_edge().prefetch_records(batch.iter_records().map(|(.., body)| body));
        for (origin_ns, age_excess, body) in batch.iter_records() {
            self.core.handle_message_record(now_ns, origin_ns, age_excess, body);
            self.dispatch_edge_outputs(now_ns);
        }
        self.message_records.recycle_batch(batch);
        true
    }

    pub(super) fn feed_control_record(&mut self, now_ns: u64) -> bool {
        let record = self.control_records.pop_front();
        record.map(|record| self.feed_event(now_ns, ForwarderEvent::Record(record))).is_some()
    }

    fn feed_event(&mut self, now_ns: u64, event: ForwarderEvent) {
        self.core.handle_forwarder_event(now_ns, event);
        self.dispatch_edge_outputs(now_ns);
    }

    /// Runs the control layer's timers once they have been due for `min_delay_ns`.
    pub(super) fn run_control_timers(&mut self, min_delay_ns: u64) {
        let now_ns = self.clock.now_ns();
        let timeout_ns = self.core.poll_control_timeout().unwrap_or(u64::MAX);
        if timeout_ns.saturating_add(min_delay_ns) <= now_ns {
            self.core.handle_control_timeout(now_ns);
        }
    }

    /// Flushes some of the connections that are due. Returns the time of the next flush.
    fn flush_connections(&mut self, is_burst: bool) -> u64 {
        let now_ns = self.clock.now_ns();
        std::iter::from_fn(|| self.flushes.pop_connection(now_ns, is_burst))
            .take(MAX_STEP_FLUSH_COUNT)
            .filter_map(|connection| self.attachments.get(&connection))
            .for_each(|attachment| attachment.events.flush_items());
        self.flushes.poll_timeout(is_burst).unwrap_or(u64::MAX)
    }

    pub(super) fn dispatch_next_output(&mut self, now_ns: u64) -> bool {
        self.core.poll_output(now_ns).map(|output| self.dispatch_output(now_ns, output)).is_some()
    }

    fn log_link_state(&self, port: PortIndex, state: LinkState) {
        let network = self.core.get_network();
        let direction = network.get_relay(self.core.get_relay_id()).ports[port.to_index()];
        tracing::info!(link = network.format_direction(direction), ?state, "link state changed");
    }
}
