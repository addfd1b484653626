//! Serves the receivers of the attached endpoints: their requests, flows and messages.

use flatwire_flow::api::{
    Acknowledgement, IncomingFlow, Message, RelayEvent, SessionRank, Verdict,
};
use flatwire_flow::timers::SILENCE_TIMEOUT_NS;
use flatwire_model::{EndpointId, FlowClass, FlowId, NS_PER_S};

use super::copies::{has_route_in_service, has_several_paths};
use super::message::{Content, EgressMessage};
use super::receiver_session::{Action, ReceiverSession};
use super::table::{EgressFlow, Source};
use super::{Egress, MessageKey, Timer};
use crate::context::{Client, Context, RETENTION_NS};
use crate::describe::get_endpoint_name;
use crate::receipt::Receipt;

/// A receiver that pings less often counts as out of reach between its pings.
const MAX_PING_INTERVAL_NS: u64 = 10 * NS_PER_S;

pub(super) struct Subscription {
    pub session: ReceiverSession,
    /// Counts the starts and resumptions of sessions. A timer or announcement holds only for its own count.
    pub start_count: u64,
    pub last_ping_ns: u64,
    /// The longest recent time between two pings of a plain gRPC client, which may choose its own. It is `None` for a
    /// client that confirms pauses, and so pings when the relay asks for it.
    ping_interval: Option<PingInterval>,
    /// The latest `GetEndpointKey` of the endpoint's other connections.
    last_other_key_request_ns: u64,
}

/// What a session has shown of its ping interval.
#[derive(Clone, Copy, Default)]
struct PingInterval {
    has_pinged: bool,
    /// `None` before the second ping.
    length_ns: Option<u64>,
}

impl PingInterval {
    /// Records a ping that ends a silence of `silence_ns`. A longer interval is forgotten by an eighth with each ping.
    fn record_ping(&mut self, silence_ns: u64) {
        if std::mem::replace(&mut self.has_pinged, true) {
            let previous_ns = self.length_ns.map_or(0, |length_ns| length_ns - length_ns / 8);
            self.length_ns = Some(silence_ns.max(previous_ns).min(MAX_PING_INTERVAL_NS));
        }
    }
}

impl Subscription {
    /// Returns the time since the last ping, less the time by which this receiver may be silent for longer than others.
    pub(super) fn compute_silence_ns(&self, now_ns: u64) -> u64 {
        let interval_ns = self
            .ping_interval
            .map_or(0, |interval| interval.length_ns.unwrap_or(MAX_PING_INTERVAL_NS));
        let grace_ns = (2 * interval_ns).saturating_sub(SILENCE_TIMEOUT_NS);
        now_ns.saturating_sub(self.last_ping_ns + grace_ns)
    }

    /// Returns whether a session has subscribed here, and not only at the other home.
    pub(crate) fn exists(&self) -> bool {
        self.start_count > 0
    }

    /// Returns whether the receiver is connected and sends its pings.
    pub(crate) fn is_live(&self, now_ns: u64) -> bool {
        self.session.connection.is_some() && now_ns < self.last_ping_ns + SILENCE_TIMEOUT_NS
    }

    /// Describes `flow` to the receiver, unless it is disconnected or has the description.
    fn announce_flow(&self, context: &mut Context, destination: EndpointId, flow: &mut EgressFlow) {
        let announcement = (destination, self.start_count);
        if let Some(connection) = self.session.connection
            && !flow.announcements.contains(&announcement)
        {
            flow.announcements.retain(|(endpoint, _)| *endpoint != destination);
            flow.announcements.push(announcement);
            let info = IncomingFlow {
                flow: flow.id,
                name: flow.grant.name.clone(),
                source: get_endpoint_name(&context.network, flow.grant.spec.source),
                class: flow.class,
                bound_ns: flow.bound_ns,
            };
            context.send_flow_event(connection, flow.class, RelayEvent::IncomingFlow(info));
        }
    }
}

