//! The flows that end at this relay: opening, reassembly, duplicate elimination and receipts.

mod advertisements;
mod bulk;
mod copies;
mod copy_state;
mod finished;
mod inline_map;
mod message;
mod missing_receivers;
mod other_home;
mod receiver_session;
mod subscription;
mod table;
mod timers;
mod unserved_flows;

use std::sync::Arc;

use flatwire_flow::api::{RelayEvent, Verdict};
use flatwire_model::{AgeExcess, EndpointId, FlowId, Grant, RecordBody, RelayId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::advertisements::Advertisements;
pub(crate) use self::bulk::PacketKey;
use self::copies::has_several_paths;
pub(crate) use self::message::Content;
use self::message::{EgressMessage, PayloadArena};
use self::missing_receivers::MissingReceiverNotices;
use self::other_home::HomeChecks;
use self::subscription::Subscription;
use self::table::{FlowTable, MessageKey, Source};
use self::timers::{Timer, Timers};
pub(crate) use self::unserved_flows::IngressLegs;
use self::unserved_flows::UnprotectedFlows;
use crate::context::{Context, MAX_STEP_ITEM_COUNT, RETENTION_NS};
use crate::envelope::{FlowHint, Fragment, Header, RecordKind};
use crate::keys::ReceiveKeyId;
use crate::peer::{FlowLeg, PeerMessage};
use crate::receipt::ReceiptBatcher;
use crate::{EdgeOutput, FlowLatency, WaitLimit};

/// An authentic fragment, without its payload.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub flow: FlowId,
    pub ingress: RelayId,
    pub kind: RecordKind,
    pub origin_ns: u64,
    pub age_excess: AgeExcess,
    pub fragment: Fragment,
}

#[derive(Default)]
pub(crate) struct Egress {
    flows: FlowTable,
    subscriptions: FxHashMap<EndpointId, Subscription>,
    /// One for each destination, so that a stalled receiver keeps only its own payloads allocated.
    arenas: FxHashMap<EndpointId, PayloadArena>,
    home_checks: HomeChecks,
    advertisements: Advertisements,
    missing_receiver_notices: MissingReceiverNotices,
    unprotected_flows: UnprotectedFlows,
    receipts: ReceiptBatcher,
    timers: Timers,
}

impl Egress {
    pub(crate) fn install_flow(&mut self, context: &mut Context, now_ns: u64, grant: &Arc<Grant>) {
        self.unprotected_flows.install_flow(context, now_ns, grant);
        let (relay, is_listed) = (context.relay, context.is_listed_circuit(grant.flow));
        for (leg_index, leg) in grant.legs.iter().enumerate() {
            let ends_here = leg.routes.iter().any(|route| route.egress == relay);
            let routes = leg.routes.iter().filter(|_| ends_here);
            let mut ingresses: SmallVec<[_; 4]> =
                routes.map(|route| (route.ingress, route.egress == relay)).collect();
            let may_change_ingress = is_listed || grant.version > 1 || leg.routes.len() == 1;
            if may_change_ingress && context.is_home(leg.destination, relay) {
                // Either home of the source may hold a grant version that this boot has not seen.
                let homes = context.get_home_relays(grant.spec.source);
                ingresses.extend(homes.iter().map(|&home| (home, false)));
            }
            for (ingress, is_booked) in ingresses {
                let (leg_index, destination) = (leg_index as u8, leg.destination);
                let source = Source { leg_index, ingress, destination, is_booked };
                self.flows.add_source(
                    &context.network,
                    grant,
                    source,
                    WaitLimit::new(grant, |route| route.egress == relay),
                );
                self.advertisements.add_ingress(now_ns, destination, ingress);
                self.announce_flow(context, leg.destination, grant.flow);
            }
        }
    }

    pub(crate) fn remove_flow(&mut self, now_ns: u64, id: FlowId) {
        if let Some(flow) = self.flows.get_flow_mut(id) {
            let deletion_ns =
                *flow.deletion_ns.get_or_insert(now_ns + flow.bound_ns + RETENTION_NS);
            self.timers.set_timer(deletion_ns, Timer::DeleteFlow(id));
            self.unprotected_flows.remove_flow(&flow.grant);
        }
    }

