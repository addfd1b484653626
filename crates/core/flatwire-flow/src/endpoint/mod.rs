//! The client library's logic for one or two home relays.

mod abandoned_puts;
mod acknowledger;
mod driver;
mod event;
mod expiry_queue;
mod home;
mod inbox;
mod lease;
mod operation;
mod outcome;
mod outcome_reports;
mod pause_history;
mod rank;
mod receiver;
mod sender;
mod session;
mod snapshot;
mod snapshot_mapping;

use std::sync::Arc;

use bytes::Bytes;
pub use event::*;
use flatwire_model::timing::EGRESS_ALLOWANCE_NS;
use flatwire_model::{FlowChange, FlowHealth, FlowId, FlowPut, FlowSpec, FlowState};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::driver::Startup;
use self::home::Context;
use self::operation::Operations;
use self::rank::RankClock;
use self::receiver::Receiver;
use self::sender::Sender;
pub use self::snapshot::SessionSnapshot;
use crate::api::{ClientRequest, FlowInfo, FlowOperation, Rejection, RequestId, SessionKind};
use crate::probe::CircuitReport;

/// One start of an application. After a batch of inputs, drain `poll_output` and `poll_event`.
#[derive(Debug)]
pub struct EndpointCore {
    config: EndpointConfig,
    context: Context,
    startup: Startup,
    operations: Operations,
    sender: Sender,
    receiver: Option<Receiver>,
    rank_clock: RankClock,
    rng: ChaCha8Rng,
}

impl EndpointCore {
    /// Creates a core whose homes are still connecting. `seed` must differ on each start.
    pub fn new(now_ns: u64, config: EndpointConfig, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        let rank_clock = RankClock { start_ns: now_ns, start_unix_ms: config.start_unix_ms };
        let kind = match config.session_kind {
            SessionKind::Ordinary => SessionKind::Protected,
            kind => kind,
        };
        let create_receiver =
            || Receiver::new(now_ns, rank_clock.create_rank(now_ns, rng.next_u64(), kind));
        let mut context = Context::new(config.home_count, config.is_receiver);
        context.is_gateway = config.is_gateway;
        Self {
            context,
            startup: Startup::AwaitingFirstHome,
            operations: Operations::default(),
            sender: Sender::default(),
            receiver: config.is_receiver.then(create_receiver),
            config,
            rank_clock,
            rng,
        }
    }

    /// Opens a flow, idempotently, and starts a sender session on it.
    pub fn open_flow(&mut self, now_ns: u64, name: String, spec: FlowSpec<String>) -> RequestId {
        self.submit_put(now_ns, name, FlowChange::Open(spec), true)
    }

    /// Opens a flow without starting a sender session, so a running sender is not fenced.
    pub fn reserve_flow(&mut self, now_ns: u64, name: String, spec: FlowSpec<String>) -> RequestId {
        self.submit_put(now_ns, name, FlowChange::Open(spec), false)
    }

    /// Like `open_flow`, but a flow of `name` with another specification closes in the commit that admits
    /// the new one. After a refusal, it stays open.
    pub fn replace_flow(&mut self, now_ns: u64, name: String, spec: FlowSpec<String>) -> RequestId {
        self.submit_put(now_ns, name, FlowChange::Replace(spec), true)
    }

    fn submit_put(
        &mut self,
        now_ns: u64,
        name: String,
        change: FlowChange<String>,
        starts_session: bool,
    ) -> RequestId {
        self.operations.abandon_cancelled_operations(&mut self.context, &name);
        self.finish_closes(now_ns);
        let closed_flow =
            self.sender.find_flow(&name).filter(|_| !matches!(change, FlowChange::Open(_)));
        let (expected, request_id) = (Default::default(), Some(self.rng.next_u64()));
        let put = FlowPut { name, change, expected, request_id, is_sole_home: false };
        let request = self.submit_operation(now_ns, FlowOperation::Put(put), starts_session);
        if let Some(flow) = closed_flow {
            self.sender.start_close(request, flow);
        }
        self.release_closes(now_ns);
        self.finish_closes(now_ns);
        request
    }

    /// Starts a sender session on a flow that is already open. Needs no planner.
    pub fn attach_flow(&mut self, now_ns: u64, name: String) -> RequestId {
        let request =
            self.submit_operation(now_ns, FlowOperation::Find { name: name.clone() }, true);
        self.sender.record_attach(request, &name);
        request
    }

