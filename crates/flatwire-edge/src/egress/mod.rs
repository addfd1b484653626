//! The flows that end at this relay: opening, reassembly, duplicate elimination and receipts.

mod inline_map;
mod message;
mod subscription;
mod table;

use std::collections::{BTreeMap, VecDeque};

use flatwire_flow::api::{RelayEvent, Verdict};
use flatwire_model::{EndpointId, FlowId, Grant, NS_PER_MS, RecordBody};
use rustc_hash::FxHashMap;

pub(crate) use self::message::Content;
use self::message::{EgressMessage, PayloadArena};
use self::subscription::Subscription;
use self::table::{FlowTable, MessageKey, Source};
use crate::EdgeOutput;
use crate::context::{Context, MAX_STEP_ITEM_COUNT, RETENTION_NS};
use crate::envelope::{FlowHint, Fragment, Header};
use crate::receipt::ReceiptBatcher;

/// Timers are rounded up to a multiple of this, so that a burst of messages shares one wakeup.
const TIMER_RESOLUTION_NS: u64 = 20 * NS_PER_MS;

enum Timer {
    /// Describes the flows from `first_id` on to a subscription, one for each timer.
    AnnounceFlows {
        destination: EndpointId,
        generation: u64,
        first_id: FlowId,
    },
    ExpireMessage(MessageKey),
    DeleteMessage(MessageKey),
    DeleteFlow(FlowId),
}

#[derive(Default)]
pub(crate) struct Egress {
    flows: FlowTable,
    subscriptions: FxHashMap<EndpointId, Subscription>,
    /// The generation of the latest subscription.
    last_generation: u64,
    /// One for each destination, so that a stalled receiver keeps only its own payloads allocated.
    arenas: FxHashMap<EndpointId, PayloadArena>,
    receipts: ReceiptBatcher,
    timers: BTreeMap<u64, VecDeque<Timer>>,
}

impl Egress {
    pub fn install_flow(&mut self, context: &mut Context, grant: &Grant) {
        let relay = context.relay;
        for (leg_index, leg) in grant.legs.iter().enumerate() {
            for route in leg.routes.iter().filter(|route| route.egress == relay) {
                let source = Source {
                    leg_index: leg_index as u8,
                    ingress: route.ingress,
                    destination: leg.destination,
                };
                self.flows.add_source(grant, source);
                self.announce_flow(context, leg.destination, grant.flow);
            }
        }
    }

    pub fn remove_flow(&mut self, now_ns: u64, id: FlowId) {
        if let Some(flow) = self.flows.get_flow_mut(id) {
            let deletion_ns =
                *flow.deletion_ns.get_or_insert(now_ns + flow.bound_ns + RETENTION_NS);
            self.set_timer(deletion_ns, Timer::DeleteFlow(id));
        }
    }

    pub fn count_flows(&self) -> usize {
        self.flows.count_flows()
    }

    pub fn is_trip_record(&self, body: &[u8]) -> bool {
        FlowHint::read(body).is_some_and(|hint| self.flows.is_trip_hint(hint))
    }

    pub fn prefetch_flows(&self, hints: impl Iterator<Item = FlowHint>) {
        self.flows.prefetch_flows(hints);
    }

    pub fn handle_record(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        origin_ns: u64,
        body: &[u8],
    ) {
        match self.open_record(context, body) {
            Some((flow, fragment, payload)) => {
                self.handle_fragment(context, now_ns, origin_ns, flow, fragment, &payload)
            }
            None => context.counters.invalid_fragment_count += 1,
        }
    }