    pub(crate) fn handle_leg_query(
        &mut self,
        context: &mut Context,
        ingress: RelayId,
        legs: Vec<FlowLeg>,
    ) {
        let report = legs.into_iter().filter_map(|leg @ (id, leg_index)| {
            let is_match =
                |source: &&Source| (source.leg_index, source.ingress) == (leg_index, ingress);
            let source =
                self.flows.get_flow_mut(id).and_then(|flow| flow.sources.iter().find(is_match));
            let Some(source) = source else { return Some((leg, false)) };
            match self.unprotected_flows.find_notified_ingress(source.destination, leg) {
                // The repetitions of `UnservedLegs` are the answer.
                Some(notified_ingress) if notified_ingress == ingress => None,
                notified_ingress => Some((leg, notified_ingress.is_none())),
            }
        });
        context.send_leg_lists([(ingress, report.collect())], PeerMessage::LegReport, false);
    }

    pub(crate) fn handle_network(&mut self, context: &Context, now_ns: u64) {
        self.flows.update_identities(&context.network);
        // An endpoint may have a new home.
        self.subscriptions.keys().for_each(|&id| self.home_checks.schedule_check(now_ns, id));
        self.advertisements.schedule_update(now_ns);
    }

    pub(crate) fn handle_link_state(&mut self, now_ns: u64) {
        self.home_checks.schedule_queries(now_ns);
        self.advertisements.schedule_update(now_ns);
    }

    pub(crate) fn set_backlog(&mut self, peer: RelayId, has_backlog: bool) {
        self.receipts.set_backlog(peer, has_backlog);
    }

    pub(crate) fn count_flows(&self) -> usize {
        self.flows.count_flows()
    }

    pub(crate) fn get_latency(&self, now_ns: u64, id: FlowId) -> FlowLatency {
        let mut flows = self.flows.iter_hinted_flows(id.into());
        let flow = flows.find(|flow| flow.id == id && flow.latency.message_count > 0);
        flow.map_or_else(FlowLatency::default, |flow| FlowLatency {
            idle_ns: now_ns.saturating_sub(flow.last_delivery_ns),
            ..flow.latency
        })
    }

    pub(crate) fn get_wait_limit(&self, hint: FlowHint) -> WaitLimit {
        self.flows.get_wait_limit(hint)
    }

    pub(crate) fn prefetch_flows(&self, hints: impl Iterator<Item = FlowHint>) {
        self.flows.prefetch_flows(hints);
    }

    pub(crate) fn handle_record(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        origin_ns: u64,
        age_excess: AgeExcess,
        body: &[u8],
    ) {
        // A transit relay could send a bulk record's body as any other record.
        let opened = self.open_record(context, body);
        let Some((id, key_id, header, payload)) =
            opened.filter(|(_, _, header, _)| header.kind != RecordKind::Bulk)
        else {
            context.counters.invalid_fragment_count += 1;
            return;
        };
        let (Header { kind, fragment, .. }, (ingress, _)) = (header, key_id);
        if kind != RecordKind::Booked
            && !self
                .flows
                .get_flow_mut(id)
                .is_some_and(|flow| flow.is_copy_fresh(now_ns, origin_ns))
        {
            return;
        }
        if context.keys.record_nonce(now_ns, key_id, &header) {
            let arrival = Arrival { flow: id, ingress, kind, origin_ns, age_excess, fragment };
            self.handle_fragment(context, now_ns, arrival, &payload);
        } else if kind != RecordKind::Booked {
            context.counters.duplicate_fragment_count += 1;
        } else {
            context.counters.invalid_fragment_count += 1;
        }
    }

