//! The state that a client's handles and background tasks share.
//!
//! Each caller drives the [`EndpointCore`] itself under one mutex. A message therefore gets its
//! timestamp in `send`, and its age check in `receive`, with no queue between those and the caller.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::task::Poll;

use flatwire_flow::api::{ClientRequest, MAX_ACKNOWLEDGEMENT_COUNT, RequestId};
use flatwire_flow::{Delivery, EndpointConfig, EndpointCore, EndpointEvent, EndpointOutput};
use flatwire_model::{FlowId, NS_PER_US};

use flatwire_sys::clock::read_unslewed_time_ns;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::error::ConnectError;
use crate::outcome::OutcomeCollector;
use crate::references::SessionReferences;
use crate::wire::BatchSender;

/// Unread events at which `send` fails with `EventQueueFull`.
pub const EVENT_QUEUE_CAPACITY: usize = 65_536;

/// How long an application takes waiting messages before the streams get a turn to read trips.
const MAX_TURN_NS: u64 = 200 * NS_PER_US;

/// An open stream to a home relay. Dropping it makes the home's task reconnect.
pub(crate) struct Connection {
    pub requests: BatchSender<ClientRequest>,
    pub reconnect_guard: DropGuard,
}

pub(crate) struct Home {
    pub address: String,
    pub connection: Option<Connection>,
    /// Why the latest connection or attempt failed.
    pub error: Option<ConnectError>,
}

pub(crate) struct State {
    pub core: EndpointCore,
    pub homes: Vec<Home>,
    pub operations: FxHashMap<RequestId, oneshot::Sender<EndpointEvent>>,
    pub collectors: FxHashMap<(FlowId, u64), OutcomeCollector>,
    pub references: SessionReferences,
    pub events: VecDeque<EndpointEvent>,
    pub is_ready: bool,
    pub is_receiving: bool,
    /// Mirrors [`Shared::closed`], which takes a second mutex to read. An export also sets it.
    pub is_closed: bool,
    /// When the application has taken messages for [`MAX_TURN_NS`] without waiting.
    pub turn_end_ns: Option<u64>,
    /// The deliveries whose acknowledgement is still in the core.
    unflushed_delivery_count: usize,
    /// The instant at which the timer task wakes next.
    pub timer_ns: u64,
}

pub(crate) struct Shared {
    state: Mutex<State>,
    /// Wakes the callers of [`Shared::wait_until`].
    changed: Notify,
    pub timer_changed: Notify,
    pub closed: CancellationToken,
}

impl Shared {
    pub(crate) fn new(config: EndpointConfig, addresses: impl Iterator<Item = String>) -> Self {
        let state = State {
            is_receiving: config.is_receiver,
            core: EndpointCore::new(read_unslewed_time_ns(), config, rand::random()),
            homes: addresses
                .map(|address| Home { address, connection: None, error: None })
                .collect(),
            operations: FxHashMap::default(),
            collectors: FxHashMap::default(),
            references: SessionReferences::default(),
            events: VecDeque::new(),
            is_ready: false,
            is_closed: false,
            turn_end_ns: None,
            unflushed_delivery_count: 0,
            timer_ns: u64::MAX,
        };
        Self {
            state: Mutex::new(state),
            changed: Notify::new(),
            timer_changed: Notify::new(),
            closed: CancellationToken::new(),
        }
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics while it holds the client state")
    }

    /// Applies `change` at the current time, acts on the core's outputs and wakes all waiters.
    pub(crate) fn update_state<T>(&self, change: impl FnOnce(&mut State, u64) -> T) -> T {
        let result = self.drive_core(change);
        self.changed.notify_waiters();
        result
    }

    /// Calls `poll` after each change until it returns a value, or `None` once the client is closed.
    pub(crate) async fn wait_until<T>(
        &self,
        mut poll: impl FnMut(&mut State, u64) -> Option<T>,
    ) -> Option<T> {
        while !self.closed.is_cancelled() {
            let changed = self.changed.notified();
            if let Some(value) = self.drive_core(&mut poll) {
                return Some(value);
            }
            self.closed.run_until_cancelled(changed).await;
        }
        None
    }

    /// Takes a waiting message, and leaves its acknowledgement to the timer task, so that those of a
    /// burst share a request. After `Ready(None)` the caller must drive the core, and after
    /// `Pending` it must first yield to the runtime.
    pub(crate) fn poll_queued_delivery(&self) -> Poll<Option<Delivery>> {
        let mut state = self.lock_state();
        if state.is_closed
            || !state.core.has_delivery()
            || state.unflushed_delivery_count + 1 >= MAX_ACKNOWLEDGEMENT_COUNT
        {
            return Poll::Ready(None);
        }
        let now_ns = read_unslewed_time_ns();
        if *state.turn_end_ns.get_or_insert(now_ns + MAX_TURN_NS) < now_ns {
            // The turn ends here, because the caller may drop its future while it yields.
            state.turn_end_ns = None;
            return Poll::Pending;
        }
        let Some(delivery) = state.core.take_delivery(now_ns) else { return Poll::Ready(None) };
        state.unflushed_delivery_count += 1;
        if state.unflushed_delivery_count == 1 {
            self.timer_changed.notify_one();
        }
        Poll::Ready(Some(delivery))
    }