impl Egress {
    /// Applies `input` to the session of `endpoint`, and performs the actions that result.
    pub(super) fn update_session<T>(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        endpoint: EndpointId,
        input: impl FnOnce(&mut ReceiverSession, &mut Vec<Action>) -> T,
    ) -> T {
        let subscription = self.subscriptions.entry(endpoint).or_insert_with(|| Subscription {
            session: ReceiverSession::new(context.boot_ns),
            start_count: 0,
            last_ping_ns: 0,
            ping_interval: None,
            last_other_key_request_ns: 0,
        });
        let mut actions = Vec::new();
        let result = input(&mut subscription.session, &mut actions);
        for action in actions {
            match action {
                Action::SendEvent(connection, event) => context.send_event(connection, event),
                Action::StartSession(connection) => {
                    self.start_session(context, now_ns, Client { connection, endpoint })
                }
                Action::ContinueQueries if self.home_checks.endpoints.contains(&endpoint) => {}
                Action::ContinueQueries => self.home_checks.schedule_check(now_ns, endpoint),
                Action::StopQueries => _ = self.home_checks.endpoints.remove(&endpoint),
                Action::ReleaseMessages { was_contested } => {
                    self.advertisements.schedule_update(now_ns);
                    self.repeat_messages(context, now_ns, endpoint, was_contested);
                }
            }
        }
        result
    }

    pub(crate) fn handle_subscribe(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        client: Client,
        mut rank: SessionRank,
    ) {
        rank.started_ns = rank.started_ns.min(now_ns as i64);
        let has_other_home = context.find_other_home(client.endpoint).is_some();
        self.update_session(context, now_ns, client.endpoint, |session, actions| {
            session.handle_subscribe(now_ns, client.connection, rank, has_other_home, actions)
        });
    }

    /// Answers a subscription, and then sends the session's unacknowledged messages and its flows.
    fn start_session(&mut self, context: &mut Context, now_ns: u64, client: Client) {
        let Client { connection, endpoint: destination } = client;
        let Some(subscription) = self.subscriptions.get_mut(&destination) else { return };
        subscription.start_count += 1;
        subscription.ping_interval =
            (!context.pause_notices.contains_key(&connection)).then(PingInterval::default);
        (subscription.last_ping_ns, subscription.last_other_key_request_ns) = (now_ns, now_ns);
        let (start_count, exclusive_ns) =
            (subscription.start_count, subscription.session.exclusive_ns);
        self.home_checks.schedule_check(now_ns, destination);
        self.advertisements.schedule_update(now_ns);
        let length_ns = self.flows.get_age_error_ns(destination);
        context.send_event(connection, RelayEvent::AgeError { length_ns });
        context.send_event(connection, RelayEvent::Subscribed { exclusive_ns });
        self.repeat_messages(context, now_ns, destination, true);
        let timer = Timer::AnnounceFlows { destination, start_count, first_id: FlowId(0) };
        self.timers.set_timer(now_ns, timer);
    }

    /// Takes the receiver's own evidence that its other home has served no other session after `exclusive_ns`.
    pub(crate) fn handle_confirmation(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        client: Client,
        exclusive_ns: u64,
    ) {
        self.update_session(context, now_ns, client.endpoint, |session, actions| {
            if session.connection == Some(client.connection) {
                session.confirm_session(exclusive_ns.min(now_ns), actions);
            }
        });
    }

    /// Passes on the stored messages of the receiver's session: trips at once, and the others in steps, so
    /// that a large burst delays no trip.
    fn repeat_messages(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        destination: EndpointId,
        includes_forwarded: bool,
    ) {
        let Subscription { ref session, start_count, .. } = self.subscriptions[&destination];
        let session = session.get_session();
        let is_due = |message: &EgressMessage| {
            message.receiver_session == session && (includes_forwarded || !message.was_forwarded)
        };
        for key in self.list_messages(destination, is_due) {
            if self.flows.get_flow_mut(key.1).is_some_and(|flow| flow.class == FlowClass::Trip) {
                self.forward_message(context, now_ns, key, true);
            } else {
                self.timers.set_timer(0, Timer::RepeatMessage { key, start_count });
            }
        }
    }

    /// Lists the unfinished messages for `destination` that satisfy `is_match`, in key order.
    fn list_messages(
        &mut self,
        destination: EndpointId,
        is_match: impl Fn(&EgressMessage) -> bool,
    ) -> Vec<MessageKey> {
        let mut keys =
            Vec::from_iter(self.timers.iter_message_keys().filter(|key| key.0 == destination));
        keys.retain(|&(_, id, sequence)| {
            let flow = self.flows.get_flow_mut(id);
            let message = flow.and_then(|flow| flow.messages.get_mut(&(destination, sequence)));
            message.is_some_and(|message| is_match(message))
        });
        keys.sort_unstable();
        keys
    }

