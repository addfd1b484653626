//! The methods of [`EndpointCore`] for the connections and the timer.

use flatwire_model::ClockPause;
use flatwire_model::timing::MAX_BOUND_NS;
use rand::Rng;

use super::home::Home;
use super::receiver::Receiver;
use super::{EndpointCore, EndpointEvent, EndpointOutput, MAX_HOME_COUNT};
use crate::api::{ClientRequest, PROTOCOL_VERSION, Rejection, RelayEvent};
use crate::clock::ClockOffset;
use crate::timers::{SECOND_HOME_TIMEOUT_NS, SESSION_MARGIN_NS};

#[derive(Clone, Copy, Debug)]
pub(super) enum Startup {
    AwaitingFirstHome,
    AwaitingSecondHome { timeout_ns: u64 },
    AwaitingMargin { timeout_ns: u64 },
    Complete,
}

impl EndpointCore {
    /// Reports a new stream to a home relay.
    pub fn handle_connected(&mut self, now_ns: u64, home_index: usize) {
        if matches!(self.context.homes[home_index], Home::Connected(_)) {
            self.handle_disconnected(now_ns, home_index);
        }
        self.context.open_connection(now_ns, home_index);
        let endpoint = self.config.endpoint.clone();
        let request = ClientRequest::Attach {
            protocol_version: PROTOCOL_VERSION,
            endpoint,
            client_ns: now_ns,
            confirms_pauses: true,
            is_gateway: self.config.is_gateway,
        };
        self.context.send_request(home_index, request);
    }

    /// Reports that the stream to a home relay ended, or that an attempt to connect failed.
    pub fn handle_disconnected(&mut self, now_ns: u64, home_index: usize) {
        if self.context.is_unreachable(home_index) {
            return;
        }
        self.context.close_connection(home_index);
        self.operations.handle_connection_change(&mut self.context, home_index);
        self.sender.handle_disconnected(&mut self.context, now_ns, home_index);
        if let Some(receiver) = &mut self.receiver {
            receiver.handle_disconnected(home_index);
        }
        self.advance_startup(now_ns);
    }

    /// Makes the following calls of `handle_relay_event` for `events` faster. It changes no state.
    pub fn prefetch_events(&self, events: &[RelayEvent]) {
        if let Some(receiver) = &self.receiver {
            receiver.prefetch_flows(events.iter().filter_map(|event| match event {
                RelayEvent::Deliver(message) => Some(message.flow),
                _ => None,
            }));
        }
    }