    /// Stops the background tasks. The streams end after their queued requests.
    pub(crate) fn close(&self) {
        self.closed.cancel();
        let mut state = self.lock_state();
        state.is_closed = true;
        state.core.flush_acknowledgements();
        state.flush_outputs(read_unslewed_time_ns());
        state.operations.clear();
        state.collectors.clear();
        for connection in state.homes.iter_mut().filter_map(|home| home.connection.take()) {
            connection.reconnect_guard.disarm();
        }
    }

    fn drive_core<T>(&self, change: impl FnOnce(&mut State, u64) -> T) -> T {
        let mut state = self.lock_state();
        let now_ns = read_unslewed_time_ns();
        let result = change(&mut state, now_ns);
        loop {
            state.flush_outputs(now_ns);
            while let Some(event) = state.core.poll_event() {
                state.dispatch_event(event);
                self.changed.notify_waiters();
            }
            let Some(flow) = state.references.pop_unreferenced_flow() else { break };
            state.core.release_flow(now_ns, flow);
        }
        if let Some(timeout_ns) =
            state.core.poll_timeout().filter(|&timeout_ns| timeout_ns < state.timer_ns)
        {
            state.timer_ns = timeout_ns;
            self.timer_changed.notify_one();
        }
        result
    }
}

impl State {
    /// Closes the stream to a home relay, if it is open.
    pub(crate) fn disconnect_home(&mut self, now_ns: u64, home_index: usize) {
        if self.homes[home_index].connection.take().is_some() {
            self.core.handle_disconnected(now_ns, home_index);
        }
    }

    fn flush_outputs(&mut self, now_ns: u64) {
        self.unflushed_delivery_count = 0;
        while let Some(output) = self.core.poll_output() {
            match output {
                EndpointOutput::Reconnect { home_index } => {
                    self.homes[home_index].connection = None
                }
                EndpointOutput::Request { home_index, request, priority } => {
                    let connection = self.homes[home_index].connection.as_ref();
                    if connection.is_some_and(|connection| {
                        connection.requests.send_item(request, priority).is_err()
                    }) {
                        self.disconnect_home(now_ns, home_index);
                    }
                }
            }
        }
    }

    fn dispatch_event(&mut self, event: EndpointEvent) {
        match event {
            EndpointEvent::Ready => self.is_ready = true,
            EndpointEvent::Opened { request, ref result } => {
                let info = result.clone().ok().filter(|_| self.references.is_pending_open(request));
                self.references.complete_open(request, info.as_ref().map(|info| info.flow));
                let waiter = self.operations.remove(&request);
                let is_cancelled = waiter.is_none_or(|waiter| waiter.send(event).is_err());
                if is_cancelled && let Some(info) = info {
                    self.references.remove_reference(&info.name, info.flow);
                }
            }
            EndpointEvent::Closed { request, .. } | EndpointEvent::Listed { request, .. } => {
                if let Some(waiter) = self.operations.remove(&request) {
                    let _ = waiter.send(event);
                }
            }
            EndpointEvent::Accepted { flow, sequence }
                if self.collectors.contains_key(&(flow, sequence)) => {}
            EndpointEvent::Rejected { flow, sequence, rejection } => {
                match self.collectors.remove(&(flow, sequence)) {
                    Some(collector) => collector.record_rejection(rejection),
                    None => self.events.push_back(event),
                }
            }
            EndpointEvent::Outcome { flow, sequence, leg_index, outcome } => {
                match self.collectors.remove(&(flow, sequence)) {
                    Some(collector) => {
                        let incomplete = collector.record_outcome(leg_index, outcome);
                        self.collectors
                            .extend(incomplete.map(|collector| ((flow, sequence), collector)));
                    }
                    None => self.events.push_back(event),
                }
            }
            EndpointEvent::Detached { home_index, ref reason } => {
                let home = &mut self.homes[home_index];
                home.error = Some(ConnectError::Refused {
                    address: home.address.clone(),
                    cause: reason.clone(),
                });
                self.push_state_event(event);
            }
            EndpointEvent::ReceiverFenced => {
                self.is_receiving = false;
                self.push_state_event(event);
            }
            EndpointEvent::Accepted { .. } => self.events.push_back(event),
            _ => self.push_state_event(event),
        }
    }

    /// `send` limits the events about messages. Those about state have no such source of
    /// back-pressure, so in a full queue each replaces the oldest of them.
    fn push_state_event(&mut self, event: EndpointEvent) {
        use EndpointEvent::{Accepted, Outcome, Rejected};
        let is_about_state = |event: &EndpointEvent| {
            !matches!(event, Accepted { .. } | Rejected { .. } | Outcome { .. })
        };
        if self.events.len() >= EVENT_QUEUE_CAPACITY
            && let Some(index) = self.events.iter().position(is_about_state)
        {
            self.events.remove(index);
        }
        self.events.push_back(event);
    }
}