    /// Returns whether the endpoint of `client` has a live receiver at this relay.
    pub(crate) fn handle_ping(&mut self, now_ns: u64, client: Client) -> bool {
        self.subscriptions.get_mut(&client.endpoint).is_some_and(|subscription| {
            if subscription.session.connection == Some(client.connection) {
                let last_ping_ns = std::mem::replace(&mut subscription.last_ping_ns, now_ns);
                if let Some(interval) = &mut subscription.ping_interval {
                    interval.record_ping(now_ns.saturating_sub(last_ping_ns));
                }
            }
            subscription.is_live(now_ns)
        })
    }

    pub(crate) fn record_key_request(&mut self, now_ns: u64, client: Client) {
        if let Some(subscription) = self.subscriptions.get_mut(&client.endpoint)
            && subscription.session.connection != Some(client.connection)
        {
            subscription.last_other_key_request_ns = now_ns;
        }
    }

    /// Returns whether a client of `endpoint` other than its receiver may be polling the endpoint's
    /// key, as only the gateways of a redundant pair do.
    pub(crate) fn has_other_client(&self, now_ns: u64, endpoint: EndpointId) -> Option<bool> {
        let request_ns = self
            .subscriptions
            .get(&endpoint)
            .filter(|found| found.exists())?
            .last_other_key_request_ns;
        Some(now_ns < request_ns + SILENCE_TIMEOUT_NS)
    }

    pub(crate) fn handle_disconnect(&mut self, now_ns: u64, client: Client) {
        if let Some(subscription) = self.subscriptions.get_mut(&client.endpoint) {
            subscription.session.handle_disconnect(now_ns, client.connection);
        }
    }