    /// Ends the sender session. The flow stays open, and outstanding messages get their outcomes.
    pub fn release_flow(&mut self, _now_ns: u64, flow: FlowId) {
        self.sender.release_handle(&mut self.context, flow);
    }

    /// Reports that nobody awaits `request`. It starts no sender session, unless it has started one,
    /// and the next open or close of its name ends it as `Pending`.
    pub fn cancel_operation(&mut self, request: RequestId) {
        self.operations.cancel_operation(request);
    }

    /// Closes a flow and frees its reservation. Its sender session ends once the flow is closed.
    pub fn close_flow(&mut self, now_ns: u64, name: String) -> RequestId {
        let flow = self.sender.find_flow(&name);
        self.submit_put(now_ns, name, FlowChange::Close(flow), false)
    }

    /// Keeps the later messages on any flow `name` from all but `destinations`. The outcome at another
    /// destination is `not_delivered`.
    pub fn restrict_destinations(&mut self, name: String, destinations: Vec<String>) {
        self.sender.outcomes.allowed_destinations.insert(name, destinations);
    }

    /// Lists the endpoint's outgoing flows.
    pub fn list_flows(&mut self, now_ns: u64) -> RequestId {
        self.submit_operation(
            now_ns,
            FlowOperation::List { after: None, has_other_home: false },
            false,
        )
    }

    /// Sends a message whose age is zero at `now_ns`, and returns its sequence number. No event
    /// follows an error.
    pub fn send(&mut self, now_ns: u64, flow: FlowId, payload: Bytes) -> Result<u64, Rejection> {
        self.send_aged(now_ns, now_ns, flow, payload)
    }

    /// Like `send`, for a message whose age was zero at `origin_ns`.
    pub fn send_aged(
        &mut self,
        now_ns: u64,
        origin_ns: u64,
        flow: FlowId,
        payload: Bytes,
    ) -> Result<u64, Rejection> {
        self.sender.send(&mut self.context, now_ns, origin_ns, flow, payload)
    }

    /// Notifies the home relays of a trip from `origin_ns` that was not sent. Other classes are ignored.
    pub fn report_rejection(
        &mut self,
        flow: FlowId,
        origin_ns: u64,
        payload: &Bytes,
        rejection: Rejection,
    ) {
        self.sender.report_rejection(&mut self.context, flow, origin_ns, payload, rejection);
    }

    /// Sends `report` to the attached home relays.
    pub fn report_circuit(&mut self, now_ns: u64, report: &CircuitReport) {
        for (home_index, offset) in self.context.iter_attached() {
            let (sent_ns, report) = (offset.to_earliest_relay_ns(now_ns), Box::new(report.clone()));
            self.context.send_request(home_index, ClientRequest::ReportCircuit { sent_ns, report });
        }
    }

    /// Makes the following `send` on `flow` faster, and returns what a later pass should prefetch.
    pub fn prefetch_session(&self, flow: FlowId) -> Option<&Arc<FlowInfo>> {
        self.sender.prefetch_session(flow)
    }

    /// Returns the earliest time at which the flow's traffic contract allows another message.
    pub fn get_next_send_ns(&self, flow: FlowId) -> Option<u64> {
        self.sender.get_next_send_ns(flow)
    }

    /// Returns the state of a flow that this core sends on.
    pub fn get_flow_state(&self, flow: FlowId) -> Option<FlowState> {
        Some(self.get_flow_health(flow)?.state)
    }

    /// Returns the state of a flow that this core sends on, and the failures that it survives.
    pub fn get_flow_health(&self, flow: FlowId) -> Option<FlowHealth> {
        Some(self.sender.get_active_session(flow)?.reported_health)
    }

    /// Returns whether at least one home relay is attached.
    pub fn is_attached(&self) -> bool {
        self.context.iter_attached().next().is_some()
    }

    /// Returns the secret that each attached home last gave to the endpoint's clients, and asks
    /// again at most four times a second. The homes differ only while their keys change.
    pub fn poll_endpoint_keys(&mut self, now_ns: u64) -> Vec<[u8; 32]> {
        self.context.poll_endpoint_keys(now_ns)
    }

