//! The receiver sessions of the attached endpoints.
//!
//! A session is confirmed at a home once the other home has had no other session at some instant
//! after the subscription here. It remains so until this home admits another, here or there. Two
//! different sessions are thus never confirmed at once. Only a confirmed session gets the messages
//! that may also reach the other home.

use flatwire_flow::api::{
    Acknowledgement, IncomingFlow, Message, RelayEvent, SessionRank, Verdict,
};
use flatwire_model::{EndpointId, FlowClass, FlowId, NS_PER_S};

use super::copies::{has_route_in_service, has_several_paths};
use super::message::{Content, EgressMessage};
use super::table::{EgressFlow, Source};
use super::{Egress, MessageKey, Timer};
use crate::ConnectionId;
use crate::context::{Client, Context, RETENTION_NS};
use crate::describe::get_endpoint_name;
use crate::receipt::Receipt;

/// A receiver that has sent no ping for this long has stalled, or its host has failed.
pub(super) const RECEIVER_SILENCE_NS: u64 = NS_PER_S;

pub(super) struct Subscription {
    pub rank: SessionRank,
    /// The last time at which another session was connected.
    pub exclusive_ns: u64,
    /// Set while the session is confirmed: the last time at which the other home served another.
    pub confirmed_ns: Option<u64>,
    /// The time of the session's first subscription.
    pub subscribed_ns: u64,
    /// Whether `connection` has got `Subscribed`, which precedes its flows and messages.
    pub is_answered: bool,
    pub connection: Option<ConnectionId>,
    /// The latest connection of the session, which may have ended.
    latest_connection: ConnectionId,
    pub disconnected_ns: u64,
    pub last_ping_ns: u64,
    /// The latest `GetEndpointKey` of the endpoint's other connections.
    last_other_key_request_ns: u64,
    /// The endpoint's other home has reported another session. Messages are held until that has ended.
    pub has_rival: bool,
    /// That hold has ended for lack of a path, and the receiver has yet to learn when the rival left.
    pub had_rival: bool,
    /// Only a query from this time on can show that the other home serves no rival.
    pub check_start_ns: u64,
    /// Unique for each start or resumption of a session.
    pub generation: u64,
}

impl Subscription {
    /// Returns whether the receiver is connected and sends its pings.
    pub(crate) fn is_live(&self, now_ns: u64) -> bool {
        self.connection.is_some() && now_ns < self.last_ping_ns + RECEIVER_SILENCE_NS
    }

    /// Notes that the other home serves another session, which it may confirm.
    pub(crate) fn record_rival(&mut self) {
        (self.has_rival, self.confirmed_ns) = (true, None);
    }

    /// Stops serving the session, in favor of `winner`.
    pub(crate) fn fence_receiver(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        winner: SessionRank,
    ) {
        if let Some(connection) = self.connection.take() {
            let rival = winner.to_rival(self.rank);
            context.send_event(connection, RelayEvent::ReceiverFenced { rival });
            self.disconnected_ns = now_ns;
        }
    }

    /// Tells the receiver from when the lease of a session at the other home counts.
    pub(crate) fn report_check(&self, context: &mut Context, exclusive_ns: u64) {
        if let Some(connection) = self.connection.filter(|_| self.rank.generation > 0) {
            context.send_event(connection, RelayEvent::OtherHomeChecked { exclusive_ns });
        }
    }