    /// Processes an event. `now_ns` must be read after the event was received.
    pub fn handle_relay_event(&mut self, now_ns: u64, home_index: usize, event: RelayEvent) {
        let was_responsive = self.context.is_responsive(home_index);
        self.context.record_activity(home_index);
        if !was_responsive {
            self.sender.update_sessions(&mut self.context, now_ns);
        }
        match event {
            RelayEvent::Attached { relay, .. } if self.context.is_attached_to(&relay) => {
                let reason = format!("both addresses lead to relay {relay:?}");
                self.handle_relay_event(now_ns, home_index, RelayEvent::Detached { reason });
                self.context.outputs.push_back(EndpointOutput::Reconnect { home_index });
            }
            RelayEvent::Attached {
                relay,
                home_count,
                client_ns,
                relay_ns,
                total_pause_ns,
                wall_offset_ms,
            } => {
                self.context.record_attachment(now_ns, home_index, &relay);
                let sample = ClockOffset::measure(client_ns, relay_ns, now_ns);
                self.context.record_relay_clock(
                    now_ns,
                    home_index,
                    sample,
                    relay_ns,
                    wall_offset_ms,
                );
                let has_known_ages = self.context.is_comparable(home_index, sample);
                // The round trips of another attached home show a pause that this one cannot.
                if !has_known_ages && !self.is_attached() {
                    self.age_waiting_messages(now_ns, MAX_BOUND_NS);
                }
                self.handle_round_trip(now_ns, home_index, client_ns, sample);
                let missed_ns = self.context.take_missed_pause_ns(home_index, total_pause_ns);
                if missed_ns > 0 {
                    self.age_waiting_messages(now_ns, missed_ns);
                }
                self.handle_attached(now_ns, home_index, home_count.into(), has_known_ages);
            }
            RelayEvent::Detached { reason } => {
                self.context.events.push_back(EndpointEvent::Detached { home_index, reason });
                self.handle_disconnected(now_ns, home_index);
            }
            RelayEvent::Pong {
                client_ns,
                relay_ns,
                min_latency_ns,
                proxy_limits,
                has_receiver,
                has_other_client,
            } => {
                self.context.record_receiver(home_index, has_receiver, has_other_client);
                let mut sample = ClockOffset::measure(client_ns, relay_ns, now_ns);
                sample.min_latency_ns = min_latency_ns;
                self.context.apply_proxy_limits(now_ns, home_index, &mut sample, proxy_limits);
                self.handle_round_trip(now_ns, home_index, client_ns, sample);
                if let Some(receiver) = &mut self.receiver {
                    receiver.inbox.lease.handle_pong(home_index, client_ns);
                    receiver.resume_messages(&mut self.context, now_ns, home_index);
                    receiver.inbox.handle_timeout(now_ns);
                }
            }
            event => {
                let Some(offset) = self.context.get_offset(home_index) else { return };
                self.handle_flow_event(now_ns, home_index, offset, event);
                self.release_closes(now_ns);
            }
        }
        if let Some(receiver) = &mut self.receiver {
            receiver.inbox.lease.confirm_subscriptions(&mut self.context, now_ns);
        }
        self.advance_startup(now_ns);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now_ns: u64) {
        for home_index in 0..self.context.homes.len() {
            let was_responsive = self.context.is_responsive(home_index);
            let Some(has_failed) = self.context.send_due_ping(now_ns, home_index) else { continue };
            if let Some(receiver) = &mut self.receiver {
                receiver.inbox.lease.record_probe(now_ns, home_index);
            }
            if has_failed {
                self.handle_disconnected(now_ns, home_index);
                self.context.outputs.push_back(EndpointOutput::Reconnect { home_index });
            } else if was_responsive && !self.context.is_responsive(home_index) {
                self.operations.handle_unresponsive_home(&mut self.context, home_index);
                self.sender.update_sessions(&mut self.context, now_ns);
            }
        }
        self.release_closes(now_ns);
        self.operations.handle_timeout(&mut self.context, now_ns);
        self.finish_closes(now_ns);
        self.sender.handle_timeout(&mut self.context, now_ns);
        self.send_due_operations(now_ns);
        if let Some(receiver) = &mut self.receiver {
            receiver.handle_timeout(now_ns);
        }
        self.advance_startup(now_ns);
    }