    /// Returns whether the endpoint has a live receiver, or `None` if the home relays cannot tell.
    pub fn has_receiver(&self) -> Option<bool> {
        self.context.has_receiver()
    }

    /// For a receiver, returns whether another client was polling the endpoint's key at the latest pings.
    /// Returns `None` if the home relays that answer cannot tell.
    pub fn has_other_client(&self) -> Option<bool> {
        self.context.has_other_client()
    }

    /// Returns whether the receiver session has ended because it yields to a protected one.
    pub fn has_receiver_yielded(&self) -> bool {
        self.receiver.as_ref().is_some_and(|receiver| receiver.has_yielded)
    }

    /// Returns whether `take_delivery` may return a message.
    pub fn has_delivery(&self) -> bool {
        self.receiver.as_ref().is_some_and(Receiver::has_message)
    }

    /// Like `has_delivery`, but false while the receiver has no lease.
    pub fn can_take_delivery(&self, now_ns: u64) -> bool {
        self.has_delivery()
            && self.receiver.as_ref().is_some_and(|receiver| receiver.inbox.lease.is_valid(now_ns))
    }

    /// Checks the next message's age and acknowledges it. Call it only when the application takes
    /// the message.
    pub fn take_delivery(&mut self, now_ns: u64) -> Option<Delivery> {
        let delivery = self.receiver.as_mut()?.take_message(now_ns, 0)?;
        self.acknowledge_delivery(now_ns, &delivery, true);
        Some(delivery)
    }

    /// Like `take_delivery`, but the sender gets no receipt before `acknowledge_delivery`. It skips
    /// a provisional copy that would look expired before the application has passed it on.
    pub fn take_unacknowledged_delivery(&mut self, now_ns: u64) -> Option<Delivery> {
        self.receiver.as_mut()?.take_message(now_ns, EGRESS_ALLOWANCE_NS)
    }

    /// Reports `confirmed` or `not_delivered` for a result of `take_unacknowledged_delivery`.
    pub fn acknowledge_delivery(&mut self, now_ns: u64, delivery: &Delivery, is_delivered: bool) {
        if let Some(receiver) = &mut self.receiver {
            receiver.inbox.acknowledge_message(now_ns, delivery, is_delivered);
        }
    }

    /// Makes `poll_output` return the acknowledgements that wait for a timeout. Call it before closing.
    pub fn flush_acknowledgements(&mut self) {
        if let Some(receiver) = &mut self.receiver {
            receiver.inbox.acknowledger.is_flush_due = true;
        }
    }

    /// Returns the next notification for the application.
    pub fn poll_event(&mut self) -> Option<EndpointEvent> {
        self.context.events.pop_front()
    }

    /// Sends the closes that can no longer overtake a message on its way to the other home.
    fn release_closes(&mut self, now_ns: u64) {
        let find_hold_ns = |request| {
            self.sender.find_close_hold_ns(request).filter(|&expiry_ns| expiry_ns > now_ns)
        };
        self.operations.release_closes(&mut self.context, now_ns, find_hold_ns);
    }

    fn finish_closes(&mut self, now_ns: u64) {
        for (request, is_closed) in self.operations.finished_closes.drain(..) {
            self.sender.finish_close(&mut self.context, now_ns, request, is_closed);
        }
        for flow in std::mem::take(&mut self.operations.unlisted_flows) {
            self.sender.handle_unlisted_flow(&mut self.context, flow);
        }
        self.send_due_operations(now_ns);
    }

    /// Starts the cancellation of abandoned puts and the check of removed flows, if those are due.
    fn send_due_operations(&mut self, now_ns: u64) {
        self.operations.start_due_cancellation(&mut self.context);
        let (timeout_ns, flows) =
            (self.config.operation_timeout_ns, &mut self.sender.removed_flows);
        self.operations.check_flows(&mut self.context, now_ns, timeout_ns, flows);
    }

    fn submit_operation(
        &mut self,
        now_ns: u64,
        operation: FlowOperation,
        starts_session: bool,
    ) -> RequestId {
        let timeout_ns = self.config.operation_timeout_ns;
        self.context.expect_replies(now_ns);
        self.operations.submit(&mut self.context, now_ns, timeout_ns, operation, starts_session)
    }
}