    /// Describes `flow` to the receiver, unless it is disconnected or has the description.
    fn announce_flow(&self, context: &mut Context, destination: EndpointId, flow: &mut EgressFlow) {
        let announcement = (destination, self.generation);
        if let Some(connection) = self.connection
            && self.is_answered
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
    /// Starts a receiver session, or resumes one and repeats its unacknowledged messages.
    pub(crate) fn handle_subscribe(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        client: Client,
        mut rank: SessionRank,
        confirms_subscription: bool,
    ) {
        rank.started_ns = rank.started_ns.min(now_ns as i64);
        let mut has_rival = self.home_checks.has_later_rival(client.endpoint, rank);
        let mut confirmed_ns = context.find_other_home(client.endpoint).is_none().then_some(0);
        let mut subscribed_ns = now_ns;
        let exclusive_ns = match self.subscriptions.get_mut(&client.endpoint) {
            None => context.boot_ns,
            Some(current) if current.rank.session == rank.session => {
                current.rank.generation = current.rank.generation.max(rank.generation);
                // The client has abandoned any earlier connection.
                if current.connection == Some(client.connection)
                    || client.connection < current.latest_connection
                {
                    return;
                }
                (rank, has_rival) =
                    (current.rank, has_rival || current.has_rival || current.had_rival);
                (confirmed_ns, subscribed_ns) = (current.confirmed_ns, current.subscribed_ns);
                current.exclusive_ns
            }
            Some(current) if current.rank.excludes(current.connection.is_some(), rank) => {
                let rival = current.rank.to_rival(rank);
                return context.send_event(client.connection, RelayEvent::ReceiverFenced { rival });
            }
            Some(current) => {
                current.fence_receiver(context, now_ns, rank);
                current.disconnected_ns
            }
        };
        self.last_generation += 1;
        let subscription = Subscription {
            rank,
            exclusive_ns,
            confirmed_ns,
            subscribed_ns,
            is_answered: false,
            connection: Some(client.connection),
            latest_connection: client.connection,
            disconnected_ns: now_ns,
            last_ping_ns: now_ns,
            last_other_key_request_ns: now_ns,
            has_rival,
            had_rival: false,
            check_start_ns: now_ns,
            generation: self.last_generation,
        };
        self.subscriptions.insert(client.endpoint, subscription);
        self.home_checks.schedule_check(now_ns, client.endpoint);
        self.advertisements.schedule_update(now_ns);
        // Any other client would report ready while its messages are held.
        if confirms_subscription || confirmed_ns.is_some() || subscribed_ns < now_ns {
            self.answer_subscription(context, now_ns, client.endpoint);
        }
    }

    /// Sends `Subscribed`, unless the receiver has it, and then its messages and flows.
    pub(super) fn answer_subscription(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        destination: EndpointId,
    ) {
        let Some(subscription) = self.subscriptions.get_mut(&destination) else { return };
        let Subscription {
            connection: Some(connection),
            is_answered: false,
            rank,
            exclusive_ns,
            generation,
            ..
        } = *subscription
        else {
            return;
        };
        subscription.is_answered = true;
        if rank.generation > 0 {
            let length_ns = self.flows.get_age_error_ns(destination);
            context.send_event(connection, RelayEvent::AgeError { length_ns });
        }
        context.send_event(connection, RelayEvent::Subscribed { exclusive_ns });
        self.repeat_messages(context, now_ns, destination, |_| true);
        self.timers.set_timer(
            now_ns,
            Timer::AnnounceFlows { destination, generation, first_id: FlowId(0) },
        );
    }

    /// Takes the receiver's own evidence that its other home has served no other session after `exclusive_ns`.
    pub(crate) fn handle_confirmation(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        client: Client,
        exclusive_ns: u64,
    ) {
        let subscription = self.subscriptions.get(&client.endpoint);
        if subscription.is_some_and(|current| current.connection == Some(client.connection)) {
            let exclusive_ns = exclusive_ns.min(now_ns);
            self.clear_rival(context, now_ns, client.endpoint, exclusive_ns);
            self.confirm_session(context, now_ns, client.endpoint, exclusive_ns);
        }
    }

    /// Confirms the connected session of `endpoint` for the messages from `exclusive_ns` on.
    pub(super) fn confirm_session(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        endpoint: EndpointId,
        exclusive_ns: u64,
    ) {
        if let Some(subscription) = self.subscriptions.get_mut(&endpoint)
            && subscription.connection.is_some()
            && subscription.confirmed_ns.is_none_or(|confirmed_ns| exclusive_ns < confirmed_ns)
        {
            subscription.confirmed_ns = Some(exclusive_ns);
            self.advertisements.schedule_update(now_ns);
            self.repeat_messages(context, now_ns, endpoint, |message| !message.was_forwarded);
            self.answer_subscription(context, now_ns, endpoint);
        }
    }

    /// Passes on the stored messages of the receiver's session that satisfy `is_match`: trips at once,
    /// and the others in steps, so that a large burst delays no trip.
    pub(super) fn repeat_messages(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        destination: EndpointId,
        is_match: fn(&EgressMessage) -> bool,
    ) {
        let Subscription { rank, generation, is_answered: true, .. } =
            self.subscriptions[&destination]
        else {
            return;
        };
        let is_due = |message: &EgressMessage| {
            message.receiver_session == Some(rank.session) && is_match(message)
        };
        for key in self.list_messages(destination, is_due) {
            if self.flows.get_flow_mut(key.1).is_some_and(|flow| flow.class == FlowClass::Trip) {
                self.forward_message(context, now_ns, key, true);
            } else {
                self.timers.set_timer(0, Timer::RepeatMessage { key, generation });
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
            if subscription.connection == Some(client.connection) {
                subscription.last_ping_ns = now_ns;
            }
            subscription.is_live(now_ns)
        })
    }

    pub(crate) fn record_key_request(&mut self, now_ns: u64, client: Client) {
        if let Some(subscription) = self.subscriptions.get_mut(&client.endpoint)
            && subscription.connection != Some(client.connection)
        {
            subscription.last_other_key_request_ns = now_ns;
        }
    }

    /// Returns whether a client of `endpoint` other than its receiver may be polling the endpoint's
    /// key, as only the gateways of a redundant pair do.
    pub(crate) fn has_other_client(&self, now_ns: u64, endpoint: EndpointId) -> Option<bool> {
        let request_ns = self.subscriptions.get(&endpoint)?.last_other_key_request_ns;
        Some(now_ns < request_ns + RECEIVER_SILENCE_NS)
    }

    pub(crate) fn handle_disconnect(&mut self, now_ns: u64, client: Client) {
        if let Some(subscription) = self.subscriptions.get_mut(&client.endpoint)
            && subscription
                .connection
                .take_if(|connection| *connection == client.connection)
                .is_some()
        {
            subscription.disconnected_ns = now_ns;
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
        if !is_delivered && self.may_have_rival(now_ns, client.endpoint, flow) {
            // The statement holds for this home only.
            return self.send_receipt(
                context,
                now_ns,
                first_key,
                count,
                Verdict::Discarded,
                |_| true,
            );
        }
        let verdict = if is_delivered { Verdict::Delivered } else { Verdict::NotDelivered };
        self.send_receipt(context, now_ns, first_key, count, verdict, |source| source.is_booked);
        self.record_acknowledgement(now_ns, first_key, count, verdict);
    }

    /// Returns whether the other home of `endpoint` may have served another session beside this
    /// relay's, so recently that the sender of flow `id` still awaits outcomes from then.
    fn may_have_rival(&mut self, now_ns: u64, endpoint: EndpointId, id: FlowId) -> bool {
        let bound_ns = self.flows.get_flow_mut(id).map_or(0, |flow| flow.bound_ns);
        self.subscriptions.get(&endpoint).is_some_and(|subscription| {
            subscription.confirmed_ns.is_none_or(|confirmed_ns| {
                confirmed_ns > subscription.subscribed_ns
                    && now_ns < confirmed_ns + bound_ns + RETENTION_NS
            })
        })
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
        generation: u64,
        first_id: FlowId,
    ) {
        let is_current = self.subscriptions[&destination].generation == generation;
        let next_id = self.flows.iter_flow_ids(destination, first_id).next();
        let Some(id) = next_id.filter(|_| is_current) else { return };
        self.announce_flow(context, destination, id);
        if let Some(first_id) = id.0.checked_add(1).map(FlowId) {
            self.timers.set_timer(0, Timer::AnnounceFlows { destination, generation, first_id });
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
        let connection = subscription
            .connection
            .filter(|_| subscription.is_answered && !subscription.has_rival)?;
        if subscription.rank.generation == 0
            && flow.is_copy_unsafe(context, now_ns, subscription.rank.started_ns, key)
        {
            return None;
        }
        let message = flow.messages.get_mut(&(destination, sequence))?;
        let Content::Complete(payload) = &message.content else { return None };
        // Only this relay's clock measured the wait for the receiver. The margin covers a clock
        // that is up to 1.5% slow.
        let margin_ns = if was_stored { (now_ns - message.arrival_ns) / 64 } else { 0 };
        let origin_ns = context
            .clock_pauses
            .correct_origin(message.origin_ns, message.included_pause_ns)
            .saturating_sub(margin_ns);
        let is_confirmed = subscription.confirmed_ns.is_some_and(|time_ns| time_ns <= origin_ns);
        if origin_ns + flow.bound_ns <= now_ns || !(message.is_exclusive || is_confirmed) {
            return None;
        }
        let is_precise = message.is_booked
            && (context.clock_pauses.get_lost_ns(message.origin_ns) == 0
                || !has_several_paths(&flow.grant, destination));
        let is_provisional = !is_precise && has_route_in_service(context, &flow.grant, destination);
        // A receiver without a rank may have no duplicate filter.
        let may_repeat = is_provisional && subscription.rank.generation > 0;
        message.provisional_origin_ns = may_repeat.then_some(message.origin_ns);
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
        if arrival_ns.is_some_and(|arrival_ns| (arrival_ns as i64) < subscription.rank.started_ns) {
            delivery.predecessor_distance = 0;
        }
        subscription.announce_flow(context, destination, flow);
        flow.latency.record_age(now_ns.saturating_sub(origin_ns));
        flow.last_delivery_ns = now_ns;
        context.send_flow_event(connection, flow.class, RelayEvent::Deliver(delivery));
        Some(())
    }
}