    /// Returns the time of the next call to `handle_timeout`.
    pub fn poll_timeout(&self) -> Option<u64> {
        let startup_ns = match self.startup {
            Startup::AwaitingSecondHome { timeout_ns } | Startup::AwaitingMargin { timeout_ns } => {
                Some(timeout_ns)
            }
            Startup::AwaitingFirstHome | Startup::Complete => None,
        };
        let receiver_ns = self.receiver.as_ref().and_then(|receiver| receiver.poll_timeout());
        let timeouts = [
            startup_ns,
            receiver_ns,
            self.context.poll_timeout(),
            self.operations.poll_timeout(),
            self.sender.poll_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Returns the next action for the driver.
    pub fn poll_output(&mut self) -> Option<EndpointOutput> {
        if self.context.outputs.is_empty() {
            let inbox = &mut self.receiver.as_mut()?.inbox;
            inbox.acknowledger.flush_acknowledgements(&mut self.context, &inbox.lease);
        }
        self.context.outputs.pop_front()
    }

    /// Returns whether at least one home relay is attached and answers in time.
    pub fn is_responsive(&self) -> bool {
        self.context.iter_attached().any(|(home_index, _)| self.context.is_responsive(home_index))
    }

    /// Adds the `sample` of an `Attach` or a ping from `client_ns`, and the pause that it shows.
    fn handle_round_trip(
        &mut self,
        now_ns: u64,
        home_index: usize,
        client_ns: u64,
        sample: ClockOffset,
    ) {
        if let Some(pause) = self.context.record_client_pause(now_ns, home_index, sample) {
            self.age_waiting_messages(pause.until_ns, pause.length_ns);
        }
        self.context.handle_round_trip(now_ns, home_index, client_ns, sample);
    }

    fn handle_attached(
        &mut self,
        now_ns: u64,
        home_index: usize,
        home_count: usize,
        has_known_ages: bool,
    ) {
        let context = &mut self.context;
        let Some(offset) = context.get_offset(home_index) else { return };
        let home_count = home_count.clamp(context.homes.len(), MAX_HOME_COUNT);
        context.homes.resize_with(home_count, || Home::Unreachable);
        self.sender.handle_attached(context, now_ns, home_index, offset, has_known_ages);
        if let Some(receiver) = &mut self.receiver {
            receiver.handle_attached(context, now_ns, home_index, offset);
        }
        self.operations.handle_connection_change(context, home_index);
    }

    fn handle_flow_event(
        &mut self,
        now_ns: u64,
        home_index: usize,
        offset: ClockOffset,
        event: RelayEvent,
    ) {
        let (context, sender) = (&mut self.context, &mut self.sender);
        match event {
            RelayEvent::EndpointKey(key) => context.record_endpoint_key(home_index, key),
            RelayEvent::ClockPaused { length_ns: 0 } => context.schedule_ping(now_ns, home_index),
            RelayEvent::ClockPaused { length_ns } => {
                context.handle_relay_pause(now_ns, home_index, length_ns);
                if let Some(receiver) = &mut self.receiver {
                    receiver.deferred_messages[home_index].clear();
                }
                if offset.is_same_clock() {
                    self.age_waiting_messages(now_ns, length_ns);
                }
            }
            RelayEvent::Deliver(ref message)
                if offset.outdated_ns.is_none()
                    && offset.is_in_future(now_ns, message.origin_ns) =>
            {
                context.handle_client_pause(now_ns);
                self.age_waiting_messages(now_ns, MAX_BOUND_NS);
                let offset = self.context.get_offset(home_index).unwrap_or(offset);
                self.handle_receiver_event(now_ns, home_index, offset, event);
            }
            RelayEvent::Reply { request, reply } => {
                if let Some(start) =
                    self.operations.handle_reply(context, now_ns, home_index, request, reply)
                {
                    let rank = self.rank_clock.create_rank(
                        now_ns,
                        self.rng.next_u64(),
                        self.config.session_kind,
                    );
                    sender.start_session(context, now_ns, start, rank);
                }
                self.finish_closes(now_ns);
            }
            RelayEvent::Claimed {
                flow, drained_ns, bucket_full_ns, predecessor_bound_ns, ..
            } => {
                let [drained_ns, bucket_full_ns] = [drained_ns, bucket_full_ns]
                    .map(|relay_ns| offset.to_latest_client_ns(now_ns, relay_ns));
                sender.handle_claimed(flow, drained_ns, bucket_full_ns, predecessor_bound_ns);
            }
            RelayEvent::Replaced { flow, successor } => {
                sender.handle_replaced(context, now_ns, flow, successor)
            }
            RelayEvent::ClaimForwarded { flow, is_acknowledged } => {
                sender.handle_claim_forwarded(context, now_ns, flow, is_acknowledged)
            }
            RelayEvent::Status { flow, status } => {
                sender.handle_status(context, now_ns, home_index, flow, Some(status));
                self.send_due_operations(now_ns);
            }
            RelayEvent::SenderFenced { flow, rival } => {
                sender.handle_fenced(context, home_index, offset, flow, rival)
            }
            RelayEvent::Accepted { flow, sequence } => {
                sender.outcomes.handle_answer(context, home_index, (flow, sequence), Ok(()))
            }
            RelayEvent::Rejected { flow, sequence, rejection } => {
                // A pause of the relay's clock may have invalidated the offset.
                if rejection == Rejection::Expired {
                    context.schedule_early_ping(now_ns, home_index);
                }
                sender.handle_rejection(context, home_index, (flow, sequence), rejection)
            }
            RelayEvent::Receipt { flow, sequence, leg_index, verdict } => sender
                .outcomes
                .handle_receipt(context, home_index, (flow, sequence), leg_index, verdict),
            event => self.handle_receiver_event(now_ns, home_index, offset, event),
        }
    }

    /// Adds a pause of the client's clock to the ages of the messages that had arrived by `until_ns`.
    fn age_waiting_messages(&mut self, until_ns: u64, length_ns: u64) {
        if let Some(receiver) = &mut self.receiver {
            receiver.inbox.add_pause(ClockPause::new(until_ns, length_ns));
        }
    }

    fn handle_receiver_event(
        &mut self,
        now_ns: u64,
        home_index: usize,
        offset: ClockOffset,
        event: RelayEvent,
    ) {
        let Some(receiver) = &mut self.receiver else { return };
        match event {
            RelayEvent::Subscribed { exclusive_ns } => receiver.handle_subscribed(
                &mut self.context,
                now_ns,
                home_index,
                offset.to_latest_client_ns(now_ns, exclusive_ns),
            ),
            RelayEvent::AgeError { length_ns } => {
                receiver.age_error_ns = receiver.age_error_ns.max(length_ns.min(MAX_BOUND_NS))
            }
            RelayEvent::OtherHomeChecked { exclusive_ns } => receiver.handle_other_home_checked(
                home_index,
                offset.to_latest_client_ns(now_ns, exclusive_ns),
            ),
            RelayEvent::ReceiverFenced { rival } => {
                receiver.handle_fenced(&mut self.context, home_index, offset, rival)
            }
            RelayEvent::IncomingFlow(info) => receiver.handle_flow_added(home_index, info),
            RelayEvent::IncomingFlowRemoved { flow } => {
                receiver.handle_flow_removed(home_index, flow)
            }
            RelayEvent::Deliver(message) => {
                receiver.handle_message(&mut self.context, now_ns, home_index, offset, message)
            }
            _ => {}
        }
    }

    fn advance_startup(&mut self, now_ns: u64) {
        loop {
            let home_count = self.context.homes.len();
            let has_answer = |index| match &self.receiver {
                Some(receiver) => receiver.has_answer(index),
                None => self.context.get_offset(index).is_some(),
            };
            let is_settled = |index| {
                has_answer(index)
                    || self.context.is_unreachable(index)
                        && self.receiver.as_ref().is_none_or(Receiver::has_other_home_report)
            };
            self.startup = match self.startup {
                Startup::AwaitingFirstHome if (0..home_count).any(has_answer) => {
                    Startup::AwaitingSecondHome { timeout_ns: now_ns + SECOND_HOME_TIMEOUT_NS }
                }
                Startup::AwaitingSecondHome { timeout_ns }
                    if timeout_ns <= now_ns || (0..home_count).all(is_settled) =>
                {
                    let timeout_ns = self.receiver.as_mut().map_or(0, |receiver| {
                        let margin_ns = SESSION_MARGIN_NS + receiver.age_error_ns;
                        margin_ns.saturating_add_signed(receiver.start_delivery(now_ns, home_count))
                    });
                    Startup::AwaitingMargin { timeout_ns }
                }
                Startup::AwaitingMargin { timeout_ns } if timeout_ns <= now_ns => {
                    self.context.events.push_back(EndpointEvent::Ready);
                    Startup::Complete
                }
                _ => return,
            };
        }
    }
}