    /// Processes an authentic fragment.
    pub fn handle_fragment(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        origin_ns: u64,
        id: FlowId,
        fragment: Fragment,
        payload: &[u8],
    ) {
        let Some(flow) = self.flows.get_flow_mut(id) else { return };
        let source = flow.sources.iter().find(|source| source.leg_index == fragment.leg_index);
        let Some(&Source { destination, .. }) = source else {
            return;
        };
        let (key, bound_ns, origin_ns) =
            ((destination, id, fragment.sequence), flow.bound_ns, origin_ns.min(now_ns));
        let mut is_new = false;
        let message = flow.messages.get_or_insert_with((destination, fragment.sequence), || {
            is_new = true;
            EgressMessage {
                origin_ns,
                arrival_ns: now_ns,
                predecessor_distance: fragment.predecessor_distance,
                receiver_session: self
                    .subscriptions
                    .get(&destination)
                    .map(|subscription| subscription.session),
                // An earlier copy of a message this recent would still have its entry.
                is_undelivered: origin_ns > context.boot_ns
                    && origin_ns + bound_ns + RETENTION_NS > now_ns,
                was_forwarded: false,
                content: Content::EMPTY,
            }
        });
        message.origin_ns = message.origin_ns.max(origin_ns);
        let arena = self.arenas.entry(destination).or_default();
        let is_duplicate =
            !message.content.add_fragment(flow.max_message_bytes, fragment, payload, arena);
        context.counters.duplicate_fragment_count += u64::from(is_duplicate);
        context.counters.expired_fragment_count += u64::from(origin_ns + bound_ns <= now_ns);
        if !message.was_forwarded {
            self.forward_message(context, now_ns, key, false);
        }
        if is_new {
            self.set_timer(now_ns + bound_ns, Timer::ExpireMessage(key));
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context, now_ns: u64) {
        for _ in 0..MAX_STEP_ITEM_COUNT {
            match self.pop_due_timer(now_ns) {
                Some(Timer::AnnounceFlows { destination, generation, first_id }) => {
                    self.announce_next_flow(context, destination, generation, first_id)
                }
                Some(Timer::ExpireMessage(key)) => self.expire_message(context, now_ns, key),
                Some(Timer::DeleteMessage(key)) => self.flows.delete_message(key),
                Some(Timer::DeleteFlow(id)) => self.delete_flow(context, now_ns, id),
                None => break,
            }
        }
        self.receipts.handle_timeout(context, now_ns);
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.timers.keys().next().copied().into_iter().chain(self.receipts.poll_timeout()).min()
    }

    fn open_record(
        &self,
        context: &mut Context,
        body: &[u8],
    ) -> Option<(FlowId, Fragment, RecordBody)> {
        let (header, ciphertext) = body.split_first_chunk()?;
        let header = Header::decode(header);
        let is_match = |source: &Source| {
            (source.leg_index, source.ingress) == (header.fragment.leg_index, header.ingress)
        };
        let hinted = self.flows.iter_hinted_flows(header.flow_hint);
        let mut candidates = hinted
            .filter_map(|flow| flow.sources.iter().any(is_match).then_some(flow.id))
            .peekable();
        candidates.peek()?;
        let Some((id, payload)) =
            candidates.find_map(|id| Some((id, context.keys.open(&header, id, ciphertext)?)))
        else {
            context.outputs.push_back(EdgeOutput::MissingKey { peer: header.ingress });
            return None;
        };
        context.keys.record_nonce(&header).then_some((id, header.fragment, payload))
    }

    fn expire_message(&mut self, context: &mut Context, now_ns: u64, key: MessageKey) {
        self.set_timer(now_ns + RETENTION_NS, Timer::DeleteMessage(key));
        let (destination, id, sequence) = key;
        let Some(flow) = self.flows.get_flow_mut(id) else { return };
        let Some(message) = flow.messages.get_mut(&(destination, sequence)) else { return };
        let content = std::mem::replace(&mut message.content, Content::Finished);
        if message.is_undelivered && !matches!(content, Content::Finished) {
            context.counters.discarded_message_count += 1;
            self.send_receipt(context, now_ns, key, 1, Verdict::Discarded);
        }
    }

    fn delete_flow(&mut self, context: &mut Context, now_ns: u64, id: FlowId) {
        for (destination, generation) in self.flows.delete_flow(now_ns, id).unwrap_or_default() {
            if let Some(subscription) = self.subscriptions.get(&destination)
                && subscription.generation == generation
                && let Some(connection) = subscription.connection
            {
                context.send_event(connection, RelayEvent::IncomingFlowRemoved { flow: id });
            }
        }
    }

    fn pop_due_timer(&mut self, now_ns: u64) -> Option<Timer> {
        let mut entry = self.timers.first_entry().filter(|entry| *entry.key() <= now_ns)?;
        let timer = entry.get_mut().pop_front();
        if entry.get().is_empty() {
            entry.remove();
        }
        timer
    }

    fn set_timer(&mut self, time_ns: u64, timer: Timer) {
        self.timers
            .entry(time_ns.next_multiple_of(TIMER_RESOLUTION_NS))
            .or_default()
            .push_back(timer);
    }
}