    /// Turns the receiver's statement into receipts, also for messages that took the other egress.
    pub(crate) fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        client: Client,
        acknowledgement: Acknowledgement,
    ) {
        let Acknowledgement { flow, first_sequence, count, is_delivered } = acknowledgement;
        let verdict = match is_delivered {
            true => Some(Verdict::Delivered),
            false => self.judge_failure(now_ns, client, flow),
        };
        let Some(verdict) = verdict else { return };
        let first_key = (client.endpoint, flow, first_sequence);
        let end_sequence = first_sequence.saturating_add(count.into());
        while end_sequence > first_sequence
            && let Some(entry) = self.flows.get_flow_mut(flow)
            && let Some((&key, _)) =
                entry.messages.find_last_mut(&(client.endpoint, end_sequence - 1))
            && key >= (client.endpoint, first_sequence)
        {
            self.finish_message((client.endpoint, flow, key.1));
        }
        context.counters.receiver_failed_message_count +=
            if is_delivered { 0 } else { count.into() };
        if verdict == Verdict::Discarded {
            return self.send_receipt(context, now_ns, first_key, count, verdict, |_| true);
        }
        self.send_receipt(context, now_ns, first_key, count, verdict, |source| source.is_booked);
        self.record_acknowledgement(now_ns, first_key, count, verdict);
    }

    /// Returns the verdict that follows from a failure that `client` states on flow `id`, if any does.
    fn judge_failure(&mut self, now_ns: u64, client: Client, id: FlowId) -> Option<Verdict> {
        // The sender awaits the outcome of no earlier message.
        let min_origin_ns =
            now_ns.saturating_sub(self.flows.get_flow_mut(id)?.bound_ns + RETENTION_NS);
        self.subscriptions
            .get(&client.endpoint)?
            .session
            .judge_failure(client.connection, min_origin_ns)
    }

    pub(super) fn send_receipt(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        (destination, id, sequence): MessageKey,
        count: u32,
        verdict: Verdict,
        is_recipient: fn(&Source) -> bool,
    ) {
        let Some(flow) = self.flows.get_flow_mut(id) else { return };
        let sources = flow.sources.iter().filter(|source| source.destination == destination);
        for source in sources.filter(|source| is_recipient(source)) {
            let (leg_index, first_sequence) = (source.leg_index, sequence as u32);
            let receipt = Receipt { flow: id, leg_index, verdict, first_sequence, count };
            self.receipts.push(context, now_ns, source.ingress, receipt);
        }
    }

    /// Describes a flow before its first message, which keeps that work out of a burst.
    pub(super) fn announce_flow(
        &mut self,
        context: &mut Context,
        destination: EndpointId,
        id: FlowId,
    ) {
        if let Some(subscription) = self.subscriptions.get(&destination)
            && let Some(flow) = self.flows.get_flow_mut(id)
        {
            subscription.announce_flow(context, destination, flow);
        }
    }

    pub(super) fn announce_next_flow(
        &mut self,
        context: &mut Context,
        destination: EndpointId,
        start_count: u64,
        first_id: FlowId,
    ) {
        let is_current = self.subscriptions[&destination].start_count == start_count;
        let next_id = self.flows.iter_flow_ids(destination, first_id).next();
        let Some(id) = next_id.filter(|_| is_current) else { return };
        self.announce_flow(context, destination, id);
        if let Some(first_id) = id.0.checked_add(1).map(FlowId) {
            self.timers.set_timer(0, Timer::AnnounceFlows { destination, start_count, first_id });
        }
    }

    /// Passes a message to the receiver if it is complete and unexpired, and the receiver connected.
    pub(super) fn forward_message(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        key: MessageKey,
        was_stored: bool,
    ) -> Option<()> {
        let (destination, id, sequence) = key;
        let flow = self.flows.get_flow_mut(id)?;
        let subscription = self.subscriptions.get(&destination)?;
        let message = flow.messages.get_mut(&(destination, sequence))?;
        let Content::Complete(payload) = &message.content else { return None };
        // Only this relay's clock measured the wait for the receiver. The margin covers a clock
        // that is up to 1.5% slow.
        let margin_ns = if was_stored { (now_ns - message.arrival_ns) / 64 } else { 0 };
        let origin_ns = context
            .clock_pauses
            .correct_origin(message.origin_ns, message.included_pause_ns)
            .saturating_sub(margin_ns);
        let connection = subscription.session.find_recipient(origin_ns, message.is_exclusive)?;
        if origin_ns + flow.bound_ns <= now_ns {
            return None;
        }
        let is_precise = message.is_booked
            && (context.clock_pauses.get_lost_ns(message.origin_ns) == 0
                || !has_several_paths(&flow.grant, destination));
        let is_provisional = !is_precise && has_route_in_service(context, &flow.grant, destination);
        message.provisional_origin_ns = is_provisional.then_some(message.origin_ns);
        let predecessor_distance = message.predecessor.get_distance();
        let mut delivery = Message {
            flow: id,
            sequence,
            predecessor_distance,
            predecessor_gap_ns: message.predecessor.get_gap_ns(),
            timestamp: message.timestamp,
            origin_ns,
            included_pause_ns: context.get_included_pause_ns(connection, origin_ns),
            is_provisional,
            age_excess_ns: (is_provisional && message.max_origin_ns < u64::MAX)
                .then(|| message.max_origin_ns.saturating_sub(origin_ns)),
            receivers: Box::default(),
            is_sole_home: false,
            excluded_leg_mask: 0,
            payload: payload.clone(),
        };
        context.counters.delivered_message_count += u64::from(!message.was_forwarded);
        context.counters.copy_message_count +=
            u64::from(!message.was_forwarded && !message.is_booked);
        (message.is_undelivered, message.was_forwarded) = (false, true);
        // A new session need not wait for a message that arrived before it started.
        let predecessor_key = (destination, sequence.wrapping_sub(predecessor_distance.into()));
        let arrival_ns = flow.messages.get_mut(&predecessor_key).map(|message| message.arrival_ns);
        let arrival_ns = arrival_ns.or_else(|| flow.finished.get_arrival_ns(predecessor_key));
        if arrival_ns
            .is_some_and(|arrival_ns| (arrival_ns as i64) < subscription.session.rank.started_ns)
        {
            delivery.predecessor_distance = 0;
        }
        subscription.announce_flow(context, destination, flow);
        flow.latency.record_age(now_ns.saturating_sub(origin_ns));
        flow.last_delivery_ns = now_ns;
        context.send_flow_event(connection, flow.class, RelayEvent::Deliver(delivery));
        Some(())
    }
}