    pub(crate) fn handle_fragment(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        arrival: Arrival,
        payload: &[u8],
    ) {
        let Arrival { flow: id, ingress, kind, origin_ns, age_excess, fragment } = arrival;
        let Some(flow) = self.flows.get_flow_mut(id) else { return };
        let is_match = |source: &&mut Source| {
            (source.leg_index, source.ingress) == (fragment.leg_index, ingress)
        };
        let Some(source) = flow.sources.iter_mut().find(is_match) else { return };
        source.is_booked |= kind == RecordKind::Booked;
        let destination = source.destination;
        let (key, bound_ns, origin_ns) =
            ((destination, id, fragment.sequence), flow.bound_ns, origin_ns.min(now_ns));
        context.counters.expired_fragment_count += u64::from(origin_ns + bound_ns <= now_ns);
        let copy_state = flow.copy_states.get_state_mut(destination);
        match kind {
            RecordKind::Booked => copy_state.booked_sequence = fragment.sequence,
            _ => copy_state.has_copies = true,
        }
        if flow.finished.get_arrival_ns((destination, fragment.sequence)).is_some() {
            context.counters.duplicate_fragment_count += 1;
            return;
        }
        // Only another path can bring this message, or an earlier one, with a better age.
        let is_provisional = !age_excess.is_none() && has_several_paths(&flow.grant, destination);
        let mut is_new = false;
        let message = flow.messages.get_or_insert_with((destination, fragment.sequence), || {
            is_new = true;
            EgressMessage {
                origin_ns,
                max_origin_ns: u64::MAX,
                included_pause_ns: context.clock_pauses.get_total_ns(),
                arrival_ns: now_ns,
                predecessor: fragment.predecessor,
                timestamp: fragment.timestamp,
                receiver_session: self
                    .subscriptions
                    .get(&destination)
                    .and_then(|subscription| subscription.session.get_session()),
                // An earlier copy of a message this recent would still have its entry.
                is_undelivered: origin_ns > context.boot_ns
                    && origin_ns + bound_ns + RETENTION_NS > now_ns,
                is_booked: false,
                is_exclusive: false,
                was_forwarded: false,
                provisional_origin_ns: None,
                content: Content::EMPTY,
            }
        });
        let pauses = &context.clock_pauses;
        message.origin_ns =
            pauses.correct_origin(message.origin_ns, message.included_pause_ns).max(origin_ns);
        message.included_pause_ns = pauses.get_total_ns();
        if let Some(excess_ns) = age_excess.to_ns().filter(|_| pauses.get_lost_ns(origin_ns) == 0) {
            message.max_origin_ns = message.max_origin_ns.min(origin_ns + excess_ns);
        }
        message.is_exclusive |= fragment.is_exclusive;
        message.is_booked |=
            kind == RecordKind::Booked && !is_provisional && origin_ns + bound_ns > now_ns;
        let arena = self.arenas.entry(destination).or_default();
        let is_duplicate =
            !message.content.add_fragment(flow.max_message_bytes, fragment, payload, arena);
        context.counters.duplicate_fragment_count += u64::from(is_duplicate);
        if message.needs_forwarding() {
            self.forward_message(context, now_ns, key, false);
        }
        if is_new {
            self.timers.set_timer(now_ns + bound_ns, Timer::ExpireMessage(key));
        }
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context, now_ns: u64) {
        let mut timer_count = 0;
        while timer_count < MAX_STEP_ITEM_COUNT
            && let Some(batch) = self.timers.pop_due_batch(now_ns)
        {
            timer_count += batch.len();
            self.prefetch_flows(batch.iter().map(|timer| timer.get_flow().into()));
            batch.into_iter().for_each(|timer| self.run_timer(context, now_ns, timer));
        }
        self.receipts.handle_timeout(context, now_ns);
        self.send_due_queries(context, now_ns);
        self.send_due_presence_queries(context, now_ns);
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let timeouts = [
            self.timers.poll_timeout(),
            self.receipts.poll_timeout(),
            self.home_checks.deadline.poll_timeout(),
            self.advertisements.deadline.poll_timeout(),
            self.unprotected_flows.poll_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn run_timer(&mut self, context: &mut Context, now_ns: u64, timer: Timer) {
        match timer {
            Timer::AnnounceFlows { destination, start_count, first_id } => {
                self.announce_next_flow(context, destination, start_count, first_id)
            }
            Timer::RepeatMessage { key, start_count } => {
                if self.subscriptions[&key.0].start_count == start_count {
                    self.forward_message(context, now_ns, key, true);
                }
            }
            Timer::ExpireMessage(key) => self.expire_message(context, now_ns, key),
            Timer::ConfirmCopies { first_key, count, verdict } => {
                self.confirm_copies(context, now_ns, first_key, count, verdict)
            }
            Timer::DeleteRange(key) => self.delete_range(now_ns, key),
            Timer::DeleteFlow(id) => self.delete_flow(context, now_ns, id),
        }
    }

    fn open_record(
        &self,
        context: &mut Context,
        body: &[u8],
    ) -> Option<(FlowId, ReceiveKeyId, Header, RecordBody)> {
        let (header, ciphertext) = Header::decode(body)?;
        let relay = context.relay;
        let is_match = |source: &&Source| {
            source.leg_index == header.fragment.leg_index && source.ingress != relay
        };
        let iter_candidates = || {
            self.flows.iter_hinted_flows(header.flow_hint).flat_map(|flow| {
                flow.sources.iter().filter(is_match).map(move |source| (flow, source.ingress))
            })
        };
        let opened = iter_candidates().find_map(|(flow, ingress)| {
            let (key_id, nonce, payload) =
                context.keys.open(ingress, &header, flow.identity, ciphertext)?;
            Some((flow.id, key_id, Header { nonce, ..header }, payload))
        });
        if opened.is_none() {
            let outputs = iter_candidates().map(|(_, peer)| EdgeOutput::MissingKey { peer });
            context.outputs.extend(outputs);
        }
        opened
    }

    fn expire_message(&mut self, context: &mut Context, now_ns: u64, key: MessageKey) {
        let Some(message) = self.finish_message(key) else { return };
        if message.is_undelivered {
            context.counters.discarded_message_count += 1;
            let bound_ns = self.flows.get_entry_mut(key.1).map_or(0, |flow| flow.bound_ns);
            context.counters.late_message_count +=
                u64::from(message.origin_ns + bound_ns <= message.arrival_ns);
            // An ingress fails a message only once every egress of its copies has discarded it.
            self.send_receipt(context, now_ns, key, 1, Verdict::Discarded, |_| true);
        }
    }

    /// Moves a message to its flow's duplicate filter, unless it is there.
    fn finish_message(&mut self, key: MessageKey) -> Option<EgressMessage> {
        let (destination, id, sequence) = key;
        let flow = self.flows.get_entry_mut(id)?;
        let message = flow.messages.remove(&(destination, sequence))?;
        if flow.finished.insert_message((destination, sequence), message.arrival_ns) {
            let deletion_ns = message.arrival_ns + flow.bound_ns + RETENTION_NS;
            self.timers.set_timer(deletion_ns, Timer::DeleteRange(key));
        }
        Some(message)
    }

    /// Deletes a range of the duplicate filter, or restarts its timer if it has grown.
    fn delete_range(&mut self, now_ns: u64, key: MessageKey) {
        let (destination, id, sequence) = key;
        let Some(flow) = self.flows.get_entry_mut(id) else { return };
        let Some(arrival_ns) = flow.finished.get_arrival_ns((destination, sequence)) else {
            return;
        };
        let deletion_ns = arrival_ns + flow.bound_ns + RETENTION_NS;
        if deletion_ns > now_ns {
            return self.timers.set_timer(deletion_ns, Timer::DeleteRange(key));
        }
        flow.finished.remove_range((destination, sequence));
        self.flows.free_unused_entry(id);
    }

    fn delete_flow(&mut self, context: &mut Context, now_ns: u64, id: FlowId) {
        let Some(class) = self.flows.get_flow_mut(id).map(|flow| flow.class) else { return };
        for (destination, start_count) in self.flows.delete_flow(now_ns, id).unwrap_or_default() {
            if let Some(subscription) = self.subscriptions.get(&destination)
                && subscription.start_count == start_count
                && let Some(connection) = subscription.session.connection
            {
                let event = RelayEvent::IncomingFlowRemoved { flow: id };
                context.send_flow_event(connection, class, event);
            }
        }
    }
}
