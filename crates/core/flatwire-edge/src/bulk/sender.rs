//! Queues the clients' bulk packets, and passes them to the forwarder no faster than their first link
//! sends. A trip therefore never finds a backlog of bulk records in the pacer's ring.

use std::collections::{BTreeMap, VecDeque};

use arrayvec::ArrayVec;
use flatwire_model::bulk::{FRAGMENT_BYTES, compute_queue_limit};
use flatwire_model::{
    EndpointId, FlowId, MAX_HOP_COUNT, NS_PER_MS, OutboundRecord, PortIndex, RelayId, Schedule,
};
use rustc_hash::FxHashMap;

use crate::EdgeOutput;
use crate::context::Context;
use crate::envelope::{Fragment, RecordKind};
use crate::identity::FlowIdentity;

/// The forwarder gets records for this long ahead, which covers the driver's tick.
const LEAD_NS: u64 = 2 * NS_PER_MS;
/// The records that the busy flows of one link divide among their queues. Each may queue one packet.
const MAX_LINK_RECORD_COUNT: usize = 8_192;

pub(crate) struct BulkRoute {
    pub flow: (FlowId, FlowIdentity),
    pub leg_index: u8,
    pub destination: EndpointId,
    pub egress: RelayId,
    pub ports: ArrayVec<PortIndex, MAX_HOP_COUNT>,
}

#[derive(Default)]
struct FlowQueue {
    packets: VecDeque<(BulkRoute, Vec<u8>)>,
    record_count: usize,
}

/// The packets that wait for one link.
#[derive(Default)]
struct LinkQueue {
    /// The flows that have packets, in the order of their turns.
    turns: VecDeque<FlowId>,
    flows: FxHashMap<FlowId, FlowQueue>,
    /// When the link has sent the released records.
    busy_until_ns: u64,
}

impl LinkQueue {
    fn get_release_ns(&self) -> Option<u64> {
        (!self.turns.is_empty()).then(|| self.busy_until_ns.saturating_sub(LEAD_NS))
    }

    fn pop_packet(&mut self) -> Option<(BulkRoute, Vec<u8>)> {
        let id = self.turns.pop_front()?;
        let flow = self.flows.get_mut(&id)?;
        let (route, payload) = flow.packets.pop_front()?;
        flow.record_count -= count_fragments(&payload);
        match flow.packets.is_empty() {
            true => _ = self.flows.remove(&id),
            false => self.turns.push_back(id),
        }
        Some((route, payload))
    }
}

#[derive(Default)]
pub(crate) struct BulkSender {
    links: BTreeMap<PortIndex, LinkQueue>,
    next_sequence: u64,
}

impl BulkSender {
    /// Queues `payload` for the first link of `route`, which is `port`, unless its flow's queue is full.
    pub(crate) fn push_packet(
        &mut self,
        context: &Context,
        port: PortIndex,
        route: BulkRoute,
        payload: &[u8],
    ) {
        let link = self.links.entry(port).or_default();
        let limit = (compute_queue_limit(get_schedule(context, port)) / 2)
            .min(MAX_LINK_RECORD_COUNT / (link.turns.len() + 1));
        let flow = link.flows.entry(route.flow.0).or_default();
        if flow.packets.is_empty() {
            link.turns.push_back(route.flow.0);
        } else if flow.record_count >= limit {
            return;
        }
        flow.record_count += count_fragments(payload);
        // The payload of a request would keep its whole batch allocated.
        flow.packets.push_back((route, payload.to_vec()));
    }

    /// Returns the time from which [`Self::send_packet`] has a packet.
    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.links.values().filter_map(LinkQueue::get_release_ns).min()
    }

    /// Seals one packet that is due. Returns `None` if there is none.
    pub(crate) fn send_packet(&mut self, context: &mut Context, now_ns: u64) -> Option<()> {
        let is_due =
            |link: &LinkQueue| link.get_release_ns().is_some_and(|time_ns| time_ns <= now_ns);
        let due_links = self.links.iter_mut().filter(|(_, link)| is_due(link));
        let (&port, link) = due_links.min_by_key(|(_, link)| link.busy_until_ns)?;
        let (route, payload) = link.pop_packet()?;
        let (fragment_count, mut byte_count) = (count_fragments(&payload), 0);
        self.next_sequence += 1;
        context.request_key(route.egress);
        for (index, part) in payload.chunks(FRAGMENT_BYTES).enumerate() {
            let fragment = Fragment {
                leg_index: route.leg_index,
                sequence: self.next_sequence,
                predecessor: Default::default(),
                index: index as u8,
                is_last: index + 1 == fragment_count,
                is_exclusive: false,
                timestamp: None,
            };
            let body =
                context.keys.seal(route.egress, RecordKind::Bulk, route.flow, fragment, part);
            let Some(body) = body else { break };
            byte_count += body.len() as u64;
            let record = OutboundRecord::Bulk { path: route.ports.clone(), body };
            context.outputs.push_back(EdgeOutput::Record(record));
        }
        let schedule = get_schedule(context, port);
        let duration_ns = byte_count * schedule.period_ns() / schedule.slot_payload_bytes();
        link.busy_until_ns = link.busy_until_ns.max(now_ns) + duration_ns;
        Some(())
    }
}

fn count_fragments(payload: &[u8]) -> usize {
    payload.len().div_ceil(FRAGMENT_BYTES)
}

fn get_schedule(context: &Context, port: PortIndex) -> Schedule {
    let direction = context.network.get_relay(context.relay).ports.get(port.to_index());
    direction.map_or_else(Schedule::default, |&direction| context.network.get_schedule(direction))
}
